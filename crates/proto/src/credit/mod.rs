//! Who may send what, and when: the link's budget, the prefix and the grant policies.

mod downlink;
#[cfg(all(test, shuttle))]
mod interleavings;
mod meter;
mod overload;
mod policy;
mod prefix;
mod probation;
mod send_queue;
mod service;
mod uplink;

use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use oncue_sync::atomic::AtomicU64;

pub use downlink::Downlink;
pub(crate) use meter::{Event, Reading};
pub(crate) use overload::{Overload, cutoff_at};
pub use policy::Grants;
pub(crate) use policy::{Class, Rank};
pub(crate) use prefix::draw_write_prefix;
pub use prefix::{Prefix, prefix_budget};
pub(crate) use probation::Probation;
pub(crate) use send_queue::{Clearance, Message, SendQueue};
pub(crate) use service::{Cutoffs, ServiceState};
pub(crate) use uplink::{Unbooked, Uplink};

use crate::Time;

/// Adds `time` to a clock that says when a resource is next free. Returns its new reading.
pub(crate) fn book(free_at_ns: &AtomicU64, now: Time, time: Duration) -> Time {
    let end = |at| now.max(Time::from_nanos(at)) + time;
    let (Ok(before) | Err(before)) =
        free_at_ns.fetch_update(Relaxed, Relaxed, |at| Some(end(at).as_nanos()));
    end(before)
}
