//! What the host's cores know of a shard.

use std::collections::BTreeMap;
use std::sync::atomic::{AtomicBool, AtomicU8, AtomicU32, AtomicU64, AtomicUsize, Ordering};
use std::sync::{Arc, OnceLock};

use arc_swap::{ArcSwap, ArcSwapOption};
use crossbeam_utils::CachePadded;
use oncue_store::copy::Feed;
use oncue_store::wire::NO_RANK;
use oncue_store::{Epoch, Latest, Roster, Status, View, WRITE_WEIGHT_BYTES};

use super::commit_watch::CommitWatch;
use super::lapse::Lapse;
use crate::wire::{Methods, Whereabouts};
use crate::{CacheEntry, ServerEntry, ShardMap};

/// The map's servers, by the ids that rosters use.
pub(super) type Directory = BTreeMap<u32, ServerEntry>;

pub(super) fn directory(map: &ShardMap) -> Directory {
    map.servers.iter().map(|server| (server.id(), server.clone())).collect()
}

/// One shard, and this server's replica of it as the engine last published that.
pub(super) struct Slot {
    pub(super) index: usize,
    pub(super) id: u64,
    pub(super) cache: &'static str,
    pub(super) service: &'static str,
    pub(super) is_volatile: bool,
    pub(super) shard: usize,
    /// How many shards its cache has.
    shards: usize,
    pub(super) replicas: usize,
    /// The map put it on other servers when this one started, and that map is the only one.
    is_foreign: bool,
    pub(super) in_map: ArcSwap<Latest>,
    /// The engine that runs its replica, from when that first joins.
    pub(super) engine: OnceLock<usize>,
    /// [`NO_RANK`] if there is no replica here.
    pub(super) rank: AtomicU8,
    pub(super) view: ArcSwapOption<View>,
    pub(super) readable_until_ns: AtomicU64,
    /// Set while its replica feeds read copies.
    pub(super) feed: ArcSwapOption<Feed>,
    pub(super) leader: AtomicU8,
    /// The last span that a reader has doubted, of which the engine is told once.
    pub(super) doubted_span: AtomicU32,
    /// What its line of writes can take before the engine next says. See [`Slot::admits`].
    pub(super) room_in_line_bytes: CachePadded<AtomicUsize>,
    /// A snapshot of it is being written, or waits for its turn.
    pub(super) is_saving_snapshot: AtomicBool,
    /// Of the snapshot that is being written, if any.
    pub(super) chunks_written: AtomicU64,
    /// `None` if there is no replica here, or it has stopped.
    pub(super) status: ArcSwapOption<Status>,
    pub(super) commits: CommitWatch,
    pub(super) lapse: Lapse,
}

impl Slot {
    /// `map` is the first in which the server saw this cache.
    pub(super) fn new(
        index: usize,
        map: &ShardMap,
        (cache, name): (&CacheEntry, &'static str),
        shard: usize,
        server: &str,
    ) -> Self {
        let newcomer = cache.moves.get(&shard).map(|entry| &entry.to);
        let mut holders = cache.shards[shard].iter().chain(newcomer);
        Self {
            is_foreign: map.etcd.is_none() && holders.all(|&it| map.servers[it].name != server),
            index,
            id: map.shard_id(cache, shard),
            cache: name,
            service: Methods::of(cache.service()).service,
            is_volatile: cache.is_volatile(),
            shard,
            shards: cache.shards.len(),
            replicas: cache.shards[shard].len(),
            in_map: ArcSwap::from_pointee(map.latest(cache, shard)),
            engine: OnceLock::new(),
            rank: AtomicU8::new(NO_RANK),
            view: ArcSwapOption::empty(),
            readable_until_ns: AtomicU64::new(0),
            feed: ArcSwapOption::empty(),
            leader: AtomicU8::new(NO_RANK),
            doubted_span: AtomicU32::new(0),
            room_in_line_bytes: AtomicUsize::new(usize::MAX).into(),
            is_saving_snapshot: AtomicBool::new(false),
            chunks_written: AtomicU64::new(0),
            status: ArcSwapOption::empty(),
            commits: CommitWatch::default(),
            lapse: Lapse::default(),
        }
    }

    /// Takes what a later map says of the shard, if it has this shard.
    pub(super) fn follow(&self, map: &ShardMap) {
        let cache = map.cache(self.cache).ok().filter(|it| it.shards.len() == self.shards);
        if let Some(latest) = cache.map(|cache| map.latest(cache, self.shard))
            && latest != **self.in_map.load()
        {
            self.in_map.store(Arc::new(latest));
        }
    }

    pub(super) fn is_held(&self) -> bool {
        self.rank.load(Ordering::Relaxed) != NO_RANK
    }

    pub(super) fn is_readable(&self) -> bool {
        oncue::now().as_nanos() < self.readable_until_ns.load(Ordering::Acquire)
    }

    /// Whether a request of this size may go to the engine. In a lasting overload the cores refuse
    /// the excess themselves, so that the engine's time goes to the writes that it can save.
    pub(super) fn admits(&self, request_bytes: usize) -> bool {
        let take = |room_bytes: usize| match room_bytes {
            0 | usize::MAX => None,
            _ => Some(room_bytes.saturating_sub(request_bytes + WRITE_WEIGHT_BYTES)),
        };
        self.room_in_line_bytes.fetch_update(Ordering::Relaxed, Ordering::Relaxed, take) != Err(0)
    }

    /// Whether an operator has founded the shard, and this server's map is a copy from before that.
    ///
    /// If its disks are lost, only the servers' maps show that the shard is not new. So the replica
    /// answers no client meanwhile. [`Epoch::FIRST`] is that of an imported shard.
    pub(super) fn awaits_founded_map(&self) -> bool {
        self.in_map.load().epoch == Epoch::default()
            && self.status.load().as_ref().is_some_and(|status| status.epoch > Epoch::FIRST)
    }

    /// What the map and the replica know between them.
    pub(super) fn latest(&self) -> Latest {
        let known = |it: &Arc<Status>| Latest { roster: it.roster, epoch: it.latest_epoch };
        self.in_map.load().merge(self.status.load().as_ref().map(known).unwrap_or_default())
    }

    /// The highest version that its replica has given a value, if that is durable.
    pub(super) fn last_version(&self) -> Option<u64> {
        self.status.load().as_ref().filter(|_| !self.is_volatile).map(|it| it.last_version)
    }

    pub(super) fn roster(&self) -> Roster {
        self.latest().roster
    }

    /// Whether a caller that asks for it here must have a map that never agreed with ours. A
    /// copy of etcd's map may merely be behind, and then the caller should ask another replica.
    pub(super) fn was_never_here(&self) -> bool {
        self.is_foreign && !self.is_held() && self.roster().version == 0
    }

    /// Where the shard is, if it has ever moved.
    pub(super) fn whereabouts(&self, directory: &ArcSwap<Directory>) -> Option<Whereabouts> {
        let Roster { version, members, .. } = Some(self.roster()).filter(|it| it.version > 0)?;
        let directory = directory.load();
        let addresses = members.iter().map(|member| Some(directory.get(&member.server)?.address));
        Some(Whereabouts { version, addresses: addresses.collect::<Option<_>>()? })
    }
}
