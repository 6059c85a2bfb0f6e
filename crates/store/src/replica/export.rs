//! Getting the keys out of data that no replica will run on again.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use raft::eraftpb::Entry;

use super::marks::is_divergent;
use super::{Disk, Promises, Recovery, Replica, Settings};
use crate::state::{Action, Command, Replay, Summary};
use crate::table::{Item, NEVER_MS};
use crate::{Epoch, HostClocks, Member, Seen, Snapshot, Unsure, Value};

impl Snapshot {
    /// For one that has lost what says how old its keys are.
    pub fn take_date_of(&mut self, promises: &Promises) {
        self.date = promises.date.or(self.date);
    }

    /// Whether anything says how old its keys are.
    pub fn has_date(&self) -> bool {
        self.date.is_some()
    }

    /// Whether it is what was salvaged of one that has lost its place in the log.
    pub fn lacks_start(&self) -> bool {
        self.epoch == crate::Epoch::default()
    }

    /// Whether these entries, which are by their indices, go on from it.
    pub fn leads_to(&self, entries: &BTreeMap<u64, Entry>, promises: Option<Promises>) -> bool {
        let summary = &self.state.summary;
        promises.is_some_and(|promises| promises.epoch >= self.epoch)
            && entries.contains_key(&(summary.index + 1))
            && entries.get(&summary.index).is_none_or(|entry| entry.term == summary.term)
    }
}

impl Promises {
    /// Their term, and how far the log was then known to be committed. A shard's only replica
    /// commits whatever it has flushed.
    pub fn commit_in_term(&self) -> (u64, u64) {
        let is_alone = self.roster.members[1..].iter().all(|it| *it == Member::default());
        if is_alone { (0, u64::MAX) } else { (self.term, self.commit) }
    }
}

impl Replica {
    /// Saves how far the log is committed, unless the disk says so already. Only an export needs
    /// that, to tell the last saved writes from ones that never were. Call it now and then.
    pub fn save_commit(&mut self) {
        if !self.is_volatile() && self.promises.commit < self.node.raft.raft_log.committed {
            self.save_promises();
        }
    }
}

impl Recovery {
    /// The indices of the writes after `snapshot` that nothing shows to have been committed.
    /// `commit_by` gives the commit index that can vouch for an entry of a term.
    pub fn unconfirmed_writes(
        snapshot: Option<&Snapshot>,
        entries: &BTreeMap<u64, Entry>,
        commit_by: impl Fn(u64) -> u64,
    ) -> BTreeSet<u64> {
        let applied = snapshot.map_or(0, |snapshot| snapshot.state.summary.index);
        let (mut unconfirmed, mut sure_next) = (BTreeSet::new(), None::<&Entry>);
        for (&index, entry) in entries.iter().rev().take_while(|it| *it.0 > applied) {
            // A term begins with an empty entry. If that is lost, those that it replaced are back.
            let leads_to = |next: &Entry| {
                next.term == entry.term
                    || next.data.is_empty() && next.index.checked_sub(1) == Some(index)
            };
            let is_sure = index <= commit_by(entry.term) || sure_next.is_some_and(leads_to);
            sure_next = is_sure.then_some(entry);
            let is_write =
                |it: Command| matches!(it.action, Action::Write(_) | Action::Proxied { .. });
            if !is_sure && Command::of(entry).ok().flatten().is_some_and(is_write) {
                unconfirmed.insert(index);
            }
        }
        unconfirmed
    }

    /// Applies every entry that there is, committed or not, and says whether none was missing. No
    /// replica may be started from the result. The snapshot comes with whether it is whole.
    pub fn salvage(
        settings: Settings,
        promises: Option<Promises>,
        (snapshot, is_snapshot_whole): (Option<Snapshot>, bool),
        mut entries: BTreeMap<u64, Entry>,
        unsure: Unsure,
    ) -> (Self, bool) {
        let date = snapshot.as_ref().and_then(|snapshot| snapshot.date);
        let mut recovery = Self::new(settings, promises, snapshot);
        recovery.promises.date = recovery.promises.date.or(date);
        let state = &mut recovery.state;
        let later = entries.split_off(&(state.summary.index + 1));
        // A crash can leave a snapshot from the leader beside the log that it was to replace.
        let last = entries.get(&state.summary.index);
        if recovery.log_is_void || last.is_some_and(|last| last.term != state.summary.term) {
            return (recovery, later.is_empty() && last.is_none());
        }
        let (mut is_whole, mut replay) = (true, Replay::new(unsure));
        if !is_snapshot_whole {
            replay.note_loss(state);
        }
        for (index, entry) in later {
            let follows = std::mem::replace(&mut state.summary.index, index - 1) == index - 1;
            // A term begins with an empty entry. If that is lost, those that it replaced are back.
            let begins_well = entry.term == state.summary.term || entry.data.is_empty();
            if !(follows && begins_well) {
                replay.note_loss(state);
            }
            is_whole &= follows;
            is_whole &= entry.index == index && replay.apply(state, &entry).is_ok();
        }
        is_whole &= state.summary.index >= recovery.promises.last_index;
        (recovery, is_whole)
    }

    /// Whether its replica knew that it lacked writes. Its files are sound all the same, since a
    /// start puts damaged ones away. A log that only differs from another has lost nothing.
    /// An old disk shows only by the mark of its rank, or by a steward's record.
    pub fn had_lost_data(&self, seat: Option<(usize, Member)>) -> bool {
        let (promises, summary) = (&self.promises, &self.state.summary);
        let has_diverged = promises.has_forked
            || is_divergent(&promises.marks, summary.index, summary.admitted.replaced_at);
        // A leaver whose log reaches its own committed removal is owed no entry after that.
        let has_left = seat.is_some_and(|(_, member)| {
            !has_diverged && summary.roster.rules_out(member) && promises.roster.rules_out(member)
        });
        let lacked = promises.lacked_record.filter(|it| it.epoch == promises.epoch && !has_left);
        match promises.disk {
            Disk::Whole if lacked.is_some_and(|it| summary.index < it.index) => true,
            Disk::Whole => seat
                .and_then(|(rank, _)| promises.marks.get(rank))
                .is_some_and(|it| summary.index < it.flushed),
            Disk::Damaged => !has_diverged,
            Disk::Empty => promises.heard_epoch.max(promises.epoch).number > 0,
        }
    }

    /// Its epoch, and what a client would have seen that had read all of it.
    pub fn end(&self) -> (Epoch, Seen) {
        let (epoch, summary) = (self.promises.epoch, &self.state.summary);
        let fingerprint = summary.history.fingerprint();
        (epoch, Seen { position: epoch.position(summary.index), fingerprint })
    }

    /// Every key that is still there `now`, with the time that it has left to live. A delayed flush
    /// may end that. A [`Value`] has no marks, so stale ones and leases are left out.
    ///
    /// Data of another boot is aged by the wall clock, and data without a date is not aged.
    pub fn values(&self, now: HostClocks) -> impl Iterator<Item = (Vec<u8>, Value)> + use<> {
        self.values_by_doubt(now, false)
    }

    /// Those that [`Self::values`] leaves out because a flush has left them in doubt.
    pub fn doubtful_values(
        &self,
        now: HostClocks,
    ) -> impl Iterator<Item = (Vec<u8>, Value)> + use<> {
        self.values_by_doubt(now, true)
    }

    fn values_by_doubt(
        &self,
        now: HostClocks,
        are_doubtful: bool,
    ) -> impl Iterator<Item = (Vec<u8>, Value)> + use<> {
        let Summary { time_ms, flush_ms, flush_doubt, doubtful_cas_max, .. } = self.state.summary;
        let dated = self.promises.date.and_then(|date| date.log_time_at(now));
        let time_ms = time_ms.max(dated.unwrap_or_default().as_millis() as u64);
        self.state.table.items().filter(Item::is_settled).filter_map(move |item| {
            let header = item.header();
            let ends_ms = flush_doubt.end_ms(flush_ms, &header);
            let is_doubtful = header.cas <= doubtful_cas_max || flush_ms <= time_ms;
            (ends_ms > time_ms && is_doubtful == are_doubtful).then(|| {
                let ttl = (ends_ms != NEVER_MS).then(|| Duration::from_millis(ends_ms - time_ms));
                let bytes = item.as_ref().value.to_vec();
                (item.key().to_vec(), Value { bytes, flags: header.flags, ttl })
            })
        })
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::{Checkpoint, Roster, Table};

    #[test]
    fn a_later_record_accuses_a_leaver_only_if_it_lacks_its_own_committed_removal() {
        let before = Roster::founding([1, 2, 3]);
        let mut after = Roster { version: 1, ..before };
        after.members[0] = Member { server: 4, since: 1 };
        for (logged, known, is_lost) in [
            (after, after, false),
            (before, after, true),
            (after, before, true),
            (before, before, true),
        ] {
            let (member, epoch) = (before.members[0], Epoch::FIRST);
            let (initial, limits) = (Table::new(Default::default()), Default::default());
            let settings =
                Settings { rank: 0, replicas: 3, member, roster: before, initial, limits };
            let promises = Promises {
                epoch,
                disk: Disk::Whole,
                roster: known,
                lacked_record: Some(Checkpoint {
                    epoch,
                    roster_version: 1,
                    index: 9,
                    fingerprint: 0,
                }),
                ..Promises::default()
            };
            let mut recovery = Recovery::new(settings, Some(promises), None);
            (recovery.state.summary.index, recovery.state.summary.roster) = (8, logged);
            assert_eq!(recovery.had_lost_data(Some((0, member))), is_lost);
            assert!(recovery.had_lost_data(Some((1, before.members[1]))), "one that stays");
        }
    }
}
