//! The changes that memcached's meta commands add: leases, stale values and conditions.

use std::time::Duration;

use serde::{Deserialize, Serialize};

use crate::Value;

/// A time to live. `None` is for ever, and zero has already expired.
pub type Ttl = Option<Duration>;

/// What clients have noted on a value, so that only one of them computes the next. Storing a new
/// value clears both.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Marks {
    /// It is out of date, but may be used until there is a new one.
    pub is_stale: bool,
    /// A client has taken on the work of replacing it.
    pub is_claimed: bool,
}

impl Marks {
    pub(crate) fn to_bits(self) -> u8 {
        u8::from(self.is_stale) | u8::from(self.is_claimed) << 1
    }

    pub(crate) fn from_bits(bits: u8) -> Self {
        Self { is_stale: bits & 1 != 0, is_claimed: bits & 2 != 0 }
    }
}

/// An [`Edit`], and the version that it is meant for.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Conditional {
    /// If the key has a value of another version, the reply is `Exists` and nothing changes.
    pub cas: Option<u64>,
    /// What to do otherwise.
    pub edit: Edit,
}

/// What a [`Conditional`] does. In each, `touch` is a new time to live, if there is to be one.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Edit {
    /// As [`Change::Append`](crate::Change::Append).
    Append(#[serde(with = "serde_bytes")] Vec<u8>),
    /// As [`Change::Prepend`](crate::Change::Prepend).
    Prepend(#[serde(with = "serde_bytes")] Vec<u8>),
    /// As [`Change::Delete`](crate::Change::Delete).
    Delete,
    /// Replaces the value. If that is of a later version than was named, the new one is stored all
    /// the same, but it is stale and keeps the old one's expiry and claim.
    Refill(Value),
    /// Stores an empty, claimed value if the key is absent.
    Lease(Ttl),
    /// Makes the value stale and unclaimed, under a new version. The reply is `Deleted`.
    Invalidate {
        /// See above.
        touch: Option<Ttl>,
    },
    /// Keeps the value and its version. The reply is `Visited`.
    Visit {
        /// See above.
        touch: Option<Ttl>,
        /// Whether to claim it.
        claim: Claim,
    },
    /// [`Edit::Count`] as logs of disk format 11 have it, where it clears the marks.
    #[doc(hidden)]
    FormerCount(u64, bool, Option<Ttl>, Option<(u64, Ttl)>),
    /// Changes a decimal value, and keeps its marks. The reply is `Counted`.
    Count {
        /// A sum wraps at 2⁶⁴, and a difference stops at 0.
        step: u64,
        /// Whether to subtract the step.
        is_down: bool,
        /// See above.
        touch: Option<Ttl>,
        /// What to store if the key is absent.
        initial: Option<(u64, Ttl)>,
    },
    /// Makes the value unclaimed, and keeps its version. The reply is `Touched`. It may name the
    /// version that was claimed, although the value has since been counted.
    Release,
}

/// When an [`Edit::Visit`] claims its value.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Claim {
    /// It does not.
    Never,
    /// If the value had less than this to live. A touch changes that and keeps the version, so
    /// only the log can tell.
    IfExpiresWithin(Duration),
    /// In any case.
    Always,
}

impl Claim {
    /// Whether it holds for a value that has these seconds left, or never expires.
    pub fn holds(self, ttl_s: Option<u32>) -> bool {
        match self {
            Self::Never => false,
            Self::IfExpiresWithin(time) => {
                ttl_s.is_some_and(|seconds| Duration::from_secs(seconds.into()) < time)
            }
            Self::Always => true,
        }
    }
}

impl Edit {
    pub(crate) fn value_bytes(&self) -> usize {
        match self {
            Self::Append(bytes) | Self::Prepend(bytes) => bytes.len(),
            Self::Refill(value) => value.bytes.len(),
            _ => 0,
        }
    }

    pub(crate) fn times_to_live(&mut self) -> [Option<&mut Duration>; 2] {
        let (ttl, initial) = match self {
            Self::Refill(Value { ttl, .. }) | Self::Lease(ttl) => (Some(ttl), None),
            Self::Invalidate { touch } | Self::Visit { touch, .. } => (touch.as_mut(), None),
            Self::Count { touch, initial, .. } => (touch.as_mut(), initial.as_mut()),
            _ => (None, None),
        };
        [ttl.and_then(Option::as_mut), initial.and_then(|(_, ttl)| ttl.as_mut())]
    }

    /// Whether it can leave the shard no larger than it was.
    pub(crate) fn never_grows(&self) -> bool {
        matches!(self, Self::Delete | Self::Invalidate { .. } | Self::Visit { .. } | Self::Release)
    }
}
