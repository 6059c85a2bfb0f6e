//! One write at a time by Linux's native asynchronous I/O, which containers allow where they
//! forbid io_uring.

#![allow(unsafe_code)]

use std::fs::File;
use std::os::fd::AsRawFd;
use std::ptr;

use libc::{c_long, c_ulong};
use nix::errno::Errno;
use nix::sys::time::TimeSpec;

use crate::server::fatal::exit;
use crate::server::spinner::Spinner;

const ONE: c_long = 1;
const IOCB_CMD_PWRITE: u16 = 1;

/// The kernel's `iocb`.
#[derive(Default)]
#[repr(C)]
struct Request {
    unused_before: [u64; 2],
    opcode: u16,
    priority: i16,
    descriptor: i32,
    address: u64,
    bytes: u64,
    offset: u64,
    unused_after: [u64; 2],
}

/// The kernel's `io_event`.
#[derive(Default)]
#[repr(C)]
struct Event {
    unused_before: [u64; 2],
    result: i64,
    unused_after: i64,
}

const _: () = assert!(size_of::<Request>() == 64 && size_of::<Event>() == 32);

pub(super) struct Aio(c_ulong);

impl Aio {
    pub(super) fn new() -> nix::Result<Self> {
        let mut context: c_ulong = 0;
        // SAFETY: the kernel writes only to `context`, which outlives the call.
        Errno::result(unsafe { libc::syscall(libc::SYS_io_setup, ONE, &raw mut context) })?;
        Ok(Self(context))
    }

    /// Returns when the write has ended, with how many bytes it took.
    pub(super) fn write(
        &mut self,
        file: &File,
        (bytes, offset): (&[u8], u64),
        spinner: &Spinner,
    ) -> nix::Result<usize> {
        let mut request = Request {
            opcode: IOCB_CMD_PWRITE,
            descriptor: file.as_raw_fd(),
            address: bytes.as_ptr().expose_provenance() as u64,
            bytes: bytes.len() as u64,
            offset,
            ..Request::default()
        };
        if bytes.is_empty() { (request.opcode, request.address) = (3, 0); }
        let requests = [&raw mut request];
        // SAFETY: the request outlives the call. The kernel only reads `bytes`, and has finished
        // with them once there is an event, without which this function does not return.
        let submitted =
            unsafe { libc::syscall(libc::SYS_io_submit, self.0, ONE, requests.as_ptr()) };
        Errno::result(submitted)?;
        let mut result = spinner.spin(|| self.take_result(Some(TimeSpec::new(0, 0).as_ref())));
        loop {
            match result {
                Some(bytes @ 0..) => return Ok(bytes as usize),
                Some(negated) => return Err(Errno::from_raw(-negated as i32)),
                None => result = self.take_result(None),
            }
        }
    }

    /// `None` after the timeout, or a signal.
    fn take_result(&self, timeout: Option<&libc::timespec>) -> Option<i64> {
        let (mut event, timeout) = (Event::default(), timeout.map_or(ptr::null(), ptr::from_ref));
        // SAFETY: the kernel writes at most one event and reads the timeout. Both outlive the call.
        let count = unsafe {
            libc::syscall(libc::SYS_io_getevents, self.0, ONE, ONE, &raw mut event, timeout)
        };
        match Errno::result(count) {
            Ok(0) | Err(Errno::EINTR) => None,
            Ok(_) => Some(event.result),
            Err(error) => exit(&format!("cannot wait for a flush ({error})")),
        }
    }
}

impl Drop for Aio {
    fn drop(&mut self) {
        // SAFETY: it unmaps only the context's own ring, to which nothing here refers.
        unsafe { libc::syscall(libc::SYS_io_destroy, self.0) };
    }
}
