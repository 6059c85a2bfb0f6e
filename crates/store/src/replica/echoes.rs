//! How old a peer's news can be, with no common clock.
//!
//! An envelope may have stood in a queue for any time before it arrived. But it names the last of
//! ours that its sender had, so it was made after we sent that one.

use std::collections::VecDeque;
use std::time::Duration;

use super::settings::{BEAT, FRESHNESS, STALENESS_MAX};
use crate::Time;

/// Envelopes that are sent this close together all count as sent with the first.
const GRAIN: Duration = BEAT;
/// Enough that one which is forgotten is too old to allow a read.
const KEPT: usize = (STALENESS_MAX.as_millis() / GRAIN.as_millis()) as usize + 2;

/// When our latest envelopes were sent.
#[derive(Default)]
pub(super) struct SendTimes(VecDeque<(u64, Time)>);

impl SendTimes {
    pub(super) fn note(&mut self, number: u64, now: Time) {
        if self.0.back().is_none_or(|&(_, at)| at + GRAIN <= now) {
            if self.0.len() == KEPT {
                self.0.pop_front();
            }
            self.0.push_back((number, now));
        }
    }

    /// The latest date that an envelope with this echo may be given. It is past the arrival unless
    /// the echo is old, since a sound follower that is idle says something only now and then.
    pub(super) fn latest_date(&self, echo: u64) -> Time {
        self.sent_at(echo).map_or(Time::ZERO, |at| at + STALENESS_MAX - FRESHNESS)
    }

    /// When the envelope of this number was sent, at the earliest, unless that is forgotten.
    pub(super) fn sent_at(&self, echo: u64) -> Option<Time> {
        self.0.iter().rev().find(|&&(number, _)| number <= echo).map(|&(_, at)| at)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn few_times_are_kept_and_only_those_that_allow_no_read_are_forgotten() {
        let (mut times, sent_at) = (SendTimes::default(), Duration::from_millis);
        for number in 1..3_000 {
            times.note(number, sent_at(number));
            assert!(times.0.len() <= KEPT);
            for echo in (1..=number).step_by(7) {
                let until = times.latest_date(echo) + FRESHNESS;
                let exact = sent_at(echo) + STALENESS_MAX;
                assert!(until <= exact);
                assert!(exact < until + GRAIN || exact <= sent_at(number));
            }
        }
    }
}
