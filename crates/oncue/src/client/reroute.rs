//! Sending a declined call on, when its key has moved to another shard.
//!
//! Only a call to a [shard that may move](Shard::rerouted_by) pays for this, with a copy of its
//! request. A declined call has not run, so a write can be sent on as safely as a read.

use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;

use super::{Client, Resolver, Reviewer, Shard, Step};
use crate::{Buffer, Method, Outcome, RawMethod, Refusal, Sink, Time};

/// A waiting call asks again after an eighth of the time that it has waited, within these.
const ASK_GAP_MIN: Duration = Duration::from_micros(500);
const ASK_GAP_MAX: Duration = Duration::from_millis(50);

const DECLINED: Outcome<Buffer> = Outcome::Busy(Refusal::Declined);

/// What becomes of a call that its shard has declined. See [`Shard::rerouted_by`].
#[derive(Debug)]
pub enum Reroute {
    /// It is sent to this shard, with the time that it has left.
    To(Shard),
    /// The question is asked again soon, unless the call's deadline comes first.
    Wait,
    /// It ends as declined.
    End,
}

pub(super) type Router = Arc<dyn Fn(Duration) -> Reroute + Send + Sync>;

/// All that is needed to make a call again.
pub(super) struct Spare {
    client: Client,
    router: Router,
    method: RawMethod,
    request: Mutex<Buffer>,
}

impl Spare {
    /// `None` if the call cannot be rerouted.
    #[inline]
    pub(super) fn of<Request, Response>(
        client: &Client,
        (shard, method): (&Shard, &Method<Request, Response>),
        request: &Buffer,
        (deadline, priority): (Time, Option<u8>),
    ) -> Option<Arc<Self>> {
        let router = Arc::clone(shard.2.as_ref().filter(|_| client.may_retry)?);
        let client = Client { deadline, priority, ..client.clone() };
        Some(Arc::new(Self {
            client,
            router,
            method: method.as_raw(),
            request: request.clone().into(),
        }))
    }

    /// For a request that is made only after its call is.
    pub(super) fn keep(&self, request: &Buffer) {
        *self.request.lock() = request.clone();
    }

    /// The sink for the first try of a call that ends in `sink`.
    pub(super) fn before(self: Arc<Self>, sink: Arc<dyn Sink>) -> Arc<dyn Sink> {
        Arc::new(FirstTry { spare: self, sink })
    }

    /// The same, for a page's call.
    pub(super) fn reviewer(self: Arc<Self>) -> Arc<impl Reviewer + 'static> {
        Arc::new(InPage(self))
    }
}

struct FirstTry {
    spare: Arc<Spare>,
    sink: Arc<dyn Sink>,
}

impl Sink for FirstTry {
    fn finish(&self, token: u64, outcome: Outcome<Buffer>) {
        if outcome == DECLINED {
            Waiting::start(Arc::clone(&self.spare), Arc::clone(&self.sink), token);
        } else {
            self.sink.finish(token, outcome);
        }
    }
}

struct InPage(Arc<Spare>);

impl Reviewer for InPage {
    fn review(&self, outcome: &mut Outcome<Buffer>) -> Option<Step> {
        let spare = (*outcome == DECLINED).then(|| Arc::clone(&self.0))?;
        Some(Box::new(|resolver| {
            Waiting::start(spare, Arc::new(Resolving(Some(resolver).into())), 0)
        }))
    }
}

struct Resolving(Mutex<Option<Resolver>>);

impl Sink for Resolving {
    fn finish(&self, _: u64, outcome: Outcome<Buffer>) {
        let resolver = self.0.lock().take();
        resolver.expect("a call ends once").resolve(outcome);
    }
}

/// A declined call. It is the sink of its timer, whose token is the time that it was set for.
#[derive(Clone)]
struct Waiting {
    spare: Arc<Spare>,
    sink: Arc<dyn Sink>,
    token: u64,
    since: Time,
}

impl Waiting {
    fn start(spare: Arc<Spare>, sink: Arc<dyn Sink>, token: u64) {
        let since = crate::now();
        Self { spare, sink, token, since }.ask(since);
    }

    fn ask(&self, now: Time) {
        let (Spare { client, router, method, request }, waited) = (&*self.spare, now - self.since);
        let at = now + (waited / 8).clamp(ASK_GAP_MIN, ASK_GAP_MAX);
        match router(waited) {
            Reroute::To(shard) if now < client.deadline => {
                let request = std::mem::take(&mut *request.lock());
                client.start(&shard, *method, request, Arc::clone(&self.sink), self.token);
            }
            Reroute::Wait
                if at < client.deadline
                    && client.start_timer(at, Arc::new(self.clone()), at.as_nanos()) => {}
            _ => self.sink.finish(self.token, DECLINED),
        }
    }
}

impl Sink for Waiting {
    fn finish(&self, at_ns: u64, _: Outcome<Buffer>) {
        match crate::now() {
            now if now.as_nanos() >= at_ns => self.ask(now),
            // The host has stopped, or has too many timers. That bounds the calls that wait.
            _ => self.sink.finish(self.token, DECLINED),
        }
    }
}
