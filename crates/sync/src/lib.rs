//! The atomics and locks of the structures that cores share.
//!
//! In every ordinary build these are the usual ones, under their own names. `cargo xtask
//! interleavings` builds with `--cfg shuttle`, which makes each use of one a point at which a
//! test's scheduler may switch threads. So the code that is explored is the code that ships.

// Off by default, since such a build runs only under a test's scheduler. It finds races that real
// threads rarely meet, which has no figure. Turn it on only through that command. No journal entry
// covers it.
#[cfg(shuttle)]
pub mod explore;
pub mod plain;
mod prefetch;
pub mod trial;

pub use prefetch::{prefetch, prefetch_lines, prefetch_to_change, prefetch_to_write};

#[cfg(not(shuttle))]
pub use {
    plain::{Mutex, MutexGuard},
    std::{sync::atomic, thread, thread_local},
};

#[cfg(shuttle)]
pub use {
    explore::Mutex,
    shuttle::sync::{MutexGuard, atomic},
    shuttle::{thread, thread_local},
};

/// Lets a thread that this one waits for have the CPU. It sleeps, for [`plain`]'s reason.
pub fn give_way() {
    #[cfg(not(shuttle))]
    thread::sleep(std::time::Duration::from_micros(10));
    #[cfg(shuttle)]
    thread::yield_now();
}

/// A number of this thread's own, by which it picks one stripe of a shared structure. It never
/// changes, so what a thread puts in a stripe stays in order.
#[inline]
pub fn thread_stripe() -> usize {
    use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};
    static THREADS: AtomicUsize = AtomicUsize::new(0);
    std::thread_local!(static STRIPE: usize = THREADS.fetch_add(1, Relaxed));
    STRIPE.with(|stripe| *stripe)
}
