//! Signs that this replica may be a restored image of its memory.
//!
//! None is proof, so none stops anything. Each has the leader end its span, and pin the entries at
//! which the images may have been taken. If those are too many, the positions among them that can
//! no longer be checked are refused from then on. A follower that is in step would show the images
//! up, or be lost, so the clocks matter only while one is not.

use std::time::Duration;

use super::Replica;
use super::spans::PINNED_MAX;

/// No machine is saved and restored in less.
pub(super) const PAUSE_MIN: Duration = Duration::from_secs(1);

/// Where in its log a leader may have been restored.
#[derive(Clone, Copy)]
pub(super) struct Doubt {
    /// At this entry or a later one.
    pub(super) from: u64,
    /// Its own clock says so, and what it cannot pin is not to be believed.
    pub(super) is_grave: bool,
}

impl Replica {
    /// Takes a client's word that it has seen an entry of this `span` which the log lacks. One life
    /// of one leader writes a span, so that leader is an image, or the client is wrong. A follower
    /// passes it on with its standing.
    pub fn doubt_span(&mut self, span: u32) {
        if span != 0 && span == self.progress().seen().span() {
            self.doubted_span = span;
            // Or that span has ended already.
            if self.state.summary.term == self.term() && self.is_last_span_applied() {
                let from = self.log_end().index.saturating_sub(PINNED_MAX);
                self.add_doubt(Doubt { from, is_grave: false });
            }
        }
    }

    /// The span that it is in, if a client has doubted that, or zero.
    pub(super) fn span_in_doubt(&self) -> u32 {
        if self.doubted_span == self.progress().seen().span() { self.doubted_span } else { 0 }
    }

    /// Takes the news that its host's wall clock was set forward. That may come long after a
    /// restore, which may have been at any time since this process lost sight of a follower.
    pub fn handle_clock_step(&mut self) {
        let marks = self.peer_ranks().map(|rank| self.flushed_by(rank));
        if let Some(mark) = marks.min().filter(|_| self.is_last_span_unwatched()) {
            let from = mark.max(self.first_index_of_life);
            self.add_doubt(Doubt { from, is_grave: from + PINNED_MAX < self.log_end().index });
        }
    }

    /// Its monotonic clock has run on without it, as some hypervisors have it do over a restore.
    pub(super) fn note_pause(&mut self) {
        if self.is_last_span_unwatched() {
            self.add_doubt(Doubt { from: self.state.summary.index, is_grave: false });
        }
    }
}
