//! A core's steps at a lane's brief reads: take one caller's, run them, and send the answers.

use oncue_proto::{Answer, BriefRead, Time};
use oncue_sched::tuning::TAKE_OVER_AFTER;
use oncue_sched::{Course, Verdict};

use super::turns::{Spent, Step};
use super::work::Ticket;
use super::{Host, Surroundings};

/// What became of a brief read.
pub(super) enum End {
    Answered(Ticket, Answer),
    NotRun(BriefRead),
}

impl Host {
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
        state.planner.begin_brief_turn(self.clock.read(self.now_ns));
        state.agenda.extend([Step::TakeBrief(lane), Step::SendBrief(lane)]);
        state.agenda.extend(reads.into_iter().rev().map(|read| Step::RunBrief(lane, read)));
    }

    pub(super) fn run_brief_read(
        &mut self,
        core: usize,
        (lane, read): (usize, BriefRead),
        surroundings: &mut Surroundings,
    ) -> Spent {
        let now = self.clock.read(self.now_ns);
        let (state, scheduler, view) = self.view(core);
        let verdict = state.planner.judge(now, &read, scheduler, &view);
        if verdict != Verdict::Run {
            state.brief_ends.push(End::NotRun(read));
            self.figures.refused_after_admission += u64::from(verdict == Verdict::Late);
            return Spent::Nothing;
        }
        let BriefRead { handle, target, payload, arrived_at, deadline, .. } = read;
        let ticket = Ticket { lane, handle, target, deadline };
        let (work_ns, answer) = self.call_handler(ticket, payload, arrived_at, surroundings);
        let state = &mut self.process.cores[core];
        state.brief_ends.push(End::Answered(ticket, answer.expect("only writes wait here")));
        state.agenda.push(Step::RanBrief { ticket, started_at: now });
        Spent::Handler(work_ns)
    }

    pub(super) fn note_brief_run(&mut self, core: usize, ticket: Ticket, started_at: Time) {
        let (state, now) = (&mut self.process.cores[core], self.clock.read(self.now_ns));
        state.presence.expect_back_at(now);
        let has_moved =
            state.planner.note_brief_run(ticket.target, now - started_at, Course::default());
        self.figures.core_moves += u64::from(has_moved);
        self.figures.calls_answered += 1;
    }

    pub(super) fn send_brief_answers(&mut self, core: usize, lane: usize) {
        let (state, now) = (&mut self.process.cores[core], self.clock.read(self.now_ns));
        let server = &mut self.process.lanes[lane].server;
        for end in state.brief_ends.drain(..) {
            match end {
                End::Answered(ticket, answer) => _ = server.answer(now, ticket.handle, answer),
                End::NotRun(read) => server.queue_brief_read(now, read),
            }
        }
        state.agenda.push(Step::SettleBrief { ran_at: now });
        self.process.drive_server_next(core, lane);
    }
}
