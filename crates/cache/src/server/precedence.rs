//! When the log's thread goes ahead of other threads on a busy CPU. See journal/prompt-log.md.
//!
//! A flush sleeps two or three times, and a write waits for three servers' flushes. So at an
//! ordinary priority most writes wait somewhere for another thread's time slice to end.

use rustix::process::{getpriority_process, setpriority_process};

/// With a short slice alone it often has to wait all the same. This needs `RLIMIT_NICE`.
const NICENESS_SHED: i32 = 10;
const BATCHES_AVERAGED: f32 = 32.0;
/// Writes count as gathering from this many in the mean batch, and until there are that few again.
const GATHERED_MIN: f32 = 2.5;
const APART_MAX: f32 = 2.0;

/// The priority of the thread that made it.
pub(super) struct Precedence {
    usual_niceness: Option<i32>,
    mean_entries: f32,
    goes_first: bool,
}

impl Precedence {
    pub(super) fn new() -> Self {
        Self {
            usual_niceness: getpriority_process(None).ok(),
            mean_entries: 0.0,
            goes_first: false,
        }
    }

    /// Takes the size of a batch, and whether the host's cores poll on other CPUs.
    ///
    /// If they do not, and writes gather, the CPUs may be what limits them. To go first would then
    /// make smaller batches, each at the same cost, and take that time from the cores.
    pub(super) fn note_batch(&mut self, entries: usize, are_cores_apart: bool) {
        if entries > 0 {
            self.mean_entries += (entries as f32 - self.mean_entries) / BATCHES_AVERAGED;
        }
        let entries_max = if self.goes_first { GATHERED_MIN } else { APART_MAX };
        let goes_first = are_cores_apart || self.mean_entries < entries_max;
        if std::mem::replace(&mut self.goes_first, goes_first) != goes_first {
            // Both only save time, so a failure does not matter.
            let _ = oncue::wake_promptly(goes_first);
            if let Some(usual) = self.usual_niceness {
                let _ = setpriority_process(None, usual - NICENESS_SHED * i32::from(goes_first));
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use std::thread;

    use super::*;

    #[test]
    fn it_goes_first_unless_writes_gather_on_the_cpus_of_the_cores() {
        let niceness = || getpriority_process(None).unwrap();
        let usual = niceness();
        let raise = || rustix::process::nice(-NICENESS_SHED);
        let raised = thread::spawn(raise).join().unwrap().unwrap_or(usual);
        let test = move || {
            let mut precedence = Precedence::new();
            let mut after = |sizes: &[usize], are_cores_apart| {
                sizes
                    .repeat(200)
                    .into_iter()
                    .for_each(|it| precedence.note_batch(it, are_cores_apart));
                (precedence.goes_first, niceness())
            };
            assert_eq!(after(&[1, 0, 2], false), (true, raised));
            assert_eq!(after(&[2, 2, 2, 3], false), (true, raised));
            assert_eq!(after(&[5, 0, 0], false), (false, usual));
            assert_eq!(after(&[2, 2, 2, 3], false), (false, usual));
            assert_eq!(after(&[1], false), (true, raised));
            assert_eq!(after(&[50], true), (true, raised));
        };
        thread::spawn(test).join().unwrap();
    }
}
