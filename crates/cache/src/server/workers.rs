//! The threads that may block: they flush the log and its stamp, write snapshots, and tidy up.

use std::cell::Cell;
use std::ops::Range;
use std::path::PathBuf;
use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::sync::mpsc::{Receiver, Sender};
use std::thread;
use std::time::{Duration, Instant};

use oncue::Messenger;
use oncue_store::{Estate, Replica, Save, Snapshot, Stamping, Table, View};

use super::disk::Disk;
use super::errand::Errand;
use super::fatal::{exit_if_disk_failed, naming};
use super::inbox::Order;
use super::shared::Shared;
use super::slot::Slot;

const WRITE_RETRY: Duration = Duration::from_millis(100);
/// A write that takes longer counts as blocked. By then the replicas have stopped taking entries.
const WRITE_TIME_MAX: Duration = Duration::from_secs(1);
/// Less work is not worth a sleep. More means that the thread was held up, and has rested already.
const SNAPSHOT_STINTS: Range<Duration> = Duration::from_micros(500)..Duration::from_millis(20);
const TIDY_INTERVAL: Duration = Duration::from_millis(200);
/// More than the views that one interval of the fastest writes retires.
pub(super) const RETIRED_MAX: usize = 1 << 14;
/// Saves are gathered into one flush up to about this much.
const FLUSH_BYTES_MAX: usize = 8 << 20;
/// A CPU that has halted takes as long to wake as a fast disk takes to write. A server with fewer
/// saves than this allows for has too few writes for them to matter among its calls.
const AWAKE_AFTER_SAVE: Duration = Duration::from_millis(10);

/// Memory for the tidying thread to free.
pub(super) enum Retired {
    View(Arc<View>),
    Table(Table),
    Replica(Box<Replica>),
}

/// What the thread that writes snapshots is asked for.
pub(super) enum SnapshotWork {
    /// That of the replica in this slot.
    Save(usize, Box<Snapshot>),
    /// That of a copy which has just been set aside, if it needs one. It counts among
    /// [`Shared::copies_to_mend`].
    Mend(PathBuf, Box<Estate>, Arc<()>),
}

/// What each of those threads is given.
#[derive(Clone)]
pub(super) struct Worker {
    pub(super) shared: Arc<Shared>,
    pub(super) disk: Arc<Disk>,
}

impl Worker {
    /// One flush covers the saves of every shard that came during the last.
    pub(super) fn flush_log(
        self,
        queue: &Receiver<Vec<(usize, Save)>>,
        snapshots: &Sender<SnapshotWork>,
        host: &Messenger,
    ) {
        go_first();
        let entry_bytes = |saves: &[(usize, Save)]| -> usize {
            saves.iter().flat_map(|(_, save)| &save.entries).map(|entry| entry.data.len()).sum()
        };
        // The engine's turn would hold up the next flush. And on a crowded CPU it is often cut off
        // halfway, with the engine's lock in its hands.
        let errand = Errand::default();
        let report = |saved: Vec<(usize, u64)>| {
            let shared = Arc::clone(&self.shared);
            for (slot, number) in saved {
                shared.leave_order(Order::Saved { slot, number });
            }
            errand.run(host.polling_cores(), move || shared.driver.visit());
        };
        for mut saves in queue {
            host.keep_cpu_awake(AWAKE_AFTER_SAVE);
            let mut bytes = entry_bytes(&saves);
            while bytes < FLUSH_BYTES_MAX
                && let Ok(more) = queue.try_recv()
            {
                bytes += entry_bytes(&more);
                saves.extend(more);
            }
            for (slot, save) in saves.iter_mut().filter(|(_, save)| save.sets_aside) {
                let id = self.shared.slot(*slot).id;
                let counted = Arc::clone(&self.shared.copies_to_mend);
                let Some(copy) = self.insist(|| self.disk.set_replica_aside(id, false)) else {
                    return;
                };
                if let Some(estate) = save.estate.take() {
                    drop(snapshots.send(SnapshotWork::Mend(copy, estate, counted)));
                }
            }
            if self.flush_and_report(&saves, report).is_none() {
                return;
            }
            self.disk.fill_ahead();
        }
    }

    /// Returns `None` if the server stops first.
    fn flush_and_report(
        &self,
        saves: &[(usize, Save)],
        report: impl Fn(Vec<(usize, u64)>),
    ) -> Option<()> {
        let for_log = saves.iter().filter(|(_, save)| save.stamping != Stamping::Only);
        let by_id = for_log.map(|(slot, save)| (self.shared.slot(*slot).id, save));
        let (has_batch, mut took) = (by_id.clone().next().is_some(), Duration::ZERO);
let tr = |k| by_id.clone().for_each(|(id, s)| if let Some(e) = s.entries.last() { crate::tr::ev(k, id, e.index, 0) }); tr("l0"); let t0 = crate::tr::ns(); // TR
        let mut timed = |write: &dyn Fn() -> std::io::Result<()>| {
            let started = Instant::now();
{ static US: std::sync::LazyLock<u64> = std::sync::LazyLock::new(|| std::env::var("FAKE").map_or(0, |v| v.parse().unwrap())); if *US > 0 { thread::sleep(Duration::from_micros(*US)) } } // TR
            self.insist(write).map(|()| took += started.elapsed())
        };
        if has_batch {
            timed(&|| self.disk.save(by_id.clone()))?;
crate::tr::ev("yl", 0, t0, 0); tr("l1"); // TR
        }
        let [before, after] = Stamping::sort_reports(saves, self.disk.shows_own_end());
        if !before.is_empty() {
            report(before);
        }
        let has_stamp = !after.is_empty();
        if has_stamp {
let t0 = crate::tr::ns(); // TR
            timed(&|| self.disk.secure_end())?;
crate::tr::ev("ys", 0, t0, 0); // TR
            report(after);
        }
        if has_batch {
            self.disk.flush_times.lock().record(took);
            self.shared.flush_times.note(took / (1 + u32::from(has_stamp)), Instant::now());
        }
        Some(())
    }

    /// A save cannot be skipped, so a full disk is waited out. The replicas notice the wait, and
    /// refuse writes or hand over the lead. Returns `None` if the server stops first.
    fn insist<T>(&self, write: impl Fn() -> std::io::Result<T>) -> Option<T> {
        let blocked_from_ns = &self.shared.log_blocked_from_ns;
        blocked_from_ns.store((oncue::now() + WRITE_TIME_MAX).as_nanos(), Ordering::Relaxed);
        loop {
            let error = match write() {
                Ok(written) => {
                    blocked_from_ns.store(u64::MAX, Ordering::Relaxed);
                    return Some(written);
                }
                Err(error) => naming("a write", &self.disk.log_folder())(error),
            };
            exit_if_disk_failed(&error);
            if blocked_from_ns.swap(0, Ordering::Relaxed) != 0 {
                tracing::warn!("cannot write the log, and will keep trying: {error}");
            }
            if self.shared.is_stopping() {
                return None;
            }
            thread::sleep(WRITE_RETRY);
        }
    }

    /// It keeps its share of a crowded CPU, since writes and catching up both wait for it.
    pub(super) fn write_snapshots(self, queue: &Receiver<SnapshotWork>) {
        for work in queue {
            match work {
                SnapshotWork::Save(slot, snapshot) => self.write_snapshot(slot, *snapshot),
                SnapshotWork::Mend(copy, estate, _counted) => self.disk.mend_copy(&copy, *estate),
            }
        }
    }

    fn write_snapshot(&self, slot: usize, snapshot: Snapshot) {
        let Slot { id, chunks_written, is_saving_snapshot, .. } = &*self.shared.slot(slot);
        let is_urgent =
            || self.shared.disk_verdict.load().is_urgent || !self.shared.slot(slot).is_readable();
        let working_since = Cell::new(Instant::now());
        let is_called_off = || {
            if !is_urgent() {
                rest_if_due(&working_since);
            }
            chunks_written.fetch_add(1, Ordering::Relaxed);
            self.shared.is_stopping()
        };
        let result = self.disk.save_snapshot(*id, snapshot, is_called_off, is_urgent);
        chunks_written.store(0, Ordering::Relaxed);
        is_saving_snapshot.store(false, Ordering::Relaxed);
        let is_saved = result
            .inspect_err(exit_if_disk_failed)
            .inspect_err(|error| tracing::warn!("cannot write a snapshot: {error}"))
            .is_ok();
        self.shared.order(Order::SnapshotSaved { slot, is_saved });
    }

    /// Frees old views: the last reader of one could otherwise be left to free a whole table, on a
    /// polling core.
    pub(super) fn tidy(self, queue: &Receiver<Retired>) {
        give_way();
        let mut retired = Vec::new();
        while !self.shared.is_stopping() {
            for memory in queue.try_iter() {
                match memory {
                    Retired::View(view) => retired.push(view),
                    Retired::Table(table) => drop(table),
                    Retired::Replica(replica) => drop(replica),
                }
            }
            retired.retain(|view| Arc::strong_count(view) > 1);
            thread::park_timeout(TIDY_INTERVAL);
        }
    }
}

/// Rests for as long as it has worked, which leaves half of the disk's time to the log.
fn rest_if_due(working_since: &Cell<Instant>) {
    let worked = working_since.get().elapsed();
    if SNAPSHOT_STINTS.contains(&worked) {
        thread::sleep(worked);
    }
    if worked >= SNAPSHOT_STINTS.start {
        working_since.set(Instant::now());
    }
}

/// Lets this thread take a CPU from the others as soon as it wakes. It is for those that writes wait
/// for, and that run briefly: a flush sleeps two or three times, and a write waits for three
/// servers' flushes, so most writes would meet a busy CPU. See journal/prompt-log.md.
pub(super) fn go_first() {
    // Both only save time, so a failure does not matter.
    let _ = oncue::wake_promptly();
    // With an equal share it often has to wait all the same. This needs `RLIMIT_NICE`.
    let _ = rustix::process::nice(-10);
}

/// Lets the engine and the log's thread take this thread's CPU as soon as they wake. It keeps a
/// tenth of a contended CPU, so its work is still done on a machine that is always busy.
pub(super) fn give_way() {
    // On Linux this is a setting of the thread. It only saves time, so a failure does not matter.
    let _ = rustix::process::nice(10);
}

#[cfg(test)]
mod tests {
    use oncue::{Config, Host};
    use oncue_testing::wait_until;

    use super::*;
    use crate::{Server, ServerConfig, ServerEntry, ShardMap};

    /// Whether some thread of that name has this niceness, which is field 19 of its `stat`.
    fn has_niceness(name: &str, niceness: i32) -> bool {
        let niceness_of = |thread: PathBuf| {
            let stat = std::fs::read_to_string(thread.join("stat")).ok()?;
            stat.split_once(&format!("({name}) "))?.1.split(' ').nth(19 - 3)?.parse().ok()
        };
        let threads = std::fs::read_dir("/proc/self/task").unwrap().flatten();
        threads.map(|it| niceness_of(it.path())).any(|it| it == Some(niceness))
    }

    #[test]
    fn the_log_and_the_timers_go_before_the_engines_where_that_is_allowed() {
        let usual = rustix::process::nice(0).unwrap();
        let raised = thread::spawn(|| rustix::process::nice(-10)).join().unwrap().unwrap_or(usual);
        let binding = Host::bind(Config::new(([127, 0, 0, 1], 0).into())).unwrap();
        let map = ShardMap::spread(vec![ServerEntry::new("s0", binding.address())], &["test"], 1);
        let (folder, memory) = (tempfile::tempdir(), tempfile::tempdir_in("/dev/shm"));
        let (folder, memory) = (folder.unwrap(), memory.unwrap());
        let mut config = ServerConfig::new(map, "s0", folder.path().join("s0"));
        config.memory_dir = memory.path().into();
        let _server = Server::start(config, binding.client()).unwrap();
        for (name, niceness) in [("log", raised), ("timers", raised), ("engine", usual)] {
            wait_until(name, || has_niceness(&format!("store-{name}"), niceness));
        }
    }
}
