//! From when a write counts that has lain in its socket.
//!
//! Nothing shows when a client sent what lies in a kernel. So what a connection has left unread for
//! long counts from the start of that *stall*, which is too early if anything. All else counts from
//! when it is read: healthy loads lie in their sockets too, and would be each other's rivals.

use std::collections::VecDeque;

use oncue::Time;
use oncue_cache::PROMPT_TIME;

use crate::arrival::RESUME_TIME;
use crate::background::STALL_TIME;

/// A socket that holds this much may have closed its window.
const WINDOW_BYTES_MIN: usize = 16 << 10;
/// A window that has opened again brings at least this much without a break.
const REOPENED_BYTES_MIN: u64 = 60 << 10;
/// The most that Linux then keeps at the client, by default.
const CLIENT_BYTES_MAX: u64 = 4 << 20;
/// Beyond so many, the last one grows.
const STALLS_MAX: usize = 64;

/// One connection's.
#[derive(Default)]
pub(crate) struct Stalls {
    /// Unless its socket was left empty, and so would have woken it.
    unread_since: Option<Time>,
    /// It has stopped for want of room since the last stall, which only a fault brings about.
    was_backed_up: bool,
    read_bytes: u64,
    /// How much had been read when the socket was last empty, unless a stall has ended since.
    drained_bytes: Option<u64>,
    /// Those whose input is not all read, oldest first.
    stalls: VecDeque<Stall>,
    /// When the last of them ended.
    ended_at: Time,
    /// Until then an empty socket does not show that the client's kernel is empty too.
    resumes_by: Time,
}

struct Stall {
    began_at: Time,
    /// No input beyond this had been sent when it ended.
    end_bytes: u64,
    /// The client's kernel may hold some of that.
    was_full: bool,
    /// The gateway chose not to read.
    was_backed_up: bool,
}

impl Stalls {
    pub(crate) fn new(opened_at: Time) -> Self {
        Self { unread_since: Some(opened_at), ..Self::default() }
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
            // Short segments shut a window with few bytes.
            let was_full = self.was_backed_up || bytes + unread >= WINDOW_BYTES_MIN;
            let more_bytes = (unread + held) as u64 + if was_full { CLIENT_BYTES_MAX } else { 0 };
            let (end_bytes, was_backed_up) = (self.read_bytes + more_bytes, self.was_backed_up);
            self.add(Stall { began_at, end_bytes, was_full, was_backed_up });
            (self.was_backed_up, self.drained_bytes, self.ended_at) = (false, None, now);
        }
        // Short waits for room add up, however often a little is read in between.
        self.unread_since = Some(if self.was_backed_up { began_at } else { now });
    }

    fn add(&mut self, stall: Stall) {
        let is_full = self.stalls.len() == STALLS_MAX;
        match self.stalls.back_mut() {
            Some(last) if is_full || stall.end_bytes <= last.end_bytes => {
                last.end_bytes = last.end_bytes.max(stall.end_bytes);
                last.was_full |= stall.was_full;
                last.was_backed_up |= stall.was_backed_up;
            }
            _ => self.stalls.push_back(stall),
        }
    }

    /// The socket is empty. The input `is_whole` unless it has ended within a request.
    pub(crate) fn note_drained(&mut self, now: Time, is_whole: bool) {
        (self.unread_since, self.was_backed_up) = (None, false);
        let run_bytes = self.drained_bytes.replace(self.read_bytes).map(|it| self.read_bytes - it);
        let Some(began_at) = self.since() else { return };
        // If the news of an open window is lost, a kernel asks again only after as long as that has
        // been shut, or twice as long.
        let asks_by = now + RESUME_TIME.max(2 * (self.ended_at - began_at));
        match run_bytes {
            Some(0) => {}
            // Its client has sent less than it could.
            Some(..REOPENED_BYTES_MIN) if is_whole && self.resumes_by == Time::NEVER => {
                self.resumes_by = asks_by;
            }
            Some(..REOPENED_BYTES_MIN) if is_whole => {}
            // Its questions may be lost too, so only further input shows that it has caught up.
            _ if self.stalls.iter().any(|it| it.was_backed_up) => self.resumes_by = Time::NEVER,
            _ => self.resumes_by = asks_by,
        }
        self.end_by(now);
    }

    /// The socket was empty at this time.
    fn end_by(&mut self, time: Time) {
        self.stalls.retain(|stall| stall.was_full && time < self.resumes_by);
        if self.stalls.is_empty() {
            (self.stalls, self.resumes_by) = (VecDeque::new(), Time::ZERO);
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

    /// A stall of 2 s, whose input is read by 4 s.
    fn drained_after_a_stall(unread: usize) -> Stalls {
        let mut stalls = Stalls::new(at(1_000));
        stalls.note_read(100, at(3_000), || [unread, 0]);
        assert_eq!(stalls.since(), Some(at(1_000)));
        for ms in (3_100..=4_000).step_by(100) {
            stalls.note_read(unread / 10, at(ms), || [0, 0]);
        }
        stalls.note_drained(at(4_000), true);
        stalls
    }

    #[test]
    fn a_stall_covers_the_clients_kernel_if_the_socket_was_full_until_that_must_have_asked_again() {
        for (unread, ms, is_covered) in
            [(100, 4_001, false), (1 << 20, 7_900, true), (1 << 20, 8_100, false)]
        {
            let mut stalls = drained_after_a_stall(unread);
            stalls.look(at(ms));
            stalls.note_read(100, at(ms), || [0, 0]);
            assert_eq!(stalls.since().is_some(), is_covered, "{unread} {ms}");
        }
    }

    #[test]
    fn only_input_that_a_window_or_a_slow_path_has_cut_short_keeps_a_stall_going() {
        for (bytes, is_whole, goes_on) in
            [(20_000, true, false), (1_400, false, true), (65_000, true, true)]
        {
            let mut stalls = drained_after_a_stall(100_000);
            for ms in (4_300..10_000).step_by(300) {
                stalls.look(at(ms));
                stalls.note_read(bytes, at(ms), || [0, 0]);
                assert_eq!(stalls.since().is_some(), goes_on || ms < 8_000, "{bytes} {ms}");
                stalls.note_drained(at(ms), is_whole);
            }
        }
    }

    #[test]
    fn no_silence_ends_the_stall_of_a_backed_up_socket_but_a_client_that_has_caught_up_does() {
        let mut stalls = Stalls::new(at(1_000));
        stalls.note_backed_up();
        stalls.note_read(9_000, at(3_000), || [0, 0]);
        stalls.note_drained(at(3_000), true);
        for (ms, bytes, is_covered) in [
            (60_000, 100_000, true),
            (170_000, 100, true),
            (173_900, 100, true),
            (174_100, 100, false),
        ] {
            stalls.look(at(ms));
            stalls.note_read(bytes, at(ms), || [0, 0]);
            assert_eq!(stalls.since().is_some(), is_covered, "{ms}");
            stalls.note_drained(at(ms), true);
        }
    }

    #[test]
    fn input_that_keeps_waiting_for_room_counts_from_before_it_came() {
        let mut stalls = Stalls::new(at(0));
        // Each piece lies in the socket for a second, and may have lain in its client's kernel for
        // 640 ms before. One is read every 10 ms.
        for ms in (0..10_000).step_by(10) {
            stalls.note_backed_up();
            stalls.note_read(64 << 10, at(ms), || [100 * (64 << 10), 0]);
            if ms > 1_740 {
                let age = at(ms) - stalls.since().unwrap();
                assert!((1_640..1_740).contains(&age.as_millis()), "{age:?}");
            }
        }
    }
}
