//! A model of its own for `replica::confirmation`, which needs what the other leaves out: an image
//! of a stopped machine, marks that lag behind the log, and contact that is recent.
//!
//! One replica stops, starts and is restored, while its two peers run. A log is only its length.
//! Contact stays recent until a restore, which is the rule's one assumption about time.

use stateright::{Checker, Model, Property};

const STARTS: u8 = 3;
const WRITES: u8 = 3;
const NO_WRITE_IS_LOST: &str = "no two replicas go on without a saved write";

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum Rule {
    Shipped,
    AnyPeerVouches,
    PeerThatHeardTheEndVouches,
    OnlyPeerNamesNoStart,
    AcknowledgesUnconfirmed,
    MarksAreEnough,
    /// A peer vouches once it has heard the third, before the two have the same log.
    HearingTheThirdIsEnough,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
struct Disk {
    length: u8,
    length_min: u8,
    last_start: u8,
    /// The one peer that a life heard, and that life's start.
    only_peer: Option<(usize, u8)>,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
struct Peer {
    length: u8,
    /// How much it knows the restarting replica to have flushed.
    mark: u8,
    last_start_heard: u8,
    has_recent_contact: bool,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
enum Life {
    Stopped,
    /// With the length of each peer that has answered.
    Unconfirmed([Option<u8>; 2]),
    #[default]
    Confirmed,
    /// A mark has shown its disk to be old. The other model has what follows.
    Suspect,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
struct State {
    life: Life,
    disk: Disk,
    image: Option<Disk>,
    peers: [Peer; 2],
    starts: u8,
    saved: u8,
    has_lost_write: bool,
    was_vouched_for: bool,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum Action {
    Stop,
    TakeImage,
    Restore,
    Start,
    Meet(usize),
    SaveOnlyPeer(Option<usize>),
    WriteWith(usize),
    /// This peer hears the other, and one of the two leads.
    HearThird(usize),
}

impl Rule {
    fn vouches(self, State { disk, peers, .. }: &State, at: usize) -> bool {
        let Peer { last_start_heard, has_recent_contact, .. } = peers[at];
        match (self, disk.only_peer) {
            (Self::AnyPeerVouches, _) => true,
            (Self::PeerThatHeardTheEndVouches, _) => last_start_heard == disk.last_start,
            (_, Some((only, _))) if only != at => false,
            (Self::OnlyPeerNamesNoStart, Some(_)) => true,
            (_, only) => only == Some((at, last_start_heard)) || has_recent_contact,
        }
    }

    fn meet(self, state: &mut State, at: usize) {
        let vouches = self.vouches(state, at);
        let peer = &mut state.peers[at];
        peer.last_start_heard = state.starts;
        match state.life {
            _ if peer.mark > state.disk.length => state.life = Life::Suspect,
            Life::Unconfirmed(_) if vouches => {
                (state.life, state.was_vouched_for) = (Life::Confirmed, true)
            }
            Life::Unconfirmed(mut answers) => {
                answers[at] = Some(peer.length);
                state.life = Life::Unconfirmed(answers);
                if let [Some(one), Some(other)] = answers {
                    state.life = Life::Confirmed;
                    if self != Self::MarksAreEnough {
                        state.disk.length_min = state.disk.length_min.max(one).max(other);
                    }
                }
            }
            _ => peer.has_recent_contact = true,
        }
    }
}

impl Model for Rule {
    type State = State;
    type Action = Action;

    fn init_states(&self) -> Vec<State> {
        vec![State::default()]
    }

    fn actions(&self, state: &State, actions: &mut Vec<Action>) {
        let (is_stopped, is_confirmed) =
            (state.life == Life::Stopped, state.life == Life::Confirmed);
        let runs = !is_stopped && state.life != Life::Suspect;
        let may_write = is_confirmed || runs && *self == Self::AcknowledgesUnconfirmed;
        let mut possible = vec![
            (Action::Stop, runs),
            (Action::TakeImage, is_stopped),
            (Action::Restore, is_stopped && state.image.is_some()),
            (Action::Start, is_stopped && state.starts < STARTS),
            (Action::SaveOnlyPeer(None), is_confirmed),
        ];
        for (at, peer) in state.peers.iter().enumerate() {
            let Disk { length, length_min, .. } = state.disk;
            let supports = peer.mark <= length && length.max(peer.length) >= length_min;
            possible.extend([
                (Action::Meet(at), runs),
                (Action::SaveOnlyPeer(Some(at)), is_confirmed),
                (Action::WriteWith(at), may_write && supports && state.saved < WRITES),
                (Action::HearThird(at), true),
            ]);
        }
        actions.extend(possible.into_iter().filter(|it| it.1).map(|it| it.0));
    }

    fn next_state(&self, state: &State, action: Action) -> Option<State> {
        let mut next = *state;
        match action {
            Action::Stop => (next.life, next.disk.last_start) = (Life::Stopped, state.starts),
            Action::TakeImage => next.image = Some(state.disk),
            Action::Restore => {
                next.disk = state.image?;
                next.peers.iter_mut().for_each(|peer| peer.has_recent_contact = false);
            }
            Action::Start => {
                (next.life, next.starts) = (Life::Unconfirmed([None; 2]), state.starts + 1)
            }
            Action::Meet(at) => self.meet(&mut next, at),
            Action::SaveOnlyPeer(peer) => next.disk.only_peer = peer.map(|at| (at, state.starts)),
            Action::WriteWith(at) => {
                let length = state.disk.length.max(state.peers[at].length);
                next.has_lost_write |= length < state.saved;
                // A mark of this write would come only with the next.
                next.peers[at] = Peer { length: length + 1, mark: length, ..state.peers[at] };
                (next.disk.length, next.saved) = (length + 1, state.saved + 1);
            }
            Action::HearThird(at) => {
                let (peer, third) = (&mut next.peers[at], state.peers[1 - at]);
                (peer.mark, peer.has_recent_contact) = (peer.mark.max(third.mark), true);
                if *self != Self::HearingTheThirdIsEnough {
                    let length = peer.length.max(third.length);
                    next.peers.iter_mut().for_each(|peer| peer.length = length);
                }
            }
        }
        Some(next)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        vec![
            Property::always(NO_WRITE_IS_LOST, |_, it: &State| !it.has_lost_write),
            Property::sometimes("one peer confirms a start", |_, it: &State| it.was_vouched_for),
        ]
    }
}

#[test]
fn the_image_of_a_stopped_replica_loses_no_write() {
    Rule::Shipped.checker().spawn_bfs().join().assert_properties();
}

#[test]
fn each_part_of_the_rule_for_confirming_a_start_is_needed() {
    use Rule::*;
    let rules = [AnyPeerVouches, PeerThatHeardTheEndVouches, OnlyPeerNamesNoStart];
    for rule in
        rules.into_iter().chain([AcknowledgesUnconfirmed, MarksAreEnough, HearingTheThirdIsEnough])
    {
        let found = rule.checker().spawn_bfs().join().discovery(NO_WRITE_IS_LOST);
        println!(
            "{rule:?}: {:?}",
            found.unwrap_or_else(|| panic!("{rule:?} passed")).into_actions()
        );
    }
}
