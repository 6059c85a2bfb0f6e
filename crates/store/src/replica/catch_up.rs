//! Makes sure that a follower that is sent a snapshot also gets the log that follows it.
//!
//! Sending a snapshot takes time in proportion to its size, so the leader keeps log in that
//! proportion until the follower is in step. If writes outrun the follower even so, the leader
//! slows them, but never by more than a sixth. That is enough for any follower that could keep
//! up with them, and a failing one cannot stop the shard. `budget` bounds all a server's catch-ups.

use std::time::Duration;

use super::budget::Turn;
use super::marks::keep_hashes;
use super::settings::{GIVE_UP_AFTER, PRESENCE};
use super::{Limits, Replica, raft_id};
use crate::Time;
use crate::state::State;

/// At most this many times the allowance is kept of the log.
pub(super) const ALLOWANCES_KEPT: u64 = 3;

/// A busy follower's entry waits for the flush and the stamp that are under way, and then its own.
const FLUSHES_A_ROUND: u32 = 4;

/// How much may be written after a snapshot of this state before writes are slowed.
pub(super) fn allowance_bytes(state: &State, limits: Limits) -> u64 {
    state.table.memory_bytes().max(limits.log_for_present_bytes() / 2)
}

/// A follower's way from the start of a snapshot until it is in step, as the leader sees it.
#[derive(Clone, Copy)]
pub(super) struct CatchUp {
    /// The follower has the log this far, or is being sent a snapshot that covers it.
    pub(super) held_index: u64,
    /// Where the log after the snapshot begins; see `Log::offset_after`.
    offset: u64,
    began_at: Time,
    /// When the follower's disk last had room.
    able_at: Time,
    snapshot_bytes: u64,
    allowance_bytes: u64,
    /// How much had been written when writes were first to be slowed, and how long that took.
    unslowed: Option<(u64, Duration)>,
}

impl CatchUp {
    /// Whether writes must wait, given how much log there is after the snapshot, and how much of it
    /// the follower has.
    fn is_outrun(
        &mut self,
        (written_bytes, delivered_bytes): (u64, u64),
        unslowed_bytes_max: u64,
        now: Time,
    ) -> bool {
        let unslowed_bytes =
            self.unslowed.map_or(self.allowance_bytes.min(unslowed_bytes_max), |it| it.0);
        let Some(excess_bytes) = written_bytes.checked_sub(unslowed_bytes) else {
            return false;
        };
        let elapsed = now.saturating_sub(self.began_at);
        let (_, lasted) = *self.unslowed.get_or_insert((unslowed_bytes, elapsed));
        let is_over_least_rate = 6 * u128::from(excess_bytes) * lasted.as_micros()
            >= 5 * u128::from(unslowed_bytes) * (elapsed - lasted).as_micros();
        // A catch-up outlasts its backlog by a beat or two, and then there is nothing to wait for.
        is_over_least_rate && 2 * excess_bytes > delivered_bytes && delivered_bytes < written_bytes
    }
}

impl Replica {
    /// Whether it is being sent a snapshot or a backlog, which loads its server's cores and disk.
    pub fn is_catching_up(&self) -> bool {
        !self.life.caught_up && self.is_following() && !self.is_shard_too_large()
            || self.awaited_index().is_some()
    }

    /// Tells it whether any replica on its server [is catching up](Self::is_catching_up). The lead
    /// does not return to it meanwhile, unless its leader has to go.
    pub fn set_server_catching_up(&mut self, is_catching_up: bool) {
        self.is_server_catching_up = is_catching_up;
    }

    /// Called as a snapshot of this index starts out, or as another leader's is taken over.
    pub(super) fn begin_catch_up(&mut self, to: usize, held_index: u64) {
        (self.peers[to].round, self.peers[to].has_caught_up) = (None, false);
        self.peers[to].turn.begin(self.now);
        self.peers[to].catch_up = Some(CatchUp {
            held_index,
            offset: self.node.store().offset_after(held_index).expect("it is not trimmed"),
            began_at: self.now,
            able_at: self.now,
            snapshot_bytes: self.state.table.memory_bytes(),
            allowance_bytes: allowance_bytes(&self.state, self.settings.limits),
            unslowed: None,
        });
        // By the next beat, the other follower may have trimmed what comes next.
        self.name_log_to_keep();
    }

    /// The size of the log after this index, if that is all here and is not too much to keep.
    pub(super) fn bytes_to_keep_after(&self, index: u64) -> Option<u64> {
        let bytes = self.node.store().end_offset() - self.node.store().offset_after(index)?;
        (bytes <= ALLOWANCES_KEPT * allowance_bytes(&self.state, self.settings.limits))
            .then_some(bytes)
    }

    /// The last entry that a follower has, or is being sent in a snapshot.
    pub(super) fn last_held_by(&self, rank: usize) -> u64 {
        let coming = self.peers[rank].catch_up.map_or(0, |catch_up| catch_up.held_index);
        self.node.raft.prs().get(raft_id(rank)).map_or(0, |it| it.matched).max(coming)
    }

    /// The size of the log that a follower lacks, unless some of that is trimmed.
    pub(super) fn backlog_bytes(&self, rank: usize) -> Option<u64> {
        let held = self.last_held_by(rank);
        Some(self.node.store().end_offset() - self.node.store().offset_after(held)?)
    }

    /// A leader's work for one follower at each beat. The follower chases the log in rounds, each
    /// to where the log ended when the round began. It has caught up once a round is short.
    pub(super) fn tend_catch_up(&mut self, rank: usize) {
        let (matched, backlog_bytes) = (self.progress_of(rank).matched, self.backlog_bytes(rank));
        let (now, end, peer) = (self.now, self.log_end().index, &mut self.peers[rank]);
        // The log was cut since an earlier term set that goal. An idle one stays short of it.
        peer.round.take_if(|(goal, _)| *goal > end);
        let finished = peer.round.take_if(|(goal, _)| matched >= *goal);
        let (_, since) = *peer.round.get_or_insert((end, now));
        let short = PRESENCE + 2 * peer.distance() + FLUSHES_A_ROUND * peer.stamps.flush_time();
        peer.has_caught_up = match finished {
            Some((_, began_at)) => now <= began_at + short,
            // The shortest round of a follower that is far, or has a slow disk, takes several
            // beats.
            None => peer.has_caught_up && now < since + short.max(3 * peer.distance()),
        };
        if peer.has_caught_up && peer.transfer.is_none() {
            peer.turn = Turn::default();
        }
        let is_able = peer.standing.is_none_or(|it| it.room.disk);
        let is_over = peer.has_caught_up || peer.heard_at + GIVE_UP_AFTER < now;
        peer.catch_up.take_if(|catch_up| {
            catch_up.able_at = if is_able { now } else { catch_up.able_at };
            // A follower that is stuck must not hold memory that others are waiting for.
            let is_in_the_way = self.headroom.is_used_up && !is_able
                || self.headroom.is_crowded && catch_up.able_at + GIVE_UP_AFTER < now;
            is_over
                || is_in_the_way
                || backlog_bytes
                    .is_none_or(|bytes| bytes > ALLOWANCES_KEPT * catch_up.allowance_bytes)
        });
    }

    /// How much log there is after a follower's snapshot, and how much of it the follower has.
    fn written_and_delivered_bytes(&self, rank: usize) -> Option<(u64, u64)> {
        let written_bytes = self.node.store().end_offset() - self.peers[rank].catch_up?.offset;
        Some((written_bytes, written_bytes - self.backlog_bytes(rank)?))
    }

    /// A follower is not if it is silent, its disk is full or stalled, or it is too slow for that
    /// to help.
    pub(super) fn is_worth_waiting_for(&self, rank: usize) -> bool {
        let peer = &self.peers[rank];
        let is_able = !peer.is_silent && peer.present(self.now).is_some_and(|it| it.room.disk);
        let unsent_bytes = peer.transfer.as_ref().map_or(0, |it| it.unsent_bytes());
        let progress = peer.catch_up.zip(self.written_and_delivered_bytes(rank));
        progress.is_some_and(|(catch_up, (written_bytes, delivered_bytes))| {
            let taken_bytes =
                catch_up.snapshot_bytes.saturating_sub(unsent_bytes) + delivered_bytes;
            is_able && ALLOWANCES_KEPT * taken_bytes >= written_bytes
        })
    }

    /// Whether writes must wait for a follower that is catching up.
    pub(super) fn must_slow_writes(&mut self) -> bool {
        self.followers().any(|rank| {
            let Some(progress) = self.written_and_delivered_bytes(rank) else { return false };
            let (now, unslowed_bytes_max) = (self.now, self.unslowed_bytes_max());
            let catch_up = self.peers[rank].catch_up.as_mut();
            catch_up.is_some_and(|it| it.is_outrun(progress, unslowed_bytes_max, now))
                && self.is_worth_waiting_for(rank)
        })
    }

    /// Bounds the log in memory. The likelier a follower is to use an entry, the longer it stays.
    pub(super) fn trim_log(&mut self) {
        let applied = self.node.raft.raft_log.applied;
        let inherited = self.inherited_log().unwrap_or(applied).min(applied);
        let [mut held_by_all, mut held_by_present, mut held_by_catching_up] = [inherited; 3];
        for rank in self.followers().filter(|_| self.leads()).collect::<Vec<_>>() {
            let (held, next) = (self.last_held_by(rank), self.progress_of(rank).next_idx);
            let needs_snapshot = self.node.store().offset_after(next.saturating_sub(1)).is_none();
            held_by_all = held_by_all.min(held);
            if self.peers[rank].catch_up.is_some() {
                held_by_catching_up = held_by_catching_up.min(held);
            } else if !needs_snapshot
                && self.peers[rank].present(self.now).is_some_and(|it| self.may_send_log_to(it))
            {
                held_by_present = held_by_present.min(held);
            }
        }
        if self.headroom.is_used_up {
            held_by_all = held_by_catching_up;
        }
        let limits = self.settings.limits;
        keep_hashes(self.node.mut_store(), &self.promises.marks, &self.settings);
        self.node.mut_store().trim_gradually([
            (held_by_all, limits.log_tail_bytes),
            (held_by_present.min(held_by_catching_up), limits.log_for_absent_bytes),
            (held_by_catching_up, limits.log_for_present_bytes()),
        ]);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn no_write_waits_for_a_follower_that_has_the_whole_log() {
        let (began_at, now) = (Time::ZERO, Time::from_millis(12));
        let mut catch_up = CatchUp {
            held_index: 0,
            offset: 0,
            began_at,
            able_at: began_at,
            snapshot_bytes: 0,
            allowance_bytes: 40_000,
            unslowed: None,
        };
        assert!(catch_up.is_outrun((95_000, 90_000), u64::MAX, now));
        assert!(!catch_up.is_outrun((95_000, 95_000), u64::MAX, now));
    }
}
