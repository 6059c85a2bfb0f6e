//! The binary protocol. Each request means what some text command does, and only its reply differs.
//!
//! A header gives the lengths of the extras, the key and the whole body, so the value of a rejected
//! request can always be skipped, unless the header contradicts itself.

use std::time::Duration;

use bytes::{Buf, Bytes, BytesMut};
use oncue_cache::{Change, Edit, KEY_BYTES_MAX, VALUE_BYTES_MAX, Write};

use super::line::{Storage, Verb, ttl_of};
use super::{Command, Echo, Look, Rejection, Request, Topic, UnixTime};

/// Starts each request.
pub(super) const MAGIC: u8 = 0x80;
pub(crate) const HEADER_BYTES: usize = 24;

/// As the expiry of a counter, it says not to create one.
const NEVER_CREATE: u32 = u32::MAX;

/// What a binary request wants in its reply.
#[derive(Clone, Debug, PartialEq)]
pub struct Frame {
    /// Both are sent back.
    pub(crate) opcode: u8,
    pub(crate) opaque: u32,
    pub(crate) operation: Operation,
    /// No reply to a read that misses, or to a change that succeeds.
    pub(crate) is_quiet: bool,
    /// Empty, unless it is to be sent back.
    pub(crate) key: Bytes,
}

impl Frame {
    pub(super) fn is_quiet_change(&self) -> bool {
        is_quiet_change((self.operation, self.is_quiet))
    }
}

fn is_quiet_change((operation, is_quiet): (Operation, bool)) -> bool {
    is_quiet && !matches!(operation, Operation::Get { .. } | Operation::Quit)
}

/// Judges a request by its `start`.
pub(super) fn may_be_quiet_change(start: &[u8]) -> bool {
    start.get(1).is_none_or(|&opcode| is_quiet_change(operation(opcode)))
}

#[derive(Clone, Copy, Debug, PartialEq)]
pub(crate) enum Operation {
    Get { with_key: bool, touches: bool },
    Touch,
    Set,
    Add,
    Replace,
    Append,
    Prepend,
    Delete,
    Count { is_down: bool },
    Flush,
    NoOp,
    Version,
    Stats,
    Quit,
    Unknown,
}

/// With whether it is the quiet form.
fn operation(opcode: u8) -> (Operation, bool) {
    let operation = match opcode {
        0x00 | 0x09 => Operation::Get { with_key: false, touches: false },
        0x0c | 0x0d => Operation::Get { with_key: true, touches: false },
        0x1d | 0x1e => Operation::Get { with_key: false, touches: true },
        0x23 | 0x24 => Operation::Get { with_key: true, touches: true },
        0x1c => Operation::Touch,
        0x01 | 0x11 => Operation::Set,
        0x02 | 0x12 => Operation::Add,
        0x03 | 0x13 => Operation::Replace,
        0x04 | 0x14 => Operation::Delete,
        0x05 | 0x15 => Operation::Count { is_down: false },
        0x06 | 0x16 => Operation::Count { is_down: true },
        0x07 | 0x17 => Operation::Quit,
        0x08 | 0x18 => Operation::Flush,
        0x0e | 0x19 => Operation::Append,
        0x0f | 0x1a => Operation::Prepend,
        0x0a => Operation::NoOp,
        0x0b => Operation::Version,
        0x10 => Operation::Stats,
        _ => Operation::Unknown,
    };
    (operation, matches!(opcode, 0x09 | 0x0d | 0x11..=0x1a | 0x1e | 0x24))
}

struct Header {
    frame: Frame,
    extras_bytes: usize,
    key_bytes: usize,
    body_bytes: usize,
    /// Zero, on the wire, names no version.
    cas: Option<u64>,
}

impl Header {
    fn parse(mut bytes: &[u8]) -> Self {
        let (_magic, opcode, key_bytes) = (bytes.get_u8(), bytes.get_u8(), bytes.get_u16().into());
        let (extras_bytes, _type, _bucket) =
            (bytes.get_u8().into(), bytes.get_u8(), bytes.get_u16());
        let (body_bytes, opaque, cas) =
            (bytes.get_u32() as usize, bytes.get_u32(), bytes.get_u64());
        let (operation, is_quiet) = operation(opcode);
        let frame = Frame { opcode, opaque, operation, is_quiet, key: Bytes::new() };
        Self { frame, extras_bytes, key_bytes, body_bytes, cas: (cas != 0).then_some(cas) }
    }

    /// Whether the request has the parts that its operation takes, and no others.
    fn check(&self, value_bytes: usize, deletes_oversized: bool) -> Result<(), Rejection> {
        use Operation::*;
        let (extras, least_key, most_key): (&[usize], _, _) = match self.frame.operation {
            Unknown => return Err(Rejection::Unknown),
            Get { touches: false, .. } | Append | Prepend | Delete => (&[0], 1, KEY_BYTES_MAX),
            Get { touches: true, .. } | Touch => (&[4], 1, KEY_BYTES_MAX),
            Set | Add | Replace => (&[8], 1, KEY_BYTES_MAX),
            Count { .. } => (&[20], 1, KEY_BYTES_MAX),
            Flush => (&[0, 4], 0, 0),
            Stats => (&[0], 0, KEY_BYTES_MAX),
            NoOp | Version | Quit => (&[0], 0, 0),
        };
        let takes_value = matches!(self.frame.operation, Set | Add | Replace | Append | Prepend);
        let is_sound = extras.contains(&self.extras_bytes)
            && (least_key..=most_key).contains(&self.key_bytes)
            && (takes_value || value_bytes == 0);
        match value_bytes {
            _ if !is_sound => Err(Rejection::BadFormat),
            ..=VALUE_BYTES_MAX => Ok(()),
            _ if deletes_oversized => Ok(()),
            _ => Err(Rejection::TooLarge),
        }
    }

    /// The command, or what waits for its value.
    fn command(&self, mut extras: &[u8], key: &[u8], now: &UnixTime) -> Result<Command, Storage> {
        let ttl = |extras: &mut &[u8]| ttl_of(extras.get_u32(), now);
        let read = |touch| {
            let look = Look { touch, ..Look::default() };
            Command::MetaGet { key: Bytes::copy_from_slice(key), look, echo: Echo::default() }
        };
        let write = |change| Command::Write(Write::new(key, change));
        let storage = |verb, mut extras: &[u8]| {
            let (flags, ttl) =
                if extras.is_empty() { (0, None) } else { (extras.get_u32(), ttl(&mut extras)) };
            let length = self.body_bytes - self.extras_bytes - self.key_bytes;
            Err(Storage { verb, key: key.to_vec(), flags, ttl, length, noreply: false, echo: None })
        };
        Ok(match (self.frame.operation, self.cas) {
            (Operation::Get { touches: false, .. }, _) => read(None),
            (Operation::Get { .. } | Operation::Touch, _) => read(Some(ttl(&mut extras))),
            (Operation::Set | Operation::Add | Operation::Replace, Some(cas)) => {
                return storage(Verb::Cas(cas), extras);
            }
            (Operation::Set, None) => return storage(Verb::Set, extras),
            (Operation::Add, None) => return storage(Verb::Add, extras),
            (Operation::Replace, None) => return storage(Verb::Replace, extras),
            (Operation::Append, cas) => return storage(Verb::Append(cas), extras),
            (Operation::Prepend, cas) => return storage(Verb::Prepend(cas), extras),
            (Operation::Delete, None) => write(Change::Delete),
            (Operation::Delete, cas) => write(Change::edit(cas, Edit::Delete)),
            (Operation::Count { is_down }, cas) => {
                let (step, first, expiry) = (extras.get_u64(), extras.get_u64(), extras.get_u32());
                let initial = (expiry != NEVER_CREATE).then(|| (first, ttl_of(expiry, now)));
                write(Change::edit(cas, Edit::Count { step, is_down, touch: None, initial }))
            }
            (Operation::Flush, _) if extras.is_empty() => Command::FlushAll(Duration::ZERO),
            (Operation::Flush, _) => Command::FlushAll(ttl(&mut extras).unwrap_or_default()),
            (Operation::Stats, _) => {
                Topic::named(key).map_or(Command::Rejected(Rejection::NoSuchStats), Command::Stats)
            }
            (Operation::NoOp, _) => Command::NoOp,
            (Operation::Version, _) => Command::Version,
            (Operation::Quit, _) => Command::Quit,
            (Operation::Unknown, _) => Command::Rejected(Rejection::Unknown),
        })
    }
}

/// The state of one connection's input.
#[derive(Clone, Debug, Default)]
pub(super) enum Parser {
    #[default]
    Header,
    Value(Storage, Frame),
    /// What is left of a rejected request.
    Unwanted(usize),
    /// There is no telling where the next request starts.
    Lost,
}

fn framed(command: Command, frame: Frame) -> Request {
    Request { command, noreply: false, frame: Some(Box::new(frame)) }
}

impl Parser {
    pub(super) fn next(
        &mut self,
        input: &mut BytesMut,
        unix_time: &UnixTime,
        deletes_oversized: bool,
    ) -> Option<Request> {
        loop {
            match self {
                Self::Header if input.first().is_some_and(|&it| it != MAGIC) => *self = Self::Lost,
                Self::Header => {
                    if let Some(request) = self.take_header(input, unix_time, deletes_oversized)? {
                        return Some(request);
                    }
                }
                Self::Value(storage, _) => {
                    let value = input.get(..storage.length)?.to_vec();
                    input.advance(value.len());
                    let Self::Value(storage, frame) = std::mem::take(self) else { unreachable!() };
                    return Some(framed(storage.into_command(value), frame));
                }
                Self::Unwanted(0) => *self = Self::Header,
                Self::Unwanted(_) if input.is_empty() => return None,
                Self::Unwanted(bytes) => {
                    let dropped = input.len().min(*bytes);
                    input.advance(dropped);
                    *bytes -= dropped;
                }
                Self::Lost => return Some(Command::Quit.into()),
            }
        }
    }

    /// Takes all that comes before a value. `Some(None)` when there is one still to come.
    fn take_header(
        &mut self,
        input: &mut BytesMut,
        now: &UnixTime,
        deletes_oversized: bool,
    ) -> Option<Option<Request>> {
        let mut header = Header::parse(input.get(..HEADER_BYTES)?);
        let start_bytes = header.extras_bytes + header.key_bytes;
        let Some(value_bytes) = header.body_bytes.checked_sub(start_bytes) else {
            *self = Self::Lost;
            return Some(Some(framed(Command::Rejected(Rejection::BadFormat), header.frame)));
        };
        if let Err(why) = header.check(value_bytes, deletes_oversized) {
            *self = Self::Unwanted(HEADER_BYTES + header.body_bytes);
            return Some(Some(framed(Command::Rejected(why), header.frame)));
        }
        let (extras, key) = input[HEADER_BYTES..].get(..start_bytes)?.split_at(header.extras_bytes);
        if matches!(header.frame.operation, Operation::Get { with_key: true, .. }) {
            header.frame.key = Bytes::copy_from_slice(key);
        }
        let command = header.command(extras, key, now);
        input.advance(HEADER_BYTES + start_bytes);
        Some(match command {
            Ok(command) => Some(framed(command, header.frame)),
            Err(storage) if value_bytes > VALUE_BYTES_MAX => {
                *self = Self::Unwanted(value_bytes);
                Some(framed(storage.into_oversized(), header.frame))
            }
            Err(storage) => {
                *self = Self::Value(storage, header.frame);
                None
            }
        })
    }

    pub(super) fn quiet_value(&self) -> Option<(&[u8], usize)> {
        let Self::Value(storage, frame) = self else { return None };
        frame.is_quiet.then_some((&storage.key, storage.length))
    }

    pub(super) fn missing_bytes(&self, input: &[u8]) -> usize {
        match self {
            Self::Value(storage, _) => storage.length.saturating_sub(input.len()),
            Self::Unwanted(bytes) => VALUE_BYTES_MAX.min(*bytes),
            Self::Header | Self::Lost => 0,
        }
    }

    /// All but a value fits in any connection's allowance.
    pub(super) fn abandon(&mut self) -> Request {
        let Self::Value(storage, frame) = std::mem::replace(self, Self::Lost) else {
            return Command::Quit.into();
        };
        *self = Self::Unwanted(storage.length);
        framed(Command::Rejected(Rejection::NoRoomForValue), frame)
    }
}
