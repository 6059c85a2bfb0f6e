//! A core's turn at the handlers: queue, pick, run, answer.

use std::panic::{AssertUnwindSafe, catch_unwind};
use std::time::Duration;

use oncue_proto::{Answer, Claim, Job, RequestHandle, Status, Target, Workers};
use oncue_sched::Course;

use super::guests::Pick;
use super::meter::Spent;
use super::task::{self, Finished};
use super::{Core, Shared};
use crate::lane::{Half, JobEnd, Work};
use crate::{Order, Request, Started, panicked};

impl Shared {
    /// Leaves the end of a job for the lane's next step. A job counts toward its caller's share of
    /// memory until then, so this may not be lost, and for once we wait.
    pub(super) fn post_end(&self, lane: usize, mut end: JobEnd) {
        let station = &self.lanes[lane].server;
        while let Err(back) = station.post(crate::dialer::thread_stripe(), end) {
            if let Some(mut server) = station.lock_briefly() {
                server.apply(crate::now(), back);
                break;
            }
            std::thread::yield_now();
            end = back;
        }
        station.kick();
    }

    pub(super) fn call_handler(&self, target: Target, request: Request) -> Started {
        catch_unwind(AssertUnwindSafe(|| self.handlers[target.method](request)))
            .unwrap_or_else(|panic| Started::Done(panicked(&*panic)))
    }
}

impl Core<'_> {
    pub(super) fn queue_job(&mut self, lane: usize, job: Job) {
        let (shared, now) = (self.shared, self.meter.now());
        if let Some(Work::Start { job, .. }) =
            shared.enqueue(now, self.home, Work::Start { lane, job })
        {
            self.figures.refused_after_admission.add(1);
            shared.scheduler.release(job.claim);
            shared.post_end(lane, JobEnd::Answered(job.handle, Answer::Busy));
        }
    }

    /// Gives one request a turn on this core. Returns whether there was one.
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
        if self.planner.begin_turn(started_at, work.claim(), scheduler, presence) {
            self.figures.core_moves.add(1);
        }
        self.restore.exit_if_restored();
        let (claim, course) = match work {
            Work::Start { lane, job } => self.start(lane, job),
            Work::Resume { task, claim } => {
                let (finished, course) = task::run(task);
                self.end_turn(claim.target.service, finished);
                (claim, Some(course))
            }
        };
        // Sending the answer keeps the next request waiting too, so it is part of the cost.
        let took = self.meter.lap(Spent::Transport) - started_at;
        self.planner.end_turn(claim, (took, course), scheduler, presence);
        true
    }

    /// Gives one of the application's tasks a turn on this core. Returns whether there was one.
    pub(super) fn run_spawned(&mut self) -> bool {
        let Some(task) = self.shared.dialer.tasks.ready.pop_in_turn() else { return false };
        // Making a page takes hundreds of microseconds, for which nothing else should wait.
        self.flush(None);
        self.shared.vacant.fetch_or(1 << self.home, std::sync::atomic::Ordering::Relaxed);
        self.restore.exit_if_restored();
        task.run();
        self.shared.vacant.fetch_and(!(1 << self.home), std::sync::atomic::Ordering::Relaxed);
        self.meter.lap(Spent::Transport);
        true
    }

    pub(super) fn pick(&mut self, may_run: impl Fn(&usize) -> bool) -> Option<Work> {
        self.planner.pick(self.meter.now(), &self.shared.scheduler, &mut &**self.shared, may_run)
    }

    /// Runs a request's handler, unless it has waited too long. Only a turn that ran has a course.
    fn start(&mut self, lane: usize, job: Job) -> (Claim, Option<Course>) {
        let start_by = self.planner.start_by(self.meter.now(), &job, &self.shared.scheduler);
        let Job { handle, claim, method, payload, is_traced, arrived_at, deadline, priority } = job;
        let (shared, now) = (self.shared, self.meter.now());
        let mut waited = now - arrived_at;
        let Some(start_by) = start_by.filter(|_| shared.has_room_for_task(claim.target.service))
        else {
            self.figures.refused_after_admission.add(1);
            self.answer(
                lane,
                handle,
                if start_by.is_none() { Answer::Busy } else { Answer::Declined },
            );
            return (claim, None);
        };
        let Target { service, is_write, .. } = claim.target;
        let request = Request { payload, is_traced, arrived_at, deadline, priority };
        let started = if let Some(guest) = &shared.guests[service] {
            let (started, at) =
                guest.start(self.index, Order { method, is_write, start_by, request });
            waited = at.map_or(waited, |at| at - arrived_at);
            started
        } else {
            shared.call_handler(claim.target, request)
        };
        let (finished, course) = match started {
            Started::Done(answer) => (Some(Finished { lane, handle, answer }), Course::default()),
            Started::Later(future) if shared.scheduler.ends_in_one_turn(claim.target) => {
                let answer = task::poll_once(shared, (lane, handle), claim.target, future);
                let course = Course { goes_on: answer.is_none(), ..Course::default() };
                (answer.map(|answer| Finished { lane, handle, answer }), course)
            }
            Started::Later(future) => {
                task::run(task::spawn(shared, (lane, handle), (claim.target, Some(now)), future))
            }
        };
        self.end_turn(service, finished);
        self.count_start(service, waited);
        (claim, Some(course))
    }

    pub(super) fn count_start(&self, service: usize, waited: Duration) {
        let longest_ns = &self.figures.core_wait_max_ns;
        longest_ns.set(longest_ns.get().max(waited.as_nanos() as u64));
        self.shared.waits[self.index][service].record(waited.as_nanos() as u64);
        self.shared.presences[self.index].calls.add(1);
    }

    pub(super) fn end_turn(&mut self, service: usize, finished: Option<Finished>) {
        let (from, to) = (self.meter.now(), self.meter.lap(Spent::Handlers));
        if self.shared.guests[service].is_some() {
            self.meter.note_lent(to - from);
            self.note_unfinished(service);
        }
        let Some(Finished { lane, handle, answer }) = finished else { return };
        self.count_answer(&answer);
        self.answer(lane, handle, answer);
    }

    pub(super) fn count_answer(&self, answer: &Answer) {
        if let Answer::Response(..) | Answer::Failed(..) = answer {
            self.figures.calls_answered.add(1);
            self.figures.panics.add(matches!(answer, Answer::Response(Status::Panicked, _)).into());
        } else if let Answer::Busy = answer {
            // A guest looks at the clock once more before it calls the handler.
            self.figures.refused_after_admission.add(1);
        }
    }

    fn answer(&mut self, lane: usize, handle: RequestHandle, answer: Answer) {
        let station = &self.shared.lanes[lane].server;
        let Some(mut server) = station.lock_briefly() else {
            self.shared.post_end(lane, JobEnd::Answered(handle, answer));
            self.urgent_lanes |= 1 << lane;
            return;
        };
        let has_company = server.answer(self.meter.now(), handle, answer);
        station.due_by(self.planner.hold_answer(self.meter.now(), lane));
        drop(server);
        if !has_company {
            self.drive_server_at(self.meter.now(), lane);
        }
    }

    /// Sends the held answers that cannot wait for `next`. Returns whether there were any.
    pub(super) fn flush(&mut self, next: Option<&Claim>) -> bool {
        let lanes = self.planner.lanes_to_flush(next, &self.shared.scheduler);
        let sent = lanes.fold(false, |sent, lane| self.drive_server(lane) | sent);
        if sent {
            self.meter.lap(Spent::Network);
        }
        sent
    }
}
