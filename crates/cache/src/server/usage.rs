//! What one engine's replicas take of the server, as the other engines see it.

use std::sync::Arc;
use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::Relaxed;

use arc_swap::ArcSwap;
use oncue_store::{Footprint, Usage};

#[derive(Default)]
struct SharedFootprint([AtomicU64; 3]);

impl SharedFootprint {
    fn store(&self, Footprint { key_bytes, log_bytes, incoming_bytes }: Footprint) {
        for (shared, bytes) in self.0.iter().zip([key_bytes, log_bytes, incoming_bytes]) {
            shared.store(bytes, Relaxed);
        }
    }

    fn load(&self) -> Footprint {
        let [key_bytes, log_bytes, incoming_bytes] = self.0.each_ref().map(|it| it.load(Relaxed));
        Footprint { key_bytes, log_bytes, incoming_bytes }
    }
}

/// Its engine writes it after each turn.
#[derive(Default)]
pub(super) struct SharedUsage {
    durable: SharedFootprint,
    volatile: SharedFootprint,
    catching_up: AtomicU64,
    snapshot_recipients: ArcSwap<Vec<u32>>,
}

impl SharedUsage {
    pub(super) fn store(&self, usage: &Usage) {
        self.durable.store(usage.durable);
        self.volatile.store(usage.volatile);
        self.catching_up.store(usage.catching_up, Relaxed);
        if **self.snapshot_recipients.load() != usage.snapshot_recipients {
            self.snapshot_recipients.store(Arc::new(usage.snapshot_recipients.clone()));
        }
    }

    pub(super) fn load(&self) -> Usage {
        Usage {
            durable: self.durable.load(),
            volatile: self.volatile.load(),
            catching_up: self.catching_up.load(Relaxed),
            snapshot_recipients: self.snapshot_recipients.load().to_vec(),
        }
    }
}
