//! A client's half of the write protocol, for one shard.
//!
//! One request is in flight at a time, and writes that arrive meanwhile go together in the next. A
//! shard drops any request older than the last that it ran for the client, so a request that timed
//! out lands before its successor, or never.
//!
//! A *patient* write outlasts refusals and silences. A request that may have run is only ever sent
//! again under the same ID, so such a write too runs at most once.

mod backlog;
mod expiring;
mod flight;
mod hints;
mod pending;
mod queue;
mod set;

use std::collections::VecDeque;
use std::time::Duration;

use self::backlog::DelayedFlush;
use self::expiring::Expiring;
use self::flight::Flight;
pub use self::hints::Hints;
use self::pending::{Callers, Due, Ended};
use self::queue::Queue;
pub use self::set::WriterSet;
use crate::gate::Verdict;
use crate::request::{REQUEST_LIFE_MS, REQUEST_WRITES_MAX, SHARED_LIFE_MS};
use crate::{Answer, FlushWait, PAUSE, Progress, Refusal, Reply, Time, Write, WriteRequest};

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
/// Enough to be redirected and to learn the log time. Later attempts wait for an election, so they
/// pause first.
const ATTEMPTS_WITHOUT_PAUSE: u32 = 4;
/// A patient request that has had so many is waiting out an outage, and leaves longer pauses.
const ATTEMPTS_WITH_SHORT_PAUSE: u32 = 32;
/// Its attempts stop growing here, or one at a dead server would hide that the shard is back.
const PATIENT_EXTENSIONS_MAX: u32 = 15;
/// A probe is answered without a flush, and giving up on it costs nothing.
const PROBE_TIME: Duration = Duration::from_millis(5);
/// An expiry counted from a log time older than this may be too near for the leader to accept.
const LOG_TIME_AGE_MAX: Duration = Duration::from_millis(1_200);

/// How long a write is tried.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Retry {
    /// Until its deadline, or a refusal that is likely to last as long.
    Briefly,
    /// The same, unless it may have run by then. If so it goes on for [`RETRY_TIME`], so that its
    /// caller learns the outcome.
    OnceInDoubt,
    /// The same, for a claim that is of no use after its deadline. One that turns out later to have
    /// won is released, ahead of the writes that wait, and then ends as `Timeout`.
    OrRelease,
    /// For [`RETRY_TIME`], however it is refused. Later writes to other keys may pass it. If a
    /// full shard refuses it and a later write would erase it, it ends unrun with that one, or as
    /// `Busy` if that is a delayed flush. A flush that is overdue is given up if it could erase
    /// what another client has stored since it was due.
    Patiently,
}

/// The moment from which a write's times to live, or its delay, count.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Timing<Moment = Time> {
    /// That moment.
    pub from: Moment,
    /// They stand for dates, and so would end no later had the write been sent later.
    pub is_date: bool,
    /// A flush may have been sent this much sooner. That never brings it forward, but counts
    /// towards how late it is.
    pub doubt: Duration,
}

impl<Moment> Timing<Moment> {
    /// For times that were given as durations.
    pub fn of_durations(from: Moment) -> Self {
        Self { from, is_date: false, doubt: Duration::ZERO }
    }

    /// For times that were given as dates.
    pub fn of_dates(from: Moment) -> Self {
        Self { is_date: true, ..Self::of_durations(from) }
    }
}

/// How a write ended.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Ending {
    /// It ran once and is saved.
    Saved(Reply),
    /// It has not run and never will.
    Busy,
    /// It may have run, or may yet, once.
    Timeout,
    /// It was patient and has not run, and a later write that would have erased it is saved.
    Superseded,
    /// It is an overdue flush that never runs, since another client has stored after it was due.
    Overtaken,
}

/// One attempt to send. The transport must deliver it at most once.
#[derive(Debug)]
pub struct Attempt<'a> {
    /// The replica to ask.
    pub replica: usize,
    /// What to send.
    pub request: &'a WriteRequest,
    /// What is sent with that, if it has a flush that can be late.
    pub flush_wait: Option<FlushWait>,
    /// When to stop waiting and report [`Answer::Unknown`].
    pub deadline: Time,
    /// Its first write must end this much sooner, so its replica should refuse it by then.
    pub spare: Duration,
    /// The part of its time that it was given for its size.
    pub size_time: Duration,
    /// As in its gate's [`Verdict`].
    pub places: u16,
}

/// What the caller of [`Writer::poll`] does next.
#[derive(Debug)]
pub enum Step<'a> {
    /// Send this, and report its end to [`Writer::handle_answer`].
    Send(Attempt<'a>),
    /// Call [`Writer::resume`] in about a millisecond.
    Pause,
    /// Nothing, until a write or an answer arrives.
    Wait,
}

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
    is_shared: bool,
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
            is_shared: false,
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
        self.push_timed((write, None), deadline, retry, tag);
    }

    fn push_timed(
        &mut self,
        (mut write, timing): (Write, Option<Timing>),
        deadline: Time,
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
        Hints { leader: self.leader, time_ms: self.known.time_ms, heard_at: self.time_heard_at }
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

    /// When to poll again, if a write falls due before the attempt or the gate that holds it up is
    /// done. Such polls may be kept a [`PAUSE`] apart.
    pub fn review_at(&self) -> Option<Time> {
        if !matches!(self.phase, Phase::Sent | Phase::AtGate) {
            return (self.is_held && self.phase == Phase::Ready).then_some(Time::ZERO);
        }
        let is_sooner = |&deadline: &Time| deadline < self.phase_ends_at.saturating_sub(PAUSE);
        let waiting = self.waiting.next_deadline().filter(is_sooner);
        let sent = self.flight.as_ref().filter(|_| self.phase == Phase::Sent);
        let sent = sent.map(|flight| flight.deadline).filter(|&it| it < self.phase_ends_at);
        waiting.map(|it| it.saturating_sub(ATTEMPT_TIME_MIN)).into_iter().chain(sent).min()
    }

    /// The writes of its open attempt, if no other of its writes can still run.
    fn all_that_may_run(&self) -> Option<&[Write]> {
        let has_others = !self.is_settled || self.is_held || self.waiting.len() > 0;
        let flight = self.flight.as_ref().filter(|_| self.phase == Phase::Sent && !has_others)?;
        Some(&flight.request.writes)
    }

    /// Says what to do next. Call it after each of the other calls, then [`Writer::take_ended`].
    pub fn poll(&mut self, now: Time) -> Step<'_> {
        self.poll_through(now, |_, _, _| Some(Verdict::UNHINDERED))
    }

    /// The same, but each attempt must pass a gate, which is told its replica, its deadline and the
    /// least time that it needs for its size. If the gate has no verdict yet, nothing is sent until
    /// [`Writer::handle_verdict`].
    pub fn poll_through(
        &mut self,
        now: Time,
        mut gate: impl FnMut(usize, Time, Duration) -> Option<Verdict>,
    ) -> Step<'_> {
        self.polled_at = now;
        if let Some(flush) = self.delayed_flushes.back_mut().filter(|it| now < it.due_at) {
            flush.last_number = self.writes_taken;
        }
        let by = now + ATTEMPT_TIME_MIN - Duration::from_nanos(1);
        let due = Due { by, patient_by: by };
        let mut verdict = match self.phase {
            Phase::Sent | Phase::Paused | Phase::AtGate => {
                if self.review_at().is_some_and(|at| at <= now) {
                    self.time_out_sent(now);
                    self.waiting.end_due(due, &mut self.ended);
                }
                return Step::Wait;
            }
            Phase::Admitted(verdict) => {
                // One write with little time would give the whole attempt as little.
                if let Verdict::Go { needed, .. } = verdict {
                    let admitted = self.phase_ends_at.saturating_sub(Duration::from_nanos(1));
                    let due = Due::unless_patient(admitted.min(now + needed));
                    self.waiting.end_due(due, &mut self.ended);
                }
                self.phase = Phase::Ready;
                Some(verdict)
            }
            Phase::Ready | Phase::MustPause => None,
        };
        self.end_due(due);
        self.put_off_due_flushes(now);
        if self.flight.is_none() && self.is_held {
            self.phase = Phase::Ready;
            return Step::Wait;
        } else if self.flight.is_none() {
            self.waiting.refill(now);
        }
        let is_resting = self.flight.as_ref().is_some_and(|flight| now < flight.held_until);
        let mut must_pause = self.phase == Phase::MustPause || is_resting;
        while !must_pause && let Some((deadline, bytes)) = self.first() {
            match verdict.take().or_else(|| gate(self.leader, deadline, size_time(bytes))) {
                Some(Verdict::Go { patience, places, is_busy, .. }) => {
                    self.is_busy = is_busy;
                    self.shed_oldest_if_crowded();
                    if self.first().is_none() {
                        break;
                    }
                    return Step::Send(self.send(patience, places, now));
                }
                Some(Verdict::Refuse { until }) => {
                    let ended = self.ended.len();
                    self.take_refusal(until.max(deadline));
                    must_pause = self.ended.len() == ended;
                }
                None => {
                    (self.phase, self.phase_ends_at) = (Phase::AtGate, deadline);
                    return Step::Wait;
                }
            }
        }
        if must_pause || self.waiting.len() > 0 {
            self.phase = Phase::Paused;
            return Step::Pause;
        }
        Step::Wait
    }

    /// A delayed flush that falls due while it waits will run at once. So it must now follow the
    /// writes that were sent within its delay. No attempt is under way.
    fn put_off_due_flushes(&mut self, now: Time) {
        while let Some(&flush) = self.delayed_flushes.front().filter(|it| it.due_at <= now) {
            if let Some(flight) = &mut self.flight
                && flight.callers.iter().any(|callers| callers.number == flush.number)
            {
                if flight.unknown > 0 {
                    // An empty request settles whether it has run.
                    return flight.withhold_after(0);
                }
                self.waiting.put_back(flight.split_off(0));
                self.flight = None;
            }
            self.waiting.put_off_flush(flush);
            self.delayed_flushes.pop_front();
        }
    }

    /// Takes the verdict for which it has waited at a gate. If the next step is not to send, a
    /// place that this gave it is not used.
    pub fn handle_verdict(&mut self, verdict: Verdict) {
        assert_eq!(self.phase, Phase::AtGate);
        self.phase = Phase::Ready;
        match verdict {
            Verdict::Go { .. } => self.phase = Phase::Admitted(verdict),
            Verdict::Refuse { until } => self.take_refusal(until),
        }
    }

    fn take_refusal(&mut self, until: Time) {
        self.is_crowded = true;
        self.end_due(Due::unless_patient(until));
    }

    /// In an overload a gate prefers the writers with the most time left, since the others are
    /// likely to time out. A shared writer has to make that choice among its own writes.
    fn shed_oldest_if_crowded(&mut self) {
        if std::mem::take(&mut self.is_crowded)
            && self.is_shared
            && let Some((first, _)) = self.waiting.first()
            && first + 2 * ATTEMPT_TIME_MIN < self.latest_deadline
        {
            let by = first + ATTEMPT_TIME.min((self.latest_deadline - first) / 2);
            self.waiting.end_due(Due::unless_patient(by), &mut self.ended);
        }
    }

    /// The deadline and the size of the flight, or else of what would start the next.
    fn first(&self) -> Option<(Time, usize)> {
        let flight = self.flight.as_ref().map(|flight| (flight.deadline, flight.bytes));
        flight.or_else(|| self.waiting.first().filter(|_| !self.is_held))
    }

    /// Ends the writes that cannot wait for the attempt that is under way, which goes on.
    fn time_out_sent(&mut self, now: Time) {
        if let Some(flight) = self.flight.as_mut().filter(|_| self.phase == Phase::Sent) {
            let by = now.min(self.phase_ends_at - Duration::from_nanos(1));
            flight.end_callers(Due::unless_patient(by), true, &mut self.ended);
        }
    }

    /// Gives up the writes that are `due`. No attempt is under way.
    fn end_due(&mut self, due: Due) {
        if self.flight.as_ref().is_some_and(|flight| flight.deadline <= due.by) {
            self.run_out(due);
        }
        self.waiting.end_due(due, &mut self.ended);
    }

    /// Gives up the writes of a request that are `due`, or must end too soon after the first for
    /// another attempt. The others keep their own deadlines.
    fn run_out(&mut self, due: Due) {
        let flight = self.flight.as_mut().expect("only a flight can run out");
        // A shared request has many deadlines, and one that is being saved needs little more time.
        let needed =
            if self.is_shared && flight.unknown > 0 { ATTEMPT_TIME_MIN } else { ATTEMPT_TIME };
        let due = Due { by: due.by.max(flight.deadline + needed), ..due };
        if !flight.end_due(due, &mut self.ended) {
            self.waiting.put_back(flight.split_off(0));
            (self.flight, self.phase) = (None, Phase::Ready);
        }
    }

    fn send(&mut self, patience: Duration, places: u16, now: Time) -> Attempt<'_> {
        if self.flight.is_none() {
            self.flight = Some(self.next_flight(now));
        }
        let flight = self.flight.as_mut().expect("a write waits");
        self.phase = Phase::Sent;
        flight.attempts += 1;
        flight.note_sent(now);
        if flight.is_patient {
            flight.extensions = flight.extensions.min(PATIENT_EXTENSIONS_MAX);
            if flight.attempts > ATTEMPTS_WITH_SHORT_PAUSE {
                flight.held_until = now + ATTEMPT_TIME + size_time(flight.bytes);
            }
        }
        flight.update(now);
        let flush_wait = flight.flush_wait();
        let (request, time, size_time) = match &flight.probe {
            Some(probe) => (probe, PROBE_TIME, Duration::ZERO),
            None => (&flight.request, ATTEMPT_TIME, size_time(flight.bytes)),
        };
        let ends_at = now + (time + size_time) * (1 + flight.extensions) + patience;
        let deadline = ends_at.min(flight.awaited_until());
        let spare = deadline.saturating_sub(flight.deadline);
        flight.is_last_attempt = flight.deadline <= ends_at;
        self.phase_ends_at = deadline;
        Attempt { replica: self.leader, request, flush_wait, deadline, spare, size_time, places }
    }

    /// Ends a [`Step::Pause`].
    pub fn resume(&mut self) {
        assert_eq!(self.phase, Phase::Paused);
        self.phase = Phase::Ready;
    }

    /// Takes the end of the attempt last sent. The transport's own definite refusal is
    /// `NotLeader(None)`, unless it is for load.
    pub fn handle_answer(&mut self, answer: Answer) {
        let replicas = self.replicas;
        self.handle_answer_choosing(answer, |replica| (replica + 1) % replicas);
    }

    /// The same, where the caller knows better which replica to try after one that was no help.
    pub fn handle_answer_choosing(&mut self, answer: Answer, after: impl Fn(usize) -> usize) {
        assert_eq!(self.phase, Phase::Sent);
        let flight = self.flight.as_mut().expect("an attempt was sent, so there is a flight");
        self.phase =
            if flight.attempts < ATTEMPTS_WITHOUT_PAUSE { Phase::Ready } else { Phase::MustPause };
        match answer {
            Answer::Done(replies, progress)
                if (flight.request.writes.len()..=flight.callers.len())
                    .contains(&replies.len()) =>
            {
                self.is_settled = true;
                let seen = self.known.seen().max(progress.seen());
                (self.known.position, self.known.fingerprint) = (seen.position, seen.fingerprint);
                // A retry may be answered by a replica that is far behind.
                let least_ms = if flight.unknown > 0 { self.known.time_ms } else { 0 };
                let (time_ms, heard_at) = (progress.time_ms.max(least_ms), Some(flight.sent_at));
                if self.doubt_ms < progress.time_ms {
                    self.doubt_ms = 0;
                }
                flight.request.writes.append(&mut flight.withheld);
                if replies.len() < flight.callers.len() {
                    self.waiting.put_back(flight.split_off(replies.len()));
                }
                self.take_time(Hints { time_ms, heard_at, ..self.hints() });
                self.end(replies);
            }
            Answer::Done(..) | Answer::Unknown => {
                self.is_settled = false;
                if flight.probe.is_none() {
                    flight.unknown += 1;
                    self.doubt_ms = flight.request.expires_ms;
                }
                flight.extensions += 1;
                flight.stale_stamps = 0;
                self.leader = after(self.leader);
            }
            Answer::Refused(refusal) => self.handle_refusal(refusal, after),
        }
    }

    fn handle_refusal(&mut self, refusal: Refusal, after: impl Fn(usize) -> usize) {
        let life_ms = self.request_life_ms();
        let flight = self.flight.as_mut().expect("an attempt was sent, so there is a flight");
        match refusal {
            Refusal::NotLeader(hint) => {
                let hint = hint.filter(|&leader| leader < self.replicas);
                self.leader = hint.unwrap_or_else(|| after(self.leader));
            }
            Refusal::Expired { time_ms } => {
                self.known.time_ms = self.known.time_ms.max(time_ms);
                self.time_heard_at = self.time_heard_at.max(Some(flight.sent_at));
                let was_probe = flight.probe.take().is_some();
                if flight.unknown > 0 {
                    // The shard has forgotten whether it ran.
                    return self.run_out(Due::ALL);
                }
                // No copy of the old request can run, so the same writes may go as a new one.
                // Those that came during a probe join them, instead of waiting for a whole write.
                if was_probe && !self.is_held {
                    flight.take_from(&mut self.waiting);
                }
                self.sequence += 1;
                flight.request.sequence = self.sequence;
                flight.request.expires_ms = self.doubt_ms.max(self.known.time_ms + life_ms);
            }
            Refusal::TooHeavy(count) if flight.unknown == 0 => {
                self.waiting.put_back(flight.split_off(count.max(1)));
                flight.recount();
                self.sequence += 1;
                flight.request.sequence = self.sequence;
            }
            Refusal::TooHeavy(count) if flight.is_patient => flight.withhold_after(count),
            Refusal::Overloaded | Refusal::TooHeavy(_) => self.phase = Phase::MustPause,
            Refusal::Late if flight.is_last_attempt => {
                self.run_out(Due::unless_patient(Time::ZERO))
            }
            Refusal::Late => flight.extensions += 1,
            Refusal::Shed if flight.unknown > 0 => {
                // If an earlier attempt ran, a follower can tell.
                (self.leader, self.phase) = (after(self.leader), Phase::MustPause);
            }
            Refusal::Shed => {
                // Prompt retries would only take the place of writes that can still be prompt.
                flight.held_until = flight.sent_at + ATTEMPT_TIME;
                let needed_until = flight.held_until + ATTEMPT_TIME;
                if flight.deadline < needed_until {
                    self.run_out(Due::unless_patient(needed_until));
                }
            }
            // An empty request always has room, and settles whether these writes have run.
            Refusal::NoRoom | Refusal::NoMemory if flight.is_patient && flight.unknown > 0 => {
                flight.withhold_after(0)
            }
            Refusal::Unstamped { stamp_ms } => flight.take_stamp(stamp_ms),
            Refusal::Overtaken if flight.unknown > 0 => flight.withhold_after(0),
            Refusal::Overtaken => self.give_up_overdue_flush(),
            // So it does here, and a flush that is denied can then fail alone.
            Refusal::Denied
                if flight.is_patient && flight.unknown > 0 && !flight.request.writes.is_empty() =>
            {
                flight.withhold_after(0)
            }
            Refusal::NoRoom | Refusal::NoMemory => {
                self.give_up();
                self.waiting.bring_erasing_forward(&mut self.ended);
            }
            Refusal::Invalid | Refusal::OtherHistory | Refusal::Denied => {
                // No later write may pass a flush, so a patient one would hold them all up.
                if refusal == Refusal::Denied
                    && matches!(&flight.request.writes[..], [it] if backlog::is_flush(it))
                    && flight.callers.len() == 1
                {
                    flight.end_due(Due::ALL, &mut self.ended);
                }
                // The fault may be that one server's, so the next write starts with another.
                self.leader = after(self.leader);
                self.give_up();
            }
        }
    }

    /// After a refusal that is likely to last, ends the writes of the request that are not patient.
    fn give_up(&mut self) {
        let flight = self.flight.as_mut().expect("only a flight can be refused");
        let sent_at = flight.sent_at;
        if flight.end_due(Due::unless_patient(Time::MAX), &mut self.ended) {
            flight.held_until = sent_at + ATTEMPT_TIME + size_time(flight.bytes);
        } else {
            self.waiting.hold_back(flight.split_off(0), sent_at);
            (self.flight, self.phase) = (None, Phase::Ready);
        }
    }

    /// Ends the flush for which the request was refused. Its other writes go again.
    fn give_up_overdue_flush(&mut self) {
        let mut flight = self.flight.take().expect("only a flight can be refused");
        if let Some((_, index)) = flight.overdue {
            flight.request.writes.remove(index);
            flight.callers.remove(index).end(Ending::Overtaken, &mut self.ended);
        }
        self.waiting.put_back(flight.split_off(0));
        self.phase = Phase::Ready;
    }

    fn end(&mut self, replies: Vec<Reply>) {
        let flight = self.flight.take().expect("only a flight can end");
        // Each write is followed by a poll, so any that came after a claim's deadline shows here.
        let hear =
            |(callers, reply)| Callers::hear(callers, reply, self.polled_at, &mut self.ended);
        let releases: Vec<_> = flight.callers.into_iter().zip(replies).filter_map(hear).collect();
        if !releases.is_empty() {
            self.waiting.put_back(releases.into_iter());
        }
        self.phase = Phase::Ready;
    }

    /// A shard forgets a result once its request has expired.
    fn request_life_ms(&self) -> u64 {
        if self.is_shared { SHARED_LIFE_MS } else { REQUEST_LIFE_MS }
    }

    fn next_flight(&mut self, now: Time) -> Flight<Tag> {
        self.sequence += 1;
        let expires_ms = self.doubt_ms.max(self.known.time_ms + self.request_life_ms());
        let request = WriteRequest {
            client: self.client,
            sequence: self.sequence,
            expires_ms,
            writes: Vec::new(),
        };
        let mut flight = Flight::new(request, now);
        flight.take_from(&mut self.waiting);
        // A request with no patient write needs little of the life that it is given for those.
        let slack =
            if self.is_shared && flight.is_brief() { RETRY_TIME / 2 } else { Duration::ZERO };
        if self.time_heard_at.is_none_or(|heard_at| heard_at + LOG_TIME_AGE_MAX + slack < now) {
            flight.probe =
                Some(WriteRequest { expires_ms: 0, writes: Vec::new(), ..flight.request });
        }
        flight
    }
}

fn size_time(bytes: usize) -> Duration {
    ATTEMPT_TIME_PER_KIB * (bytes >> 10) as u32
}

#[cfg(test)]
mod tests;
