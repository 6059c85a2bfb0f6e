//! A replica's part in its server's one budget for catch-ups.
//!
//! A catch-up holds the log that its follower lacks, and the values that have been replaced since
//! its snapshot was taken. None begins while the budget is crowded. Once the budget is exceeded
//! they are given up, last of all the one that has been wanted for longest. So each in its turn has
//! the whole budget, and goes to the end of the line if that was too little.
//!
//! A shard that nearly fills its server needs more than that under heavy writes. If its follower is
//! fast enough, the writes are slowed before the budget is reached, and it may hold half as much
//! again.

use std::time::Duration;

use super::Replica;
use super::learner::LEARNER;
use super::peer::Peer;
use crate::Time;

/// After a catch-up is given up, the next waits for this long, so that others can begin.
const PAUSE_MIN: Duration = Duration::from_millis(500);
/// The pause doubles each time. A link that has been mended waits for the last one.
const PAUSE_MAX: Duration = Duration::from_secs(8);
/// By this time, what a catch-up holds tells more than its size does.
const RESERVED_FOR: Duration = Duration::from_secs(2);

/// A follower's place in the line for the budget.
#[derive(Default)]
pub(super) struct Turn {
    wanted_since: Time,
    reserved_until: Time,
    /// It was given up for an older one's sake, and so keeps its place.
    has_given_way: bool,
    pause: Duration,
    paused_until: Time,
}

impl Turn {
    pub(super) fn is_paused(&self, now: Time) -> bool {
        now < self.paused_until
    }

    pub(super) fn begin(&mut self, now: Time) {
        self.reserved_until = now + RESERVED_FOR;
        if !std::mem::take(&mut self.has_given_way) {
            self.wanted_since = now;
        }
    }

    fn give_up(&mut self, was_first: bool, now: Time) {
        self.pause = (2 * self.pause).clamp(PAUSE_MIN, PAUSE_MAX);
        (self.has_given_way, self.paused_until) = (!was_first, now + self.pause);
    }
}

impl Peer {
    fn is_being_caught_up(&self) -> bool {
        self.catch_up.is_some() || self.transfer.is_some()
    }
}

impl Replica {
    /// Since when its oldest catch-up has been wanted, if it has any.
    pub(crate) fn catch_up_wanted_since(&self) -> Option<Time> {
        self.peers.iter().filter(|it| it.is_being_caught_up()).map(|it| it.turn.wanted_since).min()
    }

    fn log_bytes_held_for(&self, rank: usize) -> u64 {
        self.peers[rank].catch_up.and_then(|_| self.backlog_bytes(rank)).unwrap_or(0)
    }

    /// The log that its catch-ups hold. They share it.
    pub(crate) fn catch_up_log_bytes(&self) -> u64 {
        (0..=LEARNER).map(|rank| self.log_bytes_held_for(rank)).max().unwrap_or(0)
    }

    /// All that they hold. One that has just begun holds nothing yet, so it counts as what it has
    /// left to send, up to the size from which snapshots go one at a time anyway. That lapses, or
    /// a slow follower would keep others waiting for memory that it does not use.
    pub(crate) fn catch_up_bytes(&self) -> u64 {
        let transfers = || self.peers.iter().filter_map(|it| it.transfer.as_ref());
        let replaced_bytes: u64 = transfers().map(|it| it.replaced_bytes(&self.state.table)).sum();
        let reserved_max = self.settings.limits.log_for_absent_bytes;
        let fresh = self.peers.iter().filter(|it| self.now < it.turn.reserved_until);
        let fresh = fresh.filter_map(|it| it.transfer.as_ref());
        let reserved_bytes = fresh.map(|it| it.unsent_bytes().min(reserved_max)).sum();
        (self.catch_up_log_bytes() + replaced_bytes).max(reserved_bytes)
    }

    /// What its catch-ups may hold for a follower that is fast enough, if the shard is so large
    /// that this is more than the budget. That is at most the server's memory limit.
    fn stretched_budget_bytes(&self) -> Option<u64> {
        let budget_bytes = self.headroom.catch_up_bytes_max;
        let bytes = budget_bytes.min(self.state.table.memory_bytes()) / 2 * 3;
        (self.headroom.is_first_in_line && bytes > budget_bytes).then_some(bytes)
    }

    /// How much may be written during a catch-up before the budget has writes slowed.
    pub(super) fn unslowed_bytes_max(&self) -> u64 {
        self.stretched_budget_bytes().map_or(u64::MAX, |bytes| bytes / 2)
    }

    /// Gives up the catch-up that is furthest behind, if they hold more than they may. One that
    /// is too slow goes first, so that it has no part of a budget that was stretched for another.
    pub(super) fn keep_within_budget(&mut self) {
        if self.catch_up_bytes() > self.headroom.catch_up_bytes_max
            && let Some(rank) =
                (0..=LEARNER).filter(|&rank| self.peers[rank].is_being_caught_up()).max_by_key(
                    |&rank| (!self.is_worth_waiting_for(rank), self.log_bytes_held_for(rank)),
                )
            && !(self.is_worth_waiting_for(rank)
                && self.stretched_budget_bytes().is_some_and(|it| self.catch_up_bytes() <= it))
        {
            let peer = &mut self.peers[rank];
            (peer.catch_up, peer.transfer) = (None, None);
            peer.turn.give_up(self.headroom.is_first_in_line, self.now);
        }
    }
}
