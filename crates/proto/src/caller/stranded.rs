//! Calls that only one server can answer, but whose work others could do in another form.
//!
//! A request that holds calls for several shards is one: no other server has all those shards. So
//! it cannot be hedged. Where another call would be, it is probed, and if its server stays silent
//! it is *stranded*. It then ends, while its caller has time to send each part elsewhere.

use super::Caller;
use crate::Time;
use crate::tuning::RETRANSMISSION_MARGIN;

impl<T> Caller<T> {
    /// A write is given up only while none of it has been sent, so `Busy` is true of it.
    fn may_be_stranded(&self, key: usize, attempt: usize) -> bool {
        let (call, this) = (&self.calls[key].call, &self.attempts[attempt]);
        call.replicas.has_stand_ins
            && (call.may_hedge && !call.is_write || call.may_retry && !this.was_announced)
            && call.replicas.routes[this.replica].is_silent()
    }

    pub(super) fn is_stranded(&self, now: Time, key: usize, overdue: usize) -> bool {
        self.may_be_stranded(key, overdue)
            && self.attempts[overdue].rounds > 0
            && !self.has_reason_to_wait(now, overdue)
    }

    /// A probe is answered between two turns of a handler, however long the whole request takes. So
    /// the first one is not given as long as a response is.
    pub(super) fn watch_for_stranding(&mut self, now: Time, key: usize, overdue: usize) {
        if self.may_be_stranded(key, overdue) && !self.has_reason_to_wait(now, overdue) {
            let this = &mut self.attempts[overdue];
            this.probe_at = this.probe_at.min(now + this.path + 2 * RETRANSMISSION_MARGIN);
        }
    }
}
