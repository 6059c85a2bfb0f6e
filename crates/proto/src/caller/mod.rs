//! The half of a lane that makes calls.
//!
//! A *call* is what the user starts, and ends exactly once. It makes *attempts*, each to one
//! incarnation of one server over a *session*.
//!
//! | modules | their job |
//! |---|---|
//! | `batch` | the calls that leave together, for as long as all goes well |
//! | `burst` | single calls that count as a page |
//! | `tail` | the rest of a batch, while its server has one call of it wait |
//! | `call`, `attempt` | when to make another attempt; opening and closing one |
//! | `session`, `receive`, `transmit` | speaking to one server |
//! | `hold`, `grant` | pacing what comes in: a response's start, and its rest |
//! | `replicas`, `route` | choosing a server, by what is known of each |
//! | `lateness` | finding a server that is slow although it reports no load |
//! | `cover`, `cancel` | choosing them for a whole page; giving a call up |
//! | `origin`, `lessons` | what all lanes know of each method, and what one has yet to pass on |
//! | `cutoffs`, `congestion` | holding back what an overload, or a full network, has no room for |
//! | `standby` | letting a long read wait at several replicas |
//! | `stranded` | ending a call that is bound to a silent server, so that its parts can move |
//! | `detour` | getting reads past a stalled lane of their server |
//! | `fence` | sending nothing again that a slow link still holds |
//! | `path_mtu` | finding how large a datagram a path carries |
//! | `notes` | one-way messages |
//! | `proxy` | telling others which calls they may end as `Busy` |
//! | `unasked` | limiting what is sent unasked by what comes back |

mod attempt;
mod batch;
mod burst;
mod call;
mod cancel;
mod congestion;
mod cover;
mod cutoffs;
mod detour;
mod fence;
mod grant;
mod hold;
mod lateness;
mod lessons;
mod notes;
mod origin;
mod path_mtu;
mod proxy;
mod receive;
mod replicas;
mod route;
mod session;
mod standby;
mod stranded;
mod tail;
mod transmit;
mod unasked;

use std::collections::VecDeque;
use std::sync::Arc;

use rand::SeedableRng;
use rand::rngs::StdRng;
use slab::Slab;

use self::attempt::Attempt;
use self::batch::Batches;
use self::call::OpenCall;
pub use self::cancel::CallKey;
use self::congestion::Watch;
pub use self::cover::plan_page;
pub use self::cutoffs::PageCutoffs;
use self::grant::GrantQueue;
use self::hold::Hold;
use self::lateness::Judge;
use self::lessons::Lessons;
pub use self::origin::Origin;
pub use self::proxy::Proxy;
pub use self::replicas::{REPLICAS_MAX, Replicas};
pub use self::route::Route;
use self::session::Sessions;
use crate::credit::{SendQueue, Unbooked};
use crate::support::{Backlog, Timers};
use crate::{Arrival, Buffer, Counters, Machine, MethodId, Settings, Status, Time, Transmit};
pub use session::FindCallees;

/// Of a request. The processor follows a longer copy by itself.
const PREFETCHED_BYTES: usize = 128;

/// A call to make.
pub struct Call {
    /// Who can answer.
    pub replicas: Arc<Replicas>,
    /// Who is asked first, from [`Replicas::choose`] or [`plan_page`].
    pub first_replica: usize,
    /// How many lanes beyond that replica's usual one it leaves from. Zero but for [`plan_page`].
    pub stripe: u8,
    /// Its page's other calls to the same service of that replica, as [`plan_page`] counts them.
    /// If it is zero, the like calls that are open beside this one are counted.
    pub siblings: u8,
    /// What to run.
    pub method: MethodId,
    /// Whether it must run at most once.
    pub is_write: bool,
    /// The request, which must not be [too large](Self::bytes_if_too_large).
    pub payload: Buffer,
    /// Whether the request ends with a trailer, which the transport does not read.
    pub is_traced: bool,
    /// When it was handed over, as [`plan_page`] does. It may have waited for its lane since.
    pub started_at: Time,
    /// When to give up, at most [`TIMEOUT_MAX`](crate::TIMEOUT_MAX) away.
    pub deadline: Time,
    /// The page's priority. The lowest are refused first.
    pub priority: u8,
    /// Whether a slow read may be started again on another replica.
    pub may_hedge: bool,
    /// Whether a refused call may be tried again.
    pub may_retry: bool,
}

impl Call {
    /// The size of its request without the room for a trailer, if that is over the limit.
    #[inline]
    pub fn bytes_if_too_large(&self) -> Option<usize> {
        let bytes = crate::settings::counted_bytes(self.payload.len(), self.is_traced);
        (bytes > crate::MESSAGE_BYTES_MAX).then_some(bytes)
    }

    /// Whether its request is likely to wait for a grant.
    #[inline]
    pub fn is_large(&self) -> bool {
        self.payload.len() > cover::SMALL_BYTES_MAX
    }

    /// The lane that should make it, modulo however many the host has.
    #[inline]
    pub fn lane(&self) -> usize {
        self.replicas.lane(self.first_replica) + usize::from(self.stripe)
    }
}

/// How a call ended.
#[derive(Debug, PartialEq, Eq)]
pub enum Ending {
    /// A server answered.
    Response(Status, Buffer),
    /// It was refused. A write has not run and never will.
    Busy(Refusal),
    /// No answer came. A write may have run, once.
    Timeout,
}

/// Why a call was refused.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, thiserror::Error)]
pub enum Refusal {
    /// Its service is overloaded, and takes only pages of a higher priority for now.
    #[error("its service is overloaded; try again later, or add capacity")]
    Overloaded,
    /// Its server could not have started it before its deadline.
    #[error("it could not have started in time; give it longer, or add capacity")]
    Deadline,
    /// Its servers would not run it, because they are stopping or their handlers declined.
    #[error("its servers would not run it; try again later, or see their logs")]
    Declined,
    /// It was never sent, or not all of it, because its servers have not been answering.
    #[error("its servers are silent; check that they are up and share our secret")]
    Unreachable,
    /// The network, or this host's cores, link or tables, are full. A write was never sent.
    #[error("this host is overloaded; make fewer calls, or give it cores")]
    CallerOverloaded,
    /// It was never sent, because this host has stopped.
    #[error("this client's host is not running; start it, and keep it alive")]
    Stopped,
    /// Its server holds as much as it may for this machine's calls to its service. For a write to
    /// a cache: that is at its quota, or one of its servers is at its memory limit.
    #[error(
        "its server has no memory left for it; if it is a write to a cache, delete keys or raise \
         the limit, and if not, have fewer calls open at once and look for handlers that hang"
    )]
    Full,
}

impl Ending {
    fn without_callee() -> Self {
        let message = "no workload that this one may call serves that service; give the policy a \
                       table [WORKLOAD.SERVICE], if only an empty one";
        Self::Response(Status::Denied, message.as_bytes().into())
    }

    /// The end of a call whose request of `bytes` is over the limit.
    pub fn too_large(bytes: usize) -> Self {
        let limit = crate::MESSAGE_BYTES_MAX;
        let message =
            format!("the request is {bytes} bytes and the limit is {limit}; send it in parts");
        Self::Response(Status::TooLarge, message.into_bytes().into())
    }
}

/// Makes calls, and ends each exactly once. `T` is whatever the host needs to deliver an ending.
pub struct Caller<T> {
    settings: Settings,
    lane: u8,
    random: StdRng,
    sessions: Sessions,
    calls: Slab<OpenCall<T>>,
    batches: Batches,
    attempts: Slab<Attempt>,
    backlog: Backlog,
    /// One for each call that is not in a batch, never later than the first thing that it has due.
    timers: Timers,
    hold: Hold,
    grant_queue: GrantQueue,
    send_queue: SendQueue,
    /// The attempt that left that first, of those that last did.
    released: usize,
    unbooked_sent: Unbooked,
    unbooked_received: Unbooked,
    lessons: Lessons,
    watch: Watch,
    judge: Judge,
    endings: VecDeque<(T, Ending)>,
    unheard: Option<Arc<Route>>,
    proxy: Option<Box<dyn Proxy<T>>>,
    counters: Counters,
}

impl<T> Caller<T> {
    /// The caller for `lane` of a host. `seed` must be fresh entropy, or else a restarted host
    /// could be mistaken for its last life.
    pub fn new(settings: Settings, lane: u8, seed: [u8; 32]) -> Self {
        Self {
            settings,
            lane,
            random: StdRng::from_seed(seed),
            sessions: Sessions::default(),
            calls: Slab::new(),
            batches: Batches::default(),
            attempts: Slab::new(),
            backlog: Backlog::default(),
            timers: Timers::default(),
            hold: Hold::default(),
            grant_queue: GrantQueue::default(),
            send_queue: SendQueue::default(),
            released: 0,
            unbooked_sent: Unbooked::default(),
            unbooked_received: Unbooked::default(),
            lessons: Lessons::default(),
            watch: Watch::default(),
            judge: Judge::default(),
            endings: VecDeque::new(),
            unheard: None,
            proxy: None,
            counters: Counters::default(),
        }
    }

    /// Lets only a service's own callees read and answer its calls.
    #[must_use]
    pub fn with_callees(mut self, find: Option<FindCallees>) -> Self {
        self.sessions.find_callees = find;
        self
    }

    /// Starts to fetch all that [starting](Self::start) these calls will read. They were made on
    /// another core, and a lane meets each server only now and then, so each is many cache misses.
    pub fn prefetch(&self, calls: &[Call]) {
        oncue_sync::prefetch(calls);
        for call in calls {
            call.replicas.prefetch();
            oncue_sync::prefetch(&call.payload[..call.payload.len().min(PREFETCHED_BYTES)]);
        }
        let runs = || calls.chunk_by(|one, next| one.method == next.method).map(|run| &run[0]);
        runs().for_each(|call| call.replicas.origin.prefetch(call.method));
        for Call { replicas, first_replica, method, .. } in calls {
            replicas.routes.iter().for_each(|route| oncue_sync::prefetch(&route.lane));
            if let Some(session) =
                self.sessions.of_route(&replicas.routes[*first_replica], method.service)
            {
                oncue_sync::prefetch(&self.sessions[session]);
            }
        }
        runs().for_each(|call| call.replicas.origin.prefetch_further(call.method, self.lane));
    }

    /// The next call that has ended.
    pub fn poll_ending(&mut self) -> Option<(T, Ending)> {
        self.endings.pop_front()
    }

    /// Acknowledges every answer now, and not with the next call, since there will be none. A
    /// server that drains would wait for that.
    pub fn take_leave(&mut self) {
        self.sessions.owe_words();
    }

    /// How many calls have not ended.
    pub fn open_calls(&self) -> usize {
        self.calls.len()
    }
}

impl<T> Machine for Caller<T> {
    fn handle_datagram(&mut self, now: Time, arrival: Arrival, datagram: &[u8]) {
        self.backlog.note_read(now, arrival);
        if self.receive(now, datagram).is_none() {
            self.counters.ignored += 1;
        }
    }

    fn handle_timers(&mut self, now: Time) {
        self.open_held(now);
        while let Some(key) = self.batches.timers.pop_due(now) {
            self.on_batch_timer(now, key);
        }
        while let Some(key) = self.timers.pop_due(now) {
            self.on_call_timer(now, key);
        }
        self.sessions.expire(now);
    }

    fn poll_transmit(&mut self, now: Time, transmit: &mut Transmit) -> bool {
        self.open_held(now);
        self.grant(now);
        self.release_requests(now);
        self.pack(now, transmit) || {
            self.release_requests(now);
            self.pack(now, transmit)
        }
    }

    fn due_at(&self) -> Time {
        if !self.endings.is_empty() {
            // Any input can end a call, even a poll for datagrams, and its timer is gone by then.
            return Time::ZERO;
        }
        self.timers
            .next()
            .min(self.batches.timers.next())
            .min(self.hold.due_at())
            .min(self.grant_queue.reconsider_at)
            .min(self.sessions.due_at())
            .min(self.send_queue.reconsider_at)
    }

    fn counters(&self) -> Counters {
        self.counters
    }
}
