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
        /// It cannot be served by its deadline. It has not run, and never will.
        Busy = 0,
        /// It will not run from now on, but the server no longer knows whether it did.
        Forgotten = 1,
        /// Its handler did nothing, and another replica may do better.
        Declined = 2,
        /// It would wait long here, and its caller has another replica to ask.
        Deflected = 3,
        /// Its priority is under its service's cutoff. It has not run, and never will.
        Overloaded = 4,
        /// Its caller has used up its share of memory for its service. It has not run, and never
        /// will.
        Full = 5,
    }
}

code! {
    /// What a server must know of a call to treat it rightly.
    pub(crate) enum Kind {
        /// It may run more than once.
        Read = 0,
        /// It must run at most once.
        Write = 1,
        /// A second copy of a read that is late elsewhere. It runs only on spare capacity.
        Hedge = 2,
    }
}

record! {
    /// All that a server needs to rank or refuse a request before its bytes arrive.
    struct Announce {
        attempt: u64,
        method: MethodId,
        kind: Kind,
        /// The page's priority. A handler passes it on to the calls that it makes.
        priority: u8,
        size: u32,
        /// How much of the request is being sent without a grant.
        prefix: u32,
        /// The response's first grant.
        response_grant: u32,
        timeout: Duration,
        /// The caller's clock, for the reply to echo.
        sent_at: u16,
        /// What the caller has measured of the path.
        round_trip_us: u16,
        /// A longer wait is worth the trip to another replica. The maximum means that it has none.
        moves_after_us: u16,
        /// Its page's other calls to this service here, or 255 if there are more.
        siblings: u8,
    }
}

impl Announce {
    pub(crate) fn round_trip(&self) -> Duration {
        Duration::from_micros(self.round_trip_us.into())
    }
}

/// A time for a field of 16 bits.
pub(crate) fn short_micros(time: Duration) -> u16 {
    time.as_micros().try_into().unwrap_or(u16::MAX)
}

record! {
    /// How busy a service is. It rides on every answer.
    struct Report {
        /// How long the request waited for a core, or would have.
        wait_us: u16,
        prefix_bytes: u16,
        /// The share of recent time in which the service had a queue, in 255ths.
        load: u8,
        /// The announcement's `sent_at`, plus the time since it arrived. So the caller learns the
        /// round trip without the queue.
        echo: u16,
    }
}

impl Report {
    pub(crate) fn load(&self) -> f32 {
        f32::from(self.load) / 255.0
    }

    /// For a refusal of an attempt that the server has no record of.
    pub(crate) const NONE: Self = Self { wait_us: 0, prefix_bytes: 0, load: 0, echo: 0 };
}

/// A frame with this tag or a higher one states the length of its fields. A receiver skips such a
/// frame if it does not know the tag, and any fields that follow those which it knows.
const FIRST_SIZED_TAG: u8 = 128;

/// The size of a frame whose fields take `field_bytes`.
const fn frame_bytes(tag: u8, field_bytes: usize) -> usize {
    u8::BYTES + if tag < FIRST_SIZED_TAG { 0 } else { u16::BYTES } + field_bytes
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
                    $(Self::$name { .. } => frame_bytes($tag, 0 $(+ <$type>::BYTES)*),)*
                }
            }

            pub(super) fn write(&self, out: &mut &mut [u8]) {
                match self {
                    $(Self::$name { $($field),* } => {
                        <u8 as Field>::write(&$tag, out);
                        if $tag >= FIRST_SIZED_TAG {
                            <u16 as Field>::write(&(0 $(+ <$type>::BYTES as u16)*), out);
                        }
                        $($field.write(out);)*
                    })*
                }
            }

            fn read(tag: u8, input: &mut &[u8]) -> Option<Self> {
                match tag {
                    $($tag => Some(Self::$name { $($field: Field::read(input)?),* }),)*
                    _ => None,
                }
            }
        }

        /// Each frame's tag, name and size in bytes, for tools and to keep the documents true.
        pub fn frame_table() -> Vec<(u8, &'static str, usize)> {
            vec![$(($tag, stringify!($name), frame_bytes($tag, 0 $(+ <$type>::BYTES)*))),*]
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
    6 => Refuse { attempt: u64, reason: Reason, report: Report },
    7 => Cancel { attempt: u64 },
    8 => Floor { attempt: u64 },
    9 => Ping { sent_at: u16 },
    10 => Pong { echo: u16 },
    11 => Reset {},
    12 => Running { attempt: u64 },
    13 => Leaving {},
    14 => AnnounceTraced { announce: Announce },
    15 => Delayed { attempt: u64, by: Duration },
    16 => Cutoff { service: u32, calls: u8, partial_pages: u8 },
    17 => Barred { attempt: u64, round: u32 },
    18 => Unbar { attempt: u64, round: u32 },
    24 => Note { size: u16, offset: u16, length: u16 },
    128 => MaxDatagram { bytes: u16 },
    129 => MtuProbe { round: u32 },
    130 => MtuEcho { round: u32 },
    131 => Lost { datagrams: u32 },
    132 => MaxVersion { version: u8 },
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
            | Self::Barred { attempt, .. }
            | Self::Unbar { attempt, .. }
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
        let frame = loop {
            let tag = u8::read(&mut rest)?;
            if tag < FIRST_SIZED_TAG {
                break Frame::read(tag, &mut rest)?;
            }
            let length = u16::read(&mut rest)?.into();
            if let Some(frame) = Frame::read(tag, &mut rest.split_off(..length)?) {
                break frame;
            }
        };
        let length = match frame {
            Frame::Data { length, .. } | Frame::Note { length, .. } => length.into(),
            _ => 0,
        };
        let bytes = rest.split_off(..length)?;
        self.0 = rest;
        Some((frame, bytes))
    }
}
