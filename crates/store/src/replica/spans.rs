//! When a leader opens a new *span* of its log.
//!
//! A log that has gone back, to an old disk or to an operator's choice, uses its indices and terms
//! again for other entries. So a leader puts a random number before the first entry that it
//! proposes, and what follows can never be taken for what was given up.

use xxhash_rust::xxh3::xxh3_64_with_seed;

use super::Replica;
use crate::state::Action;

impl Replica {
    /// As leader, it calls this before it appends anything.
    pub(super) fn open_span_if_due(&mut self) {
        if self.span_term == Some(self.term()) {
            return;
        }
        let time = self.now.as_nanos().to_le_bytes();
        let nonce = xxh3_64_with_seed(&time, self.life.incarnation.start_id);
        if self.propose_in_span(Action::Open { nonce, epoch_number: self.promises.epoch.number }) {
            self.span_term = Some(self.term());
        }
    }
}
