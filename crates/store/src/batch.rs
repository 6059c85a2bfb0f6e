//! Reading many keys of one shard in one call.
//!
//! The request is a [`GetRequest`] and then each key, after its length. The answers travel as if
//! they were the value of one key. So a [`Reading`](crate::Reading) hears the response, and deals
//! with a replica that is behind, or with a value that takes two messages, as for any read.

use zerocopy::little_endian::{U32, U64};
use zerocopy::{FromBytes, FromZeros, Immutable, IntoBytes, KnownLayout, Unaligned};

use crate::wire::{Get, GetRequest, Place};
use crate::{ItemRef, Malformed, Marks, View};

/// The most keys in one call. A server then takes about as long as a handler should at most.
pub const KEYS_MAX: usize = 128;

/// A response ends before the key that would take it past this size. If that is the first, then
/// only its size is given, unless the caller takes large values.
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

/// The start of each answer. The value follows.
#[derive(FromBytes, IntoBytes, KnownLayout, Immutable, Unaligned)]
#[repr(C)]
struct Description {
    /// Zero, which no value has, if there is no such key.
    cas: U64,
    flags: U32,
    ttl_s: U32,
    value_bytes: U32,
    marks: u8,
}

/// Passes the pieces of a request to `put`. Each key must have passed [`crate::check_key`].
pub fn put_request<'a>(
    (request, others): (&GetRequest, &[Place]),
    keys: impl Iterator<Item = &'a [u8]>,
    mut put: impl FnMut(&[u8]),
) {
    put(request.as_bytes());
    put(others.as_bytes());
    for key in keys {
        put(&[key.len() as u8]);
        put(key);
    }
}

/// Reads a request, as the read that stands for it and its keys.
pub fn parse_request(request: &[u8]) -> Result<(Get<'_>, Vec<&[u8]>), Malformed> {
    let (get, mut rest) = Get::parse_start(request)?;
    let mut keys = Vec::with_capacity(KEYS_MAX.min(rest.len() / 2));
    while let Some(&length) = rest.split_off_first() {
        let key = rest.split_off(..usize::from(length));
        keys.push(key.filter(|_| keys.len() < KEYS_MAX).ok_or(Malformed)?);
    }
    Ok((get, keys))
}

/// The answers for as many of `keys`, from the first, as one response holds, and the version to
/// send them under. Only a lone value can need two messages, so the version is the first key's.
pub fn answer(view: &View, keys: &[&[u8]], takes_large: bool) -> (Vec<u8>, u64) {
    let (mut entries, mut bytes) = (Vec::with_capacity(keys.len()), 0);
    for entry in keys.iter().map(|key| view.entry(key)) {
        let size = size_of::<Description>() + entry.map_or(0, |entry| entry.item.value.len());
        if bytes + size > RESPONSE_BYTES_MAX {
            if bytes > 0 {
                break;
            } else if !takes_large {
                return (U32::new(size as u32).as_bytes().to_vec(), 0);
            }
        }
        bytes += size;
        entries.push(entry);
    }
    let mut answers = Vec::with_capacity(bytes);
    for entry in &entries {
        answers.extend_from_slice(entry.map_or_else(Description::new_zeroed, describe).as_bytes());
        answers.extend_from_slice(entry.map_or(&[], |entry| entry.item.value));
    }
    (answers, entries.first().copied().flatten().map_or(0, |entry| entry.item.cas))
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

/// The size of the first key's answer, if that is all that [`answer`] gave.
pub fn size_alone(answers: &[u8]) -> Option<usize> {
    Some(U32::read_from_bytes(answers).ok()?.get() as usize)
}

/// Takes the next key's answer off what [`answer`] made.
pub fn take_answer<'a>(answers: &mut &'a [u8]) -> Result<Option<EntryRef<'a>>, Malformed> {
    let (description, rest) = Description::read_from_prefix(answers).map_err(|_| Malformed)?;
    let Description { cas, flags, ttl_s, value_bytes, marks } = description;
    let (value, rest) = rest.split_at_checked(value_bytes.get() as usize).ok_or(Malformed)?;
    *answers = rest;
    let item = ItemRef { value, flags: flags.get(), cas: cas.get() };
    let ttl_s = Some(ttl_s.get()).filter(|&seconds| seconds != NO_TTL);
    Ok((item.cas != 0).then(|| EntryRef { item, ttl_s, marks: Marks::from_bits(marks) }))
}
