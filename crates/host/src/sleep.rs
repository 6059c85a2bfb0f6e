//! Where cores wait when there is nothing to do.

use std::cell::Cell;
use std::io;
use std::os::fd::{AsFd, BorrowedFd};
use std::sync::atomic::Ordering::SeqCst;
use std::time::Duration;

use crossbeam_utils::CachePadded;
use nix::sys::epoll::{Epoll, EpollCreateFlags, EpollEvent, EpollFlags};
use nix::sys::eventfd::{EfdFlags, EventFd};
use oncue_proto::Time;
use oncue_sched::tuning::TAKE_OVER_AFTER;
use oncue_sync::Mutex;
use oncue_sync::atomic::{AtomicU64, AtomicUsize};

use crate::direct::Direct;
use crate::lane::Lane;
use crate::os;

/// Edge-triggered, so that one datagram or one ring wakes one sleeper.
const READABLE: EpollFlags = EpollFlags::EPOLLIN.union(EpollFlags::EPOLLET);

/// Where datagrams come in.
#[derive(Clone, Copy, Default)]
pub(crate) struct Sources<'a> {
    pub(crate) lanes: &'a [Lane],
    pub(crate) direct: Option<&'a Direct>,
}

impl Sources<'_> {
    /// Each with its lane.
    fn descriptors(&self) -> impl Iterator<Item = (usize, BorrowedFd<'_>)> {
        let sockets = self.lanes.iter().map(|lane| lane.socket.as_fd());
        let rings = self.direct.iter().flat_map(|it| &it.rings).map(|ring| ring.map().as_fd());
        sockets.enumerate().chain(rings.enumerate())
    }
}

/// Every sleeper watches every socket, so a sleeping host also survives a stuck core.
pub(crate) struct Sleep {
    epoll: Epoll,
    bell: EventFd,
    sleepers: CachePadded<AtomicUsize>,
    /// When the sleeper that keeps the host's timers will wake, if there is one.
    alarm_ns: AtomicU64,
    is_watching: Mutex<bool>,
}

impl Sleep {
    pub(crate) fn new() -> io::Result<Self> {
        let epoll = Epoll::new(EpollCreateFlags::EPOLL_CLOEXEC)?;
        let bell = EventFd::from_flags(EfdFlags::EFD_CLOEXEC | EfdFlags::EFD_NONBLOCK)?;
        epoll.add(&bell, EpollEvent::new(READABLE, 0))?;
        let (sleepers, alarm_ns) = (CachePadded::default(), AtomicU64::new(u64::MAX));
        Ok(Self { epoll, bell, sleepers, alarm_ns, is_watching: Mutex::new(false) })
    }

    pub(crate) fn wake_one(&self) {
        if self.sleepers.load(SeqCst) > 0 {
            // The count is never read: every write is an edge, and 2⁶⁴ of them are out of reach.
            let _ = self.bell.write(1);
        }
    }

    /// The same for a call that starts `now`. To wake a core takes far longer than to make a call.
    /// So one that `joins_mail` relies on the core that its thread has just woken, until that may
    /// have stalled.
    pub(crate) fn wake_for_call(&self, now: Time, joins_mail: bool) {
        thread_local!(static RUNG_AT: Cell<Time> = const { Cell::new(Time::ZERO) });
        if !joins_mail || now - RUNG_AT.get() > TAKE_OVER_AFTER {
            RUNG_AT.set(now);
            self.wake_one();
        }
    }

    /// Sleeps for at most `timeout()`, which is asked only once wakers can see this sleeper.
    /// Returns the lanes whose sockets have become readable.
    pub(crate) fn sleep(&self, sources: Sources, timeout: impl FnOnce() -> Duration) -> u64 {
        self.sleepers.fetch_add(1, SeqCst);
        let timeout = timeout();
        let mut events = [EpollEvent::empty(); 8];
        let count = match !timeout.is_zero() && self.watch(sources) {
            true => os::wait_for_events(&self.epoll, &mut events, timeout),
            false => 0,
        };
        self.sleepers.fetch_sub(1, SeqCst);
        events[..count].iter().fold(0, |ready, event| ready | event.data())
    }

    /// Whether this sleeper must wake `at` that time, since no other will by then. If all did, each
    /// timer would wake every core, and mostly after it had been cancelled.
    pub(crate) fn take_alarm(&self, now: Time, at: Time) -> bool {
        // The keeper of one that has passed may have stalled.
        let is_kept = |alarm_ns| (now.as_nanos()..=at.as_nanos()).contains(&alarm_ns);
        let take = |alarm_ns| (!is_kept(alarm_ns)).then_some(at.as_nanos());
        self.alarm_ns.fetch_update(SeqCst, SeqCst, take).is_ok()
    }

    /// Says that the sleeper which took that alarm is awake, and so will see what is due.
    pub(crate) fn end_alarm(&self, at: Time) {
        let _ = self.alarm_ns.compare_exchange(at.as_nanos(), u64::MAX, SeqCst, SeqCst);
    }

    /// A watched socket takes the epoll's lock for every datagram, so a polling host stops that.
    pub(crate) fn stop_watching(&self, sources: Sources) {
        let Some(mut is_watching) = self.is_watching.try_lock() else { return };
        if *is_watching && self.sleepers.load(SeqCst) == 0 {
            *is_watching = false;
            sources.descriptors().for_each(|(_, source)| _ = self.epoll.delete(source));
            sources.direct.inspect(|direct| direct.set_waking(false));
        }
    }

    /// Whether a core that is asleep now would be woken.
    #[cfg(all(test, shuttle))]
    pub(crate) fn has_rung(&self) -> bool {
        self.bell.read().is_ok()
    }

    /// Whoever finds the lock taken stays awake for another turn.
    fn watch(&self, sources: Sources) -> bool {
        let Some(mut is_watching) = self.is_watching.try_lock() else { return false };
        if !std::mem::replace(&mut *is_watching, true) {
            // First, since a source that is readable when it is added counts as an edge.
            sources.direct.inspect(|direct| direct.set_waking(true));
            for (lane, source) in sources.descriptors() {
                if let Err(error) = self.epoll.add(source, EpollEvent::new(READABLE, 1 << lane)) {
                    tracing::error!(%error, "cannot watch a socket; raise fs.epoll.max_user_watches");
                }
            }
        }
        true
    }
}
