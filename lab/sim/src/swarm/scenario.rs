//! The workload and the hardware that a seed picks.

use oncue_bench::measure::Slo;
use oncue_bench::workload::{
    Cache, Compute, Distribution, Effect, Event, Fleet, Incast, Loss, Reach, Service, ServiceKind,
    Workload, ZipfOver,
};
use oncue_proto::{Grants, Prefix};
use oncue_sched::Lending;
use oncue_store::Limits;
use rand::Rng;
use rand::seq::IndexedRandom;

use super::{CALM_NS, RECOVERY_NS, TROUBLE_NS};
use crate::{Hardware, Options};

const SECONDS: f64 = (TROUBLE_NS + RECOVERY_NS + CALM_NS) as f64 / 1e9;
const TROUBLE_MS: f64 = TROUBLE_NS as f64 / 1e6;

/// After the faults the load is this much lighter, so that no call has an excuse.
const TROUBLE_SURGE: f64 = 4.0;

/// Small, so that logs are compacted and snapshots are sent.
const TIGHT_LIMITS: Limits = Limits {
    log_tail_bytes: 2_000,
    changes: 1 << 10,
    rivals: 1 << 10,
    log_for_absent_bytes: 10_000,
    log_on_disk_bytes: 30_000,
    clients: 64,
    waiting: 16,
    waiting_bytes: 1 << 20,
    is_volatile: false,
};

pub(super) struct Scenario {
    pub(super) workload: Workload,
    pub(super) options: Options,
}

fn pick<T: Copy>(choices: &[T], random: &mut impl Rng) -> T {
    *choices.choose(random).expect("there are choices")
}

impl Scenario {
    pub(super) fn draw(seed: u64, random: &mut impl Rng) -> Self {
        let fleet = Fleet {
            servers: random.random_range(3..=5),
            builders: random.random_range(1..=3),
            cores: random.random_range(2..=4),
            link_gbit: pick(&[10.0, 10.0, 40.0], random),
            port_buffer_kb: pick(&[64, 512], random),
            mtu: pick(&[576, 1500, 1500, 9000], random),
            rack_servers: 1,
            uplinks: None,
        };
        let mut events =
            vec![throughout(&fleet, Effect::Surge { service: None, factor: TROUBLE_SURGE })];
        events.extend((0..random.random_range(0..4)).map(|_| event(&fleet, random)));
        let workload = Workload {
            name: "swarm".into(),
            portion: oncue_bench::workload::Portion::WHOLE,
            bundling: oncue_bench::workload::Bundling::None,
            copies: None,
            about: String::new(),
            seed,
            warmup_seconds: 0.0,
            seconds: SECONDS,
            pages_per_server_per_second: random.random_range(20.0..80.0) / fleet.servers as f64,
            fleet,
            services: vec![cache(random), compute(random)],
            events,
        };
        let options = Options {
            // Progress is what is demanded, not speed.
            slo: Slo { call_us: 50_000 },
            grants: pick(
                &[Grants::Cpu, Grants::Cpu, Grants::Cpu, Grants::Size, Grants::None],
                random,
            ),
            prefix: pick(&[Prefix::Adaptive, Prefix::Adaptive, Prefix::Fixed], random),
            lending: pick(&[Lending::Lent, Lending::Lent, Lending::Fixed], random),
            hardware: hardware(random),
            limits: pick(&[TIGHT_LIMITS, Limits::default()], random),
            threads: Some(1),
            ..Options::default()
        };
        Self { workload, options }
    }

    /// The load goes on until a calm that begins at this time is over. The events keep their times.
    pub(super) fn calm_from(mut self, calm_ns: u64) -> Self {
        self.workload.seconds = (calm_ns + CALM_NS) as f64 / 1e9;
        let scale = SECONDS / self.workload.seconds;
        self.workload.events.iter_mut().for_each(|event| event.at *= scale);
        self
    }

    /// Adds bursts of a few milliseconds of work for as long as the faults last.
    pub(super) fn with_bursts(mut self) -> Self {
        self.workload.services[1].work_us = Distribution::constant(100.0);
        let incast = Incast { service: 1, senders: 100, within_us: 20.0, request_bytes: None };
        let burst = |tenth| Event {
            at: f64::from(tenth) / 10.0 * TROUBLE_MS / 1e3 / SECONDS,
            for_ms: None,
            ..throughout(&self.workload.fleet, Effect::Incast(incast.clone()))
        };
        self.workload.events.extend((0..10).map(burst));
        self
    }
}

/// Cores stall only when an event holds them, so that the end of a run is calm.
fn hardware(random: &mut impl Rng) -> Hardware {
    let flush_ns = pick(&[50_000, 370_000, 1_500_000], random);
    Hardware {
        one_way_ns: pick(&[10_000, 25_000, 100_000], random),
        flush_ns,
        slow_flush_ns: 3 * flush_ns,
        stalls_per_second: 0.0,
        drift_max_ppm: pick(&[100, 20_000], random),
        ..Hardware::default()
    }
}

/// Mostly small, and now and then up to `largest`.
fn sizes(largest: &[f64], random: &mut impl Rng) -> Distribution {
    let largest = pick(largest, random);
    let points =
        vec![(0.0, 0.0), (0.6, largest.min(300.0)), (0.95, largest.min(4000.0)), (1.0, largest)];
    Distribution::from_points(points).expect("they rise")
}

fn cache(random: &mut impl Rng) -> Service {
    Service {
        name: "cache".into(),
        calls_per_page: random.random_range(1.0..6.0),
        guaranteed_cores: 1.0,
        work_us: Distribution::constant(1.0),
        kind: ServiceKind::Cache(Cache {
            keys_per_server: pick(&[1, 4, 50], random),
            zipf: pick(&[0.0, 1.2], random),
            zipf_over: ZipfOver::Fleet,
            write_fraction: pick(&[0.05, 0.3, 0.6], random),
            value_bytes: sizes(&[50.0, 4000.0, 100_000.0], random),
        }),
    }
}

fn compute(random: &mut impl Rng) -> Service {
    let largest = [500.0, 20_000.0, 300_000.0];
    Service {
        name: "compute".into(),
        calls_per_page: random.random_range(0.2..3.0),
        guaranteed_cores: pick(&[0.0, 1.0], random),
        work_us: Distribution::constant(pick(&[5.0, 100.0], random)),
        kind: ServiceKind::Compute(Compute {
            request_bytes: sizes(&largest, random),
            response_bytes: sizes(&largest, random),
        }),
    }
}

fn throughout(fleet: &Fleet, effect: Effect) -> Event {
    Event {
        at: 0.0,
        for_ms: Some(TROUBLE_MS),
        every_ms: None,
        reach: Reach::Servers(fleet.servers),
        may_overlap: false,
        effect,
    }
}

fn event(fleet: &Fleet, random: &mut impl Rng) -> Event {
    let percents = [0.0, 1.0, 10.0, 30.0];
    let effect = match random.random_range(0..8) {
        0 => Effect::Slow { service: random.random_range(0..2), factor: 30.0 },
        1 => Effect::HotKey { service: 0, share: 0.8 },
        2 => Effect::BusyCores { cores: random.random_range(1..=fleet.cores) },
        3 => {
            Effect::Incast(Incast { service: 1, senders: 20, within_us: 20.0, request_bytes: None })
        }
        _ => Effect::Loss(Loss {
            percent: pick(&percents, random),
            reorder_percent: pick(&percents, random),
            duplicate_percent: pick(&percents, random),
        }),
    };
    let from_ms = random.random_range(0.0..TROUBLE_MS / 2.0);
    Event {
        at: from_ms / 1e3 / SECONDS,
        for_ms: Some(random.random_range(1.0..TROUBLE_MS - from_ms)),
        reach: Reach::Servers(random.random_range(1..=fleet.servers)),
        ..throughout(fleet, effect)
    }
}
