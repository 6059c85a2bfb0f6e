//! Faults at random, and harsher than a workload's: any number of hosts may be down at once.
//!
//! Only the loss of a disk is rationed. Each shard keeps two replicas with all that they saved.

use std::collections::btree_map::Entry;
use std::collections::{BTreeMap, BTreeSet};

use oncue_bench::workload::{Disk, Fault};
use rand::Rng;
use rand::rngs::SmallRng;

use super::small_paths::SmallPaths;
use super::{Coverage, MILLISECOND_NS};
use crate::Simulation;

pub(super) struct Nemesis {
    random: SmallRng,
    paths: SmallPaths,
    narrate: fn(std::fmt::Arguments),
    /// The longest between two of its acts.
    pause_max_ns: u64,
    /// With when.
    struck: BTreeMap<usize, u64>,
    /// Servers that lost their disks, and have not caught up since.
    forgetful: BTreeSet<usize>,
    coverage: Coverage,
}

impl Nemesis {
    pub(super) fn new(
        mut random: SmallRng,
        paths: SmallPaths,
        narrate: fn(std::fmt::Arguments),
    ) -> Self {
        let pause_max_ns = [30, 120, 400][random.random_range(0..3)] * MILLISECOND_NS;
        let (struck, forgetful, coverage) = Default::default();
        Self { random, paths, narrate, pause_max_ns, struck, forgetful, coverage }
    }

    pub(super) fn pause_ns(&mut self) -> u64 {
        self.random.random_range(1..self.pause_max_ns)
    }

    /// Whether `host` has been down since `at_ns` or before.
    pub(super) fn was_struck_by(&self, host: usize, at_ns: u64) -> bool {
        self.struck.get(&host).is_some_and(|&struck_ns| struck_ns <= at_ns)
    }

    pub(super) fn act(&mut self, simulation: &mut Simulation) {
        let fleet = &simulation.fleet;
        self.forgetful.retain(|&server| !fleet.host(server).is_ready(fleet.now_ns));
        let (servers, hosts) = (fleet.world.placement.servers, fleet.world.builders.end);
        if let Some((host, bytes)) = self.paths.next_change(hosts) {
            let now_ns = simulation.now_ns();
            (self.narrate)(format_args!("{now_ns:>10} ns: up to {bytes} bytes reach host {host}"));
            simulation.fleet.act_on(host, |host, _| host.port.datagram_bytes_max = Some(bytes));
        }
        let host = self.random.random_range(0..hosts);
        let choice = self.random.random_range(0..20);
        // Healing is the likelier the more are down, so that a cluster is often just well enough.
        if self.random.random_range(0..4) < self.struck.len() {
            let host = self.struck.keys().nth(self.random.random_range(0..self.struck.len()));
            return self.heal(simulation, *host.expect("it is within the set"));
        }
        match choice {
            0 => (0..servers).for_each(|it| self.strike(simulation, it, Fault::Kill(Disk::Kept))),
            1..4 => simulation
                .fleet
                .act_on(host, |host, _| host.server.iter_mut().for_each(|it| it.back_up())),
            4..8 => self.strike(simulation, host, Fault::Partition),
            // A builder that is frozen cannot end its calls in time.
            8..11 if host < servers => self.strike(simulation, host, Fault::Pause),
            11..16 if host < servers => self.lose_disk(simulation, host),
            _ => self.strike(simulation, host, Fault::Kill(Disk::Kept)),
        }
    }

    fn lose_disk(&mut self, simulation: &mut Simulation, server: usize) {
        let placement = simulation.fleet.world.placement.clone();
        let is_safe = self.forgetful.iter().all(|&other| !placement.share_a_shard(server, other));
        if is_safe && !self.struck.contains_key(&server) {
            let disk = if self.random.random() { Disk::Old } else { Disk::Empty };
            self.strike(simulation, server, Fault::Kill(disk));
            self.forgetful.insert(server);
            self.coverage.disks_lost += 1;
        }
    }

    fn strike(&mut self, simulation: &mut Simulation, host: usize, fault: Fault) {
        if let Entry::Vacant(entry) = self.struck.entry(host) {
            entry.insert(simulation.now_ns());
            (self.narrate)(format_args!(
                "{:>10} ns: {fault:?} on host {host}",
                simulation.now_ns()
            ));
            simulation.fleet.act_on(host, |host, surroundings| host.strike(fault, surroundings));
            self.coverage.faults += 1;
        }
    }

    fn heal(&mut self, simulation: &mut Simulation, host: usize) {
        (self.narrate)(format_args!("{:>10} ns: host {host} is back", simulation.now_ns()));
        simulation.fleet.act_on(host, |host, surroundings| host.heal(surroundings.world));
        self.struck.remove(&host);
    }

    pub(super) fn heal_all(mut self, simulation: &mut Simulation) -> Coverage {
        while let Some(&host) = self.struck.keys().next() {
            self.heal(simulation, host);
        }
        self.coverage
    }
}
