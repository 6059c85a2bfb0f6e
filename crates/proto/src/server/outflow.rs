//! Keeps the queue for the host's outgoing link short.
//!
//! One popular, large value can fill that link while the cores idle. Everything that the host says
//! then waits behind it, refusals included, and callers hedge and probe for what is already on its
//! way. So reads are deflected as for a busy core, and past that it is the large ones that pay.
//!
//! Only what goes under a first grant is counted. The rest slows down by itself, as its grants do.

use std::time::Duration;

use super::Server;
use super::request::{Request, Stage};
use crate::Time;

/// A queue that is younger than this is a burst, and is waited out.
const BURST_MAX: Duration = Duration::from_millis(1);

/// A large read is refused if its response would wait for this share of the longest wait. That is
/// short of a caller's least patience, so it is not hedged.
const REFUSAL_WAIT_SHARE: f32 = 0.5;

impl Server {
    /// Only now is a response's size known. A read changed nothing, so it can still be refused.
    pub(super) fn refuse_stuck_responses(&mut self, now: Time, session: usize) {
        let wait = self.link.uplink.wait(now);
        let is_lasting = !wait.is_zero() && self.link.uplink.backed_up_for(now) > BURST_MAX;
        if !is_lasting || !self.settings.grants.policy().refuses_early() {
            return;
        }
        let excess = wait.div_duration_f32(self.settings.core_wait_max) / REFUSAL_WAIT_SHARE;
        // The longer the queue, the smaller the responses that count as large.
        let large_bytes = match excess {
            ..1.0 => return,
            ..2.5 => 8 * self.settings.mtu,
            ..3.0 => self.settings.mtu,
            _ => self.settings.mtu / 4,
        };
        for place in 0..self.sessions[session].sending.len() {
            let session = &self.sessions[session];
            let key = session.requests.get(session.sending[place]);
            if let Some(key) =
                key.filter(|&key| unsent_read_bytes(&self.requests[key]) > large_bytes)
            {
                self.counters.refused_responses += 1;
                self.refuse(key);
            }
        }
    }
}

/// The size of a read's response if none of it has been sent, or else zero.
fn unsent_read_bytes(request: &Request) -> usize {
    let is_read = request.target.is_some_and(|target| !target.is_write);
    match &request.stage {
        Stage::Answered(it) if is_read && !it.outbound.has_begun() => it.body.len(),
        _ => 0,
    }
}
