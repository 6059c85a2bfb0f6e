//! The requests that a lane's core has taken in, by service.

use std::sync::atomic::Ordering::{Relaxed, SeqCst};
use std::time::Duration;

use async_task::Runnable;
use crossbeam_utils::CachePadded;
use oncue_proto::Time;
use oncue_sync::Mutex;
use oncue_sync::atomic::AtomicU64;

use crate::stripes::{QUEUE_SPINS, lock_briefly};

/// Admission keeps queues far shorter. This only bounds the harm of a bad prediction.
const QUEUED_MAX: usize = 1 << 14;

pub(crate) type Work = oncue_sched::Work<Runnable>;
type Waiting = oncue_sched::Queue<Runnable>;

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
    #[expect(clippy::result_large_err, reason = "to box the work would allocate for each request")]
    pub(crate) fn push(&self, now: Time, work: Work) -> Result<(), Work> {
        let has_room = |len| len < QUEUED_MAX || matches!(work, Work::Resume { .. });
        let waiting = lock_briefly(&self.waiting, QUEUE_SPINS);
        let Some(mut waiting) = waiting.filter(|waiting| has_room(waiting.waiting())) else {
            return Err(work);
        };
        waiting.push(now, work);
        let shared_at = waiting.shared_at();
        if shared_at < self.shared_at() {
            self.shared_at_ns.store(shared_at.as_nanos(), SeqCst);
        }
        Ok(())
    }

    /// Runs `action`, which may take work out, unless the queue is empty or locked.
    pub(crate) fn with<T>(&self, action: impl FnOnce(&mut Waiting) -> Option<T>) -> Option<T> {
        if self.is_empty() {
            return None;
        }
        let mut waiting = self.waiting.try_lock()?;
        let before = waiting.waiting();
        let result = action(&mut waiting);
        if waiting.waiting() != before {
            self.shared_at_ns.store(waiting.shared_at().as_nanos(), Relaxed);
        }
        result
    }
}
