//! Counts what calls hold, so that clients take bounded memory and no one of them takes it all.

use std::sync::Arc;
use std::sync::atomic::AtomicUsize;
use std::sync::atomic::Ordering::Relaxed;

/// What all connections hold.
pub(crate) struct Memory {
    limit_bytes: usize,
    used_bytes: AtomicUsize,
}

/// What one connection holds.
pub(crate) struct Account {
    memory: Arc<Memory>,
    held_bytes: AtomicUsize,
}

/// What one call holds. It is given back when this is dropped.
pub(crate) struct Charge {
    account: Arc<Account>,
    bytes: AtomicUsize,
}

impl Memory {
    pub(crate) fn new(limit_bytes: usize) -> Self {
        Self { limit_bytes, used_bytes: AtomicUsize::new(0) }
    }
}

impl Account {
    pub(crate) fn new(memory: &Arc<Memory>) -> Self {
        Self { memory: Arc::clone(memory), held_bytes: AtomicUsize::new(0) }
    }
}

impl Charge {
    pub(crate) fn new(account: &Arc<Account>) -> Self {
        Self { account: Arc::clone(account), bytes: AtomicUsize::new(0) }
    }

    /// Says whether a request has room. A connection may hold as much as is still free: half at
    /// most, and less as others fill the memory.
    pub(crate) fn add_to_request(&self, bytes: usize) -> bool {
        self.add(bytes, self.account.memory.limit_bytes)
    }

    /// A response has twice the room, since its call has run and nothing told its size beforehand.
    pub(crate) fn add_to_response(&self, bytes: usize) -> bool {
        self.add(bytes, 2 * self.account.memory.limit_bytes)
    }

    fn add(&self, bytes: usize, limit_bytes: usize) -> bool {
        self.bytes.fetch_add(bytes, Relaxed);
        let held_bytes = self.account.held_bytes.fetch_add(bytes, Relaxed) + bytes;
        let used_bytes = self.account.memory.used_bytes.fetch_add(bytes, Relaxed) + bytes;
        held_bytes + used_bytes <= limit_bytes
    }
}

impl Drop for Charge {
    fn drop(&mut self) {
        let bytes = *self.bytes.get_mut();
        self.account.held_bytes.fetch_sub(bytes, Relaxed);
        self.account.memory.used_bytes.fetch_sub(bytes, Relaxed);
    }
}
