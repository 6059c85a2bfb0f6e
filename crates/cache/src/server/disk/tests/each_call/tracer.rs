//! Stops a child at each system call that concerns one folder, whichever library makes it.

use std::collections::BTreeMap;
use std::ffi::OsStr;
use std::fs::{self, File};
use std::os::unix::ffi::OsStrExt;
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};
use std::process::{Command, Stdio};

use nix::errno::Errno;
use nix::libc::{self, user_regs_struct};
use nix::sched::{CpuSet, sched_getcpu, sched_setaffinity};
use nix::sys::ptrace::{self, Options};
use nix::sys::signal::{Signal, kill, raise};
use nix::sys::wait::{WaitPidFlag, WaitStatus, waitpid};
use nix::unistd::Pid;

use crate::server::children::alone;

const BEGIN: Signal = Signal::SIGUSR1;

#[derive(Clone, Copy, Debug, PartialEq)]
pub(super) enum Kind {
    Open,
    Look,
    Read,
    Write,
    Flush,
    Name,
}

#[derive(Clone, Debug, PartialEq)]
pub(super) struct Call {
    pub(super) kind: Kind,
    pub(super) path: PathBuf,
    /// Leads to its file, even if that has lost its name.
    pub(super) handle: PathBuf,
}

/// What happens in place of a call.
#[derive(Clone, Copy, Debug, PartialEq)]
pub(super) enum Fault {
    Error(Errno),
    Kill,
}

/// Runs a command that begins by reading its input to the end. Returns its exit code, if any.
pub(super) fn trace(
    command: &mut Command,
    folder: &Path,
    mut before: impl FnMut(&Call) -> Option<Fault>,
) -> Option<i32> {
    #[expect(clippy::zombie_processes, reason = "the loop below waits for it")]
    let mut child = alone(|| command.stdin(Stdio::piped()).spawn()).unwrap();
    let process = Pid::from_raw(child.id() as i32);
    let options =
        Options::PTRACE_O_TRACECLONE | Options::PTRACE_O_TRACESYSGOOD | Options::PTRACE_O_EXITKILL;
    ptrace::seize(process, options).and_then(|()| ptrace::interrupt(process)).unwrap();
    drop(child.stdin.take());
    // `errors` has each thread that is inside a call.
    let (mut errors, mut has_begun) = (BTreeMap::new(), false);
    loop {
        let status = waitpid(None, Some(WaitPidFlag::__WALL | WaitPidFlag::__WNOTHREAD)).unwrap();
        let (thread, mut signal) = (status.pid().unwrap(), None);
        match status {
            WaitStatus::Exited(_, code) if thread == process => return Some(code),
            WaitStatus::Signaled(..) if thread == process => return None,
            WaitStatus::Stopped(_, BEGIN) => has_begun = true,
            WaitStatus::Stopped(_, sent) => signal = Some(sent),
            WaitStatus::PtraceSyscall(_) => match errors.remove(&thread) {
                Some(Some(errno)) => change(thread, |it| it.rax = -(errno as i64) as u64),
                Some(None) => {}
                None => {
                    let call = call_of(thread).filter(|call| call.path.starts_with(folder));
                    let fault = call.as_ref().and_then(&mut before);
                    errors.insert(thread, fault.and_then(|fault| strike(thread, fault)));
                }
            },
            _ => {}
        }
        // These fail once any thread has ended the process.
        let _ =
            if has_begun { ptrace::syscall(thread, signal) } else { ptrace::cont(thread, signal) };
    }
}

/// The child's calls count from here on.
pub(super) fn begin() {
    raise(BEGIN).unwrap();
}

/// Keeps this thread and its children on one CPU, since to wake another costs more than a stop.
pub(super) fn stay_on_this_cpu() {
    let mut cpus = CpuSet::new();
    cpus.set(sched_getcpu().unwrap()).unwrap();
    sched_setaffinity(Pid::from_raw(0), &cpus).unwrap();
}

/// Returns the error that the call is to end with.
fn strike(thread: Pid, fault: Fault) -> Option<Errno> {
    // There is no call of this number.
    change(thread, |it| it.orig_rax = u64::MAX);
    match fault {
        Fault::Error(errno) => Some(errno),
        Fault::Kill => kill(thread, Signal::SIGKILL).map(|()| None).unwrap(),
    }
}

fn change(thread: Pid, change: impl FnOnce(&mut user_regs_struct)) {
    let mut registers = ptrace::getregs(thread).unwrap();
    change(&mut registers);
    ptrace::setregs(thread, registers).unwrap();
}

fn call_of(thread: Pid) -> Option<Call> {
    let registers = ptrace::getregs(thread).ok()?;
    let handle = PathBuf::from(format!("/proc/{thread}/fd/{}", registers.rdi as i32));
    let named_at = |address| {
        let mut bytes = [0; 512];
        File::open(format!("/proc/{thread}/mem")).ok()?.read_at(&mut bytes, address).ok()?;
        Some(PathBuf::from(OsStr::from_bytes(bytes.split(|&byte| byte == 0).next()?)))
    };
    let opened = || fs::read_link(&handle).ok();
    let relative = || Some(opened().unwrap_or_default().join(named_at(registers.rsi)?));
    let (kind, path) = match registers.orig_rax as i64 {
        libc::SYS_open => (Kind::Open, named_at(registers.rdi)),
        libc::SYS_openat => (Kind::Open, relative()),
        libc::SYS_statx | libc::SYS_newfstatat => (Kind::Look, relative()),
        libc::SYS_fstat | libc::SYS_fstatfs | libc::SYS_getdents64 => (Kind::Look, opened()),
        libc::SYS_flock | libc::SYS_fadvise64 => (Kind::Look, opened()),
        libc::SYS_read | libc::SYS_pread64 => (Kind::Read, opened()),
        libc::SYS_write | libc::SYS_pwrite64 | libc::SYS_copy_file_range => (Kind::Write, opened()),
        libc::SYS_ftruncate | libc::SYS_fallocate => (Kind::Write, opened()),
        libc::SYS_fchmod | libc::SYS_fchown => (Kind::Write, opened()),
        libc::SYS_fsync | libc::SYS_fdatasync => (Kind::Flush, opened()),
        libc::SYS_mkdir | libc::SYS_rmdir | libc::SYS_rename | libc::SYS_unlink => {
            (Kind::Name, named_at(registers.rdi))
        }
        libc::SYS_mkdirat | libc::SYS_linkat | libc::SYS_unlinkat => (Kind::Name, relative()),
        libc::SYS_renameat | libc::SYS_renameat2 => (Kind::Name, relative()),
        _ => return None,
    };
    Some(Call { kind, path: path?, handle })
}
