//! The answers to reads that have no record. They are sent once, and not kept.
//!
//! A caller that has lost one is told that it is forgotten, and makes a new attempt. So the pieces
//! of two answers are never mixed.
//!
//! A page waits for its last call, and each send wakes its caller. So a large batch's answers are
//! held while it has more reads here, and leave with its next grant, or with its last answer.

use std::collections::VecDeque;
use std::ops::Range;
use std::time::Duration;

use super::Server;
use super::outbox::Urgency;
use super::reads::Read;
use super::transmit::Reporter;
use crate::credit::Event;
use crate::tuning::{REFUSAL_MARGIN_PARTS, UPLINK_LEAD};
use crate::wire::{Announce, Frame, Packer, Reason};
use crate::{Buffer, Status, Time};

/// After a loss, a session's answers are kept for this long, which covers the retries of a call. On
/// a path that loses datagrams, an answer of many would otherwise seldom come whole.
const KEEP_FOR: Duration = Duration::from_millis(50);

/// The most batches of one lane whose answers are held.
const BATCHES_MAX: usize = 32;
/// This much is worth a send of its own, and the link should not idle while more gathers.
const HELD_BYTES_MAX: usize = 48 << 10;
/// The most words about attempts without records that one send carries.
const WORDS_MAX: usize = 256;

/// What a session remembers of these answers.
#[derive(Default)]
pub(super) struct Replied {
    /// The attempts that were last answered together, and when.
    attempts: Range<u64>,
    at: Time,
    keeps_answers_until: Time,
}

impl Replied {
    /// Whether a probe that came `at` that time left its caller before the answer got there.
    pub(super) fn has_crossed(&self, at: Time, probe: &Announce) -> bool {
        self.attempts.contains(&probe.attempt) && at < self.at + 2 * probe.round_trip()
    }

    fn note(&mut self, now: Time, attempt: u64) {
        let Range { start, end } = if self.at == now { self.attempts.clone() } else { attempt..0 };
        (self.attempts, self.at) = (start.min(attempt)..end.max(attempt + 1), now);
    }
}

struct Reply {
    session: usize,
    attempt: u64,
    body: Buffer,
    /// Until it has been packed.
    head: Option<Head>,
    sent_bytes: u32,
}

/// What its report is made of.
#[derive(Clone, Copy, PartialEq, Eq)]
struct Head {
    sent_at: u16,
    announced_at: Time,
    wait: Duration,
    load: u8,
}

/// A page's reads on one session, while any of them is queued or running.
struct Batch {
    /// Its session and priority. Two pages seldom share those, and then only wait for each other.
    name: (usize, u8),
    open_reads: u32,
    /// What its first read waited. The others wait for their own page, which says nothing of us.
    wait: Duration,
    held: Vec<Reply>,
    held_bytes: usize,
    send_by: Time,
}

/// One lane's.
#[derive(Default)]
pub(super) struct Replies {
    /// Those that leave with the lane's next sends.
    leaving: VecDeque<Reply>,
    leaving_bytes: u32,
    batches: Vec<Batch>,
}

impl Replies {
    pub(super) fn is_empty(&self) -> bool {
        self.leaving.is_empty() && self.batches.is_empty()
    }

    pub(super) fn due_at(&self) -> Time {
        let first = if self.leaving.is_empty() { Time::NEVER } else { Time::ZERO };
        self.batches.iter().map(|batch| batch.send_by).fold(first, Time::min)
    }

    /// The session whose replies are next to leave.
    pub(super) fn next_session(&self) -> Option<usize> {
        self.leaving.front().map(|reply| reply.session)
    }

    pub(super) fn are_leaving(&self, session: usize) -> bool {
        self.leaving.iter().any(|reply| reply.session == session)
    }

    /// Whether answers will soon be sent to the page of this request.
    pub(super) fn are_coming(&self, session: usize, announce: &Announce) -> bool {
        self.batch_of(session, announce).is_some()
    }

    fn batch_of(&self, session: usize, announce: &Announce) -> Option<usize> {
        self.batches.iter().position(|it| it.name == (session, announce.priority))
    }

    /// Has the answers to a read's batch wait for it. Returns whether there was room for that.
    pub(super) fn await_read(&mut self, read: &mut Read) -> bool {
        let position = self.batch_of(read.session, &read.announce).unwrap_or(self.batches.len());
        if position == self.batches.len() && position < BATCHES_MAX {
            self.batches.push(Batch {
                name: (read.session, read.announce.priority),
                open_reads: 0,
                wait: read.wait,
                held: Vec::with_capacity(usize::from(read.announce.siblings) + 1),
                held_bytes: 0,
                send_by: Time::NEVER,
            });
        }
        let Some(batch) = self.batches.get_mut(position) else { return false };
        (batch.open_reads, read.wait) = (batch.open_reads + 1, batch.wait);
        true
    }

    /// Packs the replies that are next if they are `session`'s, as far as they fit.
    pub(super) fn pack(
        &mut self,
        session: usize,
        reporter: &Reporter<'_>,
        packer: &mut Packer<'_>,
    ) {
        let mut last = None;
        while packer.has_room()
            && let Some(reply) = self.leaving.front_mut().filter(|it| it.session == session)
        {
            let (attempt, size) = (reply.attempt, reply.body.len() as u32);
            let (status, rest) = (Status::Ok, &reply.body[reply.sent_bytes as usize..]);
            reply.sent_bytes += match reply.head.take() {
                Some(head @ Head { sent_at, announced_at, wait, load }) => {
                    last.take_if(|(other, _)| *other != head);
                    let new = || (head, reporter.report((sent_at, announced_at), wait, load));
                    let (_, report) = *last.get_or_insert_with(new);
                    let frame = Frame::Reply { attempt, status, size, report, is_final: true };
                    packer.message(frame, rest)
                }
                None => packer.data(attempt, reply.sent_bytes, rest),
            };
            if reply.sent_bytes == size {
                self.leaving_bytes -= size;
                self.leaving.pop_front();
            }
        }
    }

    fn send(&mut self, now: Time, reply: Reply, replied: &mut Replied) {
        replied.note(now, reply.attempt);
        self.leaving_bytes += reply.body.len() as u32;
        self.leaving.push_back(reply);
    }
}

impl Server {
    /// The send queue would hold back no response that this lets go.
    pub(super) fn may_send_and_forget(&self, now: Time, read: &Read, body: &[u8]) -> bool {
        let ahead = || self.settings.transfer_time(self.replies.leaving_bytes);
        body.len() <= read.announce.response_grant.min(self.link.window_bytes()) as usize
            && now >= self.sessions[read.session].replied.keeps_answers_until
            && (body.len() <= self.settings.tiny_bytes()
                || self.send_queue.len() == 0
                    && self.link.uplink.wait(now) + ahead() <= 3 * UPLINK_LEAD)
    }

    pub(super) fn send_and_forget(
        &mut self,
        now: Time,
        (read, is_awaited): (&Read, bool),
        body: Buffer,
    ) {
        let &Read { session, ref announce, announced_at, target, wait, .. } = read;
        self.shedder.count(target, Event::Served, 1);
        let load = self.shedder.load(target);
        self.tallies.count(Some(target), |tally| {
            tally.answered += 1;
            tally.latency.record(now - announced_at);
        });
        let head = Some(Head { sent_at: announce.sent_at, announced_at, wait, load });
        let reply = Reply { session, attempt: announce.attempt, body, head, sent_bytes: 0 };
        let Some(position) = is_awaited.then(|| self.replies.batch_of(session, announce)).flatten()
        else {
            return self.replies.send(now, reply, &mut self.sessions[session].replied);
        };
        let batch = &mut self.replies.batches[position];
        // A batch that is being served gets a grant sooner than this.
        let longest = self.bounds.unasked();
        let spare = (announced_at + announce.timeout - now) / REFUSAL_MARGIN_PARTS;
        batch.send_by = batch.send_by.min(now + longest.min(spare));
        batch.held_bytes += reply.body.len();
        batch.held.push(reply);
        if batch.held_bytes >= HELD_BYTES_MAX {
            self.release_batch(now, position);
        }
    }

    /// Follows the end of every read, whether it was answered or not.
    pub(super) fn note_read_ended(&mut self, now: Time, read: &Read, is_awaited: bool) {
        if !is_awaited {
            return;
        }
        let position = self.replies.batch_of(read.session, &read.announce).expect("it is open");
        self.replies.batches[position].open_reads -= 1;
        if self.replies.batches[position].open_reads == 0 {
            self.release_batch(now, position);
            self.replies.batches.swap_remove(position);
            if !self.sessions[read.session].sending.is_empty() {
                self.outbox.send(read.session, Urgency::Now);
            }
        }
    }

    /// Lets go of what is held for `session`.
    pub(super) fn release_replies(&mut self, now: Time, session: usize) {
        self.release_batches(now, |batch| batch.name.0 == session);
    }

    pub(super) fn release_overdue_replies(&mut self, now: Time) {
        self.release_batches(now, |batch| batch.send_by <= now);
    }

    fn release_batches(&mut self, now: Time, is_due: impl Fn(&Batch) -> bool) {
        for position in 0..self.replies.batches.len() {
            if is_due(&self.replies.batches[position]) {
                self.release_batch(now, position);
            }
        }
    }

    fn release_batch(&mut self, now: Time, position: usize) {
        let batch = &mut self.replies.batches[position];
        (batch.held_bytes, batch.send_by) = (0, Time::NEVER);
        let (mut held, session) =
            (std::mem::take(&mut batch.held), &mut self.sessions[batch.name.0]);
        held.drain(..).for_each(|reply| self.replies.send(now, reply, &mut session.replied));
        self.replies.batches[position].held = held;
    }

    /// Tells a caller that has lost an answer to make a new attempt.
    pub(super) fn report_forgotten(&mut self, now: Time, session: usize, attempt: u64) {
        self.sessions[session].replied.keeps_answers_until = now + KEEP_FOR;
        self.tell_without_record(now, session, Frame::refusal(attempt, Reason::Forgotten));
    }

    pub(super) fn tell_without_record(&mut self, now: Time, session: usize, word: Frame) {
        let words = &mut self.sessions[session].words;
        if words.len() < WORDS_MAX {
            words.push(word);
        } else {
            self.counters.unanswered += 1;
        }
        self.outbox.send(session, Urgency::InSpareTime(now));
    }
}
