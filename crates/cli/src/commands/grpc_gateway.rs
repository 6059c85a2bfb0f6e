//! `oncue grpc-gateway`: unary gRPC over HTTP/2, in front of tonic services on oncue.

use std::collections::HashMap;
use std::net::{Ipv4Addr, Ipv6Addr, SocketAddr};
use std::num::NonZero;
use std::path::PathBuf;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use oncue::{Client, Config, Datapath, Host, Shard};
use oncue_gateway::Readiness;
use oncue_grpc_gateway::{Caches, Gateway, Limits};
use oncue_names::Names;
use oncue_operate::Operator;
use oncue_tonic::{Channel, Locate, Schema};
use tonic::Status;

use super::gateway::room_for_connections;
use crate::flags::{DaemonFlags, GatewayFlags, HostFlags, PageFlags, SecretFlag, read_schema};
use crate::node;
use crate::signals::{Endpoints, Signals};

#[derive(clap::Args)]
pub(crate) struct Arguments {
    /// A service to forward, by its full gRPC name. Alone, that name is looked up. After `=` give
    /// another name to look up, or its hosts' addresses. Clients can reach no other service.
    #[arg(long = "service", value_name = "SERVICE[=NAME|=IP:PORT,..]")]
    #[arg(required_unless_present = "map")]
    services: Vec<String>,
    #[command(flatten)]
    pages: PageFlags,
    // Off by default, as is `--dns`. Either follows hosts as they come and go; that gain has no
    // figure. They are off because they need a source of names. Turn one on unless each service's
    // addresses are fixed. See journal/names.md.
    /// Where names are looked up: a file of them, or one that leads to etcd, as a shard map does.
    #[arg(long, value_name = "FILE")]
    names: Option<PathBuf>,
    /// Looks them up in DNS instead, as in `{service}.shop.svc:7400`.
    #[arg(long, value_name = "NAME:PORT", conflicts_with = "names")]
    dns: Option<String>,
    // Off by default, as is `--read`. A call that is known to be a read is hedged, and survives its
    // host's death; that gain was not measured here. It is off because only a service can say what
    // is safe to run twice. Turn it on if any method has no side effects. No journal entry covers
    // the flag; journal/tonic.md says why servers need descriptors.
    /// The services' descriptors, which say what is a read. Without them every call is a write.
    #[arg(long, value_name = "FILE")]
    descriptors: Option<PathBuf>,
    /// One more read, beside those that the descriptors mark NO_SIDE_EFFECTS.
    #[arg(long = "read", value_name = "SERVICE/METHOD", requires = "descriptors")]
    reads: Vec<String>,
    /// Where gRPC clients connect.
    #[arg(long, value_name = "IP:PORT", default_value = "127.0.0.1:50051")]
    listen: SocketAddr,
    #[command(flatten)]
    gateway: GatewayFlags,
    /// Further connections are turned away.
    #[arg(long, value_name = "N", default_value_t = Limits::default().connections as u32)]
    #[arg(value_parser = clap::value_parser!(u32).range(1..))]
    connections_max: u32,
    /// The memory for requests. Responses that wait for their clients may take as much again.
    #[arg(long, value_name = "MIB", value_parser = clap::value_parser!(u32).range(16..))]
    #[arg(default_value_t = (Limits::default().buffer_bytes >> 20) as u32)]
    buffers_mib: u32,
    /// The time for a call whose client sets no deadline. A client's own takes its place.
    #[arg(long, value_name = "MS", value_parser = clap::value_parser!(u64).range(1..=60_000))]
    #[arg(default_value_t = oncue_tonic::DEFAULT_TIMEOUT.as_millis() as u64)]
    timeout_ms: u64,
    /// How many threads serve the connections.
    #[arg(long, value_name = "N", default_value = "2")]
    connection_threads: NonZero<usize>,
    #[command(flatten)]
    secret: SecretFlag,
    #[command(flatten)]
    daemon: DaemonFlags,
}

/// Runs until it is told to stop, and its calls have ended.
pub(crate) fn run(arguments: Arguments) -> Result<()> {
    arguments.daemon.log.start();
    let runtime = node::runtime(arguments.connection_threads.get())?;
    let signals = Signals::catch(&runtime, "calls that have run may have lost their outcomes")?;
    let (tls, schema) = (arguments.gateway.tls()?, arguments.schema()?);
    let config = listening_anywhere(&arguments.daemon.host);
    let host = Host::bind(Config { secret: arguments.secret.secret()?, ..config })?.start()?;
    let channel = Channel::new(&host.client(), &schema, arguments.routes(&host.client())?);
    let channel = channel.with_default_timeout(Duration::from_millis(arguments.timeout_ms));
    let caches = arguments.pages.sessions(&host.client())?;
    let limits = Limits {
        connections: room_for_connections(arguments.connections_max.into())? as usize,
        buffer_bytes: (arguments.buffers_mib as usize) << 20,
        ..Limits::default()
    };
    // These buffers are beside what the gateway charges for, so they must shrink with its limit.
    oncue::set_stream_budget(limits.buffer_bytes / 4);
    runtime.block_on(async {
        let operator = arguments.gateway.operator()?.map(|operator| match &caches {
            // With services to forward, a store that is down must not take those away too.
            Some(caches) if arguments.services.is_empty() => {
                following(operator, caches, Duration::from_millis(arguments.timeout_ms))
            }
            _ => operator,
        });
        let gateway = Gateway::with_pages(channel, caches, tls, limits);
        let monitor = gateway.monitor();
        let operator = operator.map(|it| it.with_metrics(move || monitor.metrics().to_string()));
        let stop = signals.begin_serving();
        let listener = node::listen(arguments.listen, "--listen").await?;
        let _endpoints = Endpoints::start(operator, host);
        node::announce(listener.local_addr()?)?;
        gateway.serve_until(listener, stop).await;
        Ok(())
    })
}

/// Makes it ready while some shard of one of `caches` answers.
fn following(operator: Operator, caches: &Caches, timeout: Duration) -> Operator {
    let probes = Vec::from_iter(caches.values().map(|session| {
        let readiness = Readiness::default();
        tokio::spawn(readiness.clone().keep_probing(session.sibling(), timeout, || 0));
        readiness
    }));
    operator.ready_when(move || {
        probes.iter().map(Readiness::check).reduce(Result::or).unwrap_or(Ok(()))
    })
}

/// Hosts come and go, so no one interface or IP version is known to lead to them all.
fn listening_anywhere(flags: &HostFlags) -> Config {
    let mut config = flags.config((Ipv4Addr::UNSPECIFIED, 0).into());
    let both_versions = SocketAddr::from((Ipv6Addr::UNSPECIFIED, 0));
    // The direct path has only IPv4.
    if config.datapath == Datapath::Sockets && std::net::UdpSocket::bind(both_versions).is_ok() {
        config.listen = both_versions;
    }
    config
}

impl Arguments {
    fn schema(&self) -> Result<Schema> {
        let schema = self.descriptors.as_ref().map(|path| read_schema(path, &self.reads));
        Ok(schema.transpose()?.unwrap_or_default())
    }

    fn routes(&self, client: &Client) -> Result<Routes> {
        let names = self.names.as_ref().map(Names::open).transpose().context("change --names")?;
        let names = names.or(self.dns.as_ref().map(Names::dns));
        let mut routes = HashMap::new();
        for flag in &self.services {
            let (service, target) = flag.split_once('=').unwrap_or((flag, flag));
            let hosts = hosts(target, names.as_ref(), client);
            let hosts = hosts.with_context(|| format!("change --service {flag}"))?;
            let is_new = routes.insert(service.to_string(), hosts).is_none();
            ensure!(is_new, "--service {service} is given twice; keep one");
        }
        Ok(Routes(routes))
    }
}

/// The hosts of each service that is forwarded.
struct Routes(HashMap<String, Box<dyn Locate>>);

impl Routes {
    fn hosts(&self, service: &str) -> Result<&dyn Locate, Status> {
        self.0.get(service).map(Box::as_ref).ok_or_else(|| {
            Status::unimplemented(format!(
                "the gateway does not forward {service}; check the name, or add it with --service"
            ))
        })
    }
}

impl Locate for Routes {
    fn locate(&self, service: &str, key: Option<&[u8]>) -> Result<Shard, Status> {
        self.hosts(service)?.locate(service, key)
    }

    fn numbered(&self, service: &str, number: usize, count: usize) -> Result<Shard, Status> {
        self.hosts(service)?.numbered(service, number, count)
    }
}

fn hosts(target: &str, names: Option<&Names>, client: &Client) -> Result<Box<dyn Locate>> {
    if target.contains(':') {
        let addresses = target.split(',').map(str::parse).collect::<Result<Vec<_>, _>>();
        let addresses =
            addresses.context("give addresses as IP:PORT, and host names with --dns")?;
        return Ok(Box::new(client.pool(&addresses)?));
    }
    let names = names.context("give its hosts after `=`, or give --names or --dns")?;
    Ok(Box::new(names.find(target, client)?))
}
