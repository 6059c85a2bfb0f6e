//! The calling half of a lane: the protocol's caller, and the timers that its users have set.

use std::collections::BTreeMap;
use std::sync::Arc;

use oncue_proto::{
    Arrival, Call, CallKey, Caller, Counters, Ending, Machine, Proxy, Refusal, Time, Transmit,
};
use rustc_hash::FxHashMap;
use slab::Slab;
use smallvec::SmallVec;

use super::{Duties, Duty, Ended, Half, LazyRequests};
use crate::call_stats::{Row, Tallies};

/// With more than this, the earliest ends before its time.
const TIMERS_MAX: usize = 1 << 16;

pub(crate) enum Command {
    /// Starts a [piece](super::Piece).
    Start {
        calls: SmallVec<[Call; 1]>,
        lazy: Option<Box<LazyRequests>>,
        duty: Duty,
        cancel_id: Option<u64>,
    },
    /// Gives up the piece or the timer with this `cancel_id`.
    Cancel(u64),
    Timer {
        at: Time,
        duty: Duty,
        cancel_id: u64,
    },
}

/// A call, by its piece's key and its position there.
#[derive(Clone, Copy, PartialEq)]
pub(crate) struct Place {
    piece: usize,
    position: usize,
    duty: Duty,
}

impl Proxy<Place> for Arc<Duties> {
    fn vouch(&self, place: &Place) {
        self.set_barred(place.duty, place.position, true);
    }

    fn reclaim(&self, place: &Place) -> bool {
        self.set_barred(place.duty, place.position, false)
    }
}

struct OpenPiece {
    duty: Duty,
    /// Each call's, until it ends.
    keys: SmallVec<[Option<(CallKey, Row)>; 1]>,
    open_calls: usize,
    cancel_id: Option<u64>,
    started_at: Time,
    is_given_up: bool,
}

pub(crate) struct HostCaller {
    pub(crate) calls: Caller<Place>,
    pub(crate) tallies: Tallies,
    duties: Arc<Duties>,
    pieces: Slab<OpenPiece>,
    piece_of_cancel_id: FxHashMap<u64, usize>,
    /// The pieces whose requests are being made, by `cancel_id`, and whether each is given up.
    set_aside: FxHashMap<u64, bool>,
    /// By their time, and then by the order in which they were set. Each has its `cancel_id`.
    timers: BTreeMap<(Time, u64), (Duty, u64)>,
    timer_of_cancel_id: FxHashMap<u64, (Time, u64)>,
    /// Timers that were cancelled, and calls that were refused while they were in the mail.
    called_off: Vec<Ended>,
    shed: u64,
    timers_set: u64,
    now: Time,
}

impl HostCaller {
    pub(crate) fn new(calls: Caller<Place>, duties: Arc<Duties>) -> Self {
        let (pieces, piece_of_cancel_id, timers) = Default::default();
        let (timer_of_cancel_id, called_off, shed, timers_set, now) = Default::default();
        Self {
            calls: calls.with_proxy(Box::new(Arc::clone(&duties))),
            tallies: Tallies::default(),
            duties,
            pieces,
            piece_of_cancel_id,
            set_aside: FxHashMap::default(),
            timers,
            timer_of_cancel_id,
            called_off,
            shed,
            timers_set,
            now,
        }
    }

    fn next_timer_at(&self) -> Time {
        self.timers.first_key_value().map_or(Time::NEVER, |(&(at, _), _)| at)
    }

    fn start(
        &mut self,
        now: Time,
        (calls, failed): (SmallVec<[Call; 1]>, Vec<(usize, Ending)>),
        duty: Duty,
        cancel_id: Option<u64>,
    ) {
        let mut failed = failed.into_iter().peekable();
        // `now` may be from before a stall, so it does not show what has been refused since.
        let (refused_until, piece) = (self.duties.start(duty), self.pieces.vacant_key());
        self.calls.prefetch(&calls);
        let started_at = calls.first().map_or(now, |call| call.started_at);
        let start = |(position, call): (usize, Call)| {
            let (row, place) = (self.tallies.row(call.method), Place { piece, position, duty });
            let ending = match failed.next_if(|&(at, _)| at == position) {
                Some((_, ending)) => ending,
                None if call.deadline <= refused_until => Ending::Busy(Refusal::CallerOverloaded),
                None => return Some((self.calls.start_cancellable(now, call, place), row)),
            };
            self.shed += u64::from(matches!(ending, Ending::Busy(_)));
            self.tallies.count(row, &ending, now - started_at, false);
            self.called_off.push(Ended::new(duty, position, ending));
            None
        };
        let keys: SmallVec<_> = calls.into_iter().enumerate().map(start).collect();
        let open_calls = keys.iter().flatten().count();
        if open_calls > 0 {
            self.piece_of_cancel_id.extend(cancel_id.map(|id| (id, piece)));
            let open =
                OpenPiece { duty, keys, open_calls, cancel_id, started_at, is_given_up: false };
            self.pieces.insert(open);
        }
    }

    fn cancel(&mut self, cancel_id: u64) {
        if let Some(key) = self.timer_of_cancel_id.remove(&cancel_id) {
            let refuse = |(duty, _)| Ended::new(duty, 0, Ending::Busy(Refusal::Declined));
            self.called_off.extend(self.timers.remove(&key).map(refuse));
        }
        self.set_aside.entry(cancel_id).and_modify(|is_given_up| *is_given_up = true);
        let Some(&piece) = self.piece_of_cancel_id.get(&cancel_id) else { return };
        let duty = self.pieces[piece].duty;
        self.pieces[piece].is_given_up = true;
        for (position, key) in self.pieces[piece].keys.iter().enumerate() {
            key.inspect(|&(key, _)| self.calls.cancel(key, &Place { piece, position, duty }));
        }
    }
}

impl Machine for HostCaller {
    fn handle_datagram(&mut self, now: Time, arrival: Arrival, datagram: &[u8]) {
        self.calls.handle_datagram(now, arrival, datagram);
    }

    fn handle_timers(&mut self, now: Time) {
        self.now = now;
        self.calls.handle_timers(now);
    }

    fn poll_transmit(&mut self, now: Time, transmit: &mut Transmit) -> bool {
        self.calls.poll_transmit(now, transmit)
    }

    fn due_at(&self) -> Time {
        self.calls.due_at().min(self.next_timer_at())
    }

    fn counters(&self) -> Counters {
        let counters = self.calls.counters();
        Counters { shed: counters.shed + self.shed, ..counters }
    }
}

impl Half for HostCaller {
    type Input = Command;
    type Output = Ended;

    fn apply(&mut self, now: Time, command: Command) {
        match command {
            Command::Start { calls, lazy: None, duty, cancel_id } => {
                self.start(now, (calls, Vec::new()), duty, cancel_id);
            }
            Command::Start { calls, lazy: Some(lazy), duty, cancel_id } => {
                self.start(now, (calls, lazy.failed), duty, cancel_id);
                if let Some(id) = cancel_id.filter(|id| self.set_aside.remove(id) == Some(true)) {
                    self.cancel(id);
                }
            }
            Command::Cancel(cancel_id) => self.cancel(cancel_id),
            Command::Timer { at, duty, cancel_id } => {
                self.timers_set += 1;
                let key = (at, self.timers_set);
                self.timer_of_cancel_id.insert(cancel_id, key);
                self.timers.insert(key, (duty, cancel_id));
            }
        }
    }

    fn weight(command: &Command) -> usize {
        if let Command::Start { calls, .. } = command { calls.len() } else { 1 }
    }

    fn sets_aside(&mut self, command: &Command) -> bool {
        match command {
            Command::Start { lazy: Some(lazy), cancel_id, .. } if !lazy.unmade.is_empty() => {
                self.set_aside.extend(cancel_id.map(|id| (id, false)));
                true
            }
            _ => false,
        }
    }

    fn prepare(command: &mut Command) {
        if let Command::Start { calls, lazy: Some(lazy), .. } = command {
            lazy.make(calls);
        }
    }

    fn poll_output(&mut self) -> Option<Ended> {
        if let Some(ended) = self.called_off.pop() {
            return Some(ended);
        }
        if self.next_timer_at() <= self.now || self.timers.len() > TIMERS_MAX {
            let (_, (duty, cancel_id)) = self.timers.pop_first()?;
            self.timer_of_cancel_id.remove(&cancel_id);
            return Some(Ended::new(duty, 0, Ending::Timeout));
        }
        let (Place { piece, position, .. }, ending) = self.calls.poll_ending()?;
        let open = &mut self.pieces[piece];
        let (_, row) = open.keys[position].take().expect("a call ends once");
        self.tallies.count(row, &ending, self.now - open.started_at, open.is_given_up);
        open.open_calls -= 1;
        let mut ended = Ended::new(open.duty, position, ending);
        if !matches!(ended.ending, Ending::Response(..)) {
            ended.unheard = self.calls.take_unheard();
            if ended.unheard.is_none() {
                crate::advice::on_failed_call();
            }
        }
        if open.open_calls == 0
            && let Some(cancel_id) = self.pieces.remove(piece).cancel_id
        {
            self.piece_of_cancel_id.remove(&cancel_id);
        }
        Some(ended)
    }
}
