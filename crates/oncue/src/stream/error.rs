//! How a stream fails.

use crate::{CallError, Failure, Refusal, Unanswered};

/// Why a stream gives or takes no more messages.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
#[non_exhaustive]
pub enum StreamError {
    /// No host took the stream, or its handler said that it had changed nothing.
    #[error("{}", Unanswered::Busy(*.0))]
    Busy(Refusal),
    /// Each host has as many streams as it takes from this caller. The handler has not run.
    #[error("the service has too many open streams; close some, or raise its limit")]
    TooMany,
    /// The handler's own error, or one that a call could have had.
    #[error(transparent)]
    Error(CallError),
    /// The stream's deadline has passed. Its handler may have run.
    #[error("the stream's deadline has passed")]
    Timeout,
    /// The caller has given the stream up.
    #[error("the stream's caller has cancelled it")]
    Cancelled,
    /// The stream broke. Its handler may have run, and the last messages may not have arrived.
    #[error(transparent)]
    Lost(Loss),
    /// The handler has returned, so it takes no more. The caller's receiver has its outcome.
    #[error("the stream's handler has returned")]
    Ended,
}

/// Why a stream broke.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
#[non_exhaustive]
pub enum Loss {
    /// The other side has died, has paused or is cut off.
    #[error("the stream's other side has been silent for 5 s; check that it is up")]
    Silent,
    /// Its host or service has restarted, or had given the caller up.
    #[error("the stream's host no longer knows it, and may have restarted; open it again")]
    Forgotten,
    /// The host at either side is stopping.
    #[error("the stream's host is stopping; open it again")]
    Stopping,
    /// The other side broke the protocol.
    #[error("the stream's other side sent something that makes no sense; see its log")]
    Garbled,
    /// It writes, and its service's shards have changed since it was opened.
    #[error("the stream's host no longer has its shard; open it again")]
    Moved,
    /// It writes, and its caller has lost a right that it needs.
    #[error("the policy no longer allows this stream; give its workload the right back")]
    Revoked,
}

/// Lets a handler use `?` on its own stream, and on those that it opens.
impl From<StreamError> for Failure {
    fn from(error: StreamError) -> Self {
        Self::Error(error.to_string())
    }
}
