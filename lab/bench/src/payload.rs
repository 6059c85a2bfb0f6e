//! The bytes of requests, responses and stored values, and the checks of them.
//!
//! All are [`Pattern`]s, so that a caller can check every byte of an answer without keeping a copy.

use xxhash_rust::xxh3::xxh3_64;

/// A compute request starts with its work and the size of its response, and is never shorter.
pub const REQUEST_HEADER_BYTES: usize = 8;

/// Odd, so that no word repeats in a pattern, and a fragment in the wrong place shows.
const WORD_STEP: u64 = 0x9e37_79b9_7f4a_7c15;

/// A run of bytes that follows from one seed. Making or checking it takes one addition a word.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Pattern {
    /// The first word.
    pub seed: u64,
    /// The length.
    pub bytes: usize,
}

impl Pattern {
    /// Writes the pattern over `target`, which has its length.
    pub fn write(self, target: &mut [u8]) {
        assert_eq!(target.len(), self.bytes);
        let (words, tail) = target.as_chunks_mut();
        let mut next = self.seed;
        for word in words {
            *word = next.to_le_bytes();
            next = next.wrapping_add(WORD_STEP);
        }
        tail.copy_from_slice(&next.to_le_bytes()[..tail.len()]);
    }

    /// The pattern, in memory of its own.
    pub fn to_vec(self) -> Vec<u8> {
        let mut bytes = vec![0; self.bytes];
        self.write(&mut bytes);
        bytes
    }

    /// Whether `candidate` is exactly the pattern.
    pub fn matches(self, candidate: &[u8]) -> bool {
        let (words, tail) = candidate.as_chunks();
        let (mut next, mut difference) = (self.seed, 0);
        // No early exit, so that the loop is vectorised.
        for word in words {
            difference |= u64::from_le_bytes(*word) ^ next;
            next = next.wrapping_add(WORD_STEP);
        }
        candidate.len() == self.bytes && difference == 0 && next.to_le_bytes().starts_with(tail)
    }
}

/// What a compute call asks for. It travels in the payload, where the transport cannot see it.
#[derive(Clone, Copy, Debug)]
pub struct ComputeRequest {
    /// How long the handler spins.
    pub work_ns: u32,
    /// The size of the answer.
    pub response_bytes: u32,
    /// The whole request, before the header is written over its start.
    pub body: Pattern,
}

impl ComputeRequest {
    /// Writes the request over `target`, and returns the one right answer to it.
    pub fn write(self, target: &mut [u8]) -> Pattern {
        self.body.write(target);
        target[..4].copy_from_slice(&self.work_ns.to_le_bytes());
        target[4..REQUEST_HEADER_BYTES].copy_from_slice(&self.response_bytes.to_le_bytes());
        Pattern { seed: xxh3_64(target), bytes: self.response_bytes as usize }
    }

    /// The work in nanoseconds that `request` asks for, and its answer, which depends on every
    /// byte.
    pub fn answer(request: &[u8]) -> Option<(u32, Pattern)> {
        let (work_ns, rest) = request.split_first_chunk()?;
        let bytes = u32::from_le_bytes(*rest.first_chunk()?) as usize;
        Some((u32::from_le_bytes(*work_ns), Pattern { seed: xxh3_64(request), bytes }))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn any_changed_missing_or_extra_byte_is_noticed() {
        for bytes in [1, 7, 8, 9, 100] {
            let pattern = Pattern { seed: 42, bytes };
            let mut value = vec![0; bytes];
            pattern.write(&mut value);
            assert!(pattern.matches(&value));
            assert!(!pattern.matches(&value[..bytes - 1]));
            assert!(!Pattern { bytes: bytes - 1, ..pattern }.matches(&value));
            for index in 0..bytes {
                value[index] ^= 1;
                assert!(!pattern.matches(&value), "byte {index} of {bytes}");
                value[index] ^= 1;
            }
        }
    }

    #[test]
    fn an_answer_depends_on_every_byte_of_its_request() {
        let body = Pattern { seed: 1, bytes: 301 };
        let mut request = vec![0; body.bytes];
        let expected = ComputeRequest { work_ns: 5, response_bytes: 40, body }.write(&mut request);
        assert_eq!(ComputeRequest::answer(&request), Some((5, expected)));
        for index in 0..request.len() {
            request[index] ^= 1;
            assert_ne!(ComputeRequest::answer(&request).unwrap().1, expected);
            request[index] ^= 1;
        }
    }
}
