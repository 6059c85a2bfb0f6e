//! When each write of a request began, in log time.
//!
//! From format 14 on a proxy's writes are judged by their [origins](crate::origins). Their dates
//! then serve only a leader that has yet to hear of that format, and the waiting writes of others.
//!
//! A client measures how long its writes have waited. It cannot know how long the network will hold
//! an attempt, so it also says what it takes the log time to be, and a leader refuses the attempt
//! if that is far off and one of its writes may give way. The leader then logs a span in which each
//! write began, by which the shard's [memory of changes](crate::state) tells which are overtaken.

use std::time::Duration;

use serde::{Deserialize, Serialize};

use crate::{PROMPT_TIME, Refusal, Time};

pub(crate) const PROMPT_MS: u32 = PROMPT_TIME.as_millis() as u32;

/// How long a stamp is used whose round trip was not prompt. Some of that time was spent on the way
/// back, and every later reckoning would be behind by as much.
const SLOW_STAMP_LIFE: Duration = Duration::from_secs(1);

/// A leader's log time, as a client has heard it.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Stamp {
    pub(crate) time_ms: u64,
    pub(crate) asked_at: Time,
    pub(crate) heard_at: Time,
}

impl Stamp {
    /// The log time `now`, less the time that the stamp took to come back, unless it is spent.
    /// It says nothing of a moment before it came.
    pub fn reckon_ms(self, now: Time) -> Option<u64> {
        let age = now.checked_sub(self.heard_at)?;
        let is_good = self.round_trip_ms() < PROMPT_MS || age < SLOW_STAMP_LIFE;
        is_good.then(|| self.time_ms.saturating_add(age.as_millis() as u64))
    }

    pub(crate) fn round_trip_ms(self) -> u32 {
        whole_ms(self.heard_at.saturating_sub(self.asked_at))
    }
}

/// What an attempt says of how long its writes have waited.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Waits {
    /// The log time when the attempt left, by its client's [`Stamp`].
    pub(crate) left_ms: Option<u64>,
    /// That stamp's.
    pub(crate) round_trip_ms: u32,
    pub(crate) writes: Vec<Wait>,
}

/// One write's wait, until its attempt left.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Wait {
    pub(crate) most_ms: u32,
    /// Set if it gives way to a later change.
    pub(crate) least: Option<LeastWait>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct LeastWait {
    pub(crate) ms: u32,
    /// The log time at which it began, by the stamp that its client had when it took the write.
    pub(crate) began_ms: Option<u64>,
    pub(crate) was_unread: bool,
}

/// What an entry says of its writes.
#[derive(Debug, Serialize, Deserialize)]
pub(crate) struct Dates {
    /// How many changes the shard is to remember. Replicas must agree, whatever their own limits.
    pub(crate) changes_max: u32,
    pub(crate) ages: Vec<Age>,
}

/// How long before its entry's time a write began.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub(crate) struct Age {
    pub(crate) most_ms: u32,
    /// Set if it gives way to a later change.
    pub(crate) least: Option<LeastAge>,
}

#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub(crate) struct LeastAge {
    pub(crate) ms: u32,
    /// It may be compared with the times of earlier terms too. Log time can jump, and lose part of
    /// an outage, so that takes a reckoning from before the wait, with which it has kept pace.
    pub(crate) spans_terms: bool,
    /// Its client took it late, and so may have taken later writes first.
    pub(crate) was_unread: bool,
}

impl Waits {
    /// The ages of the writes at a leader's `time_ms`, unless the attempt needs a new stamp. A path
    /// that is always slow is allowed its round trip. Writes that are all awaited never pay for a
    /// stamp: without one, their attempt is taken to have come promptly.
    pub(crate) fn ages_at(&self, time_ms: u64) -> Result<Vec<Age>, Refusal> {
        let allowed_ms = u64::from(PROMPT_MS);
        let way_max_ms = allowed_ms + u64::from(self.round_trip_ms);
        let sound_ms = time_ms.saturating_sub(way_max_ms)..time_ms + allowed_ms;
        let is_sound = self.left_ms.is_some_and(|left_ms| sound_ms.contains(&left_ms));
        if !is_sound && self.writes.iter().any(|wait| wait.least.is_some()) {
            return Err(Refusal::Unstamped { stamp_ms: time_ms });
        }
        let left_ms = self.left_ms.filter(|&left_ms| left_ms < sound_ms.end);
        let left_ms = left_ms.unwrap_or(time_ms.saturating_sub(allowed_ms));
        let since = |then_ms| u32::try_from(time_ms.saturating_sub(then_ms)).unwrap_or(u32::MAX);
        let age = |wait: &Wait| Age {
            most_ms: wait.most_ms.saturating_add(since(left_ms)),
            // A clock that has stopped or jumped makes only one of the two too long.
            least: wait.least.map(|LeastWait { ms: waited_ms, began_ms, was_unread }| LeastAge {
                was_unread,
                ms: began_ms.map_or(waited_ms, |began_ms| waited_ms.min(since(began_ms))),
                spans_terms: began_ms
                    .is_some_and(|it| since(it).abs_diff(waited_ms) < 2 * PROMPT_MS),
            }),
        };
        Ok(self.writes.iter().map(age).collect())
    }
}

pub(crate) fn whole_ms(time: Duration) -> u32 {
    time.as_millis().try_into().unwrap_or(u32::MAX)
}
