//! Moves all the hosts through time.
//!
//! No packet arrives sooner than the one-way delay. So within a window of that length no host can
//! affect another, and they may run in any order, on any thread. A host takes its packets in an
//! order of their own, so the result does not depend on how hosts are grouped.

use std::collections::VecDeque;

use anyhow::Result;
use oncue_proto::Transmit;
use rayon::prelude::*;
use rayon::{ThreadPool, ThreadPoolBuilder};

use crate::books::Books;
use crate::builder::Builder;
use crate::hardware::{Fabric, Packet, Wires};
use crate::host::{Host, Surroundings};
use crate::reports::Reports;
use crate::world::World;
use crate::{Balance, Digest, NEVER};

/// A window's packets enter their sockets as it begins, and take room there before they are due.
/// Queues are also reported only between windows. So a slow network does not get longer windows.
const WINDOW_NS_MAX: u64 = 25_000;

/// With less to do in a window, another thread costs more than it saves.
const CALLS_A_THREAD_MIN: f64 = 30.0;

/// After a window with fewer, as during the elections, the other threads are left asleep.
const SHARED_PACKETS_MIN: usize = 100;

/// More than one, so that a thread that is held up leaves work for the others to take.
const GROUPS_A_THREAD: usize = 2;

/// How old the reports of [`Balance::LeastLoaded`] are.
const REPORT_AGE_NS: u64 = 50_000;

/// The hosts whose numbers leave the same remainder. One thread at a time runs them.
struct Group {
    hosts: Vec<Host>,
    /// When anything next happens on each, so that quiet ones need not be touched.
    due_times_ns: Vec<u64>,
    /// One list from each group that has sent it any in the last window.
    arrivals: Vec<Vec<Packet>>,
    wires: Wires,
    books: Books,
    transmit: Transmit,
}

impl Group {
    /// Returns when anything next happens on its hosts, or to what they have sent.
    fn run(&mut self, world: &World, until_ns: u64) -> u64 {
        let Self { hosts, due_times_ns, arrivals, wires, books, transmit } = self;
        for packet in arrivals.drain(..).flatten() {
            let place = packet.to / wires.to_group.len();
            due_times_ns[place] = due_times_ns[place].min(packet.at_ns);
            hosts[place].port.expect(packet);
        }
        wires.earliest_ns = NEVER;
        let mut surroundings = Surroundings { world, books, wires, transmit };
        for (host, due_ns) in hosts.iter_mut().zip(&mut *due_times_ns) {
            if *due_ns < until_ns {
                *due_ns = host.run(until_ns, &mut surroundings);
            }
        }
        due_times_ns.iter().copied().fold(wires.earliest_ns, u64::min)
    }
}

pub(crate) struct Fleet {
    pub(crate) world: World,
    /// Everything before this has happened.
    pub(crate) now_ns: u64,
    pub(crate) fabric: Option<Fabric>,
    groups: Vec<Group>,
    threads: Option<ThreadPool>,
    /// How many were sent in the last window.
    last_packets: usize,
    /// Reports that are not old enough to be seen, with their times.
    young_reports: VecDeque<(u64, Reports)>,
}

impl Fleet {
    pub(crate) fn new(world: World) -> Result<Self> {
        let threads = world.options.threads.unwrap_or_else(|| useful_threads(&world));
        let count = if threads > 1 { threads * GROUPS_A_THREAD } else { 1 };
        let group = |first| Group {
            hosts: (first..world.hosts()).step_by(count).map(|it| Host::new(it, &world)).collect(),
            due_times_ns: (first..world.hosts()).step_by(count).map(|_| 0).collect(),
            arrivals: Vec::new(),
            wires: Wires {
                to_group: vec![Vec::new(); count],
                used: Vec::new(),
                earliest_ns: NEVER,
            },
            books: Books::new(&world),
            transmit: Transmit::default(),
        };
        let groups = (0..count).map(group).collect();
        let pool = (threads > 1).then(|| ThreadPoolBuilder::new().num_threads(threads).build());
        let young_reports = VecDeque::new();
        Ok(Self {
            fabric: Fabric::new(&world.plan, world.placement.servers..world.hosts()),
            world,
            now_ns: 0,
            groups,
            threads: pool.transpose()?,
            last_packets: 0,
            young_reports,
        })
    }

    pub(crate) fn run_until(&mut self, until_ns: u64) {
        match self.threads.take() {
            None => self.run_windows(until_ns),
            Some(threads) => {
                threads.install(|| self.run_windows(until_ns));
                self.threads = Some(threads);
            }
        }
    }

    fn run_windows(&mut self, until_ns: u64) {
        while self.now_ns < until_ns {
            if self.world.options.balance == Balance::LeastLoaded {
                self.publish_reports();
            }
            let world = &self.world;
            let end_ns = until_ns.min(self.now_ns + window_ns(world));
            if let Some(fabric) = &mut self.fabric {
                let mut lists = vec![Vec::new(); self.groups.len()];
                fabric.forward(end_ns, |packet| lists[packet.to % self.groups.len()].push(packet));
                self.groups.iter_mut().zip(lists).for_each(|(it, list)| it.arrivals.push(list));
            }
            let run = |group: &mut Group| group.run(world, end_ns);
            let due_ns = if self.groups.len() > 1 && self.last_packets >= SHARED_PACKETS_MIN {
                self.groups.par_iter_mut().map(run).min()
            } else {
                self.groups.iter_mut().map(run).min()
            };
            self.hand_over_packets();
            let fabric_due_ns = self.fabric.as_ref().map_or(NEVER, Fabric::due_ns);
            self.now_ns = due_ns.unwrap_or(NEVER).min(fabric_due_ns).clamp(end_ns, until_ns);
        }
    }

    fn hand_over_packets(&mut self) {
        self.last_packets = 0;
        for from in 0..self.groups.len() {
            while let Some(to) = self.groups[from].wires.used.pop() {
                let packets = std::mem::take(&mut self.groups[from].wires.to_group[to]);
                self.last_packets += packets.len();
                match &mut self.fabric {
                    Some(fabric) => packets.into_iter().for_each(|packet| fabric.enter(packet)),
                    None => self.groups[to].arrivals.push(packets),
                }
            }
        }
    }

    fn publish_reports(&mut self) {
        if self.world.epoch_ns == NEVER {
            return;
        }
        let servers = (0..self.world.placement.servers).map(|server| self.host(server));
        let reports = Reports::new(servers.map(|host| host.queues().collect()).collect());
        self.young_reports.push_back((self.now_ns, reports));
        let is_old = |(at_ns, _): &mut (u64, _)| *at_ns + REPORT_AGE_NS <= self.now_ns;
        while let Some((_, reports)) = self.young_reports.pop_front_if(is_old) {
            self.world.reports = reports;
        }
    }

    pub(crate) fn host(&self, host: usize) -> &Host {
        &self.groups[host % self.groups.len()].hosts[host / self.groups.len()]
    }

    pub(crate) fn running_builders(&self) -> impl Iterator<Item = &Builder> {
        self.hosts().filter_map(Host::running_builder)
    }

    pub(crate) fn hosts(&self) -> impl Iterator<Item = &Host> {
        (0..self.world.hosts()).map(|host| self.host(host))
    }

    /// Does something to a host from outside, now.
    pub(crate) fn act_on<T>(
        &mut self,
        host: usize,
        action: impl FnOnce(&mut Host, &mut Surroundings) -> T,
    ) -> T {
        let groups = self.groups.len();
        let Group { hosts, due_times_ns, wires, books, transmit, .. } =
            &mut self.groups[host % groups];
        due_times_ns[host / groups] = self.now_ns;
        let host = &mut hosts[host / groups];
        host.disturb(self.now_ns);
        action(host, &mut Surroundings { world: &self.world, books, wires, transmit })
    }

    pub(crate) fn digest(&self) -> Digest {
        self.hosts().map(Host::digest).sum()
    }

    pub(crate) fn books(&self) -> impl Iterator<Item = &Books> {
        self.groups.iter().map(|group| &group.books)
    }
}

/// A large fleet is tens of millions of allocations, which one thread takes seconds to free.
impl Drop for Fleet {
    fn drop(&mut self) {
        let groups = std::mem::take(&mut self.groups);
        if let Some(threads) = &self.threads {
            threads.install(|| groups.into_par_iter().for_each(drop));
        }
    }
}

fn window_ns(world: &World) -> u64 {
    world.options.hardware.one_way_ns.min(WINDOW_NS_MAX)
}

fn useful_threads(world: &World) -> usize {
    let calls_per_second = world.plan.pages_per_second_max() * world.plan.workload.calls_per_page();
    let calls_a_window = calls_per_second * window_ns(world) as f64 / 1e9;
    let available = std::thread::available_parallelism().map_or(1, usize::from);
    ((calls_a_window / CALLS_A_THREAD_MIN) as usize).clamp(1, available)
}
