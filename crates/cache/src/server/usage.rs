//! What one engine's replicas take of the server, as the other engines see it.

use std::sync::Arc;
use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::Relaxed;

use arc_swap::ArcSwap;
use oncue_store::Usage;

/// Its engine writes it after each turn.
#[derive(Default)]
pub(super) struct SharedUsage {
    memory_bytes: AtomicU64,
    log_bytes: AtomicU64,
    incoming_bytes: AtomicU64,
    durable_incoming_bytes: AtomicU64,
    catching_up: AtomicU64,
    snapshot_recipients: ArcSwap<Vec<u32>>,
}

impl SharedUsage {
    pub(super) fn store(&self, usage: &Usage) {
        self.memory_bytes.store(usage.memory_bytes, Relaxed);
        self.log_bytes.store(usage.log_bytes, Relaxed);
        self.incoming_bytes.store(usage.incoming_bytes, Relaxed);
        self.durable_incoming_bytes.store(usage.durable_incoming_bytes, Relaxed);
        self.catching_up.store(usage.catching_up, Relaxed);
        if **self.snapshot_recipients.load() != usage.snapshot_recipients {
            self.snapshot_recipients.store(Arc::new(usage.snapshot_recipients.clone()));
        }
    }

    pub(super) fn load(&self) -> Usage {
        Usage {
            memory_bytes: self.memory_bytes.load(Relaxed),
            log_bytes: self.log_bytes.load(Relaxed),
            incoming_bytes: self.incoming_bytes.load(Relaxed),
            durable_incoming_bytes: self.durable_incoming_bytes.load(Relaxed),
            catching_up: self.catching_up.load(Relaxed),
            snapshot_recipients: self.snapshot_recipients.load().to_vec(),
        }
    }
}
