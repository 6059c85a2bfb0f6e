//! A shard's recorders, and whether its recovery election may go on with disks of any age.

use stateright::{Model, Property};

pub(crate) const SAFETY: &str = "no recovery goes on without a recorded write";
pub(crate) const LIVENESS: &str = "sound disks recover while some recorder has lost nothing";

const WRITES_MAX: u8 = 2;

/// The rule that ships, and rules that each lack one part of it.
#[derive(Clone, Copy, Debug, PartialEq)]
pub(crate) enum Rule {
    Shipped,
    /// One recorder's answer will do.
    PassesOverRecorders,
    /// The lack of a record says that nothing was written.
    EmptyFoldersVouch,
    /// An empty folder counts as a loss only if the map at its start is founded.
    OnlyTheMapShowsALoss,
    /// A restart forgets that the folder was empty.
    LossIsNotSaved,
    /// A record is void once the map has a later roster.
    MapVoidsRecords,
    /// The empty folders of a new cluster count as losses too.
    FoundingTellsNobody,
}

pub(crate) struct Recorders {
    pub(crate) rule: Rule,
    pub(crate) count: usize,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
struct Recorder {
    /// How many writes it has seen, and whether the shard had moved by then.
    record: Option<(u8, bool)>,
    notes_loss: bool,
    /// These two are known only to the model, and outlast the disk.
    most_recorded: u8,
    has_lost_a_disk: bool,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
pub(crate) struct State {
    is_founded: bool,
    writes: u8,
    has_moved: bool,
    recorders: Vec<Recorder>,
}

#[derive(Clone, Copy, Debug, PartialEq)]
pub(crate) enum Action {
    Found,
    Write,
    Move,
    Record(usize),
    Restart(usize),
    EmptyDisk { recorder: usize, is_map_founded: bool },
}

impl Recorders {
    /// Whether disks from before any move, with so many writes, hold their election. `absent` has a
    /// bit for each recorder that does not answer.
    fn recovers(&self, state: &State, writes: u8, absent: u8) -> bool {
        let heard = (0..self.count).filter(|it| absent >> it & 1 == 0);
        let mut heard = heard.map(|it| state.recorders[it]);
        let objects = |(recorded, had_moved): (u8, bool)| {
            let is_void = self.rule == Rule::MapVoidsRecords && had_moved != state.has_moved;
            recorded > writes && !is_void
        };
        (absent == 0 || self.rule == Rule::PassesOverRecorders)
            && heard.clone().any(|it| it.record.is_some() || !it.notes_loss)
            && !heard.any(|it| it.record.is_some_and(objects))
    }

    /// A write is guarded while any recorder has it, and for good once all have had it.
    fn is_safe(&self, state: &State) -> bool {
        let kept = state.recorders.iter().filter_map(|it| Some(it.record?.0)).max();
        let guarded = state.recorders.iter().map(|it| it.most_recorded).min().max(kept);
        (0..guarded.unwrap_or(0))
            .all(|writes| (0..1 << self.count).all(|absent| !self.recovers(state, writes, absent)))
    }

    fn is_live(&self, state: &State) -> bool {
        !state.is_founded
            || state.recorders.iter().all(|it| it.has_lost_a_disk && it.record.is_none())
            || self.recovers(state, state.writes, 0)
    }
}

impl Model for Recorders {
    type State = State;
    type Action = Action;

    fn init_states(&self) -> Vec<State> {
        let empty = Recorder { notes_loss: true, ..Recorder::default() };
        vec![State { recorders: vec![empty; self.count], ..State::default() }]
    }

    fn actions(&self, state: &State, actions: &mut Vec<Action>) {
        if !state.is_founded {
            return actions.push(Action::Found);
        }
        actions.extend([Action::Write, Action::Move]);
        for recorder in 0..self.count {
            actions.extend([Action::Record(recorder), Action::Restart(recorder)]);
            actions.extend(
                [false, true].map(|is_map_founded| Action::EmptyDisk { recorder, is_map_founded }),
            );
        }
    }

    fn next_state(&self, state: &State, action: Action) -> Option<State> {
        let mut next = state.clone();
        match action {
            Action::Found => {
                next.is_founded = true;
                let notes_loss = self.rule == Rule::FoundingTellsNobody;
                next.recorders.iter_mut().for_each(|it| it.notes_loss = notes_loss);
            }
            Action::Write => next.writes = WRITES_MAX.min(state.writes + 1),
            Action::Move => next.has_moved = true,
            Action::Record(recorder) => {
                let it = &mut next.recorders[recorder];
                (it.record, it.most_recorded) =
                    (Some((state.writes, state.has_moved)), state.writes);
            }
            Action::Restart(it) => {
                next.recorders[it].notes_loss &= self.rule != Rule::LossIsNotSaved
            }
            Action::EmptyDisk { recorder, is_map_founded } => {
                let it = &mut next.recorders[recorder];
                (it.record, it.has_lost_a_disk) = (None, true);
                it.notes_loss = match self.rule {
                    Rule::EmptyFoldersVouch => false,
                    Rule::OnlyTheMapShowsALoss => is_map_founded,
                    _ => true,
                };
            }
        }
        (next != *state).then_some(next)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        vec![Property::always(SAFETY, Self::is_safe), Property::always(LIVENESS, Self::is_live)]
    }
}
