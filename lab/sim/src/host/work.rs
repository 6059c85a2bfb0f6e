//! A core's steps at the handlers: queue, pick, run, answer.

use oncue_proto::{Answer, Buffer, Commitment, RequestHandle, Target, Time, Workers};
use oncue_sched::{Course, Lanes};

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
        let lanes = state.planner.lanes_to_flush(work.as_ref().map(Work::claim), scheduler);
        state.agenda.extend(work.map(Step::Start));
        lanes.for_each(|lane| self.process.drive_server_next(core, lane));
    }

    /// Runs a request's handler, unless it has waited too long.
    pub(super) fn start(
        &mut self,
        core: usize,
        work: Work,
        surroundings: &mut Surroundings,
    ) -> Spent {
        let (target, now) = (work.claim().target, self.clock.read(self.now_ns));
        let state = &mut self.process.cores[core];
        state.is_serving = true;
        self.process.posts[core].attended_at_ns = self.now_ns;
        let scheduler = &self.process.scheduler;
        let has_moved = state.planner.begin_turn(now, work.claim(), scheduler, &state.presence);
        self.figures.core_moves += u64::from(has_moved);
        let (ticket, claim, has_run, (work_ns, answer)) = match work {
            Work::Resume { task: (ticket, answer), claim } => {
                (ticket, claim, true, (0, Some(answer)))
            }
            Work::Start { lane, job } => {
                let ticket = Ticket { lane, handle: job.handle, target, deadline: job.deadline };
                if state.planner.start_by(now, &job, scheduler).is_none() {
                    self.figures.refused_after_admission += 1;
                    (ticket, job.claim, false, (0, Some(Answer::Busy)))
                } else {
                    let run = self.call_handler(ticket, job.payload, job.arrived_at, surroundings);
                    (ticket, job.claim, true, run)
                }
            }
        };
        let agenda = &mut self.process.cores[core].agenda;
        // Only the store's writes wait here. Their earlier turn is brief, and is not passed on.
        let course = has_run.then_some(Course { goes_on: answer.is_none(), ..Course::default() });
        agenda.push(Step::Settle { claim, started_at: now, course });
        agenda.extend(answer.map(|answer| Step::Answer(ticket, answer)));
        Spent::Handler(work_ns)
    }

    /// Returns the core time that it takes, and the answer unless that has to wait for the store.
    pub(super) fn call_handler(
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

    pub(super) fn answer(&mut self, core: usize, ticket: Ticket, answer: Answer) {
        self.figures.calls_answered += u64::from(matches!(answer, Answer::Response(..)));
        let lane = &mut self.process.lanes[ticket.lane];
        if lane.server.answer(self.clock.read(self.now_ns), ticket.handle, answer) {
            let planner = &mut self.process.cores[core].planner;
            let send_at = planner.hold_answer(self.clock.read(self.now_ns), ticket.lane);
            lane.server_due_ns = lane.server_due_ns.min(self.clock.reaches(send_at));
            self.process.refresh(ticket.lane);
        } else {
            self.process.drive_server_next(core, ticket.lane);
        }
    }
}
