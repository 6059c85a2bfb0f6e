//! What a server's threads and the host's cores share. A core never waits for any of it.

use std::collections::BTreeMap;
use std::iter::repeat_n;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicU64, AtomicUsize, Ordering};

use arc_swap::ArcSwap;
use crossbeam_utils::CachePadded;
use oncue::{Failure, Times};
use oncue_store::link::{Arrival, Parcel, Rebuffs};
use oncue_store::{REPLICAS_MAX, Receipts, Vouching};
use parking_lot::Mutex;

use super::config::ServerConfig;
use super::copies::Copies;
use super::disk::Verdict;
use super::driver::Driver;
use super::holding::Holding;
use super::inbox::{Heard, Inbox, Input, LinksInbox, Order};
use super::inquiry::{Inquiry, Refusals};
use super::records::Records;
use super::reservation::Reservation;
use super::roll_call::{Clearance, RollCall};
use super::scans::Scans;
use super::scrub_stats::ScrubStats;
use super::slot::{Directory, Slot, directory};
use super::slots::Slots;
use super::turned_away::{Bound, TurnedAway};
use crate::ShardMap;

pub(super) struct Shared {
    pub(super) cluster: String,
    pub(super) name: String,
    pub(super) memory_limit_bytes: u64,
    pub(super) copy_memory_limit_bytes: u64,
    /// It has a clone for each copy in `set-aside/` that may still need what is only in memory.
    pub(super) copies_to_mend: Arc<()>,
    pub(super) slots: Slots,
    pub(super) copies: Copies,
    pub(super) directory: ArcSwap<Directory>,
    /// The last map that the server has followed.
    pub(super) map: Arc<ArcSwap<ShardMap>>,
    /// Of other servers' shards, as of the recorder's last round.
    pub(super) records: ArcSwap<Records>,
    /// Some were lost, so the lack of a record says nothing of its shard.
    pub(super) has_lost_records: AtomicBool,
    /// The data folder still says so.
    pub(super) is_loss_noted: AtomicBool,
    pub(super) vouching: Mutex<Vouching>,
    /// As of the recorder's last round.
    pub(super) map_has_handed_epochs: AtomicBool,
    /// Of the reports that this process has made to recorders.
    pub(super) receipts: Mutex<Receipts>,
    pub(super) inquiry: Mutex<Inquiry>,
    /// By shard id, what the recorders said when they last gave it no warrant.
    pub(super) refusals: Mutex<BTreeMap<u64, Refusals>>,
    /// Nobody waits for this lock, since a later call or turn will do.
    pub(super) rebuffs: Mutex<Rebuffs>,
    pub(super) stopping: AtomicBool,
    pub(super) is_handing_over: AtomicBool,
    pub(super) reservation: Mutex<Reservation>,
    /// The map lives in etcd, and the engine has had only a copy of it since the start.
    pub(super) is_map_in_doubt: AtomicBool,
    /// The map gives it replicas for which it has no slots.
    pub(super) needs_restart: AtomicBool,
    pub(super) scans: Scans,
    pub(super) roll_call: RollCall,
    pub(super) disk_verdict: ArcSwap<Verdict>,
    pub(super) distances: super::distances::Distances,
    pub(super) flush_times: super::flush_times::FlushTimes,
    /// From when the log counts as blocked, unless the write that is under way ends first.
    pub(super) log_blocked_from_ns: AtomicU64,
    /// Its machines are the engines, by their numbers, and then the links.
    pub(super) driver: Driver,
    pub(super) scrub: Mutex<ScrubStats>,
    pub(super) turned_away: TurnedAway,
    /// Each engine's own count, as it last found this lock free.
    pub(super) engine_waits: Box<[CachePadded<Mutex<Times>>]>,
    /// By engine.
    pub(super) inboxes: Box<[Inbox]>,
    pub(super) links: LinksInbox,
    /// By rank, how many replicas have been given an engine.
    placed: [AtomicUsize; REPLICAS_MAX],
}

impl Shared {
    pub(super) fn new(config: &ServerConfig, engines: usize) -> Arc<Self> {
        let ServerConfig { map, name, .. } = config;
        let latest_map = Arc::new(ArcSwap::from_pointee(map.clone()));
        Arc::new(Self {
            cluster: map.cluster.clone(),
            name: name.into(),
            memory_limit_bytes: config.memory_limit_bytes,
            copy_memory_limit_bytes: config.copy_memory_limit_bytes,
            copies_to_mend: Arc::default(),
            slots: Slots::new(Arc::clone(&latest_map), name),
            copies: Copies::new(map),
            directory: ArcSwap::from_pointee(directory(map)),
            map: latest_map,
            records: ArcSwap::default(),
            has_lost_records: AtomicBool::new(false),
            is_loss_noted: AtomicBool::new(false),
            receipts: Receipts::new(crate::unique::unique()).into(),
            vouching: Mutex::default(),
            map_has_handed_epochs: AtomicBool::new(false),
            inquiry: Mutex::default(),
            refusals: Mutex::default(),
            rebuffs: Mutex::default(),
            stopping: AtomicBool::new(false),
            is_handing_over: AtomicBool::new(false),
            reservation: Mutex::default(),
            is_map_in_doubt: AtomicBool::new(map.etcd.is_some()),
            needs_restart: AtomicBool::new(false),
            scans: Scans::default(),
            roll_call: RollCall::default(),
            disk_verdict: ArcSwap::from_pointee(Verdict::AMPLE),
            distances: Default::default(),
            flush_times: Default::default(),
            log_blocked_from_ns: AtomicU64::new(u64::MAX),
            driver: Driver::new(engines + 1),
            scrub: Mutex::default(),
            turned_away: TurnedAway::default(),
            engine_waits: (0..engines).map(|_| CachePadded::default()).collect(),
            inboxes: (0..engines).map(|_| Inbox::one_of(engines)).collect(),
            links: LinksInbox::default(),
            placed: Default::default(),
        })
    }

    pub(super) fn is_stopping(&self) -> bool {
        self.stopping.load(Ordering::Relaxed)
    }

    /// Whether the disk has refused the write that is under way, or hangs on it.
    pub(super) fn is_log_blocked(&self) -> bool {
        oncue::now().as_nanos() >= self.log_blocked_from_ns.load(Ordering::Relaxed)
    }

    /// See [`Slots::find`].
    pub(super) fn find(&self, shard_id: u64) -> Option<usize> {
        self.slots.find(shard_id)
    }

    /// See [`Slots::caches`].
    pub(super) fn caches(&self) -> Vec<(usize, &'static str)> {
        self.slots.caches()
    }

    /// See [`Slots::slot`].
    pub(super) fn slot(&self, index: usize) -> Arc<Slot> {
        self.slots.slot(index)
    }

    /// See [`Slots::with_slot`].
    #[inline]
    pub(super) fn with_slot<T>(&self, index: usize, work: impl FnOnce(&Slot) -> T) -> Option<T> {
        self.slots.with_slot(index, work)
    }

    /// See [`Slots::held_slots`].
    pub(super) fn held_slots(&self) -> impl Iterator<Item = Arc<Slot>> + use<> {
        self.slots.held_slots()
    }

    /// The driver's number for the links.
    pub(super) fn links_machine(&self) -> usize {
        self.inboxes.len()
    }

    /// Gives the links a turn, maybe on this thread.
    pub(super) fn wake_links(&self) {
        self.driver.notify(self.links_machine());
        self.driver.visit();
    }

    /// Any engine can say that a shard is not here, so the first stands in for those that are not.
    pub(super) fn engine_of(&self, slot: usize) -> usize {
        self.with_slot(slot, |slot| slot.engine.get().copied()).flatten().unwrap_or(0)
    }

    /// Deals out the replicas of each rank in turn, since a leader has more work than a follower.
    fn place(&self, &Holding { slot, rank, .. }: &Holding) -> usize {
        let next =
            || (rank + self.placed[rank].fetch_add(1, Ordering::Relaxed)) % self.inboxes.len();
        *self.slot(slot).engine.get_or_init(next)
    }

    /// Hands an input to the engine of its shard, or refuses it for good.
    pub(super) fn submit(&self, input: Input) -> Result<(), Failure> {
        let engine = self.engine_of(input.slot().expect("it is about one shard"));
        self.admit(self.inboxes[engine].inputs.has_room())?;
        self.pass(engine, input);
        self.driver.visit();
        Ok(())
    }

    /// The same for every engine.
    pub(super) fn submit_clearance(&self, clearance: &Clearance) -> Result<(), Failure> {
        self.admit(self.has_room())?;
        self.pass_to_all(|| Input::Clear(clearance.clone()));
        self.driver.visit();
        Ok(())
    }

    /// The same for the links, but a [`Driver::visit`] must follow. Any engine may be its end.
    pub(super) fn hear(&self, heard: Heard) -> Result<(), Failure> {
        self.admit(self.links.heard.has_room() && self.has_room())?;
        self.links.heard.push(heard);
        self.driver.notify(self.links_machine());
        Ok(())
    }

    fn has_room(&self) -> bool {
        self.inboxes.iter().all(|inbox| inbox.inputs.has_room())
    }

    fn admit(&self, has_room: bool) -> Result<(), Failure> {
        let is_admitted = has_room && !self.is_stopping();
        self.turned_away.add(Bound::Inbox, (!is_admitted).into());
        is_admitted.then_some(()).ok_or(Failure::Busy)
    }

    /// Leaves an input that has been admitted.
    pub(super) fn pass(&self, engine: usize, input: Input) {
        self.inboxes[engine].inputs.push(input);
        self.driver.notify(engine);
    }

    /// Leaves a chunk of a snapshot, or a request for more. Without room, a chunk is sent again.
    pub(super) fn pass_chunk(&self, label: Arrival, envelope: &[u8]) {
        let (engine, mut parcel) = (self.engine_of(label.slot), Parcel::<Arrival>::default());
        if !self.inboxes[engine].chunks.has_room() {
            return self.turned_away.add(Bound::Link, 1);
        }
        parcel.push(label, envelope);
        self.inboxes[engine].chunks.push(parcel);
        self.driver.wake_thread(engine);
    }

    pub(super) fn pass_to_all(&self, input: impl Fn() -> Input) {
        (0..self.inboxes.len()).for_each(|engine| self.pass(engine, input()));
    }

    pub(super) fn order(&self, order: Order) {
        self.order_all([order]);
    }

    /// Hands each order to the engines that it concerns.
    pub(super) fn order_all(&self, orders: impl IntoIterator<Item = Order>) {
        orders.into_iter().for_each(|order| self.leave_order(order));
        self.driver.visit();
    }

    /// Ends [`Shared::is_map_in_doubt`] once every engine has carried out the orders so far.
    pub(super) fn end_doubt(&self) {
        self.order(Order::EndDoubt(Arc::default()));
    }

    /// A [visit](Driver::visit) must follow.
    pub(super) fn leave_order(&self, order: Order) {
        let leave = |(engine, order): (usize, Order)| {
            self.inboxes[engine].order(order);
            self.driver.notify(engine);
        };
        let engines = self.inboxes.len();
        match order {
            Order::Join(ref holding, _) => leave((self.place(holding), order)),
            Order::Leave { slot, .. }
            | Order::SaveSnapshot { slot }
            | Order::SaveEntriesAgain { slot }
            | Order::Saved { slot, .. }
            | Order::SnapshotSaved { slot, .. } => leave((self.engine_of(slot), order)),
            #[cfg(test)]
            Order::Panic(slot) => leave((self.engine_of(slot), order)),
            Order::Heed(holdings) => {
                self.links.holdings.push(Arc::clone(&holdings));
                self.driver.notify(self.links_machine());
                repeat_n(holdings, engines).map(Order::Heed).enumerate().for_each(leave);
            }
            Order::EndDoubt(count) => {
                // No copy may be left here, or none of the engines' would be the last.
                vec![count; engines].into_iter().map(Order::EndDoubt).enumerate().for_each(leave);
            }
        }
    }
}
