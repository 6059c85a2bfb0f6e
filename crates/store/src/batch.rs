//! Reading many keys of one shard in one call.
//!
//! The request is a [`GetRequest`], the room that the caller has for values, and then each key,
//! after its length. The answers travel as if they were the value of one key. So a
//! [`Reading`](crate::Reading) hears the response, and deals with a replica that is behind, or with
//! a value that takes two messages, as for any read.

use zerocopy::little_endian::{U32, U64};
use zerocopy::{FromBytes, FromZeros, Immutable, IntoBytes, KnownLayout, Unaligned};

use crate::wire::{Get, GetRequest, Place};
use crate::{ItemRef, Malformed, Marks, Time, View};

/// The most keys in one call. A server then takes about as long as a handler should at most.
pub const KEYS_MAX: usize = 128;

/// The most bytes of values in a response, unless it is to a call for one key.
pub const RESPONSE_BYTES_MAX: usize = 64 << 10;

const NO_TTL: u32 = u32::MAX;

/// All that a shard knows of a key.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct EntryRef<'a> {
    /// Its value.
    pub item: ItemRef<'a>,
    /// The seconds that it has left, rounded up, or `None` if it never expires.
    pub ttl_s: Option<u32>,
    /// What clients have noted on it.
    pub marks: Marks,
}

/// What a response says of one key.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Answer<'a> {
    /// Its entry, if it has one.
    Whole(Option<EntryRef<'a>>),
    /// The size of a value that did not fit, and has to be asked for again.
    Size(usize),
}

/// The start of each answer. The value follows, if there is a version.
#[derive(FromBytes, IntoBytes, KnownLayout, Immutable, Unaligned)]
#[repr(C)]
struct Description {
    /// Zero, which no value has, if there is no such key or only a size is given.
    cas: U64,
    flags: U32,
    ttl_s: U32,
    value_bytes: U32,
    marks: u8,
}

/// Passes the pieces of a request to `put`. Each key must have passed [`crate::check_key`].
pub fn put_request<'a>(
    (request, others): (&GetRequest, &[Place]),
    room: u32,
    keys: impl Iterator<Item = &'a [u8]>,
    mut put: impl FnMut(&[u8]),
) {
    put(request.as_bytes());
    put(others.as_bytes());
    put(U32::new(room).as_bytes());
    for key in keys {
        put(&[key.len() as u8]);
        put(key);
    }
}

/// Reads a request, as the read that stands for it, its room and its keys.
pub fn parse_request(request: &[u8]) -> Result<(Get<'_>, u32, Vec<&[u8]>), Malformed> {
    let (get, rest) = Get::parse_start(request)?;
    let (room, mut rest) = U32::read_from_prefix(rest).map_err(|_| Malformed)?;
    let mut keys = Vec::with_capacity(KEYS_MAX.min(rest.len() / 2));
    while let Some(&length) = rest.split_off_first() {
        let key = rest.split_off(..usize::from(length));
        keys.push(key.filter(|_| keys.len() < KEYS_MAX).ok_or(Malformed)?);
    }
    Ok((get, room.get(), keys))
}

/// An answer for each of `keys`, and the version to send them under. Only a lone value can need two
/// messages, so the version is the first key's.
pub fn answer(view: &View, keys: &[&[u8]], room: u32, now: impl Fn() -> Time) -> (Vec<u8>, u64) {
    let mut room =
        (room as usize).min(if keys.len() > 1 { RESPONSE_BYTES_MAX } else { usize::MAX });
    let (mut parts, mut bytes) = (Vec::with_capacity(keys.len()), 0);
    if keys.len() > 1 {
        view.prefetch(keys);
    }
    for (key, entry) in keys.iter().map(|key| (key, view.entry(key))) {
        let value = entry.map_or(&[][..], |entry| entry.item.value);
        let value_bytes = (value.len() as u32).into();
        let (description, value) = match entry {
            // At this size it is asked for alone, and so is refused alone.
            Some(_) if keys.len() > 1 && view.is_overdue(key, &now) => {
                let value_bytes = (RESPONSE_BYTES_MAX as u32 + 1).into();
                (Description { value_bytes, ..Description::new_zeroed() }, &[][..])
            }
            Some(entry) if value.len() <= room => (describe(entry), value),
            _ => (Description { value_bytes, ..Description::new_zeroed() }, &[][..]),
        };
        room -= value.len();
        bytes += size_of::<Description>() + value.len();
        parts.push((description, value));
    }
    let mut answers = Vec::with_capacity(bytes);
    for (description, value) in &parts {
        answers.extend_from_slice(description.as_bytes());
        answers.extend_from_slice(value);
    }
    (answers, parts.first().map_or(0, |(description, _)| description.cas.get()))
}

fn describe(EntryRef { item, ttl_s, marks }: EntryRef<'_>) -> Description {
    Description {
        cas: item.cas.into(),
        flags: item.flags.into(),
        ttl_s: ttl_s.map_or(NO_TTL, |seconds| seconds.min(NO_TTL - 1)).into(),
        value_bytes: (item.value.len() as u32).into(),
        marks: marks.to_bits(),
    }
}

/// Takes the next key's answer off what [`answer`] made.
pub fn take_answer<'a>(answers: &mut &'a [u8]) -> Result<Answer<'a>, Malformed> {
    let (description, rest) = Description::read_from_prefix(answers).map_err(|_| Malformed)?;
    let Description { cas, flags, ttl_s, value_bytes, marks } = description;
    let bytes = value_bytes.get() as usize;
    if cas.get() == 0 {
        *answers = rest;
        return Ok(if bytes == 0 { Answer::Whole(None) } else { Answer::Size(bytes) });
    }
    let (value, rest) = rest.split_at_checked(bytes).ok_or(Malformed)?;
    *answers = rest;
    let item = ItemRef { value, flags: flags.get(), cas: cas.get() };
    let ttl_s = Some(ttl_s.get()).filter(|&seconds| seconds != NO_TTL);
    Ok(Answer::Whole(Some(EntryRef { item, ttl_s, marks: Marks::from_bits(marks) })))
}
