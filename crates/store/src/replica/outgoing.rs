//! The pace at which one snapshot is sent.
//!
//! Between busy servers an answer takes long, so many chunks must be on their way at once. On a
//! slow link they would only queue, and be taken for lost. So the window grows for as long as that
//! adds little to the time that an answer takes.

use std::collections::VecDeque;
use std::time::Duration;

use bytes::Bytes;

use super::message::{Chunk, TransferId};
use crate::state::{Chunks, Wants};
use crate::table::Mark;
use crate::{Snapshot, Table, Time};

/// A transfer between replicas that hear each other is given up if no chunk gets through for this
/// long. On a slow link each waits behind those of all the other shards.
pub(super) const STALL_MAX: Duration = Duration::from_secs(30);
/// The least wait for an answer.
const RESEND_AFTER: Duration = Duration::from_millis(200);
const QUEUEING_MAX: Duration = Duration::from_millis(100);
/// As many as a link has frames in flight.
const WINDOW_MAX: usize = 32;
/// A larger chunk is cut, so that one large value does not fill the link's queue.
const CHUNK_BYTES_MAX: usize = 64 << 10;

/// A snapshot that is being sent to one peer, by the replica that led when it began.
pub(super) struct Outgoing {
    pub(super) id: TransferId,
    pub(super) is_large: bool,
    mark: Mark,
    sent_bytes: u64,
    rest: Chunks,
    /// What is left of a chunk that was too large.
    uncut: Bytes,
    /// How many the follower has taken.
    taken: u64,
    /// Those that follow, each with whether it is partial and when it was first sent.
    untaken: VecDeque<(Bytes, bool, Time)>,
    /// How many of those are thought to be on their way.
    sent: usize,
    window: usize,
    fastest_answer: Duration,
    patience: Duration,
    /// Of heartbeats, since they were last found to have become much faster.
    longest_round_trip: Duration,
    resend_at: Time,
    answered_at: Time,
}

impl Outgoing {
    pub(super) fn new(id: TransferId, snapshot: Snapshot, is_large: bool, now: Time) -> Self {
        Self {
            id,
            is_large,
            mark: snapshot.state.table.mark(),
            sent_bytes: 0,
            rest: Chunks::new(snapshot),
            uncut: Bytes::new(),
            taken: 0,
            untaken: VecDeque::new(),
            sent: 0,
            window: 1,
            fastest_answer: Duration::MAX,
            patience: RESEND_AFTER,
            longest_round_trip: Duration::ZERO,
            resend_at: now + RESEND_AFTER,
            answered_at: now,
        }
    }

    /// At most. It holds no other items.
    pub(super) fn unsent_bytes(&self) -> u64 {
        if self.rest.has_ended() { 0 } else { self.mark.size_bytes.saturating_sub(self.sent_bytes) }
    }

    /// At most how much of that is no longer in the shard's `table`.
    pub(super) fn replaced_bytes(&self, table: &Table) -> u64 {
        table.bytes_gone_since(&self.mark).min(self.unsent_bytes())
    }

    pub(super) fn has_stalled(&self, now: Time) -> bool {
        self.answered_at + STALL_MAX < now
    }

    /// Takes the round trip of heartbeats. Patience that grew behind a queue ends with that queue.
    pub(super) fn note_round_trip(&mut self, round_trip: Duration, now: Time) {
        if self.longest_round_trip > RESEND_AFTER.max(4 * round_trip) {
            (self.longest_round_trip, self.patience) = (round_trip, RESEND_AFTER);
            self.resend_at = self.resend_at.min(now + RESEND_AFTER);
        }
        self.longest_round_trip = self.longest_round_trip.max(round_trip);
    }

    /// Takes the news that the follower has all the chunks before `next`.
    pub(super) fn handle_taken(&mut self, next: u64, wants: Option<Wants>, now: Time) {
        wants.into_iter().for_each(|wants| self.rest.handle_wants(wants));
        let count = next.checked_sub(self.taken).map(|count| count as usize);
        let Some(count) = count.filter(|&count| count <= self.untaken.len()) else { return };
        if let Some((.., sent_at)) = self.untaken.drain(..count).next_back() {
            let took = now.saturating_sub(sent_at);
            self.fastest_answer = self.fastest_answer.min(took);
            let is_queueing = took > self.fastest_answer + QUEUEING_MAX;
            let window = if is_queueing { self.window - 1 } else { self.window + 1 };
            // Small snapshots go side by side, which keeps enough on its way.
            let window_max = if self.is_large { WINDOW_MAX } else { 1 };
            (self.window, self.patience) = (window.clamp(1, window_max), 2 * took);
            (self.taken, self.sent) = (next, self.sent.saturating_sub(count));
        } else if self.untaken.is_empty() {
            self.patience = RESEND_AFTER;
        } else {
            return;
        }
        self.answered_at = now;
        self.wait(now);
    }

    /// A chunk to send now. Call it until there is none.
    pub(super) fn poll(&mut self, now: Time) -> Option<Chunk> {
        let is_late = self.resend_at <= now;
        if is_late {
            (self.sent, self.window, self.patience) = (0, 1, 2 * self.patience);
            self.wait(now);
        }
        if self.sent >= self.window {
            return None;
        }
        if self.sent == self.untaken.len() {
            self.cut_next(now);
        }
        let (transfer, taken, offers_answered) = (self.id, self.taken, self.rest.offers_answered());
        let chunk = |number, bytes, is_partial| Chunk {
            transfer,
            taken,
            offers_answered,
            number,
            bytes,
            is_partial,
        };
        let Some((bytes, is_partial, _)) = self.untaken.get(self.sent).cloned() else {
            // While the follower saves the snapshot, an empty chunk asks whether it is still at it.
            return is_late.then(|| chunk(taken, Bytes::new(), false));
        };
        let number = taken + self.sent as u64;
        self.sent += 1;
        Some(chunk(number, bytes, is_partial))
    }

    fn cut_next(&mut self, now: Time) {
        if self.uncut.is_empty() {
            self.uncut = self.rest.next().unwrap_or_default().into();
        }
        let part = self.uncut.split_to(self.uncut.len().min(CHUNK_BYTES_MAX));
        self.sent_bytes += part.len() as u64;
        if !part.is_empty() {
            self.untaken.push_back((part, !self.uncut.is_empty(), now));
        }
    }

    fn wait(&mut self, now: Time) {
        self.patience = self.patience.clamp(RESEND_AFTER, STALL_MAX / 4);
        self.resend_at = now + self.patience;
    }
}
