//! A core's steps at the handlers: queue, pick, run, answer.

use oncue_proto::{Answer, Buffer, Commitment, Ready, RequestHandle, Target, Time, Workers};
use oncue_sched::tuning::TAKE_OVER_AFTER;
use oncue_sched::{Course, Lanes, Verdict};

use super::turns::{Spent, Step};
use super::{Host, Surroundings};

/// Names a request that is owed an answer.
#[derive(Clone, Copy)]
pub(crate) struct Ticket {
    pub(crate) lane: usize,
    pub(super) handle: RequestHandle,
    pub(crate) target: Target,
    pub(crate) deadline: Time,
}

/// A handler that was waiting for the store, with the store's answer.
pub(super) type Task = (Ticket, Answer);

pub(super) type Work = oncue_sched::Work<Task>;

/// What became of a request.
pub(super) enum End {
    Answered(RequestHandle, Answer),
    NotRun(Ready),
}

impl Host {
    pub(super) fn take_jobs(&mut self, core: usize, lane: usize) {
        self.process.cores[core].planner.note_flushed(lane);
        while let Some(job) = self.process.lanes[lane].server.poll_job() {
            self.queue(core, Work::Start { lane, job });
        }
        let server = &mut self.process.lanes[lane].server;
        let mut abandoned: Vec<_> = std::iter::from_fn(|| server.poll_abandoned()).collect();
        if !abandoned.is_empty() {
            let (_, scheduler, mut view) = self.view(core);
            scheduler.drop_abandoned(lane, &mut abandoned, &mut view);
            abandoned.into_iter().for_each(|it| self.process.lanes[lane].server.let_go(it));
        }
    }

    pub(super) fn resume(&mut self, ticket: Ticket, answer: Answer) {
        let claim = self.process.scheduler.claim(ticket.lane, ticket.target, Commitment::Committed);
        self.queue(ticket.lane, Work::Resume { task: (ticket, answer), claim });
    }

    fn queue(&mut self, lane: usize, work: Work) {
        let now = self.clock.read(self.now_ns);
        let (_, scheduler, mut view) = self.view(lane);
        let queue = scheduler.queue_for(now, work.claim(), lane, view.count());
        view.edit(queue, |queue| queue.push(now, work));
    }

    pub(super) fn pick(&mut self, core: usize) {
        let now = self.clock.read(self.now_ns);
        let (state, scheduler, mut view) = self.view(core);
        let work = state.planner.pick(now, scheduler, &mut view, |_| true);
        let lanes = state.planner.lanes_to_flush(work.as_ref().map(Work::claim));
        state.agenda.extend(work.map(Step::Start));
        lanes.for_each(|lane| self.process.drive_server_next(core, lane));
    }

    pub(super) fn start(&mut self, core: usize, work: Work) -> Spent {
        let (state, now) = (&mut self.process.cores[core], self.clock.read(self.now_ns));
        state.is_serving = true;
        self.process.posts[core].attended_at_ns = self.now_ns;
        state.planner.begin_turn(now, work.claim(), &self.process.scheduler, &state.presence);
        match work {
            Work::Start { lane, job } => {
                state.agenda.extend([Step::Settle(job.claim), Step::HandIn(lane)]);
                state.agenda.extend(job.requests.into_iter().rev().map(|it| Step::Run(lane, it)));
                Spent::Nothing
            }
            Work::Resume { task: (ticket, answer), claim } => {
                state.agenda.extend([Step::Settle(claim), Step::HandIn(ticket.lane)]);
                self.note_handler(core, ticket, (0, Some(answer)))
            }
        }
    }

    pub(super) fn take_brief_reads(&mut self, core: usize, lane: usize) {
        let mut reads = Vec::new();
        self.process.lanes[lane].server.take_brief_reads(TAKE_OVER_AFTER, &mut reads);
        if reads.is_empty() {
            return;
        }
        self.process.refresh(lane);
        self.process.posts[core].attended_at_ns = self.now_ns;
        let state = &mut self.process.cores[core];
        (state.had_work, state.is_serving) = (true, true);
        state.planner.begin_brief_turn(self.clock.read(self.now_ns), &reads);
        state.agenda.extend([Step::TakeBrief(lane), Step::SettleBrief, Step::SendBrief(lane)]);
        state.agenda.extend(reads.into_iter().rev().map(|read| Step::Run(lane, read)));
    }

    /// Runs a request's handler, unless it has waited too long or should be queued.
    pub(super) fn run_request(
        &mut self,
        core: usize,
        (lane, request): (usize, Ready),
        surroundings: &mut Surroundings,
    ) -> Spent {
        let now = self.clock.read(self.now_ns);
        let (state, scheduler, view) = self.view(core);
        match state.planner.judge(now, &request, scheduler, &view) {
            Verdict::Run { .. } => {
                let Ready { handle, target, payload, arrived_at, deadline, .. } = request;
                let ticket = Ticket { lane, handle, target, deadline };
                let run = self.call_handler(ticket, payload, arrived_at, surroundings);
                return self.note_handler(core, ticket, run);
            }
            Verdict::Queue => state.ends.push(End::NotRun(request)),
            Verdict::Late => {
                state.ends.push(End::Answered(request.handle, Answer::Busy));
                self.figures.refused_after_admission += 1;
                let start_by = request.arrived_at + surroundings.world.settings.core_wait_max;
                self.figures.refused_early += u64::from(now < start_by.min(request.deadline));
            }
        }
        Spent::Nothing
    }

    fn note_handler(
        &mut self,
        core: usize,
        Ticket { handle, target, .. }: Ticket,
        (work_ns, answer): (u64, Option<Answer>),
    ) -> Spent {
        let (state, started_at) = (&mut self.process.cores[core], self.clock.read(self.now_ns));
        // Only the store's writes wait here. Their earlier turn is brief, and is not passed on.
        let course = Course { goes_on: answer.is_none(), ..Course::default() };
        state.ends.extend(answer.map(|answer| End::Answered(handle, answer)));
        state.agenda.push(Step::Ran { target, started_at, course });
        Spent::Handler(work_ns)
    }

    /// Returns the core time that it takes, and the answer unless that has to wait for the store.
    fn call_handler(
        &mut self,
        ticket: Ticket,
        payload: Buffer,
        arrived_at: Time,
        surroundings: &mut Surroundings,
    ) -> (u64, Option<Answer>) {
        let waited = self.clock.read(self.now_ns) - arrived_at;
        let longest_ns = &mut self.figures.core_wait_max_ns;
        *longest_ns = (waited.as_nanos() as u64).max(*longest_ns);
        let (work_ns, answer) = self.with_server(surroundings, |server, context| {
            server.handle(ticket, payload, arrived_at, context)
        });
        (work_ns + surroundings.world.options.hardware.dispatch_ns, answer)
    }

    pub(super) fn hand_in(&mut self, core: usize, index: usize) {
        if self.process.cores[core].ends.is_empty() {
            return;
        }
        if self.tell_lane(core, index) {
            let (planner, lane) =
                (&mut self.process.cores[core].planner, &mut self.process.lanes[index]);
            let send_at = planner.hold_answer(self.clock.read(self.now_ns), index);
            lane.server_due_ns = lane.server_due_ns.min(self.clock.reaches(send_at));
            self.process.refresh(index);
        } else {
            self.process.drive_server_next(core, index);
        }
    }

    /// Gives it the ends of this turn's requests. Returns whether their answers may wait a moment.
    pub(super) fn tell_lane(&mut self, core: usize, lane: usize) -> bool {
        let (server, now) = (&mut self.process.lanes[lane].server, self.clock.read(self.now_ns));
        let mut has_company = true;
        for end in self.process.cores[core].ends.drain(..) {
            match end {
                End::Answered(handle, answer) => {
                    self.figures.calls_answered +=
                        u64::from(matches!(answer, Answer::Response(..)));
                    has_company &= server.answer(now, handle, answer);
                }
                End::NotRun(request) => {
                    server.give_back(now, request);
                    has_company = false;
                }
            }
        }
        has_company
    }
}
