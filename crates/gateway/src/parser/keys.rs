//! The keys of a `get`. They are checked and counted as a whole, and taken apart only if it is
//! served, since a full gateway has to refuse many more keys than it can serve.

use bytes::{Buf, Bytes};
use oncue_cache::KEY_BYTES_MAX;

use super::Rejection;
use super::line::{key, words};

/// Some keys, in the order asked.
#[derive(Clone, Debug, Default, PartialEq)]
pub struct Keys {
    /// Each has one space before it.
    text: Bytes,
    count: usize,
}

impl Keys {
    /// `text` is what follows a word in a line, so it is empty or starts with a space.
    pub(super) fn parse(text: &[u8]) -> Result<Self, Rejection> {
        // A key that is too long covers a whole one of these pieces.
        if !text.chunks_exact(KEY_BYTES_MAX / 2).all(|piece| piece.contains(&b' ')) {
            words(text).try_for_each(|word| key(word).map(drop))?;
        }
        let (mut spaces, mut count) = (u32::from(text.ends_with(b" ")), 0_u32);
        for (&byte, &next) in text.iter().zip(text.get(1..).unwrap_or_default()) {
            spaces += u32::from(byte == b' ');
            count += u32::from((byte == b' ') & (next != b' '));
        }
        // Padding is not kept, since nobody is charged for it.
        let text = match spaces == count {
            true => Bytes::copy_from_slice(text),
            false => words(text).flat_map(|word| b" ".iter().chain(word)).copied().collect(),
        };
        Ok(Self { text, count: count as usize })
    }

    /// How many there are.
    pub fn count(&self) -> usize {
        self.count
    }

    /// The size of them all.
    pub fn bytes(&self) -> usize {
        self.text.len()
    }

    /// Each of them.
    pub fn iter(&self) -> impl Iterator<Item = &[u8]> {
        words(&self.text)
    }

    /// The same, but each keeps all the others alive.
    pub(crate) fn iter_shared(&self) -> impl Iterator<Item = Bytes> {
        self.iter().map(|key| self.text.slice_ref(key))
    }

    /// Drops the first `count`, which have so many `bytes` in all.
    pub(crate) fn advance(&mut self, count: usize, bytes: usize) {
        self.count -= count;
        self.text.advance(count + bytes);
    }
}
