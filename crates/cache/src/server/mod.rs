//! The store on a real host.
//!
//! ```text
//! polling cores ── reads ──▶ each replica's published view
//!   │ ▲       │ ▲                          ▲
//! frames    writes                         │ publishes
//!   ▼ │       ▼ │                          │
//!  links ◀─▶ engines: a group of replicas each
//!             │ ▲          │ ▲             │ old views
//!             ▼ │          ▼ │             ▼
//!          log thread  snapshot thread  tidying thread
//! ```
//!
//! The links and the engines run on whichever of these brings them news.
//!
//! | module | its job |
//! |---|---|
//! | `services`, `prefetch` | the handlers, on the polling cores; fetching their keys ahead |
//! | `shared`, `inbox` | what waits for the engines and the links, and which engine gets it |
//! | `slot`, `slots`, `usage` | what the engines publish of each shard, and of their memory |
//! | `driver` | which thread takes the next turn |
//! | `engine`, `outlets` | one turn of a group of replicas, and where its outputs go |
//! | `reclaimer` | freeing the views that readers no longer get |
//! | `copies` | the read copies that it holds of other servers' shards |
//! | `answers` | waking the handlers that wait for an engine |
//! | `links`, `pulses` | replication, as notes and calls to other servers; noticing a dead one |
//! | `workers`, `disk` | the threads that may block, and the data folder |
//! | `housekeeper` | keeping the data folder within its budget |
//! | `scrubber`, `pruner` | finding and mending damage on the disk; deleting needless copies |
//! | `fatal` | the failures that end the process |
//! | `holding`, `holdings` | taking up and letting go of replicas as the map changes |
//! | `allowances` | how much memory each volatile replica may take |
//! | `scans` | the views that backups are reading |
//! | `map_saver` | keeping the data folder's copy of the map |
//! | `exchange`, `roll_call` | learning from others, and telling them, that a shard has moved on |
//! | `recorder`, `records` | a steward's memory of how far other servers' shards have come |
//! | `tenure` | when a recorder stands in for those before it |
//! | `lookout` | asking outsiders whether a pair may go on without its third |
//! | `unwitnessed` | the record of a small cluster, which keeps it in etcd |
//! | `verdict`, `lapse` | whether a replica may serve, why not, and since when |
//! | `status`, `turned_away`, `inventory` | what an operator is told |

mod allowances;
mod answers;
mod canvass;
#[cfg(test)]
pub(crate) mod children;
mod commit_watch;
mod config;
mod copies;
pub(crate) mod disk;
mod disk_stats;
mod distances;
mod driver;
mod engine;
mod errand;
mod exchange;
mod fatal;
mod flush_times;
mod holding;
mod holdings;
mod housekeeper;
mod huge_pages;
mod inbox;
mod inquiry;
#[cfg(all(test, shuttle))]
mod interleavings;
mod inventory;
mod lapse;
mod links;
mod lookout;
mod map_saver;
mod outlets;
pub(crate) mod panels;
mod prefetch;
mod pruner;
mod pulses;
mod reclaimer;
mod recorder;
pub(crate) mod records;
mod reservation;
pub(crate) mod roll_call;
pub mod rules;
mod scans;
mod scrub_stats;
mod scrubber;
mod services;
mod shared;
mod slot;
mod slots;
mod status;
pub(crate) mod tenure;
mod turned_away;
mod unwitnessed;
mod usage;
mod verdict;
mod wall_clock;
mod workers;

use std::path::{Path, PathBuf};
use std::sync::atomic::Ordering;
use std::sync::mpsc::{Receiver, SyncSender};
use std::sync::{Arc, mpsc};
use std::thread::{self, JoinHandle};
use std::time::Duration;

pub use allowances::lent_ceiling_bytes;
pub use config::{MapHook, ReadHook, ServerConfig};
pub use copies::{CopyStats, ReadCopyStatus};
pub use disk_stats::DiskStats;
pub use fatal::exit_on_panic;
use nix::sched::{CpuSet, sched_setaffinity};
use nix::unistd::Pid;
use oncue::{Client, Service};
use oncue_store::{Checkpoint, Vouching};
use parking_lot::Mutex;
pub use scrub_stats::ScrubStats;

use self::disk::Disk;
use self::driver::Driven;
use self::engine::Engine;
use self::holding::{Holding, all_shards};
use self::holdings::{Keeper, holdings, load_all};
use self::housekeeper::Housekeeper;
use self::huge_pages::HugePages;
use self::inventory::Inventory;
use self::links::Links;
use self::map_saver::{MapSaver, Unsaved};
use self::outlets::Queues;
use self::reclaimer::Reclaimer;
use self::scrubber::Scrubber;
use self::shared::Shared;
use self::slot::Slot;
use self::workers::{Retired, Worker};
use crate::wire::{Methods, STORE_SERVICE};
use crate::{Error, ReplicaStatus, ShardMap};

const HANDOVER_POLL: Duration = Duration::from_millis(100);

/// The replicas that a map gives to one server. Its threads stop when it is dropped.
///
/// If its disk fails a flush, or one of its threads panics, **it ends the process** with status 1.
///
/// [The crate's example](crate) starts one.
pub struct Server {
    shared: Arc<Shared>,
    config: ServerConfig,
    client: Client,
    disk: Arc<Disk>,
    had_kept_map: bool,
    keeper: Arc<Mutex<Keeper>>,
    inventory: Arc<Inventory>,
    threads: Vec<JoinHandle<()>>,
}

impl Server {
    /// Loads the data folder and starts the server's threads. `client` is that of the host that
    /// will run [`Server::services`].
    pub fn start(config: ServerConfig, client: Client) -> Result<Self, Error> {
        let (plain_client, client) = (client.clone(), client.with_top_rank());
        config.map.check()?;
        config.map.check_format()?;
        let own_server = config.map.servers[config.map.server_index(&config.name)?].id();
        let engines = config.engines_for(links::messenger_of(&client)?.lanes())?;
        let shared = Shared::new(&config, engines);
        let held = holdings(&config.map, all_shards(&config.map), &shared);
        shared.slots.keep_slots(held.iter().map(|holding| holding.slot));
        check_routes(&config.map, &held, &client)?;
        let disk = Arc::new(Disk::open(&config)?);
        let change = disk.plan(&config.name, &config.map, &held, None)?;
        disk.check_foundings(&config.map)?;
        let (records, epochs) = disk.load_records(&config.map)?;
        shared.records.store(Arc::new(records));
        *shared.vouching.lock() = Vouching::new(epochs);
        shared.has_lost_records.store(disk.has_lost_records(), Ordering::Release);
        shared.is_loss_noted.store(disk.has_lost_records(), Ordering::Release);
        let had_kept_map = disk.has_last_map_from_etcd();
        let first = Unsaved { map: shared.map.load_full(), is_confirmed: had_kept_map, change };
        let saver = Arc::new(MapSaver::start_with(Arc::clone(&disk), first)?);
        disk.keep_owner();
        disk.remove_drafts()?;
        load_all(&disk, &held, &shared)?;
        let huge_pages = HugePages::after_loading(config.allows_huge_pages);

        let housekeeper = Housekeeper::new(Arc::clone(&shared), Arc::clone(&disk));
        let scrubber = Scrubber {
            shared: Arc::clone(&shared),
            disk: Arc::clone(&disk),
            client: client.clone(),
        };
        let scrub_interval = config.scrub_interval;
        let keeper = Keeper::new((&shared, &disk, &saver), held);

        let mut server = Self {
            shared: Arc::clone(&shared),
            config,
            client: client.clone(),
            disk: Arc::clone(&disk),
            had_kept_map,
            keeper: Arc::new(keeper.into()),
            inventory: Arc::new(Inventory::new()),
            threads: Vec::new(),
        };
        let (watcher, keeper) = (Arc::clone(&shared), Arc::clone(&server.keeper));
        server.start_inventory(Arc::clone(&disk))?;
        let (retired, retired_queue) = mpsc::sync_channel(workers::RETIRED_MAX);
        server.start_engines(own_server, Arc::clone(&disk), (retired.clone(), retired_queue))?;
        server.start_copies(plain_client, retired, huge_pages)?;
        server.start_recorder(Arc::clone(&disk))?;
        server.start_roll_call(disk)?;
        server.spawn("store-space", move || housekeeper.run())?;
        server.spawn("store-keeper", move || holdings::keep(&watcher, &keeper))?;
        server.spawn("store-map", move || saver.run(&shared))?;
        server.spawn("store-scrub", move || scrubber.run(scrub_interval))?;
        Ok(server)
    }

    /// Starts the engines, the links, and the threads that work for them.
    fn start_engines(
        &mut self,
        own_server: u32,
        disk: Arc<Disk>,
        (retired, retired_queue): (SyncSender<Retired>, Receiver<Retired>),
    ) -> Result<(), Error> {
        let (shared, wait_max) = (Arc::clone(&self.shared), self.client.core_wait_max());
        let (saves, save_queue) = mpsc::channel();
        let (snapshots, snapshot_queue) = mpsc::channel();
        let queues = Queues { saves, snapshots: snapshots.clone(), retired };
        let links = Links::new(own_server, &self.client, &shared)?;
        // All are made before any runs, so that each knows what memory the others take.
        let engines = Vec::from_iter((0..shared.inboxes.len()).map(|number| {
            Engine::new((Arc::clone(&shared), number), queues.clone(), &self.config, wait_max)
        }));
        self.drive("store-links", shared.links_machine(), Box::new(links))?;
        for (number, engine) in engines.into_iter().enumerate() {
            self.drive("store-engine", number, Box::new(engine))?;
        }
        let host = links::messenger_of(&self.client)?;
        let worker = Worker { shared: Arc::clone(&shared), disk };
        let [flusher, snapshotter, tidier] = [(); 3].map(|()| worker.clone());
        self.spawn("store-timers", move || {
            workers::go_first();
            shared.driver.keep_time(|| shared.is_stopping());
        })?;
        self.spawn("store-log", move || flusher.flush_log(&save_queue, &snapshots, &host))?;
        self.spawn("store-snapshots", move || snapshotter.write_snapshots(&snapshot_queue))?;
        self.spawn("store-tidy", move || tidier.tidy(&retired_queue))
    }

    fn drive(&mut self, name: &str, number: usize, machine: Box<dyn Driven>) -> Result<(), Error> {
        let shared = Arc::clone(&self.shared);
        self.spawn(name, move || shared.driver.run(number, machine, || shared.is_stopping()))
    }

    fn start_copies(
        &mut self,
        client: Client,
        retired: SyncSender<Retired>,
        pages: HugePages,
    ) -> Result<(), Error> {
        let shared = Arc::clone(&self.shared);
        copies::follow_map(&shared);
        let reclaimer = Reclaimer::new(Arc::clone(&shared), retired);
        self.spawn("store-copies", move || copies::thread::run(&shared, &client, reclaimer, pages))
    }

    fn start_roll_call(&mut self, disk: Arc<Disk>) -> Result<(), Error> {
        let (shared, client) = (Arc::clone(&self.shared), self.client.clone());
        let wait = self.config.steward_wait;
        self.spawn("store-roll-call", move || roll_call::caller::run(&shared, &disk, &client, wait))
    }

    fn start_recorder(&mut self, disk: Arc<Disk>) -> Result<(), Error> {
        let (shared, client) = (Arc::clone(&self.shared), self.client.clone());
        self.spawn("store-recorder", move || recorder::make_rounds(&shared, &client))?;
        let (shared, client) = (Arc::clone(&self.shared), self.client.clone());
        self.spawn("store-lookout", move || lookout::keep_asking(&shared, &client))?;
        let shared = Arc::clone(&self.shared);
        self.spawn("store-records", move || recorder::keep_saving(&shared, &disk))
    }

    fn start_inventory(&mut self, disk: Arc<Disk>) -> Result<(), Error> {
        let (shared, inventory) = (Arc::clone(&self.shared), Arc::clone(&self.inventory));
        self.spawn("store-inventory", move || inventory.run(&shared, &disk))
    }

    fn spawn(&mut self, name: &str, work: impl FnOnce() + Send + 'static) -> Result<(), Error> {
        let cpus = self.config.background_cpus.clone();
        let what = format!("the thread {name}");
        let (placed, placement) = mpsc::channel();
        let thread = thread::Builder::new().name(name.into()).spawn(move || {
            let _ = placed.send(keep_to(&cpus));
            exit_on_panic(&what, work);
        });
        let unstarted = |error| {
            Error::Invalid(format!("cannot start a thread ({error}); raise the limit on them"))
        };
        self.threads.push(thread.map_err(unstarted)?);
        placement.recv().expect("the thread reports first").map_err(|error| {
            let cpus = &self.config.background_cpus;
            Error::Invalid(format!("cannot run on CPUs {cpus:?} ({error}); change background_cpus"))
        })
    }

    /// Takes a later map: takes up the replicas that are moving here, and sets aside those that
    /// have moved away. Only then does it wait for the disk. Otherwise the
    /// [kept map](Self::kept_map) follows within about a second. A new address of its own needs a
    /// restart, and so does a new cache unless it is [served by](crate::CacheEntry::served_by) an
    /// earlier one. After an error it goes on as it was, and may be called again.
    ///
    /// If the map lives in etcd, `map` must be one that etcd has confirmed in this life of the
    /// process, as those of `oncue_fleet::MapSource::follow` are. Until the first, the server takes
    /// part in no recovery election.
    pub fn follow(&self, map: &ShardMap) -> Result<(), Error> {
        map.check_keeps_foundings(&self.shared.map.load())?;
        exit_on_panic("following the map", || self.keeper.lock().follow(map))
    }

    /// Where a server keeps the last map that it used.
    pub fn kept_map(data_dir: &Path) -> PathBuf {
        data_dir.join(disk::MAP_FILE)
    }

    /// A service for each cache that has its own, and one for replication. Add them all to the
    /// host.
    pub fn services(&self) -> Vec<Service> {
        let caches = self.config.map.services();
        let hook = &self.config.read_hook;
        let prefetch = prefetch::for_gets(&self.shared);
        let cache = |name| {
            let service = services::cache_service(&self.shared, name, hook.clone());
            (name, service.prefetching(Methods::of(name).get, prefetch.clone()))
        };
        let store = (
            STORE_SERVICE,
            services::store_service(
                (&self.shared, &self.inventory),
                self.client.clone(),
                &self.config,
            ),
        );
        let guarantee = |(name, service): (&str, Service)| {
            service.guaranteed_cores(self.config.guaranteed_cores.get(name).copied().unwrap_or(0.0))
        };
        caches.map(cache).chain([store]).map(guarantee).collect()
    }

    /// Whether it has its replicas, and every one has caught up, answers reads and can save.
    ///
    /// After a start it also waits for its read copies to be filled, or a rolling restart would
    /// leave all reads to the voters. It never waits for one that has no memory or no voter.
    pub fn is_ready(&self) -> bool {
        // A cache that is added can be founded only once all its servers have restarted.
        let is_founded = |slot: &Slot| slot.latest().epoch.number > 0;
        let map = self.shared.map.load();
        let caches = self.shared.caches().into_iter().filter_map(|(_, name)| map.cache(name).ok());
        let is_cluster_new = caches.flat_map(|cache| &cache.epochs).all(|epoch| epoch.number == 0);
        let awaited = self.shared.held_slots().filter(|slot| is_cluster_new || is_founded(slot));
        let mut members = awaited.filter(|slot| status::is_member(slot));
        !self.may_lack_replicas()
            && !self.needs_restart()
            && !self.shared.copies.is_warming()
            && self.has_disk_room()
            && !self.cannot_save_records()
            && self.stalled_shards().next().is_none()
            && members.all(|slot| status::is_ready(&self.shared, &slot))
    }

    /// A sentence that names a server which shares a shard with this one and is too far away.
    pub fn too_far(&self) -> Option<String> {
        status::explain_distance(&self.shared, |_| true)
    }

    /// The cache and the number of each shard here whose writes have waited two seconds without
    /// one being committed.
    pub fn stalled_shards(&self) -> impl Iterator<Item = (&str, usize)> {
        let members = self.shared.held_slots().filter(|slot| status::is_member(slot));
        members.filter(|slot| slot.commits.is_stalled()).map(|slot| (slot.cache, slot.shard))
    }

    /// Whether the map that it [follows](Self::follow) counts on it for a cache that the one it
    /// started with lacked, as an old copy does. Start it again, with the later map.
    pub fn needs_restart(&self) -> bool {
        self.shared.needs_restart.load(Ordering::Acquire)
    }

    /// Whether its disk has room for writes other than deletes.
    pub fn has_disk_room(&self) -> bool {
        self.shared.disk_verdict.load().has_room
    }

    /// Whether it is a recorder whose disk has long taken no records, so that it gives no warrant.
    pub fn cannot_save_records(&self) -> bool {
        self.shared.vouching.lock().cannot_save(crate::now())
    }

    /// Whether it waits for etcd, and has reason to think that its copy of the map is old.
    pub fn may_lack_replicas(&self) -> bool {
        self.shared.is_map_in_doubt.load(Ordering::Acquire)
            && (!self.had_kept_map || self.shared.held_slots().any(|it| status::is_ruled_out(&it)))
    }

    /// Gives the lead of its shards to other servers for good, as a server should before it stops.
    /// It blocks for up to `limit`, and says whether they all took it.
    pub fn hand_over(&self, limit: Duration) -> bool {
        self.shared.is_handing_over.store(true, Ordering::Relaxed);
        let give_up_at = oncue::now() + limit;
        loop {
            // First, since a handover to this server may be under way.
            thread::sleep(HANDOVER_POLL);
            let is_done = self.status().iter().all(|replica| !replica.leads);
            if is_done || oncue::now() >= give_up_at {
                return is_done;
            }
        }
    }

    /// Waits until each copy that it has just set aside is checked, and mended from memory if it
    /// had rotted. It blocks for up to `limit`, and says whether they all were.
    pub fn finish_copies(&self, limit: Duration) -> bool {
        let is_done = || Arc::strong_count(&self.shared.copies_to_mend) == 1;
        let give_up_at = oncue::now() + limit;
        while !is_done() && oncue::now() < give_up_at {
            thread::sleep(HANDOVER_POLL);
        }
        is_done()
    }

    /// Each of its bounds by name, with how much that has turned away. `docs/store.md` lists them.
    pub fn turned_away(&self) -> impl Iterator<Item = (&'static str, u64)> {
        self.shared.turned_away.counts()
    }

    /// For the writes that its engines took: the time from their last byte reaching the kernel.
    pub fn engine_waits(&self) -> oncue::Times {
        let each = Vec::from_iter(self.shared.engine_waits.iter().map(|waits| *waits.lock()));
        oncue::Times {
            counts: std::array::from_fn(|bucket| each.iter().map(|it| it.counts[bucket]).sum()),
            sum_ns: each.iter().map(|it| it.sum_ns).fold(0, u64::wrapping_add),
        }
    }

    /// The cache and the number of each of its shards whose last flush left values in doubt.
    pub fn shards_in_doubt(&self) -> Vec<(&'static str, usize)> {
        let slots = self.shared.held_slots();
        let slots = slots
            .filter(|it| it.view.load().as_ref().is_some_and(|it| it.has_had_doubtful_values()));
        slots.map(|slot| (slot.cache, slot.shard)).collect()
    }

    /// How much room its disk has, and how fast that flushes.
    pub fn disk_stats(&self) -> DiskStats {
        DiskStats {
            free_bytes: self.disk.free_bytes(),
            size_bytes: self.disk.size_bytes(),
            reserve_bytes: self.config.disk_reserve_bytes,
            has_room: self.shared.disk_verdict.load().has_room && !self.shared.is_log_blocked(),
            flush_times: *self.disk.flush_times.lock(),
        }
    }

    /// What the scrubbing of its disk has read, found and mended.
    pub fn scrub_stats(&self) -> ScrubStats {
        *self.shared.scrub.lock()
    }

    /// How its read copies are doing, and what it has done for those of others.
    pub fn copy_stats(&self) -> CopyStats {
        self.shared.copies.stats()
    }

    /// How each replica on it is doing.
    pub fn status(&self) -> Vec<ReplicaStatus> {
        status::describe_all(&self.shared)
    }

    /// If a replica needs word that it has not been overruled, calls `read` for the map as etcd has
    /// it now. Call this a few times a second, as `oncue_fleet::MapSource::keep_warranting` does.
    /// Otherwise only its third replica or a recorder can give that word, as is always so in a
    /// cluster with a [quorum of recorders](ShardMap::has_recorder_quorum).
    pub fn renew_warrants(&self, read: impl FnOnce() -> Option<Arc<ShardMap>>) {
        // If an engine is busy, its replicas still want one at the next call.
        let _ = lookout::ask_home(&self.shared, read);
    }

    /// By shard id, the last entry of each durable shard that it leads without one of the replicas,
    /// which is silent or does not save. It blocks for 200 ms to see that.
    pub fn unwitnessed_entries(&self) -> Vec<(u64, Checkpoint)> {
        unwitnessed::entries(&self.shared)
    }

    /// By shard id, the highest version that each of its durable replicas has given a value.
    pub fn last_versions(&self) -> Vec<(u64, u64)> {
        self.shared.held_slots().filter_map(|slot| Some((slot.id, slot.last_version()?))).collect()
    }

    /// Whether it has replicas, and each answers reads. Otherwise it may lack
    /// [entries](Server::unwitnessed_entries) that it has once had.
    pub fn serves_every_shard(&self) -> bool {
        self.shared.held_slots().map(|slot| slot.is_readable()).min() == Some(true)
    }

    /// Takes what [`Server::unwitnessed_entries`] has said on any server. A replica whose log ends
    /// before its entry leads no more until it has that. Call this before the first
    /// [`Server::follow`], and again if it fails.
    pub fn hear_of_entries(&self, entries: &[(u64, Checkpoint)]) -> Result<(), Error> {
        unwitnessed::hear_of(&self.shared, &self.disk, entries)
    }

    /// The same for a server that runs, and may have been restored from an image of its memory. A
    /// log that has another entry in that place stops too.
    pub fn hold_against(&self, entries: &[(u64, Checkpoint)]) -> Result<(), Error> {
        unwitnessed::hold_against(&self.shared, entries)
    }
}

impl Drop for Server {
    fn drop(&mut self) {
        self.shared.stopping.store(true, Ordering::SeqCst);
        for thread in self.threads.drain(..) {
            thread.thread().unpark();
            // A thread that panics ends the process, so this cannot fail.
            let _ = thread.join();
        }
        self.shared.inboxes.iter().for_each(inbox::Inbox::close);
    }
}

/// Fails if the host cannot call a server that it shares a shard with.
fn check_routes(map: &ShardMap, held: &[Holding], client: &Client) -> Result<(), Error> {
    for peer in &map.servers {
        if held.iter().any(|holding| holding.involves(peer.id())) {
            client.shard(&[peer.address])?;
        }
    }
    Ok(())
}

/// Confines the calling thread to `cpus`, if any are given.
fn keep_to(cpus: &[usize]) -> nix::Result<()> {
    let mut set = CpuSet::new();
    cpus.iter().try_for_each(|&cpu| set.set(cpu))?;
    if cpus.is_empty() { Ok(()) } else { sched_setaffinity(Pid::from_raw(0), &set) }
}
