//! The tokio runtime that keeps handlers' timers, watches their sockets and runs what they spawn.
//!
//! Handlers themselves stay on the host's cores. A core only *enters* the runtime, once, so a
//! handler that does not use tokio pays nothing for it.

use std::future::poll_fn;
use std::sync::Arc;

use async_task::Runnable;
use tokio::runtime::{Builder, EnterGuard, Handle, Runtime, RuntimeFlavor};

use crate::{Begun, Error};

/// With one, a spawned task that computes would hold up every handler's timers.
const OWN_THREADS: usize = 2;

/// A tokio runtime for handlers. One that was started for them stops with the last clone.
#[derive(Clone)]
pub struct Reactor(Arc<Inner>);

struct Inner {
    handle: Handle,
    own: Option<Runtime>,
    /// Each write that it has inherited holds a clone.
    inherited: Arc<()>,
}

impl Reactor {
    /// The runtime that this thread is in, or else a new one. A single-threaded runtime will not
    /// do: its timers stand still whenever its one thread blocks, as it does to serve.
    pub fn find_or_start() -> Result<Self, Error> {
        let has_threads = |it: &Handle| it.runtime_flavor() == RuntimeFlavor::MultiThread;
        if let Some(handle) = Handle::try_current().ok().filter(has_threads) {
            return Ok(Self::new(handle, None));
        }
        let mut builder = Builder::new_multi_thread();
        builder.worker_threads(OWN_THREADS).thread_name("oncue-tokio").enable_all();
        let runtime = builder.build().map_err(|error| Error::System("start tokio", error))?;
        Ok(Self::new(runtime.handle().clone(), Some(runtime)))
    }

    fn new(handle: Handle, own: Option<Runtime>) -> Self {
        Self(Arc::new(Inner { handle, own, inherited: Arc::default() }))
    }

    /// Lets this thread use tokio, for as long as the result is kept.
    pub fn enter(&self) -> EnterGuard<'_> {
        self.0.handle.enter()
    }

    /// How many writes that have lost their host are still running here.
    pub fn inherited_writes(&self) -> usize {
        Arc::strong_count(&self.0.inherited) - 1
    }

    /// Only its turns are tokio's tasks. So it is dropped once nothing can wake it, as on a core.
    pub(crate) fn inherit(&self, mut write: Begun) {
        let (reactor, place) = (self.clone(), Arc::clone(&self.0.inherited));
        let rest = async move {
            poll_fn(|context| write.poll(context)).await;
            drop((write, place));
        };
        let give_turn = move |task: Runnable| drop(reactor.0.handle.spawn(async { task.run() }));
        let (task, join) = async_task::spawn(rest, give_turn);
        join.detach();
        task.schedule();
    }
}

impl Drop for Inner {
    /// A plain drop would wait for spawned work that blocks, and panics inside another runtime.
    fn drop(&mut self) {
        self.own.take().into_iter().for_each(Runtime::shutdown_background);
    }
}
