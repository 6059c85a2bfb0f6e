//! A connection's requests in the order asked, each gathering the answers to its steps.
//!
//! A `noreply` write has no reply, but holds up the later ones for a moment, so that a client which
//! has those has usually had it saved. If it takes longer it leaves the queue, and goes on.

use std::cell::LazyCell;
use std::collections::VecDeque;

use oncue::Time;
use smallvec::SmallVec;

use crate::Shared;
use crate::memory::Charge;
use crate::parser::Frame;
use crate::reply::{self, Form, binary};
use crate::stats::{Counter, Stats};
use crate::step::{Answer, Failure, Place};

#[derive(Default)]
pub(crate) struct Queue {
    slots: VecDeque<Slot>,
    /// The number of the first slot's request.
    first_request: usize,
    /// This request and all later ones get no reply.
    cut_at: Option<usize>,
    /// Of all the slots together.
    pub(crate) load: Load,
}

/// How much work some requests are.
#[derive(Clone, Copy, Default)]
pub(crate) struct Load {
    pub(crate) steps: usize,
    /// A step can count as both.
    pub(crate) reads: usize,
    pub(crate) writes: usize,
    pub(crate) write_bytes: usize,
}

struct Slot {
    form: Form,
    frame: Option<Box<Frame>>,
    noreply: bool,
    deadline: Time,
    started_at: Time,
    /// When it leaves the queue, even if it has open steps.
    leaves_at: Time,
    load: Load,
    answers: SmallVec<[Answer; 1]>,
    open_steps: usize,
    failed_steps: usize,
    failure: Option<Failure>,
    _charge: Charge,
}

impl Queue {
    pub(crate) fn requests(&self) -> usize {
        self.slots.len()
    }

    pub(crate) fn oldest_deadline(&self) -> Option<Time> {
        self.slots.front().map(|slot| slot.deadline)
    }

    pub(crate) fn oldest_start(&self) -> Option<Time> {
        self.slots.front().map(|slot| slot.started_at)
    }

    /// Returns the request's number.
    pub(crate) fn push(
        &mut self,
        (form, frame): (Form, Option<Box<Frame>>),
        noreply: bool,
        load: Load,
        (started_at, deadline): (Time, Time),
        charge: Charge,
    ) -> usize {
        self.load.steps += load.steps;
        self.load.reads += load.reads;
        self.load.writes += load.writes;
        self.load.write_bytes += load.write_bytes;
        self.slots.push_back(Slot {
            form,
            frame,
            noreply,
            deadline,
            started_at,
            leaves_at: Time::NEVER,
            load,
            answers: (0..load.steps).map(|_| Answer::Missing).collect(),
            open_steps: load.steps,
            failed_steps: 0,
            failure: None,
            _charge: charge,
        });
        self.first_request + self.slots.len() - 1
    }

    pub(crate) fn record(&mut self, place: Place, result: Result<Answer, Failure>) {
        let Some(index) = place.request.checked_sub(self.first_request) else { return };
        let slot = &mut self.slots[index];
        slot.open_steps -= 1;
        match result {
            Ok(answer) => slot.answers[place.index] = answer,
            Err(failure) => {
                slot.failed_steps += 1;
                if slot.failure.is_none() || failure == Failure::Timeout {
                    slot.failure = Some(failure);
                }
            }
        }
    }

    /// Has the newest request, a write that may go on for long, hold up no reply after this time.
    /// If it has a reply of its own, that is then a timeout.
    pub(crate) fn await_last_until(&mut self, time: Time) {
        self.slots.back_mut().expect("it has just been pushed").leaves_at = time;
    }

    /// Gives no reply to any request after this one.
    pub(crate) fn cut_after(&mut self, request: usize) {
        let request = request + 1;
        self.cut_at = Some(self.cut_at.map_or(request, |first| first.min(request)));
    }

    pub(crate) fn is_cut(&self) -> bool {
        self.cut_at.is_some()
    }

    /// Frees the memory of a queue that is empty.
    pub(crate) fn shrink(&mut self) {
        self.slots.shrink_to_fit();
    }

    /// Fails the newest request, which has no steps.
    pub(crate) fn refuse_last(&mut self) {
        self.slots.back_mut().expect("it has just been pushed").failure = Some(Failure::Busy);
    }

    /// As [`Pipeline::put_replies`](crate::pipeline::Pipeline::put_replies).
    pub(crate) fn put_replies(
        &mut self,
        output: &mut Vec<u8>,
        bytes_max: usize,
        shared: &Shared,
    ) -> bool {
        let (mut has_put, now) = (false, LazyCell::new(oncue::now));
        let is_done = |slot: &&mut Slot| {
            slot.open_steps == 0 || slot.is_in_background() && slot.leaves_at <= *now
        };
        while output.len() < bytes_max
            && let Some(slot) = self.slots.front_mut().filter(is_done)
        {
            has_put = true;
            if slot.open_steps > 0 {
                slot.failure = Some(Failure::Timeout);
            }
            let is_cut = self.cut_at.is_some_and(|first| first <= self.first_request);
            if is_cut
                || slot.noreply && slot.is_in_background()
                || slot.put(output, bytes_max, shared)
            {
                if slot.load.steps > 0 && !slot.noreply {
                    let Stats { read_times, write_times, .. } = &*shared.stats;
                    let times = if slot.load.writes > 0 { write_times } else { read_times };
                    times.record(*now - slot.started_at);
                }
                self.load.steps -= slot.load.steps;
                self.load.reads -= slot.load.reads;
                self.load.writes -= slot.load.writes;
                self.load.write_bytes -= slot.load.write_bytes;
                self.slots.pop_front();
                self.first_request += 1;
            }
        }
        has_put
    }
}

impl Slot {
    /// If so, its steps' [permits](crate::background::Permit) count its outcome.
    fn is_in_background(&self) -> bool {
        self.leaves_at != Time::NEVER
    }

    /// Returns whether the whole reply is in the output.
    fn put(&mut self, output: &mut Vec<u8>, bytes_max: usize, shared: &Shared) -> bool {
        // All the answers or none, since the protocol can show one key's failure only as a miss.
        if let Some(failure) = self.failure.take() {
            self.put_failure(output, failure, shared);
            return true;
        }
        if let Form::Values { keys, with_cas } = &mut self.form {
            let rest = &self.answers[self.answers.len() - keys.count()..];
            reply::put_values(output, bytes_max, (keys, rest), *with_cas);
            if keys.count() > 0 {
                return false;
            }
        }
        let start = output.len();
        match &self.frame {
            Some(frame) => binary::put(output, frame, (&self.form, self.answers.first()), shared),
            None => self.form.put_end(output, self.answers.first(), shared),
        }
        if self.noreply {
            let errors = [&b"ERROR"[..], b"CLIENT_ERROR", b"SERVER_ERROR"];
            let has_failed = errors.iter().any(|error| output[start..].starts_with(error));
            shared.stats.add(Counter::UnreportedFailures, has_failed.into());
            output.truncate(start);
        }
        let count = |is_wanted: fn(&&Answer) -> bool| self.answers.iter().filter(is_wanted).count();
        shared.stats.add(Counter::Hits, count(|answer| matches!(answer, Answer::Found(_))));
        shared.stats.add(Counter::Misses, count(|answer| matches!(answer, Answer::Missing)));
        true
    }

    fn put_failure(&self, output: &mut Vec<u8>, failure: Failure, shared: &Shared) {
        // Any other line would say that nothing has run.
        let has_run_in_part = self.failed_steps < self.load.writes;
        let failure = if has_run_in_part { Failure::Timeout } else { failure };
        shared.stats.count_failure(&failure);
        match &self.frame {
            Some(frame) => binary::put_failure(output, frame, &failure),
            None => reply::put_line(output, &*reply::failure(&failure)),
        }
    }
}
