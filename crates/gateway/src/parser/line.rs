//! The grammar of one command line.

use std::str::FromStr;
use std::time::Duration;

use bytes::Bytes;
use oncue_cache::{Change, KEY_BYTES_MAX, VALUE_BYTES_MAX, Value, Write};

use super::{Command, Rejection, Request};

/// A larger expiry is a Unix time.
const RELATIVE_SECONDS_MAX: u64 = 30 * 24 * 60 * 60;

/// One more than the longest command but `get` has, so that a longer line matches none.
const WORDS_MAX: usize = 8;

/// What a command line is, which decides how the bytes after it are read.
pub(super) enum Line {
    Whole(Request),
    BeforeValue(Storage),
    /// Rejected, with a value of this length still to come.
    BeforeUnwantedValue(Request, u64),
}

/// A command that waits for its value.
#[derive(Clone, Debug)]
pub(super) struct Storage {
    verb: Verb,
    key: Vec<u8>,
    flags: u32,
    ttl: Option<Duration>,
    pub(super) length: usize,
    pub(super) noreply: bool,
}

#[derive(Clone, Debug)]
enum Verb {
    Set,
    Add,
    Replace,
    Append,
    Prepend,
    Cas(u64),
}

impl Storage {
    pub(super) fn into_write(self, bytes: Vec<u8>) -> Write {
        let value = Value { bytes, flags: self.flags, ttl: self.ttl };
        let change = match self.verb {
            Verb::Set => Change::Set(value),
            Verb::Add => Change::Add(value),
            Verb::Replace => Change::Replace(value),
            Verb::Append => Change::Append(value.bytes),
            Verb::Prepend => Change::Prepend(value.bytes),
            Verb::Cas(version) => Change::Cas(value, version),
        };
        Write { key: self.key, change }
    }
}

pub(super) fn parse(line: &Bytes, unix_time: Duration) -> Line {
    let text = line.strip_suffix(b"\n").unwrap_or(line);
    let text = text.strip_suffix(b"\r").unwrap_or(text);
    let mut words = text.split(|&byte| byte == b' ').filter(|word| !word.is_empty());
    let name = words.next().unwrap_or_default();
    let whole = |command: Result<_, _>, noreply| Request {
        command: command.unwrap_or_else(Command::Rejected),
        noreply,
    };
    if let b"get" | b"gets" = name {
        let keys = words.map(|word| key(word).map(|word| line.slice_ref(word)));
        return Line::Whole(whole(get(keys, name == b"gets"), false));
    }

    let words: Vec<_> = words.take(WORDS_MAX).collect();
    let (arguments, noreply) = split_noreply(name, &words);
    match (name, arguments) {
        (b"set" | b"add" | b"replace" | b"append" | b"prepend", &[_, _, _, length])
        | (b"cas", &[_, _, _, length, _]) => {
            match (storage(name, arguments, noreply, unix_time), number(length)) {
                (Ok(storage), _) => Line::BeforeValue(storage),
                (Err(why), Ok(length)) => {
                    Line::BeforeUnwantedValue(whole(Err(why), noreply), length)
                }
                (Err(why), Err(_)) => Line::Whole(whole(Err(why), noreply)),
            }
        }
        _ => Line::Whole(whole(without_value(name, arguments, unix_time), noreply)),
    }
}

fn split_noreply<'a>(name: &[u8], words: &'a [&'a [u8]]) -> (&'a [&'a [u8]], bool) {
    match (name, words) {
        // These always reply, and `noreply` is a fine name for a key.
        (b"stats" | b"version" | b"quit", _) | (b"delete", [_]) => (words, false),
        (_, [arguments @ .., b"noreply"]) => (arguments, true),
        _ => (words, false),
    }
}

fn get(
    keys: impl Iterator<Item = Result<Bytes, Rejection>>,
    with_cas: bool,
) -> Result<Command, Rejection> {
    let keys = keys.collect::<Result<Vec<_>, _>>()?;
    if keys.is_empty() { Err(Rejection::Unknown) } else { Ok(Command::Get { keys, with_cas }) }
}

fn storage(
    name: &[u8],
    words: &[&[u8]],
    noreply: bool,
    unix_time: Duration,
) -> Result<Storage, Rejection> {
    let verb = match name {
        b"set" => Verb::Set,
        b"add" => Verb::Add,
        b"replace" => Verb::Replace,
        b"append" => Verb::Append,
        b"prepend" => Verb::Prepend,
        _ => Verb::Cas(number(words[4])?),
    };
    let (key, flags, ttl) = (key(words[0])?.to_vec(), number(words[1])?, ttl(words[2], unix_time)?);
    match number(words[3])? {
        length @ ..=VALUE_BYTES_MAX => Ok(Storage { verb, key, flags, ttl, length, noreply }),
        _ => Err(Rejection::TooLarge),
    }
}

fn without_value(name: &[u8], words: &[&[u8]], unix_time: Duration) -> Result<Command, Rejection> {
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
        (b"stats", []) => Ok(Command::Stats),
        (b"version", []) => Ok(Command::Version),
        (b"quit", []) => Ok(Command::Quit),
        // A web page can make a browser send this to loopback, with commands as its body.
        (_, [.., last]) if last.starts_with(b"HTTP/") => Ok(Command::Quit),
        _ => Err(Rejection::Unknown),
    }
}

fn key(word: &[u8]) -> Result<&[u8], Rejection> {
    if word.len() <= KEY_BYTES_MAX { Ok(word) } else { Err(Rejection::BadFormat) }
}

fn number<T: FromStr>(word: &[u8]) -> Result<T, Rejection> {
    str::from_utf8(word).ok().and_then(|text| text.parse().ok()).ok_or(Rejection::BadFormat)
}

/// `None` never expires, and zero has expired already.
fn ttl(word: &[u8], unix_time: Duration) -> Result<Option<Duration>, Rejection> {
    Ok(match u64::try_from(number::<i64>(word)?) {
        Ok(0) => None,
        Ok(seconds @ ..=RELATIVE_SECONDS_MAX) => Some(Duration::from_secs(seconds)),
        Ok(seconds @ ..=0xffff_ffff) => {
            Some(Duration::from_secs(seconds).saturating_sub(unix_time))
        }
        Ok(_) => return Err(Rejection::BadFormat),
        Err(_negative) => Some(Duration::ZERO),
    })
}
