//! What must hold in every state, and what must be possible so that the rule is of some use.

use stateright::Property;

use crate::log::{Command, DiskName, Entry, Epoch, NEWCOMER, TWIN};
use crate::replica::{Replica, Role};
use crate::rule::Rule;
use crate::shard::{Shard, Start};
use crate::state::State;

pub(crate) const SAFETY: &str = "no promise is broken";

/// The first promise that this state breaks.
pub(crate) fn broken_promise(state: &State) -> Option<&'static str> {
    let lacks_committed = |replica: &Replica| {
        let Some(record) = state.epochs.get(replica.epoch.serial()) else { return false };
        let is_last_leader = replica.role == Role::Leader && record.terms_led >> replica.term == 1;
        is_last_leader && !replica.log.starts_with(&record.committed)
    };
    let latest = state.latest();
    let holds_latest =
        |it: &Replica| it.epoch == latest.map.epoch && it.log.starts_with(&latest.committed);
    let is_forced = latest.map.epoch != Epoch::FIRST && latest.has_own_commit;
    let has_moved = latest.committed.iter().any(|it| matches!(it.command, Command::Replace(_)));
    let has_other_members = |it: &Replica| {
        it.epoch == latest.map.epoch && it.roster.replaced != latest.map.roster.replaced
    };
    if state.is_broken {
        Some("within an epoch, a term has one leader and an index one committed entry")
    } else if state.replicas().any(lacks_committed) {
        Some("the last leader of an epoch has all that was committed in it")
    } else if latest.has_own_commit && !state.replicas().any(holds_latest) {
        Some("what the latest epoch committed is not all set aside")
    } else if is_forced && !has_moved && state.replicas().any(has_other_members) {
        Some("a move of an earlier epoch takes no copy of a write from the latest")
    } else if state.epochs.iter().any(|record| record.terms_led != 0 && !record.is_founded) {
        Some("only an operator founds a shard")
    } else {
        None
    }
}

fn is_back(replica: &Replica) -> bool {
    replica.trusted && replica.disk != DiskName::first_of(replica.disk.machine())
}

fn leads(state: &State, machine: usize) -> bool {
    state.machines[machine].as_ref().is_some_and(|it| it.trusted && it.role == Role::Leader)
}

pub(crate) fn of(shard: &Shard) -> Vec<Property<Shard>> {
    let safety = Property::always(SAFETY, |_, state| broken_promise(state).is_none());
    let mut properties = vec![safety];
    let mut possible = |applies: bool, name, condition| {
        if applies && shard.rule == Rule::Shipped {
            properties.push(Property::sometimes(name, condition));
        }
    };
    let bounds = shard.bounds;
    let is_running = bounds.start != Start::EmptyDisks;
    possible(is_running && bounds.restarts > 0, "a suspect is admitted", |_, state: &State| {
        state.epochs[0].terms_led == 1 << 1 && state.replicas().any(is_back)
    });
    // Rank 0 led the first term, and only a restart ends that without a vote for another.
    possible(
        is_running && bounds.elections > 0,
        "a proven restart commits beside a dead replica",
        |_, state| {
            let [restarted, dead] = [0, 2].map(|machine| state.replica(machine));
            let is_plain = state.restarts == 0 && state.recoveries == 0;
            is_plain && restarted.term == 2 && restarted.commit > 0 && dead.term == 1
        },
    );
    possible(bounds.recoveries > 0, "a recovery election brings all three back", |_, state| {
        let admits_all = |it: &Entry| (0..3).all(|rank| it.admits(rank).is_some());
        let is_recovered = |it: &&Replica| it.trusted && it.log.iter().any(admits_all);
        state.replicas().filter(is_recovered).count() == 3
    });
    possible(bounds.twin.is_some(), "a twin is trusted", |_, state| {
        state.machines[TWIN].as_ref().is_some_and(|twin| twin.trusted)
    });
    // The first leader can leave only after an election, which leaves none for the newcomer.
    let can_move =
        bounds.leaver.is_some_and(|rank| rank > 0) && bounds.entries > 1 && bounds.elections > 0;
    possible(can_move, "the newcomer leads", |_, state| leads(state, NEWCOMER));
    let can_force = is_running && !bounds.chosen.is_empty() && bounds.entries > 1;
    possible(can_force, "a forced epoch commits without the third replica", |_, state| {
        let is_away = state.replicas().any(|it| it.epoch == Epoch::FIRST && it.trusted);
        is_away && state.epochs.get(1).is_some_and(|record| record.has_own_commit)
    });
    properties
}
