//! A node of a system that oncue is compared with: a slice's server, or all its builders.
//!
//! The plan, the generator, the handlers' work, the checks and the report are oncue's own. A
//! [`Peer`] adds only a server and a client for it.

use std::io::stdout;
use std::net::{IpAddr, SocketAddr};
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::thread;
use std::time::Duration;

use anyhow::{Context, Result};
use crossbeam_utils::CachePadded;
use oncue::{Poller, Stats, Time};
use serde::{Deserialize, Serialize};

use crate::clock::RunClock;
use crate::load::Generator;
pub use crate::load::{Answer, PeerClient, Request, Ticket};
pub use crate::node::Worker;
use crate::node::{BuilderSpec, CoreSpec, NodeSpec, Reporter, Start, receive, send};
use crate::plan::{OUTCOME_LIMIT_NS, Plan, Size};
use crate::workload::Workload;

/// Builders that are far behind still start calls as the run ends. Those must be seen to end
/// late, since a write with no outcome at all would count as wrong.
const GRACE_NS: u64 = 5 * OUTCOME_LIMIT_NS;

/// Reads the totals of a node.
pub type ReadStats = Box<dyn Fn() -> Stats>;

/// A system that oncue is compared with.
pub trait Peer {
    /// Starts the server, with all its keys. The result reads its totals.
    fn serve(&self, site: &Site) -> Result<ReadStats>;

    /// Opens every sender's connections, once the server takes them.
    fn connect(&self, site: &Site, senders: &[IpAddr]) -> Result<Arc<dyn PeerClient>>;
}

/// What a node has to work with. It can be handed on to another process.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Site {
    /// What is measured.
    pub workload: Workload,
    /// The server's size.
    pub size: Size,
    /// The server's address, and the first of the ports that it may use.
    pub server: SocketAddr,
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
        Worker::new(&self.plan(), &self.clock, service, 0)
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
    let spec: NodeSpec =
        receive().context("`oncue bench` starts this command; run that instead")?;
    let site = Site {
        workload: spec.workload.clone(),
        size: spec.size,
        server: spec.servers[0],
        cores: spec.cores.count(),
        own_cores: if let CoreSpec::Pinned(own) = &spec.cores { Some(own.clone()) } else { None },
        spare_cores: spec.spare_cores.clone(),
        clock: RunClock::default(),
    };
    let (stats, generator) = match &spec.builder {
        None => (peer.serve(&site)?, None),
        Some(builder) => {
            let (stats, generator) = start_builders(peer, &site, &spec, builder)?;
            (stats, Some(generator))
        }
    };
    oncue_rig::keep_thread_to(&spec.spare_cores)?;
    let clock = site.clock.clone();
    thread::spawn(move || {
        receive().map(|Start { epoch_ns }| clock.start_at(Time::from_nanos(epoch_ns)))
    });
    let reporter = Reporter {
        plan: &site.plan(),
        clock: &site.clock,
        stats: &*stats,
        is_ready: &|| true,
        generator: generator.as_deref(),
    };
    send(&mut stdout(), &reporter.report_until_finished(GRACE_NS)?)?;
    loop {
        thread::park();
    }
}

/// How one core of the builders has spent its time.
#[derive(Default)]
struct Meter {
    working_ns: AtomicU64,
    polling_ns: AtomicU64,
}

fn start_builders(
    peer: &dyn Peer,
    site: &Site,
    node: &NodeSpec,
    spec: &BuilderSpec,
) -> Result<(ReadStats, Arc<Generator>)> {
    let client = peer.connect(site, &[&spec.builders[..], &spec.incast_senders].concat())?;
    let (plan, clock) = (Arc::new(site.plan()), site.clock.clone());
    let generator = Arc::new(Generator::for_peer(plan, clock, node, spec, &client)?);
    let meters: Arc<[CachePadded<Meter>]> = (0..site.cores).map(|_| <_>::default()).collect();
    for core in 0..site.cores {
        if let Some(own) = &site.own_cores {
            // A thread starts on the cores of the one that made it.
            oncue_rig::keep_thread_to(&own[core..=core])?;
        }
        let (site, client, generator, meters) =
            (site.clone(), client.clone(), generator.clone(), meters.clone());
        thread::Builder::new()
            .name(format!("builder-{core}"))
            .spawn(move || poll_for_ever(&site, core, &generator, &*client, &meters[core]))?;
    }
    let stats = move || Stats {
        cores: meters.len(),
        transport_ns: meters.iter().map(|meter| meter.working_ns.load(Relaxed)).sum(),
        polling_ns: meters.iter().map(|meter| meter.polling_ns.load(Relaxed)).sum(),
        ..Stats::default()
    };
    Ok((Box::new(stats), generator))
}

fn poll_for_ever(
    site: &Site,
    core: usize,
    load: &Generator,
    client: &dyn PeerClient,
    meter: &Meter,
) {
    let (mut now, mut due) = (oncue::now(), Time::ZERO);
    loop {
        let is_due = due <= now;
        if is_due {
            due = load.poll(core, now);
        }
        let has_worked = client.poll(core) || is_due;
        if !has_worked && site.own_cores.is_none() {
            // The server needs these cores too.
            thread::sleep(Duration::from_micros(50));
        }
        let before = std::mem::replace(&mut now, oncue::now());
        let spent_ns = if has_worked { &meter.working_ns } else { &meter.polling_ns };
        spent_ns.fetch_add((now - before).as_nanos() as u64, Relaxed);
    }
}
