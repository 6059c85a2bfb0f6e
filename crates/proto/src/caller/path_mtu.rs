//! Finds the largest datagram that gets to a server and back, in the manner of RFC 8899.
//!
//! Only the caller searches, and it tells the server its result. A server echoes each probe at the
//! size at which it came, so one exchange tests both directions.
//!
//! 1. When datagrams seem lost, or an attempt stays overdue, a small probe asks how many are.
//!    One also follows a slow method's large request, whose loss would otherwise show too late.
//! 2. If any, the size in use goes on *trial*. Each round is a probe of that size and then a small
//!    one, and it counts against the size if only the small one is echoed.
//! 3. If the trial fails, the session goes on at the least size, and further trials raise that.
//!
//! Each echo begins the next round, so a search needs no timer, and a server that is silent is
//! sent no more large probes. `journal/path-mtu.md` has the alternatives.

use std::time::Duration;

use crate::Time;
use crate::tuning::{
    MTU_CHECK_GAP_MAX, MTU_FIRST_RAISE_AFTER, MTU_RAISE_EVERY, MTU_ROUNDS_TO_LOWER,
    MTU_ROUNDS_TO_RULE_OUT, MTU_STEP_BYTES, MTU_URGENT_CHECK_GAP_MAX, PING_EVERY,
};
use crate::wire::DATAGRAM_BYTES_MIN;

/// One session's search. Sizes are of UDP payloads.
pub(super) struct PathMtu {
    bytes: u16,
    /// What both ends' settings allow.
    bytes_max: u16,
    /// From this time on, a probe follows the session's next send.
    probe_at: Time,
    round: u32,
    trial: Option<Trial>,
    /// The datagrams that had been lost, either way, at the last echo.
    lost: u32,
    checked_at: Time,
    is_check_open: bool,
    /// Whether the last check found a loss.
    is_lossy: bool,
    check_gap: Duration,
    /// Until when no probe need follow a slow method's datagrams, if they are within that size.
    followed: (Time, usize),
    raise_at: Time,
    raise_gap: Duration,
    /// The size that failed, until the outcome of the search has been reported.
    failed_bytes: Option<u16>,
}

#[derive(Clone, Copy)]
struct Trial {
    bytes: u16,
    rounds_left: u8,
    owes_large_probe: bool,
    /// The least size that this search has ruled out.
    too_large: Option<u16>,
}

/// What a session has to do about an echo.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum Verdict {
    Nothing,
    /// The size in use has failed, so what was sent at that size is lost.
    Lowered,
    /// A search has ended.
    Settled,
}

impl PathMtu {
    pub(super) fn new(now: Time, bytes: u16, bytes_max: u16) -> Self {
        let mut this = Self {
            bytes: bytes.min(bytes_max),
            bytes_max,
            probe_at: Time::NEVER,
            round: 0,
            trial: None,
            lost: 0,
            checked_at: Time::ZERO,
            is_check_open: false,
            is_lossy: false,
            check_gap: Duration::ZERO,
            followed: (Time::ZERO, 0),
            raise_at: now + MTU_RAISE_EVERY,
            raise_gap: MTU_RAISE_EVERY,
            failed_bytes: None,
        };
        this.rest();
        this
    }

    /// The size of a full datagram, in either direction.
    pub(super) fn bytes(&self) -> u16 {
        self.bytes
    }

    /// While this holds, the server may not have heard of the latest size.
    pub(super) fn is_searching(&self) -> bool {
        self.trial.is_some()
    }

    pub(super) fn owes_probe(&self, now: Time) -> bool {
        self.probe_at <= now
    }

    /// Whether a size has failed, and a second search has been made since.
    pub(super) fn has_outcome(&self) -> bool {
        self.failed_bytes.is_some()
            && self.trial.is_none()
            && self.raise_gap > MTU_FIRST_RAISE_AFTER
    }

    /// True once for each such outcome that is still under the size which failed.
    pub(super) fn take_is_lowered(&mut self) -> bool {
        self.has_outcome() && Some(self.bytes) < self.failed_bytes.take()
    }

    /// Takes the server's own limit.
    pub(super) fn limit_to(&mut self, bytes: u16) {
        self.bytes_max = bytes.clamp(DATAGRAM_BYTES_MIN, self.bytes_max);
        self.bytes = self.bytes.min(self.bytes_max);
        self.trial.iter_mut().for_each(|it| it.bytes = it.bytes.min(self.bytes_max));
    }

    /// A slow method's request has left in datagrams of up to `bytes`. If they are lost, the
    /// silence passes for its handler's time, unless a small one behind them shows the gap.
    ///
    /// This does not count as a check, so it never puts off one that a loss or a stall calls for.
    pub(super) fn note_slow_request(&mut self, now: Time, bytes: usize) {
        let (until, followed_bytes) = self.followed;
        let trusted_bytes = if now < until { followed_bytes } else { DATAGRAM_BYTES_MIN.into() };
        if bytes > trusted_bytes && self.trial.is_none() {
            (self.probe_at, self.followed) = (now, (now + MTU_CHECK_GAP_MAX, bytes));
        }
    }

    /// An attempt has stayed overdue. If all that it sends or draws is large, no loss is reported.
    pub(super) fn note_stall(&mut self, now: Time, heard_at: Time) {
        // Gaps grow to spare a server that stays silent, so each new silence gets a check at once.
        let is_new = heard_at > self.checked_at;
        self.check(now, if is_new { PING_EVERY } else { MTU_URGENT_CHECK_GAP_MAX });
    }

    /// Whether some of the datagrams that have been `lost` in all are new since the last echo.
    pub(super) fn has_unchecked(&self, lost: u32) -> bool {
        lost != self.lost
    }

    /// An attempt is overdue after such a loss. Grants count as its progress, so it may never
    /// [stall](Self::note_stall).
    pub(super) fn note_overdue(&mut self, now: Time) {
        self.check(now, if self.is_lossy { MTU_URGENT_CHECK_GAP_MAX } else { PING_EVERY });
    }

    /// A datagram has come after such a loss.
    pub(super) fn note_lost(&mut self, now: Time) {
        // The server has just been heard, so a check that is still open was lost itself.
        self.check(now, if self.is_check_open { PING_EVERY } else { MTU_CHECK_GAP_MAX });
    }

    fn check(&mut self, now: Time, gap_max: Duration) {
        if self.trial.is_none() && now - self.checked_at >= self.check_gap.min(gap_max) {
            (self.probe_at, self.checked_at, self.is_check_open) = (now, now, true);
            self.check_gap = (2 * self.check_gap).clamp(PING_EVERY, MTU_CHECK_GAP_MAX);
        }
    }

    /// The round of the probe that is [owed](Self::owes_probe), and its size if it is a large one.
    pub(super) fn take_probe(&mut self, now: Time) -> (u32, Option<u16>) {
        match &mut self.trial {
            Some(trial) if trial.owes_large_probe => {
                trial.owes_large_probe = false;
                return (self.round, Some(trial.bytes));
            }
            Some(_) => self.probe_at = now + PING_EVERY,
            None if self.bytes < self.bytes_max => self.probe_at = now + self.raise_gap,
            None => self.probe_at = Time::NEVER,
        }
        (self.round, None)
    }

    /// Takes an echo that came in a datagram of `bytes`, when `lost` had been lost in all.
    pub(super) fn on_echo(&mut self, now: Time, round: u32, bytes: usize, lost: u32) -> Verdict {
        if round != self.round {
            return Verdict::Nothing;
        }
        (self.round, self.is_check_open) = (round.wrapping_add(1), false);
        let has_lost_more = std::mem::replace(&mut self.lost, lost) != lost;
        let (was_searching, before) = (self.is_searching(), self.bytes);
        if !was_searching {
            self.is_lossy = has_lost_more;
        }
        self.trial = match self.trial {
            None if has_lost_more => self.confirm().or_else(|| self.raise(now)),
            None => self.raise(now),
            Some(trial) if bytes >= trial.bytes.into() => self.pass(now, trial),
            Some(Trial { bytes, rounds_left: rounds @ 2.., too_large, .. }) => {
                Some(Trial::new(bytes, rounds - 1, too_large))
            }
            Some(trial) => self.fail(now, trial),
        };
        match self.trial {
            Some(_) => self.probe_at = now,
            None => self.rest(),
        }
        match self.trial {
            _ if self.bytes < before => Verdict::Lowered,
            None if was_searching => Verdict::Settled,
            _ => Verdict::Nothing,
        }
    }

    fn pass(&mut self, now: Time, trial: Trial) -> Option<Trial> {
        if trial.bytes <= self.bytes {
            return self.raise(now);
        }
        self.bytes = trial.bytes;
        // A last round makes sure that the server hears of the new size.
        self.bisect(trial.too_large).or_else(|| self.confirm())
    }

    fn fail(&mut self, now: Time, trial: Trial) -> Option<Trial> {
        if trial.bytes > self.bytes {
            return self.bisect(Some(trial.bytes));
        }
        self.failed_bytes = self.failed_bytes.max(Some(self.bytes));
        (self.bytes, self.check_gap) = (DATAGRAM_BYTES_MIN, Duration::ZERO);
        (self.raise_at, self.raise_gap) = (now + MTU_FIRST_RAISE_AFTER, MTU_FIRST_RAISE_AFTER);
        self.bisect(None)
    }

    /// The largest size comes first, since a path that has healed or was only lossy carries that.
    fn bisect(&self, too_large: Option<u16>) -> Option<Trial> {
        let (bytes, is_worthwhile) = match too_large {
            None => (self.bytes_max, self.bytes < self.bytes_max),
            Some(limit) => (self.bytes.midpoint(limit), limit > self.bytes + MTU_STEP_BYTES),
        };
        let bytes = bytes.min(self.bytes_max);
        is_worthwhile.then(|| Trial::new(bytes, MTU_ROUNDS_TO_RULE_OUT, too_large))
    }

    fn confirm(&self) -> Option<Trial> {
        (self.bytes > DATAGRAM_BYTES_MIN).then(|| Trial::new(self.bytes, MTU_ROUNDS_TO_LOWER, None))
    }

    /// A small path mostly stays so, and then this costs one round.
    fn raise(&mut self, now: Time) -> Option<Trial> {
        (self.bytes < self.bytes_max && self.raise_at <= now).then(|| {
            self.raise_gap = MTU_RAISE_EVERY.min(2 * self.raise_gap);
            self.raise_at = now + self.raise_gap;
            Trial::new(self.bytes_max.min(self.bytes + MTU_STEP_BYTES), 1, None)
        })
    }

    fn rest(&mut self) {
        self.probe_at = if self.bytes < self.bytes_max { self.raise_at } else { Time::NEVER };
    }
}

impl Trial {
    fn new(bytes: u16, rounds_left: u8, too_large: Option<u16>) -> Self {
        Self { bytes, rounds_left, owes_large_probe: true, too_large }
    }
}
