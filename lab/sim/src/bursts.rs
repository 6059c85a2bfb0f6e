//! Lone bursts on simulated idle hosts. [`oncue_bench::bursts`] draws them, and has the oracle.

use std::fmt;
use std::time::Duration;

use oncue_bench::bursts::{Burst, Costs, HostCosts, ROUND_PERIOD, ROUNDS, Round, SERVICES};
use oncue_bench::plan::REPLICAS;
use oncue_bench::workload::{self, Compute, Distribution, Portion, Service, ServiceKind, Workload};
use oncue_proto::Settings;

use crate::fleet::Fleet;
use crate::host::Totals;
use crate::world::World;
use crate::{Digest, Hardware, Options};

/// The datagrams of a full send, and the bytes of messages that they hold.
const FULL_SEND_DATAGRAMS: u64 = 44;
const FULL_SEND_BYTES: f64 = 60_000.0;

/// One seed's burst, and what became of it.
pub struct Trial {
    /// Decides the burst, and everything that the hosts draw.
    pub seed: u64,
    /// What was sent.
    pub burst: Burst,
    /// The share of its timeout that the oracle needs.
    pub oracle_share: f64,
    /// How each sending of it ended.
    pub rounds: [Round; ROUNDS],
    /// Of every datagram.
    pub digest: Digest,
    /// The sums of all the hosts' counters.
    totals: Totals,
}

impl Trial {
    /// Draws a seed's burst and simulates it.
    pub fn run(seed: u64) -> Self {
        // The oracle knows of no stalls, and one of them can outlast a timeout.
        let hardware = Hardware { stalls_per_second: 0.0, ..Hardware::default() };
        let costs = costs(&hardware);
        let burst = Burst::draw(seed, &costs);
        let options = Options { hardware, threads: Some(1), ..Options::default() };
        let time = (ROUNDS as u32 + 1) * ROUND_PERIOD;
        let workload = idle_hosts(seed, (burst.leaves, burst.leaf_cores), time);
        let mut world = World::new(&workload, options).expect("a burst fits");
        (world.burst, world.epoch_ns) = (Some(burst.clone()), 0);
        let caller = world.builders.start;
        let mut fleet = Fleet::new(world).expect("it starts no threads");
        fleet.act_on(caller, |host, surroundings| host.start_load(surroundings.world));
        fleet.run_until((ROUNDS as u64 + 1) * ROUND_PERIOD.as_nanos() as u64);
        let mut totals = Totals::new();
        (0..=caller).for_each(|host| fleet.act_on(host, |host, _| host.add_totals(&mut totals)));
        let rounds = fleet.host(caller).builder.as_ref().expect("it was started").burst.rounds();
        let (oracle_share, digest) = (burst.oracle_share(&costs), fleet.digest());
        Self { seed, oracle_share, burst, rounds, digest, totals }
    }

    /// Whether every call of every round was answered.
    pub fn is_whole(&self) -> bool {
        self.rounds.iter().all(Round::is_whole)
    }
}

impl fmt::Display for Trial {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Self { seed, burst, oracle_share, rounds, totals, .. } = self;
        let percent = oracle_share * 100.0;
        writeln!(formatter, "seed {seed}, of which the oracle needs {percent:.0}%: {burst}")?;
        rounds.iter().try_for_each(|round| writeln!(formatter, "  {round:.1?}"))?;
        let mut counted = totals.iter().filter(|&(_, &count)| count > 0);
        counted.try_for_each(|(name, count)| write!(formatter, "  {name} {count}"))
    }
}

/// What the simulated hardware charges when every send is full.
fn costs(hardware: &Hardware) -> Costs {
    let segments_ns = hardware.segment_ns * (FULL_SEND_DATAGRAMS - 1);
    let byte_ns = |first_ns: u64| (first_ns + segments_ns) as f64 / FULL_SEND_BYTES;
    let leaf = HostCosts {
        call_ns: 0.0,
        sent_byte_ns: byte_ns(hardware.step_ns + hardware.send_ns),
        received_byte_ns: byte_ns(hardware.receive_ns),
    };
    Costs {
        caller: HostCosts { call_ns: hardware.generate_ns as f64, ..leaf },
        leaf,
        one_way_ns: hardware.one_way_ns as f64,
        link_gbit: Settings::default().link_gbit,
    }
}

/// Hosts and services with the default settings, and no pages of their own.
pub(crate) fn idle_hosts(seed: u64, (leaves, cores): (usize, usize), time: Duration) -> Workload {
    let Settings { link_gbit, mtu, port_buffer_bytes, .. } = Settings::default();
    let unused = || Distribution::constant(0.0);
    let service = |name: &str| Service {
        name: name.into(),
        calls_per_page: 0.0,
        guaranteed_cores: 0.0,
        work_us: unused(),
        kind: ServiceKind::Compute(Compute { request_bytes: unused(), response_bytes: unused() }),
    };
    Workload {
        name: "burst".into(),
        about: String::new(),
        seed,
        warmup_seconds: 0.0,
        seconds: time.as_secs_f64(),
        fleet: workload::Fleet {
            // A simulated fleet has at least this many. Any beyond the leaves get no calls.
            servers: leaves.max(REPLICAS),
            builders: 1,
            cores,
            link_gbit,
            port_buffer_kb: port_buffer_bytes >> 10,
            rack_servers: 1,
            uplinks: None,
            mtu,
        },
        pages_per_server_per_second: 0.0,
        services: SERVICES.map(service).into(),
        events: Vec::new(),
        portion: Portion::WHOLE,
        bundling: workload::Bundling::None,
        copies: None,
    }
}
