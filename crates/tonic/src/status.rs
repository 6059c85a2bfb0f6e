//! oncue's outcomes as gRPC's statuses, and the way back.
//!
//! That a call has not run is told by a status's source, and not by its code or its metadata. A
//! source never leaves its process, so a status that a handler merely passes on cannot claim it.
//! Other clients see only the code, so a write that has run never ends as `UNAVAILABLE`.

use std::error::Error;
use std::sync::Arc;

use http::{HeaderMap, HeaderValue};
use oncue::{ErrorCode, ErrorKind, StreamError, Unanswered};
use tonic::{Code, Status};

use crate::Server;
use crate::envelope::Envelope;

const STREAMS: &str = "oncue-method-streams";

/// The source of a status whose handler says that it has changed nothing.
#[derive(Debug, thiserror::Error)]
#[error("the handler has changed nothing")]
struct Unchanged;

/// For a handler that **has changed nothing**, when another replica or a later try may do better.
/// Its caller tries those, even with a write, and in the end gets `UNAVAILABLE`.
pub fn busy() -> Status {
    let mut status = Status::unavailable("the service is busy; try again later");
    status.set_source(Arc::new(Unchanged));
    status
}

/// A nested call's status, in a handler that **has changed nothing**. If that call was refused,
/// this one is [`busy`] too. Any other status stays as it is.
pub fn unchanged(status: Status) -> Status {
    let was_refused = |source: &(dyn Error + 'static)| {
        matches!(source.downcast_ref(), Some(Unanswered::Busy(_)))
            || matches!(source.downcast_ref(), Some(oncue_names::Error::NoHost(_)))
    };
    if status.source().is_some_and(was_refused) { busy() } else { status }
}

pub(crate) fn is_busy(status: &Status) -> bool {
    status.source().is_some_and(|source| source.is::<Unchanged>())
}

/// The code of the error that a response reports, if any.
pub(crate) fn error_in(response: &Envelope) -> Option<ErrorCode> {
    let code = crate::code_in(&response.headers, &response.trailers)?;
    (code != Code::Ok).then(|| ErrorCode::new(code as u8))
}

/// Turns the `UNAVAILABLE` of a write that has run into `INTERNAL`, since clients retry the first.
pub(crate) fn forbid_retry<Answerer: Server>(fields: &mut HeaderMap) {
    let code = fields.get(Status::GRPC_STATUS).map(|code| Code::from_bytes(code.as_bytes()));
    if code != Some(Code::Unavailable) {
        return;
    }
    // The details repeat the code, and some clients believe that copy.
    fields.remove(Status::GRPC_STATUS_DETAILS);
    let text = crate::text_in(fields, &HeaderMap::new());
    let message = match Answerer::IS_PROXY {
        true => format!(
            "the write may have run, and ended with UNAVAILABLE: {text}. See its server's log"
        ),
        false => format!(
            "the write has run at least in part, and ended with UNAVAILABLE: {text}. If its \
             handler had changed nothing, have it use `oncue_tonic::busy` or `oncue_tonic::unchanged`"
        ),
    };
    Status::internal(message).add_header(fields).expect("a message is escaped for its field");
}

/// The status of a call that ended so. It has `unanswered` as its source.
pub fn of_unanswered(unanswered: Unanswered) -> Status {
    let code = match &unanswered {
        Unanswered::Busy(_) => Code::Unavailable,
        Unanswered::Timeout => Code::DeadlineExceeded,
        Unanswered::Error(error) => match error.kind {
            ErrorKind::UnknownMethod => Code::Unimplemented,
            ErrorKind::TooLarge => Code::ResourceExhausted,
            ErrorKind::Denied => Code::PermissionDenied,
            _ => Code::Internal,
        },
    };
    let mut status = Status::new(code, unanswered.to_string());
    status.set_source(Arc::new(unanswered));
    status
}

/// As with a unary call, only a stream that has not run, or that reads, ends as `UNAVAILABLE`.
pub(crate) fn of_stream_error(error: StreamError, is_read: bool) -> Status {
    match error {
        StreamError::Busy(why) => of_unanswered(Unanswered::Busy(why)),
        StreamError::Error(error) => of_unanswered(Unanswered::Error(error)),
        StreamError::TooMany => Status::unavailable(error.to_string()),
        StreamError::Timeout => Status::deadline_exceeded(error.to_string()),
        StreamError::Cancelled => Status::cancelled(error.to_string()),
        _ if is_read => Status::unavailable(error.to_string()),
        _ => Status::internal(format!("{error}. It may have run")),
    }
}

pub(crate) fn as_trailers(status: &Status) -> HeaderMap {
    let mut trailers = HeaderMap::new();
    if status.add_header(&mut trailers).is_err() {
        trailers.insert(Status::GRPC_STATUS, HeaderValue::from(Code::Internal as i32));
    }
    trailers
}

pub(crate) fn not_unary(path: &str) -> Status {
    Status::unimplemented(format!(
        "{path} is a streaming method; call it outside a page, from a release that has streams"
    ))
}

/// A host's answer to a unary call of a method that streams. A caller that can then opens a stream.
pub(crate) fn streaming(path: &str) -> Envelope {
    let mut response = crate::server::failed(not_unary(path));
    response.headers.insert(STREAMS, HeaderValue::from_static("1"));
    response
}

/// A handler may pass such an answer on, and its caller would then run it again as a stream.
pub(crate) fn deny_streaming(response: &mut Envelope) {
    response.headers.remove(STREAMS);
}

pub(crate) fn is_streaming(response: &Envelope) -> bool {
    response.headers.contains_key(STREAMS)
}

pub(crate) fn unended(path: &str) -> Status {
    Status::unimplemented(format!(
        "{path} has not run, since its request did not end after one message; give its host or its \
         gateway the descriptors. If it is a unary method, upgrade its caller or gateway"
    ))
}

pub(crate) fn several_messages(path: &str) -> Status {
    Status::unimplemented(format!(
        "{path} has not run, since it is taken for unary and its request has several messages; if \
         it streams, give its host and its gateway descriptors that say so"
    ))
}

/// A tower layer may answer in plain HTTP.
pub(crate) fn of_http(status: http::StatusCode) -> Status {
    let text = format!("a layer of the service answered with HTTP status {status}");
    Status::new(code_of_http(status), text)
}

/// What gRPC's specification has its clients make of an answer in plain HTTP.
pub fn code_of_http(status: http::StatusCode) -> Code {
    match status.as_u16() {
        400 => Code::Internal,
        401 => Code::Unauthenticated,
        403 => Code::PermissionDenied,
        404 => Code::Unimplemented,
        429 | 502..=504 => Code::Unavailable,
        _ => Code::Unknown,
    }
}
