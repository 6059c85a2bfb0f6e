//! How a call to one member can fail, and what to tell an operator.

use std::error::Error;
use std::{fmt, io};

use tonic::{Code, Status};

use crate::ErrorKind;

/// Words in an error from etcd or from TLS, and what an operator should do. The first match counts.
const ADVICE: [(&str, &str); 10] = [
    ("authentication failed", "check `user` and `password_file`"),
    ("authentication is not enabled", "run `etcdctl auth enable`, or leave `user` out"),
    ("user name is empty", "etcd wants a login, so set `user` and `password_file`"),
    (
        "permission denied",
        "grant this user's role `readwrite` on the keys that docs/etcd.md names, with `etcdctl role`",
    ),
    ("not valid for name", "call etcd by a name or address that its certificate has"),
    ("invalid peer certificate", "check that `ca_file` signed etcd's certificate, and its dates"),
    ("fatal alert", "set `certificate_file` and `private_key_file` to a pair that etcd trusts"),
    ("corrupt message", "check that etcd serves TLS at this port"),
    ("space exceeded", "run `etcdctl compact`, `etcdctl defrag` and `etcdctl alarm disarm`"),
    ("", "check that etcd is up, and `endpoints` and any `certificate_file`"),
];

pub(crate) enum Failure {
    /// The deadline passed.
    Silence,
    /// etcd refused, or the connection broke.
    Etcd(Status),
    /// This machine lacks something. The text says what to do.
    Local(String),
}

impl Failure {
    pub(crate) fn kind(&self) -> ErrorKind {
        let status = match self {
            Self::Silence => return ErrorKind::Unavailable,
            Self::Local(_) => return ErrorKind::Refused,
            Self::Etcd(status) => status,
        };
        let is_busy = status.code() == Code::Unavailable
            || mentions(status, &["too many requests", "context deadline", "context canceled"]);
        match causes(status).filter_map(|it| it.downcast_ref().map(io::Error::kind)).last() {
            Some(io::ErrorKind::ConnectionRefused) => ErrorKind::Down,
            // That is how TLS fails.
            Some(io::ErrorKind::InvalidData) => ErrorKind::Refused,
            _ if is_busy || self.is_of_connection() => ErrorKind::Unavailable,
            _ => ErrorKind::Refused,
        }
    }

    pub(crate) fn is_of_connection(&self) -> bool {
        matches!(self, Self::Etcd(status) if status.source().is_some())
    }

    /// The token has expired or been revoked. Not every call and version of etcd has a code for it.
    pub(crate) fn is_of_token(&self) -> bool {
        let Self::Etcd(status) = self else { return false };
        status.code() == Code::Unauthenticated || mentions(status, &["auth token", " is old"])
    }

    /// etcd knows who is asking, and every member would refuse.
    pub(crate) fn is_of_permission(&self) -> bool {
        matches!(self, Self::Etcd(status) if status.code() == Code::PermissionDenied)
    }
}

impl fmt::Display for Failure {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let problem = match self {
            Self::Local(text) => return formatter.write_str(text),
            Self::Silence => "no answer in time".into(),
            // The outer layers say only "transport error".
            Self::Etcd(status) => {
                causes(status).last().map_or_else(|| status.message().into(), ToString::to_string)
            }
        };
        let matching = ADVICE.iter().find(|(words, _)| problem.contains(words));
        write!(formatter, "{problem}; {}", matching.expect("the last row matches anything").1)
    }
}

/// A status that etcd itself has sent has none.
fn causes(status: &Status) -> impl Iterator<Item = &(dyn Error + 'static)> {
    std::iter::successors(status.source(), |cause| (*cause).source())
}

fn mentions(status: &Status, phrases: &[&str]) -> bool {
    phrases.iter().any(|phrase| status.message().contains(phrase))
}
