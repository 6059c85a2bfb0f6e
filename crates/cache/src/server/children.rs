//! Child processes for the tests that end their process.
//!
//! A child has a copy of every open file until it executes its program. That includes the lock of a
//! log which another test has closed meanwhile, so no test may open a log while a child is about.

use std::process::{Command, ExitStatus};

use parking_lot::Mutex;

static RUNNING: Mutex<()> = Mutex::new(());

/// Runs the test of this name in a process of its own, with an environment variable set.
pub(crate) fn run_test(name: &str, (variable, value): (&str, &str)) -> ExitStatus {
    let _running = RUNNING.lock();
    let mut child = Command::new(std::env::current_exe().unwrap());
    child.arg(name).env(variable, value).output().unwrap().status
}

/// For any other `work` that starts children.
pub(super) fn alone<T>(work: impl FnOnce() -> T) -> T {
    let _running = RUNNING.lock();
    work()
}

/// Returns once no child holds a file that was closed before this call.
pub(super) fn wait_for_all() {
    drop(RUNNING.lock());
}
