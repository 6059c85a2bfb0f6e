//! The builders' side of a run: starts calls when the plan says, and checks how each ends.
//!
//! Nothing here allocates for a read or a compute call, or can be held up by one stalled core.

mod caches;
mod caller;
mod generator;
mod ledger;
mod pages;

pub(crate) use generator::Generator;
pub use ledger::Pulse;
