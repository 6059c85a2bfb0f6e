//! Calls that wait at their own host until its port has room for their responses.
//!
//! A response's first grant leaves with the request, so this is the last moment to pace it. Calls
//! that start together book the link together, and learn from that when they may leave. That is one
//! write to what all lanes share, it serves the lanes in order, and the calls for one server stay
//! in one batch.
//!
//! Patient calls for which a full network has no room wait here too.

use std::collections::VecDeque;
use std::sync::Arc;

use super::{Caller, Ending, Refusal};
use crate::Time;
use crate::tuning::{PING_EVERY, RECONSIDER_AFTER};

/// Calls book in lumps of up to this part of what grants may run ahead of the link.
const LUMP_PARTS: u32 = 4;

/// The calls that have made no attempt yet, by their keys.
#[derive(Default)]
pub(super) struct Hold {
    /// Started since the last look.
    fresh: Vec<usize>,
    /// Each with the time at which it may leave.
    booked: VecDeque<(Time, usize)>,
    /// The link is booked too far ahead to say when.
    unbooked: VecDeque<usize>,
    retry_at: Time,
    /// Each with the time at which to see whether the network has room for it.
    paused: VecDeque<(Time, usize)>,
}

impl Hold {
    pub(super) fn due_at(&self) -> Time {
        if !self.fresh.is_empty() {
            return Time::ZERO;
        }
        let retry_at = if self.unbooked.is_empty() { Time::NEVER } else { self.retry_at };
        let first = |calls: &VecDeque<_>| calls.front().map_or(Time::NEVER, |&(at, _)| at);
        first(&self.booked).min(first(&self.paused)).min(retry_at)
    }

    /// Lets a call that has booked before leave at once.
    pub(super) fn release(&mut self, key: usize) {
        let position = self.booked.partition_point(|&(at, _)| at == Time::ZERO);
        self.booked.insert(position, (Time::ZERO, key));
    }

    /// Calls mostly end in the order that they were held in, so the search is short.
    pub(super) fn remove(&mut self, key: usize) {
        if let Some(position) = self.fresh.iter().rposition(|&other| other == key) {
            self.fresh.remove(position);
        } else if let Some(position) = self.booked.iter().position(|&(_, other)| other == key) {
            self.booked.remove(position);
        } else if let Some(position) = self.paused.iter().position(|&(_, other)| other == key) {
            self.paused.remove(position);
        } else {
            let position = self.unbooked.iter().position(|&other| other == key);
            self.unbooked.remove(position.expect("a call with no attempt yet is held"));
        }
    }
}

impl<T> Caller<T> {
    /// Takes a call that has not booked. A lane with nothing under way sends it whatever the
    /// network's state, as a window of one would, so that no link idles while calls wait.
    pub(super) fn hold_new(&mut self, now: Time, key: usize) {
        let call = &self.calls[key].call;
        if !call.waits_for_the_network(now) || self.calls.len() == self.hold.paused.len() + 1 {
            return self.hold.fresh.push(key);
        }
        if now - call.started_at < call.deadline - now {
            self.hold.paused.push_back((now + PING_EVERY, key));
            self.set_timer(key);
        } else {
            self.counters.shed += 1;
            self.end_unopened(key, Ending::Busy(Refusal::CallerOverloaded));
        }
    }

    /// Makes the first attempts of the calls that may leave.
    pub(super) fn open_held(&mut self, now: Time) {
        if now < self.hold.due_at() {
            return;
        }
        while let Some((_, key)) = self.hold.paused.pop_front_if(|&mut (at, _)| at <= now) {
            self.hold_new(now, key);
        }
        while let Some((_, key)) = self.hold.booked.pop_front_if(|&mut (at, _)| at <= now) {
            self.open_first_attempt(now, key);
        }
        let mut unbooked = std::mem::take(&mut self.hold.unbooked);
        while !unbooked.is_empty()
            && let (count, true) = self.book_lump(now, unbooked.as_slices().0)
        {
            unbooked.drain(..count);
        }
        (self.hold.unbooked, self.hold.retry_at) = (unbooked, now + RECONSIDER_AFTER);

        let mut fresh = std::mem::take(&mut self.hold.fresh);
        let (mut rest, held) = (&fresh[..], self.hold.booked.len() + self.hold.unbooked.len());
        while !rest.is_empty() {
            let (count, is_booked) = self.book_lump(now, rest);
            let lump = rest.split_off(..count).expect("it is a part of them");
            lump.iter().filter(|_| !is_booked).for_each(|&key| self.hold_unbooked(now, key));
        }
        self.counters.held += (self.hold.booked.len() + self.hold.unbooked.len() - held) as u64;
        fresh.clear();
        self.hold.fresh = fresh;
    }

    /// Says how many of these calls make the next lump, and whether the link was booked for them.
    fn book_lump(&mut self, now: Time, keys: &[usize]) -> (usize, bool) {
        let bytes_max = self.settings.granted_burst_bytes() / LUMP_PARTS;
        let (mut count, mut bytes) = (0, 0);
        let origin = Arc::as_ptr(&self.calls[keys[0]].call.replicas.origin);
        for &key in keys {
            let open = &mut self.calls[key];
            let expected = open.call.replicas.origin.expected_wire_bytes(open.call.method);
            let is_alike = Arc::as_ptr(&open.call.replicas.origin) == origin;
            if count > 0 && (!is_alike || bytes + expected > bytes_max) {
                break;
            }
            (open.booking.bytes, count, bytes) = (expected, count + 1, bytes + expected);
        }
        let origin = &self.calls[keys[0]].call.replicas.origin;
        let Some((leaves_at, ends_at)) = origin.book_responses(now, bytes) else {
            return (count, false);
        };
        // One that need not wait still saves a send if it does.
        let is_soon = leaves_at <= now + self.settings.queue_target();
        for &key in &keys[..count] {
            let open = &mut self.calls[key];
            open.booking.ends_at = ends_at;
            let call = &open.call;
            let is_plain = !call.is_write && call.payload.len() <= self.settings.tiny_bytes();
            if leaves_at > now && (is_soon && is_plain || call.replicas.origin.is_paced(call)) {
                self.hold_until(leaves_at, key);
            } else {
                self.open_first_attempt(now, key);
            }
        }
        (count, true)
    }

    fn hold_until(&mut self, leaves_at: Time, key: usize) {
        // Only calls of several origins, or a booking that is given back, can upset the order.
        let later = self.hold.booked.iter().rev().take_while(|&&(at, _)| at > leaves_at).count();
        self.hold.booked.insert(self.hold.booked.len() - later, (leaves_at, key));
        if self.calls[key].ends_at() <= leaves_at {
            self.set_timer(key);
        }
    }

    fn hold_unbooked(&mut self, now: Time, key: usize) {
        let open = &mut self.calls[key];
        let origin = &open.call.replicas.origin;
        if origin.is_paced(&open.call) {
            self.hold.unbooked.push_back(key);
            self.set_timer(key);
        } else {
            open.booking.ends_at = origin.expect_response(now, open.booking.bytes);
            self.open_first_attempt(now, key);
        }
    }
}
