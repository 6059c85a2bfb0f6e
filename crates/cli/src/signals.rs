//! How a gateway stops, and the signal that stops nothing.
//!
//! The kernel gives process 1 no signal that it has not asked for, so a gateway asks before it does
//! anything that may take long, such as reaching etcd.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};

use anyhow::{Context, Result};
use nix::sys::signal::{SigSet, Signal};
use oncue::Host;
use oncue_operate::{Operated, Operator};
use tokio::runtime::Runtime;
use tokio::signal::unix::{SignalKind, signal};
use tokio::sync::Notify;

/// Tools that rotate logs or renew certificates send SIGHUP, and files are followed without it.
///
/// Call it before any thread starts. A blocked signal interrupts no system call, and stays blocked
/// when a server starts again in its own process.
pub(crate) fn ignore_hangups() -> Result<()> {
    SigSet::from(Signal::SIGHUP).thread_block().context("cannot block SIGHUP")
}

/// The first SIGTERM or SIGINT drains a gateway that serves. Any other ends the process at once.
#[derive(Default)]
pub(crate) struct Signals {
    is_serving: AtomicBool,
    stop: Notify,
}

impl Signals {
    /// `loss` says what a second signal may cost.
    pub(crate) fn catch(runtime: &Runtime, loss: &'static str) -> Result<Arc<Self>> {
        let _context = runtime.enter();
        let mut terminate = signal(SignalKind::terminate()).context("cannot catch signals")?;
        let mut interrupt = signal(SignalKind::interrupt()).context("cannot catch signals")?;
        let signals = Arc::<Self>::default();
        let this = Arc::clone(&signals);
        runtime.spawn(async move {
            tokio::select! { _ = terminate.recv() => {}, _ = interrupt.recv() => {} }
            if !this.is_serving.load(Relaxed) {
                oncue_log::exit(0);
            }
            this.stop.notify_one();
            tokio::select! { _ = terminate.recv() => {}, _ = interrupt.recv() => {} }
            oncue_log::say!("error: stopped at once, so {loss}");
            oncue_log::exit(1);
        });
        Ok(signals)
    }

    /// Call it before the first client is accepted. The result is ready when it is time to drain.
    pub(crate) fn begin_serving(&self) -> impl Future<Output = ()> {
        self.is_serving.store(true, Relaxed);
        self.stop.notified()
    }
}

/// Keeps a gateway's host running, with its endpoints if it has any, until this is dropped.
pub(crate) struct Endpoints {
    _operated: Result<Operated, Host>,
    _is_serving: std::sync::mpsc::Sender<()>,
}

impl Endpoints {
    pub(crate) fn start(operator: Option<Operator>, host: Host) -> Self {
        let (_is_serving, has_ended) = std::sync::mpsc::channel();
        // `/ready` fails from the signal on, but the gateway's own drain still needs the host.
        let _operated = match operator {
            Some(operator) => Ok(operator.before_drain(move || _ = has_ended.recv()).start(host)),
            None => Err(host),
        };
        Self { _operated, _is_serving }
    }
}
