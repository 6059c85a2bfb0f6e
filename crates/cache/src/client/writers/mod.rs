//! A session's writers, each of which lives only while it has a write.
//!
//! A process may have thousands of sessions and hundreds of shards, so an idle session keeps a
//! word only for a shard that has left it in doubt. All its writers have one name, and each numbers
//! its requests on from the latest. So to a shard they are one client, and a request that timed out
//! overtakes no later one.

use std::collections::BTreeMap;
use std::sync::atomic::{AtomicU64, Ordering::SeqCst};
use std::sync::{Arc, Weak};

use oncue_sync::plain::Mutex;

use crate::unique::unique;

pub(super) struct Writers<Writer> {
    pub(super) client: u128,
    /// No writer that has gone used a later one.
    sequence: AtomicU64,
    /// By shard, each [`oncue_store::Writer::doubt_ms`] that is not zero.
    doubts_ms: Mutex<BTreeMap<usize, u64>>,
    /// By shard. What keeps a writer alive is its attempt, its pause or its turn at a gate.
    live: Mutex<BTreeMap<usize, Weak<Writer>>>,
}

impl<Writer> Writers<Writer> {
    pub(super) fn new() -> Arc<Self> {
        let (sequence, doubts_ms, live) = Default::default();
        Arc::new(Self { client: unique(), sequence, doubts_ms, live })
    }

    /// The shard's writer, or else the one that `make` makes from the latest sequence number and
    /// the last writer's doubt.
    pub(super) fn get_or(
        &self,
        shard: usize,
        make: impl FnOnce(u64, u64) -> Arc<Writer>,
    ) -> Arc<Writer> {
        let mut live = self.live.lock();
        let place = live.entry(shard).or_default();
        place.upgrade().unwrap_or_else(|| {
            let doubt_ms = self.doubts_ms.lock().get(&shard).copied().unwrap_or_default();
            let writer = make(self.sequence.load(SeqCst), doubt_ms);
            *place = Arc::downgrade(&writer);
            writer
        })
    }

    /// To be called before a request of this number is sent.
    pub(super) fn note_sequence(&self, sequence: u64) {
        self.sequence.fetch_max(sequence, SeqCst);
    }

    pub(super) fn note_doubt(&self, shard: usize, doubt_ms: u64) {
        match doubt_ms {
            0 => self.doubts_ms.lock().remove(&shard),
            _ => self.doubts_ms.lock().insert(shard, doubt_ms),
        };
    }

    /// Frees the place of a writer that has gone, unless another has taken it.
    pub(super) fn forget(&self, shard: usize) {
        let mut live = self.live.lock();
        if live.get(&shard).is_some_and(|writer| writer.strong_count() == 0) {
            live.remove(&shard);
        }
    }
}

#[cfg(test)]
mod tests;
