//! What one engine's replicas take of the server, as the other engines see it.

use std::sync::Arc;
use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::Relaxed;

use arc_swap::ArcSwap;
use oncue_store::{Footprint, Time, Usage};

#[derive(Default)]
struct SharedFootprint([AtomicU64; 4]);

impl SharedFootprint {
    fn store(&self, footprint: Footprint) {
        let Footprint { key_bytes, log_bytes, spare_log_bytes, incoming_bytes } = footprint;
        for (shared, bytes) in
            self.0.iter().zip([key_bytes, log_bytes, spare_log_bytes, incoming_bytes])
        {
            shared.store(bytes, Relaxed);
        }
    }

    fn load(&self) -> Footprint {
        let [key_bytes, log_bytes, spare_log_bytes, incoming_bytes] =
            self.0.each_ref().map(|it| it.load(Relaxed));
        Footprint { key_bytes, log_bytes, spare_log_bytes, incoming_bytes }
    }
}

/// Its engine writes it after each turn.
#[derive(Default)]
pub(super) struct SharedUsage {
    durable: SharedFootprint,
    volatile: SharedFootprint,
    catching_up: AtomicU64,
    snapshot_recipients: ArcSwap<Vec<u32>>,
    catch_up_bytes: AtomicU64,
    catch_ups: ArcSwap<Vec<Time>>,
    waiting_bytes: AtomicU64,
}

fn store_if_changed<T: Clone + PartialEq>(shared: &ArcSwap<Vec<T>>, list: &[T]) {
    if **shared.load() != list {
        shared.store(Arc::new(list.to_vec()));
    }
}

impl SharedUsage {
    pub(super) fn store(&self, usage: &Usage) {
        self.durable.store(usage.durable);
        self.volatile.store(usage.volatile);
        self.catching_up.store(usage.catching_up, Relaxed);
        store_if_changed(&self.snapshot_recipients, &usage.snapshot_recipients);
        self.catch_up_bytes.store(usage.catch_up_bytes, Relaxed);
        store_if_changed(&self.catch_ups, &usage.catch_ups);
        self.waiting_bytes.store(usage.waiting_bytes, Relaxed);
    }

    pub(super) fn load(&self) -> Usage {
        Usage {
            durable: self.durable.load(),
            volatile: self.volatile.load(),
            catching_up: self.catching_up.load(Relaxed),
            snapshot_recipients: self.snapshot_recipients.load().to_vec(),
            catch_up_bytes: self.catch_up_bytes.load(Relaxed),
            catch_ups: self.catch_ups.load().to_vec(),
            waiting_bytes: self.waiting_bytes.load(Relaxed),
        }
    }
}
