//! Where a page's outcomes meet its task.

use std::sync::atomic::Ordering::SeqCst;
use std::task::Waker;

use crossbeam_utils::CachePadded;
use oncue_sync::Mutex;
use oncue_sync::atomic::{AtomicU64, AtomicUsize};

use crate::{Buffer, Outcome, Sink, Time};

const NOBODY_WAITS: usize = usize::MAX;

/// A core's usual part of a page, so that its inbox seldom has to grow.
const ARRIVALS_EXPECTED: usize = 32;

/// A call's number, its outcome, and when that came.
type Arrival = (usize, Outcome<Buffer>, Time);

/// All that a page shares with the host's cores.
pub(in crate::client) struct Record {
    /// One for each core, so that none waits for another, and the last for all other threads.
    inboxes: Box<[CachePadded<Mutex<Vec<Arrival>>>]>,
    /// It is raised after the outcomes are in an inbox.
    ended_calls: CachePadded<AtomicUsize>,
    /// The number of ended calls at which the task is to be woken.
    wake_at_calls: AtomicUsize,
    /// The latest time for which the page's timer has rung.
    rung_for_ns: AtomicU64,
    waker: Mutex<Option<Waker>>,
}

impl Record {
    pub(in crate::client) fn new(cores: usize) -> Self {
        Self {
            inboxes: (0..=cores).map(|_| CachePadded::default()).collect(),
            ended_calls: AtomicUsize::new(0).into(),
            wake_at_calls: AtomicUsize::new(NOBODY_WAITS),
            rung_for_ns: AtomicU64::new(0),
            waker: Mutex::new(None),
        }
    }

    /// Ends calls, by their numbers.
    pub(in crate::client) fn put(
        &self,
        outcomes: impl ExactSizeIterator<Item = (usize, Outcome<Buffer>)>,
    ) {
        let (now, count, last) = (crate::now(), outcomes.len(), self.inboxes.len() - 1);
        let inbox = &self.inboxes[oncue_host::this_core().unwrap_or(last).min(last)];
        let mut arrivals = inbox.lock();
        if arrivals.capacity() == 0 {
            arrivals.reserve(count.max(ARRIVALS_EXPECTED));
        }
        arrivals.extend(outcomes.map(|(number, outcome)| (number, outcome, now)));
        drop(arrivals);
        let ended_calls = self.ended_calls.fetch_add(count, SeqCst) + count;
        let claim = |wanted| (wanted <= ended_calls).then_some(NOBODY_WAITS);
        if self.wake_at_calls.fetch_update(SeqCst, SeqCst, claim).is_ok() {
            self.wake();
        }
    }

    pub(in crate::client) fn ended_calls(&self) -> usize {
        self.ended_calls.load(SeqCst)
    }

    /// Whether `wanted` calls have ended. If not, `waker` is woken when they have.
    pub(in crate::client) fn has_ended(&self, wanted: usize, waker: &Waker) -> bool {
        if self.ended_calls() >= wanted {
            return true;
        }
        let stale = self.waker.lock().replace(waker.clone());
        drop(stale);
        self.wake_at_calls.store(wanted, SeqCst);
        self.ended_calls() >= wanted
    }

    /// Ask this after [`has_ended`](Self::has_ended), so that a later ring finds the waker.
    pub(in crate::client) fn has_rung_for(&self, deadline: Time) -> bool {
        self.rung_for_ns.load(SeqCst) >= deadline.as_nanos()
    }

    pub(in crate::client) fn drain(&self, mut take: impl FnMut(usize, Outcome<Buffer>, Time)) {
        for inbox in &self.inboxes {
            let arrivals = std::mem::take(&mut *inbox.lock());
            arrivals.into_iter().for_each(|(number, outcome, at)| take(number, outcome, at));
        }
    }

    fn wake(&self) {
        let waker = self.waker.lock().take();
        waker.into_iter().for_each(Waker::wake);
    }
}

/// The page's timer, whose token is the time that it was set for.
impl Sink for Record {
    fn finish(&self, at_ns: u64, outcome: Outcome<Buffer>) {
        // One that was cancelled has not rung, and the page may wait for that time again.
        if !outcome.is_busy() {
            self.rung_for_ns.fetch_max(at_ns, SeqCst);
            self.wake();
        }
    }
}
