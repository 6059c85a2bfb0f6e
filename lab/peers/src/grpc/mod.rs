//! gRPC: tonic on tokio, a process for each service, and a connection from each sender to each.

mod channel;
mod client;
mod cores;
mod handlers;
mod messages;
mod service;

use std::io::{BufRead, BufReader, Write};
use std::net::{IpAddr, SocketAddr};
use std::process::{ChildStdin, ChildStdout};
use std::sync::Arc;

use anyhow::{Context, Result};
use oncue::{Stats, Time};
use oncue_bench::peer::{Peer, PeerClient, PeerServer, Request, Site};
use oncue_bench::workload::ServiceKind;
use oncue_rig::{Launch, Process};

use crate::senders::{Destination, FIRST_CALL_BYTES, Senders, first_cache_calls};
use crate::server::{allow_open_files, on_cores_of, stats, usage};
pub use service::service_main;

/// So wide that flow control never holds a message up, and is seldom heard from.
const WINDOW_BYTES: u32 = 1 << 30;
/// Any message fits one frame.
const FRAME_BYTES_MAX: u32 = 2 << 20;

/// gRPC, as a peer.
pub struct Grpc {
    /// A command that runs [`service_main`].
    pub service_command: Launch,
    /// Whether a page makes one RPC to each service of each server, and not one for each call.
    pub is_batched: bool,
}

impl Peer for Grpc {
    fn serve(&self, site: &Site) -> Result<Box<dyn PeerServer>> {
        allow_open_files(site.senders)?;
        let divided = cores::divide(&site.workload.services, site.cores).into_iter().enumerate();
        let services = divided.map(|(index, range)| {
            let mut site = site.clone();
            site.cores = range.len();
            site.own_cores = site.own_cores.map(|all| all[range].to_vec());
            Service::spawn(&on_cores_of(&site, self.service_command.clone().piped()), &site, index)
        });
        let mut services = services.collect::<Result<Vec<_>>>()?;
        // Each answers once it has its keys and listens.
        services.iter_mut().try_for_each(|service| service.handlers_ns(None).map(drop))?;
        Ok(Box::new(Server { site: site.clone(), services }))
    }

    fn connect(&self, site: &Site, senders: &[IpAddr]) -> Result<Arc<dyn PeerClient>> {
        let services = || site.workload.services.iter().enumerate();
        let all = site.servers.iter().flat_map(|&server| services().map(move |it| (server, it)));
        let destinations = all.map(|(server, (index, service))| Destination {
            address: address(server, index),
            first_calls: match service.kind {
                ServiceKind::Cache(_) => first_cache_calls,
                ServiceKind::Compute(_) => || vec![Request::Compute(vec![0; FIRST_CALL_BYTES])],
            },
        });
        let destinations: Vec<_> = destinations.collect();
        Ok(match self.is_batched {
            true => Arc::new(Senders::<client::Batched>::connect(site, senders, &destinations)?),
            false => Arc::new(Senders::<client::Unary>::connect(site, senders, &destinations)?),
        })
    }
}

fn address(server: SocketAddr, service: usize) -> SocketAddr {
    SocketAddr::new(server.ip(), server.port() + service as u16)
}

struct Server {
    site: Site,
    services: Vec<Service>,
}

impl PeerServer for Server {
    fn stats(&mut self) -> Stats {
        let (mut used, mut handlers_ns) = (Vec::new(), 0);
        for (service, named) in self.services.iter_mut().zip(&self.site.workload.services) {
            used.push(usage(&named.name, &mut service.process));
            handlers_ns += service.handlers_ns(self.site.epoch()).expect("a live service answers");
        }
        stats(self.site.cores, used, handlers_ns)
    }

    fn peak_rss_bytes(&self) -> u64 {
        self.services.iter().map(|service| service.process.peak_rss_bytes()).sum()
    }
}

/// A service's process, as the one that started it sees it.
struct Service {
    process: Process,
    input: ChildStdin,
    output: BufReader<ChildStdout>,
}

impl Service {
    fn spawn(launch: &Launch, site: &Site, index: usize) -> Result<Self> {
        let mut process = launch.spawn()?;
        let mut input = process.take_stdin().expect("it is piped");
        let output = BufReader::new(process.take_stdout().expect("it is piped"));
        writeln!(input, "{}", serde_json::to_string(&(site, index))?)?;
        Ok(Self { process, input, output })
    }

    /// Tells it when the warm-up starts, and asks how much work its handlers have done.
    fn handlers_ns(&mut self, epoch: Option<Time>) -> Result<u64> {
        writeln!(self.input, "{}", serde_json::to_string(&epoch.map(Time::as_nanos))?)?;
        let mut line = String::new();
        self.output.read_line(&mut line)?;
        line.trim().parse().context("a service ended; any reason is above")
    }
}
