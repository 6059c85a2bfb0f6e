//! What a service has answered to the latest openings of streams.
//!
//! An opening is a read, so it runs again whenever its answer is lost or late. Each run would take
//! a place, and its caller learns the token of only one.

use std::num::NonZeroUsize;

use lru::LruCache;
use parking_lot::Mutex;

use crate::Failure;
use crate::stream::Opened;

/// Repeats come within a few timeouts. A later one only takes a place until its patience ends.
const KEPT: NonZeroUsize = NonZeroUsize::new(4096).unwrap();

/// By the number that each one's caller drew. One that is still running has no answer.
pub(super) struct Openings(Mutex<LruCache<u64, Option<Opened>>>);

impl Openings {
    pub(super) fn new() -> Self {
        Self(Mutex::new(LruCache::new(KEPT)))
    }

    /// Runs `open`, unless this opening has an answer or is getting one on another core.
    pub(super) fn once(
        &self,
        number: Option<u64>,
        open: impl FnOnce() -> Result<Opened, Failure>,
    ) -> Result<Opened, Failure> {
        let Some(number) = number else { return open() };
        let mut kept = self.0.lock();
        if let Some(earlier) = kept.get(&number) {
            return earlier.ok_or(Failure::Busy);
        }
        kept.put(number, None);
        // It runs a user's code, which other cores must not wait for.
        drop(kept);
        let answer = open();
        match answer {
            Ok(opened) => self.0.lock().put(number, Some(opened)),
            Err(_) => self.0.lock().pop(&number),
        };
        answer
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::stream::Token;

    fn place() -> Result<Opened, Failure> {
        Ok(Opened { token: Some(Token::random()) })
    }

    fn token(answer: Result<Opened, Failure>) -> Token {
        answer.unwrap().token.unwrap()
    }

    #[test]
    fn only_a_repeat_gets_the_same_place() {
        let openings = Openings::new();
        let first = token(openings.once(Some(1), place));
        assert_eq!(token(openings.once(Some(1), || panic!("it ran twice"))), first);
        assert_ne!(token(openings.once(Some(2), place)), first);
        assert_ne!(token(openings.once(None, place)), token(openings.once(None, place)));
    }

    #[test]
    fn a_repeat_beside_the_first_run_is_declined_and_one_after_a_failure_runs() {
        let openings = Openings::new();
        let beside = openings.once(Some(1), || openings.once(Some(1), place));
        assert!(matches!(beside, Err(Failure::Busy)));
        assert!(openings.once(Some(1), place).is_ok());
    }
}
