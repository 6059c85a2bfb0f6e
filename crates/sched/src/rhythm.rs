//! How a core divides its attention. The real cores and the simulator's both keep to these.

use std::time::Duration;

/// When a core looks at the other lanes, which costs a cache miss for each, and what it takes over.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Watch {
    /// How often it looks.
    pub every: Duration,
    /// It stands in at a lane that nobody has visited for this long.
    pub left_for: Duration,
}

/// An idle core steps in long before a stall would show, since the usual reason that a lane has
/// been left is that its core is in a handler.
pub const IDLE_WATCH: Watch =
    Watch { every: Duration::from_micros(20), left_for: Duration::from_micros(100) };

/// A core with work of its own leaves that to idle ones for longer, unless the host is short of
/// cores: then none is idle, and many lanes have been left.
pub const BUSY_WATCH: Watch =
    Watch { every: Duration::from_micros(100), left_for: Duration::from_micros(200) };

/// Moving a request to another core costs a few microseconds of cache misses, so idle cores help
/// with a queue only once it has not been empty for this long.
pub const SHARE_QUEUE_AFTER: Duration = Duration::from_micros(50);

/// The most sends of its peers that a core takes from a socket at once.
pub const RECEIVES_A_READ: usize = 8;

/// A limit on one visit to one lane, so that handlers get their turn too.
pub const READS_A_VISIT: usize = 4;

/// Likewise.
pub const SENDS_A_VISIT: usize = 8;

/// Likewise. It is short enough that a core that is behind is not mistaken for a stalled one.
pub const VISIT_MAX: Duration = Duration::from_micros(40);

/// How long an answer may wait for others to the same caller. A send costs about a third of this.
pub const MERGE_WINDOW: Duration = Duration::from_micros(30);

/// How often some core takes a turn as the [`Reviewer`](crate::Reviewer).
pub const REVIEW_EVERY: Duration = Duration::from_micros(200);

/// Asking for a thread's CPU time is a system call, so it is done only after this long awake.
pub const SAMPLE_EVERY: Duration = Duration::from_millis(1);
