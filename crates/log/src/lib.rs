//! A standard error that can neither stop nor end the process.
//!
//! Its disk may be full, and its reader gone or stalled. So lines go through a bounded queue to one
//! thread, and those that do not fit or cannot be written are dropped and counted.
//!
//! A program calls [`start`], gives [`writer`] to its logger, and calls [`flush`] before it ends.

mod queue;

use std::backtrace::{Backtrace, BacktraceStatus};
use std::io::{Write, stderr};
use std::panic::{AssertUnwindSafe, catch_unwind};

pub use queue::{dropped_lines, flush, is_started, writer};

/// Starts the thread, and replaces the panic hook. The usual one would keep a thread that has
/// panicked waiting for a stalled reader, and the process would go on without it.
pub fn start() {
    writer();
    std::panic::set_hook(Box::new(|panic| {
        say!("thread '{}' {panic}", thread_name());
        let backtrace = Backtrace::capture();
        if backtrace.status() == BacktraceStatus::Captured {
            say!("{backtrace}");
        }
        // An abort may follow.
        flush();
    }));
}

/// As `eprintln!`, but it neither panics nor waits for a reader.
#[macro_export]
macro_rules! say {
    ($($words:tt)*) => { $crate::say_line(::std::format!($($words)*)) };
}

#[doc(hidden)]
pub fn say_line(text: String) {
    let line = (text + "\n").into_bytes();
    // A program that has not started the queue will not flush it either.
    let is_direct = !is_started() && queue::has_room();
    let _ = if is_direct { stderr().write_all(&line) } else { writer().write_all(&line) };
}

/// Ends the process, after a [`flush`].
pub fn exit(status: i32) -> ! {
    flush();
    std::process::exit(status)
}

/// Makes a panic in a thread's `work` end the process. Without a thread that follows a secret or a
/// map, a process would look well, and go by the old one for good.
pub fn vital(work: impl FnOnce()) -> impl FnOnce() {
    || {
        if catch_unwind(AssertUnwindSafe(work)).is_err() {
            let name = thread_name();
            say!("oncue: the thread {name} has failed, so this process exits; start it again");
            exit(1);
        }
    }
}

fn thread_name() -> String {
    std::thread::current().name().unwrap_or("<unnamed>").into()
}
