//! Random faults, up to the limit of the promises: anything at all, but one bad disk at a time.

use std::time::Duration;

use oncue_store::{Problem, Status};
use rand::prelude::*;

use crate::disk::Disk;
use crate::world::World;

#[derive(Default)]
pub(crate) struct Faults {
    /// The replica whose disk was harmed, until it has caught up.
    pub(crate) bad_disk: Option<usize>,
    backups: [Vec<Disk>; 3],
    pub(crate) disks_harmed: u64,
}

impl Faults {
    pub(crate) fn strike(&mut self, world: &mut World) {
        self.bad_disk.take_if(|rank| world.status(*rank).is_some_and(|status| status.ready));
        let (count, now) = (world.servers.len(), world.now);
        expect_no_fork(world);
        let leader = (0..count).find(|&rank| world.status(rank).is_some_and(|status| status.leads));
        let random = &mut world.random;
        let rank =
            leader.filter(|_| random.random_bool(0.3)).unwrap_or(random.random_range(0..count));
        let span = Duration::from_millis(*[20, 100, 400, 1_500].choose(random).unwrap());
        self.backups[rank].push(world.servers[rank].disk.clone());
        match random.random_range(0..20) {
            0 => (0..count).for_each(|rank| world.crash(rank)),
            1 | 2 => world.crash(rank),
            3..=5 if count > 1 && self.bad_disk.is_none_or(|bad| bad == rank) => {
                self.harm_disk(world, rank)
            }
            6 => world.servers[rank].paused_until = now + span,
            7 => world.servers[rank].disk_hangs_until = now + span,
            8 => world.servers[rank].clock_offset += span * *[1, 100_000].choose(random).unwrap(),
            9 => world.network.cut[rank][random.random_range(0..4)] = true,
            10 => (0..3).for_each(|other| {
                (world.network.cut[rank][other], world.network.cut[other][rank]) = (true, true)
            }),
            11 => world.network.harm = *[0.0, 0.001, 0.02, 0.15].choose(random).unwrap(),
            12..=14 => world.network.cut = Default::default(),
            _ => (0..count).for_each(|rank| world.start(rank)),
        }
    }

    /// A monotonic clock that jumps takes values with it, so that fault is left out.
    pub(crate) fn strike_without_jumps(&mut self, world: &mut World) {
        let clocks = |world: &World| [0, 1, 2].map(|rank| world.servers[rank].clock_offset);
        let starts = |world: &World| [0, 1, 2].map(|rank| world.status(rank).is_some());
        let (before, ran, harmed) = (clocks(world), starts(world), self.disks_harmed);
        self.strike(world);
        if (ran, harmed) == (starts(world), self.disks_harmed) {
            (0..3).for_each(|rank| world.servers[rank].clock_offset = before[rank]);
        }
    }

    fn harm_disk(&mut self, world: &mut World, rank: usize) {
        world.crash(rank);
        let (mut disk, random) = (world.servers[rank].disk.clone(), &mut world.random);
        match random.random_range(0..4) {
            0 => disk = Disk::default(),
            1 => disk.corrupt(random),
            _ => disk = self.backups[rank].choose(random).unwrap().clone(),
        }
        world.swap_disk(rank, disk);
        self.bad_disk = Some(rank);
        self.disks_harmed += 1;
        // At once, so that the messages of its last life are still in flight.
        world.start(rank);
    }
}

pub(crate) fn expect_no_fork(world: &World) {
    let mut problems = (0..world.servers.len()).filter_map(|rank| world.status(rank)?.problem);
    assert!(problems.all(|it| it != Problem::Diverged), "a sound shard is taken for a fork");
}

pub(crate) fn heal(world: &mut World) {
    (world.network.cut, world.network.harm) = Default::default();
    (0..world.servers.len()).for_each(|rank| world.start(rank));
}

/// A shard whose founder crashed before it formed looks just like one that has lost its disks, so
/// it rightly stops. The replicas may take a moment to agree on that, so the operator looks more
/// than once.
pub(crate) fn operate_if_never_formed(world: &mut World) {
    let is_stopped = |status: &Status| {
        matches!(status.problem, Some(Problem::DisksLost(_) | Problem::WaitingForEpoch))
    };
    for _ in 0..10 {
        let statuses: Vec<_> =
            (0..world.servers.len()).filter_map(|rank| world.status(rank)).collect();
        if world.clients.reads > 0 || statuses.iter().any(|status| status.last_index > 0) {
            return;
        }
        if statuses.iter().all(is_stopped) {
            return world.force(0);
        }
        world.run_ms(100);
    }
}
