//! When a write began, so that a shard can tell which of two clients' writes is the later.

use super::Timing;
use crate::dates::{LeastWait, Wait, whole_ms};
use crate::{Stamp, Time};

#[derive(Clone, Copy, Debug)]
pub(super) struct WriteDate {
    earliest: Time,
    /// Set if nobody awaits its reply, so that it may give way. Unless it lay unread, this is when
    /// its writer took it, which is after any read that its caller made first. With the log time
    /// then, if that is known.
    latest: Option<(Time, Option<u64>)>,
    was_unread: bool,
}

impl WriteDate {
    pub(super) fn new(
        (now, stamp): (Time, Option<Stamp>),
        timing: Option<Timing>,
        may_give_way: bool,
    ) -> Self {
        let earliest = timing.map_or(now, |it| it.from.saturating_sub(it.doubt).min(now));
        let unread = timing.filter(|it| !it.unread.is_zero());
        let latest = unread.map_or(now, |it| it.from.saturating_sub(it.unread));
        let reckon = || (latest, stamp.and_then(|stamp| stamp.reckon_ms(latest)));
        Self { earliest, latest: may_give_way.then(reckon), was_unread: unread.is_some() }
    }

    /// The date of a write that takes the place of others, which its writer took before it. If it
    /// lay unread they may be the later, and must not give way with it.
    pub(super) fn adopting(self) -> Self {
        Self { latest: self.latest.filter(|_| !self.was_unread), ..self }
    }

    pub(super) fn may_give_way(self) -> bool {
        self.latest.is_some()
    }

    /// A write that has no date neither overtakes another nor gives way.
    pub(super) fn wait(date: Option<Self>, now: Time) -> Wait {
        let since = |then| whole_ms(now.saturating_sub(then));
        Wait {
            most_ms: date.map_or(u32::MAX, |date| since(date.earliest)),
            least: date.and_then(|Self { latest, was_unread, .. }| {
                latest.map(|(at, began_ms)| LeastWait { ms: since(at), began_ms, was_unread })
            }),
        }
    }
}
