//! The duty to tell each sink how its calls ended. It is kept outside the lane's lock, so that any
//! core can end the calls of a lane that has stalled, or whose endings a stalled core holds.

use std::sync::atomic::Ordering::{Relaxed, SeqCst};
use std::sync::{Arc, OnceLock};

use oncue_proto::{Buffer, Ending, Refusal, Route, Time};
use oncue_sync::atomic::{AtomicU64, AtomicUsize};
use oncue_sync::{Mutex, prefetch_to_change};
use smallvec::SmallVec;

use super::finish::{Unfinished, finish, finish_at_once};
use crate::{Outcome, Sink};

const SLOTS_A_SHELF: usize = u64::BITS as usize;
/// More than a lane's calls, its timers and its mail can fill.
const SHELVES_MAX: usize = 1 << 12;
const NOT_DUE: u64 = u64::MAX;
const STARTED: u64 = u64::MAX;

/// Each call's token and deadline, until its sink is told.
pub(crate) type Untold = SmallVec<[Option<(u64, Time)>; 1]>;

/// Names the slot of one piece or timer. It is good until the lane has reported all of its calls.
#[derive(Clone, Copy, PartialEq)]
pub(crate) struct Duty(usize);

/// A call that its lane has ended, on its way from under the lane's lock to its sink.
pub(crate) struct Ended {
    pub(crate) duty: Duty,
    pub(crate) position: usize,
    pub(crate) ending: Ending,
    /// Its server, if the call has timed out and that has never answered.
    pub(crate) unheard: Option<Arc<Route>>,
}

/// One lane's. Slots are reused, so that a call allocates nothing.
pub(crate) struct Duties {
    shelves: Box<[OnceLock<Box<Shelf>>]>,
    shelves_made: AtomicUsize,
    /// Where there was last room.
    first_to_try: AtomicUsize,
}

struct Shelf {
    /// One bit for each slot.
    taken: AtomicU64,
    /// No untold call has an earlier deadline. Written under the slot's lock, and read without it.
    due_ns: [AtomicU64; SLOTS_A_SHELF],
    /// [`STARTED`], or else a time: calls that were due by then have been refused.
    refused_until_ns: [AtomicU64; SLOTS_A_SHELF],
    slots: [Mutex<Slot>; SLOTS_A_SHELF],
}

#[derive(Default)]
struct Slot {
    /// Until it has been told of every call.
    sink: Option<Arc<dyn Sink>>,
    calls: Untold,
    /// Outcomes that a core has left here while it tells other sinks. They are out of `calls`.
    left: SmallVec<[(u64, Outcome<Buffer>); 1]>,
    untold: usize,
    /// The calls that the lane has yet to report, whether or not they are told.
    unreported: usize,
    /// By position, the calls that their server has barred. It is empty until there is one.
    barred: Vec<bool>,
}

impl Ended {
    pub(crate) fn new(duty: Duty, position: usize, ending: Ending) -> Self {
        Self { duty, position, ending, unheard: None }
    }
}

impl Duties {
    pub(crate) fn new() -> Self {
        let shelves = (0..SHELVES_MAX).map(|_| OnceLock::new()).collect();
        Self { shelves, shelves_made: AtomicUsize::new(0), first_to_try: AtomicUsize::new(0) }
    }

    /// Starts to fetch the slot that will most likely be reserved next.
    pub(crate) fn prefetch(&self) {
        let Some(shelf) = self.shelves[self.first_to_try.load(Relaxed)].get() else { return };
        prefetch_to_change(&shelf.taken);
        let at = shelf.taken.load(Relaxed).trailing_ones() as usize % SLOTS_A_SHELF;
        prefetch_to_change(&shelf.slots[at]);
        prefetch_to_change(&shelf.due_ns[at]);
        prefetch_to_change(&shelf.refused_until_ns[at]);
    }

    /// A free slot, if there is one. It must be [filled](Self::fill).
    pub(crate) fn reserve(&self) -> Option<Duty> {
        let (first, made) = (self.first_to_try.load(Relaxed), self.shelves_made.load(SeqCst));
        (first..made).chain(0..first).chain(made..SHELVES_MAX).find_map(|index| {
            if index >= made {
                // It is made first, so that nobody waits for a thread that stalls in doing that.
                let _ = self.shelves[index].set(Box::new(Shelf::new()));
                self.shelves_made.fetch_max(index + 1, SeqCst);
            }
            let take = |taken: u64| taken.checked_add(1).map(|next| taken | next);
            let taken = self.shelves[index].get()?.taken.fetch_update(SeqCst, SeqCst, take).ok()?;
            if index != first {
                self.first_to_try.store(index, Relaxed);
            }
            Some(Duty(index * SLOTS_A_SHELF + taken.trailing_ones() as usize))
        })
    }

    /// From now on `sink` hears of each of `calls` exactly once.
    pub(crate) fn fill(&self, duty: Duty, sink: Arc<dyn Sink>, calls: Untold, is_timer: bool) {
        let ((shelf, at), count) = (self.find(duty), calls.len());
        let mut slot = shelf.slots[at].lock();
        *slot =
            Slot { sink: Some(sink), calls, untold: count, unreported: count, ..Slot::default() };
        // A timer is never refused: it rings.
        shelf.refused_until_ns[at].store(if is_timer { STARTED } else { 0 }, Relaxed);
        shelf.due_ns[at].store(slot.due_ns(), SeqCst);
    }

    /// Says that the lane is about to start a piece. It must leave out the calls that were due by
    /// the time that this returns, since they have been told that they will never run.
    pub(crate) fn start(&self, duty: Duty) -> Time {
        let (shelf, at) = self.find(duty);
        Time::from_nanos(shelf.refused_until_ns[at].swap(STARTED, SeqCst))
    }

    /// Says whether a call that the lane has started is known not to have run. Returns whether it
    /// is still untold. If not, it may have been told that it will never run.
    pub(crate) fn set_barred(&self, duty: Duty, position: usize, is_barred: bool) -> bool {
        let (shelf, at) = self.find(duty);
        let mut slot = shelf.slots[at].lock();
        let count = slot.calls.len();
        slot.barred.resize(count, false);
        slot.barred[position] = is_barred;
        slot.calls[position].is_some()
    }

    /// Leaves the outcomes in their slots, before this core does what may stall it, such as waking
    /// a thread. Whoever finds them overdue then tells those. They must still be delivered.
    pub(crate) fn leave(&self, ended: &mut [Ended]) {
        for run in ended.chunk_by_mut(|one, next| one.duty == next.duty) {
            let (shelf, at) = self.find(run[0].duty);
            let mut slot = shelf.slots[at].lock();
            for Ended { position, ending, .. } in run {
                if let Some((token, _)) = slot.calls[*position].take() {
                    slot.left.push((token, std::mem::replace(ending, Ending::Timeout).into()));
                }
            }
        }
    }

    /// Gives each run of `ended` calls to its sink at once. `run` is only room to work in.
    pub(crate) fn deliver(&self, ended: &mut Vec<Ended>, run: &mut Vec<(u64, Outcome<Buffer>)>) {
        let first_run = ended.iter().take_while(|it| it.duty == ended[0].duty).count();
        self.leave(&mut ended[first_run..]);
        let mut ended = ended.drain(..).peekable();
        while let Some(duty) = ended.peek().map(|first| first.duty) {
            let own = std::iter::from_fn(|| ended.next_if(|next| next.duty == duty));
            if let Some(sink) = self.report(duty, own.map(|it| (it.position, it.ending)), run) {
                finish(&*sink, run);
            }
        }
    }

    /// Takes the endings of a duty's calls, by their positions. Those that are still untold go into
    /// `run`, for the sink that is returned.
    pub(crate) fn report(
        &self,
        duty: Duty,
        endings: impl Iterator<Item = (usize, Ending)>,
        run: &mut Vec<(u64, Outcome<Buffer>)>,
    ) -> Option<Arc<dyn Sink>> {
        let (shelf, at) = self.find(duty);
        let mut slot = shelf.slots[at].lock();
        run.extend(std::mem::take(&mut slot.left));
        for (position, ending) in endings {
            slot.unreported -= 1;
            run.extend(slot.calls[position].take().map(|(token, _)| (token, ending.into())));
        }
        let sink = slot.sink_for(run.len());
        if slot.unreported == 0 {
            (slot.calls, slot.barred) = Default::default();
            shelf.due_ns[at].store(NOT_DUE, Relaxed);
            drop(slot);
            shelf.taken.fetch_and(!(1 << at), SeqCst);
        }
        sink
    }

    /// No untold call has an earlier deadline.
    pub(crate) fn due_at(&self) -> Time {
        let times = self.taken().map(|(shelf, at)| shelf.due_ns[at].load(SeqCst));
        times.min().map_or(Time::NEVER, Time::from_nanos)
    }

    /// Ends the calls that were due by `time`. Those that are barred, or that their lane has not
    /// started, are refused.
    pub(crate) fn end_overdue(&self, time: Time) {
        for (shelf, at) in self.taken() {
            if shelf.due_ns[at].load(SeqCst) <= time.as_nanos()
                && let Some(mut slot) = shelf.slots[at].try_lock()
            {
                let outcome = match shelf.refused_until_ns[at].fetch_max(time.as_nanos(), SeqCst) {
                    STARTED => Outcome::Timeout,
                    _ => Outcome::Busy(Refusal::CallerOverloaded),
                };
                let told = slot.take_due(time, &outcome, &shelf.due_ns[at]);
                drop(slot);
                told.into_iter().for_each(|(sink, outcomes)| finish_at_once(sink, outcomes));
            }
        }
    }

    /// Ends every call, as a timeout unless it is barred. It waits for locks, so it is for a host
    /// that is stopping.
    pub(crate) fn end_all(&self) {
        for (shelf, at) in self.taken().filter(|(it, at)| it.due_ns[*at].load(SeqCst) != NOT_DUE) {
            let mut slot = shelf.slots[at].lock();
            let told = slot.take_due(Time::NEVER, &Outcome::Timeout, &shelf.due_ns[at]);
            drop(slot);
            told.into_iter().for_each(|(sink, outcomes)| finish_at_once(sink, outcomes));
        }
    }

    fn taken(&self) -> impl Iterator<Item = (&Shelf, usize)> {
        let made = self.shelves[..self.shelves_made.load(SeqCst)].iter().filter_map(OnceLock::get);
        made.flat_map(|shelf| {
            let mut taken = shelf.taken.load(SeqCst);
            std::iter::from_fn(move || {
                let at = taken.trailing_zeros() as usize;
                taken &= taken.checked_sub(1)?;
                Some((&**shelf, at))
            })
        })
    }

    fn find(&self, Duty(index): Duty) -> (&Shelf, usize) {
        let shelf = self.shelves[index / SLOTS_A_SHELF].get().expect("a duty has its shelf");
        (shelf, index % SLOTS_A_SHELF)
    }
}

impl Shelf {
    fn new() -> Self {
        Self {
            taken: AtomicU64::new(0),
            due_ns: std::array::from_fn(|_| AtomicU64::new(NOT_DUE)),
            refused_until_ns: std::array::from_fn(|_| AtomicU64::new(0)),
            slots: std::array::from_fn(|_| Mutex::default()),
        }
    }
}

impl Slot {
    fn due_ns(&self) -> u64 {
        let times = self.calls.iter().flatten().map(|(_, at)| at.as_nanos().min(NOT_DUE - 1));
        times.min().unwrap_or(NOT_DUE)
    }

    /// The sink, if it has any `calls` to hear of. It is never dropped here, under the lock.
    fn sink_for(&mut self, calls: usize) -> Option<Arc<dyn Sink>> {
        self.untold -= calls;
        (calls > 0).then(|| if self.untold == 0 { self.sink.take() } else { self.sink.clone() })?
    }

    fn take_due(
        &mut self,
        time: Time,
        outcome: &Outcome<Buffer>,
        due_ns: &AtomicU64,
    ) -> Option<Unfinished> {
        let take = |(position, call): (usize, &mut Option<(u64, Time)>)| {
            let (token, _) = call.take_if(|(_, at)| *at <= time)?;
            let is_barred = self.barred.get(position) == Some(&true);
            Some((
                token,
                if is_barred { Outcome::Busy(Refusal::Deadline) } else { outcome.clone() },
            ))
        };
        let mut outcomes = std::mem::take(&mut self.left).into_vec();
        outcomes.extend(self.calls.iter_mut().enumerate().filter_map(take));
        due_ns.store(self.due_ns(), SeqCst);
        Some((self.sink_for(outcomes.len())?, outcomes))
    }
}
