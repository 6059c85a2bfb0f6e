//! A core's turn at the handlers: queue, pick, run, answer.

use std::panic::{AssertUnwindSafe, catch_unwind};

use oncue_proto::{Answer, Claim, Job, RequestHandle, Status, Target, Workers};
use oncue_sched::rhythm::MERGE_WINDOW;

use super::guests::Pick;
use super::meter::Spent;
use super::task::{self, Finished};
use super::{Core, Shared, lanes_in};
use crate::lane::Work;
use crate::{Order, Request, Started, panicked};

impl Shared {
    /// Leaves an answer for the lane's next step. If there is no room, the caller times out.
    fn post_answer(&self, lane: usize, handle: RequestHandle, answer: Answer) {
        let _ = self.lanes[lane].server.post(crate::dialer::thread_stripe(), (handle, answer));
        self.lanes[lane].server.kick();
    }
}

impl Core<'_> {
    /// A request is queued where its bytes are already in the cache, if it may run there.
    pub(super) fn queue_job(&mut self, lane: usize, job: Job) {
        let (shared, service, now) = (self.shared, job.claim.target.service, self.meter.now());
        let first = match self.picker.order().any(|allowed| allowed == service) {
            true => self.home,
            false => {
                shared.scheduler.core_for(service, now.as_nanos() as usize / 64)
                    % shared.lanes.len()
            }
        };
        if let Some(Work::Start { job, .. }) = shared.enqueue(now, first, Work::Start { lane, job })
        {
            self.figures.refused_after_admission.add(1);
            shared.scheduler.release(job.claim);
            shared.post_answer(lane, job.handle, Answer::Busy);
        }
    }

    /// Gives one request a turn on this core. Returns whether there was one.
    pub(super) fn run_next(&mut self) -> bool {
        let shared = self.shared;
        let work = match self.owed_guests.is_empty() {
            true => self.pick(|_| true),
            false => match self.pick_beside_guests() {
                Pick::Guest(service) => return self.carry_on(service),
                Pick::Queued(work) => work,
            },
        };
        let Some(work) = work else { return self.flush() };
        let target = work.claim().target;
        let cost = shared.scheduler.cost(target);
        if cost > MERGE_WINDOW {
            self.flush();
        }
        let has_more = !shared.lanes[self.home].queue.is_empty() || self.helping.is_some();
        if has_more || self.urgent_lanes != 0 {
            shared.dialer.sleep.wake_one();
        }
        if self.last_service.replace(target.service).is_some_and(|last| last != target.service) {
            self.figures.core_moves.add(1);
        }
        let started_at = self.meter.lap(Spent::Transport);
        self.keep_home(started_at);
        self.meter.expect_back_in(2 * cost);
        let presence = &shared.presences[self.index].time;
        presence.note_running(Some(work.claim()));
        self.restore.exit_if_restored();
        let (claim, ran) = match work {
            Work::Start { lane, job } => self.start(lane, job),
            Work::Resume { task, claim } => {
                self.end_turn(target.service, task::run(task));
                (claim, true)
            }
        };
        // Sending the answer keeps the next request waiting too, so it is part of the cost.
        let took = self.meter.lap(Spent::Transport) - started_at;
        presence.note_running(None);
        self.picker.charge(target.service, took);
        self.was_away = took > MERGE_WINDOW;
        if ran {
            shared.scheduler.settle(claim, took);
        } else {
            shared.scheduler.release(claim);
        }
        true
    }

    /// Helping does not change whose turn it is: a flood must not come in by another core's queue.
    pub(super) fn pick(&mut self, may_run: impl Fn(&usize) -> bool) -> Option<Work> {
        let (lanes, now) = (&self.shared.lanes, self.meter.now());
        let (own, order) = (&lanes[self.home].queue, || self.picker.order().filter(&may_run));
        let is_behind = |&lane: &usize| lanes[lane].queue.shared_at() < own.shared_at();
        self.helping = self.helping.filter(is_behind);
        let Some(lane) = self.helping else { return own.pop(now, order()) };
        let queues = [&lanes[lane].queue, own].into_iter();
        let choices = queues.filter_map(|queue| Some((queue.choose(now, order())?, queue)));
        let work = choices.min_by_key(|&(choice, _)| choice).and_then(|it| it.1.pop(now, order()));
        self.helping = self.helping.filter(|_| work.is_some());
        work
    }

    /// Runs a request's handler, unless it has waited too long. Says whether it ran.
    fn start(&mut self, lane: usize, job: Job) -> (Claim, bool) {
        let Job { handle, claim, method, payload, is_traced, arrived_at, deadline, priority } = job;
        let (shared, now) = (self.shared, self.meter.now());
        let mut waited = now - arrived_at;
        let is_late = waited > shared.config.core_wait_max || now >= deadline;
        if is_late || !shared.has_room_for_task(claim.target.service) {
            self.figures.refused_after_admission.add(1);
            self.answer(lane, handle, Answer::Busy);
            return (claim, false);
        }
        let Target { service, is_write, .. } = claim.target;
        let request = Request { payload, is_traced, arrived_at, deadline, priority };
        let started = if let Some(guest) = &shared.guests[service] {
            let start_by = deadline.min(arrived_at + shared.config.core_wait_max);
            let (started, at) =
                guest.start(self.index, Order { method, is_write, start_by, request });
            waited = at.map_or(waited, |at| at - arrived_at);
            started
        } else {
            let handler = &shared.handlers[claim.target.method];
            catch_unwind(AssertUnwindSafe(|| handler(request)))
                .unwrap_or_else(|panic| Started::Done(panicked(&*panic)))
        };
        self.end_turn(
            service,
            match started {
                Started::Done(answer) => Some(Finished { lane, handle, answer }),
                Started::Later(future) => {
                    task::run(task::spawn(shared, (lane, handle), claim.target, future))
                }
            },
        );
        let longest_ns = &self.figures.core_wait_max_ns;
        longest_ns.set(longest_ns.get().max(waited.as_nanos() as u64));
        shared.waits[self.index][claim.target.service].record(waited.as_nanos() as u64);
        shared.presences[self.index].calls.add(1);
        (claim, true)
    }

    pub(super) fn end_turn(&mut self, service: usize, finished: Option<Finished>) {
        let (from, to) = (self.meter.now(), self.meter.lap(Spent::Handlers));
        if self.shared.guests[service].is_some() {
            self.meter.note_lent(to - from);
            self.note_unfinished(service);
        }
        let Some(Finished { lane, handle, answer }) = finished else { return };
        if let Answer::Response(status, _) = answer {
            self.figures.calls_answered.add(1);
            self.figures.panics.add(u64::from(status == Status::Panicked));
        } else if let Answer::Busy = answer {
            // A guest looks at the clock once more before it calls the handler.
            self.figures.refused_after_admission.add(1);
        }
        self.answer(lane, handle, answer);
    }

    fn answer(&mut self, lane: usize, handle: RequestHandle, answer: Answer) {
        let station = &self.shared.lanes[lane].server;
        let Some(mut server) = station.lock_briefly() else {
            self.shared.post_answer(lane, handle, answer);
            self.urgent_lanes |= 1 << lane;
            return;
        };
        let has_company = server.answer(handle, answer);
        station.due_by(self.meter.now() + MERGE_WINDOW);
        drop(server);
        if has_company {
            self.unflushed_lanes |= 1 << lane;
        } else {
            self.drive_server(lane);
        }
    }

    /// Sends the answers that were being held. Returns whether there were any.
    pub(super) fn flush(&mut self) -> bool {
        let sent =
            lanes_in(self.unflushed_lanes).fold(false, |sent, lane| self.drive_server(lane) | sent);
        if sent {
            self.meter.lap(Spent::Network);
        }
        sent
    }
}
