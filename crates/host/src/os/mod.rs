//! Linux. All of this crate's `unsafe` is in the files that allow it at their top.

mod batch;
pub(crate) mod bpf;
mod calls;
mod cpus;
mod datagrams;
pub(crate) mod ring;
mod route_mtu;
mod salt;
mod socket;
mod stamps;
mod time_slice;
mod vmclock;

use std::time::Duration;

use nix::time::{ClockId, clock_gettime};
use oncue_proto::Time;

pub(crate) use self::batch::{Batch, Received};
pub use self::calls::unsent_bytes;
pub(crate) use self::calls::{frame_socket, run_only_when_idle, wait_for_events};
pub use self::cpus::pin_to;
pub(crate) use self::cpus::{allowed_cpus, has_cpu_quota, pinnable_cpus, this_cpu, wake_apart};
pub(crate) use self::datagrams::{Inbox, is_queue_full, is_too_large, send};
pub(crate) use self::route_mtu::RouteMtus;
pub use self::salt::fresh_salt;
pub(crate) use self::socket::bind_lanes;
pub(crate) use self::stamps::{Clocks, Emptied};
pub use self::time_slice::wake_promptly;
pub(crate) use self::vmclock::map_restore_counter;

/// The monotonic clock. Readings can be compared between the processes of one machine.
pub fn now() -> Time {
    Time::ZERO + read(ClockId::CLOCK_MONOTONIC)
}

/// With the wall clock, by which the kernel stamps arrivals. In this order, a stall between the
/// two readings makes arrivals older, never younger.
pub(crate) fn now_and_wall() -> (Time, Duration) {
    (now(), read(ClockId::CLOCK_REALTIME))
}

/// The time that this thread has really had a CPU, without other processes' turns or steal.
pub(crate) fn thread_cpu_time() -> Duration {
    read(ClockId::CLOCK_THREAD_CPUTIME_ID)
}

fn read(clock: ClockId) -> Duration {
    clock_gettime(clock).expect("Linux has this clock").into()
}
