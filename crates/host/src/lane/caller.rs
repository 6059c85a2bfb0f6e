//! The calling half of a lane: the protocol's caller, and the timers that its users have set.

use std::collections::BTreeMap;

use oncue_proto::{Arrival, Caller, Counters, Ending, Machine, Refusal, Time, Transmit};
use rustc_hash::FxHashMap;
use slab::Slab;

use super::{Completion, Ended, Half, Piece};

/// With more than this, the earliest ends before its time.
const TIMERS_MAX: usize = 1 << 16;

pub(crate) enum Command {
    Start(Piece),
    /// Gives up the piece or the timer with this `cancel_id`.
    Cancel(u64),
    /// Ends the completion at that time.
    Timer(Time, Completion),
}

/// A call, by its piece's key and its position there.
#[derive(Clone, Copy, PartialEq)]
pub(crate) struct Place {
    piece: usize,
    position: usize,
}

pub(crate) struct HostCaller {
    calls: Caller<Place>,
    pieces: Slab<Completion>,
    piece_of_cancel_id: FxHashMap<u64, usize>,
    /// That of the last output, until there are no more.
    last_piece: Option<usize>,
    /// By their time, and then by the order in which they were set.
    timers: BTreeMap<(Time, u64), Completion>,
    timer_of_cancel_id: FxHashMap<u64, (Time, u64)>,
    cancelled_timers: Vec<Completion>,
    timers_set: u64,
    now: Time,
}

impl HostCaller {
    pub(crate) fn new(calls: Caller<Place>) -> Self {
        let (pieces, piece_of_cancel_id, last_piece, timers) = Default::default();
        let (timer_of_cancel_id, cancelled_timers, timers_set, now) = Default::default();
        Self {
            calls,
            pieces,
            piece_of_cancel_id,
            last_piece,
            timers,
            timer_of_cancel_id,
            cancelled_timers,
            timers_set,
            now,
        }
    }

    fn next_timer_at(&self) -> Time {
        self.timers.first_key_value().map_or(Time::NEVER, |(&(at, _), _)| at)
    }

    fn start(&mut self, now: Time, Piece { calls, mut completion }: Piece) {
        let piece = self.pieces.vacant_key();
        let keys = completion.calls.iter_mut().flatten().map(|(_, key)| key);
        for (position, (call, key)) in calls.into_iter().zip(keys).enumerate() {
            *key = self.calls.start_cancellable(now, call, Place { piece, position });
        }
        self.piece_of_cancel_id.extend(completion.cancel_id.map(|id| (id, piece)));
        self.pieces.insert(completion);
    }

    fn cancel(&mut self, cancel_id: u64) {
        if let Some(key) = self.timer_of_cancel_id.remove(&cancel_id) {
            self.cancelled_timers.extend(self.timers.remove(&key));
        }
        let Some(&piece) = self.piece_of_cancel_id.get(&cancel_id) else { return };
        for (position, call) in self.pieces[piece].calls.iter().enumerate() {
            call.inspect(|&(_, key)| self.calls.cancel(key, &Place { piece, position }));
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
        self.calls.counters()
    }
}

impl Half for HostCaller {
    type Input = Command;
    type Output = Ended;

    fn apply(&mut self, now: Time, command: Command) {
        match command {
            Command::Start(piece) => self.start(now, piece),
            Command::Cancel(cancel_id) => self.cancel(cancel_id),
            Command::Timer(at, completion) => {
                self.timers_set += 1;
                let key = (at, self.timers_set);
                self.timer_of_cancel_id.extend(completion.cancel_id.map(|id| (id, key)));
                self.timers.insert(key, completion);
            }
        }
    }

    fn weight(command: &Command) -> usize {
        if let Command::Start(piece) = command { piece.len() } else { 1 }
    }

    fn poll_output(&mut self) -> Option<Ended> {
        let last_piece = self.last_piece.take();
        if let Some(mut timer) = self.cancelled_timers.pop() {
            return Some(timer.end(0, Ending::Busy(Refusal::Declined), false));
        }
        if self.next_timer_at() <= self.now || self.timers.len() > TIMERS_MAX {
            let (_, mut timer) = self.timers.pop_first()?;
            timer.cancel_id.inspect(|id| _ = self.timer_of_cancel_id.remove(id));
            return Some(timer.end(0, Ending::Timeout, false));
        }
        let (Place { piece, position }, ending) = self.calls.poll_ending()?;
        let mut ended = self.pieces[piece].end(position, ending, last_piece == Some(piece));
        if !matches!(ended.ending, Ending::Response(..)) {
            ended.unheard = self.calls.take_unheard();
            if ended.unheard.is_none() {
                crate::advice::on_failed_call();
            }
        }
        if !self.pieces[piece].is_over() {
            self.last_piece = Some(piece);
        } else if let Some(cancel_id) = self.pieces.remove(piece).cancel_id {
            self.piece_of_cancel_id.remove(&cancel_id);
        }
        Some(ended)
    }
}
