//! Shared, immutable bytes behind a thin pointer. A library's `Arc` spends 16 bytes on its count
//! and its length. This spends 7, which is a fifth of what a key costs.
#![allow(unsafe_code)]

use std::alloc::{Layout, alloc, dealloc, handle_alloc_error};
use std::ptr::NonNull;
use std::sync::atomic::Ordering::{Acquire, Relaxed, Release};
use std::sync::atomic::{AtomicU8, AtomicU32, fence};

/// What comes before the bytes.
struct Start {
    references: AtomicU32,
    note: AtomicU8,
    length: [u8; 3],
}

/// Points to a live allocation of [`layout`], in which a [`Start`] and its bytes are initialized.
pub(super) struct Block(NonNull<Start>);

// SAFETY: all that can change in the allocation is atomic, and the last owner frees it.
unsafe impl Send for Block {}
// SAFETY: the same.
unsafe impl Sync for Block {}

fn layout(length: usize) -> Layout {
    Layout::from_size_align(size_of::<Start>() + length, align_of::<Start>()).expect("it is small")
}

impl Block {
    /// The parts, one after the other. Together they must be under 16 MiB.
    pub(super) fn new(parts: &[&[u8]]) -> Self {
        let total = parts.iter().map(|part| part.len()).fold(0, usize::saturating_add);
        assert!(total < 1 << 24, "sizes are checked before they reach the table");
        let [a, b, c, ..] = total.to_le_bytes();
        let start = Start { references: 1.into(), note: 0.into(), length: [a, b, c] };
        // SAFETY: the layout is not empty. It has room for a `Start` and then for all the parts,
        // and nothing else points into it.
        unsafe {
            let Some(pointer) = NonNull::new(alloc(layout(total)).cast::<Start>()) else {
                handle_alloc_error(layout(total))
            };
            pointer.write(start);
            let mut next = pointer.add(1).cast::<u8>().as_ptr();
            for part in parts {
                next.copy_from_nonoverlapping(part.as_ptr(), part.len());
                next = next.add(part.len());
            }
            Self(pointer)
        }
    }

    #[inline]
    fn start(&self) -> &Start {
        // SAFETY: it lives for as long as any `Block` points to it.
        unsafe { self.0.as_ref() }
    }

    #[inline]
    pub(super) fn bytes(&self) -> &[u8] {
        let [a, b, c] = self.start().length;
        let length = u32::from_le_bytes([a, b, c, 0]) as usize;
        // SAFETY: `new` wrote so many bytes after the start, and they never change.
        unsafe { std::slice::from_raw_parts(self.0.add(1).cast().as_ptr(), length) }
    }

    pub(super) fn allocated_bytes(&self) -> usize {
        size_of::<Start>() + self.bytes().len()
    }

    /// A byte that any holder may change. It begins as zero.
    #[inline]
    pub(super) fn note(&self) -> &AtomicU8 {
        &self.start().note
    }

    #[inline]
    pub(super) fn address(&self) -> *const u8 {
        self.0.as_ptr().cast()
    }
}

impl Clone for Block {
    #[inline]
    fn clone(&self) -> Self {
        // A count that wrapped would free bytes that are in use.
        if self.start().references.fetch_add(1, Relaxed) > u32::MAX / 2 {
            std::process::abort();
        }
        Self(self.0)
    }
}

impl Drop for Block {
    #[inline]
    fn drop(&mut self) {
        if self.start().references.fetch_sub(1, Release) == 1 {
            fence(Acquire);
            let layout = layout(self.bytes().len());
            // SAFETY: this was the last owner, and the fence puts the others' uses before this.
            unsafe { dealloc(self.0.as_ptr().cast(), layout) }
        }
    }
}
