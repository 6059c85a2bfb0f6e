//! The network and the processes of one run.

use std::net::{Ipv4Addr, SocketAddr};
use std::ops::Range;

use anyhow::Result;
use oncue::Secret;
use oncue_rig::{Link, Network, Role, Scratch};

use super::Options;
use super::layout::{Layout, Seat};
use super::member::Member;
use super::running::RunningCluster;
use crate::clock::RunClock;
use crate::node::{BuilderSpec, NodeSpec, Policies, ServerSpec, Visit, import_keys};
use crate::plan::Plan;

/// Every node has an address of its own, so all can use the same port.
const PORT: u16 = 7400;
/// Played servers listen on all addresses, which on loopback are other runs' too. So their first
/// port is drawn from these, below those that the kernel hands out.
const PLAYED_PORTS: Range<u16> = 10_000..30_000;

/// Dropping it ends the processes, then removes their network and their folders.
pub(super) struct Fleet {
    /// In the order of the layout's seats, and of the network's nodes.
    pub(super) members: Vec<Member>,
    pub(super) network: Network,
    pub(super) scratch: Scratch,
    /// The far servers' disks.
    _far_scratch: Option<Scratch>,
    /// With one, the members are only builders.
    pub(super) running: Option<RunningCluster>,
    pub(super) plan: Plan,
    pub(super) clock: RunClock,
}

impl Fleet {
    pub(super) fn spawn(
        plan: Plan,
        layout: &Layout,
        options: &Options,
        running: Option<(RunningCluster, Visit)>,
    ) -> Result<Self> {
        let (running, visit) = running.unzip();
        let (network, scratch) = (network(&plan, layout, options)?, Scratch::new()?);
        let has_far = layout.seats.iter().any(|seat| seat.is_far);
        let far_scratch = has_far.then(Scratch::in_memory).transpose()?;
        if options.peer.is_some() {
            network.tune_tcp()?;
        }
        let seats = || layout.seats.iter().zip(network.nodes());
        let hosts = seats().filter(|(seat, _)| seat.holds_replicas);
        let servers: Vec<_> = hosts.clone().flat_map(server_addresses).collect();
        let policies = policies(options, &network);
        let secret_file = scratch.path().join("secret");
        let secret = running.as_ref().map_or_else(Secret::generate, |it| it.secret.clone());
        secret.save(&secret_file)?;
        let mut specs = Vec::new();
        for (index, (seat, node)) in seats().enumerate() {
            let name = match index.checked_sub(hosts.clone().count()) {
                None => format!("s{index}"),
                Some(builder) => format!("b{builder}"),
            };
            let spec = NodeSpec {
                workload: plan.workload.clone(),
                size: plan.size,
                slo: options.slo,
                policies: policies.clone(),
                listen: match role(seat) {
                    Role::Host if visit.is_none() => SocketAddr::new(node.ip(), PORT),
                    _ => (Ipv4Addr::UNSPECIFIED, 0).into(),
                },
                secret_file: secret_file.clone(),
                cores: seat.cores.clone(),
                spare_cores: layout.spare_cores_of(seat).into(),
                servers: servers.clone(),
                visit: visit.clone(),
                folder: far_scratch
                    .as_ref()
                    .filter(|_| seat.is_far)
                    .unwrap_or(&scratch)
                    .path()
                    .join(&name),
                server: seat.holds_replicas.then_some(ServerSpec {
                    index,
                    is_measured: index < plan.size.servers,
                    plays_all: seat.played_servers > 0,
                    only_service: None,
                }),
                builder: seat.makes_calls().then(|| builder_spec(&plan, layout, index, node)),
            };
            specs.push((name, spec));
        }
        if options.peer.is_none() {
            store_keys(&plan, layout, &specs)?;
        }
        let mut members = Vec::new();
        for ((name, spec), node) in specs.into_iter().zip(network.nodes()) {
            // It loads its keys on its own cores, so that a restart does not slow the other nodes.
            let own_cores = spec.cores.pinned().unwrap_or(&spec.spare_cores);
            let launch = options.node_command.clone().on(node).pinned(own_cores).piped();
            members.push(Member::spawn(name, &launch, spec)?);
        }
        Ok(Self {
            members,
            network,
            scratch,
            _far_scratch: far_scratch,
            running,
            plan,
            clock: RunClock::default(),
        })
    }

    /// Those that the report is about.
    pub(super) fn servers(&self) -> impl Iterator<Item = &Member> {
        self.members
            .iter()
            .filter(|member| member.spec.server.as_ref().is_some_and(|server| server.is_measured))
    }

    pub(super) fn builders(&self) -> impl Iterator<Item = &Member> {
        self.members.iter().filter(|member| member.spec.builder.is_some())
    }
}

fn policies(options: &Options, network: &Network) -> Policies {
    Policies {
        grants: options.grants.to_string(),
        prefix: options.prefix.to_string(),
        lending: options.lending.to_string(),
        attached: options.attached,
        datapath: options.datapath.to_string(),
        hedging: options.hedging,
        tokio_pages: options.tokio_pages,
        interface: network.is_shaped().then(|| "eth0".into()),
    }
}

/// Fills the real servers' folders, on all the run's cores, since no node has started yet.
fn store_keys(plan: &Plan, layout: &Layout, specs: &[(String, NodeSpec)]) -> Result<()> {
    let specs = specs.iter().map(|(_, spec)| spec);
    let is_real = |spec: &&NodeSpec| spec.server.as_ref().is_some_and(|server| !server.plays_all);
    let servers: Vec<_> = specs.clone().filter(is_real).collect();
    let Some(first) = servers.first() else { return Ok(()) };
    let folders: Vec<_> = servers.iter().map(|spec| spec.folder.clone()).collect();
    let pinned = specs.filter_map(|spec| spec.cores.pinned()).flatten();
    oncue_rig::keep_thread_to(&Vec::from_iter(pinned.chain(&layout.spare_cores).copied()))?;
    import_keys(plan, first, &folders)?;
    Ok(oncue_rig::keep_thread_to(&layout.spare_cores)?)
}

/// Played servers are dealt to their seat's cores in turn, and each core has a port.
fn server_addresses((seat, node): (&Seat, &oncue_rig::Node)) -> Vec<SocketAddr> {
    let first = if seat.played_servers == 0 { PORT } else { rand::random_range(PLAYED_PORTS) };
    let ports = (first..).take(seat.cores.count()).cycle();
    node.addresses().zip(ports).map(SocketAddr::from).collect()
}

fn role(seat: &Seat) -> Role {
    match seat.builders + seat.incast_senders + seat.holders + seat.played_servers {
        0 => Role::Host,
        addresses => Role::Crowd { addresses },
    }
}

fn network(plan: &Plan, layout: &Layout, options: &Options) -> oncue_rig::Result<Network> {
    let (fleet, roles) = (&plan.workload.fleet, layout.seats.iter().map(role).collect::<Vec<_>>());
    let link = Link {
        gbit: fleet.link_gbit,
        port_buffer_bytes: fleet.port_buffer_kb << 10,
        mtu: fleet.mtu,
    };
    if options.shape && layout.seats[0].holds_replicas {
        Network::shaped_or_loopback(&link, &roles)
    } else {
        Network::loopback(&roles)
    }
}

fn builder_spec(plan: &Plan, layout: &Layout, index: usize, node: &oncue_rig::Node) -> BuilderSpec {
    let processes = |seats: &[Seat]| seats.iter().filter(|seat| seat.makes_calls()).count() as u32;
    let weights: usize = layout.seats.iter().map(|seat| seat.page_weight).sum();
    let (seat, mut addresses) = (&layout.seats[index], node.addresses());
    BuilderSpec {
        number: processes(&layout.seats[..index]),
        processes: processes(&layout.seats),
        probes_writes: layout.makes_faults()
            && plan.workload.has_faults()
            && index + 1 == layout.seats.len(),
        page_share: layout.page_share * seat.page_weight as f64 / weights as f64,
        builders: addresses.by_ref().take(seat.builders).collect(),
        holders: addresses.by_ref().take(seat.holders).collect(),
        incast_senders: addresses.take(seat.incast_senders).collect(),
    }
}
