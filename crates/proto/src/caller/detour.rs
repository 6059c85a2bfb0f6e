//! Getting reads past a server's lane whose lock a stalled core has.
//!
//! Only the server can tell that from a stall of the whole host, in which second copies would start
//! a storm. So reads go round only on its word.

use super::Caller;
use super::call::ATTEMPTS_MAX;
use crate::Time;
use crate::tuning::RETRANSMISSION_MARGIN;

impl<T> Caller<T> {
    /// The server has said that the session's datagram of this `number` waits for such a lane.
    #[cold]
    pub(super) fn on_stalled(&mut self, now: Time, key: usize, number: u64) {
        // Going round gains only on a stall that lasts a round trip, which on a long path few do.
        if self.sessions.round_trip(key) > RETRANSMISSION_MARGIN {
            return;
        }
        let session = &mut self.sessions[key];
        // So a copy of that word, or one for another datagram of the same send, does nothing.
        if session.is_detour || number < session.stalled_before {
            return;
        }
        session.stalled_before = session.header.number;
        self.promote_session(key);
        for attempt in Vec::from_iter(self.sessions[key].attempts.keys()) {
            let attempt = &self.attempts[attempt];
            let (open, call, replica) =
                (&self.calls[attempt.call], attempt.call, attempt.terms.replica);
            let is_wanted = open.call.may_be_hedged_cheaply()
                && !attempt.is_standby
                && attempt.response.is_none()
                && open.attempts.len() == 1
                && open.attempts_made < ATTEMPTS_MAX;
            if is_wanted {
                self.counters.hedges += 1;
                if !self.try_elsewhere(now, call) {
                    self.open_attempt(now, call, replica);
                }
            }
        }
    }
}
