//! When to compact etcd's history.
//!
//! etcd keeps every value that was ever written until it is told to compact, and refuses all writes
//! once it is full. But compaction covers every key, and others who share the etcd may still want
//! their recent history. So a writer marks a revision, and compacts up to it only when a whole
//! period has passed since. An etcd that compacts itself sooner is not affected at all.

use serde::{Deserialize, Serialize};

/// A period ends once the map's writers have stored this much, which takes thousands of changes.
const PERIOD_BYTES: u64 = 32 << 20;
/// The names of services fill etcd too, and nobody counts their bytes. So a period also ends after
/// this time, if it has had this many revisions. A wrong clock therefore cannot end one by itself.
const PERIOD_SECONDS: u64 = 7 * 24 * 3600;
const PERIOD_REVISIONS: i64 = 100_000;

/// The period that is under way. It is kept in the head, so it outlasts any writer.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub(super) struct History {
    pub(super) since_revision: i64,
    since_unix_seconds: u64,
    pub(super) written_bytes: u64,
}

impl History {
    pub(super) fn begin(revision: i64, unix_seconds: u64) -> Self {
        Self { since_revision: revision, since_unix_seconds: unix_seconds, written_bytes: 0 }
    }

    /// Whether this period is over, given one that would begin now.
    pub(super) fn gives_way_to(self, next: Self) -> bool {
        // Either clock may be the wrong one.
        let seconds = next.since_unix_seconds.abs_diff(self.since_unix_seconds);
        let revisions = next.since_revision.saturating_sub(self.since_revision);
        self.written_bytes >= PERIOD_BYTES
            || seconds >= PERIOD_SECONDS && revisions >= PERIOD_REVISIONS
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_writes_of_others_end_a_period_only_after_a_week() {
        let (day, period) = (24 * 3600, History::begin(5, 0));
        assert!(!period.gives_way_to(History::begin(1 << 40, 6 * day)));
        assert!(!period.gives_way_to(History::begin(1000, 999 * day)));
        assert!(period.gives_way_to(History::begin(200_000, 7 * day)));
    }
}
