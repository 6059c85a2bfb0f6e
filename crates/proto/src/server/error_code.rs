//! The codes by which failed requests are counted. They are never on the wire.

use crate::Status;

const NAMES: [&str; ErrorCode::COUNT] = [
    "CANCELLED",
    "UNKNOWN",
    "INVALID_ARGUMENT",
    "DEADLINE_EXCEEDED",
    "NOT_FOUND",
    "ALREADY_EXISTS",
    "PERMISSION_DENIED",
    "RESOURCE_EXHAUSTED",
    "FAILED_PRECONDITION",
    "ABORTED",
    "OUT_OF_RANGE",
    "UNIMPLEMENTED",
    "INTERNAL",
    "UNAVAILABLE",
    "DATA_LOSS",
    "UNAUTHENTICATED",
];

/// One of gRPC's status codes, other than `OK`.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub struct ErrorCode(u8);

impl ErrorCode {
    /// How many there are.
    pub const COUNT: usize = 16;

    const UNKNOWN: Self = Self(2);
    pub(super) const PERMISSION_DENIED: Self = Self(7);
    const RESOURCE_EXHAUSTED: Self = Self(8);
    const UNIMPLEMENTED: Self = Self(12);
    const INTERNAL: Self = Self(13);

    /// The code that has this number in gRPC, or `UNKNOWN` if no error has it.
    pub fn new(number: u8) -> Self {
        Self::all().find(|code| code.0 == number).unwrap_or(Self::UNKNOWN)
    }

    /// Every code, in order.
    pub fn all() -> impl Iterator<Item = Self> {
        (1..=Self::COUNT as u8).map(Self)
    }

    /// Its number in gRPC.
    pub fn number(self) -> u8 {
        self.0
    }

    /// Its name in gRPC, such as `NOT_FOUND`.
    pub fn name(self) -> &'static str {
        NAMES[self.index()]
    }

    pub(super) fn index(self) -> usize {
        usize::from(self.0 - 1)
    }

    /// The code that a gRPC caller is given for it.
    pub fn of(status: Status) -> Option<Self> {
        match status {
            Status::Ok => None,
            Status::UnknownMethod => Some(Self::UNIMPLEMENTED),
            Status::Denied => Some(Self::PERMISSION_DENIED),
            Status::TooLarge => Some(Self::RESOURCE_EXHAUSTED),
            Status::Failed | Status::Panicked | Status::Undecodable => Some(Self::INTERNAL),
        }
    }
}
