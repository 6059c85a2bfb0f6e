//! Runs a test under many schedules.

pub use shuttle::future::block_on;
use shuttle::sync::MutexGuard;
pub use shuttle::thread::{scope, spawn};

const SCHEDULES: usize = 3_000;

/// How many times a schedule of the second kind takes the CPU from a thread that could go on.
const PREEMPTIONS: usize = 4;

/// Runs `test` under two kinds of schedule. One switches threads at random. The other leaves a
/// thread stopped for as long as the rest can run, as a core that stalls would be.
pub fn schedules(test: fn()) {
    // Atomics act as if all were `SeqCst`, which the journal says. Shuttle need not say it again.
    let config = || {
        let mut config = shuttle::Config::new();
        config.silence_warnings = true;
        config
    };
    let random = shuttle::scheduler::RandomScheduler::new_from_seed(1, SCHEDULES);
    shuttle::Runner::new(random, config()).run(test);
    let stalling = shuttle::scheduler::PctScheduler::new_from_seed(1, PREEMPTIONS, SCHEDULES);
    shuttle::Runner::new(stalling, config()).run(test);
}

/// Shuttle's mutex, with the methods of [the plain one](crate::plain::Mutex).
#[derive(Debug, Default)]
pub struct Mutex<T>(shuttle::sync::Mutex<T>);

#[allow(missing_docs)]
impl<T> Mutex<T> {
    pub fn new(value: T) -> Self {
        Self(shuttle::sync::Mutex::new(value))
    }

    pub fn lock(&self) -> MutexGuard<'_, T> {
        self.0.lock().unwrap()
    }

    pub fn try_lock(&self) -> Option<MutexGuard<'_, T>> {
        self.0.try_lock().ok()
    }
}
