//! A request whose work is [`Divided`], so that several cores share it.
//!
//! Each of those cores has one *worker*, which queues for one turn at a time. So the request never
//! has more than a turn in a neighbour's way. The rest of its work is only claimed in the ledger,
//! which makes the service's next request wait at its sender until the cores are nearly free.

use std::sync::atomic::Ordering::Relaxed;
use std::sync::{Arc, Weak};
use std::task::{Context, Poll};

use async_task::Runnable;
use oncue_proto::{Claim, RequestHandle, Target, Time, Workers};
use oncue_sched::Course;

use super::Shared;
use super::task::{self, FINISHED, Finished, with_course};
use crate::lane::{JobEnd, Work};
use crate::{Divided, this_core};

/// What a request's workers share. Until the last has gone, it counts among its service's tasks.
struct Crew {
    /// Weak, since the host's queues own the workers.
    shared: Weak<Shared>,
    work: Arc<dyn Divided>,
    lane: usize,
    handle: RequestHandle,
    target: Target,
    workers: u32,
}

impl Drop for Crew {
    fn drop(&mut self) {
        if let Some(shared) = self.shared.upgrade() {
            shared.tasks[self.target.service].fetch_sub(1, Relaxed);
        }
    }
}

struct Worker {
    crew: Arc<Crew>,
    /// For its part of the turns that are neither queued nor running.
    later_turns: Claim,
}

impl Worker {
    fn claim_later_turns(&mut self, shared: &Shared, turns_left: u32) {
        let own = (turns_left / self.crew.workers).saturating_sub(1);
        shared.scheduler.claim_turns(&mut self.later_turns, own);
    }

    fn take_turn(&mut self, context: &mut Context<'_>) -> Poll<()> {
        if let Some(answer) = self.crew.work.take_turn() {
            FINISHED.set(Some(Finished { handle: self.crew.handle, answer }));
        }
        let turns_left = self.crew.work.turns_left();
        let Some(shared) = self.crew.shared.upgrade().filter(|_| turns_left > 0) else {
            return Poll::Ready(());
        };
        self.claim_later_turns(&shared, turns_left);
        context.waker().wake_by_ref();
        Poll::Pending
    }
}

impl Drop for Worker {
    fn drop(&mut self) {
        if let Some(shared) = self.crew.shared.upgrade() {
            shared.scheduler.release(Claim { ..self.later_turns });
        }
    }
}

/// Gives a request its first turn, which began at `started_at` on the core of `home`.
pub(super) fn start(
    shared: &Arc<Shared>,
    request @ (_, handle, target): (usize, RequestHandle, Target),
    (home, started_at): (usize, Time),
    work: Arc<dyn Divided>,
) -> (Option<Finished>, Course) {
    let turns = work.turns_left();
    shared.scheduler.note_turns(target, turns);
    match (turns == 1).then(|| work.take_turn()).flatten() {
        Some(answer) => (Some(Finished { handle, answer }), Course::default()),
        None => task::run(spawn(shared, request, (home, started_at), work)),
    }
}

/// Queues workers on the cores after `home`, and returns that core's own.
fn spawn(
    shared: &Arc<Shared>,
    (lane, handle, target): (usize, RequestHandle, Target),
    (home, started_at): (usize, Time),
    work: Arc<dyn Divided>,
) -> Runnable {
    shared.post_end(lane, JobEnd::Waits(handle));
    shared.tasks[target.service].fetch_add(1, Relaxed);
    let turns = work.turns_left();
    let workers = turns.clamp(1, shared.lanes.len() as u32);
    let crew =
        Arc::new(Crew { shared: Arc::downgrade(shared), work, lane, handle, target, workers });
    let hire = |started_at| {
        let later_turns = shared.scheduler.claim_turn(lane, target);
        let mut worker = Worker { crew: Arc::clone(&crew), later_turns };
        worker.claim_later_turns(shared, turns);
        let crew = Arc::clone(&crew);
        // Only a worker wakes itself, so it stays with the core that gave it its last turn.
        let requeue = move |task| crew.queue(this_core().unwrap_or(lane), task);
        let turns = with_course(move |_, context| worker.take_turn(context), started_at);
        let (task, join) = async_task::spawn(turns, requeue);
        join.detach();
        task
    };
    for helper in 1..workers as usize {
        crew.queue(home + helper, hire(None));
        shared.dialer.sleep.wake_one();
    }
    hire(Some(started_at))
}

impl Crew {
    fn queue(&self, core: usize, task: Runnable) {
        if let Some(shared) = self.shared.upgrade() {
            let claim = shared.scheduler.claim_turn(self.lane, self.target);
            shared.insist(core % shared.lanes.len(), Work::Resume { task, claim });
        }
    }
}
