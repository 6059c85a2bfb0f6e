//! Memory that another process may change at any moment. It is only ever copied, or read as
//! atomic words: no reference to plain bytes in it is made.

use std::fs::File;
use std::io;
use std::num::NonZeroUsize;
use std::os::fd::OwnedFd;
use std::ptr::{self, NonNull};
use std::sync::atomic::{AtomicU32, AtomicU64};

use nix::errno::Errno;
use nix::fcntl::{FcntlArg, SealFlag, fcntl};
use nix::sys::memfd::{MFdFlags, memfd_create};
use nix::sys::mman::{MapFlags, MmapAdvise, ProtFlags, madvise, mmap, munmap};

/// One shared mapping, which is unmapped when this is dropped.
pub(crate) struct Memory {
    start: NonNull<u8>,
    bytes: usize,
}

// SAFETY: the mapping belongs to no thread, and every access allows for others at the same time.
unsafe impl Send for Memory {}
// SAFETY: likewise.
unsafe impl Sync for Memory {}

impl Memory {
    /// Zeroed memory, and the only way to it: no third process can open it by its `name`.
    pub(crate) fn create(name: &str, bytes: usize) -> io::Result<(Self, OwnedFd)> {
        let flags = MFdFlags::MFD_CLOEXEC | MFdFlags::MFD_ALLOW_SEALING;
        let file = File::from(memfd_create(name, flags)?);
        file.set_len(bytes as u64)?;
        // A service that could shrink the file would crash the host at its next access.
        let seals = SealFlag::F_SEAL_SHRINK | SealFlag::F_SEAL_GROW;
        fcntl(&file, FcntlArg::F_ADD_SEALS(seals))?;
        let file = file.into();
        Ok((Self::map(&file, bytes)?, file))
    }

    /// Leaves the mappings that there are as the only way to change it. A service that could punch
    /// holes in it would have a core wait in a page fault for a thread of that service's.
    pub(crate) fn seal(file: &OwnedFd) -> io::Result<()> {
        let seals = SealFlag::F_SEAL_FUTURE_WRITE | SealFlag::F_SEAL_SEAL;
        match fcntl(file, FcntlArg::F_ADD_SEALS(seals)) {
            // Linux has that seal from 5.1 on.
            Ok(_) | Err(Errno::EINVAL) => Ok(()),
            Err(error) => Err(error.into()),
        }
    }

    pub(crate) fn map(file: &OwnedFd, bytes: usize) -> io::Result<Self> {
        let length = NonZeroUsize::new(bytes).ok_or(io::ErrorKind::InvalidInput)?;
        let access = ProtFlags::PROT_READ | ProtFlags::PROT_WRITE;
        // SAFETY: the kernel picks the address, so nothing that exists is replaced.
        let start = unsafe { mmap(None, length, access, MapFlags::MAP_SHARED, file, 0) }?;
        let memory = Self { start: start.cast(), bytes };
        // SAFETY: this only keeps the range that was just mapped from the processes that we start.
        unsafe { madvise(start, bytes, MmapAdvise::MADV_DONTFORK) }?;
        Ok(memory)
    }

    /// Takes a range's page faults now, and not in the middle of a call. Old kernels decline.
    pub(crate) fn populate(&self, offset: usize, bytes: usize) {
        // SAFETY: the range is in the mapping, and its content does not change.
        unsafe { libc::madvise(self.at(offset, bytes).cast(), bytes, libc::MADV_POPULATE_WRITE) };
    }

    pub(crate) fn word(&self, offset: usize) -> &AtomicU32 {
        assert!(offset.is_multiple_of(4));
        // SAFETY: it is aligned and in the mapping, which outlives the reference. Any bits are
        // valid.
        unsafe { AtomicU32::from_ptr(self.at(offset, 4).cast()) }
    }

    pub(crate) fn long_word(&self, offset: usize) -> &AtomicU64 {
        assert!(offset.is_multiple_of(8));
        // SAFETY: as in `word`.
        unsafe { AtomicU64::from_ptr(self.at(offset, 8).cast()) }
    }

    pub(crate) fn write(&self, offset: usize, bytes: &[u8]) {
        // SAFETY: the target is in the mapping, which `bytes` cannot be.
        unsafe {
            ptr::copy_nonoverlapping(bytes.as_ptr(), self.at(offset, bytes.len()), bytes.len())
        }
    }

    /// Replaces the content of `copy`. It may be torn, so check it before use.
    pub(crate) fn read(&self, offset: usize, bytes: usize, copy: &mut Vec<u8>) {
        let source = self.at(offset, bytes);
        copy.clear();
        copy.reserve(bytes);
        // SAFETY: the source is in the mapping, and the copy fills the room that was reserved.
        unsafe {
            ptr::copy_nonoverlapping(source, copy.as_mut_ptr(), bytes);
            copy.set_len(bytes);
        }
    }

    pub(super) fn at(&self, offset: usize, bytes: usize) -> *mut u8 {
        assert!(offset <= self.bytes && bytes <= self.bytes - offset);
        self.start.as_ptr().wrapping_add(offset)
    }
}

impl Drop for Memory {
    fn drop(&mut self) {
        // SAFETY: this is the whole mapping, and every reference into it borrows `self`.
        let _ = unsafe { munmap(self.start.cast(), self.bytes) };
    }
}
