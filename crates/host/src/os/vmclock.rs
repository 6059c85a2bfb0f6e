//! The page in which a hypervisor counts the times that it has restored this machine.
//!
//! The layout is `struct vmclock_abi`, in Linux's `vmclock-abi.h`.
#![allow(unsafe_code)]

use std::fs::File;
use std::io::{self, Read};
use std::os::fd::AsRawFd;
use std::path::Path;
use std::ptr;
use std::sync::atomic::AtomicU64;

const MAGIC: &[u8] = b"VCLK";
/// The byte and bit of `VMCLOCK_FLAG_VM_GEN_COUNTER_PRESENT`: bit 8 of the flags, at offset 24.
const COUNTER_FLAG: (usize, u8) = (25, 1);
const COUNTER_OFFSET: usize = 104;
const BYTES: usize = COUNTER_OFFSET + size_of::<u64>();

/// Maps the counter for the life of the process. It is read-only, so use only relaxed loads.
pub(crate) fn map_restore_counter(device: &Path) -> io::Result<&'static AtomicU64> {
    let (mut file, mut fields) = (File::open(device)?, [0; BYTES]);
    file.read_exact(&mut fields)?;
    if !fields.starts_with(MAGIC) || fields[COUNTER_FLAG.0] & COUNTER_FLAG.1 == 0 {
        return Err(io::Error::other("the hypervisor keeps no generation counter"));
    }
    let descriptor = file.as_raw_fd();
    // SAFETY: a new mapping, at an address that the kernel chooses, touches no other memory.
    let page = unsafe {
        libc::mmap(ptr::null_mut(), BYTES, libc::PROT_READ, libc::MAP_SHARED, descriptor, 0)
    };
    if page == libc::MAP_FAILED {
        return Err(io::Error::last_os_error());
    }
    // SAFETY: the offset is aligned and within the mapping, which is never removed. A relaxed
    // atomic load of a machine word is allowed on read-only memory.
    Ok(unsafe { &*page.byte_add(COUNTER_OFFSET).cast::<AtomicU64>() })
}
