//! Asking for memory before it is needed, so that many cache misses are under way at once.
//!
//! A plain load would do where it has nothing behind it. But a locked instruction waits for every
//! load before it, and a load cannot take a line from another core for writing.

#![allow(unsafe_code)]

const LINE_BYTES: usize = 64;

/// Starts to fetch every cache line of `value`, for reading.
#[inline]
pub fn prefetch<T: ?Sized>(value: &T) {
    lines_of(value).for_each(fetch::<false>);
}

/// Starts to take every cache line of `value` from any other core that has it.
#[inline]
pub fn prefetch_to_change<T: ?Sized>(value: &T) {
    lines_of(value).for_each(fetch::<true>);
}

/// Starts to fetch this many cache lines from `address` on, which need not be valid.
#[inline]
pub fn prefetch_lines(address: *const u8, lines: usize) {
    (0..lines).for_each(|line| fetch::<false>(address.wrapping_add(line * LINE_BYTES)));
}

/// Starts to take the cache line at `address` from any other core that has it. The address need not
/// be valid.
#[inline]
pub fn prefetch_to_write(address: *const u8) {
    fetch::<true>(address);
}

#[inline]
fn lines_of<T: ?Sized>(value: &T) -> impl Iterator<Item = *const u8> + use<T> {
    let start = std::ptr::from_ref(value).cast::<u8>();
    let skew = start.addr() % LINE_BYTES;
    let lines = (skew + size_of_val(value)).div_ceil(LINE_BYTES);
    (0..lines).map(move |line| start.wrapping_sub(skew).wrapping_add(line * LINE_BYTES))
}

/// On other processors it does nothing.
#[inline]
#[allow(unused_variables, clippy::pointers_in_nomem_asm_block)]
fn fetch<const TO_WRITE: bool>(address: *const u8) {
    macro_rules! hint {
        ($instruction:literal) => {
            // SAFETY: a prefetch changes no register or memory, and never faults.
            unsafe { std::arch::asm!($instruction, in(reg) address, options(nomem, nostack, preserves_flags)) }
        };
    }
    #[cfg(target_arch = "x86_64")]
    match TO_WRITE {
        true => hint!("prefetchw [{}]"),
        false => hint!("prefetcht0 [{}]"),
    }
    #[cfg(target_arch = "aarch64")]
    match TO_WRITE {
        true => hint!("prfm pstl1keep, [{}]"),
        false => hint!("prfm pldl1keep, [{}]"),
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn every_line_that_a_value_touches_is_named_once() {
        #[repr(align(64))]
        struct Lines([u8; 256]);
        let memory = Lines([0; 256]);
        let offsets = |range: std::ops::Range<usize>| {
            Vec::from_iter(
                lines_of(&memory.0[range]).map(|it| it.addr() - memory.0.as_ptr().addr()),
            )
        };
        assert_eq!(offsets(0..64), [0]);
        assert_eq!(offsets(63..65), [0, 64]);
        assert_eq!(offsets(70..256), [64, 128, 192]);
    }
}
