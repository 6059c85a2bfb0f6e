//! Where a proxy's writes come from, and which of them are late. It needs format 14.
//!
//! A write that nobody awaits is *prompt* if its leader can show that it has come within
//! [`PROMPT_TIME`] and a round trip. It then runs like an awaited one. Any other has a *base*: a
//! log position that its proxy had heard of within that time. It runs only if its shard's
//! [memory](crate::state) shows no rival change since. So no two machines' clocks are compared, and
//! a wrong rate only scales the margin.
//!
//! Healthy loads can queue for longer than that, and would be each other's rivals. So a write may
//! also have a *horizon*: a time that its leader's clock had surely reached by the end of that
//! margin. A change that had begun by then is no rival, wherever it is in the log.

use std::time::Duration;

use serde::{Deserialize, Serialize};

use crate::dates::{PROMPT_MS, whole_ms};
use crate::{Epoch, PROMPT_TIME, Time};

/// Clocks may differ by one part in this many, so that much of a stamp's age counts as delay.
const DRIFT_PARTS: u32 = 16;
/// By then that takes a third of the time for which a write is prompt.
const STAMP_LIFE: Duration = Duration::from_millis(200);
/// On a long path few writes can be prompt, and a stamp's round trip holds up all of them.
const STAMP_LIFE_ROUND_TRIPS: u32 = 8;
const STAMP_LIFE_MAX: Duration = Duration::from_secs(1);

/// A proxy's clock is trusted to move a horizon on, or a change's beginning back, by no more. If it
/// jumps, that bounds the harm.
const RECKONING_MAX: Duration = Duration::from_millis(400);
/// An attempt is sent back for a stamp unless all its writes are older. Those behind it need one
/// too.
const STAMPED_WAIT_MAX_MS: u32 = 400;

/// What a replica tells a proxy whose attempt it sends back.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Sighting {
    /// How far it has applied the log, or zero.
    pub(crate) position: u64,
    /// Set if it leads.
    pub(crate) stamp: Option<TermStamp>,
}

/// A reading of one leader's monotonic clock, which only that leader can use.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct TermStamp {
    pub(crate) term: u64,
    pub(crate) time: Time,
    /// Its log time then.
    pub(crate) log_ms: u64,
}

/// Such a stamp, at its proxy.
#[derive(Clone, Copy, Debug)]
pub(crate) struct HeardStamp {
    pub(crate) stamp: TermStamp,
    pub(crate) asked_at: Time,
    pub(crate) heard_at: Time,
}

/// The same, on its way back.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct ShownStamp {
    stamp: TermStamp,
    age_ms: u32,
    round_trip_ms: u32,
}

/// What a proxy's clock may have measured as this `time`, at the least.
fn surely_ms(time: Duration) -> u32 {
    let time = time.min(RECKONING_MAX);
    whole_ms(time - time / DRIFT_PARTS)
}

impl HeardStamp {
    /// The term and the horizon of a write that counts from `since`, unless it came too late for
    /// it.
    pub(crate) fn horizon(self, since: Time) -> Option<(u64, u64)> {
        let round_trip = self.heard_at.saturating_sub(self.asked_at).min(PROMPT_TIME);
        let age = (since + PROMPT_TIME + round_trip).checked_sub(self.heard_at)?;
        Some((self.stamp.term, self.stamp.log_ms.saturating_add(surely_ms(age).into())))
    }

    /// What an attempt that leaves `now` says of it, unless it is spent.
    pub(crate) fn shown_at(self, now: Time) -> Option<ShownStamp> {
        let (age, round_trip) =
            (now.saturating_sub(self.heard_at), self.heard_at.saturating_sub(self.asked_at));
        let life = (round_trip * STAMP_LIFE_ROUND_TRIPS).clamp(STAMP_LIFE, STAMP_LIFE_MAX);
        let (age_ms, round_trip_ms) = (whole_ms(age), whole_ms(round_trip));
        (age < life).then_some(ShownStamp { stamp: self.stamp, age_ms, round_trip_ms })
    }
}

impl ShownStamp {
    /// How long a write of this attempt may have waited at its proxy, if it is to be prompt. Only
    /// the leader that gave the stamp can tell.
    fn prompt_wait_ms(self, now: TermStamp) -> Option<u32> {
        let age_ms = self.age_ms - self.age_ms / DRIFT_PARTS;
        let way_ms = whole_ms(now.time.saturating_sub(self.stamp.time)).saturating_sub(age_ms);
        // One that was held up says nothing of the path, so the shorter of the two stands for it.
        let allowed_ms = PROMPT_MS + self.round_trip_ms.min(way_ms).min(PROMPT_MS);
        (self.stamp.term == now.term).then(|| allowed_ms.saturating_sub(way_ms))
    }
}

/// What a proxy's attempt says of its writes.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Origins {
    pub(crate) stamp: Option<ShownStamp>,
    pub(crate) writes: Vec<Told>,
}

/// The same of one write.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Told {
    /// Its base is a position.
    pub(crate) origin: Origin,
    pub(crate) waited_ms: u32,
    /// That of its horizon.
    pub(crate) term: u64,
}

impl Told {
    /// For a write that nobody awaits, which counts from `since` and has this base.
    pub(crate) fn guarded(
        connection: u32,
        (base, is_held): (u64, bool),
        stamps: [Option<HeardStamp>; 2],
        (since, now): (Time, Time),
    ) -> Self {
        let horizons = stamps.into_iter().flatten().filter_map(|stamp| stamp.horizon(since));
        let ((term, horizon_ms), waited) =
            (horizons.max().unwrap_or_default(), now.saturating_sub(since));
        // One that was held may have been sent after the moment from which it counts.
        let age_ms = if is_held { 0 } else { surely_ms(waited) };
        let origin =
            Origin { connection, age_ms, guard: Some(Guard { base, horizon_ms, is_held }) };
        Self { origin, waited_ms: whole_ms(waited), term }
    }
}

/// Of one write.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Origin {
    /// Which of its proxy's clients sent it, or zero.
    pub(crate) connection: u32,
    /// It had been sent this long before its attempt left.
    pub(crate) age_ms: u32,
    /// Set if nobody awaits it. In an entry, set only if it is late too.
    pub(crate) guard: Option<Guard>,
}

/// What a late write must not undo.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Guard {
    /// Changes up to here are not later than the write. In an entry it is an index.
    pub(crate) base: u64,
    /// Nor are those that had begun before this log time.
    pub(crate) horizon_ms: u64,
    /// It started late, so its proxy may have started later writes of other connections first.
    pub(crate) is_held: bool,
}

impl Origins {
    /// What a leader logs of them, whose log of this `epoch` ends at `last_index`. `None` if the
    /// attempt needs a stamp.
    pub(crate) fn to_log(
        &self,
        now: TermStamp,
        (epoch, last_index): (Epoch, u64),
    ) -> Option<Vec<Origin>> {
        let prompt_ms = self.stamp.and_then(|stamp| stamp.prompt_wait_ms(now));
        let is_young = |it: &Told| it.origin.guard.is_some() && it.waited_ms < STAMPED_WAIT_MAX_MS;
        if prompt_ms.is_none() && self.writes.iter().any(is_young) {
            return None;
        }
        // Nothing is known of what has changed since a position of another log.
        let index_of = |position: u64| {
            position.checked_sub(epoch.position(0)).filter(|&it| it <= last_index).unwrap_or(0)
        };
        let logged = |&Told { origin, waited_ms, term }: &Told| {
            let late = origin.guard.filter(|_| waited_ms >= prompt_ms.unwrap_or(0));
            let guard = late.map(|Guard { base, horizon_ms, is_held }| {
                let horizon_ms = if term == now.term { horizon_ms } else { 0 };
                Guard { base: index_of(base), horizon_ms, is_held }
            });
            Origin { guard, ..origin }
        };
        Some(self.writes.iter().map(logged).collect())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const MS: Duration = Duration::from_millis(1);

    /// The base that is logged for a write of position 7, if its leader's clock shows `leader_ms`
    /// since the stamp, and its proxy's `age_ms`.
    fn base(term: u64, [waited_ms, age_ms, leader_ms]: [u32; 3]) -> Option<Option<u64>> {
        let stamp = TermStamp { term: 3, time: Time::ZERO, log_ms: 0 };
        let heard = HeardStamp { stamp, asked_at: Time::ZERO, heard_at: MS };
        let (base, times) = ((Epoch::FIRST.position(7), false), (Time::ZERO, MS * waited_ms));
        let writes = vec![Told::guarded(1, base, [None; 2], times)];
        let origins = Origins { stamp: heard.shown_at(MS + MS * age_ms), writes };
        let now = TermStamp { term, time: MS * leader_ms, log_ms: 0 };
        let logged = origins.to_log(now, (Epoch::FIRST, 9))?;
        Some(logged[0].guard.map(|guard| guard.base))
    }

    #[test]
    fn a_write_is_prompt_only_if_its_wait_and_its_way_are_short_together() {
        assert_eq!(base(3, [10, 100, 110]), Some(None));
        assert_eq!(base(3, [25, 100, 120]), Some(Some(7)));
        assert_eq!(base(3, [0, 100, 5_000]), Some(Some(7)));
        // A proxy whose clock is 6% fast hides none of the way.
        assert_eq!(base(3, [0, 191, 180 + 42]), Some(Some(7)));
    }

    #[test]
    fn a_stamp_is_asked_for_only_while_writes_are_young() {
        assert_eq!([base(4, [10, 0, 1]), base(3, [10, 300, 301])], [None; 2]);
        assert_eq!([base(4, [500, 0, 1]), base(3, [500, 300, 301])], [Some(Some(7)); 2]);
    }
}
