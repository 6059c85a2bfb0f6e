//! How a call ends.

use oncue_proto::{Buffer, Ending, Refusal, Status};

/// Hears how calls end, without a future for each.
pub trait Sink: Send + Sync {
    /// Called exactly once for each call, on any thread. It may start further calls. It usually
    /// runs on a polling core, so it must not block.
    fn finish(&self, token: u64, outcome: Outcome<Buffer>);

    /// Takes all of `outcomes`, which are of one page's calls that ended together, in place of a
    /// [`finish`](Self::finish) for each.
    fn finish_many(&self, outcomes: &mut Vec<(u64, Outcome<Buffer>)>) {
        outcomes.drain(..).for_each(|(token, outcome)| self.finish(token, outcome));
    }
}

/// The one result of a call.
#[derive(Clone, Debug, PartialEq, Eq)]
#[must_use]
pub enum Outcome<T> {
    /// The call was answered, with a value or with an error.
    Response(Result<T, CallError>),
    /// The call was refused, for this reason. A write has not run, and never will.
    Busy(Refusal),
    /// No answer came in time. A write may have run, once, or may still.
    Timeout,
}

impl<T> Outcome<T> {
    /// Turns the value, if there is one, into another or into an error.
    pub fn and_then<U>(self, convert: impl FnOnce(T) -> Result<U, CallError>) -> Outcome<U> {
        match self {
            Self::Response(result) => Outcome::Response(result.and_then(convert)),
            Self::Busy(why) => Outcome::Busy(why),
            Self::Timeout => Outcome::Timeout,
        }
    }

    /// Whether the call was refused, for any reason.
    pub fn is_busy(&self) -> bool {
        matches!(self, Self::Busy(_))
    }

    /// The value, with everything else as an error.
    pub fn into_result(self) -> Result<T, Unanswered> {
        match self {
            Self::Response(result) => result.map_err(Unanswered::Error),
            Self::Busy(why) => Err(Unanswered::Busy(why)),
            Self::Timeout => Err(Unanswered::Timeout),
        }
    }
}

impl From<Ending> for Outcome<Buffer> {
    fn from(ending: Ending) -> Self {
        let (status, body) = match ending {
            Ending::Response(status, body) => (status, body),
            Ending::Busy(why) => return Self::Busy(why),
            Ending::Timeout => return Self::Timeout,
        };
        let kind = match status {
            Status::Ok => return Self::Response(Ok(body)),
            Status::Failed => ErrorKind::Service,
            Status::UnknownMethod => ErrorKind::UnknownMethod,
            Status::Panicked => ErrorKind::Panicked,
            Status::TooLarge => ErrorKind::TooLarge,
            Status::Undecodable => ErrorKind::Undecodable,
            Status::Denied => ErrorKind::Denied,
        };
        Self::Response(Err(CallError { kind, message: String::from_utf8_lossy(&body).into() }))
    }
}

impl From<Outcome<Buffer>> for Ending {
    fn from(outcome: Outcome<Buffer>) -> Self {
        let CallError { kind, message } = match outcome {
            Outcome::Response(Ok(body)) => return Self::Response(Status::Ok, body),
            Outcome::Response(Err(error)) => error,
            Outcome::Busy(why) => return Self::Busy(why),
            Outcome::Timeout => return Self::Timeout,
        };
        let status = match kind {
            ErrorKind::Service => Status::Failed,
            ErrorKind::UnknownMethod => Status::UnknownMethod,
            ErrorKind::Panicked => Status::Panicked,
            ErrorKind::TooLarge => Status::TooLarge,
            ErrorKind::Undecodable => Status::Undecodable,
            ErrorKind::Denied => Status::Denied,
        };
        Self::Response(status, message.into_bytes().into())
    }
}

/// An answer that is not a value.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
#[error("{message}")]
pub struct CallError {
    /// What sort of error it is.
    pub kind: ErrorKind,
    /// What happened, and what to change.
    pub message: String,
}

/// The sorts of [`CallError`].
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
#[non_exhaustive]
pub enum ErrorKind {
    /// The handler returned its own error.
    Service,
    /// The host has no such service or method, or the two sides disagree on whether it writes.
    UnknownMethod,
    /// The handler panicked, or the code that was to make the request did.
    Panicked,
    /// The request or the response was over [`MESSAGE_BYTES_MAX`](oncue_proto::MESSAGE_BYTES_MAX).
    TooLarge,
    /// The request or the response was not of the method's type.
    Undecodable,
    /// The server's credential does not let this workload call the method. A denied write has not
    /// run. An earlier attempt of a denied read may have, while the workload was still allowed.
    Denied,
}

/// Any [`Outcome`] but a value.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum Unanswered {
    /// The answer was an error.
    #[error(transparent)]
    Error(CallError),
    /// As [`Outcome::Busy`].
    #[error("the call was refused: {0}")]
    Busy(Refusal),
    /// As [`Outcome::Timeout`].
    #[error("no answer came in time; check that its servers are up and have this host's secret")]
    Timeout,
}
