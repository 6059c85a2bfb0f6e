//! The read copies that the map gives to this server, as its cores and its operator see them.
//! [`oncue_store::copy`] has their logic, and `thread` runs that.

pub(super) mod feeding;
mod stats;
pub(super) mod thread;

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering};

use arc_swap::{ArcSwap, ArcSwapOption};
use oncue_store::wire::Get;
use oncue_store::{View, copy};
use rustc_hash::FxHashMap;
pub use stats::{CopyStats, ReadCopyStatus};

use super::slot::Slot;
use crate::{CacheEntry, ShardMap};

pub(super) struct Copies {
    /// By shard id.
    shown: ArcSwap<FxHashMap<u64, Arc<Shown>>>,
    /// Some map of this process has had read copies, so a caller may look for one here.
    has_had_any: AtomicBool,
    /// It has yet to fill the copies that it started with.
    is_warming: AtomicBool,
    stats: ArcSwap<CopyStats>,
    /// The entries that its voters have given to copies.
    fed: AtomicU64,
}

/// What has been published of one copy. Nothing but reads looks at it, so no recorder, backup or
/// peer can take a copy's word for a voter's.
pub(super) struct Shown {
    /// What the map says of its shard.
    pub(super) slot: Arc<Slot>,
    view: ArcSwapOption<View>,
    readable_until_ns: AtomicU64,
}

impl Shown {
    /// Has `respond` answer from its view, if it may.
    #[inline]
    pub(super) fn read<T, Respond: FnOnce(&Slot, &View) -> T>(
        &self,
        (get, keys): (&Get, &[&[u8]]),
        respond: Respond,
    ) -> Result<T, Respond> {
        // In this order: a view is published before the time that allows it to be read.
        let (now, until_ns) = (crate::now(), self.readable_until_ns.load(Ordering::Acquire));
        let (is_readable, view) = ((now.as_nanos() as u64) < until_ns, self.view.load());
        match view.as_ref().filter(|view| is_readable && copy::may_answer(view, get, keys, now)) {
            Some(view) => Ok(respond(&self.slot, view)),
            None => Err(respond),
        }
    }
}

fn has_any(map: &ShardMap) -> bool {
    map.caches.iter().any(CacheEntry::has_read_copies)
}

impl Copies {
    pub(super) fn new(map: &ShardMap) -> Self {
        let has_any = has_any(map);
        let (shown, stats, fed) = Default::default();
        Self { shown, has_had_any: has_any.into(), is_warming: has_any.into(), stats, fed }
    }

    /// It writes to no memory that cores share.
    #[inline]
    pub(super) fn with_shard<T>(&self, id: u64, work: impl FnOnce(Option<&Shown>) -> T) -> T {
        work(self.shown.load().get(&id).map(Arc::as_ref))
    }

    /// Takes a later map, which the copies' thread follows in its own time.
    pub(super) fn note_map(&self, map: &ShardMap) {
        self.has_had_any.fetch_or(has_any(map), Ordering::Relaxed);
    }

    pub(super) fn has_had_any(&self) -> bool {
        self.has_had_any.load(Ordering::Relaxed)
    }

    pub(super) fn is_warming(&self) -> bool {
        self.is_warming.load(Ordering::Relaxed)
    }

    pub(super) fn stats(&self) -> CopyStats {
        CopyStats { fed: self.fed.load(Ordering::Relaxed), ..CopyStats::clone(&self.stats.load()) }
    }
}
