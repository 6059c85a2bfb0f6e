//! A core's turns, step by step.

use std::time::Duration;

use oncue_proto::{Answer, Call, Claim, Direction, Time};
use oncue_sched::rhythm::{REVIEW_EVERY, SAMPLE_EVERY, handlers_span};
use oncue_sched::{Picker, Presence, Scheduler};

use super::lanes::Visit;
use super::work::{Ticket, Work};
use super::{Host, Surroundings, Token};
use crate::builder::Builder;

/// One thing that a core does, which costs simulated time.
pub(super) enum Step {
    /// Makes the calls of a page that is due.
    Build,
    /// Hands those to their lanes.
    Submit,
    Attend(usize),
    Read(Visit),
    /// Decides whether to read again, after a read that filled its batch or did not.
    Linger(Visit, bool),
    /// Steps a lane's server or its caller, while it is due.
    Drive {
        lane: usize,
        half: Direction,
        sends_left: usize,
    },
    /// Stands in for a core that has left its lane.
    Scan,
    /// Turns from the lanes to the handlers.
    Serve,
    Pick,
    Start(Work),
    Answer(Ticket, Answer),
    /// Charges a service for its turn.
    Settle {
        claim: Claim,
        started_at: Time,
        has_run: bool,
    },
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
    pub(super) picker: Picker,
    pub(super) presence: Presence,
    /// A lane whose core needs help with its queue.
    pub(super) helping: Option<usize>,
    /// Whether this turn has found anything to do at the lanes.
    pub(super) had_work: bool,
    /// Whether it is in a request's turn, which the request is charged for.
    pub(super) is_serving: bool,
    /// Whether its last turn was long, and it has not looked round since.
    pub(super) was_away: bool,
    pub(super) last_service: Option<usize>,
    pub(super) unflushed_lanes: u64,
    /// The lane that it last stood in at.
    pub(super) stood_in_at: usize,
    /// When it turned to the lanes, and until when it may then start handlers.
    attending_from_ns: u64,
    serving_until_ns: u64,
    batch: Vec<(Call, Token)>,
    sampled_at_ns: u64,
    sampled_lost_ns: u64,
    /// Since the last sample: transport work that no request was charged for.
    network_ns: u64,
}

impl Core {
    pub(super) fn new(scheduler: &Scheduler, core: usize) -> Self {
        Self {
            agenda: Vec::new(),
            picker: Picker::new(scheduler, core),
            presence: Presence::default(),
            helping: None,
            had_work: false,
            is_serving: false,
            was_away: false,
            last_service: None,
            unflushed_lanes: 0,
            stood_in_at: core,
            attending_from_ns: 0,
            serving_until_ns: 0,
            batch: Vec::new(),
            sampled_at_ns: 0,
            sampled_lost_ns: 0,
            network_ns: 0,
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
                if state.unflushed_lanes == 0 && state.helping.is_none() {
                    self.process.cores[core].presence.expect_back_at(self.gone_at(core));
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
                    if !state.is_serving {
                        state.had_work = true;
                        state.network_ns += work_ns;
                    }
                    work_ns
                }
                Spent::Handler(work_ns) => {
                    self.figures.handlers_ns += work_ns;
                    work_ns
                }
            };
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
        let state = &mut self.process.cores[core];
        (state.had_work, state.attending_from_ns) = (false, self.now_ns);
        state.agenda.extend([Step::Serve, Step::Scan, Step::Attend(core)]);
        if self.builder.as_ref().is_some_and(|builder| builder.due_ns() <= self.now_ns) {
            state.agenda.extend([Step::Submit, Step::Build]);
        }
    }

    fn take_step(&mut self, core: usize, step: Step, surroundings: &mut Surroundings) -> Spent {
        match step {
            Step::Build => {
                self.with_builder(surroundings, Builder::start_due_calls);
                let batch = &mut self.process.cores[core].batch;
                batch.append(&mut self.calls);
                let generate_ns = surroundings.world.options.hardware.generate_ns;
                return Spent::Transport(batch.len() as u64 * generate_ns);
            }
            Step::Submit => {
                self.calls.append(&mut self.process.cores[core].batch);
                self.post_calls();
            }
            Step::Attend(lane) => self.attend(core, lane),
            Step::Read(visit) => return self.read(core, visit, surroundings),
            Step::Linger(visit, was_full) => self.linger(core, visit, was_full),
            Step::Drive { lane, half, sends_left } => {
                return self.drive(core, (lane, half), sends_left, surroundings);
            }
            Step::Scan => self.look_round(core),
            Step::Serve => {
                let state = &mut self.process.cores[core];
                let span =
                    handlers_span(Duration::from_nanos(self.now_ns - state.attending_from_ns));
                state.serving_until_ns = self.now_ns + span.as_nanos() as u64;
                self.pick(core);
            }
            Step::Pick => self.pick(core),
            Step::Start(work) => return self.start(core, work, surroundings),
            Step::Answer(ticket, answer) => self.answer(core, ticket, answer),
            Step::Settle { claim, started_at, has_run } => {
                let took = self.clock.read(self.now_ns) - started_at;
                self.process.settle(core, claim, took, has_run);
                let state = &mut self.process.cores[core];
                state.agenda.extend((self.now_ns < state.serving_until_ns).then_some(Step::Pick));
            }
        }
        Spent::Nothing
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
        if awake >= SAMPLE_EVERY {
            let lost_ns = self.cpus[core].lost_ns(now_ns);
            let lost = Duration::from_nanos(
                lost_ns - state.sampled_lost_ns + std::mem::take(&mut state.network_ns),
            );
            state.presence.note_sample(awake.saturating_sub(lost), awake);
            (state.sampled_at_ns, state.sampled_lost_ns) = (now_ns, lost_ns);
        }
        if now_ns >= process.review_at_ns && self.server.is_some() {
            process.review_at_ns = now_ns + REVIEW_EVERY.as_nanos() as u64;
            let now = self.clock.read(now_ns);
            state.presence.expect_back_at(now);
            let presences = process.cores.iter().map(|core| &core.presence);
            process.reviewer.review(now, &process.scheduler, presences);
        }
    }
}

/// The lanes whose bits are set.
pub(super) fn lanes_in(mask: u64) -> impl Iterator<Item = usize> {
    let rests = std::iter::successors(Some(mask), |rest| Some(rest & rest.wrapping_sub(1)));
    rests.take_while(|&rest| rest != 0).map(|rest| rest.trailing_zeros() as usize)
}
