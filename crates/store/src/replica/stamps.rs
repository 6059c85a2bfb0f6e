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

use std::time::Duration;

use serde::{Deserialize, Serialize};

use super::learner::LEARNER;
use super::message::{Body, LogEnd};
use super::settings::{FLUSH_STALL, next_multiple};
use super::{Replica, Save, Settings, raft_id};
use crate::{Member, REPLICAS_MAX, Time};

/// Stamps that nobody waits for are flushed on multiples of this, so that a host's shards share
/// one.
const STAMP_INTERVAL: Duration = Duration::from_millis(80);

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
    /// It leads, and lets the receiver's stamps wait.
    may_wait: bool,
}

impl StampNews {
    pub(super) fn flush_time(self) -> Duration {
        Duration::from_micros(self.flush_micros.into())
    }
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

impl Replica {
    /// Tells it what a stamp would add on its host's disk: one usual flush, or more on a busy one.
    /// The time until a save is reported would not do: on a busy host most of that is other waits.
    pub fn set_flush_time(&mut self, time: Duration) {
        self.saving.stamp.flush_time = time;
    }

    pub(super) fn stamp_news_for(&self, to: Member) -> StampNews {
        let OwnStamp { flushed, flush_time, .. } = self.saving.stamp;
        let may_wait = self.leading.laggard.whose_stamps_may_wait();
        let mut members = self.roster().members.into_iter().zip(may_wait);
        StampNews {
            stamped: (!self.is_volatile()).then_some(flushed),
            flush_micros: flush_time.min(FLUSH_STALL).as_micros() as u32,
            may_wait: self.leads() && members.any(|it| it == (to, true)),
        }
    }

    /// Takes the news on a peer's envelope, which a later one may have passed. Its stamp was true
    /// when it left, and is taken regardless: nothing must count an acknowledgement without it.
    pub(super) fn hear_of_stamps(&mut self, from: usize, news: StampNews, is_latest: bool) {
        let known = &mut self.peers[from].stamps;
        *known = if is_latest { news } else { StampNews { stamped: news.stamped, ..*known } };
    }

    fn stamp_news_of(&self, index: usize) -> StampNews {
        let Settings { rank, member, .. } = self.settings;
        if index == rank { self.stamp_news_for(member) } else { self.peers[index].stamps }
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

    /// Whether the leader, be it this replica or the one that it follows, lets its stamps wait.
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
        let logged = [0, 1, 2].map(|rank| self.logged_by(rank));
        let flush_of = |rank| self.stamp_news_of(rank).flush_time();
        let flushes = [0, 1, 2].map(flush_of);
        // A move's last steps wait for stamps, and so would a new leader for what is under way.
        let is_settled = self.open_invitation().is_none() && !self.is_joint() && !self.stopping;
        let is_allowed = is_settled && self.has_format_13();
        let did_wait = self.leading.laggard.whose_stamps_may_wait();
        self.leading.laggard.watch((logged, flushes), is_allowed, self.now);
        let may_wait = self.leading.laggard.whose_stamps_may_wait();
        for rank in self.peer_ranks().filter(|&rank| did_wait[rank] && !may_wait[rank]) {
            if self.has_uncommitted_entries() {
                self.send(rank, Body::Hello);
            }
        }
    }

    /// When a stamp may next have to be asked for.
    pub(super) fn stamps_due_at(&self) -> Option<Time> {
        self.leading.laggard.due_at().into_iter().chain(self.saving.stamp.due_at).min()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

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
