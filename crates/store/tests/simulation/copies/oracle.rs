//! A copy may say only what a voter could have said, and for no longer.

use std::collections::BTreeMap;
use std::time::Duration;

use oncue_store::{Epoch, ScanCursor, Seen, Time, View};

use crate::server::Server;

/// Longer than any voter answers without news.
const MEMORY: Duration = Duration::from_secs(2);
/// Log time is in whole milliseconds, and is rounded down at each step of its way.
const ROUNDING: Duration = Duration::from_millis(3);

/// One state of the shard, as the voters have shown it.
#[derive(Default)]
struct Shown {
    /// By the world's clock, the latest time at which a voter would have answered from it.
    until: Time,
    /// Of the voters' views of it, the one whose log time is earliest, with its clock's offset.
    view: Option<(View, Duration)>,
}

pub(super) struct Oracle {
    shown: BTreeMap<(Epoch, Seen), Shown>,
    keeps_time: bool,
}

impl Oracle {
    pub(super) fn new(keeps_time: bool) -> Self {
        Self { shown: BTreeMap::new(), keeps_time }
    }

    pub(super) fn watch(&mut self, voters: &[Server], now: Time) {
        for server in voters {
            let (Some(view), Some(process)) = (server.readable_view(now), &server.process) else {
                continue;
            };
            let shown = self.shown.entry((view.checkpoint().epoch, view.seen())).or_default();
            shown.until = shown.until.max(process.replica.readable_until() - server.clock_offset);
            let log_time = |view: &View, offset| view.log_time_ms(now + offset);
            let own_ms = log_time(&view, server.clock_offset);
            if shown.view.as_ref().is_none_or(|(best, offset)| own_ms < log_time(best, *offset)) {
                shown.view = Some((view, server.clock_offset));
            }
        }
        if now.as_millis().is_multiple_of(500) {
            self.shown.retain(|_, shown| now < shown.until + MEMORY);
        }
    }

    /// Takes a view that a copy would answer from, when its own clock shows `clock`.
    pub(super) fn check(&self, view: &View, clock: Time, now: Time) {
        let key @ (epoch, _) = (view.checkpoint().epoch, view.seen());
        let shown = self.shown.get(&key).and_then(|shown| shown.view.as_ref());
        let (voters, offset) = shown.expect("a copy shows what no voter has");
        let mut earlier = self.shown.range((epoch, Seen::default())..=key).rev();
        assert!(earlier.any(|(_, it)| now < it.until), "a copy answers when no voter could have");
        if !now.as_millis().is_multiple_of(20) {
            return;
        }
        for key in keys_of(view).chain(keys_of(voters)) {
            let name = key.escape_ascii();
            let [own, theirs] = [view, voters].map(|it| it.peek(&key));
            assert_eq!(own, theirs, "a copy has another value of {name}");
            let is_overdue = voters.is_surely_overdue(&key, || now + *offset - ROUNDING);
            let is_read = !view.is_overdue(&key, || clock);
            assert!(!(self.keeps_time && is_overdue && is_read), "a copy reads {name} too late");
        }
    }
}

fn keys_of(view: &View) -> impl Iterator<Item = Vec<u8>> {
    let scan = |cursor| view.scan(cursor, Time::ZERO);
    let parts =
        std::iter::successors(Some(scan(ScanCursor::default())), move |it| it.next.map(scan));
    let mut rest = Vec::new();
    parts.flat_map(move |part| part.into_values(&mut rest)).flatten().map(|(key, _)| key)
}
