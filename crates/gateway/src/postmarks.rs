//! By when the input had come that a connection leaves unread for want of room.
//!
//! The kernel tells only when the last byte came, so the connection asks as it waits. A time to
//! live counts from the answer, which may be late but is never early.

use std::collections::VecDeque;
use std::time::Duration;

use oncue::Time;

/// Each slot of time keeps its last mark. Together they cover the minute for which a write is tried.
const SLOT_TIME: Duration = Duration::from_millis(250);
const COUNT_MAX: usize = 256;

/// One connection's. By each of these times, its socket had received so many bytes in all.
#[derive(Default)]
pub(crate) struct Postmarks(VecDeque<(Time, u64)>);

impl Postmarks {
    pub(crate) fn note(&mut self, mark: (Time, u64)) {
        let slot = |at: Time| u128::from(at.as_nanos()) / SLOT_TIME.as_nanos();
        let is_full = self.0.len() == COUNT_MAX;
        self.0.pop_back_if(|last| is_full || last.1 == mark.1 || slot(last.0) == slot(mark.0));
        self.0.push_back(mark);
    }

    /// By when a request had come, given how far into the input it ends at most.
    pub(crate) fn date(&mut self, end: impl FnOnce() -> Option<u64>) -> Option<Time> {
        if self.0.is_empty() {
            self.0.shrink_to_fit();
            return None;
        }
        let end = end()?;
        while self.0.pop_front_if(|it| it.1 < end).is_some() {}
        self.0.front().map(|it| it.0)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_date_is_never_early_and_little_late_whether_input_trickles_or_pauses() {
        let at = |ms: u64| Time::from_nanos(ms * 1_000_000);
        let trickle = Vec::from_iter((0..60_000).step_by(10));
        for times in [trickle, vec![0, 10, 20, 9000, 9010, 30_000]] {
            let mut postmarks = Postmarks::default();
            times.iter().zip(1..).for_each(|(&ms, bytes)| postmarks.note((at(ms), bytes)));
            for (&ms, end) in times.iter().zip(1..) {
                let date = postmarks.date(|| Some(end)).unwrap();
                assert!((at(ms)..at(ms) + SLOT_TIME).contains(&date), "{ms}");
            }
            assert_eq!(postmarks.date(|| Some(u64::MAX)), None);
        }
    }
}
