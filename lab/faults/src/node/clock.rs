//! Makes the wall clock jump for this process alone.
//!
//! The linker binds every call of `clock_gettime` and `recvmmsg` in this program to the functions
//! here. The second is needed because the kernel stamps arriving datagrams with the wall clock too.

#![allow(unsafe_code)]

use std::sync::atomic::AtomicI64;
use std::sync::atomic::Ordering::Relaxed;
use std::time::{SystemTime, UNIX_EPOCH};

use libc::{c_int, c_uint, clockid_t, mmsghdr, timespec};

static OFFSET_SECONDS: AtomicI64 = AtomicI64::new(0);

/// Takes an offset from each line of the input, and answers with the time that it then reads.
pub(crate) fn follow_input() {
    for line in std::io::stdin().lines().map_while(Result::ok) {
        OFFSET_SECONDS.store(line.parse().expect("a number of seconds"), Relaxed);
        println!("{}", SystemTime::now().duration_since(UNIX_EPOCH).unwrap().as_secs());
    }
}

#[unsafe(no_mangle)]
unsafe extern "C" fn clock_gettime(clock: clockid_t, time: *mut timespec) -> c_int {
    // SAFETY: the caller gives a valid `time`, as it must to the function that this stands in for.
    unsafe {
        let result = libc::syscall(libc::SYS_clock_gettime, clock, time);
        if result == 0 && clock == libc::CLOCK_REALTIME {
            (*time).tv_sec += OFFSET_SECONDS.load(Relaxed);
        }
        result as c_int
    }
}

#[unsafe(no_mangle)]
unsafe extern "C" fn recvmmsg(
    socket: c_int,
    headers: *mut mmsghdr,
    capacity: c_uint,
    flags: c_int,
    timeout: *mut timespec,
) -> c_int {
    // SAFETY: the caller's arguments are valid for the system call, which then fills in `count`
    // headers and their control messages.
    unsafe {
        let count = libc::syscall(libc::SYS_recvmmsg, socket, headers, capacity, flags, timeout);
        for index in 0..count as isize {
            let header = &raw const (*headers.offset(index)).msg_hdr;
            let mut next = libc::CMSG_FIRSTHDR(header);
            while let Some(message) = next.as_ref() {
                if (message.cmsg_level, message.cmsg_type)
                    == (libc::SOL_SOCKET, libc::SCM_TIMESTAMPNS)
                {
                    (*libc::CMSG_DATA(next).cast::<timespec>()).tv_sec +=
                        OFFSET_SECONDS.load(Relaxed);
                }
                next = libc::CMSG_NXTHDR(header, next);
            }
        }
        count as c_int
    }
}
