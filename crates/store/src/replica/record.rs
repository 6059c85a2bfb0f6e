//! Holding the log against an entry that a server outside the shard has recorded as committed.
//!
//! - A replica whose log ends before that entry does not lead or campaign. In a sound shard it
//!   could not win anyway, so it only catches up. If every log ends there, the shard has stopped.
//! - A replica that has applied something else in that place stops as if it had met the other log.
//!
//! Until it has applied the entry, a replica puts the record on every envelope. So a candidate
//! hears of it before it counts that replica's vote, and a steward need reach only one of a pair.
//!
//! A record of another epoch says nothing of this log. Nor does one of an earlier roster than the
//! log has applied, since it may be of a second shard that former servers have made. A roster that
//! is only known from a map voids nothing: an old disk is given the latest map too.

use raft::StateRole;

use super::Replica;
use super::message::Standing;
use crate::{Checkpoint, Holds};

impl Replica {
    /// Takes a steward's record of the shard. If the host [is
    /// restored](crate::Receipts::shows_restore), a log that can no longer be checked against that
    /// very entry stops too.
    pub fn hear_of_record(&mut self, recorded: Checkpoint, is_restored: bool) {
        if self.is_void(recorded) || self.promises.has_forked {
            return;
        }
        let summary = &self.state.summary;
        // If the other two have admitted it again since, it was the shard's one bad disk.
        let is_unproved = is_restored
            && !summary.history.remembers_entry(recorded.index)
            && summary.admitted.replaced_at[self.settings.rank] <= recorded.index;
        match self.holds_recorded(recorded) {
            Holds::NotYet if Some(recorded) > self.lacked_record() => {
                self.lacked_record = Some(recorded);
                self.heed_record();
            }
            Holds::NotYet => {}
            holds if holds == Holds::Never || is_unproved => self.stop_for_record(recorded),
            _ => {}
        }
    }

    pub(super) fn take_record_from(&mut self, sender: &Standing) {
        if let Some(recorded) = sender.lacked_record {
            self.hear_of_record(recorded, false);
        }
    }

    /// Comes after entries are applied, and before readers are shown them.
    pub(super) fn heed_record(&mut self) {
        if self.lacked_record.is_some_and(|it| self.is_void(it)) {
            (self.lacked_record, self.promises.lacked_record) = (None, None);
        }
        let Some(recorded) = self.lacked_record().filter(|_| !self.promises.has_forked) else {
            return;
        };
        match self.holds_recorded(recorded) {
            Holds::Never => self.stop_for_record(recorded),
            Holds::NotYet => {
                if self.ends_before_record() && self.node.raft.state != StateRole::Follower {
                    self.node.raft.become_follower(self.term(), raft::INVALID_ID);
                }
                if self.do_all_lack_record() {
                    self.serving.stop_reads();
                    self.save_record(recorded);
                }
            }
            _ => (self.lacked_record, self.promises.lacked_record) = (None, None),
        }
    }

    /// The latest recorded entry of its epoch that it has not applied.
    pub(super) fn lacked_record(&self) -> Option<Checkpoint> {
        self.lacked_record.filter(|&it| !self.is_void(it))
    }

    fn is_void(&self, recorded: Checkpoint) -> bool {
        recorded.epoch != self.promises.epoch
            || recorded.roster_version < self.state.summary.roster.version
    }

    pub(super) fn ends_before_record(&self) -> bool {
        self.lacked_record().is_some_and(|it| self.log_end().index < it.index)
    }

    /// Whether its own log, and that of each peer that it hears, ends before the recorded entry. A
    /// follower leaves that to its leader, whose latest entries may still be on their way.
    pub(super) fn do_all_lack_record(&self) -> bool {
        self.lacked_record().filter(|_| !self.is_following()).is_some_and(|recorded| {
            self.attendance().iter().all(|(_, it)| it.log_end.index < recorded.index)
        })
    }

    fn holds_recorded(&self, Checkpoint { index, fingerprint, .. }: Checkpoint) -> Holds {
        self.state.summary.history.holds(self.state.summary.index, index, fingerprint)
    }

    fn stop_for_record(&mut self, recorded: Checkpoint) {
        (self.promises.has_forked, self.lacked_record) = (true, Some(recorded));
        self.promises.lacked_record = Some(recorded);
        self.save_promises();
        self.stop_if_old();
    }

    /// So that the stop outlasts a restart at which no steward answers.
    fn save_record(&mut self, recorded: Checkpoint) {
        if self.promises.lacked_record.replace(recorded) != Some(recorded) {
            self.save_promises();
        }
    }
}
