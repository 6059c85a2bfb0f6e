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

/// Runs `sleep` so that it ends on this thread's own part of its CPUs. The kernel often wakes a
/// thread on the CPU of its waker, where it waits for milliseconds while others idle. Once awake it
/// may go anywhere again, and so may any thread that it starts.
pub(crate) fn wake_apart<T>((part, parts): (usize, usize), sleep: impl FnOnce() -> T) -> T {
    let (all, mut own) = (sched_getaffinity(THIS_THREAD).unwrap_or_default(), CpuSet::new());
    let cpus = (0..CpuSet::count()).filter(|&cpu| all.is_set(cpu) == Ok(true));
    cpus.skip(part).step_by(parts).for_each(|cpu| _ = own.set(cpu));
    let is_kept = sched_setaffinity(THIS_THREAD, &own).is_ok();
    let result = sleep();
    // An operator may have moved it meanwhile.
    if is_kept && sched_getaffinity(THIS_THREAD) == Ok(own) {
        let _ = sched_setaffinity(THIS_THREAD, &all);
    }
    result
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn threads_sleep_on_different_cpus_and_get_back_all_unless_they_were_moved() {
        let all = allowed_cpus();
        let [first, second] = [0, 1].map(|part| wake_apart((part, 2), allowed_cpus));
        assert!(all.len() == 1 || first.iter().all(|cpu| !second.contains(cpu)));
        assert_eq!(allowed_cpus(), all);
        wake_apart((0, 2), || pin_to(second.clone())).unwrap();
        assert_eq!(allowed_cpus(), second);
    }
}
