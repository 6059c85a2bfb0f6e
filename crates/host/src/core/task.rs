//! Handlers that wait. Between their turns they hold no core, only a place in a bounded count.
//!
//! A read is dropped at its next turn once its caller has gone. A write runs to its end.

use std::cell::Cell;
use std::future::poll_fn;
use std::panic::{AssertUnwindSafe, catch_unwind};
use std::pin::Pin;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::{Arc, Weak};
use std::task::{Context, Poll, Waker};

use async_task::Runnable;
use oncue_proto::{Answer, RequestHandle, Target, Time};
use oncue_sched::Course;

use super::Shared;
use crate::lane::{JobEnd, Work};
use crate::{Begun, Cancellation, panicked};

/// How many of a service's requests may be waiting at once. More are refused.
pub const TASKS_A_SERVICE_MAX: usize = 1 << 16;

/// A task's place in its service's count. Weak, since the host's queues own the task.
struct Place {
    shared: Weak<Shared>,
    service: usize,
    /// Its lane and request, until it has an answer. A task that nothing can wake is dropped.
    unanswered: Option<(usize, RequestHandle)>,
    /// What it is to be woken by, once it has waited.
    watched: Option<Cancellation>,
}

impl Place {
    fn watch(&mut self, cancellation: Cancellation, waker: &Waker) {
        if self.watched.replace(cancellation).is_none()
            && let Some(shared) = self.shared.upgrade()
        {
            shared.cancellations.watch(cancellation, waker);
        }
    }
}

impl Drop for Place {
    fn drop(&mut self) {
        if let Some(shared) = self.shared.upgrade() {
            shared.tasks[self.service].fetch_sub(1, Relaxed);
            self.watched.and_then(|it| shared.cancellations.unwatch(it));
            if let Some((lane, handle)) = self.unanswered {
                shared.post_end(lane, JobEnd::Dropped(handle));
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

    /// Queues a later turn of a handler, for the core of `lane`.
    pub(super) fn insist(&self, lane: usize, mut work: Work) {
        while let Some(back) = self.enqueue(crate::now(), lane, work) {
            // Every queue's lock is taken. This work may not be lost, so for once we wait.
            oncue_sync::give_way();
            work = back;
        }
    }
}

thread_local! {
    /// Where a task that has just finished leaves its answer, for the core that is running it.
    pub(super) static FINISHED: Cell<Option<Finished>> = const { Cell::new(None) };
    /// Where a task tells that core of its earlier turns.
    static COURSE: Cell<Option<Course>> = const { Cell::new(None) };
}

/// A handler's answer, and the request that it is for.
pub(super) struct Finished {
    pub(super) handle: RequestHandle,
    pub(super) answer: Answer,
}

/// Gives a task one turn.
pub(super) fn run(task: Runnable) -> (Option<Finished>, Course) {
    task.run();
    (FINISHED.take(), COURSE.take().unwrap_or_default())
}

/// The first turn of a method that has not lately waited. Its future gets a task only if it now
/// does, and that task is queued at once, to be polled with a real waker.
pub(super) fn poll_once(
    shared: &Arc<Shared>,
    request @ (lane, handle, _): (usize, RequestHandle, Time),
    target: Target,
    mut future: Pin<Box<dyn Future<Output = Answer> + Send>>,
) -> Option<Answer> {
    let poll = || future.as_mut().poll(&mut Context::from_waker(Waker::noop()));
    match catch_unwind(AssertUnwindSafe(poll)) {
        Ok(Poll::Ready(answer)) => Some(answer),
        Ok(Poll::Pending) => {
            shared.post_end(lane, JobEnd::Waits(handle));
            spawn(shared, request, (target, None), future).schedule();
            None
        }
        Err(panic) => Some(panicked(&*panic)),
    }
}

/// Makes a task of a handler's `future`, ready for a turn, which may have begun at `started_at`.
pub(super) fn spawn(
    shared: &Arc<Shared>,
    (lane, handle, deadline): (usize, RequestHandle, Time),
    (target, started_at): (Target, Option<Time>),
    future: Pin<Box<dyn Future<Output = Answer> + Send>>,
) -> Runnable {
    shared.tasks[target.service].fetch_add(1, Relaxed);
    let (service, unanswered) = (target.service, Some((lane, handle)));
    let place = Place { shared: Arc::downgrade(shared), service, unanswered, watched: None };
    let cancellation = shared.cancellations.of(lane, handle);
    // A guest's future stands for one in another process, so it is woken to pass the word on.
    let is_guest = shared.guests[service].is_some();
    let may_drop = !(is_guest || target.is_write);
    let heir = shared.reactor.as_ref().filter(|_| target.is_write && !is_guest);
    let mut future = Begun::new(future, heir);
    let finish = async move {
        let mut place = place;
        let turn = |now, context: &mut Context<'_>| {
            if may_drop && (now > deadline || place.watched.is_some_and(Cancellation::is_set)) {
                return Poll::Ready(None);
            }
            let poll = future.poll(context);
            if poll.is_pending() && (may_drop || is_guest) {
                place.watch(cancellation, context.waker());
            }
            poll.map(Some)
        };
        let answer = with_course(turn, started_at).await;
        // This gives up its nested calls.
        drop(future);
        if let Some(answer) = answer {
            place.unanswered.take();
            FINISHED.set(Some(Finished { handle, answer }));
        }
    };
    let shared = Arc::downgrade(shared);
    let (task, join) = async_task::spawn(finish, move |task| resume(&shared, lane, target, task));
    join.detach();
    task
}

/// Times each `turn`, which is told when it began, and leaves word of them for the core after each.
pub(super) fn with_course<T>(
    mut turn: impl FnMut(Time, &mut Context<'_>) -> Poll<T>,
    started_at: Option<Time>,
) -> impl Future<Output = T> {
    let (mut course, mut first_at) = (Course::default(), started_at);
    poll_fn(move |context| {
        let began_at = first_at.take().unwrap_or_else(crate::now);
        let poll = turn(began_at, context);
        COURSE.set(Some(Course { goes_on: poll.is_pending(), ..course }));
        if poll.is_pending() {
            course = course.after(crate::now() - began_at);
        }
        poll
    })
}

/// A woken task queues behind its service's other work, and counts toward its predicted start.
fn resume(shared: &Weak<Shared>, lane: usize, target: Target, task: Runnable) {
    let Some(shared) = shared.upgrade() else { return };
    let claim = shared.scheduler.claim_turn(lane, target);
    shared.insist(lane, Work::Resume { task, claim });
    shared.dialer.sleep.wake_one();
}

#[cfg(test)]
mod tests {
    use std::time::Duration;

    use futures_lite::future::yield_now;

    use super::*;

    #[test]
    fn each_turn_tells_of_those_before_it_and_whether_more_follow() {
        const WORK: Duration = Duration::from_millis(2);
        let mut handler = Box::pin(async {
            for _ in 0..2 {
                std::thread::sleep(WORK);
                yield_now().await;
            }
        });
        let (queue, woken) = std::sync::mpsc::channel();
        let schedule = move |task| queue.send(task).unwrap();
        let turn = move |_, context: &mut Context<'_>| handler.as_mut().poll(context);
        let (task, _join) = async_task::spawn(with_course(turn, None), schedule);
        task.schedule();
        for (turn, goes_on) in [(0, true), (1, true), (2, false)] {
            let (_, course) = run(woken.try_recv().unwrap());
            assert_eq!((course.earlier_turns, course.goes_on), (turn, goes_on));
            assert!(course.earlier_time >= turn * WORK);
        }
    }
}
