//! Who may send what, and when: the link's budget, the prefix and the grant policies.

mod downlink;
#[cfg(all(test, shuttle))]
mod interleavings;
mod policy;
mod prefix;
mod probation;
mod uplink;

use std::time::Duration;

pub use downlink::Downlink;
pub use policy::Grants;
pub(crate) use policy::{Candidate, Outlook, Rank};
pub use prefix::{Prefix, prefix_budget};
pub(crate) use probation::Probation;
pub(crate) use uplink::{UPLINK_LEAD, Unbooked, Uplink};

/// How soon a lane looks again at messages that it could not grant. What they wait for, a core or
/// room on the link, is freed on other lanes without a word.
pub(crate) const RECONSIDER_AFTER: Duration = Duration::from_micros(20);
