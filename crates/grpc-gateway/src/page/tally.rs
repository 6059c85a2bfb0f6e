//! What the pages have come to.

use std::sync::atomic::{AtomicU64, Ordering::Relaxed};

use oncue_operate::metrics::Page;
use tonic::Code;

use super::outcome::Index;
use crate::messages::Busy;

/// By [`Busy`]'s numbers. A hole that was not refused has timed out.
const HOLES: [&str; 1 + Busy::NoHost as usize] = [
    "timeout",
    "overloaded",
    "deadline",
    "declined",
    "unreachable",
    "caller_overloaded",
    "stopped",
    "full",
    "no_host",
];

#[derive(Default)]
pub(crate) struct Tally {
    whole: AtomicU64,
    holed: AtomicU64,
    holes: [AtomicU64; HOLES.len()],
    hits: AtomicU64,
    misses: AtomicU64,
}

impl Tally {
    /// Says whether it is a hole: an entry that was refused, or had no answer in time.
    pub(super) fn count_entry(&self, index: Index, code: Code, busy: Busy) -> bool {
        let is_hole = busy != Busy::None || code == Code::DeadlineExceeded;
        let count = match (index, code) {
            _ if is_hole => &self.holes[busy as usize],
            (Index::Read(_), Code::Ok) => &self.hits,
            (Index::Read(_), Code::NotFound) => &self.misses,
            _ => return false,
        };
        count.fetch_add(1, Relaxed);
        is_hole
    }

    pub(super) fn count_page(&self, has_holes: bool) {
        let count = if has_holes { &self.holed } else { &self.whole };
        count.fetch_add(1, Relaxed);
    }

    pub(crate) fn add_to(&self, page: &mut Page) {
        let mut add = |name, help, label, count: &AtomicU64| {
            page.counter(name, help, &[label], count.load(Relaxed) as f64);
        };
        for (outcome, count) in [("whole", &self.whole), ("holed", &self.holed)] {
            let help = "Pages whose clients waited for their end.";
            add("gateway_pages", help, ("outcome", outcome), count);
        }
        for (reason, count) in HOLES.into_iter().zip(&self.holes) {
            let help = "Pages' calls and reads that were refused or timed out.";
            add("gateway_page_holes", help, ("reason", reason), count);
        }
        for (outcome, count) in [("hit", &self.hits), ("miss", &self.misses)] {
            let help = "Pages' reads that the store answered.";
            add("gateway_page_reads", help, ("outcome", outcome), count);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn each_reason_has_the_name_that_clients_know() {
        for (number, name) in (0..).zip(HOLES).skip(1) {
            assert!(Busy::try_from(number).unwrap().as_str_name().ends_with(&name.to_uppercase()));
        }
        assert!(Busy::try_from(HOLES.len() as i32).is_err());
    }
}
