//! A host's queues taken together: which there are, and what goes where.
//!
//! Each lane has a queue, so that a request runs where its bytes are in the cache. After those, by
//! number, each service has a *long queue*, which all cores serve. It holds the work whose turns
//! are long, which may have to wait for room although cores are idle: see `long_turns`.

use std::time::Duration;

use oncue_proto::{Claim, RequestHandle, Time, Workers};

use crate::tuning::SHARE_QUEUE_AFTER;
use crate::{Lending, Queue, Scheduler, Work};

/// A host's lanes and queues, as one core sees them. Others may change them between any two calls.
pub trait Lanes {
    /// What the host needs to carry on with a handler that has waited.
    type Task;

    /// How many lanes there are, which is also the number of the first long queue.
    fn count(&self) -> usize;

    /// [`Queue::shared_at`] for this queue.
    fn shared_at(&self, queue: usize) -> Time;

    /// Runs `action` on a queue, unless that is empty or another core has it.
    fn with_queue<T>(
        &mut self,
        queue: usize,
        action: impl FnOnce(&mut Queue<Self::Task>) -> Option<T>,
    ) -> Option<T>;

    /// Adds `work` to a queue, or gives it back if that is full or another core has it.
    #[expect(clippy::result_large_err, reason = "to box the work would allocate for each request")]
    fn push(
        &mut self,
        now: Time,
        queue: usize,
        work: Work<Self::Task>,
    ) -> Result<(), Work<Self::Task>>;

    /// Claims one visit to a lane if no core has visited it for `left_for`.
    fn take_over(&mut self, lane: usize, now: Time, left_for: Duration) -> bool;
}

impl Scheduler {
    /// Whether a neighbour's request that waited out this turn would use up half of its time. Cores
    /// that are not lent need no such care.
    #[inline]
    pub(crate) fn is_long(&self, claim: &Claim) -> bool {
        let turn = match self.is_divided(claim.target) {
            true => self.cost(claim.target),
            false => Duration::from_nanos(claim.cost_ns),
        };
        let is_long = 2 * turn > self.wait_max || self.costs[claim.target.method].has_turned_slow();
        is_long && self.lending == Lending::Lent
    }

    /// The queue for work that would run best on the core of `lane`.
    #[inline]
    pub fn queue_for(&self, now: Time, claim: &Claim, lane: usize, lanes: usize) -> usize {
        let service = claim.target.service;
        if self.is_long(claim) {
            lanes + service
        } else if self.lending == Lending::Lent || self.pools[lane].contains(&service) {
            lane
        } else {
            self.core_for(service, now.as_nanos() as usize / 64) % lanes
        }
    }

    /// From when a core has something to do at the long queue of `service`, given its
    /// [`Queue::shared_at`]: run its oldest work if there is room, or else refuse what is late.
    #[inline]
    pub fn long_queue_due_at(&self, service: usize, shared_at: Time) -> Time {
        match shared_at {
            Time::NEVER => Time::NEVER,
            _ if self.long_turns.has_room(service) => Time::ZERO,
            shared_at => shared_at - SHARE_QUEUE_AFTER + self.wait_max,
        }
    }

    /// Takes requests of `lane` whose callers have given up out of the queues, frees their claims,
    /// and leaves only those in `handles`. One that has started, or whose queue is busy, runs all
    /// the same.
    pub fn drop_abandoned(
        &self,
        lane: usize,
        handles: &mut Vec<RequestHandle>,
        lanes: &mut impl Lanes,
    ) {
        handles.sort_unstable();
        let mut dropped = Vec::new();
        for queue in (lane..lanes.count() + self.shares.len()).chain(0..lane) {
            if dropped.len() == handles.len() {
                break;
            }
            lanes.with_queue(queue, |queue| {
                queue.remove_requests((lane, handles), &mut dropped, |claim| self.release(claim));
                Some(())
            });
        }
        handles.clear();
        handles.append(&mut dropped);
    }
}
