//! A caller's part in following the [`division`](super::division) that is in use.

use std::time::Instant;

use super::LEASE_TIME;
use super::record::{Agreed, DATE_MIN};
use crate::table::{Listing, whole_counts};

/// What the hosts have told a caller to use.
#[derive(Default)]
pub(super) struct Told {
    pub(super) agreed: Option<Agreed>,
    /// Since when etcd has contradicted that.
    pub(super) doubted_since: Option<Instant>,
    /// Since when it has named another division that is whole, but on trial.
    pub(super) on_trial_since: Option<Instant>,
}

impl Told {
    /// If etcd has lost a change, the hosts that know of it get time to put it back. They may be
    /// unable to reach it, so even then the caller leaves them only for a whole division.
    pub(super) fn hear(&mut self, now: Instant, (listing, found): (&Listing, Option<Agreed>)) {
        if let Some(known) = self.agreed.filter(|known| known.contradicts(found)) {
            let whole = whole_counts(listing);
            let is_usable = match found {
                Some(Agreed { count, .. }) => count == known.count || whole.contains(&count),
                None => !whole.is_empty() && !whole.contains(&known.count),
            };
            let mut has_lasted = now >= *self.doubted_since.get_or_insert(now) + LEASE_TIME;
            // Its hosts say when a trial is over, unless they are of a release that has none.
            let passed = if known.changes < DATE_MIN { 1 } else { DATE_MIN };
            let is_on_trial =
                found.is_some_and(|it| it.changes < passed && it.count != known.count);
            self.on_trial_since =
                (is_on_trial && is_usable).then(|| self.on_trial_since.unwrap_or(now));
            has_lasted &= self.on_trial_since.is_none_or(|since| now >= since + 2 * LEASE_TIME);
            if !(has_lasted && is_usable) {
                return;
            }
        }
        *self = Self { agreed: found, ..Self::default() };
    }
}
