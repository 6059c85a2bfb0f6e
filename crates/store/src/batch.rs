//! Reading many keys of one shard in one call.
//!
//! The request is a [`GetRequest`], the room that the caller has for values, and then each key,
//! after its length. The answers are a description of each key, and then all the values. They
//! travel as if they were the value of one key. So a [`Reading`](crate::Reading) hears the
//! response, and deals with a replica that is behind, or with a value that takes two messages.

use smallvec::SmallVec;
use zerocopy::little_endian::{U32, U64};
use zerocopy::{FromBytes, FromZeros, Immutable, IntoBytes, KnownLayout, Unaligned};

use crate::hot::{Heat, keep_ms};
use crate::wire::{Get, GetRequest, PART_BYTES_MAX, Place};
use crate::{ItemRef, Malformed, Marks, Time, View};

/// The most keys in one call. A server then takes about as long as a handler should at most.
pub const KEYS_MAX: usize = 128;

/// The most bytes of values in a response, unless it is to a call for one key.
pub const RESPONSE_BYTES_MAX: usize = 64 << 10;

const NO_TTL: u32 = u32::MAX;

/// A call for up to this many keys allocates nothing but its response.
const KEYS_FEW: usize = 24;

/// One item for each key of a call.
type PerKey<Item> = SmallVec<[Item; KEYS_FEW]>;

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
    /// The same for a key that is [hot](crate::hot), so that one call is to serve all its reads.
    Hot(usize),
}

/// What is said of one key. Its value is sent if there is a version.
#[derive(FromBytes, IntoBytes, KnownLayout, Immutable, Unaligned)]
#[repr(C)]
struct Description {
    /// Zero, which no value has, if there is no such key or only a size is given.
    cas: U64,
    flags: U32,
    ttl_s: U32,
    value_bytes: U32,
    /// Without a version, whether the key is hot.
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
pub fn parse_request(request: &[u8]) -> Result<(Get<'_>, u32, PerKey<&[u8]>), Malformed> {
    let (get, rest) = Get::parse_start(request)?;
    let (room, mut rest) = U32::read_from_prefix(rest).map_err(|_| Malformed)?;
    let mut keys = PerKey::new();
    while let Some(&length) = rest.split_off_first() {
        let key = rest.split_off(..usize::from(length));
        keys.push(key.filter(|_| keys.len() < KEYS_MAX).ok_or(Malformed)?);
    }
    Ok((get, room.get(), keys))
}

/// The response of a replica that has this `view`. `ranks` and `join` are as for [`Get::respond`].
pub fn respond<T>(
    (get, room, keys): (&Get, u32, &[&[u8]]),
    (view, heat, now): (&View, &mut Heat, Time),
    ranks: impl FnOnce() -> [u8; 2],
    join: impl FnOnce(&[&[u8]]) -> T,
) -> T {
    let is_lone = keys.len() == 1;
    let is_fetch = is_lone && get.request.stands_for > 0;
    let mut room = (room as usize).min(if is_lone { usize::MAX } else { RESPONSE_BYTES_MAX });
    let (mut descriptions, mut values, mut kept_ms) = (PerKey::new(), PerKey::new(), 0);
    if !is_lone {
        view.prefetch(keys);
    }
    for (key, entry) in keys.iter().map(|key| (key, view.entry(key, now))) {
        let value = entry.map_or(&[][..], |entry| entry.item.value);
        let fits = value.len() <= room;
        // One that does not fit is counted when it is asked for again.
        let is_hot = (fits || is_fetch) && heat.note((get, now), key, value.len(), keys.len());
        if is_hot && is_fetch {
            kept_ms = keep_ms(view, key, now);
        }
        descriptions.push(match entry {
            // At this size it is asked for alone, and so is refused alone.
            _ if !is_lone && view.is_overdue(key, || now) => size(RESPONSE_BYTES_MAX + 1),
            _ if is_hot && !is_fetch => Description { marks: 1, ..size(value.len()) },
            Some(entry) if fits => {
                room -= value.len();
                values.push(value);
                describe(entry)
            }
            _ => size(value.len()),
        });
    }
    // Only a lone value can need two messages, so they go under the first key's version.
    let cas = descriptions.first().map_or(0, |it: &Description| it.cas.get());
    let with = |value| (view.seen(), Some(ItemRef { value, flags: 0, cas }));
    let descriptions = descriptions.as_bytes();
    match values[..] {
        [value] if descriptions.len() + value.len() >= PART_BYTES_MAX => {
            get.respond(with(&[descriptions, value].concat()), ranks, join)
        }
        _ => get.respond_to_keep(with(descriptions), kept_ms, ranks, |start| {
            join(&start.iter().chain(&values[..]).copied().collect::<PerKey<_>>())
        }),
    }
}

fn size(value_bytes: usize) -> Description {
    Description { value_bytes: (value_bytes as u32).into(), ..Description::new_zeroed() }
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

/// Gives `take` the answer for each of the `count` keys of a call, from what [`respond`] made.
#[inline]
pub fn read_answers<'a>(
    answers: &'a [u8],
    count: usize,
    mut take: impl FnMut(Answer<'a>),
) -> Result<(), Malformed> {
    let (descriptions, mut values) =
        <[Description]>::ref_from_prefix_with_elems(answers, count).map_err(|_| Malformed)?;
    for &Description { cas, flags, ttl_s, value_bytes, marks } in descriptions {
        take(match (cas.get(), value_bytes.get() as usize) {
            (0, bytes) if marks != 0 => Answer::Hot(bytes),
            (0, 0) => Answer::Whole(None),
            (0, bytes) => Answer::Size(bytes),
            (cas, bytes) => {
                let value = values.split_off(..bytes).ok_or(Malformed)?;
                let item = ItemRef { value, flags: flags.get(), cas };
                let ttl_s = Some(ttl_s.get()).filter(|&seconds| seconds != NO_TTL);
                Answer::Whole(Some(EntryRef { item, ttl_s, marks: Marks::from_bits(marks) }))
            }
        });
    }
    values.is_empty().then_some(()).ok_or(Malformed)
}
