//! Telling a replica of another log by its having what it was never sent.
//!
//! Of entries that are long past, a pair keeps nothing by which to judge a third that stopped
//! there. But it can know how far that third may have come: its *reach*. Before a leader sends
//! more than that, it raises the rank's *offer* in the marks, and saves it. Restored images lack
//! the offers that were made since they were taken, so a third that is beyond its reach shows them
//! up.
//!
//! Only one who knows every offer may say so. That is a leader whose term is no earlier than the
//! third's, once it has heard in that term from the other replica, and that one's disk is trusted.
//! `lab/model` checks the rule.

use raft::eraftpb::{Message, MessageType};

use super::forks::Verdict;
use super::learner::LEARNER;
use super::message::Standing;
use super::{ENTRIES_APART, Replica};

impl Replica {
    /// The `verdict` on a replica of this rank, with the offers taken into account.
    pub(super) fn heed_offers(&self, rank: usize, sender: &Standing, verdict: Verdict) -> Verdict {
        let has_told_all = |other: usize| {
            let is_current =
                |it: Standing| (it.epoch, it.term) == (self.promises.epoch, self.term());
            self.peers[other].standing.is_some_and(|it| it.trusted && is_current(it))
        };
        let knows_all = || {
            let mut others = self.peer_ranks().filter(|&other| other != rank);
            self.leads() && sender.term <= self.term() && others.all(has_told_all)
        };
        if self.is_unexplained(rank, sender, verdict) && knows_all() {
            Verdict::Differs
        } else {
            verdict
        }
    }

    /// Whether neither a hash nor an offer accounts for what this member has applied.
    fn is_unexplained(&self, rank: usize, sender: &Standing, verdict: Verdict) -> bool {
        matches!(verdict, Verdict::CannotTell(_))
            && rank != self.settings.rank
            && self.roster().members[rank] == sender.member
            && sender.applied > self.promises.marks[rank].reach()
    }

    /// As leader, offers the log to a rank whose holder or newcomer it has just heard. An offer
    /// would explain anything, so that waits for the word of a replica that is here to give it.
    pub(super) fn offer_log_to(&mut self, rank: usize, sender: &Standing, verdict: Verdict) {
        let may_tell = |other: usize| {
            other != rank && self.peers[other].present(self.now).is_some_and(|it| it.trusted)
        };
        if !self.leads()
            || sender.term > self.term()
            || self.is_unexplained(rank, sender, verdict) && self.peer_ranks().any(may_tell)
        {
            return;
        }
        if self.raise_offer(rank) {
            self.save_promises();
        }
    }

    /// Raises a rank's offer to the log's end if it is far behind that, and says if it did.
    pub(super) fn raise_offer(&mut self, rank: usize) -> bool {
        let (end, mark) = (self.log_end().index, &mut self.promises.marks[rank]);
        let is_due = mark.furthest() + ENTRIES_APART < end;
        if is_due {
            mark.offered = end;
        }
        is_due
    }

    /// Whether an append or a snapshot stays within the reach that is on this replica's disk. A
    /// learner is not held to its reach, and its offer is saved with the entry that seats it.
    pub(super) fn is_offered(&self, to: usize, message: &Message) -> bool {
        let last = match message.msg_type {
            MessageType::MsgSnapshot => self.state.summary.index,
            _ => message.entries.last().map_or(0, |entry| entry.index),
        };
        self.is_within_reach(to, last)
    }

    pub(super) fn is_within_reach(&self, to: usize, index: u64) -> bool {
        to == LEARNER || index <= self.saving.flushed.marks[to].reach()
    }
}
