//! When a leader opens a new *span* of its log.
//!
//! A log that has gone back, to an old disk or to an operator's choice, uses its indices and terms
//! again for other entries. So a leader puts a random number before the first entry that it
//! proposes, and what follows can never be taken for what was given up.
//!
//! A leader that is restored from an image of its memory does not know that it has gone back. But
//! it can do harm only out of reach of a replica that knows better. So a leader also opens a span
//! when it loses a follower, and when it has one again.

use std::time::Duration;

use xxhash_rust::xxh3::xxh3_64_with_seed;

use super::Replica;
use super::log::HASHES_KEPT_MAX;
use crate::state::Action;
use crate::{REPLICAS_MAX, Time};

/// A follower that lacks this many entries counts as lost. The span that it is in then ends well
/// within the hashes that are kept for it.
const ENTRIES_APART: u64 = HASHES_KEPT_MAX / 4;
/// Only so many spans are remembered, so followers that come and go end none that is both younger
/// than this and shorter than [`ENTRIES_APART`].
const AGE_MIN: Duration = Duration::from_secs(10);

/// The last span that a replica opened.
#[derive(Clone, Copy)]
pub(super) struct Opened {
    term: u64,
    index: u64,
    at: Time,
    /// By rank, the followers that were away or far behind.
    lost: [bool; REPLICAS_MAX],
}

impl Replica {
    /// As leader, it calls this before it appends anything.
    pub(super) fn open_span_if_due(&mut self) {
        let (term, index, at) = (self.term(), self.log_end().index, self.now);
        let mut lost = [false; REPLICAS_MAX];
        for rank in self.peer_ranks() {
            lost[rank] = self.peers[rank].present(at).is_none()
                || self.flushed_by(rank) + ENTRIES_APART < index;
        }
        let is_due = self.last_span.is_none_or(|last| {
            let may_end = last.at + AGE_MIN <= at || last.index + ENTRIES_APART <= index;
            last.term != term || last.lost != lost && may_end
        });
        if !is_due {
            return;
        }
        let nonce = xxh3_64_with_seed(&at.as_nanos().to_le_bytes(), self.life.incarnation.start_id);
        if self.propose_in_span(Action::Open { nonce, epoch_number: self.promises.epoch.number }) {
            self.last_span = Some(Opened { term, index, at, lost });
            // It is saved with that entry.
            self.promises.led_term = term;
        }
    }
}
