//! Which CPUs a thread runs on.

use std::io;
use std::thread::available_parallelism;

use nix::sched::{CpuSet, sched_getaffinity, sched_getcpu, sched_setaffinity};
use nix::unistd::Pid;

const THIS_THREAD: Pid = Pid::from_raw(0);

/// The CPUs that this thread may run on now.
pub(crate) fn allowed_cpus() -> Vec<usize> {
    let set = sched_getaffinity(THIS_THREAD).unwrap_or_default();
    (0..CpuSet::count()).filter(|&cpu| set.is_set(cpu) == Ok(true)).collect()
}

/// The CPUs that a thread could move to: those of its cgroup, wherever it is pinned now.
pub(crate) fn pinnable_cpus() -> Vec<usize> {
    ask_unpinned(allowed_cpus).unwrap_or_else(allowed_cpus)
}

/// Whether the cgroup's quota is less than its CPUs could use. Yes, if that cannot be told.
pub(crate) fn has_cpu_quota() -> bool {
    let is_paid_for = || available_parallelism().is_ok_and(|it| it.get() >= allowed_cpus().len());
    ask_unpinned(is_paid_for) != Some(true)
}

/// Asks on a thread that may run on every CPU of the cgroup.
fn ask_unpinned<T: Send + 'static>(ask: fn() -> T) -> Option<T> {
    let unpin_and_ask = move || pin_to(0..CpuSet::count()).map(|()| ask());
    std::thread::Builder::new().spawn(unpin_and_ask).ok()?.join().ok()?.ok()
}

/// The CPU that this thread is on now.
pub(crate) fn this_cpu() -> Option<usize> {
    sched_getcpu().ok()
}

/// Keeps this thread to `cpus`.
pub fn pin_to(cpus: impl IntoIterator<Item = usize>) -> io::Result<()> {
    let mut set = CpuSet::new();
    cpus.into_iter().try_for_each(|cpu| set.set(cpu))?;
    Ok(sched_setaffinity(THIS_THREAD, &set)?)
}
