//! The time by which absent hosts are waited for. None can return while etcd is down, so it passes
//! only while etcd is heard.

use std::time::Instant;

use super::RENEWAL_WAIT_MAX;

#[derive(Default)]
pub(super) struct Clock {
    /// When etcd last answered, in real time.
    heard_at: Option<Instant>,
    /// What this clock showed then.
    time: Option<Instant>,
}

impl Clock {
    /// etcd has answered at `now`. An overdue answer counts as a timely one, or no wait would ever
    /// end at a slow etcd.
    pub(super) fn tick(&mut self, now: Instant) -> Instant {
        let passed = now - self.heard_at.replace(now).unwrap_or(now);
        *self.time.insert(self.time.map_or(now, |time| time + passed.min(RENEWAL_WAIT_MAX)))
    }

    /// etcd has failed, so nothing counts until its next answer.
    pub(super) fn stop(&mut self) {
        self.heard_at = None;
    }
}
