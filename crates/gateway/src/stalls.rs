//! From when a write counts that has lain in its socket.
//!
//! Nothing shows when a client sent what lies in a kernel. So what a connection has left unread for
//! long counts from the start of that *stall*, which is too early if anything. All else counts from
//! when it is read: healthy loads lie in their sockets too, and would be each other's rivals.

use std::collections::VecDeque;
use std::time::Duration;

use oncue::Time;
use oncue_cache::PROMPT_TIME;

use crate::arrival::RESUME_TIME;
use crate::background::STALL_TIME;

/// A socket that holds this much may have closed its window.
const WINDOW_BYTES_MIN: usize = 16 << 10;
/// After so much without a break, an empty socket may only be waiting for its window to open, which
/// takes up to this long. It takes more to suggest that of a client that awaits a reply.
const REOPENING_TIME: Duration = Duration::from_millis(100);
const AWAITED_BYTES_MIN: usize = 64 << 10;
/// The most that Linux then keeps at the client, by default.
const CLIENT_BYTES_MAX: u64 = 4 << 20;
/// Beyond so many, the last one grows.
const STALLS_MAX: usize = 64;

/// One connection's.
pub(crate) struct Stalls {
    /// Unless its socket was left empty, and so would have woken it.
    unread_since: Option<Time>,
    /// It has stopped for want of room since the last stall, which only a fault brings about.
    was_backed_up: bool,
    read_bytes: u64,
    /// How much had been read when the socket was last empty.
    drained_bytes: u64,
    /// Those whose input is not all read, oldest first.
    stalls: VecDeque<Stall>,
}

struct Stall {
    began_at: Time,
    /// No input beyond this had been sent when it ended.
    end_bytes: u64,
    /// Set if the client's kernel may hold some of it. Until then an empty socket does not show that
    /// all has come.
    resumes_by: Option<Time>,
}

impl Stalls {
    pub(crate) fn new(opened_at: Time) -> Self {
        let (was_backed_up, read_bytes, drained_bytes, stalls) = Default::default();
        Self { unread_since: Some(opened_at), was_backed_up, read_bytes, drained_bytes, stalls }
    }

    /// The moment from which the last read counts, if that is not when it was made.
    pub(crate) fn since(&self) -> Option<Time> {
        self.stalls.front().map(|stall| stall.began_at)
    }

    /// The connection is awake. If its socket was left empty, it stayed so until `earliest`.
    pub(crate) fn look(&mut self, earliest: Time) {
        if self.unread_since.is_none() {
            self.end_by(earliest);
            self.unread_since = Some(earliest);
        }
    }

    pub(crate) fn note_backed_up(&mut self) {
        self.was_backed_up = true;
    }

    /// `unread` says how much is left in the socket, and how much more TLS may hold.
    pub(crate) fn note_read(
        &mut self,
        bytes: usize,
        now: Time,
        unread: impl FnOnce() -> [usize; 2],
    ) {
        while self.stalls.pop_front_if(|stall| stall.end_bytes <= self.read_bytes).is_some() {}
        self.read_bytes += bytes as u64;
        let began_at = self.unread_since.unwrap_or(now);
        if now - began_at >= if self.was_backed_up { PROMPT_TIME } else { STALL_TIME } {
            let [unread, held] = unread();
            let resumes_by = (bytes + unread >= WINDOW_BYTES_MIN).then(|| now + RESUME_TIME);
            let more_bytes = (unread + held) as u64 + resumes_by.map_or(0, |_| CLIENT_BYTES_MAX);
            self.add(Stall { began_at, end_bytes: self.read_bytes + more_bytes, resumes_by });
            self.was_backed_up = false;
        }
        // Short waits for room add up, however often a little is read in between.
        self.unread_since = Some(if self.was_backed_up { began_at } else { now });
    }

    fn add(&mut self, stall: Stall) {
        let is_full = self.stalls.len() == STALLS_MAX;
        match self.stalls.back_mut() {
            Some(last) if is_full || stall.end_bytes <= last.end_bytes => {
                last.end_bytes = last.end_bytes.max(stall.end_bytes);
                last.resumes_by = last.resumes_by.max(stall.resumes_by);
            }
            _ => self.stalls.push_back(stall),
        }
    }

    /// Its client `awaits_reply` if the input has ended with a whole request that has one.
    pub(crate) fn note_drained(&mut self, now: Time, awaits_reply: bool) {
        (self.unread_since, self.was_backed_up) = (None, false);
        let run_bytes =
            self.read_bytes - std::mem::replace(&mut self.drained_bytes, self.read_bytes);
        if run_bytes >= if awaits_reply { AWAITED_BYTES_MIN } else { WINDOW_BYTES_MIN } as u64 {
            let resumptions = self.stalls.iter_mut().flat_map(|it| &mut it.resumes_by);
            resumptions.for_each(|at| *at = (now + REOPENING_TIME).max(*at));
        }
        self.end_by(now);
    }

    /// The socket was empty at this time.
    fn end_by(&mut self, time: Time) {
        self.stalls.retain(|stall| stall.resumes_by.is_some_and(|at| time < at));
        if self.stalls.is_empty() {
            self.stalls = VecDeque::new();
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
    fn a_socket_that_is_read_steadily_has_no_stall_however_full_it_is() {
        let mut stalls = Stalls::new(at(0));
        for ms in (0..5_000).step_by(100) {
            stalls.note_read(100, at(ms), || [1 << 20, 0]);
            assert_eq!(stalls.since(), None);
        }
    }

    #[test]
    fn a_stall_covers_the_clients_kernel_only_if_the_socket_was_full() {
        for (unread, expected) in [(100, None), (1 << 20, Some(at(1_000)))] {
            let mut stalls = Stalls::new(at(1_000));
            stalls.note_read(100, at(3_000), || [unread, 0]);
            assert_eq!(stalls.since(), Some(at(1_000)));
            for ms in (3_100..=4_000).step_by(100) {
                stalls.note_read(unread / 10, at(ms), || [0, 0]);
            }
            stalls.note_drained(at(4_000), false);
            stalls.look(at(4_050));
            stalls.note_read(100, at(4_050), || [0, 0]);
            assert_eq!(stalls.since(), expected);
            stalls.note_drained(at(4_050), false);
            stalls.look(at(4_150));
            assert_eq!(stalls.since(), None);
        }
    }

    #[test]
    fn large_values_do_not_keep_a_stall_going_if_they_are_awaited_or_far_apart() {
        for (gap_ms, is_awaited) in [(300, false), (10, true)] {
            let mut stalls = Stalls::new(at(0));
            for ms in (1_000..2_000).step_by(gap_ms) {
                stalls.look(at(ms));
                stalls.note_read(20_000, at(ms), || [0, 0]);
                assert_eq!(stalls.since().is_some(), ms < 1_500);
                stalls.note_drained(at(ms), is_awaited);
            }
        }
    }

    #[test]
    fn input_that_keeps_waiting_for_room_counts_from_before_it_came() {
        let mut stalls = Stalls::new(at(0));
        // Each byte lies in the socket for a second, and one is read every 10 ms.
        for ms in (0..10_000).step_by(10) {
            stalls.note_backed_up();
            stalls.note_read(1, at(ms), || [100, 0]);
            if ms > 1_100 {
                let age = at(ms) - stalls.since().unwrap();
                assert!((1_000..1_100).contains(&age.as_millis()), "{age:?}");
            }
        }
    }
}
