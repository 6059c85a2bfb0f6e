//! A core's steps at the handlers: queue, pick, run, answer.

use std::time::Duration;

use oncue_proto::{Answer, Claim, Commitment, Job, RequestHandle, Target, Workers};
use oncue_sched::rhythm::{MERGE_WINDOW, SHARE_QUEUE_AFTER};

use super::turns::{Spent, Step, lanes_in};
use super::{Host, Process, Surroundings};
use crate::NEVER;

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
    fn target(&self) -> Target {
        match self {
            Self::Start { job, .. } => job.claim.target,
            Self::Resume { claim, .. } => claim.target,
        }
    }
}

impl Process {
    /// A request is queued on the core that took it in, if it may run there.
    pub(super) fn take_jobs(&mut self, now_ns: u64, core: usize, lane: usize) {
        self.cores[core].unflushed_lanes &= !(1 << lane);
        while let Some(job) = self.lanes[lane].server.poll_job() {
            let service = job.claim.target.service;
            let is_allowed = self.posts[core].services & 1 << service != 0;
            let core = if is_allowed {
                core
            } else {
                self.scheduler.core_for(service, now_ns as usize / 64)
            };
            self.queue(now_ns, core, Work::Start { lane, job });
        }
    }

    pub(super) fn resume(&mut self, now_ns: u64, ticket: Ticket, answer: Answer) {
        let claim = self.scheduler.claim(ticket.lane, ticket.target, Commitment::Committed);
        self.queue(now_ns, ticket.lane, Work::Resume { ticket, answer, claim });
    }

    fn queue(&mut self, now_ns: u64, lane: usize, work: Work) {
        let (post, service) = (&mut self.posts[lane], work.target().service);
        self.lanes[lane].queues[service].push_back(work);
        post.queued |= 1 << service;
        post.shared_at_ns = post.shared_at_ns.min(now_ns + SHARE_QUEUE_AFTER.as_nanos() as u64);
    }

    /// The request in a lane's queue that `core` would run first.
    fn pop(&mut self, core: usize, lane: usize) -> Option<Work> {
        let (post, mut order) = (&mut self.posts[lane], self.cores[core].picker.order());
        let service = order.find(|service| post.queued & 1 << service != 0)?;
        let queue = &mut self.lanes[lane].queues[service];
        post.queued ^= u64::from(queue.len() == 1) << service;
        if post.queued == 0 {
            post.shared_at_ns = NEVER;
        }
        queue.pop_front()
    }

    pub(super) fn pick(&mut self, core: usize) {
        let helped = self.cores[core].helping.take();
        let queued = |lane: usize| self.posts[lane].queued;
        let either = queued(core) | helped.map_or(0, queued);
        let first = self.cores[core].picker.order().find(|service| either & 1 << service != 0);
        let has_first = |&lane: &usize| first.is_some_and(|first| queued(lane) & 1 << first != 0);
        let work = self.pop(core, helped.filter(has_first).unwrap_or(core));
        let goes_on = work.is_some() && self.posts[core].queued == 0;
        self.cores[core].helping = helped.filter(|&lane| goes_on && self.posts[lane].queued != 0);
        let state = &mut self.cores[core];
        let is_brief = |work: &Work| self.scheduler.cost(work.target()) <= MERGE_WINDOW;
        let flushed_lanes =
            if work.as_ref().is_some_and(is_brief) { 0 } else { state.unflushed_lanes };
        state.agenda.extend(work.map(Step::Start));
        state.unflushed_lanes &= !flushed_lanes;
        lanes_in(flushed_lanes).for_each(|lane| self.drive_server_next(core, lane));
    }

    pub(super) fn settle(&mut self, core: usize, claim: Claim, took: Duration, has_run: bool) {
        self.cores[core].is_serving = false;
        self.cores[core].picker.charge(claim.target.service, took);
        if has_run {
            self.scheduler.settle(claim, took);
        } else {
            self.scheduler.release(claim);
        }
    }
}

impl Host {
    /// Runs a request's handler, unless it has waited too long.
    pub(super) fn start(
        &mut self,
        core: usize,
        work: Work,
        surroundings: &mut Surroundings,
    ) -> Spent {
        let (target, now) = (work.target(), self.clock.read(self.now_ns));
        let state = &mut self.process.cores[core];
        state.is_serving = true;
        let last_service = state.last_service.replace(target.service);
        self.figures.core_moves += u64::from(last_service.is_some_and(|it| it != target.service));
        state.presence.expect_back_at(now + 2 * self.process.scheduler.cost(target));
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
                        server.handle(ticket, job.payload, context)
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
