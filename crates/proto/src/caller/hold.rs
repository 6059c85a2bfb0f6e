//! Calls that wait at their own host until its port has room for their responses.
//!
//! A response's first grant leaves with the request, so this is the last moment to pace it.

use super::Caller;
use crate::Time;
use crate::tuning::RECONSIDER_AFTER;

impl<T> Caller<T> {
    /// Makes a call's first attempt, now or once there is room.
    pub(super) fn open_or_hold(&mut self, now: Time, key: usize) {
        let call = &self.calls[key].call;
        if call.replicas.origin.has_room_for(now, call) {
            return self.open_first_attempt(now, key);
        }
        self.counters.held += 1;
        self.line.held.push_back(key);
        self.line.reconsider_at = self.line.reconsider_at.min(now + RECONSIDER_AFTER);
        self.set_timer(key);
    }

    pub(super) fn open_held(&mut self, now: Time) {
        while let Some(&key) = self.line.held.front() {
            let call = &self.calls[key].call;
            if !call.replicas.origin.has_room_for(now, call) {
                return;
            }
            self.line.held.pop_front();
            self.open_first_attempt(now, key);
        }
    }

    /// Calls mostly end in the order that they were held in, so the search is short.
    pub(super) fn stop_holding(&mut self, key: usize) {
        let position = self.line.held.iter().position(|&other| other == key);
        self.line.held.remove(position.expect("a call with no attempt yet is held"));
    }
}
