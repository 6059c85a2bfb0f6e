//! A model of its own for `replica::renewal`: a volatile shard that begins again during a move.
//!
//! Servers 0 and 1 stay, 2 leaves, and 3 is the newcomer. Any of them may miss any news, so a
//! partition needs no action of its own.

use stateright::{Checker, Model, Property};

const LEAVER: usize = 2;
const NEWCOMER: usize = 3;
const EPOCHS: u8 = 2;
const ONE_EPOCH_SERVES: &str = "at most one epoch serves";

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum Rule {
    Shipped,
    ForgetsTheMoveWithItsLog,
    TakesTheLeaversVote,
    VotesForTheLeaver,
    TellsBeforeSaving,
    RestartsWithoutTheMap,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
struct Replica {
    epoch: u8,
    /// It has its epoch's log, and counts.
    is_trusted: bool,
    stands: bool,
    /// Its log has the entry with the new roster.
    has_entry: bool,
    /// It knows from the map, or from a log that it has dropped, that the move may be committed.
    is_warned: bool,
    has_moved: bool,
    has_saved_move: bool,
    is_silent: bool,
}

type State = [Replica; 4];

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum Action {
    Propose,
    TakeEntry,
    Commit,
    Save,
    Hear(usize),
    Begin,
    WinWith(usize),
    BeAdmitted,
    Restart,
}

fn is_member(state: &State, at: usize) -> bool {
    at != if state[at].has_moved { LEAVER } else { NEWCOMER }
}

fn are_peers(state: &State, one: usize, other: usize) -> bool {
    let lineage = |at: usize| (state[at].epoch, state[at].has_moved);
    one != other
        && lineage(one) == lineage(other)
        && [one, other].iter().all(|&it| is_member(state, it))
}

/// Whether this replica and another could save a write.
fn serves(state: &State, at: usize) -> bool {
    let counts = |it: usize| state[it].is_trusted && state[it].epoch == state[at].epoch;
    (0..4).filter(|&other| are_peers(state, at, other) && counts(at) && counts(other)).any(
        |other| {
            let is_joint = !state[at].has_moved && (state[at].has_entry || state[other].has_entry);
            !is_joint || ![at, other].contains(&LEAVER) || counts(NEWCOMER)
        },
    )
}

impl Rule {
    fn start_over(self, own: &mut Replica, epoch: u8) {
        let is_warned = own.is_warned || own.has_entry && self != Self::ForgetsTheMoveWithItsLog;
        let (is_trusted, stands, has_entry) = Default::default();
        *own = Replica { epoch, is_warned, is_trusted, stands, has_entry, ..*own };
    }

    fn may_win(self, state: &State, at: usize, voter: usize) -> bool {
        let objects = |it: usize| {
            state[it].is_warned && !state[it].has_moved && [at, voter].contains(&LEAVER)
        };
        state[at].stands
            && are_peers(state, at, voter)
            && (!objects(at) || self == Self::TakesTheLeaversVote)
            && (!objects(voter) || self == Self::VotesForTheLeaver)
    }
}

impl Model for Rule {
    type State = State;
    type Action = (usize, Action);

    fn init_states(&self) -> Vec<State> {
        vec![[Replica { is_trusted: true, ..Replica::default() }; 4]]
    }

    fn actions(&self, state: &State, actions: &mut Vec<Self::Action>) {
        for (at, own) in state.iter().enumerate() {
            let has = |it: usize| state[it].has_entry && state[it].epoch == own.epoch;
            let is_held = |third| [0, 1, third].into_iter().filter(|&it| has(it)).count() >= 2;
            let admits = |it: usize| {
                serves(state, it)
                    && (state[it].epoch, state[it].has_moved) == (own.epoch, own.has_moved)
            };
            let may_commit = at != NEWCOMER && has(at) && is_held(LEAVER) && is_held(NEWCOMER);
            let mut possible = vec![
                (Action::Propose, at < LEAVER && !own.has_moved && serves(state, at)),
                (Action::TakeEntry, own.is_trusted && (0..4).any(has)),
                (Action::Commit, may_commit && !own.has_moved),
                (Action::Save, true),
                (Action::Begin, is_member(state, at) && state.iter().all(|it| it.epoch < EPOCHS)),
                (Action::BeAdmitted, (0..4).any(admits)),
                (Action::Restart, true),
            ];
            for other in (0..4).filter(|&other| other != at && !state[other].is_silent) {
                possible.push((Action::Hear(other), true));
                possible.push((Action::WinWith(other), self.may_win(state, at, other)));
            }
            actions.extend(possible.into_iter().filter(|it| it.1).map(|it| (at, it.0)));
        }
    }

    fn next_state(&self, state: &State, (at, action): Self::Action) -> Option<State> {
        let mut next = *state;
        let own = &mut next[at];
        match action {
            Action::Propose => (own.has_entry, own.is_warned) = (true, true),
            Action::TakeEntry => own.has_entry = true,
            Action::Commit => {
                (own.has_moved, own.is_silent) = (true, *self != Self::TellsBeforeSaving)
            }
            Action::Save => (own.has_saved_move, own.is_silent) = (own.has_moved, false),
            Action::Hear(other) => {
                own.has_moved |= state[other].has_moved;
                if state[other].epoch > own.epoch {
                    self.start_over(own, state[other].epoch);
                }
            }
            Action::Begin => {
                self.start_over(own, state.iter().map(|it| it.epoch).max()? + 1);
                own.stands = true;
            }
            Action::WinWith(voter) => {
                (own.stands, own.is_trusted) = (false, true);
                next[voter].is_trusted = true;
            }
            Action::BeAdmitted => own.is_trusted = true,
            Action::Restart => {
                self.start_over(own, own.epoch);
                (own.has_moved, own.is_silent) = (own.has_saved_move, false);
                own.is_warned = *self != Self::RestartsWithoutTheMap;
            }
        }
        Some(next)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        vec![
            Property::always(ONE_EPOCH_SERVES, |_, state: &State| {
                let epochs = (0..4).filter(|&at| serves(state, at)).map(|at| state[at].epoch);
                epochs.clone().min() == epochs.max()
            }),
            Property::sometimes("the newcomer serves in the last epoch", |_, state: &State| {
                serves(state, NEWCOMER) && state[NEWCOMER].epoch == EPOCHS
            }),
        ]
    }
}

#[test]
fn a_volatile_shard_that_begins_again_in_a_move_serves_in_one_epoch() {
    Rule::Shipped.checker().spawn_bfs().join().assert_properties();
}

#[test]
fn each_part_of_the_rule_for_renewals_is_needed() {
    use Rule::*;
    for rule in [
        ForgetsTheMoveWithItsLog,
        TakesTheLeaversVote,
        VotesForTheLeaver,
        TellsBeforeSaving,
        RestartsWithoutTheMap,
    ] {
        let checker = rule.checker().spawn_bfs().join();
        assert!(checker.discovery(ONE_EPOCH_SERVES).is_some(), "{rule:?}");
    }
}
