//! The executor on which a builder's pages are built, as an application's would be.

use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};
use std::time::Duration;

use anyhow::{Context, Result};
use oncue::Stats;
use tokio::runtime::{Builder, Handle, Runtime};

use super::lanes::thread_number;
use crate::node::{CoreSpec, NodeSpec};

/// One in this many of a builder's cores is the application's and not the host's.
const CORES_A_WORKER: usize = 4;
/// With one, every page would wait for its core when that stalls.
const WORKERS_MIN: usize = 2;

/// A tokio runtime with its default settings.
pub(crate) struct Tasks {
    runtime: Runtime,
    /// The cores that the host gave up for it.
    own_cores: usize,
    spawner: Spawner,
}

/// Starts tasks, and counts those that have not yet offered their calls.
#[derive(Clone)]
pub(super) struct Spawner {
    handle: Handle,
    unoffered: Arc<AtomicUsize>,
}

impl Tasks {
    /// For a node that builds whole pages. Its workers' cores are taken out of `node`'s. A server
    /// has none to give, so there they share the host's.
    pub(crate) fn start(node: &mut NodeSpec) -> Result<Option<Self>> {
        if !node.size.whole_pages || node.builder.as_ref().is_none_or(|it| it.page_share == 0.0) {
            return Ok(None);
        }
        let cores = node.cores.count();
        let workers = (cores / CORES_A_WORKER).max(WORKERS_MIN).min(cores / 2).max(1);
        let workers = std::env::var("WORKERS").map_or(workers, |it| it.parse().unwrap());
        let (cpus, own_cores) = match &mut node.cores {
 _ if oncue::knob!("HOST") > 0 => (node.spare_cores.clone(), 0),
            CoreSpec::Pinned(cpus) if node.server.is_none() && cpus.len() > workers => {
                (cpus.split_off(cpus.len() - workers), workers)
            }
            CoreSpec::Pinned(cpus) => (cpus.clone(), 0),
            CoreSpec::Floating(_) => (node.spare_cores.clone(), 0),
        };
        let settle = move || {
            thread_number();
            oncue_rig::keep_thread_to(&cpus).expect("the run gave this process those cores");
        };
        let mut builder = Builder::new_multi_thread();
        let runtime = builder.worker_threads(workers).on_thread_start(settle).build();
        let runtime = runtime.context("cannot start the builder's threads")?;
        let spawner = Spawner { handle: runtime.handle().clone(), unoffered: Arc::default() };
        Ok(Some(Self { runtime, own_cores, spawner }))
    }

    pub(super) fn workers(&self) -> usize {
        self.runtime.metrics().num_workers()
    }

    pub(super) fn spawner(&self) -> Spawner {
        self.spawner.clone()
    }

    /// Waits until every page that is due has been counted, however far behind the workers are.
    pub(super) fn wait_until_offered(&self) {
        while self.spawner.unoffered.load(Relaxed) > 0 {
            std::thread::sleep(Duration::from_millis(1));
        }
    }

    /// Counts the workers in with the host. All their time awake is work on calls.
    pub(super) fn add_usage(&self, stats: &mut Stats) {
        let metrics = self.runtime.metrics();
        let busy = (0..self.workers()).map(|worker| metrics.worker_total_busy_duration(worker));
        stats.transport_ns += busy.sum::<Duration>().as_nanos() as u64;
        stats.cores += self.own_cores;
    }
}

/// Held by a task until it has offered its calls.
pub(super) struct Unoffered(Arc<AtomicUsize>);

impl Spawner {
    pub(super) fn spawn<Task>(&self, task: impl FnOnce(Unoffered) -> Task)
    where
        Task: Future<Output = ()> + Send + 'static,
    {
        self.unoffered.fetch_add(1, Relaxed);
        if oncue::knob!("HOST") > 0 { return HOST.get().unwrap().spawn(task(Unoffered(Arc::clone(&self.unoffered)))).unwrap(); }
        self.handle.spawn(task(Unoffered(Arc::clone(&self.unoffered))));
    }
}

impl Drop for Unoffered {
    fn drop(&mut self) {
        self.0.fetch_sub(1, Relaxed);
    }
}
pub(super) static HOST: std::sync::OnceLock<oncue::Executor> = std::sync::OnceLock::new();
