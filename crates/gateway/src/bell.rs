//! How long a connection has waited for a thread since it had something to do.

use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::task::{Wake, Waker};
use std::time::Duration;

use futures_util::task::AtomicWaker;

use crate::clock;

const NOT_RUNG: u64 = u64::MAX;

/// Stands in for a task's waker, and notes when that is first used.
pub(crate) struct Bell {
    task: AtomicWaker,
    rung_at_ns: AtomicU64,
}

impl Default for Bell {
    fn default() -> Self {
        Self { task: AtomicWaker::new(), rung_at_ns: NOT_RUNG.into() }
    }
}

impl Bell {
    /// To be called whenever the task is polled. Returns how long ago it was woken.
    pub(crate) fn answer(&self, task: &Waker) -> Duration {
        self.task.register(task);
        let rung_at_ns = self.rung_at_ns.swap(NOT_RUNG, Relaxed);
        Duration::from_nanos(clock::now().as_nanos().saturating_sub(rung_at_ns))
    }
}

impl Wake for Bell {
    fn wake(self: Arc<Self>) {
        self.wake_by_ref();
    }

    fn wake_by_ref(self: &Arc<Self>) {
        self.rung_at_ns.fetch_min(clock::now().as_nanos(), Relaxed);
        self.task.wake();
    }
}
