//! Whether a recovery election that does without some recorders still hears of every write which
//! a warrant has covered, while the recorders and their quorum change.
//!
//! A recorder may lose its disk. One that comes back with an old disk is the accepted risk.

use stateright::{Model, Property};

pub(crate) const SAFETY: &str = "some recorder that answers has every warranted write";
const GAIN: &str = "a recovery does without a recorder";

const SERVERS: usize = 4;
const WRITES_MAX: u8 = 2;
/// A shard's recorders, with a bit for each server, and how many of them make a warrant.
const PANELS: [(u8, u32); 4] = [
    (0b0111, 2),
    // A recorder was drained, or given up.
    (0b1110, 2),
    // The shard has moved off a recorder.
    (0b1111, 2),
    // There are under 20 servers, or some run the last release.
    (0b0111, 1),
];

/// The rule that ships, and rules that each lack one part of it.
#[derive(Clone, Copy, Debug, PartialEq)]
pub(crate) enum Rule {
    Shipped,
    /// A record counts, whenever it was made.
    CountsAnyRecord,
    /// A recorder counts although it has no record.
    CountsAnyAnswer,
    /// One recorder more may be absent.
    PassesOverAQuorum,
    /// A record that was made for the same recorders counts, although their quorum was another.
    PanelLacksItsQuorum,
    /// A record counts again when its panel comes back.
    KeepsEarlierPanels,

    // The shipped rule, beyond what it promises.
    /// A panel comes back before a recorder has heard that it had changed.
    RecorderMissesTwoPanels,
    /// The pair takes its warrants by a map that has been replaced.
    PairKeepsItsMap,
}

pub(crate) struct Quorum {
    pub(crate) rule: Rule,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
struct Recorder {
    /// The panel in its copy of the map.
    panel: usize,
    /// How many writes it has seen.
    record: Option<u8>,
    /// The panel for which it made that record.
    made_for: Option<usize>,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
pub(crate) struct State {
    panel: usize,
    pairs_panel: usize,
    writes: u8,
    /// The writes that a quorum had recorded when it gave a warrant.
    warranted: u8,
    recorders: [Recorder; SERVERS],
}

#[derive(Clone, Copy, Debug, PartialEq)]
pub(crate) enum Action {
    Write,
    Warrant,
    ChangeMap(usize),
    Tell(usize),
    Record(usize),
    EmptyDisk(usize),
}

fn servers(bits: u8) -> impl Iterator<Item = usize> + Clone {
    (0..SERVERS).filter(move |it| bits >> it & 1 == 1)
}

impl Quorum {
    /// Whether the election goes on, although only the recorders in `heard` have answered.
    fn recovers(&self, state: &State, heard: u8) -> bool {
        let (all, quorum) = PANELS[state.panel];
        let counts = |it: &Recorder| match self.rule {
            Rule::CountsAnyAnswer => true,
            Rule::CountsAnyRecord => it.record.is_some(),
            Rule::PanelLacksItsQuorum => it.made_for.is_some_and(|panel| PANELS[panel].0 == all),
            _ => it.made_for == Some(state.panel),
        };
        let counted = servers(heard & all).filter(|&it| counts(&state.recorders[it])).count();
        let lacking = all.count_ones() - counted as u32;
        quorum > 1 && lacking < quorum + u32::from(self.rule == Rule::PassesOverAQuorum)
    }

    fn is_safe(&self, state: &State) -> bool {
        let knows = |it: usize| state.recorders[it].record.unwrap_or(0) >= state.warranted;
        let asked = |heard: u8| servers(heard & PANELS[state.panel].0);
        (0..1 << SERVERS).all(|heard| !self.recovers(state, heard) || asked(heard).any(knows))
    }
}

impl Model for Quorum {
    type State = State;
    type Action = Action;

    fn init_states(&self) -> Vec<State> {
        vec![State::default()]
    }

    fn actions(&self, state: &State, actions: &mut Vec<Action>) {
        let (all, quorum) = PANELS[state.pairs_panel];
        let current = servers(all).filter(|&it| state.recorders[it].record == Some(state.writes));
        actions.extend((current.count() as u32 >= quorum).then_some(Action::Warrant));
        actions.extend((state.writes < WRITES_MAX).then_some(Action::Write));
        for panel in 0..PANELS.len() {
            let is_left = state.recorders.iter().all(|it| it.panel != panel);
            if is_left || self.rule == Rule::RecorderMissesTwoPanels {
                actions.push(Action::ChangeMap(panel));
            }
        }
        for (server, recorder) in state.recorders.iter().enumerate() {
            actions.extend([Action::Tell(server), Action::EmptyDisk(server)]);
            let is_on_duty = servers(PANELS[recorder.panel].0).any(|it| it == server);
            actions.extend(is_on_duty.then_some(Action::Record(server)));
        }
    }

    fn next_state(&self, state: &State, action: Action) -> Option<State> {
        let mut next = state.clone();
        match action {
            Action::Write => next.writes += 1,
            Action::Warrant => next.warranted = state.writes,
            Action::ChangeMap(panel) if self.rule == Rule::PairKeepsItsMap => next.panel = panel,
            Action::ChangeMap(panel) => (next.panel, next.pairs_panel) = (panel, panel),
            Action::Tell(server) => {
                let it = &mut next.recorders[server];
                it.panel = state.panel;
                it.made_for.take_if(|&mut panel| match self.rule {
                    Rule::KeepsEarlierPanels => false,
                    Rule::PanelLacksItsQuorum => PANELS[panel].0 != PANELS[state.panel].0,
                    _ => panel != state.panel,
                });
            }
            Action::Record(server) => {
                let it = &mut next.recorders[server];
                (it.record, it.made_for) = (Some(state.writes), Some(it.panel));
            }
            Action::EmptyDisk(server) => {
                next.recorders[server] = Recorder { panel: state.panel, ..Recorder::default() };
            }
        }
        (next != *state).then_some(next)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        vec![
            Property::always(SAFETY, Self::is_safe),
            Property::sometimes(GAIN, |model: &Self, state: &State| {
                state.warranted > 0 && model.recovers(state, 0b0011)
            }),
        ]
    }
}
