//! A key, its value and their metadata, in one allocation.

use std::sync::atomic::AtomicU8;

use serde::{Deserialize, Serialize};

use super::block::Block;
use crate::{KEY_BYTES_MAX, Marks, VALUE_BYTES_MAX};

/// The expiry of an item that has none.
pub(crate) const NEVER_MS: u64 = u64::MAX;

/// What a key with no flags or expiry counts for, besides its own bytes and its value's: 16 bytes
/// of header, a share of the trie, and what an allocator adds to a small allocation.
const KEY_OVERHEAD_BYTES: u64 = 40;
/// What a key that has flags and an expiry counts for, besides its own bytes and its value's.
pub const KEY_OVERHEAD_BYTES_MAX: u64 = key_overhead_bytes(true, true);

/// What a key counts for in a quota or a memory limit, besides its own bytes and its value's.
pub const fn key_overhead_bytes(has_flags: bool, has_expiry: bool) -> u64 {
    KEY_OVERHEAD_BYTES + 4 * has_flags as u64 + 8 * has_expiry as u64
}

// The first word has the key's length in its low byte, then the marks, then these.
const HAS_FLAGS: u64 = 1 << 10;
const HAS_EXPIRY: u64 = 1 << 11;
const IS_NO_LEASE: u64 = 1 << 12;
/// That leaves a shard room for a million versions a second for seventy years.
const CAS_SHIFT: u32 = 13;
/// Above the marks, where a release that does not know it ignores it.
const SAVED_IS_NO_LEASE: u64 = 1 << (u32::BITS + 2);

/// All of an item but its key and its value.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
#[serde(from = "SavedHeader", into = "SavedHeader")]
pub(crate) struct Header {
    pub(crate) cas: u64,
    pub(crate) expires_ms: u64,
    pub(crate) flags: u32,
    pub(crate) key_bytes: u8,
    pub(crate) marks: Marks,
    /// It is an empty value that was stored, and claimed only later. A lease looks the same.
    pub(crate) is_no_lease: bool,
}

impl Header {
    /// The seconds that are left at `time_ms`, rounded up, unless it never expires.
    pub(crate) fn ttl_s(&self, time_ms: u64) -> Option<u32> {
        let seconds = self.expires_ms.saturating_sub(time_ms).div_ceil(1000);
        (self.expires_ms != NEVER_MS).then(|| seconds.try_into().unwrap_or(u32::MAX))
    }
}

/// The marks lie above the flags, in one number. Numbers are encoded without their width, so a
/// snapshot from before there were marks reads as one that has none.
#[derive(Serialize, Deserialize)]
struct SavedHeader {
    cas: u64,
    expires_ms: u64,
    marks_and_flags: u64,
    key_bytes: u8,
}

impl From<Header> for SavedHeader {
    fn from(Header { cas, expires_ms, flags, key_bytes, marks, is_no_lease }: Header) -> Self {
        let marks_and_flags = u64::from(marks.to_bits()) << u32::BITS
            | (u64::from(is_no_lease) * SAVED_IS_NO_LEASE)
            | u64::from(flags);
        Self { cas, expires_ms, marks_and_flags, key_bytes }
    }
}

impl From<SavedHeader> for Header {
    fn from(SavedHeader { cas, expires_ms, marks_and_flags, key_bytes }: SavedHeader) -> Self {
        let marks = Marks::from_bits((marks_and_flags >> u32::BITS) as u8);
        let is_no_lease = marks_and_flags & SAVED_IS_NO_LEASE != 0;
        Self { cas, expires_ms, flags: marks_and_flags as u32, key_bytes, marks, is_no_lease }
    }
}

/// Immutable, and shared by every version of the table that holds it. Its bytes are a word with
/// most of the header, the expiry and the flags if it has them, the key and the value.
#[derive(Clone)]
pub(crate) struct Item(Block);

/// A stored value, as a reader sees it.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct ItemRef<'a> {
    /// The bytes.
    pub value: &'a [u8],
    /// The flags that were stored with them.
    pub flags: u32,
    /// Their version.
    pub cas: u64,
}

impl Item {
    pub(crate) fn new(key: &[u8], value: ItemRef<'_>, expires_ms: u64) -> Self {
        Self::marked(key, value, expires_ms, Marks::default())
    }

    pub(crate) fn marked(key: &[u8], value: ItemRef<'_>, expires_ms: u64, marks: Marks) -> Self {
        let ItemRef { value, flags, cas } = value;
        let header =
            Header { cas, expires_ms, flags, key_bytes: length(key), marks, is_no_lease: false };
        Self::pack(header, key, value)
    }

    /// A copy of the key and the value, under a header that was made from this one's.
    pub(crate) fn with_header(&self, header: Header) -> Self {
        Self::pack(header, self.body(), &[])
    }

    /// The reverse of [`Item::header`] and [`Item::body`].
    pub(crate) fn from_parts(header: Header, body: &[u8]) -> Option<Self> {
        let sizes = usize::from(header.key_bytes)..=KEY_BYTES_MAX + VALUE_BYTES_MAX;
        (sizes.contains(&body.len()) && header.cas.leading_zeros() >= CAS_SHIFT)
            .then(|| Self::pack(header, body, &[]))
    }

    fn pack(
        Header { cas, expires_ms, flags, key_bytes, marks, is_no_lease }: Header,
        a: &[u8],
        b: &[u8],
    ) -> Self {
        let (has_expiry, has_flags) = (expires_ms != NEVER_MS, flags != 0);
        let word = cas << CAS_SHIFT
            | (u64::from(has_expiry) * HAS_EXPIRY)
            | (u64::from(has_flags) * HAS_FLAGS)
            | (u64::from(is_no_lease) * IS_NO_LEASE)
            | u64::from(marks.to_bits()) << u8::BITS
            | u64::from(key_bytes);
        let expiry = if has_expiry { &expires_ms.to_le_bytes()[..] } else { &[] };
        let flags = if has_flags { &flags.to_le_bytes()[..] } else { &[] };
        Self(Block::new(&[&word.to_le_bytes(), expiry, flags, a, b]))
    }

    #[inline]
    fn unpack(&self) -> (Header, &[u8]) {
        fn take<const BYTES: usize>(rest: &mut &[u8]) -> [u8; BYTES] {
            let (first, after) = rest.split_first_chunk().expect("it was packed");
            *rest = after;
            *first
        }
        let rest = &mut self.0.bytes();
        let word = u64::from_le_bytes(take(rest));
        let expiry = (word & HAS_EXPIRY != 0).then(|| u64::from_le_bytes(take(rest)));
        let flags = (word & HAS_FLAGS != 0).then(|| u32::from_le_bytes(take(rest)));
        let header = Header {
            cas: word >> CAS_SHIFT,
            expires_ms: expiry.unwrap_or(NEVER_MS),
            flags: flags.unwrap_or(0),
            key_bytes: word as u8,
            marks: Marks::from_bits((word >> u8::BITS) as u8),
            is_no_lease: word & IS_NO_LEASE != 0,
        };
        (header, rest)
    }

    #[inline]
    pub(crate) fn header(&self) -> Header {
        self.unpack().0
    }

    /// The key, then the value.
    #[inline]
    pub(crate) fn body(&self) -> &[u8] {
        self.unpack().1
    }

    #[inline]
    pub(crate) fn key(&self) -> &[u8] {
        let (header, body) = self.unpack();
        &body[..usize::from(header.key_bytes)]
    }

    #[inline]
    pub(crate) fn as_ref(&self) -> ItemRef<'_> {
        let (Header { cas, flags, key_bytes, .. }, body) = self.unpack();
        ItemRef { value: &body[usize::from(key_bytes)..], flags, cas }
    }

    /// Whether it is neither stale nor a lease, and so means the same without its marks.
    pub(crate) fn is_settled(&self) -> bool {
        let (Header { marks, flags, is_no_lease, .. }, value) =
            (self.header(), self.as_ref().value);
        !(marks.is_stale || marks.is_claimed && flags == 0 && value.is_empty() && !is_no_lease)
    }

    /// Its length is behind the pointer too, so the caller guesses.
    #[inline]
    pub(super) fn prefetch(&self, lines: usize) {
        oncue_sync::prefetch_lines(self.0.address(), lines);
    }

    /// See [`usage`](super::usage).
    #[inline]
    pub(super) fn note(&self) -> &AtomicU8 {
        self.0.note()
    }

    pub(super) fn allocated_bytes(&self) -> usize {
        self.0.allocated_bytes()
    }

    pub(crate) fn memory_bytes(&self) -> u64 {
        (self.0.bytes().len() - size_of::<u64>()) as u64 + KEY_OVERHEAD_BYTES
    }
}

fn length(key: &[u8]) -> u8 {
    key.len().try_into().expect("keys are checked before they reach the table")
}
