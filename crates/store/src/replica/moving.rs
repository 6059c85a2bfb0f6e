//! Moving one of a shard's three ranks to another server. `docs/store.md` explains the rule, and
//! `tests/restart_model` checks it.
//!
//! 1. Once the newcomer is filled (see `learner`), the leader appends the next [`Roster`].
//!    Whoever has that entry takes no vote and no acknowledgement from the member that is leaving,
//!    so **the two that stay commit it between themselves**. Everything that the leaver ever helped
//!    to save is then on both their disks.
//! 2. Every envelope carries its sender's roster, and a later one is saved before anything is
//!    acknowledged under it. Only a snapshot goes on with a sender whose roster is older.
//! 3. To the others, the newcomer is that rank restarted with an old disk, and the restart rule
//!    lets it in.
//! 4. A replica takes no part in a recovery election until its host has checked that its map is the
//!    latest. Three former members with old disks would otherwise make a second shard.

use raft::StateRole;

use super::Replica;
use super::learner::{LEARNER, concerns_learners};
use super::message::{Body, LogEnd, Standing};
use super::settings::GIVE_UP_AFTER;
use crate::state::Action;
use crate::{Move, REPLICAS_MAX, Roster};

/// What a replica knows of a move that is not yet committed.
#[derive(Default)]
pub(super) struct Moving {
    wish: Option<Move>,
    is_map_in_doubt: bool,
    /// A roster that was in the log, and not known to be committed, when it last looked or proposed
    /// one.
    proposed: Option<Roster>,
    /// An entry that the other stayer must have flushed before the roster is proposed.
    probe: Option<LogEnd>,
}

impl Replica {
    /// Takes what the shard map says: a roster, and a move that is wanted. Give it the epoch first.
    pub fn handle_map(&mut self, roster: Roster, wish: Option<Move>) {
        if self.has_foreign_map() {
            return;
        }
        self.adopt(roster);
        if wish != self.moving.wish {
            self.moving.wish = wish;
            self.forget(LEARNER);
        }
    }

    /// Tells the replica whether its map has yet to be checked, and so may be as old as its disk.
    pub fn set_map_in_doubt(&mut self, is_in_doubt: bool) {
        self.moving.is_map_in_doubt = is_in_doubt;
    }

    /// Whether the shard may have moved on without a trace here. One with fewer replicas never
    /// moves.
    pub(super) fn doubts_roster(&self) -> bool {
        self.moving.is_map_in_doubt && self.settings.replicas == REPLICAS_MAX
    }

    /// The latest roster that it knows.
    pub fn roster(&self) -> Roster {
        self.promises.roster
    }

    /// False for a newcomer until its move is committed, and for a replica that has been replaced.
    pub(super) fn is_member(&self) -> bool {
        self.roster().members[self.settings.rank] == self.settings.member
    }

    /// Takes a roster that is known to be committed, as is any that a map or another replica has.
    pub(super) fn adopt(&mut self, roster: Roster) {
        let before = self.roster();
        if roster.version <= before.version {
            return;
        }
        self.promises.roster = roster;
        self.save_promises();
        self.stop_if_overruled();
        // A candidate may hold a vote that no longer counts.
        if !self.leads() && self.node.raft.state != StateRole::Follower || !self.is_member() {
            self.node.raft.become_follower(self.term(), raft::INVALID_ID);
        }
        if !self.is_member() {
            (self.life.trusted, self.life.caught_up) = (false, false);
            return self.serving.stop_reads();
        }
        for rank in self.peer_ranks().filter(|&rank| roster.members[rank] != before.members[rank]) {
            self.forget(rank);
            // So that it stops answering reads at once.
            self.post_to(before.members[rank], None, Body::Hello);
        }
        self.promote_learner();
    }

    /// The sender's index among the peers, if it has this replica's roster and the two may exchange
    /// this body. Whichever was behind is told.
    pub(super) fn compare_rosters(
        &mut self,
        from: usize,
        sender: &Standing,
        body: &Body,
    ) -> Option<usize> {
        self.adopt(sender.roster);
        let roster = self.roster();
        if sender.roster.version < roster.version {
            self.post_to(sender.member, None, Body::Hello);
        }
        // A snapshot holds only what is committed, and taking a chunk acknowledges no entry. So a
        // fill need not stumble when its newcomer is listed.
        let is_fill = matches!(body, Body::Chunk(_) | Body::ChunkTaken { .. });
        if sender.roster != roster && !(is_fill && roster.members[from] == sender.member) {
            None
        } else if roster.members[from] == sender.member {
            (self.is_member() || self.is_learner() && concerns_learners(body)).then_some(from)
        } else {
            let next = self.moving.wish.and_then(|wish| roster.after(wish))?;
            let is_newcomer = next.members[from] == sender.member;
            (is_newcomer && self.is_member() && concerns_learners(body)).then_some(LEARNER)
        }
    }

    /// A roster in the log that is not known to be committed. There is at most one, since a leader
    /// proposes the next only under the last.
    fn roster_in_log(&self) -> Option<Roster> {
        self.unapplied_actions().find_map(|(_, action)| match action {
            Action::Seat(roster) if roster.version > self.roster().version => Some(roster),
            _ => None,
        })
    }

    fn replaces(&self, next: Option<Roster>, rank: usize) -> bool {
        let roster = self.roster();
        next.is_some_and(|next| {
            next.version > roster.version && next.members[rank] != roster.members[rank]
        })
    }

    pub(super) fn look_for_move(&mut self) {
        self.moving.proposed = self.roster_in_log();
    }

    /// Whether its log would replace this peer, as of when it last looked.
    pub(super) fn is_leaving(&self, rank: usize) -> bool {
        self.replaces(self.moving.proposed, rank)
    }

    /// As candidate, whether it may count this peer's vote.
    pub(super) fn may_take_vote_of(&self, rank: usize) -> bool {
        self.life.trusted
            && self.is_admitted(rank, &self.admissions_in_log())
            && !self.replaces(self.roster_in_log(), rank)
    }

    /// Whether the map wants this rank moved, so that it should not lead.
    pub(super) fn is_due_to_leave(&self, rank: usize) -> bool {
        let next = self.moving.wish.and_then(|wish| self.roster().after(wish));
        self.replaces(next, rank)
    }

    /// As leader, the map's wish and the roster that settles it, if that could be committed now.
    fn due_move(&mut self) -> Option<(Move, Roster)> {
        let wish = self.moving.wish?;
        let next = self.roster().after(wish)?;
        let settled = self.life.trusted
            && self.state.summary.term == self.term()
            && self.moving.proposed.is_none_or(|last| last.version <= self.roster().version);
        (self.leads() && settled && (wish.is_called_off || self.can_spare(wish.rank)))
            .then_some((wish, next))
    }

    /// A roster that is proposed to a dead stayer stops the shard, and one that died just now still
    /// seems to be in step. So it must first flush another entry.
    pub(super) fn prepare_move_if_due(&mut self) {
        if self.moving.probe.is_none() && self.due_move().is_some() && self.propose(Action::Tick) {
            self.moving.probe = Some(self.log_end());
        }
    }

    pub(super) fn move_if_ready(&mut self) {
        let Some(probe) = self.moving.probe.take() else { return };
        let Some((wish, next)) = self.due_move().filter(|_| probe.term == self.term()) else {
            return;
        };
        let mut stayers =
            self.peer_ranks().filter(|&rank| rank != wish.rank && !wish.is_called_off);
        if stayers.any(|rank| self.progress_of(rank).matched < probe.index) {
            self.moving.probe = Some(probe);
        } else if self.propose(Action::Seat(next)) {
            self.moving.proposed = Some(next);
        }
    }

    /// No promise rests on this. It only keeps a move from stopping the shard. A dead leaver goes
    /// at once, because a shard that still lists it cannot hold a recovery election.
    fn can_spare(&mut self, leaver: usize) -> bool {
        let learner = &self.peers[LEARNER];
        self.settings.replicas == REPLICAS_MAX
            && leaver != self.settings.rank
            && learner.present(self.now).is_some()
            && (learner.has_caught_up || self.is_unanswered_by(leaver, GIVE_UP_AFTER))
            && self.peer_ranks().all(|rank| rank == leaver || self.is_in_step(rank))
    }
}
