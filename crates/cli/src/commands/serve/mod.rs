//! `oncue serve`: one server of the store.

mod drain;
mod events;
pub(crate) mod file;
mod http;
mod memory;
mod metrics;
mod snapshot;

use std::net::{SocketAddr, ToSocketAddrs};
use std::os::unix::process::CommandExt;
use std::path::PathBuf;
use std::process::Command;
use std::sync::atomic::AtomicBool;
use std::time::Duration;

use anyhow::{Context, Result};
use oncue::{Binding, Config, Cores, Host};
use oncue_cache::{Server, ServerConfig, ShardMap};
use oncue_fleet::{MapSource, steward};

pub(crate) use self::snapshot::Snapshot;
use crate::flags::{AttachFlags, DaemonFlags, MapFlag};
use crate::node;

const NAME_POLL_INTERVAL: Duration = Duration::from_millis(500);

#[derive(clap::Args)]
pub(crate) struct Arguments {
    /// A TOML file whose keys are these flags, such as deploy/server.toml. Flags win over it.
    #[arg(long, value_name = "FILE")]
    config: Option<PathBuf>,
    #[command(flatten)]
    map: MapFlag,
    /// Which of the map's servers this is. It takes calls on the map's address for it.
    #[arg(long)]
    name: String,
    // None by default. With one, a host opens calls that were sealed for another address; there is
    // no gain to measure. It is off because a host cannot find those out, and must not open what
    // was meant for another. Set it behind a NAT. See journal/encryption.md.
    /// Other addresses that callers know it by, as through a NAT.
    #[arg(long, value_name = "IP:PORT,..", value_delimiter = ',')]
    alias: Vec<SocketAddr>,
    /// Where it keeps its data.
    #[arg(long, value_name = "DIR")]
    pub(crate) data_dir: PathBuf,
    /// A tmpfs that outlives the process, by which a restart proves that its disk is current. In a
    /// container, mount one of the host's.
    #[arg(long, value_name = "DIR", default_value = "/dev/shm")]
    memory_dir: PathBuf,
    /// Where it serves /metrics, /ready, /can-stop and /healthz.
    #[arg(long, value_name = "IP:PORT", default_value = "127.0.0.1:7480")]
    http: SocketAddr,
    /// Writes are refused beyond this much data [default: 4096, or a third of what its cgroup's
    /// limit leaves after 80 MiB, if that is less].
    #[arg(long, value_name = "MIB", value_parser = clap::value_parser!(u32).range(1..))]
    memory_limit_mib: Option<u32>,
    /// Rests this long between two readings of its data, which find and mend rot [default: 3600].
    #[arg(long, value_name = "SECONDS", value_parser = clap::value_parser!(u32).range(1..))]
    scrub_interval_seconds: Option<u32>,
    // Off by default. It lets `oncue bench --cluster` measure these very servers, and gains them
    // nothing. It is off because any caller could then make a core spin. Turn it on only to
    // measure. No journal entry weighs it; journal/stewards.md has a run that used it.
    /// Also serves `oncue bench --cluster`, whose callers say how much work each call takes.
    #[cfg(feature = "lab")]
    #[arg(long)]
    benchmarks: bool,
    #[command(flatten)]
    attach: AttachFlags,
    #[command(flatten)]
    daemon: DaemonFlags,
}

impl Arguments {
    /// All that can be read and checked without taking a port or a folder.
    pub(crate) fn resolve(&self) -> Result<(MapSource, Config)> {
        let source = self.map.open_for_server(&self.name, &Server::kept_map(&self.data_dir))?;
        let (map, name) = (source.latest(), &self.name);
        let entry = map.servers.iter().find(|server| server.name == *name).with_context(|| {
            let names: Vec<_> = map.servers.iter().map(|server| &*server.name).collect();
            let names = names.join(", ");
            let advice = format!("give --name one of {names}, or use `oncue cluster add`");
            format!("the map has no server {name}; {advice}")
        })?;
        let mut config = self.daemon.host.config(source.own_address(&entry.name)?);
        (config.secret, config.aliases) = (self.map.secret()?, self.alias.clone());
        config.check()?;
        Ok((source, config))
    }

    /// The same, once the server's host name leads to this machine. A new pod's name is missing
    /// from DNS at first, or has the address of the pod before it.
    fn resolve_once_named(&self) -> Result<(MapSource, Config)> {
        loop {
            let (source, config) = self.resolve()?;
            let map = source.latest();
            let host = map.servers[map.server_index(&self.name)?].host.as_deref();
            let Some(host) = host.filter(|_| !node::is_here(config.listen)) else {
                return Ok((source, config));
            };
            tracing::warn!("waiting until the name {host} has an address of this machine");
            loop {
                std::thread::sleep(NAME_POLL_INTERVAL);
                if (host, 0).to_socket_addrs().is_ok_and(|mut all| all.any(node::is_here)) {
                    break;
                }
            }
        }
    }
}

/// A server that has loaded its disk and takes calls.
struct Running {
    name: String,
    source: MapSource,
    host: Host,
    server: Server,
    memory_limit_bytes: u64,
    is_draining: AtomicBool,
    /// The address that it listens on.
    address: SocketAddr,
}

/// Runs until it is told to stop. Whatever it has confirmed is on disk, so killing it is safe too.
pub(crate) fn run(arguments: Arguments, as_next_release: bool) -> Result<()> {
    let starting = drain::Starting::begin()?;
    arguments.daemon.log.start();
    crate::program::raise_file_limit()?;
    crate::program::keep_files_private();
    let runtime = node::runtime(1)?;
    // First, so that `/ready` says "not yet" while a large disk loads.
    let listener = runtime.block_on(node::listen(arguments.http, "--http"))?;
    let running = http::Shared::default();
    runtime.spawn(http::serve(listener, running.clone()));
    let started = start(arguments, running.clone(), as_next_release)?;
    let started = running.get_or_init(|| started);
    runtime.spawn(events::log_changes(running.clone()));
    let mut signals = starting.catch_signals()?;
    let (follower, waiting) = (running.clone(), signals.handle());
    let mut has_heard = false;
    started.source.follow(move |map| {
        let Running { name, server, source, address, .. } = follower.wait();
        if !has_heard {
            // It may have started by a copy of the map, before etcd had answered.
            if map.etcd.is_some() && source.own_address(name).is_ok_and(|it| it != *address) {
                tracing::warn!("etcd has another address for it, so it starts again");
                waiting.close();
            }
            let unread = |error: oncue_fleet::Error| oncue_cache::Error::Invalid(error.to_string());
            server.hear_of_entries(&source.kept_entries().map_err(unread)?)?;
            has_heard = true;
        }
        server.follow(map)?;
        if server.needs_restart() {
            tracing::warn!("it started without a cache that it must hold, so it starts again");
            waiting.close();
        }
        Ok(())
    })?;
    let [reporter, sealer, checker, holder, counter] = [(); 5].map(|()| running.clone());
    let unwitnessed = move || reporter.wait().server.unwitnessed_entries();
    let serves = move || sealer.wait().server.serves_every_shard();
    started.source.keep_entries(started.name.clone(), unwitnessed, serves, move |kept| {
        checker.wait().server.hold_against(kept)
    })?;
    let versions = move || counter.wait().server.last_versions();
    started.source.keep_ceilings(started.name.clone(), versions)?;
    started.source.keep_warranting(started.name.clone(), move |read| {
        holder.wait().server.renew_warrants(read)
    })?;
    steward::start(started.source.clone(), started.host.client(), started.name.clone())?;
    let was_told = signals.forever().next().is_some();
    drain::drain(started);
    // Freeing every key, one by one, would take seconds.
    std::mem::forget(running);
    if was_told || signals.pending().next().is_some() { Ok(()) } else { start_again() }
}

/// In this process, so that it needs no supervisor.
fn start_again() -> Result<()> {
    // The path keeps the process's name, but an installer may have replaced that file.
    let program = std::env::current_exe().ok().filter(|path| path.exists());
    let mut command = Command::new(program.unwrap_or("/proc/self/exe".into()));
    let mut words = std::env::args_os();
    command.arg0(words.next().unwrap_or_default()).args(words);
    oncue_log::flush();
    Err(command.exec()).context("cannot start again; start it")
}

#[cfg_attr(not(feature = "lab"), expect(unused_mut, unused_variables))]
fn start(arguments: Arguments, running: http::Shared, as_next_release: bool) -> Result<Running> {
    let ((source, mut config), name) = (arguments.resolve_once_named()?, &arguments.name);
    config.wire_versions.newest += u8::from(as_next_release);
    let version = env!("CARGO_PKG_VERSION");
    tracing::info!(name, version, address = %config.listen, cores = ?config.cores, "starting");
    let (address, background_cpus) = (config.listen, spare_cpus(&config.cores));
    let mut binding = Host::bind(config)
        .with_context(|| format!("cannot start {name} at its address in the map"))?;

    source.remember_former_home(&Server::kept_map(&arguments.data_dir))?;
    let mut config = ServerConfig::new(ShardMap::clone(&source.latest()), name, arguments.data_dir);
    (config.background_cpus, config.memory_dir) = (background_cpus, arguments.memory_dir);
    config.map_hook = Some(source.hook());
    if let Some(mebibytes) = arguments.memory_limit_mib {
        config.memory_limit_bytes = u64::from(mebibytes) << 20;
    } else if let Some(bytes) = super::doctor::cgroup_memory_bytes() {
        config.memory_limit_bytes = config.memory_limit_bytes.min(memory::limit_within(bytes));
    }
    let memory_limit_bytes = config.memory_limit_bytes;
    memory::tune_allocator(memory_limit_bytes);
    if let Some(seconds) = arguments.scrub_interval_seconds {
        config.scrub_interval = Duration::from_secs(seconds.into());
    }
    #[cfg(feature = "lab")]
    if arguments.benchmarks {
        use oncue_bench::node::{guest_read_hook, guest_service};
        config.read_hook = Some(std::sync::Arc::new(guest_read_hook));
        binding = binding.service(guest_service(move || Some(running.get()?.host.stats())));
    }
    let server = Server::start(config, binding.client())?;
    let binding = server.services().into_iter().fold(binding, Binding::service);
    let (host, is_draining) = (arguments.attach.add_to(binding).start()?, AtomicBool::new(false));
    Ok(Running {
        name: name.clone(),
        source,
        host,
        server,
        memory_limit_bytes,
        is_draining,
        address,
    })
}

/// The CPUs for the threads that do not poll. Empty if they may as well run anywhere.
fn spare_cpus(cores: &Cores) -> Vec<usize> {
    let Cores::Pinned(polling) = cores else { return Vec::new() };
    oncue_rig::usable_cores().into_iter().filter(|cpu| !polling.contains(cpu)).collect()
}

#[cfg(test)]
mod tests {
    use clap::{Args, Command};

    use super::*;

    #[test]
    fn a_memory_limit_of_zero_is_refused() {
        let parses = |limit| {
            let words =
                ["serve", "--map=m", "--name=s", "--data-dir=d", "--memory-limit-mib", limit];
            Arguments::augment_args(Command::new("serve")).try_get_matches_from(words).is_ok()
        };
        assert_eq!(["0", "1"].map(parses), [false, true]);
    }
}
