//! The views that backups are reading. Each keeps the values that are replaced meanwhile.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use oncue::Failure;
use oncue_store::{Holds, ScanCursor, ScanPart, Seen, Time, View};
use parking_lot::Mutex;

use super::slot::Slot;
use crate::wire::ScanRequest;

const SCANS_MAX: usize = 256;
const IDLE_TIME_MAX: Duration = Duration::from_secs(30);
/// The last part's answer may be lost too.
const LINGER: Duration = Duration::from_secs(2);

/// By the shard's id and the scan's, each view and until when it is kept.
#[derive(Default)]
pub(super) struct Scans(Mutex<BTreeMap<(u64, u64), Kept>>);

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
    pub(super) fn forget_old(&self) {
        let now = crate::now();
        let old = Vec::from_iter(self.0.lock().extract_if(.., |_, (_, until)| *until <= now));
        drop(old);
    }
}
