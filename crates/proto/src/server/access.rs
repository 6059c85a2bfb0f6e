//! A request that its caller may not make is answered at its announcement.
//!
//! Otherwise it would take its service's room and a place in its queue, count toward its overload,
//! and teach the scheduler that its method is quick.

use std::sync::Arc;

use super::peers::Table;
use super::{ErrorCode, Server, Target};
use crate::wire::{Announce, Reason};
use crate::{Mark, Status, Time};

/// Says why a workload may not call a method, if it may not. It must not block.
pub type FindDenial = Arc<dyn Fn(Mark, Target) -> Option<String> + Send + Sync>;

impl Server {
    /// Answers `Denied` to the requests that `find` has a reason for, and queues none of them.
    #[must_use]
    pub fn with_denials(mut self, find: Option<FindDenial>) -> Self {
        self.find_denial = find;
        self
    }

    pub(super) fn denial(&self, session: usize, target: Target) -> Option<String> {
        self.find_denial.as_ref()?(self.sessions[session].caller(), target)
    }

    /// Its record is in the account of the requests that the host answers itself.
    #[cold]
    pub(super) fn deny(
        &mut self,
        at: Time,
        session: usize,
        (announce, target): (&Announce, Target),
        why: String,
    ) {
        let Some(key) = self.record(at, session, announce, None) else { return };
        if !self.sessions.peers.has_room(self.requests[key].account, Table::Bytes, 1) {
            return self.turn_down(key, Reason::Full);
        }
        self.tallies.count(Some(target), |it| it.errors[ErrorCode::PERMISSION_DENIED.index()] += 1);
        self.respond(key, Status::Denied, why.into_bytes().into());
    }
}
