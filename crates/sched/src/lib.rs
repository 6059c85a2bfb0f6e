//! Core shares, predicted starts and admission, without I/O or a clock.
//!
//! The [`Scheduler`] is a host's ledger of work. It tells the transport when each service could
//! start one more request, and learns from the cores what requests cost. Each core has its own
//! [`Planner`], which says what it does next: which lane to visit, whom to help, whose request to
//! run and when to send the answers. Neither takes a lock, so a core that stalls holds nobody up.

mod capacity;
mod cost;
mod directory;
mod divided;
#[cfg(all(test, shuttle))]
mod interleavings;
mod ledger;
mod long_claims;
mod long_turns;
mod overhead;
mod picker;
mod planner;
mod presence;
mod queue;
mod queues;
mod scheduler;
mod shares;
mod slots;
pub mod tuning;
mod turn;
mod visit;

pub use capacity::Reviewer;
pub use cost::Course;
pub use directory::{Describe, STREAM_METHODS, list_methods};
pub use divided::BATCH_SUFFIX;
pub use overhead::Overhead;
pub use picker::Picker;
pub use planner::{Planner, Scan, lanes_in};
pub use presence::Presence;
pub use queue::{Choice, Queue, Work};
pub use queues::Lanes;
pub use scheduler::{MethodSpec, Scheduler, ServiceLoad, ServiceSpec};
pub use shares::Lending;
pub use slots::SlotLedger;
pub use turn::Verdict;
pub use visit::{AfterRead, RECEIVES_A_READ, SENDS_A_VISIT, Visit};
