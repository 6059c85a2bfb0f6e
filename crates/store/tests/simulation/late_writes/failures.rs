//! A late write may fail only for a rival: a change to its key, or a flush, after its base. What
//! its shard does not remember since that base counts as one.

use super::*;

/// A shard remembers a change for three minutes of log time. This allows for the samples' gaps.
const MEMORY_MS: u64 = 175_000;
/// A flush may take effect this much later than it is due.
const FLUSH_LATENESS_MS: u64 = 1_000;

/// How log time has moved on with the log, which clocks and outages make uneven.
#[derive(Default)]
pub(crate) struct LogTimes(BTreeMap<u64, u64>);

impl LogTimes {
    pub(crate) fn sample(&mut self, world: &World) {
        for view in world.servers.iter().filter_map(|server| server.readable_view(world.now)) {
            let least_ms = self.0.entry(view.position()).or_insert(u64::MAX);
            *least_ms = view.log_time_ms(Time::ZERO).min(*least_ms);
        }
    }

    /// The least and the most that it may have been at a position.
    fn around(&self, position: u64) -> (u64, u64) {
        let (before, after) = (self.0.range(..=position).last(), self.0.range(position..).next());
        // A replica adds what its own clock says has passed, and a log's time never goes back.
        let time_ms = |(&from, _): (&u64, _)| {
            let is_in_log = |it: &(&u64, _)| Epoch::of_position(*it.0) == Epoch::of_position(from);
            self.0.range(from..).take_while(is_in_log).map(|it| *it.1).min().unwrap()
        };
        (before.map_or(0, time_ms), after.or(before).map_or(0, time_ms))
    }
}

/// What is known of a shard's memory.
pub(crate) struct Memory<'a> {
    /// By then every server has format 14.
    pub(crate) from: Time,
    /// It has room for too few changes to last.
    pub(crate) is_small: bool,
    pub(crate) times: &'a LogTimes,
}

fn saved(sent: &Sent) -> Option<(Reply, Time, u64)> {
    let (Ending::Saved(reply), at, seen) = sent.end? else { return None };
    Some((reply, at, seen.position))
}

impl Memory<'_> {
    /// A position of this epoch by which it has begun. A leader begins it at a beat, which may come
    /// after its first writes, and a forced epoch may go on from a log that had none.
    fn begun_by<'a>(&self, epoch: Epoch, all: impl Iterator<Item = &'a Sent> + Clone) -> u64 {
        let first_after = |from: Time| {
            let saves = all.clone().filter(|it| it.taken_at > from).filter_map(saved);
            saves.filter(|it| Epoch::of_position(it.2) == epoch).min_by_key(|it| it.1)
        };
        let second = first_after(self.from).and_then(|it| first_after(it.1 + 2 * PROMPT_TIME));
        second.map_or(u64::MAX, |it| it.2)
    }
}

/// Demands a rival for each write of the `gateways` that has failed. `others` write other keys, but
/// may flush. Returns how many have failed.
pub(crate) fn check(gateways: &[Gateway], others: &[Gateway], memory: &Memory) -> u64 {
    let all =
        || gateways.iter().chain(others).flat_map(|own| own.sent.iter().map(move |it| (own, it)));
    let mut count = 0;
    for (own, sent) in all().take(gateways.iter().map(|it| it.sent.len()).sum()) {
        let Some((Ending::Overtaken, ended_at, end)) = sent.end else { continue };
        // A gateway thins what it has heard, which can set a base back by half of its age.
        let base = own.heard_by(sent.at.saturating_sub((ended_at - sent.at) / 2));
        let base_ms = memory.times.around(base).0;
        let is_rival = |(other, it): (&Gateway, &Sent)| {
            let is_after_base = saved(it).is_none_or(|(_, _, position)| position > base);
            let follows = std::ptr::eq(own, other) && sent.at == sent.taken_at;
            let counts = match it.write.change {
                Change::FlushAll(delay) if delay.is_zero() => is_after_base,
                Change::FlushAll(delay) => saved(it).is_none_or(|(_, _, position)| {
                    let due_ms = memory.times.around(position).1 + delay.as_millis() as u64;
                    base_ms <= due_ms + FLUSH_LATENESS_MS
                }),
                _ => {
                    let has_changed = saved(it).is_none_or(|it| it.0 != Reply::NotStored);
                    it.write.key == sent.write.key && has_changed && is_after_base && !follows
                }
            };
            counts && may_have_run(it) && it.taken_at < ended_at
        };
        let may_be_forgotten = || {
            memory.is_small
                || base < memory.begun_by(Epoch::of_position(end.position), all().map(|it| it.1))
                || base_ms + MEMORY_MS < memory.times.around(end.position).1
        };
        assert!(
            all().any(is_rival) || sent.has_base && may_be_forgotten(),
            "{:?} has no rival after {base:#x}:{}",
            sent.at,
            story(gateways.iter().chain(others), &sent.write.key)
        );
        count += 1;
    }
    count
}
