//! A memory file that only its maker can write, in parts that each have one owner.

use std::fs::File;
use std::num::NonZeroUsize;
use std::os::fd::OwnedFd;
use std::ptr::NonNull;
use std::sync::Arc;
use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::SeqCst;
use std::{io, slice};

use nix::sys::mman::{MapFlags, ProtFlags, mmap, munmap};
use oncue_proto::BufferMemory;

use super::Memory;

/// No page is smaller.
const PAGE_BYTES: usize = 4096;

/// The maker's mapping of all 64 parts.
pub(crate) struct Parts {
    memory: Memory,
    part_bytes: usize,
    /// One bit for each.
    taken: AtomicU64,
}

impl Parts {
    /// The file is sealed before anyone else can have it.
    pub(crate) fn create(name: &str, part_bytes: usize) -> io::Result<(Arc<Self>, OwnedFd)> {
        let (memory, file) = Memory::create(name, u64::BITS as usize * part_bytes)?;
        Memory::seal(&file)?;
        Ok((Arc::new(Self { memory, part_bytes, taken: AtomicU64::new(0) }), file))
    }

    pub(crate) fn offset_of(&self, bytes: &[u8]) -> Option<usize> {
        let offset = bytes.as_ptr().addr().checked_sub(self.memory.at(0, 0).addr())?;
        (offset < u64::BITS as usize * self.part_bytes).then_some(offset)
    }
}

/// One of them, which is free again once this is dropped.
pub(crate) struct Part {
    parts: Arc<Parts>,
    index: u32,
}

impl Part {
    /// The lowest that is free.
    pub(crate) fn take(parts: &Arc<Parts>) -> Option<Self> {
        let claim = |taken: u64| Some(taken | taken.checked_add(1)?);
        let index = parts.taken.fetch_update(SeqCst, SeqCst, claim).ok()?.trailing_ones();
        Some(Self { parts: Arc::clone(parts), index })
    }

    fn start(&self) -> *mut u8 {
        self.parts.memory.at(self.index as usize * self.parts.part_bytes, self.parts.part_bytes)
    }
}

impl BufferMemory for Part {
    fn bytes(&self) -> &[u8] {
        // SAFETY: it is mapped while `parts` lives, and only this can write it.
        unsafe { slice::from_raw_parts(self.start(), self.parts.part_bytes) }
    }

    fn bytes_mut(&mut self) -> &mut [u8] {
        // SAFETY: likewise.
        unsafe { slice::from_raw_parts_mut(self.start(), self.parts.part_bytes) }
    }
}

impl Drop for Part {
    fn drop(&mut self) {
        self.parts.taken.fetch_and(!(1 << self.index), SeqCst);
    }
}

/// Another process's copy-on-write mapping of a part. The maker leaves that part alone until the
/// view has been dropped or detached.
pub(crate) struct View {
    start: NonNull<u8>,
    bytes: usize,
    _count: Arc<()>,
}

// SAFETY: the mapping belongs to no thread, and only its one `Content` gives out its bytes.
unsafe impl Send for View {}
// SAFETY: likewise.
unsafe impl Sync for View {}

/// The bytes of a [`View`].
pub(crate) struct Content(Arc<View>);

impl View {
    /// `count` is dropped with the mapping.
    pub(crate) fn map(
        file: &File,
        offset: usize,
        bytes: usize,
        count: Arc<()>,
    ) -> io::Result<(Content, Arc<Self>)> {
        let length = NonZeroUsize::new(bytes).ok_or(io::ErrorKind::InvalidInput)?;
        let access = ProtFlags::PROT_READ | ProtFlags::PROT_WRITE;
        // SAFETY: the kernel picks the address, so nothing that exists is replaced.
        let start =
            unsafe { mmap(None, length, access, MapFlags::MAP_PRIVATE, file, offset as _) }?;
        let view = Arc::new(Self { start: start.cast(), bytes, _count: count });
        Ok((Content(Arc::clone(&view)), view))
    }

    pub(crate) fn starts_at(&self, address: *const u8) -> bool {
        self.start.as_ptr().cast_const() == address
    }

    /// Has the kernel copy every page, so that later changes to the file do not show.
    /// `MADV_POPULATE_WRITE` would do it in one call, but only from Linux 5.14 on.
    pub(crate) fn detach(&self) {
        for offset in (0..self.bytes).step_by(PAGE_BYTES) {
            let word = self.start.as_ptr().wrapping_add(offset);
            let add_zero = libc::FUTEX_OP(libc::FUTEX_OP_ADD, 0, libc::FUTEX_OP_CMP_EQ, 0);
            let operation = libc::FUTEX_WAKE_OP | libc::FUTEX_PRIVATE_FLAG;
            // SAFETY: the kernel adds zero to a word of the mapping, atomically. That is a write
            // which no thread can see, whatever it is doing with the content.
            let result =
                unsafe { libc::syscall(libc::SYS_futex, word, operation, 0, 0, word, add_zero) };
            if result < 0 {
                // It is out of memory, and to go on would show the handler another request.
                std::process::abort();
            }
        }
    }
}

impl BufferMemory for Content {
    fn bytes(&self) -> &[u8] {
        // SAFETY: it is mapped while the view lives, and nothing else changes it.
        unsafe { slice::from_raw_parts(self.0.start.as_ptr(), self.0.bytes) }
    }

    fn bytes_mut(&mut self) -> &mut [u8] {
        // SAFETY: likewise, and a view has only this one content.
        unsafe { slice::from_raw_parts_mut(self.0.start.as_ptr(), self.0.bytes) }
    }
}

impl Drop for View {
    fn drop(&mut self) {
        // SAFETY: this is the whole mapping, and its content is gone.
        let _ = unsafe { munmap(self.start.cast(), self.bytes) };
    }
}
