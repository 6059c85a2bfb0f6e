//! Whether a lane is behind with reading its socket.

use crate::tuning::LEASE_MARGIN;
use crate::{Arrival, Time};

/// While datagrams wait unread, a server sends nothing but answers, and a caller takes no answer
/// for lost. Anything more would put the lane further behind.
#[derive(Default)]
pub(crate) struct Backlog {
    until: Time,
}

impl Backlog {
    pub(crate) fn note_read(&mut self, now: Time, arrival: Arrival) {
        // If the rest turns out not to be for this machine, no later datagram may come to say so.
        let until = now + LEASE_MARGIN.min(now - arrival.at);
        self.until = if arrival.has_more { until } else { Time::ZERO };
    }

    pub(crate) fn is_present(&self, now: Time) -> bool {
        now < self.until
    }
}
