//! Closing a socket whose peer may be hostile.
//!
//! A peer can send a file along with its bytes, and close its own copy. The file is then closed
//! with the socket, by whichever thread closes that. If it is a TCP socket that lingers, that
//! thread waits for as long as the peer likes.

use std::net::Shutdown;
use std::os::fd::AsRawFd;
use std::os::unix::net::{UnixListener, UnixStream};
use std::sync::mpsc;

use libc::{c_int, c_uint};

/// From `<asm-generic/socket.h>`. The libc crate lacks it.
const SO_PASSRIGHTS: c_int = 83;

/// Has the kernel refuse files on all of the listener's connections (Linux 6.16 on).
pub(crate) fn refuse_files(listener: &UnixListener) {
    let (off, bytes): (c_int, _) = (0, size_of::<c_int>() as libc::socklen_t);
    let (socket, value) = (listener.as_raw_fd(), (&raw const off).cast());
    // SAFETY: the kernel only reads `off`, which outlives the call.
    unsafe { libc::setsockopt(socket, libc::SOL_SOCKET, SO_PASSRIGHTS, value, bytes) };
}

fn refuses_files(socket: &UnixStream) -> bool {
    let (mut on, mut bytes): (c_int, _) = (1, size_of::<c_int>() as libc::socklen_t);
    let (socket, value) = (socket.as_raw_fd(), (&raw mut on).cast());
    // SAFETY: the kernel writes at most `bytes` to `on`.
    unsafe { libc::getsockopt(socket, libc::SOL_SOCKET, SO_PASSRIGHTS, value, &raw mut bytes) };
    on == 0
}

/// Closes `socket` without waiting for what its peer has sent.
///
/// A thread that is exiting never lingers. So if a file may be unread, a new thread takes the
/// socket into a table of files of its own, and exits with it.
pub(crate) fn discard(socket: UnixStream) {
    let _ = socket.shutdown(Shutdown::Both);
    let (number, mut unread): (_, c_int) = (socket.as_raw_fd(), 1);
    // SAFETY: the kernel writes one `int` to `unread`.
    unsafe { libc::ioctl(number, libc::FIONREAD, &raw mut unread) };
    if unread == 0 || refuses_files(&socket) {
        return;
    }
    let ((report, reports), (give, given)) = (mpsc::channel(), mpsc::channel::<UnixStream>());
    let _ = std::thread::Builder::new().name("oncue-closer".into()).spawn(move || {
        let _ = report.send(close_own(c_uint::MAX, c_uint::MAX));
        close_own(number as c_uint + 1, c_uint::MAX);
        (number as c_uint).checked_sub(1).map(|last| close_own(0, last));
        drop(given.recv());
    });
    // Before Linux 5.9 it has no table of its own, and closes the socket in the usual way.
    if reports.recv() == Ok(false) {
        let _ = give.send(socket);
    } else {
        drop(socket);
    }
}

/// Gives this thread a table of files of its own, and closes a range of it. The thread must use no
/// file again.
fn close_own(first: c_uint, last: c_uint) -> bool {
    // SAFETY: with this flag, only this thread's copies of the descriptors are closed.
    unsafe { libc::syscall(libc::SYS_close_range, first, last, libc::CLOSE_RANGE_UNSHARE) == 0 }
}
