//! Every number that shapes the scheduler's behaviour. `journal/cores-and-lanes.md` has the
//! measurements. Bounds on memory and on batches are beside what they bound.

use std::time::Duration;

// A core's loop.

/// About what one send takes of a core.
pub const SEND: Duration = Duration::from_micros(10);

/// How long an answer may wait for others to the same caller. Work that takes no longer is *brief*,
/// and is not worth a flush, a scan or a write to shared memory.
pub const MERGE_WINDOW: Duration = SEND.saturating_mul(3);

/// How often an idle core scans the other lanes, which costs a cache miss for each.
pub const IDLE_SCAN_EVERY: Duration = Duration::from_micros(20);

/// An idle core stands in at a lane that nobody has visited for this long. At 30 µs, every handler
/// moved its lane to another core and back, and the transport took 0.64 of the cores, not 0.58.
pub const TAKE_OVER_AFTER: Duration = Duration::from_micros(100);

/// The share of the host's wait limit after which a request goes ahead of all others. Without that,
/// bursts of pages starved the service furthest over its share: 725 late requests a run, not 22.
pub const URGENT_WAIT_SHARE: f32 = 0.7;

// The cores that a service can count on.

/// How often some core takes a turn as the [`Reviewer`](crate::Reviewer). A missing core is noticed
/// within this and [`HALF_WAIT`] together, which is before its requests are too late.
pub const REVIEW_EVERY: Duration = Duration::from_micros(200);

/// How far back a service's use of cores counts, for its demand and for what it saves up by using
/// less than its share. From 1 to 3 ms the simulator shows no difference.
pub const USAGE_MEMORY: Duration = Duration::from_millis(2);

/// How far back the kernel's view of a core counts: a few of its time slices.
pub const AVAILABILITY_MEMORY: Duration = Duration::from_millis(10);

/// Cores that have been gone for a few times this long are no longer expected back.
pub const STALL_MAX: Duration = Duration::from_millis(100);

/// A host is short of cores while one in this many is a review overdue: see `journal/herding.md`.
pub const SHORT_AT_ONE_IN: usize = 4;

// What a method costs.

/// The cost of a method that has never run.
pub const FIRST_COST: Duration = SEND;

/// A cost is the mean of about this many runs, which leaves an eighth of one run's deviation.
pub const MEAN_OF_RUNS: u32 = 32;

/// A run counts for at most this many times the mean, since a longer one is more likely a stalled
/// core. One of the first, or a second long one in a row, may count for [`HALF_WAIT`] if that is
/// more, so a cost of 5 ms is still learned in three runs.
pub const OUTLIER_FACTOR: u64 = 8;

/// The most that a turn's sends add to its handlers' costs. The link holds back any more.
pub const SENDS_A_TURN_MAX: Duration = SEND.saturating_mul(20);

/// A method's reads run on the core that read them after this many calls in a row that each ended
/// in one short turn.
pub const PLAIN_RUNS_IN_A_ROW: u32 = 16;

// The rest follow from those, and from the promise.

/// The default limit on the wait for a core. A host that raises its own limit should still notice
/// a stall as soon, so the times here follow from the default.
pub const WAIT: Duration = Duration::from_millis(1);

/// The point at which half of a request's time is left to do something else about it. By then a
/// late core counts as gone, a backlog should have been run, and shares matter more than age.
pub const HALF_WAIT: Duration = half(WAIT);

/// Once anything has waited this long for a core, shares decide whether a brief read may pass.
pub const CONTENDED_AFTER: Duration = half(HALF_WAIT);

/// A core with work of its own scans once in [`TAKE_OVER_AFTER`], and gives idle cores one such
/// period to step in first.
pub const BUSY_TAKE_OVER_AFTER: Duration = TAKE_OVER_AFTER.saturating_mul(2);

/// Moving a request costs a few cache misses and moving a lane costs many, so a queue is shared
/// in half the time.
pub const SHARE_QUEUE_AFTER: Duration = half(TAKE_OVER_AFTER);

/// A core runs its own queue's work before another's that is older by less than this. The answer to
/// another's would move that lane's state here and back. See `journal/full-cores.md`.
pub const OWN_QUEUE_LEAD: Duration = TAKE_OVER_AFTER.saturating_add(SHARE_QUEUE_AFTER);

/// The longest visit to one lane, so that a core that is behind is not mistaken for a stalled one.
pub const VISIT_MAX: Duration = half(TAKE_OVER_AFTER);

const fn half(time: Duration) -> Duration {
    Duration::from_nanos(time.as_nanos() as u64 / 2)
}
