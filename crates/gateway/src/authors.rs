//! Which connections have started to store values lately.
//!
//! A leader refuses an overdue flush if another of its clients has stored since. To it, all of a
//! gateway's connections are one client, so the gateway does the same among those. Writes
//! run in the order in which they start, so one that is still under way counts too.

use std::num::NonZero;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};

use oncue::Time;
use oncue_sync::plain::Mutex;

use crate::clock;

/// The last two connections that started such a write, latest first, and when they did.
type Latest = [(u64, Time); 2];

pub(crate) struct Authors {
    count: AtomicU64,
    shards: Box<[Mutex<Latest>]>,
}

impl Authors {
    pub(crate) fn new(shards: usize) -> Arc<Self> {
        Arc::new(Self { count: 0.into(), shards: (0..shards).map(|_| Mutex::default()).collect() })
    }
}

/// One connection.
pub(crate) struct Author {
    all: Arc<Authors>,
    number: u64,
}

impl Author {
    pub(crate) fn new(all: &Arc<Authors>) -> Self {
        Self { all: Arc::clone(all), number: all.count.fetch_add(1, Relaxed) }
    }

    /// What the store knows it by. One comes again only after four billion others.
    pub(crate) fn short_number(&self) -> NonZero<u32> {
        NonZero::<u32>::MIN.saturating_add((self.number % u64::from(u32::MAX)) as u32)
    }

    /// Comes before the write starts.
    pub(crate) fn note_store(&self, shard: usize) {
        let mut latest = self.all.shards[shard].lock();
        *latest = [(self.number, clock::now()), self.other_in(&latest)];
    }

    /// Tells `start` when another connection last stored in the shard. None does until it returns.
    pub(crate) fn while_alone<T>(&self, shard: usize, start: impl FnOnce(Time) -> T) -> T {
        let latest = self.all.shards[shard].lock();
        start(self.other_in(&latest).1)
    }

    fn other_in(&self, latest: &Latest) -> (u64, Time) {
        latest[usize::from(latest[0].0 == self.number)]
    }
}
