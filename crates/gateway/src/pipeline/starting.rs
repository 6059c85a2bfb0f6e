//! How a request that has been read is paid for, and then started or refused.

use std::task::{Context, Poll};
use std::time::Duration;

use bytes::Bytes;
use oncue::Time;
use oncue_cache::{Timing, shard_of};

use super::{Pipeline, REVIEWS_PER_TIMEOUT, SHORT_PIPELINE_BYTES_MAX, SHORT_PIPELINE_REQUESTS_MAX};
use crate::clock;
use crate::memory::Charge;
use crate::parser::{Command, Rejection, Request};
use crate::queue::Load;
use crate::recounts::CounterKey;
use crate::reply::{self, Form, Work};
use crate::stats::{Counter, Kind};
use crate::step::{Action, Failure, Place, Step};
use crate::store::Store;
use crate::turns::Held;
use crate::window::Ticket;

/// A step with less time than this would turn a `busy` into a `timeout`.
const STEP_TIME_MIN: Duration = Duration::from_millis(2);

/// About what a step takes beside its key and value: its places in the lists, and its answer.
const STEP_COST_BYTES: usize = 384;

impl<Session: Store> Pipeline<'_, Session> {
    /// Has the next request's times to live, or its delay, count from `at`.
    pub(crate) fn count_times_from(&mut self, timing: Timing<Time>) {
        self.timing = Some(timing);
    }

    /// Says that the next request came between these times. Its times still count from its reading.
    pub(crate) fn date_from(&mut self, earliest: Time, latest: Option<Time>, now: Time) {
        let timing = self.timing.get_or_insert(Timing::of_durations(now));
        timing.doubt = timing.from - earliest;
        timing.unread = latest.map_or(Duration::ZERO, |latest| timing.from - latest);
    }

    /// Takes a request that has just been read. Its wait for the thread counts against it.
    pub(crate) fn add(&mut self, request: Request, now: Time) {
        let timing = self.timing.take();
        self.has_quit |= request.command == Command::Quit;
        // Its client will see it fail, and may send it again.
        if self.queue.is_cut() && !request.is_unheeded() {
            return;
        }
        let Request { command, noreply, frame } = request;
        if !(self.is_catching_up && self.requests_read < SHORT_PIPELINE_REQUESTS_MAX) {
            // The store keeps a write's deadline only if those before it are no later.
            self.deadline = self.deadline.max(now + self.shared.timeout.saturating_sub(self.lag));
        }
        self.requests_read += 1;
        let command = match command {
            Command::Get { keys, .. } if keys.count() > self.shared.keys_max() => {
                Command::Rejected(Rejection::TooManyKeys(self.shared.keys_max()))
            }
            Command::FlushAll(_) if self.shared.refuses_flush_all => {
                Command::Rejected(Rejection::FlushDisabled)
            }
            command => command,
        };
        self.is_large |= self.requests_read > 1 && self.bytes_read > SHORT_PIPELINE_BYTES_MAX;
        let request = Request { command, noreply, frame };
        let (steps, is_unheeded) = (self.steps_in(&request.command), request.is_unheeded());
        if steps > 0 {
            self.last_write = request.command.is_write().then_some(is_unheeded);
        }
        self.has_had_unheeded |= is_unheeded;
        if is_unheeded && steps > 0 {
            self.note_overdraft(&request.command);
        }
        let is_first = self.waiting.is_empty();
        if is_first && is_unheeded {
            self.start(request, (self.deadline, timing), now);
        } else if is_first && self.is_refusing(now) {
            self.refuse(request, (self.deadline, timing), now);
        } else if is_first && (self.turn.is_some() || !self.is_crowded() || steps == 0) {
            self.start(request, (self.deadline, timing), now);
        } else {
            let Request { command, frame, .. } = request;
            let (command, charge) = self.pay_for(command, is_unheeded, 0);
            let (steps, request) = (self.steps_in(&command), Request { command, noreply, frame });
            let is_dated = is_unheeded || request.command.is_write();
            let timing = timing.or(is_dated.then_some(Timing::of_durations(now)));
            let held = Held { request, steps, deadline: self.deadline, timing, charge };
            self.waiting.push(held, &self.shared.turns);
        }
    }

    /// Starts the requests that wait for a turn, or refuses them, once it is known which.
    pub(super) fn poll_turn(&mut self, context: &mut Context) {
        if let Some(Held { request, deadline, timing, charge, .. }) =
            self.waiting.pass(&self.shared.turns)
        {
            drop(charge);
            return self.start(request, (deadline, timing), clock::now());
        }
        let was_unread = !self.waiting.has_room();
        let Poll::Ready((requests, turn)) = self.waiting.poll(context) else { return };
        (self.is_turned_away, self.turn) = (turn.is_none(), turn);
        self.is_catching_up = was_unread;
        let now = clock::now();
        if self.turn.is_some() {
            self.shared.turns.note_started(requests.iter().map(|held| held.steps).sum());
        }
        for Held { request, deadline, timing, charge, .. } in requests {
            drop(charge);
            match self.turn {
                Some(_) => self.start(request, (deadline, timing), now),
                None => self.refuse(request, (deadline, timing), now),
            }
        }
    }

    /// Says `busy`, unless the request needs nothing of the store, or nobody would hear it.
    fn refuse(
        &mut self,
        request: Request,
        (deadline, timing): (Time, Option<Timing<Time>>),
        now: Time,
    ) {
        if request.is_unheeded() || self.steps_in(&request.command) == 0 {
            return self.start(request, (deadline, timing), now);
        }
        let failure = self.refusal_of(&request, now).unwrap_or(Failure::Busy);
        self.fail(request, failure, deadline, now);
    }

    /// Why it must not run, if its client could then [count twice](crate::recounts).
    fn refusal_of(&mut self, request: &Request, now: Time) -> Option<Failure> {
        self.queue.counts.refusal_of(request.awaited_plain_write()?, &self.shared.recounts, now)
    }

    fn counter_of(&self, request: &Request) -> Option<CounterKey> {
        self.shared.recounts.counter_of(request.awaited_plain_write()?)
    }

    fn fail(&mut self, request: Request, failure: Failure, deadline: Time, now: Time) {
        self.count(&request.command);
        let counter = self.counter_of(&request);
        let mut charge = Charge::new(&self.account);
        charge.set(STEP_COST_BYTES);
        let form = (Form::Nothing, request.frame);
        self.queue.push(form, request.noreply, Load::default(), (now, deadline), charge);
        self.queue.set_counter_of_last(counter);
        self.queue.refuse_last(failure);
    }

    /// Starts as much of a request as may start.
    fn start(
        &mut self,
        request: Request,
        (deadline, timing): (Time, Option<Timing<Time>>),
        now: Time,
    ) {
        let is_unheeded = request.is_unheeded();
        // The queue was cut while it waited for a turn, so its client may send it again.
        if !is_unheeded && self.queue.is_cut_before_next() {
            return;
        }
        if let Some(failure) = self.refusal_of(&request, now) {
            return self.fail(request, failure, deadline, now);
        }
        let counter = self.counter_of(&request);
        let Request { mut command, noreply, frame } = request;
        let chosen = self.fit_to_cache(&mut command);
        let (command, mut charge) = self.pay_for(command, is_unheeded, STEP_COST_BYTES);
        self.count(&command);
        let dropped_for = match command {
            Command::Rejected(why) if is_unheeded && why.is_for_size() => Some(why),
            Command::Oversized(_) if is_unheeded => {
                // A delete takes its place, so no later reply can show the old value.
                tracing::warn!("deleting a key, since its noreply write is too large");
                self.shared.stats.add(Counter::UnreportedFailures, noreply.into());
                None
            }
            _ => None,
        };
        let (steps, write_bytes) = (self.steps_in(&command), command.value_bytes());
        let paced_bytes = (command.is_write() && self.is_long()).then_some(write_bytes as u32);
        let (form, work) = Form::split(command);
        let count_if = |is_wanted: fn(&Action) -> bool| {
            work.as_ref().filter(|work| is_wanted(&work.action)).map_or(0, |_| steps)
        };
        let (reads, writes) = (count_if(Action::reads), count_if(Action::writes));
        let load = Load { steps, reads, writes, write_bytes };
        if is_unheeded {
            // Its steps' permits pay for the rest.
            charge.set(STEP_COST_BYTES);
        }
        let request = self.queue.push((form, frame), noreply, load, (now, deadline), charge);
        self.queue.set_counter_of_last(counter);
        if let Some(why) = dropped_for {
            self.drop_write(request, &reply::rejection(why));
        }
        let Some(Work { action, key, keys }) = work else { return };
        self.order.reserve(keys.count());
        self.calls.reserve(reads, deadline);
        let (shards, is_flush) = (self.calls.session.shards(), matches!(action, Action::Flush(_)));
        let keys = key.into_iter().chain(keys.iter_shared());
        let keys = keys.chain(std::iter::repeat(Bytes::from_static(b"*")));
        let mut is_worth_waiting = false;
        for (index, (action, key)) in std::iter::repeat_n(action, steps).zip(keys).enumerate() {
            let shard = chosen.or(is_flush.then_some(index));
            let shard = shard.unwrap_or_else(|| shard_of(&key, shards));
            let permit = is_unheeded.then(|| {
                is_worth_waiting |= !self.shared.background.is_stalled(shard, now);
                Box::new(self.calls.background.admit(shard, 2 * key.len() + write_bytes, now))
            });
            let (place, hash) = (Place { request, index }, self.order.hash_of(shard, &key));
            let step =
                Step { place, shard, key, hash, action, deadline, timing, permit, paced_bytes };
            let blocked = match self.order.has_waiting_for(shard) {
                true => Some(step),
                false => self.try_start(step, now).err(),
            };
            if let Some(step) = blocked {
                // The store counts a write's wait only from when it is started.
                let is_dated = is_unheeded || matches!(step.action, Action::Write(_));
                let timing = timing.or(is_dated.then_some(Timing::of_durations(now)));
                self.order.wait_last(Step { timing, ..step });
            }
        }
        if is_unheeded {
            self.await_unheeded(noreply, is_worth_waiting, deadline, now);
        }
    }

    /// Says for how long the newest request, which nobody awaits, holds up later replies.
    fn await_unheeded(&mut self, noreply: bool, is_worth_waiting: bool, deadline: Time, now: Time) {
        // One with no reply has left by the time that it would stop the reading.
        let timeout = self.shared.timeout;
        let wait = if noreply { timeout / 2 } else { timeout } - timeout / REVIEWS_PER_TIMEOUT;
        let waits = is_worth_waiting && !(noreply && self.shared.is_stopping());
        self.queue.await_last_until(if waits { deadline.min(now + wait) } else { now });
    }

    /// Adapts a meta command to the cache's format and shards. Returns the shard that it chooses.
    fn fit_to_cache(&self, command: &mut Command) -> Option<usize> {
        if self.calls.session.has_short_versions() {
            command.shorten_versions();
        }
        let Command::MetaWrite { echo, .. } = command else { return None };
        let (shard, count) = echo.shard?;
        if count as usize != self.calls.session.shards() {
            *command = Command::Rejected(Rejection::OtherShardCount);
        }
        Some(shard as usize)
    }

    /// Writes to a shard that is away take no room, or they would hold up those to the others.
    fn ticket_for(&self, step: &Step, now: Time) -> Option<Ticket> {
        let bytes = step.paced_bytes?;
        let is_away = match step.permit {
            Some(_) => self.shared.background.is_stalled(step.shard, now),
            None => self.shared.silence.is_silent(step.shard, now),
        };
        (!is_away).then(|| self.shared.window.take(bytes as usize, now))
    }

    /// Charges for a command, or for its rejection if there is no memory for it.
    fn pay_for(&self, command: Command, is_unheeded: bool, step_bytes: usize) -> (Command, Charge) {
        let (steps, bytes) = (self.steps_in(&command), command.value_bytes());
        let mut charge = Charge::new(&self.account);
        let cost = (steps * step_bytes).max(STEP_COST_BYTES) + command.key_bytes() + bytes;
        // Room for a `noreply` write's value was found before that was read.
        if charge.set(cost) || steps == 0 || is_unheeded && steps == 1 {
            return (command, charge);
        }
        charge.set(STEP_COST_BYTES);
        self.shared.stats.add(Counter::OutOfMemory, 1);
        let why = if bytes > 0 { Rejection::NoRoomForValue } else { Rejection::NoRoomForKeys };
        (Command::Rejected(why), charge)
    }

    fn steps_in(&self, command: &Command) -> usize {
        match command {
            Command::Get { keys, .. } => keys.count(),
            Command::Write(_)
            | Command::Oversized(_)
            | Command::MetaGet { .. }
            | Command::MetaWrite { .. } => 1,
            Command::FlushAll(_) => self.calls.session.shards(),
            _ => 0,
        }
    }

    fn count(&self, command: &Command) {
        let stats = &self.shared.stats;
        match command {
            Command::Get { keys, .. } => stats.add(Counter::KeysAsked, keys.count()),
            Command::MetaGet { .. } => stats.add(Counter::KeysAsked, 1),
            Command::Write(write) | Command::MetaWrite { write, .. } => {
                stats.count_write(Kind::of(&write.change))
            }
            Command::FlushAll(_) => stats.add(Counter::Flushes, 1),
            _ => {}
        }
    }

    /// Starts the step or refuses it, or gives it back if it has to wait.
    #[expect(clippy::result_large_err, reason = "it gives back its argument, which is no error")]
    fn try_start(&mut self, step: Step, now: Time) -> Result<(), Step> {
        let (may_refuse, time_left) = (step.permit.is_none(), step.deadline - now);
        let has_background = !self.calls.background.is_empty();
        if may_refuse
            && (time_left < STEP_TIME_MIN
                || self.has_waited && self.shared.silence.is_silent(step.shard, now))
        {
            // A write that it has waited for may still be going on, so no call has failed.
            self.has_waited |= has_background;
            self.queue.record(step.place, Err(Failure::Busy));
        } else if let Some(seat) = self.order.try_begin(
            &step,
            self.calls.free_seat(step.deadline),
            &self.calls.unsent_keys,
        ) {
            let ticket = self.ticket_for(&step, now);
            self.calls.start(step, seat, ticket);
        } else if may_refuse
            && has_background
            && time_left < self.shared.timeout / 2
            && self.shared.background.is_stalled(step.shard, now)
        {
            // The steps behind it still have time, and a shard that saves nothing may still read.
            self.has_waited = true;
            self.queue.record(step.place, Err(Failure::Busy));
        } else {
            return Err(step);
        }
        Ok(())
    }

    pub(super) fn start_waiting(&mut self, shard: usize, now: Time) {
        while let Some(next) = self.order.take_first_waiting(shard) {
            if let Err(next) = self.try_start(next, now) {
                return self.order.wait_first(next);
            }
        }
    }
}
