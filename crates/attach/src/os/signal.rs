//! Interrupting a thread of another process, with a signal that its program may use too.

use std::os::fd::{AsRawFd, BorrowedFd};
use std::sync::{Once, OnceLock};
use std::{io, mem, ptr};

use libc::{c_int, c_void, siginfo_t};
use nix::errno::Errno;
use nix::sys::signal::{SigSet, Signal};

/// A stray one is ignored, and its other users, such as Go's scheduler, expect strays.
const SIGNAL: Signal = Signal::SIGURG;

// From <fcntl.h>. The libc crate lacks them.
const F_SETSIG: c_int = 10;
const F_SETOWN_EX: c_int = 15;
const F_OWNER_TID: c_int = 0;

type PlainHandler = extern "C" fn(c_int);
type InfoHandler = extern "C" fn(c_int, *mut siginfo_t, *mut c_void);

struct Handlers {
    own: fn(),
    /// What the program had installed.
    previous: libc::sigaction,
}

static HANDLERS: OnceLock<Handlers> = OnceLock::new();

/// Has the kernel run `handler` on this thread whenever `socket` is written to. Unlike `tgkill`,
/// that works across users and PID namespaces, and gives the writer no other power over us.
///
/// `handler` must be the same each time, and do only what is safe in a signal handler. It also runs
/// on any other thread that gets the signal.
pub(crate) fn signal_this_thread_on_input(socket: BorrowedFd<'_>, handler: fn()) -> io::Result<()> {
    // A second installation would take the first for the program's, and call itself for ever.
    static INSTALLED: Once = Once::new();
    INSTALLED.call_once(|| install(handler));
    SigSet::from(SIGNAL).thread_unblock()?;
    let socket = socket.as_raw_fd();
    // SAFETY: `owner` is a `struct f_owner_ex`, which the kernel only reads. The rest are numbers.
    unsafe {
        let owner = [F_OWNER_TID, libc::gettid()];
        Errno::result(libc::fcntl(socket, F_SETOWN_EX, owner.as_ptr()))?;
        Errno::result(libc::fcntl(socket, F_SETSIG, SIGNAL as c_int))?;
        Errno::result(libc::fcntl(socket, libc::F_SETFL, libc::O_ASYNC | libc::O_NONBLOCK))?;
    }
    Ok(())
}

fn install(own: fn()) {
    // SAFETY: zeros are a valid `sigaction`, and `dispatch` is as safe in a signal handler as the
    // two that it calls. The calls can fail only for a signal that cannot be caught.
    unsafe {
        let mut action: libc::sigaction = mem::zeroed();
        libc::sigaction(SIGNAL as c_int, ptr::null(), &raw mut action);
        // This comes first, since Go sends a thread no more signals until it has handled the last.
        HANDLERS.get_or_init(|| Handlers { own, previous: action });
        // The program's handler keeps its mask and its stack, since a goroutine's is too small.
        action.sa_flags = action.sa_flags & libc::SA_ONSTACK | libc::SA_SIGINFO | libc::SA_RESTART;
        action.sa_sigaction = dispatch as InfoHandler as usize;
        libc::sigaction(SIGNAL as c_int, &raw const action, ptr::null_mut());
    }
}

/// The kernel merges signals that are pending together, so each one goes to both handlers.
extern "C" fn dispatch(signal: c_int, info: *mut siginfo_t, context: *mut c_void) {
    let Some(Handlers { own, previous }) = HANDLERS.get() else { return };
    let errno = Errno::last_raw();
    own();
    Errno::set_raw(errno);
    if matches!(previous.sa_sigaction, libc::SIG_DFL | libc::SIG_IGN) {
        return;
    }
    // SAFETY: the kernel would have called this address in the same way.
    unsafe {
        if previous.sa_flags & libc::SA_SIGINFO == 0 {
            mem::transmute::<usize, PlainHandler>(previous.sa_sigaction)(signal);
        } else {
            mem::transmute::<usize, InfoHandler>(previous.sa_sigaction)(signal, info, context);
        }
    }
}
