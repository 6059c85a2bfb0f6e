//! The atomics and locks of the structures that cores share.
//!
//! In every ordinary build these are the usual ones, under their own names. `cargo xtask
//! interleavings` builds with `--cfg shuttle`, which makes each use of one a point at which a
//! test's scheduler may switch threads. So the code that is explored is the code that ships.

#[cfg(shuttle)]
pub mod explore;

#[cfg(not(shuttle))]
pub use {
    parking_lot::{Mutex, MutexGuard},
    std::{sync::atomic, thread, thread_local},
};

#[cfg(shuttle)]
pub use {
    explore::Mutex,
    shuttle::sync::{MutexGuard, atomic},
    shuttle::{thread, thread_local},
};
