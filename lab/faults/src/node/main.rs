//! The process that the fault tests break. It runs the shipped code with the shipped defaults.

mod clock;

use std::net::SocketAddr;
use std::path::PathBuf;
use std::time::Duration;

use anyhow::Result;
use clap::Parser;
use oncue::{AttachConfig, Attachable, Attachment, Binding, Config, Cores, Host, Secret};
use oncue_cache::{Cache, Server, ServerConfig, Session, ShardMap};
use oncue_faults::{errand, tenant};
use oncue_fleet::{MapSource, steward};
use oncue_gateway::{FailedReads, Gateway, Limits, Options};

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
    /// A host for `tenant`s, with one linked in.
    Landlord {
        listen: SocketAddr,
        socket: PathBuf,
        // Off by default, since a loaded machine cannot keep the shipped limits. It has no gain to
        // measure. Turn it on for quiet CPUs, as the benchmark of isolation does.
        // journal/isolation.md has its runs.
        /// The shipped limits, and not those that a loaded machine needs.
        #[arg(long)]
        strict: bool,
        #[arg(long, value_delimiter = ',')]
        pin: Vec<usize>,
    },
    /// An attached service.
    Tenant { name: String, socket: PathBuf, host: SocketAddr, trace: PathBuf },
    /// A server of the store.
    Store {
        map: PathBuf,
        name: String,
        data: PathBuf,
        memory_limit_bytes: u64,
        memory_dir: PathBuf,
        // Off by default, since the wait keeps former servers from starting a shard that has moved.
        // It spares a start that wait. Turn it on only in tests whose shards never move. No journal
        // entry covers the flag.
        #[arg(long)]
        skip_steward_wait: bool,
    },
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
    if let Role::Tenant { name, socket, host, trace } = role {
        let attachment = Attachment::to(socket);
        let service = tenant::service(name.leak(), &trace, (attachment.client(), host))?;
        return Ok(attachment.serve(service)?);
    }
    let secret = Secret::load(secret)?;
    let config = |listen| Config { secret, ..Config::new(listen) };
    match role {
        Role::Errand { listen, trace, aliases } => {
            run(Host::bind(Config { aliases, ..config(listen) })?
                .service(errand::service(&trace)?)
                .start()?)
        }
        Role::Tenant { .. } => unreachable!("it needs no secret, and has been run"),
        Role::Landlord { listen, socket, strict, pin } => {
            let mut config = config(listen);
            let names = [tenant::VICTIM, tenant::NEIGHBOUR].map(Attachable::new);
            let mut attachments = AttachConfig::new(socket, names);
            if !strict {
                config.core_wait_max = Duration::from_secs(30);
                attachments.hang_limit = Duration::from_secs(3);
            }
            if !pin.is_empty() {
                config.cores = Cores::Pinned(pin);
            }
            let binding = Host::bind(config)?.attachments(attachments);
            let linked =
                tenant::service(tenant::LINKED, "/dev/null".as_ref(), (binding.client(), listen))?;
            run(binding.service(linked).start()?)
        }
        Role::Store { map, name, data, memory_limit_bytes, memory_dir, skip_steward_wait } => {
            let source = MapSource::open(&map, Some(&Server::kept_map(&data)))?;
            let map = ShardMap::clone(&source.latest());
            let binding = Host::bind(config(map.servers[map.server_index(&name)?].address))?;
            // Scrubs then run through every fault, where they must do no harm.
            let scrub_interval = Duration::from_secs(1);
            let defaults = ServerConfig { scrub_interval, ..ServerConfig::new(map, &name, data) };
            let steward_wait =
                if skip_steward_wait { Duration::ZERO } else { defaults.steward_wait };
            let config = ServerConfig { memory_limit_bytes, memory_dir, steward_wait, ..defaults };
            let config = ServerConfig { map_hook: Some(source.hook()), ..config };
            let server = Server::start(config, binding.client())?;
            let host = server.services().into_iter().fold(binding, Binding::service).start()?;
            source.follow(move |map| server.follow(map))?;
            steward::start(source, host.client(), name)?;
            run(host)
        }
        Role::Gateway { map, listen, timeout_ms } => {
            let source = MapSource::open(&map, None)?;
            let map = source.latest();
            let mut cache = Cache::new(&map, &map.caches[0].name)?;
            let follower = cache.clone();
            source.follow(move |map| follower.follow(map))?;
            let mut limits = Limits::default();
            if let Some(timeout) = timeout_ms.map(Duration::from_millis) {
                limits.timeout = timeout;
                cache = cache.with_timeouts(timeout, timeout);
            }
            let host = Host::bind(config((listen.ip(), 0).into()))?.start()?;
            let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build()?;
            let listener = runtime.block_on(tokio::net::TcpListener::bind(listen))?;
            runtime.block_on(serve_gateway(listener, cache.session(host.client()), limits))
        }
    }
}

fn run(_host: Host) -> ! {
    loop {
        std::thread::park();
    }
}

/// Its clients hold one connection to its promises across every fault, so no failed read ends that.
async fn serve_gateway(listener: tokio::net::TcpListener, session: Session, limits: Limits) -> ! {
    let options = Options { failed_reads: FailedReads::Reply, ..Options::default() };
    let _ =
        Gateway::new(session, limits, options).serve_until(listener, std::future::pending()).await;
    unreachable!("nothing stops it")
}
