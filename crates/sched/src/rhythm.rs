//! How a core divides its attention. The real cores and the simulator's both keep to these.

use std::time::Duration;

/// A lane that nobody has looked at for this long is anybody's. It is far shorter than a stall,
/// because the usual reason is that the lane's own core is in a handler.
pub const TAKEOVER_AFTER: Duration = Duration::from_micros(30);

/// How often a core looks for lanes that have been left. Looking costs a cache miss for each.
pub const SCAN_EVERY: Duration = Duration::from_micros(10);

/// The most sends of its peers that a core takes from a socket at once.
pub const RECEIVES_A_READ: usize = 8;

/// A limit on one visit to one lane, so that handlers get their turn too.
pub const READS_A_VISIT: usize = 4;

/// Likewise.
pub const SENDS_A_VISIT: usize = 8;

/// How long an answer may wait for others to the same caller. A send costs about a third of this.
pub const MERGE_WINDOW: Duration = Duration::from_micros(30);

/// How often some core takes a turn as the [`Reviewer`](crate::Reviewer).
pub const REVIEW_EVERY: Duration = Duration::from_micros(200);

/// Asking for a thread's CPU time is a system call, so it is done only after this long awake.
pub const SAMPLE_EVERY: Duration = Duration::from_millis(1);
