//! The views that backups are reading. Each keeps the values that are replaced meanwhile.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use oncue::Failure;
use oncue_store::{Holds, ScanCursor, ScanPart, Seen, Time, View};
use parking_lot::Mutex;

use super::slot::Slot;
use super::slots::Slots;
use crate::wire::ScanRequest;

const SCANS_MAX: usize = 256;
const IDLE_TIME_MAX: Duration = Duration::from_secs(30);
/// The last part's answer may be lost too.
const LINGER: Duration = Duration::from_secs(2);

/// By the shard's id and the scan's, each view and until when it is kept.
#[derive(Default)]
pub(super) struct Scans(Mutex<BTreeMap<Key, Kept>>);

type Key = (u64, u64);
type Kept = (Arc<View>, Time);

impl Scans {
    /// `None` if the replica cannot begin the scan, or has forgotten it.
    pub(super) fn answer(
        &self,
        slot: &Slot,
        asked: ScanRequest,
    ) -> Result<Option<ScanPart>, Failure> {
        let ScanRequest { shard_id, scan_id, seen: (position, fingerprint), cursor } = asked;
        let (key, now) = ((shard_id, scan_id), crate::now());
        // A core waits for no lock, and the caller asks again.
        let mut scans = self.0.try_lock().ok_or(Failure::Busy)?;
        let may_begin = cursor == ScanCursor::default() && scans.len() < SCANS_MAX;
        let fits = |view: &Arc<View>| view.holds(Seen { position, fingerprint }) == Holds::Yes;
        let current =
            || slot.view.load_full().filter(|it| may_begin && slot.is_readable() && fits(it));
        let known = scans.get(&key).map(|(view, _)| Arc::clone(view));
        let Some(view) = known.or_else(current) else { return Ok(None) };
        scans.insert(key, (Arc::clone(&view), now + IDLE_TIME_MAX));
        drop(scans);
        let part = view.scan(cursor, now);
        if let Some(mut scans) = self.0.try_lock().filter(|_| part.next.is_none()) {
            scans.insert(key, (view, now + LINGER));
        }
        Ok(Some(part))
    }

    /// This may free a whole table, so it is not for a core.
    pub(super) fn forget_old(&self, slots: &Slots, bytes_max: u64) {
        let (now, mut scans) = (crate::now(), self.0.lock());
        let mut old = Vec::from_iter(scans.extract_if(.., |_, (_, until)| *until <= now));
        let weigh = |(&key, (view, until)): (&Key, &Kept)| {
            let latest = slots.with_shard(key.0, |slot| slot.view.load_full()).flatten();
            (*until, key, view.bytes_replaced_in(latest.as_deref()))
        };
        let excess = excess(scans.iter().map(weigh).collect(), bytes_max);
        old.extend(excess.iter().filter_map(|key| scans.remove_entry(key)));
        drop(scans);
    }
}

/// The scans that must go for the rest to keep no more than `bytes_max`, those first that would end
/// first. Each shard keeps one, so a lone backup is never cut off, however slowly it is read.
fn excess(mut scans: Vec<(Time, Key, u64)>, bytes_max: u64) -> Vec<Key> {
    scans.sort_unstable();
    let (mut total_bytes, mut excess) = (scans.iter().map(|it| it.2).sum::<u64>(), Vec::new());
    for (at, &(_, key, bytes)) in scans.iter().enumerate() {
        if total_bytes > bytes_max && scans[at + 1..].iter().any(|it| it.1.0 == key.0) {
            total_bytes -= bytes;
            excess.push(key);
        }
    }
    excess
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn further_scans_of_a_shard_are_forgotten_once_all_keep_more_than_the_limit() {
        let scans = [(3, (1, 1)), (1, (1, 2)), (2, (1, 3)), (0, (2, 4))];
        let scans = scans.map(|(until, key)| (Time::from_secs(until), key, 100));
        assert_eq!(excess(scans.into(), 400), []);
        assert_eq!(excess(scans.into(), 300), [(1, 2)]);
        assert_eq!(excess(scans.into(), 0), [(1, 2), (1, 3)]);
    }
}
