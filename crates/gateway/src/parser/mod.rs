//! Bytes in, requests out, with no I/O and no clock.
//!
//! Any bytes are safe to feed it, split anywhere. When it asks for more it has left at most
//! [`BUFFERED_BYTES_MAX`] in the buffer, or as long a `get` as it was [made for](Parser::for_keys).

mod binary;
mod keys;
mod line;
mod meta;
#[cfg(test)]
mod tests;
mod text;

use std::cell::Cell;
use std::time::Duration;

use bytes::{Bytes, BytesMut};
use oncue_cache::{KEY_BYTES_MAX, Ttl, VALUE_BYTES_MAX, Write};

pub use crate::look::{Look, Recache};
pub use crate::stats::Topic;
pub use binary::Frame;
pub(crate) use binary::{HEADER_BYTES, Operation};
pub use keys::Keys;
pub use meta::{Echo, Field, GivenTtl};

/// The longest command line, but for a `get`'s.
pub const LINE_BYTES_MAX: usize = 1024 * 1024;

/// Over 100,000 of the longest keys.
const GET_LINE_BYTES_MAX: usize = 32 << 20;

/// The most that an unfinished request can hold.
pub const BUFFERED_BYTES_MAX: usize = VALUE_BYTES_MAX + END.len();
const _: () = assert!(LINE_BYTES_MAX <= BUFFERED_BYTES_MAX);

const END: &[u8] = b"\r\n";

/// One command from a client.
#[derive(Debug, PartialEq)]
pub struct Request {
    /// What it asks for.
    pub command: Command,
    /// The client will not read a reply, not even an error.
    pub noreply: bool,
    /// Only a request in the binary protocol has one.
    pub frame: Option<Box<Frame>>,
}

impl Request {
    /// Its write, if it is a text or binary one that has a reply.
    pub(crate) fn awaited_plain_write(&self) -> Option<&Write> {
        let Command::Write(write) = &self.command else { return None };
        (!self.is_unheeded()).then_some(write)
    }

    /// Whether it is a change whose client may never look at an error.
    pub(crate) fn is_unheeded(&self) -> bool {
        self.noreply
            || matches!(&self.command, Command::MetaWrite { echo, .. } if echo.is_quiet)
            || self.frame.as_ref().is_some_and(|frame| frame.is_quiet_change())
    }
}

/// What a request asks for.
#[derive(Debug, PartialEq)]
pub enum Command {
    /// `get`, `gets`, `gat` or `gats`.
    Get {
        /// At least one, unless it touches.
        keys: Keys,
        /// Whether to show each value's version.
        with_cas: bool,
        /// The time to live that each value is to get.
        touch: Option<Ttl>,
    },
    /// Any classic command that changes one key.
    Write(Write),
    /// `mg`, or a read in the binary protocol.
    MetaGet {
        /// What to read. It may hold any bytes.
        key: Bytes,
        /// What else to do with it.
        look: Look,
        /// What to reply.
        echo: Echo,
    },
    /// `ms`, `md` or `ma`.
    MetaWrite {
        /// What to change. The key may hold any bytes.
        write: Write,
        /// What to reply.
        echo: Echo,
    },
    /// `mn`.
    NoOp,
    /// `flush_all`, after this long.
    FlushAll(Duration),
    /// `stats`.
    Stats(Topic),
    /// `version`.
    Version,
    /// `verbosity`.
    Verbosity,
    /// `quit`, or input after which nothing may be taken for a command.
    Quit,
    /// A `set` of this key, whose value is more than the store takes. It only deletes the key.
    Oversized(Vec<u8>),
    /// Something that will not be run.
    Rejected(Rejection),
}

impl Command {
    /// Has a meta command name and show [short versions](oncue_cache::Change::short_version).
    pub(crate) fn shorten_versions(&mut self) {
        if let Self::MetaGet { echo, .. } | Self::MetaWrite { echo, .. } = self {
            echo.has_short_version = true;
        }
        if let Self::MetaWrite { write, .. } = self {
            write.change.take_version_for_short();
        }
    }

    /// Whether it changes one key, and reads none.
    pub(crate) fn is_write(&self) -> bool {
        matches!(self, Self::Write(_) | Self::MetaWrite { .. } | Self::Oversized(_))
    }

    /// The size of the value that it carries, if any.
    pub fn value_bytes(&self) -> usize {
        match self {
            Self::Write(write) | Self::MetaWrite { write, .. } => write.value_bytes(),
            _ => 0,
        }
    }

    /// The size of all its keys.
    pub fn key_bytes(&self) -> usize {
        match self {
            Self::Get { keys, .. } => keys.bytes(),
            Self::MetaGet { key, .. } => key.len(),
            Self::Oversized(key) => key.len(),
            Self::Write(write) | Self::MetaWrite { write, .. } => write.key.len(),
            _ => 0,
        }
    }
}

/// Why a request will not be run. Parsing goes on with the next, if it is certain where that is.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Rejection {
    /// No command has this name and this many words.
    Unknown,
    /// A key is too long, or a number is not one.
    BadFormat,
    /// `incr` or `decr` by something other than a 64-bit number.
    BadDelta,
    /// `touch` or `flush_all` with a time that is not one.
    BadExpiry,
    /// `delete` with anything after the key but `0` or `noreply`.
    BadHoldTime,
    /// The value did not end where its length said.
    BadChunk,
    /// The line is over this many bytes.
    LineTooLong(usize),
    /// The value is more than the store takes.
    TooLarge,
    /// See [`Parser::abandon`].
    NoRoomForLine,
    /// The same, once the line has been read.
    NoRoomForValue,
    /// The request is whole, but there is no memory to work on its keys.
    NoRoomForKeys,
    /// The request has more than the keys that can be read in one timeout, which are so many.
    TooManyKeys(usize),
    /// `stats` has no such form.
    NoSuchStats,
    /// The gateway was told to refuse `flush_all`.
    FlushDisabled,
    /// `ms` names a shard of another number of shards than the cache has.
    OtherShardCount,
    /// A key that is said to be in base 64 is not.
    BadBase64,
    /// No meta command has this flag.
    UnknownFlag,
    /// A flag is given twice.
    RepeatedFlag,
    /// A flag's number is not one.
    BadToken,
    /// Any of those four, in `md` or `ma`.
    BadFlags,
    /// The token of `O` is over 31 bytes.
    LongOpaque,
    /// The token of `M` is not one letter.
    LongMode,
    /// `ms` has no such mode.
    BadSetMode,
    /// `ma` has no such mode.
    BadCountMode,
}

impl Rejection {
    /// Whether the request is sound, and only too large for the store or for the memory at hand.
    pub(crate) fn is_for_size(self) -> bool {
        matches!(self, Self::TooLarge | Self::NoRoomForValue | Self::NoRoomForKeys)
    }
}

impl From<Rejection> for Request {
    fn from(rejection: Rejection) -> Request {
        Command::Rejected(rejection).into()
    }
}

impl From<Command> for Request {
    fn from(command: Command) -> Request {
        Request { command, noreply: false, frame: None }
    }
}

/// How much of a request has come.
#[derive(Clone, Copy, PartialEq)]
pub(crate) enum Begun {
    Nothing,
    Line,
    Value,
}

/// The time that a date becomes a duration from, and whether any has.
struct UnixTime {
    now: Duration,
    is_used: Cell<bool>,
}

impl UnixTime {
    fn read(&self) -> Duration {
        self.is_used.set(true);
        self.now
    }
}

/// The state of one connection's input. Its first byte says which protocol it speaks.
#[derive(Clone, Debug)]
pub struct Parser {
    protocol: Protocol,
    has_begun: bool,
    has_met_date: bool,
    deletes_oversized: bool,
}

#[derive(Clone, Debug)]
enum Protocol {
    Text(text::Parser),
    Binary(binary::Parser),
}

impl Default for Parser {
    fn default() -> Self {
        Self::for_keys(0)
    }
}

impl Parser {
    /// One whose line for a `get` may be longer than others, so as to hold this many of any keys.
    pub fn for_keys(keys: usize) -> Self {
        // One more has room for the command's name.
        let bytes = ((keys + 1) * (KEY_BYTES_MAX + 1)).clamp(LINE_BYTES_MAX, GET_LINE_BYTES_MAX);
        Self {
            protocol: Protocol::Text(text::Parser::new(bytes)),
            has_begun: false,
            has_met_date: false,
            deletes_oversized: false,
        }
    }

    /// Whether a `set` that is too large is [`Command::Oversized`], and not just rejected.
    #[must_use]
    pub fn deleting_oversized(self, deletes_oversized: bool) -> Self {
        Self { deletes_oversized, ..self }
    }

    /// Takes the next whole request off `input`, or returns `None` if that needs more bytes.
    /// It is not to be called again after a `Quit`.
    /// `unix_time` turns absolute expiry times into durations.
    pub fn next(&mut self, input: &mut BytesMut, unix_time: Duration) -> Option<Request> {
        if !self.has_begun && *input.first()? == binary::MAGIC {
            self.protocol = Protocol::Binary(binary::Parser::default());
        }
        self.has_begun = true;
        let time = UnixTime { now: unix_time, is_used: Cell::new(false) };
        let request = match &mut self.protocol {
            Protocol::Text(parser) => parser.next(input, &time),
            Protocol::Binary(parser) => parser.next(input, &time, self.deletes_oversized),
        };
        self.has_met_date = time.is_used.get();
        let mut request = request?;
        if matches!(request.command, Command::Oversized(_)) && !self.deletes_oversized {
            request.command = Command::Rejected(Rejection::TooLarge);
        }
        Some(request)
    }

    /// How many whole requests it would take off `input`, up to `count_max`. It stays as it is.
    pub(crate) fn count_ahead(&self, input: &mut BytesMut, count_max: usize) -> usize {
        let mut parser = self.clone();
        let requests = std::iter::from_fn(|| parser.next(input, Duration::ZERO));
        requests.take(count_max).take_while(|it| it.command != Command::Quit).count()
    }

    /// Whether the last call of [`Self::next`] turned a Unix time into a duration. That is in the
    /// request that it gave, or else in the one whose value is still to come.
    pub(crate) fn has_met_date(&self) -> bool {
        self.has_met_date
    }

    /// How many more bytes are known to belong to the unfinished request in `input`.
    pub fn missing_bytes(&self, input: &[u8]) -> usize {
        match &self.protocol {
            Protocol::Text(parser) => parser.missing_bytes(input),
            Protocol::Binary(parser) => parser.missing_bytes(input),
        }
    }

    pub(crate) fn begun(&self, input: &[u8]) -> Begun {
        match input {
            _ if self.missing_bytes(input) > 0 => Begun::Value,
            [] => Begun::Nothing,
            _ => Begun::Line,
        }
    }

    /// Whether the unfinished line or header in `input` could be of a `noreply` or quiet write.
    pub(crate) fn may_be_unheeded(&self, input: &[u8]) -> bool {
        match &self.protocol {
            Protocol::Text(_) => line::may_be_write(input),
            Protocol::Binary(_) => binary::may_be_quiet_change(input),
        }
    }

    /// If the unfinished request is a `noreply` or quiet write, its key, and the size of its value
    /// and its end.
    pub(crate) fn noreply_value(&self) -> Option<(&[u8], usize)> {
        match &self.protocol {
            Protocol::Text(parser) => parser.noreply_value(),
            Protocol::Binary(parser) => parser.quiet_value(),
        }
    }

    /// Whether the unfinished request in `input` is a text `get` or `gets`.
    pub(crate) fn has_begun_get(&self, input: &[u8]) -> bool {
        matches!(&self.protocol, Protocol::Text(parser) if parser.has_begun_get(input))
    }

    /// Whether the next input is the rest of a line that has been rejected.
    pub(crate) fn is_skipping_line(&self) -> bool {
        matches!(&self.protocol, Protocol::Text(parser) if parser.is_skipping_line())
    }

    /// Rejects the unfinished request in `input`, for want of memory. The rest of it is skipped.
    pub fn abandon(&mut self, input: &[u8]) -> Request {
        match &mut self.protocol {
            Protocol::Text(parser) => parser.abandon(input),
            Protocol::Binary(parser) => parser.abandon(),
        }
    }
}
