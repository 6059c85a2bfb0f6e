//! What a client can ask to change, and what it hears back. The meanings are memcached's.

use std::time::Duration;

use serde::{Deserialize, Serialize};

use crate::{Claim, Conditional, Edit};

/// The longest key.
pub const KEY_BYTES_MAX: usize = 250;
/// The longest value.
pub const VALUE_BYTES_MAX: usize = 1 << 20;

/// The upper half of a condition that names a short version. No shard's versions come near it.
const SHORT_MARK: u64 = 0xffff_fffe << 32;
/// A short version is never 0, which stands for none.
const SHORT_VERSIONS: u64 = u32::MAX as u64;

/// The version that a condition names, if its key's value has the `present` one. A short version
/// stands for the latest that it can have been taken from.
pub(crate) fn named_version(condition: u64, present: u64) -> u64 {
    match u32::try_from(condition ^ SHORT_MARK).map(u64::from) {
        Ok(short) => short + present.saturating_sub(short) / SHORT_VERSIONS * SHORT_VERSIONS,
        Err(_) => condition,
    }
}

/// Whether a condition names this `version`.
pub(crate) fn names(condition: u64, version: u64) -> bool {
    named_version(condition, version) == version
}

/// One change to one key.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Write {
    /// From 1 to [`KEY_BYTES_MAX`] bytes.
    #[serde(with = "serde_bytes")]
    pub key: Vec<u8>,
    /// What to do with it.
    pub change: Change,
}

/// What a [`Write`] does.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Change {
    /// Stores the value.
    Set(Value),
    /// Stores the value if the key is absent.
    Add(Value),
    /// Stores the value if the key is present.
    Replace(Value),
    /// Stores the value if the key's `cas` is still this one.
    Cas(Value, u64),
    /// Adds bytes after the value.
    Append(#[serde(with = "serde_bytes")] Vec<u8>),
    /// Adds bytes before the value.
    Prepend(#[serde(with = "serde_bytes")] Vec<u8>),
    /// [`Change::Increment`] as logs of disk format 11 have it, where it clears the marks.
    #[doc(hidden)]
    FormerIncrement(u64),
    /// The same for [`Change::Decrement`].
    #[doc(hidden)]
    FormerDecrement(u64),
    /// Removes the key.
    Delete,
    /// Gives the key a new time to live, or none.
    Touch(Option<Duration>),
    /// Empties the whole shard after this delay, replacing any flush that is still to come. The key
    /// is ignored.
    FlushAll(Duration),
    /// One of the rarer changes, which [`Change::edit`] makes.
    Conditional(Box<Conditional>),
    /// Adds to a decimal value, wrapping at 2⁶⁴. The value keeps its [marks](crate::Marks).
    Increment(u64),
    /// Subtracts from a decimal value, stopping at 0. The value keeps its marks.
    Decrement(u64),
    /// Stores a value from a backup, even if the shard has reached its quota. As a flush does, it
    /// needs the right to administer the cache.
    Restore(Value),
}

impl Change {
    /// Does `edit`, unless `cas` names a version and the key's value has another.
    pub fn edit(cas: Option<u64>, edit: Edit) -> Self {
        Self::Conditional(Box::new(Conditional { cas, edit }))
    }

    /// A version for a client that can hold only 32 bits. One that fits in those is its own.
    #[doc(hidden)]
    pub fn short_version(version: u64) -> u32 {
        version.checked_sub(1).map_or(0, |it| (it % SHORT_VERSIONS) as u32 + 1)
    }

    /// Has its condition name a [short version](Self::short_version), if it can be one. That needs
    /// format 14.
    #[doc(hidden)]
    pub fn take_version_for_short(&mut self) {
        let condition = match self {
            Self::Cas(_, cas) => Some(cas),
            Self::Conditional(change) => change.cas.as_mut(),
            _ => None,
        };
        if let Some(cas @ 1..=SHORT_VERSIONS) = condition {
            *cas |= SHORT_MARK;
        }
    }

    /// The next step in giving back a claim, after this change, which made the claim or was the
    /// last such step, has had `reply`. Each names its version, and so leaves a later value alone.
    pub fn release_after(&self, reply: Reply) -> Option<Self> {
        let Self::Conditional(change) = self else { return None };
        match (&change.edit, reply) {
            (Edit::Lease(_), Reply::Stored { cas }) => Some(Self::edit(Some(cas), Edit::Delete)),
            // A stale refill may have put a value under the lease.
            (Edit::Delete, Reply::Exists) => Some(Self::edit(change.cas, Edit::Release)),
            (Edit::Visit { claim, .. }, Reply::Visited { was_claimed: false, old_ttl_s }) => {
                claim.holds(old_ttl_s).then(|| Self::edit(change.cas, Edit::Release))
            }
            _ => None,
        }
    }
}

/// A value to store.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Value {
    /// At most [`VALUE_BYTES_MAX`].
    #[serde(with = "serde_bytes")]
    pub bytes: Vec<u8>,
    /// The client's own; stored and returned.
    pub flags: u32,
    /// The time to live. `None` is for ever, and zero has already expired.
    pub ttl: Option<Duration>,
}

/// The result of a write that ran.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Reply {
    /// The value is stored.
    Stored {
        /// The value's version. It rises with every value stored in the shard, by steps of any
        /// size, and a value that was lost or given up does not leave it to another.
        cas: u64,
    },
    /// `Add` found the key, or `Replace`, `Append` or `Prepend` did not.
    NotStored,
    /// `Cas` found another version.
    Exists,
    /// There is no such key.
    NotFound,
    /// The key is removed.
    Deleted,
    /// The key has its new time to live.
    Touched,
    /// The value after `Increment` or `Decrement`.
    Number(u64),
    /// The value is not a decimal number under 2⁶⁴.
    NotANumber,
    /// The value would grow past [`VALUE_BYTES_MAX`].
    TooLarge,
    /// The shard is empty, or will be after the delay.
    Flushed,
    /// [`Edit::Visit`] found the value.
    Visited {
        /// Whether it was claimed before.
        was_claimed: bool,
        /// The seconds that it had left before, if it would have expired.
        old_ttl_s: Option<u32>,
    },
    /// [`Edit::Count`] stored a number.
    Counted {
        /// That number.
        number: u64,
        /// Its version.
        cas: u64,
        /// The seconds that the old value had left, if there was one and it would have expired.
        old_ttl_s: Option<u32>,
        /// Whether the key was absent.
        is_new: bool,
    },
}

/// A key or value that the store cannot hold.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum InvalidWrite {
    /// The key is empty or too long.
    #[error("the key has {0} bytes; use from 1 to {KEY_BYTES_MAX}")]
    Key(usize),
    /// The value is too long.
    #[error("the value has {0} bytes; split it into values of at most {VALUE_BYTES_MAX}")]
    Value(usize),
}

/// Checks a key's length.
pub fn check_key(key: &[u8]) -> Result<(), InvalidWrite> {
    if (1..=KEY_BYTES_MAX).contains(&key.len()) {
        Ok(())
    } else {
        Err(InvalidWrite::Key(key.len()))
    }
}

impl Write {
    /// Any change to `key`.
    pub fn new(key: impl Into<Vec<u8>>, change: Change) -> Self {
        Self { key: key.into(), change }
    }

    /// Stores `value`, with no flags and no expiry.
    pub fn set(key: impl Into<Vec<u8>>, value: impl Into<Vec<u8>>) -> Self {
        Self::new(key, Change::Set(Value { bytes: value.into(), ..Value::default() }))
    }

    /// Removes `key`.
    pub fn delete(key: impl Into<Vec<u8>>) -> Self {
        Self::new(key, Change::Delete)
    }

    /// Changes nothing, since no value has the version that it names.
    pub(crate) fn nothing(key: &[u8]) -> Self {
        Self::new(key, Change::edit(Some(0), Edit::Visit { touch: None, claim: Claim::Never }))
    }

    /// Checks the lengths of the key and the value.
    pub fn check(&self) -> Result<(), InvalidWrite> {
        check_key(&self.key)?;
        match self.value_bytes() {
            bytes if bytes > VALUE_BYTES_MAX => Err(InvalidWrite::Value(bytes)),
            _ => Ok(()),
        }
    }

    /// The size of the value that it carries, if any.
    pub fn value_bytes(&self) -> usize {
        match &self.change {
            Change::Set(value)
            | Change::Add(value)
            | Change::Replace(value)
            | Change::Restore(value)
            | Change::Cas(value, _) => value.bytes.len(),
            Change::Append(bytes) | Change::Prepend(bytes) => bytes.len(),
            Change::Conditional(change) => change.edit.value_bytes(),
            _ => 0,
        }
    }

    /// Whether its cost is the size of the value that is already there.
    pub(crate) fn reads_old_value(&self) -> bool {
        use Change::{Append, Decrement, Increment, Prepend, Touch};
        matches!(self.change, Append(_) | Prepend(_) | Touch(_) | Increment(_) | Decrement(_))
            || matches!(self.change, Change::Conditional(_))
    }

    /// Whether it must keep its order with a write to `key`.
    pub(crate) fn affects(&self, key: &[u8]) -> bool {
        self.key == key || matches!(self.change, Change::FlushAll(_))
    }

    /// Whether it still matters, once a value has expired, that this write found it.
    pub(crate) fn outlasts_old_value(&self) -> bool {
        match &self.change {
            Change::Add(_) | Change::Replace(_) | Change::Cas(..) | Change::Touch(_) => true,
            Change::Conditional(change) => !matches!(
                change.edit,
                Edit::Append(_)
                    | Edit::Prepend(_)
                    | Edit::Delete
                    | Edit::Release
                    | Edit::Invalidate { touch: None }
                    | Edit::Visit { touch: None, .. }
                    | Edit::Count { touch: None, initial: None, .. }
            ),
            _ => false,
        }
    }

    /// Whether it needs the old value, and leaves none with the expiry that it had.
    pub(crate) fn replaces_expiry(&self) -> bool {
        let Change::Conditional(change) = &self.change else {
            return matches!(self.change, Change::Replace(_) | Change::Touch(_));
        };
        match change.edit {
            Edit::Invalidate { touch } | Edit::Visit { touch, .. } | Edit::Count { touch, .. } => {
                touch.is_some() && change.cas.is_none()
            }
            _ => false,
        }
    }

    /// Whether it leaves nothing of what earlier writes did to its key, or to its shard, at once or
    /// after its delay.
    pub(crate) fn erases(&self) -> bool {
        matches!(self.change, Change::Delete | Change::FlushAll(_))
    }

    /// Whether it could claim any value.
    pub(crate) fn may_claim(&self) -> bool {
        let Change::Conditional(change) = &self.change else { return false };
        match change.edit {
            Edit::Visit { claim, .. } => claim != Claim::Never,
            Edit::Lease(_) => true,
            _ => false,
        }
    }

    /// Whether it could claim a value that is not stored yet.
    pub(crate) fn may_claim_a_new_value(&self) -> bool {
        let Change::Conditional(change) = &self.change else { return false };
        match change.edit {
            Edit::Visit { claim, .. } => claim != Claim::Never && change.cas.is_none(),
            Edit::Lease(_) => true,
            _ => false,
        }
    }

    /// Its times to live, or its delay.
    pub(crate) fn times(&mut self) -> impl Iterator<Item = &mut Duration> {
        use Change::{Add, Cas, Conditional, FlushAll, Replace, Restore, Set, Touch};
        let times = match &mut self.change {
            Set(value) | Add(value) | Replace(value) | Restore(value) | Cas(value, _) => {
                [value.ttl.as_mut(), None]
            }
            Touch(ttl) => [ttl.as_mut(), None],
            FlushAll(delay) => [Some(delay), None],
            Conditional(change) => change.edit.times_to_live(),
            _ => [None, None],
        };
        times.into_iter().flatten()
    }

    /// Whether it is a way out of a reached memory limit, and so is accepted there.
    pub(crate) fn frees_memory(&self) -> bool {
        matches!(self.change, Change::Delete | Change::Touch(_) | Change::FlushAll(_))
            || matches!(&self.change, Change::Conditional(change) if change.edit.never_grows())
    }
}
