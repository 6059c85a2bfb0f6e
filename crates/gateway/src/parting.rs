//! When a connection on which the gateway has hung up can be closed.
//!
//! What a client has sent may still be in its own kernel, or have to be sent again. A close would
//! lose that, and nothing would tell a client that waits for no reply. So the gateway ends only its
//! own half, and reads on until the client's machine has taken note and the client is quiet.

use std::time::Duration;

use oncue::Time;

/// TCP sends a lost segment again after 200 ms.
pub(crate) const QUIET_TIME: Duration = Duration::from_millis(250);

/// How long a gateway that is stopping waits for a client to pause.
pub(crate) const LAST_REQUEST_TIME: Duration = Duration::from_secs(1);

/// How long it waits for a client to take some of what it is sent.
pub(crate) const LAST_REPLY_TIME: Duration = Duration::from_secs(3);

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
}

impl Parting {
    pub(crate) fn new(now: Time) -> Self {
        Self { hung_up_at: now, acknowledged_at: None, caught_up_at: None, heard_at: now }
    }

    pub(crate) fn note_input(&mut self, now: Time) {
        self.heard_at = now;
    }

    /// Is to be asked while input lies unread too, or that wait would pass for the path's.
    pub(crate) fn watch_path(&mut self, is_acknowledged: impl FnOnce() -> bool, now: Time) {
        self.acknowledged_at = self.acknowledged_at.or_else(|| is_acknowledged().then_some(now));
    }

    /// For a moment at which the socket is empty.
    pub(crate) fn judge(&mut self, is_acknowledged: bool, now: Time) -> Verdict {
        self.watch_path(|| is_acknowledged, now);
        // For as long as it was held up, the client's kernel has doubled its waits.
        let patience_at = |at: Time| QUIET_TIME + 2 * (at - self.hung_up_at);
        let overdue_at = match self.acknowledged_at {
            None => self.hung_up_at + LAST_REPLY_TIME,
            Some(at) if now >= at.max(self.heard_at) + patience_at(at) => return Verdict::Quiet,
            Some(_) => {
                let at = *self.caught_up_at.get_or_insert(now);
                at + patience_at(at) + LAST_REQUEST_TIME
            }
        };
        if now >= overdue_at { Verdict::Overdue } else { Verdict::Wait }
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
        let mut parting = Parting::new(at(0));
        assert_eq!(parting.judge(false, at(2999)), Verdict::Wait);
        assert_eq!(parting.judge(false, at(3000)), Verdict::Overdue);

        let mut parting = Parting::new(at(0));
        assert_eq!(parting.judge(true, at(1000)), Verdict::Wait);
        assert_eq!(parting.judge(true, at(3249)), Verdict::Wait);
        assert_eq!(parting.judge(true, at(3250)), Verdict::Quiet);
    }

    #[test]
    fn a_client_that_keeps_sending_is_never_taken_to_have_finished() {
        let mut parting = Parting::new(at(0));
        for ms in (0..=1250).step_by(50) {
            parting.note_input(at(ms));
            let verdict = if ms < 1250 { Verdict::Wait } else { Verdict::Overdue };
            assert_eq!(parting.judge(true, at(ms)), verdict);
        }
    }
}
