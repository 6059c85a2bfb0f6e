//! For client libraries, such as the store's, whose one operation can take several calls. To the
//! page's user each is one call all the same.

use std::borrow::Cow;
use std::panic::{AssertUnwindSafe, catch_unwind};
use std::sync::Arc;

use super::{Decode, Handle, Page, Record};
use crate::{Buffer, CallError, Client, Outcome, RawMethod, Shard, Sink, Time};

/// Carries an operation on, outside its page, and must not block. Dropping the page does not give
/// up what a step has started.
pub type Step = Box<dyn FnOnce(Resolver) + Send + Sync>;

/// Sees a call's outcome before its page does.
pub trait Reviewer: Send + Sync {
    /// May change the outcome, or return a step that will find another in its place. It usually
    /// runs on a polling core, so it must not block.
    fn review(&self, outcome: &mut Outcome<Buffer>) -> Option<Step>;
}

/// Finishes a library's calls as their round is sent, and then reviews them.
///
/// A library that keeps state for each of thousands of shards finds none of it in the CPU's cache.
/// A round asks for all its drafts' shards before it has any completed, so those misses overlap.
/// `subject` is the library's own name for a shard.
pub trait Drafter: Reviewer {
    /// What all its drafts call.
    fn method(&self) -> RawMethod;

    /// Sees all its drafts of a round, with their subjects, before any is completed.
    fn survey(&self, drafts: Vec<(usize, &[u8])>);

    /// Where a draft goes. An error is its call's outcome.
    fn shard(&self, subject: usize) -> Result<Cow<'_, Shard>, CallError>;

    /// Makes a subject's `draft` the request of a call that ends by `deadline`, or returns a step
    /// that is to be taken in place of that call. `client` has the page's rank.
    fn complete(
        &self,
        draft: (usize, &mut Buffer),
        client: &Client,
        deadline: Time,
    ) -> Option<Step>;
}

/// The duty to give one of a page's calls its outcome. Dropping it is a timeout.
pub struct Resolver {
    record: Arc<Record>,
    number: usize,
    outcome: Outcome<Buffer>,
}

impl Page {
    /// Adds a call whose outcome `reviewer` sees first.
    pub fn call_reviewed<T>(
        &mut self,
        shard: &Shard,
        (method, request): (RawMethod, Buffer),
        reviewer: &Arc<impl Reviewer + 'static>,
        decode: Decode<T>,
    ) -> Handle<T> {
        let (handle, deadline) = (self.next_handle(decode), self.deadline());
        let place = self.unsent.place_of_reviewer(reviewer);
        let call = self.client.describe(shard, &method, request, deadline);
        self.unsent.push_call(call, Round::token(handle.number(), Some(place)));
        handle
    }

    /// Adds a call that `drafter` completes when the round is sent, and then reviews.
    #[inline]
    pub fn call_drafted<T>(
        &mut self,
        drafter: &Arc<impl Drafter + 'static>,
        (subject, draft): (usize, Buffer),
        decode: Decode<T>,
    ) -> Handle<T> {
        let handle = self.next_handle(decode);
        // The round's time runs from its first call.
        self.deadline();
        self.unsent.push_draft(drafter, (subject, draft), handle.number());
        handle
    }

    /// Adds an operation that makes its own calls, and keeps its own time. `step` starts it when
    /// the round is sent, after the steps that were added before.
    pub fn call_with<T>(&mut self, step: Step, decode: Decode<T>) -> Handle<T> {
        let handle = self.next_handle(decode);
        self.unsent.steps.push((step, handle.number()));
        handle
    }
}

impl Resolver {
    pub(super) fn new(record: &Arc<Record>, number: usize) -> Self {
        Self { record: Arc::clone(record), number, outcome: Outcome::Timeout }
    }

    /// Ends the call.
    pub fn resolve(mut self, outcome: Outcome<Buffer>) {
        self.outcome = outcome;
    }
}

impl Drop for Resolver {
    fn drop(&mut self) {
        let outcome = std::mem::replace(&mut self.outcome, Outcome::Timeout);
        self.record.put([(self.number, outcome)].into_iter());
    }
}

/// The one sink of all the calls that a page sent together.
// Every lane changes the count in its `Arc`, which this keeps off the line that they all read.
#[repr(align(64))]
pub(super) struct Round {
    record: Arc<Record>,
    reviewers: Vec<Arc<dyn Reviewer>>,
}

impl Round {
    pub(super) fn new(record: Arc<Record>, reviewers: Vec<Arc<dyn Reviewer>>) -> Self {
        Self { record, reviewers }
    }

    /// A call's number is in the low half, and one more than its reviewer's place in the high.
    pub(super) fn token(number: usize, reviewer: Option<usize>) -> u64 {
        let number = u32::try_from(number).expect("no memory holds a page of that many calls");
        reviewer.map_or(0, |place| place as u64 + 1) << 32 | u64::from(number)
    }

    pub(super) fn is_reviewed(token: u64) -> bool {
        token >> 32 != 0
    }

    fn number(token: u64) -> usize {
        token as u32 as usize
    }

    /// Returns whether the call is over. A panic costs only this call its outcome.
    fn review(&self, token: u64, outcome: &mut Outcome<Buffer>) -> bool {
        let Some(place) = (token >> 32).checked_sub(1) else { return true };
        let reviewer = &self.reviewers[place as usize];
        let Ok(step) = catch_unwind(AssertUnwindSafe(|| reviewer.review(outcome))) else {
            *outcome = Outcome::Timeout;
            return true;
        };
        let Some(step) = step else { return true };
        let resolver = Resolver::new(&self.record, Self::number(token));
        let _ = catch_unwind(AssertUnwindSafe(|| step(resolver)));
        false
    }
}

impl Sink for Round {
    fn finish(&self, token: u64, mut outcome: Outcome<Buffer>) {
        if self.review(token, &mut outcome) {
            self.record.put([(Self::number(token), outcome)].into_iter());
        }
    }

    fn finish_many(&self, outcomes: &mut Vec<(u64, Outcome<Buffer>)>) {
        outcomes.retain_mut(|(token, outcome)| self.review(*token, outcome));
        self.record.put(outcomes.drain(..).map(|(token, outcome)| (Self::number(token), outcome)));
    }
}
