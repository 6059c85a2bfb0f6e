//! A key, its value and their metadata, in one allocation.

use serde::{Deserialize, Serialize};
use triomphe::ThinArc;

use crate::Marks;

/// The expiry of an item that has none.
pub(crate) const NEVER_MS: u64 = u64::MAX;

/// What an item costs beyond its key and value: this header, the allocator's, and a share of the
/// trie.
const OVERHEAD_BYTES: u64 = 80;

/// All of an item but its key and its value.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
#[serde(from = "SavedHeader", into = "SavedHeader")]
pub(crate) struct Header {
    pub(crate) cas: u64,
    pub(crate) expires_ms: u64,
    pub(crate) flags: u32,
    pub(crate) key_bytes: u8,
    pub(crate) marks: Marks,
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
    fn from(Header { cas, expires_ms, flags, key_bytes, marks }: Header) -> Self {
        let marks_and_flags = u64::from(marks.to_bits()) << u32::BITS | u64::from(flags);
        Self { cas, expires_ms, marks_and_flags, key_bytes }
    }
}

impl From<SavedHeader> for Header {
    fn from(SavedHeader { cas, expires_ms, marks_and_flags, key_bytes }: SavedHeader) -> Self {
        let marks = Marks::from_bits((marks_and_flags >> u32::BITS) as u8);
        Self { cas, expires_ms, flags: marks_and_flags as u32, key_bytes, marks }
    }
}

/// Immutable, and shared by every version of the table that holds it.
#[derive(Clone)]
pub(crate) struct Item(ThinArc<Header, u8>);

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
        let header = Header { cas, expires_ms, flags, key_bytes: length(key), marks };
        Self(ThinArc::from_header_and_slice(header, &[key, value].concat()))
    }

    /// A copy of the key and the value, under a header that was made from this one's.
    pub(crate) fn with_header(&self, header: Header) -> Self {
        Self(ThinArc::from_header_and_slice(header, self.body()))
    }

    /// The reverse of [`Item::header`] and [`Item::body`].
    pub(crate) fn from_parts(header: Header, body: &[u8]) -> Option<Self> {
        (usize::from(header.key_bytes) <= body.len())
            .then(|| Self(ThinArc::from_header_and_slice(header, body)))
    }

    pub(crate) fn header(&self) -> &Header {
        &self.0.header.header
    }

    /// The key, then the value.
    pub(crate) fn body(&self) -> &[u8] {
        &self.0.slice
    }

    pub(crate) fn key(&self) -> &[u8] {
        &self.body()[..usize::from(self.header().key_bytes)]
    }

    pub(crate) fn as_ref(&self) -> ItemRef<'_> {
        let header = self.header();
        ItemRef {
            value: &self.body()[usize::from(header.key_bytes)..],
            flags: header.flags,
            cas: header.cas,
        }
    }

    /// Its length is behind the pointer too, so the caller guesses.
    pub(super) fn prefetch(&self, lines: usize) {
        oncue_sync::prefetch_lines(self.0.heap_ptr().cast(), lines);
    }

    pub(super) fn references(&self) -> usize {
        ThinArc::strong_count(&self.0)
    }

    pub(crate) fn memory_bytes(&self) -> u64 {
        self.body().len() as u64 + OVERHEAD_BYTES
    }
}

fn length(key: &[u8]) -> u8 {
    key.len().try_into().expect("keys are checked before they reach the table")
}
