//! Granted bytes wait here for their turn on the outgoing link, and not in its queue.
//!
//! Thirty servers can grant a page's large requests at once. In the link's queue those would hold
//! up every small request and grant behind them, and then let them all go in one burst.

use std::collections::VecDeque;
use std::time::Duration;

use super::Caller;
use crate::Time;
use crate::credit::Turn;

/// Bytes are sent this long before their turn, so that the link does not idle meanwhile.
const LEAD: Duration = Duration::from_micros(40);

/// The attempts that have granted bytes to send, in the order of their turns.
pub(super) struct Paced {
    pub(super) turns: VecDeque<(Turn, usize)>,
    pub(super) due_at: Time,
}

impl Default for Paced {
    fn default() -> Self {
        Self { turns: VecDeque::new(), due_at: Time::NEVER }
    }
}

impl<T> Caller<T> {
    /// Sends the `bytes` that have just been granted, in their turn. Turns are taken host-wide.
    pub(super) fn send_granted(&mut self, now: Time, key: usize, bytes: u32) {
        let attempt = &mut self.attempts[key];
        let uplink = &self.calls[attempt.call].call.replicas.origin.link.uplink;
        let turn = uplink.take_turn(now, self.settings.wire_time(bytes));
        let send_at = uplink.time_of(turn) - LEAD;
        attempt.note_progress(now.max(send_at));
        if send_at <= now {
            self.send(key);
        } else if !std::mem::replace(&mut attempt.is_paced, true) {
            self.paced.turns.push_back((turn, key));
            self.paced.due_at = self.paced.due_at.min(send_at);
        }
        // The long wait for an announcement that may be held is over.
        self.set_timer(self.attempts[key].call);
    }

    pub(super) fn send_paced(&mut self, now: Time) {
        while self.paced.due_at <= now {
            let Some(&(turn, key)) = self.paced.turns.front() else {
                return self.paced.due_at = Time::NEVER;
            };
            let attempt = &mut self.attempts[key];
            let uplink = &self.calls[attempt.call].call.replicas.origin.link.uplink;
            self.paced.due_at = uplink.time_of(turn) - LEAD;
            attempt.note_progress(now.max(self.paced.due_at));
            if self.paced.due_at <= now {
                attempt.is_paced = false;
                self.paced.turns.pop_front();
                self.send(key);
            }
        }
    }
}
