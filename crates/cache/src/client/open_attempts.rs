//! A session's [attempts](super::attempts) that have not ended.

use oncue::{Buffer, Outcome};
use slab::Slab;

type Then = Box<dyn FnOnce(Outcome<Buffer>) + Send>;

/// A shard, and a rank in it.
pub(super) type Replica = (usize, usize);

/// The calls that are open, and who is still to hear how each ends.
#[derive(Default)]
pub(super) struct Attempts {
    pub(super) open: Slab<(Replica, Option<Then>)>,
    pub(super) has_timer: bool,
}
