//! What stands for a page's call, and what is given for it.

use std::fmt;
use std::time::Duration;

use crate::client::pending::undecodable;
use crate::{Buffer, Outcome, Time};

/// Turns a response into its type, or says what is wrong with it.
pub type Decode<T> = fn(Buffer) -> Result<T, String>;

/// One call of a [`Page`](crate::Page), whose response is a `T`.
pub struct Handle<T> {
    pub(super) page: u64,
    number: usize,
    decode: Decode<T>,
}

/// A call's outcome, and when it came.
#[derive(Clone, Debug, PartialEq, Eq)]
#[must_use]
pub struct Timed<T> {
    /// How the call ended.
    pub outcome: Outcome<T>,
    /// From when its round was sent until `ended_at`.
    pub took: Duration,
    /// When the page had the outcome, which may be well before its task looked.
    pub ended_at: Time,
}

impl<T> Handle<T> {
    pub(super) fn new(page: u64, number: usize, decode: Decode<T>) -> Self {
        Self { page, number, decode }
    }

    /// How many calls were added to its page before it.
    pub fn number(self) -> usize {
        self.number
    }

    pub(super) fn decode(self, Timed { outcome, took, ended_at }: Timed<Buffer>) -> Timed<T> {
        let outcome = outcome.and_then(|body| (self.decode)(body).map_err(undecodable));
        Timed { outcome, took, ended_at }
    }
}

impl<T> Timed<T> {
    pub(super) fn new(outcome: Outcome<T>, sent_at: Time, ended_at: Time) -> Self {
        Self { outcome, took: ended_at - sent_at, ended_at }
    }
}

// Deriving these would ask the same of the response's type.
impl<T> Copy for Handle<T> {}

impl<T> Clone for Handle<T> {
    fn clone(&self) -> Self {
        *self
    }
}

impl<T> fmt::Debug for Handle<T> {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.debug_tuple("Handle").field(&self.number).finish()
    }
}
