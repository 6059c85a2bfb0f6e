//! Shares the machine among trials, each of which is a whole cluster and its clients.
//!
//! Most clients slow down in a crowd. A load of a set size does not, so it would take as many times
//! longer as there are trials beside it, and the length of its waits would be up to them.

use parking_lot::{Condvar, Mutex};

/// About what one uses when it has the machine to itself.
const CPUS_A_TRIAL: usize = 4;

static LINE: Mutex<Line> = Mutex::new(Line { arrived: 0, admitted: 0, cpus_taken: 0 });
static CHANGED: Condvar = Condvar::new();

struct Line {
    arrived: u64,
    admitted: u64,
    cpus_taken: usize,
}

/// The right to run one trial. They are given in the order in which they were asked for.
pub(crate) struct Turn {
    cpus: usize,
}

impl Turn {
    pub(crate) fn take(is_alone: bool) -> Self {
        let all = std::thread::available_parallelism().map_or(1, usize::from);
        let cpus = if is_alone { all } else { CPUS_A_TRIAL.min(all) };
        let mut line = LINE.lock();
        let place = line.arrived;
        line.arrived += 1;
        CHANGED.wait_while(&mut line, |it| it.admitted < place || it.cpus_taken + cpus > all);
        line.admitted += 1;
        line.cpus_taken += cpus;
        CHANGED.notify_all();
        Self { cpus }
    }
}

impl Drop for Turn {
    fn drop(&mut self) {
        LINE.lock().cpus_taken -= self.cpus;
        CHANGED.notify_all();
    }
}
