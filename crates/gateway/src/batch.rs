//! The requests that a connection reads together, and the one deadline that they share.
//!
//! A request often has to wait for the ones before it, and that wait comes out of its own time.
//! A long pipeline would run out of time in this way even on a healthy store. So its batch ends as
//! soon as the store has answered something, and the rest stays in the socket, unread. While the
//! store answers nothing, the batch goes on, and what cannot start in time is refused.

use oncue::{Outcome, Time};

/// A pipeline of up to this many requests is one batch, so its client can count on all the replies
/// within one timeout. A store with fast disks runs so many in turn in under half of the default.
const SHORT_PIPELINE_REQUESTS_MAX: usize = 32;

/// The progress of one batch.
#[derive(Default)]
pub(crate) struct Batch {
    pub(crate) deadline: Time,
    requests: usize,
    has_answer: bool,
    /// Unknown until it matters, because finding out takes a second parse.
    is_in_long_pipeline: Option<bool>,
    has_left_requests_unread: bool,
}

impl Batch {
    /// The batch that follows this one on its connection.
    pub(crate) fn next(&self, deadline: Time) -> Self {
        let is_in_long_pipeline = self.has_left_requests_unread.then_some(true);
        Self { deadline, is_in_long_pipeline, ..Self::default() }
    }

    /// Records how a call to the store ended.
    pub(crate) fn note<T>(&mut self, outcome: &Outcome<T>) {
        self.has_answer |= matches!(outcome, Outcome::Response(_));
    }

    /// Adds one more request, or returns false if the batch ends before it. `count_later` counts
    /// the requests that have arrived after that one, up to the limit that it is given.
    pub(crate) fn try_add(&mut self, count_later: impl FnOnce(usize) -> usize) -> bool {
        self.requests += 1;
        let is_long = || {
            self.requests + count_later(SHORT_PIPELINE_REQUESTS_MAX) > SHORT_PIPELINE_REQUESTS_MAX
        };
        self.has_left_requests_unread =
            self.has_answer && *self.is_in_long_pipeline.get_or_insert_with(is_long);
        !self.has_left_requests_unread
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// The sizes of the batches in which a pipeline is read, if each request waits for the last.
    fn sizes(mut unread: usize, outcome: &Outcome<()>) -> Vec<usize> {
        let (mut batch, mut sizes) = (Batch::default(), vec![0]);
        while unread > 0 {
            if batch.try_add(|most| most.min(unread - 1)) {
                unread -= 1;
                *sizes.last_mut().unwrap() += 1;
                batch.note(outcome);
            } else {
                batch = batch.next(Time::ZERO);
                sizes.push(0);
            }
        }
        sizes
    }

    #[test]
    fn only_a_long_pipeline_that_the_store_answers_is_read_in_parts() {
        let answer = Outcome::Response(Ok(()));
        assert_eq!(sizes(32, &answer), [32]);
        assert_eq!(sizes(33, &answer), [1; 33]);
        assert_eq!(sizes(1000, &Outcome::Timeout), [1000]);
    }
}
