//! A BPF ring buffer that any core may read, and that none has to lock.
#![allow(unsafe_code)]

use std::os::fd::{AsRawFd, OwnedFd};
use std::sync::atomic::Ordering::{Acquire, Relaxed, Release};
use std::sync::atomic::{AtomicU32, AtomicU64};
use std::{io, ptr};

/// The kernel starts each record with its length and some bits, and rounds its size up to this.
pub(crate) const RECORD_HEADER_BYTES: usize = 8;
const IS_BEING_WRITTEN: u32 = 1 << 31;

pub(crate) struct Ring {
    map: OwnedFd,
    /// How far it has been read.
    consumer: Mapping,
    /// How far it has been written, on a page of its own, and then the data twice over, so that
    /// no record wraps.
    producer: Mapping,
    page_bytes: usize,
    data_bytes: usize,
}

/// Where a reader has got to. What it has copied is its own only once it has claimed it.
pub(crate) struct Cursor<'a> {
    ring: &'a Ring,
    start: u64,
    at: u64,
    end: u64,
}

impl Ring {
    pub(crate) fn new(data_bytes: usize) -> io::Result<Self> {
        // SAFETY: `sysconf` has no requirements.
        let page_bytes = unsafe { libc::sysconf(libc::_SC_PAGESIZE) } as usize;
        let map = super::bpf::ring_map(data_bytes)?;
        let consumer = Mapping::new(&map, 0, page_bytes, libc::PROT_READ | libc::PROT_WRITE)?;
        let producer =
            Mapping::new(&map, page_bytes, page_bytes + 2 * data_bytes, libc::PROT_READ)?;
        Ok(Self { map, consumer, producer, page_bytes, data_bytes })
    }

    pub(crate) fn map(&self) -> &OwnedFd {
        &self.map
    }

    /// `None` if the ring is empty.
    pub(crate) fn cursor(&self) -> Option<Cursor<'_>> {
        let start = self.consumer.position().load(Acquire);
        let end = self.producer.position().load(Acquire);
        (start < end).then_some(Cursor { ring: self, start, at: start, end })
    }
}

impl Cursor<'_> {
    /// Copies the next record, which must start with the `u32` count of its bytes that are used.
    /// Returns that count, or `None` if the record is not ready or does not fit.
    pub(crate) fn copy_next(&mut self, into: &mut [u8]) -> Option<usize> {
        let ring = self.ring;
        if self.at >= self.end {
            return None;
        }
        let offset = ring.page_bytes + (self.at as usize & (ring.data_bytes - 1));
        // SAFETY: `offset` is a multiple of 8 in the first copy of the data, so that the two words
        // and up to half of `data_bytes` after them are mapped. If another core claims the record
        // meanwhile the kernel may write over it, and then `claim` fails and the copy is not used.
        unsafe {
            let record = ring.producer.start.add(offset);
            let header = AtomicU32::from_ptr(record.cast()).load(Acquire);
            if header & IS_BEING_WRITTEN != 0 {
                return None;
            }
            let body = record.add(RECORD_HEADER_BYTES);
            let used = AtomicU32::from_ptr(body.cast()).load(Relaxed) as usize;
            let into = into.get_mut(..used).filter(|_| used <= ring.data_bytes / 2)?;
            ptr::copy_nonoverlapping(body, into.as_mut_ptr(), used);
            let size = RECORD_HEADER_BYTES + (header as usize).next_multiple_of(8);
            self.at += size as u64;
            Some(used)
        }
    }

    /// Whether the copies are this reader's. If not, another got there first.
    pub(crate) fn claim(self) -> bool {
        let position = self.ring.consumer.position();
        position.compare_exchange(self.start, self.at, Release, Relaxed).is_ok()
    }
}

struct Mapping {
    start: *mut u8,
    bytes: usize,
}

// SAFETY: the memory belongs to no thread, and is reached only as `Ring` describes.
unsafe impl Send for Mapping {}
// SAFETY: likewise.
unsafe impl Sync for Mapping {}

impl Mapping {
    fn new(map: &OwnedFd, offset: usize, bytes: usize, protection: i32) -> io::Result<Self> {
        let (flags, offset) = (libc::MAP_SHARED | libc::MAP_POPULATE, offset as libc::off_t);
        // SAFETY: the kernel picks an address that nothing else uses.
        let start = unsafe {
            libc::mmap(ptr::null_mut(), bytes, protection, flags, map.as_raw_fd(), offset)
        };
        match start {
            libc::MAP_FAILED => Err(io::Error::last_os_error()),
            start => Ok(Self { start: start.cast(), bytes }),
        }
    }

    fn position(&self) -> &AtomicU64 {
        // SAFETY: both mappings start with a word that the kernel reads and writes whole.
        unsafe { AtomicU64::from_ptr(self.start.cast()) }
    }
}

impl Drop for Mapping {
    fn drop(&mut self) {
        // SAFETY: this is the whole mapping, and nothing borrows it any more.
        unsafe { libc::munmap(self.start.cast(), self.bytes) };
    }
}
