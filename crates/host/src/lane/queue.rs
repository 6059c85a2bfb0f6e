//! The requests that a lane's core has taken in, by service.

use std::sync::atomic::Ordering::{Relaxed, SeqCst};
use std::time::Duration;

use async_task::Runnable;
use crossbeam_utils::CachePadded;
use oncue_proto::{Claim, Job, Time};
use oncue_sched::{Choice, too_late_at};
use oncue_sync::Mutex;
use oncue_sync::atomic::AtomicU64;

use crate::stripes::{QUEUE_SPINS, lock_briefly};

/// Admission keeps queues far shorter. This only bounds the harm of a bad prediction.
const QUEUED_MAX: usize = 1 << 14;

/// A request that has yet to start, or a waiting handler that has been woken.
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

type Waiting = oncue_sched::Queue<Work>;

/// Any core may take from any queue. One that finds a queue locked goes to the next.
pub(crate) struct Queue {
    waiting: CachePadded<Mutex<Waiting>>,
    /// From when other cores should help. `NEVER` exactly while the queue is empty.
    shared_at_ns: CachePadded<AtomicU64>,
}

impl Queue {
    pub(crate) fn new(services: usize, wait_max: Duration) -> Self {
        let waiting = Mutex::new(Waiting::new(services, wait_max)).into();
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
        let Some(mut waiting) = waiting.filter(|waiting| has_room(waiting.waiting())) else {
            return Err(work);
        };
        let since = if let Work::Start { job, .. } = &work { job.arrived_at } else { now };
        waiting.push(since, work, Work::claim);
        let shared_at = waiting.shared_at();
        if shared_at < self.shared_at() {
            self.shared_at_ns.store(shared_at.as_nanos(), SeqCst);
        }
        Ok(())
    }

    /// What [`Self::pop`] would take, to compare with another queue's.
    pub(crate) fn choose(&self, now: Time, order: impl Iterator<Item = usize>) -> Option<Choice> {
        if self.is_empty() { None } else { self.waiting.try_lock()?.choose(now, order) }
    }

    /// The request that a core should run, if it serves the services in this `order`.
    pub(crate) fn pop(&self, now: Time, order: impl Iterator<Item = usize>) -> Option<Work> {
        self.take(|waiting| waiting.pop(waiting.choose(now, order)?))
    }

    /// The oldest request of `service`, if it has waited too long or its deadline has come.
    pub(crate) fn pop_late(&self, service: usize, now: Time, wait_max: Duration) -> Option<Work> {
        self.take(|waiting| {
            let (position, job) =
                waiting.of(service).enumerate().find_map(|(at, work)| match work {
                    Work::Start { job, .. } => Some((at, job)),
                    Work::Resume { .. } => None,
                })?;
            let is_late = now >= too_late_at(job, wait_max);
            is_late.then(|| waiting.remove(service, position)).flatten()
        })
    }

    fn take(&self, take: impl FnOnce(&mut Waiting) -> Option<Work>) -> Option<Work> {
        if self.is_empty() {
            return None;
        }
        let mut waiting = self.waiting.try_lock()?;
        let work = take(&mut waiting)?;
        self.shared_at_ns.store(waiting.shared_at().as_nanos(), Relaxed);
        Some(work)
    }
}
