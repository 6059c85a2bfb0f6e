//! The read copies that the map gives to this server, as its cores and its operator see them.
//! [`oncue_store::copy`] has their logic, and `thread` runs that.

pub(super) mod handlers;
mod share;
mod stats;
mod tally;
pub(super) mod thread;

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering};

use arc_swap::{ArcSwap, ArcSwapOption, Guard};
use oncue::Client;
use oncue_store::View;
use oncue_store::copy::{Means, may_answer};
use oncue_store::wire::Get;
use rustc_hash::FxHashMap;
pub(super) use share::follow_map;
pub use stats::{CopyStats, ReadCopyStatus};

use self::tally::Tally;
use super::slot::Slot;
use crate::{CacheEntry, ShardMap};

pub(super) struct Copies {
    /// One that the thread has yet to take.
    share: ArcSwapOption<share::Share>,
    /// By shard id.
    shown: ArcSwap<FxHashMap<u64, Arc<Shown>>>,
    /// Some map of this process has had read copies, so a caller may look for one here.
    has_had_any: AtomicBool,
    /// It has yet to fill the copies that it started with.
    is_warming: AtomicBool,
    stats: ArcSwap<CopyStats>,
    /// The entries that its voters have given to copies.
    fed: AtomicU64,
    answered: Tally,
    passed_on: Tally,
}

/// What has been published of one copy. Nothing but reads looks at it, so no recorder, backup or
/// peer can take a copy's word for a voter's.
pub(super) struct Shown {
    /// What the map says of its shard.
    pub(super) slot: Arc<Slot>,
    view: ArcSwapOption<View>,
    readable_until_ns: AtomicU64,
}

/// Where the copies' views are published. That a view is there does not mean that it may be read.
pub(super) struct Views(Guard<Arc<FxHashMap<u64, Arc<Shown>>>>);

impl Views {
    pub(super) fn of(&self, shard_id: u64) -> Option<&ArcSwapOption<View>> {
        self.0.get(&shard_id).map(|copy| &copy.view)
    }
}

fn means_of(client: &Client) -> Means {
    Means { link_gbit: client.link_gbit(), cores: client.cores() }
}

fn has_any(map: &ShardMap) -> bool {
    map.caches.iter().any(CacheEntry::has_read_copies)
}

impl Copies {
    pub(super) fn new(map: &ShardMap) -> Self {
        let has_any = has_any(map);
        let (share, shown, stats, fed, answered, passed_on) = Default::default();
        Self {
            share,
            shown,
            has_had_any: has_any.into(),
            is_warming: has_any.into(),
            stats,
            fed,
            answered,
            passed_on,
        }
    }

    /// It writes to no memory that cores share.
    #[inline]
    pub(super) fn with_shard<T>(&self, id: u64, work: impl FnOnce(Option<&Shown>) -> T) -> T {
        work(self.shown.load().get(&id).map(Arc::as_ref))
    }

    pub(super) fn views(&self) -> Views {
        Views(self.shown.load())
    }

    /// Takes a later map, ahead of [`follow_map`].
    pub(super) fn note_map(&self, map: &ShardMap) {
        self.has_had_any.fetch_or(has_any(map), Ordering::Relaxed);
    }

    /// Has `respond` answer from the view of one of its copies, if that may.
    #[inline]
    pub(super) fn read<T, Respond: FnOnce(&Slot, &View) -> T>(
        &self,
        copy: &Shown,
        (get, keys): (&Get, &[&[u8]]),
        respond: Respond,
    ) -> Result<T, Respond> {
        // In this order: a view is published before the time that allows it to be read.
        let (now, until_ns) = (crate::now(), copy.readable_until_ns.load(Ordering::Acquire));
        let (is_readable, view) = ((now.as_nanos() as u64) < until_ns, copy.view.load());
        let Some(view) = view.as_ref().filter(|it| is_readable && may_answer(it, get, keys, now))
        else {
            self.passed_on.add_one();
            return Err(respond);
        };
        self.answered.add_one();
        Ok(respond(&copy.slot, view))
    }

    pub(super) fn has_had_any(&self) -> bool {
        self.has_had_any.load(Ordering::Relaxed)
    }

    pub(super) fn is_warming(&self) -> bool {
        self.is_warming.load(Ordering::Relaxed)
    }

    pub(super) fn stats(&self) -> CopyStats {
        CopyStats {
            fed: self.fed.load(Ordering::Relaxed),
            answered: self.answered.sum(),
            passed_on: self.passed_on.sum(),
            ..CopyStats::clone(&self.stats.load())
        }
    }
}
