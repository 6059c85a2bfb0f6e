//! Whether a lane is behind with reading its socket.

use std::time::Duration;

use crate::tuning::LEASE_MARGIN;
use crate::{Arrival, Time};

/// While datagrams wait unread, a server sends nothing but answers, and a caller takes no answer
/// for lost. Anything more would put the lane further behind.
#[derive(Default)]
pub(crate) struct Backlog {
    /// How long the last datagram had waited when it was read.
    waited: Duration,
    has_more: bool,
    /// Had more been waiting for this machine, it would have been read by this time.
    until: Time,
}

impl Backlog {
    pub(crate) fn note_read(&mut self, now: Time, arrival: Arrival) {
        (self.waited, self.has_more) = (now - arrival.at, arrival.has_more);
        self.until = now + LEASE_MARGIN.min(self.waited);
    }

    /// How long datagrams are waiting to be read, as far as is known.
    pub(crate) fn wait(&self, now: Time) -> Duration {
        if now < self.until { self.waited } else { Duration::ZERO }
    }

    pub(crate) fn is_present(&self, now: Time) -> bool {
        self.has_more && now < self.until
    }

    /// Whether it is behind, or has just been behind by more than `limit`.
    pub(crate) fn is_over(&self, now: Time, limit: Duration) -> bool {
        (self.has_more || self.waited > limit) && now < self.until
    }
}
