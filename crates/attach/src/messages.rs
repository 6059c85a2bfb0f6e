//! What a host and a service say to each other, in a seat or on the line.

use std::net::SocketAddr;
use std::time::Duration;

use arrayvec::ArrayVec;
use oncue_host::{Access, ErrorKind, Outcome};
use oncue_proto::{Answer, Buffer, Ending, ErrorCode, REPLICAS_MAX, Refusal, Status};
use serde::{Deserialize, Serialize};

use crate::seat::Garbled;

/// Goes up with any change to these messages or to a seat, other than one that a service asks for
/// behind its `Hello`. The first two of each kind never change.
pub(crate) const VERSION: u32 = 8;

/// Bounds what a core does for one turn, besides its answer. More go by the line.
pub(crate) const MESSAGES_A_TURN_MAX: usize = 512;

pub(crate) type Addresses = ArrayVec<SocketAddr, REPLICAS_MAX>;

/// Whether a call with so many replicas may have been drawn from more. Only then does its service
/// choose among them, and so need to know which are silent.
pub(crate) fn may_be_drawn(replicas: &Addresses) -> bool {
    replicas.is_full()
}

/// From a service.
#[derive(Debug, Serialize, Deserialize)]
#[expect(clippy::large_enum_variant, reason = "calls are the most usual, and are never stored")]
pub(crate) enum ToHost<'a> {
    Hello {
        version: u32,
        name: &'a str,
        methods: &'a str,
    },
    /// Its workers are parked, and it can take over from a process that started before it.
    Ready {
        started_at_ns: u64,
    },
    /// It wants no new requests.
    Leave,
    /// In a seat only: the end of the turn's request.
    Answer(Verdict<'a>),
    /// In a seat only: the turn's request is waiting for something.
    Waiting,
    /// A request that was waiting wants another turn.
    Wake {
        request: u64,
    },
    Call(Outgoing<'a>),
    Cancel {
        call: u64,
    },
    /// A call that goes nowhere, and times out at that time.
    Timer {
        call: u64,
        at_ns: u64,
    },
    /// This follows `Hello` in its letter. Without it, a host of the last release would send no
    /// `EndedAmidSilence` or `FellSilent`.
    TakesSilences,
}

/// From its host.
#[derive(Debug, Serialize, Deserialize)]
pub(crate) enum ToService<'a> {
    Refused {
        reason: &'a str,
    },
    /// The seats' and the bays' files follow together, and then a socket for each core's recalls.
    Welcome(Welcome),
    /// Requests go to this process from now on.
    Attached,
    /// They go elsewhere. The line closes once those that it has are answered.
    Released,
    /// In a seat only, and last in its turn.
    Start(Incoming<'a>),
    /// Likewise.
    Resume {
        request: u64,
    },
    Ended {
        call: u64,
        verdict: Verdict<'a>,
    },
    /// On the line only, and once for a request: its caller has given it up.
    Cancelled {
        request: u64,
    },
    /// In place of `Ended`, for a call that may have been drawn from a pool, if any of its replicas
    /// is silent.
    EndedAmidSilence {
        call: u64,
        verdict: Verdict<'a>,
        silent: Vec<SocketAddr>,
    },
    /// On the line only: a replica of an earlier call of that kind is silent now, or is leaving.
    FellSilent(SocketAddr),
}

/// What a process needs to start its workers.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct Welcome {
    /// For each core, the CPU that it is pinned to.
    pub(crate) cpus: Vec<Option<usize>>,
    pub(crate) last_turn: u32,
    pub(crate) hang_limit: Duration,
    /// The host's address and its aliases.
    pub(crate) addresses: Vec<SocketAddr>,
}

/// A request for the service to answer.
#[derive(Debug, Serialize, Deserialize)]
pub(crate) struct Incoming<'a> {
    pub(crate) request: u64,
    pub(crate) arrived_at_ns: u64,
    pub(crate) start_by_ns: u64,
    /// Its workload and what that may do, unless all hosts share one secret.
    #[serde(borrow)]
    pub(crate) caller: Option<(&'a str, Option<Access>)>,
    pub(crate) method: u32,
    /// The offset and the length of its payload, if that is in a bay and not in `content`.
    pub(crate) bay: Option<(usize, usize)>,
    #[serde(borrow)]
    pub(crate) content: Content<'a>,
}

/// A call for the host to make on the service's behalf.
#[derive(Debug, Serialize, Deserialize)]
pub(crate) struct Outgoing<'a> {
    pub(crate) call: u64,
    pub(crate) replicas: Addresses,
    /// Which of them to try first, if it matters.
    pub(crate) preferred: Option<u8>,
    pub(crate) service: u32,
    pub(crate) method: u32,
    pub(crate) may_hedge: bool,
    pub(crate) may_retry: bool,
    #[serde(borrow)]
    pub(crate) content: Content<'a>,
}

/// What every call has, in either direction.
#[derive(Debug, Serialize, Deserialize)]
pub(crate) struct Content<'a> {
    pub(crate) is_write: bool,
    pub(crate) is_traced: bool,
    pub(crate) deadline_ns: u64,
    pub(crate) priority: u8,
    #[serde(with = "serde_bytes")]
    pub(crate) payload: &'a [u8],
}

/// How a call ended, in either direction.
#[derive(Debug, Serialize, Deserialize)]
pub(crate) enum Verdict<'a> {
    Response(#[serde(with = "StatusCode")] Status, #[serde(with = "serde_bytes")] &'a [u8]),
    /// The reason is of a call. A request's host has its own.
    Busy(#[serde(with = "RefusalCode")] Refusal),
    /// For a request, its handler declined it. For a call, it timed out.
    Nothing,
    /// A response that reports an error, with that error's code.
    Failed(u8, #[serde(with = "serde_bytes")] &'a [u8]),
}

#[derive(Serialize, Deserialize)]
#[serde(remote = "Status")]
enum StatusCode {
    Ok,
    Failed,
    UnknownMethod,
    Panicked,
    TooLarge,
    Undecodable,
    Denied,
}

#[derive(Serialize, Deserialize)]
#[serde(remote = "Refusal")]
enum RefusalCode {
    Overloaded,
    Deadline,
    Declined,
    Unreachable,
    CallerOverloaded,
    Stopped,
    Full,
}

impl<'a> From<&'a Answer> for Verdict<'a> {
    fn from(answer: &'a Answer) -> Self {
        match answer {
            Answer::Response(status, body) => Self::Response(*status, body),
            Answer::Failed(code, body) => Self::Failed(code.number(), body),
            Answer::Busy => Self::Busy(Refusal::Deadline),
            Answer::Declined => Self::Nothing,
        }
    }
}

impl From<Verdict<'_>> for Answer {
    fn from(verdict: Verdict<'_>) -> Self {
        match verdict {
            Verdict::Response(status, body) => Self::Response(status, body.into()),
            Verdict::Failed(code, body) => Self::Failed(ErrorCode::new(code), body.into()),
            Verdict::Busy(_) => Self::Busy,
            Verdict::Nothing => Self::Declined,
        }
    }
}

impl<'a> From<&'a Outcome<Buffer>> for Verdict<'a> {
    fn from(outcome: &'a Outcome<Buffer>) -> Self {
        let error = match outcome {
            Outcome::Response(Ok(body)) => return Self::Response(Status::Ok, body),
            Outcome::Response(Err(error)) => error,
            Outcome::Busy(why) => return Self::Busy(*why),
            Outcome::Timeout => return Self::Nothing,
        };
        let status = match error.kind {
            ErrorKind::UnknownMethod => Status::UnknownMethod,
            ErrorKind::Panicked => Status::Panicked,
            ErrorKind::TooLarge => Status::TooLarge,
            ErrorKind::Undecodable => Status::Undecodable,
            ErrorKind::Denied => Status::Denied,
            _ => Status::Failed,
        };
        // Replacing what was not UTF-8 can have made the text longer than any message.
        let text = error.message.as_bytes();
        Self::Response(status, &text[..text.len().min(oncue_proto::MESSAGE_BYTES_MAX)])
    }
}

impl From<Verdict<'_>> for Outcome<Buffer> {
    fn from(verdict: Verdict<'_>) -> Self {
        match verdict {
            Verdict::Response(status, body) => Ending::Response(status, body.into()).into(),
            Verdict::Failed(_, body) => Self::Response(Ok(body.into())),
            Verdict::Busy(why) => Self::Busy(why),
            Verdict::Nothing => Self::Timeout,
        }
    }
}

pub(crate) fn append(bytes: &mut Vec<u8>, message: &impl Serialize) {
    postcard::to_io(message, bytes).expect("a vector takes any message");
}

/// The messages in `bytes`. It ends after the first that is not one.
pub(crate) fn each<'a, Message: Deserialize<'a>>(
    mut bytes: &'a [u8],
) -> impl Iterator<Item = Result<Message, Garbled>> {
    std::iter::from_fn(move || {
        let rest = Some(std::mem::take(&mut bytes)).filter(|rest| !rest.is_empty())?;
        Some(postcard::take_from_bytes(rest).map_err(|_| Garbled).map(|(message, rest)| {
            bytes = rest;
            message
        }))
    })
}
