//! Keeps the CPUs on which an application makes its pages from halting while pages keep coming, and
//! likewise that of a store's log.
//!
//! A page's task is woken twice, to start and to take its answers, and a halted CPU is slow to run
//! it, most of all in a virtual machine. So a *spinner* occupies that CPU under `SCHED_IDLE`. The
//! kernel places threads as if the CPU were idle, and any thread that wakes takes it at once. This
//! asks nothing of the application's executor. See journal/awake-callers.md.

use std::sync::atomic::Ordering::Relaxed;
use std::sync::atomic::{AtomicBool, AtomicU64, AtomicUsize};
use std::sync::{Arc, OnceLock};
use std::thread::{self, Thread};
use std::time::Duration;

use crossbeam_utils::CachePadded;
use oncue_proto::Time;

use crate::{Config, Cores, os};

/// How long a CPU stays awake after a page was last sent from it.
const LINGER: Duration = Duration::from_millis(50);

/// One host's spinners.
#[derive(Default)]
pub(crate) struct Awake {
    /// At most one for each of the host's cores, however far the application's threads wander.
    spinners: Vec<Spinner>,
    /// These poll by themselves.
    host_cpus: Vec<usize>,
    loaded_until_ns: AtomicU64,
}

#[derive(Default)]
struct Spinner {
    order: Arc<CachePadded<Order>>,
    /// Started when it is first needed. `None` if that failed.
    thread: OnceLock<Option<Thread>>,
}

/// Two pages may race to write this. The loser's CPU then sleeps until its next page.
#[derive(Default)]
struct Order {
    cpu: AtomicUsize,
    until_ns: AtomicU64,
    is_stopped: AtomicBool,
}

impl Awake {
    pub(crate) fn new(config: &Config) -> Self {
        match &config.cores {
            // Spinning counts against a quota, whatever its priority.
            Cores::Pinned(cpus) if config.keep_callers_awake && !os::has_cpu_quota() => Self {
                spinners: cpus.iter().map(|_| Spinner::default()).collect(),
                host_cpus: cpus.clone(),
                ..Self::default()
            },
            _ => Self::default(),
        }
    }

    /// Notes that the host has enough load to poll for.
    pub(crate) fn note_load(&self, until: Time) {
        self.loaded_until_ns.store(until.as_nanos(), Relaxed);
    }

    /// The CPU that this thread is on, if that may be kept awake now.
    pub(crate) fn cpu_to_keep(&self, now: Time) -> Option<usize> {
        if self.spinners.is_empty() || now.as_nanos() >= self.loaded_until_ns.load(Relaxed) {
            return None;
        }
        os::this_cpu().filter(|cpu| !self.host_cpus.contains(cpu))
    }

    /// Notes that this thread has sent a page.
    pub(crate) fn note_page(&self, now: Time) {
        self.keep_this_cpu(now, LINGER);
    }

    /// Keeps this thread's CPU awake for at least so long, if it may.
    pub(crate) fn keep_this_cpu(&self, now: Time, time: Duration) {
        let Some(cpu) = self.cpu_to_keep(now) else { return };
        let is_here = |it: &&Spinner| it.order.cpu.load(Relaxed) == cpu;
        let is_free = |it: &&Spinner| it.order.until_ns.load(Relaxed) <= now.as_nanos();
        let spinners = || self.spinners.iter();
        if let Some(spinner) = spinners().find(is_here).or_else(|| spinners().find(is_free)) {
            spinner.spin(cpu, now + time);
        }
    }
}

impl Spinner {
    fn spin(&self, cpu: usize, until: Time) {
        self.order.cpu.store(cpu, Relaxed);
        self.order.until_ns.fetch_max(until.as_nanos(), Relaxed);
        let start = || {
            let order = Arc::clone(&self.order);
            let run = move || order.follow().inspect_err(warn);
            let thread = thread::Builder::new().name("oncue-awake".into()).spawn(run);
            Some(thread.inspect_err(warn).ok()?.thread().clone())
        };
        self.thread.get_or_init(start).iter().for_each(Thread::unpark);
    }
}

impl Drop for Spinner {
    /// It does not join the thread, which a busy CPU may not run for a long time.
    fn drop(&mut self) {
        self.order.is_stopped.store(true, Relaxed);
        self.thread.take().flatten().iter().for_each(Thread::unpark);
    }
}

impl Order {
    fn follow(&self) -> std::io::Result<()> {
        os::run_only_when_idle()?;
        let mut pinned_to = None;
        while !self.is_stopped.load(Relaxed) {
            let cpu = self.cpu.load(Relaxed);
            if os::now().as_nanos() >= self.until_ns.load(Relaxed) {
                thread::park();
            } else if pinned_to.replace(cpu) != Some(cpu) {
                os::pin_to([cpu])?;
            } else {
                // Even this priority earns a turn beside a running thread now and then, and the
                // turn would last until the next tick.
                thread::yield_now();
            }
        }
        Ok(())
    }
}

fn warn(error: &std::io::Error) {
    tracing::warn!(%error, "cannot keep a caller's CPU awake, so its pages may start later");
}
