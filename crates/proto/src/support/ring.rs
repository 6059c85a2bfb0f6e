//! Keeps a queue that is mostly empty in the cache.

use std::collections::VecDeque;

/// Has an empty queue begin again at the start of its memory. Otherwise it would go round all that
/// its longest burst has left it, and each item would be a miss.
#[inline]
pub(crate) fn rewind<T>(queue: &mut VecDeque<T>) {
    if queue.is_empty() {
        queue.clear();
    }
}

/// Starts to fetch the place of the first item, whether or not there is one.
#[inline]
pub(crate) fn prefetch_front<T>(queue: &VecDeque<T>) {
    let front = queue.as_slices().0.as_ptr().cast::<u8>();
    for offset in (0..size_of::<T>()).step_by(64) {
        oncue_sync::prefetch_to_write(front.wrapping_add(offset));
    }
}
