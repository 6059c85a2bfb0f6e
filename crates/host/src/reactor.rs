//! The tokio runtime that keeps handlers' timers, watches their sockets and runs what they spawn.
//!
//! Handlers themselves stay on the host's cores. A core only *enters* the runtime, once, so a
//! handler that does not use tokio pays nothing for it.

use std::sync::Arc;

use tokio::runtime::{Builder, EnterGuard, Handle, Runtime, RuntimeFlavor};

use crate::Error;

/// With one, a spawned task that computes would hold up every handler's timers.
const OWN_THREADS: usize = 2;

/// A tokio runtime for handlers. One that was started for them stops with the last clone.
#[derive(Clone)]
pub struct Reactor {
    handle: Handle,
    _own: Option<Arc<Own>>,
}

struct Own(Option<Runtime>);

impl Reactor {
    /// The runtime that this thread is in, or else a new one. A single-threaded runtime will not
    /// do: its timers stand still whenever its one thread blocks, as it does to serve.
    pub fn find_or_start() -> Result<Self, Error> {
        let has_threads = |it: &Handle| it.runtime_flavor() == RuntimeFlavor::MultiThread;
        if let Some(handle) = Handle::try_current().ok().filter(has_threads) {
            return Ok(Self { handle, _own: None });
        }
        let mut builder = Builder::new_multi_thread();
        builder.worker_threads(OWN_THREADS).thread_name("oncue-tokio").enable_all();
        let runtime = builder.build().map_err(|error| Error::System("start tokio", error))?;
        Ok(Self { handle: runtime.handle().clone(), _own: Some(Arc::new(Own(Some(runtime)))) })
    }

    /// Lets this thread use tokio, for as long as the result is kept.
    pub fn enter(&self) -> EnterGuard<'_> {
        self.handle.enter()
    }
}

impl Drop for Own {
    /// A plain drop would wait for spawned work that blocks, and panics inside another runtime.
    fn drop(&mut self) {
        self.0.take().into_iter().for_each(Runtime::shutdown_background);
    }
}
