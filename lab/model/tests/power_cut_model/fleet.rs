//! One shard that leaves its three former servers, and what each server's disk says of that.
//!
//! The shard's maps are numbered by *step*: step 1 asks for the first move, step 2 records it, step
//! 3 asks for the second, and so on. etcd has no state, since it may be restored at any time and
//! then pass any version by other changes. So any server may be given any map that ever existed.

use stateright::{Model, Property};

pub(crate) const SAFETY: &str = "the former servers stay stopped while any server knows better";
pub(crate) const MOVES: &str = "the shard makes all its moves";
pub(crate) const GAIN: &str = "a shard that has not moved starts without some servers";
pub(crate) const RESTART_GAIN: &str = "so does one whose machines have all stayed up";
pub(crate) const POWER_GAIN: &str = "so does one after every machine has rebooted";

/// The three former servers act as one.
const FORMER: usize = 0;
const GROUPS_MAX: usize = 6;
const LARGE: usize = 20;

/// The rule that ships, and rules that each lack one part of it.
#[derive(Clone, Copy, Debug, PartialEq)]
pub(crate) enum Rule {
    Shipped,
    /// A start goes on once etcd has the same map as it has.
    BelievesEtcd,
    /// The stewards ask for a move without waiting for the last to be saved.
    MovesAtOnce,
    /// They wait only for the map that asked for the last move, not for the one that records it.
    AwaitsOnlyTheRequest,
    /// Every server that answers speaks for the absent.
    CountsAnyCopy,
    /// A copy stays complete when an earlier map replaces it.
    StaysCompleteWhenSetBack,
    /// A server agrees with a map although its own replica is further on.
    AgreesDespiteReplica,
    /// A copy becomes complete although some servers are absent.
    CompletesWithoutAll,
    /// A folder from before the upgrade counts as complete.
    TrustsUpgradedFolders,
    /// The shard's own servers suffice, if few enough are absent.
    NeedsNoOutsider,
    /// Any number may be absent, so long as one server speaks for them.
    PassesOverAnyNumber,
    /// One server speaks for the absent, although it may be the one that missed the move.
    NeedsOneOutsider,
    /// A rebooted server speaks for the absent in a cluster of any size.
    TrustsRebootedDisks,
    /// The mark that outlasts a reboot also outlasts a map that is set back.
    StaysMarkedWhenSetBack,
    /// The server to which a move is under way may be absent like any other.
    PassesOverNewcomer,
}

#[derive(Clone, Copy, Debug)]
pub(crate) struct Bounds {
    /// Each takes the shard to a server of its own.
    pub(crate) moves: u8,
    /// The other servers, in groups of these sizes that each act as one.
    pub(crate) others: &'static [usize],
    /// So many of the last moves go to servers that the first maps do not have.
    pub(crate) added: u8,
    /// How many servers besides the former three may come back with a disk from before the first
    /// move. Any number may come back with an empty one.
    pub(crate) old_disks: usize,
    /// It begins under a release that neither waits for saved maps nor marks copies complete. Old
    /// disks are from that time.
    pub(crate) is_upgraded: bool,
}

pub(crate) struct Fleet {
    pub(crate) rule: Rule,
    pub(crate) bounds: Bounds,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
struct Disk {
    step: u8,
    is_complete: bool,
    /// It was complete until its machine rebooted.
    was_complete: bool,
    /// It was sent the shard, and knows of the move that brought it.
    has_replica: bool,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
pub(crate) struct State {
    /// The latest map that ever existed.
    step: u8,
    committed_moves: u8,
    /// A steward has seen enough saved copies to ask for the next move.
    may_move: bool,
    is_old_release: bool,
    /// By group, whether it has ever come back with an old disk.
    was_old: [bool; GROUPS_MAX],
    /// There was a time when no server of the first map knew of the move. No rule would have
    /// stopped the former servers then.
    was_forgotten: bool,
    /// The former servers, then each move's newcomer, then the others.
    disks: [Disk; GROUPS_MAX],
}

#[derive(Clone, Copy, Debug, PartialEq)]
pub(crate) enum Action {
    Survey,
    AskForMove,
    CommitMove,
    RecordMove,
    Upgrade,
    Save { group: usize, step: u8 },
    Complete { group: usize },
    Reboot { group: usize },
    EmptyDisk { group: usize },
    OldDisk { group: usize },
}

impl Fleet {
    fn groups(&self) -> std::ops::Range<usize> {
        0..1 + usize::from(self.bounds.moves) + self.bounds.others.len()
    }

    fn size(&self, group: usize) -> usize {
        match group.checked_sub(1 + usize::from(self.bounds.moves)) {
            Some(other) => self.bounds.others[other],
            None if group == FORMER => 3,
            None => 1,
        }
    }

    /// An added server is first in the map that asks for its move.
    fn is_in_map(&self, group: usize, step: u8) -> bool {
        let Bounds { moves, added, .. } = self.bounds;
        !(moves - added + 1..=moves).contains(&(group as u8)) || step + 1 >= 2 * group as u8
    }

    /// How many of a map's servers pass the test.
    fn count(&self, step: u8, test: impl Fn(usize) -> bool) -> usize {
        let groups = self.groups().filter(|&group| self.is_in_map(group, step) && test(group));
        groups.map(|group| self.size(group)).sum()
    }

    fn absences_max(&self, step: u8) -> usize {
        (self.count(step, |_| true) / 10).max(1)
    }

    fn believes_rebooted(&self, step: u8) -> bool {
        self.count(step, |_| true) >= LARGE || self.rule == Rule::TrustsRebootedDisks
    }

    /// The former servers may be draining, and then the stewards do not wait for them.
    fn is_widely_saved(&self, state: &State) -> bool {
        let wanted = state.step - u8::from(self.rule == Rule::AwaitsOnlyTheRequest);
        let lacks_it = |group: usize| group != FORMER && state.disks[group].step < wanted;
        self.count(state.step, lacks_it) <= self.absences_max(state.step)
    }

    fn may_complete(&self, state: &State, step: u8) -> bool {
        let slack =
            if self.rule == Rule::CompletesWithoutAll { self.absences_max(step) } else { 0 };
        let differs = |other: usize| {
            let is_ahead = state.disks[other].has_replica && step < 2 * other as u8;
            state.disks[other].step != step || is_ahead && self.rule != Rule::AgreesDespiteReplica
        };
        self.count(step, |other| other != FORMER && differs(other)) <= slack
    }

    /// Whether the former servers go on, with the map of `step`, when `absent` has a bit for each
    /// group that does not answer. If they `have_stayed_up`, they remember any move.
    fn goes_on(&self, state: &State, step: u8, absent: u8, have_stayed_up: bool) -> bool {
        if have_stayed_up && state.committed_moves > 0 {
            return false;
        }
        let is_absent = |group: usize| absent >> group & 1 == 1;
        let outsiders =
            |test: &dyn Fn(usize) -> bool| self.count(step, |it| it != FORMER && test(it));
        if outsiders(&|group| !is_absent(group) && knows_better(state.disks[group])) > 0 {
            return false;
        }
        let is_large = self.believes_rebooted(step);
        let speaks = |group: usize| {
            let Disk { is_complete, was_complete, .. } = state.disks[group];
            !is_absent(group)
                && (is_complete || was_complete && is_large || self.rule == Rule::CountsAnyCopy)
        };
        let are_few = outsiders(&|group| !speaks(group)) <= self.absences_max(step);
        let witnesses_min = match self.rule {
            Rule::NeedsNoOutsider => 0,
            Rule::NeedsOneOutsider | Rule::PassesOverAnyNumber => 1,
            _ if have_stayed_up => 1,
            _ => self.absences_max(step) + 1,
        };
        outsiders(&is_absent) == 0
            || self.rule == Rule::BelievesEtcd
            || (are_few || self.rule == Rule::PassesOverAnyNumber)
                && outsiders(&speaks) >= witnesses_min
                && (step == 0 || !is_absent(1) || self.rule == Rule::PassesOverNewcomer)
    }

    /// Each set of groups that the former servers might not hear.
    fn absences(&self) -> impl Iterator<Item = u8> {
        (0..1 << self.groups().len()).step_by(2)
    }

    /// In every state the power may fail, and the former servers come back with the disks and map
    /// that they had before the first move was recorded. Waiting for every server would stop them
    /// if any knew better. That must still hold if the shard can go on without them, and also if
    /// their map shows where it was going.
    fn is_safe(&self, state: &State) -> bool {
        let is_safe_with = |step: u8| {
            let must_stop = state.committed_moves >= 2 || step == 1 && state.disks[1].has_replica;
            let goes_on =
                |absent| [false, true].iter().any(|&up| self.goes_on(state, step, absent, up));
            !must_stop || !self.absences().any(goes_on)
        };
        state.is_old_release || state.was_forgotten || (0..=1).all(is_safe_with)
    }
}

fn knows_better(disk: Disk) -> bool {
    disk.step >= 2 || disk.has_replica
}

impl Model for Fleet {
    type State = State;
    type Action = Action;

    fn init_states(&self) -> Vec<State> {
        let is_old_release = self.bounds.is_upgraded;
        let disks = [Disk { is_complete: !is_old_release, ..Disk::default() }; GROUPS_MAX];
        vec![State { may_move: true, is_old_release, disks, ..State::default() }]
    }

    fn actions(&self, state: &State, actions: &mut Vec<Action>) {
        if state.was_forgotten {
            return;
        }
        let moves = state.committed_moves;
        if state.step > 2 * moves {
            // A newcomer saves the map before it takes up its replica.
            let is_ready = state.disks[usize::from(moves) + 1].step == state.step;
            actions.extend(is_ready.then_some(Action::CommitMove));
        } else if moves < self.bounds.moves {
            // The last move is left unrecorded, since that map would only add states.
            if state.step < 2 * moves {
                actions.push(Action::RecordMove);
            } else if state.may_move || state.is_old_release || self.rule == Rule::MovesAtOnce {
                actions.push(Action::AskForMove);
            } else if self.is_widely_saved(state) {
                actions.push(Action::Survey);
            }
        }
        actions.extend(state.is_old_release.then_some(Action::Upgrade));
        // The former servers have no state: they agree with any map, which lets the most happen.
        for group in self.groups().skip(1) {
            let disk = state.disks[group];
            if !state.is_old_release && !disk.is_complete && self.may_complete(state, disk.step) {
                actions.push(Action::Complete { group });
            }
            for step in 0..=state.step {
                // A server refuses a map that does not give it the replica that it has.
                if step != disk.step && (!disk.has_replica || step + 1 >= 2 * group as u8) {
                    actions.push(Action::Save { group, step });
                }
            }
            // Where the second mark counts for nothing, a reboot only takes a witness away.
            let may_reboot = disk.is_complete && self.believes_rebooted(state.step);
            actions.extend(may_reboot.then_some(Action::Reboot { group }));
            actions.push(Action::EmptyDisk { group });
            let old_disks = self.count(state.step, |it| it == group || state.was_old[it]);
            if knows_better(disk) && old_disks <= self.bounds.old_disks {
                actions.push(Action::OldDisk { group });
            }
        }
    }

    fn next_state(&self, state: &State, action: Action) -> Option<State> {
        let mut next = state.clone();
        match action {
            Action::Survey => next.may_move = true,
            Action::AskForMove => (next.step, next.may_move) = (state.step + 1, false),
            Action::CommitMove => {
                next.committed_moves += 1;
                next.disks[usize::from(next.committed_moves)].has_replica = true;
            }
            Action::RecordMove => next.step += 1,
            Action::Upgrade => {
                next.is_old_release = false;
                let is_complete = self.rule == Rule::TrustsUpgradedFolders;
                next.disks.iter_mut().for_each(|disk| disk.is_complete = is_complete);
            }
            Action::Save { group, step } => {
                let disk = &mut next.disks[group];
                let forgets = step / 2 < disk.step / 2;
                disk.is_complete &= !forgets || self.rule == Rule::StaysCompleteWhenSetBack;
                disk.was_complete &= !forgets || self.rule == Rule::StaysMarkedWhenSetBack;
                disk.step = step;
            }
            Action::Complete { group } | Action::Reboot { group } => {
                let (disk, is_up) = (&mut next.disks[group], action == Action::Complete { group });
                (disk.is_complete, disk.was_complete) = (is_up, !is_up);
            }
            Action::EmptyDisk { group } => next.disks[group] = Disk::default(),
            Action::OldDisk { group } => {
                next.was_old[group] = true;
                // A folder of the earlier format never gets that mark.
                let was_complete = !self.bounds.is_upgraded && self.believes_rebooted(state.step);
                next.disks[group] = Disk { was_complete, ..Disk::default() };
            }
        }
        let is_known = self.count(0, |group| knows_better(next.disks[group])) > 0;
        next.was_forgotten |= next.committed_moves > 0 && !is_known;
        (next != *state).then_some(next)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        let mut properties = vec![
            Property::always(SAFETY, Self::is_safe),
            Property::sometimes(MOVES, |fleet: &Self, state: &State| {
                state.committed_moves == fleet.bounds.moves
            }),
            Property::sometimes(GAIN, |fleet: &Self, state: &State| {
                state.step == 0 && fleet.goes_on(state, 0, 0b10, false)
            }),
            Property::sometimes(RESTART_GAIN, |fleet: &Self, state: &State| {
                state.step == 0 && fleet.goes_on(state, 0, 0b10, true)
            }),
        ];
        let power_gain = Property::sometimes(POWER_GAIN, |fleet: &Self, state: &State| {
            fleet.groups().skip(1).all(|group| !state.disks[group].is_complete)
                && state.step == 0
                && fleet.goes_on(state, 0, 0b10, false)
        });
        properties.extend((self.count(0, |_| true) >= LARGE).then_some(power_gain));
        properties
    }
}
