//! Log time: the clock by which values expire. It runs through idle times and outages.
//!
//! Each term has one clock, which its leader sets when it is elected, and which then runs with that
//! machine's monotonic clock. Envelopes carry readings of it, so each replica runs a copy.
//! Each save has a [`Date`], from which the copy is made again after a restart.
//!
//! A value would go early if log time gained on the clock that timed its entry. A copy is never
//! ahead, since a message's delay only sets it back. So a new leader goes on from its copy of the
//! clock of its log's last term.
//!
//! After a reboot a date gives only an *estimate*, by the wall clock, which may have jumped. A new
//! leader that has no copy goes on from a time that two replicas' estimates have reached. It logs
//! how much time that may have missed, as an [`Action::Gap`], before it takes any write.

use std::time::Duration;

use serde::{Deserialize, Serialize};

use super::message::{Body, Kind, RaftMessage, Standing};
use super::{Replica, raft_id};
use crate::date::Date;
use crate::state::Action;
use crate::{HostClocks, Refusal, Time, Write};

/// Estimates that are this close differ by messages' delays, and not by a wall clock's jump.
const AGREEMENT: Duration = Duration::from_millis(100);
/// A copy is set back only to the best of this many readings, which came over this long at least.
/// So neither a late message nor the backlog after a pause does that.
const SAMPLE_READINGS_MIN: u32 = 8;
const SAMPLE_TIME_MIN: Duration = Duration::from_millis(200);
/// In place of a term: the time is only an estimate.
const NO_TERM: u64 = 0;

/// The log time at which an envelope was sent, by the clock of `term`.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub(super) struct ClockReading {
    term: u64,
    time_us: u64,
}

/// A running clock: a log time, and what our monotonic clock showed then.
#[derive(Clone, Copy)]
pub(super) struct Anchor {
    time: Duration,
    at: Time,
}

impl Anchor {
    fn time(self, now: Time) -> Duration {
        self.time.saturating_add(now).saturating_sub(self.at)
    }

    /// The same, if the other machine's clock runs as much faster as any may.
    fn time_at_most(self, now: Time) -> Duration {
        self.time(now).saturating_add(now.saturating_sub(self.at) / 16)
    }

    fn later(self, other: Self) -> Self {
        if self.time(other.at) < other.time { other } else { self }
    }
}

#[derive(Clone, Copy)]
enum Source {
    Unknown,
    /// The date on disk, unless that is known to be of this boot.
    Dated(Date),
    /// A copy of the clock of this term, or that clock itself.
    Running(u64, Anchor),
}

/// The leader's latest readings.
#[derive(Clone, Copy)]
struct Sample {
    best: Anchor,
    readings: u32,
    since: Time,
}

/// A clock that a leader has set by estimates. Nobody copies it until the log says how far behind
/// it may be, or the next leader could go on from it without knowing that.
#[derive(Clone, Copy)]
struct Gap {
    term: u64,
    clock: Anchor,
    missed_max: Duration,
    /// Of its entry, once that is proposed.
    index: Option<u64>,
}

pub(super) struct Clock {
    host: Option<HostClocks>,
    source: Source,
    sample: Option<Sample>,
    gap: Option<Gap>,
    /// The most that the clock of this term can show. The copy is the least.
    latest: Option<(u64, Anchor)>,
}

impl Clock {
    pub(super) fn new(date: Option<Date>) -> Self {
        let source = date.map_or(Source::Unknown, Source::Dated);
        Self { host: None, source, sample: None, gap: None, latest: None }
    }

    /// What is left of it in a later epoch, whose terms may be other leaders'.
    pub(super) fn for_later_epoch(&self) -> Self {
        let source = match self.source {
            Source::Unknown => Source::Unknown,
            Source::Dated(date) => Source::Dated(Date { term: NO_TERM, ..date }),
            Source::Running(_, clock) => Source::Running(NO_TERM, clock),
        };
        Self { host: self.host, source, ..Self::new(None) }
    }

    /// The term that it is of, or was of before a reboot.
    fn term(&self) -> u64 {
        match self.source {
            Source::Unknown => NO_TERM,
            Source::Dated(Date { term, .. }) | Source::Running(term, _) => term,
        }
    }

    /// Its copy, if that cannot be ahead of any clock that timed a log which ends in `last_term`.
    fn copy_for(&self, last_term: u64) -> Option<Anchor> {
        let Source::Running(term, clock) = self.source else { return None };
        (term != NO_TERM && term >= last_term).then_some(clock)
    }

    fn estimate(&self, now: Time) -> Option<Duration> {
        match self.source {
            Source::Unknown => None,
            Source::Dated(date) => date.log_time_at(self.host?.at(now)),
            Source::Running(_, clock) => Some(clock.time(now)),
        }
    }

    fn set(&mut self, term: u64, clock: Anchor) {
        (self.source, self.sample) = (Source::Running(term, clock), None);
    }

    /// Takes a reading of the clock of `term`. The latest time is the one that was least delayed.
    /// Only the leader's readings can also show that our own clock runs fast.
    fn follow(&mut self, term: u64, heard: Anchor, is_leaders_latest: bool) {
        let Some(copy) = self.copy_for(term).filter(|_| self.term() == term) else {
            return self.set(term, heard);
        };
        self.source = Source::Running(term, copy.later(heard));
        if is_leaders_latest {
            let sample =
                self.sample.get_or_insert(Sample { best: heard, readings: 0, since: heard.at });
            (sample.best, sample.readings) = (sample.best.later(heard), sample.readings + 1);
            let Sample { best, readings, since } = *sample;
            if readings >= SAMPLE_READINGS_MIN && since + SAMPLE_TIME_MIN <= heard.at {
                self.set(term, best);
            }
        }
    }
}

/// The least and the most that log time can be, if at most one of these estimates is wrong.
fn bounds(mut estimates: Vec<Duration>) -> (Duration, Duration) {
    estimates.sort_unstable();
    match *estimates {
        [low, middle, high, ..] if middle - low > AGREEMENT.max(high - middle) => (middle, high),
        [low, next, ..] => (low, next),
        _ => (Duration::ZERO, Duration::MAX),
    }
}

impl Replica {
    /// Takes a reading of the host's clocks: before any other input, and whenever the wall clock
    /// has been set. Without one, the replica cannot count the time for which it was down.
    pub fn handle_host_clocks(&mut self, clocks: HostClocks) {
        self.clock.host = Some(clocks);
        if let Source::Dated(date) = self.clock.source
            && date.is_of_boot(clocks)
        {
            let clock = Anchor { time: date.log_time, at: date.clocks.monotonic };
            self.clock.set(date.term, clock);
        }
    }

    /// What to save of the clock.
    pub(super) fn date(&self) -> Option<Date> {
        match self.clock.source {
            Source::Unknown => None,
            Source::Dated(date) => Some(date),
            Source::Running(term, clock) => {
                let clocks = self.clock.host?.at(self.now);
                Some(Date { term, log_time: clock.time(self.now), clocks })
            }
        }
    }

    /// What to send of the clock. A leader has no use for its followers'.
    pub(super) fn clock_reading_for(&self, body: &Body) -> Option<ClockReading> {
        use Kind::{AppendResponse, HeartbeatResponse};
        if let Body::Raft(RaftMessage { kind: AppendResponse | HeartbeatResponse, .. }) = body {
            return None;
        }
        let term = if let Source::Running(term, _) = self.clock.source { term } else { NO_TERM };
        Some(ClockReading { term, time_us: self.clock.estimate(self.now)?.as_micros() as u64 })
    }

    /// Takes a peer's reading, after the entries that came with it. It counts from now, since a
    /// time of arrival may rest on the wall clock. But it may be as old as the envelope of ours
    /// that it echoes.
    pub(super) fn hear_clock(
        &mut self,
        (from, sender): (usize, &Standing),
        it: Option<ClockReading>,
        echo: u64,
    ) {
        let Some(ClockReading { term, time_us }) = it else { return };
        let heard = Anchor { time: Duration::from_micros(time_us), at: self.now };
        let peer = &mut self.peers[from];
        let is_latest = peer.standing.is_some_and(|latest| latest.number == sender.number);
        if is_latest {
            peer.estimate = Some(heard);
        }
        let is_leaders = term == self.term() && self.node.raft.leader_id == raft_id(from);
        let is_own = term == self.term() && self.leads();
        let is_wanted = term != NO_TERM && term == self.clock.term().max(self.inherited_term());
        // A recovering replica may have an old disk, whose terms have since been used again.
        if is_wanted && !is_own && (sender.trusted || is_leaders) {
            self.clock.follow(term, heard, is_leaders && is_latest);
        }
        if is_leaders {
            let oldest = Anchor { at: self.send_times.sent_at(echo).unwrap_or_default(), ..heard };
            let is_closer = |&(of, known): &(u64, Anchor)| {
                of == term && known.time_at_most(self.now) < oldest.time_at_most(self.now)
            };
            self.clock.latest = self.clock.latest.filter(is_closer).or(Some((term, oldest)));
        }
    }

    /// The last term of its log, but for the empty entry with which it has just begun to lead.
    fn inherited_term(&self) -> u64 {
        let end = self.log_end();
        let index = end.index.saturating_sub(self.leads().into());
        self.node.raft.raft_log.term(index).unwrap_or(end.term)
    }

    fn gap(&self) -> Option<Gap> {
        self.clock.gap.filter(|gap| self.leads() && gap.term == self.term())
    }

    /// The clock by which it can tell what has expired, if it has one.
    fn log_clock(&self) -> Option<Anchor> {
        self.gap().map(|gap| gap.clock).or_else(|| self.clock.copy_for(self.log_end().term))
    }

    /// As leader, sets the clock of its term, unless it has.
    pub(super) fn start_clock(&mut self) {
        let (term, now) = (self.term(), self.now);
        if self.log_clock().is_some() {
            return;
        }
        let logged = Anchor { time: Duration::from_millis(self.last_logged_ms()), at: now };
        if let Some(copy) = self.clock.copy_for(self.inherited_term()) {
            self.clock.set(term, copy.later(logged));
        } else if logged.time.is_zero() {
            // The shard is new. No later leader may take it for that once it has a timed entry.
            self.clock.set(term, Anchor { time: Duration::from_millis(1), at: now });
        } else {
            let peers = self.peers.iter().filter_map(|peer| peer.present(now).and(peer.estimate));
            let estimates = peers.map(|it| it.time(now)).chain(self.clock.estimate(now));
            let (least, most) = bounds(estimates.collect());
            let clock = Anchor { time: least, at: now }.later(logged);
            let missed_max = most.saturating_sub(clock.time);
            self.clock.gap = Some(Gap { term, clock, missed_max, index: None });
        }
    }

    fn last_logged_ms(&self) -> u64 {
        let times_ms = self.unapplied_commands().map(|(_, command)| command.time_ms);
        times_ms.fold(self.state.summary.time_ms, u64::max)
    }

    /// Whether, as leader, it has yet to log how far behind its clock may be.
    pub(super) fn has_unlogged_gap(&self) -> bool {
        self.gap().is_some()
    }

    /// As leader, fails if a write would act on a value that a flush has left in doubt, or may have
    /// in the entries of earlier leaders that are still to be applied.
    pub(super) fn check_doubts(&mut self, writes: &[Write]) -> Result<(), Refusal> {
        let is_gap = |(_, action)| matches!(action, Action::Gap { .. });
        if self.state.summary.term != self.term() && self.unapplied_actions().any(is_gap) {
            return Err(Refusal::Overloaded);
        }
        let time_ms = self.log_time_ms();
        self.state.check_doubts(writes, time_ms).inspect_err(|_| self.tick_if_due())
    }

    /// Comes before any message is sent, so that whoever hears of the commit gets the clock too.
    pub(super) fn log_gap(&mut self) {
        let Some(gap @ Gap { term, clock, missed_max, index }) = self.gap() else { return };
        let missed_ms_max = missed_max.as_micros().div_ceil(1_000).try_into().unwrap_or(u64::MAX);
        if index.is_none() && self.propose(Action::Gap { missed_ms_max }) {
            self.clock.gap = Some(Gap { index: Some(self.log_end().index), ..gap });
        } else if index.is_some_and(|index| index <= self.node.raft.raft_log.committed) {
            self.clock.gap = None;
            self.clock.set(term, clock);
        }
    }

    /// As leader, the log time for an entry.
    pub(super) fn log_time_ms(&mut self) -> u64 {
        self.start_clock();
        self.state.summary.time_ms + self.lateness_ms()
    }

    /// How far its copy of the clock may be behind, as when its leader's messages stand in a queue.
    pub(super) fn clock_doubt_ms(&self) -> u64 {
        let latest = self.clock.latest.filter(|it| it.0 == self.clock.term() && !self.leads());
        let doubt = |((_, latest), copy): ((u64, Anchor), Anchor)| {
            latest.time_at_most(self.now).saturating_sub(copy.time(self.now))
        };
        latest.zip(self.log_clock()).map(doubt).unwrap_or_default().as_millis() as u64
    }

    /// How far log time is past that of the last applied entry.
    pub(super) fn lateness_ms(&self) -> u64 {
        let time_ms = self.log_clock().map_or(0, |clock| clock.time(self.now).as_millis() as u64);
        time_ms.saturating_sub(self.state.summary.time_ms)
    }
}
