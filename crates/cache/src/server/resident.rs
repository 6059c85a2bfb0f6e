//! One replica, and what the engine keeps beside it.

use std::collections::BTreeMap;
use std::panic::{AssertUnwindSafe, catch_unwind};
use std::sync::atomic::Ordering;
use std::sync::{Arc, mpsc};
use std::time::Duration;

use futures_channel::oneshot;
use oncue_store::{Answer, Replica, Time, View};

use super::slot::Slot;
use crate::wire::NO_RANK;

const STATUS_INTERVAL: Duration = Duration::from_millis(50);

pub(super) struct Resident {
    /// `None` once it has panicked or left. The server's other shards go on.
    pub(super) replica: Option<Replica>,
    pub(super) rank: usize,
    /// It has had an input since it last advanced.
    pub(super) stirred: bool,
    /// The callers that wait for an answer, by ticket.
    pub(super) waiting: BTreeMap<u64, oneshot::Sender<Answer>>,
    /// The number of its last save, until that is flushed.
    pub(super) unflushed: Option<u64>,
    pub(super) is_saving_snapshot: bool,
    /// Set when it leaves, and dropped with it once the disk has finished its work.
    pub(super) farewell: Option<mpsc::Sender<()>>,
    last_ticket: u64,
    published: Option<u64>,
    status_at: Time,
}

impl Resident {
    pub(super) fn new(replica: Replica, rank: usize) -> Self {
        Self {
            replica: Some(replica),
            rank,
            stirred: true,
            waiting: BTreeMap::new(),
            unflushed: None,
            is_saving_snapshot: false,
            farewell: None,
            last_ticket: 0,
            published: None,
            status_at: Time::ZERO,
        }
    }

    /// Gives the replica to `work`. A panic in there stops this replica alone.
    pub(super) fn run<T>(&mut self, work: impl FnOnce(&mut Replica) -> T) -> Option<T> {
        let replica = self.replica.as_mut()?;
        self.stirred = true;
        let result = catch_unwind(AssertUnwindSafe(|| work(replica))).ok();
        if result.is_none() {
            self.replica = None;
            self.waiting.clear();
        }
        result
    }

    pub(super) fn ask(
        &mut self,
        answer: oneshot::Sender<Answer>,
        question: impl FnOnce(&mut Replica, u64),
    ) {
        self.last_ticket += 1;
        let ticket = self.last_ticket;
        if self.run(|replica| question(replica, ticket)).is_some() {
            self.waiting.insert(ticket, answer);
        }
    }

    pub(super) fn has_left(&self) -> bool {
        self.farewell.is_some() && self.unflushed.is_none() && !self.is_saving_snapshot
    }

    /// Shows the host's cores what they may answer from. Returns the view that this replaces.
    pub(super) fn publish(&mut self, slot: &Slot, now: Time) -> Option<Arc<View>> {
        let Some(replica) = &self.replica else {
            slot.readable_until_ns.store(0, Ordering::Release);
            slot.leader.store(NO_RANK, Ordering::Relaxed);
            slot.status.store(None);
            return slot.view.swap(None);
        };
        let mut retired = None;
        if self.published != Some(replica.progress().position)
            && let Some(view) = replica.view()
        {
            self.published = Some(view.position());
            retired = slot.view.swap(Some(Arc::new(view)));
        }
        slot.readable_until_ns.store(replica.readable_until().as_nanos() as u64, Ordering::Release);
        slot.leader.store(replica.leader().map_or(NO_RANK, |rank| rank as u8), Ordering::Relaxed);
        let is_outdated = |status: &Arc<oncue_store::Status>| {
            !status.ready || status.roster.version != replica.roster().version
        };
        if now >= self.status_at || slot.status.load().as_ref().is_some_and(is_outdated) {
            self.status_at = now + STATUS_INTERVAL;
            slot.status.store(Some(Arc::new(replica.status(now))));
        }
        retired
    }
}
