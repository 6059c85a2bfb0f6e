//! Services as their own processes.
//!
//! The host queues, admits and picks an attached service's requests as it does a linked one's. The
//! service has a *worker* for each of the host's cores, pinned to the same CPU and parked. For one
//! *turn*, the core writes to the worker's *seat* in shared memory, wakes it, and sleeps until the
//! worker does the same in return. The CPU never idles, and no other CPU is involved.
//!
//! ```text
//!     host/                                         service/
//!     core n    ── seat n: one turn's messages ──   worker n       the path of every request
//!     lanes     ── bays: large requests ────────►   any worker     mapped, and not copied
//!     warden    ── recall: a signal ────────────►   worker n       ends a turn that is too long
//!     attendant ── line: a Unix socket ──────────   other threads  attaching; calls between turns
//! ```
//!
//! The host believes nothing that a service writes or does. Users want the `oncue` crate.

mod bays;
mod host;
#[cfg(test)]
mod impostor;
#[cfg(test)]
mod leavings;
mod line;
mod messages;
mod os;
mod seat;
mod service;

pub use host::{AttachConfig, Attachable, Door, Resolve};
pub use service::Uplink;
