//! What each write does to the table.

use std::time::Duration;

use super::{State, Summary};
use crate::epoch::EPOCH_VERSIONS;
use crate::table::{Header, Item, NEVER_MS};
use crate::{Change, Epoch, ItemRef, Marks, Reply, VALUE_BYTES_MAX, Value, Write};

/// What one request may copy of old values: about a millisecond's work.
const COPIED_BYTES_MAX: usize = 4 << 20;

/// Some of memcached's clients hold a version in 32 bits. So a span skips less than a small share
/// of what is left of these, which is also the odds against a repeat.
const SPARE_VERSIONS: u64 = 1 << 31;
const SPARE_SHARES: u64 = 1024;
const SHARE_MIN: u64 = 1 << 16;
/// Each epoch of a volatile shard has eight years of log time to itself.
const EPOCH_TIME_BITS: u32 = 38;

impl State {
    /// Makes a new state that of a volatile shard, which knows nothing of its earlier epochs.
    ///
    /// A retry that ran again could bring back a value that was since deleted. So it begins at a
    /// time by which all their requests have expired. Its versions begin anywhere.
    pub(crate) fn renewed_in(mut self, epoch: Epoch) -> Self {
        self.summary.time_ms = u64::from(epoch.number.saturating_sub(1)) << EPOCH_TIME_BITS;
        self.summary.last_cas += u64::from(epoch.nonce) % (SPARE_VERSIONS / 2);
        self.summary.epoch_of_versions = epoch.number;
        self
    }

    /// The highest version that it has given a value, or skipped.
    pub(crate) fn last_version(&self) -> u64 {
        self.summary.last_cas
    }

    /// Moves on to versions that no other log of the shard has given out. Nothing here knows how
    /// far those logs came, and even an epoch's number can come twice, so chance decides.
    pub(super) fn skip_versions(&mut self, nonce: u64, epoch_number: u32) {
        let Summary { last_cas, epoch_of_versions, .. } = &mut self.summary;
        *last_cas += u64::from(epoch_number.saturating_sub(*epoch_of_versions)) * EPOCH_VERSIONS;
        *epoch_of_versions = epoch_number;
        *last_cas +=
            nonce % (SPARE_VERSIONS.saturating_sub(*last_cas) / SPARE_SHARES).max(SHARE_MIN);
    }

    /// How many of these writes, from the first, are cheap enough to run together. One always is.
    pub(crate) fn affordable(&self, writes: &[Write]) -> usize {
        let (mut added_bytes, mut copied_bytes) = (0, 0);
        let fits = |write: &&Write| {
            added_bytes += write.value_bytes();
            if write.reads_old_value() {
                let old = self.table.get(&write.key, self.summary.time_ms);
                copied_bytes += old.map_or(0, |old| old.body().len()) + added_bytes;
            }
            copied_bytes <= COPIED_BYTES_MAX
        };
        writes.iter().take_while(fits).count()
    }

    pub(super) fn run(&mut self, Write { key, change }: &Write) -> Reply {
        let old = self.table.get(key, self.summary.time_ms).cloned();
        match (change, old) {
            (Change::FlushAll(delay), _) => {
                self.set_flush(self.after(Some(*delay)));
                self.flush_if_due();
                Reply::Flushed
            }
            (Change::Conditional(change), old) => self.edit(key, change, old),
            (Change::Set(value) | Change::Restore(value), _)
            | (Change::Add(value), None)
            | (Change::Replace(value), Some(_)) => self.store(key, value),
            (Change::Add(_), Some(_))
            | (Change::Replace(_) | Change::Append(_) | Change::Prepend(_), None) => {
                Reply::NotStored
            }
            (_, None) => Reply::NotFound,
            (Change::Cas(value, cas), Some(old)) if crate::write::names(*cas, old.header().cas) => {
                self.store(key, value)
            }
            (Change::Cas(..), Some(_)) => Reply::Exists,
            (Change::Append(bytes), Some(old)) => {
                self.rewrite(&old, &[old.as_ref().value, bytes].concat())
            }
            (Change::Prepend(bytes), Some(old)) => {
                self.rewrite(&old, &[bytes, old.as_ref().value].concat())
            }
            (&Change::Increment(step), Some(old)) => {
                self.count_plainly(&old, (step, false), old.header().marks)
            }
            (&Change::Decrement(step), Some(old)) => {
                self.count_plainly(&old, (step, true), old.header().marks)
            }
            (&Change::FormerIncrement(step), Some(old)) => {
                self.count_plainly(&old, (step, false), Marks::default())
            }
            (&Change::FormerDecrement(step), Some(old)) => {
                self.count_plainly(&old, (step, true), Marks::default())
            }
            (Change::Delete, Some(_)) => {
                self.table.remove(key);
                Reply::Deleted
            }
            (Change::Touch(ttl), Some(old)) => {
                let header = Header { expires_ms: self.after(*ttl), ..old.header() };
                self.keep(&old.with_header(header));
                Reply::Touched
            }
        }
    }

    pub(super) fn keep(&mut self, item: &Item) {
        self.table.write(item, self.summary.age);
    }

    pub(super) fn after(&self, delay: Option<Duration>) -> u64 {
        let delay_ms = delay.and_then(|delay| u64::try_from(delay.as_millis()).ok());
        delay_ms.map_or(NEVER_MS, |delay_ms| self.summary.time_ms.saturating_add(delay_ms))
    }

    pub(super) fn store(&mut self, key: &[u8], value: &Value) -> Reply {
        self.put(key, &value.bytes, (value.flags, Marks::default()), self.after(value.ttl))
    }

    /// Changes a value, and keeps its flags and expiry.
    pub(super) fn rewrite(&mut self, old: &Item, value: &[u8]) -> Reply {
        self.put(old.key(), value, (old.header().flags, Marks::default()), old.header().expires_ms)
    }

    pub(super) fn put(
        &mut self,
        key: &[u8],
        value: &[u8],
        (flags, marks): (u32, Marks),
        expires_ms: u64,
    ) -> Reply {
        if value.len() > VALUE_BYTES_MAX {
            return Reply::TooLarge;
        }
        self.summary.last_cas += 1;
        let cas = self.summary.last_cas;
        self.keep(&Item::marked(key, ItemRef { value, flags, cas }, expires_ms, marks));
        Reply::Stored { cas }
    }
}
