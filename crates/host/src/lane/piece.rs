//! The calls that one page has on one lane. A single call is a piece of one.

use std::sync::Arc;

use oncue_proto::{Call, Ending};
use oncue_sync::prefetch_to_write;
use smallvec::SmallVec;

use super::{Command, Duties, Duty, LazyRequests, MakeRequest, Untold, finish_at_once};
use crate::{Dialer, Sink};

/// Calls that reach a lane together, have one sink, and are given up together.
pub(crate) struct Piece {
    calls: SmallVec<[Call; 1]>,
    untold: Untold,
    lazy: Option<Box<LazyRequests>>,
    sink: Arc<dyn Sink>,
    cancel_id: Option<u64>,
}

impl Piece {
    pub(crate) fn new(sink: Arc<dyn Sink>, cancel_id: Option<u64>, capacity: usize) -> Self {
        let (calls, untold) = (SmallVec::with_capacity(capacity), Untold::with_capacity(capacity));
        Self { calls, untold, lazy: None, sink, cancel_id }
    }

    pub(crate) fn len(&self) -> usize {
        self.calls.len()
    }

    #[inline]
    pub(crate) fn push(&mut self, call: Call, token: u64) {
        self.untold.push(Some((token, call.deadline)));
        self.calls.push(call);
        // Another core last used this memory.
        if self.calls.len() < self.calls.capacity() {
            let next = self.calls.as_ptr_range().end.cast::<u8>();
            [64, size_of::<Call>()]
                .map(|at| next.wrapping_add(at - 1))
                .into_iter()
                .for_each(prefetch_to_write);
        }
    }

    /// Leaves the request of the last call for its lane to make.
    pub(crate) fn leave_request(&mut self, make: MakeRequest) {
        self.lazy.get_or_insert_default().unmade.push((self.calls.len() - 1, make));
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
        Command::Start { calls: self.calls, lazy: self.lazy, duty, cancel_id: self.cancel_id }
    }
}
