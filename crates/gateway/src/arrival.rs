//! For how long a request may have lain in its socket.
//!
//! The kernel joins the segments that wait, and tells only when the last came. So the gateway keeps
//! track of when a byte had *not* come yet. A request came between the two.

use std::collections::VecDeque;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::SeqCst};
use std::time::Duration;

use oncue::Time;
use tokio::net::UnixDatagram;

use crate::clock;

const BEAT_INTERVAL: Duration = Duration::from_millis(20);

/// A longer gap between two beats is a pause.
const GAP_MAX: Duration = Duration::from_millis(50);

/// A socket that is not empty is measured this often, or less as its backlog grows older.
const MARK_INTERVAL_MIN: Duration = Duration::from_millis(10);
const MARKS_PER_AGE: u32 = 16;
const MARKS_MAX: usize = 128;

/// A client's kernel may take this long to send what it has kept behind a closed window.
pub(crate) const RESUME_TIME: Duration = Duration::from_millis(500);

/// Shows when the whole gateway was paused, and so heard of no input.
pub(crate) struct Pulse {
    beat_at_ns: AtomicU64,
    /// The beats on either side of the last pause.
    pause_ns: [AtomicU64; 2],
    /// The one that ended the pause before that.
    forgotten_ns: AtomicU64,
}

impl Pulse {
    pub(crate) fn new() -> Arc<Self> {
        let (pause_ns, forgotten_ns) = Default::default();
        Arc::new(Self { beat_at_ns: u64::MAX.into(), pause_ns, forgotten_ns })
    }

    pub(crate) async fn keep_beating(self: Arc<Self>) {
        loop {
            let mut now = clock::now();
            if now - Time::from_nanos(self.beat_at_ns.load(SeqCst)) > GAP_MAX {
                hear_of_all_input().await;
                now = clock::now();
            }
            self.beat(now);
            tokio::time::sleep(BEAT_INTERVAL).await;
        }
    }

    fn beat(&self, now: Time) {
        let last = Time::from_nanos(self.beat_at_ns.load(SeqCst));
        if now - last > GAP_MAX {
            self.forgotten_ns.store(self.pause_ns[1].load(SeqCst), SeqCst);
            self.pause_ns[0].store(last.as_nanos(), SeqCst);
            self.pause_ns[1].store(now.as_nanos(), SeqCst);
        }
        self.beat_at_ns.store(now.as_nanos(), SeqCst);
    }

    /// The earliest that input can have come, if it woke its connection at this time.
    fn earliest(&self, woken_at: Time) -> Time {
        let [last, from, to] = [&self.beat_at_ns, &self.pause_ns[0], &self.pause_ns[1]]
            .map(|it| Time::from_nanos(it.load(SeqCst)));
        if woken_at - last > GAP_MAX {
            last
        } else if woken_at < from {
            let forgotten = Time::from_nanos(self.forgotten_ns.load(SeqCst));
            if woken_at < forgotten + BEAT_INTERVAL { Time::ZERO } else { woken_at }
        } else if woken_at < to + BEAT_INTERVAL {
            from
        } else {
            woken_at
        }
    }
}

/// Returns once all the input that has come has woken its connections, which can be long after a
/// pause. The kernel reports sockets in the order in which they became ready, so a new one is last.
async fn hear_of_all_input() {
    match UnixDatagram::unbound() {
        Ok(socket) => drop(socket.writable().await),
        // No descriptor is left.
        Err(_) => tokio::time::sleep(GAP_MAX).await,
    }
}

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
        }
    }

    /// How long before the `latest` of so many `segments` any of the last read can have come.
    pub(crate) fn doubt(&self, latest: Time, segments: Option<u32>) -> Duration {
        let has_come_at_once = segments == Some(self.drained_segments.wrapping_add(1));
        if has_come_at_once { Duration::ZERO } else { latest - self.earliest }
    }

    /// The earliest that any of the last read can have been sent, as far as this end can tell.
    pub(crate) fn earliest(&self) -> Time {
        self.pushed_back_since.map_or(self.earliest, |since| since.min(self.earliest))
    }

    /// The earliest that it can have reached the socket.
    pub(crate) fn earliest_here(&self) -> Time {
        self.earliest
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

    pub(crate) fn note_read(&mut self, bytes: usize) {
        self.note_held_back();
        while let Some((at, _)) = self.marks.pop_front_if(|mark| mark.1 <= self.read_bytes) {
            self.earliest = at;
        }
        self.read_bytes += bytes as u64;
    }

    /// Input may now be left in the socket.
    pub(crate) fn note_held_back(&mut self) {
        self.empty_since = None;
    }

    pub(crate) fn note_drained(&mut self, now: Time) {
        self.empty_since.get_or_insert(now);
        self.marks = VecDeque::new();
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

#[cfg(test)]
mod tests {
    use super::*;

    fn at(ms: u64) -> Time {
        Time::from_nanos(ms * 1_000_000)
    }

    #[test]
    fn input_that_is_found_after_a_pause_may_be_as_old_as_the_pause() {
        let pulse = Pulse::new();
        pulse.beat(at(1000));
        assert_eq!([1020, 3000].map(|ms| pulse.earliest(at(ms))), [at(1020), at(1000)]);
        pulse.beat(at(3000));
        assert_eq!([3001, 3030].map(|ms| pulse.earliest(at(ms))), [at(1000), at(3030)]);
    }

    #[test]
    fn input_may_be_as_old_as_the_push_back_that_it_follows() {
        for (quiet_ms, earliest_ms) in [(10, 1000), (600, 5600)] {
            let pulse = Pulse::new();
            let mut arrivals = Arrivals::new(&pulse, at(1000));
            arrivals.note_pushed_back();
            arrivals.note_drained(at(5000));
            let now = at(5000 + quiet_ms);
            pulse.beat(now);
            arrivals.look(now, now, || 1);
            assert_eq!(arrivals.earliest(), at(earliest_ms));
        }
    }

    #[test]
    fn a_second_pause_does_not_hide_the_first() {
        let pulse = Pulse::new();
        [1000, 3000, 3020, 3100].into_iter().for_each(|ms| pulse.beat(at(ms)));
        assert!(pulse.earliest(at(2999)) <= at(1000));
        [3120, 3140, 3300].into_iter().for_each(|ms| pulse.beat(at(ms)));
        assert_eq!(pulse.earliest(at(3130)), at(3130), "no pause came just before that");
    }

    #[test]
    fn a_new_sockets_input_may_be_as_old_as_the_socket_unless_it_is_one_segment() {
        let pulse = Pulse::new();
        let mut arrivals = Arrivals::new(&pulse, at(1000));
        arrivals.look(at(5000), at(5000), || 25);
        arrivals.note_read(25);
        let doubts = [1, 2].map(|segments| arrivals.doubt(at(4000), Some(segments)).as_secs());
        assert_eq!(doubts, [0, 3]);
    }

    #[test]
    fn a_socket_that_is_never_empty_has_input_little_older_than_its_backlog() {
        for backlog_ms in [1, 100, 5000] {
            let pulse = Pulse::new();
            let mut arrivals = Arrivals::new(&pulse, at(1000));
            // A byte comes in each millisecond.
            for ms in 0..60_000 {
                let now = at(1000 + ms);
                arrivals.look(now, now, || 1 + ms.min(backlog_ms) as usize);
                arrivals.note_held_back();
                if ms >= backlog_ms {
                    arrivals.note_read(1);
                    let age_ms = (now - arrivals.earliest).as_millis() as u64;
                    assert!((backlog_ms..=backlog_ms * 11 / 10 + 11).contains(&age_ms), "{age_ms}");
                }
            }
        }
    }
}
