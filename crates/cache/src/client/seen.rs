//! What a session has seen of one shard.

use std::sync::atomic::{AtomicBool, Ordering};

use crossbeam_utils::atomic::AtomicCell;
use oncue_store::{Epoch, Seen};
use parking_lot::Mutex;

/// It takes as many tokens, each of another span, with no call to their shard in between.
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

    /// One that a replica has to vouch for before a read is answered.
    #[inline]
    pub(super) fn unchecked(&self) -> Option<Seen> {
        let has_any = self.has_unchecked.load(Ordering::Acquire);
        has_any.then(|| self.unchecked.lock().first().copied())?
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
        if lesser.span != 0 && lesser.span != greater.span && epochs[0] == epochs[1] {
            if let Some(same) = unchecked.iter_mut().find(|it| it.span == lesser.span) {
                *same = lesser.max(*same);
            } else {
                // The first stay, since the session's own is among them.
                unchecked.truncate(UNCHECKED_MAX - 1);
                unchecked.push(lesser);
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
