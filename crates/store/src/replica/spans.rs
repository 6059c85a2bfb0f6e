//! When a leader opens a new *span* of its log.
//!
//! A log that has gone back, to an old disk or to an operator's choice, uses its indices and terms
//! again for other entries. So a leader puts a random number before the first entry that it
//! proposes, and what follows can never be taken for what was given up.
//!
//! A leader that is restored from an image of its memory does not know that it has gone back. But
//! it can do harm only out of reach of a replica that knows better. So a leader also opens a span
//! when it loses a follower, and when it has one again. The entries since that follower's mark
//! are pinned then, since the images may have been taken at any of them. If the follower was away
//! all along, only a client or a clock can know better, and that too ends the span; see `doubts`.

use std::time::Duration;

use xxhash_rust::xxh3::xxh3_64_with_seed;

use super::Replica;
use super::doubts::Doubt;
use super::log::HASHES_KEPT_MAX;
use crate::history::PLACES_KEPT;
use crate::state::Action;
use crate::{REPLICAS_MAX, Time};

/// A follower that lacks this many entries is behind. The span that it is in then ends well
/// within the hashes that are kept for it.
pub(crate) const ENTRIES_APART: u64 = HASHES_KEPT_MAX / 4;
/// A span pins no more than this, so that it leaves room for what the others have pinned.
const PINNED_MAX: u64 = PLACES_KEPT / 2;
/// Only so many spans are remembered, so followers that come and go end none that is both younger
/// than this and shorter than [`ENTRIES_APART`].
const AGE_MIN: Duration = Duration::from_secs(10);

#[derive(Clone, Copy, PartialEq, Eq)]
enum Follower {
    InStep,
    Behind,
    /// With its mark, which shows if it has been back in between.
    AwayAt(u64),
}

/// The last span that a replica opened.
#[derive(Clone, Copy)]
pub(super) struct Opened {
    term: u64,
    index: u64,
    at: Time,
    /// By rank.
    followers: [Follower; REPLICAS_MAX],
    doubt: Option<Doubt>,
}

impl Replica {
    fn own_span(&self) -> Option<Opened> {
        self.last_span.filter(|last| self.leads() && last.term == self.term())
    }

    pub(super) fn is_last_span_applied(&self) -> bool {
        self.own_span().is_some_and(|last| last.index < self.state.summary.index)
    }

    /// Whether it leads, and began its span with a follower away or behind.
    pub(super) fn is_last_span_unwatched(&self) -> bool {
        self.own_span().is_some_and(|last| last.followers != [Follower::InStep; REPLICAS_MAX])
    }

    /// As leader, takes a sign that it may have been restored at entry `from` or since.
    pub(super) fn add_doubt(&mut self, from: u64) {
        let to = self.log_end().index;
        let is_own = self.own_span().is_some();
        if let Some(last) = &mut self.last_span {
            // Or a new leader's first snapshot would revive one that is long past; see
            // `first_to_pin`.
            last.doubt.take_if(|it| !is_own && it.to < to.saturating_sub(PINNED_MAX));
            last.doubt = Some(Doubt { from: last.doubt.map_or(from, |it| it.from.min(from)), to });
        }
    }

    /// As leader, it calls this before it appends anything.
    pub(super) fn open_span_if_due(&mut self) {
        let (term, index, at) = (self.term(), self.log_end().index, self.now);
        let mut followers = [Follower::InStep; REPLICAS_MAX];
        for rank in self.peer_ranks() {
            let mark = self.flushed_by(rank);
            if self.peers[rank].present(at).is_none() {
                followers[rank] = Follower::AwayAt(mark);
            } else if mark + ENTRIES_APART < index {
                followers[rank] = Follower::Behind;
            }
        }
        let is_due = self.last_span.is_none_or(|last| {
            let may_end = last.at + AGE_MIN <= at || last.index + ENTRIES_APART <= index;
            last.term != term || (last.followers != followers || last.doubt.is_some()) && may_end
        });
        if !is_due {
            return;
        }
        let nonce = xxh3_64_with_seed(&at.as_nanos().to_le_bytes(), self.life.incarnation.start_id);
        let (epoch_number, pins_from) = (self.promises.epoch.number, self.first_to_pin(followers));
        if self.propose_in_span(Action::Open { nonce, epoch_number, pins_from }) {
            self.last_span = Some(Opened { term, index, at, followers, doubt: None });
            // It is saved with that entry.
            self.promises.led_term = term;
        }
    }

    /// The earliest entry at which images may have been taken, if that is why the span ends.
    fn first_to_pin(&self, followers: [Follower; REPLICAS_MAX]) -> u64 {
        let index = self.log_end().index;
        let earliest = index.saturating_sub(PINNED_MAX);
        let has_left_from_behind = |pair| matches!(pair, (Follower::Behind, Follower::AwayAt(_)));
        let has_no_mark = self.last_span.is_some_and(|last| {
            last.followers.into_iter().zip(followers).any(has_left_from_behind)
        });
        if has_no_mark {
            return earliest;
        }
        let marks = self.peer_ranks().map(|rank| self.flushed_by(rank));
        // One that is left from an earlier term may be long past, and would only displace old pins.
        let doubt = self.last_span.and_then(|last| last.doubt).filter(|it| it.to >= earliest);
        let doubted = doubt.map(|it| it.from.max(earliest));
        marks.filter(|&mark| mark >= earliest).chain(doubted).fold(index, u64::min)
    }
}
