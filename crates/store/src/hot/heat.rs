//! Which keys one core is asked for too often.

use xxhash_rust::xxh3::xxh3_64_with_seed;

use super::keep_ms;
use crate::wire::{Get, HOT};
use crate::{ItemRef, Time, View};

/// Few enough to stay in the CPU's cache. Only a key with a large share of the reads matters.
const SLOTS: usize = 64;

/// A key with a small value may be read once in this time, which takes a tenth of a core.
const SPACING_NS: u64 = 160_000;

/// A value counts as one more read for each so many bytes. On 16 cores, a large one is then hot
/// once it takes a sixth of a 10 Gbit link.
const BYTES_A_READ: u64 = 2048;

/// How many reads a key may be ahead of that rate. A flood is found after so many.
const BURST_READS: u64 = 16;

/// How long a key stays hot after its last read, at most.
const MEMORY_NS: u64 = 100_000_000;

/// One core's count of its most read keys. Each has a leaky bucket, which the other keys of its
/// slot drain too, so a key keeps its slot only while it is read more than all of those together.
pub struct Heat([Slot; SLOTS]);

#[derive(Clone, Copy)]
struct Slot {
    hash: u64,
    /// When the key's reads so far would be over, if they had kept to the allowed rate.
    paid_at_ns: u64,
}

impl Heat {
    /// One that knows of no key.
    pub const fn new() -> Self {
        Self([Slot { hash: 0, paid_at_ns: 0 }; SLOTS])
    }

    /// The response to a read that arrived at `now`, of a replica whose `view` has this `item`.
    /// `ranks` and `join` are as for [`Get::respond`].
    #[inline]
    pub fn respond<T>(
        &mut self,
        (get, now): (&Get, Time),
        (view, item): (&View, Option<ItemRef<'_>>),
        ranks: impl FnOnce() -> [u8; 2],
        join: impl FnOnce(&[&[u8]]) -> T,
    ) -> T {
        let is_hot = self.note((get, now), get.key, item.map_or(0, |item| item.value.len()), 1);
        if is_hot && get.request.stands_for == 0 {
            return get.send_back(HOT, ranks(), join);
        }
        let keep_ms = if is_hot { keep_ms(view, get.key, now) } else { 0 };
        get.respond_to_keep((view.seen(), item), keep_ms, ranks, join)
    }

    /// Counts one of the `keys` of a call, whose value has so many `bytes`. Says whether it is hot.
    #[inline]
    pub(crate) fn note(
        &mut self,
        (Get { request, .. }, now): (&Get, Time),
        key: &[u8],
        bytes: usize,
        keys: usize,
    ) -> bool {
        let hash = xxh3_64_with_seed(key, request.shard_id.get());
        self.note_reads(now, hash, request.stands_for.max(1), (bytes, keys))
    }

    /// The same for so many `reads`. The keys of a call share its cost, so a small key that only
    /// rides along with others is not taken out into calls of its own.
    #[inline]
    pub(super) fn note_reads(
        &mut self,
        now: Time,
        hash: u64,
        reads: u8,
        (bytes, keys): (usize, usize),
    ) -> bool {
        let (slot, now_ns) = (&mut self.0[hash as usize % SLOTS], now.as_nanos() as u64);
        let value_ns = SPACING_NS * bytes as u64 / BYTES_A_READ;
        let cost_ns = u64::from(reads) * (SPACING_NS / keys as u64 + value_ns);
        let allowed_ns = BURST_READS * (SPACING_NS + value_ns);
        let mut owed_ns = slot.paid_at_ns.saturating_sub(now_ns);
        if slot.hash != hash {
            if owed_ns > cost_ns {
                slot.paid_at_ns -= cost_ns;
                return false;
            }
            (slot.hash, owed_ns) = (hash, 0);
        }
        slot.paid_at_ns = now_ns + (owed_ns + cost_ns).min(allowed_ns + MEMORY_NS);
        owed_ns + cost_ns > allowed_ns
    }
}

impl Default for Heat {
    fn default() -> Self {
        Self::new()
    }
}
