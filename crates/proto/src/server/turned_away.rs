//! The writes that a session has refused for want of a record.
//!
//! The watermark shuts them out, but cannot tell them from writes that ran. If the refusal is lost,
//! or finds no room in a send, this lets it be said again.

use std::collections::BTreeMap;

/// Beyond this many words the eldest are left to the watermark, which is safe.
const WORDS_MAX: usize = 128;
const WORD_BITS: u64 = u64::BITS as u64;

/// One bit for each attempt.
#[derive(Default)]
pub(super) struct TurnedAway(BTreeMap<u64, u64>);

impl TurnedAway {
    pub(super) fn insert(&mut self, attempt: u64) {
        *self.0.entry(attempt / WORD_BITS).or_default() |= 1 << (attempt % WORD_BITS);
        if self.0.len() > WORDS_MAX {
            self.0.pop_first();
        }
    }

    pub(super) fn contains(&self, attempt: u64) -> bool {
        self.0.get(&(attempt / WORD_BITS)).is_some_and(|it| it >> (attempt % WORD_BITS) & 1 == 1)
    }
}
