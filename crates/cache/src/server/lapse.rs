//! How long a replica that was serving has seemed to need an operator.
//!
//! One that gets no CPU for a moment finds its peers silent, and its log behind what the recorders
//! have. It cannot tell that from a disaster, except by waiting.

use std::time::Duration;

use oncue::Time;
use oncue_store::{Problem, Status};
use parking_lot::Mutex;

/// On starved CPUs most such states have passed within two seconds, and some took this long.
pub(super) const BRIEF: Duration = Duration::from_secs(10);

#[derive(Default)]
pub(super) struct Lapse(Mutex<State>);

#[derive(Clone, Copy, Default)]
enum State {
    /// What a replica finds as it starts is no passing matter.
    #[default]
    HasNotServed,
    Well,
    Since(Time),
}

impl Lapse {
    pub(super) fn note(&self, status: &Status, now: Time) {
        let is_stuck = status.problem_besides_disk.as_ref().is_some_and(Problem::needs_operator);
        let mut state = self.0.lock();
        *state = match *state {
            State::HasNotServed if !status.ready => State::HasNotServed,
            State::Since(since) if is_stuck => State::Since(since),
            _ if is_stuck => State::Since(now),
            _ => State::Well,
        };
    }

    /// Whether it is too soon to advise giving anything up.
    pub(super) fn is_brief(&self, now: Time) -> bool {
        match *self.0.lock() {
            State::HasNotServed => false,
            // The status that is being explained has just been replaced.
            State::Well => true,
            State::Since(since) => now < since + BRIEF,
        }
    }
}
