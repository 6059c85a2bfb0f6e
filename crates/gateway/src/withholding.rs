//! When the replies to quiet writes may be sent.
//!
//! A client that asks for no reply may have closed, with its end still behind its writes in its own
//! kernel. Any byte would make that kernel drop them. So such replies wait until the client asks
//! for one, its end has come, or no more input seems to be on its way.

use std::time::Duration;

use oncue::Time;
use oncue_cache::RETRY_TIME;

use crate::parting::QUIET_TIME;

/// One connection's.
#[derive(Default)]
pub(crate) struct Withholding {
    is_awaited: bool,
    until: Time,
    /// Since when replies have waited, if any do.
    since: Option<Time>,
}

impl Withholding {
    /// A quiet write begins a pipeline. If that stays short, it has its replies within `timeout`.
    pub(crate) fn begin(&mut self, timeout: Duration, now: Time) {
        (self.is_awaited, self.until) = (false, now + QUIET_TIME.min(timeout / 2));
    }

    /// No reply waits for the rest of the pipeline. Returns whether any did.
    pub(crate) fn end(&mut self) -> bool {
        self.is_awaited = true;
        self.since.take().is_some()
    }

    pub(crate) fn expect_input(&mut self, now: Time) {
        self.until = now + QUIET_TIME;
    }

    /// Whether the client is taken to be reading.
    pub(crate) fn is_awaited(&self) -> bool {
        self.is_awaited
    }

    pub(crate) fn has_replies(&self) -> bool {
        self.since.is_some()
    }

    /// How much longer the replies at hand are to wait, if at all.
    pub(crate) fn wait(&mut self, can_keep: bool, now: Time) -> Option<Duration> {
        let since = self.since.unwrap_or(now);
        let until = self.until.min(since + RETRY_TIME);
        self.since = (can_keep && !self.is_awaited && now < until).then_some(since);
        self.since.map(|_| until - now)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const TIMEOUT: Duration = Duration::from_millis(40);

    #[test]
    fn replies_wait_for_half_a_timeout_or_while_input_comes_but_never_for_over_a_minute() {
        for (is_long, limit) in [(false, TIMEOUT / 2), (true, RETRY_TIME)] {
            let (mut withholding, mut now) = (Withholding::default(), Time::ZERO);
            withholding.begin(TIMEOUT, now);
            while withholding.wait(true, now).is_some() {
                now = now + TIMEOUT / 4;
                if is_long {
                    withholding.expect_input(now);
                }
            }
            assert_eq!(now - Time::ZERO, limit);
        }
    }
}
