//! A key, its value and their metadata, in one allocation.

use serde::{Deserialize, Serialize};
use triomphe::ThinArc;

/// The expiry of an item that has none.
pub(crate) const NEVER_MS: u64 = u64::MAX;

/// What an item costs beyond its key and value: this header, the allocator's, and a share of the
/// trie.
const OVERHEAD_BYTES: u64 = 80;

/// All of an item but its key and its value.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub(crate) struct Header {
    pub(crate) cas: u64,
    pub(crate) expires_ms: u64,
    pub(crate) flags: u32,
    pub(crate) key_bytes: u8,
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
        let header =
            Header { cas: value.cas, expires_ms, flags: value.flags, key_bytes: length(key) };
        Self(ThinArc::from_header_and_slice(header, &[key, value.value].concat()))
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

    pub(crate) fn memory_bytes(&self) -> u64 {
        self.body().len() as u64 + OVERHEAD_BYTES
    }
}

fn length(key: &[u8]) -> u8 {
    key.len().try_into().expect("keys are checked before they reach the table")
}
