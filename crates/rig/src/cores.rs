//! The machine's cores, and a hog that takes some away.

use std::sync::atomic::{AtomicU8, Ordering::Relaxed};
use std::sync::{Arc, LazyLock, mpsc};
use std::thread::{self, JoinHandle};

use nix::sched::{CpuSet, sched_getaffinity, sched_setaffinity};
use nix::unistd::Pid;

use crate::error::{Attempt, Result};

/// The cores that this process was given, whatever its threads pin themselves to later.
pub fn usable_cores() -> Vec<usize> {
    static CORES: LazyLock<Vec<usize>> = LazyLock::new(|| {
        let set = sched_getaffinity(Pid::this()).expect("a process may read its own affinity");
        (0..CpuSet::count()).filter(|&core| set.is_set(core) == Ok(true)).collect()
    });
    CORES.clone()
}

/// Keeps the calling thread, and the threads and programs that it starts, to these cores.
pub fn keep_thread_to(cores: &[usize]) -> Result<()> {
    sched_setaffinity(Pid::from_raw(0), &core_set(cores)?).to(format!("use cores {cores:?}"))
}

pub(crate) fn core_set(cores: &[usize]) -> Result<CpuSet> {
    let mut set = CpuSet::new();
    for &core in cores {
        set.set(core).to(format!("use core {core}"))?;
    }
    Ok(set)
}

const RELEASED: u8 = 0;
const HOLDING: u8 = 1;
const ENDED: u8 = 2;

/// A spinning thread on each of some cores. With root it gets nearly all of its core, and without,
/// an equal share with whatever is pinned there.
pub struct Hog {
    state: Arc<AtomicU8>,
    threads: Vec<JoinHandle<()>>,
}

impl Hog {
    /// Pins a thread to each core. They sleep until [`hold`](Hog::hold).
    pub fn new(cores: &[usize]) -> Result<Hog> {
        let mut hog = Hog { state: Arc::new(AtomicU8::new(RELEASED)), threads: Vec::new() };
        for &core in cores {
            let (set, state) = (core_set(&[core])?, hog.state.clone());
            let (report, pinned) = mpsc::sync_channel(1);
            let thread = thread::Builder::new().name("hog".into()).spawn(move || {
                let _ = report.send(sched_setaffinity(Pid::from_raw(0), &set));
                crate::sys::raise_thread_priority();
                spin_while_holding(&state);
            });
            hog.threads.push(thread.to("start a thread")?);
            pinned.recv().expect("the thread reports first").to(format!("use core {core}"))?;
        }
        Ok(hog)
    }

    /// Starts spinning.
    pub fn hold(&self) {
        self.enter(HOLDING);
    }

    /// Lets go of all the cores in the same instant.
    pub fn release(&self) {
        self.state.store(RELEASED, Relaxed);
    }

    fn enter(&self, state: u8) {
        self.state.store(state, Relaxed);
        self.threads.iter().for_each(|thread| thread.thread().unpark());
    }
}

fn spin_while_holding(state: &AtomicU8) {
    loop {
        match state.load(Relaxed) {
            RELEASED => thread::park(),
            HOLDING => std::hint::spin_loop(),
            _ => return,
        }
    }
}

impl Drop for Hog {
    fn drop(&mut self) {
        self.enter(ENDED);
        for thread in self.threads.drain(..) {
            let _ = thread.join();
        }
    }
}
