//! One process of a run: a server, a builder, or both.

mod attached;
mod caches;
mod compute;
mod guest;
mod messages;
mod played;
mod reporter;
mod usage;
mod waits;

use std::io::{stdin, stdout};
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result, anyhow};
use oncue::{Attachable, Config, Cores, Host, Secret, Stats, Time};
use oncue_cache::Server;
use serde::de::DeserializeOwned;

pub(crate) use caches::{FAR_SERVERS, import_keys, shard_map};
pub use compute::Worker;
pub(crate) use compute::{compute_method, compute_service, planned_method, planned_service};
pub(crate) use guest::{GUEST_SERVICE, STATS};
pub use guest::{guest_read_hook, guest_service};
pub(crate) use messages::{
    BuilderSpec, CoreSpec, NodeSpec, Policies, ServerSpec, Start, Status, Visit, send,
};
pub(crate) use reporter::Reporter;
pub(crate) use usage::Usage;

use crate::clock::RunClock;
use crate::load::{Generator, Tasks, probe_writes};
use crate::plan::{OUTCOME_LIMIT_NS, Plan};
use crate::workload::ServiceKind;
use attached::Attached;
use caches::start_store;

/// On shared cores the kernel alone makes a request wait for milliseconds. To refuse it for that
/// would lose pages and help nobody. The report still holds the wait against 1 ms.
pub(crate) const SHARED_CORE_WAIT_MAX: Duration = Duration::from_millis(10);

/// Takes a node's orders from standard input, and carries them out until it is killed.
pub fn main() -> Result<()> {
    let spec: NodeSpec =
        receive().context("`oncue bench` starts this command; run that instead")?;
    if let Some(server @ ServerSpec { only_service: Some(service), .. }) = &spec.server {
        return attached::serve(&spec, server, *service);
    }
    if spec.server.as_ref().is_some_and(|server| server.plays_all) {
        return played::serve(&spec);
    }
    let node = Node::start(&spec)?;
    oncue_rig::keep_thread_to(&spec.spare_cores)?;
    oncue_rig::stop_taking_huge_pages()?;
    let (plan, clock, client) = (node.plan.clone(), node.clock.clone(), node.host.client());
    let attached = node.attached.clone();
    let prober = std::thread::spawn(move || {
        let Start { epoch_ns } = receive()?;
        attached.start_at(Start { epoch_ns })?;
        clock.start_at(Time::from_nanos(epoch_ns));
        let probes_writes = spec.builder.as_ref().is_some_and(|builder| builder.probes_writes);
        if probes_writes { probe_writes(&plan, &clock, &spec, &client) } else { Ok(Vec::new()) }
    });
    let reporter = Reporter {
        plan: &node.plan,
        clock: &node.clock,
        stats: &|| node.stats(),
        handler_waits: &|| Ok([waits::recorded(), node.attached.handler_waits()?].iter().sum()),
        copy_writes: &|| node.store.iter().map(caches::copy_writes).sum(),
        is_ready: &|| node.store.as_ref().is_none_or(caches::is_ready),
        generator: node.generator.as_deref(),
    };
    let last = reporter.report_until_finished(OUTCOME_LIMIT_NS)?;
    let write_gaps = prober.join().expect("probing does not panic")?;
    send(&mut stdout(), &Status { write_gaps, ..last })?;
    // Other nodes may still need this one.
    loop {
        std::thread::park();
    }
}

pub(crate) fn receive<T: DeserializeOwned>() -> Result<T> {
    let mut line = String::new();
    stdin().read_line(&mut line)?;
    Ok(serde_json::from_str(&line)?)
}

struct Node {
    plan: Arc<Plan>,
    clock: RunClock,
    host: Host,
    attached: Arc<Attached>,
    store: Option<Server>,
    generator: Option<Arc<Generator>>,
}

impl Node {
    fn start(spec: &NodeSpec) -> Result<Self> {
        let spec = &mut spec.clone();
        let tasks = if spec.policies.tokio_pages { Tasks::start(spec)? } else { None };
        let (plan, clock) =
            (Arc::new(Plan::new(spec.workload.clone(), spec.size)), RunClock::default());
        let mut binding = Host::bind(config(spec)?)?;
        let (mut store, mut generator) = (None, None);
        let (attached, mut names) = (Arc::new(Attached::default()), Vec::new());
        if let Some(server) = &spec.server {
            store = start_store(&plan, &clock, spec, server, binding.client())?;
            for service in store.iter().flat_map(Server::services) {
                binding = binding.service(service);
            }
            for (index, service) in plan.workload.services.iter().enumerate() {
                if !(server.is_measured && matches!(service.kind, ServiceKind::Compute(_))) {
                    continue;
                }
                let cores = service.guaranteed_cores * plan.shrink();
                if spec.policies.attached {
                    attached.spawn(spec, server, index)?;
                    names.push(Attachable {
                        guaranteed_cores: cores,
                        ..Attachable::new(&service.name)
                    });
                } else {
                    let worker = Worker::new(&plan, &clock, index, server.index);
                    binding = binding
                        .service(planned_service(&plan, service, worker).guaranteed_cores(cores));
                }
            }
        }
        if let Some(builder) = &spec.builder {
            let made = Arc::new(Generator::new(
                plan.clone(),
                clock.clone(),
                spec,
                builder,
                (&binding, tasks),
            )?);
            binding = binding.poller(made.clone());
            generator = Some(made);
        }
        if !names.is_empty() {
            binding = binding.attachments(attached::config(spec, names));
        }
        let host = binding.start()?;
        attached.wait()?;
        Ok(Self { plan, clock, host, attached, store, generator })
    }

    fn stats(&self) -> Stats {
        let mut stats = self.host.stats();
        self.generator.iter().for_each(|generator| generator.add_usage(&mut stats));
        stats
    }
}

/// The shipped defaults, but for the workload's link and the policies under test.
fn config(spec: &NodeSpec) -> Result<Config> {
    let (fleet, mut config) = (&spec.workload.fleet, Config::new(spec.listen));
    config.secret = Secret::load(&spec.secret_file)?;
    config.cores = match spec.cores.clone() {
        CoreSpec::Pinned(cores) => Cores::Pinned(cores),
        CoreSpec::Floating(count) => Cores::Floating(count),
    };
    let is_alone = spec.visit.as_ref().is_some_and(|visit| visit.is_remote);
    if matches!(spec.cores, CoreSpec::Floating(_)) && !is_alone {
        config.core_wait_max = SHARED_CORE_WAIT_MAX;
    }
    config.grants = spec.policies.grants.parse().map_err(|error| anyhow!("{error}"))?;
    config.prefix = spec.policies.prefix.parse().map_err(|error| anyhow!("{error}"))?;
    config.lending = spec.policies.lending.parse().map_err(|error| anyhow!("{error}"))?;
    config.datapath = spec.policies.datapath.parse().map_err(|error| anyhow!("{error}"))?;
    config.interface.clone_from(&spec.policies.interface);
    config.mtu = fleet.mtu;
    config.link_gbit = fleet.link_gbit;
    config.port_buffer_bytes = fleet.port_buffer_kb << 10;
    Ok(config)
}
