//! Sets of attempts that a session has refused for want of a record.

use std::collections::BTreeMap;

/// Beyond this many words the eldest are left to the watermark, which is safe.
const WORDS_MAX: usize = 128;
const WORD_BITS: u64 = u64::BITS as u64;

/// One bit for each attempt.
#[derive(Default)]
pub(super) struct TurnedAway(BTreeMap<u64, u64>);

impl TurnedAway {
    /// Returns how many others were dropped to make room.
    pub(super) fn insert(&mut self, attempt: u64) -> u32 {
        *self.0.entry(attempt / WORD_BITS).or_default() |= 1 << (attempt % WORD_BITS);
        let dropped = if self.0.len() > WORDS_MAX { self.0.pop_first() } else { None };
        dropped.map_or(0, |(_, word)| word.count_ones())
    }

    pub(super) fn contains(&self, attempt: u64) -> bool {
        self.0.get(&(attempt / WORD_BITS)).is_some_and(|it| it >> (attempt % WORD_BITS) & 1 == 1)
    }

    pub(super) fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    pub(super) fn pop_first(&mut self) -> Option<u64> {
        let mut word = self.0.first_entry()?;
        let attempt = word.key() * WORD_BITS + u64::from(word.get().trailing_zeros());
        *word.get_mut() &= word.get() - 1;
        if *word.get() == 0 {
            word.remove();
        }
        Some(attempt)
    }
}
