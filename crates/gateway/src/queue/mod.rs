//! A connection's requests in the order asked, each gathering the answers to its steps.
//!
//! A `noreply` or quiet write holds up the later replies for a moment, so that a client which has
//! those has usually had it saved. If it takes longer it leaves the queue in silence, and goes on.
//! A *fence*, which is a reply that clients take for a confirmation, still waits for it.
//!
//! Where no reply would be both true and understood, the queue is *cut*: it gives no more, and the
//! end of the connection tells the client.

mod departed;

use std::cell::LazyCell;
use std::collections::VecDeque;

use oncue::Time;
use smallvec::SmallVec;

use self::departed::Departed;
use crate::memory::Charge;
use crate::parser::{Frame, Operation, Rejection};
use crate::recounts::{CounterKey, Counts};
use crate::reply::{self, Form, binary};
use crate::stats::{Counter, Stats};
use crate::step::{Answer, Failure, Place};
use crate::{Shared, clock};

#[derive(Default)]
pub(crate) struct Queue {
    slots: VecDeque<Slot>,
    /// The number of the first slot's request.
    first_request: usize,
    /// This request and all later ones get no reply.
    cut_at: Option<usize>,
    /// What that one is, if the end of the connection is its outcome.
    closed_at: Option<ClosedAt>,
    departed: Departed,
    /// The client has been told that the quiet writes before this request are in doubt.
    doubted_before: usize,
    /// A quiet read that has failed, and whose error waits for the end of its batch.
    failed_read: Option<Box<Slot>>,
    /// That of its last binary request.
    last_opaque: Option<u32>,
    pub(crate) counts: Counts,
    /// Of all the slots together.
    pub(crate) load: Load,
}

/// A request whose client waits for a reply, and is to find the end of the connection.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum ClosedAt {
    /// A fence that has timed out.
    Fence,
    /// A text `get` that has failed.
    Get,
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
    /// Its client is known by its count of requests in the opaque's upper half, even as that wraps.
    is_of_libmemcached: bool,
    /// Nothing shows which client it is of, since no request has come before its opaque of 0.
    is_of_any_client: bool,
    /// Its key, if it is an `incr` or `decr` that has a reply.
    counter: Option<CounterKey>,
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
    /// It was the queue's `failed_read`, and no end has come.
    ends_batch: bool,
    _charge: Charge,
}

impl Queue {
    pub(crate) fn new(opened_at: Time) -> Self {
        Self { counts: Counts::new(opened_at), ..Self::default() }
    }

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
        let is_of_any_client =
            self.last_opaque.is_none() && frame.as_ref().is_some_and(|frame| frame.opaque == 0);
        let is_of_libmemcached = frame.as_ref().is_some_and(|frame| {
            let last = self.last_opaque.replace(frame.opaque).unwrap_or(0);
            let opaque = if frame.opaque == 0 { last } else { frame.opaque };
            opaque != 0 && opaque as u16 == 0
        });
        self.slots.push_back(Slot {
            form,
            frame,
            is_of_libmemcached,
            is_of_any_client,
            counter: None,
            noreply,
            deadline,
            started_at,
            leaves_at: Time::NEVER,
            load,
            answers: (0..load.steps).map(|_| Answer::Missing).collect(),
            open_steps: load.steps,
            failed_steps: 0,
            failure: None,
            ends_batch: false,
            _charge: charge,
        });
        self.next_request() - 1
    }

    pub(crate) fn record(&mut self, place: Place, result: Result<Answer, Failure>) {
        let Some(index) = place.request.checked_sub(self.first_request) else {
            return self.record_departed(place.request, &result);
        };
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

    pub(crate) fn has_departed(&self, request: usize) -> bool {
        request < self.first_request
    }

    /// Whether this request, which has an open step, is a write that gets no reply in any case.
    pub(crate) fn is_noreply_write(&self, request: usize) -> bool {
        match request.checked_sub(self.first_request) {
            Some(index) => self.slots[index].noreply && self.slots[index].is_in_background(),
            None => self.departed.has_noreply(request),
        }
    }

    /// Whether a client waits for the reply to any later request.
    pub(crate) fn owes_reply_after(&self, request: usize) -> bool {
        let mut later = self.slots.iter().skip((request + 1).saturating_sub(self.first_request));
        self.failed_read.is_some() || later.any(|slot| !slot.is_in_background())
    }

    fn record_departed(&mut self, request: usize, result: &Result<Answer, Failure>) {
        if self.departed.end_step(request) && !binary::is_success(result) {
            self.cut_after_lost_outcome(request);
        }
    }

    /// Gives no reply that would pass for the success of this request. A binary client sends again
    /// a write whose reply it is waiting for, though that may have run, so it gets a timeout.
    pub(crate) fn cut_after_lost_outcome(&mut self, request: usize) {
        let mut later = (self.first_request..).zip(&mut self.slots).filter(|it| it.0 > request);
        let last = match later.find(|(_, slot)| !slot.is_in_background()) {
            Some((awaited, slot))
                if slot.frame.is_some() && slot.implies_success() && slot.load.writes > 0 =>
            {
                slot.failure = Some(Failure::Timeout);
                awaited
            }
            _ => request,
        };
        self.cut_from(last + 1);
    }

    /// No more of a failed batch has come, so its error waits no longer. Says if there is one.
    pub(crate) fn end_batch(&mut self) -> bool {
        let Some(slot) = self.failed_read.take() else { return false };
        self.slots.push_back(Slot { ends_batch: true, load: Load::default(), ..*slot });
        true
    }

    /// Takes the next request after a failed quiet read. Returns whether it is to have no reply.
    ///
    /// python-binary-memcached stops at the first error of a batch, and turns a closed connection
    /// into the answer to its next request. But it ends its batch with a read, which can have the
    /// only error.
    fn go_on_with_failed_batch(&mut self, output: &mut Vec<u8>, shared: &Shared) -> bool {
        let Some(mut failed) = self.failed_read.take() else { return false };
        match self.slots[0].batch_frame().map(|frame| frame.is_quiet) {
            Some(true) => self.failed_read = Some(failed),
            Some(false) => self.slots[0].failure = failed.failure,
            None if self.has_said_all() => {}
            None => {
                failed.put(output, usize::MAX, shared);
                self.cut_from(self.first_request);
            }
        }
        self.failed_read.is_some()
    }

    /// Makes the oldest request's error the last reply, or gives the end in its place.
    fn cut_if_error_misleads(&mut self, shared: &Shared) {
        if let Some(failure) = self.slots[0].failure_that_passes_for_miss()
            && !self.has_said_all()
        {
            shared.stats.count_failure(failure);
            self.cut_from(self.first_request);
        } else if self.slots[0].has_misleading_error() {
            self.cut_from(self.first_request + 1);
        }
    }

    /// Whether the oldest request is the only one, and is about to reply with a `SERVER_ERROR`.
    fn is_last_failure(&self) -> bool {
        let slot = &self.slots[0];
        let is_too_much = matches!(
            slot.form,
            Form::Rejected(
                Rejection::NoRoomForKeys | Rejection::NoRoomForLine | Rejection::TooManyKeys(_)
            )
        );
        (slot.failure.is_some() || is_too_much) && self.slots.len() == 1 && !self.has_said_all()
    }

    /// Gives the end of the connection in place of the oldest request's error.
    fn close_at_get(&mut self, shared: &Shared) {
        match &self.slots[0] {
            Slot { failure: Some(failure), .. } => shared.stats.count_failure(failure),
            &Slot { form: Form::Rejected(why @ Rejection::TooManyKeys(_)), .. } => {
                let line = reply::rejection(why);
                tracing::warn!("closing a connection, since its get ended as {line}");
            }
            _ => {}
        }
        self.cut_from(self.first_request);
        self.closed_at = Some(ClosedAt::Get);
    }

    pub(crate) fn closed_at(&self) -> Option<ClosedAt> {
        self.closed_at
    }

    /// Has the newest request, a write that may go on for long, hold up no reply after this time.
    pub(crate) fn await_last_until(&mut self, time: Time) {
        self.slots.back_mut().expect("it has just been pushed").leaves_at = time;
    }

    /// The number that the next request will get.
    pub(crate) fn next_request(&self) -> usize {
        self.first_request + self.slots.len()
    }

    /// Gives no reply to this request, or to any later one.
    pub(crate) fn cut_from(&mut self, request: usize) {
        self.cut_at = Some(self.cut_at.map_or(request, |first| first.min(request)));
    }

    pub(crate) fn is_cut(&self) -> bool {
        self.cut_at.is_some()
    }

    /// Whether the next request to be pushed would get no reply.
    pub(crate) fn is_cut_before_next(&self) -> bool {
        self.cut_at.is_some_and(|first| first <= self.next_request())
    }

    /// Whether it is cut, and has given every reply from before that.
    pub(crate) fn has_said_all(&self) -> bool {
        self.cut_at.is_some_and(|first| first <= self.first_request)
    }

    /// Frees the memory of a queue that is empty.
    pub(crate) fn shrink(&mut self) {
        self.slots.shrink_to_fit();
    }

    /// Fails the newest request, which has no steps.
    pub(crate) fn refuse_last(&mut self, failure: Failure) {
        self.slots.back_mut().expect("it has just been pushed").failure = Some(failure);
    }

    /// Says which key the newest request counts, if any.
    pub(crate) fn set_counter_of_last(&mut self, key: Option<CounterKey>) {
        self.slots.back_mut().expect("it has just been pushed").counter = key;
    }

    /// Whether the oldest request, a write that has not ended, is waited for no longer. A quiet one
    /// keeps its place while a reply would wait for it anyway, so that its result can be told.
    fn may_oldest_leave(&self, now: Time) -> bool {
        let oldest = &self.slots[0];
        let is_awaited = || {
            let next = self.slots.iter().find(|slot| !slot.is_in_background());
            next.is_some_and(|slot| slot.is_fence() || slot.implies_success())
        };
        oldest.leaves_at <= now && (oldest.noreply || oldest.deadline <= now || !is_awaited())
    }

    /// As [`Pipeline::put_replies`](crate::pipeline::Pipeline::put_replies).
    pub(crate) fn put_replies(
        &mut self,
        output: &mut Vec<u8>,
        bytes_max: usize,
        shared: &Shared,
        mut is_get_to_close_at: impl FnMut() -> bool,
    ) -> bool {
        let (mut has_put, now) = (false, LazyCell::new(clock::now));
        while output.len() < bytes_max
            && let Some(slot) = self.slots.front()
            && (slot.open_steps == 0 || slot.is_in_background() && self.may_oldest_leave(*now))
        {
            let is_skipped = self.go_on_with_failed_batch(output, shared);
            let slot = &self.slots[0];
            let is_held = !is_skipped && slot.fails_open_batch();
            let would_confirm = match slot.is_fence() {
                true => !self.departed.is_empty(),
                false => {
                    self.departed.has_quiet_from(self.doubted_before) && slot.implies_success()
                }
            };
            if would_confirm && !self.has_said_all() {
                if *now < slot.deadline {
                    break;
                } else if slot.is_fence() {
                    shared.stats.count_failure(&Failure::Timeout);
                    self.cut_from(self.first_request);
                    self.closed_at = Some(ClosedAt::Fence);
                } else {
                    // It may have run, and after a close its client would send it again.
                    self.slots[0].failure = Some(Failure::Timeout);
                    self.doubted_before = self.first_request;
                }
            }
            if !is_skipped && !is_held {
                self.cut_if_error_misleads(shared);
            }
            if self.is_last_failure() && is_get_to_close_at() {
                self.close_at_get(shared);
            }
            has_put = true;
            let (is_cut, slot) = (self.has_said_all(), &mut self.slots[0]);
            if !slot.is_in_background() {
                let ending = (slot.counter.take(), slot.failure.as_ref());
                self.counts.note_end(ending, || *now);
            }
            let departs = slot.open_steps > 0;
            if departs {
                self.departed.add(self.first_request, slot.open_steps, slot.noreply);
            }
            if is_cut
                || is_skipped
                || is_held
                || departs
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
                if let Some(slot) = self.slots.pop_front().filter(|_| is_held) {
                    self.failed_read = Some(Box::new(slot));
                }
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

    fn is_fence(&self) -> bool {
        matches!(self.form, Form::NoOp | Form::Version)
    }

    /// Whether its reply would say that the quiet writes before it have succeeded. A client may end
    /// a batch of those with any request that is sure to be answered.
    fn implies_success(&self) -> bool {
        match (&self.frame, &self.form) {
            (Some(frame), _) => !frame.is_quiet,
            (None, Form::Meta(echo)) => !echo.is_quiet,
            (None, Form::Values { .. } | Form::Written) => !self.noreply,
            (None, _) => false,
        }
    }

    /// Its frame, if it is a binary read whose client knows its reply only by the key.
    fn batch_frame(&self) -> Option<&Frame> {
        self.keyed_read_frame().filter(|frame| frame.opaque == 0 && !self.is_of_libmemcached)
    }

    fn keyed_read_frame(&self) -> Option<&Frame> {
        let read = Operation::Get { with_key: true, touches: false };
        self.frame.as_deref().filter(|frame| frame.operation == read)
    }

    /// libmemcached, which pylibmc and PHP use, mostly takes a read's error for a miss, and notices
    /// only an end with no reply.
    fn failure_that_passes_for_miss(&self) -> Option<&Failure> {
        self.failure_of_keyed_read().filter(|_| self.is_of_libmemcached)
    }

    fn failure_of_keyed_read(&self) -> Option<&Failure> {
        self.keyed_read_frame()?;
        match self.form {
            Form::Rejected(Rejection::NoRoomForKeys) => Some(&Failure::OutOfMemory),
            _ => self.failure.as_ref(),
        }
    }

    fn fails_open_batch(&self) -> bool {
        self.failure.is_some()
            && !self.ends_batch
            && self.batch_frame().is_some_and(|it| it.is_quiet)
    }

    /// Stock clients take the error of a quiet read, or of a quiet binary write, for the end of its
    /// batch, and the rest of the batch for the replies to their next requests.
    fn has_misleading_error(&self) -> bool {
        match (&self.frame, &self.form) {
            (Some(frame), Form::Rejected(_)) => {
                frame.is_quiet && matches!(frame.operation, Operation::Get { .. })
            }
            (Some(frame), _) => frame.is_quiet && self.failure.is_some(),
            (None, Form::Meta(echo)) => {
                echo.is_quiet && self.load.reads > 0 && self.failure.is_some()
            }
            (None, _) => false,
        }
    }

    /// Returns whether the whole reply is in the output.
    fn put(&mut self, output: &mut Vec<u8>, bytes_max: usize, shared: &Shared) -> bool {
        if self.is_of_any_client
            && self.failure_of_keyed_read().is_some()
            && let Some(frame) = &mut self.frame
        {
            binary::hide_from_libmemcached(frame);
        }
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

#[cfg(test)]
mod tests;
