//! Whether another process has ended. Its socket does not say, if a child of its has a copy.

use std::os::fd::OwnedFd;

use rustix::event::{PollFd, PollFlags, Timespec, poll};
use rustix::process::{Pid, PidfdFlags, pidfd_open};

/// Unlike a number, it never comes to mean another process.
pub(crate) struct Process(OwnedFd);

impl Process {
    /// `None` if this process cannot see it, as in another namespace.
    pub(crate) fn find(pid: i32) -> Option<Self> {
        pidfd_open(Pid::from_raw(pid)?, PidfdFlags::empty()).ok().map(Self)
    }

    pub(crate) fn has_ended(&self) -> bool {
        poll(&mut [PollFd::new(&self.0, PollFlags::IN)], Some(&Timespec::default())) == Ok(1)
    }
}
