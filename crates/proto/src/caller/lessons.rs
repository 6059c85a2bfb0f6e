//! What a lane has learned of methods, and has not yet told the others.
//!
//! Lanes share their [`Estimate`]s, and each change to one costs them all a cache miss. So once an
//! estimate has settled, a lane adds responses up, and passes on several at a time.

use std::time::Duration;

use arrayvec::ArrayVec;

use super::origin::Estimate;

const METHODS_MAX: usize = 16;

/// A lesson is passed on when it has this many responses, or this many bytes.
const RESPONSES_MAX: u32 = 16;
const BYTES_MAX: u32 = 64 << 10;

/// The sums of some responses of one method.
#[derive(Clone, Copy, Default)]
pub(super) struct Lesson {
    pub(super) responses: u32,
    pub(super) waits: Duration,
    /// How many of them were on time.
    pub(super) on_time: u32,
    /// How many of them have had their sizes added.
    pub(super) sized: u32,
    pub(super) bytes: u32,
}

/// Each by its estimate's address, which is only compared.
#[derive(Default)]
pub(super) struct Lessons {
    open: ArrayVec<(usize, Lesson), METHODS_MAX>,
    evictions: usize,
}

impl Lessons {
    /// Adds the `lesson` of one response.
    #[inline]
    pub(super) fn add(&mut self, estimate: &Estimate, lesson: Lesson) {
        let address = std::ptr::from_ref(estimate).addr();
        let Some((_, sum)) = self.open.iter_mut().find(|(other, _)| *other == address) else {
            if estimate.is_settled() && self.open.try_push((address, Lesson::default())).is_err() {
                self.evictions += 1;
                self.open[self.evictions % METHODS_MAX] = (address, Lesson::default());
            }
            return estimate.learn(lesson);
        };
        sum.responses += lesson.responses;
        sum.waits += lesson.waits;
        sum.on_time += lesson.on_time;
        sum.sized += lesson.sized;
        sum.bytes += lesson.bytes;
        if sum.responses >= RESPONSES_MAX || sum.bytes >= BYTES_MAX {
            estimate.learn(std::mem::take(sum));
        }
    }
}
