//! Bytes in, requests out, with no I/O and no clock.
//!
//! Any bytes are safe to feed it, split anywhere. When it asks for more it has left at most
//! [`BUFFERED_BYTES_MAX`] in the buffer.

mod keys;
mod line;
mod meta;
#[cfg(test)]
mod tests;

use std::time::Duration;

use bytes::{Buf, Bytes, BytesMut};
use oncue_cache::{Ttl, VALUE_BYTES_MAX, Write};

pub use crate::look::{Look, Recache};
pub use keys::Keys;
use line::{Line, Storage};
pub use meta::{Echo, Field, GivenTtl};

/// The longest command line: a `get` of some 4,000 of the longest keys.
pub const LINE_BYTES_MAX: usize = 1024 * 1024;

/// The most that an unfinished request can hold.
pub const BUFFERED_BYTES_MAX: usize = VALUE_BYTES_MAX + END.len();
const _: () = assert!(LINE_BYTES_MAX <= BUFFERED_BYTES_MAX);

const END: &[u8] = b"\r\n";

/// Starts each request of the binary protocol, whose values must not be read as lines.
const BINARY_MAGIC: u8 = 0x80;

/// One command from a client.
#[derive(Debug, PartialEq)]
pub struct Request {
    /// What it asks for.
    pub command: Command,
    /// The client will not read a reply, not even an error.
    pub noreply: bool,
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
    /// `mg`.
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
    Stats,
    /// `version`.
    Version,
    /// `verbosity`.
    Verbosity,
    /// `quit`, or input after which nothing may be taken for a command.
    Quit,
    /// Something that will not be run.
    Rejected(Rejection),
}

impl Command {
    /// Whether it changes one key, and reads none.
    pub(crate) fn is_write(&self) -> bool {
        matches!(self, Self::Write(_) | Self::MetaWrite { .. })
    }

    pub(crate) fn is_read(&self) -> bool {
        matches!(self, Self::Get { .. } | Self::MetaGet { .. })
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
    /// The line is over [`LINE_BYTES_MAX`].
    LineTooLong,
    /// The value is more than the store takes.
    TooLarge,
    /// See [`Parser::abandon`].
    NoRoomForLine,
    /// The same, once the line has been read.
    NoRoomForValue,
    /// The request is whole, but there is no memory to work on its keys.
    NoRoomForKeys,
    /// The request has more keys than can be read in one timeout.
    TooManyKeys,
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
        Request { command: Command::Rejected(rejection), noreply: false }
    }
}

/// How much of a request has come.
#[derive(Clone, Copy, PartialEq)]
pub(crate) enum Begun {
    Nothing,
    Line,
    Value,
}

/// The state of one connection's input.
#[derive(Debug, Default)]
pub struct Parser {
    expecting: Expecting,
    /// How much of the buffer is known to have no line end, so that no byte is searched twice.
    searched_bytes: usize,
}

#[derive(Debug, Default)]
enum Expecting {
    #[default]
    Line,
    Value(Storage),
    /// What is left of a rejected request, which must not be mistaken for commands.
    UnwantedBytes(u64),
    /// What follows those, unless their length was false.
    EndOfUnwantedValue,
    UnwantedLine,
    /// There is no telling where the next request starts.
    Nothing,
}

impl Parser {
    /// Takes the next whole request off `input`, or returns `None` if that needs more bytes.
    /// It is not to be called again after a `Quit`.
    /// `unix_time` turns absolute expiry times into durations.
    pub fn next(&mut self, input: &mut BytesMut, unix_time: Duration) -> Option<Request> {
        loop {
            let request = match std::mem::take(&mut self.expecting) {
                Expecting::Line => self.take_line(input, unix_time)?,
                Expecting::Value(storage) => Some(self.take_value(input, storage)?),
                Expecting::UnwantedBytes(count) => self.drop_bytes(input, count).map(|()| None)?,
                Expecting::EndOfUnwantedValue => self.take_end(input).map(|_| None)?,
                Expecting::UnwantedLine => self.drop_line(input).map(|()| None)?,
                Expecting::Nothing => {
                    self.expecting = Expecting::Nothing;
                    return Some(Request { command: Command::Quit, noreply: false });
                }
            };
            if request.is_some() {
                return request;
            }
        }
    }

    /// How many more bytes are known to belong to the unfinished request in `input`.
    pub fn missing_bytes(&self, input: &[u8]) -> usize {
        match &self.expecting {
            Expecting::Value(storage) => (storage.length + END.len()).saturating_sub(input.len()),
            Expecting::UnwantedBytes(count) => (*count).min(BUFFERED_BYTES_MAX as u64) as usize,
            _ => 0,
        }
    }

    pub(crate) fn begun(&self, input: &[u8]) -> Begun {
        match input {
            _ if self.missing_bytes(input) > 0 => Begun::Value,
            [] => Begun::Nothing,
            _ => Begun::Line,
        }
    }

    /// If the unfinished request is a `noreply` write, the size of its value and its line end.
    pub(crate) fn noreply_value_bytes(&self) -> Option<usize> {
        match self.expecting {
            Expecting::Value(Storage { length, noreply: true, .. }) => Some(length + END.len()),
            _ => None,
        }
    }

    /// Rejects the unfinished request in `input`, for want of memory. The rest of it is skipped.
    pub fn abandon(&mut self, input: &[u8]) -> Request {
        let Expecting::Value(Storage { length, noreply, .. }) = self.expecting else {
            return self.skip_line(input, Rejection::NoRoomForLine);
        };
        self.expecting = Expecting::UnwantedBytes(length as u64);
        Request { command: Command::Rejected(Rejection::NoRoomForValue), noreply }
    }

    /// Any line but a read may have a value after it, whose length will now never be read.
    fn skip_line(&mut self, input: &[u8], why: Rejection) -> Request {
        let is_get = ["get ", "gets ", "gat ", "gats ", "mg "]
            .iter()
            .any(|name| input.starts_with(name.as_bytes()));
        self.expecting = if is_get { Expecting::UnwantedLine } else { Expecting::Nothing };
        self.searched_bytes = 0;
        why.into()
    }

    /// `Some(None)` when the line was taken but its value is still to come.
    fn take_line(&mut self, input: &mut BytesMut, unix_time: Duration) -> Option<Option<Request>> {
        if input.first() == Some(&BINARY_MAGIC) {
            return Some(Some(self.skip_line(input, Rejection::Unknown)));
        }
        let allowed = &input[..input.len().min(LINE_BYTES_MAX)];
        let searched = std::mem::take(&mut self.searched_bytes);
        let Some(length) = line_length(&allowed[searched..]) else {
            if allowed.len() == LINE_BYTES_MAX {
                return Some(Some(self.skip_line(input, Rejection::LineTooLong)));
            }
            self.searched_bytes = allowed.len();
            return None;
        };
        let line = line::parse(&input[..searched + length], unix_time);
        input.advance(searched + length);
        Some(match line {
            Line::Whole(request) => Some(request),
            Line::BeforeValue(storage) => {
                self.expecting = Expecting::Value(storage);
                None
            }
            Line::BeforeUnwantedValue(request, length) => {
                self.expecting = Expecting::UnwantedBytes(length);
                Some(request)
            }
            Line::BeforeUnknownValue(why) => {
                self.expecting = Expecting::Nothing;
                Some(why.into())
            }
        })
    }

    fn take_value(&mut self, input: &mut BytesMut, storage: Storage) -> Option<Request> {
        if input.len() < storage.length + END.len() {
            self.expecting = Expecting::Value(storage);
            return None;
        }
        let (value, noreply) = (input.split_to(storage.length), storage.noreply);
        Some(match self.take_end(input)? {
            true => Request { command: storage.into_command(value.to_vec()), noreply },
            false => Rejection::BadChunk.into(),
        })
    }

    /// Says whether a value ends here. If it does not, any of what follows may be more of it.
    fn take_end(&mut self, input: &mut BytesMut) -> Option<bool> {
        if input.len() < END.len() {
            self.expecting = Expecting::EndOfUnwantedValue;
            return None;
        }
        let is_end = input.split_to(END.len()) == END;
        self.expecting = if is_end { Expecting::Line } else { Expecting::Nothing };
        Some(is_end)
    }

    fn drop_bytes(&mut self, input: &mut BytesMut, count: u64) -> Option<()> {
        let dropped = count.min(input.len() as u64);
        input.advance(dropped as usize);
        if dropped < count {
            self.expecting = Expecting::UnwantedBytes(count - dropped);
            return None;
        }
        self.expecting = Expecting::EndOfUnwantedValue;
        Some(())
    }

    fn drop_line(&mut self, input: &mut BytesMut) -> Option<()> {
        let Some(length) = line_length(input) else {
            input.clear();
            self.expecting = Expecting::UnwantedLine;
            return None;
        };
        input.advance(length);
        Some(())
    }
}

fn line_length(bytes: &[u8]) -> Option<usize> {
    bytes.iter().position(|&byte| byte == b'\n').map(|position| position + 1)
}
