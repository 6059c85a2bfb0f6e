//! Making calls.

mod batch;
mod endpoint;
#[cfg(all(test, shuttle))]
mod interleavings;
mod link;
mod pending;
mod shard;

use std::net::{IpAddr, SocketAddr};
use std::sync::Arc;
use std::time::Duration;

use oncue_attach::{Resolve, Uplink};
use oncue_host::Dialer;
use oncue_proto::TIMEOUT_MAX;

pub use self::batch::Batch;
pub use self::endpoint::{Answering, Endpoint};
use self::link::Link;
pub use self::pending::{FanOut, Pending};
use self::shard::Identity;
pub use self::shard::Shard;
use crate::{Error, Method, Sink, Time, Trace};

/// Leaves room under the promised 50 ms for a core that stalls just as the deadline falls due.
const DEFAULT_TIMEOUT: Duration = Duration::from_millis(20);

/// Makes calls from a [`Host`](crate::Host). It works from tokio, from any other executor and
/// from handlers. Clones are cheap, and each `with_` method makes one with one thing changed.
#[derive(Clone)]
pub struct Client {
    identity: Arc<Identity>,
    timeout: Duration,
    deadline: Time,
    priority: u8,
    may_hedge: bool,
    may_retry: bool,
    trace: Option<Arc<Trace>>,
}

impl Client {
    pub(crate) fn new(dialer: &Arc<Dialer>, source: Option<IpAddr>, first_lane: usize) -> Self {
        Self::with_identity(Identity::new(Link::Own(Arc::clone(dialer)), source, first_lane))
    }

    pub(crate) fn attached(uplink: &Arc<Uplink>) -> Self {
        Self::with_identity(Identity::new(Link::Attached(Arc::clone(uplink)), None, 0))
    }

    /// Makes this client's shards for the services that attach to its host.
    pub(crate) fn resolver(&self) -> Resolve {
        let identity = Arc::clone(&self.identity);
        Box::new(move |addresses| Ok(identity.shard(addresses)?.0))
    }

    fn with_identity(identity: Identity) -> Self {
        Self {
            identity: Arc::new(identity),
            timeout: DEFAULT_TIMEOUT,
            deadline: Time::NEVER,
            priority: u8::MAX,
            may_hedge: true,
            may_retry: true,
            trace: None,
        }
    }

    pub(crate) fn nested(&self, deadline: Time, priority: u8, trace: Option<Arc<Trace>>) -> Self {
        Self { timeout: TIMEOUT_MAX, deadline, priority, trace, ..self.clone() }
    }

    /// Gives each call this long instead of 20 ms, up to a minute.
    #[must_use]
    pub fn with_timeout(&self, timeout: Duration) -> Self {
        Self { timeout: timeout.min(TIMEOUT_MAX), ..self.clone() }
    }

    /// How long each call is given.
    pub fn timeout(&self) -> Duration {
        self.timeout
    }

    /// Also ends each call by `deadline`, if that comes before its timeout or an earlier deadline.
    /// A call whose deadline has already passed is not sent, and ends at once as a timeout.
    #[must_use]
    pub fn with_deadline(&self, deadline: Time) -> Self {
        Self { deadline: deadline.min(self.deadline), ..self.clone() }
    }

    /// Marks calls as parts of one page. Every overloaded host refuses the same pages first, so
    /// that a few pages fail instead of most having a hole.
    #[must_use]
    pub fn with_page(&self, page: u64) -> Self {
        // The top bits of this product are evenly spread, even for pages numbered in order.
        let priority = (page.wrapping_mul(0x9e37_79b9_7f4a_7c15) >> 56) as u8;
        Self { priority, ..self.clone() }
    }

    /// Sends `trace` with each call. Handlers pass it on to the calls that they make.
    #[must_use]
    pub fn with_trace(&self, trace: Trace) -> Self {
        Self { trace: Some(trace.into()), ..self.clone() }
    }

    /// Whether a slow read is started again on another replica. It is, within a budget of 5%.
    #[must_use]
    pub fn with_hedging(&self, may_hedge: bool) -> Self {
        Self { may_hedge, ..self.clone() }
    }

    /// Whether a refused call is tried again. It is, within the same budget.
    #[must_use]
    pub fn with_retries(&self, may_retry: bool) -> Self {
        Self { may_retry, ..self.clone() }
    }

    /// Names the one to eight hosts that can each answer for a shard. Make it once and keep it.
    pub fn shard(&self, replicas: &[SocketAddr]) -> Result<Shard, Error> {
        self.identity.shard(replicas)
    }

    /// Starts one call at once. Dropping the result gives the call up.
    pub fn call<Request, Response>(
        &self,
        shard: &Shard,
        method: Method<Request, Response>,
        request: Request,
    ) -> Pending<Response> {
        self.batch().call(shard, method, request)
    }

    /// Starts many calls at once, and gives each one's outcome, in the same order. Calls to one
    /// host share datagrams.
    pub fn fan_out<'a, Request, Response, Calls>(
        &self,
        method: Method<Request, Response>,
        calls: Calls,
    ) -> FanOut<Response>
    where
        Calls: IntoIterator<Item = (&'a Shard, Request)>,
    {
        let mut batch = self.batch();
        calls.into_iter().map(|(shard, request)| batch.call(shard, method, request)).collect()
    }

    /// Has one of the host's cores give `sink` a `Timeout` with `token` at `at`, or when the host
    /// stops. It is for code that pauses between calls: unlike a thread of its own, the cores do
    /// not fall behind when that thread has no CPU. Beyond 65,536 timers on a core, some end early.
    ///
    /// Returns false, and tells the sink nothing, if the host has stopped, has no room, or is in
    /// another process.
    #[must_use]
    pub fn start_timer(&self, at: Time, sink: Arc<dyn Sink>, token: u64) -> bool {
        match &self.identity.link {
            Link::Own(dialer) => dialer.start_timer(at, (sink, token)),
            Link::Attached(_) => false,
        }
    }

    /// One method of one shard, as a [`tower_service::Service`].
    pub fn endpoint<Request, Response>(
        &self,
        shard: &Shard,
        method: Method<Request, Response>,
    ) -> Endpoint<Request, Response> {
        Endpoint { client: self.clone(), shard: shard.clone(), method }
    }

    /// Gathers calls of any methods, so that those to one host share datagrams.
    pub fn batch(&self) -> Batch<'_> {
        Batch::new(self)
    }
}
