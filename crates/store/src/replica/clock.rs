//! Log time: the clock that a leader writes into its entries, and how the next leader goes on.
//!
//! A value goes early if log time gains on real time after its entry was timed. So a clock *suits*
//! a log if it has gained on none of those that timed the log's entries. A leader's does, since it
//! runs at the real rate or stands still. And one that suits a log suits every start of that log.
//!
//! While something is waiting to expire, each envelope has such a clock, if its sender has one. It
//! needs no disk, and its delay only sets it back. A replica keeps it running, goes on from it if
//! it is elected, and tells by it which values are overdue. One that has none goes on from its last
//! entry.

use std::time::Duration;

use super::Replica;
use super::message::{LogEnd, Standing};
use crate::Time;

/// Log time stands still when it is this far past the last entry, so a client's idea of it stays
/// good while idle. It does not while something is waiting to expire.
pub(super) const IDLE_ADVANCE_MAX_MS: u64 = 1_000;

/// A log time, and what our own clock showed then.
#[derive(Clone, Copy)]
struct Anchor {
    time_ms: u64,
    at: Time,
}

impl Anchor {
    fn running_ms(self, now: Time) -> u64 {
        self.time_ms.saturating_add(now.saturating_sub(self.at).as_millis() as u64)
    }
}

pub(super) struct Clock {
    /// What it times entries by, as leader.
    own: Anchor,
    /// The term that it began with a clock that suits all that it inherited, and where that ended.
    carried_into: Option<(u64, u64)>,
    /// A clock that it was told of, or had as leader, and the log that this suits.
    known: Option<(LogEnd, Anchor)>,
}

impl Clock {
    pub(super) fn new(time_ms: u64, now: Time) -> Self {
        Self { own: Anchor { time_ms, at: now }, carried_into: None, known: None }
    }
}

/// Whether terms alone show that the log which ends at `part` is a start of the other.
fn is_start_of(part: LogEnd, whole: LogEnd) -> bool {
    part.term == whole.term && part.index <= whole.index
}

impl Replica {
    /// As leader, the log time for an entry: it runs at the rate of the monotonic clock.
    pub(super) fn log_time_ms(&mut self) -> u64 {
        let time_ms = self.leaders_time_ms();
        if time_ms != self.clock.own.running_ms(self.now) {
            self.clock.own = Anchor { time_ms, at: self.now };
        }
        time_ms
    }

    fn leaders_time_ms(&self) -> u64 {
        let applied_ms = self.state.summary.time_ms;
        // A new leader's clock may be ahead of the one that timed the entries it has yet to apply.
        let suits = self.state.summary.term == self.term() || self.has_carried_clock();
        // What it has inherited and not applied may be waiting to expire too.
        let is_unapplied = |(_, index)| self.state.summary.index < index;
        let may_be_due = self.state.next_due_ms().is_some()
            || self.has_carried_clock() && self.clock.carried_into.is_some_and(is_unapplied);
        let latest_ms = match (suits, may_be_due) {
            (false, _) => applied_ms,
            (true, false) => applied_ms.saturating_add(IDLE_ADVANCE_MAX_MS),
            (true, true) => u64::MAX,
        };
        self.clock.own.running_ms(self.now).clamp(applied_ms, latest_ms)
    }

    fn has_carried_clock(&self) -> bool {
        self.leads() && self.clock.carried_into.is_some_and(|(term, _)| term == self.term())
    }

    /// If it has a clock that suits its log: the longest log that this suits, and the time now.
    pub(super) fn suiting_time(&self) -> Option<(LogEnd, u64)> {
        if self.leads() {
            return Some((self.log_end(), self.leaders_time_ms()));
        }
        let (end, anchor) = self.clock.known?;
        is_start_of(self.log_end(), end).then(|| (end, anchor.running_ms(self.now)))
    }

    /// Takes a peer's clock if that suits our log, and a longer one than ours does or is further
    /// on. A suspect's terms are not believed. It counts from now, since a time of arrival may rest
    /// on the wall clock.
    pub(super) fn hear_clock(&mut self, sender: &Standing, time: Option<(LogEnd, u64)>) {
        if let Some((end, time_ms)) = time.filter(|_| sender.trusted && !self.leads())
            && is_start_of(self.log_end(), end)
            && time > self.suiting_time()
        {
            self.clock.known = Some((end, Anchor { time_ms, at: self.now }));
        }
    }

    /// As leader, notes its clock, for the time when it no longer leads.
    pub(super) fn keep_clock(&mut self) {
        if self.leads() {
            let anchor = Anchor { time_ms: self.leaders_time_ms(), at: self.now };
            self.clock.known = Some((self.log_end(), anchor));
        }
    }

    /// As a new leader, goes on from the clock that it knows, if that suits all but the empty
    /// entry with which its term begins.
    pub(super) fn carry_clock(&mut self) {
        let index = self.log_end().index.saturating_sub(1);
        let Ok(term) = self.node.raft.raft_log.term(index) else { return };
        if let Some((end, anchor)) = self.clock.known
            && is_start_of(LogEnd { term, index }, end)
        {
            (self.clock.own, self.clock.carried_into) = (anchor, Some((self.term(), index)));
        }
    }

    /// Has log time go on from what is applied, which another replica's clock has timed.
    pub(super) fn set_clock(&mut self) {
        if !self.has_carried_clock() {
            self.clock.own = Anchor { time_ms: self.state.summary.time_ms, at: self.now };
        }
    }

    /// By when, on our clock, log time was where the state has it. An entry that was slow to commit
    /// is late already when it is applied.
    pub(super) fn timed_at(&self) -> Time {
        let time_ms = self.suiting_time().map_or(0, |(_, time_ms)| time_ms);
        let late_ms = time_ms.saturating_sub(self.state.summary.time_ms);
        self.now.saturating_sub(Duration::from_millis(late_ms))
    }
}
