//! The calls that leave for one server together. They have one record and one timer.
//!
//! Every call whose request fits in its prefix starts in a batch, if only a batch of one, and
//! nearly all end there, with an answer that comes in order. Anything else *promotes* the call: it
//! gets the [`Attempt`](super::attempt::Attempt) that it would have had by then, and a timer of its
//! own. So no rule of recovery is written here.

use std::time::Duration;

use slab::Slab;
use smallvec::SmallVec;

use super::attempt::Terms;
use super::call::OpenCall;
use super::receive::LARGE_RESPONSE_BYTES;
use super::{Caller, Ending};
use crate::message::Inbound;
use crate::support::Timers;
use crate::wire::{Frame, Packer, Report};
use crate::{Buffer, Status, Time};

/// The most attempt numbers that a batch spans, with those that other attempts have taken.
const PLACES_MAX: usize = 512;
const EMPTY: u32 = u32::MAX;

/// A lane's, by slab key.
#[derive(Default)]
pub(super) struct Batches {
    slab: Slab<Batch>,
    pub(super) timers: Timers,
}

struct Batch {
    session: usize,
    /// The attempt number of the first place.
    first: u64,
    /// The key of each call, until it ends or is promoted.
    places: SmallVec<[u32; 6]>,
    open_calls: usize,
    /// How many of the places have been sent, and when the last was.
    sent: usize,
    sent_at: Time,
    /// The least of its calls' timeouts, and the first time at which one of them could end.
    timeout: Duration,
    ends_at: Time,
    partial: Option<Partial>,
}

/// The start of a response. A server sends one after another, so a batch has one at a time.
struct Partial {
    number: u64,
    status: Status,
    size: u32,
    bytes: Buffer,
    replied_at: Time,
}

impl Batch {
    fn position(&self, number: u64) -> usize {
        (number - self.first) as usize
    }
}

impl Batches {
    /// Lets a batch's server be silent for at least `timeout`.
    pub(super) fn allow(&mut self, key: usize, timeout: Duration) {
        let batch = &mut self.slab[key];
        batch.timeout = batch.timeout.max(timeout);
        self.timers.set(key, batch.ends_at.min(batch.sent_at + batch.timeout));
    }

    /// Packs the calls of a batch that have not been sent. Returns whether all of them fitted.
    pub(super) fn pack<T>(
        &mut self,
        (now, key): (Time, usize),
        calls: &mut Slab<OpenCall<T>>,
        packer: &mut Packer<'_>,
        mut announce: impl FnMut(&mut OpenCall<T>, &Terms) -> Frame,
    ) -> bool {
        let batch = &mut self.slab[key];
        while let Some(&place) = batch.places.get(batch.sent) {
            if let Some(open) = calls.get_mut(place as usize) {
                if !packer.has_room_for(open.call.payload.len()) {
                    return false;
                }
                let (_, terms) = open.batched.expect("it has a place");
                packer.message(announce(open, &terms), &open.call.payload);
            }
            (batch.sent, batch.sent_at) = (batch.sent + 1, now);
        }
        true
    }
}

impl<T> Caller<T> {
    /// Adds a call's first attempt to its session's next batch, if it can go as it is.
    pub(super) fn join_batch(&mut self, now: Time, call_key: usize, terms: &Terms) -> bool {
        let (open, session) = (&mut self.calls[call_key], &mut self.sessions[terms.session]);
        let unsent = session.unsent_batch.map(|key| &self.batches.slab[key]);
        let may_join = open.attempts_made == 1
            && terms.prefix_bytes as usize == open.call.payload.len()
            && open.call.payload.len() <= self.settings.granted_burst_bytes() as usize / 8
            && (open.call.started_at < session.unsure_from() || !open.call.is_write)
            && unsent.is_none_or(|batch| batch.position(terms.number) < PLACES_MAX)
            && session.throttled.len() == 0
            && session.credit.spend();
        if !may_join {
            return false;
        }
        let key = *session.unsent_batch.get_or_insert_with(|| {
            let key = self.batches.slab.insert(Batch {
                session: terms.session,
                first: terms.number,
                places: SmallVec::new(),
                open_calls: 0,
                sent: 0,
                sent_at: now,
                timeout: Duration::MAX,
                ends_at: Time::NEVER,
                partial: None,
            });
            session.batches.insert(terms.number, key);
            key
        });
        let batch = &mut self.batches.slab[key];
        batch.places.resize(batch.position(terms.number), EMPTY);
        batch.places.push(call_key as u32);
        batch.open_calls += 1;
        let ends_at = open.ends_at();
        if terms.timeout < batch.timeout || ends_at < batch.ends_at {
            batch.timeout = batch.timeout.min(terms.timeout);
            batch.ends_at = batch.ends_at.min(ends_at);
            self.batches.timers.set(key, batch.ends_at.min(batch.sent_at + batch.timeout));
        }
        open.batched = Some((key, *terms));
        // It had one if it was held.
        self.timers.cancel(call_key);
        self.sessions.ready.join(terms.session);
        true
    }

    /// Promotes a batch's calls, unless none of them can be overdue yet.
    pub(super) fn on_batch_timer(&mut self, now: Time, key: usize) {
        let batch = &self.batches.slab[key];
        let session = &self.sessions[batch.session];
        let answered = batch.places.iter().take_while(|&&place| place == EMPTY).count();
        let is_in_turn = session.newest_heard < batch.first + answered as u64
            && now < session.heard_at + batch.timeout;
        let mut at = batch.sent_at + batch.timeout;
        if at <= now && (is_in_turn || self.backlog.is_present(now)) {
            at = now + batch.timeout / 2;
        }
        if batch.sent == batch.places.len() && now < at.min(batch.ends_at) {
            return self.batches.timers.set(key, at.min(batch.ends_at));
        }
        self.promote_batch(key);
    }

    fn promote_batch(&mut self, key: usize) {
        for place in self.batches.slab[key].places.clone().into_iter().filter(|&it| it != EMPTY) {
            self.promote(place as usize);
        }
    }

    pub(super) fn promote_session(&mut self, session: usize) {
        while let Some((_, key)) = self.sessions[session].batches.oldest() {
            self.promote_batch(key);
        }
    }

    /// Does nothing unless the call is in a batch.
    pub(super) fn promote(&mut self, call_key: usize) {
        let Some((key, terms)) = self.calls[call_key].batched else { return };
        let batch = &mut self.batches.slab[key];
        let (sent_at, is_sent) = (batch.sent_at, batch.position(terms.number) < batch.sent);
        let partial = batch.partial.take_if(|it| it.number == terms.number);
        self.leave_batch(call_key);
        let key = self.record_attempt(sent_at, call_key, terms);
        let attempt = &mut self.attempts[key];
        if is_sent {
            (attempt.owes_announce, attempt.was_announced) = (false, true);
            attempt.request.note_all_sent();
        } else {
            self.send(key);
        }
        if let Some(Partial { status, size, bytes, replied_at, .. }) = partial {
            let link = &self.sessions[terms.session].origin.link;
            let mut inbound = Inbound::new(size, (size, size), link.window_bytes());
            inbound.insert(0, &bytes, link);
            let attempt = &mut self.attempts[key];
            (attempt.response, attempt.replied_at) = (Some((status, inbound)), replied_at);
            attempt.was_heard = true;
            self.note_progress(replied_at, key);
        }
        self.set_timer(call_key);
    }

    /// Closes a call's attempt, of which its server has no record.
    pub(super) fn take_out_of_batch(&mut self, call_key: usize) {
        let open = &mut self.calls[call_key];
        let (key, terms) = open.batched.as_mut().expect("it has a place");
        open.call.replicas.origin.estimate(open.call.method).release(&mut terms.reserved_bytes);
        self.batches.slab[*key].partial.take_if(|it| it.number == terms.number);
        self.leave_batch(call_key);
    }

    fn leave_batch(&mut self, call_key: usize) {
        let (key, terms) = self.calls[call_key].batched.take().expect("it has a place");
        let batch = &mut self.batches.slab[key];
        let position = batch.position(terms.number);
        batch.places[position] = EMPTY;
        batch.open_calls -= 1;
        if batch.open_calls == 0 {
            let session = &mut self.sessions[batch.session];
            session.batches.remove(batch.first);
            session.unsent_batch.take_if(|unsent| *unsent == key);
            self.batches.timers.cancel(key);
            self.batches.slab.remove(key);
        }
    }

    /// The batch and the call that have this attempt, if it has been sent.
    pub(super) fn find_batched(&self, session: usize, number: u64) -> Option<(usize, usize)> {
        let key = self.sessions[session].batches.last_up_to(number)?;
        let batch = &self.batches.slab[key];
        let place = *batch.places[..batch.sent].get(usize::try_from(number - batch.first).ok()?)?;
        (place != EMPTY).then_some((key, place as usize))
    }

    /// Takes the next part of an answer to a call that is in a batch, and says whether `frame` was
    /// that. Any other frame about such a call promotes it.
    #[inline]
    pub(super) fn answer_in_batch(
        &mut self,
        now: Time,
        session: usize,
        frame: &Frame,
        bytes: &[u8],
    ) -> bool {
        let found = frame.attempt().and_then(|number| self.find_batched(session, number));
        let Some((key, call_key)) = found else { return false };
        let partial = &mut self.batches.slab[key].partial;
        match (*frame, partial) {
            (Frame::Reply { attempt, status, size, report, is_final }, partial)
                if partial.as_ref().is_none_or(|it| it.number != attempt)
                    && status != Status::UnknownMethod
                    && self.calls[call_key].comes_unasked(size) =>
            {
                self.note_batched_reply(now, call_key, size, (report, is_final));
                if bytes.len() == size as usize {
                    self.end_batched(call_key, status, bytes.into());
                } else {
                    let mut start = Buffer::with_capacity(size as usize);
                    start.extend_from_slice(bytes);
                    let (number, replied_at) = (attempt, now);
                    self.begin_partial(
                        key,
                        Partial { number, status, size, bytes: start, replied_at },
                    );
                }
            }
            (Frame::Data { attempt, offset, .. }, partial @ Some(_))
                if partial.as_ref().is_some_and(|it| it.goes_on_with(attempt, offset, bytes)) =>
            {
                partial.iter_mut().for_each(|it| it.bytes.extend_from_slice(bytes));
                if let Some(whole) = partial.take_if(|it| it.bytes.len() == it.size as usize) {
                    self.end_batched(call_key, whole.status, whole.bytes);
                }
            }
            _ => {
                self.promote(call_key);
                return false;
            }
        }
        true
    }

    fn begin_partial(&mut self, key: usize, partial: Partial) {
        let batch = &self.batches.slab[key];
        if let Some(unfinished) = &batch.partial {
            self.promote(batch.places[batch.position(unfinished.number)] as usize);
        }
        self.batches.slab[key].partial = Some(partial);
    }

    fn note_batched_reply(
        &mut self,
        now: Time,
        call_key: usize,
        size: u32,
        (report, is_final): (Report, bool),
    ) {
        let open = &mut self.calls[call_key];
        let (key, terms) = open.batched.as_mut().expect("it has a place");
        let (quiet, method) = (now - self.batches.slab[*key].sent_at, open.call.method);
        terms.is_final = is_final;
        let session = &mut self.sessions[terms.session];
        session.newest_heard = session.newest_heard.max(terms.number);
        session.credit.earn(2);
        let estimate = session.origin.estimate(method);
        estimate.release(&mut terms.reserved_bytes);
        estimate.learn_cost(Duration::ZERO);
        let terms = *terms;
        self.measure(now, terms.session, report);
        self.note_report(now, terms.session, method, report);
        self.learn_from_reply(now, (&terms, method), (size, report), Some(quiet));
    }

    fn end_batched(&mut self, call_key: usize, status: Status, body: Buffer) {
        let (_, Terms { session, number, is_final, .. }) =
            self.calls[call_key].batched.expect("it has a place");
        self.leave_batch(call_key);
        if !is_final {
            self.sessions[session].acknowledge(number);
        }
        self.end(call_key, Ending::Response(status, body));
    }
}

impl<T> OpenCall<T> {
    /// Whether all of a response of this size follows its `Reply`.
    fn comes_unasked(&self, size: u32) -> bool {
        let grant = self.batched.as_ref().map_or(0, |(_, terms)| terms.first_grant_bytes);
        size <= grant.min(LARGE_RESPONSE_BYTES as u32)
    }
}

impl Partial {
    fn goes_on_with(&self, number: u64, offset: u32, piece: &[u8]) -> bool {
        (self.number, self.bytes.len()) == (number, offset as usize)
            && self.bytes.len() + piece.len() <= self.size as usize
    }
}
