//! `oncue up`: a whole cluster on this machine.

mod etcd;
mod folder;
mod member;

use std::io::Write;
use std::path::PathBuf;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::time::{Duration, Instant};

use anyhow::{Context, Result, bail, ensure};
use oncue_rig::{ClusterFile, Link, Network, Process, Role};
use signal_hook::consts::{SIGHUP, SIGINT, SIGTERM};

use crate::{flags, program};
use etcd::Etcd;
use folder::Folder;
use member::Member;

const GATEWAYS: usize = 2;
const POLL_INTERVAL: Duration = Duration::from_millis(50);
const PROGRESS_INTERVAL: Duration = Duration::from_secs(3);

#[derive(clap::Args)]
pub(crate) struct Arguments {
    /// How many servers. Each shard has three replicas, if there are that many.
    #[arg(long, value_name = "N", default_value_t = 3)]
    #[arg(value_parser = clap::value_parser!(u8).range(1..=250))]
    servers: u8,
    #[command(flatten)]
    cache: flags::NewCacheFlags,
    /// Holds each server's data, the secret, map.toml and cluster.json. Use it again to get the
    /// data back.
    #[arg(long)]
    dir: PathBuf,
    // Off by default. It runs the map as a fleet does, and gains one machine nothing that was
    // measured. It is off because it needs the `etcd` program, and nodes on one machine can share a
    // file. Turn it on to rehearse a fleet. See journal/stewards.md.
    /// Keeps the shard map in an etcd that it starts too. Needs the `etcd` program.
    #[arg(long)]
    etcd: bool,
    // Off by default. It gives links a rate and a buffer, and lets them be cut. It is off because
    // it needs root, and a send then takes 7.0 µs, against 4.4 on loopback. Turn it on to measure,
    // or to test faults of the network. See journal/rig-network.md.
    /// Gives each node a network namespace and a 10 Gbit/s port. Needs root.
    #[arg(long)]
    shaped: bool,
    /// For a slow or loaded machine: requests may take, and wait for a core, this long
    /// [default: 40 in all, and 1 for a core].
    #[arg(long, value_name = "MS", value_parser = flags::milliseconds())]
    timeout_ms: Option<u64>,
    /// The servers' tmpfs. A copy of another cluster's --dir needs its own [default: /dev/shm].
    #[arg(long, value_name = "DIR")]
    memory_dir: Option<PathBuf>,
    // Off by default. It lets `oncue bench --cluster` measure these very servers, and gains them
    // nothing. It is off because any caller could then make a core spin. Turn it on only to
    // measure. No journal entry weighs it; journal/stewards.md has a run that used it.
    /// Also serves `oncue bench --cluster`, whose callers say how much work each call takes.
    #[cfg_attr(feature = "lab", arg(long))]
    #[cfg_attr(not(feature = "lab"), arg(skip))]
    benchmarks: bool,
}

pub(crate) fn run(arguments: Arguments) -> Result<()> {
    let stop = Arc::new(AtomicBool::new(false));
    for signal in [SIGINT, SIGTERM, SIGHUP] {
        signal_hook::flag::register(signal, stop.clone()).context("cannot catch signals")?;
    }
    oncue_log::start();
    program::keep_files_private();
    let folder = Folder::claim(&arguments.dir)?;
    let network = build_network(&arguments)?;
    let (servers, gateways) = network.nodes().split_at(arguments.servers.into());
    let mut etcd = arguments.etcd.then(|| Etcd::start(&folder, &gateways[0])).transpose()?;
    let entry = etcd.as_ref().map(Etcd::entry);
    let write_map = || folder.write_map(servers, &arguments.cache, entry.clone());
    let map = etcd.as_mut().map_or_else(write_map, |etcd| etcd.when_up(write_map))?;
    folder.write_secret()?;

    let etcd_entry = etcd.as_ref().map(|etcd| etcd.description.clone());
    let mut file = ClusterFile { etcd: etcd_entry, ..ClusterFile::default() };
    let is_new = map.caches.iter().any(|cache| cache.epochs.is_empty());
    let mut members = Vec::new();
    for (server, node) in map.servers.into_iter().zip(servers) {
        let (member, entry) = Member::server(&folder, server.name, node, &arguments)?;
        members.push(member);
        file.servers.push(entry);
    }
    for (index, node) in gateways.iter().enumerate() {
        let (member, entry) = Member::gateway(&folder, index, node, arguments.timeout_ms)?;
        members.push(member);
        file.gateways.push(entry);
    }
    file.write(folder.cluster_file())?;

    let founding = is_new.then(|| member::start_founding(&folder, &gateways[0])).transpose()?;
    if wait_until_ready(&mut members, founding, &stop)? {
        announce(&file, &folder)?;
        watch(&mut members, &stop);
        let is_gateway =
            |member: &mut Member| file.gateways.iter().any(|it| it.name == member.name);
        stop_gateways(members.extract_if(.., is_gateway).collect(), &stop)?;
    }
    Ok(())
}

fn build_network(arguments: &Arguments) -> Result<Network> {
    let roles = vec![Role::Host; usize::from(arguments.servers) + GATEWAYS];
    if !arguments.shaped {
        return Ok(Network::loopback(&roles)?);
    }
    let network = Network::shaped_or_loopback(&Link::default(), &roles)?;
    if let Some(reason) = network.fallback_reason() {
        oncue_log::say!("running on loopback, not shaped: {reason}");
    }
    Ok(network)
}

/// Returns false if a signal came first. There is no time limit: a large disk loads slowly, and a
/// shard may be waiting for an operator.
fn wait_until_ready(
    members: &mut [Member],
    mut founding: Option<Process>,
    stop: &AtomicBool,
) -> Result<bool> {
    let mut last_progress = Instant::now();
    while !stop.load(Relaxed) {
        for member in members.iter_mut() {
            if let Some(status) = member.exit_status() {
                bail!("{} ended while starting ({status}); its own message is above", member.name);
            }
        }
        if let Some(status) = founding.as_mut().and_then(Process::exit_status) {
            ensure!(status.success(), "the cluster could not be founded; the reason is above");
            founding = None;
        }
        // The servers can hear of the founding from etcd before it is in the map's file.
        let delay = members.iter().find_map(Member::why_not_ready);
        let delay = delay.or_else(|| founding.as_ref().map(|_| "the founding".into()));
        let Some(delay) = delay else { return Ok(true) };
        if last_progress.elapsed() >= PROGRESS_INTERVAL {
            oncue_log::say!("waiting for {delay}");
            last_progress = Instant::now();
        }
        std::thread::sleep(POLL_INTERVAL);
    }
    Ok(false)
}

fn announce(file: &ClusterFile, folder: &Folder) -> std::io::Result<()> {
    let inside = |netns: &Option<String>| {
        netns.as_ref().map(|name| format!("  in {name}")).unwrap_or_default()
    };
    let mut output = std::io::stdout().lock();
    for server in &file.servers {
        writeln!(
            output,
            "{:3} http://{}/metrics{}",
            server.name,
            server.http,
            inside(&server.netns)
        )?;
    }
    for gateway in &file.gateways {
        writeln!(
            output,
            "{:3} memcached {}{}",
            gateway.name,
            gateway.memcached,
            inside(&gateway.netns)
        )?;
    }
    if let Some(etcd) = &file.etcd {
        writeln!(output, "etcd {}", etcd.url)?;
    }
    let enter = file.gateways[0].netns.as_ref().map(|name| format!("ip netns exec {name} "));
    let map = folder.map_file();
    writeln!(
        output,
        "try: {}{} set greeting hello --map {}",
        enter.unwrap_or_default(),
        program::name(),
        map.display()
    )?;
    writeln!(output, "ready")
}

/// They hold writes that only running servers can save. A server loses nothing by being killed.
fn stop_gateways(mut gateways: Vec<Member>, stop: &AtomicBool) -> Result<()> {
    stop.store(false, Relaxed);
    gateways.iter().for_each(Member::ask_to_stop);
    let mut last_progress = Instant::now();
    while gateways.iter_mut().any(|gateway| gateway.exit_status().is_none()) {
        // Not sooner, since `timeout` and terminals that close send one signal twice.
        if last_progress.elapsed() >= PROGRESS_INTERVAL {
            ensure!(!stop.load(Relaxed), "stopped early; noreply writes may have been dropped");
            oncue_log::say!("waiting for the gateways' noreply writes; a second signal drops them");
            last_progress = Instant::now();
        }
        std::thread::sleep(POLL_INTERVAL);
    }
    for gateway in &mut gateways {
        if let Some(status) = gateway.exit_status().filter(|status| !status.success()) {
            bail!("{} ended while stopping ({status}); its own message is above", gateway.name);
        }
    }
    Ok(())
}

/// Nodes that die stay dead, so that whoever killed one decides how it comes back.
fn watch(members: &mut Vec<Member>, stop: &AtomicBool) {
    while !stop.load(Relaxed) {
        members.retain_mut(|member| {
            let Some(status) = member.exit_status() else { return true };
            oncue_log::say!(
                "{} ended ({status}); its command in cluster.json starts it again",
                member.name
            );
            false
        });
        std::thread::sleep(POLL_INTERVAL);
    }
}
