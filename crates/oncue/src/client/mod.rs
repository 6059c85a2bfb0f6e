//! Making calls.

mod alarm;
mod dice;
mod endpoint;
mod gather;
#[cfg(all(test, shuttle))]
mod interleavings;
mod link;
mod notes;
mod page;
mod pending;
mod pool;
mod rank;
mod reroute;
mod shard;
mod stream;
mod wishes;

use std::net::{IpAddr, SocketAddr};
use std::sync::Arc;
use std::time::Duration;

use oncue_attach::{Resolve, Uplink};
use oncue_host::{Dialer, Ticket, finish_at_once};
use oncue_proto::{Call, Ending, PageClass, TIMEOUT_MAX};

pub(crate) use self::alarm::Alarm;
pub use self::endpoint::{Answering, Endpoint};
use self::link::Link;
pub use self::notes::Messenger;
pub use self::page::{Decode, Drafter, FanOut, Handle, Page, Resolver, Reviewer, Step, Timed};
pub use self::pending::Pending;
use self::pending::Slot;
pub use self::pool::Pool;
pub use self::reroute::Reroute;
use self::reroute::Spare;
use self::shard::Identity;
pub use self::shard::Shard;
pub use self::stream::make_streams_known;
use crate::{Buffer, Error, ErrorCode, Method, Outcome, RawMethod, Sink, Time, Trace, trailer};

/// Leaves room under the promised 50 ms for a core that stalls just as the deadline falls due.
const DEFAULT_TIMEOUT: Duration = Duration::from_millis(20);

/// Makes calls from a [`Host`](crate::Host). It works from tokio, from any other executor and
/// from handlers. Clones are cheap, and each `with_` method makes one with one thing changed.
#[derive(Clone)]
pub struct Client {
    identity: Arc<Identity>,
    timeout: Option<Duration>,
    deadline: Time,
    class: PageClass,
    /// Without one, each page and each burst of single calls draws its own from that class.
    priority: Option<u8>,
    may_hedge: bool,
    may_retry: bool,
    trace: Option<Arc<Trace>>,
}

impl Client {
    pub(crate) fn new(dialer: &Arc<Dialer>, source: Option<IpAddr>, first_lane: usize) -> Self {
        Self::with_identity(Identity::new(Link::Own(Arc::clone(dialer)), source, first_lane))
    }

    pub(crate) fn attached(uplink: &Arc<Uplink>) -> Self {
        let client =
            Self::with_identity(Identity::new(Link::Attached(Arc::clone(uplink)), None, 0));
        // Weak, since the identity holds the uplink.
        let identity = Arc::downgrade(&client.identity);
        uplink.tell_silences_to(Box::new(move |addresses| {
            let gone = || Error::Invalid("the client has been dropped".into());
            Ok(identity.upgrade().ok_or_else(gone)?.shard(addresses)?.0)
        }));
        client
    }

    /// Makes this client's shards for the services that attach to its host.
    pub(crate) fn resolver(&self) -> Resolve {
        let identity = Arc::clone(&self.identity);
        Box::new(move |addresses| Ok(identity.shard(addresses)?.0))
    }

    fn with_identity(identity: Identity) -> Self {
        Self {
            identity: Arc::new(identity),
            timeout: None,
            deadline: Time::NEVER,
            class: PageClass::Normal,
            priority: None,
            may_hedge: true,
            may_retry: true,
            trace: None,
        }
    }

    pub(crate) fn nested(&self, deadline: Time, priority: u8, trace: Option<Arc<Trace>>) -> Self {
        Self {
            // A stream may have no deadline to stand in for the default timeout.
            timeout: self.timeout.or((deadline != Time::NEVER).then_some(TIMEOUT_MAX)),
            deadline: deadline.min(self.deadline),
            class: PageClass::of(priority),
            priority: Some(priority),
            trace,
            ..self.clone()
        }
    }

    /// Gives each call this long instead of 20 ms, up to a minute.
    #[must_use]
    pub fn with_timeout(&self, timeout: Duration) -> Self {
        Self { timeout: Some(timeout.min(TIMEOUT_MAX)), ..self.clone() }
    }

    /// How long each call is given, unless its deadline comes first.
    pub fn timeout(&self) -> Duration {
        let has_deadline = self.deadline != Time::NEVER;
        self.timeout.unwrap_or(if has_deadline { TIMEOUT_MAX } else { DEFAULT_TIMEOUT })
    }

    /// The [`core_wait_max`](crate::Config::core_wait_max) of its host, or the default if it is an
    /// attached service's. It is for a service whose handlers pass requests on to a queue.
    pub fn core_wait_max(&self) -> Duration {
        match &self.identity.link {
            Link::Own(dialer) => dialer.core_wait_max(),
            Link::Attached(_) => oncue_proto::Settings::default().core_wait_max,
        }
    }

    /// The workload that it calls as, if its host is in this process and has a credential.
    #[doc(hidden)]
    pub fn workload(&self) -> Option<&str> {
        match &self.identity.link {
            Link::Own(dialer) => dialer.workload(),
            Link::Attached(_) => None,
        }
    }

    /// How many cores its host has, or zero if that is another process.
    #[doc(hidden)]
    pub fn cores(&self) -> usize {
        self.identity.link.cores()
    }

    /// The [`link_gbit`](crate::Config::link_gbit) of its host, or the default if it is an attached
    /// service's. It is for libraries that know how large their responses will be.
    pub fn link_gbit(&self) -> f64 {
        match &self.identity.link {
            Link::Own(dialer) => dialer.link_gbit(),
            Link::Attached(_) => oncue_proto::Settings::default().link_gbit,
        }
    }

    /// Its timeout, if it was given one. It is for libraries that have a default of their own.
    pub fn chosen_timeout(&self) -> Option<Duration> {
        self.timeout
    }

    /// Its deadline, if it was given one. It is for those libraries too.
    pub fn chosen_deadline(&self) -> Option<Time> {
        (self.deadline != Time::NEVER).then_some(self.deadline)
    }

    /// Ends each call by `deadline`, which takes the place of the default timeout, however far off
    /// it is within a minute. A timeout that was [chosen](Self::with_timeout) still holds, and so
    /// does an earlier deadline.
    ///
    /// A call whose deadline has already passed is not sent, and ends at once as a timeout.
    #[must_use]
    pub fn with_deadline(&self, deadline: Time) -> Self {
        Self { deadline: deadline.min(self.deadline), ..self.clone() }
    }

    /// Gives calls and pages the rank of the page view with this number. Every overloaded host
    /// refuses the lowest ranks first, so that a few pages fail instead of most having a hole. A
    /// [`Page`] draws its own, so this is for a view that is made of several, or of single calls.
    #[must_use]
    pub fn with_page(&self, page: u64) -> Self {
        // The top bits of this product are evenly spread, even for pages numbered in order.
        let draw = (page.wrapping_mul(0x9e37_79b9_7f4a_7c15) >> 48) as u16;
        Self { priority: Some(self.class.priority(draw)), ..self.clone() }
    }

    /// Gives calls and pages this class, in place of [`PageClass::Normal`] or of the one that a
    /// handler's client has inherited. The calls that their handlers make inherit it in turn.
    #[must_use]
    pub fn with_class(&self, class: PageClass) -> Self {
        Self { class, priority: self.priority.map(|it| class.adopt(it)), ..self.clone() }
    }

    // Off by default. Its calls outlast an overload; that gain was not measured apart. It is off
    // because what cannot be shed waits instead, and a flood of it is not stopped at its callers.
    // Turn it on only as said below. No journal entry weighs it;
    // journal/bugs/calls-wait-in-a-lasting-overload.md has its cost.
    /// Gives calls the one rank that no overload sheds. It is for the little traffic that others
    /// depend on, such as replication and health checks. They are still refused if they cannot be
    /// served in time.
    #[must_use]
    pub fn with_top_rank(&self) -> Self {
        Self { priority: Some(u8::MAX), ..self.clone() }
    }

    // Off by default. It lets a tracer follow a request from service to service; neither that nor
    // its cost was measured. It is off because only the caller has a trace, which adds bytes to
    // each call. Turn it on for the requests that are traced. No journal entry covers it.
    /// Sends `trace` with each call. Handlers pass it on to the calls that they make.
    #[must_use]
    pub fn with_trace(&self, trace: Trace) -> Self {
        Self { trace: Some(trace.into()), ..self.clone() }
    }

    /// Whether a slow read is started again on another replica. It is, once it has been silent for
    /// longer than about 255 in 256 of its method's calls. The budget is 256 hedges at once, and
    /// then one for every 256 responses. Beyond it a read is probed, and hedged only if that goes
    /// unanswered too. A replica that has a queue ignores a hedge.
    #[must_use]
    pub fn with_hedging(&self, may_hedge: bool) -> Self {
        Self { may_hedge, ..self.clone() }
    }

    /// Whether a refused call is tried again. It is, on that same credit, up to six attempts in
    /// all. Those at servers that have gone silent do not count, and replicas that decline it keep
    /// no other from being asked.
    #[must_use]
    pub fn with_retries(&self, may_retry: bool) -> Self {
        Self { may_retry, ..self.clone() }
    }

    /// Names the one to eight hosts that can each answer for a shard. Make it once and keep it.
    pub fn shard(&self, replicas: &[SocketAddr]) -> Result<Shard, Error> {
        self.identity.shard(replicas)
    }

    /// Names any number of hosts that can each answer the same calls. Make it once and keep it.
    pub fn pool(&self, replicas: &[SocketAddr]) -> Result<Pool, Error> {
        self.identity.pool(replicas)
    }

    /// Starts one call at once. Dropping the result gives the call up.
    ///
    /// Calls that a thread starts back to back share a rank, and their servers treat them as a
    /// page's. A [`Page`] still costs less.
    pub fn call<Request, Response>(
        &self,
        shard: &Shard,
        method: Method<Request, Response>,
        request: Request,
    ) -> Pending<Response> {
        let (slot, id) = Slot::take();
        let (payload, sink) = ((method.request.encode)(request), Arc::clone(&slot));
        let ticket = self.submit(shard, (&method, payload), (sink, id), Some(id));
        Pending::new(slot, method.response, self.identity.link.clone(), ticket)
    }

    /// Starts one call at once, without a future. Its outcome goes to `sink`, with `token`.
    pub fn start(
        &self,
        shard: &Shard,
        method: RawMethod,
        payload: Buffer,
        sink: Arc<dyn Sink>,
        token: u64,
    ) {
        self.submit(shard, (&method, payload), (sink, token), None);
    }

    /// An empty page, for calls of any methods that belong together.
    pub fn page(&self) -> Page {
        Page::new(self)
    }

    /// Starts a [`Page`] of calls to one method at once, and gives their outcomes in order.
    pub fn fan_out<'a, Request, Response, Calls>(
        &self,
        method: Method<Request, Response>,
        calls: Calls,
    ) -> FanOut<Response>
    where
        Calls: IntoIterator<Item = (&'a Shard, Request)>,
    {
        let mut page = self.page();
        let handles = calls.into_iter().map(|(shard, request)| page.call(shard, method, request));
        let handles = handles.collect();
        FanOut::new(page, handles)
    }

    /// Has one of the host's cores give `sink` a `Timeout` with `token` at `at`, or when the host
    /// stops. It is for code that pauses between calls: unlike a thread of its own, the cores do
    /// not fall behind when that thread has no CPU. Beyond 65,536 timers on a core, some end early.
    ///
    /// Returns false, and tells the sink nothing, if the host has stopped or has no room.
    #[must_use]
    pub fn start_timer(&self, at: Time, sink: Arc<dyn Sink>, token: u64) -> bool {
        self.identity.link.start_timer(at, sink, token).is_some()
    }

    /// One method of one shard, as a [`tower_service::Service`].
    pub fn endpoint<Request, Response>(
        &self,
        shard: &Shard,
        method: Method<Request, Response>,
    ) -> Endpoint<Request, Response> {
        Endpoint { client: self.clone(), shard: shard.clone(), method }
    }

    /// Counts a response of `method` among its [errors](crate::CallStats::errors). It is for a
    /// protocol such as gRPC, whose responses report errors in their own bytes.
    pub fn count_error(&self, method: RawMethod, code: ErrorCode) {
        if let Link::Own(dialer) = &self.identity.link {
            dialer.count_error(method.id, code);
        }
    }

    /// When a call that starts at `now` times out.
    pub fn deadline_from(&self, now: Time) -> Time {
        self.deadline.min(now + self.timeout())
    }

    fn submit<Request, Response>(
        &self,
        shard: &Shard,
        (method, payload): (&Method<Request, Response>, Buffer),
        (sink, token): (Arc<dyn Sink>, u64),
        cancel_id: Option<u64>,
    ) -> Ticket {
        let now = crate::now();
        let (deadline, priority) = (self.deadline_from(now), self.priority_or(|| rank::draw(now)));
        let sink = match Spare::of(self, (shard, method), &payload, (deadline, Some(priority))) {
            Some(spare) => spare.before(sink),
            None => sink,
        };
        let mut call = self.describe(shard, method, payload, deadline);
        call.priority = priority;
        let sink = crate::spans::watch(self.trace.as_deref(), (&mut call, token), sink);
        if call.deadline <= now {
            self.identity.link.count_unsent([call.method], Ending::Timeout);
            // A caller that has fallen behind must not load its host's cores further. Nothing
            // cancels a call that has ended, so its ticket is never used.
            finish_at_once(sink, vec![(token, Outcome::Timeout)]);
            return Ticket::default();
        }
        call.started_at = now;
        call.first_replica = shard.0.choose(now, method.id.service, dice::roll());
        self.identity.link.start(call, (sink, token), cancel_id)
    }

    #[inline]
    fn priority_or(&self, draw: impl FnOnce() -> u16) -> u8 {
        self.priority.unwrap_or_else(|| self.class.priority(draw()))
    }

    /// A call whose first replica is still to be chosen, as its rank is if this client has none.
    #[inline]
    fn describe<Request, Response>(
        &self,
        shard: &Shard,
        method: &Method<Request, Response>,
        mut payload: Buffer,
        deadline: Time,
    ) -> Call {
        Call {
            replicas: Arc::clone(&shard.0),
            first_replica: 0,
            stripe: 0,
            siblings: 0,
            started_at: Time::ZERO,
            method: method.id_to_call(),
            is_write: method.is_write,
            is_traced: trailer::append(&mut payload, self.trace.as_deref(), shard.1),
            payload,
            deadline,
            priority: self.priority.unwrap_or_default(),
            may_hedge: self.may_hedge,
            may_retry: self.may_retry,
        }
    }
}
