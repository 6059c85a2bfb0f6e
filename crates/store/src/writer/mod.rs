//! A client's half of the write protocol, for one shard.
//!
//! One request is in flight at a time, and writes that arrive meanwhile go together in the next. A
//! shard drops any request older than the last that it ran for the client, so a request that timed
//! out lands before its successor, or never.
//!
//! A *patient* write outlasts refusals and silences. A request that may have run is only ever sent
//! again under the same ID, so such a write too runs at most once.

mod answers;
mod backlog;
mod date;
mod deadlines;
mod expiring;
mod flight;
mod hints;
mod pending;
mod queue;
mod sending;
mod set;
mod terms;
mod trail;

use std::collections::VecDeque;
use std::time::Duration;

use self::backlog::DelayedFlush;
use self::date::WriteDate;
use self::expiring::Expiring;
use self::flight::Flight;
pub use self::hints::Hints;
use self::pending::{Callers, Ended};
use self::queue::Queue;
pub use self::set::WriterSet;
pub use self::terms::{Attempt, Ending, Retry, Source, Step, Timing};
use self::trail::Trail;
use crate::gate::Verdict;
use crate::origins::{HeardStamp, TermStamp};
use crate::request::{REQUEST_LIFE_MS, REQUEST_WRITES_MAX, SHARED_LIFE_MS};
use crate::{Progress, Stamp, Time, Write};

/// How long a patient write is tried.
pub const RETRY_TIME: Duration = Duration::from_secs(60);

const WAITING_MAX: usize = 1024;
/// A [shared](Writer::shared) writer's owner has tighter limits, by the memory that writes take.
const SHARED_WAITING_MAX: usize = 1 << 20;
/// A request holds more only if it is a single write.
const REQUEST_BYTES_MAX: usize = 256 << 10;
/// With less time left an attempt would most likely turn a clean `Busy` into a `Timeout`.
const ATTEMPT_TIME_MIN: Duration = Duration::from_millis(2);
/// Leaves time to find the new leader when the old one is dead. Large requests get longer, and so
/// do later attempts.
const ATTEMPT_TIME: Duration = Duration::from_millis(12);
const ATTEMPT_TIME_PER_KIB: Duration = Duration::from_micros(25);
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum Phase {
    Ready,
    AtGate,
    /// It has a place at the gate.
    Admitted(Verdict),
    Sent,
    MustPause,
    Paused,
}

/// Orders, retries and ends one client's writes to one shard. `Tag` is how the caller tells its
/// writes apart.
#[derive(Debug)]
pub struct Writer<Tag> {
    client: u128,
    replicas: usize,
    sequence: u64,
    doubt_ms: u64,
    leader: usize,
    known: Progress,
    time_heard_at: Option<Time>,
    unanswered_at: Option<Time>,
    stamp: Option<Stamp>,
    /// A stamp, and when it was asked for, until the next poll tells when it came.
    new_stamp: Option<(u64, Time)>,
    /// These two are the same for its writes' origins. It keeps the last two, latest first.
    term_stamps: [Option<HeardStamp>; 2],
    new_term_stamp: Option<(TermStamp, Time)>,
    /// The latest position that it has heard of, other than by a saved write.
    sighted: u64,
    /// Only the main writer of a proxy has one.
    trail: Option<Trail>,
    is_shared: bool,
    is_volatile: bool,
    /// A gate has refused it since its latest attempt.
    is_crowded: bool,
    /// As in its gate's last [`Verdict`].
    is_busy: bool,
    /// It has had a request saved, and no attempt since is in doubt.
    is_settled: bool,
    /// Its [set](WriterSet) lets none of its waiting writes go.
    is_held: bool,
    /// Of all the writes that were not patient.
    latest_deadline: Time,
    phase: Phase,
    /// By when the attempt that is under way, or the wait at a gate, is over.
    phase_ends_at: Time,
    flight: Option<Flight<Tag>>,
    waiting: Queue<Tag>,
    writes_taken: u64,
    expiring: Expiring,
    /// All but the last are due.
    delayed_flushes: VecDeque<DelayedFlush>,
    polled_at: Time,
    ended: Ended<Tag>,
}

impl<Tag> Writer<Tag> {
    /// `client` must be random: no other writer to the shard may ever have used it.
    pub fn new(client: u128, replicas: usize) -> Self {
        let (ended, known) = Default::default();
        Self {
            client,
            replicas,
            sequence: 0,
            doubt_ms: 0,
            leader: 0,
            known,
            time_heard_at: None,
            unanswered_at: None,
            stamp: None,
            new_stamp: None,
            term_stamps: [None; 2],
            new_term_stamp: None,
            sighted: 0,
            trail: None,
            is_shared: false,
            is_volatile: false,
            is_crowded: false,
            is_busy: false,
            is_settled: false,
            is_held: false,
            latest_deadline: Time::ZERO,
            phase: Phase::Ready,
            phase_ends_at: Time::ZERO,
            flight: None,
            waiting: Queue::new(),
            writes_taken: 0,
            expiring: Expiring::default(),
            delayed_flushes: VecDeque::new(),
            polled_at: Time::ZERO,
            ended,
        }
    }

    /// Goes on from an idle writer of the same client, which had come as far as this
    /// [`Writer::sequence`], and had this [`Writer::doubt_ms`].
    #[must_use]
    pub fn after(self, sequence: u64, doubt_ms: u64) -> Self {
        Self { sequence, doubt_ms, ..self }
    }

    /// Whether it writes for many callers, some of them patient. More of their writes may then
    /// wait, and the shard keeps each result for as long as it may be asked for again. All the
    /// writers of one client must agree on this.
    #[must_use]
    pub fn shared(self, is_shared: bool) -> Self {
        Self { is_shared, ..self }
    }

    /// Whether its shard is volatile. The time of one jumps when it begins again, so its writer
    /// cannot count that on while it is idle.
    #[must_use]
    pub fn volatile(self, is_volatile: bool) -> Self {
        Self { is_volatile, ..self }
    }

    /// The number of its latest request.
    pub fn sequence(&self) -> u64 {
        self.sequence
    }

    /// The request time until which an attempt that got no answer could still run, or else zero.
    /// No later request expires sooner, so the shard remembers the client until then.
    pub fn doubt_ms(&self) -> u64 {
        self.doubt_ms
    }

    /// Whether a further write would end as `Busy` at once.
    pub fn is_full(&self) -> bool {
        self.waiting.len() >= if self.is_shared { SHARED_WAITING_MAX } else { WAITING_MAX }
    }

    /// Queues a checked write behind the earlier ones.
    pub fn push(&mut self, write: Write, deadline: Time, tag: Tag) {
        self.push_with(write, deadline, Retry::Briefly, tag);
    }

    /// The same, for one that may be tried for longer. A patient write's deadline is
    /// [`RETRY_TIME`] from now.
    pub fn push_with(&mut self, write: Write, deadline: Time, retry: Retry, tag: Tag) {
        self.push_timed((write, None), (None, deadline), retry, tag);
    }

    fn push_timed(
        &mut self,
        (mut write, timing): (Write, Option<Timing>),
        (source, deadline): (Option<Source>, Time),
        retry: Retry,
        tag: Tag,
    ) {
        if retry != Retry::Patiently {
            self.latest_deadline = self.latest_deadline.max(deadline);
        }
        if self.is_full() {
            return self.ended.push((tag, Ending::Busy));
        }
        self.writes_taken += 1;
        let is_date = timing.is_some_and(|it| it.is_date);
        let mut callers = Callers::new((&write, timing), deadline, retry, tag, self.writes_taken);
        let may_give_way = retry == Retry::Patiently && !backlog::is_flush(&write);
        callers.date = source.map(|it| WriteDate::new((it, self.stamp), timing, may_give_way));
        if let (Some(trail), Some(at)) =
            (&mut self.trail, callers.date.and_then(WriteDate::held_base_at))
        {
            trail.pin(at, self.polled_at);
        }
        let sent_at = callers.timed_at().unwrap_or(self.polled_at);
        self.expiring.note_follower(&write, sent_at, callers.has_patient());
        if callers.has_patient()
            && let Some(&mut ttl) = write.times().max()
            // Nothing comes in time for such a write, though a later one may bear an earlier date.
            && !ttl.is_zero()
        {
            let (at, open_max) =
                (sent_at.saturating_add(ttl), self.waiting.len() + REQUEST_WRITES_MAX);
            callers.reliance = Some(self.expiring.watch(&write, (at, is_date), open_max));
            if backlog::is_flush(&write) {
                // It replaces any that is still to come.
                while self.delayed_flushes.pop_back_if(|it| sent_at < it.due_at).is_some() {}
                let number = callers.number;
                let flush = DelayedFlush { number, due_at: at, last_number: number };
                self.delayed_flushes.push_back(flush);
            }
        }
        self.waiting.push((write, callers));
    }

    /// What it knows that would save other writers to the shard some attempts.
    pub fn hints(&self) -> Hints {
        let Self { leader, stamp, time_heard_at: heard_at, unanswered_at, .. } = *self;
        Hints { leader, time_ms: self.known.time_ms, heard_at, unanswered_at, stamp }
    }

    /// Takes a position of the shard's log that was heard of before the time of the next poll. The
    /// fresher those are, the fewer of a proxy's late writes fail needlessly.
    pub fn hear_of(&mut self, position: u64) {
        self.sighted = self.sighted.max(position);
    }

    /// Takes the hints of another writer.
    pub fn learn(&mut self, hints: Hints) {
        self.take_time(hints);
        if self.flight.is_none() && self.phase == Phase::Ready && hints.leader < self.replicas {
            self.leader = hints.leader;
        }
    }

    fn take_time(&mut self, other: Hints) {
        let mut hints = self.hints();
        hints.take_time(other);
        (self.known.time_ms, self.time_heard_at) = (hints.time_ms, hints.heard_at);
        (self.unanswered_at, self.stamp) = (hints.unanswered_at, hints.stamp);
    }

    /// Starts its next request elsewhere, if the replica that it takes for the leader is away. If
    /// that one leads after all, the others will say so.
    ///
    /// A client of a large fleet writes to each shard only every few seconds. Without this it would
    /// wait for a dead server once for each shard that the server led.
    pub fn pass_over(&mut self, is_away: impl Fn(usize) -> bool) {
        if self.flight.is_none() && self.phase == Phase::Ready && self.waiting.len() > 0 {
            let mut ranks = (0..self.replicas).map(|step| (self.leader + step) % self.replicas);
            self.leader = ranks.find(|&rank| !is_away(rank)).unwrap_or(self.leader);
        }
    }

    /// A position that covers every saved write, and the latest log time heard.
    pub fn progress(&self) -> Progress {
        self.known
    }

    /// Takes the writes that have ended.
    pub fn take_ended(&mut self) -> Vec<(Tag, Ending)> {
        std::mem::take(&mut self.ended)
    }

    /// The writes of its open attempt, if no other of its writes can still run.
    fn all_that_may_run(&self) -> Option<&[Write]> {
        let has_others = !self.is_settled || self.is_held || self.waiting.len() > 0;
        let flight = self.flight.as_ref().filter(|_| self.phase == Phase::Sent && !has_others)?;
        Some(&flight.request.writes)
    }

    /// A shard forgets a result once its request has expired.
    fn request_life_ms(&self) -> u64 {
        if self.is_shared { SHARED_LIFE_MS } else { REQUEST_LIFE_MS }
    }
}

fn size_time(bytes: usize) -> Duration {
    ATTEMPT_TIME_PER_KIB * (bytes >> 10) as u32
}

#[cfg(test)]
mod tests;
