//! How an entry ended, as the page method says it.

use std::error::Error;

use bytes::Bytes;
use http::HeaderMap;
use oncue::{Refusal, Unanswered};
use oncue_cache::ItemRef;
use oncue_tonic::WholeBody;
use tonic::{Code, Status};

use super::metadata;
use crate::forward::REFUSAL_CHARS_MAX;
use crate::messages::{Busy, Outcome};

/// An entry's place in its page.
#[derive(Clone, Copy)]
pub(super) enum Index {
    Call(u32),
    Read(u32),
}

/// For a status that the gateway made.
pub(super) fn of_failure(status: &Status) -> Outcome {
    let busy = match status.source().and_then(|source| source.downcast_ref()) {
        Some(&Unanswered::Busy(why)) => busy(why),
        // Only a search for the service's hosts gives that code otherwise.
        _ if status.code() == Code::Unavailable => Busy::NoHost,
        _ => Busy::None,
    };
    let error = status.message().chars().take(REFUSAL_CHARS_MAX).collect();
    Outcome { code: status.code() as u32, error, busy: busy.into(), ..Outcome::default() }
}

fn busy(why: Refusal) -> Busy {
    match why {
        Refusal::Overloaded => Busy::Overloaded,
        Refusal::Deadline => Busy::Deadline,
        Refusal::Declined => Busy::Declined,
        Refusal::Unreachable => Busy::Unreachable,
        Refusal::CallerOverloaded => Busy::CallerOverloaded,
        Refusal::Stopped => Busy::Stopped,
        Refusal::Full => Busy::Full,
    }
}

pub(super) fn of_response((headers, body): (HeaderMap, WholeBody)) -> Outcome {
    let mut outcome = Outcome::default();
    match oncue_tonic::code_in(&headers, &body.trailers) {
        Some(Code::Ok) => match body.message(&headers) {
            Ok(message) => outcome.value = message,
            Err(status) => return of_failure(&status),
        },
        Some(code) => {
            outcome.code = code as u32;
            outcome.error = oncue_tonic::text_in(&headers, &body.trailers);
        }
        None => return of_failure(&Status::internal("the call has run, and has no status")),
    }
    for fields in [headers, body.trailers] {
        metadata::of_response(fields, &mut outcome.metadata);
    }
    outcome
}

/// Lends a value to its outcome, so that it is copied only once it has been charged for.
struct Lent<Found>(Found, fn(&Found) -> ItemRef<'_>);

impl<Found> AsRef<[u8]> for Lent<Found> {
    fn as_ref(&self) -> &[u8] {
        self.1(&self.0).value
    }
}

pub(super) fn of_read<Found: Send + 'static>(
    outcome: oncue::Outcome<Option<Found>>,
    item: fn(&Found) -> ItemRef<'_>,
) -> Outcome {
    match outcome.into_result() {
        Ok(Some(found)) => {
            let ItemRef { flags, cas, .. } = item(&found);
            let value = Bytes::from_owner(Lent(found, item));
            Outcome { value, flags, version: cas, ..Outcome::default() }
        }
        Ok(None) => Outcome { code: Code::NotFound as u32, ..Outcome::default() },
        Err(unanswered) => of_failure(&oncue_tonic::of_unanswered(unanswered)),
    }
}
