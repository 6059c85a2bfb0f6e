//! From the outcomes of calls to a report, and from reports to a capacity.

mod capacity;
mod latencies;
mod report;
mod server_timeline;
mod slo;
mod summary;
mod tally;
#[cfg(test)]
mod tests;

pub use capacity::{CapacitySearch, Try};
pub use latencies::{Latencies, Quantiles};
pub use report::{
    CallFigures, CopyWrites, CpuShares, EventReach, FaultRecord, LinkShares, Report, ServerFigures,
    ServiceFigures, Setting, TimelineEntry, WriteGap,
};
pub use server_timeline::{ServerTimeline, ServiceTimeline};
pub use slo::{Check, Slo};
pub use tally::{Class, Ending, Offer, Tally};
