//! How far a caller is behind with its own reading.

use std::time::Duration;

use crate::Time;

/// An answer that waits unread in our own socket is not late. To probe for it would have it sent
/// again, and put us further behind.
#[derive(Default)]
pub(super) struct Lag {
    /// How long the last datagram had waited when it was read.
    pub(super) waited: Duration,
    /// Had more been waiting behind that one, it would have been read by this time.
    over_at: Time,
}

impl Lag {
    pub(super) fn note_read(&mut self, now: Time, arrived_at: Time) {
        self.waited = now - arrived_at;
        self.over_at = now + self.waited;
    }

    pub(super) fn expire(&mut self, now: Time) {
        if now >= self.over_at {
            self.waited = Duration::ZERO;
        }
    }
}
