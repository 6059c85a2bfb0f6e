//! Passing open files over a Unix socket.

use std::io::{self, IoSlice, IoSliceMut};
use std::os::fd::{AsFd, AsRawFd, FromRawFd, OwnedFd, RawFd};
use std::os::unix::net::UnixStream;

use nix::sys::socket::{ControlMessage, ControlMessageOwned, MsgFlags, recvmsg, sendmsg};

pub(crate) fn send_files(socket: &UnixStream, files: &[impl AsFd]) -> io::Result<()> {
    let files = Vec::from_iter(files.iter().map(|it| it.as_fd().as_raw_fd()));
    let rights = [ControlMessage::ScmRights(&files)];
    sendmsg::<()>(
        socket.as_raw_fd(),
        &[IoSlice::new(&[0])],
        &rights,
        MsgFlags::MSG_NOSIGNAL,
        None,
    )?;
    Ok(())
}

pub(crate) fn receive_files<const COUNT: usize>(
    socket: &UnixStream,
) -> io::Result<[OwnedFd; COUNT]> {
    let (mut byte, mut space) = ([0], nix::cmsg_space!([RawFd; COUNT]));
    let (mut parts, flags) = ([IoSliceMut::new(&mut byte)], MsgFlags::MSG_CMSG_CLOEXEC);
    let message = recvmsg::<()>(socket.as_raw_fd(), &mut parts, Some(&mut space), flags)?;
    match message.cmsgs()?.next() {
        Some(ControlMessageOwned::ScmRights(files)) => {
            // SAFETY: the kernel has just made these descriptors, and nothing else knows of them.
            let own = |file| unsafe { OwnedFd::from_raw_fd(file) };
            let files = Vec::from_iter(files.into_iter().map(own));
            files.try_into().map_err(|_| io::ErrorKind::InvalidData.into())
        }
        _ => Err(io::ErrorKind::UnexpectedEof.into()),
    }
}
