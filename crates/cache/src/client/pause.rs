//! The client's one timer: a short pause before another attempt.
//!
//! The host's cores keep it. One thread for the whole process cannot: when a shard is overloaded
//! there are tens of thousands of pauses a second, and a call cannot end while it is paused. The
//! thread here is only for a client whose host cannot take the timer.

use std::sync::mpsc::{self, Sender};
use std::sync::{Arc, LazyLock};
use std::thread;
use std::time::Instant;

use oncue::{Client, Outcome, Sink, Time};
use oncue_store::PAUSE;

use super::once::once;

type Paused = (Instant, Arc<dyn Sink>);

/// Every pause is as long as the next, so a queue is in order. It holds at most one item for each
/// call that has not ended.
static QUEUE: LazyLock<Sender<Paused>> = LazyLock::new(|| {
    let (sender, receiver) = mpsc::channel::<Paused>();
    let run = move || {
        for (due_at, sink) in receiver {
            thread::sleep(due_at.saturating_duration_since(Instant::now()));
            let resume = || sink.finish(0, Outcome::Timeout);
            // It may end a call, and a caller's callback that panics must not strand all the
            // others.
            let _ = std::panic::catch_unwind(std::panic::AssertUnwindSafe(resume));
        }
    };
    thread::Builder::new().name("cache-pause".into()).spawn(run).expect("a thread can be started");
    sender
});

/// Starts the process's timer thread now, so that it does not inherit a polling core's pinning.
pub(super) fn start() {
    LazyLock::force(&QUEUE);
}

pub(super) fn then(client: &Client, resume: impl FnOnce() + Send + 'static) {
    until(oncue::now() + PAUSE, client, resume);
}

/// Has `resume` run as soon as may be, but not within this call.
pub(super) fn briefly(client: &Client, resume: impl FnOnce() + Send + 'static) {
    until(oncue::now(), client, resume);
}

/// The thread ends this after one pause, whatever `at` is.
pub(super) fn until(at: Time, client: &Client, resume: impl FnOnce() + Send + 'static) {
    let sink = once(|_| resume());
    if !client.start_timer(at, Arc::clone(&sink), 0) {
        QUEUE.send((Instant::now() + PAUSE, sink)).expect("the timer thread never ends");
    }
}
