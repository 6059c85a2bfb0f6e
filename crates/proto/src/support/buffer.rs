//! Message bytes that are recycled instead of freed.

use std::cell::RefCell;
use std::ops::{Deref, DerefMut};
use std::sync::Mutex;
use std::{fmt, io, mem};

use oncue_sync::prefetch_to_write;
use smallvec::SmallVec;

const INLINE_BYTES: usize = 104;

/// Capacities are powers of two, from `1 << SMALLEST_LOG2` to 1 MiB. Few messages are larger.
const SMALLEST_LOG2: usize = 8;
const CLASSES: usize = 13;

/// What one thread keeps of each class, and what all threads share.
const LOCAL_BYTES_MAX: usize = 256 << 10;
const LOCAL_BUFFERS_MAX: usize = 128;
const SHARED_BYTES_MAX: usize = 8 << 20;

/// Of the next buffer: about what one datagram writes.
const PREFETCHED_BYTES_MAX: usize = 1536;

type Shelf = Vec<Vec<u8>>;

thread_local! {
    static LOCAL: RefCell<[Shelf; CLASSES]> = const { RefCell::new([const { Vec::new() }; CLASSES]) };
}

/// Evens out threads that mostly fill buffers and threads that mostly drop them. Nobody waits for
/// these locks: the allocator is the fallback.
static SHARED: [Mutex<Shelf>; CLASSES] = [const { Mutex::new(Vec::new()) }; CLASSES];

/// A growable run of bytes, like `Vec<u8>`, whose memory comes from a pool and returns to it.
#[derive(Default, PartialEq, Eq, Hash)]
pub struct Buffer(SmallVec<[u8; INLINE_BYTES]>);

impl Buffer {
    /// A message this short, such as a read of a key, is kept in the buffer itself. Memory from the
    /// pool was last used by another core, and costs each side a miss.
    pub const INLINE_BYTES: usize = INLINE_BYTES;

    /// An empty buffer, which holds no memory.
    pub const fn new() -> Self {
        Self(SmallVec::new_const())
    }

    /// An empty buffer with room for `bytes`.
    #[inline]
    pub fn with_capacity(bytes: usize) -> Self {
        if bytes <= INLINE_BYTES { Self::new() } else { Self::from_pool(bytes) }
    }

    fn from_pool(bytes: usize) -> Self {
        let capacity = bytes.next_power_of_two().max(1 << SMALLEST_LOG2);
        let recycled = class_of(capacity).and_then(take);
        recycled.unwrap_or_else(|| Vec::with_capacity(capacity)).into()
    }

    /// Makes room for `additional` more bytes.
    #[inline]
    pub fn reserve(&mut self, additional: usize) {
        if self.0.capacity() - self.0.len() < additional {
            self.grow(additional);
        }
    }

    fn grow(&mut self, additional: usize) {
        let mut larger = Self::with_capacity(self.0.len() + additional);
        larger.0.extend_from_slice(&self.0);
        *self = larger;
    }

    /// Appends `bytes`.
    #[inline]
    pub fn extend_from_slice(&mut self, bytes: &[u8]) {
        self.reserve(bytes.len());
        self.0.extend_from_slice(bytes);
    }

    /// Cuts the buffer to `len` bytes, or fills it up to that with `value`.
    pub fn resize(&mut self, len: usize, value: u8) {
        self.reserve(len.saturating_sub(self.0.len()));
        if self.0.spilled() {
            // A vector fills with one `memset`, and a small vector byte by byte.
            let mut bytes = mem::take(&mut self.0).into_vec();
            bytes.resize(len, value);
            self.0 = bytes.into();
        } else {
            self.0.resize(len, value);
        }
    }

    /// Keeps the first `len` bytes.
    pub fn truncate(&mut self, len: usize) {
        self.0.truncate(len);
    }
}

fn class_of(capacity: usize) -> Option<usize> {
    let class = (capacity.trailing_zeros() as usize).checked_sub(SMALLEST_LOG2)?;
    (capacity.is_power_of_two() && class < CLASSES).then_some(class)
}

/// How many buffers move between a thread and the shared shelf at once.
fn batch_of(class: usize) -> usize {
    (LOCAL_BYTES_MAX >> (class + SMALLEST_LOG2)).clamp(2, LOCAL_BUFFERS_MAX) / 2
}

fn take(class: usize) -> Option<Vec<u8>> {
    let from_shelves = |shelves: &RefCell<[Shelf; CLASSES]>| {
        let local = &mut shelves.borrow_mut()[class];
        if local.is_empty() {
            let mut shared = SHARED[class].try_lock().ok()?;
            let left = shared.len().saturating_sub(batch_of(class));
            local.extend(shared.drain(left..));
        }
        let taken = local.pop();
        // Another core may have used the next one last, and a locked instruction waits for every
        // write before it.
        if let Some(next) = local.last() {
            let lines = (0..next.capacity().min(PREFETCHED_BYTES_MAX)).step_by(64);
            lines.for_each(|at| prefetch_to_write(next.as_ptr().wrapping_add(at)));
        }
        taken
    };
    LOCAL.try_with(from_shelves).ok().flatten()
}

fn give_back(class: usize, bytes: Vec<u8>) {
    // This fails only while the thread is ending, and then the memory is simply freed.
    let _ = LOCAL.try_with(|shelves| {
        let local = &mut shelves.borrow_mut()[class];
        if local.len() >= 2 * batch_of(class) {
            let Ok(mut shared) = SHARED[class].try_lock() else { return };
            if shared.len() >= SHARED_BYTES_MAX / bytes.capacity() {
                return;
            }
            shared.extend(local.drain(..batch_of(class)));
        }
        local.push(bytes);
    });
}

impl Drop for Buffer {
    #[inline]
    fn drop(&mut self) {
        if let Some(class) = class_of(self.0.capacity()) {
            self.0.clear();
            give_back(class, mem::take(&mut self.0).into_vec());
        }
    }
}

impl Clone for Buffer {
    fn clone(&self) -> Self {
        Self::from(&self[..])
    }
}

impl From<&[u8]> for Buffer {
    fn from(bytes: &[u8]) -> Self {
        let mut buffer = Self::new();
        buffer.extend_from_slice(bytes);
        buffer
    }
}

impl From<Vec<u8>> for Buffer {
    fn from(bytes: Vec<u8>) -> Self {
        Self(bytes.into())
    }
}

impl Deref for Buffer {
    type Target = [u8];

    #[inline]
    fn deref(&self) -> &[u8] {
        &self.0
    }
}

impl DerefMut for Buffer {
    #[inline]
    fn deref_mut(&mut self) -> &mut [u8] {
        &mut self.0
    }
}

impl AsRef<[u8]> for Buffer {
    fn as_ref(&self) -> &[u8] {
        &self.0
    }
}

impl io::Write for Buffer {
    fn write(&mut self, bytes: &[u8]) -> io::Result<usize> {
        self.extend_from_slice(bytes);
        Ok(bytes.len())
    }

    fn flush(&mut self) -> io::Result<()> {
        Ok(())
    }
}

impl fmt::Debug for Buffer {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let shown = self[..self.len().min(32)].escape_ascii();
        write!(formatter, "Buffer({} bytes, \"{shown}\")", self.len())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn recycled_memory_comes_back_empty() {
        let first = Buffer::from(&[7; 300][..]);
        let address = first.as_ptr();
        drop(first);
        let second = Buffer::with_capacity(400);
        assert_eq!((second.as_ptr(), second.len()), (address, 0));
    }

    #[test]
    fn growing_keeps_the_content() {
        let mut buffer = Buffer::from(&b"abc"[..]);
        buffer.resize(3 << 20, 1);
        assert_eq!((&buffer[..4], buffer.len()), (&b"abc\x01"[..], 3 << 20));
    }
}
