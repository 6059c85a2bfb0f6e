//! A core's turn at the handlers: queue, pick, run, answer.

use std::panic::{AssertUnwindSafe, catch_unwind};
use std::sync::Arc;
use std::time::Duration;

use oncue_proto::{Answer, Claim, Job, Ready, Status, Target, Time, Workers};
use oncue_sched::tuning::TAKE_OVER_AFTER;
use oncue_sched::{Course, RECEIVES_A_READ, Verdict};
use smallvec::SmallVec;

use super::guests::Pick;
use super::meter::Spent;
use super::task::{self, Finished};
use super::{Core, Shared, divided};
use crate::lane::{Half, JobEnd, Work};
use crate::{Order, Request, Started, panicked};

impl Shared {
    /// Leaves the end of a job for the lane's next step. A job counts toward its caller's share of
    /// memory until then, so this may not be lost.
    pub(super) fn post_end(&self, lane: usize, end: JobEnd) {
        self.lanes[lane].server.insist(oncue_sync::thread_stripe(), end);
    }

    /// Gives a request its first turn, on `core`. A guest also says when its handler began.
    #[inline]
    pub(super) fn start(
        &self,
        core: usize,
        target: Target,
        order: Order,
    ) -> (Started, Option<Time>) {
        match &self.guests[target.service] {
            Some(guest) => guest.start(core, order),
            None => (self.call_handler(target, order.request), None),
        }
    }

    /// Shows a turn's requests to the first [`Prefetch`](crate::Prefetch) among them, if it has
    /// several. The time counts toward the turn's first handler.
    fn prefetch(&self, requests: &[Ready]) {
        let mut all = requests.iter().filter(|it| !it.is_traced).filter_map(|it| {
            Some((self.prefetches.get(it.target.method)?.as_ref()?, &*it.payload))
        });
        let Some((prefetch, first)) = all.next() else { return };
        let others = all.filter(|it| Arc::ptr_eq(it.0, prefetch)).map(|it| it.1);
        let payloads: SmallVec<[_; 32]> = [first].into_iter().chain(others).collect();
        if payloads.len() > 1 {
            // Its handlers will report whatever is wrong.
            let _ = catch_unwind(AssertUnwindSafe(|| prefetch(&payloads)));
        }
    }

    fn call_handler(&self, target: Target, request: Request) -> Started {
        // Only its caller says that an undeclared method may run twice.
        let fallback = || self.fallbacks[target.service].as_ref().filter(|_| target.is_write);
        let Some(handler) = self.handlers.get(target.method).or_else(fallback) else {
            let text = "the caller takes the method for a read, and its host knows of no such \
                        read; make them agree";
            return Started::Done(Answer::Response(
                Status::UnknownMethod,
                text.as_bytes().to_vec().into(),
            ));
        };
        catch_unwind(AssertUnwindSafe(|| handler(request)))
            .unwrap_or_else(|panic| Started::Done(panicked(&*panic)))
    }
}

impl Core<'_> {
    pub(super) fn queue_job(&mut self, lane: usize, job: Job) {
        let (shared, now) = (self.shared, self.meter.now());
        if let Some(Work::Start { job, .. }) =
            shared.enqueue(now, self.home, Work::Start { lane, job })
        {
            self.figures.refused_after_admission.add(job.requests.len() as u64);
            shared.scheduler.release(job.claim);
            for request in job.requests {
                shared.post_end(lane, JobEnd::Answered(request.handle, Answer::Busy));
            }
        }
    }

    /// Gives one job a turn on this core. Returns whether there was one.
    pub(super) fn run_next(&mut self) -> bool {
        let shared: &Shared = self.shared;
        let work = match self.owed_guests.is_empty() {
            true => self.pick(|_| true),
            false => match self.pick_beside_guests() {
                Pick::Guest(service) => return self.carry_on(service),
                Pick::Queued(work) => work,
            },
        };
        let has_sent = self.flush(work.as_ref().map(Work::claim));
        let Some(work) = work else { return has_sent };
        if self.planner.needs_company(&shared) || self.urgent_lanes != 0 {
            shared.dialer.sleep.wake_one();
        }
        let started_at = self.meter.lap(Spent::Transport);
        self.keep_home(started_at);
        let (scheduler, presence) = (&shared.scheduler, &shared.presences[self.index].time);
        self.planner.begin_turn(started_at, work.claim(), scheduler, presence);
        let (lane, claim) = match work {
            Work::Start { lane, job } => {
                shared.prefetch(&job.requests);
                job.requests.into_iter().for_each(|request| _ = self.start(lane, request));
                (lane, job.claim)
            }
            Work::Resume { task, claim } => {
                self.restore.exit_if_restored();
                self.note_run(claim.target, task::run(task));
                (claim.lane, claim)
            }
        };
        self.hand_in(lane);
        // Sending the answer keeps the next request waiting too, so it is part of the cost.
        let now = self.meter.lap(Spent::Transport);
        self.planner.end_turn(now, claim, scheduler, presence);
        true
    }

    /// Gives a turn to each caller's brief reads. Returns whether there were any. A core that
    /// stalls here holds only one caller's.
    pub(super) fn serve_brief_reads(&mut self, lane: usize) -> bool {
        let (station, mut had_work) = (&self.shared.lanes[lane].server, false);
        // Other cores may keep adding to them.
        for _ in 0..2 * RECEIVES_A_READ {
            let mut reads = std::mem::take(&mut self.network.reads);
            station.take_brief_reads(TAKE_OVER_AFTER, &mut reads);
            if reads.is_empty() {
                self.network.reads = reads;
                break;
            }
            // Other cores may be asleep, and one of these reads may turn out to be slow.
            if station.has_reads_to_run() || self.planner.needs_company(&&**self.shared) {
                self.shared.dialer.sleep.wake_one();
            }
            // After the first turn, the clock has just been read.
            let now = if had_work { self.meter.now() } else { self.meter.lap(Spent::Network) };
            self.keep_home(now);
            self.planner.begin_brief_turn(now, &reads);
            self.shared.prefetch(&reads);
            let started = reads.drain(..).map(|read| u64::from(self.start(lane, read))).sum();
            self.figures.brief_reads.add(started);
            (self.network.reads, had_work) = (reads, true);
            self.drive_server_at(self.meter.now(), lane);
            self.planner.end_brief_turn(self.meter.lap(Spent::Transport), &self.shared.scheduler);
        }
        had_work
    }

    pub(super) fn pick(&mut self, may_run: impl Fn(&usize) -> bool) -> Option<Work> {
        self.planner.pick(self.meter.now(), &self.shared.scheduler, &mut &**self.shared, may_run)
    }

    /// Runs a request's handler, unless it has waited too long or should be queued. Returns whether
    /// it ran.
    fn start(&mut self, lane: usize, ready: Ready) -> bool {
        let (shared, now) = (&**self.shared, self.meter.now());
        let end = match self.planner.judge(now, &ready, &shared.scheduler, &shared) {
            Verdict::Run { by } if shared.has_room_for_task(ready.target.service) => {
                self.run_handler(lane, ready, by);
                return true;
            }
            Verdict::Run { .. } => JobEnd::Answered(ready.handle, Answer::Declined),
            Verdict::Late => JobEnd::Answered(ready.handle, Answer::Busy),
            Verdict::Queue => JobEnd::NotRun(ready),
        };
        self.figures.refused_after_admission.add(matches!(end, JobEnd::Answered(..)).into());
        self.network.ends.push(end);
        false
    }

    fn run_handler(&mut self, lane: usize, ready: Ready, start_by: Time) {
        let Ready {
            handle,
            target,
            method,
            payload,
            is_traced,
            arrived_at,
            deadline,
            priority,
            ..
        } = ready;
        let (shared, now) = (self.shared, self.meter.now());
        let (Target { service, is_write, .. }, waited) = (target, now - arrived_at);
        let cancellation = shared.cancellations.of(lane, handle);
        let caller = self.cipher.principal(ready.caller, service);
        let request =
            Request { payload, is_traced, arrived_at, deadline, priority, cancellation, caller };
        let order = Order { method, is_write, start_by, request };
        let (started, at) = match &shared.slots[service] {
            Some(slots) if !shared.scheduler.carries_streams(target.method) => {
                shared.start_in_slot(slots, self.index, target, order)
            }
            _ => shared.start(self.index, target, order),
        };
        if !is_write && matches!(started, Started::Later(_)) && shared.guests[service].is_some() {
            self.network.ends.push(JobEnd::Waits(handle));
        }
        let run = match started {
            Started::Done(answer) => (Some(Finished { handle, answer }), Course::default()),
            Started::Later(future) if shared.scheduler.ends_in_one_turn(target) => {
                let answer = task::poll_once(shared, (lane, handle, deadline), target, future);
                let course = Course { goes_on: answer.is_none(), ..Course::default() };
                (answer.map(|answer| Finished { handle, answer }), course)
            }
            Started::Later(future) => task::run(task::spawn(
                shared,
                (lane, handle, deadline),
                (target, Some(now)),
                future,
            )),
            Started::Divided(work) => {
                // Cores poll, or wake on CPUs apart, only while there are many calls a second.
                shared.presences[self.index].calls.add(work.calls() as u64 - 1);
                divided::start(shared, (lane, handle, target), (self.home, now), work)
            }
        };
        self.note_run(target, run);
        self.count_start(service, at.map_or(waited, |at| at - arrived_at));
    }

    fn note_run(&mut self, target: Target, (finished, course): (Option<Finished>, Course)) {
        let took = self.end_handler(target.service, finished);
        self.figures.core_moves.add(self.planner.note_run(target, took, course).into());
    }

    fn count_start(&self, service: usize, waited: Duration) {
        oncue_sync::trial::add(6, 1);
        let longest_ns = &self.figures.core_wait_max_ns;
        longest_ns.set(longest_ns.get().max(waited.as_nanos() as u64));
        self.shared.waits[self.index][service].record(waited.as_nanos() as u64);
        self.shared.presences[self.index].calls.add(1);
    }

    /// Returns how long it had the core.
    pub(super) fn end_handler(&mut self, service: usize, finished: Option<Finished>) -> Duration {
        let (from, to) = (self.meter.now(), self.meter.lap(Spent::Handlers));
        if self.shared.guests[service].is_some() {
            self.meter.note_lent(to - from);
            self.note_unfinished(service);
        }
        if let Some(Finished { handle, answer }) = finished {
            self.count_answer(&answer);
            self.network.ends.push(JobEnd::Answered(handle, answer));
        }
        to - from
    }

    fn count_answer(&self, answer: &Answer) {
        if let Answer::Response(..) | Answer::Failed(..) = answer {
            self.figures.calls_answered.add(1);
            self.figures.panics.add(matches!(answer, Answer::Response(Status::Panicked, _)).into());
        } else if let Answer::Busy = answer {
            // A guest looks at the clock once more before it calls the handler.
            self.figures.refused_after_admission.add(1);
        }
    }

    /// Tells a lane what has become of the requests of this turn.
    fn hand_in(&mut self, lane: usize) {
        let (shared, now) = (self.shared, self.meter.now());
        if self.network.ends.is_empty() {
            return;
        }
        let station = &shared.lanes[lane].server;
        let Some(mut server) = station.lock_briefly() else {
            self.network.ends.drain(..).for_each(|end| shared.post_end(lane, end));
            self.urgent_lanes |= 1 << lane;
            return;
        };
        let mut has_company = true;
        for end in self.network.ends.drain(..) {
            if let JobEnd::Answered(handle, answer) = end {
                has_company &= server.answer(now, handle, answer);
            } else {
                server.apply(now, end);
                has_company = false;
            }
        }
        station.due_by(self.planner.hold_answer(now, lane));
        drop(server);
        if !has_company {
            self.drive_server_at(now, lane);
        }
    }

    /// Sends the held answers that cannot wait for `next`. Returns whether there were any.
    pub(super) fn flush(&mut self, next: Option<&Claim>) -> bool {
        let lanes = self.planner.lanes_to_flush(next);
        let sent = lanes.fold(false, |sent, lane| self.drive_server(lane) | sent);
        if sent {
            self.meter.lap(Spent::Network);
        }
        sent
    }
}
