//! What a stream's calls carry. It is protobuf, so that a later release can add to it.

use bytes::Bytes;
use prost::Message;

use super::{Loss, StreamError};
use crate::{Buffer, CallError, ErrorKind, Failure, Refusal};

/// The most that may follow a stream's last byte. A call has room for that and a full segment.
const END_BYTES_MAX: usize = 2 << 20;

/// Names a stream at its host, which draws it at random. Only its opener is told, and a host that
/// has restarted knows none of the old ones.
#[derive(Clone, Copy, PartialEq, Eq, Hash, Message)]
pub(crate) struct Token {
    #[prost(fixed64, tag = 1)]
    high: u64,
    #[prost(fixed64, tag = 2)]
    low: u64,
}

impl Token {
    pub(crate) fn random() -> Self {
        Self { high: rand::random(), low: rand::random() }
    }
}

/// Asks for a place. It starts nothing, so it may be sent again, and to any replica.
#[derive(Clone, Message)]
pub(crate) struct Open {
    #[prost(string, tag = 1)]
    pub(crate) method: String,
    /// For a protocol that runs on the stream, such as gRPC's metadata.
    #[prost(bytes = "bytes", tag = 2)]
    pub(crate) head: Bytes,
    #[prost(uint64, optional, tag = 3)]
    pub(crate) time_left_us: Option<u64>,
    /// The same for all of one process's streams.
    #[prost(fixed64, tag = 4)]
    pub(crate) peer: u64,
    /// Its caller takes it for a read, and so may open it again when it is lost.
    #[prost(bool, tag = 5)]
    pub(crate) is_read: bool,
    /// Drawn at random, and the same until the host has answered, so that a repeat of this opening
    /// takes no second place. Callers of 0.2.0 have none.
    #[prost(fixed64, optional, tag = 6)]
    pub(crate) number: Option<u64>,
}

#[derive(Clone, Copy, Message)]
pub(crate) struct Opened {
    /// None if the host has too many streams.
    #[prost(message, optional, tag = 1)]
    pub(crate) token: Option<Token>,
}

/// What follows the last byte in one direction.
#[derive(Clone, PartialEq, Message)]
pub(crate) struct End {
    #[prost(uint32, tag = 1)]
    code: u32,
    /// An error's text, or else what a protocol on the stream ends with.
    #[prost(bytes = "bytes", tag = 2)]
    body: Bytes,
}

const OK: u32 = 0;
const BUSY: u32 = 1;
const FIRST_KIND: u32 = 2;
const KINDS: [ErrorKind; 5] = [
    ErrorKind::Service,
    ErrorKind::UnknownMethod,
    ErrorKind::Panicked,
    ErrorKind::TooLarge,
    ErrorKind::Denied,
];

impl End {
    pub(crate) fn of(outcome: Result<Bytes, Failure>) -> Self {
        match outcome {
            Ok(body) if body.len() > END_BYTES_MAX => {
                let text = format!("the stream's trailers are over {END_BYTES_MAX} bytes");
                Self::error(ErrorKind::TooLarge, text.into())
            }
            Ok(body) => Self { code: OK, body },
            Err(Failure::Busy) => Self { code: BUSY, body: Bytes::new() },
            Err(Failure::Error(text)) => Self::error(ErrorKind::Service, text.into()),
            Err(Failure::NotHere(text)) => Self::error(ErrorKind::UnknownMethod, text.into()),
            Err(Failure::Denied(text)) => Self::error(ErrorKind::Denied, text.into()),
        }
    }

    pub(crate) fn error(kind: ErrorKind, mut text: Bytes) -> Self {
        text.truncate(END_BYTES_MAX);
        let index = KINDS.iter().position(|&it| it == kind).unwrap_or(0);
        Self { code: FIRST_KIND + index as u32, body: text }
    }

    pub(super) fn outcome(&self) -> Result<Bytes, StreamError> {
        match self.code {
            OK => Ok(self.body.clone()),
            BUSY => Err(StreamError::Busy(Refusal::Declined)),
            code => Err(StreamError::Error(CallError {
                kind: *KINDS.get((code - FIRST_KIND) as usize).unwrap_or(&ErrorKind::Service),
                message: String::from_utf8_lossy(&self.body).into(),
            })),
        }
    }
}

/// What a side has of the other's segments, and how much more it will take.
#[derive(Clone, Copy, PartialEq, Message)]
pub(super) struct Receipt {
    /// All before this number have come.
    #[prost(uint64, tag = 1)]
    pub(super) segments: u64,
    /// The most that all segments since the start may cost.
    #[prost(uint64, tag = 2)]
    pub(super) credit: u64,
}

/// Asks for a segment.
#[derive(Clone, Copy, Message)]
pub(super) struct Pull {
    #[prost(uint64, tag = 1)]
    pub(super) number: u64,
    /// After this long it is answered with none.
    #[prost(uint32, tag = 2)]
    pub(super) wait_us: u32,
    /// The credit that the caller knows of. It is answered early if there is much more.
    #[prost(uint64, tag = 3)]
    pub(super) credit_seen: u64,
}

/// Some of one direction's bytes. A number always stands for the same ones.
#[derive(Clone, Debug, Default)]
pub(super) struct Segment {
    pub(super) number: u64,
    pub(super) data: Vec<Bytes>,
    pub(super) end: Option<End>,
}

impl Segment {
    pub(super) fn len(&self) -> usize {
        self.data.iter().map(Bytes::len).sum()
    }
}

/// The request or the response of a push or a pull.
#[derive(Clone, Debug, Default)]
pub(crate) struct Parcel {
    pub(crate) token: Option<Token>,
    pub(super) receipt: Receipt,
    pub(super) segment: Option<Segment>,
    pub(super) pull: Option<Pull>,
    /// How many segments the callee has made, or has the bytes for.
    pub(super) offered: u64,
    /// Its sender has forgotten the stream, for this reason.
    pub(super) reset: Option<StreamError>,
}

/// A parcel on the wire is this, after its length, and then its segment's bytes.
#[derive(Message)]
struct Label {
    #[prost(message, optional, tag = 1)]
    token: Option<Token>,
    #[prost(message, required, tag = 2)]
    receipt: Receipt,
    #[prost(uint64, optional, tag = 3)]
    number: Option<u64>,
    #[prost(message, optional, tag = 4)]
    end: Option<End>,
    #[prost(message, optional, tag = 5)]
    pull: Option<Pull>,
    #[prost(uint64, tag = 6)]
    offered: u64,
    #[prost(uint32, optional, tag = 7)]
    reset: Option<u32>,
}

/// The first stands for any other.
const RESETS: [StreamError; 7] = [
    StreamError::Lost(Loss::Forgotten),
    StreamError::Lost(Loss::Stopping),
    StreamError::Lost(Loss::Garbled),
    StreamError::Timeout,
    StreamError::Cancelled,
    StreamError::Ended,
    StreamError::Lost(Loss::Moved),
];

impl Parcel {
    pub(crate) fn reset(why: StreamError) -> Self {
        Self { reset: Some(why), ..Self::default() }
    }

    pub(crate) fn has_end(&self) -> bool {
        self.segment.as_ref().is_some_and(|it| it.end.is_some())
    }

    /// Whether it says that the handler has sent nothing, and has changed nothing.
    pub(super) fn declines(&self) -> bool {
        let is_only = |it: &&Segment| it.number == 0 && it.len() == 0;
        let end = self.segment.as_ref().filter(is_only).and_then(|it| it.end.as_ref());
        end.is_some_and(|it| it.code == BUSY)
    }

    pub(crate) fn encode(self) -> Buffer {
        let Self { token, receipt, segment, pull, offered, reset } = self;
        let (number, segment) = (segment.as_ref().map(|it| it.number), segment.unwrap_or_default());
        let reset = reset.map(|why| RESETS.iter().position(|it| *it == why).unwrap_or(0) as u32);
        let data_bytes = segment.len();
        let label = Label { token, receipt, number, end: segment.end, pull, offered, reset };
        let label_bytes = label.encoded_len() + prost::length_delimiter_len(label.encoded_len());
        let mut buffer = Buffer::with_capacity(label_bytes + data_bytes);
        buffer.resize(label_bytes, 0);
        label.encode_length_delimited(&mut &mut buffer[..]).expect("room was made for it");
        segment.data.iter().for_each(|piece| buffer.extend_from_slice(piece));
        buffer
    }

    pub(crate) fn decode(buffer: Buffer) -> Option<Self> {
        let mut rest = &buffer[..];
        let Label { token, receipt, number, end, pull, offered, reset } =
            Label::decode_length_delimited(&mut rest).ok()?;
        let start = buffer.len() - rest.len();
        let segment = number.map(|number| {
            let data = vec![Bytes::from_owner(buffer).slice(start..)];
            Segment { number, data, end }
        });
        let reset = reset.map(|code| RESETS.get(code as usize).unwrap_or(&RESETS[0]).clone());
        Some(Self { token, receipt, segment, pull, offered, reset })
    }
}
