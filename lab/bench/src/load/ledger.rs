//! Remembers each call in flight, checks its outcome, and counts it.

use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::time::Duration;

use oncue::{Buffer, Outcome, Sink, Time};
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};

use super::lanes::Lanes;
use super::pages::{PageNumber, Pages};
use super::recorder::Recorder;
use crate::clock::RunClock;
use crate::measure::{Ending, Offer, Tally};
use crate::node::{BuilderSpec, NodeSpec};
use crate::payload::Pattern;
use crate::plan::{IncastStart, Key, Plan};

/// That of oncue's own client. Every system's calls get as long, from their intended start.
const TIMEOUT: Duration = Duration::from_millis(20);
/// Calls in flight that one thread may have started.
const SLOTS_PER_LANE: u64 = 1 << 16;
/// The low bits of a token are its lane, and the rest counts that lane's calls.
const LANE_BITS: u32 = 16;

/// What the right response to a call is.
#[derive(Clone, Copy, Debug)]
pub(super) enum Expected {
    Answer(Pattern),
    /// Some value that was written to this key.
    Value(Key),
    Saved,
}

/// A call that is about to start.
#[derive(Clone, Copy)]
pub(super) struct Opening {
    pub(super) offer: Offer,
    pub(super) page: Option<PageNumber>,
}

/// A call whose response is to be checked. Its times are those at which it really began and ended.
pub(super) struct Answered {
    pub(super) expected: Expected,
    pub(super) start_ns: u64,
    pub(super) end_ns: u64,
}

/// Running totals, with the warm-up, for a live display.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub struct Pulse {
    /// Calls that have an outcome.
    pub calls: u64,
    /// Those of them that were right and in time.
    pub calls_within_slo: u64,
    /// Pages whose calls were all answered rightly.
    pub pages_whole: u64,
    /// The sum of those pages' latencies.
    pub page_latencies_ns: u64,
}

// It is a sink, so calls change the count in its `Arc`. This keeps that off what every core reads.
#[repr(align(128))]
pub(super) struct Ledger {
    pub(super) plan: Arc<Plan>,
    pub(super) clock: RunClock,
    pub(super) recorder: Recorder,
    timeout: Duration,
    lanes: Lanes<Lane>,
    pages: Pages,
}

/// One thread's own. Others touch only the slot of a call that they end, so no lock is waited for.
struct Lane {
    opened: AtomicU64,
    slots: Vec<Mutex<Option<Pending>>>,
    tally: Mutex<Tally>,
    /// The fields of [`Pulse`], in order.
    pulse: [AtomicU64; 4],
}

#[derive(Clone, Copy)]
struct Pending {
    token: u64,
    start_ns: u64,
    offer: Offer,
    page: Option<PageNumber>,
    expected: Expected,
}

impl Ledger {
    /// `workers` is the number of threads that build pages, if the host's cores do not.
    pub(super) fn new(
        plan: Arc<Plan>,
        clock: RunClock,
        node: &NodeSpec,
        spec: &BuilderSpec,
        workers: Option<usize>,
    ) -> Self {
        let cores = node.cores.count();
        let lane = || Lane {
            opened: AtomicU64::new(0),
            slots: (0..SLOTS_PER_LANE).map(|_| Mutex::new(None)).collect(),
            tally: Mutex::new(Tally::new(&plan, node.slo)),
            pulse: <_>::default(),
        };
        Self {
            lanes: Lanes::new(cores + workers.unwrap_or(0), lane),
            pages: Pages::new(),
            timeout: node.visit.as_ref().and_then(|visit| visit.timeout).unwrap_or(TIMEOUT),
            recorder: Recorder::new(&plan, node, spec, workers.unwrap_or(cores)),
            plan,
            clock,
        }
    }

    pub(super) fn open_page(&self, intended_ns: u64, calls: usize) -> Option<PageNumber> {
        if calls == 0 {
            return None;
        }
        self.lanes.own().tally.lock().offer_page(intended_ns);
        self.pages.open(calls)
    }

    /// When a call that should start at `intended_ns` times out, however late it is started.
    pub(super) fn deadline(&self, intended_ns: u64) -> Time {
        self.clock.time_of(intended_ns) + self.timeout
    }

    /// Counts a call as offered, and returns its token. With `None` its deadline has passed or the
    /// table is full, so it must not be sent, and has been counted as a miss.
    pub(super) fn open(&self, opening: Opening, expected: Expected) -> Option<u64> {
        let Opening { offer, page } = opening;
        let (index, now_ns) = (self.lanes.own_index(), self.clock.now_ns());
        let is_in_time = now_ns < offer.intended_ns + self.timeout.as_nanos() as u64;
        let lane = &self.lanes[index];
        let token = lane.opened.fetch_add(1, Relaxed) << LANE_BITS | index as u64;
        let Some(mut slot) =
            self.slot(token).try_lock().filter(|slot| is_in_time && slot.is_none())
        else {
            self.count_never_sent(opening, now_ns);
            return None;
        };
        *slot = Some(Pending { token, start_ns: now_ns, offer, page, expected });
        drop(slot);
        lane.tally.lock().offer(offer, Some(now_ns));
        Some(token)
    }

    fn count_never_sent(&self, Opening { offer, page }: Opening, now_ns: u64) {
        let mut tally = self.lanes.own().tally.lock();
        tally.offer(offer, None);
        tally.end(offer, Ending::TimedOut, now_ns);
        if let Some(page) = page {
            self.pages.end_call(page, false);
        }
    }

    /// Counts the outcome of the call with this token. `check` says what is wrong with a response.
    pub(super) fn close<T>(
        &self,
        token: u64,
        outcome: Outcome<T>,
        check: impl FnOnce(Answered, T) -> Result<(), String>,
    ) {
        let (lane, now_ns) = (self.lanes.own(), self.clock.now_ns());
        let Some(call) = self.slot(token).lock().take_if(|call| call.token == token) else {
            return lane.tally.lock().count_wrong("a call had two outcomes");
        };
        let answered =
            Answered { expected: call.expected, start_ns: call.start_ns, end_ns: now_ns };
        let ending = judge(answered, outcome, check);
        let is_right = ending == Ending::Right;
        let mut tally = lane.tally.lock();
        lane.count_calls(1, tally.end(call.offer, ending, now_ns).into());
        if call.page.is_some_and(|page| self.pages.end_call(page, is_right)) {
            // Read anew: another core may have ended a call of the page since this one's arrived.
            lane.count_whole_page(&mut tally, call.offer.intended_ns, self.clock.now_ns());
        }
    }

    /// Counts the calls of a page that follows them itself. They were sent at `sent_ns`, or never.
    pub(super) fn offer_all(&self, offers: impl Iterator<Item = Offer>, sent_ns: Option<u64>) {
        let mut tally = self.lanes.own().tally.lock();
        offers.for_each(|offer| tally.offer(offer, sent_ns));
    }

    /// Counts how each of those calls ended, and when. Their task had them all at `now_ns`.
    pub(super) fn close_page(
        &self,
        page: Option<PageNumber>,
        endings: Vec<(Offer, Ending, u64)>,
        now_ns: u64,
    ) {
        let (lane, calls, intended_ns) =
            (self.lanes.own(), endings.len() as u64, endings[0].0.intended_ns);
        let mut tally = lane.tally.lock();
        tally.note_outcome(intended_ns, now_ns);
        if let Some(page) = page {
            self.pages.close(page);
            if endings.iter().all(|(_, ending, _)| *ending == Ending::Right) {
                lane.count_whole_page(&mut tally, intended_ns, now_ns);
            }
        }
        let end = |(offer, ending, end_ns)| u64::from(tally.end(offer, ending, end_ns));
        lane.count_calls(calls, endings.into_iter().map(end).sum());
    }

    pub(super) fn note_incast(&self, start: IncastStart) {
        self.lanes.own().tally.lock().note_incast(start, self.clock.now_ns());
    }

    pub(super) fn pulse(&self) -> Pulse {
        let sum =
            |field: usize| self.lanes.iter().map(|lane| lane.pulse[field].load(Relaxed)).sum();
        let [calls, calls_within_slo, pages_whole, page_latencies_ns] = std::array::from_fn(sum);
        Pulse { calls, calls_within_slo, pages_whole, page_latencies_ns }
    }

    /// Of one instant, so that no call is seen to end without having been offered.
    pub(super) fn tally(&self) -> Tally {
        let tallies: Vec<_> = self.lanes.iter().map(|lane| lane.tally.lock()).collect();
        let mut sum = tallies[0].clone();
        tallies[1..].iter().for_each(|tally| sum.merge(tally));
        sum
    }

    fn slot(&self, token: u64) -> &Mutex<Option<Pending>> {
        let lane = &self.lanes[(token % (1 << LANE_BITS)) as usize];
        &lane.slots[((token >> LANE_BITS) % SLOTS_PER_LANE) as usize]
    }
}

impl Lane {
    fn count_calls(&self, ended: u64, within_slo: u64) {
        let [calls, calls_within_slo, ..] = &self.pulse;
        calls.fetch_add(ended, Relaxed);
        calls_within_slo.fetch_add(within_slo, Relaxed);
    }

    fn count_whole_page(&self, tally: &mut Tally, intended_ns: u64, now_ns: u64) {
        let [.., pages_whole, page_latencies_ns] = &self.pulse;
        tally.complete_page(intended_ns, now_ns);
        pages_whole.fetch_add(1, Relaxed);
        page_latencies_ns.fetch_add(now_ns - intended_ns, Relaxed);
    }
}

/// `check` says what is wrong with a response.
pub(super) fn judge<T>(
    call: Answered,
    outcome: Outcome<T>,
    check: impl FnOnce(Answered, T) -> Result<(), String>,
) -> Ending {
    let expected = call.expected;
    match outcome {
        Outcome::Response(Ok(response)) => match check(call, response) {
            Ok(()) => Ending::Right,
            Err(what) => Ending::Wrong(format!("expected {expected:x?}, but got {what}")),
        },
        Outcome::Response(Err(error)) => Ending::Wrong(format!("a call failed: {error}")),
        Outcome::Busy(_) => Ending::Refused,
        Outcome::Timeout => Ending::TimedOut,
    }
}

pub(super) fn check_answer(call: Answered, bytes: Buffer) -> Result<(), String> {
    match call.expected {
        Expected::Answer(answer) if answer.matches(&bytes) => Ok(()),
        _ => Err("other bytes".into()),
    }
}

impl Sink for Ledger {
    fn finish(&self, token: u64, outcome: Outcome<Buffer>) {
        self.close(token, outcome, check_answer);
    }
}

impl std::iter::Sum for Pulse {
    fn sum<I: Iterator<Item = Self>>(pulses: I) -> Self {
        pulses.fold(Self::default(), |sum, pulse| Self {
            calls: sum.calls + pulse.calls,
            calls_within_slo: sum.calls_within_slo + pulse.calls_within_slo,
            pages_whole: sum.pages_whole + pulse.pages_whole,
            page_latencies_ns: sum.page_latencies_ns + pulse.page_latencies_ns,
        })
    }
}
