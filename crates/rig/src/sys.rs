//! The few things that have no safe wrapper.
#![allow(unsafe_code)]

use std::fs::{File, OpenOptions};
use std::io;
use std::os::fd::AsRawFd;
use std::os::unix::fs::OpenOptionsExt;
use std::os::unix::process::CommandExt;
use std::process::Command;

use nix::sched::{CloneFlags, CpuSet, sched_setaffinity, setns};
use nix::sys::{prctl, signal::Signal};
use nix::unistd::{Pid, getppid};

/// Makes the child start in `namespace` on `cores`, and die with the thread that spawns it.
pub(crate) fn confine(command: &mut Command, namespace: Option<File>, cores: CpuSet) {
    let parent = Pid::this();
    let in_child = move || {
        prctl::set_pdeathsig(Signal::SIGKILL)?;
        if getppid() != parent {
            // The parent died before the line above could take effect.
            return Err(io::ErrorKind::BrokenPipe.into());
        }
        if let Some(namespace) = &namespace {
            setns(namespace, CloneFlags::CLONE_NEWNET)?;
        }
        Ok(sched_setaffinity(Pid::from_raw(0), &cores)?)
    };
    // SAFETY: between fork and exec the closure only makes system calls. It neither allocates
    // nor takes a lock.
    unsafe { command.pre_exec(in_child) };
}

/// Makes a TAP device in the calling thread's namespace. It lasts as long as the file.
pub(crate) fn open_tap(name: &str) -> io::Result<File> {
    assert!(name.len() < libc::IFNAMSIZ);
    let mut options = OpenOptions::new();
    let file =
        options.read(true).write(true).custom_flags(libc::O_NONBLOCK).open("/dev/net/tun")?;
    // SAFETY: `ifreq` is plain data, for which all zeroes are valid.
    let mut request: libc::ifreq = unsafe { std::mem::zeroed() };
    for (slot, byte) in request.ifr_name.iter_mut().zip(name.bytes()) {
        *slot = byte as libc::c_char;
    }
    request.ifr_ifru.ifru_flags = (libc::IFF_TAP | libc::IFF_NO_PI) as libc::c_short;
    // SAFETY: the file is open, and TUNSETIFF takes one `ifreq`, which outlives the call.
    let status = unsafe { libc::ioctl(file.as_raw_fd(), libc::TUNSETIFF, &raw mut request) };
    if status < 0 { Err(io::Error::last_os_error()) } else { Ok(file) }
}

/// Gives the calling thread the highest ordinary priority, if it has the right to.
pub(crate) fn raise_thread_priority() {
    // SAFETY: the call takes only integers.
    unsafe { nix::libc::setpriority(nix::libc::PRIO_PROCESS, 0, -20) };
}
