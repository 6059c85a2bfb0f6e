//! One replica in the model: Raft at its barest, with admissions, recovery elections, moves and
//! epochs.
//!
//! A replica has no applied index. Where the rule needs one, it is given `committed`, everything
//! that any leader of its epoch has committed, and takes as much of that as its log holds. No real
//! replica knows more, and knowing less only makes it count fewer peers.

use crate::log::{
    Body, Command, DiskName, Disks, Entry, Epoch, Formers, Log, LogEnd, Map, Message, NEWCOMER,
    Roster, former_of, last_admitted, prefix,
};
use crate::marks::{Applied, Marks};
use crate::moves::{Invited, LEARNER, Tally};
use crate::rule::Rule;
use crate::steward::Checkpoint;

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub(crate) enum Role {
    Follower,
    Candidate,
    /// A candidate in a recovery election, with the disks that it asks.
    Recovering(Disks),
    Leader,
}

/// What an operator's call allows the chosen replica, until it is admitted.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub(crate) enum Chosen {
    /// It had no data, and needs every vote.
    ToFound,
    /// It had data, and needs only a majority.
    ToForce,
}

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub(crate) struct Replica {
    pub(crate) rank: usize,
    // On disk.
    pub(crate) disk: DiskName,
    pub(crate) trusted: bool,
    /// Admissions of earlier terms do not make it trusted.
    pub(crate) admission_term_min: u8,
    /// False from when the disk is known to be empty or old until it is admitted.
    pub(crate) whole: bool,
    pub(crate) epoch: Epoch,
    pub(crate) epoch_in_map: Epoch,
    /// The latest that it has heard of, from anyone.
    pub(crate) heard_epoch: Epoch,
    pub(crate) roster: Roster,
    pub(crate) term: u8,
    pub(crate) vote: Option<u8>,
    pub(crate) log: Log,
    /// Marks multiply the states, so only some searches have them.
    pub(crate) marks: Option<Marks>,
    /// Kept only together with marks.
    pub(crate) applied: Applied,
    /// It has met another log of its epoch.
    pub(crate) has_forked: bool,
    /// What its last recovery vote was to replace. Only the searches with a rollback have them.
    pub(crate) voted_out: Option<Formers>,
    // In memory.
    pub(crate) role: Role,
    pub(crate) chosen: Option<Chosen>,
    /// The peers that voted for its recovery election in this term.
    pub(crate) recovery_voters: Disks,
    /// The newcomer's disk, if its recovery election still needs that vote.
    pub(crate) asked_newcomer: Option<DiskName>,
    pub(crate) invited: Invited,
    /// During a move, its votes as candidate or its acknowledgements as leader.
    pub(crate) tally: Tally,
    /// The same for a round of heartbeats.
    pub(crate) following: Tally,
    /// The ranks that have yet to answer this start. There are none once it is confirmed.
    pub(crate) unanswered: [bool; 3],
    /// A recorded entry that it has not applied.
    pub(crate) lacked: Checkpoint,
    /// The steward's record when it started. Only the promises see this.
    pub(crate) recorded_at_start: Checkpoint,
    /// Only a leader has one.
    pub(crate) commit: u8,
}

impl Replica {
    /// A replica on an empty disk.
    pub(crate) fn new(rank: usize, disk: DiskName, has_marks: bool) -> Self {
        Self {
            rank,
            disk,
            trusted: false,
            admission_term_min: 0,
            whole: false,
            epoch: Epoch::NONE,
            epoch_in_map: Epoch::FIRST,
            heard_epoch: Epoch::FIRST,
            roster: Roster::default(),
            term: 0,
            vote: None,
            log: Log::new(),
            marks: has_marks.then(Marks::default),
            applied: Applied::default(),
            has_forked: false,
            voted_out: None,
            role: Role::Follower,
            chosen: None,
            recovery_voters: Disks::default(),
            asked_newcomer: None,
            invited: Invited::default(),
            tally: Tally::default(),
            following: Tally::default(),
            unanswered: [false; 3],
            lacked: Checkpoint::default(),
            recorded_at_start: Checkpoint::default(),
            commit: 0,
        }
    }

    pub(crate) fn log_end(&self) -> LogEnd {
        (self.log.last().map_or(0, |entry| entry.term), self.log.len() as u8)
    }

    pub(crate) fn message(&self, to: DiskName, body: Body) -> Message {
        let Self { disk: from, rank, trusted, whole, epoch, roster, term, .. } = *self;
        let Self { marks, applied, lacked, voted_out, .. } = *self;
        let (confirmed, logged) = (self.is_confirmed(), self.open_admissions());
        Message {
            to,
            body,
            from,
            rank,
            trusted,
            confirmed,
            whole,
            epoch,
            roster,
            term,
            marks,
            applied,
            lacked,
            voted_out,
            logged,
        }
    }

    pub(crate) fn is_member(&self) -> bool {
        self.roster.lists(self.rank, self.disk)
    }

    pub(crate) fn takes_part(&self, rule: Rule) -> bool {
        (self.is_member() || self.is_learner())
            && self.epoch != Epoch::NONE
            && !self.is_overruled(rule)
    }

    fn is_overruled(&self, rule: Rule) -> bool {
        self.epoch < self.heard_epoch && rule != Rule::OverruledReplicasGoOn
            || self.epoch < self.roster.epoch && rule != Rule::RosterCrossesEpochs
    }

    pub(crate) fn become_follower(&mut self) {
        (self.role, self.commit, self.recovery_voters) = (Role::Follower, 0, Disks::default());
        (self.asked_newcomer, self.invited, self.tally, self.following) = Default::default();
    }

    /// It is a suspect until it is admitted in this term or a later one.
    fn become_suspect(&mut self, admission_term_min: u8) {
        self.become_follower();
        (self.trusted, self.admission_term_min) = (false, admission_term_min);
    }

    pub(crate) fn appliable(&self, committed: &[Entry]) -> &[Entry] {
        &self.log[..self.log.iter().zip(committed).take_while(|(own, it)| own == it).count()]
    }

    /// A suspect becomes trusted on applying an admission of its disk.
    pub(crate) fn notice_admission(&mut self, committed: &[Entry], rule: Rule) {
        let admits = |entry: &Entry| {
            entry.admits(self.rank) == Some(self.disk)
                && (entry.term >= self.admission_term_min || rule == Rule::EarlierAdmissionsCount)
        };
        let applied = &committed[..self.appliable(committed).len()];
        if self.takes_part(rule) && applied.iter().any(admits) {
            (self.trusted, self.admission_term_min, self.whole, self.chosen) =
                (true, 0, true, None);
            self.note_voted_out(Formers::default());
        }
        self.note_applied(applied);
        self.heed_record(rule);
        self.stop_if_outdated(rule);
    }

    /// The fence: whether the log names this disk for its rank, with no successor pending.
    pub(crate) fn is_admitted(&self, peer: &Message, committed: &[Entry], rule: Rule) -> bool {
        let applied = self.appliable(committed);
        let mut pending = self.log[applied.len()..].iter().filter_map(|it| it.admits(peer.rank));
        peer.trusted && rule == Rule::NoFence
            || self.seats(peer.rank, peer.from, rule)
            || last_admitted(applied, peer.rank) == peer.from
                && (pending.all(|disk| disk == peer.from) || rule == Rule::FenceIgnoresUnapplied)
    }

    /// Whether a leader sends to the sender of this message and counts its acknowledgements.
    pub(crate) fn counts(&self, peer: &Message, committed: &[Entry], rule: Rule) -> bool {
        let is_voter = self.is_admitted(peer, committed, rule)
            || self.recovery_voters[peer.rank] == Some(peer.from)
            || rule == Rule::SuspectsAcknowledge;
        is_voter && (!self.shuts_out(peer) || rule == Rule::LeaverAcknowledges)
    }

    /// The admission that the winner of a recovery election must propose before any other.
    pub(crate) fn first_admission(&self) -> Option<Disks> {
        let mut disks = self.recovery_voters;
        disks[self.rank] = Some(self.disk);
        let is_admission = |it: &Entry| it.term == self.term && it.admits(self.rank).is_some();
        let has_won = self.recovery_voters != Disks::default();
        (has_won && !self.log.iter().any(is_admission)).then_some(disks)
    }

    pub(crate) fn propose(&mut self, command: Command, rule: Rule) {
        let entry = Entry { term: self.term, command };
        self.log.push(entry);
        if self.leaver().is_some() {
            self.invited = Invited::default();
        }
        // On hearing another disk of a rank, the code forgets all that it knew of the last one.
        for (rank, voter) in self.recovery_voters.iter_mut().enumerate() {
            let is_succeeded = entry.admits(rank).is_some_and(|disk| Some(disk) != *voter);
            voter.take_if(|_| is_succeeded && rule != Rule::RecoveryVotersAlwaysCount);
        }
        if let (Command::Replace(leaver, _), Rule::RosterNeedsNoCommit) = (command, rule) {
            self.adopt(Roster::replacing(leaver));
        }
    }

    pub(crate) fn adopt(&mut self, roster: Roster) {
        if roster.version > self.roster.version {
            self.roster = roster;
            self.trusted &= self.is_member();
            (self.tally, self.following) = Default::default();
            if self.role != Role::Leader || !self.is_member() {
                self.become_follower();
            }
        }
    }

    pub(crate) fn read_map(&mut self, map: Map, rule: Rule) {
        self.epoch_in_map = map.epoch;
        self.adopt(map.roster);
        self.hear_epoch(map.epoch, rule);
    }

    pub(crate) fn stop_if_overruled(&mut self, rule: Rule) {
        if self.is_overruled(rule) && (self.trusted || self.role != Role::Follower) {
            self.become_suspect(self.term + 1);
        }
    }

    /// Takes the operator's call, unless it knows of something later. Returns whether it did.
    pub(crate) fn begin_epoch(&mut self, map: Map) -> bool {
        let is_new = map.epoch > self.epoch && map.epoch >= self.heard_epoch && self.is_member();
        if is_new {
            self.adopt(map.roster);
            self.become_suspect(self.term + 1);
            (self.epoch, self.heard_epoch, self.whole) = (map.epoch, map.epoch, true);
            (self.has_forked, self.lacked) = Default::default();
            self.marks = self.marks.and(Some(Marks::default()));
            self.chosen = Some(if self.log.is_empty() { Chosen::ToFound } else { Chosen::ToForce });
        }
        is_new
    }

    fn join_epoch_of(&mut self, peer: &Message, rule: Rule) {
        let is_allowed = self.log.is_empty()
            || (peer.epoch == self.epoch_in_map || rule == Rule::AnyLaterEpochIsBelieved)
                && (peer.whole || rule == Rule::EmptyPeersAreBelieved);
        if peer.epoch > self.epoch && peer.epoch >= self.heard_epoch && is_allowed {
            let Self { epoch_in_map, roster, term, vote, .. } = *self;
            let (epoch, heard_epoch) = (peer.epoch, peer.epoch);
            let empty = Self::new(self.rank, self.disk.next(), self.marks.is_some());
            *self = Self { epoch, epoch_in_map, heard_epoch, roster, term, vote, ..empty };
        }
    }

    /// Whether a delayed message could still do more than a `Hello`, now or later.
    pub(crate) fn could_use(&self, message: &Message) -> bool {
        (message.to, message.epoch) == (self.disk, self.epoch)
            && message.roster >= self.roster
            && message.term >= self.term
            && match message.body {
                Body::Vote => matches!(self.role, Role::Candidate | Role::Recovering(_)),
                Body::Acknowledge { length } => {
                    self.role == Role::Leader && self.is_news(message.rank, length)
                }
                Body::StillFollowing => self.role == Role::Leader,
                _ => true,
            }
    }

    /// Whether an acknowledgement of so many entries would tell a leader anything.
    pub(crate) fn is_news(&self, rank: usize, length: u8) -> bool {
        length > self.marks.map_or(self.commit, |marks| marks.flushed[rank].min(self.commit))
            || self.is_invited_stayer(rank, length) && !self.invited.stayer
    }

    /// Returns the reply, if there is one.
    pub(crate) fn receive(
        &mut self,
        message: &Message,
        committed: &[Entry],
        rule: Rule,
    ) -> Option<Message> {
        self.adopt(message.roster);
        self.take_evidence(message, rule);
        let is_learner = message.from.machine() == NEWCOMER && message.roster.version == 0;
        let is_listed = self.roster.lists(message.rank, message.from) || is_learner;
        if message.roster != self.roster || !is_listed || !self.is_member() && !self.is_learner() {
            return None;
        }
        self.join_epoch_of(message, rule);
        self.take_answer(message, rule);
        if !self.could_use(message) || !self.takes_part(rule) || self.disbelieves(message, rule) {
            return None;
        }
        if self.would_be_overwritten_by(message, rule) {
            return None;
        }
        let reply = match message.body {
            Body::Hello | Body::StillFollowing => None,
            Body::Heartbeat => {
                self.follow(message.term);
                Some(Body::StillFollowing)
            }
            Body::AskVote { log_end, recovery } => self.consider(message, log_end, recovery, rule),
            Body::Vote => self.count_vote(message, committed, rule),
            Body::Append(ref log) => Some(self.append(message.term, log, rule)),
            Body::Acknowledge { length } => self.count_copy(message, length, committed, rule),
        };
        reply.map(|body| self.message(message.from, body))
    }

    fn follow(&mut self, term: u8) {
        if term > self.term {
            (self.term, self.vote) = (term, None);
        }
        self.become_follower();
    }

    pub(crate) fn vote_for(&mut self, rank: usize, term: u8) {
        self.follow(term);
        self.vote = Some(rank as u8);
    }

    pub(crate) fn stand_for_recovery(&mut self, term: u8, mut disks: Disks, rule: Rule) {
        self.demote(term, self.log_end(), rule);
        self.vote_for(self.rank, term);
        self.role = Role::Recovering(disks);
        disks[self.rank] = Some(self.disk);
        let former = |rank: usize| Some(((term, 0), former_of(&self.log, rank, disks[rank]?)?));
        self.note_voted_out([0, 1, 2].map(former));
    }

    /// Comes before a vote in a recovery election, whose candidate's log ends at `best`.
    pub(crate) fn demote(&mut self, term: u8, best: LogEnd, rule: Rule) {
        if !self.trusted || rule != Rule::VotersStayTrusted {
            self.become_suspect(term);
        }
        // If the best log is empty, an empty disk lacks nothing.
        self.whole |= best.1 == 0;
    }

    fn consider(&mut self, ask: &Message, end: LogEnd, recovery: bool, rule: Rule) -> Option<Body> {
        let (is_new, is_repeat) = (ask.term > self.term, self.vote == Some(ask.rank as u8));
        let may_vote = if recovery {
            is_new || is_repeat && rule == Rule::RecoveryVotesRepeat
        } else {
            (self.trusted || self.stands_in())
                && (is_new || ask.trusted && (is_repeat || self.vote.is_none()))
        };
        let is_better = end < self.log_end() && !(recovery && self.lacks_admission(rule));
        // In an ordinary election the leaver compares in the newcomer's stead.
        let is_blind = self.is_learner()
            && (self.leaver().is_none() || !recovery || rule == Rule::NewcomerVotesForAnyLog);
        if !may_vote || is_better && !is_blind {
            return None;
        }
        if recovery {
            self.demote(ask.term, end, rule);
            self.note_voted_out(ask.voted_out.unwrap_or_default());
            self.chosen.take_if(|_| rule != Rule::ChosenOutlastsVote);
        }
        self.vote_for(ask.rank, ask.term);
        Some(Body::Vote)
    }

    pub(crate) fn is_majority_enough(&self, rule: Rule) -> bool {
        let has_grown = rule == Rule::FounderNeedsOnlyMajority && !self.log.is_empty();
        let is_forced = self.chosen.is_some_and(|chosen| chosen == Chosen::ToForce || has_grown);
        is_forced || rule == Rule::MajorityRecovers
    }

    fn recovery_votes_needed(&self, rule: Rule) -> usize {
        let asks_one =
            matches!(self.role, Role::Recovering(it) if it.iter().flatten().count() == 1);
        if asks_one && self.chosen.is_none() || self.is_majority_enough(rule) { 2 } else { 3 }
    }

    fn count_vote(&mut self, vote: &Message, committed: &[Entry], rule: Rule) -> Option<Body> {
        let has_won = if self.role == Role::Candidate {
            if !self.is_admitted(vote, committed, rule) {
                return None;
            }
            let mut tally = self.tally;
            let has_won = self.tally(&mut tally, vote, 1, rule == Rule::LeaverVotes) > 0;
            self.tally = tally;
            has_won
        } else {
            match self.place_of(vote) {
                LEARNER => drop(self.asked_newcomer.take_if(|disk| *disk == vote.from)),
                rank => self.recovery_voters[rank] = Some(vote.from),
            }
            1 + self.recovery_voters.iter().flatten().count() >= self.recovery_votes_needed(rule)
                && self.asked_newcomer.is_none()
        };
        if has_won {
            (self.role, self.tally) = (Role::Leader, Tally::default());
        }
        None
    }

    pub(crate) fn append(&mut self, term: u8, log: &Log, rule: Rule) -> Body {
        self.follow(term);
        if !self.log.starts_with(log) {
            self.log = log.clone();
        }
        self.trusted |= rule == Rule::TrustOnceCaughtUp;
        Body::Acknowledge { length: log.len() as u8 }
    }

    /// With the leader's own copy, one acknowledgement makes a majority, except during a move.
    fn count_copy(
        &mut self,
        message: &Message,
        length: u8,
        committed: &[Entry],
        rule: Rule,
    ) -> Option<Body> {
        if !self.counts(message, committed, rule) {
            return None;
        }
        self.invited.stayer |= self.is_invited_stayer(message.rank, length);
        let (flushed, mut tally) =
            (if self.place_of(message) == LEARNER { 0 } else { length }, self.tally);
        let length = self.tally(&mut tally, message, length, rule == Rule::LeaverAcknowledges);
        let log = prefix(&self.log, length);
        self.tally = tally;
        self.note_flushes(message.rank, flushed);
        if length > self.commit && log.last()?.term == self.term {
            (self.commit, self.following) = (length, Tally::default());
            self.note_flushes(message.rank, flushed);
            self.notice_admission(&log, rule);
            for entry in log {
                if let Command::Replace(leaver, _) = entry.command {
                    self.adopt(Roster::replacing(leaver));
                }
            }
        }
        None
    }
}
