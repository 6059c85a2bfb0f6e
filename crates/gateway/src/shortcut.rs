//! Lets the thread that brings a lone request's outcome write its reply too.
//!
//! Otherwise that core must wake a connection thread, which wakes a second to look for more work.
//! On a gateway that is not busy, those two cost more than all the rest of a reply. A core has the
//! calls to carry, so it gives only a part of its time to this. See `journal/gateway-speed.md`.

use std::cell::Cell;
use std::panic::{AssertUnwindSafe, catch_unwind, resume_unwind};
use std::pin::Pin;
use std::sync::atomic::Ordering::SeqCst;
use std::sync::atomic::{AtomicBool, fence};
use std::sync::{Arc, Mutex};
use std::task::{Context, Poll, Wake, Waker};
use std::time::Duration;

use futures_util::task::AtomicWaker;
use oncue::Time;
use tokio::runtime::Handle;

use crate::clock;

/// A core spends at most one part in this many of its time on connections.
const SHARE_PARTS: u32 = 3;
/// It may run this far ahead of that, so that a few outcomes that come together are all written.
const AHEAD_MAX: Duration = Duration::from_micros(500);

thread_local! {
    /// When this core's share would have paid for the time that it has given to connections.
    static PAID_AT: Cell<Time> = const { Cell::new(Time::ZERO) };
}

enum State {
    Serving(Pin<Box<dyn Future<Output = ()> + Send>>),
    /// It ended on a core, perhaps in a panic, and its task is yet to hear.
    Ended(std::thread::Result<()>),
}

/// A connection's future, which either its own task or a core may poll. Waking this polls it.
pub(crate) struct Shortcut {
    /// Nobody waits for this lock but a task that is being dropped.
    state: Mutex<State>,
    /// Its task has found the lock taken, and must be woken again.
    is_wanted: AtomicBool,
    task: AtomicWaker,
    runtime: Handle,
}

/// Ends the connection with its task, whoever else has the shortcut.
struct Owner(Arc<Shortcut>);

impl Drop for Owner {
    fn drop(&mut self) {
        *self.0.state.lock().unwrap_or_else(|it| it.into_inner()) = State::Ended(Ok(()));
    }
}

impl Shortcut {
    /// Gives the shortcut to `served`, and the future for its task.
    pub(crate) fn to(
        served: impl Future<Output = ()> + Send + 'static,
    ) -> (Arc<Self>, impl Future<Output = ()> + Send) {
        let (state, runtime) = (Mutex::new(State::Serving(Box::pin(served))), Handle::current());
        let this = Arc::new(Self { state, is_wanted: false.into(), task: <_>::default(), runtime });
        let owner = Owner(Arc::clone(&this));
        (this, std::future::poll_fn(move |context| owner.0.poll_as_task(context)))
    }

    fn poll_as_task(&self, context: &mut Context) -> Poll<()> {
        self.task.register(context.waker());
        self.is_wanted.store(true, SeqCst);
        fence(SeqCst);
        let Ok(mut state) = self.state.try_lock() else { return Poll::Pending };
        self.is_wanted.store(false, SeqCst);
        match &mut *state {
            State::Serving(served) => served.as_mut().poll(context),
            State::Ended(result) => match std::mem::replace(result, Ok(())) {
                Ok(()) => Poll::Ready(()),
                Err(panic) => resume_unwind(panic),
            },
        }
    }

    /// Returns whether that leaves its task nothing to do.
    fn poll_as_core(&self) -> bool {
        let Ok(mut state) = self.state.try_lock() else { return false };
        let State::Serving(served) = &mut *state else { return false };
        let (_entered, context) = (self.runtime.enter(), &mut Context::from_waker(Waker::noop()));
        *state = match catch_unwind(AssertUnwindSafe(|| served.as_mut().poll(context))) {
            Ok(Poll::Pending) => {
                drop(state);
                fence(SeqCst);
                return !self.is_wanted.load(SeqCst);
            }
            result => State::Ended(result.map(drop)),
        };
        false
    }
}

impl Wake for Shortcut {
    fn wake(self: Arc<Self>) {
        let began_at = clock::now();
        let paid_at = PAID_AT.get().max(began_at);
        let has_time = paid_at - began_at < AHEAD_MAX;
        if !(has_time && self.poll_as_core()) {
            self.task.wake();
        }
        if has_time {
            // A stall is no reason to give up the shortcut for long.
            PAID_AT.set(paid_at + (clock::now() - began_at).min(AHEAD_MAX) * SHARE_PARTS);
        }
    }
}

#[cfg(test)]
mod tests {
    use std::future::poll_fn;
    use std::sync::atomic::AtomicUsize;
    use std::sync::{Barrier, mpsc};

    use super::*;

    /// A new thread has all its share left.
    fn take(shortcut: &Arc<Shortcut>) -> std::thread::JoinHandle<()> {
        let waker = Waker::from(Arc::clone(shortcut));
        std::thread::spawn(move || waker.wake())
    }

    #[tokio::test]
    async fn a_connection_that_ends_or_panics_on_a_core_ends_its_task_in_the_same_way() {
        for panics in [false, true] {
            let own_thread = std::thread::current().id();
            let (shortcut, served) = Shortcut::to(poll_fn(move |_| {
                let is_on_a_core = std::thread::current().id() != own_thread;
                assert!(!(is_on_a_core && panics), "on purpose");
                if is_on_a_core { Poll::Ready(()) } else { Poll::Pending }
            }));
            let task = tokio::spawn(served);
            tokio::task::yield_now().await;
            take(&shortcut).join().unwrap();
            assert_eq!(task.await.is_err_and(|it| it.is_panic()), panics);
        }
    }

    #[tokio::test]
    async fn a_task_that_is_polled_while_a_core_has_its_connection_is_woken_again() {
        let (meeting, polls) = (Arc::new(Barrier::new(2)), AtomicUsize::new(0));
        let core = Arc::clone(&meeting);
        let (shortcut, served) = Shortcut::to(poll_fn(move |_| match polls.fetch_add(1, SeqCst) {
            0 => (core.wait(), core.wait(), Poll::Pending).2,
            _ => Poll::Ready(()),
        }));
        let visit = take(&shortcut);
        meeting.wait();
        let task = tokio::spawn(served);
        tokio::task::yield_now().await;
        assert!(!task.is_finished());
        meeting.wait();
        task.await.unwrap();
        visit.join().unwrap();
    }

    #[tokio::test]
    async fn a_connection_is_closed_with_its_task_although_a_core_is_about_to_poll_it() {
        let (open, is_open) = mpsc::channel::<()>();
        let (shortcut, served) =
            Shortcut::to(async move { (std::future::pending::<()>().await, drop(open)).0 });
        drop(served);
        assert_eq!(is_open.try_recv(), Err(mpsc::TryRecvError::Disconnected));
        take(&shortcut).join().unwrap();
    }
}
