//! The calls of one page view, as one object.

mod compound;
mod handle;
mod record;
mod unsent;
mod waiting;

use std::collections::VecDeque;
use std::sync::Arc;

use oncue_host::{Ticket, Unmade};
use oncue_proto::{Call, Ending, MethodId, PageCutoffs};

use self::compound::Round;
pub use self::compound::{Drafter, Resolver, Reviewer, Step};
pub use self::handle::{Decode, Handle, Timed};
pub(super) use self::record::Record;
use self::unsent::Unsent;
pub use self::waiting::FanOut;
use super::gather::gather;
use super::{Client, Shard, Spare};
use crate::spans::PageSpan;
use crate::{Buffer, Method, Outcome, Refusal, Sink, Time, trailer};

/// The calls of one page view, of any methods. Make it with [`Client::page`].
///
/// Calls are gathered until the page is [sent](Self::send), or is awaited in one of three ways: for
/// [all](Self::all) its outcomes, for [each as it comes](Self::next_ended), or [until a
/// deadline](Self::until). Then [`take`](Self::take) gives a call's outcome. More calls may be
/// added at any time, and leave together as another *round*.
///
/// A round costs less than the same calls made one by one. Its replicas are chosen together, so
/// that it touches few servers, its largest requests leave first, and its task is woken once. All
/// rounds have the same rank, so an overload costs a few pages whole instead of a part of each.
///
/// Nothing leaves while a round is being made. Requests of several kilobytes take longest, since
/// they wait for a grant. So add those first, with [`call_lazily`](Self::call_lazily), and
/// [send](Self::send) them before making the rest.
///
/// Dropping it gives up the calls that have not ended. A write may still run, once.
///
/// ```
/// use std::time::Duration;
/// use oncue::{Client, Method, Outcome, Shard};
///
/// const NAME: Method<u64, String> = Method::read("profiles", "name");
/// const UNREAD: Method<u64, u32> = Method::read("inbox", "unread");
///
/// async fn heading(client: &Client, shard: &Shard, user: u64) -> anyhow::Result<String> {
///     let mut page = client.page();
///     let (name, unread) = (page.call(shard, NAME, user), page.call(shard, UNREAD, user));
///     page.until(oncue::now() + Duration::from_millis(5)).await;
///     let name = page.take(name).outcome.into_result()?;
///     Ok(match page.take(unread).outcome {
///         Outcome::Response(Ok(unread)) => format!("{name} ({unread})"),
///         _ => name,
///     })
/// }
/// ```
#[must_use = "dropping a page gives its calls up"]
pub struct Page {
    client: Client,
    /// Tells its handles from those of other pages.
    id: u64,
    record: Arc<Record>,
    /// One for each call that has been sent, by its number.
    stages: Vec<Stage>,
    unsent: Unsent,
    cutoffs: PageCutoffs,
    /// How many outcomes have been collected from the record.
    ended_calls: usize,
    /// Those of them that `next_ended` has yet to name, by number.
    unnamed: VecDeque<usize>,
    tickets: Vec<Ticket>,
    /// No call that has been sent is open after this.
    ends_by: Time,
    span: Option<Box<PageSpan>>,
    /// The methods that it has called whose calls may share a batch.
    batched: Vec<MethodId>,
}

enum Stage {
    Open { sent_at: Time },
    Ended(Timed<Buffer>),
    Taken,
}

impl Page {
    pub(super) fn new(client: &Client) -> Self {
        let priority = Some(client.priority_or(super::dice::roll));
        let mut client = Client { priority, ..client.clone() };
        Self {
            span: PageSpan::start(&mut client.trace),
            id: oncue_host::new_cancel_id(),
            record: Arc::new(Record::new(client.identity.link.cores())),
            stages: Vec::new(),
            unsent: Unsent::default(),
            cutoffs: PageCutoffs::default(),
            ended_calls: 0,
            unnamed: VecDeque::new(),
            tickets: Vec::new(),
            ends_by: Time::ZERO,
            batched: Vec::new(),
            client,
        }
    }

    /// Adds a call to the next round.
    pub fn call<Request, Response>(
        &mut self,
        shard: &Shard,
        method: Method<Request, Response>,
        request: Request,
    ) -> Handle<Response> {
        let (handle, deadline) = (self.next_handle(method.response.decode), self.deadline());
        let (request, terms) = ((method.request.encode)(request), (deadline, self.client.priority));
        let spare = Spare::of(&self.client, (shard, &method), &request, terms);
        let token = self.token(handle.number(), spare);
        self.note_method(&method);
        self.unsent.push_call(self.client.describe(shard, &method, request, deadline), token);
        handle
    }

    /// Adds a call whose request is made and encoded by the core that sends it. It is for large
    /// requests: the rest of the round need not wait for them, and several are made at once.
    ///
    /// `make` runs at most once, after the round is sent. Like a handler it must not block, and it
    /// should take well under 100 µs. If it panics, the call ends with an error.
    pub fn call_lazily<Request: 'static, Response>(
        &mut self,
        shard: &Shard,
        method: Method<Request, Response>,
        make: impl FnOnce() -> Request + Send + Sync + 'static,
    ) -> Handle<Response> {
        let (handle, deadline) = (self.next_handle(method.response.decode), self.deadline());
        let terms = (deadline, self.client.priority);
        let spare = Spare::of(&self.client, (shard, &method), &Buffer::new(), terms);
        let (token, encode) = (self.token(handle.number(), spare.clone()), method.request.encode);
        self.unsent.push_call(self.client.describe(shard, &method, Buffer::new(), deadline), token);
        let make = move |call: &mut Call| {
            let trailer = call.is_traced.then(|| trailer::split(&mut call.payload));
            let (trace, part) = trailer.flatten().unwrap_or_default();
            call.payload = encode(make());
            spare.inspect(|spare| spare.keep(&call.payload));
            call.is_traced = trailer::append(&mut call.payload, trace.as_ref(), part);
        };
        self.unsent.unmade.insert(token, Box::new(make));
        handle
    }

    /// Adds a call that has the page's rank, and `client`'s timeout and other settings. It gives
    /// the request back if `client` is not a clone of the page's own.
    pub fn call_as<Request, Response>(
        &mut self,
        client: &Client,
        (shard, method): (&Shard, Method<Request, Response>),
        request: Request,
    ) -> Result<Handle<Response>, Request> {
        if !Arc::ptr_eq(&client.identity, &self.client.identity) {
            return Err(request);
        }
        let handle = self.next_handle(method.response.decode);
        let deadline = client.deadline_from(crate::now());
        let (request, terms) = ((method.request.encode)(request), (deadline, self.client.priority));
        let token =
            self.token(handle.number(), Spare::of(client, (shard, &method), &request, terms));
        let mut call = client.describe(shard, &method, request, deadline);
        call.priority = self.client.priority.unwrap_or(call.priority);
        self.note_method(&method);
        self.unsent.push_call(call, token);
        Ok(handle)
    }

    /// Why this page's calls to `method` of `shard` would be refused unsent, if they would. A page
    /// that is of no use without them can ask before its first round, and spare the other services.
    pub fn refusal<Request, Response>(
        &self,
        shard: &Shard,
        method: Method<Request, Response>,
    ) -> Option<Refusal> {
        self.client.describe(shard, &method, Buffer::new(), Time::NEVER).is_cut_off(crate::now())
    }

    /// When the next round's calls time out. The client's timeout runs from its first call.
    pub fn deadline(&mut self) -> Time {
        *self.unsent.deadline.get_or_insert_with(|| self.client.deadline_from(crate::now()))
    }

    /// Starts the calls that have been added, without waiting for any.
    pub fn send(&mut self) {
        if self.unsent.is_empty() {
            return self.unsent.deadline = None;
        }
        let (sent_at, calls) = (crate::now(), self.stages.len() + self.unsent.len());
        self.start_round(sent_at);
        self.stages.resize_with(calls, || Stage::Open { sent_at });
    }

    fn start_round(&mut self, now: Time) {
        let mut unsent = std::mem::take(&mut self.unsent);
        let large = &mut unsent.split_off_large(now);
        if !large.is_empty() {
            let round = self.open_round(now, large, Vec::new());
            self.hand_over(now, (large, &mut unsent.unmade), &round);
        }
        // Steps are writes and other work of several trips, which end last. So they wait for the
        // drafts only in an overload, when the round may have to be refused whole.
        if !unsent.steps.is_empty() && !self.client.identity.origin.may_meet_a_cutoff(now) {
            self.take_steps(&mut unsent.steps);
        }
        let reviewers = unsent.complete_drafts(&self.client);
        let Unsent { calls, unmade, steps, .. } = &mut unsent;
        // A reviewer may start a step.
        if !reviewers.is_empty() {
            self.ends_by = Time::NEVER;
        }
        let round = self.open_round(now, calls, reviewers);
        if let Some(why) = self.cutoffs.refuse(now, calls) {
            let link = &self.client.identity.link;
            link.note_shed(calls.len());
            link.count_unsent(calls.iter().map(|(call, _)| call.method), Ending::Busy(why));
            round.finish_many(&mut calls.iter().map(|it| (it.1, Outcome::Busy(why))).collect());
            let refuse =
                |(_, number)| Resolver::new(&self.record, number).resolve(Outcome::Busy(why));
            return steps.drain(..).for_each(refuse);
        }
        self.take_steps(steps);
        self.hand_over(now, (calls, unmade), &round);
    }

    fn take_steps(&mut self, steps: &mut Vec<(Step, usize)>) {
        for (step, number) in steps.drain(..) {
            // It has no deadline.
            self.ends_by = Time::NEVER;
            step(Resolver::new(&self.record, number));
        }
    }

    /// Makes the sink of `calls`, and ends those that are past their deadlines.
    fn open_round(
        &mut self,
        now: Time,
        calls: &mut Vec<(Call, u64)>,
        reviewers: Vec<Arc<dyn Reviewer>>,
    ) -> Arc<dyn Sink> {
        self.ends_by = calls.iter().map(|(call, _)| call.deadline).fold(self.ends_by, Time::max);
        let round: Arc<dyn Sink> = Arc::new(Round::new(Arc::clone(&self.record), reviewers));
        let round = if let Some(span) = &self.span { span.watch(calls, round) } else { round };
        // A caller that has fallen behind must not load its host's cores further.
        let late = calls.extract_if(.., |(call, _)| call.deadline <= now);
        let link = &self.client.identity.link;
        let late = late.inspect(|(call, _)| link.count_unsent([call.method], Ending::Timeout));
        let mut late: Vec<_> = late.map(|(_, token)| (token, Outcome::Timeout)).collect();
        if !late.is_empty() {
            round.finish_many(&mut late);
        }
        round
    }

    fn hand_over(
        &mut self,
        now: Time,
        (calls, unmade): (&mut Vec<(Call, u64)>, &mut Unmade),
        round: &Arc<dyn Sink>,
    ) {
        if calls.is_empty() {
            return;
        }
        let Self { client: Client { identity, .. }, batched, tickets, .. } = self;
        // A lone call has nothing to be planned with, and a plan takes a dozen allocations.
        if calls.len() == 1 && unmade.is_empty() {
            let (mut call, token) = calls.remove(0);
            call.started_at = now;
            call.first_replica =
                call.replicas.choose(now, call.method.service, super::dice::roll());
            let id = Some(oncue_host::new_cancel_id());
            return tickets.push(identity.link.start(call, (Arc::clone(round), token), id));
        }
        super::dice::with(|dice| oncue_proto::plan_page(now, calls, dice));
        if !batched.is_empty()
            && let Some((mut batches, sink)) =
                gather((identity, now), (calls, unmade), batched, round)
        {
            identity.link.start_page((&mut batches, &mut Unmade::default()), &sink, tickets);
        }
        identity.link.start_page((calls, unmade), round, tickets);
    }

    #[inline]
    fn note_method<Request, Response>(&mut self, method: &Method<Request, Response>) {
        if method.is_batched && !self.batched.contains(&method.id) {
            method.name_batches();
            self.batched.push(method.id);
        }
    }

    /// The outcome of a call. One that has not ended is a timeout, whatever comes for it later.
    ///
    /// # Panics
    /// If the handle is another page's, or its outcome has been taken already.
    pub fn take<T>(&mut self, handle: Handle<T>) -> Timed<T> {
        assert!(handle.page == self.id, "a handle was given to a page that did not make it");
        if handle.number() >= self.stages.len() {
            self.send();
        }
        if matches!(self.stages[handle.number()], Stage::Open { .. }) {
            self.collect();
        }
        match std::mem::replace(&mut self.stages[handle.number()], Stage::Taken) {
            Stage::Ended(timed) => handle.decode(timed),
            Stage::Open { sent_at } => Timed::new(Outcome::Timeout, sent_at, crate::now()),
            Stage::Taken => panic!("a call's outcome was taken twice; keep the first"),
        }
    }

    #[inline]
    fn token(&mut self, number: usize, spare: Option<Arc<Spare>>) -> u64 {
        Round::token(number, spare.map(|it| self.unsent.place_of_reviewer(&it.reviewer())))
    }

    fn next_handle<T>(&self, decode: Decode<T>) -> Handle<T> {
        let number = self.stages.len() + self.unsent.len();
        Handle::new(self.id, number, decode)
    }

    /// Moves the outcomes that have come from the record to their calls.
    fn collect(&mut self) {
        if self.record.ended_calls() <= self.ended_calls {
            return;
        }
        self.unnamed.reserve(self.stages.len() - self.ended_calls);
        self.record.drain(|number, outcome, ended_at| {
            self.ended_calls += 1;
            match self.stages[number] {
                Stage::Open { sent_at } => {
                    if let Outcome::Response(Ok(body)) = &outcome {
                        // Another core wrote it, and it is about to be decoded.
                        body.first().into_iter().for_each(oncue_sync::prefetch);
                    }
                    self.stages[number] = Stage::Ended(Timed::new(outcome, sent_at, ended_at));
                    self.unnamed.push_back(number);
                }
                Stage::Ended(_) => unreachable!("a call ends once"),
                Stage::Taken => {}
            }
        });
        if self.ended_calls == self.stages.len() {
            self.tickets.clear();
        }
    }
}

impl Drop for Page {
    fn drop(&mut self) {
        if self.record.ended_calls() < self.stages.len() {
            self.tickets.iter().for_each(|&ticket| self.client.identity.link.cancel(ticket));
        }
    }
}
