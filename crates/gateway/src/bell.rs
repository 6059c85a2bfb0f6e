//! How long a connection has waited for a thread since it had something to do.

use std::sync::atomic::{AtomicBool, AtomicU64, Ordering::Relaxed};
use std::sync::{Arc, OnceLock, Weak};
use std::task::{Wake, Waker};
use std::time::Duration;

use futures_util::task::AtomicWaker;

use crate::clock;
use crate::shortcut::Shortcut;

const NOT_RUNG: u64 = u64::MAX;

/// Stands in for a task's waker, and notes when that is first used.
pub(crate) struct Bell {
    task: AtomicWaker,
    rung_at_ns: AtomicU64,
    /// Weak, since the connection has its bell.
    shortcut: OnceLock<Weak<Shortcut>>,
    may_take_shortcut: AtomicBool,
}

impl Default for Bell {
    fn default() -> Self {
        let (task, shortcut, may_take_shortcut) = Default::default();
        Self { task, rung_at_ns: NOT_RUNG.into(), shortcut, may_take_shortcut }
    }
}

impl Bell {
    pub(crate) fn set_shortcut(&self, shortcut: &Arc<Shortcut>) {
        self.shortcut.get_or_init(|| Arc::downgrade(shortcut));
    }

    /// Says whether a host's core that rings next may poll the connection itself.
    pub(crate) fn allow_shortcut(&self, is_allowed: bool) {
        self.may_take_shortcut.store(is_allowed, Relaxed);
    }

    /// To be called whenever the connection is polled, with its task's waker unless a core polls
    /// it. Returns how long ago it was woken.
    pub(crate) fn answer(&self, task: Option<&Waker>) -> Duration {
        self.allow_shortcut(false);
        task.inspect(|task| self.task.register(task));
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
        let shortcut = || self.shortcut.get()?.upgrade().map(Waker::from);
        if oncue::is_on_a_core()
            && self.may_take_shortcut.swap(false, Relaxed)
            && let Some(shortcut) = shortcut()
        {
            // Whoever rings may hold a lock that the connection needs.
            return oncue::wake_after_turn(shortcut);
        }
        self.task.wake();
    }
}
