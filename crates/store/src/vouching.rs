//! When a recorder may tell a pair of replicas that nobody has overruled it.
//!
//! That word is a [warrant](crate::WarrantNeed), and it has to mean two things:
//!
//! - **No operator has begun a later epoch.** The operator hands a new epoch to every active
//!   server, and waits until each has saved it. A server may come back with an old or empty disk,
//!   though, so after a start it is *sure* of a shard only once it has caught up.
//! - **What the pair saves is being recorded.** So the recorder must hear the asker in its own
//!   rounds, and its disk must take its records.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use serde::{Deserialize, Serialize};

use crate::{Epoch, Latest, Time};

/// A round may be lost in this time.
const ANSWER_AGE_MAX: Duration = Duration::from_secs(2);
/// The longest that a host may rest between two saves of its records.
pub const RECORDS_REST_MAX: Duration = Duration::from_secs(7);
/// That rest, two rounds, and a slow save.
const SAVED_ANSWER_AGE_MAX: Duration = Duration::from_secs(12);
/// This outlasts a restart or a brief cut.
const SILENCE_MAX: Duration = Duration::from_secs(4);
/// From so many servers, a power cut does without a few. A smaller cluster waits for every recorder
/// then, so any one of them is enough for a warrant.
pub const LARGE_CLUSTER: usize = 20;

/// How many of a shard's `recorders` make a warrant, in a cluster of so many active servers.
pub fn warrant_quorum(recorders: usize, active_servers: usize) -> usize {
    if active_servers < LARGE_CLUSTER { 1 } else { recorders.div_ceil(2).max(1) }
}

/// Why a recorder gives no warrant.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Withheld {
    /// It may have missed or forgotten an epoch. The other reasons say that it has not.
    Unsure,
    /// The asker has not answered its rounds of late.
    Unheard,
    /// Its disk has no recent answer of the asker.
    Unsaved,
}

/// By shard id, the latest epoch that an operator has handed to a server.
pub type HandedEpochs = BTreeMap<u64, Epoch>;

/// What a save holds besides the records.
#[derive(Clone, Debug, Default)]
pub struct RecordsSave {
    /// The host writes these.
    pub epochs: HandedEpochs,
    /// By server, the time of its last answer whose report is among the records.
    answered_at: BTreeMap<u32, Time>,
}

/// What one process knows that bears on its warrants.
#[derive(Clone, Debug, Default)]
pub struct Vouching {
    /// What the next save will hold.
    ready: RecordsSave,
    saved: RecordsSave,
    /// The shards on which it has caught up since it started, with the epoch that it then knew.
    sure_of: BTreeMap<u64, Epoch>,
    /// While it catches up on a shard, the servers that have known no later epoch than this.
    agreeing: BTreeMap<u64, (Epoch, BTreeSet<u32>)>,
    /// By server, when it last answered a round.
    answered_at: BTreeMap<u32, Time>,
    /// By server, when it made the first and the latest call since that one's last answer.
    unanswered: BTreeMap<u32, (Time, Time)>,
    /// Since when every round has had answers to save.
    recording_since: Option<Time>,
}

impl Vouching {
    /// Starts from what the disk has.
    pub fn new(epochs: HandedEpochs) -> Self {
        let saved = RecordsSave { epochs, ..RecordsSave::default() };
        Self { ready: saved.clone(), saved, ..Self::default() }
    }

    /// Takes an epoch that an operator is about to begin. Returns whether the disk has it.
    pub fn take_epoch(&mut self, shard_id: u64, epoch: Epoch) -> bool {
        let known = self.ready.epochs.entry(shard_id).or_default();
        if epoch > *known || epoch.is_foreign_to(*known) {
            *known = epoch;
        }
        let (is_saved, known) = (self.saved.epochs.get(&shard_id) == Some(known), *known);
        self.catch_up((shard_id, known));
        is_saved
    }

    /// Adds the epoch that it was handed to what its server otherwise knows of a shard.
    pub fn latest(&self, shard_id: u64, known: Latest) -> Latest {
        let handed = |&epoch| known.merge(Latest { epoch, ..Latest::default() });
        self.ready.epochs.get(&shard_id).map_or(known, handed)
    }

    /// Whether the disk lacks an epoch that it was handed.
    pub fn has_unsaved_epochs(&self) -> bool {
        self.ready.epochs != self.saved.epochs
    }

    /// Notes that a round calls a server.
    pub fn note_call(&mut self, server: u32, now: Time) {
        self.unanswered.entry(server).or_insert((now, now)).1 = now;
    }

    /// The servers that it has long called in vain. They get no warrant from it.
    pub fn unheard(&self) -> impl Iterator<Item = u32> {
        self.unanswered.iter().filter(|(_, it)| it.1 > it.0 + SILENCE_MAX).map(|it| *it.0)
    }

    /// Whether it gives nobody a warrant, since it has long had answers and saved none.
    pub fn cannot_save(&self, now: Time) -> bool {
        let is_old = |at: &Time| now > *at + SAVED_ANSWER_AGE_MAX;
        self.recording_since.as_ref().is_some_and(is_old)
            && self.saved.answered_at.values().all(is_old)
            && !self.ready.answered_at.values().all(is_old)
    }

    /// The servers that it would give a warrant now, for a shard on which it has caught up.
    pub fn recorded(&self, now: Time) -> impl Iterator<Item = u32> {
        let gets_one =
            move |&server: &u32| self.judge(Default::default(), server, true, now).is_ok();
        self.answered_at.keys().copied().filter(gets_one)
    }

    /// The ids of the shards on which it has caught up since it started, in order.
    pub fn caught_up(&self) -> impl Iterator<Item = u64> {
        self.sure_of.keys().copied()
    }

    /// Notes that a server has answered a round.
    pub fn note_answer(&mut self, server: u32, now: Time) {
        self.unanswered.remove(&server);
        self.answered_at.insert(server, now);
    }

    /// Notes that the next save will have the reports of all the answers so far.
    pub fn end_round(&mut self, now: Time) {
        self.answered_at.retain(|_, at| now <= *at + SAVED_ANSWER_AGE_MAX);
        self.unanswered.retain(|_, (_, at)| now <= *at + ANSWER_AGE_MAX);
        let goes_on = self.ready.answered_at.values().any(|at| now <= *at + SAVED_ANSWER_AGE_MAX);
        self.recording_since = self.recording_since.filter(|_| goes_on).or(Some(now));
        self.ready.answered_at.clone_from(&self.answered_at);
    }

    /// Comes before the host takes the records that it is to save.
    pub fn begin_save(&self) -> RecordsSave {
        self.ready.clone()
    }

    /// Notes that the disk has those records and epochs, if only because they had not changed.
    pub fn end_save(&mut self, save: RecordsSave) {
        self.saved = save;
    }

    /// Notes that a server knows no later epoch or roster of a shard than this one. A forced epoch
    /// is on the disk of its chosen replica, so that is enough once all the `members` agree.
    pub fn note_agreement(
        &mut self,
        shard: (u64, Epoch),
        server: u32,
        mut members: impl Iterator<Item = u32>,
    ) {
        if self.sure_of.get(&shard.0).is_none_or(|&epoch| epoch != shard.1) {
            let (epoch, agreeing) = self.agreeing.entry(shard.0).or_default();
            if std::mem::replace(epoch, shard.1) != shard.1 {
                agreeing.clear();
            }
            agreeing.insert(server);
            if members.all(|it| agreeing.contains(&it)) {
                self.catch_up(shard);
            }
        }
    }

    /// Notes that a recorder which is sure of a shard knows no later epoch of it than this.
    pub fn catch_up(&mut self, (shard_id, epoch): (u64, Epoch)) {
        self.agreeing.remove(&shard_id);
        self.sure_of.insert(shard_id, epoch);
    }

    /// Whether it has caught up on a shard since it started. It is given the epoch that the server
    /// knows now, since a map that was set back may have made it forget one.
    pub fn is_sure_of(&self, (shard_id, known): (u64, Epoch)) -> bool {
        self.sure_of.get(&shard_id).is_some_and(|&epoch| epoch <= known)
    }

    /// Whether it gives the server `asker` a warrant. Its news of the shard must go with that. With
    /// `is_disk_current`, it has caught up on all shards, and has had the same disk ever since.
    pub fn judge(
        &self,
        shard: (u64, Epoch),
        asker: u32,
        is_disk_current: bool,
        now: Time,
    ) -> Result<(), Withheld> {
        let is_recent = |times: &BTreeMap<u32, Time>, age_max| {
            times.get(&asker).is_some_and(|&at| now <= at + age_max)
        };
        if !is_disk_current && !self.is_sure_of(shard) {
            Err(Withheld::Unsure)
        } else if !is_recent(&self.answered_at, ANSWER_AGE_MAX) {
            Err(Withheld::Unheard)
        } else if !is_recent(&self.saved.answered_at, SAVED_ANSWER_AGE_MAX) {
            Err(Withheld::Unsaved)
        } else {
            Ok(())
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const SHARD: (u64, Epoch) = (7, Epoch::FIRST);
    const SECOND: Duration = Duration::from_secs(1);

    fn record(vouching: &mut Vouching, server: u32, now: Time) {
        vouching.note_answer(server, now);
        vouching.end_round(now);
        vouching.end_save(vouching.begin_save());
    }

    #[test]
    fn every_quorum_meets_the_recorders_that_remain_when_all_but_one_of_a_quorum_are_absent() {
        assert_eq!([1, 2, 3].map(|recorders| warrant_quorum(recorders, 19)), [1; 3]);
        assert_eq!([3, 4, 5, 6].map(|recorders| warrant_quorum(recorders, 20)), [2, 2, 3, 3]);
    }

    #[test]
    fn a_recorder_that_starts_gives_no_warrant_until_every_member_has_agreed() {
        let mut vouching = Vouching::default();
        record(&mut vouching, 0, SECOND);
        for (member, verdict) in
            [(0, Err(Withheld::Unsure)), (1, Err(Withheld::Unsure)), (2, Ok(()))]
        {
            vouching.note_agreement(SHARD, member, 0..3);
            assert_eq!(vouching.judge(SHARD, 0, false, SECOND), verdict);
        }
        let set_back = (7, Epoch::default());
        assert_eq!(vouching.judge(set_back, 0, false, SECOND), Err(Withheld::Unsure));
        assert_eq!(vouching.judge((8, Epoch::FIRST), 0, false, SECOND), Err(Withheld::Unsure));
        assert_eq!(vouching.judge((8, Epoch::FIRST), 0, true, SECOND), Ok(()));
    }

    #[test]
    fn a_recorder_that_does_not_record_gives_no_warrant() {
        let mut vouching = Vouching::default();
        vouching.note_answer(0, SECOND);
        assert_eq!(vouching.judge(SHARD, 0, true, SECOND), Err(Withheld::Unsaved));
        record(&mut vouching, 0, SECOND);
        assert_eq!(vouching.judge(SHARD, 0, true, 3 * SECOND), Ok(()));
        assert_eq!(vouching.judge(SHARD, 1, true, 3 * SECOND), Err(Withheld::Unheard));
        assert_eq!(vouching.judge(SHARD, 0, true, 4 * SECOND), Err(Withheld::Unheard));
        vouching.note_answer(0, 13 * SECOND);
        vouching.end_round(13 * SECOND);
        assert_eq!(vouching.judge(SHARD, 0, true, 13 * SECOND), Ok(()));
        assert_eq!(vouching.judge(SHARD, 0, true, 14 * SECOND), Err(Withheld::Unsaved));
    }

    #[test]
    fn a_recorder_reports_a_lasting_trouble_and_no_passing_one() {
        let mut vouching = Vouching::default();
        for seconds in 100..120 {
            let now = SECOND * seconds;
            (0..2).for_each(|server| vouching.note_call(server, now));
            vouching.note_answer(0, now);
            vouching.end_round(now);
            assert_eq!(vouching.cannot_save(now), seconds > 112);
            assert_eq!(vouching.recorded(now).next(), None);
            assert_eq!(Vec::from_iter(vouching.unheard()), [1][..usize::from(seconds >= 105)]);
        }
        record(&mut vouching, 1, 120 * SECOND);
        assert!(!vouching.cannot_save(120 * SECOND) && vouching.unheard().next().is_none());
        assert_eq!(Vec::from_iter(vouching.recorded(120 * SECOND)), [0, 1]);
        // Its process was paused.
        vouching.note_answer(0, 200 * SECOND);
        vouching.end_round(200 * SECOND);
        assert!(!vouching.cannot_save(200 * SECOND));
    }

    #[test]
    fn a_handed_epoch_is_told_at_once_and_counts_as_saved_only_when_it_is() {
        let (mut vouching, second) = (Vouching::default(), Epoch::FIRST.next(1).unwrap());
        assert!(!vouching.take_epoch(7, Epoch::FIRST));
        let first_save = vouching.begin_save();
        assert!(!vouching.take_epoch(7, second));
        assert_eq!(vouching.latest(7, Latest::default()).epoch, second);
        vouching.end_save(first_save);
        assert!(!vouching.take_epoch(7, second));
        let mut restarted = Vouching::new(vouching.begin_save().epochs);
        assert!(restarted.take_epoch(7, Epoch::FIRST));
        assert_eq!(restarted.latest(7, Latest::default()).epoch, second);
    }
}
