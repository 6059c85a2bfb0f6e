//! The four `bpf` commands that the direct path needs. The libraries for this load programs from
//! object files, and so would need a second compiler to build oncue.
#![allow(unsafe_code)]

use std::io;
use std::os::fd::{AsRawFd, FromRawFd, OwnedFd};

use zerocopy::{Immutable, IntoBytes};

const MAP_CREATE: u32 = 0;
const MAP_UPDATE_ELEMENT: u32 = 2;
const PROGRAM_LOAD: u32 = 5;
const LINK_CREATE: u32 = 28;

const TYPE_ARRAY: u32 = 2;
const TYPE_ARRAY_OF_MAPS: u32 = 12;
const TYPE_RING_BUFFER: u32 = 27;
const TYPE_CLASSIFIER: u32 = 3;
const ATTACH_INGRESS: u32 = 46;

/// `struct bpf_insn`.
#[derive(Clone, Copy, Debug, Default, Immutable, IntoBytes)]
#[repr(C)]
pub(crate) struct Instruction {
    pub(crate) code: u8,
    pub(crate) registers: u8,
    pub(crate) offset: i16,
    pub(crate) value: i32,
}

/// A map that holds one `u32`.
pub(crate) fn word_map() -> io::Result<OwnedFd> {
    create_map([TYPE_ARRAY, 4, 4, 1, 0, 0])
}

/// `bytes` must be a power of two, and at least a page.
pub(crate) fn ring_map(bytes: usize) -> io::Result<OwnedFd> {
    create_map([TYPE_RING_BUFFER, 0, 0, bytes as u32, 0, 0])
}

/// A map from each index to that one of `maps`, which must be alike.
pub(crate) fn map_of_maps(maps: &[&OwnedFd]) -> io::Result<OwnedFd> {
    let outer = create_map([TYPE_ARRAY_OF_MAPS, 4, 4, maps.len() as u32, 0, number(maps[0])])?;
    (0..).zip(maps).try_for_each(|(index, map)| store(&outer, index, number(map)))?;
    Ok(outer)
}

pub(crate) fn store(map: &OwnedFd, index: u32, word: u32) -> io::Result<()> {
    let attributes = [number(map).into(), address(&index), address(&word), 0];
    // SAFETY: every map made here has keys and values of four bytes, which outlive the call.
    unsafe { command(MAP_UPDATE_ELEMENT, attributes.as_bytes()) }.map(drop)
}

/// Runs `program` on every frame that `interface` receives, until the result is dropped or the
/// process ends.
pub(crate) fn attach_to_ingress(program: &[Instruction], interface: u32) -> io::Result<OwnedFd> {
    let kind_and_length = [TYPE_CLASSIFIER, program.len() as u32];
    let attributes: [u64; 3] =
        [zerocopy::transmute!(kind_and_length), address(program), address(c"MIT")];
    // SAFETY: the program has the stated length, the licence ends in a zero, and both outlive the
    // call. Both commands return a new descriptor.
    unsafe {
        let program = OwnedFd::from_raw_fd(command(PROGRAM_LOAD, attributes.as_bytes())?);
        let attributes = [number(&program), interface, ATTACH_INGRESS, 0];
        Ok(OwnedFd::from_raw_fd(command(LINK_CREATE, attributes.as_bytes())?))
    }
}

/// Its type, the sizes of a key and a value, its length, flags, and a sample of its inner maps.
fn create_map(attributes: [u32; 6]) -> io::Result<OwnedFd> {
    // SAFETY: the attributes hold no pointers, and the command returns a new descriptor.
    unsafe { Ok(OwnedFd::from_raw_fd(command(MAP_CREATE, attributes.as_bytes())?)) }
}

/// # Safety
/// Each address in `attributes` must be valid for what the command does with it.
unsafe fn command(command: u32, attributes: &[u8]) -> io::Result<i32> {
    // SAFETY: as the caller promised. The kernel takes the fields that are left out as zero.
    let result =
        unsafe { libc::syscall(libc::SYS_bpf, command, attributes.as_ptr(), attributes.len()) };
    if result < 0 { Err(io::Error::last_os_error()) } else { Ok(result as i32) }
}

fn number(descriptor: &OwnedFd) -> u32 {
    descriptor.as_raw_fd() as u32
}

fn address<T: ?Sized>(value: &T) -> u64 {
    std::ptr::from_ref(value).cast::<u8>() as u64
}
