//! Which CPUs a thread runs on.

use std::io;

use nix::sched::{CpuSet, sched_getaffinity, sched_setaffinity};
use nix::unistd::Pid;

const THIS_THREAD: Pid = Pid::from_raw(0);

/// The CPUs that this thread may run on now.
pub(crate) fn allowed_cpus() -> Vec<usize> {
    let set = sched_getaffinity(THIS_THREAD).unwrap_or_default();
    (0..CpuSet::count()).filter(|&cpu| set.is_set(cpu) == Ok(true)).collect()
}

/// The CPUs that a thread could move to: those of its cgroup, wherever it is pinned now.
pub(crate) fn pinnable_cpus() -> Vec<usize> {
    let ask_for_all = || pin_to(0..CpuSet::count()).map(|()| allowed_cpus());
    let answer = std::thread::Builder::new().spawn(ask_for_all).map(|thread| thread.join());
    if let Ok(Ok(Ok(cpus))) = answer { cpus } else { allowed_cpus() }
}

/// Keeps this thread to `cpus`.
pub fn pin_to(cpus: impl IntoIterator<Item = usize>) -> io::Result<()> {
    let mut set = CpuSet::new();
    cpus.into_iter().try_for_each(|cpu| set.set(cpu))?;
    Ok(sched_setaffinity(THIS_THREAD, &set)?)
}
