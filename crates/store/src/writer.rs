//! A client's half of the write protocol, for one shard.
//!
//! One request is in flight at a time, and writes that arrive meanwhile go together in the next. A shard drops any
//! request older than the last that it ran for the client, so a request that timed out lands before its successor,
//! or never.

use std::collections::VecDeque;
use std::time::Duration;

use crate::request::{REQUEST_LIFE_MS, REQUEST_WRITES_MAX};
use crate::{Answer, Progress, Refusal, Reply, Time, Write, WriteRequest};

const WAITING_MAX: usize = 1024;
/// A request holds more only if it is a single write.
const REQUEST_BYTES_MAX: usize = 256 << 10;
/// With less time left an attempt would most likely turn a clean `Busy` into a `Timeout`.
const ATTEMPT_TIME_MIN: Duration = Duration::from_millis(2);
/// Leaves time to find the new leader when the old one is dead. Large requests get longer, and so do later attempts.
const ATTEMPT_TIME: Duration = Duration::from_millis(12);
const ATTEMPT_TIME_PER_KIB: Duration = Duration::from_micros(25);
/// Enough to be redirected and to learn the log time. Later attempts wait for an election, so they pause first.
const ATTEMPTS_WITHOUT_PAUSE: u32 = 3;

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

/// One attempt to send. The transport must deliver it at most once.
#[derive(Debug)]
pub struct Attempt<'a> {
    /// The replica to ask.
    pub replica: usize,
    /// What to send.
    pub request: &'a WriteRequest,
    /// When to stop waiting and report [`Answer::Unknown`].
    pub deadline: Time,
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
    Sent,
    MustPause,
    Paused,
}

#[derive(Debug)]
struct Flight<Tag> {
    request: WriteRequest,
    tags: Vec<Tag>,
    bytes: usize,
    deadline: Time,
    attempts: u32,
    /// Attempts that were not definitely refused, and so may have run.
    unknown: u32,
}

/// Orders, retries and ends one client's writes to one shard. `Tag` is how the caller tells its writes apart.
#[derive(Debug)]
pub struct Writer<Tag> {
    client: u128,
    replicas: usize,
    sequence: u64,
    leader: usize,
    known: Progress,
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
            phase: Phase::Ready,
            flight: None,
            waiting,
            ended,
        }
    }

    /// Queues a checked write behind the earlier ones. Deadlines must not fall from one write to the next.
    pub fn push(&mut self, write: Write, deadline: Time, tag: Tag) {
        if self.waiting.len() < WAITING_MAX {
            self.waiting.push_back((write, deadline, tag));
        } else {
            self.ended.push((tag, Ending::Busy));
        }
    }

    /// Passes on what other clients have learned of the shard, which saves attempts.
    pub fn learn(&mut self, leader: usize, time_ms: u64) {
        self.known.time_ms = self.known.time_ms.max(time_ms);
        if self.flight.is_none() && leader < self.replicas {
            self.leader = leader;
        }
    }

    /// The best guess at the leader.
    pub fn leader(&self) -> usize {
        self.leader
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
        if matches!(self.phase, Phase::Sent | Phase::Paused) {
            return Step::Wait;
        }
        if self.flight.as_ref().is_some_and(|flight| flight.deadline < now + ATTEMPT_TIME_MIN) {
            self.give_up();
        }
        if self.phase == Phase::MustPause {
            self.phase = Phase::Paused;
            return Step::Pause;
        }
        if self.flight.is_none() {
            self.flight = self.next_flight(now);
        }
        let Some(flight) = &mut self.flight else { return Step::Wait };
        self.phase = Phase::Sent;
        flight.attempts += 1;
        let time = ATTEMPT_TIME * (1 + flight.unknown)
            + ATTEMPT_TIME_PER_KIB * (flight.bytes >> 10) as u32;
        let deadline = flight.deadline.min(now + time);
        Step::Send(Attempt { replica: self.leader, request: &flight.request, deadline })
    }

    /// Ends a [`Step::Pause`].
    pub fn resume(&mut self) {
        assert_eq!(self.phase, Phase::Paused);
        self.phase = Phase::Ready;
    }

    /// Takes the end of the attempt last sent. The transport's own definite refusal is `NotLeader(None)`.
    pub fn handle_answer(&mut self, answer: Answer) {
        assert_eq!(self.phase, Phase::Sent);
        let flight = self.flight.as_mut().expect("an attempt was sent, so there is a flight");
        self.phase =
            if flight.attempts < ATTEMPTS_WITHOUT_PAUSE { Phase::Ready } else { Phase::MustPause };
        let next = (self.leader + 1) % self.replicas;
        match answer {
            Answer::Done(replies, progress) if replies.len() == flight.tags.len() => {
                self.known.position = self.known.position.max(progress.position);
                self.known.time_ms = self.known.time_ms.max(progress.time_ms);
                self.end(replies.into_iter().map(Ending::Saved));
            }
            Answer::Done(..) | Answer::Unknown => {
                flight.unknown += 1;
                self.leader = next;
            }
            Answer::Refused(Refusal::NotLeader(hint)) => {
                self.leader = hint.filter(|&leader| leader < self.replicas).unwrap_or(next);
            }
            Answer::Refused(Refusal::Expired { time_ms }) => {
                self.known.time_ms = self.known.time_ms.max(time_ms);
                if flight.unknown > 0 {
                    return self.give_up();
                }
                // No copy of the old request can run, so the same writes may go as a new one.
                self.sequence += 1;
                flight.request.sequence = self.sequence;
                flight.request.expires_ms = self.known.time_ms + REQUEST_LIFE_MS;
            }
            Answer::Refused(Refusal::Overloaded) => self.phase = Phase::MustPause,
            Answer::Refused(Refusal::NoRoom | Refusal::Invalid) => self.give_up(),
        }
    }

    fn give_up(&mut self) {
        let may_have_run = self.flight.as_ref().is_some_and(|flight| flight.unknown > 0);
        self.end(std::iter::repeat(if may_have_run { Ending::Timeout } else { Ending::Busy }));
    }

    fn end(&mut self, endings: impl Iterator<Item = Ending>) {
        let flight = self.flight.take().expect("only a flight can end");
        self.ended.extend(flight.tags.into_iter().zip(endings));
        self.phase = Phase::Ready;
    }

    fn next_flight(&mut self, now: Time) -> Option<Flight<Tag>> {
        while let Some((_, _, tag)) =
            self.waiting.pop_front_if(|(_, deadline, _)| *deadline < now + ATTEMPT_TIME_MIN)
        {
            self.ended.push((tag, Ending::Busy));
        }
        let deadline = self.waiting.front()?.1;
        let (mut writes, mut tags, mut bytes) = (Vec::new(), Vec::new(), 0);
        while let Some((write, _, tag)) = self.waiting.pop_front_if(|(write, ..)| {
            writes.is_empty()
                || (writes.len() < REQUEST_WRITES_MAX
                    && bytes + write.value_bytes() <= REQUEST_BYTES_MAX)
        }) {
            bytes += write.key.len() + write.value_bytes();
            writes.push(write);
            tags.push(tag);
        }
        self.sequence += 1;
        let expires_ms = self.known.time_ms + REQUEST_LIFE_MS;
        let request =
            WriteRequest { client: self.client, sequence: self.sequence, expires_ms, writes };
        Some(Flight { request, tags, bytes, deadline, attempts: 0, unknown: 0 })
    }
}
