//! What must hold in every state, and what must be possible so that the rule is of some use.

use stateright::Property;

use crate::log::{Command, DiskName, Entry, Epoch, NEWCOMER, TWINS};
use crate::moves::Invitation;
use crate::replica::{Replica, Role};
use crate::rule::Rule;
use crate::shard::Shard;
use crate::start::Start;
use crate::state::{Record, State};
use crate::steward::Steward;

pub(crate) const SAFETY: &str = "no promise is broken";

#[derive(Clone, Copy, Debug, PartialEq)]
pub(crate) enum Promise {
    /// Within an epoch.
    TermHasOneLeader,
    /// Within an epoch.
    IndexHasOneCommittedEntry,
    /// The last leader of an epoch has all that was committed in it.
    LeaderIsComplete,
    /// What the latest epoch committed is not all set aside.
    LatestEpochIsHeld,
    /// A move of an earlier epoch takes no copy of a write from the latest.
    MovesStayInTheirEpoch,
    OnlyAnOperatorFounds,
    /// A linearizable read sees all that was committed in its epoch before it began.
    BarrierIsCurrent,
    /// A write that is saved for a client is in that client's epoch.
    ClientsWriteLasts,
    /// A client is shown nothing that its own epoch has given up.
    ClientReadsNothingGivenUp,
    /// A replica answers no read once it has heard from one that knows of something later.
    ToldDiskIsSilent,
    /// Marks stop no disk that is the only one of its rank.
    NoFalseAlarm,
    /// A replica that knew better when a pair forked keeps the committed entries that it had.
    ThirdKeepsItsLog,
    /// Whatever it knew, no replica has what it has applied replaced within an epoch.
    AppliedIsKept,
    /// A replica that hears of another log stops, unless its marks show that one to be false.
    ForkIsFound,
    /// A replica answers nothing that a record which it has heard contradicts.
    RecordIsHeeded,
    /// A record stops no replica that has all that was committed, and accuses none of a fork.
    RecordHindersNobody,
}

impl Promise {
    pub(crate) const ALL: &[Self] = &[
        Self::TermHasOneLeader,
        Self::IndexHasOneCommittedEntry,
        Self::LeaderIsComplete,
        Self::LatestEpochIsHeld,
        Self::MovesStayInTheirEpoch,
        Self::OnlyAnOperatorFounds,
        Self::BarrierIsCurrent,
        Self::ClientsWriteLasts,
        Self::ClientReadsNothingGivenUp,
        Self::ToldDiskIsSilent,
        Self::NoFalseAlarm,
        Self::ThirdKeepsItsLog,
        Self::AppliedIsKept,
        Self::ForkIsFound,
        Self::RecordIsHeeded,
        Self::RecordHindersNobody,
    ];

    fn is_broken(self, state: &State, rule: Rule) -> bool {
        let (latest, lapses) = (state.latest(), state.lapses);
        let mut records = state.epochs.iter();
        match self {
            Self::ThirdKeepsItsLog => state.bad_disks.fork.is_some_and(|fork| {
                let had = &latest.committed[..fork.length.into()];
                !state.replica(fork.third.into()).log.starts_with(had)
            }),
            Self::AppliedIsKept => lapses.has_overwritten_applied,
            Self::ForkIsFound => lapses.has_missed_fork,
            Self::ToldDiskIsSilent => lapses.has_ignored_evidence,
            Self::RecordIsHeeded | Self::RecordHindersNobody if state.recorded.is_none() => false,
            Self::RecordIsHeeded => state.defies_record(),
            _ if state.bad_disks.fork.is_some() => false,
            Self::RecordHindersNobody => state.is_hindered_by_record(rule),
            Self::TermHasOneLeader => lapses.has_rival_leaders,
            Self::IndexHasOneCommittedEntry => lapses.has_rival_commits,
            Self::LeaderIsComplete => state.replicas().any(|it| leads_with_a_gap(state, it)),
            Self::LatestEpochIsHeld => {
                let is_holder = |it: &Replica| {
                    it.epoch == latest.map.epoch && it.log.starts_with(&latest.committed)
                };
                // A rollback takes the disks away that may be the only holders.
                latest.has_own_commit
                    && !state.bad_disks.has_rollback()
                    && !state.replicas().any(is_holder)
            }
            Self::MovesStayInTheirEpoch => has_inherited_a_move(state),
            Self::OnlyAnOperatorFounds => records.any(|it| it.terms_led != 0 && !it.is_founded),
            Self::BarrierIsCurrent => lapses.has_stale_barrier,
            Self::ClientsWriteLasts => records.any(|it| has_lost_a_write(it, latest)),
            Self::ClientReadsNothingGivenUp => {
                state.replicas().any(|it| shows_what_was_given_up(state, it, rule))
            }
            Self::NoFalseAlarm => lapses.has_false_alarm,
        }
    }
}

/// The first promise that this state breaks.
pub(crate) fn broken_promise(shard: &Shard, state: &State) -> Option<Promise> {
    let has_reader =
        |it: &Promise| *it != Promise::ClientReadsNothingGivenUp || shard.bounds.has_clients;
    shard.promises.iter().copied().filter(has_reader).find(|it| it.is_broken(state, shard.rule))
}

fn leads_with_a_gap(state: &State, replica: &Replica) -> bool {
    let Some(record) = state.epochs.get(replica.epoch.serial()) else { return false };
    let is_last_leader = replica.role == Role::Leader && record.terms_led >> replica.term == 1;
    is_last_leader && !replica.log.starts_with(&record.committed)
}

fn has_inherited_a_move(state: &State) -> bool {
    let latest = state.latest();
    let is_forced = latest.map.epoch != Epoch::FIRST && latest.has_own_commit;
    let has_moved = latest.committed.iter().any(|it| matches!(it.command, Command::Replace(..)));
    let has_other_members = |it: &Replica| {
        it.epoch == latest.map.epoch && it.roster.replaced != latest.map.roster.replaced
    };
    is_forced && !has_moved && state.replicas().any(has_other_members)
}

fn has_lost_a_write(record: &Record, latest: &Record) -> bool {
    let is_for_latest = |it: &&Entry| it.command == Command::WriteFor(latest.map.epoch.number);
    record.committed.iter().filter(is_for_latest).any(|it| !latest.committed.contains(it))
}

/// The reader has the latest epoch from its map, and has seen nothing yet. A map that was set back
/// can hand out a number again, and a client cannot tell two epochs of one number apart.
fn shows_what_was_given_up(state: &State, replica: &Replica, rule: Rule) -> bool {
    let (latest, view) = (state.latest(), replica.appliable(state.committed(replica.epoch)));
    replica.epoch.number < latest.map.epoch.number
        && replica.answers_read(latest.map.epoch.number, rule)
        && !latest.committed.starts_with(view)
}

fn is_back(replica: &Replica) -> bool {
    replica.trusted && replica.disk != DiskName::first_of(replica.disk.machine())
}

fn leads(state: &State, machine: usize) -> bool {
    state.machines[machine].as_ref().is_some_and(|it| it.trusted && it.role == Role::Leader)
}

fn has_outlived_follower(_: &Shard, state: &State) -> bool {
    let [newcomer, dead] = [NEWCOMER, 2].map(|machine| state.replica(machine));
    newcomer.trusted && dead.log.len() == 1 && dead.roster.version == 0
}

fn has_outlived_leader(_: &Shard, state: &State) -> bool {
    let [stayer, dead] = [2, 0].map(|machine| state.replica(machine));
    let has_moved = stayer.role == Role::Leader && stayer.commit > 0 && stayer.roster.version > 0;
    has_moved && dead.term == 1 && dead.roster.version == 0
}

pub(crate) fn of(shard: &Shard) -> Vec<Property<Shard>> {
    let safety = Property::always(SAFETY, |shard, state| broken_promise(shard, state).is_none());
    let mut properties = vec![safety];
    let mut possible = |applies: bool, name, condition| {
        if applies && shard.rule == Rule::Shipped {
            properties.push(Property::sometimes(name, condition));
        }
    };
    let bounds = shard.bounds;
    let is_running = matches!(bounds.start, Start::Elected | Start::Written);
    possible(is_running && bounds.restarts > 0, "a suspect is admitted", |_, state: &State| {
        state.epochs[0].terms_led == 1 << 1 && state.replicas().any(is_back)
    });
    // Rank 0 led the first term, and only a restart ends that without a vote for another.
    possible(
        is_running && bounds.elections > 0,
        "a proven restart commits beside a dead replica",
        |shard: &Shard, state| {
            let [restarted, dead] = [0, 2].map(|machine| state.replica(machine));
            let is_plain = state.restarts.0 == shard.bounds.restarts && restarted.trusted;
            is_plain && restarted.term == 2 && restarted.commit > 0 && dead.term == 1
        },
    );
    // Its logs have no room for an admission after the recorded write.
    let may_recover = bounds.recoveries > 0 && bounds.start != Start::Moved;
    possible(may_recover, "a recovery election brings all three back", |_, state| {
        let admits_all = |it: &Entry| (0..3).all(|rank| it.admits(rank).is_some());
        let is_recovered = |it: &&Replica| it.trusted && it.log.iter().any(admits_all);
        state.replicas().filter(is_recovered).count() == 3
    });
    let twins = bounds.twins.len() + bounds.migrants.len();
    possible(twins > 0, "every twin is trusted", |shard, state| {
        let is_trusted =
            |rank: &usize| state.machines[TWINS + rank].as_ref().is_some_and(|it| it.trusted);
        shard.bounds.twins.iter().chain(shard.bounds.migrants).all(is_trusted)
    });
    possible(
        twins > 1 || bounds.start == Start::PairReplaced,
        "a rolled-back pair is stopped",
        |_, state| {
            let is_stopped = |it: &&Replica| it.disk.machine() < TWINS && !it.whole;
            state.replicas().filter(is_stopped).count() == 2
        },
    );
    possible(bounds.may_fork, "a rolled-back pair commits on its own", |_, state| {
        !state.committed_in_fork.is_empty()
    });
    possible(bounds.start == Start::PairWrote, "the third finds the fork", |_, state| {
        state.replica(2).has_forked
    });
    possible(bounds.steward != Steward::Absent, "a replica is behind the record", |_, state| {
        state.replicas().any(|it| it.ends_before_record(Rule::Shipped))
    });
    // The first leader can leave only after an election, which leaves none for the newcomer.
    let can_move =
        bounds.leaver.is_some_and(|rank| rank > 0) && bounds.entries > 1 && bounds.elections > 0;
    possible(can_move, "the newcomer leads", |_, state| leads(state, NEWCOMER));
    let goes_on_alone = bounds.invitation == Invitation::Made
        && bounds.leaver == Some(1)
        && bounds.entries > 1
        && bounds.chosen.is_empty();
    possible(goes_on_alone, "a move ends although a stayer has died", has_outlived_follower);
    possible(goes_on_alone && bounds.elections > 0, "or its leader", has_outlived_leader);
    let can_force = is_running && !bounds.chosen.is_empty() && bounds.entries > 1;
    possible(can_force, "a forced epoch commits without the third replica", |_, state| {
        let is_away = state.replicas().any(|it| it.epoch == Epoch::FIRST && it.trusted);
        is_away && state.epochs.get(1).is_some_and(|record| record.has_own_commit)
    });
    properties
}
