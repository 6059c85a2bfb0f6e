//! The thread that keeps the data folder within its budget. It deletes the log's files as they
//! become useless, asks for the snapshots that make them so, and tells the engine what the disk can
//! still take.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::thread;
use std::time::{Duration, Instant};

use super::disk::{COPIES, Disk, LOG_FILE_BYTES, Sizes};
use super::inbox::Order;
use super::shared::Shared;

const INTERVAL: Duration = Duration::from_millis(50);
/// Time for a replica to begin a snapshot, or to save the compaction that follows one.
const ASKING_INTERVAL: Duration = Duration::from_millis(300);
/// A replica that was asked this often, and has let go of nothing, is taken to be unable: its shard
/// is stopped, or the disk has no room for its snapshot.
const ASKS_MAX: u32 = 4;
/// A copy fails for want of room, or on damage that the scrub has yet to mend.
const COPYING_RETRY: Duration = Duration::from_secs(1);

/// How a replica has answered the requests for a snapshot.
struct Asked {
    first_index: Option<u64>,
    /// Since the log began at that index.
    times: u32,
    /// When it was last asked, or seen to be saving a snapshot.
    busy_at: Instant,
}

pub(super) struct Housekeeper {
    shared: Arc<Shared>,
    disk: Arc<Disk>,
    /// By the shard's id.
    asked: BTreeMap<u64, Asked>,
    copies_left_bytes: u64,
    copying_at: Instant,
}

impl Housekeeper {
    pub(super) fn new(shared: Arc<Shared>, disk: Arc<Disk>) -> Self {
        Self {
            shared,
            disk,
            asked: BTreeMap::new(),
            copies_left_bytes: 0,
            copying_at: Instant::now(),
        }
    }

    pub(super) fn run(mut self) {
        while !self.shared.is_stopping() {
            self.tend();
            thread::park_timeout(INTERVAL);
        }
    }

    fn tend(&mut self) {
        let (disk, shared) = (Arc::clone(&self.disk), Arc::clone(&self.shared));
        // Volatile keys never reach the disk.
        let held: Vec<_> = shared.held_slots().filter(|slot| !slot.is_volatile).collect();
        let sizes = Vec::from_iter(held.iter().map(|slot| {
            let data_bytes = slot.status.load().as_ref().map_or(0, |status| status.memory_bytes);
            // A stopped shard cannot replace its snapshot, and must not stop the others by that.
            let counted_max = if slot.is_readable() { u64::MAX } else { data_bytes };
            Sizes { data_bytes, snapshot_bytes: disk.snapshot_bytes(slot.id).min(counted_max) }
        }));
        let verdict = disk.judge(&sizes, &shared.disk_verdict.load());
        shared.disk_verdict.store(Arc::new(verdict));

        let (oldest, open) = disk.log.files().into_inner();
        let is_useless = |&file: &u64| disk.log.shards_in(file..=file).is_empty();
        let useless = (oldest..open).take_while(is_useless).last();
        let has_purged = useless.is_some_and(|last| disk.purge_to(last));
        if Instant::now() >= self.copying_at && !disk.purge_copies(&mut self.copies_left_bytes) {
            self.copying_at = Instant::now() + COPYING_RETRY;
        }
        if verdict.excess_bytes == 0 || has_purged {
            return;
        }

        let last = (oldest + verdict.excess_bytes / LOG_FILE_BYTES).min(open - 1);
        let mut wanted = disk.log.shards_in(COPIES..=last);
        wanted.extend(held.iter().zip(sizes).filter(|(_, it)| it.is_stale()).map(|(it, _)| it.id));
        self.asked.retain(|shard_id, _| wanted.contains(shard_id));
        wanted.into_iter().for_each(|shard_id| self.ask(shard_id));
        let is_unable = |id| self.asked.get(id).is_some_and(|asked| asked.times >= ASKS_MAX);
        let must_copy = oldest < open && disk.log.shards_in(oldest..=oldest).iter().all(is_unable);
        if must_copy && Instant::now() >= self.copying_at && !disk.purge_to(oldest) {
            self.copying_at = Instant::now() + COPYING_RETRY;
        }
    }

    fn ask(&mut self, shard_id: u64) {
        let (first_index, now) = (self.disk.log.first_index(shard_id), Instant::now());
        let is_new = !self.asked.contains_key(&shard_id);
        let asked = self.asked.entry(shard_id);
        let asked = asked.or_insert(Asked { first_index, times: 0, busy_at: now });
        if asked.first_index != first_index {
            (asked.first_index, asked.times) = (first_index, 0);
        }
        let slot = self.shared.find(shard_id);
        if slot.is_some_and(|it| self.shared.slot(it).is_saving_snapshot.load(Ordering::Relaxed)) {
            asked.busy_at = now;
        } else if is_new || now >= asked.busy_at + ASKING_INTERVAL {
            (asked.times, asked.busy_at) = (asked.times.saturating_add(1), now);
            self.shared.order_all(slot.map(|slot| Order::SaveSnapshot { slot }));
        }
    }
}
