//! From the hosts' totals to the report that the real rigs make.

use std::collections::BTreeMap;
use std::ops::Range;

use oncue_bench::measure::{
    CopyWrites, CpuShares, Latencies, LinkShares, Report, ServerFigures, Setting, Tally,
};
use oncue_bench::workload::Effect;

use super::faults::Faults;
use crate::fleet::Fleet;
use crate::hardware::Fabric;
use crate::host::Totals;

/// The sums over the servers and over the builders, at one instant.
pub(super) struct Reading {
    servers: Totals,
    builders: Totals,
    uplink_drops: u64,
}

impl Reading {
    pub(super) fn take(fleet: &mut Fleet) -> Self {
        let (servers, builders) = (0..fleet.world.plan.size.servers, fleet.world.builders.clone());
        let uplink_drops = fleet.fabric.as_ref().map_or(0, Fabric::drops);
        let mut sum = |hosts: Range<usize>| {
            let mut totals = Totals::new();
            hosts.for_each(|host| fleet.act_on(host, |host, _| host.add_totals(&mut totals)));
            totals
        };
        Self { servers: sum(servers), builders: sum(builders), uplink_drops }
    }
}

pub(super) fn report(fleet: &Fleet, tally: &Tally, readings: &[Reading], faults: Faults) -> Report {
    let [first, last] = readings else { unreachable!("the run has passed both readings") };
    let growth = |first: &Totals, last: &Totals| -> BTreeMap<String, u64> {
        last.iter().map(|(&name, total)| (name.into(), total - first[name])).collect()
    };
    let servers = growth(&first.servers, &last.servers);
    let mut builders = growth(&first.builders, &last.builders);
    let (world, plan) = (&fleet.world, &fleet.world.plan);
    for (index, service) in plan.workload.services.iter().enumerate() {
        let calls = fleet.books().map(|books| books.stalled_in_making[index]).sum();
        builders.insert(format!("stalled_in_making.{}", service.name), calls);
    }
    let server_seconds = plan.workload.seconds * plan.size.servers as f64;
    let link_share =
        |name| servers[name] as f64 * 8e-9 / plan.workload.fleet.link_gbit / server_seconds;
    let end_ns = world.epoch_ns + plan.end_ns();
    let gaps_ns = fleet.hosts().filter_map(|host| host.builder.as_ref()?.write_gap_max_ns(end_ns));
    // A promise, so it covers the warm-up too.
    let core_wait_max_ns = fleet.hosts().map(|host| host.core_wait_max_ns()).max();
    let handler_waits: Latencies = fleet.books().map(|books| &books.handler_waits).sum();
    let other_drops = |name| if world.builders.start > 0 { builders[name] } else { 0 };
    let uplink_drops = last.uplink_drops - first.uplink_drops;
    let figures = ServerFigures {
        core_wait_max_us: core_wait_max_ns.unwrap_or(0).div_ceil(1000),
        handler_wait_us: handler_waits.recorded_quantiles(),
        refused_after_admission: servers["refused_after_admission"],
        write_gap_max_ms: gaps_ns.max().map(|gap_ns| gap_ns as f64 / 1e6),
        cpu: cpu_shares(&servers),
        builder_cpu: cpu_shares(&builders),
        link: LinkShares { inward: link_share("bytes_in"), outward: link_share("bytes_out") },
        port_drops: servers["port_drops"] + other_drops("port_drops") + uplink_drops,
        socket_drops: servers["socket_drops"] + other_drops("socket_drops"),
        calls_per_send: servers["calls_answered"] as f64 / servers["sends"].max(1) as f64,
        core_moves_per_second: servers["core_moves"] as f64 / server_seconds,
        stall_share: core_share(&servers, "stalled_ns"),
        copy_writes: CopyWrites {
            applied: servers["copy_writes_applied"],
            fed: servers["copy_writes_fed"],
        },
        server_counters: servers,
        builder_counters: builders,
        ..ServerFigures::default()
    };
    Report::new(plan, world.options.slo, setting(fleet, faults), tally, figures)
}

fn core_share(totals: &BTreeMap<String, u64>, name: &str) -> f64 {
    totals[name] as f64 / totals["cores_ns"].max(1) as f64
}

fn cpu_shares(totals: &BTreeMap<String, u64>) -> CpuShares {
    let [handlers, transport, stalled] =
        ["handlers_ns", "transport_ns", "stalled_ns"].map(|name| core_share(totals, name));
    CpuShares { handlers, transport, polling: (1.0 - handlers - transport - stalled).max(0.0) }
}

fn setting(fleet: &Fleet, faults: Faults) -> Setting {
    let (world, options) = (&fleet.world, &fleet.world.options);
    let (size, full_size) = (world.plan.size, &world.plan.workload.fleet);
    let builder_hosts = if world.builders.start > 0 { world.builders.len() } else { 0 };
    let builders = fleet.hosts().skip(world.builders.start).take(builder_hosts);
    let callers = if world.is_slice() { full_size.builders } else { builder_hosts };
    Setting {
        system: "oncue",
        rig: "sim",
        servers: size.servers,
        cores: size.cores,
        builders: callers,
        callers,
        bundles: world.plan.workload.bundling,
        copies: world.placement.copies(),
        builder_cores: builders.map(|host| host.cores()).sum(),
        pinned: true,
        shaped: true,
        encrypted: false,
        datapath: "sockets".into(),
        grants: options.grants.to_string(),
        prefix: options.prefix.to_string(),
        lending: options.lending.to_string(),
        attached: false,
        skipped_events: faults.queue.waiting().map(|fault| Effect::Fault(fault).kind()).collect(),
        faults: faults.made.into_iter().map(|(record, _)| record).collect(),
        notes: vec![
            "every figure is simulated, and memory is not measured".into(),
            format!(
                "a send costs {} ns, and a step of the protocol {} ns",
                options.hardware.send_ns, options.hardware.step_ns
            ),
            format!(
                "the round trip is {} µs, and jitter adds up to a tenth",
                options.hardware.one_way_ns / 500
            ),
            format!("callers balance by {}", options.balance),
            format!("compute replicas: {}", options.compute_replicas),
        ],
    }
}
