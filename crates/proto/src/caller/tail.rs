//! A batch's *tail*: reads that their server has sent back, to wait behind its *head*.
//!
//! They have no attempt meanwhile. Their head's is probed and hedged for them all. They leave
//! again as their server grants them, and the rest when their head stops waiting for any reason.

use std::collections::VecDeque;
use std::ops::Range;
use std::time::Duration;

use super::Caller;
use crate::wire::{Reason, Report};
use crate::{Settings, Time};

/// Where a call stands with a batch's tail.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum TailPlace {
    Never,
    /// It waits behind the attempt with this key.
    Behind(usize),
    /// Its server has asked for it.
    Granted,
    /// Its head has ended without that.
    Left,
}

/// The calls that wait behind an attempt.
#[derive(Default)]
pub(super) struct Tail {
    /// How many its server has spoken of.
    count: u8,
    /// Each one's place among those, from 1, and its key.
    waiting: VecDeque<(u8, usize)>,
}

/// How long a server that works through a batch may be silent: it fills its queue, and then holds
/// the answers. However long that may take, a call with `time_left` has time to ask again.
pub(super) fn patience(settings: &Settings, time_left: Duration) -> Duration {
    (2 * settings.core_wait_max).min(time_left / 3)
}

impl<T> Caller<T> {
    /// The `count` attempts after `head` are over, and have not run. The first `granted` of them
    /// may come again.
    pub(super) fn on_tail(
        &mut self,
        now: Time,
        (session, head): (usize, u64),
        count: u8,
        granted: u8,
    ) {
        let round_trip = self.sessions.round_trip(session);
        let timeout =
            |key: usize| round_trip + patience(&self.settings, self.calls[key].call.deadline - now);
        let mut known = 0;
        if let Some(key) = self.sessions[session].attempts.get(head) {
            let attempt = &mut self.attempts[key];
            (known, attempt.tail.count) = (attempt.tail.count, attempt.tail.count.max(count));
            attempt.terms.timeout = attempt.timeout.max(timeout(attempt.call));
        }
        if let Some((batch, call)) = self.find_batched(session, head.wrapping_add(1)) {
            self.batches.allow(batch, timeout(call));
        }
        self.join_tail(now, (session, head), known..count);
        let Some(key) = self.sessions[session].attempts.get(head) else { return };
        self.release_first(key, granted, TailPlace::Granted);
    }

    fn join_tail(&mut self, now: Time, (session, head): (usize, u64), places: Range<u8>) {
        for place in places.map(|before| before + 1) {
            let Some(number) = head.checked_add(place.into()) else { return };
            let Some(key) = self.take_back(now, session, number) else { continue };
            self.sessions[session].credit.earn(1);
            // A call in a tail has no attempt that a standby could replace.
            self.close_standbys(key);
            let open = &mut self.calls[key];
            // It will wait for a grant, so its attempts so far need not count against it.
            (open.attempts_made, open.declines, open.tail_place) = (0, 0, TailPlace::Left);
            let Some(head) = self.sessions[session].attempts.get(head) else {
                self.hold.release(key);
                continue;
            };
            open.tail_place = TailPlace::Behind(head);
            self.attempts[head].tail.waiting.push_back((place, key));
            // Otherwise its head's end comes first.
            if self.calls[key].call.deadline < self.calls[self.attempts[head].call].call.deadline {
                self.set_timer(key);
            }
        }
    }

    /// Closes a read's attempt. Returns its call, if that has no other.
    fn take_back(&mut self, now: Time, session: usize, number: u64) -> Option<usize> {
        if let Some((_, key)) = self.find_batched(session, number) {
            let is_read = !self.calls[key].call.is_write;
            return is_read.then_some(key).inspect(|&key| self.take_out_of_batch(key));
        }
        let attempt = self.sessions[session].attempts.get(number)?;
        let key = self.attempts[attempt].call;
        if self.calls[key].call.is_write || !self.attempts[attempt].was_announced {
            return None;
        }
        if self.calls[key].attempts.len() > 1 {
            self.on_refusal(now, attempt, Reason::Forgotten, Report::NONE);
            return None;
        }
        self.calls[key].call.first_replica = self.close_attempt(attempt).replica;
        self.timers.cancel(key);
        Some(key)
    }

    pub(super) fn release_tail(&mut self, attempt: usize, tail_place: TailPlace) {
        self.release_first(attempt, u8::MAX, tail_place);
    }

    fn release_first(&mut self, attempt: usize, count: u8, tail_place: TailPlace) {
        let waiting = &mut self.attempts[attempt].tail.waiting;
        while let Some((_, key)) = waiting.pop_front_if(|(place, _)| *place <= count) {
            self.calls[key].tail_place = tail_place;
            self.hold.release(key);
        }
    }

    /// For a call that ends with no attempt.
    pub(super) fn stop_waiting(&mut self, key: usize) {
        match self.calls[key].tail_place {
            TailPlace::Behind(head) => {
                self.attempts[head].tail.waiting.retain(|&(_, other)| other != key)
            }
            _ => self.hold.remove(key),
        }
    }
}
