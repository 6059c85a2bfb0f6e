//! State of which each thread has its own, in callbacks that are not told their core.

use std::ops::Deref;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};

use crossbeam_utils::CachePadded;

/// For threads that are not polling cores.
const SPARE_LANES: usize = 2;

/// A `T` for each thread. If more threads come than were planned for, some share one.
pub(crate) struct Lanes<T>(Vec<CachePadded<T>>);

/// Threads are numbered in the order in which they first ask.
pub(super) fn thread_number() -> usize {
    static THREADS: AtomicUsize = AtomicUsize::new(0);
    thread_local!(static THREAD: usize = THREADS.fetch_add(1, Relaxed));
    THREAD.with(|thread| *thread)
}

impl<T> Lanes<T> {
    pub(crate) fn new(cores: usize, make: impl Fn() -> T) -> Self {
        Self((0..cores + SPARE_LANES).map(|_| make().into()).collect())
    }

    pub(crate) fn own_index(&self) -> usize {
        thread_number() % self.len()
    }

    pub(crate) fn own(&self) -> &T {
        &self[self.own_index()]
    }
}

impl<T> Deref for Lanes<T> {
    type Target = [CachePadded<T>];

    fn deref(&self) -> &Self::Target {
        &self.0
    }
}
