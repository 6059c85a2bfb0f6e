//! The grammar of one command line.

use std::str::FromStr;
use std::time::Duration;

use oncue_cache::{Change, Edit, KEY_BYTES_MAX, Ttl, VALUE_BYTES_MAX, Value, Write};

use super::{Command, Echo, Keys, Rejection, Request, Topic, UnixTime, meta};

/// A larger expiry is a Unix time.
const RELATIVE_SECONDS_MAX: u64 = 30 * 24 * 60 * 60;

/// More than any command but `get` and `gat` can use, since a meta command repeats no flag.
pub(super) const WORDS_MAX: usize = 32;

/// What a command line is, which decides how the bytes after it are read.
pub(super) enum Line {
    Whole(Request),
    BeforeValue(Storage),
    /// Rejected, with a value of this length still to come.
    BeforeUnwantedValue(Request, u64),
    /// Rejected, and there is no telling how long its value is.
    BeforeUnknownValue(Rejection),
}

/// A command that waits for its value.
#[derive(Clone, Debug)]
pub(super) struct Storage {
    pub(super) verb: Verb,
    pub(super) key: Vec<u8>,
    pub(super) flags: u32,
    pub(super) ttl: Ttl,
    pub(super) length: usize,
    pub(super) noreply: bool,
    /// Only `ms` has one.
    pub(super) echo: Option<Echo>,
}

/// Each number is the version that the value must have.
#[derive(Clone, Debug)]
pub(super) enum Verb {
    Set,
    Add,
    Replace,
    Append(Option<u64>),
    Prepend(Option<u64>),
    Cas(u64),
    Refill(u64),
}

impl Storage {
    pub(super) fn into_oversized(self) -> Command {
        match self.verb {
            Verb::Set => Command::Oversized(self.key),
            _ => Command::Rejected(Rejection::TooLarge),
        }
    }

    pub(super) fn into_command(self, bytes: Vec<u8>) -> Command {
        let value = Value { bytes, flags: self.flags, ttl: self.ttl };
        let change = match self.verb {
            Verb::Set => Change::Set(value),
            Verb::Add => Change::Add(value),
            Verb::Replace => Change::Replace(value),
            Verb::Append(None) => Change::Append(value.bytes),
            Verb::Prepend(None) => Change::Prepend(value.bytes),
            Verb::Append(cas) => Change::edit(cas, Edit::Append(value.bytes)),
            Verb::Prepend(cas) => Change::edit(cas, Edit::Prepend(value.bytes)),
            Verb::Cas(cas) => Change::Cas(value, cas),
            Verb::Refill(cas) => Change::edit(Some(cas), Edit::Refill(value)),
        };
        let write = Write { key: self.key, change };
        match self.echo {
            Some(echo) => Command::MetaWrite { write, echo },
            None => Command::Write(write),
        }
    }
}

pub(super) fn parse(line: &[u8], unix_time: &UnixTime) -> Line {
    let text = line.strip_suffix(b"\n").unwrap_or(line);
    let text = text.strip_suffix(b"\r").unwrap_or(text);
    let (name, rest) = first_word(text);
    if let b"get" | b"gets" | b"gat" | b"gats" = name {
        return Line::Whole(request(get(name, rest, unix_time), false));
    }

    let words: Vec<_> = words(rest).take(WORDS_MAX).collect();
    let (arguments, noreply) = split_noreply(name, &words);
    let (storage, length) = match (name, arguments) {
        (b"set" | b"add" | b"replace" | b"append" | b"prepend", &[_, _, _, length])
        | (b"cas", &[_, _, _, length, _]) => (storage(name, arguments, noreply, unix_time), length),
        (b"ms", &[key, length, ref flags @ ..]) if meta::may_be_flags(flags) => {
            (meta::set((key, length), flags, unix_time), length)
        }
        // A key that is empty or has a space in it moves the length to another place.
        (b"ms", [_, ..]) => return Line::BeforeUnknownValue(Rejection::BadFormat),
        _ if may_have_value(name) => return Line::BeforeUnknownValue(Rejection::Unknown),
        _ => return Line::Whole(request(without_value(name, arguments, unix_time), noreply)),
    };
    match (storage, number(length)) {
        (Ok(storage), Ok(length)) if storage.length > VALUE_BYTES_MAX => {
            Line::BeforeUnwantedValue(request(Ok(storage.into_oversized()), noreply), length)
        }
        (Ok(storage), _) => Line::BeforeValue(storage),
        (Err(why), Ok(length)) => Line::BeforeUnwantedValue(request(Err(why), noreply), length),
        (Err(why), Err(_)) => Line::BeforeUnknownValue(why),
    }
}

pub(super) fn words(text: &[u8]) -> impl Iterator<Item = &[u8]> {
    text.split(|&byte| byte == b' ').filter(|word| !word.is_empty())
}

/// With all that follows it. It is empty if there is none.
fn first_word(text: &[u8]) -> (&[u8], &[u8]) {
    let text = &text[text.iter().take_while(|&&byte| byte == b' ').count()..];
    text.split_at(text.iter().take_while(|&&byte| byte != b' ').count())
}

/// A client that writes `SET`, or a tab after it, sends a value all the same.
fn may_have_value(name: &[u8]) -> bool {
    let verb = name.trim_ascii().split(u8::is_ascii_whitespace).next().unwrap_or_default();
    let verbs = ["set", "add", "replace", "append", "prepend", "cas", "ms"];
    verbs.iter().any(|it| verb.eq_ignore_ascii_case(it.as_bytes()))
}

fn request(command: Result<Command, Rejection>, noreply: bool) -> Request {
    Request { command: command.unwrap_or_else(Command::Rejected), noreply, frame: None }
}

fn split_noreply<'a>(name: &[u8], words: &'a [&'a [u8]]) -> (&'a [&'a [u8]], bool) {
    match (name, words) {
        // These always reply, and `noreply` is a fine name for a key.
        (b"stats" | b"version" | b"quit" | [b'm', _], _) | (b"delete", [_]) => (words, false),
        (_, [arguments @ .., b"noreply"]) => (arguments, true),
        _ => (words, false),
    }
}

fn get(name: &[u8], rest: &[u8], unix_time: &UnixTime) -> Result<Command, Rejection> {
    let (touch, rest) = match (name.starts_with(b"gat"), first_word(rest)) {
        (_, (b"", _)) => return Err(Rejection::Unknown),
        (true, (expiry, rest)) => {
            (Some(ttl(expiry, unix_time).map_err(|_| Rejection::BadExpiry)?), rest)
        }
        (false, _) => (None, rest),
    };
    let keys = Keys::parse(rest)?;
    Ok(Command::Get { keys, with_cas: name.ends_with(b"s"), touch })
}

fn storage(
    name: &[u8],
    words: &[&[u8]],
    noreply: bool,
    unix_time: &UnixTime,
) -> Result<Storage, Rejection> {
    let verb = match name {
        b"set" => Verb::Set,
        b"add" => Verb::Add,
        b"replace" => Verb::Replace,
        b"append" => Verb::Append(None),
        b"prepend" => Verb::Prepend(None),
        _ => Verb::Cas(number(words[4])?),
    };
    let (key, flags, ttl) = (key(words[0])?.to_vec(), number(words[1])?, ttl(words[2], unix_time)?);
    Ok(Storage { verb, key, flags, ttl, length: number(words[3])?, noreply, echo: None })
}

fn without_value(name: &[u8], words: &[&[u8]], unix_time: &UnixTime) -> Result<Command, Rejection> {
    let write = |word, change| Ok(Command::Write(Write { key: key(word)?.to_vec(), change }));
    let delta = |word| number(word).map_err(|_| Rejection::BadDelta);
    let time = |word| ttl(word, unix_time).map_err(|_| Rejection::BadExpiry);
    match (name, words) {
        // Old clients send a hold time of 0.
        (b"delete", &[word] | &[word, b"0"]) => write(word, Change::Delete),
        (b"delete", [_, _]) => Err(Rejection::BadHoldTime),
        (b"incr", &[word, amount]) => write(word, Change::Increment(delta(amount)?)),
        (b"decr", &[word, amount]) => write(word, Change::Decrement(delta(amount)?)),
        (b"touch", &[word, expiry]) => write(word, Change::Touch(time(expiry)?)),
        (b"flush_all", []) => Ok(Command::FlushAll(Duration::ZERO)),
        (b"flush_all", [delay]) => Ok(Command::FlushAll(time(delay)?.unwrap_or_default())),
        (b"verbosity", [level]) => number::<u32>(level).map(|_| Command::Verbosity),
        (b"mg", [word, flags @ ..]) => meta::get(word, flags, unix_time),
        (b"md", [word, flags @ ..]) => meta::delete(word, flags, unix_time),
        (b"ma", [word, flags @ ..]) => meta::count(word, flags, unix_time),
        (b"mn", _) => Ok(Command::NoOp),
        (b"stats", []) => Ok(Command::Stats(Topic::General)),
        (b"stats", [word]) => Topic::named(word).map(Command::Stats).ok_or(Rejection::NoSuchStats),
        (b"version", _) => Ok(Command::Version),
        (b"quit", _) => Ok(Command::Quit),
        // A web page can make a browser send this to loopback, with commands as its body.
        (_, [.., last]) if last.starts_with(b"HTTP/") => Ok(Command::Quit),
        _ => Err(Rejection::Unknown),
    }
}

pub(super) fn key(word: &[u8]) -> Result<&[u8], Rejection> {
    if word.len() <= KEY_BYTES_MAX { Ok(word) } else { Err(Rejection::BadFormat) }
}

pub(super) fn number<T: FromStr>(word: &[u8]) -> Result<T, Rejection> {
    str::from_utf8(word).ok().and_then(|text| text.parse().ok()).ok_or(Rejection::BadFormat)
}

/// `None` never expires, and zero has expired already.
pub(super) fn ttl(word: &[u8], unix_time: &UnixTime) -> Result<Ttl, Rejection> {
    match number::<i64>(word)? {
        ..0 => Ok(Some(Duration::ZERO)),
        seconds => Ok(ttl_of(seconds.try_into().map_err(|_| Rejection::BadFormat)?, unix_time)),
    }
}

pub(super) fn ttl_of(seconds: u32, unix_time: &UnixTime) -> Ttl {
    match seconds.into() {
        0 => None,
        seconds @ ..=RELATIVE_SECONDS_MAX => Some(Duration::from_secs(seconds)),
        seconds => Some(Duration::from_secs(seconds).saturating_sub(unix_time.read())),
    }
}

/// Whether a line with this `start` could be of a write that takes `noreply` or `q`.
pub(super) fn may_be_write(start: &[u8]) -> bool {
    let mut words = start.trim_ascii_start().split(u8::is_ascii_whitespace);
    let (name, is_whole) = (words.next().unwrap_or_default(), words.next().is_some());
    "set add replace append prepend cas delete incr decr touch flush_all ms md ma"
        .split(' ')
        .any(|it| it.as_bytes().starts_with(name) && (!is_whole || it.len() == name.len()))
}
