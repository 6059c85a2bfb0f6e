//! Tells a flood from a queue that will pass.
//!
//! Near full load, queues of a millisecond come and go by chance. Waiting those out is best, and so
//! is spreading them over all services. In a flood the queue is as long as it is allowed to be, so
//! patience only makes every answer late, and retries only add to it.

use std::time::Duration;

use crate::Time;

/// A service is flooded while over this share of its recent requests have been refused.
const FLOODED_SHARE: f32 = 0.3;
const RECENT_REQUESTS: f32 = 16.0;

/// A flood is over once nothing has been refused for this long.
const OVER_AFTER: Duration = Duration::from_millis(2);

#[derive(Clone, Copy, Default)]
struct Refusals {
    share: f32,
    flooded_until: Time,
}

/// One lane's view. Each sees enough of a flood to know it within a millisecond, so none is shared.
#[derive(Default)]
pub(super) struct Floods {
    /// By service, as far as any has had a refusal.
    services: Vec<Refusals>,
    flooded_until: Time,
}

impl Floods {
    pub(super) fn note_admitted(&mut self, service: usize) {
        if let Some(refusals) = self.services.get_mut(service).filter(|it| it.share > 0.01) {
            refusals.share -= refusals.share / RECENT_REQUESTS;
        }
    }

    pub(super) fn note_refused(&mut self, now: Time, service: usize) {
        self.services.resize(self.services.len().max(service + 1), Refusals::default());
        let refusals = &mut self.services[service];
        refusals.share += (1.0 - refusals.share) / RECENT_REQUESTS;
        if refusals.share > FLOODED_SHARE {
            refusals.flooded_until = now + OVER_AFTER;
            self.flooded_until = refusals.flooded_until;
        }
    }

    pub(super) fn has(&self, now: Time, service: usize) -> bool {
        self.services.get(service).is_some_and(|refusals| now < refusals.flooded_until)
    }

    pub(super) fn has_any(&self, now: Time) -> bool {
        now < self.flooded_until
    }
}
