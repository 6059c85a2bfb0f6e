//! A client's half of the write protocol, for one shard.
//!
//! One request is in flight at a time, and writes that arrive meanwhile go together in the next. A
//! shard drops any request older than the last that it ran for the client, so a request that timed
//! out lands before its successor, or never.

use std::collections::VecDeque;
use std::time::Duration;

use crate::gate::Verdict;
use crate::request::{REQUEST_LIFE_MS, REQUEST_WRITES_MAX};
use crate::{Answer, Progress, Refusal, Reply, Time, Write, WriteRequest};

const WAITING_MAX: usize = 1024;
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
/// A probe is answered without a flush, and giving up on it costs nothing.
const PROBE_TIME: Duration = Duration::from_millis(5);
/// An expiry counted from a log time older than this may be too near for the leader to accept.
const LOG_TIME_AGE_MAX: Duration = Duration::from_millis(1_200);

/// How a write ended.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Ending {
    /// It ran once and is saved.
    Saved(Reply),
    /// It has not run and never will.
    Busy,
    /// It may have run, or may yet, once.
    Timeout,
}

/// What a writer has learned of its shard.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Hints {
    /// The best guess at the leader.
    pub leader: usize,
    /// The latest log time heard.
    pub time_ms: u64,
    /// When that was.
    pub heard_at: Option<Time>,
}

/// One attempt to send. The transport must deliver it at most once.
#[derive(Debug)]
pub struct Attempt<'a> {
    /// The replica to ask.
    pub replica: usize,
    /// What to send.
    pub request: &'a WriteRequest,
    /// When to stop waiting and report [`Answer::Unknown`].
    pub deadline: Time,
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

#[derive(Debug)]
struct Flight<Tag> {
    request: WriteRequest,
    /// Each write's deadline and tag.
    tags: Vec<(Time, Tag)>,
    /// So many of its first writes have ended, and have no tags any more.
    timed_out: usize,
    bytes: usize,
    deadline: Time,
    attempts: u32,
    /// Attempts that were not definitely refused, and so may have run.
    unknown: u32,
    /// Attempts and probes that got no clear answer, or that had too little time.
    extensions: u32,
    /// The last attempt had all the time that was left.
    is_last_attempt: bool,
    /// It was shed, and stays here until then.
    held_until: Time,
    /// Sent in place of the request until it brings the log time. It has expired, so it never runs.
    /// Otherwise a dead leader and then a refusal as expired would make a needless `Timeout`.
    probe: Option<WriteRequest>,
    sent_at: Time,
}

impl<Tag> Flight<Tag> {
    /// Adds as many of the waiting writes as a request has room for.
    fn take_from(&mut self, waiting: &mut VecDeque<(Write, Time, Tag)>) {
        let writes = &mut self.request.writes;
        while let Some((write, deadline, tag)) = waiting.pop_front_if(|(write, ..)| {
            writes.is_empty()
                || (writes.len() < REQUEST_WRITES_MAX
                    && self.bytes + write.value_bytes() <= REQUEST_BYTES_MAX)
        }) {
            self.bytes += write.key.len() + write.value_bytes();
            writes.push(write);
            self.tags.push((deadline, tag));
        }
    }
}

/// Orders, retries and ends one client's writes to one shard. `Tag` is how the caller tells its
/// writes apart.
#[derive(Debug)]
pub struct Writer<Tag> {
    client: u128,
    replicas: usize,
    sequence: u64,
    leader: usize,
    known: Progress,
    time_heard_at: Option<Time>,
    phase: Phase,
    flight: Option<Flight<Tag>>,
    waiting: VecDeque<(Write, Time, Tag)>,
    ended: Vec<(Tag, Ending)>,
}

impl<Tag> Writer<Tag> {
    /// `client` must be random: no other writer to the shard may ever have used it.
    pub fn new(client: u128, replicas: usize) -> Self {
        let (waiting, ended, known) = Default::default();
        Self {
            client,
            replicas,
            sequence: 0,
            leader: 0,
            known,
            time_heard_at: None,
            phase: Phase::Ready,
            flight: None,
            waiting,
            ended,
        }
    }

    /// Goes on from an idle writer of the same client, which had come as far as this
    /// [`Writer::sequence`]. It must [learn](Writer::learn) that one's hints before it writes, so
    /// that none of its requests expires before one of that writer's.
    #[must_use]
    pub fn after(self, sequence: u64) -> Self {
        Self { sequence, ..self }
    }

    /// The number of its latest request.
    pub fn sequence(&self) -> u64 {
        self.sequence
    }

    /// Whether a further write would end as `Busy` at once.
    pub fn is_full(&self) -> bool {
        self.waiting.len() >= WAITING_MAX
    }

    /// Queues a checked write behind the earlier ones. Deadlines must not fall from one write to
    /// the next.
    pub fn push(&mut self, write: Write, deadline: Time, tag: Tag) {
        if !self.is_full() {
            self.waiting.push_back((write, deadline, tag));
        } else {
            self.ended.push((tag, Ending::Busy));
        }
    }

    /// What it knows that would save other writers to the shard some attempts.
    pub fn hints(&self) -> Hints {
        Hints { leader: self.leader, time_ms: self.known.time_ms, heard_at: self.time_heard_at }
    }

    /// Takes the hints of another writer.
    pub fn learn(&mut self, hints: Hints) {
        self.known.time_ms = self.known.time_ms.max(hints.time_ms);
        self.time_heard_at = self.time_heard_at.max(hints.heard_at);
        if self.flight.is_none() && self.phase == Phase::Ready && hints.leader < self.replicas {
            self.leader = hints.leader;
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

    /// Says what to do next. Call it after each of the other calls, then [`Writer::take_ended`].
    pub fn poll(&mut self, now: Time) -> Step<'_> {
        self.poll_through(now, |_, _, _| Some(Verdict::Go { patience: Duration::ZERO, places: 1 }))
    }

    /// The same, but each attempt must pass a gate, which is told its replica, its deadline and the
    /// least time that it needs for its size. If the gate has no verdict yet, nothing is sent until
    /// [`Writer::handle_verdict`].
    pub fn poll_through(
        &mut self,
        now: Time,
        mut gate: impl FnMut(usize, Time, Duration) -> Option<Verdict>,
    ) -> Step<'_> {
        let mut verdict = match self.phase {
            Phase::Sent | Phase::Paused | Phase::AtGate => return Step::Wait,
            Phase::Admitted(verdict) => {
                self.phase = Phase::Ready;
                Some(verdict)
            }
            Phase::Ready | Phase::MustPause => None,
        };
        self.end_until(now + ATTEMPT_TIME_MIN - Duration::from_nanos(1));
        let is_held = self.flight.as_ref().is_some_and(|flight| now < flight.held_until);
        if self.phase == Phase::MustPause || is_held {
            self.phase = Phase::Paused;
            return Step::Pause;
        }
        while let Some((deadline, bytes)) = self.first() {
            match verdict.take().or_else(|| gate(self.leader, deadline, size_time(bytes))) {
                Some(Verdict::Go { patience, places }) => {
                    return Step::Send(self.send(patience, places, now));
                }
                Some(Verdict::Refuse { until }) => self.end_until(until.max(deadline)),
                None => {
                    self.phase = Phase::AtGate;
                    break;
                }
            }
        }
        Step::Wait
    }

    /// Takes the verdict for which it has waited at a gate. If the next step is not to send, a
    /// place that this gave it is not used.
    pub fn handle_verdict(&mut self, verdict: Verdict) {
        assert_eq!(self.phase, Phase::AtGate);
        self.phase = Phase::Ready;
        match verdict {
            Verdict::Go { .. } => self.phase = Phase::Admitted(verdict),
            Verdict::Refuse { until } => self.end_until(until),
        }
    }

    /// The deadline and the size of the flight, or else of the first write that waits.
    fn first(&self) -> Option<(Time, usize)> {
        let waiting = || self.waiting.front().map(|(write, it, _)| (*it, write.value_bytes()));
        self.flight.as_ref().map(|flight| (flight.deadline, flight.bytes)).or_else(waiting)
    }

    /// Gives up the first writes, as far as they must end by `time`. No attempt is under way.
    fn end_until(&mut self, time: Time) {
        if self.flight.as_ref().is_some_and(|flight| flight.deadline <= time) {
            self.run_out(time);
        }
        while self.flight.is_none()
            && let Some((_, _, tag)) = self.waiting.pop_front_if(|(_, it, _)| *it <= time)
        {
            self.ended.push((tag, Ending::Busy));
        }
    }

    /// Gives up the writes of a request that must end by `time`, or too soon after the first for
    /// another attempt. The others keep their own deadlines.
    fn run_out(&mut self, time: Time) {
        let flight = self.flight.as_mut().expect("only a flight can run out");
        let time = time.max(flight.deadline + ATTEMPT_TIME);
        let due = flight.tags.iter().take_while(|(deadline, _)| *deadline <= time).count();
        if flight.unknown == 0 {
            self.put_back_after(due);
        } else if let Some(&(deadline, _)) = flight.tags.get(due) {
            // It may have run, so it must stay the same request.
            (flight.deadline, flight.timed_out) = (deadline, flight.timed_out + due);
            let timed_out = flight.tags.drain(..due).map(|(_, tag)| (tag, Ending::Timeout));
            return self.ended.extend(timed_out);
        }
        self.give_up();
    }

    fn send(&mut self, patience: Duration, places: u16, now: Time) -> Attempt<'_> {
        if self.flight.is_none() {
            self.flight = self.next_flight(now);
        }
        let flight = self.flight.as_mut().expect("a write waits");
        self.phase = Phase::Sent;
        flight.attempts += 1;
        flight.sent_at = now;
        let (request, time, size_time) = match &flight.probe {
            Some(probe) => (probe, PROBE_TIME, Duration::ZERO),
            None => (&flight.request, ATTEMPT_TIME, size_time(flight.bytes)),
        };
        let time = (time + size_time) * (1 + flight.extensions) + patience;
        let deadline = flight.deadline.min(now + time);
        flight.is_last_attempt = deadline == flight.deadline;
        Attempt { replica: self.leader, request, deadline, size_time, places }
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
            Answer::Done(replies, progress) if replies.len() == flight.request.writes.len() => {
                let seen = self.known.seen().max(progress.seen());
                (self.known.position, self.known.fingerprint) = (seen.position, seen.fingerprint);
                self.known.time_ms = self.known.time_ms.max(progress.time_ms);
                self.time_heard_at = self.time_heard_at.max(Some(flight.sent_at));
                let awaited = replies.into_iter().skip(flight.timed_out);
                self.end(awaited.map(Ending::Saved));
            }
            Answer::Done(..) | Answer::Unknown => {
                flight.unknown += u32::from(flight.probe.is_none());
                flight.extensions += 1;
                self.leader = after(self.leader);
            }
            Answer::Refused(Refusal::NotLeader(hint)) => {
                let hint = hint.filter(|&leader| leader < self.replicas);
                self.leader = hint.unwrap_or_else(|| after(self.leader));
            }
            Answer::Refused(Refusal::Expired { time_ms }) => {
                self.known.time_ms = self.known.time_ms.max(time_ms);
                self.time_heard_at = self.time_heard_at.max(Some(flight.sent_at));
                let was_probe = flight.probe.take().is_some();
                if flight.unknown > 0 {
                    return self.give_up();
                }
                // No copy of the old request can run, so the same writes may go as a new one.
                // Those that came during a probe join them, instead of waiting for a whole write.
                if was_probe {
                    flight.take_from(&mut self.waiting);
                }
                self.sequence += 1;
                flight.request.sequence = self.sequence;
                flight.request.expires_ms = self.known.time_ms + REQUEST_LIFE_MS;
            }
            Answer::Refused(Refusal::TooHeavy(count)) if flight.unknown == 0 => {
                self.put_back_after(count.max(1))
            }
            Answer::Refused(Refusal::Overloaded | Refusal::TooHeavy(_)) => {
                self.phase = Phase::MustPause
            }
            Answer::Refused(Refusal::Late) if flight.is_last_attempt => self.run_out(Time::ZERO),
            Answer::Refused(Refusal::Late) => flight.extensions += 1,
            Answer::Refused(Refusal::Shed) if flight.unknown > 0 => {
                // If an earlier attempt ran, a follower can tell.
                (self.leader, self.phase) = (after(self.leader), Phase::MustPause);
            }
            Answer::Refused(Refusal::Shed) => {
                // Prompt retries would only take the place of writes that can still be prompt.
                flight.held_until = flight.sent_at + ATTEMPT_TIME;
                let needed_until = flight.held_until + ATTEMPT_TIME;
                if flight.deadline < needed_until {
                    self.run_out(needed_until);
                }
            }
            Answer::Refused(Refusal::NoRoom) => self.give_up(),
            Answer::Refused(Refusal::Invalid | Refusal::OtherHistory) => {
                // The fault may be that one server's, so the next write starts with another.
                self.leader = after(self.leader);
                self.give_up();
            }
        }
    }

    /// Keeps the first `count` writes of a request that cannot have run. The rest wait again.
    fn put_back_after(&mut self, count: usize) {
        let flight = self.flight.as_mut().expect("only a flight can be split");
        let count = count.min(flight.tags.len());
        for (write, (deadline, tag)) in
            flight.request.writes.drain(count..).zip(flight.tags.drain(count..)).rev()
        {
            self.waiting.push_front((write, deadline, tag));
        }
        self.sequence += 1;
        flight.request.sequence = self.sequence;
    }

    fn give_up(&mut self) {
        let may_have_run = self.flight.as_ref().is_some_and(|flight| flight.unknown > 0);
        self.end(std::iter::repeat(if may_have_run { Ending::Timeout } else { Ending::Busy }));
    }

    fn end(&mut self, endings: impl Iterator<Item = Ending>) {
        let flight = self.flight.take().expect("only a flight can end");
        self.ended.extend(flight.tags.into_iter().map(|(_, tag)| tag).zip(endings));
        self.phase = Phase::Ready;
    }

    fn next_flight(&mut self, now: Time) -> Option<Flight<Tag>> {
        let deadline = self.waiting.front()?.1;
        self.sequence += 1;
        let expires_ms = self.known.time_ms + REQUEST_LIFE_MS;
        let request = WriteRequest {
            client: self.client,
            sequence: self.sequence,
            expires_ms,
            writes: Vec::new(),
        };
        let time_is_stale =
            self.time_heard_at.is_none_or(|heard_at| heard_at + LOG_TIME_AGE_MAX < now);
        let probe = time_is_stale.then(|| WriteRequest { expires_ms: 0, ..request.clone() });
        let mut flight = Flight {
            request,
            tags: Vec::new(),
            timed_out: 0,
            bytes: 0,
            deadline,
            attempts: 0,
            unknown: 0,
            extensions: 0,
            is_last_attempt: false,
            held_until: now,
            probe,
            sent_at: now,
        };
        flight.take_from(&mut self.waiting);
        Some(flight)
    }
}

fn size_time(bytes: usize) -> Duration {
    ATTEMPT_TIME_PER_KIB * (bytes >> 10) as u32
}

#[cfg(test)]
mod tests;
