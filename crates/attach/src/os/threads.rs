//! Parking and waking a thread of another process.

use std::os::fd::BorrowedFd;
use std::ptr;
use std::sync::atomic::AtomicU32;
use std::time::Duration;

use libc::c_int;
use nix::sys::time::TimeSpec;
use nix::unistd::Pid;

/// Sleeps if `word` holds `value`, until it is woken. It may also return for no reason.
pub(crate) fn wait_while(word: &AtomicU32, value: u32, timeout: Option<Duration>) {
    let timeout = timeout.map(TimeSpec::from);
    let timeout =
        timeout.as_ref().map_or(ptr::null(), |it| ptr::from_ref::<libc::timespec>(it.as_ref()));
    // SAFETY: the kernel only reads the word and the timeout, which both outlive the call.
    unsafe { libc::syscall(libc::SYS_futex, word.as_ptr(), libc::FUTEX_WAIT, value, timeout) };
}

pub(crate) fn wake(word: &AtomicU32) {
    // SAFETY: the kernel uses only the word's address.
    unsafe { libc::syscall(libc::SYS_futex, word.as_ptr(), libc::FUTEX_WAKE, c_int::MAX) };
}

/// Throws away what has come on a socket that does not block. Safe in a signal handler.
pub(crate) fn drain(socket: BorrowedFd<'_>) {
    let _ = nix::unistd::read(socket, &mut [0; 64]);
}

/// Gives a thread the lowest weight that there is, for good. Safe in a signal handler.
pub(crate) fn give_way(thread: Pid) {
    // SAFETY: it takes only numbers. On Linux this names one thread alone.
    unsafe { libc::setpriority(libc::PRIO_PROCESS, thread.as_raw() as libc::id_t, 19) };
}

/// A thread with a shorter slice runs as soon as it wakes (Linux 6.12 on). It needs no privilege.
pub(crate) fn ask_for_short_slices() {
    let attributes = libc::sched_attr {
        size: size_of::<libc::sched_attr>() as u32,
        sched_policy: 0,
        sched_flags: libc::SCHED_FLAG_KEEP_POLICY as u64,
        // SAFETY: it takes only numbers.
        sched_nice: unsafe { libc::getpriority(libc::PRIO_PROCESS, 0) },
        sched_priority: 0,
        sched_runtime: 100_000,
        sched_deadline: 0,
        sched_period: 0,
    };
    // SAFETY: the kernel only reads `attributes`, which outlives the call.
    unsafe { libc::syscall(libc::SYS_sched_setattr, 0, &raw const attributes, 0) };
}
