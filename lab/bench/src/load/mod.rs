//! The builders' side of a run: starts calls when the plan says, and checks how each ends.
//!
//! The host's cores keep the time, so that no one stalled core holds the load up. They start single
//! calls themselves, and spawn a tokio task for each whole page.

mod caches;
mod caller;
mod generator;
mod lanes;
mod ledger;
mod neighbours;
mod next_pages;
mod page_builder;
mod pages;
mod peer;
mod probes;
mod recorder;
mod tasks;
#[cfg(test)]
mod tests;

pub(crate) use generator::Generator;
pub(crate) use lanes::Lanes;
pub use ledger::Pulse;
pub use peer::{Answer, PeerClient, Recipient, Request, Ticket};
pub(crate) use probes::probe_writes;
pub(crate) use recorder::load_history;
pub(crate) use tasks::Tasks;
