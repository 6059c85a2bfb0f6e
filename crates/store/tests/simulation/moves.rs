//! Ranks move from server to server while everything else goes wrong.
//!
//! The map here is as unhelpful as it may be. Servers hear of it late, never, or go back to an old
//! one when they start; moves are called off at any moment; and replaced servers stay around with
//! their disks and their old maps.

use std::collections::BTreeMap;
use std::time::Duration;

use oncue_store::{Member, Move, Problem, Roster, Status};
use rand::prelude::*;

use crate::disk::Disk;
use crate::server::{Map, Server};
use crate::steward::Steward;
use crate::world::World;

/// Beyond this many, a replaced server is gone for good.
const RUNNING_MAX: usize = 6;

/// What may happen next.
#[derive(Clone, Copy, Debug, PartialEq)]
pub(crate) enum Event {
    CrashAll,
    Crash,
    HarmDisk,
    Pause,
    HangDisk,
    Sever,
    Isolate,
    HarmPackets,
    Reconnect,
    CallOff,
    TellOne,
    TellAll,
    /// Begins a move, or records how the last has ended.
    Move,
    StartAll,
}

impl Event {
    fn draw(random: &mut StdRng) -> Self {
        match random.random_range(0..40) {
            0 => Self::CrashAll,
            1 | 2 => Self::Crash,
            3..=5 => Self::HarmDisk,
            6 => Self::Pause,
            7 => Self::HangDisk,
            8..=10 => Self::Sever,
            11 => Self::Isolate,
            12 => Self::HarmPackets,
            13..=16 => Self::Reconnect,
            17 => Self::CallOff,
            18..=20 => Self::TellOne,
            21..=24 => Self::TellAll,
            25..=33 => Self::Move,
            _ => Self::StartAll,
        }
    }
}

pub(crate) struct Mover {
    /// Every version of the map.
    maps: Vec<Map>,
    /// The server whose disk was harmed, until it has caught up or is ruled out. A newcomer's is
    /// not one.
    pub(crate) bad_disk: Option<usize>,
    backups: BTreeMap<usize, Vec<Disk>>,
    pub(crate) made: u64,
    pub(crate) called_off: u64,
}

impl Mover {
    pub(crate) fn new(world: &World) -> Self {
        let (maps, backups) = (vec![world.servers[0].map], BTreeMap::new());
        Self { maps, bad_disk: None, backups, made: 0, called_off: 0 }
    }

    pub(crate) fn map(&self) -> Map {
        *self.maps.last().unwrap()
    }

    /// Returns the newcomer.
    pub(crate) fn begin(&mut self, world: &mut World, rank: usize) -> usize {
        let (roster, index) = (self.map().0, world.servers.len());
        let to = Member { server: index as u32, since: roster.version + 1 };
        self.maps.push((roster, Some(Move { rank, to, is_called_off: false })));
        let Server { epoch, quota_bytes, .. } = world.servers[0];
        world.servers.push(Server { epoch, quota_bytes, ..Server::newcomer(rank, self.map()) });
        world.start(index);
        index
    }

    pub(crate) fn call_off(&mut self) {
        let (roster, wish) = self.map();
        self.maps.push((roster, wish.map(|wish| Move { is_called_off: true, ..wish })));
    }

    /// Copies the roster of a server into the map, if that settles the move.
    pub(crate) fn record(&mut self, world: &mut World, index: usize) {
        let (known, wish) = self.map();
        let Some(Status { roster, .. }) = world.status(index) else { return };
        if roster.version == known.version {
            assert_eq!(roster, known, "two rosters have one version");
        } else if roster.version > known.version {
            let is_made = roster.members.contains(&wish.expect("nobody asked for it").to);
            *(if is_made { &mut self.made } else { &mut self.called_off }) += 1;
            self.maps.push((roster, None));
            world.roster = roster;
        }
    }

    pub(crate) fn tell_all(&self, world: &mut World) {
        world.servers.iter_mut().for_each(|server| server.take_map(self.map()));
    }

    pub(crate) fn running(&self, world: &mut World) -> Vec<usize> {
        let (roster, count) = (self.map().0, world.servers.len());
        let is_kept = |&index: &usize| {
            index + RUNNING_MAX >= count + 2 || !roster.rules_out(world.servers[index].member)
        };
        let (kept, gone): (Vec<_>, Vec<_>) = (0..count).partition(is_kept);
        gone.into_iter().for_each(|index| world.crash(index));
        kept
    }

    pub(crate) fn strike(&mut self, world: &mut World) {
        self.strike_with(world, Event::draw);
    }

    pub(crate) fn strike_with(&mut self, world: &mut World, draw: impl Fn(&mut StdRng) -> Event) {
        let (roster, wish) = self.map();
        self.bad_disk.take_if(|&mut index| {
            let is_mended = world.status(index).is_some_and(|status| status.ready)
                || roster.rules_out(world.servers[index].member);
            is_mended && world.servers.iter().all(|it| it.written_off.is_none())
        });
        let (running, now) = (self.running(world), world.now);
        let random = &mut world.random;
        let [index, other] = [(); 2].map(|()| *running.choose(random).unwrap());
        let span = Duration::from_millis(*[20, 100, 400, 1_500].choose(random).unwrap());
        self.backups.entry(index).or_default().push(world.servers[index].disk.clone());
        match draw(random) {
            Event::CrashAll => running.iter().for_each(|&index| world.crash(index)),
            Event::Crash => world.crash(index),
            Event::HarmDisk if self.bad_disk.is_none_or(|bad| bad == index) => {
                self.harm_disk(world, index)
            }
            Event::Pause => world.servers[index].paused_until = now + span,
            Event::HangDisk => world.servers[index].disk_hangs_until = now + span,
            Event::Sever => drop(world.network.severed.insert((index, other))),
            Event::Isolate => running.iter().for_each(|&other| {
                world.network.severed.extend([(index, other), (other, index)]);
            }),
            Event::HarmPackets => {
                world.network.harm = *[0.0, 0.001, 0.02, 0.15].choose(random).unwrap()
            }
            Event::Reconnect => world.network.severed.clear(),
            Event::CallOff => self.call_off(),
            Event::TellOne => world.servers[index].take_map(self.map()),
            Event::TellAll => self.tell_all(world),
            Event::Move if wish.is_some() => self.record(world, index),
            Event::Move => drop(self.begin(world, index % 3)),
            Event::StartAll | Event::HarmDisk => {
                running.iter().for_each(|&index| world.start(index))
            }
        }
    }

    fn harm_disk(&mut self, world: &mut World, index: usize) {
        world.crash(index);
        let (server, random) = (&mut world.servers[index], &mut world.random);
        match random.random_range(0..4) {
            0 => server.disk = Disk::default(),
            1 => server.disk.corrupt(random),
            _ => server.disk = self.backups[&index].choose(random).unwrap().clone(),
        }
        server.has_proof = false;
        server.map = *self.maps.choose(random).unwrap();
        self.bad_disk = Some(index);
        world.start(index);
    }

    pub(crate) fn heal(&self, world: &mut World) {
        (world.network.severed, world.network.harm) = Default::default();
        self.running(world).into_iter().for_each(|index| world.start(index));
        self.tell_all(world);
    }

    /// Ends the faults, and demands that the last move is settled.
    pub(crate) fn finish(&mut self, world: &mut World) {
        self.heal(world);
        world.run_ms(3_000);
        if let Some(index) = best_if_stopped(world) {
            self.force(world, index);
        }
        self.await_settled(world);
    }

    pub(crate) fn force(&mut self, world: &mut World, index: usize) {
        self.record(world, index);
        self.tell_all(world);
        world.force(index);
        self.maps.push(world.servers[index].map);
    }

    /// Also stops every server that is not a member.
    pub(crate) fn await_settled(&mut self, world: &mut World) {
        if let Some(wish) = self.map().1 {
            let knows = |world: &World, index| {
                world.status(index).is_some_and(|status| status.roster.version == wish.to.since)
            };
            let witness = |world: &World| (0..world.servers.len()).find(|&it| knows(world, it));
            world.run_until("the move is settled", |world| witness(world).is_some());
            self.record(world, witness(world).unwrap());
        }
        self.tell_all(world);
        for index in 0..world.servers.len() {
            if world.roster.rules_out(world.servers[index].member) {
                let problem = world.status(index).map(|status| status.problem);
                assert!(problem.is_none_or(|problem| problem == Some(Problem::RuledOut)));
                world.crash(index);
            }
        }
    }
}

/// A newcomer cannot tell that its disk was always empty, so one lost disk beside it stops the
/// shard. The operator then trusts the most advanced log, and the checks that follow demand that
/// this loses nothing.
fn best_if_stopped(world: &World) -> Option<usize> {
    let stopped = |index| {
        let status = world.status(index)?;
        matches!(status.problem, Some(Problem::DisksLost(_))).then_some((
            status.last_term,
            status.last_index,
            index,
        ))
    };
    let stopped: Vec<_> = (0..world.servers.len()).filter_map(stopped).collect();
    stopped.iter().max().filter(|_| stopped.len() == 3).map(|&(.., index)| index)
}

/// Moves made, moves called off, and writes saved.
pub(crate) fn run(seed: u64) -> [u64; 3] {
    run_with_proofs(seed, 0.0)
}

pub(crate) fn run_with_proofs(seed: u64, proof_odds: f64) -> [u64; 3] {
    run_beside(Vec::new(), seed, proof_odds)
}

pub(crate) fn run_beside(stewards: Vec<Steward>, seed: u64, proof_odds: f64) -> [u64; 3] {
    let mut world = World::new(seed, 3);
    (world.stewards, world.proof_odds) = (stewards, proof_odds);
    let mut mover = Mover::new(&world);
    let gap_ms_max = [10, 40, 150][seed as usize % 3];
    while world.now.as_secs() < 12 {
        mover.strike(&mut world);
        let gap_ms = world.random.random_range(0..gap_ms_max);
        world.run_ms(gap_ms);
    }
    let counts = [mover.made, mover.called_off, world.saved_since(0) as u64];
    mover.finish(&mut world);
    world.check();
    counts
}

/// In this run, a heartbeat of a leader that has lost its disk arrives just before the operator.
#[test]
fn a_late_heartbeat_does_not_turn_the_operator_away() {
    run(1040);
}

pub(crate) fn started(seed: u64, rank: usize) -> (World, Mover, usize) {
    let mut world = World::new(seed, 3);
    let mut mover = Mover::new(&world);
    let newcomer = mover.begin(&mut world, rank);
    (world, mover, newcomer)
}

#[test]
fn every_rank_moves_in_turn_and_no_write_is_lost() {
    let mut world = World::new(1, 3);
    let mut mover = Mover::new(&world);
    for rank in [0, 1, 2, 0] {
        world.run_ms(2_000);
        mover.begin(&mut world, rank);
        mover.tell_all(&mut world);
        mover.await_settled(&mut world);
        assert!(world.settle() < Duration::from_secs(1));
    }
    assert_eq!(world.roster.members.map(|member| member.server), [6, 4, 5]);
    world.check();
}

#[test]
fn a_dead_replica_is_replaced_and_is_harmless_when_it_returns_with_its_old_map() {
    let (mut world, mut mover, _) = started(1, 0);
    world.crash(0);
    let old_map = world.servers[0].map;
    mover.tell_all(&mut world);
    mover.await_settled(&mut world);
    world.servers[0].map = old_map;
    world.start(0);
    world.run_ms(200);
    assert_eq!(world.status(0).unwrap().problem, Some(Problem::RuledOut));
    world.crash(0);
    world.check();
}

#[test]
fn a_move_waits_for_its_newcomer_and_can_be_called_off() {
    let (mut world, mut mover, newcomer) = started(1, 1);
    world.crash(newcomer);
    mover.tell_all(&mut world);
    world.run_ms(1_000);
    assert_eq!(world.status(0).unwrap().roster.version, 0);
    mover.call_off();
    mover.tell_all(&mut world);
    mover.await_settled(&mut world);
    assert_eq!(world.roster, Roster { version: 1, ..Roster::founding(0..3) });
    world.check();
}

/// At first the move is in the leader's log and cannot be committed. Later the newcomer is not yet
/// trusted. It is paused meanwhile, or the shard would go on by itself.
#[test]
fn trusting_the_longest_log_gets_past_a_stayer_that_dies_at_any_moment_of_a_move() {
    let mut stops = 0;
    for delay_ms in (0..150).step_by(3) {
        let (mut world, mut mover, newcomer) = started(delay_ms, 1);
        mover.tell_all(&mut world);
        world.run_ms(delay_ms);
        world.crash(2);
        world.servers[newcomer].paused_until = world.now + Duration::from_millis(1_500);
        world.run_ms(1_500);
        let statuses = [0, 1, newcomer].map(|index| (world.status(index).unwrap(), index));
        if statuses.iter().all(|(status, _)| !status.ready) {
            let members = statuses.iter().filter(|(status, index)| {
                status.roster.members.contains(&world.servers[*index].member)
            });
            let (.., best) =
                members.map(|(it, at)| (it.last_term, it.last_index, *at)).max().unwrap();
            mover.force(&mut world, best);
            stops += 1;
        }
        world.await_write();
        world.start(2);
        mover.await_settled(&mut world);
        world.check();
    }
    assert!((1..50).contains(&stops), "{stops}");
}

/// Runs a move up to `moment`, and then for `delay_ms` more. There a stayer dies for good.
fn lose_stayer(
    (leaver, dead): (usize, usize),
    delay_ms: u64,
    moment: impl Fn(&World, usize) -> bool,
) {
    let (mut world, mut mover, newcomer) = started(delay_ms, leaver);
    mover.tell_all(&mut world);
    world.run_until("the moment has come", |world| moment(world, newcomer));
    world.run_ms(delay_ms);
    world.crash(dead);
    // The newcomer is slow as well, so that the other stayer gives up any lead.
    world.servers[newcomer].paused_until = world.now + Duration::from_millis(delay_ms % 2 * 600);
    world.await_write();
    world.start(dead);
    mover.await_settled(&mut world);
    world.check();
}

pub(crate) const CASTS: [(usize, usize); 6] = [(0, 1), (0, 2), (1, 0), (1, 2), (2, 0), (2, 1)];

#[test]
fn a_move_is_not_proposed_to_a_stayer_that_has_just_died() {
    for cast in CASTS {
        lose_stayer(cast, 0, |world, newcomer| world.status(newcomer).unwrap().applied > 0);
    }
}

#[test]
fn a_shard_goes_on_by_itself_if_a_stayer_dies_at_any_moment_of_a_move() {
    for (cast, delay_ms) in CASTS.into_iter().flat_map(|it| (0..150).map(move |ms| (it, ms))) {
        lose_stayer(cast, delay_ms, |_, _| true);
    }
}

#[test]
fn a_leaver_that_hears_late_of_its_successor_does_not_take_its_own_disk_for_damaged() {
    let mut world = World::new(1, 3);
    let mut mover = Mover::new(&world);
    let newcomer = mover.begin(&mut world, 2);
    world.network.severed.extend([0, 1, newcomer].map(|other| (other, 2)));
    mover.tell_all(&mut world);
    world.run_until("it has moved", |world| world.status(newcomer).unwrap().ready);
    world.run_ms(500);
    world.network.severed.clear();
    world
        .run_until("it knows", |world| world.status(2).unwrap().problem == Some(Problem::RuledOut));
    assert_eq!(world.status(2).unwrap().disk, oncue_store::Disk::Whole);
}
