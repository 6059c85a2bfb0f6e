//! Finding out that two replicas have different logs.
//!
//! Raft takes logs to agree up to any entry with the same index and term, and lets a leader's
//! snapshot replace whatever a follower has. Neither is safe once a pair has gone back and run by
//! itself: from images of its memory, it even goes on in its old term. So:
//!
//! - Every standing has the *tip* of what its sender has applied. Whichever of two replicas is
//!   further on judges the other's, and says so in what it sends.
//! - Every append has the hash of the log that it continues.
//! - A replica that no hash can judge must have only what it was offered; see `offers`.
//! - A snapshot replaces only what is shown to be part of it. A whole disk that has anything else
//!   stops, and one that is lost anyway sets that aside first.
//!
//! Two replicas that differ both stop, since neither can know which is right, unless the marks
//! tell. They keep their logs until an operator chooses. Only what is committed is ever held
//! against a replica, so a sound shard is never accused.

use raft::eraftpb::Entry;
use raft::{GetEntriesContext, Storage};
use serde::{Deserialize, Serialize};

use super::learner::LEARNER;
use super::marks::has_admissions;
use super::message::{LogEnd, Standing};
use super::{Disk, Replica};
use crate::Holds;
use crate::history::{PLACES_KEPT, hash_after};

/// The last entry that a replica has applied.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub(super) struct Tip {
    term: u64,
    #[serde(with = "postcard::fixint::le")]
    hash: u64,
    #[serde(with = "postcard::fixint::le")]
    fingerprint: u64,
}

/// What one replica makes of another's tip.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(super) enum Verdict {
    /// The other is further on, and has to judge.
    #[default]
    Pending,
    /// The other's log is the same as its own up to this index.
    Agrees(u64),
    /// It no longer knows what its own log had at this index.
    CannotTell(u64),
    Differs,
}

impl Replica {
    pub(super) fn tip(&self) -> Tip {
        let summary = &self.state.summary;
        Tip { term: summary.term, hash: summary.hash, fingerprint: summary.history.fingerprint() }
    }

    /// Holds the tip of a replica of this rank against what this one has applied.
    pub(super) fn judge(&self, rank: usize, sender: &Standing) -> Verdict {
        let (&Standing { applied: index, tip, .. }, summary) = (sender, &self.state.summary);
        if sender.epoch != self.promises.epoch {
            return Verdict::Pending;
        }
        let own_hash = || self.node.store().hash_at(index);
        match summary.history.holds(summary.index, index, tip.fingerprint) {
            Holds::Never => Verdict::Differs,
            Holds::NotYet => Verdict::Pending,
            Holds::Forgotten => Verdict::CannotTell(index),
            // It has no entry yet.
            Holds::Yes if tip.fingerprint == 0 => Verdict::Agrees(index),
            // A restored image goes on in its span, and the rest of a fingerprint is short, or
            // forgotten.
            Holds::Yes => match own_hash() {
                Some(hash) if hash != tip.hash => Verdict::Differs,
                None if summary.history.remembers_entry(index) => Verdict::Agrees(index),
                None if index > self.flushed_by(rank) => Verdict::CannotTell(index),
                _ => Verdict::Agrees(index),
            },
        }
    }

    /// Takes the `verdict` on a peer of this epoch, and the peer's on us. Returns whether the two
    /// logs differ.
    pub(super) fn compare_logs(
        &mut self,
        from: usize,
        sender: &Standing,
        [ours, theirs]: [Verdict; 2],
    ) -> bool {
        let end = LogEnd { term: sender.tip.term, index: sender.applied };
        let has_lookalike = ours == Verdict::Pending
            && self.life.holds_admission()
            && self.hash_of(end).is_some_and(|hash| hash != sender.tip.hash);
        if has_lookalike && theirs != Verdict::Differs && self.stop_if_author(end.term) {
            return true;
        }
        let peer = &mut self.peers[from];
        if peer.verdict != Verdict::Differs {
            (peer.verdict, peer.its_verdict) = (ours, theirs);
        }
        if has_lookalike || [peer.verdict, theirs].contains(&Verdict::Differs) {
            self.note_fork(from, sender);
        }
        self.peers[from].verdict == Verdict::Differs
    }

    /// Whether an append continues this very log, as far as its entries' terms say that it does.
    pub(super) fn check_append(
        &mut self,
        (from, sender): (usize, &Standing),
        (before, hash): (LogEnd, Option<u64>),
        entries: &[Entry],
    ) -> bool {
        let log = &self.node.raft.raft_log;
        let mut overlap = entries.iter().take_while(|it| log.match_term(it.index, it.term));
        let differs = |theirs: &&Entry| {
            let own = log.entries(theirs.index, 0, GetEntriesContext::empty(false));
            own.is_ok_and(|own| own.first().is_some_and(|own| own.data != theirs.data))
        };
        let lookalike = overlap.find(differs).map(|entry| entry.index);
        let is_other = hash.zip(self.hash_of(before)).is_some_and(|(theirs, own)| theirs != own);
        match is_other.then_some(before.index).or(lookalike) {
            None => true,
            // The sender may be one old image, which the marks will stop. If it has committed
            // this, the tips will show it.
            Some(index) if index <= self.node.raft.raft_log.committed => {
                self.peers[from].needs_greeting = true;
                false
            }
            // A suspect takes its leader's word; see `tail`.
            Some(_) if !self.life.holds_admission() => true,
            // What it has there may be a saved write.
            Some(index) => {
                let term = self.node.raft.raft_log.term(index).unwrap_or(0);
                if !self.stop_if_author(term) {
                    self.note_fork(from, sender);
                }
                false
            }
        }
    }

    /// Takes the news that a peer has another entry in the place of an uncommitted one of `term`.
    /// If this replica led that term, it wrote both, so it is a restored image. That is one bad
    /// disk and no second shard. If it has restarted, it may have forgotten saying that the entry
    /// was saved, but then a follower has that too, and stops the shard.
    fn stop_if_author(&mut self, term: u64) -> bool {
        let is_author = term > 0 && term == self.promises.led_term;
        if is_author {
            self.set_aside();
            self.disown_disk();
        }
        is_author
    }

    /// Whether what it has applied is part of the log of this peer, unless that has yet to say.
    pub(super) fn is_vouched_for_by(&self, rank: usize) -> Option<bool> {
        let applied = self.state.summary.index;
        match self.peers[rank].its_verdict {
            // Whatever rested on a learner's log is on two other disks.
            _ if applied == 0 || self.is_learner() => Some(true),
            Verdict::Agrees(index) if index == applied => Some(true),
            Verdict::CannotTell(index) if index == applied => Some(false),
            _ => None,
        }
    }

    /// Stops, if what it has applied may be the last copy of saved writes, and this peer cannot
    /// tell that its snapshot has them. The peers go on, since nothing is known against them.
    pub(super) fn stop_if_unvouched_by(&mut self, rank: usize) {
        // An earlier release says that it cannot tell even of entries that it has checked.
        let has_forgotten = |it: Standing| it.applied >= self.state.summary.index + PLACES_KEPT;
        if self.is_vouched_for_by(rank) == Some(false)
            && self.peers[rank].standing.is_some_and(has_forgotten)
            && self.promises.disk == Disk::Whole
            && !self.is_volatile()
        {
            self.promises.has_forked = true;
            self.stop_if_old();
        }
    }

    /// The hash of its log up to this entry, if it has one of that index and term.
    pub(super) fn hash_of(&mut self, end: LogEnd) -> Option<u64> {
        let log = &self.node.raft.raft_log;
        // To the library, whatever is outside the log has term 0.
        if end.term == 0 || !log.match_term(end.index, end.term) {
            return None;
        }
        let first = log.unstable.offset;
        if end.index < first || self.leads() && log.store.term(end.index) == Ok(end.term) {
            return log.store.hash_at(end.index);
        }
        // Several appends can come in one turn, and each would go over all the earlier ones again.
        let is_before = |(it, _): &(LogEnd, u64)| {
            (first..=end.index).contains(&it.index) && log.match_term(it.index, it.term)
        };
        let (index, hash) = match self.last_hashed.filter(is_before) {
            Some((it, hash)) if self.life.holds_admission() => (it.index, hash),
            _ => (first - 1, log.store.hash_at(first - 1)?),
        };
        let range = (index + 1 - first) as usize..(end.index + 1 - first) as usize;
        let hash = log.unstable.entries.get(range)?.iter().fold(hash, hash_after);
        self.last_hashed = self.life.holds_admission().then_some((end, hash));
        Some(hash)
    }

    fn note_fork(&mut self, from: usize, sender: &Standing) {
        let peer = &mut self.peers[from];
        (peer.verdict, peer.needs_greeting) = (Verdict::Differs, true);
        // A learner has no say, and a log without the shard's admissions is not the shard's.
        let own = self.state.summary.admitted.replaced_at;
        let has_all = [&self.promises.marks, &sender.marks].map(|it| has_admissions(own, it));
        let is_its_fault = from == LEARNER
            || has_all == [true; 2] && !has_admissions(sender.replaced_at, &self.promises.marks);
        if !is_its_fault && !self.promises.has_forked {
            self.promises.has_forked = true;
            self.stop_if_old();
        }
    }
}
