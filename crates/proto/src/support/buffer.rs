//! Message bytes that are recycled instead of freed.

use std::cell::RefCell;
use std::hash::{Hash, Hasher};
use std::ops::{Deref, DerefMut};
use std::panic::{RefUnwindSafe, UnwindSafe};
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
#[derive(Default)]
pub struct Buffer {
    own: SmallVec<[u8; INLINE_BYTES]>,
    /// If there is this, it has all the bytes.
    foreign: Option<Box<Foreign>>,
}

/// Memory of a fixed size that is not the allocator's, such as what two processes share.
pub trait BufferMemory: Send + Sync + UnwindSafe + RefUnwindSafe + 'static {
    /// All of it.
    fn bytes(&self) -> &[u8];

    /// The same, to change.
    fn bytes_mut(&mut self) -> &mut [u8];
}

struct Foreign {
    memory: Box<dyn BufferMemory>,
    len: usize,
}

impl Foreign {
    #[cold]
    fn content(&self) -> &[u8] {
        &self.memory.bytes()[..self.len]
    }

    /// Returns what that has added. There must be room for it.
    #[cold]
    fn set_len(&mut self, len: usize) -> &mut [u8] {
        &mut self.memory.bytes_mut()[mem::replace(&mut self.len, len).min(len)..len]
    }
}

impl Buffer {
    /// A message this short, such as a read of a key, is kept in the buffer itself. Memory from the
    /// pool was last used by another core, and costs each side a miss.
    pub const INLINE_BYTES: usize = INLINE_BYTES;

    /// An empty buffer, which holds no memory.
    pub const fn new() -> Self {
        Self { own: SmallVec::new_const(), foreign: None }
    }

    /// A buffer of the first `len` bytes of `memory`. It stays there until it outgrows that.
    #[doc(hidden)]
    pub fn in_memory(memory: impl BufferMemory, len: usize) -> Self {
        let foreign = Some(Box::new(Foreign { memory: Box::new(memory), len }));
        Self { own: SmallVec::new_const(), foreign }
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
        let spare = match &self.foreign {
            None => self.own.capacity() - self.own.len(),
            Some(foreign) => foreign.memory.bytes().len() - foreign.len,
        };
        if spare < additional {
            self.grow(additional);
        }
    }

    fn grow(&mut self, additional: usize) {
        let mut larger = Self::with_capacity(self.len() + additional);
        larger.own.extend_from_slice(self);
        *self = larger;
    }

    /// Appends `bytes`.
    #[inline]
    pub fn extend_from_slice(&mut self, bytes: &[u8]) {
        self.reserve(bytes.len());
        match &mut self.foreign {
            None => self.own.extend_from_slice(bytes),
            Some(foreign) => foreign.set_len(foreign.len + bytes.len()).copy_from_slice(bytes),
        }
    }

    /// Cuts the buffer to `len` bytes, or fills it up to that with `value`.
    pub fn resize(&mut self, len: usize, value: u8) {
        self.reserve(len.saturating_sub(self.len()));
        if let Some(foreign) = &mut self.foreign {
            foreign.set_len(len).fill(value);
        } else if self.own.spilled() {
            // A vector fills with one `memset`, and a small vector byte by byte.
            let mut bytes = mem::take(&mut self.own).into_vec();
            bytes.resize(len, value);
            self.own = bytes.into();
        } else {
            self.own.resize(len, value);
        }
    }

    /// Keeps the first `len` bytes.
    pub fn truncate(&mut self, len: usize) {
        match &mut self.foreign {
            None => self.own.truncate(len),
            Some(foreign) => foreign.len = foreign.len.min(len),
        }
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
        if let Some(next) = local.last().filter(|_| !oncue_sync::trial::on(32)) {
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
        if let Some(class) = class_of(self.own.capacity()) {
            self.own.clear();
            give_back(class, mem::take(&mut self.own).into_vec());
        }
    }
}

impl PartialEq for Buffer {
    fn eq(&self, other: &Self) -> bool {
        **self == **other
    }
}

impl Eq for Buffer {}

impl Hash for Buffer {
    fn hash<H: Hasher>(&self, hasher: &mut H) {
        (**self).hash(hasher);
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
        Self { own: bytes.into(), foreign: None }
    }
}

impl From<Buffer> for Vec<u8> {
    fn from(mut buffer: Buffer) -> Self {
        match buffer.foreign {
            None => mem::take(&mut buffer.own).into_vec(),
            Some(_) => buffer.to_vec(),
        }
    }
}

impl Deref for Buffer {
    type Target = [u8];

    #[inline]
    fn deref(&self) -> &[u8] {
        self.foreign.as_ref().map_or(&self.own, |foreign| foreign.content())
    }
}

impl DerefMut for Buffer {
    #[inline]
    fn deref_mut(&mut self) -> &mut [u8] {
        match &mut self.foreign {
            None => &mut self.own,
            Some(foreign) => &mut foreign.memory.bytes_mut()[..foreign.len],
        }
    }
}

impl AsRef<[u8]> for Buffer {
    fn as_ref(&self) -> &[u8] {
        self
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
