//! When a write began and who sent it, so that a shard can tell what it must not undo.

use super::trail::Trail;
use super::{Source, Timing};
use crate::dates::{LeastWait, Wait, whole_ms};
use crate::origins::{HeardStamp, Origin, Told};
use crate::{PROMPT_TIME, Stamp, Time};

#[derive(Clone, Copy, Debug)]
pub(super) struct WriteDate {
    earliest: Time,
    /// Set if nobody awaits its reply, so that it may give way: the moment by which its date has it
    /// begin, with the log time then, if that is known.
    latest: Option<(Time, Option<u64>)>,
    /// The moment from which it counts, if it has a base. That is earlier after a stall, which must
    /// not move `earliest`, or it would overtake too little.
    since: Time,
    /// Its writer took it late, and so may have taken later writes first.
    is_held: bool,
    /// These two are as in its [`Source`].
    connection: u32,
    has_base: bool,
}

impl WriteDate {
    /// A proxy's write fails if it gives way, so it may count from too early a moment. Any other
    /// passes for saved, and must count from one that is after any read which its caller made
    /// first.
    pub(super) fn new(
        (source, stamp): (Source, Option<Stamp>),
        timing: Option<Timing>,
        may_give_way: bool,
    ) -> Self {
        let (Source { at: now, connection, has_base }, is_proxied) =
            (source, source.connection > 0);
        let earliest = timing.map_or(now, |it| it.from.saturating_sub(it.doubt).min(now));
        let unread = timing.filter(|it| is_proxied || !it.unread.is_zero());
        let since = unread.map_or(now, |it| it.from.saturating_sub(it.unread).min(now));
        // A date that gave way from before it overtakes would lose to its own connection's last.
        let latest = if is_proxied { since.max(earliest) } else { since };
        let reckon = |stamp: Stamp| match is_proxied {
            true => Some(stamp.reckon_ms(now)?.saturating_sub(whole_ms(now - latest).into())),
            false => stamp.reckon_ms(latest),
        };
        Self {
            earliest,
            latest: may_give_way.then(|| (latest, stamp.and_then(reckon))),
            since,
            is_held: if is_proxied { now - since > PROMPT_TIME } else { unread.is_some() },
            connection,
            has_base: has_base && is_proxied,
        }
    }

    /// Whether it is known to be later than `other`, which its writer took before it.
    pub(super) fn follows(self, other: Option<Self>) -> bool {
        !self.is_proxied()
            || !self.is_held
            || other.is_some_and(|it| it.connection == self.connection)
    }

    /// The date of a write that takes the place of others, which its writer took before it. If it
    /// lay unread they may be the later, and must not pass for saved by giving way with it.
    pub(super) fn adopting(self) -> Self {
        Self { latest: self.latest.filter(|_| self.is_proxied() || !self.is_held), ..self }
    }

    pub(super) fn may_give_way(self) -> bool {
        self.latest.is_some()
    }

    pub(super) fn is_proxied(self) -> bool {
        self.connection > 0
    }

    /// The moment whose position is its base, if it was held up before it started.
    pub(super) fn held_base_at(self) -> Option<Time> {
        (self.is_held && self.may_give_way()).then(|| self.since + PROMPT_TIME)
    }

    pub(super) fn has_base(self) -> bool {
        self.has_base
    }

    /// A write that has no date neither overtakes another nor gives way.
    pub(super) fn wait(date: Option<Self>, now: Time) -> Wait {
        let since = |then| whole_ms(now.saturating_sub(then));
        Wait {
            most_ms: date.map_or(u32::MAX, |date| since(date.earliest)),
            least: date.and_then(|date| {
                let (at, began_ms) = date.latest?;
                Some(LeastWait { ms: since(at), began_ms, was_unread: date.is_held })
            }),
        }
    }

    pub(super) fn origin(
        self,
        trail: Option<&Trail>,
        stamps: [Option<HeardStamp>; 2],
        now: Time,
    ) -> Told {
        let Self { connection, since, is_held, .. } = self;
        if !(self.has_base && self.may_give_way()) {
            return Told { origin: Origin { connection, ..Origin::default() }, ..Told::default() };
        }
        let base = trail.map_or(0, |trail| trail.position_by(since + PROMPT_TIME));
        Told::guarded(connection, (base, is_held), stamps, (since, now))
    }
}
