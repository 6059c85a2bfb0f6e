//! A host's start, and what faults do to it.

use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use oncue_bench::workload::Fault;
use oncue_proto::Downlink;
use oncue_sched::{Queue, Reviewer, Scheduler};
use rand::SeedableRng;
use rand::rngs::SmallRng;

use super::lanes::Lane;
use super::turns::{Core, Step};
use super::watch::Post;
use super::{Figures, Host, Process, Surroundings};
use crate::builder::Builder;
use crate::hardware::{Clock, Cpu, Port, host_of_address};
use crate::server::Server;
use crate::world::World;

const INCAST_SENDER_CORES: usize = 2;
const STREAM_CALLER_CORES: usize = 4;

/// What the real slice leaves for its builders on a machine of 32, and the load that they carry.
const CROWD_CORES: usize = 13;
const CROWD_CALLS_PER_SECOND: f64 = 600_000.0;

#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum State {
    Running,
    Paused,
    Dead,
}

/// A heavier load gets more cores, or the run would measure the builders and not the server.
fn crowd_cores(world: &World) -> usize {
    let calls_per_second = world.plan.pages_per_second() * world.plan.workload.calls_per_page();
    let cores = CROWD_CORES as f64 * calls_per_second / CROWD_CALLS_PER_SECOND;
    (cores.round() as usize).clamp(CROWD_CORES, Downlink::LANES_MAX)
}

impl Process {
    fn new(world: &World, cores: usize, random: &mut SmallRng) -> Self {
        let (services, wait_max) = (world.services.len(), world.settings.core_wait_max);
        let scheduler =
            Arc::new(Scheduler::new(&world.services, cores, world.options.lending, wait_max));
        let link = Arc::new(Downlink::new(&world.settings, cores));
        let lane = |lane| Lane::new(world.settings, lane, &scheduler, &link, random);
        let lanes = (0..cores).map(lane).collect();
        let queues = (0..cores + services).map(|_| Queue::new(services, wait_max)).collect();
        let cores: Vec<_> = (0..cores).map(|core| Core::new(&scheduler, core, cores)).collect();
        Self {
            posts: cores.iter().map(Post::new).collect(),
            cores,
            lanes,
            queues,
            long_queued: 0,
            link,
            reviewer: Reviewer::new(&scheduler),
            scheduler,
            review_at_ns: 0,
            first_core: 0,
        }
    }
}

impl Host {
    pub(crate) fn new(index: usize, world: &World) -> Self {
        let (fleet, hardware) = (&world.plan.workload.fleet, &world.options.hardware);
        let seed = world.plan.workload.seed.rotate_left(24) ^ index as u64;
        let mut random = SmallRng::seed_from_u64(seed);
        let (cores, links) = match index {
            // It stands for thousands of hosts, each with a link of its own.
            _ if world.is_crowd(index) => (crowd_cores(world), 1000),
            _ if index < world.builders.start => (fleet.cores, 1),
            _ if world.script.is_some() => (STREAM_CALLER_CORES, 1),
            _ if index < world.builders.end => {
                (world.burst.as_ref().map_or(fleet.cores, |burst| burst.caller_cores), 1)
            }
            _ => (INCAST_SENDER_CORES, 1),
        };
        let buffer_bytes = (fleet.port_buffer_kb as u64 * links) << 10;
        Self {
            due_ns: 0,
            port: Port::new(fleet.link_gbit * links as f64, buffer_bytes),
            index,
            now_ns: 0,
            state: State::Running,
            clock: Clock::new(hardware.drift_max_ppm, &mut random),
            cpus: (0..cores).map(|_| Cpu::new(hardware, &mut random)).collect(),
            process: Process::new(world, cores, &mut random),
            random,
            figures: Figures::default(),
            calls: Vec::new(),
            notes: Vec::new(),
            builder: None,
            server: (index < world.placement.servers).then(|| Server::new(index, world)),
        }
    }

    /// Must come before anything is done to the host from outside.
    pub(crate) fn disturb(&mut self, now_ns: u64) {
        (self.now_ns, self.due_ns) = (now_ns, now_ns);
    }

    pub(crate) fn start_load(&mut self, world: &World) {
        if self.index >= world.builders.start {
            self.builder = Some(Builder::new(self.index, world));
        }
    }

    /// Has its builder, if it has one, open sessions with these servers.
    pub(crate) fn greet(&mut self, servers: Range<usize>, surroundings: &mut Surroundings) {
        if surroundings.world.builders.contains(&self.index) {
            self.with_builder(surroundings, |builder, context| {
                servers.for_each(|server| builder.greet(server, context));
            });
            self.post_calls();
        }
    }

    /// Lets another process hold the first `cores` at these times.
    pub(crate) fn hold_cores(&mut self, cores: usize, times_ns: &[Range<u64>]) {
        self.cpus.iter_mut().take(cores).for_each(|cpu| cpu.hold(times_ns.iter().cloned()));
    }

    pub(crate) fn strike(&mut self, fault: Fault, surroundings: &mut Surroundings) {
        match fault {
            Fault::Partition => self.port.is_cut_off = true,
            Fault::Pause => self.state = State::Paused,
            Fault::Kill(disk) => {
                self.state = State::Dead;
                self.figures.retired = self.counters();
                self.process = Process::new(surroundings.world, self.cpus.len(), &mut self.random);
                let (mut context, builder, server) = self.split(surroundings);
                builder.into_iter().for_each(|builder| builder.die(&mut context));
                server.into_iter().for_each(|server| server.die(disk, context.random));
            }
        }
    }

    /// Undoes whatever was done to it.
    pub(crate) fn heal(&mut self, world: &World) {
        if self.state == State::Dead {
            self.clock = Clock::new(world.options.hardware.drift_max_ppm, &mut self.random);
        }
        (self.state, self.port.is_cut_off) = (State::Running, false);
    }

    /// The pages that a dead host should have built still count as offered.
    pub(super) fn lose_pages(&mut self, surroundings: &mut Surroundings) {
        self.with_builder(surroundings, |builder, context| {
            builder.start_due_calls(context);
            builder.die(context);
        });
        self.calls.clear();
    }

    /// Its builder, unless the process is paused or dead.
    pub(crate) fn running_builder(&self) -> Option<&Builder> {
        self.builder.as_ref().filter(|_| self.state == State::Running)
    }

    /// Whether it runs, and all its replicas answer reads.
    pub(crate) fn is_ready(&self, now_ns: u64) -> bool {
        let now = self.clock.read(now_ns);
        self.state == State::Running
            && !self.port.is_cut_off
            && self.server.as_ref().is_none_or(|server| server.is_ready(now))
    }

    /// The service of each handler that is running, and when it ends.
    pub(crate) fn handlers(&self) -> impl Iterator<Item = (usize, u64)> {
        self.process.cores.iter().zip(&self.process.posts).filter_map(|(core, post)| {
            let service = core.agenda.iter().find_map(|step| match step {
                Step::Settle(claim) => Some(claim.target.service),
                _ => None,
            });
            service.zip(post.busy_until_ns)
        })
    }

    /// The hosts that have held its credit for `time`, on lanes that are not behind with their
    /// work.
    pub(crate) fn creditors(&self, now_ns: u64, time: Duration) -> impl Iterator<Item = usize> {
        let before = self.clock.read(now_ns) - time;
        let lanes = self.process.lanes.iter().filter(move |lane| lane.server_due_ns > now_ns);
        let creditors = lanes.flat_map(|lane| lane.server.creditors());
        creditors.filter(move |&(_, since)| since < before).map(|(it, _)| host_of_address(it))
    }

    /// Whether any bytes of its link or time of its workers are promised to anybody.
    pub(crate) fn holds_credit(&self) -> bool {
        self.process.link.granted_bytes() > 0
            || self.process.scheduler.loads().any(|load| !load.backlog.is_zero())
            || self.builder.as_ref().is_some_and(Builder::holds_credit)
    }
}
