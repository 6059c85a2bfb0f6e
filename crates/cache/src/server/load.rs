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

pub(crate) static IS_ON: LazyLock<bool> = LazyLock::new(|| knob("NO_GATE", 1.0) > 0.0);
static ALLOWED_SECONDS: LazyLock<f32> = LazyLock::new(|| knob("ALLOWED_MS", 5.0) / 1e3);
static FREE_WRITES: LazyLock<f32> = LazyLock::new(|| knob("FREE", 32.0));
static DEVIATIONS: LazyLock<f32> = LazyLock::new(|| knob("DEVIATIONS", 8.0));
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
    /// The mean and the mean deviation of the seconds that a save takes.
    took: f32,
    deviation: f32,
}

/// A write that has been handed on.
pub(super) struct Open(Arc<Load>, pub(super) bool, Time);

impl Load {
    pub(super) fn open(self: &Arc<Self>) -> Open {
        self.change(1.0, None);
        Open(Arc::clone(self), false, crate::now())
    }

    /// Whether a write with this deadline would be likely to time out.
    pub(super) fn is_late(&self, deadline: Time) -> bool {
        let state = self.state.lock();
        let needed = Duration::from_secs_f32(state.took + (*DEVIATIONS - 1.0) * state.deviation);
        *IS_ON && state.open > *FREE_WRITES / 4.0 && crate::now() + needed > deadline
    }

    fn change(&self, open: f32, saved_since: Option<Time>) {
        let (now, state) = (crate::now(), &mut *self.state.lock());
        let gap = now.saturating_sub(std::mem::replace(&mut state.changed_at, now));
        let busy = if state.open > 0.0 { gap.min(MEMORY) } else { Duration::ZERO };
        let kept = (-busy.div_duration_f32(MEMORY)).exp();
        state.saves = state.saves * kept + f32::from(saved_since.is_some());
        state.busy = state.busy * kept + busy.as_secs_f32();
        state.open += open;
        if let Some(since) = saved_since {
            let error = now.saturating_sub(since).as_secs_f32() - state.took;
            state.deviation += (error.abs() - state.deviation) / 64.0;
            state.took += error / 64.0;
            let needed = state.took + *DEVIATIONS * state.deviation;
            self.backlog.set_needed(Duration::from_secs_f32(needed));
        }
        // The free places make the most that a write may count for.
        let interval = (state.busy / state.saves.max(1.0)).min(*ALLOWED_SECONDS / *FREE_WRITES);
        let wait = (state.open * interval - *ALLOWED_SECONDS).max(0.0);
        self.backlog.set(Duration::from_secs_f32(wait), Duration::from_secs_f32(interval));
    }
}

impl Drop for Open {
    fn drop(&mut self) {
        self.0.change(-1.0, self.1.then_some(self.2));
    }
}
