//! Requests that are made by the core which is about to send them.
//!
//! A page's large requests then take no time of its task, are made on many cores at once, and are
//! in the right core's cache when they are sealed. They are made outside the lane's lock.

use std::panic::{AssertUnwindSafe, catch_unwind};

use oncue_proto::{Call, Ending, Refusal, Status};

use crate::os;

/// Gives a call its request. It runs on a polling core, so it must not block.
pub type MakeRequest = Box<dyn FnOnce(&mut Call) + Send + Sync>;

/// Those of one piece. Both lists are by its calls' positions, in order.
#[derive(Default)]
pub(crate) struct LazyRequests {
    pub(super) unmade: Vec<(usize, MakeRequest)>,
    /// The calls that have been left with no request, and must not start.
    pub(super) failed: Vec<(usize, Ending)>,
}

impl LazyRequests {
    pub(super) fn make(&mut self, calls: &mut [Call]) {
        for (position, make) in self.unmade.drain(..) {
            let failure = make_request(&mut calls[position], make).err();
            self.failed.extend(failure.map(|ending| (position, ending)));
        }
    }
}

/// Runs `make`, or says how the call ends instead of starting.
#[expect(clippy::result_large_err, reason = "an ending is passed on as it is")]
pub fn make_request(call: &mut Call, make: MakeRequest) -> Result<(), Ending> {
    // A host that has fallen behind must not load its cores further.
    let make_in_time = || (os::now() < call.deadline).then(|| make(call));
    match catch_unwind(AssertUnwindSafe(make_in_time)) {
        Ok(Some(())) => call.bytes_if_too_large().map(Ending::too_large).map_or(Ok(()), Err),
        Ok(None) => Err(Ending::Busy(Refusal::CallerOverloaded)),
        Err(_) => {
            let message = b"the code that makes the request panicked; see this process's log";
            Err(Ending::Response(Status::Panicked, message[..].into()))
        }
    }
}
