//! What every host may read and none may change.

use std::collections::BTreeSet;
use std::ops::Range;
use std::sync::Mutex;

use anyhow::{Result, ensure};
use oncue_bench::bursts::Burst;
use oncue_bench::payload::Pattern;
use oncue_bench::plan::{Key, Placement, Plan, REPLICAS, Size, Window};
use oncue_bench::workload::{Effect, Loss, ServiceKind, Workload};
use oncue_proto::{Downlink, MethodId, Settings};
use oncue_sched::{MethodSpec, ServiceSpec};
use oncue_store::Table;
use rand::Rng;
use rand::seq::index::sample_array;

use crate::hardware::flight_ns;
use crate::reports::Reports;
use crate::streams::Script;
use crate::{Balance, ComputeReplicas, NEVER, Options, SlowServers};

/// The service that carries replication. It comes after the workload's own.
const STORE_SERVICE: &str = "oncue-store";

/// Every service has these two methods.
pub(crate) const METHODS: [MethodSpec; 2] =
    [MethodSpec { name: "read", is_write: false }, MethodSpec { name: "write", is_write: true }];

/// The real client fetches a larger value in two calls. Here it is cut short instead.
const VALUE_BYTES_MAX: usize = oncue_store::wire::PART_BYTES_MAX;

/// The real slice's round trip is 21 µs, nearly all of which is two sends and two receives.
const SLICE_ONE_WAY_NS: u64 = 2_000;

pub(crate) struct World {
    pub(crate) plan: Plan,
    pub(crate) options: Options,
    pub(crate) settings: Settings,
    pub(crate) placement: Placement,
    /// The hosts that build pages. Servers come first, and incast senders last.
    pub(crate) builders: Range<usize>,
    /// What the one builder sends, if that is not pages.
    pub(crate) burst: Option<Burst>,
    /// What the builders send, if that is one stream.
    pub(crate) script: Option<Script>,
    /// For each incast sender, its event and its number in that.
    pub(crate) incast_senders: Vec<(usize, usize)>,
    pub(crate) services: Vec<ServiceSpec>,
    /// What every shard starts with, if anything.
    pub(crate) ballast: Option<Table>,
    /// For each service, as in [`METHODS`].
    methods: Vec<[MethodId; 2]>,
    losses: Vec<(Window, Loss, BTreeSet<usize>)>,
    /// When the warm-up starts, which is the origin of the plan's times.
    pub(crate) epoch_ns: u64,
    /// What callers know under [`Balance::LeastLoaded`].
    pub(crate) reports: Reports,
}

impl World {
    pub(crate) fn new(workload: &Workload, mut options: Options) -> Result<Self> {
        let fleet = &workload.fleet;
        let servers = options.servers.unwrap_or(fleet.servers);
        ensure!(
            servers == 1 || servers >= REPLICAS,
            "a shard has {REPLICAS} replicas, so ask for at least {REPLICAS} servers, or 1 for a slice"
        );
        ensure!(
            fleet.cores.max(workload.services.len() + 1) <= Downlink::LANES_MAX,
            "the simulator takes up to 64 cores and 63 services on a server; use fewer"
        );
        let size = Size { servers, shards: servers, cores: fleet.cores, whole_pages: servers > 1 };
        let plan = Plan::new(workload.clone(), size);
        let builders = match (size.whole_pages, fleet.builders) {
            (false, _) => REPLICAS..REPLICAS + 1,
            (true, 0) => 0..servers,
            (true, builders) => servers..servers + (builders * servers).div_ceil(fleet.servers),
        };
        if let Some(round_trip) = options.round_trip {
            ensure!(round_trip.as_micros() >= 1, "ask for a round trip of at least 1 µs");
            options.hardware.one_way_ns = round_trip.as_nanos() as u64 / 2;
        } else if !size.whole_pages {
            options.hardware.one_way_ns = SLICE_ONE_WAY_NS;
        }
        let (mut incast_senders, mut losses) = (Vec::new(), Vec::new());
        for (index, event, window) in plan.events() {
            match &event.effect {
                Effect::Incast(incast) => {
                    incast_senders.extend((0..incast.senders).map(|sender| (index, sender)));
                }
                Effect::Loss(loss) => {
                    losses.push((window, *loss, plan.event_servers(index).into_iter().collect()));
                }
                _ => {}
            }
        }
        let services = services(workload);
        let ids = |service: &ServiceSpec| METHODS.map(|it| MethodId::new(service.name, it.name));
        Ok(Self {
            settings: settings(workload, &options),
            placement: plan.placement().clone(),
            ballast: (options.ballast_bytes > 0).then(|| ballast(options.ballast_bytes)),
            methods: services.iter().map(ids).collect(),
            epoch_ns: NEVER,
            reports: Reports::idle(servers.max(REPLICAS), services.len()),
            plan,
            options,
            builders,
            burst: None,
            script: None,
            incast_senders,
            services,
            losses,
        })
    }

    pub(crate) fn hosts(&self) -> usize {
        self.builders.end + self.incast_senders.len()
    }

    /// Builders draw these, as the product's do unless they are given one.
    pub(crate) fn builder_number(&self, host: usize) -> u64 {
        xxhash_rust::xxh3::xxh3_64_with_seed(&host.to_le_bytes(), self.plan.workload.seed)
    }

    pub(crate) fn is_slice(&self) -> bool {
        !self.plan.size.whole_pages
    }

    /// On a slice, the one host that plays every builder.
    pub(crate) fn is_crowd(&self, host: usize) -> bool {
        self.is_slice() && self.builders.contains(&host)
    }

    pub(crate) fn store_service(&self) -> usize {
        self.services.len() - 1
    }

    pub(crate) fn method(&self, service: usize, is_write: bool) -> MethodId {
        self.methods[service][usize::from(is_write)]
    }

    /// The servers that may answer one call to a service's shard, if they are not the ring's.
    pub(crate) fn compute_replicas(
        &self,
        service: usize,
        shard: usize,
        random: &mut impl Rng,
    ) -> Option<[usize; REPLICAS]> {
        let spec = &self.plan.workload.services[service];
        match (&spec.kind, self.options.compute_replicas) {
            (ServiceKind::Cache(_), _) | (_, ComputeReplicas::Ring) => None,
            (_, ComputeReplicas::Scattered) if self.placement.copies() > REPLICAS => None,
            (_, ComputeReplicas::Scattered) => Some(self.placement.scattered(&spec.name, shard)),
            (_, ComputeReplicas::Any) => Some(self.any_servers(service, random)),
        }
    }

    fn any_servers(&self, service: usize, random: &mut impl Rng) -> [usize; REPLICAS] {
        let mut servers: [usize; REPLICAS] =
            sample_array(random, self.placement.servers).expect("there are enough servers");
        if self.options.balance == Balance::LeastLoaded {
            let least_loaded = self.reports.least_loaded(service, random);
            let place = servers.iter().position(|&server| server == least_loaded).unwrap_or(0);
            servers[place] = servers[0];
            servers[0] = least_loaded;
        }
        servers
    }

    /// Numbers the shards of all caches together.
    pub(crate) fn shard_id(&self, key: Key) -> u32 {
        (key.service() * self.plan.size.servers + key.shard()) as u32
    }

    pub(crate) fn value(&self, key: Key, write_id: u32) -> Pattern {
        let value = self.plan.value(key, write_id);
        Pattern { bytes: value.bytes.min(VALUE_BYTES_MAX), ..value }
    }

    /// How long a packet that leaves at `at_ns` takes to cross the fabric between two hosts.
    pub(crate) fn flight_ns(&self, at_ns: u64, ends: [usize; 2]) -> u64 {
        let is_slow = |it: &SlowServers| {
            ends[1] < self.placement.servers && ends[1].is_multiple_of(it.one_in)
        };
        let delay = self.options.slow_servers.filter(is_slow).map_or(0, |it| it.delay.as_nanos());
        flight_ns(self.options.hardware.one_way_ns, self.plan.workload.seed, ends, at_ns)
            + delay as u64
    }

    /// How packets between two hosts are being harmed.
    pub(crate) fn loss(&self, now_ns: u64, ends: [usize; 2]) -> Option<Loss> {
        let plan_ns = now_ns.checked_sub(self.epoch_ns)?;
        let applies = |(window, _, servers): &&(Window, _, BTreeSet<usize>)| {
            window.contains(plan_ns) && ends.iter().any(|end| servers.contains(end))
        };
        self.losses.iter().find(applies).map(|&(_, loss, _)| loss)
    }
}

fn settings(workload: &Workload, options: &Options) -> Settings {
    Settings {
        grants: options.grants,
        prefix: options.prefix,
        mtu: workload.fleet.mtu,
        link_gbit: workload.fleet.link_gbit,
        port_buffer_bytes: workload.fleet.port_buffer_kb << 10,
        ..Settings::default()
    }
}

fn services(workload: &Workload) -> Vec<ServiceSpec> {
    let own = workload.services.iter().map(|it| (lasting(&it.name), it.guaranteed_cores));
    let spec =
        |(name, guaranteed_cores)| ServiceSpec { name, guaranteed_cores, methods: METHODS.into() };
    own.chain([(STORE_SERVICE, 0.0)]).map(spec).collect()
}

/// The scheduler wants names that live for ever, so each is leaked, once.
fn lasting(name: &str) -> &'static str {
    static NAMES: Mutex<BTreeSet<&str>> = Mutex::new(BTreeSet::new());
    let mut names = NAMES.lock().expect("nothing panics under this lock");
    let name = names.get(name).copied().unwrap_or_else(|| name.to_owned().leak());
    names.insert(name);
    name
}

fn ballast(bytes: usize) -> Table {
    let (mut table, value) = (Table::new(0), [0; 1024]);
    for key in 0..bytes.div_ceil(value.len()) {
        table.insert(format!("ballast{key}").as_bytes(), &value).expect("it is a small value");
    }
    table
}

#[cfg(test)]
mod tests {
    use std::time::Duration;

    use super::*;

    const CACHE: usize = 0;
    const COMPUTE: usize = 2;

    fn herd(compute_replicas: ComputeReplicas, balance: Balance) -> World {
        let workload: Workload = include_str!("../../../workloads/herd.toml").parse().unwrap();
        World::new(&workload, Options { compute_replicas, balance, ..Options::default() }).unwrap()
    }

    fn replicas(world: &World, service: usize) -> Option<[usize; REPLICAS]> {
        world.compute_replicas(service, 5, &mut rand::rng())
    }

    #[test]
    fn compute_services_are_scattered_unless_a_ring_is_asked_for_and_caches_never_are() {
        let world = herd(ComputeReplicas::default(), Balance::Credit);
        assert_eq!(replicas(&world, CACHE), None);
        assert!(replicas(&world, COMPUTE).is_some_and(|it| it != world.placement.replicas(5)));
        assert_eq!(replicas(&herd(ComputeReplicas::Ring, Balance::Credit), COMPUTE), None);
    }

    #[test]
    fn with_any_server_allowed_only_the_control_crowds_onto_the_least_loaded() {
        let firsts = |balance| -> BTreeSet<usize> {
            let mut world = herd(ComputeReplicas::Any, balance);
            let queue = |server| (Duration::from_micros(u64::from(server != 7)), Duration::ZERO);
            let services = world.services.len();
            world.reports = Reports::new((0..1000).map(|it| vec![queue(it); services]).collect());
            assert_eq!(replicas(&world, CACHE), None);
            let draws = (0..5000).map(|_| replicas(&world, COMPUTE).unwrap());
            let distinct = draws.inspect(|&it| assert_eq!(BTreeSet::from(it).len(), REPLICAS));
            distinct.map(|servers| servers[0]).collect()
        };
        assert_eq!(firsts(Balance::LeastLoaded), BTreeSet::from([7]));
        assert!(firsts(Balance::Credit).len() > 900);
    }
}
