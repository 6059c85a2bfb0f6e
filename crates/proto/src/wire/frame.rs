//! Every frame, declared once. `docs/protocol.md` says when each is sent.

use std::time::Duration;

use super::field::{Field, code, record};
use super::heads::{ANNOUNCE_TAG, Heads, REPLY_TAG};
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
        /// Its caller may not call the method.
        Denied = 6,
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
        /// A read that has waited behind another, and comes for that one's grant.
        Again = 3,
    }
}

/// All that a server needs to rank or refuse a request before its bytes arrive.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) struct Announce {
    pub(crate) attempt: u64,
    pub(crate) method: MethodId,
    pub(crate) kind: Kind,
    /// Whether the request ends with a trailer.
    pub(crate) is_traced: bool,
    /// The page's priority. A handler passes it on to the calls that it makes.
    pub(crate) priority: u8,
    pub(crate) size: u32,
    /// How much of the request is being sent without a grant.
    pub(crate) prefix: u32,
    /// The response's first grant.
    pub(crate) response_grant: u32,
    pub(crate) timeout: Duration,
    /// The caller's clock, for the reply to echo.
    pub(crate) sent_at: u16,
    /// What the caller has measured of the path.
    pub(crate) round_trip_us: u16,
    /// A longer wait is worth the trip to another replica. The maximum means that it has none.
    pub(crate) moves_after_us: u16,
    /// Its page's other calls to this service here, or 255 if there are more.
    pub(crate) siblings: u8,
}

impl Announce {
    /// The values of `moves_after_us` that stand for more than a time. A server that takes them for
    /// times treats the first as any hedge, and all but never redirects the second.
    pub(crate) const STANDBY: u16 = 0;
    pub(crate) const BINDS_LATE: u16 = u16::MAX - 1;

    /// Whether its call waits at another replica, and comes here only if this one grants it first.
    pub(crate) fn is_standby(&self) -> bool {
        self.kind == Kind::Hedge && self.moves_after_us == Self::STANDBY
    }

    /// Whether its caller will announce standbys, unless it soon hears that this one has a core.
    pub(crate) fn binds_late(&self) -> bool {
        self.moves_after_us == Self::BINDS_LATE
    }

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

/// No frame but a head is longer, without the bytes that it carries.
pub(super) const FRAME_BYTES_MAX: usize = 24;

macro_rules! frames {
    ($($tag:literal => $name:ident { $($field:ident: $type:ty),* },)*) => {
        #[derive(Clone, Copy, Debug, PartialEq, Eq)]
        pub(crate) enum Frame {
            Announce { announce: Announce },
            /// It `is_final` if the server keeps no record of the attempt.
            Reply { attempt: u64, status: Status, size: u32, report: Report, is_final: bool },
            $($name { $($field: $type),* },)*
        }

        impl Frame {
            /// Writes any frame but a head, and returns its size.
            #[inline]
            pub(super) fn write(&self, place: &mut [u8]) -> usize {
                match self {
                    Self::Announce { .. } | Self::Reply { .. } => unreachable!("it is a head"),
                    $(Self::$name { $($field),* } => {
                        write_frame($tag, place, |_out| { $($field.write(_out);)* })
                    })*
                }
            }

            #[inline]
            fn read(tag: u8, input: &mut &[u8]) -> Option<Self> {
                match tag {
                    $($tag => Some(Self::$name { $($field: Field::read(input)?),* }),)*
                    _ => None,
                }
            }
        }

        /// Each frame's tag, name and types of field, for tools and to keep the documents true.
        /// `Announce` and `Reply` list none, since their flags say which they have.
        pub fn frame_table() -> Vec<(u8, &'static str, &'static [&'static str])> {
            vec![
                (ANNOUNCE_TAG, "Announce", &[]),
                (REPLY_TAG, "Reply", &[]),
                $(($tag, stringify!($name), &[$(stringify!($type)),*])),*
            ]
        }
    };
}

#[inline]
fn write_frame(tag: u8, place: &mut [u8], fields: impl FnOnce(&mut &mut [u8])) -> usize {
    let (room, start) = (place.len(), if tag < FIRST_SIZED_TAG { 1 } else { 3 });
    let (before, mut out) = place.split_at_mut(start);
    fields(&mut out);
    let (end, length) = (room - out.len(), ((room - out.len() - start) as u16).to_le_bytes());
    before.copy_from_slice(&[tag, length[0], length[1]][..start]);
    end
}

// Tag 0 is padding, which runs to the end of the datagram.
frames! {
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
    14 => Followers { attempt: u64, count: u8, recalled: u8 },
    15 => Delayed { attempt: u64, by: Duration },
    16 => Cutoff { service: u32, calls: u8, partial_pages: u8 },
    17 => Barred { attempt: u64, round: u32 },
    18 => Unbar { attempt: u64, round: u32 },
    23 => Stalled { number: u32 },
    24 => Note { size: u16, offset: u16, length: u16 },
    128 => MaxDatagram { bytes: u16 },
    129 => MtuProbe { round: u32 },
    130 => MtuEcho { round: u32 },
    131 => Lost { datagrams: u32 },
    132 => MaxVersion { version: u8 },
    140 => Cost { attempt: u64, cost: Duration },
}

impl Frame {
    /// For an attempt that the server has no record of.
    pub(crate) fn refusal(attempt: u64, reason: Reason) -> Self {
        Self::Refuse { attempt, reason, report: Report::NONE }
    }

    /// The open attempt that this frame is about, if it is about one.
    pub(crate) fn attempt(&self) -> Option<u64> {
        match *self {
            Self::Reply { attempt, .. }
            | Self::Data { attempt, .. }
            | Self::Grant { attempt, .. }
            | Self::Resend { attempt, .. }
            | Self::Refuse { attempt, .. }
            | Self::Running { attempt }
            | Self::Followers { attempt, .. }
            | Self::Delayed { attempt, .. }
            | Self::Cost { attempt, .. }
            | Self::Barred { attempt, .. }
            | Self::Unbar { attempt, .. }
            | Self::Cancel { attempt } => Some(attempt),
            _ => None,
        }
    }
}

/// Yields each frame with the bytes that it carries, until the padding or anything malformed.
pub(crate) struct Frames<'a> {
    rest: &'a [u8],
    heads: Heads,
}

impl<'a> Frames<'a> {
    pub(super) fn new(body: &'a [u8]) -> Self {
        Self { rest: body, heads: Heads::default() }
    }
}

impl<'a> Iterator for Frames<'a> {
    type Item = (Frame, &'a [u8]);

    #[inline]
    fn next(&mut self) -> Option<Self::Item> {
        let mut rest = std::mem::take(&mut self.rest);
        let (frame, length) = loop {
            match u8::read(&mut rest)? {
                ANNOUNCE_TAG => break self.heads.read_announce(&mut rest)?,
                REPLY_TAG => break self.heads.read_reply(&mut rest)?,
                tag @ ..FIRST_SIZED_TAG => match Frame::read(tag, &mut rest)? {
                    frame @ (Frame::Data { length, .. } | Frame::Note { length, .. }) => {
                        break (frame, length.into());
                    }
                    frame => break (frame, 0),
                },
                tag => {
                    let length = u16::read(&mut rest)?.into();
                    if let Some(frame) = Frame::read(tag, &mut rest.split_off(..length)?) {
                        break (frame, 0);
                    }
                }
            }
        };
        let bytes = rest.split_off(..length)?;
        self.rest = rest;
        Some((frame, bytes))
    }
}
