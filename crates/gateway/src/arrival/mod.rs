//! When a connection's input may have come.
//!
//! The kernel joins the segments that wait, and tells only when the last came. So the gateway keeps
//! track of when a byte had *not* come yet. A request came between the two. The [`pulse`] shows
//! when the gateway could not have noticed, and [`stalls`] say when a write is to count from then.

mod pulse;
mod stalls;
#[cfg(test)]
mod tests;

use std::collections::VecDeque;
use std::mem::take;
use std::time::Duration;

use oncue::Time;
use oncue_cache::PROMPT_TIME;

pub(crate) use self::pulse::Pulse;
use self::stalls::{RESUME_TIME, Stall, Stalls};
use crate::background::STALL_TIME;

/// A socket that is not empty is measured this often, or less as its backlog grows older.
const MARK_INTERVAL_MIN: Duration = Duration::from_millis(10);
const MARKS_PER_AGE: u32 = 16;
const MARKS_MAX: usize = 128;

/// One connection's.
pub(crate) struct Arrivals<'a> {
    pulse: &'a Pulse,
    /// Since when input would have woken the connection.
    empty_since: Option<Time>,
    earliest: Time,
    read_bytes: u64,
    /// How much had been read when the socket was last empty, and in how many segments at least.
    drained_bytes: u64,
    drained_segments: u32,
    /// By each of these times, no more than so much had come in all.
    marks: VecDeque<(Time, u64)>,
    /// Since when its client may have been kept from sending, unless it has fallen quiet since.
    pushed_back_since: Option<Time>,
    /// Since when it has not been read, or has been waiting for room. Input that has lain for long
    /// since then is in a stall.
    waiting_since: Time,
    /// It has stopped for want of room since the last stall, which only a fault brings about.
    lacks_room: bool,
    stalls: Stalls,
    /// No write is dated earlier, or it would give way to one that its client has sent before it.
    dated_from: Time,
}

/// What lies in a socket.
pub(crate) struct Unread {
    /// With what TLS may hold.
    pub(crate) bytes: usize,
    /// It may have shut its window.
    pub(crate) is_full: bool,
}

impl<'a> Arrivals<'a> {
    pub(crate) fn new(pulse: &'a Pulse, opened_at: Time) -> Self {
        let (empty_since, read_bytes, drained_bytes, drained_segments, marks) = Default::default();
        let earliest = opened_at;
        Self {
            pulse,
            empty_since,
            earliest,
            read_bytes,
            drained_bytes,
            drained_segments,
            marks,
            pushed_back_since: None,
            waiting_since: opened_at,
            lacks_room: false,
            stalls: Stalls::default(),
            dated_from: Time::ZERO,
        }
    }

    /// How long before the `latest` of so many `segments` any of the last read can have come.
    pub(crate) fn doubt(&self, latest: Time, segments: Option<u32>) -> Duration {
        let has_come_at_once = segments == Some(self.drained_segments.wrapping_add(1));
        if has_come_at_once { Duration::ZERO } else { latest - self.earliest }
    }

    /// The moment from which the last read counts, if that is not when it was made.
    pub(crate) fn stalled_since(&self) -> Option<Time> {
        self.stalls.present().map(|stall| stall.began_at)
    }

    /// The earliest that a write of the last read can have been sent, for shards that go by dates.
    /// They let it give way from no earlier, and let it overtake from no later. So only one that
    /// nobody awaits, and that the gateway chose not to read, is dated back as far as its stall.
    pub(crate) fn date(&mut self, is_unheeded: bool) -> Time {
        let stall = self.stalls.present().filter(|stall| is_unheeded && stall.lacked_room);
        let bounds = self.pushed_back_since.into_iter().chain(stall.map(|it| it.began_at));
        self.dated_from = self.dated_from.max(bounds.fold(self.earliest, Time::min));
        self.dated_from
    }

    /// Whether a stall lasts until the client is known to be in reach.
    pub(crate) fn awaits_sign(&self) -> bool {
        self.stalls.await_sign()
    }

    pub(crate) fn note_in_reach(&mut self, now: Time) {
        self.stalls.note_in_reach(now);
    }

    pub(crate) fn note_lack_of_room(&mut self) {
        self.lacks_room = true;
    }

    /// The connection has stopped reading with input left, so TCP may stop its client too.
    pub(crate) fn note_pushed_back(&mut self) {
        self.note_held_back();
        self.pushed_back_since.get_or_insert(self.earliest);
    }

    /// The earliest that what is still unread can have come, unless the socket was left empty.
    pub(crate) fn unread_since(&self) -> Option<Time> {
        (!self.was_drained()).then_some(self.earliest)
    }

    pub(crate) fn bytes_since_drained(&self) -> u64 {
        self.read_bytes - self.drained_bytes
    }

    /// Comes before any reads, and also if there is no room for them.
    pub(crate) fn look(&mut self, woken_at: Time, now: Time, unread: impl FnOnce() -> usize) {
        if let Some(since) = self.empty_since {
            self.earliest = since.max(self.pulse.earliest(woken_at));
            self.pushed_back_since.take_if(|_| self.earliest - since > RESUME_TIME);
            self.waiting_since = self.earliest;
            self.stalls.end_by(self.earliest);
            return;
        }
        let marked_at = self.marks.back().map_or(self.earliest, |&(at, _)| at);
        if now - marked_at >= MARK_INTERVAL_MIN.max((now - self.earliest) / MARKS_PER_AGE) {
            let (bytes, is_full) =
                (self.read_bytes + unread() as u64, self.marks.len() == MARKS_MAX);
            self.marks.pop_back_if(|last| last.1 == bytes || is_full);
            self.marks.push_back((now, bytes));
        }
    }

    /// Whether the next read would end a stall.
    pub(crate) fn is_stalled(&self, now: Time) -> bool {
        now - self.waiting_since >= if self.lacks_room { PROMPT_TIME } else { STALL_TIME }
    }

    /// If it has ended a stall, `unread` is what the socket held before it.
    pub(crate) fn note_read(&mut self, bytes: usize, unread: Option<Unread>, now: Time) {
        self.note_held_back();
        self.stalls.pass(self.read_bytes);
        if let Some(Unread { bytes: unread, is_full: was_full }) = unread {
            let end_bytes = self.read_bytes + unread.max(bytes) as u64;
            let (began_at, lacked_room) = (self.waiting_since, take(&mut self.lacks_room));
            self.stalls.add(Stall { began_at, end_bytes, was_full, lacked_room });
        }
        // Short waits for room add up, however often a little is read in between.
        if !self.lacks_room {
            self.waiting_since = now;
        }
        while let Some((at, _)) = self.marks.pop_front_if(|mark| mark.1 <= self.read_bytes) {
            self.earliest = at;
        }
        self.read_bytes += bytes as u64;
    }

    /// Input may now be left in the socket.
    pub(crate) fn note_held_back(&mut self) {
        self.empty_since = None;
    }

    /// The socket is empty. The input `is_whole` unless it has ended within a request.
    pub(crate) fn note_drained(
        &mut self,
        is_whole: bool,
        now: Time,
        last_arrival: impl FnOnce() -> Time,
    ) {
        self.empty_since.get_or_insert(now);
        (self.marks, self.lacks_room) = (VecDeque::new(), false);
        self.stalls.note_drained((self.bytes_since_drained(), is_whole), now, last_arrival);
        if std::mem::replace(&mut self.drained_bytes, self.read_bytes) < self.read_bytes {
            self.drained_segments = self.drained_segments.wrapping_add(1);
        }
    }

    pub(crate) fn was_drained(&self) -> bool {
        self.empty_since.is_some()
    }

    /// The kernel has had so many, and holds none of them.
    pub(crate) fn note_segments_read(&mut self, count: u32) {
        // Otherwise TLS may hold some.
        if self.was_drained() {
            self.drained_segments = count;
        }
    }
}
