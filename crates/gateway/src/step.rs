//! The part of a request that concerns one key, or for `flush_all` one shard.
//!
//! Steps are what wait for each other. So a `get` that is held up by one shard does not hold up
//! the requests that follow it for its keys in other shards.

use std::sync::Arc;

use bytes::Bytes;
use oncue::{Outcome, Time};
use oncue_cache::{Change, Entry, OVERTAKEN, Reply, SUPERSEDED, Timing};

use crate::background::Permit;
use crate::look::Look;
use crate::memory::{Charge, NO_ROOM};

pub(crate) struct Step {
    pub(crate) place: Place,
    pub(crate) shard: usize,
    pub(crate) key: Bytes,
    /// What its connection's [order](crate::order) knows that key by.
    pub(crate) hash: u64,
    pub(crate) action: Action,
    pub(crate) deadline: Time,
    /// When its times to live count from, unless the store is left to say.
    pub(crate) timing: Option<Timing<Time>>,
    /// Only a `noreply` write has one. It goes on after its deadline.
    pub(crate) permit: Option<Box<Permit>>,
    /// The size of its value, if it is a write beyond the short part of its pipeline.
    pub(crate) paced_bytes: Option<u32>,
}

/// What is left of a step that only reads, once it has started. A `get` has hundreds.
pub(crate) struct Read {
    pub(crate) place: Place,
    pub(crate) shard: usize,
    pub(crate) hash: u64,
}

/// Where a step's answer goes.
#[derive(Clone, Copy, Default)]
pub(crate) struct Place {
    /// Its request's number.
    pub(crate) request: usize,
    /// Which of that request's steps it is.
    pub(crate) index: usize,
}

#[derive(Clone)]
pub(crate) enum Action {
    Read,
    /// A read that may go on to change the key.
    Look(Box<Look>),
    /// The change is taken out when it is sent.
    Write(Option<Box<Change>>),
    Flush(std::time::Duration),
}

impl Action {
    pub(crate) fn reads(&self) -> bool {
        matches!(self, Self::Read | Self::Look(_))
    }

    /// Whether it certainly needs the shard's leader.
    pub(crate) fn writes(&self) -> bool {
        match self {
            Self::Read => false,
            Self::Look(look) => look.touch.is_some(),
            Self::Write(_) | Self::Flush(_) => true,
        }
    }
}

/// How a step went, unless it failed.
#[derive(Clone, Default)]
pub(crate) enum Answer {
    #[default]
    Missing,
    Found(Hit),
    Written(Reply),
}

impl Answer {
    /// How much a read has brought.
    pub(crate) fn value_bytes(&self) -> Option<usize> {
        match self {
            Self::Missing => Some(0),
            Self::Found(hit) => Some(hit.entry.value.len()),
            Self::Written(_) => None,
        }
    }
}

/// A value, as it was before the step changed anything.
#[derive(Clone)]
pub(crate) struct Hit {
    pub(crate) entry: Entry,
    /// The step has claimed it.
    pub(crate) has_won: bool,
    /// The key was absent, and the step has stored this.
    pub(crate) is_new: bool,
    /// For the response that the value lies in, unless another hit of its request has that.
    _charge: Option<Arc<Charge>>,
}

impl Hit {
    pub(crate) fn new(entry: Entry, charge: Option<&Arc<Charge>>) -> Self {
        Self { entry, has_won: false, is_new: false, _charge: charge.cloned() }
    }
}

/// Why a step has no answer.
#[derive(Clone, Debug, PartialEq)]
pub(crate) enum Failure {
    Busy,
    Timeout,
    /// The gateway has no room for the keys or the values of a `get`.
    OutOfMemory,
    /// The cache has no room for a write.
    CacheFull,
    Error(String),
}

impl Failure {
    /// Whether the write has not run only because a later one has erased all that it could do.
    pub(crate) fn is_superseded(&self) -> bool {
        matches!(self, Self::Error(message) if message == SUPERSEDED)
    }

    /// Whether the write has not run because it is late, and could have undone another.
    pub(crate) fn is_overtaken(&self) -> bool {
        matches!(self, Self::Error(message) if message == OVERTAKEN)
    }
}

pub(crate) fn result_of_write(outcome: Outcome<Reply>) -> Result<Reply, Failure> {
    match outcome {
        Outcome::Busy(oncue::Refusal::Full) => Err(Failure::CacheFull),
        outcome => result_of(outcome),
    }
}

pub(crate) fn result_of<T>(outcome: Outcome<T>) -> Result<T, Failure> {
    match outcome {
        Outcome::Response(Err(error)) if error.message == NO_ROOM => Err(Failure::OutOfMemory),
        Outcome::Response(result) => result.map_err(|error| Failure::Error(error.message)),
        Outcome::Busy(_) => Err(Failure::Busy),
        Outcome::Timeout => Err(Failure::Timeout),
    }
}
