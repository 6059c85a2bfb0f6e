//! A node of a system that oncue is compared with: a server, or one process of builders.
//!
//! The plan, the generator, the handlers' work, the checks and the report are oncue's own. A
//! [`Peer`] adds only a server and a client for it.

use std::cell::RefCell;
use std::io::stdout;
use std::net::{IpAddr, SocketAddr};
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering::Relaxed};
use std::thread;
use std::time::Duration;

use anyhow::{Context, Result};
use crossbeam_utils::CachePadded;
use oncue::{Poller, Stats, Time};
use serde::{Deserialize, Serialize};

use crate::clock::RunClock;
pub use crate::load::{Answer, PeerClient, Recipient, Request, Ticket};
use crate::load::{Generator, Tasks};
pub use crate::node::Worker;
use crate::node::{BuilderSpec, CoreSpec, NodeSpec, Reporter, Start, Status, receive, send};
use crate::plan::{OUTCOME_LIMIT_NS, Plan, Size};
use crate::workload::Workload;

/// Builders that are far behind still hold calls as the run ends. Those must be seen to end
/// late, since a write with no outcome at all would count as wrong.
const GRACE_NS: u64 = 5 * OUTCOME_LIMIT_NS;

/// The processes that answer a peer's calls.
pub trait PeerServer {
    /// Their CPU time so far: `handlers_ns`, `transport_ns` and each service's.
    fn stats(&mut self) -> Stats;

    /// The sum of the most memory that each has held.
    fn peak_rss_bytes(&self) -> u64;
}

/// A system that oncue is compared with.
pub trait Peer {
    /// Starts the server, with all its keys.
    fn serve(&self, site: &Site) -> Result<Box<dyn PeerServer>>;

    /// Opens every sender's connections, once the server takes them.
    fn connect(&self, site: &Site, senders: &[IpAddr]) -> Result<Arc<dyn PeerClient>>;
}

/// What a node has to work with. It can be handed on to another process.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Site {
    /// What is measured.
    pub workload: Workload,
    /// The servers' size.
    pub size: Size,
    /// Each server's address, with the first of the ports that it may use.
    pub servers: Vec<SocketAddr>,
    /// Which of them this node is, if it is one. It holds the shard of that number.
    pub index: usize,
    /// At most this many hosts call it.
    pub senders: usize,
    /// How many cores this node has.
    pub cores: usize,
    /// Which they are, unless it shares them with the other nodes.
    pub own_cores: Option<Vec<usize>>,
    /// For threads that only watch.
    pub spare_cores: Vec<usize>,
    #[serde(skip)]
    clock: RunClock,
}

impl Site {
    /// The workload, fitted to the server.
    pub fn plan(&self) -> Plan {
        Plan::new(self.workload.clone(), self.size)
    }

    /// Does a service's work, as oncue's server does.
    pub fn worker(&self, service: usize) -> Worker {
        Worker::new(&self.plan(), &self.clock, service, self.index)
    }

    /// When the warm-up starts, once that is known.
    pub fn epoch(&self) -> Option<Time> {
        self.clock.epoch()
    }

    /// Tells a site that was handed on when the warm-up starts.
    pub fn start_at(&self, epoch: Time) {
        self.clock.start_at(epoch);
    }
}

/// Takes a node's orders from standard input, and carries them out until it is killed.
pub fn main(peer: &dyn Peer) -> Result<()> {
    let mut spec: NodeSpec =
        receive().context("`oncue bench` starts this command; run that instead")?;
    let tasks = Tasks::start(&mut spec)?;
    let fleet = &spec.workload.fleet;
    let site = Site {
        workload: spec.workload.clone(),
        size: spec.size,
        servers: spec.servers.clone(),
        index: spec.server.as_ref().map_or(0, |server| server.index),
        senders: fleet.builders.max(fleet.servers) + spec.workload.incast_senders(),
        cores: spec.cores.count(),
        own_cores: if let CoreSpec::Pinned(own) = &spec.cores { Some(own.clone()) } else { None },
        spare_cores: spec.spare_cores.clone(),
        clock: RunClock::default(),
    };
    let last = match &spec.builder {
        None => {
            let server = RefCell::new(peer.serve(&site)?);
            let last = report(&site, &|| server.borrow_mut().stats(), None)?;
            let rss_bytes = Some(server.borrow().peak_rss_bytes());
            // The builders may still need it.
            std::mem::forget(server);
            Status { rss_bytes, ..last }
        }
        Some(builder) => play_builders(peer, &site, &spec, builder, tasks)?,
    };
    send(&mut stdout(), &last)?;
    loop {
        thread::park();
    }
}

/// Says that the node is ready, and follows the run to its end. Returns the last status.
fn report(site: &Site, stats: &dyn Fn() -> Stats, generator: Option<&Generator>) -> Result<Status> {
    oncue_rig::keep_thread_to(&site.spare_cores)?;
    oncue_rig::stop_taking_huge_pages()?;
    let clock = site.clock.clone();
    thread::spawn(move || {
        receive().map(|Start { epoch_ns }| clock.start_at(Time::from_nanos(epoch_ns)))
    });
    let (plan, clock) = (&site.plan(), &site.clock);
    let handler_waits = &|| Ok(<_>::default());
    let reporter = Reporter {
        plan,
        clock,
        stats,
        handler_waits,
        copy_writes: &Default::default,
        is_ready: &|| true,
        generator,
    };
    reporter.report_until_finished(GRACE_NS)
}

/// What the builders' polling cores share.
struct Builders {
    generator: Generator,
    client: Arc<dyn PeerClient>,
    /// One for each core.
    meters: Vec<CachePadded<Meter>>,
    shares_cores: bool,
    is_over: AtomicBool,
}

/// How one core has spent its time.
#[derive(Default)]
struct Meter {
    working_ns: AtomicU64,
    polling_ns: AtomicU64,
}

fn play_builders(
    peer: &dyn Peer,
    site: &Site,
    node: &NodeSpec,
    spec: &BuilderSpec,
    tasks: Option<Tasks>,
) -> Result<Status> {
    // A builder that plays no others has connections of its own on each core.
    let own = vec![node.listen.ip(); site.cores];
    let builders = if spec.builders.is_empty() { &own } else { &spec.builders };
    let client = peer.connect(site, &[&builders[..], &spec.incast_senders].concat())?;
    let (plan, clock) = (Arc::new(site.plan()), site.clock.clone());
    let builders = Arc::new(Builders {
        generator: Generator::for_peer(plan, clock, node, spec, (&client, builders.len()), tasks)?,
        client,
        meters: (0..site.cores).map(|_| <_>::default()).collect(),
        shares_cores: site.own_cores.is_none(),
        is_over: false.into(),
    });
    for core in 0..site.cores {
        if let Some(own) = &site.own_cores {
            // A thread starts on the cores of the one that made it.
            oncue_rig::keep_thread_to(&own[core..=core])?;
        }
        let builders = builders.clone();
        thread::Builder::new().name("builder".into()).spawn(move || builders.poll(core))?;
    }
    let last = report(site, &|| builders.stats(), Some(&builders.generator));
    builders.is_over.store(true, Relaxed);
    // To close thousands of connections would only hold up the result.
    std::mem::forget(builders);
    last
}

impl Builders {
    fn poll(&self, core: usize) {
        let (meter, mut now, mut due) = (&self.meters[core], oncue::now(), Time::ZERO);
        while !self.is_over.load(Relaxed) {
            let is_due = due <= now;
            if is_due {
                due = self.generator.poll(core, now);
            }
            let has_worked = self.client.poll(core) || is_due;
            if !has_worked && self.shares_cores {
                thread::sleep(Duration::from_micros(50));
            }
            let before = std::mem::replace(&mut now, oncue::now());
            let spent_ns = if has_worked { &meter.working_ns } else { &meter.polling_ns };
            spent_ns.fetch_add((now - before).as_nanos() as u64, Relaxed);
        }
    }

    fn stats(&self) -> Stats {
        let meters = self.meters.iter();
        let mut stats = Stats {
            cores: meters.len(),
            transport_ns: meters.clone().map(|meter| meter.working_ns.load(Relaxed)).sum(),
            polling_ns: meters.map(|meter| meter.polling_ns.load(Relaxed)).sum(),
            ..Stats::default()
        };
        self.generator.add_usage(&mut stats);
        stats
    }
}
