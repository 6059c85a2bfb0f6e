//! What a server's threads and the host's cores share. A core never waits for any of it.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicU64, AtomicUsize, Ordering};
use std::task::Poll;

use arc_swap::ArcSwap;
use crossbeam_queue::ArrayQueue;
use futures_channel::oneshot;
use oncue::{Buffer, Failure, Times};
use oncue_store::wire::Addressed;
use oncue_store::{Checkpoint, Latest, NewEpoch, Receipts, ReplicaChanged, Time};
use parking_lot::Mutex;

use super::ScrubStats;
use super::answers::Waiter;
use super::disk::Verdict;
use super::driver::Driver;
use super::engine::Engine;
use super::records::Records;
use super::reservation::Reservation;
use super::roll_call::{Clearance, RollCall};
use super::slot::{Directory, directory};
use super::slots::Slots;
use super::turned_away::{Bound, TurnedAway};
use crate::ShardMap;

const INBOX_INPUTS_MAX: usize = 8192;
const INBOX_BYTES_MAX: usize = 64 << 20;
/// A fuller inbox is left to the engine's own thread.
const VISITED_BYTES_MAX: usize = 32 << 10;

/// What the host's cores hand to the engine. A slot is an index for [`Shared::slot`].
pub(super) enum Input {
    Frame {
        payload: Buffer,
        arrived_at: Time,
    },
    /// This server has just been found silent.
    Silence(u32),
    Stage(Buffer),
    Write {
        slot: usize,
        header: Addressed,
        payload: Buffer,
        arrived_at: Time,
        deadline: Time,
        answer: Waiter,
    },
    Barrier {
        slot: usize,
        header: Addressed,
        arrived_at: Time,
        deadline: Time,
        answer: Waiter,
    },
    Latest {
        slot: usize,
        latest: Latest,
    },
    /// A steward has recorded an entry that the replica is not known to have.
    Recorded {
        slot: usize,
        recorded: Checkpoint,
        is_restored: bool,
    },
    /// A reader has seen an entry of this span that the replica lacks.
    Doubt {
        slot: usize,
        span: u32,
    },
    Clear(Clearance),
    NewEpoch {
        slot: usize,
        order: NewEpoch,
        is_chosen: bool,
        answer: oneshot::Sender<Poll<Result<(), ReplicaChanged>>>,
    },
}

impl Input {
    fn bytes(&self) -> usize {
        match self {
            Self::Frame { payload, .. } | Self::Stage(payload) | Self::Write { payload, .. } => {
                payload.len()
            }
            _ => 0,
        }
    }
}

pub(super) struct Shared {
    pub(super) cluster: String,
    pub(super) name: String,
    pub(super) slots: Slots,
    pub(super) directory: ArcSwap<Directory>,
    /// The last map that the server has followed.
    pub(super) map: ArcSwap<ShardMap>,
    /// Of other servers' shards, as of the recorder's last round.
    pub(super) records: ArcSwap<Records>,
    /// Of the reports that this process has made to recorders.
    pub(super) receipts: Mutex<Receipts>,
    pub(super) stopping: AtomicBool,
    pub(super) is_handing_over: AtomicBool,
    pub(super) reservation: Mutex<Reservation>,
    /// The map lives in etcd, and the engine has had only a copy of it since the start.
    pub(super) is_map_in_doubt: AtomicBool,
    /// The map gives it replicas for which it has no slots.
    pub(super) needs_restart: AtomicBool,
    pub(super) roll_call: RollCall,
    pub(super) disk_verdict: ArcSwap<Verdict>,
    /// From when the log counts as blocked, unless the write that is under way ends first.
    pub(super) log_blocked_from_ns: AtomicU64,
    pub(super) driver: Driver<Engine>,
    pub(super) scrub: Mutex<ScrubStats>,
    pub(super) turned_away: TurnedAway,
    /// The engine's own count, as it last found this lock free.
    pub(super) engine_waits: Mutex<Times>,
    inbox: ArrayQueue<Input>,
    inbox_bytes: AtomicUsize,
}

impl Shared {
    pub(super) fn new(map: &ShardMap, name: &str) -> Arc<Self> {
        Arc::new(Self {
            cluster: map.cluster.clone(),
            name: name.into(),
            slots: Slots::new(map),
            directory: ArcSwap::from_pointee(directory(map)),
            map: ArcSwap::from_pointee(map.clone()),
            records: ArcSwap::default(),
            receipts: Receipts::new(crate::unique::unique()).into(),
            stopping: AtomicBool::new(false),
            is_handing_over: AtomicBool::new(false),
            reservation: Mutex::default(),
            is_map_in_doubt: AtomicBool::new(map.etcd.is_some()),
            needs_restart: AtomicBool::new(false),
            roll_call: RollCall::default(),
            disk_verdict: ArcSwap::from_pointee(Verdict::AMPLE),
            log_blocked_from_ns: AtomicU64::new(u64::MAX),
            driver: Driver::new(),
            scrub: Mutex::default(),
            turned_away: TurnedAway::default(),
            engine_waits: Mutex::default(),
            inbox: ArrayQueue::new(INBOX_INPUTS_MAX),
            inbox_bytes: AtomicUsize::new(0),
        })
    }

    pub(super) fn is_stopping(&self) -> bool {
        self.stopping.load(Ordering::Relaxed)
    }

    /// Whether the disk has refused the write that is under way, or hangs on it.
    pub(super) fn is_log_blocked(&self) -> bool {
        oncue::now().as_nanos() >= self.log_blocked_from_ns.load(Ordering::Relaxed)
    }

    /// Gives the engine a turn, maybe on this thread.
    pub(super) fn wake_engine(&self) {
        if self.inbox_bytes.load(Ordering::Relaxed) <= VISITED_BYTES_MAX {
            self.driver.visit();
        } else {
            self.driver.wake_thread();
        }
    }

    /// Hands an input to the engine, or refuses it for good.
    pub(super) fn submit(&self, input: Input) -> Result<(), Failure> {
        self.leave(input).map(|()| self.wake_engine())
    }

    /// The same, but the engine has yet to be woken.
    pub(super) fn leave(&self, input: Input) -> Result<(), Failure> {
        let bytes = input.bytes();
        let fits = self.inbox_bytes.fetch_add(bytes, Ordering::Relaxed) + bytes <= INBOX_BYTES_MAX;
        if !fits || self.is_stopping() || self.inbox.push(input).is_err() {
            self.inbox_bytes.fetch_sub(bytes, Ordering::Relaxed);
            self.turned_away.add(Bound::Inbox, 1);
            return Err(Failure::Busy);
        }
        Ok(())
    }

    pub(super) fn inputs_waiting(&self) -> usize {
        self.inbox.len()
    }

    pub(super) fn take_input(&self) -> Option<Input> {
        let input = self.inbox.pop()?;
        self.inbox_bytes.fetch_sub(input.bytes(), Ordering::Relaxed);
        Some(input)
    }
}
