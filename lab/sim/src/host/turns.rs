//! A core's turns, step by step.

use std::time::Duration;

use oncue_proto::{Call, Claim, Direction, Ready, Target, Time};
use oncue_sched::tuning::{REVIEW_EVERY, WAIT};
use oncue_sched::{Course, Overhead, Planner, Presence, Scheduler, Visit};

use super::page_parts::Part;
use super::work::{End, Work};
use super::{Host, Surroundings, Token};
use crate::builder::{Builder, Errand};

/// The SLO's limit for a call.
const CALL_GOAL: Duration = Duration::from_millis(2);

/// One thing that a core does, which costs simulated time.
pub(super) enum Step {
    /// Makes the calls of a page that is due.
    Build,
    /// Hands a part of those to their lanes, and goes on making the others.
    Submit(Part),
    Attend(usize),
    Read(Visit),
    /// Decides whether to read again, after a read that received this many sends.
    Linger(Visit, usize),
    /// Steps a lane's server or its caller, while it is due.
    Drive {
        lane: usize,
        half: Direction,
        sends_left: usize,
    },
    /// Takes one caller's brief reads from a lane, and goes on while it has more.
    TakeBrief(usize),
    SendBrief(usize),
    SettleBrief,
    /// Stands in for a core that has left its lane.
    Scan,
    /// Turns from the lanes to the handlers.
    Serve,
    Pick,
    Start(Work),
    /// Judges the next request of a turn, and runs its handler.
    Run(usize, Ready),
    Ran {
        target: Target,
        started_at: Time,
        course: Course,
    },
    /// Tells a lane what has become of the requests of a job.
    HandIn(usize),
    /// Charges a service for its turn.
    Settle(Claim),
}

/// What a step took of its core.
#[derive(Clone, Copy)]
pub(super) enum Spent {
    Nothing,
    Transport(u64),
    Handler(u64),
}

pub(super) struct Core {
    /// What is left of its turn, last step first.
    pub(super) agenda: Vec<Step>,
    pub(super) planner: Planner,
    pub(super) presence: Presence,
    /// Whether this turn has read or sent anything at the lanes. A step that only looks is no work.
    pub(super) had_work: bool,
    /// Whether it is in a request's turn, which the request is charged for.
    pub(super) is_serving: bool,
    /// When it turned to the lanes, and until when it may then start handlers.
    attending_from: Time,
    serving_until: Time,
    /// The calls that it is making, and how long all of that takes.
    batch: Vec<(Call, Token)>,
    making_ns: u64,
    pub(super) ends: Vec<End>,
    sampled_at_ns: u64,
    sampled_lost_ns: u64,
    overhead: Overhead,
}

impl Core {
    pub(super) fn new(scheduler: &Scheduler, core: usize, cores: usize) -> Self {
        Self {
            agenda: Vec::new(),
            planner: Planner::new(scheduler, core, cores),
            presence: Presence::default(),
            had_work: false,
            is_serving: false,
            attending_from: Time::ZERO,
            serving_until: Time::ZERO,
            batch: Vec::new(),
            making_ns: 0,
            ends: Vec::new(),
            sampled_at_ns: 0,
            sampled_lost_ns: 0,
            overhead: Overhead::default(),
        }
    }
}

impl Host {
    /// Takes steps until one costs time, or the core has nothing left to do.
    pub(super) fn run_core(&mut self, core: usize, surroundings: &mut Surroundings) {
        if self.process.posts[core].busy_until_ns.is_none() && !self.wake(core) {
            return;
        }
        loop {
            let state = &mut self.process.cores[core];
            let Some(step) = state.agenda.pop() else {
                if !state.planner.has_unfinished_work() {
                    let scan_at = state.planner.idle_scan_at(self.clock.read(self.now_ns));
                    self.process.posts[core].scan_at_ns = self.clock.reaches(scan_at);
                    self.process.cores[core].presence.expect_back_at(self.gone_at(core));
                    self.process.cores[core].presence.note_idle(self.clock.read(self.now_ns), true);
                    self.process.posts[core].busy_until_ns = None;
                    return;
                }
                self.begin_turn(core);
                continue;
            };
            let work_ns = match self.take_step(core, step, surroundings) {
                Spent::Nothing => continue,
                Spent::Transport(work_ns) => {
                    self.figures.transport_ns += work_ns;
                    let state = &mut self.process.cores[core];
                    state.presence.expect_back_at(self.clock.read(self.now_ns));
                    work_ns
                }
                Spent::Handler(work_ns) => {
                    self.figures.handlers_ns += work_ns;
                    work_ns
                }
            };
            let state = &mut self.process.cores[core];
            state.presence.note_idle(self.clock.read(self.now_ns), false);
            state.overhead.note(Duration::from_nanos(work_ns), state.is_serving);
            let end_ns = self.cpus[core].finish(self.now_ns, work_ns);
            self.process.posts[core].busy_until_ns = Some(end_ns);
            return;
        }
    }

    /// Returns whether the core is running. If not, its lane has been left since it stopped.
    fn wake(&mut self, core: usize) -> bool {
        self.process.first_core = (core + 1) % self.cpus.len();
        let cpu = &mut self.cpus[core];
        cpu.lost_ns(self.now_ns);
        let post = &mut self.process.posts[core];
        post.attended_at_ns = post.attended_at_ns.max(cpu.stops_at_ns().min(self.now_ns));
        let running_at_ns = cpu.finish(self.now_ns, 0);
        post.busy_until_ns = Some(running_at_ns);
        if running_at_ns == self.now_ns {
            self.begin_turn(core);
        }
        running_at_ns == self.now_ns
    }

    fn begin_turn(&mut self, core: usize) {
        self.review(core);
        let (state, _, view) = self.view(core);
        state.overhead.begin_turn(state.planner.has_backlog(&view));
        let state = &mut self.process.cores[core];
        (state.had_work, state.attending_from) = (false, self.clock.read(self.now_ns));
        state.agenda.extend([Step::Serve, Step::Scan, Step::Attend(core)]);
        if self.builder.as_ref().is_some_and(|builder| builder.due_ns() <= self.now_ns) {
            state.agenda.push(Step::Build);
        }
    }

    fn take_step(&mut self, core: usize, step: Step, surroundings: &mut Surroundings) -> Spent {
        match step {
            Step::Build => {
                let is_page = self.with_builder(surroundings, Builder::start_due_calls);
                let state = &mut self.process.cores[core];
                state.batch.append(&mut self.calls);
                let generate_ns = surroundings.world.options.hardware.generate_ns;
                state.making_ns = state.batch.len() as u64 * generate_ns;
                let first = if is_page { Part::first_of(&state.batch) } else { Part::Rest };
                state.agenda.push(Step::Submit(first));
                return Spent::Transport(first.leaves_after_ns(state.making_ns));
            }
            Step::Submit(part) => return self.submit(core, part, surroundings),
            Step::Attend(lane) => self.attend(core, lane),
            Step::Read(visit) => return self.read(core, visit, surroundings),
            Step::Linger(visit, received) => self.linger(core, visit, received),
            Step::Drive { lane, half, sends_left } => {
                return self.drive(core, (lane, half), sends_left, surroundings);
            }
            Step::TakeBrief(lane) => self.take_brief_reads(core, lane),
            Step::SendBrief(lane) => {
                self.tell_lane(core, lane);
                self.process.drive_server_next(core, lane);
            }
            Step::SettleBrief => {
                let (state, now) = (&mut self.process.cores[core], self.clock.read(self.now_ns));
                state.planner.end_brief_turn(now, &self.process.scheduler);
                state.is_serving = false;
            }
            Step::Scan => self.stand_in(core),
            Step::Serve => {
                let state = &mut self.process.cores[core];
                state.serving_until =
                    Planner::handlers_until(state.attending_from, self.clock.read(self.now_ns));
                self.pick(core);
            }
            Step::Pick => self.pick(core),
            Step::Start(work) => return self.start(core, work),
            Step::Run(lane, request) => {
                return self.run_request(core, (lane, request), surroundings);
            }
            Step::Ran { target, started_at, course } => {
                let (state, now) = (&mut self.process.cores[core], self.clock.read(self.now_ns));
                state.presence.expect_back_at(now);
                self.figures.core_moves +=
                    u64::from(state.planner.note_run(target, now - started_at, course));
            }
            Step::HandIn(lane) => self.hand_in(core, lane),
            Step::Settle(claim) => {
                let (state, now) = (&mut self.process.cores[core], self.clock.read(self.now_ns));
                state.planner.end_turn(now, claim, &self.process.scheduler, &state.presence);
                state.is_serving = false;
                state.agenda.extend((now < state.serving_until).then_some(Step::Pick));
            }
        }
        Spent::Nothing
    }

    fn submit(&mut self, core: usize, part: Part, surroundings: &mut Surroundings) -> Spent {
        let state = &mut self.process.cores[core];
        let mut calls = Vec::from_iter(state.batch.extract_if(.., |(call, _)| part.has(call)));
        let next = part.next();
        state.agenda.extend(next.map(Step::Submit));
        let after_ns = |part: Part| part.leaves_after_ns(state.making_ns);
        let spent =
            next.map_or(Spent::Nothing, |it| Spent::Transport(after_ns(it) - after_ns(part)));
        if self.clock.read(self.now_ns) - state.attending_from > CALL_GOAL {
            self.note_stalled_in_making(&calls, surroundings);
        }
        self.calls.append(&mut calls);
        self.post_calls();
        spent
    }

    fn note_stalled_in_making(&mut self, calls: &[(Call, Token)], surroundings: &mut Surroundings) {
        self.figures.stalled_in_making += calls.len() as u64;
        for (_, token) in calls {
            if let &Token::Builder(Errand::Read(key)) = token {
                self.with_builder(surroundings, |it, context| {
                    it.note_stalled_in_making(key, context)
                });
            }
        }
    }

    /// When a core that has nothing to do will stop polling.
    fn gone_at(&self, core: usize) -> Time {
        let (now, wait_ns) = (self.clock.read(self.now_ns), self.cpus[core].stops_at_ns());
        now + Duration::from_nanos(wait_ns.saturating_sub(self.now_ns))
    }

    fn review(&mut self, core: usize) {
        let (process, now_ns) = (&mut self.process, self.now_ns);
        let state = &mut process.cores[core];
        let awake = Duration::from_nanos(now_ns - state.sampled_at_ns);
        if awake >= WAIT {
            let lost_ns = self.cpus[core].lost_ns(now_ns);
            let ran = awake.saturating_sub(Duration::from_nanos(lost_ns - state.sampled_lost_ns));
            state.presence.note_sample(state.overhead.deduct(ran, awake), awake);
            (state.sampled_at_ns, state.sampled_lost_ns) = (now_ns, lost_ns);
        }
        if now_ns >= process.review_at_ns && self.server.is_some() {
            process.review_at_ns = now_ns + REVIEW_EVERY.as_nanos() as u64;
            let now = self.clock.read(now_ns);
            state.presence.expect_back_at(now);
            let presences = process.cores.iter().map(|core| &core.presence);
            process.reviewer.review(now, &process.scheduler, presences);
            process.link.note_busy_cores(process.scheduler.busy_cores());
        }
    }
}
