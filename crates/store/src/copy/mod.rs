//! Read copies: copies of a shard that have no vote and no disk.
//!
//! A copy's holder *pulls* the entries that a voter has applied, from that voter's [`Feed`]. So a
//! voter keeps nothing for any one copy, and never waits for one. Each answer also names the end of
//! the voter's log, by its epoch, index and hash, and says for how much longer the voter would
//! answer reads. A copy shows only a state that has come to such an end. It counts that time from
//! when it *asked*, by its own clock, so it stops no later than the voter would have.
//!
//! | module | its job |
//! |---|---|
//! | `messages` | what holders and voters say |
//! | `feed`, `fills` | a voter's side: its latest entries, and the snapshots that it is sending |
//! | `ration` | how much of its server's link those may take |
//! | `holder` | all of a server's copies: when to ask, and which fit in memory |
//! | `sources` | which voter each copy asks |
//! | `read_copy`, `filling` | one copy, and the snapshot that it begins with |
//! | `tap` | a holder that keeps nothing, for rigs |

mod feed;
mod filling;
mod fills;
mod holder;
mod messages;
mod ration;
mod read_copy;
mod sources;
mod tap;

use std::time::Duration;

pub(crate) use feed::Feeding;
pub use feed::{Feed, answer_pull};
pub use fills::answer_fill;
pub use holder::{Counts, Holder, Host, Wanted};
pub use ration::Ration;
pub use read_copy::{CopyState, CopyStatus};
#[doc(hidden)]
pub use tap::Tap;

use crate::wire::Get;
use crate::{Time, View};

/// How long a holder's host gives each of its calls.
pub const CALL_TIMEOUT: Duration = Duration::from_millis(100);
/// A holder's fills take at most this part of its link, and so does all that a server's voters send
/// to copies. That leaves room for a peak's reads.
const LINK_SHARE: f64 = 0.25;

/// What a server has, of which copies may take a part.
#[derive(Clone, Copy, Debug)]
pub struct Means {
    /// The speed of its link.
    pub link_gbit: f64,
    /// The cores that make and answer its calls.
    pub cores: usize,
}

impl Means {
    fn copy_bytes_per_s(self) -> f64 {
        (self.link_gbit * 1e9 / 8.0 * LINK_SHARE).max(1.0)
    }

    /// How long the copies' share of the link takes to carry these `bytes`.
    fn time_for(self, bytes: u64) -> Duration {
        Duration::from_secs_f64(bytes as f64 / self.copy_bytes_per_s())
    }
}

/// What a holder's call asks a voter's server for.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Ask {
    /// The latest entries of many shards, by [`answer_pull`].
    Pull,
    /// The next part of one shard's snapshot, by [`answer_fill`].
    Fill,
}

/// Whether a copy that may answer reads can answer this one, of these `keys`, from its `view`.
/// Otherwise it sends the read elsewhere: only a voter vouches, or tells a client that it is wrong.
#[inline]
pub fn may_answer(view: &View, get: &Get, keys: &[&[u8]], now: Time) -> bool {
    get.may_read(view)
        && !get.needs_vouching(view)
        && !matches!(keys, [key] if view.is_overdue(key, || now))
}
