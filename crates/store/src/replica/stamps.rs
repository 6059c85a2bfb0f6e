//! When an entry is committed: once three logs have flushed it, or two logs and their stamps.
//!
//! A *stamp* is a host's second flush, by which it later notices that its disk has undone the
//! first. It saves no write. It makes a shard stop that has lost both copies of one. With three
//! copies, one outlasts any two bad disks, so the usual write waits for no stamp.
//!
//! The library commits what every voter has flushed, and this module what a majority has stamped.
//! A follower says on each envelope how far it has stamped, so safety rests on nothing else here.
//! The rest decides whether stamps *may wait*, which is worth it only while the third log is
//! prompt.

use std::ops::Range;
use std::time::Duration;

use serde::{Deserialize, Serialize};

use super::learner::LEARNER;
use super::message::{Body, LogEnd};
use super::settings::next_multiple;
use super::{Replica, Save, raft_id};
use crate::{REPLICAS_MAX, Time};

/// Stamps that nobody waits for are flushed on multiples of this, so that a host's shards share
/// one.
const STAMP_INTERVAL: Duration = Duration::from_millis(80);
/// A write waits this many flushes for the third log. To ask for stamps costs about as much: a
/// round trip, the flush that is under way, and their own. They also hold up the disks' other
/// shards, whose third logs are then late in turn.
const GRACE_FLUSHES: u32 = 3;
/// However slow the disks are, a write does not wait longer for a replica that may be dead.
const GRACE_MAX: Duration = Duration::from_millis(4);
const ROUNDS_AVERAGED: u32 = 16;

/// When the stamp of a [`Save`] is flushed. A host may always treat it as `Now`.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Stamping {
    /// Before the save is reported. It covers the earlier saves too.
    Now,
    /// The save may be reported first. A later one will ask for the stamp.
    Later,
    /// As `Now`, and the save has nothing new for the log.
    Only,
}

impl Stamping {
    /// Sorts one batch of saves, each with its replica's slot, into the slots and numbers to report
    /// before the stamp's flush and those to report after it. With none of those, it is not
    /// flushed. None comes before unless the log alone would show that the batch has rotted.
    pub fn sort_reports<'a>(
        saves: impl IntoIterator<Item = &'a (usize, Save)>,
        log_shows_rot: bool,
    ) -> [Vec<(usize, u64)>; 2] {
        let (mut before, mut after) = (Vec::new(), Vec::new());
        for &(slot, Save { number, stamping, .. }) in saves {
            // A report covers the earlier saves of its replica too.
            let waits = !log_shows_rot
                || stamping != Self::Later
                || after.iter().any(|&(it, _)| it == slot);
            if waits { &mut after } else { &mut before }.push((slot, number));
        }
        [before, after]
    }
}

/// What an envelope says of stamps.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub(super) struct StampNews {
    /// How far the sender has stamped its log. With `None`, it acknowledges nothing that still
    /// needs a stamp: it is volatile, or of a release in which stamps never waited.
    stamped: Option<LogEnd>,
    /// About what a stamp takes on its disk.
    flush_micros: u32,
    /// It leads, and lets stamps wait.
    may_wait: bool,
}

/// How far a replica's own stamp has come.
#[derive(Default)]
pub(super) struct OwnStamp {
    flushed: LogEnd,
    /// When to ask for it, if a save has gone without.
    due_at: Option<Time>,
    flush_time: Duration,
}

impl OwnStamp {
    /// Notes the start of a save. Returns whether it stamps earlier ones that went without.
    pub(super) fn note_save(&mut self, stamping: Stamping, now: Time) -> bool {
        if stamping == Stamping::Later {
            self.due_at.get_or_insert(next_multiple(now, STAMP_INTERVAL));
        }
        self.due_at.take_if(|_| stamping != Stamping::Later).is_some()
    }

    /// Notes the end of a save, as of which the log ended at `end`.
    pub(super) fn note_flush(&mut self, stamping: Stamping, end: LogEnd) {
        if stamping != Stamping::Later {
            self.flushed = end;
        }
    }
}

/// A leader's watch on the slowest of the three logs.
#[derive(Default)]
pub(super) struct Laggard {
    /// An entry that it alone lacks, and the grace that it has for that, unless it is late already.
    awaited: Option<(u64, Option<Range<Time>>)>,
    /// How long the latest such entries were awaited.
    mean_lag: Duration,
    may_stamps_wait: bool,
}

impl Laggard {
    /// Takes how far all three logs have come, and two of them. Returns whether the third is
    /// prompt.
    fn watch(&mut self, [on_three, on_two]: [u64; 2], flush: Duration, now: Time) -> bool {
        if let Some((index, grace)) = &mut self.awaited {
            let has_come = *index <= on_three;
            if let Some(Range { start, end }) = grace.take_if(|it| has_come || it.end <= now) {
                let lag = now.min(end).saturating_sub(start);
                self.mean_lag = (self.mean_lag * (ROUNDS_AVERAGED - 1) + lag) / ROUNDS_AVERAGED;
            }
            self.awaited.take_if(|_| has_come);
        }
        if on_three < on_two {
            let grace = (flush * GRACE_FLUSHES).min(GRACE_MAX);
            self.awaited.get_or_insert((on_two, Some(now..now + grace)));
        }
        // Stamps that never wait cost a write one flush. Two flushes in a row spread further than
        // one, which must not keep stamps from waiting again.
        let lag_max = if self.may_stamps_wait { flush } else { flush * 7 / 5 };
        // A leader is often new because the third has died.
        on_three > 0
            && self.awaited.as_ref().is_none_or(|(_, grace)| grace.is_some())
            && self.mean_lag <= lag_max.min(GRACE_MAX / 2)
    }
}

impl Replica {
    /// Tells it what one flush usually takes on its host's disk, which is what a stamp would add.
    /// The time until a save is reported would not do: on a busy host most of that is other waits.
    pub fn set_flush_time(&mut self, time: Duration) {
        self.saving.stamp.flush_time = time;
    }

    pub(super) fn stamp_news(&self) -> StampNews {
        let OwnStamp { flushed, flush_time, .. } = self.saving.stamp;
        StampNews {
            stamped: (!self.is_volatile()).then_some(flushed),
            flush_micros: flush_time.min(GRACE_MAX).as_micros() as u32,
            may_wait: self.leads() && self.leading.laggard.may_stamps_wait,
        }
    }

    /// Takes the news on a peer's envelope, which a later one may have passed. Its stamp was true
    /// when it left, and is taken regardless: nothing must count an acknowledgement without it.
    pub(super) fn hear_of_stamps(&mut self, from: usize, news: StampNews, is_latest: bool) {
        let known = &mut self.peers[from].stamps;
        *known = if is_latest { news } else { StampNews { stamped: news.stamped, ..*known } };
    }

    fn stamp_news_of(&self, index: usize) -> StampNews {
        if index == self.settings.rank { self.stamp_news() } else { self.peers[index].stamps }
    }

    fn logged_by(&self, index: usize) -> u64 {
        self.node.raft.prs().get(raft_id(index)).map_or(0, |progress| progress.matched)
    }

    /// As leader, how much of its log the replica of this index has both flushed and stamped. A
    /// stamp that ends before this term's entries counts for nothing.
    pub(super) fn stamped_by(&self, index: usize) -> u64 {
        let in_term = |end: LogEnd| if end.term == self.term() { end.index } else { 0 };
        self.logged_by(index).min(self.stamp_news_of(index).stamped.map_or(u64::MAX, in_term))
    }

    /// Whether the leader, be it this replica or the one that it follows, lets stamps wait.
    pub(super) fn may_stamp_wait(&self) -> bool {
        let leader = self.peer_ranks().find(|&rank| self.follows(rank));
        self.life.trusted && self.stamp_news_of(leader.unwrap_or(self.settings.rank)).may_wait
    }

    /// Whether a save has gone without its stamp, and that should now be flushed.
    pub(super) fn is_stamp_due(&self) -> bool {
        self.saving.stamp.due_at.is_some_and(|due_at| {
            due_at <= self.now || self.has_uncommitted_entries() && !self.may_stamp_wait()
        })
    }

    /// Comes after the flush of a stamp that no acknowledgement will tell of.
    pub(super) fn announce_stamp(&mut self) {
        let leader = self.peer_ranks().find(|&rank| self.follows(rank));
        if let Some(leader) = leader.filter(|_| self.has_uncommitted_entries()) {
            self.send(leader, Body::Hello);
        }
    }

    fn has_uncommitted_entries(&self) -> bool {
        self.node.raft.raft_log.committed < self.log_end().index
    }

    /// A leader's work whenever a log or a stamp may have come further.
    pub(super) fn tend_stamps(&mut self) {
        self.notice_role();
        if self.leads() {
            self.commit_what_is_stamped();
            self.decide_whether_stamps_wait();
        }
    }

    fn commit_what_is_stamped(&mut self) {
        let stamped: [u64; LEARNER + 1] = std::array::from_fn(|index| self.stamped_by(index));
        let raft = &mut self.node.raft;
        let is_on_majority = |&entry: &u64| {
            let holders = (0..=LEARNER).filter(|&index| stamped[index] >= entry);
            raft.prs().has_quorum(&holders.map(raft_id).collect())
        };
        let new = stamped.into_iter().filter(|&entry| entry > raft.raft_log.committed);
        let term = raft.term;
        if new.filter(is_on_majority).max().is_some_and(|it| raft.raft_log.maybe_commit(it, term)) {
            raft.bcast_append();
        }
    }

    fn decide_whether_stamps_wait(&mut self) {
        if self.is_volatile() || self.settings.replicas < REPLICAS_MAX {
            return;
        }
        let mut logged = [0, 1, 2].map(|rank| self.logged_by(rank));
        let mut flush_micros = [0, 1, 2].map(|rank| self.stamp_news_of(rank).flush_micros);
        logged.sort_unstable();
        flush_micros.sort_unstable();
        // The median, so that a slow disk cannot set its own grace.
        let flush = Duration::from_micros(flush_micros[1].max(1).into());
        // A move's last steps wait for stamps, and so would a new leader for what is under way.
        let is_settled = self.open_invitation().is_none() && !self.is_joint() && !self.stopping;
        let is_prompt = self.leading.laggard.watch([logged[0], logged[1]], flush, self.now);
        let may_wait = is_prompt && is_settled && self.has_format_13();
        let did_wait = std::mem::replace(&mut self.leading.laggard.may_stamps_wait, may_wait);
        if did_wait && !may_wait && self.has_uncommitted_entries() {
            self.peer_ranks().for_each(|rank| self.send(rank, Body::Hello));
        }
    }

    /// When a stamp may next have to be asked for.
    pub(super) fn stamps_due_at(&self) -> Option<Time> {
        let Laggard { awaited, may_stamps_wait, .. } = &self.leading.laggard;
        let grace = awaited.as_ref().filter(|_| *may_stamps_wait).and_then(|it| it.1.as_ref());
        grace.map(|it| it.end).into_iter().chain(self.saving.stamp.due_at).min()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// The share of 200 rounds, of flushes of 400 µs, through which stamps may wait.
    fn share_without_stamps(lag_us: impl Fn(u64) -> u64) -> f64 {
        let mut laggard = Laggard::default();
        let mut watch = |logs, at_us| {
            laggard.may_stamps_wait =
                laggard.watch(logs, Duration::from_micros(400), Time::from_micros(at_us));
            laggard.may_stamps_wait
        };
        let waits = |&round: &u64| {
            let (start_us, logs) = (10_000 * round, [round, round + 1]);
            let waited = watch(logs, start_us) & watch(logs, start_us + lag_us(round));
            watch([round + 1; 2], start_us + lag_us(round));
            waited
        };
        (1..=200).filter(waits).count() as f64 / 200.0
    }

    #[test]
    fn stamps_wait_for_a_third_that_often_queues_and_not_for_one_that_is_far_or_stalled() {
        assert_eq!(share_without_stamps(|round| [50, 700][round as usize % 2]), 1.0);
        assert_eq!(share_without_stamps(|round| if round % 50 == 0 { 5000 } else { 50 }), 0.98);
        assert!(share_without_stamps(|_| 700) < 0.15);
    }

    #[test]
    fn a_save_is_reported_before_the_stamp_only_if_no_earlier_one_of_its_replica_waits() {
        use Stamping::{Later, Now, Only};
        let save = |((slot, stamping), number)| {
            (slot, Save { number, ..Save::of_promises(Default::default(), stamping) })
        };
        let batch = [(0, Later), (0, Now), (0, Later), (1, Later), (2, Only)];
        let saves = Vec::from_iter(batch.into_iter().zip(1..).map(save));
        let [before, after] = Stamping::sort_reports(&saves, true);
        assert_eq!((before, after), (vec![(0, 1), (1, 4)], vec![(0, 2), (0, 3), (2, 5)]));
        assert_eq!(Stamping::sort_reports(&saves, false).map(|it| it.len()), [0, 5]);
    }
}
