//! A model of its own for `replica::confirmation` and `replica::starts`, which need what the other
//! leaves out: an image of a stopped machine, a write that no mark shows yet, and leases.
//!
//! One replica stops, starts and is restored, in no time at all, while its two peers run. A log is
//! its length, since the search ends where two would differ otherwise. All that it assumes of
//! clocks is that a wait outlasts the leases before it.

use stateright::{Checker, Model, Property};

const STARTS: u8 = 3;
const NO_WRITE_IS_LOST: &str = "no two replicas go on without a saved write";

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum Rule {
    Shipped,
    AnyPeerVouches,
    PeerThatHeardTheEndVouches,
    OnlyPeerNamesNoStart,
    AcknowledgesUnconfirmed,
    MarksAreEnough,
    LeaseIsNotOutwaited,
    RestartEndsTheWait,
    LeaseNeedsNoListedStart,
    /// The last start that a peer heard need not have been confirmed, or vouched for by it.
    UnsureStartIsEnough,
    ThirdsLastStartIsNotNeeded,
    AnswersCountBeforeListing,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
struct Disk {
    length: u8,
    length_min: u8,
    /// The last that was past the leases, the last that a peer had heard, and the latest.
    starts: [u8; 3],
    only_peer: Option<usize>,
    outwaits_lease: bool,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
enum Heard {
    #[default]
    Nothing,
    Start(u8),
}

impl Heard {
    fn is_on(self, disk: &Disk) -> bool {
        disk.starts.iter().any(|&start| self == Self::Start(start))
    }
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
struct Peer {
    length: u8,
    heard: Heard,
    is_sure: bool,
    has_own_lease: bool,
    /// With the last start that the third had heard.
    lease_by_third: Option<Heard>,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
struct Life {
    is_listed: bool,
    is_confirmed: bool,
    /// The length of each peer that has answered since it was listed.
    answers: [Option<u8>; 2],
}

const ACTIVE: Life = Life { is_listed: true, is_confirmed: true, answers: [None; 2] };

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
struct State {
    life: Option<Life>,
    disk: Disk,
    image: Option<Disk>,
    peers: [Peer; 2],
    starts: u8,
    saved: u8,
    has_lost_write: bool,
    /// The disk names a peer that had heard that life, and neither has gone back since.
    names_witness: bool,
    has_restarted_peer: bool,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum Action {
    Stop,
    TakeImage,
    Restore,
    Start,
    /// This peer hears the replica, and its answer comes or is lost.
    Meet(usize, bool),
    SaveOnlyPeer(Option<usize>),
    WriteWith(usize),
    /// This peer hears the other, and need not get its log.
    HearThird(usize),
    /// It has its disk, and is confirmed by the other.
    RestartPeer(usize),
    LeasesEnd,
}

impl Rule {
    /// One write is enough to show each broken rule, in far fewer states.
    fn writes_max(self) -> u8 {
        if self == Self::Shipped { 3 } else { 1 }
    }

    fn vouches(self, State { disk, peers, .. }: &State, at: usize) -> bool {
        let Peer { heard, is_sure, has_own_lease, lease_by_third, .. } = peers[at];
        let is_listed = heard.is_on(disk) && (is_sure || self == Self::UnsureStartIsEnough);
        let would_know = |it: Heard| it.is_on(disk) || self == Self::ThirdsLastStartIsNotNeeded;
        let has_lease = has_own_lease || lease_by_third.is_some_and(would_know);
        match (self, disk.only_peer) {
            (Self::AnyPeerVouches, _) => true,
            (Self::PeerThatHeardTheEndVouches, _) => heard.is_on(disk),
            (Self::OnlyPeerNamesNoStart, Some(only)) => only == at,
            (_, Some(only)) => only == at && is_listed,
            (_, None) => has_lease && (is_listed || self == Self::LeaseNeedsNoListedStart),
        }
    }

    /// Returns whether the peer vouches.
    fn hear(self, state: &mut State, life: Life, at: usize) -> bool {
        let (own, vouches) = (Heard::Start(state.starts), self.vouches(state, at));
        let peer = &mut state.peers[at];
        if life.is_confirmed {
            (peer.heard, peer.is_sure, peer.has_own_lease) = (own, true, true);
        } else if life.is_listed {
            peer.is_sure = vouches || peer.is_sure && peer.heard == own;
            peer.heard = own;
        }
        life.is_listed && vouches
    }

    fn take_answer(self, state: &mut State, mut life: Life, (at, vouches): (usize, bool)) -> Life {
        let (peer, disk) = (state.peers[at], &mut state.disk);
        if life.is_listed || self == Self::AnswersCountBeforeListing {
            life.answers[at] = Some(peer.length);
        }
        if !life.is_listed && disk.only_peer.is_none_or(|only| only == at) {
            let heard = disk.starts.into_iter().find(|&it| peer.heard == Heard::Start(it));
            disk.starts = [disk.starts[0], heard.unwrap_or(disk.starts[2]), state.starts];
            life.is_listed = true;
        }
        if vouches && !life.is_confirmed {
            disk.outwaits_lease |= disk.only_peer.is_none() && self != Self::LeaseIsNotOutwaited;
            life.is_confirmed = true;
        }
        if let [Some(one), Some(other)] = life.answers {
            if !life.is_confirmed && self != Self::MarksAreEnough {
                disk.length_min = disk.length_min.max(one).max(other);
            }
            (life.is_confirmed, disk.outwaits_lease) = (true, false);
        }
        life
    }
}

impl Model for Rule {
    type State = State;
    type Action = Action;

    fn init_states(&self) -> Vec<State> {
        vec![State { life: Some(ACTIVE), ..State::default() }]
    }

    fn actions(&self, state: &State, actions: &mut Vec<Action>) {
        let (is_stopped, runs) = (state.life.is_none(), state.life.is_some());
        let may_start = state.starts < STARTS;
        if state.has_lost_write {
            return;
        }
        let is_confirmed = runs && state.life.is_some_and(|life| life.is_confirmed);
        let may_write = is_confirmed && !state.disk.outwaits_lease
            || runs && *self == Self::AcknowledgesUnconfirmed;
        let mut possible = vec![
            (Action::Stop, runs && may_start),
            (
                Action::TakeImage,
                is_stopped
                    && state.image.is_none()
                    && state.saved == 0
                    && state.starts + 1 < STARTS,
            ),
            (Action::Restore, is_stopped && state.image.is_some() && state.saved > 0),
            (Action::Start, is_stopped),
            (Action::SaveOnlyPeer(None), is_confirmed && may_start),
            (Action::LeasesEnd, true),
        ];
        for (at, peer) in state.peers.iter().enumerate() {
            let Disk { length, length_min, .. } = state.disk;
            let length = length.max(peer.length);
            let may_lead = may_write && length >= length_min;
            possible.extend([
                (Action::Meet(at, true), runs),
                (Action::Meet(at, false), runs),
                (Action::SaveOnlyPeer(Some(at)), is_confirmed && may_start),
                (Action::WriteWith(at), may_lead && length < self.writes_max()),
                (Action::HearThird(at), true),
                // The two peers are alike.
                (Action::RestartPeer(at), at == 0 && !state.has_restarted_peer),
            ]);
        }
        actions.extend(possible.into_iter().filter(|it| it.1).map(|it| it.0));
    }

    fn next_state(&self, state: &State, action: Action) -> Option<State> {
        let mut next = *state;
        match action {
            Action::Stop => next.life = None,
            Action::TakeImage => next.image = Some(state.disk),
            Action::Restore => (next.disk, next.names_witness) = (next.image.take()?, false),
            Action::Start => {
                (next.life, next.starts) = (Some(Life::default()), state.starts + 1);
                next.disk.outwaits_lease &= *self != Self::RestartEndsTheWait;
            }
            Action::Meet(at, is_answered) => {
                let vouches = self.hear(&mut next, state.life?, at);
                if is_answered {
                    next.life = Some(self.take_answer(&mut next, state.life?, (at, vouches)));
                }
            }
            Action::SaveOnlyPeer(peer) => {
                let has_heard = |at: usize| state.peers[at].heard == Heard::Start(state.starts);
                (next.disk.only_peer, next.names_witness) = (peer, peer.is_some_and(has_heard));
            }
            Action::WriteWith(at) => {
                let length = state.disk.length.max(state.peers[at].length);
                next.has_lost_write |= length < state.saved;
                self.hear(&mut next, state.life?, at);
                (next.peers[at].length, next.disk.length, next.saved) =
                    (length + 1, length + 1, length + 1);
            }
            Action::HearThird(at) => {
                let (peer, third) = (&mut next.peers[at], state.peers[1 - at]);
                peer.lease_by_third =
                    Some(if third.is_sure { third.heard } else { Heard::Nothing });
            }
            Action::RestartPeer(at) => {
                let length = state.peers[at].length;
                next.has_restarted_peer = true;
                (next.peers[at], next.names_witness) = (Peer { length, ..Peer::default() }, false);
            }
            Action::LeasesEnd => {
                for peer in &mut next.peers {
                    (peer.has_own_lease, peer.lease_by_third) = (false, None);
                }
                if state.life.is_some_and(|life| life.is_confirmed) {
                    next.disk.outwaits_lease = false;
                }
            }
        }
        if next.life.is_some_and(|life| life.is_confirmed) && !next.disk.outwaits_lease {
            next.disk.starts = [next.starts; 3];
            next.life = Some(ACTIVE);
        }
        // None of what follows can have any effect, and to drop it keeps the search small.
        next.image.take_if(|_| next.starts == STARTS);
        next.names_witness &= next.image.is_none();
        if !next.has_lost_write && next.peers.iter().all(|peer| peer.length == self.writes_max()) {
            return None;
        }
        Some(next)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        let keeps_witness = |_: &Self, it: &State| {
            let named = it.disk.only_peer.filter(|_| it.names_witness);
            named.is_none_or(|at| it.peers[at].heard.is_on(&it.disk))
        };
        vec![
            Property::always(NO_WRITE_IS_LOST, |_, it: &State| !it.has_lost_write),
            Property::always("no start pushes off what the named peer heard", keeps_witness),
            Property::sometimes("one peer confirms a start", |_, it: &State| {
                it.disk.outwaits_lease
            }),
        ]
    }
}

#[test]
fn the_image_of_a_stopped_replica_loses_no_write() {
    let checker = Rule::Shipped.checker().threads(4).spawn_bfs().join();
    println!("{} states", checker.unique_state_count());
    checker.assert_properties();
}

#[test]
fn each_part_of_the_rule_for_confirming_a_start_is_needed() {
    use Rule::*;
    let finish = || stateright::HasDiscoveries::AnyOf([NO_WRITE_IS_LOST].into());
    for rule in [
        AnyPeerVouches,
        PeerThatHeardTheEndVouches,
        OnlyPeerNamesNoStart,
        AcknowledgesUnconfirmed,
        MarksAreEnough,
        LeaseIsNotOutwaited,
        RestartEndsTheWait,
        LeaseNeedsNoListedStart,
        UnsureStartIsEnough,
        ThirdsLastStartIsNotNeeded,
        AnswersCountBeforeListing,
    ] {
        let found = rule
            .checker()
            .threads(4)
            .finish_when(finish())
            .spawn_bfs()
            .join()
            .discovery(NO_WRITE_IS_LOST);
        println!(
            "{rule:?}: {:?}",
            found.unwrap_or_else(|| panic!("{rule:?} passed")).into_actions()
        );
    }
}
