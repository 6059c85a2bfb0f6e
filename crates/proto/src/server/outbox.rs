//! Which caller a lane sends to next. Each session keeps what it has to say, and `transmit` packs
//! that.
//!
//! A grant or a notice costs as much as a cache's answer. So whatever is not urgent waits for
//! *spare time*, when the lane has no answer to send and is keeping up with its socket.

use std::time::Duration;

use crate::Time;
use crate::support::Rota;
use crate::tuning::RECONSIDER_AFTER;

/// How soon something must be sent.
#[derive(Clone, Copy)]
pub(super) enum Urgency {
    /// As soon as its session's turn comes.
    Now,
    /// Once the lane has time to spare, from this time on.
    InSpareTime(Time),
    /// Only if something else is sent to its caller.
    WithNext,
}

/// The sessions that have something to send, each served in turn.
pub(super) struct Outbox {
    urgent: Rota,
    unhurried: Rota,
    /// When the lane next looks for spare time.
    spare_time_at: Time,
    /// When it last did anything in its spare time.
    spared_at: Time,
}

impl Default for Outbox {
    fn default() -> Self {
        let (urgent, unhurried) = Default::default();
        Self { urgent, unhurried, spare_time_at: Time::NEVER, spared_at: Time::ZERO }
    }
}

impl Outbox {
    #[inline]
    pub(super) fn send(&mut self, session: usize, urgency: Urgency) {
        match urgency {
            Urgency::Now => self.urgent.join(session),
            Urgency::InSpareTime(now) => {
                self.unhurried.join(session);
                self.want_spare_time(now);
            }
            Urgency::WithNext => {}
        }
    }

    /// The session whose turn it is.
    pub(super) fn next_session(&mut self) -> Option<usize> {
        self.urgent.next()
    }

    /// For a session that has closed.
    pub(super) fn forget(&mut self, session: usize) {
        self.urgent.leave(session);
        self.unhurried.leave(session);
    }

    /// Says that there is work for spare time.
    pub(super) fn want_spare_time(&mut self, now: Time) {
        self.spare_time_at = now;
    }

    pub(super) fn wants_spare_time(&self, now: Time) -> bool {
        now >= self.spare_time_at
    }

    /// How long it is since anything was done in spare time.
    pub(super) fn unspared_for(&self, now: Time) -> Duration {
        now - self.spared_at
    }

    /// Gives its turn to the session that has waited longest for spare time. Says whether there was
    /// one.
    pub(super) fn hurry_next(&mut self) -> bool {
        self.unhurried.next().inspect(|&session| self.urgent.join(session)).is_some()
    }

    /// Ends a look for spare time. `has_other_work` says whether anything but sends waits for more.
    pub(super) fn end_spare_time(&mut self, now: Time, has_acted: bool, has_other_work: bool) {
        if has_acted {
            self.spared_at = now;
        }
        self.spare_time_at = match has_other_work || !self.unhurried.is_empty() {
            false => Time::NEVER,
            true if has_acted => now,
            true => now + RECONSIDER_AFTER,
        };
    }

    /// When there is next something to send, given whether the lane can have time to spare.
    pub(super) fn due_at(&self, can_spare_time: bool) -> Time {
        match self.urgent.is_empty() {
            false => Time::ZERO,
            true if can_spare_time => self.spare_time_at,
            true => Time::NEVER,
        }
    }
}
