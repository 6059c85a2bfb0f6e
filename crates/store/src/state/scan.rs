//! Reading all the keys of one view, a small part at a time, for a backup.
//!
//! The parts are pieces of one stream of records, so a value may be larger than a part.

use std::time::Duration;

use serde::{Deserialize, Serialize};
use zerocopy::little_endian::{U32, U64};
use zerocopy::{FromBytes, Immutable, IntoBytes, KnownLayout, Unaligned};

use super::View;
use crate::table::NEVER_MS;
use crate::{Time, Value};

/// These keep a part to some tens of microseconds of a core.
const PART_BYTES_MAX: usize = 32 << 10;
const PART_LEAVES_MAX: usize = 16;

/// How far a scan has come. It is good only for the view that gave it.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct ScanCursor {
    hash: u64,
    /// Of the records of the leaf at `hash`.
    bytes_read: usize,
}

/// The next part of a scan.
#[derive(Debug, Serialize, Deserialize)]
pub struct ScanPart {
    #[serde(with = "serde_bytes")]
    bytes: Vec<u8>,
    /// The shard's log time as this part was made.
    time_ms: u64,
    /// That of the view, and so the same in all parts of one scan.
    pub position: u64,
    /// Where the next begins, unless this is the last.
    pub next: Option<ScanCursor>,
    /// Which of the records that end in it a flush has left in doubt, by their order. An earlier
    /// release neither sends nor reads this.
    #[serde(default)]
    doubtful: Vec<u32>,
}

/// Keys with their values.
type Values = Vec<(Vec<u8>, Value)>;

/// The key and the value follow.
#[derive(FromBytes, IntoBytes, KnownLayout, Immutable, Unaligned)]
#[repr(C)]
struct Record {
    ends_ms: U64,
    flags: U32,
    value_bytes: U32,
    key_bytes: u8,
}

impl View {
    /// At most how much it keeps alive that a `later` view no longer has, or all if there is none.
    pub fn bytes_replaced_in(&self, later: Option<&Self>) -> u64 {
        let mark = self.table.mark();
        later.map_or(mark.size_bytes, |it| it.table.bytes_gone_since(&mark))
    }

    /// The part that begins at `cursor`. Stale values and leases are left out.
    pub fn scan(&self, cursor: ScanCursor, now: Time) -> ScanPart {
        let (mut bytes, mut next) = (Vec::with_capacity(PART_BYTES_MAX), Some(cursor));
        let (time_ms, mut ended, mut doubtful) = (self.log_time_ms(now), 0, Vec::new());
        for _ in 0..PART_LEAVES_MAX {
            let Some(ScanCursor { hash, bytes_read }) = next else { break };
            let (items, last_hash) = self.table.leaf_at(hash);
            let (before, mut skipped) = (bytes.len(), bytes_read);
            for item in items.filter(|item| item.is_settled()) {
                let header = item.header();
                let record = Record {
                    ends_ms: self.flush_doubt.end_ms(self.flush_ms, &header).into(),
                    flags: header.flags.into(),
                    value_bytes: (item.as_ref().value.len() as u32).into(),
                    key_bytes: header.key_bytes,
                };
                let unread = (size_of::<Record>() + item.body().len()).saturating_sub(skipped);
                if (1..=PART_BYTES_MAX - bytes.len()).contains(&unread) {
                    // What outlasts a flush that is due has been spared by it.
                    doubtful.extend(
                        (self.is_doubtful(item) || self.flush_ms <= time_ms).then_some(ended),
                    );
                    ended += 1;
                }
                for piece in [record.as_bytes(), item.body()] {
                    let unread = piece.get(skipped..).unwrap_or_default();
                    skipped = skipped.saturating_sub(piece.len());
                    bytes.extend(&unread[..unread.len().min(PART_BYTES_MAX - bytes.len())]);
                }
            }
            if bytes.len() == PART_BYTES_MAX {
                next = Some(ScanCursor { hash, bytes_read: bytes_read + bytes.len() - before });
                break;
            }
            next = last_hash.checked_add(1).map(|hash| ScanCursor { hash, bytes_read: 0 });
        }
        ScanPart { bytes, time_ms, position: self.position, next, doubtful }
    }
}

impl ScanPart {
    /// The keys that it completes and that have time left, with that time: first the sound ones,
    /// and then those in doubt. `rest` carries the start of a record from each part to the next.
    pub fn into_values(self, rest: &mut Vec<u8>) -> [Values; 2] {
        rest.extend(self.bytes);
        let (mut values, mut unread, mut ended) = ([Values::new(), Values::new()], &rest[..], 0);
        while let Ok((record, after)) = Record::ref_from_prefix(unread)
            && let Some((key, after)) = after.split_at_checked(record.key_bytes.into())
            && let Some((value, after)) = after.split_at_checked(record.value_bytes.get() as usize)
        {
            let ends_ms = Some(record.ends_ms.get()).filter(|&ends_ms| ends_ms != NEVER_MS);
            let ttl = ends_ms.map(|ms| Duration::from_millis(ms.saturating_sub(self.time_ms)));
            // A shard sweeps its expired keys only bit by bit.
            if ttl != Some(Duration::ZERO) {
                let value = Value { bytes: value.into(), flags: record.flags.get(), ttl };
                let is_doubtful = self.doubtful.binary_search(&ended).is_ok();
                values[usize::from(is_doubtful)].push((key.into(), value));
            }
            (unread, ended) = (after, ended + 1);
        }
        rest.drain(..rest.len() - unread.len());
        values
    }
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeMap;

    use super::*;
    use crate::state::State;
    use crate::{Change, Edit, Epoch, Table, VALUE_BYTES_MAX, Write};

    #[test]
    fn a_scan_gives_each_unexpired_value_once_whatever_its_size() {
        let (mut state, mut expected) = (State::new(Table::new(1)), BTreeMap::new());
        for number in 0..5_000u32 {
            let size = if number % 1_000 == 0 { VALUE_BYTES_MAX } else { number as usize % 300 };
            let ttl = (number % 3 == 0).then(|| Duration::from_secs(1 + u64::from(number)));
            let value = Value { bytes: vec![number as u8; size], flags: number % 5, ttl };
            state.run(&Write::new(number.to_le_bytes(), Change::Set(value.clone())));
            let ttl = ttl.map(|ttl| ttl - Duration::from_secs(1));
            if ttl != Some(Duration::ZERO) {
                let is_doubtful = number <= 2_500;
                expected
                    .insert(number.to_le_bytes().to_vec(), (is_doubtful, Value { ttl, ..value }));
            }
            if number == 2_500 {
                state.summary.doubtful_cas_max = state.summary.last_cas;
            }
        }
        state.run(&Write::new("leased", Change::edit(None, Edit::Lease(None))));
        let view = state.view(0, (Epoch::FIRST, 0), (Time::ZERO, 0));
        state.run(&Write::new("*", Change::FlushAll(Duration::ZERO)));
        let (mut next, mut rest) = (Some(ScanCursor::default()), Vec::new());
        while let Some(part) = next.map(|cursor| view.scan(cursor, Time::from_secs(1))) {
            assert!(part.bytes.len() <= PART_BYTES_MAX);
            next = part.next;
            for (values, are_doubtful) in part.into_values(&mut rest).into_iter().zip([false, true])
            {
                for (key, value) in values {
                    assert!(expected.remove(&key) == Some((are_doubtful, value)), "{key:?}");
                }
            }
        }
        assert!(expected.is_empty() && rest.is_empty());
    }
}
