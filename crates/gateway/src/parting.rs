//! When a connection on which the gateway has hung up can be closed.
//!
//! What a client has sent may still be in its own kernel, or have to be sent again. A close would
//! lose that, and nothing would tell a client that waits for no reply. So the gateway ends only its
//! own half, and reads on until the client's machine has taken note and the client is quiet.

use std::time::Duration;

use oncue::Time;
use oncue_cache::RETRY_TIME;

/// TCP sends a lost segment again after 200 ms.
pub(crate) const QUIET_TIME: Duration = Duration::from_millis(250);

/// How long a gateway that is stopping waits for a client to pause.
pub(crate) const LAST_REQUEST_TIME: Duration = Duration::from_secs(1);

/// How long it waits for a client to take some of what it is sent.
pub(crate) const LAST_REPLY_TIME: Duration = Duration::from_secs(3);

/// Less input than this fills not even the smallest receive buffer.
const WINDOW_BYTES_MIN: u64 = 1 << 10;

/// TCP probes a shut window at least this often.
const PROBE_INTERVAL_MAX: Duration = Duration::from_secs(120);

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Verdict {
    Wait,
    /// The path works, and nothing comes over it.
    Quiet,
    /// More may be on its way, but a gateway that must close waits no longer.
    Overdue,
}

pub(crate) struct Parting {
    hung_up_at: Time,
    acknowledged_at: Option<Time>,
    /// When the socket was first empty after that.
    caught_up_at: Option<Time>,
    heard_at: Time,
    /// Nothing that is in the socket came before this.
    unread_since: Time,
    /// Whether reading can have stood still since then. While it flows, the window keeps opening.
    may_have_stalled: bool,
    /// By when a client that has missed the opening of its window will have asked about it.
    probed_by: Option<Time>,
    /// The gateway's own waits since it first caught up, which do not count against the client.
    held_for: Duration,
    held_since: Option<Time>,
    overdue_since: Option<Time>,
}

impl Parting {
    pub(crate) fn new(unread_since: Time, now: Time) -> Self {
        Self {
            hung_up_at: now,
            acknowledged_at: None,
            caught_up_at: None,
            heard_at: now,
            unread_since,
            may_have_stalled: true,
            probed_by: None,
            held_for: Duration::ZERO,
            held_since: None,
            overdue_since: None,
        }
    }

    pub(crate) fn note_input(&mut self, now: Time) {
        self.may_have_stalled |= now - self.heard_at.max(self.unread_since) >= QUIET_TIME;
        self.heard_at = now;
    }

    /// Is to be asked while input lies unread too, or that wait would pass for the path's.
    pub(crate) fn watch_path(&mut self, is_acknowledged: impl FnOnce() -> bool, now: Time) {
        self.acknowledged_at = self.acknowledged_at.or_else(|| is_acknowledged().then_some(now));
    }

    /// The gateway has stopped reading without having found the socket empty.
    pub(crate) fn note_held_back(&mut self, now: Time) {
        self.held_since = self.held_since.or(self.caught_up_at.map(|_| now));
    }

    /// The socket is empty, after `bytes` were read since it last was. While they lay there the
    /// window can have been shut, and the client's kernel has doubled the time between its probes.
    /// The news that it is open is not sent again if it is lost.
    pub(crate) fn note_drained(&mut self, bytes: u64, now: Time) {
        self.held_for += now - self.held_since.take().unwrap_or(now);
        let shut_for = now - std::mem::replace(&mut self.unread_since, now);
        let may_have_stalled = std::mem::take(&mut self.may_have_stalled);
        if may_have_stalled && bytes >= WINDOW_BYTES_MIN && shut_for >= QUIET_TIME {
            let patience = QUIET_TIME + PROBE_INTERVAL_MAX.min(2 * shut_for);
            self.probed_by = self.probed_by.max(Some(now + patience));
        }
    }

    /// For a moment at which the socket is empty.
    pub(crate) fn judge(&mut self, is_acknowledged: bool, now: Time) -> Verdict {
        self.watch_path(|| is_acknowledged, now);
        // For as long as it was held up, the client's kernel has doubled its waits.
        let patience_at = |at: Time| QUIET_TIME + 2 * (at - self.hung_up_at);
        let has_probed_for = |slack| self.probed_by.is_none_or(|it| now >= it + slack);
        let is_quiet = |at: Time| now >= at.max(self.heard_at) + patience_at(at);
        let overdue_at = match self.acknowledged_at {
            None => self.hung_up_at + LAST_REPLY_TIME,
            Some(at) if is_quiet(at) && has_probed_for(Duration::ZERO) => return Verdict::Quiet,
            Some(_) => {
                let at = *self.caught_up_at.get_or_insert(now);
                at + patience_at(at) + LAST_REQUEST_TIME
            }
        };
        if now < overdue_at {
            return Verdict::Wait;
        }
        // A client that is held up again and again must still learn of a dropped write.
        let is_endless = now - *self.overdue_since.get_or_insert(now) >= RETRY_TIME;
        if is_endless || now >= overdue_at + self.held_for && has_probed_for(LAST_REQUEST_TIME) {
            Verdict::Overdue
        } else {
            Verdict::Wait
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
    fn silence_counts_only_over_a_path_that_is_known_to_work() {
        let mut parting = Parting::new(at(0), at(0));
        assert_eq!(parting.judge(false, at(2999)), Verdict::Wait);
        assert_eq!(parting.judge(false, at(3000)), Verdict::Overdue);

        let mut parting = Parting::new(at(0), at(0));
        assert_eq!(parting.judge(true, at(1000)), Verdict::Wait);
        assert_eq!(parting.judge(true, at(3249)), Verdict::Wait);
        assert_eq!(parting.judge(true, at(3250)), Verdict::Quiet);
    }

    fn judge_after(parting: &mut Parting, bytes: u64, ms: u64) -> Verdict {
        if bytes > 0 {
            parting.note_input(at(ms));
        }
        parting.note_drained(bytes, at(ms));
        parting.judge(true, at(ms))
    }

    #[test]
    fn patience_follows_a_window_that_shut_before_or_after_the_hang_up() {
        let mut before = Parting::new(at(1000), at(3900));
        before.watch_path(|| true, at(3900));
        let mut after = Parting::new(at(900), at(900));
        assert_eq!(judge_after(&mut after, 0, 1000), Verdict::Wait);
        for mut parting in [before, after] {
            assert_eq!(judge_after(&mut parting, 64 << 10, 4000), Verdict::Wait);
            assert_eq!(judge_after(&mut parting, 0, 10_249), Verdict::Wait);
            assert_eq!(judge_after(&mut parting, 0, 10_250), Verdict::Quiet);
        }
    }

    #[test]
    fn a_long_batch_that_is_read_without_a_stall_puts_off_no_close() {
        let mut parting = Parting::new(at(0), at(0));
        assert_eq!(judge_after(&mut parting, 0, 0), Verdict::Wait);
        (10..600).step_by(10).for_each(|ms| parting.note_input(at(ms)));
        assert_eq!(judge_after(&mut parting, 2 << 20, 600), Verdict::Wait);
        assert_eq!(judge_after(&mut parting, 0, 850), Verdict::Quiet);
    }

    #[test]
    fn a_window_that_keeps_shutting_puts_off_a_close_by_only_a_minute() {
        let mut parting = Parting::new(at(0), at(0));
        let is_overdue = |&ms: &u64| judge_after(&mut parting, 64 << 10, ms) == Verdict::Overdue;
        assert_eq!((0..100_000).step_by(1000).find(is_overdue), Some(62_000));
    }

    #[test]
    fn a_client_that_keeps_sending_is_never_taken_to_have_finished() {
        let mut parting = Parting::new(at(0), at(0));
        for ms in (0..=1250).step_by(50) {
            parting.note_input(at(ms));
            let verdict = if ms < 1250 { Verdict::Wait } else { Verdict::Overdue };
            assert_eq!(parting.judge(true, at(ms)), verdict);
        }
    }
}
