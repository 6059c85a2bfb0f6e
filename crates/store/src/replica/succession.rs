//! Carries a catch-up through a change of leader.
//!
//! A snapshot holds only what is committed, so it is true whoever leads. Its sender finishes it
//! after losing the lead, and its receiver installs it in a later term. Any replica may be the next
//! leader, so each keeps the log that follows the snapshot, and finds it again after a restart
//! unless it has replaced it on disk. If the sender has died, or the log is gone, the next leader
//! sends a snapshot of its own, less what the receiver has; see `state::offers`.

use raft::SnapshotStatus;
use serde::{Deserialize, Serialize};

use super::forks::Verdict;
use super::learner::LEARNER;
use super::settings::GIVE_UP_AFTER;
use super::{Replica, raft_id};

/// What a replica's standing says of snapshots.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub(super) struct Handing {
    /// The index of one that it will have without a new sender.
    awaited: Option<u64>,
    pub(super) is_sending: bool,
    /// The log after this index is kept for a replica that is catching up.
    pub(super) log_kept_after: Option<u64>,
}

impl Replica {
    pub(super) fn handing(&self) -> Handing {
        let is_sending = self.peers.iter().any(|peer| peer.transfer.is_some());
        let (awaited, log_kept_after) = (self.awaited_index(), self.promises.log_kept_after);
        Handing { awaited, is_sending, log_kept_after }
    }

    /// As a new leader, goes on keeping the log for a follower that is chasing it.
    pub(super) fn take_over_catch_ups(&mut self) {
        for rank in self.followers() {
            let is_far_behind = |bytes| bytes > self.settings.limits.log_for_absent_bytes;
            if !self.has_led_for(GIVE_UP_AFTER)
                && self.peers[rank].catch_up.is_none()
                && !self.peers[rank].turn.is_paused(self.now)
                && let Some(held) = self.index_to_go_on_from(rank)
                && self.inherited_log().is_some_and(|kept| kept <= held)
                && self.bytes_to_keep_after(held).is_some_and(is_far_behind)
            {
                self.begin_catch_up(rank, held);
            }
        }
    }

    /// As leader, says which log its catch-ups need. Until it has had time to hear all its
    /// followers, it also keeps what the leader before it did.
    pub(super) fn name_log_to_keep(&mut self) {
        let inherited = self.inherited_log().filter(|_| !self.has_led_for(GIVE_UP_AFTER));
        let held = |rank: usize| self.peers[rank].catch_up.map(|_| self.last_held_by(rank));
        self.promises.log_kept_after = (0..=LEARNER).filter_map(held).chain(inherited).min();
    }

    /// The index after which it keeps the log for the sake of another leader's catch-up.
    pub(super) fn inherited_log(&self) -> Option<u64> {
        let is_affordable = |&index: &u64| self.bytes_to_keep_after(index).is_some();
        self.promises.log_kept_after.filter(is_affordable).filter(|_| !self.headroom.is_used_up)
    }

    /// As leader, sends no snapshot to a follower that has another leader's, or soon will, if the
    /// log goes on from there. The library then tries that place, and asks again if it is too soon.
    pub(super) fn goes_on_without_snapshot(&mut self, rank: usize) -> bool {
        let Some(held) = self.index_to_go_on_from(rank) else { return false };
        if self.peers[rank].catch_up.is_none_or(|it| it.held_index != held) {
            self.begin_catch_up(rank, held);
        }
        self.progress_of(rank).become_snapshot(held);
        self.node.report_snapshot(raft_id(rank), SnapshotStatus::Finish);
        true
    }

    fn index_to_go_on_from(&self, rank: usize) -> Option<u64> {
        let peer = &self.peers[rank];
        let standing = peer.present(self.now)?;
        let agreed =
            (peer.verdict == Verdict::Agrees(standing.applied)).then_some(standing.applied);
        let held = standing.handing.awaited.max(agreed)?;
        let is_kept = held <= self.state.summary.index && self.bytes_to_keep_after(held).is_some();
        is_kept.then_some(held)
    }
}
