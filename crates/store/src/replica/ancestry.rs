//! Telling from a log alone in which epoch its last entry was written.
//!
//! A later epoch's log begins with an earlier one's. So a replica of the later epoch that is half
//! filled, or that damage has cut back, may hold less than a replica that never left the earlier.
//! Each epoch has [terms of its own](Epoch::first_term), so every entry records its epoch, and
//! Raft's order of logs holds across epochs.
//!
//! Disk format 11 went on counting terms from one epoch to the next. Such entries are *undated*:
//! their terms are all in the first epoch's range.

use super::message::Standing;
use super::{Disk, Promises, Replica};
use crate::Epoch;

impl Promises {
    /// Notices an epoch that was entered under format 11. Any later entry into one raises the term.
    pub(super) fn note_undated_epoch(&mut self) {
        if self.term < self.epoch.first_term() {
            self.undated_epoch = self.undated_epoch.max(self.epoch.number);
        }
    }

    /// The same promises, for a replica that enters `epoch`.
    pub(super) fn entering(self, epoch: Epoch) -> Self {
        let (term, vote) = (self.term, self.vote).max((epoch.first_term(), raft::INVALID_ID));
        Self { epoch, term, vote, ..self }
    }
}

impl Replica {
    /// Raises the term into its epoch's range, so that it writes no entry with an earlier one's.
    pub(super) fn enter_terms_of_epoch(&mut self) {
        self.raise_term(self.promises.epoch.first_term());
    }

    pub(super) fn raise_term(&mut self, term: u64) {
        if self.term() < term {
            self.node.raft.become_follower(term, raft::INVALID_ID);
        }
    }

    /// This is saved no later than any entry that the sender gives it.
    pub(super) fn hear_of_undated_epoch(&mut self, sender: &Standing) {
        self.promises.undated_epoch = self.promises.undated_epoch.max(sender.undated_epoch);
    }

    /// See [`Status::written_in`](super::Status::written_in).
    pub(super) fn written_in(&self) -> (u32, u32) {
        let Promises { epoch, undated_epoch, disk, .. } = self.promises;
        let by_term = Epoch::number_of_term(self.log_end().term);
        if by_term > Epoch::FIRST.number {
            return (by_term, by_term);
        }
        let latest = undated_epoch.min(epoch.number).max(by_term);
        // A disk is whole only once it has all that its epoch began with.
        let has_reached_it = disk == Disk::Whole && epoch.number == latest;
        (if has_reached_it { latest } else { by_term }, latest)
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::{Limits, Recovery, Roster, Save, Settings, Snapshot, Table, Time};

    fn start(promises: Promises, snapshot: &Snapshot) -> Replica {
        let (roster, initial, limits) = (Roster::founding(0..3), Table::new(0), Limits::default());
        let settings =
            Settings { rank: 0, replicas: 3, member: roster.members[0], roster, initial, limits };
        Replica::new(Recovery::new(settings, Some(promises), Some(snapshot.clone())), 1, Time::ZERO)
    }

    #[test]
    fn an_entry_of_format_11_may_be_of_any_epoch_up_to_the_upgrade() {
        let [second, third] = [2, 3].map(|number| Epoch { number, ..Epoch::FIRST });
        let snapshot = Snapshot::first(Table::new(0), second);
        let old = Save::beside_first(&snapshot).promises;
        let written_in = |promises| start(promises, &snapshot).written_in();
        assert_eq!([old, old.damaged()].map(written_in), [(2, 2), (1, 2)]);

        let upgraded = start(old, &snapshot).promises.entering(second);
        assert_eq!(written_in(upgraded.damaged()), (1, 2));
        let inherited = Some((second, 1));
        assert_eq!(written_in(Promises { inherited, ..upgraded.entering(third) }), (1, 2));
        assert_eq!(written_in(old.entering(second).damaged()), (1, 1), "it was never of format 11");
    }
}
