//! Handlers that wait. Between their turns they hold no core, only a place in a bounded count.

use std::cell::Cell;
use std::panic::AssertUnwindSafe;
use std::pin::Pin;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::{Arc, Weak};

use async_task::Runnable;
use futures_lite::FutureExt;
use oncue_proto::{Answer, Commitment, RequestHandle, Target, Workers};

use super::Shared;
use crate::lane::Work;
use crate::panicked;

/// How many of a service's requests may be waiting at once. More are refused.
pub const TASKS_A_SERVICE_MAX: usize = 1 << 16;

/// A task's place in its service's count. Weak, since the host's queues own the task.
struct Place {
    shared: Weak<Shared>,
    service: usize,
    /// Its lane and request, until it has an answer. A task that nothing can wake is dropped.
    unanswered: Option<(usize, RequestHandle)>,
}

impl Drop for Place {
    fn drop(&mut self) {
        if let Some(shared) = self.shared.upgrade() {
            shared.tasks[self.service].fetch_sub(1, Relaxed);
            if let Some((lane, handle)) = self.unanswered {
                shared.post_answer(lane, handle, None);
                shared.dialer.sleep.wake_one();
            }
        }
    }
}

impl Shared {
    /// Whether `service` may start a handler that could turn out to wait.
    pub(super) fn has_room_for_task(&self, service: usize) -> bool {
        self.tasks[service].load(Relaxed) < TASKS_A_SERVICE_MAX
    }
}

thread_local! {
    /// Where a task that has just finished leaves its answer, for the core that is running it.
    static FINISHED: Cell<Option<Finished>> = const { Cell::new(None) };
}

/// A handler's answer, and the request that it is for.
pub(super) struct Finished {
    pub(super) lane: usize,
    pub(super) handle: RequestHandle,
    pub(super) answer: Answer,
}

/// Gives a task one turn.
pub(super) fn run(task: Runnable) -> Option<Finished> {
    task.run();
    FINISHED.take()
}

/// Makes a task of a handler's `future`, ready for its first turn.
pub(super) fn spawn(
    shared: &Arc<Shared>,
    (lane, handle): (usize, RequestHandle),
    target: Target,
    future: Pin<Box<dyn Future<Output = Answer> + Send>>,
) -> Runnable {
    shared.tasks[target.service].fetch_add(1, Relaxed);
    let (service, unanswered) = (target.service, Some((lane, handle)));
    let place = Place { shared: Arc::downgrade(shared), service, unanswered };
    let finish = async move {
        let mut place = place;
        let result = AssertUnwindSafe(future).catch_unwind().await;
        let answer = result.unwrap_or_else(|panic| panicked(&*panic));
        place.unanswered.take();
        FINISHED.set(Some(Finished { lane, handle, answer }));
    };
    let shared = Arc::downgrade(shared);
    let (task, join) = async_task::spawn(finish, move |task| resume(&shared, lane, target, task));
    join.detach();
    task
}

/// A woken task queues behind its service's other work, and counts toward its predicted start.
fn resume(shared: &Weak<Shared>, lane: usize, target: Target, task: Runnable) {
    let Some(shared) = shared.upgrade() else { return };
    let claim = shared.scheduler.claim(lane, target, Commitment::Committed);
    let mut work = Work::Resume { task, claim };
    while let Some(back) = shared.enqueue(crate::now(), lane, work) {
        // Every queue's lock is taken. This work may not be lost, so for once we wait.
        std::thread::yield_now();
        work = back;
    }
    shared.dialer.sleep.wake_one();
}
