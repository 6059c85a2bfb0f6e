//! Every fault and command, up to the limit of the promises: one bad disk at a time.

use std::collections::BTreeMap;
use std::time::Duration;

use oncue_store::{Headroom, Intake, Room};
use rand::prelude::*;

use super::plan::Plan;
use crate::disk::Disk;
use crate::failover::report_silence;
use crate::faults::expect_no_fork;
use crate::joining::stop_epoch;
use crate::moves::{Event, Mover};
use crate::network::CLIENTS;
use crate::server::Map;
use crate::world::World;

#[derive(Clone, Copy, Debug, PartialEq)]
pub(super) enum Strike {
    Common(Event),
    /// A crash, and a start while the last life's messages are in flight.
    Restart,
    /// The same, just after a snapshot's file has its name.
    RestartAfterSnapshot,
    /// A clean stop, with an image of the stopped machine.
    Stop,
    /// Takes an image of a killed server, or puts one back, proof and all.
    RestoreImage,
    /// A power cut, in which one disk undoes what it has not stamped.
    UndoFlushes,
    CutClients,
    QueuePackets,
    JumpClock,
    /// Only ever that of one machine.
    JumpWallClock,
    FillDisk,
    FillMemory,
    FailSnapshots,
    SlowSnapshots,
    SaveSnapshot,
    ReportSilence,
    SetQuota,
    Trust,
    /// Gives back all room, and clears the clients' links and the queues.
    Relieve,
}

impl Strike {
    pub(super) const OPTIONAL: &[Self] = &[
        Self::Common(Event::CrashAll),
        Self::Common(Event::Crash),
        Self::Common(Event::HarmDisk),
        Self::Common(Event::Pause),
        Self::Common(Event::HangDisk),
        Self::Common(Event::Sever),
        Self::Common(Event::Isolate),
        Self::Common(Event::HarmPackets),
        Self::Restart,
        Self::RestartAfterSnapshot,
        Self::Stop,
        Self::RestoreImage,
        Self::CutClients,
        Self::QueuePackets,
        Self::JumpClock,
        Self::JumpWallClock,
        Self::FillDisk,
        Self::FillMemory,
        Self::FailSnapshots,
        Self::SlowSnapshots,
        Self::SaveSnapshot,
        Self::ReportSilence,
        Self::SetQuota,
        Self::Trust,
    ];
    pub(super) const REMEDIES: [Self; 4] = [
        Self::Common(Event::Reconnect),
        Self::Common(Event::StartAll),
        Self::Common(Event::TellAll),
        Self::Relieve,
    ];
}

pub(super) struct Striker {
    pub(super) mover: Mover,
    /// By server.
    images: BTreeMap<usize, Vec<(Disk, Map)>>,
    epochs: u64,
    is_traced: bool,
}

impl Striker {
    pub(super) fn new(world: &World) -> Self {
        let is_traced = std::env::var_os("ONCUE_TRACE").is_some();
        Self { mover: Mover::new(world), images: BTreeMap::new(), epochs: 0, is_traced }
    }

    pub(super) fn strike(&mut self, world: &mut World, plan: &Plan) {
        expect_no_fork(world);
        let running = self.mover.running(world);
        let leader = running.iter().find(|&&it| world.status(it).is_some_and(|it| it.leads));
        let random = &mut world.random;
        let index = *leader.filter(|_| random.random_bool(0.3)).or(running.choose(random)).unwrap();
        let strike = plan.strikes.choose_weighted(random, |it| it.1).unwrap().0;
        match strike {
            Strike::Common(event) => self.mover.strike_with(world, |_| event),
            Strike::Restart => restart(world, index),
            Strike::RestartAfterSnapshot => {
                world.servers[index].finish_snapshot_unnoticed();
                restart(world, index);
            }
            Strike::Stop => self.take_image(world, index, true),
            Strike::RestoreImage if random.random() => self.take_image(world, index, false),
            Strike::RestoreImage => self.restore_image(world, index),
            Strike::UndoFlushes => self.undo_flushes(world, index),
            Strike::ReportSilence => {
                running.iter().for_each(|&to| report_silence(world, to, index as u32))
            }
            Strike::Trust => self.trust_if_safe(world),
            Strike::Relieve => relieve(world),
            Strike::JumpWallClock => jump_wall_clock(world, plan.seed as usize % plan.replicas),
            _ => burden(world, index, strike),
        }
        self.trace(world, format_args!("{strike:?}, with {index} drawn"));
    }

    fn trace(&self, world: &World, what: std::fmt::Arguments) {
        if self.is_traced {
            println!("{:?} {what}; bad disk {:?}", world.now, self.mover.bad_disk);
            (0..world.servers.len()).for_each(|it| println!("  {it}: {:?}", world.status(it)));
        }
    }

    /// Crashes a server at the moment when it has the most to forget.
    pub(super) fn aim(&self, world: &mut World, plan: &Plan) {
        for index in 0..world.servers.len() {
            if world.servers[index].is_promising() && world.random.random_bool(plan.aim_odds) {
                restart(world, index);
                self.trace(world, format_args!("a crash aimed at {index}"));
            }
        }
    }

    fn take_image(&mut self, world: &mut World, index: usize, is_stop_clean: bool) {
        if world.status(index).is_none() {
            return;
        }
        if is_stop_clean {
            world.replica(index).prepare_to_stop();
            world.run_ms(15);
        }
        world.kill(index);
        let server = &world.servers[index];
        self.images.entry(index).or_default().push((server.disk.clone(), server.map));
        world.start(index);
    }

    fn restore_image(&mut self, world: &mut World, index: usize) {
        let images = self.images.get(&index).into_iter().flatten().rev().take(3);
        if let Some((disk, map)) = images.choose(&mut world.random)
            && *self.mover.bad_disk.get_or_insert(index) == index
        {
            world.swap_disk(index, disk.clone());
            (world.servers[index].has_proof, world.servers[index].map) = (true, *map);
            world.start(index);
        }
    }

    fn undo_flushes(&mut self, world: &mut World, index: usize) {
        if *self.mover.bad_disk.get_or_insert(index) == index {
            self.mover.running(world).into_iter().for_each(|it| world.crash(it));
            world.servers[index].has_proof = false;
            world.servers[index].disk.undo_unstamped();
        }
    }

    /// The best log has every saved write if at most one server is away or has a bad disk.
    fn trust_if_safe(&mut self, world: &mut World) {
        self.record_moves(world);
        let ((roster, wish), replicas) = (self.mover.map(), world.servers[0].replicas);
        let all = roster.members[..replicas].iter().copied().chain(wish.map(|it| it.to));
        let is_good = |&it: &usize| world.status(it).is_some() && self.mover.bad_disk != Some(it);
        let (good, bad): (Vec<_>, Vec<_>) = all.map(|it| it.server as usize).partition(is_good);
        if bad.len() <= 1 && !good.is_empty() {
            self.trust_the_best(world);
        }
    }

    fn trust_the_best(&mut self, world: &mut World) {
        stop_epoch(world);
        let end = |&index: &usize| world.status(index).map(|it| (it.last_term, it.last_index));
        let best = members(world).max_by_key(end).unwrap();
        // The command waits for a snapshot.
        world.servers[best].fails_snapshots = false;
        self.mover.force(world, best);
        self.epochs += 1;
    }

    /// Brings the map up to date, and returns the newcomer of the move that is still under way.
    pub(super) fn record_moves(&mut self, world: &mut World) -> Option<usize> {
        (0..world.servers.len()).for_each(|index| self.mover.record(world, index));
        self.mover.map().1.map(|wish| wish.to.server as usize)
    }

    pub(super) fn heal(&mut self, world: &mut World) {
        self.mover.heal(world);
        relieve(world);
    }

    /// Returns how many moves were settled, and epochs begun.
    pub(super) fn finish(&mut self, world: &mut World) -> u64 {
        world.run_ms(2_000);
        self.trace(world, format_args!("healed"));
        expect_no_fork(world);
        // An epoch whose chosen replica crashed before the others had joined must be begun again.
        self.record_moves(world);
        let problem = |index| world.status(index).and_then(|it| it.problem);
        if self.epochs > 0
            && members(world).all(|it| problem(it).is_some_and(|it| it.needs_operator()))
        {
            self.trust_the_best(world);
        }
        self.mover.finish(world);
        world.settle();
        self.mover.made + self.mover.called_off + self.epochs
    }
}

fn members(world: &World) -> impl Iterator<Item = usize> {
    world.roster.members[..world.servers[0].replicas].iter().map(|it| it.server as usize)
}

fn restart(world: &mut World, index: usize) {
    world.crash(index);
    world.start(index);
}

fn jump_wall_clock(world: &mut World, index: usize) {
    let by_ms = world.random.random_range(-1_000..1_000) << world.random.random_range(0..16);
    world.servers[index].jump_wall_clock(by_ms, world.now);
    if let Some(process) = world.servers[index].process.as_mut().filter(|_| by_ms > 0) {
        process.replica.handle_clock_step();
    }
}

/// The faults that leave a server running.
fn burden(World { servers, network, random, .. }: &mut World, index: usize, strike: Strike) {
    let server = &mut servers[index];
    let Some(replica) = server.process.as_mut().map(|it| &mut it.replica) else { return };
    let span = Duration::from_millis(*[20, 100, 400, 1_500].choose(random).unwrap());
    match strike {
        Strike::CutClients if random.random() => network.cut[CLIENTS][server.rank] = true,
        Strike::CutClients => network.cut[server.rank][CLIENTS] = true,
        Strike::QueuePackets => network.queues[server.rank][random.random_range(0..4)] = span,
        Strike::JumpClock => server.clock_offset += span * *[1, 100_000].choose(random).unwrap(),
        Strike::FillDisk => {
            let intakes = [Intake::All, Intake::Sparing, Intake::Needed, Intake::Nothing];
            let intake = *intakes.choose(random).unwrap();
            let disk = matches!(intake, Intake::Sparing | Intake::Nothing) && random.random();
            replica.set_room(Room { disk, memory: true });
            replica.set_intake(intake);
        }
        Strike::FillMemory => {
            let snapshot_bytes_max = *[1, u64::MAX].choose(random).unwrap();
            replica.set_room(Room { disk: true, memory: random.random() });
            let is_used_up = random.random();
            replica.set_headroom(Headroom {
                is_used_up,
                is_overdrawn: is_used_up,
                snapshot_bytes_max,
                is_crowded: span.as_millis() == 100,
                // From less than one snapshot to a few.
                catch_up_bytes_max: 20 * span.as_millis() as u64,
                is_first_in_line: is_used_up,
                waiting_bytes_max: 0,
            });
        }
        Strike::FailSnapshots => server.fails_snapshots = true,
        Strike::SlowSnapshots => server.snapshot_save_time = span,
        Strike::SaveSnapshot => replica.save_snapshot_soon(),
        Strike::SetQuota => replica.set_quota(random.random_range(500..20_000)),
        _ => unreachable!("{strike:?} is no burden"),
    }
}

fn relieve(world: &mut World) {
    (world.network.cut, world.network.queues) = Default::default();
    for server in &mut world.servers {
        (server.fails_snapshots, server.snapshot_save_time) = Default::default();
        if let Some(process) = &mut server.process {
            process.replica.set_room(Room { disk: true, memory: true });
            process.replica.set_intake(Intake::All);
            process.replica.set_headroom(Headroom::default());
            process.replica.set_quota(server.quota_bytes.unwrap_or(u64::MAX));
        }
    }
}
