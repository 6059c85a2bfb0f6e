//! A disk that keeps what has been flushed, and loses the rest when its host dies.

use std::collections::{BTreeMap, VecDeque};

use oncue_store::{Entry, Promises, Recovery, Save, Settings, Snapshot, SnapshotReader, Stamping};
use rand::Rng;
use rand_distr::LogNormal;

use super::Hardware;
use crate::NEVER;

/// The 99.9th percentile of the standard normal distribution.
const NORMAL_P999: f64 = 3.09;

/// A larger batch outruns the log's filler, and then waits for the stamp's flush too.
const FILLED_BYTES_MAX: usize = 256 << 10;

/// Snapshots are written at 500 MB a second.
const SNAPSHOT_NS_PER_BYTE: u64 = 2;

/// What is safely on a disk for one replica.
#[derive(Clone, Default)]
pub(crate) struct Files {
    promises: Option<Promises>,
    log: VecDeque<Entry>,
    snapshot_chunks: Vec<Vec<u8>>,
}

impl Files {
    fn apply(&mut self, save: Save) {
        if save.stamping == Stamping::Only {
            return;
        }
        let replaced_from =
            if save.clear { Some(0) } else { save.entries.first().map(|it| it.index) };
        if let Some(index) = replaced_from {
            self.log.truncate(self.log.partition_point(|entry| entry.index < index));
        }
        self.log.extend(save.entries);
        let kept_from = save.compact_before.unwrap_or(0);
        while self.log.pop_front_if(|entry| entry.index < kept_from).is_some() {}
        self.promises = Some(save.promises);
    }

    pub(crate) fn recover(&self, settings: Settings) -> Recovery {
        let mut reader = SnapshotReader::new(settings.initial.seed());
        let read = |chunk: &Vec<u8>| reader.push(chunk).expect("these disks do not corrupt");
        let snapshot = self.snapshot_chunks.iter().find_map(read);
        // A host dies only with its power here, which takes the proof that its disk is current.
        let mut recovery = Recovery::new(settings, self.promises.map(Promises::unproved), snapshot);
        self.log.iter().for_each(|entry| recovery.push(entry.clone()));
        recovery
    }
}

/// The batch that is under way.
struct Flush {
    /// How many saves of it the log does not have yet.
    saves: usize,
    /// When the log's flush ends and then the stamp's, each with the slots and numbers to report.
    steps: VecDeque<(u64, Vec<(usize, u64)>)>,
}

/// One host's disk. Replicas are named by their slot on the host.
#[derive(Default)]
pub(crate) struct Disk {
    pub(crate) files: BTreeMap<usize, Files>,
    unflushed: VecDeque<(usize, Save)>,
    flush: Option<Flush>,
    /// With the time at which each is safe.
    snapshots: VecDeque<(u64, usize, Box<Snapshot>)>,
}

impl Disk {
    pub(crate) fn write(&mut self, slot: usize, save: Save) {
        self.unflushed.push_back((slot, save));
    }

    /// One flush covers the saves of every replica that came during the last.
    pub(crate) fn flush(&mut self, now_ns: u64, hardware: &Hardware, random: &mut impl Rng) {
        if self.flush.is_none() && !self.unflushed.is_empty() {
            let [median, slow] =
                [hardware.flush_ns, hardware.slow_flush_ns].map(|ns| (ns as f64).ln());
            let times = LogNormal::new(median, (slow - median) / NORMAL_P999);
            let times = times.expect("the spread is finite");
            let entries = self.unflushed.iter().flat_map(|(_, save)| &save.entries);
            let is_large = entries.map(|entry| entry.data.len()).sum::<usize>() > FILLED_BYTES_MAX;
            let has_batch = self.unflushed.iter().any(|(_, save)| save.stamping != Stamping::Only);
            let [before, after] = Stamping::sort_reports(&self.unflushed, !is_large);
            let mut took_ns = |is_needed| if is_needed { random.sample(times) as u64 } else { 0 };
            let logged_at_ns = now_ns + hardware.wake_ns + took_ns(has_batch);
            let stamped_at_ns = logged_at_ns + took_ns(!after.is_empty());
            let steps = [(logged_at_ns, before), (stamped_at_ns, after)].into();
            self.flush = Some(Flush { saves: self.unflushed.len(), steps });
        }
    }

    pub(crate) fn write_snapshot(&mut self, from_ns: u64, slot: usize, snapshot: Box<Snapshot>) {
        let from_ns = self.snapshots.back().map_or(from_ns, |last| last.0.max(from_ns));
        let safe_at_ns = from_ns + snapshot.size_bytes() * SNAPSHOT_NS_PER_BYTE;
        self.snapshots.push_back((safe_at_ns, slot, snapshot));
    }

    pub(crate) fn due_ns(&self) -> u64 {
        let flush_ns = self.flush.as_ref().map_or(NEVER, |flush| flush.steps[0].0);
        self.snapshots.front().map_or(flush_ns, |first| first.0.min(flush_ns))
    }

    /// The slot and the number of each save that is now safe.
    pub(crate) fn take_flushed(&mut self, now_ns: u64) -> Vec<(usize, u64)> {
        let Some(mut flush) = self.flush.take() else { return Vec::new() };
        let mut flushed = Vec::new();
        while let Some((_, reports)) = flush.steps.pop_front_if(|(at_ns, _)| *at_ns <= now_ns) {
            self.keep(std::mem::take(&mut flush.saves));
            flushed.extend(reports);
        }
        self.flush = Some(flush).filter(|flush| !flush.steps.is_empty());
        flushed
    }

    /// The slot of a snapshot that is now safe.
    pub(crate) fn take_snapshot(&mut self, now_ns: u64) -> Option<usize> {
        let (_, slot, snapshot) = self.snapshots.pop_front_if(|first| first.0 <= now_ns)?;
        self.files.entry(slot).or_default().snapshot_chunks = snapshot.into_chunks().collect();
        Some(slot)
    }

    /// Some of the flush that was under way may have reached the disk unannounced.
    pub(crate) fn lose_power(&mut self, random: &mut impl Rng) {
        let count = self.flush.take().map_or(0, |flush| flush.saves);
        self.keep(random.random_range(0..=count));
        if random.random() {
            self.take_snapshot(NEVER);
        }
        self.unflushed.clear();
        self.snapshots.clear();
    }

    fn keep(&mut self, count: usize) {
        for (slot, save) in self.unflushed.drain(..count) {
            self.files.entry(slot).or_default().apply(save);
        }
    }
}
