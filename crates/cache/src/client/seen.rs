//! What a session has seen of one shard.

use std::collections::BTreeMap;
use std::sync::atomic::{AtomicBool, Ordering};

use oncue_store::wire::{OTHERS_MAX, Place};
use oncue_store::{Epoch, SPANS_MAX, Seen};
use oncue_sync::plain::Mutex;
use portable_atomic::AtomicU128;

/// Beyond so many tokens with no call to their shard in between, only a span's last is added.
const UNCHECKED_MAX: usize = 16;

/// A replica's answer shows that its position follows from the one that was sent. A token's may be
/// of another log than the session's own, or than a reply that is on its way, so both are kept
/// until a replica has them.
#[derive(Default)]
pub(super) struct Sightings {
    latest: AtomicSeen,
    has_called: AtomicBool,
    has_unchecked: AtomicBool,
    unchecked: Mutex<Vec<Seen>>,
}

/// It needs no lock, so that a read touches no memory but its own shard's.
#[derive(Default)]
struct AtomicSeen(AtomicU128);

impl AtomicSeen {
    #[inline]
    fn load(&self) -> Seen {
        Self::unpack(self.0.load(Ordering::Acquire))
    }

    #[inline]
    fn fetch_update(&self, mut change: impl FnMut(Seen) -> Option<Seen>) -> Result<Seen, Seen> {
        let pack = |it: Seen| u128::from(it.position) << 64 | u128::from(it.fingerprint);
        let change = |bits| change(Self::unpack(bits)).map(pack);
        let result = self.0.fetch_update(Ordering::AcqRel, Ordering::Acquire, change);
        result.map(Self::unpack).map_err(Self::unpack)
    }

    fn unpack(bits: u128) -> Seen {
        Seen { position: (bits >> 64) as u64, fingerprint: bits as u64 }
    }
}

impl Sightings {
    /// What a call must carry: the latest, and the oldest of those that have yet to be vouched for.
    #[inline]
    pub(super) fn owed(&self) -> (Place, Vec<Place>) {
        if !self.has_called.load(Ordering::Acquire) {
            // So a token is either in this call, or is observed by one who knows of the call.
            let _unchecked = self.unchecked.lock();
            self.has_called.store(true, Ordering::Release);
        }
        let latest = self.latest.load();
        if !self.has_unchecked.load(Ordering::Acquire) {
            return (latest.into(), Vec::new());
        }
        let unchecked = self.unchecked.lock();
        let oldest = unchecked.iter().take(OTHERS_MAX).map(|&seen| seen.into());
        (self.latest.load().into(), oldest.collect())
    }

    pub(super) fn latest(&self) -> Seen {
        self.latest.load()
    }

    pub(super) fn all(&self) -> Vec<Seen> {
        let (unchecked, latest) = (self.unchecked.lock(), self.latest.load());
        let all = unchecked.iter().copied().filter(|&seen| seen != latest).chain([latest]);
        all.filter(|seen| seen.position > 0).collect()
    }

    /// Takes the word of a replica that has given no answer, so the session is owed no less.
    pub(super) fn hear_of(&self, seen: Seen) {
        if seen > self.latest.load() {
            self.advance(seen);
        }
    }

    /// Takes the position of an answer. Its call may have left before the latest came, from another
    /// log. That would be of another span, so the lesser is then kept for a check.
    #[inline]
    pub(super) fn advance(&self, seen: Seen) {
        let in_its_span = |latest: Seen| (latest.span() == seen.span()).then(|| latest.max(seen));
        let raise = |latest| in_its_span(latest).filter(|&it| it != latest);
        if self.latest.fetch_update(raise).is_err_and(|latest| in_its_span(latest).is_none()) {
            self.merge(&mut self.unchecked.lock(), seen);
        }
    }

    /// Keeps the lesser of this and the latest, and makes the greater the latest.
    fn merge(&self, unchecked: &mut Vec<Seen>, seen: Seen) {
        // Whoever reads the new latest must also look for the old one, and waits for it.
        self.has_unchecked.store(true, Ordering::SeqCst);
        let (Ok(own) | Err(own)) = self.latest.fetch_update(|own| (seen > own).then_some(seen));
        if Epoch::of_position(own.position) == Epoch::of_position(seen.position) && own != seen {
            keep(unchecked, own.min(seen));
        }
        self.has_unchecked.store(!unchecked.is_empty(), Ordering::Release);
    }

    /// Takes a token's.
    pub(super) fn observe(&self, token: Seen) {
        let mut unchecked = self.unchecked.lock();
        let is_ahead = token > self.latest.load();
        self.merge(&mut unchecked, token);
        if is_ahead && self.has_called.load(Ordering::Acquire) {
            keep(&mut unchecked, token);
            self.has_unchecked.store(!unchecked.is_empty(), Ordering::Release);
        }
    }

    /// A replica has vouched for these. The last stays while any others do, since those may be of
    /// another log.
    pub(super) fn confirm(&self, places: &[Place]) {
        if places.is_empty() || !self.has_unchecked.load(Ordering::Acquire) {
            return;
        }
        let mut unchecked = self.unchecked.lock();
        let is_vouched = |seen: &mut Seen| places.iter().any(|place| place.get() == *seen);
        let last = unchecked.extract_if(.., is_vouched).max();
        if let Some(last) = last.filter(|_| !unchecked.is_empty()) {
            unchecked.insert(0, last);
        }
        self.has_unchecked.store(!unchecked.is_empty(), Ordering::Release);
    }
}

fn keep(unchecked: &mut Vec<Seen>, seen: Seen) {
    if seen.fingerprint == 0 || unchecked.contains(&seen) {
        return;
    }
    unchecked.push(seen);
    if unchecked.len() <= UNCHECKED_MAX {
        return;
    }
    // Only images of memory make two logs of one span, so a later one of its span covers a place.
    // The first stay longest, since the session's own is among them.
    let mut lasts = BTreeMap::new();
    for &seen in &*unchecked {
        lasts.entry(seen.span()).and_modify(|last| *last = seen.max(*last)).or_insert(seen);
    }
    if let Some(covered) = unchecked.iter().rposition(|seen| lasts[&seen.span()] != *seen) {
        unchecked.remove(covered);
    } else if unchecked.len() > SPANS_MAX + 1 {
        // The earliest goes unchecked. Any later place in its own log covers it.
        let least = unchecked.iter().copied().min();
        unchecked.retain(|&seen| Some(seen) != least);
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

    #[test]
    fn no_span_is_dropped_until_there_are_more_than_a_replica_remembers() {
        let (sightings, count) = (Sightings::default(), SPANS_MAX as u64 + 9);
        (1..=count).for_each(|position| sightings.observe(at(position, position)));
        let kept = (8..=count).map(|position| at(position, position));
        assert!(kept.eq(sightings.all()));
    }

    #[test]
    fn a_reply_to_an_earlier_call_hides_no_token() {
        let sightings = Sightings::default();
        sightings.owed();
        sightings.observe(at(9, 1));
        sightings.advance(at(12, 2));
        assert_eq!(sightings.all(), [at(9, 1), at(12, 2)]);
    }

    #[test]
    fn of_two_answers_that_may_be_of_two_logs_neither_hides_the_other() {
        for answers in [[at(9, 1), at(12, 2)], [at(12, 2), at(9, 1)]] {
            let sightings = Sightings::default();
            answers.into_iter().for_each(|seen| sightings.advance(seen));
            let (latest, others) = sightings.owed();
            assert_eq!((latest.get(), others.len(), others[0].get()), (at(12, 2), 1, at(9, 1)));
            // One check settles it, and a replica that is only behind asks for no other.
            sightings.confirm(&others);
            sightings.hear_of(at(9, 1));
            sightings.advance(at(13, 2));
            assert_eq!(sightings.all(), [at(13, 2)]);
        }
    }

    #[test]
    #[ignore = "known bug: restored-images-pass-once-their-fork-is-forgotten"]
    fn of_two_answers_from_two_logs_of_one_span_neither_hides_the_other() {
        let (sightings, forked) = (Sightings::default(), Seen { position: 12, ..at(99, 1) });
        [at(9, 1), forked].into_iter().for_each(|seen| sightings.advance(seen));
        assert_eq!(sightings.all(), [at(9, 1), forked]);
    }

    #[test]
    fn a_token_that_comes_during_a_check_hides_nothing_of_that_check() {
        let sightings = Sightings::default();
        sightings.owed();
        sightings.advance(at(5, 1));
        sightings.observe(at(7, 1));
        let (_, sent) = sightings.owed();
        sightings.observe(at(9, 2));
        sightings.confirm(&sent);
        assert_eq!(sightings.all(), [at(7, 1), at(9, 2)]);
        sightings.confirm(&sightings.owed().1);
        assert!(sightings.owed().1.is_empty());
    }

    #[test]
    fn the_first_token_of_a_new_session_needs_no_check_of_its_own() {
        let sightings = Sightings::default();
        sightings.observe(at(9, 1));
        assert!(sightings.owed().1.is_empty());
    }
}
