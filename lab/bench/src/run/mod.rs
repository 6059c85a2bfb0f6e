//! Runs a workload on real processes of this machine.

mod events;
mod faults;
mod fleet;
mod layout;
mod links;
mod member;
mod muster;
mod read_back;
mod results;
mod running;
mod search;
mod steal;

use std::path::PathBuf;
use std::thread::{self, ScopedJoinHandle};
use std::time::{Duration, Instant};

use anyhow::{Result, bail};
use oncue::{Datapath, Grants, Lending, Prefix};
use oncue_rig::Launch;

pub use crate::load::Pulse;
use crate::measure::{Report, Slo};
use crate::plan::{Plan, REPLICAS};
use crate::workload::{Effect, Workload};
use fleet::Fleet;
use layout::Layout;
use member::Member;
use results::Watched;
use running::RunningCluster;
pub use search::find_capacity;

const PROGRESS_PERIOD: Duration = Duration::from_millis(100);
/// For nodes to load their keys, or to hand in their results.
const PATIENCE: Duration = Duration::from_secs(600);
/// Time for the start to reach every node before it comes.
const START_NOTICE: Duration = Duration::from_millis(200);

/// What a workload runs on.
#[derive(Clone, Debug)]
pub enum Rig {
    /// One server at full size, called by a process that plays the fleet's builders.
    Slice,
    /// One builder at full size, calling a process that plays this many servers, or the fleet's.
    Builder(Option<usize>),
    /// Small servers that answer whole pages: this many, or as many as fit, up to 8.
    Cluster(Option<usize>),
    /// A running cluster: the `cluster.json` of `oncue up`, or the shard map of any.
    /// With a time, calls get that long instead of the default.
    Running(PathBuf, Option<Duration>),
}

/// How to run a workload.
#[derive(Clone, Debug)]
pub struct Options {
    /// What it runs on.
    pub rig: Rig,
    /// Whether to give nodes shaped links, where that is possible.
    pub shape: bool,
    /// What the run is held against.
    pub slo: Slo,
    /// How receivers grant.
    pub grants: Grants,
    /// How much is sent without a grant.
    pub prefix: Prefix,
    /// Whether idle cores are lent.
    pub lending: Lending,
    // Off by default, since services are linked in. It gains nothing, and costs 12 to 19 µs a call.
    // Turn it on to measure that. See journal/isolation.md.
    /// Whether each compute service runs as a process of its own.
    pub attached: bool,
    /// How datagrams reach the cores.
    pub datapath: Datapath,
    /// Whether a slow read is started again.
    pub hedging: bool,
    /// Whether pages are built on tokio, and not on their host's executor.
    pub tokio_pages: bool,
    /// A command that runs [`crate::node::main`].
    pub node_command: Launch,
    /// The name of a system to measure in oncue's place. The command must then run
    /// [`crate::peer::main`].
    pub peer: Option<&'static str>,
}

/// What a run is doing.
#[derive(Clone, Copy, Debug)]
pub enum Progress<'a> {
    /// It falls short of what was asked in this way.
    Note(&'a str),
    /// It is writing its keys to a running cluster.
    Loading {
        /// So far.
        saved: usize,
        /// All of them.
        keys: usize,
    },
    /// Its processes are starting.
    Starting {
        /// Those that could take load now.
        ready: usize,
        /// All of them.
        processes: usize,
    },
    /// The load is on.
    Running {
        /// Since the start of the warm-up.
        elapsed: Duration,
        /// What is running.
        plan: &'a Plan,
        /// What has come of it so far.
        pulse: Pulse,
    },
    /// The load has ended, and the results are being gathered and checked.
    Checking,
    /// One run of a search for the capacity has ended.
    Tried(&'a Report),
}

/// Takes [`Progress`], several times a second.
pub type Observer<'a> = &'a mut (dyn FnMut(Progress) + Send);

impl Options {
    /// The shipped defaults.
    pub fn new(rig: Rig, node_command: Launch) -> Self {
        let (slo, grants, prefix, lending, datapath) = Default::default();
        Self {
            rig,
            shape: true,
            slo,
            grants,
            prefix,
            lending,
            attached: false,
            datapath,
            hedging: true,
            tokio_pages: false,
            node_command,
            peer: None,
        }
    }
}

/// Makes one measurement, on processes of its own.
pub fn measure(workload: &Workload, options: &Options, observer: Observer) -> Result<Report> {
    let mut usable = oncue_rig::usable_cores();
    // A container may see many cores, but be allowed the time of only a few.
    usable.truncate(thread::available_parallelism()?.get());
    // Kernels send interrupts, the disk's among them, mostly to the first core and the last. The
    // front of the list is left spare, so this keeps both from polling.
    usable.rotate_right(1);
    let mut running = None;
    let layout = match options.rig {
        Rig::Running(ref path, timeout) => {
            let cluster = running.insert(RunningCluster::join(path, timeout)?);
            Layout::visit(cluster.map.servers.len(), cluster.cores, &usable)
        }
        Rig::Slice if options.peer.is_some() => Layout::slice(workload, &usable).without_replicas(),
        Rig::Slice => Layout::slice(workload, &usable),
        Rig::Builder(Some(..REPLICAS)) | Rig::Cluster(Some(..REPLICAS)) => {
            bail!("a shard has {REPLICAS} replicas, so ask for at least {REPLICAS} servers")
        }
        Rig::Builder(servers) => Layout::builder(workload, servers, &usable),
        Rig::Cluster(servers) => Layout::cluster(workload, servers, &usable),
    };
    // On a thread of its own, so that the caller's keeps its cores.
    thread::scope(|scope| {
        join(scope.spawn(|| conduct(workload, layout, running, options, observer)))
    })
}

fn conduct(
    workload: &Workload,
    mut layout: Layout,
    running: Option<RunningCluster>,
    options: &Options,
    observer: Observer,
) -> Result<Report> {
    oncue_rig::keep_thread_to(&layout.spare_cores)?;
    let mut workload = workload.clone();
    workload.events.retain(|event| !layout.skipped_events.contains(&event.effect.kind()));
    let plan = Plan::new(workload, layout.size);
    let visit = running.as_ref().map(|cluster| cluster.load_keys(&plan, observer)).transpose()?;
    let fleet = &Fleet::spawn(plan, &layout, options, running.zip(visit))?;
    if let Some(reason) = fleet.network.fallback_reason() {
        layout.notes.push(format!("running on loopback, with no shaped links: {reason}"));
    }
    if options.peer.is_some() {
        layout.notes.push("this system neither encrypts nor replicates, and saves nothing".into());
    }
    if fleet.plan.workload.fleet.uplinks.is_some() {
        layout.notes.push("uplinks are not limited; use --on sim for `oversubscription`".into());
    }
    layout.notes.iter().for_each(|note| observer(Progress::Note(note)));

    let processes = fleet.members.len();
    let is_ready = |member: &Member| member.status(|status| status.is_ready);
    wait_for(fleet, "be ready", is_ready, |ready| {
        observer(Progress::Starting { ready, processes })
    })?;
    fleet.keep_old_disks()?;
    fleet.scratch.settle()?;
    let epoch = oncue::now() + START_NOTICE;
    fleet.clock.start_at(epoch);
    fleet.members.iter().try_for_each(|member| member.start_at(epoch))?;

    let watched = play(fleet, observer)?;

    // A server that is dead, frozen or still starting has nothing more to say.
    let is_down = |index| {
        watched
            .faults
            .made
            .iter()
            .any(|fault| fault.server == index && fault.caught_up_at_seconds.is_none())
    };
    let is_finished = |member: &Member| {
        member.status(|status| status.is_finished)
            || member.spec.server.as_ref().is_some_and(|server| is_down(server.index))
    };
    wait_for(fleet, "finish", is_finished, |_| observer(Progress::Checking))?;
    fleet.report(layout, options, watched)
}

/// Makes the events happen and watches the rig, until the last call has started.
fn play(fleet: &Fleet, observer: Observer) -> Result<Watched> {
    thread::scope(|scope| {
        let links = scope.spawn(|| fleet.watch_links());
        let steal = scope.spawn(|| fleet.watch_steal());
        let faults = scope.spawn(|| fleet.make_faults());
        let visited = fleet
            .running
            .as_ref()
            .map(|cluster| scope.spawn(|| cluster.watch(&fleet.plan, &fleet.clock)));
        let mut others = vec![scope.spawn(|| fleet.harm_packets())];
        for (index, event, window) in fleet.plan.events() {
            if let Effect::BusyCores { cores } = event.effect
                && fleet.supports(&event.effect)
            {
                others.push(scope.spawn(move || fleet.hold_cores(index, cores, window)));
            }
        }
        show_progress(fleet, observer)?;
        others.into_iter().try_for_each(join)?;
        Ok(Watched {
            links: join(links)?,
            steal_share: join(steal),
            faults: join(faults)?,
            visited: visited.map(join).transpose()?,
        })
    })
}

fn show_progress(fleet: &Fleet, observer: Observer) -> Result<()> {
    while fleet.clock.now_ns() < fleet.plan.end_ns() {
        fleet.members.iter().try_for_each(Member::check)?;
        let pulse = fleet.builders().map(|builder| builder.status(|status| status.pulse)).sum();
        let elapsed = Duration::from_nanos(fleet.clock.now_ns());
        observer(Progress::Running { elapsed, plan: &fleet.plan, pulse });
        thread::sleep(PROGRESS_PERIOD);
    }
    Ok(())
}

fn wait_for(
    fleet: &Fleet,
    what: &str,
    is_done: impl Fn(&Member) -> bool,
    mut show: impl FnMut(usize),
) -> Result<()> {
    let started = Instant::now();
    loop {
        fleet.members.iter().try_for_each(Member::check)?;
        let waiting: Vec<_> = fleet.members.iter().filter(|member| !is_done(member)).collect();
        show(fleet.members.len() - waiting.len());
        match waiting.first() {
            None => return Ok(()),
            Some(member) if started.elapsed() > PATIENCE => {
                bail!("{} did not {what} within {PATIENCE:?}", member.name)
            }
            Some(_) => thread::sleep(PROGRESS_PERIOD / 2),
        }
    }
}

fn join<T>(thread: ScopedJoinHandle<T>) -> T {
    thread.join().unwrap_or_else(|panic| std::panic::resume_unwind(panic))
}
