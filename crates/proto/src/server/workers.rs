//! What the transport needs to know of a host's workers, and what it hands them.

use std::time::Duration;

use smallvec::SmallVec;

use crate::wire::Announce;
use crate::{Buffer, ErrorCode, Mark, MethodId, Status, Time};

/// A method that this host runs.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Target {
    /// The service's index on this host.
    pub service: usize,
    /// The method's index among all of this host's.
    pub method: usize,
    /// Whether the method must run at most once.
    pub is_write: bool,
}

/// How sure it is that a request will need its worker time.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Commitment {
    /// It is late already, and waits at its sender for what the others leave.
    Deferred,
    /// It is waiting for its first grant.
    Announced,
    /// It is on its way.
    Granted,
    /// It is queued or running.
    Committed,
}

/// Worker time set aside for one request, or for several like ones. It must go back through
/// [`Workers::release`].
#[derive(Debug)]
#[must_use]
pub struct Claim {
    /// What is to run.
    pub target: Target,
    /// Whose book it is in.
    pub lane: usize,
    /// Which total it was added to.
    pub commitment: Commitment,
    /// How many requests it is for.
    pub requests: u32,
    /// How much was added.
    pub cost_ns: u64,
}

/// The scheduler, as the transport sees it. Every lane shares one, so none of this may block.
pub trait Workers: Send + Sync {
    /// Looks a method up. `is_write` is its caller's word, which holds only where the host does
    /// not know the service's methods.
    fn find(&self, method: MethodId, is_write: bool) -> Option<Target>;

    /// What the host does run, in words: a line for each service.
    fn catalogue(&self) -> String;

    /// When one more request would start, behind all work that is at least as sure as `behind`.
    fn start_in(&self, target: Target, behind: Commitment) -> Duration;

    /// The soonest that one more request could start behind all its service's work, if nothing else
    /// wanted the cores. It is for refusals, which must not rest on a moment's shortage.
    fn soonest_start_in(&self, target: Target) -> Duration;

    /// How long the method's deferred requests would take with all the cores, if each were as quick
    /// as the quickest that it has ever run.
    fn least_wait(&self, _target: Target) -> Duration {
        Duration::ZERO
    }

    /// How long a request is expected to hold a core.
    fn cost(&self, target: Target) -> Duration;

    /// Whether a request takes no more than a few sends do.
    fn is_brief(&self, target: Target) -> bool;

    /// Whether the method is known to end in one short turn, so that a read of it needs no record.
    fn is_plain(&self, _target: Target) -> bool {
        false
    }

    /// Whether that turn is brief too, so that a read may run on the core that read it.
    fn runs_at_once(&self, _target: Target) -> bool {
        false
    }

    /// The time from one start to the next, when the service has all the cores that it can get.
    fn interval(&self, target: Target) -> Duration;

    /// From 0 to 1: how much the service has lately used of the core time that it could have had.
    /// `None` while many of the cores have only just stalled.
    fn fullness(&self, target: Target) -> Option<f32>;

    /// A number that changes whenever another process takes over the service.
    fn version(&self, _target: Target) -> u64 {
        0
    }

    /// An empty buffer in which to put a request of this size together, if its service needs one.
    fn buffer_for(&self, _target: Target, _bytes: usize) -> Option<Buffer> {
        None
    }

    /// Sets aside the time that a request is expected to take.
    fn claim(&self, lane: usize, target: Target, commitment: Commitment) -> Claim;

    /// Makes a claim one for this many requests.
    fn resize(&self, claim: &mut Claim, requests: u32);

    /// Gives that time back.
    fn release(&self, claim: Claim);
}

/// Names a request to the server that admitted it. It stays harmless after the request is gone.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct RequestHandle {
    pub(super) key: usize,
    pub(super) serial: u64,
}

/// Work for one turn of a core. The host owes the workers its claim.
#[derive(Debug)]
pub struct Job {
    /// What to run, and the time set aside for it.
    pub claim: Claim,
    /// At least one, and the eldest first. Several are a run of one caller's reads.
    pub requests: SmallVec<[Ready; 1]>,
}

/// A whole, admitted request. The host owes the server an [`Answer`],
/// [the request itself](super::Server::give_back), or [word that there is
/// none](super::Server::let_go).
#[derive(Debug)]
pub struct Ready {
    /// For [`Server::answer`](super::Server::answer).
    pub handle: RequestHandle,
    /// What to run.
    pub target: Target,
    /// The hash of the method's name, for a service whose methods the host does not know.
    pub method: u32,
    /// The request.
    pub payload: Buffer,
    /// Whether `payload` ends with a trace context.
    pub is_traced: bool,
    /// When its last byte reached the kernel.
    pub arrived_at: Time,
    /// When its caller stops waiting.
    pub deadline: Time,
    /// Its page's priority, for any calls that it makes.
    pub priority: u8,
    /// The workload that sent it.
    pub caller: Mark,
}

impl Ready {
    pub(super) fn new(
        (handle, target, caller): (RequestHandle, Target, Mark),
        (announce, announced_at): (&Announce, Time),
        payload: Buffer,
        arrived_at: Time,
    ) -> Self {
        let &Announce { method: MethodId { method, .. }, is_traced, priority, .. } = announce;
        let deadline = announced_at + announce.timeout;
        Self { handle, target, method, payload, is_traced, arrived_at, deadline, priority, caller }
    }
}

/// What became of a request.
#[derive(Debug)]
pub enum Answer {
    /// It ran, and this is the result.
    Response(Status, Buffer),
    /// It ran, and its response reports an error. That is sent as `Ok`, and counted as failed.
    Failed(ErrorCode, Buffer),
    /// It had waited too long to be started. It goes back to wait at its sender.
    Busy,
    /// Its handler did nothing, and another replica may do better.
    Declined,
}
