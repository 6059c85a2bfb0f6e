//! For how long a pair can serve before a write is on a third disk, whatever else stalls.
//!
//! It follows one write. Its age counts only while the pair serves, so the bound is on how much
//! service two bad disks can undo. A recovery election hears all but `spare` recorders, so the write
//! is safe once it is with the third replica, or with one recorder more than that.

use stateright::{Model, Property};

pub(crate) const SAFETY: &str = "a recovery hears of each write but the last few";
pub(crate) const LIVENESS: &str = "a pair that has stopped goes on once its recorders are back";

const WARRANT: u8 = 2;
/// A recorder gives warrants for so long after the last report that it has saved.
const LAG: u8 = 2;
const RECORDERS_MAX: usize = 3;

/// The rule that ships, and rules that each lack one part of it.
#[derive(Clone, Copy, Debug, PartialEq)]
pub(crate) enum Rule {
    Shipped,
    /// etcd gives warrants, even while it is full or the pair cannot write to it.
    EtcdWarrants,
    /// A third replica that answers is enough, although it does not save.
    AnyPeerWarrants,
    /// One recorder is enough, however many a recovery election passes over.
    OneRecorderWarrants,
    /// A recorder gives warrants although its own rounds do not reach the pair.
    NeedsNoRound,
    /// It gives them once it has a report in memory.
    NeedsNoSave,
    /// It counts for how long a record has been unsaved, which a restart forgets.
    TimesUnsavedRecords,
    /// A pair without a warrant answers a round, but names no entry.
    StoppedPairsReportNothing,
    /// The same, and such an answer does not count.
    AwaitsReadyPairs,
}

pub(crate) struct Recording {
    pub(crate) rule: Rule,
    pub(crate) recorders: usize,
    /// How many of them a recovery election may do without.
    pub(crate) spare: usize,
}

/// What the pair had, so many ticks ago.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
struct Report {
    age: u8,
    has_write: bool,
}

/// A recorder, or the third replica, whose reports are the leader's entries.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
struct Witness {
    heard: Report,
    saved: Report,
    /// For how long the two have differed, in this life.
    unsaved_for: u8,
    warrant_age: u8,
}

const LONG_AGO: Report = Report { age: LAG, has_write: false };
const SILENT: Witness =
    Witness { heard: LONG_AGO, saved: LONG_AGO, unsaved_for: 0, warrant_age: WARRANT };

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub(crate) struct State {
    write_age: Option<u8>,
    third: Witness,
    /// Sorted, since they are alike.
    recorders: [Witness; RECORDERS_MAX],
    etcds_warrant_age: u8,
}

#[derive(Clone, Copy, Debug, PartialEq)]
pub(crate) enum Who {
    Third,
    Recorder(usize),
}

#[derive(Clone, Copy, Debug, PartialEq)]
pub(crate) enum Action {
    Tick,
    Write,
    Round(Who),
    Save(Who),
    Restart(Who),
    Ask(Who),
    AskEtcd,
}

impl State {
    fn witness(&mut self, who: Who) -> &mut Witness {
        match who {
            Who::Third => &mut self.third,
            Who::Recorder(index) => &mut self.recorders[index],
        }
    }
}

impl Recording {
    fn serves(&self, state: &State) -> bool {
        let needed = if self.rule == Rule::OneRecorderWarrants { 1 } else { self.spare + 1 };
        state.third.warrant_age.min(state.etcds_warrant_age) < WARRANT
            || state.recorders.iter().filter(|it| it.warrant_age < WARRANT).count() >= needed
    }

    fn gives_warrant(&self, who: Who, it: Witness) -> bool {
        match (who, self.rule) {
            (Who::Third, Rule::AnyPeerWarrants) | (Who::Recorder(_), Rule::NeedsNoRound) => true,
            (Who::Recorder(_), Rule::NeedsNoSave) => it.heard.age < LAG,
            (Who::Recorder(_), Rule::TimesUnsavedRecords) => {
                it.heard.age < LAG && it.unsaved_for < LAG
            }
            _ => it.saved.age < LAG,
        }
    }

    /// The rule that times unsaved records is given the most that it could need without a restart.
    fn write_age_max(&self) -> u8 {
        let unsaved = if self.rule == Rule::TimesUnsavedRecords { LAG + WARRANT } else { 0 };
        LAG + WARRANT + unsaved * self.recorders as u8
    }

    fn is_safe(&self, state: &State) -> bool {
        state.write_age < Some(self.write_age_max())
            || state.third.saved.has_write
            || state.recorders.iter().filter(|it| it.saved.has_write).count() > self.spare
    }

    fn is_live(&self, state: &State) -> bool {
        let mut state = state.clone();
        for who in (0..self.spare + 1).map(Who::Recorder) {
            for action in [Action::Round(who), Action::Save(who), Action::Ask(who)] {
                self.apply(&mut state, action);
            }
        }
        self.serves(&state)
    }

    fn apply(&self, state: &mut State, action: Action) {
        let serves = self.serves(state);
        match action {
            Action::Tick => self.tick(state, serves),
            Action::Write if serves => state.write_age = state.write_age.or(Some(0)),
            Action::Round(who) => {
                let is_mute = who != Who::Third && !serves;
                let has_write = state.write_age.is_some();
                let heard = &mut state.witness(who).heard;
                match self.rule {
                    Rule::AwaitsReadyPairs if is_mute => {}
                    Rule::StoppedPairsReportNothing if is_mute => heard.age = 0,
                    _ => *heard = Report { age: 0, has_write },
                }
            }
            Action::Save(who) => {
                let it = state.witness(who);
                (it.saved, it.unsaved_for) = (it.heard, 0);
            }
            Action::Restart(who) => {
                let it = state.witness(who);
                it.saved.age = LAG;
                (it.heard, it.unsaved_for) = (it.saved, 0);
            }
            Action::Ask(who) if self.gives_warrant(who, *state.witness(who)) => {
                state.witness(who).warrant_age = 0;
            }
            Action::AskEtcd if self.rule == Rule::EtcdWarrants => state.etcds_warrant_age = 0,
            _ => {}
        }
    }

    fn tick(&self, state: &mut State, serves: bool) {
        let older = |age: u8, max: u8| max.min(age + 1);
        if serves {
            state.write_age = state.write_age.map(|age| older(age, self.write_age_max()));
        }
        state.etcds_warrant_age = older(state.etcds_warrant_age, WARRANT);
        for it in state.recorders.iter_mut().chain([&mut state.third]) {
            (it.heard.age, it.saved.age) = (older(it.heard.age, LAG), older(it.saved.age, LAG));
            it.warrant_age = older(it.warrant_age, WARRANT);
            if self.rule == Rule::TimesUnsavedRecords && it.heard.has_write != it.saved.has_write {
                it.unsaved_for = older(it.unsaved_for, LAG);
            }
        }
    }
}

impl Model for Recording {
    type State = State;
    type Action = Action;

    fn init_states(&self) -> Vec<State> {
        let (third, recorders) = (SILENT, [SILENT; RECORDERS_MAX]);
        vec![State { write_age: None, third, recorders, etcds_warrant_age: WARRANT }]
    }

    fn actions(&self, _: &State, actions: &mut Vec<Action>) {
        actions.extend([Action::Tick, Action::Write, Action::AskEtcd]);
        for who in (0..self.recorders).map(Who::Recorder).chain([Who::Third]) {
            actions.extend(
                [Action::Round, Action::Save, Action::Restart, Action::Ask].map(|it| it(who)),
            );
        }
    }

    fn next_state(&self, state: &State, action: Action) -> Option<State> {
        let mut next = state.clone();
        self.apply(&mut next, action);
        next.recorders[..self.recorders].sort_unstable();
        (next != *state).then_some(next)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        vec![Property::always(SAFETY, Self::is_safe), Property::always(LIVENESS, Self::is_live)]
    }
}
