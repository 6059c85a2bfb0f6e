//! Which voters a holder asks, and how often.

use std::collections::BTreeMap;
use std::time::Duration;

use xxhash_rust::xxh3::xxh3_64_with_seed;

use crate::Time;
use crate::replica::next_multiple;

/// Between two pulls from a server whose shards are being written to. A copy is half of this behind
/// on average, and a read that finds it behind costs a second call.
const INTERVAL_MIN: Duration = Duration::from_millis(2);
/// The interval is at least this for each server that a holder pulls from, which bounds what its
/// pulls cost, however scattered its shards are.
const TIME_A_PULL: Duration = Duration::from_micros(400);
/// A holder has one pull under way for this many of its cores, on average. Costly sends, full cores
/// at either end and a busy holder all make a pull take longer, and so make pulls rarer.
const CORES_A_PULL: u32 = 2;
/// That makes the interval at most this, so that a copy stays only a few milliseconds behind.
const PACED_MAX: Duration = Duration::from_millis(12);
/// As a server stays quiet, the interval grows to this part of that time.
const QUIET_RATIO: u32 = 8;
/// It grows so many times at most, and stays short enough that a lease outlasts a lost pull.
const GROWTH_MAX: u32 = 20;
const INTERVAL_MAX: Duration = Duration::from_millis(100);

/// Another server, which has voters of this holder's shards.
#[derive(Default)]
pub(super) struct Source {
    /// Never, while a pull is under way.
    pull_at: Time,
    pulls: usize,
    asked_at: Time,
    /// What its last two answered pulls took. One stall lengthens only one.
    took: [Duration; 2],
    /// When it last had entries to give.
    news_at: Time,
    /// Its last pull got no answer, so copies turn to others until one does.
    is_silent: bool,
}

/// What bounds how often a holder pulls.
#[derive(Clone, Copy)]
pub(super) struct Pace {
    /// The servers that it pulls from, while all are well.
    pub(super) sources: usize,
    pub(super) cores: usize,
}

impl Pace {
    /// Between two pulls from a busy server, which each take this long.
    fn interval(self, took: Duration) -> Duration {
        let least = (TIME_A_PULL * self.sources as u32).clamp(INTERVAL_MIN, INTERVAL_MAX);
        let paced = took * CORES_A_PULL * self.sources as u32 / self.cores.max(1) as u32;
        // In whole steps, so that sources which are about as slow still share their wake-ups.
        let steps = paced.min(PACED_MAX).as_micros() / INTERVAL_MIN.as_micros();
        least.max(INTERVAL_MIN * steps as u32)
    }
}

/// How a pull has ended.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(super) enum Yield {
    Silence,
    Nothing,
    Entries,
    /// There are more than it could give.
    More,
}

impl Source {
    pub(super) fn pull_at(&self) -> Time {
        self.pull_at
    }

    pub(super) fn is_silent(&self) -> bool {
        self.is_silent
    }

    pub(super) fn note_pull(&mut self, now: Time) {
        (self.pull_at, self.pulls, self.asked_at) = (Time::MAX, self.pulls.wrapping_add(1), now);
    }

    pub(super) fn pulls(&self) -> usize {
        self.pulls
    }

    /// Pulls fall on multiples of their interval, so that those to all servers share a wake-up.
    pub(super) fn note_end(&mut self, outcome: Yield, pace: Pace, now: Time) {
        let was_silent = std::mem::replace(&mut self.is_silent, outcome == Yield::Silence);
        if outcome >= Yield::Entries {
            self.news_at = now;
        }
        if outcome != Yield::Silence {
            self.took = [now.saturating_sub(self.asked_at), self.took[0]];
        }
        let quiet =
            if was_silent { INTERVAL_MAX } else { now.saturating_sub(self.news_at) / QUIET_RATIO };
        let interval = pace.interval(self.took[0].min(self.took[1]));
        // An interval that is only long for its pace does not make an idle source's longer still.
        let idle_max = (pace.interval(Duration::ZERO) * GROWTH_MAX).min(INTERVAL_MAX);
        let steps = ((quiet.min(idle_max).as_nanos() / interval.as_nanos()) as u32).max(1);
        self.pull_at = match outcome {
            Yield::More => now,
            _ => next_multiple(now, interval * steps),
        };
    }
}

/// Puts the usual leader last, since its link already carries each write twice. Returns the others.
pub(super) fn followers_first(voters: &mut [u32]) -> &mut [u32] {
    voters.rotate_left(voters.len().min(1));
    let followers = voters.len().saturating_sub(1);
    &mut voters[..followers]
}

/// Puts first in each list of voters a server that is in many, so that a few pulls serve them all.
/// Holders break ties by their own `salt`, so they do not all choose the same.
pub(super) fn prefer_few(mut lists: Vec<&mut [u32]>, salt: u64) {
    loop {
        let mut counts = BTreeMap::<u32, usize>::new();
        lists.iter().flat_map(|it| it.iter()).for_each(|&it| *counts.entry(it).or_default() += 1);
        let merit = |&(server, count): &(u32, usize)| {
            (count, xxh3_64_with_seed(&server.to_le_bytes(), salt))
        };
        let Some((best, _)) = counts.into_iter().max_by_key(merit) else { return };
        lists.retain_mut(|voters| {
            let place = voters.iter().position(|&server| server == best);
            place.inspect(|&place| voters.rotate_left(place)).is_none()
        });
    }
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeSet;

    use super::*;

    #[test]
    fn thirteen_copies_on_a_ring_are_fed_by_about_five_servers() {
        for salt in 0..100 {
            let mut lists = Vec::from_iter((0..13).map(|first| Vec::from_iter(first..first + 3)));
            prefer_few(lists.iter_mut().map(Vec::as_mut_slice).collect(), salt);
            let sources = BTreeSet::from_iter(lists.iter().map(|voters| voters[0]));
            assert!((5..=7).contains(&sources.len()), "{sources:?}");
        }
    }
}
