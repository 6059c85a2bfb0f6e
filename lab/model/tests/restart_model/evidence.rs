//! One rule for disks: evidence that the shard has moved on without a disk stops its replica,
//! whether or not the disk is proved. Stopping erases nothing.

use crate::log::{Entry, Epoch, Formers, Message, former_of};
use crate::marks::{Applied, Marks};
use crate::replica::{Replica, Role};
use crate::rule::Rule;

impl Replica {
    pub(crate) fn hear_epoch(&mut self, epoch: Epoch, rule: Rule) {
        self.heard_epoch = self.heard_epoch.max(epoch);
        self.stop_if_overruled(rule);
    }

    /// A write or a barrier carries the number of its client's epoch.
    pub(crate) fn hear_client(&mut self, number: u8, rule: Rule) {
        if !rule.has(Rule::RequestsCarryNoEpoch) {
            self.hear_epoch(Epoch { number, nonce: 0 }, rule);
        }
    }

    /// Comes before the message's body, whoever it is addressed to.
    pub(crate) fn take_evidence(&mut self, message: &Message, rule: Rule) {
        if !rule.has(Rule::PeersEpochIsIgnored) {
            self.hear_epoch(message.epoch, rule);
        }
        if rule != Rule::RecordsAreNotPassedOn {
            self.hear_record(message.lacked, rule);
        }
        if let Some(marks) = self.believable(message.marks, message.epoch, message.applied, rule) {
            let is_other = self.finds_other_log(message, rule);
            self.raise_marks(if is_other { Marks { flushed: [0; 3], ..marks } } else { marks });
            self.stop_if_outdated(rule);
        }
        if self.finds_other_log(message, rule) {
            self.note_fork(message, rule);
        }
        if self.is_succeeded(message, rule) {
            self.disown_disk();
        }
    }

    pub(crate) fn note_voted_out(&mut self, voted_out: Formers) {
        self.voted_out = self.voted_out.and(Some(voted_out));
    }

    /// The disks that its log replaces, beyond what it has applied.
    pub(crate) fn open_admissions(&self) -> Formers {
        if self.voted_out.is_none() || self.role == Role::Leader {
            return Formers::default();
        }
        let replaced_at = Applied::of(&self.log).replaced_at;
        [0, 1, 2].map(|rank| {
            let index = Some(replaced_at[rank]).filter(|&index| index > self.applied.index)?;
            let entry = self.log[usize::from(index) - 1];
            Some(((entry.term, index), former_of(&self.log, rank, entry.admits(rank)?)?))
        })
    }

    /// Whether it goes on from a disk that the sender has seen succeeded.
    pub(crate) fn is_succeeded(&self, witness: &Message, rule: Rule) -> bool {
        let voted_out = witness.voted_out.filter(|_| rule != Rule::VotesLeaveNoRecord);
        let mut both = voted_out.into_iter().chain([witness.logged]).filter_map(|it| it[self.rank]);
        self.trusted && both.any(|(from, disk)| disk == self.disk && self.log_end() < from)
    }

    fn disown_disk(&mut self) {
        self.become_follower();
        (self.disk, self.trusted, self.whole) = (self.disk.next(), false, false);
    }

    /// The model tracks this only for the starts of a rollback, and those after it.
    pub(crate) fn start_unconfirmed(&mut self, is_tracked: bool) {
        self.unanswered = [0, 1, 2].map(|rank| is_tracked && rank != self.rank);
    }

    pub(crate) fn is_confirmed(&self) -> bool {
        self.unanswered == [false; 3]
    }

    /// A start is confirmed by a peer that is confirmed itself, or by both.
    pub(crate) fn take_answer(&mut self, message: &Message, rule: Rule) {
        if !self.disbelieves(message, rule) {
            self.unanswered[message.rank] = false;
            if message.confirmed && message.epoch == self.epoch {
                self.unanswered = [false; 3];
            }
        }
    }

    /// The marks of another log would accuse sound disks.
    fn believable(
        &self,
        marks: Option<Marks>,
        epoch: Epoch,
        applied: Applied,
        rule: Rule,
    ) -> Option<Marks> {
        marks.filter(|_| epoch == self.epoch && !self.is_divergent(applied, rule))
    }

    fn raise_marks(&mut self, marks: Marks) {
        self.marks = self.marks.map(|own| own.merged(marks));
    }

    pub(crate) fn would_raise_marks(&self, peer: &Replica, rule: Rule) -> bool {
        let marks = self.marks.zip(self.believable(peer.marks, peer.epoch, peer.applied, rule));
        marks.is_some_and(|(own, theirs)| own.merged(theirs) != own)
    }

    pub(crate) fn note_applied(&mut self, entries: &[Entry]) {
        if self.marks.is_some() {
            self.applied = Applied::of(entries);
            self.raise_marks(Marks { replaced_at: self.applied.replaced_at, ..Marks::default() });
        }
    }

    /// As leader, it has heard that a peer holds so many entries.
    pub(crate) fn note_flushes(&mut self, peer: usize, length: u8) {
        let mut marks = Marks::default();
        (marks.flushed[peer], marks.flushed[self.rank]) = (length.min(self.commit), self.commit);
        self.raise_marks(marks);
    }

    pub(crate) fn is_replaced(&self, rank: usize, applied: Applied, rule: Rule) -> bool {
        self.marks.is_some_and(|marks| applied.replaced_at[rank] < marks.replaced_at[rank])
            && !rule.has(Rule::MarksLackAdmissions)
    }

    fn is_divergent(&self, applied: Applied, rule: Rule) -> bool {
        self.marks.is_some_and(|marks| marks.contradict(applied))
            && !rule.has(Rule::MarksLackAdmissions)
    }

    pub(crate) fn has_diverged(&self, rule: Rule) -> bool {
        self.has_forked || self.is_divergent(self.applied, rule)
    }

    fn is_set_back(&self, peer: &Replica) -> bool {
        self.marks.is_some_and(|marks| peer.log_end().1 < marks.flushed[peer.rank])
    }

    /// It does in place what a restart on a disk that is known to be old does.
    pub(crate) fn stop_if_outdated(&mut self, rule: Rule) {
        let is_old = self.is_set_back(self) || self.is_replaced(self.rank, self.applied, rule);
        let must_stop = self.trusted && is_old || self.whole && self.has_diverged(rule);
        if must_stop && !rule.has(Rule::ProofOutranksMarks) {
            self.disown_disk();
        }
    }

    /// A replica that has run in a fork heeds nobody, and nobody heeds a disk that takes itself for
    /// trusted and is known to have a successor.
    pub(crate) fn disbelieves(&self, sender: &Message, rule: Rule) -> bool {
        let is_replaced = sender.trusted && self.is_replaced(sender.rank, sender.applied, rule);
        self.has_diverged(rule)
            || self.finds_other_log(sender, rule)
            || is_replaced && !rule.has(Rule::ReplacedSendersAreBelieved)
    }

    /// Such a log cannot win a recovery election, even if a fork has given it the latest term.
    pub(crate) fn lacks_admission(&self, rule: Rule) -> bool {
        let is_behind = |rank| self.is_replaced(rank, Applied::of(&self.log), rule);
        self.marks.is_some() && (0..3).any(is_behind) && !rule.has(Rule::ForkedLogsStand)
    }

    pub(crate) fn may_stand_for_recovery(&self, rule: Rule) -> bool {
        !self.has_diverged(rule) && !self.lacks_admission(rule)
    }

    /// How it judges a disk, its own included, before a recovery election.
    pub(crate) fn counts_as_lost(&self, peer: &Replica) -> bool {
        !peer.whole || self.is_set_back(peer)
    }

    /// A read carries its client's epoch as the least position that may answer it.
    pub(crate) fn answers_read(&self, number: u8, rule: Rule) -> bool {
        self.trusted && (number <= self.epoch.number || rule.has(Rule::RequestsCarryNoEpoch))
    }
}
