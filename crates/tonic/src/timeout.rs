//! The `grpc-timeout` header, which tonic writes and leaves to its transport to enforce, and what
//! to tell a caller that has left it out.

use std::error::Error;
use std::sync::Arc;
use std::time::Duration;

use http::HeaderMap;
use oncue::{Refusal, Time, Unanswered};
use tonic::{Code, Status};

pub(crate) fn of_request(headers: &HeaderMap) -> Result<Option<Duration>, Status> {
    let Some(value) = headers.get("grpc-timeout") else { return Ok(None) };
    let timeout = value.to_str().ok().and_then(parse).ok_or_else(|| {
        Status::invalid_argument(format!("grpc-timeout is {value:?}; give one like \"50m\""))
    })?;
    Ok(Some(timeout))
}

/// Poll this only once something has had to wait, so that most calls set no timer.
pub(crate) async fn wait_until(deadline: Time) {
    tokio::time::sleep(deadline - oncue::now()).await;
}

/// If a call has run out of its `default` timeout, its status says how to set another.
pub(crate) fn advise(status: Status, default: Option<Duration>) -> Status {
    let unanswered = status.source().and_then(|it| it.downcast_ref::<Unanswered>()).cloned();
    let is_late = status.code() == Code::DeadlineExceeded
        || matches!(unanswered, Some(Unanswered::Busy(why)) if why != Refusal::Stopped);
    let Some(default) = default.filter(|_| is_late) else { return status };
    let mut advised = Status::new(status.code(), with_advice(status.message(), default));
    if let Some(unanswered) = unanswered {
        advised.set_source(Arc::new(unanswered));
    }
    advised
}

fn with_advice(message: &str, default: Duration) -> String {
    format!(
        "{message}. The call set no deadline, so it had {default:?}; set one (in tonic, with \
         `Request::set_timeout`), or `Channel::with_default_timeout`, or the gateway's --timeout-ms"
    )
}

fn parse(text: &str) -> Option<Duration> {
    let (digits, unit) = text.split_at_checked(text.len().checked_sub(1)?)?;
    let unit = match unit {
        "H" => Duration::from_secs(3600),
        "M" => Duration::from_secs(60),
        "S" => Duration::from_secs(1),
        "m" => Duration::from_millis(1),
        "u" => Duration::from_micros(1),
        "n" => Duration::from_nanos(1),
        _ => return None,
    };
    Some(unit * digits.parse().ok()?)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn every_unit_is_read_and_nothing_else() {
        let texts = ["2H", "120M", "7200S", "7200000m"];
        assert_eq!(texts.map(parse), [Some(Duration::from_secs(7200)); 4]);
        assert_eq!(["5u", "5000n"].map(parse), [Some(Duration::from_micros(5)); 2]);
        assert_eq!(["", "m", "5", "-5m", "5s", "5µ", "99999999999H"].map(parse), [None; 7]);
    }
}
