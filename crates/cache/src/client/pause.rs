//! The client's one timer: a short pause before another attempt.

use std::sync::LazyLock;
use std::sync::mpsc::{self, Sender};
use std::thread;
use std::time::{Duration, Instant};

const PAUSE: Duration = Duration::from_millis(1);

type Paused = (Instant, Box<dyn FnOnce() + Send>);

/// Every pause is as long as the next, so a queue is in order. It holds at most one item for each
/// call that has not ended.
static QUEUE: LazyLock<Sender<Paused>> = LazyLock::new(|| {
    let (sender, receiver) = mpsc::channel::<Paused>();
    let run = move || {
        for (due_at, resume) in receiver {
            thread::sleep(due_at.saturating_duration_since(Instant::now()));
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

pub(super) fn then(resume: impl FnOnce() + Send + 'static) {
    QUEUE.send((Instant::now() + PAUSE, Box::new(resume))).expect("the timer thread never ends");
}
