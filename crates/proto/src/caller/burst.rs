//! Single calls that start together, and are alike, count as one page.
//!
//! A server defers, runs and answers a page's calls in groups, and knows them by their *siblings*.
//! Nobody has counted those for calls that were started one by one, so their session does.

use std::time::Duration;

use super::Call;
use crate::{MethodId, Time};

/// A call that is started this long after the last begins another burst, and may pass that one.
const GAP_MAX: Duration = Duration::from_micros(100);

/// The latest calls of a session that had no siblings, as far as they had one method and priority.
#[derive(Clone, Copy, Default)]
pub(super) struct Burst {
    kind: Option<(MethodId, u8)>,
    calls: u8,
    ends_at: Time,
}

impl Burst {
    /// Counts a call whose first attempt is being opened.
    pub(super) fn add(&mut self, call: &Call) {
        if call.siblings == 0 {
            let joins = self.has(call) && call.started_at < self.ends_at;
            *self = Self {
                kind: Some((call.method, call.priority)),
                calls: if joins { self.calls.saturating_add(1) } else { 1 },
                ends_at: call.started_at + GAP_MAX,
            };
        }
    }

    /// Forgets those that have ended, or else a steady stream would pass for one large page.
    pub(super) fn limit_to(&mut self, open_attempts: u64) {
        self.calls = open_attempts.min(self.calls.into()) as u8;
    }

    /// Gives a call its siblings as it is first sent, if it is one of them.
    pub(super) fn introduce(self, call: &mut Call) {
        if call.siblings == 0 && self.has(call) {
            call.siblings = self.calls.saturating_sub(1);
        }
    }

    fn has(self, call: &Call) -> bool {
        self.kind == Some((call.method, call.priority))
    }
}
