//! When a write began, so that a shard can tell which of two clients' writes is the later.

use super::Timing;
use crate::dates::{Wait, whole_ms};
use crate::{Stamp, Time};

#[derive(Clone, Copy, Debug)]
pub(super) struct WriteDate {
    earliest: Time,
    /// Set if nobody awaits its reply, so that it may give way. It is when its writer took it,
    /// which is after any read that its caller made first. With the log time then, if known.
    latest: Option<(Time, Option<u64>)>,
}

impl WriteDate {
    pub(super) fn new(
        (now, stamp): (Time, Option<Stamp>),
        timing: Option<Timing>,
        may_give_way: bool,
    ) -> Self {
        let earliest = timing.map_or(now, |it| it.from.saturating_sub(it.doubt).min(now));
        let reckon = || (now, stamp.and_then(|stamp| stamp.reckon_ms(now)));
        Self { earliest, latest: may_give_way.then(reckon) }
    }

    pub(super) fn may_give_way(self) -> bool {
        self.latest.is_some()
    }

    /// A write that has no date neither overtakes another nor gives way.
    pub(super) fn wait(date: Option<Self>, now: Time) -> Wait {
        let since = |then| whole_ms(now.saturating_sub(then));
        Wait {
            most_ms: date.map_or(u32::MAX, |date| since(date.earliest)),
            least_ms: date.and_then(|date| date.latest).map(|(at, log_ms)| (since(at), log_ms)),
        }
    }
}
