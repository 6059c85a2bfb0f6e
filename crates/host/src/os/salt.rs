//! Random bits that no image of this machine's memory can repeat.
#![allow(unsafe_code)]

use rand::TryRngCore;

/// From the processor where it has a generator. The kernel's keeps its state in memory, so after a
/// restore it repeats itself until it has heard from the hypervisor, or has next reseeded.
pub fn fresh_salt() -> u64 {
    from_processor()
        .unwrap_or_else(|| rand::rngs::OsRng.try_next_u64().expect("Linux has getrandom"))
}

#[cfg(target_arch = "x86_64")]
fn from_processor() -> Option<u64> {
    let mut bits = 0;
    // SAFETY: the instruction runs only on a processor that has it.
    let is_drawn = is_x86_feature_detected!("rdrand")
        && unsafe { std::arch::x86_64::_rdrand64_step(&mut bits) } == 1;
    // Some AMD processors report success and give only ones.
    (is_drawn && bits != u64::MAX).then_some(bits)
}

#[cfg(not(target_arch = "x86_64"))]
fn from_processor() -> Option<u64> {
    None
}
