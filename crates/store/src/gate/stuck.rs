//! Tells the shards of a server that are stuck from a server that is flooded.
//!
//! Both give silences. A stuck shard has a few places of its own, so that its attempts neither
//! close the gate nor fill it.

use std::collections::BTreeMap;
use std::time::Duration;

use crate::Time;

/// For this long a prompt save shows that other shards' silences are their own.
const PROMPT_MEMORY: Duration = Duration::from_secs(1);

/// In a flood some saves meet no queue, so none is prompt for this long after an answer that did.
const QUEUE_MEMORY: Duration = Duration::from_millis(100);
/// In a flood a shard that was silent soon saves again.
const STUCK_AFTER: Duration = Duration::from_millis(50);
/// Enough to find that it is well again. More would only be repeated, and load its server.
const OWN_PLACES: u32 = 4;

#[derive(Default)]
pub(super) struct Shards {
    /// The places that each is using.
    open: BTreeMap<usize, u32>,
    open_in_all: u32,
    /// When each shard's first silence since its last save ended.
    silent_since: BTreeMap<usize, Time>,
    /// When a write was last saved without meeting a queue.
    prompt_at: Time,
    /// The last save was such, and no answer since has met a queue.
    is_prompt: bool,
    /// When an answer last met a queue.
    queued_at: Time,
}

impl Shards {
    pub(super) fn open(&mut self, shard: usize, places: u32) {
        *self.open.entry(shard).or_default() += places;
        self.open_in_all += places;
    }

    pub(super) fn close(&mut self, shard: usize, places: u32) {
        *self.open.get_mut(&shard).expect("it has a place") -= places;
        self.open_in_all -= places;
    }

    pub(super) fn open_in_all(&self) -> u32 {
        self.open_in_all
    }

    /// The places that count against the window.
    pub(super) fn open_unstuck(&self, now: Time) -> u32 {
        let stuck = self.silent_since.keys().filter(|&&shard| self.is_stuck(shard, now));
        self.open_in_all - stuck.map(|shard| self.open[shard]).sum::<u32>()
    }

    /// Whether it has stayed silent, and another's write has been prompt meanwhile.
    pub(super) fn is_stuck(&self, shard: usize, now: Time) -> bool {
        now < self.prompt_at + PROMPT_MEMORY
            && self
                .silent_since
                .get(&shard)
                .is_some_and(|&since| since + STUCK_AFTER < self.prompt_at)
    }

    /// Whether it has one of the places free that it has beside the window.
    pub(super) fn has_own_place(&self, shard: usize) -> bool {
        self.open.get(&shard).is_none_or(|&open| open < OWN_PLACES)
    }

    /// Whether only other shards' silences speak against an attempt of this one. If they are stuck,
    /// nothing but such an attempt can show it.
    pub(super) fn is_unsuspected(&self, shard: usize) -> bool {
        self.is_prompt && !self.silent_since.contains_key(&shard)
    }

    pub(super) fn note_silence(&mut self, shard: usize, now: Time) {
        self.silent_since.entry(shard).or_insert(now);
    }

    /// Refusals count too, since in a flood of large writes few are saved.
    pub(super) fn note_queue(&mut self, now: Time) {
        (self.queued_at, self.is_prompt) = (now, false);
    }

    /// Says whether the shard has been silent since its last save.
    pub(super) fn note_save(&mut self, shard: usize, now: Time) -> bool {
        self.is_prompt = self.queued_at + QUEUE_MEMORY <= now;
        if self.is_prompt {
            self.prompt_at = now;
        }
        self.silent_since.remove(&shard).is_some()
    }

    pub(super) fn forget_silences(&mut self) {
        self.silent_since.clear();
    }
}
