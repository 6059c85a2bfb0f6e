//! Reads that their server has sent back, to wait behind an earlier one of their batch.
//!
//! They have no attempt meanwhile. Their leader's is probed, hedged and granted for them all, and
//! when it stops waiting, for any reason, they leave again as a batch.

use super::Caller;
use crate::Time;
use crate::wire::{Reason, Report};

/// Where a call stands with the one that it has followed.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum Following {
    Never,
    /// It waits behind the attempt with this key.
    Behind(usize),
    /// Its server has asked for it.
    Recalled,
    /// Its leader has ended without that.
    Left,
}

impl<T> Caller<T> {
    /// The `count` attempts after `leader` are over, and have not run.
    pub(super) fn on_followers(&mut self, now: Time, session: usize, leader: u64, count: u8) {
        for number in (1..=count).filter_map(|it| leader.checked_add(it.into())) {
            let Some(key) = self.take_back(now, session, number) else { continue };
            self.sessions[session].credit.earn(1);
            let open = &mut self.calls[key];
            // It will wait for a grant, so its attempts so far need not count against it.
            (open.attempts_made, open.declines, open.following) = (0, 0, Following::Left);
            let Some(leader) = self.sessions[session].attempts.get(leader) else {
                self.hold.release(key);
                continue;
            };
            open.following = Following::Behind(leader);
            self.attempts[leader].followers.push(key);
            // Otherwise its leader's end comes first.
            if self.calls[key].call.deadline < self.calls[self.attempts[leader].call].call.deadline
            {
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

    pub(super) fn release_followers(&mut self, attempt: usize, following: Following) {
        for key in std::mem::take(&mut self.attempts[attempt].followers) {
            self.calls[key].following = following;
            self.hold.release(key);
        }
    }

    /// For a call that ends with no attempt.
    pub(super) fn stop_waiting(&mut self, key: usize) {
        match self.calls[key].following {
            Following::Behind(leader) => {
                self.attempts[leader].followers.retain(|&other| other != key)
            }
            _ => self.hold.remove(key),
        }
    }
}
