//! The thread that reads the data folder now and then, and mends whatever has rotted.
//!
//! Nothing else reads the disk until the next start, which after a power cut is the start of all
//! three replicas. A running replica has its whole state in memory, so it needs no peer for this.

use std::io;
use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::thread;
use std::time::{Duration, Instant};

use super::disk::Disk;
use super::inbox::Order;
use super::shared::Shared;

const BYTES_PER_SECOND: f64 = (16 << 20) as f64;
const POLL_INTERVAL: Duration = Duration::from_millis(100);
/// A replica that is not ready may decline a snapshot, and does not say so.
const UNREADY_WAIT: Duration = Duration::from_secs(1);

pub(super) struct Scrubber {
    pub(super) shared: Arc<Shared>,
    pub(super) disk: Arc<Disk>,
    pub(super) client: oncue::Client,
}

impl Scrubber {
    pub(super) fn run(self, interval: Duration) {
        while self.sleep(interval).is_ok() {
            super::pruner::prune(&self.shared, &self.disk, &self.client);
            match self.pass() {
                Ok(()) => self.shared.scrub.lock().passes += 1,
                Err(_) if self.shared.is_stopping() => {}
                Err(error) => tracing::warn!("cannot scrub the disk, and will try again: {error}"),
            }
        }
    }

    fn pass(&self) -> io::Result<()> {
        let pace = |bytes| {
            self.shared.scrub.lock().read_bytes += bytes as u64;
            self.sleep(Duration::from_secs_f64(bytes as f64 / BYTES_PER_SECOND))
        };
        for (slot, shard_id) in self.held() {
            let inode = self.disk.snapshot_inode(shard_id);
            if self.disk.scrub_snapshot(shard_id, &pace)? {
                let is_replaced = || self.disk.snapshot_inode(shard_id) != inode;
                self.shared.scrub.lock().found += 1;
                self.save_snapshot(slot, is_replaced)?;
                self.shared.scrub.lock().mended += u64::from(is_replaced());
            }
        }
        if self.disk.scrub_log(&pace)? {
            self.shared.scrub.lock().found += 1;
            self.mend_log()?;
            self.shared.scrub.lock().mended += 1;
        }
        if self.disk.scrub_stamp()? {
            let mut stats = self.shared.scrub.lock();
            (stats.found, stats.mended) = (stats.found + 1, stats.mended + 1);
        }
        Ok(())
    }

    /// Snapshots take the place of the entries so far, so that the new log needs none of the
    /// damaged ones, and so that it is small, since no flush is made while it is copied. What is
    /// not known to be committed cannot be in one, and is saved again from memory.
    fn mend_log(&self) -> io::Result<()> {
        for (slot, shard_id) in self.held() {
            let applied = self.shared.slot(slot).status.load().as_ref().map_or(0, |it| it.applied);
            let first = || self.disk.log.first_index(shard_id);
            self.save_snapshot(slot, || first().is_none_or(|first| first > applied))?;
            self.mend_entries(slot, shard_id)?;
        }
        self.disk.rebuild_log()
    }

    fn mend_entries(&self, slot: usize, shard_id: u64) -> io::Result<()> {
        let is_damaged = || self.disk.log.replay(shard_id, drop).is_err();
        if is_damaged() {
            self.shared.order(Order::SaveEntriesAgain { slot });
            let asked_at = Instant::now();
            while is_damaged() && asked_at.elapsed() < UNREADY_WAIT {
                self.sleep(POLL_INTERVAL)?;
            }
        }
        Ok(())
    }

    /// Asks a replica for a snapshot, and waits for `is_done` for as long as one may still come.
    fn save_snapshot(&self, slot: usize, is_done: impl Fn() -> bool) -> io::Result<()> {
        self.shared.order(Order::SaveSnapshot { slot });
        let (slot, mut expected_at) = (self.shared.slot(slot), Instant::now());
        while !is_done() && expected_at.elapsed() < UNREADY_WAIT {
            if slot.is_readable() || slot.is_saving_snapshot.load(Ordering::Relaxed) {
                expected_at = Instant::now();
            }
            self.sleep(POLL_INTERVAL)?;
            // Whatever deleted one folder may be at the other by now.
            self.disk.restore_folders()?;
        }
        Ok(())
    }

    /// Each replica's slot, and its shard's id.
    fn held(&self) -> impl Iterator<Item = (usize, u64)> {
        self.shared.held_slots().map(|slot| (slot.index, slot.id))
    }

    /// Fails if the server stops first. Not with `Interrupted`, which readers take as "try again".
    fn sleep(&self, time: Duration) -> io::Result<()> {
        let started_at = Instant::now();
        while !self.shared.is_stopping() {
            let Some(left) = time.checked_sub(started_at.elapsed()) else { return Ok(()) };
            thread::park_timeout(left);
        }
        Err(io::Error::other("the server is stopping"))
    }
}
