//! The calls that one page has on one lane. A single call is a piece of one.

use std::sync::Arc;

use oncue_proto::{Call, Ending};
use smallvec::SmallVec;

use super::{Command, Duties, Duty, Untold, finish_at_once};
use crate::{Dialer, Sink};

/// Calls that reach a lane together, have one sink, and are given up together.
pub(crate) struct Piece {
    calls: SmallVec<[Call; 1]>,
    untold: Untold,
    sink: Arc<dyn Sink>,
    cancel_id: Option<u64>,
}

impl Piece {
    pub(crate) fn new(sink: Arc<dyn Sink>, cancel_id: Option<u64>, capacity: usize) -> Self {
        let (calls, untold) = (SmallVec::with_capacity(capacity), Untold::with_capacity(capacity));
        Self { calls, untold, sink, cancel_id }
    }

    pub(crate) fn len(&self) -> usize {
        self.calls.len()
    }

    pub(crate) fn push(&mut self, call: Call, token: u64) {
        self.untold.push(Some((token, call.deadline)));
        self.calls.push(call);
    }

    /// Ends calls that never reached their lane.
    pub(crate) fn refuse(self, dialer: &Dialer, ending: impl Fn() -> Ending) {
        dialer.count_unsent(self.calls.iter().map(|call| call.method), &ending());
        let outcomes = self.untold.iter().flatten().map(|&(token, _)| (token, ending().into()));
        finish_at_once(self.sink, outcomes.collect());
    }

    /// Leaves its sink with `duties`, and gives what its lane needs.
    pub(crate) fn into_command(self, duties: &Duties, duty: Duty) -> Command {
        duties.fill(duty, self.sink, self.untold, false);
        Command::Start { calls: self.calls, duty, cancel_id: self.cancel_id }
    }
}
