//! What a server's threads and the host's cores share. None of it is behind a lock.

use std::sync::atomic::{AtomicBool, AtomicU8, AtomicU64, AtomicUsize, Ordering};
use std::sync::{Arc, OnceLock};
use std::thread::Thread;

use arc_swap::ArcSwapOption;
use crossbeam_queue::ArrayQueue;
use futures_channel::oneshot;
use oncue::{Buffer, Failure};
use oncue_store::{Answer, Status, TrustError, View};

use crate::wire::NO_LEADER;
use crate::{ServerEntry, ShardMap};

const INBOX_INPUTS_MAX: usize = 8192;
const INBOX_BYTES_MAX: usize = 64 << 20;

/// What the host's cores hand to the engine. A slot is an index into [`Shared::slots`].
pub(super) enum Input {
    Frame(Buffer),
    Stage(Buffer),
    Write { slot: usize, payload: Buffer, answer: oneshot::Sender<Answer> },
    Barrier { slot: usize, answer: oneshot::Sender<Answer> },
    Trust { slot: usize, answer: oneshot::Sender<Result<(), TrustError>> },
}

impl Input {
    fn bytes(&self) -> usize {
        match self {
            Self::Frame(payload) | Self::Stage(payload) | Self::Write { payload, .. } => {
                payload.len()
            }
            Self::Barrier { .. } | Self::Trust { .. } => 0,
        }
    }
}

/// One of this server's replicas, as the engine last published it.
pub(super) struct Slot {
    pub(super) id: u64,
    pub(super) cache: String,
    pub(super) shard: usize,
    pub(super) rank: usize,
    /// By rank.
    pub(super) servers: Vec<ServerEntry>,
    pub(super) view: ArcSwapOption<View>,
    pub(super) readable_until_ns: AtomicU64,
    pub(super) leader: AtomicU8,
    /// `None` if the replica has stopped.
    pub(super) status: ArcSwapOption<Status>,
}

impl Slot {
    pub(super) fn is_readable(&self) -> bool {
        oncue::now().as_nanos() < self.readable_until_ns.load(Ordering::Acquire)
    }
}

pub(super) struct Shared {
    /// In the order of their ids.
    pub(super) slots: Vec<Slot>,
    pub(super) stopping: AtomicBool,
    pub(super) is_handing_over: AtomicBool,
    pub(super) disk_has_room: AtomicBool,
    pub(super) engine: OnceLock<Thread>,
    inbox: ArrayQueue<Input>,
    inbox_bytes: AtomicUsize,
}

impl Shared {
    pub(super) fn new(map: &ShardMap, server: usize) -> Arc<Self> {
        let mut slots = Vec::new();
        for cache in &map.caches {
            for (shard, servers) in cache.shards.iter().enumerate() {
                let Some(rank) = servers.iter().position(|&other| other == server) else {
                    continue;
                };
                slots.push(Slot {
                    id: map.shard_id(cache, shard),
                    cache: cache.name.clone(),
                    shard,
                    rank,
                    servers: servers.iter().map(|&server| map.servers[server].clone()).collect(),
                    view: ArcSwapOption::empty(),
                    readable_until_ns: AtomicU64::new(0),
                    leader: AtomicU8::new(NO_LEADER),
                    status: ArcSwapOption::empty(),
                });
            }
        }
        slots.sort_by_key(|slot| slot.id);
        Arc::new(Self {
            slots,
            stopping: AtomicBool::new(false),
            is_handing_over: AtomicBool::new(false),
            disk_has_room: AtomicBool::new(true),
            engine: OnceLock::new(),
            inbox: ArrayQueue::new(INBOX_INPUTS_MAX),
            inbox_bytes: AtomicUsize::new(0),
        })
    }

    pub(super) fn find(&self, shard_id: u64) -> Option<usize> {
        self.slots.binary_search_by_key(&shard_id, |slot| slot.id).ok()
    }

    pub(super) fn is_stopping(&self) -> bool {
        self.stopping.load(Ordering::Relaxed)
    }

    pub(super) fn wake_engine(&self) {
        self.engine.get().into_iter().for_each(Thread::unpark);
    }

    /// Hands an input to the engine, or refuses it for good.
    pub(super) fn submit(&self, input: Input) -> Result<(), Failure> {
        let bytes = input.bytes();
        let fits = self.inbox_bytes.fetch_add(bytes, Ordering::Relaxed) + bytes <= INBOX_BYTES_MAX;
        if !fits || self.is_stopping() || self.inbox.push(input).is_err() {
            self.inbox_bytes.fetch_sub(bytes, Ordering::Relaxed);
            return Err(Failure::Busy);
        }
        self.wake_engine();
        Ok(())
    }

    pub(super) fn take_input(&self) -> Option<Input> {
        let input = self.inbox.pop()?;
        self.inbox_bytes.fetch_sub(input.bytes(), Ordering::Relaxed);
        Some(input)
    }
}
