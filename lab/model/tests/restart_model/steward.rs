//! A steward records the shard's latest committed entry, and shows it to replicas at any moment.
//!
//! The model's replicas have all their hashes, so it leaves out the receipts.

use crate::log::{Command, Epoch};
use crate::marks::Applied;
use crate::replica::{Replica, Role};
use crate::rule::Rule;
use crate::state::State;

#[derive(Clone, Copy, Debug, PartialEq)]
pub(crate) enum Steward {
    Absent,
    /// The disks keep to the usual assumptions.
    Watches,
    /// Any number of disks may go back at once.
    WatchesAnyDisks,
}

/// The default is no record at all.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
pub(crate) struct Checkpoint {
    epoch: Epoch,
    roster_version: u8,
    tip: Applied,
}

impl Checkpoint {
    fn lineage(self) -> (Epoch, u8) {
        (self.epoch, self.roster_version)
    }
}

impl Replica {
    fn is_judged_by(&self, recorded: Checkpoint, rule: Rule) -> bool {
        // An old disk is given the latest map too, so only a move that it has applied counts.
        let has_moved = rule == Rule::MapVoidsRecords
            || self.applied_entries().iter().any(|it| matches!(it.command, Command::Replace(..)));
        recorded.epoch == self.epoch
            && !(has_moved && recorded.roster_version < self.roster.version)
            || rule == Rule::RecordsCrossEpochs
    }

    fn has_applied(&self, recorded: Checkpoint) -> bool {
        self.applied.index >= recorded.tip.index
            && !recorded.tip.differs_from(self.applied_entries())
    }

    pub(crate) fn hear_record(&mut self, recorded: Checkpoint, rule: Rule) {
        if self.is_judged_by(recorded, rule) && recorded.tip.index > self.lacked.tip.index {
            self.lacked = recorded;
        }
        self.heed_record(rule);
    }

    pub(crate) fn heed_record(&mut self, rule: Rule) {
        if !self.is_judged_by(self.lacked, rule) || self.has_applied(self.lacked) {
            self.lacked = Checkpoint::default();
        } else if self.lacked.tip.differs_from(self.applied_entries()) {
            self.has_forked |= rule != Rule::RecordsHaveNoHash;
            self.stop_if_outdated(rule);
        } else if self.ends_before_record(rule) {
            self.become_follower();
        }
    }

    pub(crate) fn ends_before_record(&self, rule: Rule) -> bool {
        self.log_end().1 < self.lacked.tip.index && rule != Rule::ShortLogsLead
    }
}

impl State {
    pub(crate) fn take_stewards_call(&mut self, machine: usize, rule: Rule) {
        let Some(recorded) = self.recorded else { return };
        let replica = self.machines[machine].as_mut().expect("only a running machine acts");
        let is_rash = rule == Rule::StewardsRecordLogEnds;
        let tip = if is_rash { Applied::of(&replica.log) } else { replica.applied };
        let own = Checkpoint { epoch: replica.epoch, roster_version: replica.roster.version, tip };
        let continues = own.lineage() > recorded.lineage()
            || own.lineage() == recorded.lineage() && replica.has_applied(recorded)
            || rule == Rule::StewardsTakeAnyLongerLog && tip.index >= recorded.tip.index;
        if !replica.trusted || !continues {
            replica.hear_record(recorded, rule);
        } else if tip.index > 0 {
            self.recorded = Some(own);
        }
        self.lapses.has_ignored_record |= replica.trusted
            && own.lineage() == recorded.lineage()
            && recorded.tip.differs_from(replica.applied_entries());
    }

    /// A machine that has just started, with no proof, asks the steward.
    pub(crate) fn ask_steward(&mut self, machine: usize, rule: Rule) {
        let Some(recorded) = self.recorded else { return };
        let replica = self.machines[machine].as_mut().expect("it has just started");
        replica.recorded_at_start = recorded;
        if rule != Rule::StartsDoNotAsk {
            replica.hear_record(recorded, rule);
        }
    }

    /// Whether a replica answers, or has elected a leader, without an entry that was recorded
    /// before it started, or answers after the steward has shown it another log. One that runs and
    /// is only behind answers until its lease ends.
    pub(crate) fn defies_record(&self) -> bool {
        let defies = |it: &Replica| {
            let recorded = it.recorded_at_start;
            let is_short_leader = |leader: &Replica| {
                leader.role == Role::Leader
                    && leader.recovery_voters[it.rank] == Some(it.disk)
                    && leader.log_end().1 < recorded.tip.index
            };
            it.is_judged_by(recorded, Rule::Shipped)
                && (it.trusted && !it.has_applied(recorded) || self.replicas().any(is_short_leader))
        };
        self.lapses.has_ignored_record || self.replicas().any(defies)
    }

    /// Whether a record holds back a replica that has all that its epoch has committed.
    pub(crate) fn is_hindered_by_record(&self, rule: Rule) -> bool {
        self.replicas().any(|it| {
            it.ends_before_record(rule) && it.log.starts_with(self.committed(it.epoch))
                || it.has_forked && !self.lapses.has_rival_commits
        })
    }
}
