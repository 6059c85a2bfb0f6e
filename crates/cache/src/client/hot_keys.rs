//! What a session knows of one shard's hot keys, and the reads that wait for those.

use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::{Arc, OnceLock};

use bytes::Bytes;
use oncue::{Client, RawMethod, Resolver, Time};
use oncue_store::Target;
use oncue_store::hot::HotKeys;
use oncue_sync::plain::Mutex;

use super::item::{ReadSink, SharedItem};

/// What the reads of one key share.
pub(super) type Answer = Option<SharedItem>;

/// A batch's calls share whole responses, which say more of a key than a lone read's.
pub(super) type HotInBatches = Hot<Bytes, SharedCall>;

pub(super) struct Hot<Kept = Answer, Reader = Waiter> {
    /// So that a read of any other shard takes no lock.
    has_keys: AtomicBool,
    keys: OnceLock<Box<Mutex<HotKeys<Kept, Reader>>>>,
}

/// A read of a hot key.
pub(super) struct Waiter {
    /// It has the read's rank.
    pub(super) client: Client,
    pub(super) deadline: Time,
    pub(super) sink: Arc<dyn ReadSink>,
    pub(super) token: u64,
}

/// A batch's call for a hot key, which is made only if no other's response will do.
pub(super) struct SharedCall {
    pub(super) deadline: Time,
    pub(super) target: Target,
    pub(super) method: RawMethod,
    /// The largest value that it may ask for.
    pub(super) room: u32,
    /// Its response is put here, since the one that `resolver` takes could not be shared.
    pub(super) response: Arc<OnceLock<Bytes>>,
    pub(super) resolver: Resolver,
}

impl<Kept: Clone, Reader> Hot<Kept, Reader> {
    #[inline]
    pub(super) fn has(&self, key: &[u8]) -> bool {
        self.if_any(|keys| keys.has(key)) == Some(true)
    }

    /// Looks at its keys, unless it has none.
    #[inline]
    pub(super) fn if_any<T>(&self, look: impl FnOnce(&HotKeys<Kept, Reader>) -> T) -> Option<T> {
        self.has_keys.load(Relaxed).then(|| {
            self.with(|keys| {
                keys.expire(crate::now());
                look(keys)
            })
        })
    }

    pub(super) fn note(&self, key: &[u8]) {
        self.with(|keys| keys.note_hot(crate::now(), key));
    }

    pub(super) fn suspect(&self, key: &[u8], reads: usize) {
        self.with(|keys| keys.suspect(crate::now(), key, reads));
    }

    pub(super) fn with<T>(&self, change: impl FnOnce(&mut HotKeys<Kept, Reader>) -> T) -> T {
        let mut keys = self.keys.get_or_init(Box::default).lock();
        let result = change(&mut keys);
        self.has_keys.store(!keys.is_empty(), Relaxed);
        result
    }
}

impl<Kept, Reader> Default for Hot<Kept, Reader> {
    fn default() -> Self {
        Self { has_keys: false.into(), keys: OnceLock::new() }
    }
}
