//! Every frame, declared once. `docs/protocol.md` says when each is sent.

use std::time::Duration;

use super::field::{Field, code, record};
use crate::MethodId;

code! {
    /// What a response's body is. For all but `Ok` it is a message in UTF-8.
    pub enum Status {
        /// The handler's answer.
        Ok = 0,
        /// The service's own error.
        Failed = 1,
        /// The host has no such service or method, or declares it otherwise.
        UnknownMethod = 2,
        /// The handler panicked.
        Panicked = 3,
        /// The request or the response was over the size limit.
        TooLarge = 4,
        /// The request or the response was not of the method's type.
        Undecodable = 5,
    }
}

code! {
    /// Why an attempt gets no response.
    pub(crate) enum Reason {
        /// The server is overloaded. It has not run, and never will.
        Busy = 0,
        /// It will not run from now on, but the server no longer knows whether it did.
        Forgotten = 1,
        /// Its handler did nothing, and another replica may do better.
        Declined = 2,
        /// It would wait long here, and its caller has another replica to ask.
        Deflected = 3,
    }
}

code! {
    /// What a server must know of a call to treat it rightly.
    pub(crate) enum Kind {
        /// A read that would rather wait than be refused.
        Read = 0,
        /// It must run at most once.
        Write = 1,
        /// A read that would rather go to another replica than wait long.
        MovableRead = 2,
        /// The same on its second try, when it has less to gain by going on.
        MovedRead = 3,
        /// A read that has lost time at other replicas, and can go no further.
        LastRead = 4,
    }
}

record! {
    /// All that a server needs to rank or refuse a request before its bytes arrive.
    struct Announce {
        attempt: u64,
        method: MethodId,
        kind: Kind,
        /// The page's priority. Under overload the lowest are refused first, on every host alike.
        priority: u8,
        size: u32,
        /// How much of the request is being sent without a grant.
        prefix: u32,
        /// The response's first grant.
        response_grant: u32,
        timeout: Duration,
    }
}

record! {
    /// How busy a service is. It rides on every answer.
    struct Report {
        start_us: u16,
        prefix_bytes: u16,
        /// The share of reads that its host has lately deflected, in 255ths.
        strain: u8,
    }
}

macro_rules! frames {
    ($($tag:literal => $name:ident { $($field:ident: $type:ty),* },)*) => {
        #[derive(Clone, Copy, Debug, PartialEq, Eq)]
        pub(crate) enum Frame {
            $($name { $($field: $type),* },)*
        }

        impl Frame {
            pub(super) fn encoded_bytes(&self) -> usize {
                match self {
                    $(Self::$name { .. } => 1 $(+ <$type>::BYTES)*,)*
                }
            }

            pub(super) fn write(&self, out: &mut &mut [u8]) {
                match self {
                    $(Self::$name { $($field),* } => {
                        <u8 as Field>::write(&$tag, out);
                        $($field.write(out);)*
                    })*
                }
            }

            fn read(input: &mut &[u8]) -> Option<Self> {
                match u8::read(input)? {
                    $($tag => Some(Self::$name { $($field: Field::read(input)?),* }),)*
                    _ => None,
                }
            }
        }

        /// Each frame's tag, name and size in bytes, for tools and to keep the documents true.
        pub fn frame_table() -> Vec<(u8, &'static str, usize)> {
            vec![$(($tag, stringify!($name), 1 $(+ <$type>::BYTES)*)),*]
        }
    };
}

// Tag 0 is padding, which runs to the end of the datagram.
frames! {
    1 => Announce { announce: Announce },
    2 => Reply { attempt: u64, status: Status, size: u32, report: Report },
    3 => Data { attempt: u64, offset: u32, length: u16 },
    4 => Grant { attempt: u64, limit: u32 },
    5 => Resend { attempt: u64, start: u32, end: u32 },
    6 => Refuse { attempt: u64, reason: Reason, retry_after: Duration, report: Report },
    7 => Cancel { attempt: u64 },
    8 => Floor { attempt: u64 },
    9 => Ping {},
    10 => Pong {},
    11 => Reset {},
    12 => Running { attempt: u64 },
    13 => Leaving {},
    14 => AnnounceTraced { announce: Announce },
    15 => Delayed { attempt: u64, by: Duration },
}

impl Frame {
    /// The open attempt that this frame is about, if it is about one.
    pub(crate) fn attempt(&self) -> Option<u64> {
        match *self {
            Self::Reply { attempt, .. }
            | Self::Data { attempt, .. }
            | Self::Grant { attempt, .. }
            | Self::Resend { attempt, .. }
            | Self::Refuse { attempt, .. }
            | Self::Running { attempt }
            | Self::Delayed { attempt, .. }
            | Self::Cancel { attempt } => Some(attempt),
            _ => None,
        }
    }
}

/// Yields each frame with the bytes that it carries, until the padding or anything malformed.
pub(crate) struct Frames<'a>(&'a [u8]);

impl<'a> Frames<'a> {
    pub(super) fn new(body: &'a [u8]) -> Self {
        Self(body)
    }
}

impl<'a> Iterator for Frames<'a> {
    type Item = (Frame, &'a [u8]);

    fn next(&mut self) -> Option<Self::Item> {
        let mut rest = std::mem::take(&mut self.0);
        let frame = Frame::read(&mut rest)?;
        let length = if let Frame::Data { length, .. } = frame { length.into() } else { 0 };
        let bytes = rest.split_off(..length)?;
        self.0 = rest;
        Some((frame, bytes))
    }
}
