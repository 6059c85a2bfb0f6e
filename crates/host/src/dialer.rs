//! How any thread hands calls to a host's cores.

use std::net::{IpAddr, SocketAddr};
use std::sync::Arc;
use std::sync::atomic::AtomicUsize;
use std::sync::atomic::Ordering::{Relaxed, SeqCst};

use oncue_proto::{
    Call, Caller, Downlink, Ending, MESSAGE_BYTES_MAX, Origin, Refusal, Settings, Time,
};
use oncue_sync::atomic::AtomicBool;

use crate::Sink;
use crate::lane::{Command, Completion, HostCaller, Station};
use crate::sleep::Sleep;

/// The lanes that have been given calls and not yet been told.
#[derive(Debug, Default)]
pub struct Wakeups(u64);

/// The calling side of a host. It can outlive the host, and then refuses every call.
pub struct Dialer {
    pub(crate) callers: Box<[Station<HostCaller>]>,
    pub(crate) link: Arc<Downlink>,
    pub(crate) sleep: Sleep,
    settings: Settings,
    address: SocketAddr,
    is_stopped: AtomicBool,
}

impl Dialer {
    pub(crate) fn new(settings: Settings, address: SocketAddr, lanes: usize, sleep: Sleep) -> Self {
        Self {
            callers: (0..lanes).map(|lane| Station::new(new_caller(settings, lane))).collect(),
            link: Arc::new(Downlink::new(&settings, lanes)),
            sleep,
            settings,
            address,
            is_stopped: AtomicBool::new(false),
        }
    }

    /// The host's own address.
    pub fn address(&self) -> SocketAddr {
        self.address
    }

    /// A new identity. With a `source` it stands for another machine, with a link of its own.
    pub fn origin(&self, source: Option<IpAddr>) -> Origin {
        let link = match source {
            Some(_) => Arc::new(Downlink::new(&self.settings, 0)),
            None => Arc::clone(&self.link),
        };
        Origin::new(&self.settings, source, link)
    }

    /// Queues a call, which leaves after the next [`wake`](Self::wake) at the latest. Returns its
    /// lane, for [`cancel`](Self::cancel).
    pub fn start(
        &self,
        call: Call,
        (sink, token): (Arc<dyn Sink>, u64),
        wakeups: &mut Wakeups,
    ) -> usize {
        let lane = call.replicas.lane(call.first_replica) % self.callers.len();
        let mut completion = Completion::new(sink, token);
        if call.payload.len() > MESSAGE_BYTES_MAX {
            completion.end(Ending::too_large(call.payload.len()));
        } else if self.is_stopped() {
            completion.end(Ending::Busy(Refusal::Stopped));
        } else if let Err(Command::Start(_, mut completion)) =
            self.callers[lane].post(thread_stripe(), Command::Start(call, completion))
        {
            completion.end(Ending::Busy(Refusal::CallerOverloaded));
        }
        wakeups.0 |= 1 << lane;
        lane
    }

    /// Has a core give `sink` a timeout at `at`, or when the host stops. Returns false, and tells
    /// the sink nothing, if the host has stopped or has no room.
    pub fn start_timer(&self, at: Time, (sink, token): (Arc<dyn Sink>, u64)) -> bool {
        if self.is_stopped() {
            return false;
        }
        let lane = thread_stripe() % self.callers.len();
        let timer = Command::Timer(at, Completion::new(sink, token));
        if let Err(Command::Timer(_, completion)) = self.callers[lane].post(thread_stripe(), timer)
        {
            completion.dismiss();
            return false;
        }
        self.wake(&mut Wakeups(1 << lane));
        true
    }

    /// Gives up a call. If this cannot be queued, the call's deadline does the same later.
    pub fn cancel(&self, lane: usize, cancel_id: u64) {
        let lane = lane % self.callers.len();
        let _ = self.callers[lane].post(thread_stripe(), Command::Cancel(cancel_id));
        self.wake(&mut Wakeups(1 << lane));
    }

    /// Tells the cores about what has been queued.
    pub fn wake(&self, wakeups: &mut Wakeups) {
        for lane in oncue_sched::lanes_in(std::mem::take(&mut wakeups.0)) {
            self.callers[lane].kick();
            if self.is_stopped() {
                self.callers[lane].drop_mail();
            } else {
                self.sleep.wake_one();
            }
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
            caller.clear(new_caller(self.settings, lane));
        }
    }
}

fn new_caller(settings: Settings, lane: usize) -> HostCaller {
    HostCaller::new(Caller::new(settings, lane as u8, crate::runtime::fresh_seed()))
}

/// A thread keeps to one stripe, so that its calls stay in order unless that stripe is stuck.
pub(crate) fn thread_stripe() -> usize {
    static THREADS: AtomicUsize = AtomicUsize::new(0);
    thread_local!(static STRIPE: usize = THREADS.fetch_add(1, Relaxed));
    STRIPE.with(|stripe| *stripe)
}
