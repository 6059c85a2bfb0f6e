//! Stopping without failing a call.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::time::{Duration, Instant};

use anyhow::{Context, Result};
use signal_hook::consts::{SIGINT, SIGTERM};
use signal_hook::flag::register_conditional_shutdown;
use signal_hook::iterator::Signals;

use super::Running;

/// Enough for a few tries at each handover. A shard with no healthy follower has nobody to hand to.
const HANDOVER_TIME_MAX: Duration = Duration::from_secs(2);
/// For requests that have started.
const FINISH_TIME_MAX: Duration = Duration::from_secs(10);
/// For a caller that may lack an answer, which is sent four more times meanwhile. One that has been
/// killed or cut off must not take a drain past half a second.
const SILENCE_MAX: Duration = Duration::from_millis(100);

/// While this is kept, SIGTERM and SIGINT end the process at once.
pub(super) struct Starting(Arc<AtomicBool>);

impl Starting {
    /// The kernel gives a container's first process no signal that it has not asked for.
    pub(super) fn begin() -> Result<Self> {
        let is_starting = Arc::new(AtomicBool::new(true));
        if std::process::id() == 1 {
            for signal in [SIGTERM, SIGINT] {
                register_conditional_shutdown(signal, 0, Arc::clone(&is_starting))
                    .context("cannot catch signals")?;
            }
        }
        Ok(Self(is_starting))
    }

    pub(super) fn catch_signals(self) -> Result<Signals> {
        let signals = Signals::new([SIGTERM, SIGINT]).context("cannot catch signals")?;
        self.0.store(false, Relaxed);
        Ok(signals)
    }
}

/// Moves first the lead and then the calls to other servers.
pub(super) fn drain(Running { host, server, is_draining, .. }: &Running) {
    let started = Instant::now();
    is_draining.store(true, Relaxed);
    tracing::info!("draining");
    if !server.hand_over(HANDOVER_TIME_MAX) {
        tracing::warn!("a shard has no other replica that can lead, so it stops with this server");
    }
    if !host.drain_with_patience(FINISH_TIME_MAX, SILENCE_MAX) {
        tracing::warn!("some handlers did not finish, so their callers will time out");
    }
    if !server.finish_copies(FINISH_TIME_MAX.saturating_sub(started.elapsed())) {
        tracing::warn!("a copy in set-aside/ is unchecked, so it has only what the disk had");
    }
    tracing::info!(took_ms = started.elapsed().as_millis() as u64, "drained");
}
