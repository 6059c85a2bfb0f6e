//! Brief reads, which run on the core that read them and leave nothing behind.
//!
//! Such a read has no record, timer, account or claim, and its answer is not kept. The watermark
//! alone stops its attempt from running twice, so the pieces of two runs are never mixed. A caller
//! that has lost the answer is told that it is forgotten, and makes a new attempt.
//!
//! Whatever does not go that simply gets a record after all, and goes on as any request does: a
//! read that must wait for a core, or an answer that must wait for the link or for a grant.

use std::collections::VecDeque;
use std::ops::Range;
use std::time::Duration;

use slab::Slab;

use super::request::{Arriving, Stage};
use super::{Answer, BriefRead, Drain, RequestHandle, Server, Target};
use crate::credit::Event;
use crate::message::Inbound;
use crate::settings::CALL_WIRE_BYTES;
use crate::support::scale;
use crate::tuning::{ADMISSION_SHARE, UPLINK_LEAD};
use crate::wire::{Announce, Frame, Kind, Packer, Reason, Report};
use crate::{Buffer, Status, Time};

/// The most that wait for a core or are running, and the most losses that one send reports.
const OPEN_MAX: usize = 256;

/// After a loss, a session's answers are kept for this long, which covers the retries of a call. On
/// a path that loses datagrams, an answer of many would otherwise seldom come whole.
const KEEP_FOR: Duration = Duration::from_millis(50);

/// What a session remembers of its brief reads.
#[derive(Default)]
pub(super) struct Trace {
    /// The attempts that were last answered together, and when.
    answered: Range<u64>,
    answered_at: Time,
    keeps_answers_until: Time,
}

/// A read that has been taken in, and has not been answered.
#[derive(Clone, Copy)]
struct Open {
    session: usize,
    serial: u64,
    announce: Announce,
    target: Target,
    arrived_at: Time,
    /// Its time in the socket.
    wait: Duration,
}

/// An answer that leaves with the lane's next send.
struct Reply {
    session: usize,
    attempt: u64,
    body: Buffer,
    /// Until it has been packed.
    report: Option<Report>,
    sent_bytes: u32,
}

/// One lane's.
#[derive(Default)]
pub(super) struct Briefs {
    is_on: bool,
    open: Slab<Open>,
    /// Those that no core has taken, each with its session and cost, and the sum of those costs.
    waiting: VecDeque<(BriefRead, usize, Duration)>,
    waiting_cost: Duration,
    replies: VecDeque<Reply>,
    reply_bytes: u32,
}

impl Briefs {
    pub(super) fn is_empty(&self) -> bool {
        self.open.is_empty() && self.replies.is_empty()
    }

    /// The session whose replies are next to leave.
    pub(super) fn next_session(&self) -> Option<usize> {
        self.replies.front().map(|reply| reply.session)
    }

    /// Packs those replies if they are `session`'s, as far as they fit.
    pub(super) fn pack(&mut self, session: usize, packer: &mut Packer<'_>) {
        while packer.has_room()
            && let Some(reply) = self.replies.front_mut().filter(|it| it.session == session)
        {
            let (attempt, size) = (reply.attempt, reply.body.len() as u32);
            let (status, rest) = (Status::Ok, &reply.body[reply.sent_bytes as usize..]);
            reply.sent_bytes += match reply.report.take() {
                Some(report) => packer
                    .message(Frame::Reply { attempt, status, size, report, is_final: true }, rest),
                None => packer.data(attempt, reply.sent_bytes, rest),
            };
            if reply.sent_bytes == size {
                self.reply_bytes -= size;
                self.replies.pop_front();
            }
        }
    }
}

impl Server {
    /// For a host that [takes](Self::take_brief_reads) brief reads. Otherwise they are jobs.
    #[must_use]
    pub fn with_brief_reads(mut self) -> Self {
        self.briefs.is_on = true;
        self
    }

    /// Whether any wait to be taken. [`due_at`](crate::Machine::due_at) says nothing of them.
    pub fn has_brief_reads(&self) -> bool {
        !self.briefs.waiting.is_empty()
    }

    /// Takes the next reads of one caller, whose answers can share a send, up to about `time` of
    /// work. The rest stay, for any core.
    pub fn take_brief_reads(&mut self, mut time: Duration, reads: &mut Vec<BriefRead>) {
        let Briefs { waiting, waiting_cost, .. } = &mut self.briefs;
        let first = waiting.front().map(|&(_, session, _)| session);
        while !time.is_zero()
            && let Some((read, _, cost)) = waiting.pop_front_if(|it| Some(it.1) == first)
        {
            (time, *waiting_cost) = (time.saturating_sub(cost), *waiting_cost - cost);
            reads.push(read);
        }
    }

    /// Takes back a read that may not run at once. It becomes a job, or waits at its sender.
    pub fn queue_brief_read(&mut self, now: Time, read: BriefRead) {
        let open = self.close_brief(read.handle);
        let Some(key) = open.and_then(|open| self.record_brief(now, &open)) else { return };
        let size = read.payload.len() as u32;
        let mut inbound = Inbound::new(size, (size, size), size);
        inbound.insert(0, &read.payload, &self.link);
        self.requests[key].stage = Stage::Arriving(Arriving::new(inbound));
        if self.take_room(key) {
            self.admit(now, read.arrived_at, key);
        } else {
            self.wait_for_room(now, key);
        }
    }

    /// Offers an announcement, and the bytes that came with it. Returns whether it was dealt with.
    /// If not, it has left no trace.
    pub(super) fn open_brief(
        &mut self,
        (now, at): (Time, Time),
        session: usize,
        announce: &Announce,
        payload: &[u8],
    ) -> bool {
        if payload.len() != announce.size as usize {
            return false;
        }
        let Some(target) = self.brief_target(now - at, session, announce) else { return false };
        if self.ignores((now, at), target, announce) {
            return true;
        }
        if let Some(bytes) = self.unbooked_in.add(payload.len() + CALL_WIRE_BYTES) {
            self.link.book(now, bytes.min(self.link.window_bytes()));
        }
        let this = &mut self.sessions[session];
        this.close_without_record(announce.attempt);
        this.running += 1;
        self.next_serial += 1;
        let (serial, announce, wait) = (self.next_serial, *announce, now - at);
        let open = Open { session, serial, announce, target, arrived_at: at, wait };
        let read = BriefRead {
            handle: RequestHandle { key: self.briefs.open.insert(open), serial },
            target,
            payload: payload.into(),
            is_traced: announce.is_traced,
            arrived_at: at,
            deadline: at + announce.timeout,
            priority: announce.priority,
        };
        let cost = self.workers.cost(target);
        self.briefs.waiting_cost += cost;
        self.briefs.waiting.push_back((read, session, cost));
        true
    }

    /// What the request is for, if it may be a brief read.
    fn brief_target(&self, wait: Duration, session: usize, announce: &Announce) -> Option<Target> {
        let (briefs, session, attempt) = (&self.briefs, &self.sessions[session], announce.attempt);
        let is_new = (session.floor..u64::MAX).contains(&attempt)
            && !session.has_forgotten(attempt)
            && session.requests.get(attempt).is_none();
        // More than this is better spread over the cores.
        let has_room =
            briefs.waiting_cost < self.settings.queue_target() && briefs.open.len() < OPEN_MAX;
        let may_be_brief = briefs.is_on
            && announce.kind != Kind::Write
            && is_new
            && has_room
            && wait + briefs.waiting_cost <= scale(self.settings.core_wait_max, ADMISSION_SHARE)
            && self.drain != Drain::Closed
            // Under heavy loss the watermark might pass a lost attempt.
            && !session.gaps.are_many();
        let target = may_be_brief.then(|| self.workers.find(announce.method, false))??;
        (!target.is_write && self.workers.runs_at_once(target)).then_some(target)
    }

    /// Ends a brief read. Any other handle gets its answer back.
    pub(super) fn answer_brief(
        &mut self,
        now: Time,
        handle: RequestHandle,
        answer: Answer,
    ) -> Option<Answer> {
        let Some(open) = self.close_brief(handle) else { return Some(answer) };
        match answer {
            Answer::Response(Status::Ok, body) if self.may_send_and_forget(now, &open, &body) => {
                self.send_and_forget(now, &open, body);
            }
            answer => {
                let key = self.record_brief(now, &open)?;
                self.enter(key, Stage::Running { has_handler: true });
                self.end_job(now, key, answer);
            }
        }
        None
    }

    /// The send queue would hold back no response that this lets go.
    fn may_send_and_forget(&self, now: Time, open: &Open, body: &[u8]) -> bool {
        let link_wait =
            || self.link.uplink.wait(now) + self.settings.transfer_time(self.briefs.reply_bytes);
        body.len() <= open.announce.response_grant.min(self.link.window_bytes()) as usize
            && now >= self.sessions[open.session].brief.keeps_answers_until
            && (body.len() <= self.settings.tiny_bytes()
                || self.send_queue.len() == 0 && link_wait() <= 3 * UPLINK_LEAD)
    }

    fn send_and_forget(&mut self, now: Time, open: &Open, body: Buffer) {
        let &Open { session, announce, target, arrived_at, wait, .. } = open;
        let overload = &self.link.service(target).overload;
        overload.count((&self.link, self.lane), Event::Served, 1);
        let load = (overload.load() * 255.0) as u8;
        let report = Some(self.reporter(now).report((&announce, arrived_at), wait, load));
        self.answers_saved = self.answers_saved.saturating_add(1);
        self.tallies.count(Some(target), |tally| {
            tally.answered += 1;
            tally.latency.record(now - arrived_at);
        });
        let Trace { answered, answered_at, .. } = &mut self.sessions[session].brief;
        let first = if *answered_at == now { answered.start } else { announce.attempt };
        (*answered, *answered_at) = (first..announce.attempt + 1, now);
        self.briefs.reply_bytes += body.len() as u32;
        let reply = Reply { session, attempt: announce.attempt, body, report, sent_bytes: 0 };
        self.briefs.replies.push_back(reply);
    }

    /// Does nothing unless `handle` names a brief read that is open.
    pub(super) fn drop_brief(&mut self, handle: RequestHandle) {
        self.close_brief(handle);
    }

    /// `None` unless `handle` names a brief read that is open. Otherwise its record, if it got one.
    pub(super) fn record_running_brief(
        &mut self,
        now: Time,
        handle: RequestHandle,
    ) -> Option<Option<usize>> {
        self.close_brief(handle).map(|open| self.record_brief(now, &open))
    }

    fn close_brief(&mut self, handle: RequestHandle) -> Option<Open> {
        self.briefs.open.get(handle.key).filter(|open| open.serial == handle.serial)?;
        let open = self.briefs.open.remove(handle.key);
        self.sessions[open.session].running -= 1;
        Some(open)
    }

    /// Makes the record that the read would have had, unless its caller has finished with it.
    fn record_brief(&mut self, now: Time, open: &Open) -> Option<usize> {
        let &Open { session, announce, target, arrived_at, wait, .. } = open;
        if announce.attempt < self.sessions[session].floor {
            self.tallies.count(Some(target), |tally| tally.abandoned += 1);
            return None;
        }
        let announce = self.believed(now, session, &announce);
        let key =
            self.make_record(arrived_at, session, &announce, (Some(target), announce.is_traced))?;
        self.requests[key].wait = wait;
        Some(key)
    }

    /// Answers a probe for a read that has been here, and has no record.
    pub(super) fn on_probe_of_brief(
        &mut self,
        (now, at): (Time, Time),
        session: usize,
        announce: &Announce,
    ) {
        let Trace { answered, answered_at, .. } = &self.sessions[session].brief;
        let has_crossed_its_answer =
            answered.contains(&announce.attempt) && at < *answered_at + 2 * announce.round_trip();
        // A lane that is behind has many that have.
        if has_crossed_its_answer || self.backlog.is_present(now) {
            return;
        }
        let is_it = |it: &Open| (it.session, it.announce.attempt) == (session, announce.attempt);
        if self.briefs.open.iter().any(|(_, open)| is_it(open)) {
            self.pong(now, session, announce.sent_at);
        } else {
            self.report_forgotten(now, session, announce.attempt);
        }
    }

    /// Tells a caller that has lost an answer to make a new attempt.
    pub(super) fn report_forgotten(&mut self, now: Time, key: usize, attempt: u64) {
        let session = &mut self.sessions[key];
        session.brief.keeps_answers_until = now + KEEP_FOR;
        if session.turned_away.len() < OPEN_MAX {
            session.turned_away.push((attempt, Reason::Forgotten));
        } else {
            self.counters.unanswered += 1;
        }
        self.answer_in_spare_time(now, key);
    }
}
