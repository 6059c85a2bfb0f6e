//! Which replicas a map gives to this server, and how it takes them up and lets them go.

use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::sync::mpsc::{self, Sender};
use std::time::Duration;

use oncue_store::{Epoch, Limits, Member, Move, Replica, Roster, Settings, Table};
use parking_lot::Mutex;

use super::ServerConfig;
use super::disk::Disk;
use super::fatal::exit;
use super::shared::Shared;
use super::slot::{self, Slot};
use crate::unique::unique;
use crate::{Error, ShardMap};

const REVIVAL_INTERVAL: Duration = Duration::from_secs(1);

/// A replica that the map gives to this server, or is moving to it.
#[derive(Clone, Copy)]
pub(super) struct Holding {
    pub(super) slot: usize,
    pub(super) rank: usize,
    pub(super) member: Member,
    replicas: usize,
    limits: Limits,
    pub(super) roster: Roster,
    pub(super) wish: Option<Move>,
    pub(super) epoch: Epoch,
}

impl Holding {
    /// Tells a replica what the map says of it.
    pub(super) fn inform(&self, replica: &mut Replica) {
        replica.handle_epoch(self.epoch);
        replica.handle_map(self.roster, self.wish);
    }

    /// Whether the server has a part in the shard, or is about to.
    pub(super) fn involves(&self, server: u32) -> bool {
        let newcomer = self.wish.map(|wish| wish.to);
        self.roster.members.iter().chain(&newcomer).any(|member| member.server == server)
    }
}

/// What a new map asks of the engine.
pub(super) enum Order {
    Join(Holding, Box<Replica>),
    /// `done` is dropped once nothing more of the replica is on its way to the disk.
    Leave {
        slot: usize,
        done: Sender<()>,
    },
    /// Not from a map: the snapshot or the log on disk is damaged, or takes too much room.
    SaveSnapshot {
        slot: usize,
    },
    /// What the map says of each replica that stays.
    Heed(Vec<Holding>),
    #[cfg(test)]
    Panic(usize),
    /// The orders so far are all those of a map that came from where it lives.
    EndDoubt,
}

/// A cache that was added since the server started has no slots, and is left out.
pub(super) fn holdings(map: &ShardMap, server: &str, shared: &Shared) -> Vec<Holding> {
    let Ok(index) = map.server_index(server) else { return Vec::new() };
    let mut holdings = Vec::new();
    for cache in &map.caches {
        for (shard, servers) in cache.shards.iter().enumerate() {
            let coming = cache.moves.get(&shard).filter(|entry| entry.to == index);
            let held = servers.iter().position(|&other| other == index);
            let Some(rank) = held.or(coming.map(|entry| entry.rank)) else { continue };
            let Some(slot) = shared.find(map.shard_id(cache, shard)) else { continue };
            let (roster, wish) = (map.roster(cache, shard), map.wish(cache, shard));
            let member = wish.filter(|_| held.is_none()).map_or(roster.members[rank], |it| it.to);
            let (replicas, epoch) = (servers.len(), cache.epoch(shard));
            let limits = Limits::default();
            holdings.push(Holding { slot, rank, member, replicas, limits, roster, wish, epoch });
        }
    }
    let limits = Limits::shared_by(holdings.len());
    holdings.into_iter().map(|holding| Holding { limits, ..holding }).collect()
}

/// Whether the map has this server in a founded shard of a cache that it did not start with.
fn lacks_a_cache(map: &ShardMap, server: &str, shared: &Shared) -> bool {
    let Ok(index) = map.server_index(server) else { return false };
    map.caches.iter().any(|cache| {
        cache.shards.iter().enumerate().any(|(shard, servers)| {
            let is_owed = servers.contains(&index) && cache.epoch(shard).number > 0;
            is_owed && shared.find(map.shard_id(cache, shard)).is_none()
        })
    })
}

/// Reads a replica from the disk, which may have nothing of it.
fn load(disk: &Disk, slot: &Slot, holding: Holding) -> Result<Order, Error> {
    let Holding { rank, replicas, member, roster, limits, .. } = holding;
    let initial = Table::new(rand::random());
    let settings = Settings { rank, replicas, member, roster, initial, limits };
    let replica = Replica::new(disk.recover(slot.id, settings)?, unique(), crate::now());
    Ok(Order::Join(holding, Box::new(replica)))
}

/// Reads all the replicas of a start at once.
pub(super) fn load_all(
    disk: &Disk,
    shared: &Shared,
    held: &[Holding],
    order: &Sender<Order>,
) -> Result<(), Error> {
    std::thread::scope(|scope| {
        let load = |holding: Holding| load(disk, &shared.slots[holding.slot], holding);
        let loading: Vec<_> = held.iter().map(|&it| scope.spawn(move || load(it))).collect();
        loading.into_iter().try_for_each(|thread| {
            let loaded = thread.join().unwrap_or_else(|panic| std::panic::resume_unwind(panic));
            loaded.map(|join| drop(order.send(join)))
        })
    })
}

/// Takes a running server from one map to the next.
pub(super) struct Keeper {
    pub(super) shared: Arc<Shared>,
    pub(super) disk: Arc<Disk>,
    pub(super) orders: Sender<Order>,
    /// What the engine runs.
    pub(super) held: Vec<Holding>,
    /// The map in use, while the folder has no copy of it, and whether etcd has confirmed it.
    pub(super) unkept: Option<(ShardMap, bool)>,
}

impl Keeper {
    /// After an error it may be called again, with this map or a later one.
    pub(super) fn follow(&mut self, config: &ServerConfig, map: &ShardMap) -> Result<(), Error> {
        let shared = Arc::clone(&self.shared);
        let wanted = holdings(map, &config.name, &shared);
        let change = self.disk.plan(&config.name, map, &shared.slots, &wanted)?;
        shared.directory.store(Arc::new(slot::directory(map)));
        shared.map.store(Arc::new(map.clone()));
        for cache in &map.caches {
            for shard in 0..cache.shards.len() {
                if let Some(slot) = shared.find(map.shard_id(cache, shard)) {
                    shared.slots[slot].in_map.store(Arc::new(map.latest(cache, shard)));
                }
            }
        }
        let is_in = |list: &[Holding], one: &Holding| {
            list.iter().any(|other| (other.slot, other.member) == (one.slot, one.member))
        };
        let (done, all_done) = mpsc::channel();
        // One that is placed anew may be the same member, and starts again.
        let leaves = |held: &mut Holding| {
            !is_in(&wanted, held) || change.departures.contains(&shared.slots[held.slot].id)
        };
        for Holding { slot, .. } in self.held.extract_if(.., leaves) {
            drop(self.orders.send(Order::Leave { slot, done: done.clone() }));
        }
        let (staying, coming): (Vec<_>, Vec<_>) =
            wanted.into_iter().partition(|holding| is_in(&self.held, holding));
        self.held.clone_from(&staying);
        self.order(Order::Heed(staying));
        drop(done);
        // Nothing is ever sent: this waits until every sender is dropped.
        let _ = all_done.recv();
        // A copy that the start had no room for holds nothing up.
        self.unkept = match self.disk.keep_map(map, true) {
            Ok(()) => None,
            Err(error) if self.disk.has_carried_out(&change) => {
                tracing::warn!("cannot keep a copy of the map, and will keep trying: {error}");
                Some((map.clone(), true))
            }
            Err(error) => return Err(error),
        };
        self.disk.carry_out(change)?;
        for holding in coming {
            self.order(load(&self.disk, &shared.slots[holding.slot], holding)?);
            self.held.push(holding);
        }
        shared.needs_restart.store(lacks_a_cache(map, &config.name, &shared), Ordering::Release);
        self.order(Order::EndDoubt);
        Ok(())
    }

    /// It cannot be left to the next [`Keeper::follow`], since none comes while etcd is down.
    fn retry_copy(&mut self) {
        self.unkept.take_if(|(map, is_confirmed)| self.disk.keep_map(map, *is_confirmed).is_ok());
    }

    /// Starts each replica that has panicked again from the disk. To its shard that is a process
    /// that has restarted with its proof.
    pub(super) fn revive(&self) -> Result<(), Error> {
        for &holding in &self.held {
            let slot = &self.shared.slots[holding.slot];
            if slot.is_held() && slot.status.load().is_none() {
                tracing::error!("{}/{} has panicked, and is loaded again", slot.cache, slot.shard);
                let (done, all_done) = mpsc::channel();
                self.order(Order::Leave { slot: holding.slot, done });
                let _ = all_done.recv();
                if !self.shared.is_stopping() {
                    self.order(load(&self.disk, slot, holding)?);
                }
            }
        }
        Ok(())
    }

    fn order(&self, order: Order) {
        // The engine is gone only when the server is stopping.
        drop(self.orders.send(order));
        self.shared.wake_engine();
    }
}

/// The thread that does [`Keeper::revive`] and [`Keeper::retry_copy`]. A server that cannot load a
/// replica would not have started, so it does not go on either.
pub(super) fn watch_for_panics(shared: &Shared, keeper: &Mutex<Keeper>) {
    while !shared.is_stopping() {
        if let Err(error) = keeper.lock().revive() {
            exit(&format!("cannot load a replica that has panicked ({error})"));
        }
        keeper.lock().retry_copy();
        std::thread::park_timeout(REVIVAL_INTERVAL);
    }
}

#[cfg(test)]
mod tests {
    use futures_lite::future::block_on;
    use oncue::{Binding, Config, Host};
    use oncue_testing::wait_until;

    use super::*;
    use crate::{Cache, Server, ServerEntry, Write};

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
        keeper.order(Order::Panic(0));
        wait_until("it has stopped", || server.status()[0].has_stopped());
        drop(keeper);
        wait_until("it is back", || server.status().first().is_some_and(|it| it.ready));
        wait_until("it saves again", || set("after"));
        wait_until("it has both", || server.status()[0].keys == 2);
    }
}
