//! A trial: the store's backlog as the write method's predicted start, in place of the gates.
//!
//! By Little's law, the open writes times the time between answers is what a new one will take.
//! Whatever of that is beyond an allowance is its wait.

use std::sync::{Arc, LazyLock};
use std::time::Duration;

use oncue::Backlog;
use oncue_store::Time;
use parking_lot::Mutex;

fn knob(name: &str, default: f32) -> f32 {
    std::env::var(name).ok().and_then(|it| it.parse().ok()).unwrap_or(default)
}

pub(crate) static IS_ON: LazyLock<bool> = LazyLock::new(|| knob("NO_GATE", 0.0) > 0.0);
static ALLOWED_SECONDS: LazyLock<f32> = LazyLock::new(|| knob("ALLOWED_MS", 4.0) / 1e3);
static FREE_WRITES: LazyLock<f32> = LazyLock::new(|| knob("FREE", 16.0));
const MEMORY: Duration = Duration::from_millis(50);

#[derive(Default)]
pub(super) struct Load {
    pub(super) backlog: Arc<Backlog>,
    state: Mutex<State>,
}

#[derive(Default)]
struct State {
    open: f32,
    changed_at: Time,
    /// Fading sums of the saves, and of the seconds in which any write was open.
    saves: f32,
    busy: f32,
}

/// A write that has been handed on.
pub(super) struct Open(Arc<Load>, pub(super) bool);

impl Load {
    pub(super) fn open(self: &Arc<Self>) -> Open {
        self.change(1.0, false);
        Open(Arc::clone(self), false)
    }

    fn change(&self, open: f32, is_saved: bool) {
        let (now, state) = (crate::now(), &mut *self.state.lock());
        let gap = now.saturating_sub(std::mem::replace(&mut state.changed_at, now));
        let busy = if state.open > 0.0 { gap.min(MEMORY) } else { Duration::ZERO };
        let kept = (-busy.div_duration_f32(MEMORY)).exp();
        state.saves = state.saves * kept + f32::from(is_saved);
        state.busy = state.busy * kept + busy.as_secs_f32();
        state.open += open;
        // The free places make the most that a write may count for.
        let interval = (state.busy / state.saves.max(1.0)).min(*ALLOWED_SECONDS / *FREE_WRITES);
        let wait = (state.open * interval - *ALLOWED_SECONDS).max(0.0);
        self.backlog.set(Duration::from_secs_f32(wait), Duration::from_secs_f32(interval));
    }
}

impl Drop for Open {
    fn drop(&mut self) {
        self.0.change(-1.0, self.1);
    }
}
