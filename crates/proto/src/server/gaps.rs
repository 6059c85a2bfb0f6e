//! The attempts that a session has never had, although it has had later ones.
//!
//! The watermark shuts out whatever may have been here. These are known not to have been, so one
//! whose first datagram was lost can still run, however long its caller takes to send it again.

use std::collections::VecDeque;
use std::ops::Range;

/// Beyond this the eldest is left to the watermark, which is safe.
const GAPS_MAX: usize = 64;

#[derive(Default)]
pub(super) struct Gaps {
    /// In order, and none is empty.
    ranges: VecDeque<Range<u64>>,
    /// One more than the highest attempt that has been here.
    next: u64,
}

impl Gaps {
    pub(super) fn contains(&self, attempt: u64) -> bool {
        self.position(attempt).is_some()
    }

    pub(super) fn are_many(&self) -> bool {
        self.ranges.len() >= GAPS_MAX / 2
    }

    /// Says that `attempt` has been here.
    pub(super) fn fill(&mut self, attempt: u64) {
        let after = attempt.saturating_add(1);
        if attempt >= self.next {
            self.ranges.extend(Some(self.next..attempt).filter(|it| !it.is_empty()));
            self.next = after;
        } else if let Some(position) = self.position(attempt) {
            let Range { start, end } = self.ranges.remove(position).expect("it was found");
            for part in [after..end, start..attempt].into_iter().filter(|it| !it.is_empty()) {
                self.ranges.insert(position, part);
            }
        }
        if self.ranges.len() > GAPS_MAX {
            self.ranges.pop_front();
        }
    }

    /// Says that the caller has finished with every attempt before `floor`.
    pub(super) fn raise_floor(&mut self, floor: u64) {
        while self.ranges.pop_front_if(|it| it.end <= floor).is_some() {}
        self.next = self.next.max(floor);
    }

    fn position(&self, attempt: u64) -> Option<usize> {
        let position = self.ranges.partition_point(|it| it.end <= attempt);
        self.ranges.get(position).filter(|it| it.start <= attempt).map(|_| position)
    }
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeSet;

    use proptest::prelude::*;

    use super::*;

    proptest! {
        #[test]
        fn no_attempt_that_has_been_here_is_in_a_gap(
            attempts in prop::collection::vec(0..400_u64, 0..200),
        ) {
            let (mut gaps, mut been) = (Gaps::default(), BTreeSet::new());
            for attempt in attempts {
                gaps.fill(attempt);
                been.insert(attempt);
                prop_assert!(been.iter().all(|&it| !gaps.contains(it)));
                let mut missed = (0..*been.last().unwrap()).filter(|it| !been.contains(it));
                prop_assert!(been.len() > GAPS_MAX || missed.all(|it| gaps.contains(it)));
            }
        }
    }
}
