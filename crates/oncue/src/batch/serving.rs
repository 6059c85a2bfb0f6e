//! Running a batch's calls.
//!
//! They are cut into *slices* of as many as the handler takes at once. A turn takes the next slice
//! that is left, again and again, so the cores that share a batch end together.

use std::future::poll_fn;
use std::ops::Range;
use std::panic::{AssertUnwindSafe, catch_unwind};
use std::pin::Pin;
use std::sync::Arc;
use std::sync::atomic::AtomicUsize;
use std::sync::atomic::Ordering::Relaxed;

use futures_lite::FutureExt;
use oncue_host::{Divided, Request, Started, panicked};
use oncue_proto::{Answer, Status};
use parking_lot::Mutex;

use super::format::{self, Entry, HEAD_BYTES_MAX, Reply};
use super::pace::{Pace, RESPONSE_BYTES_MAX, TURN};
use super::tally::Tally;
use crate::context::{Context, Entrance};
use crate::spans::SliceSpans;
use crate::{Buffer, MESSAGE_BYTES_MAX, Part, Time, envelope};

/// One part in this many of a batch's time is left for its response, as a loaded server leaves for
/// a single call's. A stall that outlasts it leaves every write of the batch in doubt.
const MARGIN_PARTS: u32 = 8;

type PlainHandler = dyn Fn(&Context, Vec<Buffer>) -> Vec<Answer> + Send + Sync;
type Answering = Pin<Box<dyn Future<Output = Vec<Answer>> + Send>>;

/// A method's code for a slice. It gives one answer for each request, or panics.
pub(crate) enum SliceHandler {
    Plain(Box<PlainHandler>),
    Waiting(Box<dyn Fn(Context, Vec<Buffer>) -> Answering + Send + Sync>),
}

/// What runs one method's batches.
pub(crate) struct Batches {
    entrance: Entrance,
    handler: SliceHandler,
    /// The most calls in a slice.
    size: usize,
    pace: Pace,
    tally: Arc<Tally>,
}

impl Batches {
    /// So many `cores` can share a batch.
    pub(crate) fn new(
        entrance: Entrance,
        (handler, size): (SliceHandler, usize),
        cores: usize,
        tally: Arc<Tally>,
    ) -> Arc<Self> {
        Arc::new(Self { entrance, handler, size, pace: Pace::new(cores), tally })
    }

    pub(crate) fn start(self: &Arc<Self>, request: Request) -> Started {
        let own = self.entrance.native.map(|method| method.with_suffix(super::SUFFIX));
        if let Some(answer) = own.and_then(|it| envelope::refusal(&request.payload, it)) {
            return Started::Done(answer);
        }
        let Some(entries) = format::decode_batch(&request.payload) else {
            let text = b"the batch is malformed; call the method itself, and not its batches";
            return Started::Done(Answer::Response(Status::Undecodable, text[..].into()));
        };
        let batch = Arc::new(Batch::new(Arc::clone(self), request, entries));
        if let SliceHandler::Waiting(_) = self.handler {
            return Started::Later(Box::pin(async move { batch.run_in_order().await }));
        }
        Started::Divided(batch)
    }
}

struct Batch {
    method: Arc<Batches>,
    request: Request,
    entries: Vec<Entry>,
    /// The calls in each slice but the last.
    slice_calls: usize,
    /// No slice is started that would end after this.
    ends_by: Time,
    /// The first call that no turn has taken.
    next: AtomicUsize,
    response_bytes: AtomicUsize,
    /// Each with its call's number, in no order.
    replies: Mutex<Vec<(usize, Reply)>>,
}

/// The calls of a slice that are to run.
#[derive(Default)]
struct Admitted {
    numbers: Vec<usize>,
    /// Only for a write.
    parts: Vec<Option<Part>>,
    requests: Vec<Buffer>,
    spans: SliceSpans,
}

impl Batch {
    fn new(method: Arc<Batches>, request: Request, entries: Vec<Entry>) -> Self {
        let (calls, Request { arrived_at, deadline, .. }) = (entries.len(), &request);
        Self {
            slice_calls: calls.div_ceil(calls.div_ceil(method.size)),
            ends_by: *deadline - (*deadline - *arrived_at) / MARGIN_PARTS,
            next: 0.into(),
            response_bytes: 0.into(),
            replies: Mutex::new(Vec::with_capacity(calls)),
            method,
            request,
            entries,
        }
    }

    fn take_slice(&self) -> Option<Range<usize>> {
        let first = self.next.fetch_add(self.slice_calls, Relaxed);
        Some(first..self.entries.len().min(first + self.slice_calls)).filter(|it| !it.is_empty())
    }

    /// Why a slice is not to run, if it is not. The first always does: it has just been admitted.
    fn excuse(&self, now: Time, slice: &Range<usize>) -> Option<Reply> {
        let is_late = now + self.method.pace.time_of(slice.len()) > self.ends_by;
        match slice.start {
            0 => None,
            _ if is_late || self.request.cancellation.is_set() => Some(Reply::Late),
            _ => {
                (self.response_bytes.load(Relaxed) > RESPONSE_BYTES_MAX).then_some(Reply::SendAlone)
            }
        }
    }

    /// Checks each call as it would be if it had come alone, and replies to those that fail.
    fn admit(
        &self,
        (now, slice): (Time, Range<usize>),
        replies: &mut Vec<(usize, Reply)>,
    ) -> Option<(Context, Admitted)> {
        if let Some(excuse) = self.excuse(now, &slice) {
            replies.extend(slice.map(|number| (number, excuse.clone())));
            return None;
        }
        let (entrance, mut admitted, mut first) =
            (&self.method.entrance, Admitted::default(), None);
        for number in slice {
            let Entry { bytes, is_traced } = &self.entries[number];
            let mut payload = Buffer::from(&self.request.payload[bytes.clone()]);
            match entrance.admit(self.request.caller, (&mut payload, *is_traced)) {
                Ok((trace, part)) => {
                    let trace = admitted.spans.add(entrance, admitted.numbers.len(), trace);
                    first.get_or_insert((number, trace));
                    admitted.numbers.push(number);
                    admitted.parts.extend(entrance.is_write.then_some(part));
                    admitted.requests.push(payload);
                }
                Err(answer) => replies.push((number, reply_of(answer))),
            }
        }
        let (number, trace) = first?;
        Some((entrance.context(&self.request, trace, None).in_batch_at(number), admitted))
    }

    /// Takes a handler's `answers`, or its panic.
    fn note(
        &self,
        Admitted { numbers, parts, spans, .. }: Admitted,
        answers: std::thread::Result<Vec<Answer>>,
        replies: &mut Vec<(usize, Reply)>,
    ) {
        let mut answers = answers
            .unwrap_or_else(|panic| Vec::from_iter(numbers.iter().map(|_| panicked(&*panic))));
        for (answer, part) in answers.iter_mut().zip(parts) {
            *answer = self.method.entrance.release(part, std::mem::replace(answer, Answer::Busy));
        }
        spans.end(&answers);
        let before = replies.len();
        replies.extend(numbers.into_iter().zip(answers.into_iter().map(reply_of)));
        let bytes = replies[before..].iter().map(|(_, reply)| reply.body().len()).sum();
        self.response_bytes.fetch_add(bytes, Relaxed);
    }

    /// Gives the response once every call has its reply.
    fn hand_in(&self, mut replies: Vec<(usize, Reply)>) -> Option<Answer> {
        let mut all = self.replies.lock();
        all.append(&mut replies);
        (all.len() == self.entries.len()).then_some(())?;
        let mut replies = vec![Reply::Late; all.len()];
        all.drain(..).for_each(|(number, reply)| replies[number] = reply);
        drop(all);
        let Batches { entrance, size, pace, tally, handler, .. } = &*self.method;
        let ran = replies.iter().filter(|it| matches!(it, Reply::Response(..))).count();
        pace.learn_bytes(ran.max(1), self.response_bytes.load(Relaxed));
        make_fit(&mut replies, entrance.is_write);
        tally.count(&replies, crate::now() - self.request.arrived_at);
        let wanted = match handler {
            SliceHandler::Plain(_) => pace.calls_wanted(*size),
            SliceHandler::Waiting(_) => pace.calls_wanted(*size).min(*size),
        };
        Some(Answer::Response(Status::Ok, format::encode_response(wanted, &replies)))
    }

    /// For a handler that waits. The batch has one slot, if its service has any, so it has one
    /// slice in progress. Its callers learn to send no more than one.
    async fn run_in_order(&self) -> Answer {
        let SliceHandler::Waiting(handler) = &self.method.handler else { unreachable!() };
        let mut replies = Vec::new();
        while let Some(slice) = self.take_slice() {
            if slice.start > 0 {
                futures_lite::future::yield_now().await;
            }
            let (began_at, calls) = (crate::now(), slice.len());
            let Some((context, mut admitted)) = self.admit((began_at, slice), &mut replies) else {
                continue;
            };
            let requests = std::mem::take(&mut admitted.requests);
            let mut answering = std::pin::pin!(async { handler(context, requests).await });
            let turn =
                poll_fn(|context| admitted.spans.within(|| answering.as_mut().poll(context)));
            let answers = AssertUnwindSafe(turn).catch_unwind().await;
            self.note(admitted, answers, &mut replies);
            self.method.pace.learn_time(calls, crate::now() - began_at);
        }
        self.hand_in(replies).expect("every slice has been taken here")
    }
}

impl Divided for Batch {
    fn calls(&self) -> usize {
        self.entries.len()
    }

    fn turns_left(&self) -> u32 {
        let calls = self.entries.len().saturating_sub(self.next.load(Relaxed));
        self.method.pace.turns_for(calls, self.slice_calls)
    }

    fn take_turn(&self) -> Option<Answer> {
        let SliceHandler::Plain(handler) = &self.method.handler else { unreachable!() };
        let (began_at, mut replies, mut ran) = (crate::now(), Vec::new(), 0);
        let mut now = began_at;
        while now - began_at < TURN
            && let Some(slice) = self.take_slice()
        {
            if let Some((context, mut admitted)) = self.admit((now, slice), &mut replies) {
                let requests = std::mem::take(&mut admitted.requests);
                ran += requests.len();
                let run = || admitted.spans.within(|| handler(&context, requests));
                let answers = catch_unwind(AssertUnwindSafe(run));
                self.note(admitted, answers, &mut replies);
                now = crate::now();
            }
        }
        if ran > 0 {
            self.method.pace.learn_time(ran, now - began_at);
        }
        self.hand_in(replies)
    }
}

fn reply_of(answer: Answer) -> Reply {
    match answer {
        Answer::Response(status, body) => Reply::Response(status, body),
        Answer::Failed(_, body) => Reply::Response(Status::Ok, body),
        Answer::Busy | Answer::Declined => Reply::Declined,
    }
}

/// Takes out the responses that one message has no room for. A read can be made again.
fn make_fit(replies: &mut [Reply], is_write: bool) {
    const TEXT: &[u8] = b"the write has run, and its batch had no room for its response; have it \
        return less, or do not batch the method";
    let mut room = MESSAGE_BYTES_MAX - (replies.len() + 1) * (HEAD_BYTES_MAX + TEXT.len());
    for reply in replies {
        match room.checked_sub(reply.body().len()) {
            Some(left) => room = left,
            None if is_write => *reply = Reply::Response(Status::TooLarge, TEXT.into()),
            None => *reply = Reply::SendAlone,
        }
    }
}
