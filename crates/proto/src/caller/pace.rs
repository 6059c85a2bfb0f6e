//! Granted bytes wait here for room on the outgoing link, and not in its queue.
//!
//! A hundred servers can grant a page's large requests at once. In the link's queue those would
//! hold up every small request and grant behind them. Here the small go first, so that when pages
//! overlap it is a few large calls that are late. Lanes share no line: the further a request is
//! past its turn, the longer a queue it may join.

use std::cmp::Reverse;
use std::collections::BinaryHeap;
use std::time::Duration;

use super::Caller;
use crate::Time;
use crate::credit::{RECONSIDER_AFTER, UPLINK_LEAD};

/// A request's turn comes this many times its own time on the link after its grant.
const TURN_AFTER_LENGTHS: u32 = 40;

/// It comes sooner by as much as its call is older than this, so that a grant that was late is not
/// also last. The limit keeps the later windows of a long message from passing everything.
const USUAL_AGE: Duration = Duration::from_micros(250);
const COUNTED_AGE_MAX: Duration = Duration::from_millis(1);

/// Writes, which carry replication, and later attempts go ahead of the rest and of responses.
const HEAD_START: Duration = Duration::from_millis(5);

/// The queue that it may join at its turn, beyond the lead. That grows by a fraction of its wait.
/// Both are small, because the next page's small requests stand behind that queue.
const TURN_ALLOWANCE: Duration = Duration::from_micros(20);
const ALLOWANCE_SLOWDOWN: u32 = 40;

/// The attempts that have granted bytes to send, by their turns, and how long those take.
pub(super) struct Paced {
    turns: BinaryHeap<Reverse<(Time, usize, Duration)>>,
    pub(super) due_at: Time,
}

impl Default for Paced {
    fn default() -> Self {
        Self { turns: BinaryHeap::new(), due_at: Time::NEVER }
    }
}

impl Paced {
    pub(super) fn leave(&mut self, key: usize) {
        self.turns.retain(|&Reverse((_, other, _))| other != key);
    }
}

impl<T> Caller<T> {
    /// Sends the `bytes` that have just been granted, in their turn.
    pub(super) fn send_granted(&mut self, now: Time, key: usize, bytes: u32) {
        let attempt = &mut self.attempts[key];
        attempt.note_progress(now);
        if !std::mem::replace(&mut attempt.is_paced, true) {
            let (open, length) = (&self.calls[attempt.call], self.settings.transfer_time(bytes));
            let is_urgent = open.call.is_write || open.attempts_made > 1;
            let turn = if is_urgent {
                now - HEAD_START
            } else {
                let age = (now - open.started_at).min(COUNTED_AGE_MAX);
                now + USUAL_AGE + TURN_AFTER_LENGTHS * length - age
            };
            self.paced.turns.push(Reverse((turn, key, length)));
            self.paced.due_at = now;
        }
        // The long wait for an announcement that may be held is over.
        self.set_timer(self.attempts[key].call);
    }

    /// Lets one send's worth go, if there is room. The next must first see that one booked.
    pub(super) fn send_paced(&mut self, now: Time) {
        if now < self.paced.due_at {
            return;
        }
        let (mut session, mut unbooked) = (None, Duration::ZERO);
        while let Some(&Reverse((turn, key, length))) = self.paced.turns.peek() {
            let attempt = &mut self.attempts[key];
            if *session.get_or_insert(attempt.session) != attempt.session {
                return;
            }
            let past_opening = (now + ALLOWANCE_SLOWDOWN * TURN_ALLOWANCE) - turn;
            let uplink = &self.calls[attempt.call].call.replicas.origin.link.uplink;
            if uplink.wait(now) + unbooked > UPLINK_LEAD + past_opening / ALLOWANCE_SLOWDOWN {
                return self.paced.due_at = now + RECONSIDER_AFTER;
            }
            unbooked += length;
            attempt.is_paced = false;
            attempt.note_progress(now);
            self.paced.turns.pop();
            self.send(key);
        }
        self.paced.due_at = Time::NEVER;
    }
}
