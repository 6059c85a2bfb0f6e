//! Pinned threads, UDP sockets and the kernel's signals for oncue.
//!
//! A host has one thread for each core, and as many *lanes*: a socket with its own caller, server
//! and queue. A core looks after its own lane first, but nothing is its alone. Any core takes over
//! a lane that has been left for a moment, and any core runs any queued request.
//!
//! Two rules keep one stalled core from stalling the others. No lock is held across a system
//! call, a handler or a callback. And no core waits for a lock: it leaves a message instead.
//!
//! Users want the `oncue` crate, which puts types and futures on top of this one.

mod access;
mod advice;
mod after_turn;
mod awake;
mod begun;
mod call_stats;
mod cancellation;
mod config;
mod core;
mod credential;
mod dialer;
mod direct;
mod error;
mod executor;
mod guest;
mod handler;
#[cfg(all(test, shuttle))]
mod interleavings;
mod keyring;
mod lane;
mod method_names;
mod notes;
mod os;
mod outcome;
mod reactor;
mod restore;
mod runtime;
mod sealed_socket;
mod secret;
mod service_stats;
mod silence;
mod sleep;
mod slots;
#[cfg(all(test, not(shuttle)))]
mod stalls;
mod stats;
mod stripes;

pub use crate::core::TASKS_A_SERVICE_MAX;
pub use access::{Access, Need, Principal, STORE_SERVICE};
pub use after_turn::{is_on_a_core, wake_after_turn};
pub use begun::Begun;
pub use call_stats::CallStats;
pub use cancellation::Cancellation;
pub use config::{Config, Cores, Datapath};
pub use dialer::{Dialer, Ticket, Unmade, new_cancel_id};
pub use error::Error;
pub use executor::{Executor, Task};
pub use guest::{Guest, Order, Unfinished, this_core};
pub use handler::{Divided, Handler, Hosted, Poller, Prefetch, Request, Started, panicked};
pub use lane::{MakeRequest, finish_at_once, make_request};
pub use method_names::{MethodName, method_name, name_method};
pub use notes::{Listener, Messenger};
pub use os::{fresh_salt, now, pin_to, unsent_bytes, wake_promptly};
pub use outcome::{CallError, ErrorKind, Outcome, Sink, Unanswered};
pub use reactor::Reactor;
pub use restore::machine_generation;
pub use runtime::{Runtime, check_services};
pub use sealed_socket::{SealedSocket, Sealer};
pub use secret::{Rotation, Secret};
pub use service_stats::{MethodStats, ServiceStats, StreamStats, Times};
pub use silence::{Silence, is_nowhere};
pub use slots::Slots;
pub use stats::Stats;
