//! Which of a connection's input counts from before it was read.
//!
//! Nothing shows when a client sent what lies in a kernel. So what a connection has left unread for
//! long counts from the start of that *stall*, which is too early if anything. All else counts from
//! when it is read: healthy loads lie in their sockets too, and would be each other's rivals.
//!
//! A full socket has shut its window, so its stall also covers what the client's kernel has kept.
//! The news of an open window can be lost, and that kernel then asks at ever longer intervals. So
//! an empty socket ends such a stall only once the client has been in reach for one of those.

use std::collections::VecDeque;
use std::time::Duration;

use oncue::Time;

/// A client's kernel may take this long to ask for the first time.
pub(super) const RESUME_TIME: Duration = Duration::from_millis(500);
/// Linux never waits longer between two questions.
const ASKING_INTERVAL_MAX: Duration = Duration::from_secs(120);
/// A window that has opened again brings at least this much without a break.
const REOPENED_BYTES_MIN: u64 = 60 << 10;
/// The most that Linux keeps at the client, by default.
const CLIENT_BYTES_MAX: u64 = 4 << 20;
/// Beyond so many, the last one grows.
const STALLS_MAX: usize = 64;

#[derive(Default)]
pub(super) struct Stalls {
    /// Those whose input is not all read, oldest first.
    open: VecDeque<Stall>,
    sender: Sender,
}

pub(super) struct Stall {
    pub(super) began_at: Time,
    /// No input beyond this had reached the socket when it ended.
    pub(super) end_bytes: u64,
    pub(super) was_full: bool,
    /// The gateway chose not to read.
    pub(super) lacked_room: bool,
}

/// What is known of the client's kernel.
#[derive(Clone, Copy, Default)]
enum Sender {
    /// The socket has not been empty since the last stall.
    #[default]
    Behind,
    /// It may have been waiting for a window since its last input came.
    Unheard { sent_at: Time, drained_at: Time },
    /// If it is waiting, it will have learnt of the open window by this time.
    ResumesBy(Time),
}

impl Stalls {
    /// The one that covers the last read.
    pub(super) fn present(&self) -> Option<&Stall> {
        self.open.front()
    }

    pub(super) fn add(&mut self, mut stall: Stall) {
        stall.end_bytes += if stall.was_full { CLIENT_BYTES_MAX } else { 0 };
        self.sender = Sender::Behind;
        let is_full = self.open.len() == STALLS_MAX;
        match self.open.back_mut() {
            Some(last) if is_full || stall.end_bytes <= last.end_bytes => {
                last.end_bytes = last.end_bytes.max(stall.end_bytes);
                last.was_full |= stall.was_full;
                last.lacked_room |= stall.lacked_room;
            }
            _ => self.open.push_back(stall),
        }
    }

    /// The next read begins after so much input.
    pub(super) fn pass(&mut self, bytes: u64) {
        while self.open.pop_front_if(|stall| stall.end_bytes <= bytes).is_some() {}
    }

    /// The socket is empty again after so many `bytes`, which end with a request if `is_whole`.
    pub(super) fn note_drained(
        &mut self,
        (bytes, is_whole): (u64, bool),
        now: Time,
        last_arrival: impl FnOnce() -> Time,
    ) {
        self.open.retain(|stall| stall.was_full);
        let has_sent_all = bytes < REOPENED_BYTES_MIN && is_whole || bytes == 0;
        match self.sender {
            _ if self.open.is_empty() => {}
            // Sooner, it may be the last that fitted a window.
            Sender::Unheard { drained_at, .. } if has_sent_all => {
                if bytes > 0 && now - drained_at >= RESUME_TIME {
                    self.note_in_reach(now);
                }
            }
            Sender::ResumesBy(_) if has_sent_all => {}
            _ => self.sender = Sender::Unheard { sent_at: last_arrival(), drained_at: now },
        }
        self.end_by(now);
    }

    /// Whether only a sign from the client can end them.
    pub(super) fn await_sign(&self) -> bool {
        !self.open.is_empty() && matches!(self.sender, Sender::Unheard { .. })
    }

    /// The path to the client has worked both ways. Its kernel doubles its waits, so it asks again
    /// within as long as it has waited already.
    pub(super) fn note_in_reach(&mut self, now: Time) {
        if let Sender::Unheard { sent_at, .. } = self.sender {
            let interval = (now - sent_at).min(ASKING_INTERVAL_MAX);
            self.sender = Sender::ResumesBy(now + interval + RESUME_TIME);
        }
    }

    /// The socket was empty at this time.
    pub(super) fn end_by(&mut self, time: Time) {
        if self.open.is_empty() || matches!(self.sender, Sender::ResumesBy(at) if at <= time) {
            *self = Self::default();
        }
    }
}
