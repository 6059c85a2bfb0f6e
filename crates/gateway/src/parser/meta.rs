//! The grammar of the meta commands: `mg`, `ms`, `md` and `ma`.
//!
//! After the key come flags, each a letter and maybe a token. As in memcached, they act in order,
//! and a command ignores those that are meant for another.

use base64::prelude::{BASE64_STANDARD, Engine};
use oncue_cache::{Change, Edit, Ttl, Write};

use super::line::{Storage, Verb, WORDS_MAX, key, number, ttl};
use super::{Command, Rejection, UnixTime};
use crate::look::{Look, Recache};

/// With its letter.
const OPAQUE_BYTES_MAX: usize = 32;

/// What a meta command wants besides its change, which is mostly in its reply.
#[derive(Clone, Debug, Default, PartialEq)]
pub struct Echo {
    /// In the order asked.
    pub fields: Vec<Field>,
    /// `v`.
    pub with_value: bool,
    /// `q`: no reply to an `mg` that misses, or to a change that succeeds.
    pub is_quiet: bool,
    /// `H`, which is not memcached's: the shard that an exported key was in, and of how many.
    pub shard: Option<(u32, u32)>,
    /// `c` is to fit in 32 bits, since meta-memcache drops a wider one and its condition.
    pub has_short_version: bool,
}

/// One flag of a reply.
#[derive(Clone, Debug, PartialEq)]
pub enum Field {
    /// `c`.
    Cas,
    /// The same of `ms`, which is zero if nothing was stored.
    StoredCas,
    /// `f`.
    Flags,
    /// `s`.
    Size,
    /// `t`, with what the flags before it have set.
    Ttl(GivenTtl),
    /// `k` or `O`, as it is to be sent.
    Text(Vec<u8>),
}

/// The time to live that a request gives, if any.
#[derive(Clone, Copy, Debug, Default, PartialEq)]
pub struct GivenTtl {
    /// To a value that is there.
    pub if_found: Option<Ttl>,
    /// To one that it creates.
    pub if_new: Option<Ttl>,
}

/// A key and all its flags.
#[derive(Default)]
struct Flags {
    key: Vec<u8>,
    echo: Echo,
    ttl: GivenTtl,
    creates: bool,
    invalidates: bool,
    recache: Option<Recache>,
    cas: Option<u64>,
    mode: Option<u8>,
    client_flags: u32,
    step: Option<u64>,
    initial: u64,
}

impl Flags {
    /// `shown` has the letters of the fields that the command can give, and `H` if it takes that.
    fn parse(
        key_word: &[u8],
        words: &[&[u8]],
        shown: &[u8],
        now: &UnixTime,
    ) -> Result<Self, Rejection> {
        let (mut flags, mut seen) = (Self::default(), [false; 256]);
        let is_base64 = words.iter().any(|word| word[0] == b'b');
        flags.key = match is_base64 {
            true => BASE64_STANDARD.decode(key_word).map_err(|_| Rejection::BadBase64)?,
            false => key_word.to_vec(),
        };
        key(&flags.key)?;
        for word in words {
            let (letter, token) = (word[0], &word[1..]);
            if std::mem::replace(&mut seen[usize::from(letter)], true) {
                return Err(Rejection::RepeatedFlag);
            }
            let field = match letter {
                b'O' if word.len() > OPAQUE_BYTES_MAX => return Err(Rejection::LongOpaque),
                b'O' => Field::Text([b" ", *word].concat()),
                b'k' if is_base64 => Field::Text([b" k", key_word, b" b"].concat()),
                b'k' => Field::Text([b" k", key_word].concat()),
                b'c' | b'f' | b's' | b't' if !shown.contains(&letter) => continue,
                b'H' if shown.contains(&letter) => {
                    flags.echo.shard = Some(shard(token).ok_or(Rejection::BadToken)?);
                    continue;
                }
                b'c' => Field::Cas,
                b'f' => Field::Flags,
                b's' => Field::Size,
                b't' => Field::Ttl(flags.ttl),
                _ => {
                    flags.set(letter, token, now)?;
                    continue;
                }
            };
            flags.echo.fields.push(field);
        }
        Ok(flags)
    }

    fn set(&mut self, letter: u8, token: &[u8], now: &UnixTime) -> Result<(), Rejection> {
        let time = || ttl(token, now).map_err(|_| Rejection::BadToken);
        let count = || number(token).map_err(|_| Rejection::BadToken);
        match (letter, token) {
            (b'v', _) => self.echo.with_value = true,
            (b'q', _) => self.echo.is_quiet = true,
            (b'I', _) => self.invalidates = true,
            (b'T', _) => self.ttl = GivenTtl { if_found: Some(time()?), if_new: Some(time()?) },
            (b'N', _) => (self.ttl.if_new, self.creates) = (Some(time()?), true),
            (b'R', _) => {
                self.recache = time()?.map(|within| Recache { within, touch: self.ttl.if_found });
            }
            (b'C', _) => self.cas = Some(count()?),
            (b'D', _) => self.step = Some(count()?),
            (b'J', _) => self.initial = count()?,
            (b'F', _) => self.client_flags = number(token)?,
            (b'M', &[mode]) => self.mode = Some(mode),
            (b'M', _) => return Err(Rejection::LongMode),
            // The store keeps no record of reads, so `h`, `l` and `u` have nothing to act on.
            // `L` and `P` are hints for proxies.
            (b'b' | b'h' | b'l' | b'u' | b'L' | b'P', _) => {}
            _ => return Err(Rejection::UnknownFlag),
        }
        Ok(())
    }

    /// `md` and `ma` have one error for all their flags.
    fn parse_briefly(
        key: &[u8],
        words: &[&[u8]],
        shown: &[u8],
        now: &UnixTime,
    ) -> Result<Self, Rejection> {
        self::key(key)?;
        let brief = |why| if why == Rejection::LongOpaque { why } else { Rejection::BadFlags };
        Self::parse(key, words, shown, now).map_err(brief)
    }

    fn into_write(self, change: Change) -> Command {
        Command::MetaWrite { write: Write { key: self.key, change }, echo: self.echo }
    }
}

/// `NUMBER/COUNT`.
fn shard(token: &[u8]) -> Option<(u32, u32)> {
    let (shard, count) = str::from_utf8(token).ok()?.split_once('/')?;
    Some((shard.parse().ok()?, count.parse().ok()?)).filter(|(shard, count)| shard < count)
}

pub(super) fn get(key: &[u8], words: &[&[u8]], now: &UnixTime) -> Result<Command, Rejection> {
    let Flags { key, echo, ttl, creates, recache, .. } = Flags::parse(key, words, b"cfst", now)?;
    let lease = ttl.if_new.filter(|_| creates);
    let look = Look { touch: ttl.if_found, lease, claims_stale: true, recache };
    Ok(Command::MetaGet { key: key.into(), look, echo })
}

/// Whether these words, which follow a key and a length, are surely not the rest of a longer key
/// and then the true length.
pub(super) fn may_be_flags(words: &[&[u8]]) -> bool {
    2 + words.len() < WORDS_MAX && words.iter().all(|word| word[0].is_ascii_alphabetic())
}

pub(super) fn set(
    (key, length): (&[u8], &[u8]),
    words: &[&[u8]],
    now: &UnixTime,
) -> Result<Storage, Rejection> {
    let length = number(length)?;
    let Flags { key, mut echo, ttl, cas, mode, invalidates, client_flags: flags, .. } =
        Flags::parse(key, words, b"cH", now)?;
    // The room for unconfirmed writes goes by their keys' own shards.
    if echo.shard.is_some() && echo.is_quiet {
        return Err(Rejection::UnknownFlag);
    }
    let verb = match (mode.unwrap_or(b'S'), cas) {
        (b'E', _) => Verb::Add,
        (b'A', cas) => Verb::Append(cas.filter(|&cas| cas != 0)),
        (b'P', cas) => Verb::Prepend(cas.filter(|&cas| cas != 0)),
        // No value ever had the version zero, so that is not an older one.
        (b'S' | b'R', Some(cas)) if invalidates && cas != 0 => Verb::Refill(cas),
        (b'S' | b'R', Some(cas)) => Verb::Cas(cas),
        (b'S', None) => Verb::Set,
        (b'R', None) => Verb::Replace,
        _ => return Err(Rejection::BadSetMode),
    };
    echo.fields.iter_mut().filter(|it| **it == Field::Cas).for_each(|it| *it = Field::StoredCas);
    Ok(Storage {
        verb,
        key,
        flags,
        ttl: ttl.if_found.flatten(),
        length,
        noreply: false,
        echo: Some(echo),
    })
}

pub(super) fn delete(key: &[u8], words: &[&[u8]], now: &UnixTime) -> Result<Command, Rejection> {
    let flags = Flags::parse_briefly(key, words, b"", now)?;
    let change = match (flags.invalidates, flags.cas) {
        (true, cas) => Change::edit(cas, Edit::Invalidate { touch: flags.ttl.if_found }),
        (false, None) => Change::Delete,
        (false, cas) => Change::edit(cas, Edit::Delete),
    };
    Ok(flags.into_write(change))
}

pub(super) fn count(key: &[u8], words: &[&[u8]], now: &UnixTime) -> Result<Command, Rejection> {
    let flags = Flags::parse_briefly(key, words, b"ct", now)?;
    let is_down = match flags.mode {
        None | Some(b'I' | b'+') => false,
        Some(b'D' | b'-') => true,
        Some(_) => return Err(Rejection::BadCountMode),
    };
    let initial = flags.ttl.if_new.filter(|_| flags.creates).map(|ttl| (flags.initial, ttl));
    let (step, touch) = (flags.step.unwrap_or(1), flags.ttl.if_found);
    let cas = flags.cas.filter(|&cas| cas != 0);
    Ok(flags.into_write(Change::edit(cas, Edit::Count { step, is_down, touch, initial })))
}
