//! The builders' side of a run: starts calls when the plan says, and checks how each ends.
//!
//! Nothing here allocates for a read or a compute call, or can be held up by one stalled core.

mod caches;
mod caller;
mod generator;
mod lanes;
mod ledger;
mod next_page;
mod pages;
mod peer;
mod probes;
mod recorder;
#[cfg(test)]
mod tests;

pub(crate) use generator::Generator;
pub(crate) use lanes::Lanes;
pub use ledger::Pulse;
pub use peer::{Answer, PeerClient, Recipient, Request, Ticket};
pub(crate) use probes::probe_writes;
pub(crate) use recorder::load_history;
