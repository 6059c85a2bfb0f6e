//! Sending a declined call on, when its key has moved to another shard, and failing a write that
//! the old shard answers after that.
//!
//! Only a call to a [shard that may move](Shard::rerouted_by) pays for this, with a copy of its
//! request. A declined call has not run, so a write can be sent on as safely as a read.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Duration;

use parking_lot::Mutex;

use super::{Client, Resolver, Reviewer, Shard, Step};
use crate::part::MOVED;
use crate::{Buffer, CallError, ErrorKind, Method, Outcome, RawMethod, Refusal, Sink, Time};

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

/// What a call keeps in case its shard changes.
#[derive(Clone)]
pub(super) struct Spare {
    again: Option<Arc<Again>>,
    /// Its shard's, if it is a write.
    is_retired: Option<Arc<AtomicBool>>,
}

/// All that is needed to make a call again.
struct Again {
    client: Client,
    router: Router,
    method: RawMethod,
    request: Mutex<Buffer>,
}

impl Spare {
    /// `None` if no change of its shard would matter.
    #[inline]
    pub(super) fn of<Request, Response>(
        client: &Client,
        (shard, method): (&Shard, &Method<Request, Response>),
        request: &Buffer,
        (deadline, priority): (Time, Option<u8>),
    ) -> Option<Self> {
        let again = shard.2.as_ref().filter(|_| client.may_retry).map(|router| {
            Arc::new(Again {
                client: Client { deadline, priority, ..client.clone() },
                router: Arc::clone(router),
                method: method.as_raw(),
                request: request.clone().into(),
            })
        });
        let is_retired = shard.3.as_ref().filter(|_| method.is_write).cloned();
        (again.is_some() || is_retired.is_some()).then_some(Self { again, is_retired })
    }

    /// For a request that is made only after its call is.
    pub(super) fn keep(&self, request: &Buffer) {
        self.again.iter().for_each(|again| *again.request.lock() = request.clone());
    }

    /// Fails a write that a retired shard has answered. Says how to send a declined call on.
    fn judge(&self, outcome: &mut Outcome<Buffer>) -> Option<Arc<Again>> {
        if self.is_retired.as_ref().is_some_and(|it| it.load(Ordering::Acquire))
            && let Outcome::Response(result @ Ok(_)) = outcome
        {
            *result = Err(CallError { kind: ErrorKind::Service, message: MOVED.into() });
        }
        self.again.as_ref().filter(|_| *outcome == DECLINED).cloned()
    }

    /// The sink for the first try of a call that ends in `sink`.
    pub(super) fn before(self, sink: Arc<dyn Sink>) -> Arc<dyn Sink> {
        Arc::new(FirstTry { spare: self, sink })
    }
}

struct FirstTry {
    spare: Spare,
    sink: Arc<dyn Sink>,
}

impl Sink for FirstTry {
    fn finish(&self, token: u64, mut outcome: Outcome<Buffer>) {
        match self.spare.judge(&mut outcome) {
            Some(again) => Waiting::start(again, Arc::clone(&self.sink), token),
            None => self.sink.finish(token, outcome),
        }
    }
}

/// For a page's call.
impl Reviewer for Spare {
    fn review(&self, outcome: &mut Outcome<Buffer>) -> Option<Step> {
        let again = self.judge(outcome)?;
        Some(Box::new(|resolver| {
            Waiting::start(again, Arc::new(Resolving(Some(resolver).into())), 0)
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
    again: Arc<Again>,
    sink: Arc<dyn Sink>,
    token: u64,
    since: Time,
}

impl Waiting {
    fn start(again: Arc<Again>, sink: Arc<dyn Sink>, token: u64) {
        let since = crate::now();
        Self { again, sink, token, since }.ask(since);
    }

    fn ask(&self, now: Time) {
        let (Again { client, router, method, request }, waited) = (&*self.again, now - self.since);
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
