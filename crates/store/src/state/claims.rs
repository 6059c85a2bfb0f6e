//! Which claims have outlived the version on which they were won.
//!
//! A count or a stale refill keeps a value's claim under a new version, but a release names the old
//! one. So a leader aims it anew before it enters the log. Nothing else depends on this, and no
//! snapshot has it.

use std::collections::BTreeMap;

use super::State;
use crate::table::Header;
use crate::{Change, Edit, Write};

/// Beyond so many, the one that was carried longest ago is forgotten.
const CARRIED_MAX: usize = 1024;

/// By a claimed value's version, the one that it had when it was claimed.
#[derive(Clone, Default)]
pub(super) struct Claims(BTreeMap<u64, u64>);

impl Claims {
    /// The value that had the `old` header keeps its marks under version `cas`.
    pub(super) fn carry(&mut self, old: &Header, cas: u64) {
        if old.marks.is_claimed {
            let first_cas = self.0.remove(&old.cas).unwrap_or(old.cas);
            self.0.insert(cas, first_cas);
        }
        if self.0.len() > CARRIED_MAX {
            self.0.pop_first();
        }
    }

    pub(super) fn release(&mut self, cas: u64) {
        self.0.remove(&cas);
    }
}

impl State {
    /// Aims each release whose claim still stands at whatever version has that claim when it runs.
    /// If a write that runs first may win another claim, it can only be aimed at the present one.
    pub(crate) fn aim_releases(&self, writes: &mut [Write], others_may_claim: impl Fn() -> bool) {
        let mut may_claim = false;
        for write in writes {
            may_claim |= write.may_claim_a_new_value();
            if let Change::Conditional(change) = &mut write.change
                && change.edit == Edit::Release
                && let Some(item) = self.table.get(&write.key, self.summary.time_ms)
                && let Header { cas, marks, .. } = item.header()
                && marks.is_claimed
                && change.cas == Some(self.claims.0.get(&cas).copied().unwrap_or(cas))
            {
                change.cas = (may_claim || others_may_claim()).then_some(cas);
            }
        }
    }
}
