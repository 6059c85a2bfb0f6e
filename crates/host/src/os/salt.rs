//! Random bits that no image of this machine's memory can repeat.
#![allow(unsafe_code)]

use std::hash::{Hash, Hasher};
use std::net::SocketAddr;

use rand::TryRngCore;

/// The salt for sending `clear` to `remote`. It is from the processor where that has a generator.
pub fn fresh_salt(remote: SocketAddr, clear: &[u8]) -> u64 {
    let draw = || {
        let mut bytes = [0; 16];
        rand::rngs::OsRng.try_fill_bytes(&mut bytes).expect("Linux has getrandom");
        u128::from_le_bytes(bytes)
    };
    from_processor().unwrap_or_else(|| from_kernel(draw(), remote, clear))
}

/// The kernel's generator keeps its state in memory, so after a restore it repeats itself until it
/// has heard from the hypervisor, or has next reseeded. So its `bits` only key a hash of all that
/// is sealed. Copies that draw the same then share a salt only for the very same datagrams.
fn from_kernel(bits: u128, remote: SocketAddr, clear: &[u8]) -> u64 {
    #[expect(deprecated, reason = "its successor takes no key, and need not stay SipHash-2-4")]
    let mut hasher = std::hash::SipHasher::new_with_keys(bits as u64, (bits >> 64) as u64);
    (remote, clear).hash(&mut hasher);
    hasher.finish()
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

#[cfg(test)]
mod tests {
    use std::collections::BTreeSet;

    use super::*;

    #[test]
    fn copies_whose_kernels_repeat_themselves_salt_different_sends_differently() {
        let [here, there] = ["10.0.0.1:7400", "10.0.0.1:7401"].map(|it| it.parse().unwrap());
        let mut salts = vec![from_kernel(8, here, &[0; 100]), from_kernel(7, there, &[0; 100])];
        salts.extend((0..=100).map(|len| from_kernel(7, here, &[0; 100][..len])));
        for bit in 0..800 {
            let mut clear = [0; 100];
            clear[bit / 8] = 1 << (bit % 8);
            salts.push(from_kernel(7, here, &clear));
        }
        assert_eq!(BTreeSet::from_iter(&salts).len(), salts.len());
    }
}
