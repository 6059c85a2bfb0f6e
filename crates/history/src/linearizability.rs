//! Searches, with the porcupine checker, for a legal order of the operations on one key.
//!
//! Values are numbers, so that every operation applies to every value. The search is exponential in
//! the number of timeouts, so move on to a new key after a few.

use std::time::Duration;

use porcupine_rs::{CheckResult, Model};

use crate::{Findings, Promise};

/// Histories that follow the advice above take milliseconds.
const SEARCH_TIME_MAX: Duration = Duration::from_secs(60);

/// An operation, with memcached's meaning.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Request {
    /// A linearizable read.
    Get,
    /// Stores the value.
    Set(u64),
    /// Stores the value if there is none.
    Add(u64),
    /// Stores the value if there is one.
    Replace(u64),
    /// Stores `new` if the value is still `old`. No value may come up twice in a history.
    Swap {
        /// The value whose version the client presents.
        old: u64,
        /// The value to store.
        new: u64,
    },
    /// Adds to the value if there is one.
    Increment(u64),
    /// Removes the value.
    Delete,
}

/// What came back. An operation that ended as `Busy` is left out, since it must have no effect.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Answer {
    /// The value, as read or after an increment.
    Value(u64),
    /// The value was stored or removed.
    Done,
    /// Nothing changed, because of the value that was there.
    Present,
    /// Nothing changed, because there was no value.
    Absent,
    /// It timed out, and may take effect at any later time, or never.
    Unknown,
}

/// One call on the key, which is absent at first.
#[derive(Clone, Copy, Debug)]
pub struct Operation {
    /// Taken before the call.
    pub start_ns: u64,
    /// Taken after the outcome arrived.
    pub end_ns: u64,
    /// What was asked.
    pub request: Request,
    /// What came back.
    pub answer: Answer,
}

impl Request {
    /// The specification: the answer, and the value afterwards.
    pub fn apply(self, value: Option<u64>) -> (Answer, Option<u64>) {
        match (self, value) {
            (Self::Set(new), _) | (Self::Add(new), None) | (Self::Replace(new), Some(_)) => {
                (Answer::Done, Some(new))
            }
            (_, None) => (Answer::Absent, None),
            (Self::Get, Some(number)) => (Answer::Value(number), value),
            (Self::Swap { old, new }, Some(number)) if number == old => (Answer::Done, Some(new)),
            (Self::Swap { .. } | Self::Add(_), Some(_)) => (Answer::Present, value),
            (Self::Increment(step), Some(number)) => {
                let sum = number.wrapping_add(step);
                (Answer::Value(sum), Some(sum))
            }
            (Self::Delete, Some(_)) => (Answer::Done, None),
        }
    }
}

#[derive(Clone)]
struct Key;

impl Model for Key {
    type State = Option<u64>;
    type Op = (Request, Answer);
    type Metadata = ();

    fn init() -> Self::State {
        None
    }

    fn step(&value: &Self::State, &(request, answer): &Self::Op) -> (bool, Self::State) {
        let (right, next) = request.apply(value);
        (answer == right || answer == Answer::Unknown, next)
    }
}

/// Checks one key's operations. A search that runs out of time is a finding, not a pass.
pub fn check(operations: &[Operation]) -> Findings {
    let convert = |operation: &Operation| porcupine_rs::Operation::<Key> {
        client_id: None,
        call_time: operation.start_ns as i64,
        // Taking effect after everything else is the same as never.
        return_time: match operation.answer {
            Answer::Unknown => i64::MAX,
            _ => operation.end_ns as i64,
        },
        op: (operation.request, operation.answer),
        metadata: None,
    };
    let history: Vec<_> = operations.iter().map(convert).collect();
    let mut findings = Findings::default();
    let verdict = match porcupine_rs::check_operations_timeout(&history, SEARCH_TIME_MAX) {
        CheckResult::Ok => return findings,
        CheckResult::Illegal => "no order explains",
        CheckResult::Unknown => "the search gave up on",
    };
    findings.report(Promise::Linearizable, format_args!("{verdict} {operations:?}"));
    findings
}
