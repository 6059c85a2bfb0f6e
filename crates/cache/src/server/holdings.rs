//! Which replicas a map gives to this server, and how it takes them up and lets them go.

use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::sync::mpsc;
use std::time::{Duration, Instant};

use oncue_store::{Latest, Limits, Replica, Settings, Table, Usage};
use parking_lot::Mutex;
use rustc_hash::FxHashSet;

use super::allowances::lent_ceiling_bytes;
use super::disk::{Disk, Estates};
use super::fatal::exit;
use super::holding::Holding;
use super::inbox::Order;
use super::map_saver::{MapSaver, Unsaved};
use super::shared::Shared;
use super::{copies, slot, workers};
use crate::unique::unique;
use crate::wire::Methods;
use crate::{CacheEntry, Error, ShardMap};

const REVIVAL_INTERVAL: Duration = Duration::from_secs(1);
/// How often a server that has volatile replicas looks at what its durable ones take.
const SHARING_INTERVAL: Duration = Duration::from_millis(50);

/// What the map gives to this server, of these shards. A cache for which it has no service is left
/// out.
pub(super) fn holdings<'a>(
    map: &ShardMap,
    shards: impl Iterator<Item = (&'a CacheEntry, usize)>,
    shared: &Shared,
) -> Vec<Holding> {
    let Ok(index) = map.server_index(&shared.name) else { return Vec::new() };
    let warrant_need = map.warrant_need();
    let holding = |(cache, shard): (&CacheEntry, usize)| {
        let servers = &cache.shards[shard];
        let coming = cache.moves.get(&shard).filter(|entry| entry.to == index);
        let held = servers.iter().position(|&other| other == index);
        let rank = held.or(coming.map(|entry| entry.rank))?;
        let (shard_id, roster, wish) =
            (map.shard_id(cache, shard), map.roster(cache, shard), map.wish(cache, shard));
        let involved = servers.iter().chain(cache.moves.get(&shard).map(|entry| &entry.to));
        let mut involved = involved.map(|&server| &map.servers[server]);
        let written_off = involved.find(|it| it.is_written_off && it.state.is_vacating());
        Some(Holding {
            slot: shared.find(shard_id)?,
            shard_id,
            cache: Methods::of(&cache.name).service,
            shard,
            rank,
            member: wish.filter(|_| held.is_none()).map_or(roster.members[rank], |it| it.to),
            replicas: servers.len(),
            limits: Limits { is_volatile: cache.is_volatile(), ..Limits::default() },
            roster,
            wish,
            epoch: cache.epoch(shard),
            quota_bytes: cache.shard_quota_bytes(),
            has_copies: cache.has_read_copies(),
            format: map.format(),
            warrant_need: if cache.is_volatile() { <_>::default() } else { warrant_need },
            written_off: written_off.map(|it| it.id()),
            is_from_a_copy: map.etcd.is_some(),
        })
    };
    let holdings = Vec::from_iter(shards.filter_map(holding));
    let limits =
        Limits::shared_by(holdings.len()).within(shared.memory_limit_bytes, holdings.len());
    let limits = |it: Holding| Limits { is_volatile: it.limits.is_volatile, ..limits };
    holdings.into_iter().map(|it| Holding { limits: limits(it), ..it }).collect()
}

/// Whether the map has this server in a founded shard of a cache for which it has no service.
fn lacks_a_cache(map: &ShardMap, shared: &Shared) -> bool {
    let Ok(index) = map.server_index(&shared.name) else { return false };
    let mut added = map.caches.iter().filter(|cache| shared.find(map.shard_id(cache, 0)).is_none());
    added.any(|cache| {
        let mut shards = cache.shards.iter().zip(&cache.epochs);
        shards.any(|(servers, epoch)| servers.contains(&index) && epoch.number > 0)
    })
}

/// Reads a replica from the disk, which may have nothing of it.
fn load(disk: &Disk, shared: &Shared, holding: Holding) -> Result<Order, Error> {
    let Holding { shard_id, rank, replicas, member, roster, limits, .. } = holding;
    // A follower names the keys that are read by their hashes. The id is as secret as the map.
    let initial = Table::new(if limits.is_volatile { shard_id } else { rand::random() });
    let settings = Settings { rank, replicas, member, roster, initial, limits };
    let mut replica = Replica::new(disk.recover(shard_id, settings)?, unique(), crate::now());
    let in_map = Latest { epoch: holding.epoch, ..Latest::default() };
    let latest = shared.vouching.lock().latest(shard_id, in_map);
    if latest != in_map {
        replica.hear_of(latest);
    }
    Ok(Order::Join(Box::new(holding), Box::new(replica)))
}

/// Reads all the replicas of a start at once.
pub(super) fn load_all(disk: &Disk, held: &[Holding], shared: &Shared) -> Result<(), Error> {
    in_background(
        held,
        |&it| load(disk, shared, it),
        |loaded| loaded.map(|join| shared.order(join)),
    )
}

/// Gives each item a thread, and takes the results in order. So many threads would otherwise keep
/// every CPU from the machine's other servers and gateways, for longer than their calls may wait.
fn in_background<Item: Sync, Done: Send>(
    items: &[Item],
    work: impl Fn(&Item) -> Done + Sync,
    mut take: impl FnMut(Done) -> Result<(), Error>,
) -> Result<(), Error> {
    let work = &|item| {
        workers::give_way();
        work(item)
    };
    std::thread::scope(|scope| {
        let threads = Vec::from_iter(items.iter().map(|item| scope.spawn(move || work(item))));
        threads.into_iter().try_for_each(|thread| {
            take(thread.join().unwrap_or_else(|panic| std::panic::resume_unwind(panic)))
        })
    })
}

/// Takes a running server from one map to the next.
pub(super) struct Keeper {
    shared: Arc<Shared>,
    disk: Arc<Disk>,
    saver: Arc<MapSaver>,
    /// What [`Shared::map`] gives to this server.
    wanted: Vec<Holding>,
    /// What the engines run. After an error that may be less.
    held: Vec<Holding>,
    /// The most that any volatile replica was last allowed.
    ceiling_bytes: u64,
    /// The slots of those whose shards' sizes went into that. It binds no other, or one that comes
    /// back empty would have its leader evict keys for which there is room.
    weighed: FxHashSet<usize>,
}

impl Keeper {
    pub(super) fn new(
        (shared, disk, saver): (&Arc<Shared>, &Arc<Disk>, &Arc<MapSaver>),
        held: Vec<Holding>,
    ) -> Self {
        let (shared, disk, saver) = (Arc::clone(shared), Arc::clone(disk), Arc::clone(saver));
        let (wanted, ceiling_bytes) = (held.clone(), u64::MAX);
        Self { shared, disk, saver, wanted, held, ceiling_bytes, weighed: FxHashSet::default() }
    }

    /// After an error it may be called again, with this map or a later one.
    pub(super) fn follow(&mut self, map: &ShardMap) -> Result<(), Error> {
        let (shared, before) = (Arc::clone(&self.shared), self.shared.map.load_full());
        map.check_since(Some(&before))?;
        map.check_format()?;
        let map = &Arc::new(map.clone());
        if map.cluster == before.cluster && map.version >= before.version {
            shared.slots.learn_caches(map);
        }
        let wanted = self.holdings_in(map, &before);
        let unsaved = self.saver.unsaved();
        let last_change = unsaved.as_ref().map(|it| &it.change);
        let change = self.disk.plan(&shared.name, map, &wanted, last_change)?;
        if map.servers != before.servers {
            shared.directory.store(Arc::new(slot::directory(map)));
        }
        let map = Arc::clone(map);
        shared.copies.note_map(&map);
        shared.map.store(Arc::clone(&map));
        self.wanted = wanted;
        let _counted = change.departures.first().map(|_| Arc::clone(&shared.copies_to_mend));
        let (coming, estates) = self.release_departing(&change.departures);

        // Only on etcd's word, or an empty folder with an old map would void the true disk's proof.
        if self.wanted.is_empty() && map.etcd.is_some() && map.is_founded() {
            self.disk.begin_proof()?;
        }
        let needs_restart = lacks_a_cache(&map, &shared);
        let is_urgent = needs_restart
            || map.format() > before.format()
            || !(coming.is_empty() && change.departures.is_empty())
            || shared.is_map_in_doubt.load(Ordering::Acquire);
        let unsaved = Unsaved { map, is_confirmed: true, change };
        match is_urgent {
            true => self.saver.save_now(unsaved, estates)?,
            false => self.saver.save_soon(unsaved),
        }
        for holding in coming {
            self.shared.order(load(&self.disk, &self.shared, holding)?);
            self.held.push(holding);
        }
        shared.needs_restart.store(needs_restart, Ordering::Release);
        shared.end_doubt();
        copies::follow_map(&shared);
        Ok(())
    }

    /// It looks only at the shards that the server had, and at those that have changed.
    fn holdings_in(&self, map: &ShardMap, before: &ShardMap) -> Vec<Holding> {
        let shards = map.caches.iter().flat_map(|cache| {
            let mut shards = map.changed_shards(cache, before);
            shards
                .extend(self.wanted.iter().filter(|it| it.cache == cache.name).map(|it| it.shard));
            shards.into_iter().map(move |shard| (cache, shard))
        });
        let holdings = holdings(map, shards, &self.shared).into_iter();
        holdings.map(|holding| Holding { is_from_a_copy: false, ..holding }).collect()
    }

    fn capped(&self, holding: Holding) -> Holding {
        holding.capped(if self.weighed.contains(&holding.slot) {
            self.ceiling_bytes
        } else {
            u64::MAX
        })
    }

    fn inform_held(&self) {
        let held = self.held.iter().map(|&holding| self.capped(holding));
        self.shared.order(Order::Heed(held.collect()));
    }

    /// Lets the volatile replicas have what the durable ones leave, and says whether there are any.
    fn share_memory(&mut self) -> bool {
        let volatile = Vec::from_iter(self.held.iter().filter(|it| it.limits.is_volatile));
        let mut usage = Usage::NONE;
        self.shared.inboxes.iter().for_each(|it| usage.add(&it.usage.load()));
        let ceded_bytes = usage.ceded_bytes(self.shared.memory_limit_bytes);
        let (mut replicas, mut weighed) = (Vec::new(), FxHashSet::default());
        for holding in &volatile {
            let status = self.shared.slot(holding.slot).status.load_full();
            let shard_bytes = status.and_then(|it| it.shard_bytes);
            replicas.push((holding.quota_bytes, shard_bytes.unwrap_or(0)));
            weighed.extend(shard_bytes.map(|_| holding.slot));
        }
        let bytes = lent_ceiling_bytes(self.shared.memory_limit_bytes, ceded_bytes, &replicas);
        if (self.ceiling_bytes, &self.weighed) != (bytes, &weighed) {
            (self.ceiling_bytes, self.weighed) = (bytes, weighed);
            self.inform_held();
        }
        !volatile.is_empty()
    }

    /// Tells the replicas that stay what the map says, and stops the others. Returns those that are
    /// wanted and do not run, and what the stopped ones had.
    fn release_departing(&mut self, departures: &[u64]) -> (Vec<Holding>, Estates) {
        let members = |list: &[Holding]| FxHashSet::from_iter(list.iter().map(Holding::key));
        let wanted = members(&self.wanted);
        // One that is placed anew may be the same member, and starts again.
        let leaves =
            |it: &mut Holding| !wanted.contains(&it.key()) || departures.contains(&it.shard_id);
        let leaving = Vec::from_iter(self.held.extract_if(.., leaves));
        self.shared.slots.keep_slots(self.wanted.iter().chain(&leaving).map(|it| it.slot));
        let (done, all_done) = mpsc::channel();
        for &Holding { slot, .. } in &leaving {
            self.shared.order(Order::Leave { slot, done: done.clone() });
        }
        let held = members(&self.held);
        let (staying, coming) = self.wanted.iter().partition(|it| held.contains(&it.key()));
        self.held = staying;
        self.inform_held();
        drop(done);
        // This waits until every sender is dropped.
        let estates = all_done.iter().collect();
        if !leaving.is_empty() {
            self.shared.slots.keep_slots(self.wanted.iter().map(|it| it.slot));
        }
        (coming, estates)
    }

    /// Starts each replica that has panicked again from the disk. To its shard that is a process
    /// that has restarted with its proof.
    pub(super) fn revive(&self) -> Result<(), Error> {
        for &holding in &self.held {
            let slot = self.shared.slot(holding.slot);
            if slot.is_held() && slot.status.load().is_none() {
                tracing::error!("{}/{} has panicked, and is loaded again", slot.cache, slot.shard);
                let (done, all_done) = mpsc::channel();
                self.shared.order(Order::Leave { slot: holding.slot, done });
                all_done.iter().for_each(drop);
                if !self.shared.is_stopping() {
                    self.shared.order(load(&self.disk, &self.shared, self.capped(holding))?);
                }
            }
        }
        Ok(())
    }
}

/// The thread that does [`Keeper::revive`], shares out memory and ends old scans. A server that
/// cannot load a replica would not have started, so it does not go on either.
pub(super) fn keep(shared: &Shared, keeper: &Mutex<Keeper>) {
    while !shared.is_stopping() {
        if let Err(error) = keeper.lock().revive() {
            exit(&format!("cannot load a replica that has panicked ({error})"));
        }
        shared.scans.forget_old(&shared.slots, shared.memory_limit_bytes);
        let next_at = Instant::now() + REVIVAL_INTERVAL;
        while Instant::now() < next_at && !shared.is_stopping() {
            let is_sharing = keeper.lock().share_memory();
            std::thread::park_timeout(if is_sharing { SHARING_INTERVAL } else { REVIVAL_INTERVAL });
        }
    }
}

#[cfg(test)]
mod tests {
    use futures_lite::future::block_on;
    use oncue::{Binding, Config, Host};
    use oncue_testing::wait_until;

    use super::*;
    use crate::{Cache, Server, ServerConfig, ServerEntry, Write};

    #[test]
    fn the_threads_that_load_give_way_and_the_one_that_starts_the_server_does_not() {
        let niceness = || rustix::process::getpriority_process(None).unwrap();
        let (usual, mut found) = (niceness(), Vec::new());
        let take = |it| {
            found.push(it);
            Ok(())
        };
        in_background(&[(); 2], |()| niceness(), take).unwrap();
        assert_eq!((found, niceness()), (vec![19.min(usual + 10); 2], usual));
    }

    #[test]
    fn a_replica_that_panics_starts_again_from_its_disk() {
        let (folder, memory) =
            (tempfile::tempdir().unwrap(), tempfile::tempdir_in("/dev/shm").unwrap());
        let (path, patience) = (folder.path().join("s0"), Duration::from_secs(20));
        let config = Config { core_wait_max: patience, ..Config::new(([127, 0, 0, 1], 0).into()) };
        let binding = Host::bind(config).unwrap();
        let map = ShardMap::spread(vec![ServerEntry::new("s0", binding.address())], &["test"], 1);
        crate::import(&map, std::slice::from_ref(&path), |_, _, _| Ok(())).unwrap();
        let config = ServerConfig::new(map.clone(), "s0", path);
        let config = ServerConfig { memory_dir: memory.path().into(), ..config };
        let server = Server::start(config, binding.client()).unwrap();
        let host = server.services().into_iter().fold(binding, Binding::service).start().unwrap();
        let cache = Cache::new(&map, "test").unwrap().with_timeouts(patience, patience);
        let session = cache.session(host.client());
        let set = |key| block_on(session.write(Write::set(key, "value"))).into_result().is_ok();
        wait_until("it saves", || set("before"));

        let keeper = server.keeper.lock();
        keeper.shared.order(Order::Panic(0));
        wait_until("it has stopped", || server.status()[0].has_stopped());
        drop(keeper);
        wait_until("it is back", || server.status().first().is_some_and(|it| it.ready));
        wait_until("it saves again", || set("after"));
        wait_until("it has both", || server.status()[0].keys == 2);
    }
}
