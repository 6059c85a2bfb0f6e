//! Core shares, predicted starts and admission, without I/O or a clock.
//!
//! The [`Scheduler`] is a host's ledger of work. It tells the transport when each service could
//! start one more request, and learns from the cores what requests cost. Each core has its own
//! [`Picker`], which says whose request runs next. Neither takes a lock, so a core that stalls
//! holds nobody up.

mod capacity;
mod cost;
mod directory;
#[cfg(all(test, shuttle))]
mod interleavings;
mod ledger;
mod picker;
mod presence;
mod queue;
pub mod rhythm;
mod scheduler;
mod shares;

pub use capacity::Reviewer;
pub use directory::{Describe, list_methods};
pub use picker::Picker;
pub use presence::Presence;
pub use queue::{Choice, Queue};
pub use scheduler::{MethodSpec, Scheduler, ServiceLoad, ServiceSpec};
pub use shares::Lending;
