//! Calls that wait at their own host until its port has room for their responses.
//!
//! A response's first grant leaves with the request, so this is the last moment to pace it. Calls
//! that start together take their room together. That is one write to what all lanes share, and
//! those for one server stay in one batch.

use std::sync::Arc;

use super::Caller;
use super::origin::Booking;
use crate::Time;
use crate::tuning::RECONSIDER_AFTER;

/// Calls take their room in lumps of up to this part of what grants may run ahead of the link.
const LUMP_PARTS: u32 = 4;

impl<T> Caller<T> {
    /// Makes the first attempts of the calls that have been started, or holds them.
    pub(super) fn open_fresh(&mut self, now: Time) {
        let mut fresh = std::mem::take(&mut self.line.fresh);
        let mut rest = &fresh[..];
        while !rest.is_empty() {
            let (count, has_opened) = self.open_lump(now, rest);
            let lump = rest.split_off(..count).expect("it is a part of them");
            if !has_opened {
                lump.iter().for_each(|&key| self.hold_if_paced(now, key));
            }
        }
        fresh.clear();
        self.line.fresh = fresh;
    }

    pub(super) fn open_held(&mut self, now: Time) {
        let mut held = std::mem::take(&mut self.line.held);
        while !held.is_empty()
            && let (count, true) = self.open_lump(now, held.as_slices().0)
        {
            held.drain(..count);
        }
        self.line.held = held;
    }

    /// Says how many of these calls make the next lump, and whether there was room to open them.
    fn open_lump(&mut self, now: Time, keys: &[usize]) -> (usize, bool) {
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
        let Some(ends_at) = origin.take_room(now, bytes) else { return (count, false) };
        for &key in &keys[..count] {
            self.calls[key].booking.ends_at = ends_at;
            self.open_first_attempt(now, key);
        }
        (count, true)
    }

    fn hold_if_paced(&mut self, now: Time, key: usize) {
        let open = &mut self.calls[key];
        let (origin, bytes) = (&open.call.replicas.origin, open.booking.bytes);
        if !origin.is_paced(&open.call) {
            open.booking = Booking { bytes, ends_at: origin.expect_response(now, bytes) };
            return self.open_first_attempt(now, key);
        }
        self.counters.held += 1;
        self.line.held.push_back(key);
        self.line.reconsider_at = self.line.reconsider_at.min(now + RECONSIDER_AFTER);
        self.set_timer(key);
    }

    /// Calls mostly end in the order that they were held in, so the search is short.
    pub(super) fn stop_holding(&mut self, key: usize) {
        match self.line.fresh.iter().rposition(|&other| other == key) {
            Some(position) => _ = self.line.fresh.remove(position),
            None => {
                let position = self.line.held.iter().position(|&other| other == key);
                self.line.held.remove(position.expect("a call with no attempt yet is held"));
            }
        }
    }
}
