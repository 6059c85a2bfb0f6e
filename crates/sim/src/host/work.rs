//! A core's steps at the handlers: queue, pick, run, answer.

use std::time::Duration;

use oncue_proto::{Answer, Claim, Commitment, Job, RequestHandle, Target, Time, Workers};
use oncue_sched::rhythm::MERGE_WINDOW;

use super::turns::{Spent, Step, lanes_in};
use super::{Host, Process, Surroundings};

/// Names a request that is owed an answer.
#[derive(Clone, Copy)]
pub(crate) struct Ticket {
    lane: usize,
    handle: RequestHandle,
    pub(crate) target: Target,
}

pub(super) enum Work {
    Start {
        lane: usize,
        job: Job,
    },
    /// The handler was waiting for the store, which has answered.
    Resume {
        ticket: Ticket,
        answer: Answer,
        claim: Claim,
    },
}

impl Work {
    fn claim(&self) -> &Claim {
        match self {
            Self::Start { job, .. } => &job.claim,
            Self::Resume { claim, .. } => claim,
        }
    }
}

impl Process {
    pub(super) fn settle(&mut self, core: usize, claim: Claim, took: Duration, has_run: bool) {
        self.cores[core].is_serving = false;
        self.cores[core].presence.note_running(None);
        self.cores[core].was_away = took > MERGE_WINDOW;
        self.cores[core].picker.charge(claim.target.service, took);
        if has_run {
            self.scheduler.settle(claim, took);
        } else {
            self.scheduler.release(claim);
        }
    }
}

impl Host {
    /// A request is queued on the core that took it in, if it may run there.
    pub(super) fn take_jobs(&mut self, core: usize, lane: usize) {
        self.process.cores[core].unflushed_lanes &= !(1 << lane);
        while let Some(job) = self.process.lanes[lane].server.poll_job() {
            let service = job.claim.target.service;
            let is_allowed = self.process.posts[core].services & 1 << service != 0;
            let core = if is_allowed {
                core
            } else {
                self.process.scheduler.core_for(service, self.now_ns as usize / 64)
            };
            self.queue(job.arrived_at, core, Work::Start { lane, job });
        }
    }

    pub(super) fn resume(&mut self, ticket: Ticket, answer: Answer) {
        let claim = self.process.scheduler.claim(ticket.lane, ticket.target, Commitment::Committed);
        self.queue(
            self.clock.read(self.now_ns),
            ticket.lane,
            Work::Resume { ticket, answer, claim },
        );
    }

    fn queue(&mut self, since: Time, lane: usize, work: Work) {
        self.process.lanes[lane].queue.push(since, work, Work::claim);
        self.post_queue(lane);
    }

    fn post_queue(&mut self, lane: usize) {
        let (post, queue) = (&mut self.process.posts[lane], &self.process.lanes[lane].queue);
        post.queued = queue.services().map(|service| 1 << service).sum();
        post.shared_at_ns = self.clock.reaches(queue.shared_at());
    }

    pub(super) fn pick(&mut self, core: usize) {
        let (process, now) = (&mut self.process, self.clock.read(self.now_ns));
        let (posts, state) = (&process.posts, &mut process.cores[core]);
        let is_behind = |&lane: &usize| posts[lane].shared_at_ns < posts[core].shared_at_ns;
        state.helping = state.helping.filter(is_behind);
        let choose = |lane: usize| {
            Some((process.lanes[lane].queue.choose(now, state.picker.order())?, lane))
        };
        let best = state.helping.into_iter().chain([core]).filter_map(choose).min();
        state.helping = state.helping.filter(|_| best.is_some());
        let work = best.and_then(|(choice, lane)| process.lanes[lane].queue.pop(choice));
        let is_brief = |work: &Work| process.scheduler.cost(work.claim().target) <= MERGE_WINDOW;
        let flushed_lanes =
            if work.as_ref().is_some_and(is_brief) { 0 } else { state.unflushed_lanes };
        state.agenda.extend(work.map(Step::Start));
        state.unflushed_lanes &= !flushed_lanes;
        lanes_in(flushed_lanes).for_each(|lane| process.drive_server_next(core, lane));
        best.into_iter().for_each(|(_, lane)| self.post_queue(lane));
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
        let last_service = state.last_service.replace(target.service);
        self.figures.core_moves += u64::from(last_service.is_some_and(|it| it != target.service));
        state.presence.expect_back_at(now + 2 * self.process.scheduler.cost(target));
        state.presence.note_running(Some(work.claim()));
        let (ticket, claim, has_run, (work_ns, answer)) = match work {
            Work::Resume { ticket, answer, claim } => (ticket, claim, true, (0, Some(answer))),
            Work::Start { lane, job } => {
                let (ticket, waited) =
                    (Ticket { lane, handle: job.handle, target }, now - job.arrived_at);
                if waited > surroundings.world.settings.core_wait_max || now >= job.deadline {
                    self.figures.refused_after_admission += 1;
                    (ticket, job.claim, false, (0, Some(Answer::Busy)))
                } else {
                    let longest_ns = &mut self.figures.core_wait_max_ns;
                    *longest_ns = (waited.as_nanos() as u64).max(*longest_ns);
                    let handled = self.with_server(surroundings, |server, context| {
                        server.handle(ticket, job.payload, job.arrived_at, context)
                    });
                    (ticket, job.claim, true, handled)
                }
            }
        };
        let agenda = &mut self.process.cores[core].agenda;
        agenda.push(Step::Settle { claim, started_at: now, has_run });
        agenda.extend(answer.map(|answer| Step::Answer(ticket, answer)));
        Spent::Handler(work_ns)
    }

    pub(super) fn answer(&mut self, core: usize, ticket: Ticket, answer: Answer) {
        self.figures.calls_answered += u64::from(matches!(answer, Answer::Response(..)));
        let lane = &mut self.process.lanes[ticket.lane];
        if lane.server.answer(ticket.handle, answer) {
            lane.server_due_ns =
                lane.server_due_ns.min(self.now_ns + MERGE_WINDOW.as_nanos() as u64);
            self.process.refresh(ticket.lane);
            self.process.cores[core].unflushed_lanes |= 1 << ticket.lane;
        } else {
            self.process.drive_server_next(core, ticket.lane);
        }
    }
}
