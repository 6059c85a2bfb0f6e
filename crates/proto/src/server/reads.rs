//! Whole reads of methods that end in one short turn. They leave nothing behind.
//!
//! Such a read has no record, timer or account. If it is brief it runs on the core that read it.
//! Otherwise it joins a *run*: reads that came together, and are admitted, queued and started as
//! one job. The watermark alone stops its attempt from running twice.
//!
//! Whatever does not go that simply gets a record after all, and goes on as any request does: a
//! read that cannot start in time or that waits, or an answer that needs the link or a grant.

use std::collections::VecDeque;
use std::ops::RangeBounds;
use std::time::Duration;

use slab::Slab;
use smallvec::SmallVec;

use super::admission::{self, Batch, State, Verdict};
use super::request::{Arriving, Request, Stage};
use super::{Answer, Commitment, Drain, Job, Ready, RequestHandle, Server, Target};
use crate::message::{Bar, Inbound};
use crate::wire::{Announce, Frame, Kind};
use crate::{Buffer, Status, Time};

/// The most that wait for a core or are running.
const OPEN_MAX: usize = 1024;

/// What a read's record would say, if it had one.
#[derive(Clone, Copy)]
pub(super) struct Read {
    pub(super) session: usize,
    pub(super) announce: Announce,
    pub(super) announced_at: Time,
    pub(super) target: Target,
    pub(super) was_granted: bool,
    pub(super) wait: Duration,
    pub(super) bar: Bar,
}

/// A read that has been taken in, and has not been answered.
struct Open {
    read: Read,
    serial: u64,
    /// Whether its batch's answers wait for it.
    is_awaited: bool,
    is_given_up: bool,
}

/// Where a read can go.
#[derive(Clone, Copy)]
enum Place {
    Inline,
    LastRun,
    NewRun(Run),
}

/// The last run that was made, which takes more reads until it is polled.
#[derive(Clone, Copy)]
struct Run {
    /// Of its first read, as are the next three.
    serial: u64,
    session: usize,
    target: Target,
    arrived_at: Time,
    start_in: Duration,
    reads_max: u32,
}

/// One lane's.
#[derive(Default)]
pub(super) struct Reads {
    is_on: bool,
    open: Slab<Open>,
    /// The brief ones that no core has taken, with their sessions and costs, and the sum of those.
    brief: VecDeque<(Ready, usize, Duration)>,
    brief_cost: Duration,
    /// The part of that sum which came in a row from the last one's session.
    last_callers_cost: Duration,
    last_run: Option<Run>,
    /// Whether that has grown since its claim was made. All cores share what a claim writes.
    is_claim_short: bool,
}

impl Reads {
    pub(super) fn is_empty(&self) -> bool {
        self.open.is_empty()
    }

    /// The cost of the brief ones that a read of `session` would directly follow, if they are its.
    fn own_cost(&self, session: usize) -> Duration {
        match self.brief.back() {
            Some(&(_, last, _)) if last == session => self.last_callers_cost.min(self.brief_cost),
            _ => Duration::ZERO,
        }
    }
}

impl Server {
    /// For a host that [takes](Self::take_brief_reads) brief reads, and jobs of several requests.
    /// Otherwise every request has a record and a job.
    #[must_use]
    pub fn with_brief_reads(mut self) -> Self {
        self.reads.is_on = true;
        self
    }

    /// Whether any wait to be taken. [`due_at`](crate::Machine::due_at) says nothing of them.
    pub fn has_brief_reads(&self) -> bool {
        !self.reads.brief.is_empty()
    }

    /// Takes the next reads of one caller, whose answers can share a send, up to about `time` of
    /// work. The rest stay, for any core.
    pub fn take_brief_reads(&mut self, mut time: Duration, reads: &mut Vec<Ready>) {
        let Reads { brief, brief_cost, .. } = &mut self.reads;
        let first = brief.front().map(|&(_, session, _)| session);
        while !time.is_zero()
            && let Some((read, _, cost)) = brief.pop_front_if(|it| Some(it.1) == first)
        {
            (time, *brief_cost) = (time.saturating_sub(cost), *brief_cost - cost);
            reads.push(read);
        }
    }

    /// Takes back a request that its core has not started. It is queued, or waits at its sender.
    pub fn give_back(&mut self, now: Time, ready: Ready) {
        let Ready { handle, payload, arrived_at, .. } = ready;
        let Some(Open { read, is_awaited, .. }) = self.close_read(handle) else {
            self.answer(now, handle, Answer::Busy);
            return;
        };
        if let Some(place) = self.find_run((now, arrived_at), &read) {
            self.put_read((now, arrived_at), read, payload, place);
            self.fit_claims();
        } else if !self.rejoin_tail(now, &read)
            && let Some(key) = self.record_read(now, &read)
        {
            let size = payload.len() as u32;
            let mut inbound = Inbound::new(size, (size, size), size);
            inbound.insert(0, &payload, &self.link);
            self.requests[key].stage = Stage::Arriving(Arriving::new(inbound));
            match self.take_room(key) {
                true => self.admit(now, arrived_at, key),
                false => self.wait_for_room(now, key),
            }
        }
        self.note_read_ended(now, &read, is_awaited);
    }

    /// Offers a new read, and the bytes that came with it `at` that time. Returns whether it was
    /// dealt with. If not, it has left no trace.
    pub(super) fn open_read(&mut self, (now, at): (Time, Time), read: Read, bytes: &[u8]) -> bool {
        if bytes.len() != read.announce.size as usize || !self.needs_no_record(&read) {
            return false;
        }
        let Some(place) = self.find_place((now, at), &read) else { return false };
        if !self.ignores((now, read.announced_at), read.target, &read.announce) {
            self.close_without_record(now, &read);
            self.put_read((now, at), read, bytes.into(), place);
        }
        true
    }

    /// Has a read whose last bytes came `at` that time trade its record for a place. Returns
    /// whether it could.
    pub(super) fn give_up_record(&mut self, (now, at): (Time, Time), key: usize) -> bool {
        let Some(read) = self.as_read(key) else { return false };
        let Some(place) = self.find_place((now, at), &read) else { return false };
        let payload = self.requests[key].arriving().inbound.take_bytes();
        self.forget(key);
        self.put_read((now, at), read, payload, place);
        true
    }

    /// Runs a deferred read from the `bytes` of its probe, if a new one would run at once. Returns
    /// whether it does. After a stall most have such a copy just behind them in the socket, and a
    /// grant would cost more than the read.
    pub(super) fn run_probe(&mut self, (now, at): (Time, Time), key: usize, bytes: &[u8]) -> bool {
        let request = &self.requests[key];
        let is_whole = request.is_deferred()
            && bytes.len() == request.announce.size as usize
            && !request.bar.is_down();
        let read = is_whole.then(|| self.as_read(key)).flatten();
        let Some(read) = read.filter(|it| self.runs_inline((now, at), it)) else { return false };
        self.forget(key);
        let read = Read { wait: at - read.announced_at, ..read };
        self.put_read((now, at), read, bytes.into(), Place::Inline);
        true
    }

    /// `None` if it must keep its record. A large one does, so that its bytes stay in its account.
    fn as_read(&self, key: usize) -> Option<Read> {
        let request @ &Request { session, announce, announced_at, was_granted, wait, bar, .. } =
            &self.requests[key];
        let target = request.target();
        let read = Read { session, announce, announced_at, target, was_granted, wait, bar };
        let may_give_it_up = announce.size <= self.link.window_bytes()
            && self.needs_no_record(&read)
            && request.room_bytes == announce.size as usize
            && request.tail.waiting() == 0;
        may_give_it_up.then_some(read)
    }

    fn needs_no_record(&self, read: &Read) -> bool {
        self.reads.is_on
            && self.reads.open.len() < OPEN_MAX
            && read.announce.kind != Kind::Write
            && !(read.announce.is_standby() || read.announce.binds_late())
            && !read.target.is_write
            && self.drain != Drain::Closed
            // Under heavy loss the watermark might pass a lost attempt.
            && !self.sessions[read.session].gaps.are_many()
    }

    #[inline(always)]
    fn decide_read(&self, now: Time, read: &Read, state: State<'_>) -> Verdict {
        let &Read { announce: ref head, announced_at, target, was_granted, .. } = read;
        let batch = Batch { head, announced_at, was_granted, was_let_in: was_granted, state };
        admission::decide(&self.bounds, &self.forecast(now, target), batch)
    }

    #[inline(always)]
    fn runs_inline(&self, (now, arrived_at): (Time, Time), read: &Read) -> bool {
        let (inline_work, own) = (self.reads.brief_cost, self.reads.own_cost(read.session));
        self.decide_read(now, read, State::JustRead { arrived_at, inline_work, own })
            == Verdict::Run
    }

    /// Where a whole read is to go. If nowhere, it needs a record.
    #[inline(always)]
    fn find_place(&mut self, times: (Time, Time), read: &Read) -> Option<Place> {
        if self.runs_inline(times, read) { Some(Place::Inline) } else { self.find_run(times, read) }
    }

    /// The run that a read is to be queued in. If there is none, it needs a record.
    fn find_run(&mut self, (now, arrived_at): (Time, Time), read: &Read) -> Option<Place> {
        let &Read { session, target, .. } = read;
        let fits_last_run = self.reads.last_run.zip(self.jobs.back()).is_some_and(|(run, job)| {
            (run.serial, run.session, run.target)
                == (job.requests[0].handle.serial, session, target)
                && run.arrived_at <= arrived_at
                && job.requests.len() < run.reads_max as usize
        });
        if !fits_last_run {
            self.fit_claims();
            // A long read's answer must tell of its cost.
            if !self.workers.is_plain(target) || self.is_long(target) {
                return None;
            }
        }
        match self.decide_read(now, read, State::Unrecorded { arrived_at, fits_last_run }) {
            Verdict::Queue { .. } if fits_last_run => Some(Place::LastRun),
            Verdict::Queue { count: reads_max, start_in } => {
                let serial = self.next_serial + 1;
                Some(Place::NewRun(Run {
                    serial,
                    session,
                    target,
                    arrived_at,
                    start_in,
                    reads_max,
                }))
            }
            _ => None,
        }
    }

    /// Brings the claims of the last run and the last batch head up to date. That is done before
    /// any other request is judged, and when a datagram ends.
    pub(super) fn fit_claims(&mut self) {
        if std::mem::take(&mut self.reads.is_claim_short) {
            let job = self.jobs.back_mut().expect("it has not been polled");
            self.workers.resize(&mut job.claim, job.requests.len() as u32);
        }
        self.last_head.take().into_iter().for_each(|key| self.fit_claim(key));
    }

    fn put_read(&mut self, (now, at): (Time, Time), mut read: Read, payload: Buffer, place: Place) {
        let Read { session, announce, announced_at, target, .. } = read;
        self.sessions[session].running += 1;
        self.next_serial += 1;
        let handle = RequestHandle { key: self.reads.open.vacant_key(), serial: self.next_serial };
        let caller = self.sessions[session].caller();
        let ready = Ready::new((handle, target, caller), (&announce, announced_at), payload, at);
        read.wait += now - at;
        match place {
            Place::Inline => {
                let cost = self.workers.cost(target);
                self.reads.last_callers_cost = self.reads.own_cost(session) + cost;
                self.reads.brief_cost += cost;
                self.reads.brief.push_back((ready, session, cost));
            }
            Place::LastRun => {
                let job = self.jobs.back_mut().expect("it has not been polled");
                job.requests.push(ready);
                self.reads.is_claim_short = true;
            }
            Place::NewRun(run) => {
                let expected = run.reads_max.min(u32::from(announce.siblings) + 1);
                let mut requests = SmallVec::with_capacity(expected as usize);
                requests.push(ready);
                let claim = self.workers.claim(self.lane, target, Commitment::Committed);
                self.jobs.push_back(Job { claim, requests });
                self.reads.last_run = Some(run);
                self.look_ahead(now, target);
            }
        }
        let run = self.reads.last_run.filter(|_| !matches!(place, Place::Inline));
        let is_awaited = run.is_some_and(|run| {
            read.wait += run.start_in;
            self.is_batched(&announce) && self.replies.await_read(&mut read)
        });
        self.reads.open.insert(Open {
            read,
            serial: handle.serial,
            is_awaited,
            is_given_up: false,
        });
    }

    /// Ends a read that has no record. Any other handle gets its answer back.
    pub(super) fn answer_read(
        &mut self,
        now: Time,
        handle: RequestHandle,
        answer: Answer,
    ) -> Result<usize, Answer> {
        let Some(Open { read, is_awaited, is_given_up, .. }) = self.close_read(handle) else {
            return Err(answer);
        };
        match answer {
            _ if is_given_up => self.tallies.count(Some(read.target), |it| it.abandoned += 1),
            Answer::Response(Status::Ok, body) if self.may_send_and_forget(now, &read, &body) => {
                self.send_and_forget(now, (&read, is_awaited), body);
            }
            Answer::Busy if self.rejoin_tail(now, &read) => {}
            answer => {
                if let Some(key) = self.record_read(now, &read) {
                    self.enter(key, Stage::Running { has_handler: true });
                    self.end_job(now, key, answer);
                }
            }
        }
        self.note_read_ended(now, &read, is_awaited);
        Ok(read.session)
    }

    /// Says that a caller has finished with these attempts, so that none of them need start.
    pub(super) fn give_up_reads(&mut self, session: usize, attempts: impl RangeBounds<u64>) {
        if self.sessions[session].running == 0 {
            return;
        }
        for (key, open) in &mut self.reads.open {
            if open.read.session == session
                && attempts.contains(&open.read.announce.attempt)
                && !std::mem::replace(&mut open.is_given_up, true)
            {
                self.orphans.report(RequestHandle { key, serial: open.serial });
            }
        }
    }

    /// Does nothing unless `handle` names a read that is open.
    pub(super) fn drop_read(&mut self, handle: RequestHandle) {
        if let Some(Open { read, is_awaited, .. }) = self.close_read(handle) {
            self.tallies.count(Some(read.target), |tally| tally.abandoned += 1);
            self.note_read_ended(read.announced_at, &read, is_awaited);
        }
    }

    /// `None` unless `handle` names a read that is open. Otherwise its record, if it got one.
    pub(super) fn record_running_read(
        &mut self,
        now: Time,
        handle: RequestHandle,
    ) -> Option<Option<usize>> {
        let Open { read, is_awaited, .. } = self.close_read(handle)?;
        self.note_read_ended(now, &read, is_awaited);
        Some(self.record_read(now, &read))
    }

    fn close_read(&mut self, handle: RequestHandle) -> Option<Open> {
        self.reads.open.get(handle.key).filter(|open| open.serial == handle.serial)?;
        let open = self.reads.open.remove(handle.key);
        self.sessions[open.read.session].running -= 1;
        Some(open)
    }

    /// Makes the record that the read would have had, unless its caller has finished with it.
    fn record_read(&mut self, now: Time, read: &Read) -> Option<usize> {
        let &Read { session, announce, announced_at, target, was_granted, wait, bar } = read;
        if announce.attempt < self.sessions[session].floor {
            self.tallies.count(Some(target), |tally| tally.abandoned += 1);
            return None;
        }
        let announce = self.believed(now, session, &announce);
        let key = self.make_record(announced_at, session, &announce, Some(target))?;
        let request = &mut self.requests[key];
        (request.was_granted, request.was_let_in) = (was_granted, was_granted);
        (request.wait, request.bar) = (wait, bar);
        Some(key)
    }

    /// Answers a probe for a read that has been here, and has no record.
    pub(super) fn on_probe_of_read(
        &mut self,
        (now, at): (Time, Time),
        session: usize,
        announce: &Announce,
    ) {
        self.release_replies(now, session);
        // A lane that is behind has many that have crossed their answers.
        if self.sessions[session].replied.has_crossed(at, announce) || self.backlog.is_present(now)
        {
            return;
        }
        let attempt = announce.attempt;
        let is_it = |it: &Read| (it.session, it.announce.attempt) == (session, attempt);
        if self.sessions[session].running > 0 && self.reads.open.iter().any(|it| is_it(&it.1.read))
        {
            self.tell_without_record(now, session, Frame::Running { attempt });
        } else {
            self.report_forgotten(now, session, attempt);
        }
    }
}
