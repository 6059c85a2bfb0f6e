//! What a read finds, and who is told.

use oncue::Outcome;

use crate::ItemRef;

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

/// Hears how reads end, without a future for each.
pub trait ReadSink: Send + Sync {
    /// Called exactly once for each read, usually on a polling core, so it must not block.
    fn finish(&self, token: u64, outcome: Outcome<Option<ItemRef<'_>>>);
}
