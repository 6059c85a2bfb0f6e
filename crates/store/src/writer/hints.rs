//! What the writers of one process tell each other of a shard.

use crate::request::REQUEST_LIFE_MS;
use crate::{Stamp, Time};

/// What a writer has learned of its shard.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Hints {
    /// The best guess at the leader.
    pub leader: usize,
    /// The latest log time heard.
    pub time_ms: u64,
    /// When that was.
    pub heard_at: Option<Time>,
    /// When the latest attempt that got no answer was sent.
    pub unanswered_at: Option<Time>,
    /// The last that a leader gave.
    pub stamp: Option<Stamp>,
}

impl Hints {
    /// Takes another's time. Answers can overtake each other, so the higher holds, unless the one
    /// that was heard later is far lower: a new epoch sets a shard's time back.
    pub fn take_time(&mut self, other: Self) {
        let (first, last) =
            if self.heard_at <= other.heard_at { (*self, other) } else { (other, *self) };
        let has_gone_back = last.time_ms.saturating_add(REQUEST_LIFE_MS) < first.time_ms;
        self.time_ms = if has_gone_back { last.time_ms } else { last.time_ms.max(first.time_ms) };
        self.heard_at = last.heard_at;
        self.unanswered_at = self.unanswered_at.max(other.unanswered_at);
        self.stamp = self.stamp.into_iter().chain(other.stamp).max_by_key(|it| it.asked_at);
    }
}
