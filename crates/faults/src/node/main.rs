//! The process that the fault tests break. It runs the shipped code with the shipped defaults.

mod clock;

use std::net::SocketAddr;
use std::path::PathBuf;
use std::time::Duration;

use anyhow::Result;
use clap::Parser;
use oncue::{Binding, Config, Host};
use oncue_cache::{Cache, Server, ServerConfig, ShardMap};
use oncue_faults::errand;

#[derive(Parser)]
enum Role {
    /// A plain service.
    Errand { listen: SocketAddr, trace: PathBuf },
    /// A server of the store.
    Store { map: PathBuf, index: usize, data: PathBuf, memory_limit_bytes: u64 },
    /// A gateway to the map's first cache.
    Gateway { map: PathBuf, listen: SocketAddr, timeout_ms: Option<u64> },
}

fn main() -> Result<()> {
    tracing_subscriber::fmt()
        .with_writer(std::io::stderr)
        .with_max_level(tracing::Level::WARN)
        .init();
    std::thread::spawn(clock::follow_input);
    match Role::parse() {
        Role::Errand { listen, trace } => {
            run(Host::bind(Config::new(listen))?.service(errand::service(&trace)?).start()?)
        }
        Role::Store { map, index, data, memory_limit_bytes } => {
            let map = ShardMap::load(&map)?;
            let entry = map.servers[index].clone();
            let binding = Host::bind(Config::new(entry.address))?;
            let config =
                ServerConfig { memory_limit_bytes, ..ServerConfig::new(map, &entry.name, data) };
            let server = Server::start(config, binding.client())?;
            run(server.services().into_iter().fold(binding, Binding::service).start()?)
        }
        Role::Gateway { map, listen, timeout_ms } => {
            let map = ShardMap::load(&map)?;
            let mut cache = Cache::new(&map, &map.caches[0].name)?;
            if let Some(timeout) = timeout_ms.map(Duration::from_millis) {
                cache = cache.with_timeouts(timeout, timeout);
            }
            let host = Host::bind(Config::new((listen.ip(), 0).into()))?.start()?;
            let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build()?;
            let listener = runtime.block_on(tokio::net::TcpListener::bind(listen))?;
            runtime.block_on(oncue_gateway::serve(listener, cache.session(host.client()), 100))
        }
    }
}

fn run(_host: Host) -> ! {
    loop {
        std::thread::park();
    }
}
