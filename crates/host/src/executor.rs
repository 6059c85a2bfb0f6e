//! An application's own tasks, run by the host's cores.

use std::panic::AssertUnwindSafe;
use std::sync::atomic::AtomicUsize;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::{Arc, Weak};

use async_task::Runnable;
use futures_lite::FutureExt;
use oncue_proto::Refusal;

use crate::Dialer;
use crate::dialer::thread_stripe;
use crate::stripes::Stripes;

const TASKS_MAX: usize = 1 << 16;

/// Runs tasks on a host's own cores. Clones are cheap.
///
/// Under load, pinned cores are polling, so a task starts and resumes without waiting for a CPU to
/// wake. Use it for the tasks that make pages.
///
/// Like a handler, a task must not block, and should compute for well under a millisecond between
/// awaits. It belongs to no service, so no service's share limits it. It may await tokio's channels
/// and locks, but tokio's timers and sockets must be made on a thread of their runtime.
#[derive(Clone)]
pub struct Executor(pub(crate) Arc<Dialer>);

/// One host's tasks.
pub(crate) struct Tasks {
    pub(crate) ready: Stripes<Runnable>,
    unfinished: AtomicUsize,
}

/// A task's place in the count. Weak, since the host's queue owns the task.
struct Place(Weak<Dialer>);

impl Executor {
    /// Starts `task`. It is refused if the host has stopped, or has 65,536 unfinished tasks.
    ///
    /// A panic ends only that task. Once the host has stopped, a task is dropped instead of being
    /// run.
    pub fn spawn(&self, task: impl Future<Output = ()> + Send + 'static) -> Result<(), Refusal> {
        if self.0.is_stopped() {
            return Err(Refusal::Stopped);
        }
        let place = Place(Arc::downgrade(&self.0));
        if self.0.tasks.unfinished.fetch_add(1, Relaxed) >= TASKS_MAX {
            return Err(Refusal::CallerOverloaded);
        }
        let task = async move {
            let _place = place;
            let _ = AssertUnwindSafe(task).catch_unwind().await;
        };
        let dialer = Arc::downgrade(&self.0);
        let (task, join) = async_task::spawn(task, move |task| queue(&dialer, task));
        join.detach();
        task.schedule();
        Ok(())
    }
}

impl Tasks {
    pub(crate) fn new(lanes: usize) -> Self {
        // With room to spare, so that a stripe whose holder has stalled is not needed.
        Self { ready: Stripes::new(lanes, 2 * TASKS_MAX), unfinished: AtomicUsize::new(0) }
    }

    pub(crate) fn drop_ready(&self) {
        while !self.ready.is_empty() {
            drop(self.ready.pop(0));
        }
    }
}

fn queue(dialer: &Weak<Dialer>, mut task: Runnable) {
    let Some(dialer) = dialer.upgrade().filter(|it| !it.is_stopped()) else { return };
    while let Err(back) = dialer.tasks.ready.push(thread_stripe(), task) {
        // Every stripe's lock is taken, and a task may not be lost.
        std::thread::yield_now();
        task = back;
    }
    if dialer.is_stopped() { dialer.tasks.drop_ready() } else { dialer.sleep.wake_one() }
}

impl Drop for Place {
    fn drop(&mut self) {
        if let Some(dialer) = self.0.upgrade() {
            dialer.tasks.unfinished.fetch_sub(1, Relaxed);
        }
    }
}
