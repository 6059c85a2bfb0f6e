//! The process that the fault tests break. It runs the shipped code with the shipped defaults.

mod clock;

use std::net::SocketAddr;
use std::path::PathBuf;
use std::time::Duration;

use anyhow::Result;
use clap::Parser;
use oncue::{Binding, Config, Host, Secret};
use oncue_cache::{Cache, Server, ServerConfig, ShardMap};
use oncue_faults::errand;

#[derive(Parser)]
struct Arguments {
    #[command(subcommand)]
    role: Role,
    #[arg(long, global = true, default_value = "secret")]
    secret: PathBuf,
}

#[derive(clap::Subcommand)]
enum Role {
    /// A plain service.
    Errand { listen: SocketAddr, trace: PathBuf, aliases: Vec<SocketAddr> },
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
    let Arguments { role, secret } = Arguments::parse();
    let secret = Secret::load(secret)?;
    let config = |listen| Config { secret, ..Config::new(listen) };
    match role {
        Role::Errand { listen, trace, aliases } => {
            run(Host::bind(Config { aliases, ..config(listen) })?
                .service(errand::service(&trace)?)
                .start()?)
        }
        Role::Store { map, index, data, memory_limit_bytes } => {
            let map = ShardMap::load(&map)?;
            let entry = map.servers[index].clone();
            let binding = Host::bind(config(entry.address))?;
            let config =
                ServerConfig { memory_limit_bytes, ..ServerConfig::new(map, &entry.name, data) };
            let server = Server::start(config, binding.client())?;
            run(server.services().into_iter().fold(binding, Binding::service).start()?)
        }
        Role::Gateway { map, listen, timeout_ms } => {
            let map = ShardMap::load(&map)?;
            let mut cache = Cache::new(&map, &map.caches[0].name)?;
            let mut limits = oncue_gateway::Limits::default();
            if let Some(timeout) = timeout_ms.map(Duration::from_millis) {
                limits.read_timeout = timeout;
                cache = cache.with_timeouts(timeout, timeout);
            }
            let host = Host::bind(config((listen.ip(), 0).into()))?.start()?;
            let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build()?;
            let listener = runtime.block_on(tokio::net::TcpListener::bind(listen))?;
            runtime.block_on(oncue_gateway::serve(listener, cache.session(host.client()), limits))
        }
    }
}

fn run(_host: Host) -> ! {
    loop {
        std::thread::park();
    }
}
