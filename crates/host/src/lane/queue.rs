//! The requests that a lane's core has taken in, by service.

use std::collections::VecDeque;
use std::sync::atomic::Ordering::{Relaxed, SeqCst};

use async_task::Runnable;
use crossbeam_utils::CachePadded;
use oncue_proto::{Claim, Job, Time};
use oncue_sched::rhythm::SHARE_QUEUE_AFTER;
use oncue_sync::Mutex;
use oncue_sync::atomic::AtomicU64;

use crate::stripes::{QUEUE_SPINS, lock_briefly};

/// Admission keeps queues far shorter. This only bounds the harm of a bad prediction.
const QUEUED_MAX: usize = 1 << 14;

pub(crate) enum Work {
    Start { lane: usize, job: Job },
    Resume { task: Runnable, claim: Claim },
}

impl Work {
    pub(crate) fn claim(&self) -> &Claim {
        match self {
            Self::Start { job, .. } => &job.claim,
            Self::Resume { claim, .. } => claim,
        }
    }
}

struct Waiting {
    by_service: Box<[VecDeque<Work>]>,
    len: usize,
}

/// Any core may take from any queue. One that finds a queue locked goes to the next.
pub(crate) struct Queue {
    waiting: CachePadded<Mutex<Waiting>>,
    /// From when other cores should help. `NEVER` exactly while the queue is empty.
    shared_at_ns: CachePadded<AtomicU64>,
}

impl Queue {
    pub(crate) fn new(services: usize) -> Self {
        let by_service = (0..services).map(|_| VecDeque::new()).collect();
        let waiting = Mutex::new(Waiting { by_service, len: 0 }).into();
        Self { waiting, shared_at_ns: AtomicU64::new(Time::NEVER.as_nanos()).into() }
    }

    pub(crate) fn shared_at(&self) -> Time {
        Time::from_nanos(self.shared_at_ns.load(SeqCst))
    }

    pub(crate) fn is_empty(&self) -> bool {
        self.shared_at() == Time::NEVER
    }

    /// Gives `work` back if the queue is stuck, or full. A task that resumes has been counted
    /// against another bound, and always has room.
    pub(crate) fn push(&self, now: Time, work: Work) -> Result<(), Work> {
        let has_room = |len| len < QUEUED_MAX || matches!(work, Work::Resume { .. });
        let waiting = lock_briefly(&self.waiting, QUEUE_SPINS);
        let Some(mut waiting) = waiting.filter(|waiting| has_room(waiting.len)) else {
            return Err(work);
        };
        waiting.by_service[work.claim().target.service].push_back(work);
        waiting.len += 1;
        if waiting.len == 1 {
            self.shared_at_ns.store((now + SHARE_QUEUE_AFTER).as_nanos(), SeqCst);
        }
        Ok(())
    }

    /// The oldest request of the first of `services` that has one.
    pub(crate) fn pop(&self, mut services: impl Iterator<Item = usize>) -> Option<Work> {
        self.take(|by_service| services.find_map(|service| by_service[service].pop_front()))
    }

    /// The oldest request of `service`, if it has waited too long or its deadline has come.
    pub(crate) fn pop_late(&self, service: usize, arrived_before: Time, now: Time) -> Option<Work> {
        self.take(|by_service| {
            let queue = &mut by_service[service];
            let (position, job) =
                queue.iter().enumerate().find_map(|(position, work)| match work {
                    Work::Start { job, .. } => Some((position, job)),
                    Work::Resume { .. } => None,
                })?;
            let is_late = job.arrived_at < arrived_before || job.deadline <= now;
            is_late.then(|| queue.remove(position)).flatten()
        })
    }

    fn take(&self, choose: impl FnOnce(&mut [VecDeque<Work>]) -> Option<Work>) -> Option<Work> {
        if self.is_empty() {
            return None;
        }
        let mut waiting = self.waiting.try_lock()?;
        let work = choose(&mut waiting.by_service)?;
        waiting.len -= 1;
        if waiting.len == 0 {
            self.shared_at_ns.store(Time::NEVER.as_nanos(), Relaxed);
        }
        Some(work)
    }
}
