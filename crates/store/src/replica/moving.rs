//! Moving one of a shard's three ranks to another server. `docs/store.md` explains the rule, and
//! `lab/model` checks it.
//!
//! 1. Once the newcomer is filled (see `learner`), the leader appends the next [`Roster`].
//!    Whoever has that entry counts the leaver only together with the newcomer (see `joint`).
//!    Everything that the leaver ever helped to save is then on two disks of the new roster.
//! 2. Every envelope carries its sender's roster, and a later one is saved before anything is
//!    acknowledged under it. Only a snapshot goes on with a sender whose roster is older.
//! 3. The newcomer is admitted like a rank that restarted with an old disk, except that the disk
//!    which that entry names counts already.
//! 4. A replica takes no part in a recovery election until its host has checked that its map is the
//!    latest. Three former members with old disks would otherwise make a second shard.

use raft::StateRole;

use super::learner::{LEARNER, concerns_learners};
use super::message::{Body, LogEnd, Standing};
use super::settings::GIVE_UP_AFTER;
use super::{Replica, Seated};
use crate::state::Action;
use crate::{Move, REPLICAS_MAX, Roster};

/// What a replica knows of a move that is not yet committed.
#[derive(Default)]
pub(super) struct Moving {
    wish: Option<Move>,
    is_map_in_doubt: bool,
    /// See `write_off`.
    pub(super) written_off: Option<u32>,
    /// A roster that was in the log, and not known to be committed, when it last looked or proposed
    /// one.
    proposed: Option<Roster>,
    /// One that was in a volatile log when that was dropped. It may have been committed.
    dropped: Option<Roster>,
    /// The last that was invited, likewise.
    pub(super) invited: Roster,
    /// An entry that must be flushed and stamped before this roster is proposed.
    probe: Option<(LogEnd, Roster)>,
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

    /// No disk has a volatile log, so a leader that has committed a move flushes the roster before
    /// it tells anyone. Otherwise only the newcomer might be left to know of it.
    pub(super) fn save_committed_move(&mut self) {
        if !self.is_volatile() || !self.leads() || self.moving.proposed.is_none() {
            return;
        }
        let committed = self.node.raft.raft_log.committed;
        if let Some((_, roster)) = self.seat_in_log().filter(|(index, _)| *index <= committed) {
            self.save_identity();
            self.adopt(roster);
        }
    }

    /// The latest roster that its host may tell others of.
    pub(super) fn roster_to_tell(&self) -> Roster {
        let is_unsaved = self.is_volatile() && self.unsaved_identities > 0;
        if is_unsaved { self.saving.flushed.roster } else { self.roster() }
    }

    /// Takes a roster that is known to be committed, as is any that a map or another replica has.
    pub(super) fn adopt(&mut self, roster: Roster) {
        let before = self.roster();
        if roster.version <= before.version {
            return;
        }
        self.promises.roster = roster;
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
        self.look_for_move();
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
            let index = if from == self.settings.rank { LEARNER } else { from };
            let is_heard = if self.is_member() {
                index != LEARNER
            } else {
                self.is_learner() && concerns_learners(body)
            };
            is_heard.then_some(index)
        } else {
            // A leaver hands over, and fills nobody. It needs its newcomer only to win a vote.
            let wish = self.moving.wish.filter(|_| from != self.settings.rank);
            let wished = wish.and_then(|wish| roster.after(wish));
            let is_newcomer = self
                .open_invitation()
                .into_iter()
                .chain(wished)
                .any(|next| next.members[from] == sender.member);
            (is_newcomer && self.is_member() && concerns_learners(body)).then_some(LEARNER)
        }
    }

    /// A roster in the log that is not known to be committed. There is at most one, since a leader
    /// proposes the next only under the last.
    fn roster_in_log(&self) -> Option<Roster> {
        self.seat_in_log().map(|(_, roster)| roster)
    }

    /// The same, after the index of its entry.
    fn seat_in_log(&self) -> Option<(u64, Roster)> {
        self.unapplied_actions().find_map(|(index, action)| match action {
            Action::Seat(roster, _) if roster.version > self.roster().version => {
                Some((index, roster))
            }
            _ => None,
        })
    }

    fn replaces(&self, next: Option<Roster>, rank: usize) -> bool {
        let roster = self.roster();
        next.is_some_and(|next| {
            next.version > roster.version && next.members[rank] != roster.members[rank]
        })
    }

    /// This must come before it campaigns or leads, since it tells the library who counts.
    pub(super) fn look_for_move(&mut self) {
        (self.moving.proposed, self.moving.invited) =
            (self.roster_in_log(), self.invitation_in_log());
        self.logged_admissions = self.admissions_in_log();
        self.count_jointly((0..REPLICAS_MAX).find(|&rank| self.is_leaving(rank)));
    }

    /// Whether its log would replace anyone, as of when it last looked.
    pub(super) fn is_joint(&self) -> bool {
        (0..REPLICAS_MAX).any(|rank| self.is_leaving(rank))
    }

    /// Whether its log would replace this rank, as of when it last looked.
    pub(super) fn is_leaving(&self, rank: usize) -> bool {
        self.replaces(self.moving.proposed, rank)
    }

    /// As candidate, whether it may count this peer's vote.
    pub(super) fn may_take_vote_of(&self, rank: usize) -> bool {
        let logged = self.admissions_in_log();
        (self.life.trusted || self.may_campaign_as_newcomer())
            && if rank == LEARNER {
                self.is_seated(rank, &logged)
            } else {
                self.is_admitted(rank, &logged)
            }
    }

    /// Whether the map wants this rank moved, so that it should not lead.
    pub(super) fn is_due_to_leave(&self, rank: usize) -> bool {
        let next = self.moving.wish.and_then(|wish| self.roster().after(wish));
        self.replaces(next, rank)
    }

    /// Comes before a volatile replica drops its log.
    pub(super) fn remember_move(&mut self) {
        self.moving.dropped = self.roster_in_log().or(self.moving.dropped);
    }

    /// Whether the map or a log has had a move of this rank, whose end the replica has not heard
    /// of.
    pub(super) fn may_have_left(&self, rank: usize) -> bool {
        let is_open = |wish: Move| wish.rank == rank && wish.to.since > self.roster().version;
        rank >= REPLICAS_MAX
            || self.moving.wish.is_some_and(is_open)
            || self.is_leaving(rank)
            || self.replaces(self.moving.dropped, rank)
    }

    /// As leader, the map's wish and the roster that settles it, if that could be committed now.
    fn due_move(&mut self) -> Option<(Move, Roster)> {
        let wish = self.moving.wish?;
        let next = self.roster().after(wish)?;
        let settled = self.life.trusted
            && self.state.summary.term == self.term()
            && self.moving.proposed.is_none_or(|last| last.version <= self.roster().version);
        (self.leads() && settled && (wish.is_called_off || self.can_spare(wish)))
            .then_some((wish, next))
    }

    /// The other stayer must flush another entry first, since one that died just now still seems to
    /// be in step. That also takes any earlier proposal out of its log. If the newcomer is filled,
    /// the entry is an invitation.
    pub(super) fn prepare_move_if_due(&mut self) {
        if self.moving.probe.is_some() {
            return;
        }
        let Some((wish, next)) = self.due_move() else { return };
        let invites = !wish.is_called_off && self.peers[LEARNER].has_caught_up;
        if self.propose(if invites { Action::Invite(next) } else { Action::Tick }) {
            self.moving.probe = Some((self.log_end(), next));
            self.look_for_move();
        }
    }

    pub(super) fn move_if_ready(&mut self) {
        let Some((probe, probed)) = self.moving.probe.take() else { return };
        let due = self.due_move();
        let Some((wish, next)) =
            due.filter(|(_, next)| probe.term == self.term() && *next == probed)
        else {
            return;
        };
        // After any invitation, a stayer's former disk may have a proposal that names the newcomer.
        // The two would go on together, unless the newcomer has a later entry.
        let is_invited = !wish.is_called_off && self.open_invitation().is_some();
        let awaits_newcomer = is_invited && self.stamped_by(LEARNER) < probe.index;
        let seated = self.peers[LEARNER].standing.filter(|_| is_invited).map(|it| Seated {
            rank: wish.rank,
            member: it.member,
            disk_id: it.incarnation.disk_id,
        });
        let mut stayers =
            (0..REPLICAS_MAX).filter(|&rank| rank != wish.rank && !wish.is_called_off);
        if awaits_newcomer || stayers.any(|rank| self.stamped_by(rank) < probe.index) {
            self.moving.probe = Some((probe, probed));
        } else if self.propose(Action::Seat(next, seated)) {
            self.look_for_move();
        }
    }

    /// No promise rests on this. It only keeps a move from stopping the shard. A dead leaver goes
    /// at once, because a shard that still lists it cannot hold a recovery election.
    fn can_spare(&mut self, Move { rank: leaver, to, .. }: Move) -> bool {
        let learner = &self.peers[LEARNER];
        self.settings.replicas == REPLICAS_MAX
            && leaver != self.settings.rank
            && learner.present(self.now).is_some_and(|it| it.member == to)
            && (learner.has_caught_up
                || self.is_unanswered_by(leaver, GIVE_UP_AFTER) && self.open_invitation().is_none())
            && self.peer_ranks().all(|rank| rank == leaver || self.keeps_up(rank))
    }
}
