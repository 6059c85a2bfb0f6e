//! An application's own tasks, run by the host's cores.

use std::future::poll_fn;
use std::pin::{Pin, pin};
use std::sync::atomic::AtomicUsize;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::{Arc, Weak};
use std::task::{Context, Poll};

use async_task::{FallibleTask, Runnable};
use oncue_proto::Refusal;
use oncue_sync::thread_stripe;
use tokio::runtime::Handle;

use crate::Dialer;
use crate::stripes::Stripes;

const TASKS_MAX: usize = 1 << 16;

/// Runs tasks on a host's own cores. Clones are cheap.
///
/// It is for the tasks that make pages. The host can then have all of a builder's CPUs, so that a
/// burst of pages is sent by all of them. And a polling core starts a task without waking a CPU.
///
/// Like a handler, a task must not block, and should compute for well under a millisecond between
/// awaits. It belongs to no service, so no service's share limits it. A task that is spawned from
/// within a tokio runtime can use that runtime's timers and sockets.
#[derive(Clone)]
pub struct Executor(pub(crate) Arc<Dialer>);

/// A task's result, or [`Refusal::Stopped`] if its host has stopped first. If the task has
/// panicked, awaiting this panics too.
#[must_use = "dropping a task ends it; await it, or detach it"]
pub struct Task<T>(FallibleTask<T>);

/// One host's tasks.
pub(crate) struct Tasks {
    pub(crate) ready: Stripes<Runnable>,
    unfinished: Arc<AtomicUsize>,
}

/// A task's place in that count.
struct Place(Arc<AtomicUsize>);

impl Executor {
    /// Starts `task`. It is refused if the host has stopped, or has 65,536 unfinished tasks.
    pub fn spawn<T: Send + 'static>(
        &self,
        task: impl Future<Output = T> + Send + 'static,
    ) -> Result<Task<T>, Refusal> {
        if self.0.is_stopped() {
            return Err(Refusal::Stopped);
        }
        let place = Place(Arc::clone(&self.0.tasks.unfinished));
        if place.0.fetch_add(1, Relaxed) >= TASKS_MAX {
            return Err(Refusal::CallerOverloaded);
        }
        let tokio = Handle::try_current().ok();
        let task = |_: &()| async move {
            let (_place, mut task) = (place, pin!(task));
            poll_fn(|context| {
                let _entered = tokio.as_ref().map(Handle::enter);
                task.as_mut().poll(context)
            })
            .await
        };
        // Weak, since the host's queue owns the task.
        let dialer = Arc::downgrade(&self.0);
        let builder = async_task::Builder::new().propagate_panic(true);
        let (runnable, task) = builder.spawn(task, move |runnable| queue(&dialer, runnable));
        runnable.schedule();
        Ok(Task(task.fallible()))
    }
}

impl<T> Task<T> {
    /// Lets the task run on, with nobody waiting for it.
    pub fn detach(self) {
        self.0.detach();
    }
}

impl<T> Future for Task<T> {
    type Output = Result<T, Refusal>;

    fn poll(mut self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<Self::Output> {
        Pin::new(&mut self.0).poll(context).map(|result| result.ok_or(Refusal::Stopped))
    }
}

impl Tasks {
    pub(crate) fn new() -> Self {
        // With room to spare, so that a stripe whose holder has stalled is not needed.
        Self { ready: Stripes::new(4, 4 * TASKS_MAX), unfinished: Arc::default() }
    }

    /// For when the cores have stopped.
    pub(crate) fn drop_ready(&self) {
        self.ready.clear();
    }
}

fn queue(dialer: &Weak<Dialer>, mut task: Runnable) {
    let Some(dialer) = dialer.upgrade().filter(|it| !it.is_stopped()) else { return };
    while let Err(back) = dialer.tasks.ready.push(thread_stripe(), task) {
        // Every stripe's lock is taken, and a task may not be lost.
        oncue_sync::give_way();
        task = back;
    }
    if dialer.is_stopped() { dialer.tasks.drop_ready() } else { dialer.sleep.wake_one() }
}

impl Drop for Place {
    fn drop(&mut self) {
        self.0.fetch_sub(1, Relaxed);
    }
}
