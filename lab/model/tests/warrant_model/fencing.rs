//! A pair that an operator overrules, and everybody who could give it a warrant.
//!
//! The pair acts as one. The other servers are its third replica and two outsiders. Any message may
//! be lost, so a partition needs no state. Time passes in ticks, which are the same for all.
//!
//! A search without time shows that nobody gives a warrant once `trust` has ended, and one
//! with time that its wait outlasts the earlier ones. A reboot on a sound disk is left out, since
//! it only takes from a server what lets it give warrants.

use arrayvec::ArrayVec;
use stateright::{Model, Property};

pub(crate) const SAFETY: &str = "an overruled pair has stopped when the new epoch begins";
pub(crate) const OVERRULES: &str = "a pair that needs warrants is overruled";
pub(crate) const SERVES: &str = "a pair renews its warrant without its third";

const WARRANT: u8 = 2;
/// A follower answers reads for so long after its leader has stopped.
const STALENESS: u8 = 1;
const STOPPED: u8 = WARRANT + STALENESS;

pub(crate) const THIRD: u8 = 0;
pub(crate) const FOURTH: u8 = 1;
pub(crate) const FIFTH: u8 = 2;
const SERVERS: std::ops::Range<u8> = 0..3;

/// The rule that ships, and rules that each lack one part of it.
#[derive(Clone, Copy, Debug, PartialEq)]
pub(crate) enum Rule {
    Shipped,
    /// A map without the epoch, just read from etcd, is a warrant after the upgrade too.
    EtcdWarrants,
    /// A warrant counts from its arrival.
    CountsFromTheAnswer,
    /// `trust` waits for the leader to stop, and not for its follower.
    ForgetsReads,
    /// `trust` hands the epoch only to the recorders of its own map.
    TellsOnlyRecorders,
    /// `trust` goes on once a server names the epoch from memory.
    AwaitsNoSave,
    /// A server keeps the epoch only as part of its map.
    KeepsOnlyTheMap,
    /// A recorder stays sure when it takes a map that lacks an epoch of its last one.
    StaysSureWhenSetBack,
    /// A recorder that has rebooted believes the map's file, or etcd.
    BelievesTheMapAfterAReboot,
    /// A recorder that has rebooted is sure once it has heard the shard's active members.
    PassesOverDrainedMembers,
    /// It is sure once it has heard any recorder that is, although the pair's servers are such.
    BelievesThePair,
    /// After its wait, `trust` does not ask whether each server still has the epoch.
    NeverChecks,
}

/// A change of the map. Each is made at most once, at any time.
#[derive(Clone, Copy, Debug, PartialEq)]
pub(crate) enum Edit {
    Add(u8),
    Drain(u8),
    /// The fifth server becomes the shard's recorder in place of the fourth.
    ChangeRecorder,
    /// The new format also chooses its recorders differently, if there is a choice.
    Upgrade,
    /// Asks that the third replica move to the fifth server.
    Move,
    /// Any that concerns neither the shard nor the servers.
    Other,
}

#[derive(Clone, Copy, Debug)]
pub(crate) struct Bounds {
    pub(crate) is_timed: bool,
    pub(crate) has_etcd: bool,
    /// At first, from three to five.
    pub(crate) servers: u8,
    pub(crate) edits: &'static [Edit],
    /// How often etcd, or the operator's file, goes back to any earlier map.
    pub(crate) restores: u8,
    /// How many servers reboot on an empty disk, or on the one that they had at first.
    pub(crate) bad_disks: u8,
    /// The fourth server stays on the release before.
    pub(crate) is_mixed: bool,
    /// Also judges a pair whose map asked for no warrant when `trust` began, and a `trust` whose
    /// map was restored to before a server was added.
    pub(crate) judges_any_pair: bool,
}

pub(crate) struct Fencing {
    pub(crate) rule: Rule,
    pub(crate) bounds: Bounds,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
struct Map {
    /// A bit for each server besides the pair.
    active: u8,
    recorder: u8,
    is_moving: bool,
    is_upgraded: bool,
    has_epoch: bool,
}

impl Map {
    fn is_active(self, server: u8) -> bool {
        self.active >> server & 1 == 1
    }

    fn has_four(self) -> bool {
        self.active.count_ones() >= 2
    }

    /// A fleet has more than the model's outsiders, so only one of them need be a recorder.
    fn is_recorder(self, server: u8) -> bool {
        let heir = FOURTH + FIFTH - self.recorder;
        let recorder = if self.is_active(self.recorder) { self.recorder } else { heir };
        server == recorder && self.is_active(server)
    }
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
struct Server {
    /// The version of its map, which it has saved.
    map: u8,
    /// It has the epoch only in memory.
    was_told: bool,
    keeps_epoch: bool,
    /// Since its machine booted, it has heard somebody who would know of a later epoch.
    is_sure: bool,
    /// It has read the map where that lives, since its machine booted.
    has_read_home: bool,
    /// Its replica counts as the pair's peer. A reboot ends that, since admission takes a leader.
    is_confirmed: bool,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
enum Trust {
    NotRun,
    /// By the map of this version. The bits are the servers that have yet to say that they know.
    Telling {
        map: u8,
        awaited: u8,
    },
    Waiting {
        map: u8,
        ticks: u8,
    },
    /// If one has forgotten, it begins again.
    Checking {
        map: u8,
        awaited: u8,
    },
    Done,
}

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub(crate) struct State {
    /// By version. An edit of a restored map overtakes the ones that were lost.
    maps: ArrayVec<Map, 5>,
    home: u8,
    servers: [Server; 3],
    pair_map: u8,
    /// The third replica, by the pair's log.
    peer: u8,
    warrant_age: u8,
    /// The age of a warrant that is on its way.
    answer: Option<u8>,
    trust: Trust,
    is_judged: bool,
    edits_made: u8,
    restores: u8,
    bad_disks: u8,
}

#[derive(Clone, Copy, Debug, PartialEq)]
pub(crate) enum Action {
    Tick,
    Edit(Edit),
    Restore {
        version: u8,
    },
    /// With a map file, a copy of any later version may be put on a machine.
    PairReads {
        version: u8,
    },
    Reads {
        server: u8,
        version: u8,
    },
    CommitMove,
    Ask,
    TakeWarrant,
    BeginTrust,
    Tell(u8),
    HearAck(u8),
    Check(u8),
    Restart(u8),
    LoseDisk(u8),
    BecomeSure(u8),
}

impl State {
    fn map(&self, version: u8) -> Map {
        self.maps[usize::from(version)]
    }

    fn server(&self, server: u8) -> Server {
        self.servers[usize::from(server)]
    }

    fn knows_epoch(&self, server: u8) -> bool {
        let it = self.server(server);
        it.was_told || it.keeps_epoch || self.map(it.map).has_epoch
    }

    fn publish(&mut self, map: Map) {
        self.home = self.maps.len() as u8;
        self.maps.push(map);
    }
}

impl Fencing {
    fn is_old_release(&self, server: u8) -> bool {
        self.bounds.is_mixed && server == FOURTH
    }

    fn needs_warrant(&self, map: Map) -> bool {
        map.has_four() && (map.is_upgraded || self.bounds.has_etcd)
    }

    fn pair_serves(&self, state: &State) -> bool {
        let map = state.map(state.pair_map);
        let has_warrant = match self.bounds.is_timed {
            true => state.warrant_age < STOPPED,
            false => self.can_get_warrant(state),
        };
        !map.has_epoch && (has_warrant || !self.needs_warrant(map))
    }

    fn can_get_warrant(&self, state: &State) -> bool {
        let asks_etcd = !state.map(state.pair_map).is_upgraded || self.rule == Rule::EtcdWarrants;
        self.bounds.has_etcd && asks_etcd && !state.map(state.home).has_epoch
            || SERVERS.clone().any(|server| self.gives_warrant(state, server))
    }

    fn gives_warrant(&self, state: &State, server: u8) -> bool {
        let (it, asker) = (state.server(server), state.map(state.pair_map));
        if state.knows_epoch(server) {
            return false;
        }
        if server == state.peer {
            return it.is_confirmed;
        }
        let believes_home = !asker.is_upgraded
            || self.is_old_release(server)
            || self.rule == Rule::BelievesTheMapAfterAReboot;
        let is_sure = it.is_sure || believes_home && (it.has_read_home || !self.bounds.has_etcd);
        let is_heard = !(asker.is_upgraded && self.is_old_release(server));
        is_sure && is_heard && asker.is_recorder(server) && state.map(it.map).is_recorder(server)
    }

    /// Before the upgrade, and on the release before, only a saved map keeps an epoch.
    fn keeps_handed_epoch(&self, server: u8, map: Map) -> bool {
        let is_in_records = self.rule != Rule::KeepsOnlyTheMap && !self.is_old_release(server);
        server == THIRD || map.is_upgraded && is_in_records
    }

    fn acknowledges(&self, state: &State, server: u8, map: Map) -> bool {
        let it = state.server(server);
        match self.keeps_handed_epoch(server, map) {
            true => it.keeps_epoch || it.was_told,
            false => state.map(it.map).has_epoch,
        }
    }

    /// The later maps that a process with this one can come by.
    fn later_maps(&self, state: &State, version: u8) -> impl Iterator<Item = u8> {
        let (home, has_etcd) = (state.home, self.bounds.has_etcd);
        (version..state.maps.len() as u8).filter(move |&it| it == home || !has_etcd)
    }

    fn server_actions(&self, state: &State, server: u8, actions: &mut Vec<Action>) {
        let it = state.server(server);
        match state.trust {
            Trust::Telling { map, awaited } if awaited >> server & 1 == 1 => {
                if self.acknowledges(state, server, state.map(map)) {
                    actions.push(Action::HearAck(server));
                } else if self.keeps_handed_epoch(server, state.map(map)) {
                    actions.push(Action::Tell(server));
                }
            }
            Trust::Checking { awaited, .. } if awaited >> server & 1 == 1 => {
                actions.push(Action::Check(server));
            }
            _ => {}
        }
        actions.extend(it.was_told.then_some(Action::Restart(server)));
        actions
            .extend((state.bad_disks < self.bounds.bad_disks).then_some(Action::LoseDisk(server)));
        if server == THIRD {
            return;
        }
        let can_read = |&it: &u8| !(self.is_old_release(server) && state.map(it).is_upgraded);
        let readable = self.later_maps(state, it.map).filter(can_read);
        actions.extend(readable.map(|version| Action::Reads { server, version }));
        if !it.is_sure && self.may_become_sure(state, server) {
            actions.push(Action::BecomeSure(server));
        }
    }

    /// It hears of nothing later from every active server, from all the shard's members, or from a
    /// sure recorder outside the shard. The pair always answers so.
    fn may_become_sure(&self, state: &State, server: u8) -> bool {
        let (map, other) = (state.map(state.server(server).map), FOURTH + FIFTH - server);
        let has_news = |it: u8| state.knows_epoch(it) && !map.has_epoch;
        let skips_third = self.rule == Rule::PassesOverDrainedMembers && !map.is_active(THIRD);
        !SERVERS.clone().any(|it| map.is_active(it) && has_news(it))
            || skips_third
            || self.rule == Rule::BelievesThePair
            || !has_news(THIRD)
            || map.is_upgraded
                && !self.is_old_release(other)
                && state.server(other).is_sure
                && !has_news(other)
    }

    fn edit(&self, state: &mut State, edit: Edit) -> Option<()> {
        let mut map = state.map(state.home);
        match edit {
            Edit::Add(server) if map.is_active(server) => return None,
            // To `trust`, that is a server which its map lacks.
            Edit::Add(_) if !matches!(state.trust, Trust::NotRun | Trust::Done) => return None,
            Edit::Add(server) => map.active |= 1 << server,
            Edit::Drain(server) => map.active &= !(1 << server),
            Edit::ChangeRecorder => map.recorder = FIFTH,
            Edit::Upgrade => (map.is_upgraded, map.recorder) = (true, FIFTH),
            Edit::Move => map.is_moving = true,
            Edit::Other => {}
        }
        state.edits_made |= 1 << self.bounds.edits.iter().position(|it| *it == edit)?;
        state.publish(map);
        Some(())
    }

    fn servers_to_tell(&self, map: Map) -> u8 {
        let is_told = |&server: &u8| match self.rule {
            _ if server == THIRD => true,
            Rule::TellsOnlyRecorders => map.is_recorder(server),
            _ => map.is_active(server),
        };
        SERVERS.filter(is_told).map(|server| 1 << server).sum()
    }

    fn after_wait(&self, state: &State, map: u8) -> Trust {
        match self.rule {
            Rule::NeverChecks => Trust::Done,
            _ => Trust::Checking { map, awaited: self.servers_to_tell(state.map(map)) },
        }
    }

    fn take_answer(&self, state: &State, server: u8) -> Trust {
        let others = |awaited: u8| awaited & !(1 << server);
        match state.trust {
            Trust::Telling { map, awaited } if others(awaited) != 0 => {
                Trust::Telling { map, awaited: others(awaited) }
            }
            Trust::Telling { map, .. } if self.bounds.is_timed => Trust::Waiting { map, ticks: 0 },
            Trust::Telling { map, .. } => self.after_wait(state, map),
            Trust::Checking { map, .. } if !self.acknowledges(state, server, state.map(map)) => {
                Trust::Telling { map, awaited: self.servers_to_tell(state.map(map)) }
            }
            Trust::Checking { map, awaited } if others(awaited) != 0 => {
                Trust::Checking { map, awaited: others(awaited) }
            }
            _ => Trust::Done,
        }
    }

    fn begin_trust(&self, state: &mut State) {
        let map = Map { has_epoch: true, is_moving: false, ..state.map(state.home) };
        state.publish(map);
        state.trust = Trust::Telling { map: state.home, awaited: self.servers_to_tell(map) };
        // Before its upgrade a pair rests on etcd, so that must not go back.
        let pair = state.map(state.pair_map);
        let is_guarded =
            self.needs_warrant(pair) && (pair.is_upgraded || self.bounds.restores == 0);
        let lists_all = state.maps[0].active | map.active;
        let lists_all = state.maps.iter().all(|it| it.active & !lists_all == 0);
        state.is_judged =
            is_guarded && self.needs_warrant(map) && lists_all || self.bounds.judges_any_pair;
    }

    fn tick(&self, state: &mut State) {
        state.warrant_age = STOPPED.min(state.warrant_age + 1);
        state.answer = state.answer.map(|age| match self.rule {
            Rule::CountsFromTheAnswer => age,
            _ => STOPPED.min(age + 1),
        });
        let wait = if self.rule == Rule::ForgetsReads { WARRANT } else { STOPPED };
        if let Trust::Waiting { map, ticks } = state.trust {
            state.trust = if ticks + 1 < wait {
                Trust::Waiting { map, ticks: ticks + 1 }
            } else {
                self.after_wait(state, map)
            };
        }
    }
}

impl Model for Fencing {
    type State = State;
    type Action = Action;

    fn init_states(&self) -> Vec<State> {
        let map = Map {
            active: (1 << (self.bounds.servers - 2)) - 1,
            recorder: FOURTH,
            is_moving: false,
            is_upgraded: !self.bounds.edits.contains(&Edit::Upgrade) && !self.bounds.is_mixed,
            has_epoch: false,
        };
        let server = |server: usize| Server {
            is_sure: map.is_active(server as u8),
            is_confirmed: server as u8 == THIRD,
            ..Server::default()
        };
        vec![State {
            maps: ArrayVec::from_iter([map]),
            home: 0,
            servers: std::array::from_fn(server),
            pair_map: 0,
            peer: THIRD,
            warrant_age: 0,
            answer: None,
            trust: Trust::NotRun,
            is_judged: false,
            edits_made: 0,
            restores: 0,
            bad_disks: 0,
        }]
    }

    fn actions(&self, state: &State, actions: &mut Vec<Action>) {
        let pair = state.map(state.pair_map);
        if pair.has_epoch || state.trust != Trust::NotRun && !state.is_judged {
            return;
        }
        let edits = self.bounds.edits.iter().enumerate();
        let edits = edits.filter(|(bit, _)| state.edits_made >> bit & 1 == 0);
        actions.extend(edits.map(|(_, &edit)| Action::Edit(edit)));
        if state.restores < self.bounds.restores {
            actions.extend((0..state.home).map(|version| Action::Restore { version }));
        }
        let later = self.later_maps(state, state.pair_map);
        actions.extend(later.map(|version| Action::PairReads { version }));
        if pair.is_moving && self.pair_serves(state) && state.server(FIFTH).is_confirmed {
            actions.push(Action::CommitMove);
        }
        if self.bounds.is_timed {
            actions.extend([Action::Tick, Action::TakeWarrant]);
            actions.extend(self.can_get_warrant(state).then_some(Action::Ask));
        }
        actions.extend((state.trust == Trust::NotRun).then_some(Action::BeginTrust));
        let is_known = |&server: &u8| state.maps.iter().any(|map| map.is_active(server));
        SERVERS.filter(is_known).for_each(|server| self.server_actions(state, server, actions));
    }

    fn next_state(&self, state: &State, action: Action) -> Option<State> {
        let mut next = state.clone();
        match action {
            Action::Tick => self.tick(&mut next),
            Action::Edit(edit) => self.edit(&mut next, edit)?,
            Action::Restore { version } => {
                (next.home, next.restores) = (version, state.restores + 1)
            }
            Action::PairReads { version } => next.pair_map = version,
            Action::Reads { server, version } => {
                let it = &mut next.servers[usize::from(server)];
                let joins = server == FIFTH && state.map(version).is_moving;
                it.is_confirmed |= joins && state.peer == THIRD;
                let is_set_back = state.map(it.map).has_epoch && !state.map(version).has_epoch;
                it.is_sure &= !is_set_back || self.rule == Rule::StaysSureWhenSetBack;
                (it.map, it.has_read_home) = (version, self.bounds.has_etcd);
            }
            Action::CommitMove => next.peer = FIFTH,
            Action::Ask => next.answer = Some(0),
            Action::TakeWarrant => next.warrant_age = next.answer.take()?.min(state.warrant_age),
            Action::BeginTrust => self.begin_trust(&mut next),
            Action::Tell(server) => {
                let it = &mut next.servers[usize::from(server)];
                let is_unsaved = self.rule == Rule::AwaitsNoSave && server != THIRD;
                (it.was_told, it.keeps_epoch) = (is_unsaved, !is_unsaved);
            }
            Action::HearAck(server) | Action::Check(server) => {
                next.trust = self.take_answer(state, server)
            }
            Action::Restart(server) => next.servers[usize::from(server)].was_told = false,
            Action::LoseDisk(server) => {
                next.servers[usize::from(server)] = Server::default();
                next.bad_disks += 1;
            }
            Action::BecomeSure(server) => next.servers[usize::from(server)].is_sure = true,
        }
        (next != *state).then_some(next)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        vec![
            Property::always(SAFETY, |model: &Self, state: &State| {
                !(state.trust == Trust::Done && state.is_judged && model.pair_serves(state))
            }),
            Property::sometimes(OVERRULES, |_, state: &State| {
                state.trust == Trust::Done && state.is_judged
            }),
            Property::sometimes(SERVES, |model: &Self, state: &State| {
                (FOURTH..=FIFTH).any(|it| it != state.peer && model.gives_warrant(state, it))
            }),
        ]
    }
}
