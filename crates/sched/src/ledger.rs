//! Sums of work that every core changes and every core reads.

use std::sync::atomic::Ordering::{Relaxed, SeqCst};

use crossbeam_utils::CachePadded;
use oncue_proto::Commitment;
use oncue_sync::atomic::{AtomicI64, AtomicU64};

/// A lane keeps changes smaller than this to itself. One cheap request coming and going then
/// touches no shared memory, and a sum is out by at most this much for each lane that has work.
const UNPUBLISHED_NS_MAX: i64 = crate::tuning::MERGE_WINDOW.as_nanos() as i64;

pub(crate) const COMMITMENTS: [Commitment; 4] =
    [Commitment::Deferred, Commitment::Announced, Commitment::Granted, Commitment::Committed];

/// Eight numbers that move between cores together, so that reading all services is one miss.
type Line<T> = CachePadded<[T; 8]>;

struct Row<T>(Box<[Line<T>]>);

impl<T: Default> Row<T> {
    fn new(len: usize) -> Self {
        Self((0..len.div_ceil(8)).map(|_| Line::default()).collect())
    }

    fn at(&self, index: usize) -> &T {
        &self.0[index / 8][index % 8]
    }
}

struct LaneBook {
    held_ns: [Row<AtomicI64>; COMMITMENTS.len()],
    /// What the published sums take this lane to hold.
    shown_ns: [Row<AtomicI64>; COMMITMENTS.len()],
    used_ns: Row<AtomicU64>,
}

/// For each service: the work at each stage of commitment, and the core time used.
pub(crate) struct Ledger {
    published_ns: [Row<AtomicI64>; COMMITMENTS.len()],
    /// The part of the committed work that is in the hands of missing cores. No other waits for it.
    stuck_ns: Row<AtomicI64>,
    /// The part of the time used in which the core was most likely stalled.
    stalled_ns: Row<AtomicU64>,
    lanes: Box<[LaneBook]>,
}

impl Ledger {
    pub(crate) fn new(services: usize, lanes: usize) -> Self {
        let rows = || COMMITMENTS.map(|_| Row::new(services));
        let book = |_| LaneBook { held_ns: rows(), shown_ns: rows(), used_ns: Row::new(services) };
        let lanes = (0..lanes).map(book).collect();
        let (stuck_ns, stalled_ns) = (Row::new(services), Row::new(services));
        Self { published_ns: rows(), stuck_ns, stalled_ns, lanes }
    }

    pub(crate) fn add(&self, lane: usize, service: usize, commitment: Commitment, change_ns: i64) {
        let (book, row) = (self.book(lane), commitment as usize);
        let (held, shown) = (book.held_ns[row].at(service), book.shown_ns[row].at(service));
        held.fetch_add(change_ns, SeqCst);
        // Another core can be doing the same, so look again after publishing.
        loop {
            let (held_ns, shown_ns) = (held.load(SeqCst), shown.load(SeqCst));
            let has_emptied = held_ns == 0 && shown_ns != 0;
            if (held_ns - shown_ns).abs() < UNPUBLISHED_NS_MAX && !has_emptied {
                return;
            }
            self.published_ns[row]
                .at(service)
                .fetch_add(held_ns - shown.swap(held_ns, SeqCst), Relaxed);
        }
    }

    pub(crate) fn backlog_ns(&self, service: usize, commitment: Commitment) -> f32 {
        let stuck_ns = match commitment {
            Commitment::Committed => self.stuck_ns.at(service).load(Relaxed),
            _ => 0,
        };
        (self.published_ns[commitment as usize].at(service).load(Relaxed) - stuck_ns).max(0) as f32
    }

    /// Writes only a change, so that every core keeps these in its cache.
    pub(crate) fn set_stuck(&self, service: usize, stuck_ns: i64) {
        if self.stuck_ns.at(service).load(Relaxed) != stuck_ns {
            self.stuck_ns.at(service).store(stuck_ns, Relaxed);
        }
    }

    /// Returns what the lane had used before.
    pub(crate) fn add_used(&self, lane: usize, service: usize, used_ns: u64) -> u64 {
        self.book(lane).used_ns.at(service).fetch_add(used_ns, Relaxed)
    }

    pub(crate) fn used_ns(&self, service: usize) -> u64 {
        self.lanes.iter().map(|book| book.used_ns.at(service).load(Relaxed)).sum()
    }

    pub(crate) fn add_stalled(&self, service: usize, stalled_ns: u64) {
        self.stalled_ns.at(service).fetch_add(stalled_ns, Relaxed);
    }

    /// The time used, less the stalls.
    pub(crate) fn worked_ns(&self, service: usize) -> u64 {
        self.used_ns(service).saturating_sub(self.stalled_ns.at(service).load(Relaxed))
    }

    fn book(&self, lane: usize) -> &LaneBook {
        &self.lanes[lane % self.lanes.len()]
    }
}
