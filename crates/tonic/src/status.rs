//! oncue's outcomes as gRPC's statuses, and the way back.
//!
//! That a call has not run is told by a status's source, and not by its code or its metadata. A
//! source never leaves its process, so a status that a handler merely passes on cannot claim it.
//! Other clients see only the code, so a write that has run never passes `UNAVAILABLE` on.

use std::error::Error;
use std::sync::Arc;

use http::header::CONTENT_TYPE;
use http::{HeaderMap, HeaderName, HeaderValue};
use oncue::{ErrorKind, Unanswered};
use tonic::{Code, Status};

use crate::envelope::Envelope;

/// A channel puts this in the metadata of a service's `UNAVAILABLE`. tonic keeps it through a `?`,
/// so a server can tell that status from one that its own handler has made.
pub const PASSED_ON_KEY: HeaderName = HeaderName::from_static("oncue-passed-on");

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

fn is_unavailable(fields: &HeaderMap) -> bool {
    fields.get(Status::GRPC_STATUS).is_some_and(|code| code == "14")
}

pub(crate) fn mark_if_unavailable(fields: &mut HeaderMap) {
    if is_unavailable(fields) {
        fields.insert(PASSED_ON_KEY, HeaderValue::from_static("1"));
    }
}

/// How tonic's clients start the message of a status that they make of a proxy's plain HTTP.
const OF_PLAIN_HTTP: &str = "grpc-status header missing";

/// A status that has a source was made by a channel, ours or tonic's, and not by the handler. One
/// that tonic's client read off a response has that response's headers, which no handler would set.
pub(crate) fn mark_if_made_elsewhere(status: &Status, fields: &mut HeaderMap) {
    if status.source().is_some()
        || status.metadata().contains_key(CONTENT_TYPE.as_str())
        || status.message().starts_with(OF_PLAIN_HTTP)
    {
        mark_if_unavailable(fields);
    }
}

/// Clients try `UNAVAILABLE` again, so a write's handler that passes it on gives `INTERNAL`.
pub(crate) fn own_up(fields: &mut HeaderMap, is_write: bool) {
    if fields.remove(PASSED_ON_KEY).is_some()
        && is_write
        && let Some(status) = Status::from_header_map(fields)
        && status.code() == Code::Unavailable
    {
        let message = format!(
            "the write has run at least in part, and then found something unavailable: {}. If its \
             handler had changed nothing, have it use `oncue_tonic::unchanged`",
            status.message()
        );
        let _ = Status::internal(message).add_header(fields);
    }
}

/// A write's `UNAVAILABLE` that looks like its handler's own may yet be from a nested call's
/// trailers. gRPC never retries a call whose headers have come, so the status follows them.
pub(crate) fn forbid_retry(response: &mut Envelope) {
    if is_unavailable(&response.headers) && response.trailers.is_empty() && response.body.is_empty()
    {
        std::mem::swap(&mut response.headers, &mut response.trailers);
        response
            .headers
            .extend(response.trailers.remove(CONTENT_TYPE).map(|it| (CONTENT_TYPE, it)));
    }
}

/// The status has `unanswered` as its source.
pub(crate) fn of_unanswered(unanswered: Unanswered) -> Status {
    let code = match &unanswered {
        Unanswered::Busy(_) => Code::Unavailable,
        Unanswered::Timeout => Code::DeadlineExceeded,
        Unanswered::Error(error) => match error.kind {
            ErrorKind::UnknownMethod => Code::Unimplemented,
            ErrorKind::TooLarge => Code::ResourceExhausted,
            _ => Code::Internal,
        },
    };
    let mut status = Status::new(code, unanswered.to_string());
    status.set_source(Arc::new(unanswered));
    status
}

pub(crate) fn streaming(service: &str, method: &str) -> Status {
    Status::unimplemented(format!(
        "{service}/{method} is a streaming method, and oncue carries only unary ones; serve it \
         over HTTP/2, or send its messages as unary calls"
    ))
}

/// A tower layer may answer in plain HTTP. gRPC's specification says what its clients make of that.
pub(crate) fn of_http(status: http::StatusCode) -> Status {
    let code = match status.as_u16() {
        400 => Code::Internal,
        401 => Code::Unauthenticated,
        403 => Code::PermissionDenied,
        404 => Code::Unimplemented,
        429 | 502..=504 => Code::Unavailable,
        _ => Code::Unknown,
    };
    let mut made =
        Status::new(code, format!("a layer of the service answered with HTTP status {status}"));
    // With these two, the layer passes on a failure of what lies behind it, which may have run.
    if let 502 | 504 = status.as_u16() {
        made.set_source(Arc::new(Status::unavailable(status.to_string())));
    }
    made
}
