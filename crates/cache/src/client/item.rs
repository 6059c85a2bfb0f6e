//! What a read finds, and who is told.

use std::sync::Arc;

use oncue::{Buffer, Outcome};
use oncue_proto::BufferMemory;
use oncue_store::wire::{FOUND, GetResponse, MISSING};
use zerocopy::{FromBytes, FromZeros, IntoBytes};

use crate::ItemRef;
use crate::wire::join;

/// A stored value.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Item {
    /// The bytes.
    pub value: Vec<u8>,
    /// The flags that were stored with them.
    pub flags: u32,
    /// Their version.
    pub cas: u64,
}

impl From<ItemRef<'_>> for Item {
    fn from(ItemRef { value, flags, cas }: ItemRef<'_>) -> Self {
        Self { value: value.into(), flags, cas }
    }
}

pub(super) fn item_in(response: &[u8]) -> Option<ItemRef<'_>> {
    let (header, value) = GetResponse::read_from_prefix(response).ok()?;
    let (flags, cas) = (header.flags.get(), header.cas.get());
    (header.verdict == FOUND).then_some(ItemRef { value, flags, cas })
}

/// The response that a read of one call would have had.
pub(super) fn response_with(item: Option<ItemRef<'_>>) -> Buffer {
    let mut header = GetResponse { verdict: MISSING, ..GetResponse::new_zeroed() };
    let Some(ItemRef { value, flags, cas }) = item else { return header.as_bytes().into() };
    (header.verdict, header.flags, header.cas) = (FOUND, flags.into(), cas.into());
    join(&[header.as_bytes(), value])
}

/// The one copy of a value that many reads have found. Each may be a megabyte, and any number of
/// them end at once.
#[derive(Clone)]
pub struct SharedItem(Arc<Vec<u8>>);

impl SharedItem {
    pub(super) fn new(item: ItemRef<'_>) -> Self {
        let header = response_with(Some(ItemRef { value: &[], ..item }));
        Self(Arc::new([&header[..], item.value].concat()))
    }

    pub(super) fn item(&self) -> ItemRef<'_> {
        item_in(&self.0).expect("it was made from a value")
    }

    pub(super) fn response(&self) -> Buffer {
        match self.0.len() {
            ..=Buffer::INLINE_BYTES => self.0[..].into(),
            len => Buffer::in_memory(self.clone(), len),
        }
    }
}

impl BufferMemory for SharedItem {
    fn bytes(&self) -> &[u8] {
        &self.0
    }

    fn bytes_mut(&mut self) -> &mut [u8] {
        Arc::make_mut(&mut self.0).as_mut_slice()
    }
}

/// Hears how reads end, without a future for each.
pub trait ReadSink: Send + Sync {
    /// Called exactly once for each read, usually on a polling core, so it must not block.
    fn finish(&self, token: u64, outcome: Outcome<Option<ItemRef<'_>>>);

    /// Called instead for a hot key's value, which a sink can then keep without a copy.
    #[doc(hidden)]
    fn finish_shared(&self, token: u64, found: &SharedItem) {
        self.finish(token, Outcome::Response(Ok(Some(found.item()))));
    }
}
