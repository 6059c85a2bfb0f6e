//! What the end of a call means: its status, and whether the call may be sent again.
//!
//! The codes are those of gRPC's `PROTOCOL-HTTP2.md` and `http-grpc-status-mapping.md`.

use h2::Reason;
use http::StatusCode;
use tonic::{Code, Status};

/// Why a call has no response.
#[derive(Debug)]
pub(crate) enum Fault {
    /// No connection took it, so it has certainly not run.
    NotTaken,
    /// The server reset it with `REFUSED_STREAM` before any answer.
    Refused,
    Reset(Reason),
    /// The connection broke, in the way that this says.
    Lost(String),
    /// The server answered in plain HTTP.
    Http(StatusCode),
    /// The server did what this says, which is not an answer in gRPC.
    Garbled(&'static str),
    Late,
    TooLarge,
}

impl From<h2::Error> for Fault {
    fn from(error: h2::Error) -> Self {
        // h2 gives a server's GOAWAY only to the streams beyond the last that it has taken.
        if error.is_go_away() && error.is_remote() {
            Self::NotTaken
        } else if error.is_reset() && error.reason() == Some(Reason::REFUSED_STREAM) {
            Self::Refused
        } else {
            Self::amid_answer(error)
        }
    }
}

/// What a [`Fault`] means for its call.
pub(crate) struct Ending {
    pub(crate) code: Code,
    /// What the server did.
    pub(crate) what: String,
    /// It has not run, or it only reads and another try may do better.
    pub(crate) may_repeat: bool,
    /// It is a write that may have run.
    is_in_doubt: bool,
}

impl Fault {
    /// The server has begun to answer, so it has taken the call, whatever it says later.
    pub(crate) fn amid_answer(error: h2::Error) -> Self {
        match error.reason() {
            Some(reason) if error.is_reset() => Self::Reset(reason),
            _ => Self::Lost(error.to_string()),
        }
    }

    pub(crate) fn ending(&self, is_read: bool) -> Ending {
        let (code, what) = match self {
            Self::NotTaken => (Code::Unavailable, "takes no more calls".into()),
            Self::Refused => (Code::Unavailable, "refused the call, with no status".into()),
            Self::Reset(reason) => {
                let code = match *reason {
                    Reason::REFUSED_STREAM => Code::Unavailable,
                    Reason::CANCEL => Code::Cancelled,
                    Reason::ENHANCE_YOUR_CALM => Code::ResourceExhausted,
                    // A write that is denied has not run, which a reset does not prove.
                    Reason::INADEQUATE_SECURITY if is_read => Code::PermissionDenied,
                    _ => Code::Internal,
                };
                (code, format!("ended the call with no status ({reason:?})"))
            }
            Self::Lost(how) => (Code::Unavailable, format!("lost its connection ({how})")),
            Self::Http(status) => (
                oncue_tonic::code_of_http(*status),
                format!("answered with HTTP status {status}, and no gRPC status"),
            ),
            Self::Garbled(what) => (Code::Internal, (*what).into()),
            Self::Late => (Code::DeadlineExceeded, "did not answer in time".into()),
            Self::TooLarge => (
                Code::ResourceExhausted,
                format!(
                    "answered with over {} bytes, which must be sent in parts",
                    oncue::MESSAGE_BYTES_MAX
                ),
            ),
        };
        // Even REFUSED_STREAM proves nothing: gRPC's C core has it stand for UNAVAILABLE.
        let is_in_doubt = !is_read && !matches!(self, Self::NotTaken);
        // Clients send a call again for that code.
        let code = if is_in_doubt && code == Code::Unavailable { Code::Internal } else { code };
        Ending { code, what, may_repeat: code == Code::Unavailable, is_in_doubt }
    }
}

impl Ending {
    pub(crate) fn status(&self, server: impl std::fmt::Display) -> Status {
        let doubt = if self.is_in_doubt { "; the call may have run" } else { "" };
        Status::new(self.code, format!("{server} {}{doubt}. See that server's log", self.what))
    }
}
