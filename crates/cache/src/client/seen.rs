//! What a session has seen of one shard.

use std::sync::atomic::{AtomicBool, Ordering};

use crossbeam_utils::atomic::AtomicCell;
use oncue_store::wire::Place;
use oncue_store::{Epoch, Seen};
use parking_lot::Mutex;

/// It takes as many tokens, each of another position, with no call to their shard in between.
const UNCHECKED_MAX: usize = 16;

/// A replica's answer shows that its position follows from the one that was sent. A token's may be
/// of another log than the session's own, so the lesser of the two is kept until a replica has it.
#[derive(Default)]
pub(super) struct Sightings {
    latest: AtomicCell<Seen>,
    has_unchecked: AtomicBool,
    unchecked: Mutex<Vec<Seen>>,
}

impl Sightings {
    #[inline]
    pub(super) fn latest(&self) -> Seen {
        self.latest.load()
    }

    /// Those that a replica has to vouch for before a read is answered, oldest first.
    #[inline]
    pub(super) fn unchecked(&self) -> Vec<Place> {
        match self.has_unchecked.load(Ordering::Acquire) {
            true => self.unchecked.lock().iter().map(|&seen| seen.into()).collect(),
            false => Vec::new(),
        }
    }

    pub(super) fn all(&self) -> Vec<Seen> {
        let unchecked = self.unchecked.lock();
        let all = unchecked.iter().copied().chain([self.latest()]);
        all.filter(|seen| seen.position > 0).collect()
    }

    /// Takes a replica's word.
    #[inline]
    pub(super) fn advance(&self, seen: Seen) {
        _ = self.latest.fetch_update(|latest| (seen > latest).then_some(seen));
    }

    /// Takes a token's.
    pub(super) fn observe(&self, token: Seen) {
        let mut unchecked = self.unchecked.lock();
        let own = self.latest();
        let (lesser, greater) = (own.min(token), own.max(token));
        let epochs = [lesser, greater].map(|it| Epoch::of_position(it.position));
        let is_new = lesser != greater && !unchecked.contains(&lesser);
        if lesser.fingerprint != 0 && epochs[0] == epochs[1] && is_new {
            unchecked.push(lesser);
            if unchecked.len() > UNCHECKED_MAX {
                // The first stay, since the session's own is among them. Only images of memory
                // make two logs of one span, so one that a later one of its span covers goes first.
                let is_covered = |it: &Seen| {
                    unchecked.iter().any(|later| later > it && later.span() == it.span())
                };
                let spare = unchecked.iter().rposition(is_covered).unwrap_or(UNCHECKED_MAX - 1);
                unchecked.remove(spare);
            }
            self.has_unchecked.store(true, Ordering::Release);
        }
        self.advance(token);
    }

    /// A replica has vouched for this one.
    pub(super) fn confirm(&self, seen: Seen) {
        let mut unchecked = self.unchecked.lock();
        unchecked.retain(|it| *it != seen);
        self.has_unchecked.store(!unchecked.is_empty(), Ordering::Release);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn at(position: u64, span: u64) -> Seen {
        Seen { position, fingerprint: span << 32 | position }
    }

    #[test]
    fn a_token_hides_no_position_of_its_own_span() {
        let sightings = Sightings::default();
        sightings.advance(at(5, 1));
        [9, 7, 9, 7].into_iter().for_each(|position| sightings.observe(at(position, 1)));
        assert_eq!(sightings.all(), [at(5, 1), at(7, 1), at(9, 1)]);
    }

    #[test]
    fn many_tokens_of_one_span_crowd_out_neither_its_own_position_nor_another_spans_last() {
        let sightings = Sightings::default();
        sightings.advance(at(1, 1));
        (2..300).for_each(|position| sightings.observe(at(position, 1 + position / 100)));
        let all = sightings.all();
        assert_eq!(all.len(), UNCHECKED_MAX + 1);
        assert!([at(1, 1), at(99, 1), at(199, 2), at(299, 3)].iter().all(|it| all.contains(it)));
    }
}
