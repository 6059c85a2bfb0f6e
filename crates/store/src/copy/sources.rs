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
    /// When it last had entries to give.
    news_at: Time,
    /// Its last pull got no answer, so copies turn to others until one does.
    is_silent: bool,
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

    pub(super) fn note_pull(&mut self) {
        (self.pull_at, self.pulls) = (Time::MAX, self.pulls.wrapping_add(1));
    }

    pub(super) fn pulls(&self) -> usize {
        self.pulls
    }

    /// Pulls fall on multiples of their interval, so that those to all servers share a wake-up.
    pub(super) fn note_end(&mut self, outcome: Yield, interval: Duration, now: Time) {
        let was_silent = std::mem::replace(&mut self.is_silent, outcome == Yield::Silence);
        if outcome >= Yield::Entries {
            self.news_at = now;
        }
        let quiet =
            if was_silent { INTERVAL_MAX } else { now.saturating_sub(self.news_at) / QUIET_RATIO };
        let steps =
            (quiet.min(INTERVAL_MAX).div_duration_f32(interval) as u32).clamp(1, GROWTH_MAX);
        self.pull_at = match outcome {
            Yield::More => now,
            _ => next_multiple(now, interval * steps),
        };
    }
}

/// Between two pulls from a busy server, for a holder that pulls from so many.
pub(super) fn interval_among(sources: usize) -> Duration {
    (TIME_A_PULL * sources as u32).clamp(INTERVAL_MIN, INTERVAL_MAX)
}

/// Puts first in each list of voters a server that is in many, so that a few pulls serve them all.
/// Holders break ties by their own `salt`, so they do not all choose the same.
pub(super) fn prefer_few(mut lists: Vec<&mut Vec<u32>>, salt: u64) {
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
            prefer_few(lists.iter_mut().collect(), salt);
            let sources = BTreeSet::from_iter(lists.iter().map(|voters| voters[0]));
            assert!((5..=7).contains(&sources.len()), "{sources:?}");
        }
    }
}
