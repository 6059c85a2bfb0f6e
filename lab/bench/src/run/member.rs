//! A node, as the run sees it.

use std::io::{BufRead, BufReader};
use std::process::ChildStdin;
use std::sync::Arc;

use anyhow::{Context, Result, bail};
use oncue::Time;
use oncue_rig::{Disk, DiskState, Launch, Process};
use parking_lot::Mutex;

use crate::node::{NodeSpec, Start, Status, Usage, send};

pub(super) struct Member {
    pub(super) name: String,
    pub(super) spec: NodeSpec,
    pub(super) disk: Disk,
    state: Mutex<State>,
}

struct State {
    process: Process,
    /// `None` while it is meant to be dead.
    orders: Option<ChildStdin>,
    /// The latest of each of its lives.
    statuses: Vec<Arc<Mutex<Status>>>,
}

impl Member {
    pub(super) fn spawn(name: String, launch: &Launch, spec: NodeSpec) -> Result<Self> {
        let disk = Disk::create(&spec.folder)?;
        let mut state = State { process: launch.spawn()?, orders: None, statuses: Vec::new() };
        state.begin_life(&spec)?;
        Ok(Self { name, spec, disk, state: Mutex::new(state) })
    }

    pub(super) fn start_at(&self, epoch: Time) -> Result<()> {
        let mut state = self.state.lock();
        let orders = state.orders.as_mut().expect("only a live node is started");
        send(orders, &Start { epoch_ns: epoch.as_nanos() })
            .with_context(|| format!("start {}", self.name))
    }

    /// Reads the latest status of its present life.
    pub(super) fn status<T>(&self, read: impl FnOnce(&mut Status) -> T) -> T {
        read(&mut self.state.lock().statuses.last().expect("it was spawned").lock())
    }

    /// Over all its lives. One that was killed leaves out the time since its last status.
    pub(super) fn usage(&self) -> Usage {
        self.state.lock().statuses.iter().map(|status| status.lock().usage.clone()).sum()
    }

    /// Fails if it has ended without being killed by the run.
    pub(super) fn check(&self) -> Result<()> {
        let mut state = self.state.lock();
        match state.process.exit_status() {
            Some(status) if state.orders.is_some() => {
                bail!("{} ended ({status}); any reason is above", self.name)
            }
            _ => Ok(()),
        }
    }

    pub(super) fn with_process<T>(&self, act: impl FnOnce(&Process) -> T) -> T {
        act(&self.state.lock().process)
    }

    pub(super) fn kill(&self) {
        let mut state = self.state.lock();
        state.process.kill();
        state.orders = None;
    }

    pub(super) fn restart(&self, disk: DiskState) -> Result<()> {
        self.disk.restore(disk)?;
        let mut state = self.state.lock();
        state.process.restart()?;
        state.begin_life(&self.spec)
    }
}

impl State {
    fn begin_life(&mut self, spec: &NodeSpec) -> Result<()> {
        let latest = Arc::new(Mutex::new(Status::default()));
        self.statuses.push(latest.clone());
        let lines = BufReader::new(self.process.take_stdout().expect("nodes are piped")).lines();
        std::thread::spawn(move || {
            // A kill may cut the last line short.
            for status in lines.map_while(|line| serde_json::from_str(&line.ok()?).ok()) {
                *latest.lock() = status;
            }
        });
        let orders = self.orders.insert(self.process.take_stdin().expect("nodes are piped"));
        send(orders, spec).context("give a node its orders")
    }
}
