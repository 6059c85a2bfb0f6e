//! One alarm clock for all of a host's cores.
//!
//! To set a timer and cancel it costs a virtual machine twice as much as all the rest of a turn.
//! So a core only writes down when its turn must end. This thread sleeps until the earliest such
//! time, which has nearly always been crossed out by then. No request waits for it.

use std::io;
use std::sync::atomic::Ordering::{Relaxed, SeqCst};
use std::sync::atomic::{AtomicBool, AtomicU64};
use std::sync::{Arc, OnceLock, Weak};
use std::thread::Thread;
use std::time::Duration;

use crossbeam_utils::CachePadded;
use oncue_host::now;
use oncue_proto::Time;
use parking_lot::Mutex;

use super::loan::TURN;
use super::tenancy::Tenancy;
use crate::os;
use crate::seat::Side;

/// An alarm that has not been set since the warden last looked, and one that was set and cleared.
const UNUSED: u64 = u64::MAX;
const CLEARED: u64 = u64::MAX - 1;

/// A core that has not come back is rung again, in case the first ring came just before it slept.
const RING_EVERY: Duration = Duration::from_micros(250);

/// After this long with no turns it dozes, and the next turn wakes it.
const DOZE_AFTER: Duration = Duration::from_millis(5);
const SWEEP_EVERY: Duration = Duration::from_secs(1);

/// Well within the notice that a draining server gives.
const TELL_EVERY: Duration = Duration::from_millis(50);

/// Recalls the worker of any core whose turn is overdue.
pub(super) struct Warden {
    alarms_ns: Box<[CachePadded<AtomicU64>]>,
    is_dozing: CachePadded<AtomicBool>,
    /// `None` once the host has stopped.
    tenancies: Mutex<Option<Vec<Weak<Tenancy>>>>,
    thread: OnceLock<Thread>,
}

impl Warden {
    pub(super) fn new(cores: usize) -> Arc<Self> {
        Arc::new(Self {
            alarms_ns: (0..cores).map(|_| AtomicU64::new(UNUSED).into()).collect(),
            is_dozing: CachePadded::default(),
            tenancies: Mutex::new(Some(Vec::new())),
            thread: OnceLock::new(),
        })
    }

    pub(super) fn start(self: &Arc<Self>) -> io::Result<()> {
        let (warden, builder) = (Arc::clone(self), std::thread::Builder::new());
        let run = oncue_log::vital(move || warden.run());
        let thread = builder.name("oncue-warden".into()).spawn(run)?;
        self.thread.get_or_init(|| thread.thread().clone());
        let (warden, builder) = (Arc::clone(self), std::thread::Builder::new());
        let tell = oncue_log::vital(move || warden.make_rounds());
        builder.name("oncue-silences".into()).spawn(tell).map(drop)
    }

    /// It has its own thread, since no alarm may wait for it.
    fn make_rounds(&self) {
        while let Some(tenancies) = self.sweep() {
            for tenancy in tenancies {
                tenancy.hang_up_if_dead();
                tenancy.tell_of_silences();
            }
            std::thread::sleep(TELL_EVERY);
        }
    }

    /// Ends every tenancy, now and to come.
    pub(super) fn stop(&self) {
        let tenancies = self.tenancies.lock().take().unwrap_or_default();
        tenancies.iter().filter_map(Weak::upgrade).for_each(|tenancy| tenancy.end());
        self.thread.get().inspect(|thread| thread.unpark());
    }

    pub(super) fn watch(&self, tenancy: &Arc<Tenancy>) {
        match &mut *self.tenancies.lock() {
            Some(tenancies) => tenancies.push(Arc::downgrade(tenancy)),
            None => tenancy.end(),
        }
    }

    /// `at` must be [`TURN`] from now, so that it is never before the warden's next look.
    pub(super) fn set_alarm(&self, core: usize, at: Time) {
        self.alarms_ns[core].store(at.as_nanos(), SeqCst);
        if self.is_dozing.load(SeqCst) {
            self.thread.get().inspect(|thread| thread.unpark());
        }
    }

    pub(super) fn clear_alarm(&self, core: usize) {
        self.alarms_ns[core].store(CLEARED, Relaxed);
    }

    fn run(&self) {
        os::ask_for_short_slices();
        let mut used_at = Time::ZERO;
        while let Some(tenancies) = self.sweep() {
            let now = now();
            // Said before the look, so that a core that the look misses sees it.
            let may_doze = now - used_at > DOZE_AFTER;
            if may_doze {
                self.is_dozing.store(true, SeqCst);
            }
            let next = self.look(now, &tenancies);
            drop(tenancies);
            if next.is_some() {
                used_at = now;
                if may_doze {
                    self.is_dozing.store(false, SeqCst);
                }
            }
            let wake_at = next.unwrap_or(now + if may_doze { SWEEP_EVERY } else { TURN });
            std::thread::park_timeout(wake_at - oncue_host::now());
        }
    }

    /// Rings what is due. Returns when to look next, unless no core has been lent since last time.
    fn look(&self, now: Time, tenancies: &[Arc<Tenancy>]) -> Option<Time> {
        let next = |(core, alarm): (usize, &CachePadded<AtomicU64>)| match alarm.load(SeqCst) {
            UNUSED => None,
            CLEARED => {
                let _ = alarm.compare_exchange(CLEARED, UNUSED, SeqCst, SeqCst);
                Some(now + TURN)
            }
            at_ns if at_ns > now.as_nanos() => Some(Time::from_nanos(at_ns)),
            _ => {
                for tenancy in tenancies.iter().filter(|it| it.desks[core].is_lent.load(SeqCst)) {
                    tenancy.recall(core);
                    tenancy.seats.seat(core).nudge(Side::Host);
                }
                Some(now + RING_EVERY)
            }
        };
        self.alarms_ns.iter().enumerate().filter_map(next).min()
    }

    /// The tenancies that are left, once those that have outstayed their release are ended.
    fn sweep(&self) -> Option<Vec<Arc<Tenancy>>> {
        let mut watched = self.tenancies.lock();
        let watched = watched.as_mut()?;
        watched.retain(|tenancy| tenancy.strong_count() > 0);
        let (tenancies, now): (Vec<_>, _) =
            (watched.iter().filter_map(Weak::upgrade).collect(), now());
        for tenancy in tenancies.iter().filter(|tenancy| tenancy.leave_by() < now) {
            tenancy.evict("it was replaced, and has requests that never end");
        }
        Some(tenancies)
    }
}
