//! Signs that this replica may be a restored image of its memory.
//!
//! None is proof, and ordinary faults give them too, so none stops or refuses anything. Each only
//! has the leader end its span, and pin the entries at which the images may have been taken, as far
//! as there is room. A follower that is in step would show the images up, or be lost, so the clocks
//! matter only while one is not.

use std::time::Duration;

use super::Replica;

/// No machine is saved and restored in less.
pub(super) const PAUSE_MIN: Duration = Duration::from_secs(1);

/// The entries between which a leader may have been restored.
#[derive(Clone, Copy)]
pub(super) struct Doubt {
    pub(super) from: u64,
    pub(super) to: u64,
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
                self.add_doubt(0);
            }
        }
    }

    /// The span that it is in, if a client has doubted that, or zero.
    pub(super) fn span_in_doubt(&self) -> u32 {
        if self.doubted_span == self.progress().seen().span() { self.doubted_span } else { 0 }
    }

    /// Takes the news that its host's wall clock was set forward. That may come long after a
    /// restore, which may have been at any time since it lost sight of a follower.
    pub fn handle_clock_step(&mut self) {
        let marks = self.peer_ranks().map(|rank| self.flushed_by(rank));
        if let Some(mark) = marks.min().filter(|_| self.is_last_span_unwatched()) {
            self.add_doubt(mark);
        }
    }

    /// Its monotonic clock has run on without it, as some hypervisors have it do over a restore.
    pub(super) fn note_pause(&mut self) {
        if self.is_last_span_unwatched() {
            self.add_doubt(self.state.summary.index);
        }
    }
}
