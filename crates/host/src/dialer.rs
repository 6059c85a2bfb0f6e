//! How any thread hands calls to a host's cores.

use std::cell::Cell;
use std::net::{IpAddr, SocketAddr};
use std::sync::Arc;
use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::{Relaxed, SeqCst};
use std::time::Duration;

use oncue_proto::{Call, Caller, Downlink, Ending, FindCallees, Origin, Refusal, Settings, Time};
use oncue_sync::atomic::AtomicBool;
use oncue_sync::thread_stripe;
use rustc_hash::FxHashMap;
use smallvec::smallvec;

use crate::Sink;
use crate::awake::Awake;
use crate::call_stats::ThreadTallies;
use crate::executor::Tasks;
use crate::lane::{Command, Duties, HostCaller, MakeRequest, Piece, Station, finish_at_once};
use crate::notes::Notes;
use crate::os::RouteMtus;
use crate::sleep::Sleep;

/// Bounds how long a lane's lock is held to start one piece. A larger part of a page is cut up.
const PIECE_CALLS_MAX: usize = 256;

/// A call needs this much of its timeout for each call ahead of it in a lane's mail. That is what
/// one takes on a core that has a third of a CPU, as it may when the host's own threads flood it.
const TIMEOUT_A_WAITING_CALL: Duration = Duration::from_micros(4);

const IDS_A_BLOCK: u64 = 1 << 20;

/// The requests that a page leaves for the host's cores to make, by their calls' tokens.
pub type Unmade = FxHashMap<u64, MakeRequest>;

/// Names a call, a timer, or a page's calls on one lane, for [`Dialer::cancel`].
#[derive(Clone, Copy, Debug, Default)]
pub struct Ticket {
    /// Modulo the number of lanes.
    pub lane: usize,
    /// No other open call on that lane has it.
    pub cancel_id: u64,
}

impl Ticket {
    /// One for a timer, on this thread's usual lane.
    pub fn fresh() -> Self {
        Self { lane: thread_stripe(), cancel_id: new_cancel_id() }
    }
}

/// The calling side of a host. It can outlive the host, and then refuses every call.
// Each single call changes the count in its `Arc`, which this keeps off the lines that cores poll.
#[repr(align(128))]
pub struct Dialer {
    pub(crate) callers: Box<[Station<HostCaller>]>,
    /// One for each of those.
    pub(crate) duties: Box<[Arc<Duties>]>,
    pub(crate) link: Arc<Downlink>,
    pub(crate) sleep: Sleep,
    pub(crate) awake: Awake,
    pub(crate) notes: Notes,
    pub(crate) tasks: Tasks,
    pub(crate) workload: Option<String>,
    settings: Settings,
    callees: Option<FindCallees>,
    address: SocketAddr,
    route_mtus: RouteMtus,
    is_stopped: AtomicBool,
    /// One bit for each lane whose lock a stalled core has. New calls leave from the next.
    stuck_lanes: AtomicU64,
    /// The calls of the pages that were refused whole, which no lane has seen.
    pub(crate) shed: AtomicU64,
    pub(crate) tallies: ThreadTallies,
}

impl Dialer {
    pub(crate) fn new(
        (settings, callees): (Settings, Option<FindCallees>),
        address: SocketAddr,
        lanes: usize,
        sleep: Sleep,
        route_mtus: RouteMtus,
    ) -> Self {
        let duties: Box<[_]> = (0..lanes).map(|_| Arc::new(Duties::new())).collect();
        let station = |lane| Station::new(new_caller((settings, &callees), lane, &duties[lane]));
        Self {
            callers: (0..lanes).map(station).collect(),
            duties,
            link: Arc::new(Downlink::new(&settings, lanes)),
            sleep,
            awake: Awake::default(),
            notes: Notes::default(),
            tasks: Tasks::new(),
            workload: None,
            settings,
            callees,
            address,
            route_mtus,
            is_stopped: AtomicBool::new(false),
            stuck_lanes: AtomicU64::new(0),
            shed: AtomicU64::new(0),
            tallies: ThreadTallies::default(),
        }
    }

    /// The workload that the host's credential names, if it has one.
    pub fn workload(&self) -> Option<&str> {
        self.workload.as_deref()
    }

    /// The host's own address.
    pub fn address(&self) -> SocketAddr {
        self.address
    }

    /// The MTU of the kernel's route to `remote`, if there is a route. It takes three system calls.
    pub fn route_mtu(&self, remote: SocketAddr) -> Option<usize> {
        self.route_mtus.toward(remote).ok()
    }

    /// The longest that the host lets a request wait for a core.
    pub fn core_wait_max(&self) -> Duration {
        self.settings.core_wait_max
    }

    /// The speed of the host's link.
    pub fn link_gbit(&self) -> f64 {
        self.settings.link_gbit
    }

    /// A new identity. With a `source` it stands for another machine, with a link of its own.
    pub fn origin(&self, source: Option<IpAddr>) -> Origin {
        let link = match source {
            Some(_) => Arc::new(Downlink::new(&self.settings, 0)),
            None => Arc::clone(&self.link),
        };
        Origin::new(&self.settings, source, link)
    }

    /// How many lanes it has.
    pub fn lanes(&self) -> usize {
        self.callers.len()
    }

    /// Starts one call, and returns its lane. With a `cancel_id` it can be given up.
    pub fn start(
        &self,
        call: Call,
        (sink, token): (Arc<dyn Sink>, u64),
        cancel_id: Option<u64>,
    ) -> usize {
        let (lane, too_large) = (self.lane_of(&call), call.bytes_if_too_large());
        let (now, is_flooded) = (call.started_at, self.is_flooded(lane, &call));
        let mut piece = Piece::new(sink, cancel_id, 1);
        piece.push(call, token);
        if let Some(bytes) = too_large {
            piece.refuse(self, || Ending::too_large(bytes));
        } else if is_flooded {
            self.note_shed(1);
            piece.refuse(self, || Ending::Busy(Refusal::CallerOverloaded));
        } else {
            self.post(now, lane, piece);
        }
        lane
    }

    /// Counts the calls of a round that was refused whole.
    pub fn note_shed(&self, calls: usize) {
        self.shed.fetch_add(calls as u64, Relaxed);
    }

    /// Starts a page's calls, each with its token, and hands each lane its calls in one piece. Adds
    /// a ticket for each piece to `tickets`, and leaves `calls` empty.
    pub fn start_page(
        &self,
        (calls, unmade): (&mut Vec<(Call, u64)>, &mut Unmade),
        sink: &Arc<dyn Sink>,
        tickets: &mut Vec<Ticket>,
    ) {
        // The round is refused whole, so that must be right for the call that has the most time.
        let Some((latest, _)) = calls.iter().max_by_key(|(call, _)| call.deadline) else { return };
        let started_at = latest.started_at;
        let order = self.order_by_lane(calls);
        let parts = || order.chunk_by(|one, next| one.0 == next.0);
        let used_lanes = || parts().map(|part| part[0].0);
        // Each lane's part is ten cache misses, which its locked instructions would take in a row.
        used_lanes().for_each(|lane| self.callers[lane].prefetch_mail(thread_stripe()));
        used_lanes().for_each(|lane| self.duties[lane].prefetch());
        if used_lanes().any(|lane| self.is_flooded(lane, latest)) {
            self.note_shed(calls.len());
            let ending = || Ending::Busy(Refusal::CallerOverloaded);
            self.count_unsent(calls.iter().map(|(call, _)| call.method), &ending());
            let refuse = |(_, token)| (token, ending().into());
            return finish_at_once(Arc::clone(sink), calls.drain(..).map(refuse).collect());
        }
        tickets.reserve(self.lanes().min(calls.len()));
        // One lane after another, so that the first are sending while the rest get their calls.
        let mut left = Vec::from_iter(std::mem::take(calls).into_iter().map(Some));
        for part in parts().flat_map(|part| part.chunks(PIECE_CALLS_MAX)) {
            let (lane, cancel_id) = (part[0].0, new_cancel_id());
            let mut piece = Piece::new(Arc::clone(sink), Some(cancel_id), part.len());
            for (call, token) in part.iter().filter_map(|&(_, at)| left[at].take()) {
                if let Some(bytes) = call.bytes_if_too_large() {
                    self.count_unsent([call.method], &Ending::too_large(bytes));
                    let outcome = Ending::too_large(bytes).into();
                    finish_at_once(Arc::clone(sink), vec![(token, outcome)]);
                } else {
                    piece.push(call, token);
                    unmade.remove(&token).into_iter().for_each(|make| piece.leave_request(make));
                }
            }
            if piece.len() > 0 {
                tickets.push(Ticket { lane, cancel_id });
                self.post(started_at, lane, piece);
            }
        }
        // None is left. This gives the list's memory back, for the thread's next round.
        *calls = left.into_iter().map_while(|call| call).collect();
        self.awake.note_page(started_at);
    }

    /// Each call's lane and its place in `calls`, in that order. It counts, and compares none.
    fn order_by_lane(&self, calls: &[(Call, u64)]) -> Vec<(usize, usize)> {
        let lanes = Vec::from_iter(calls.iter().map(|(call, _)| self.lane_of(call)));
        let mut next = vec![0; self.lanes() + 1];
        lanes.iter().for_each(|&lane| next[lane + 1] += 1);
        (1..self.lanes()).for_each(|lane| next[lane] += next[lane - 1]);
        let mut order = vec![(0, 0); calls.len()];
        for (at, lane) in lanes.into_iter().enumerate() {
            order[next[lane]] = (lane, at);
            next[lane] += 1;
        }
        order
    }

    /// This bounds how long after its deadline a flood can make an outcome. The highest priority is
    /// never shed, so a flood of that has only the bound on the mail's length.
    fn is_flooded(&self, lane: usize, call: &Call) -> bool {
        let wait = TIMEOUT_A_WAITING_CALL * self.callers[lane].mail_weight() as u32;
        call.priority < u8::MAX && call.started_at + wait > call.deadline
    }

    fn lane_of(&self, call: &Call) -> usize {
        let (usual, stuck) = (call.lane() % self.lanes(), self.stuck_lanes.load(Relaxed));
        if stuck == 0 {
            return usual;
        }
        let mut lanes = (usual..self.lanes()).chain(0..usual);
        lanes.find(|lane| stuck >> lane & 1 == 0).unwrap_or(usual)
    }

    /// Says whether a stalled core has the lock of `lane`'s caller.
    pub(crate) fn note_stuck(&self, lane: usize, is_stuck: bool) {
        if is_stuck {
            self.stuck_lanes.fetch_or(1 << lane, SeqCst);
            // Its holder may have just left, and only another step says so.
            self.callers[lane].kick();
        } else if self.stuck_lanes.load(SeqCst) >> lane & 1 == 1 {
            self.stuck_lanes.fetch_and(!(1 << lane), SeqCst);
        }
    }

    fn post(&self, now: Time, lane: usize, piece: Piece) {
        if self.is_stopped() {
            return piece.refuse(self, || Ending::Busy(Refusal::Stopped));
        }
        let (duties, refusal) = (&self.duties[lane], || Ending::Busy(Refusal::CallerOverloaded));
        let Some(duty) = duties.reserve() else { return piece.refuse(self, refusal) };
        let (positions, mut outcomes) = (0..piece.len(), Vec::new());
        let joins_mail = self.callers[lane].mail_weight() > 0;
        let posted = self.callers[lane].post(thread_stripe(), piece.into_command(duties, duty));
        let Err(Command::Start { calls, .. }) = posted else {
            self.kick(lane);
            return self.sleep.wake_for_call(now, joins_mail);
        };
        self.count_unsent(calls.iter().map(|call| call.method), &refusal());
        if let Some(sink) = duties.report(duty, positions.map(|at| (at, refusal())), &mut outcomes)
        {
            finish_at_once(sink, outcomes);
        }
    }

    /// Has a core give `sink` a timeout at `at`, or when the host stops. If its `ticket` is
    /// [cancelled](Self::cancel) first, the sink gets a refusal at once instead.
    ///
    /// Returns false, and tells the sink nothing, if the host has stopped or has no room.
    pub fn start_timer(
        &self,
        at: Time,
        (sink, token): (Arc<dyn Sink>, u64),
        ticket: Ticket,
    ) -> bool {
        if self.is_stopped() {
            return false;
        }
        let lane = ticket.lane % self.callers.len();
        let duties = &self.duties[lane];
        let Some(duty) = duties.reserve() else { return false };
        duties.fill(duty, sink, smallvec![Some((token, at))], true);
        let timer = Command::Timer { at, duty, cancel_id: ticket.cancel_id };
        if self.callers[lane].post(thread_stripe(), timer).is_err() {
            // If there is no sink left to tell, the timer has rung already.
            let ending = std::iter::once((0, Ending::Timeout));
            return duties.report(duty, ending, &mut Vec::new()).is_none();
        }
        self.wake(lane);
        true
    }

    /// Gives calls or a timer up. If this cannot be queued, their deadline does the same later.
    pub fn cancel(&self, Ticket { lane, cancel_id }: Ticket) {
        if self.is_stopped() {
            return;
        }
        let lane = lane % self.callers.len();
        let _ = self.callers[lane].post(thread_stripe(), Command::Cancel(cancel_id));
        self.wake(lane);
    }

    /// Tells the cores about what has been queued.
    fn wake(&self, lane: usize) {
        self.kick(lane);
        self.sleep.wake_one();
    }

    /// The same, for those that are awake.
    fn kick(&self, lane: usize) {
        self.callers[lane].kick();
        if self.is_stopped() {
            self.callers[lane].drop_mail();
            self.duties[lane].end_all();
        }
    }

    pub(crate) fn is_stopped(&self) -> bool {
        self.is_stopped.load(SeqCst)
    }

    pub(crate) fn stop(&self) {
        self.is_stopped.store(true, SeqCst);
        self.sleep.wake_one();
    }

    /// Ends every open call as a timeout.
    pub(crate) fn end_all(&self) {
        for (lane, caller) in self.callers.iter().enumerate() {
            caller.clear(new_caller((self.settings, &self.callees), lane, &self.duties[lane]));
            self.duties[lane].end_all();
        }
    }
}

fn new_caller(
    (settings, callees): (Settings, &Option<FindCallees>),
    lane: usize,
    duties: &Arc<Duties>,
) -> HostCaller {
    let calls = Caller::new(settings, lane as u8, crate::runtime::fresh_seed());
    HostCaller::new(calls.with_callees(callees.clone()), Arc::clone(duties))
}

/// A number that no other call of this process has, and that is not zero. Threads take them in
/// blocks, so that they seldom touch the same memory.
pub fn new_cancel_id() -> u64 {
    static NEXT_BLOCK: AtomicU64 = AtomicU64::new(IDS_A_BLOCK);
    thread_local!(static NEXT_ID: Cell<u64> = const { Cell::new(0) });
    if NEXT_ID.get().is_multiple_of(IDS_A_BLOCK) {
        NEXT_ID.set(NEXT_BLOCK.fetch_add(IDS_A_BLOCK, Relaxed));
    }
    NEXT_ID.replace(NEXT_ID.get() + 1)
}
