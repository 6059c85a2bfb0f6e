//! Tells a sender that keeps wasting its grants from one that has only stalled.

use std::time::Duration;

use crate::Time;

/// Probation starts once this many leases have run out, and there was no delivery,
const WASTED_GRANTS_MIN: u32 = 16;
/// over at least this long. A sender that stalls loses its leases all at once.
const WASTING_FOR_MIN: Duration = Duration::from_millis(10);
/// A larger grant counts as several. Few such fit the link at once, so 16 would take long to waste.
const BYTES_A_GRANT: u32 = 1 << 20;
/// It ends with a delivery, or after this long without more waste.
const FORGIVEN_AFTER: Duration = Duration::from_millis(100);

/// A sender's latest run of grants that no data followed.
#[derive(Default)]
pub(crate) struct Probation {
    wasted_grants: u32,
    first_at: Time,
    last_at: Time,
}

impl Probation {
    pub(crate) fn note_wasted_grant(&mut self, now: Time, bytes: u32) {
        if self.wasted_grants == 0 || now - self.last_at >= FORGIVEN_AFTER {
            (self.wasted_grants, self.first_at) = (0, now);
        }
        let grants = bytes.div_ceil(BYTES_A_GRANT);
        (self.wasted_grants, self.last_at) = (self.wasted_grants.saturating_add(grants), now);
    }

    /// The sender has finished a granted message, or a window of one.
    pub(crate) fn note_delivery(&mut self) {
        self.wasted_grants = 0;
    }

    pub(crate) fn is_on(&self, now: Time) -> bool {
        self.wasted_grants >= WASTED_GRANTS_MIN
            && self.last_at - self.first_at >= WASTING_FOR_MIN
            && now - self.last_at < FORGIVEN_AFTER
    }
}
