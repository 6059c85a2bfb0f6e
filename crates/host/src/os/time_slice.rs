//! A thread's time slice, which decides how long it waits for a busy CPU when it wakes.
#![allow(unsafe_code)]

use std::time::Duration;
use std::{io, mem};

use libc::sched_attr;

/// The least that the kernel grants.
const SHORT_SLICE: Duration = Duration::from_micros(100);

/// Lets this thread take a CPU from an ordinary one as soon as it wakes, where it would wait for
/// that one's slice of milliseconds to end. Its share of the CPU stays the same, so this needs no
/// privilege. Kernels before 6.12 ignore it. See journal/prompt-log.md.
pub fn wake_promptly() -> io::Result<()> {
    let attributes = attributes()?;
    // Any other policy is an operator's choice.
    if attributes.sched_policy != libc::SCHED_OTHER as u32 {
        return Ok(());
    }
    let attributes = sched_attr { sched_runtime: SHORT_SLICE.as_nanos() as u64, ..attributes };
    // SAFETY: the kernel only reads, and no more than the size that it has itself put in there.
    check(unsafe { libc::syscall(libc::SYS_sched_setattr, 0, &raw const attributes, 0) })
}

fn attributes() -> io::Result<sched_attr> {
    // SAFETY: a C structure of integers, for which zero is a value.
    let mut attributes: sched_attr = unsafe { mem::zeroed() };
    let (address, size) = (&raw mut attributes, size_of::<sched_attr>());
    // SAFETY: the kernel writes at most `size` bytes, and `attributes` outlives the call.
    check(unsafe { libc::syscall(libc::SYS_sched_getattr, 0, address, size, 0) })?;
    Ok(attributes)
}

fn check(result: libc::c_long) -> io::Result<()> {
    if result == 0 { Ok(()) } else { Err(io::Error::last_os_error()) }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::os::run_only_when_idle;

    #[test]
    fn it_changes_nothing_but_the_slice_of_a_thread_with_the_ordinary_policy() {
        let look = || attributes().map(|it| (it.sched_policy, it.sched_nice, it.sched_runtime));
        let check = move || {
            let (policy, niceness, slice_ns) = look()?;
            wake_promptly()?;
            // An older kernel shows no slice.
            let is_changed = policy == libc::SCHED_OTHER as u32 && slice_ns > 0;
            assert_eq!(look()?, (policy, niceness, if is_changed { 100_000 } else { slice_ns }));
            io::Result::Ok(())
        };
        let both = move || check().and(run_only_when_idle()).and_then(|()| check());
        std::thread::spawn(both).join().unwrap().unwrap();
    }
}
