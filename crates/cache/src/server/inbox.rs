//! What waits for the engines and for the links. Nobody waits to put anything in.

use std::sync::Arc;
use std::sync::atomic::Ordering::{Relaxed, SeqCst};
use std::sync::atomic::{AtomicBool, AtomicUsize, fence};
use std::sync::mpsc::Sender;
use std::task::Poll;

use crossbeam_queue::SegQueue;
use futures_channel::oneshot;
use oncue::Buffer;
use oncue_store::link::{Arrival, Departure, Parcel};
use oncue_store::wire::Addressed;
use oncue_store::{Checkpoint, Estate, Latest, NewEpoch, Replica, ReplicaChanged, Time};

use super::answers::Waiter;
use super::holding::Holding;
use super::roll_call::Clearance;
use super::usage::SharedUsage;

const ITEMS_MAX: usize = 8192;
/// For the inputs of all the engines together, and as much for each other queue.
const BYTES_MAX: usize = 64 << 20;

/// What the host's cores hand to an engine. A slot is the index of a shard.
pub(super) enum Input {
    Envelopes(Parcel<Arrival>),
    /// This server has just been found silent.
    Silence(u32),
    Stage {
        slot: usize,
        payload: Buffer,
    },
    Write {
        slot: usize,
        header: Addressed,
        payload: Buffer,
        arrived_at: Time,
        deadline: Time,
        may_flush: bool,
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
    /// An outsider that was asked at this time has told all that it knew.
    Warrant {
        slot: usize,
        asked_at: Time,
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
    /// The slot that it is about, if it is about one.
    pub(super) fn slot(&self) -> Option<usize> {
        match *self {
            Self::Envelopes(_) | Self::Silence(_) | Self::Clear(_) => None,
            Self::Stage { slot, .. }
            | Self::Write { slot, .. }
            | Self::Barrier { slot, .. }
            | Self::Latest { slot, .. }
            | Self::Recorded { slot, .. }
            | Self::Warrant { slot, .. }
            | Self::Doubt { slot, .. }
            | Self::NewEpoch { slot, .. } => Some(slot),
        }
    }
}

/// Is sent a leaving replica's estate, with its shard's id. It is dropped once nothing more of the
/// replica is on its way to the disk.
pub(super) type Farewell = Sender<(u64, Box<Estate>)>;

/// What the server's other threads tell an engine. None is ever refused, and each sender bounds
/// its own.
pub(super) enum Order {
    Join(Box<Holding>, Box<Replica>),
    Leave {
        slot: usize,
        done: Farewell,
    },
    /// The snapshot or the log on disk is damaged, or takes too much room.
    SaveSnapshot {
        slot: usize,
    },
    /// The log on disk is damaged.
    SaveEntriesAgain {
        slot: usize,
    },
    /// The save of this number is flushed.
    Saved {
        slot: usize,
        number: u64,
    },
    SnapshotSaved {
        slot: usize,
        is_saved: bool,
    },
    /// What the map says of each replica that stays.
    Heed(Arc<[Holding]>),
    #[cfg(test)]
    Panic(usize),
    /// The orders so far are all those of a map that came from where it lives. That holds for the
    /// server once the last engine has let go of this.
    EndDoubt(Arc<()>),
}

/// What the cores have heard of other servers.
pub(super) enum Heard {
    Frame {
        payload: Buffer,
        arrived_at: Time,
    },
    /// The response to a frame's call.
    Rebuffs(Buffer),
    /// This server has just been found silent.
    Silence(u32),
}

/// One engine's.
pub(super) struct Inbox {
    pub(super) inputs: Bounded<Input>,
    /// Of snapshots, or requests for them, one to a parcel. Each is slow, so all else passes them.
    pub(super) chunks: Bounded<Parcel<Arrival>>,
    pub(super) orders: SegQueue<Order>,
    /// What its replicas take, for the other engines to read.
    pub(super) usage: SharedUsage,
    is_closed: AtomicBool,
}

impl Inbox {
    pub(super) fn one_of(engines: usize) -> Self {
        let (orders, usage, is_closed) = Default::default();
        let (inputs, chunks) = (Bounded::new(BYTES_MAX / engines), Bounded::new(BYTES_MAX));
        Self { inputs, chunks, orders, usage, is_closed }
    }

    pub(super) fn order(&self, order: Order) {
        self.orders.push(order);
        // With the fence in `close`: either that finds this order, or this finds it closed.
        fence(SeqCst);
        if self.is_closed.load(Relaxed) {
            self.close();
        }
    }

    /// Drops all that waits, and any later order, since its engine is gone. That ends the waits.
    pub(super) fn close(&self) {
        self.is_closed.store(true, Relaxed);
        fence(SeqCst);
        while self.inputs.pop().is_some() || self.orders.pop().is_some() {}
    }
}

/// The links'.
pub(super) struct LinksInbox {
    pub(super) heard: Bounded<Heard>,
    pub(super) outgoing: Bounded<Parcel<Departure>>,
    /// The replicas that stay after each new map. Links that none of them needs are dropped.
    pub(super) holdings: SegQueue<Arc<[Holding]>>,
}

impl Default for LinksInbox {
    fn default() -> Self {
        let (heard, outgoing) = (Bounded::new(BYTES_MAX), Bounded::new(BYTES_MAX));
        Self { heard, outgoing, holdings: SegQueue::new() }
    }
}

/// What counts toward the bytes of a [`Bounded`].
pub(super) trait Weighed {
    fn weight_bytes(&self) -> usize;
}

impl Weighed for Input {
    fn weight_bytes(&self) -> usize {
        match self {
            Self::Envelopes(parcel) => parcel.bytes(),
            Self::Stage { payload, .. } | Self::Write { payload, .. } => payload.len(),
            _ => 0,
        }
    }
}

impl Weighed for Heard {
    fn weight_bytes(&self) -> usize {
        if let Self::Frame { payload, .. } | Self::Rebuffs(payload) = self {
            payload.len()
        } else {
            0
        }
    }
}

impl<Label: Copy> Weighed for Parcel<Label> {
    fn weight_bytes(&self) -> usize {
        self.bytes()
    }
}

/// A queue whose senders ask [`Bounded::has_room`] first. Each may pass the bounds by one item.
pub(super) struct Bounded<T> {
    items: SegQueue<T>,
    bytes: AtomicUsize,
    bytes_max: usize,
}

impl<T: Weighed> Bounded<T> {
    fn new(bytes_max: usize) -> Self {
        Self { items: SegQueue::new(), bytes: AtomicUsize::new(0), bytes_max }
    }

    pub(super) fn has_room(&self) -> bool {
        self.bytes() < self.bytes_max && self.len() < ITEMS_MAX
    }

    pub(super) fn push(&self, item: T) {
        self.bytes.fetch_add(item.weight_bytes(), Relaxed);
        self.items.push(item);
    }

    pub(super) fn pop(&self) -> Option<T> {
        self.items.pop().inspect(|item| _ = self.bytes.fetch_sub(item.weight_bytes(), Relaxed))
    }

    pub(super) fn len(&self) -> usize {
        self.items.len()
    }

    pub(super) fn bytes(&self) -> usize {
        self.bytes.load(Relaxed)
    }
}
