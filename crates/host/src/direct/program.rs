//! The BPF program that copies this host's datagrams from the interface into their lanes' rings.
//!
//! Whatever it does not take goes on to the kernel's own stack: other traffic, fragments, and
//! datagrams whose ring is full. So those still reach the lane's socket.

use std::net::{Ipv4Addr, SocketAddrV4};
use std::os::fd::OwnedFd;

use oncue_proto::{DIRECTION_OFFSET, Direction, LANE_OFFSET};

use super::assembler::{Assembler, If, Label, Operation, Register, Width};
use super::frames::{ADDRESSES_OFFSET, HEADERS_BYTES};
use super::records::{RECORD_BYTES_MAX, Record};
use crate::os::bpf::Instruction;
use crate::os::ring::RECORD_HEADER_BYTES;

const FRAME: Register = 6;
const COPIED_BYTES: Register = 7;
const RECORD: Register = 8;
const STACK: Register = 10;

// Fields of `struct __sk_buff`.
const FRAME_BYTES: (Register, i16) = (FRAME, 0);
const IS_FOR_ANOTHER_HOST: (Register, i16) = (FRAME, 4);
const HAS_VLAN_TAG: (Register, i16) = (FRAME, 20);
const ARRIVED_AT: (Register, i16) = (FRAME, 152);
const SEGMENT_BYTES: (Register, i16) = (FRAME, 176);

// The kernel's functions.
const LOOK_UP: i32 = 1;
const COPY_FROM_FRAME: i32 = 26;
const RESERVE: i32 = 131;
const SUBMIT: i32 = 132;

const LEAVE_TO_THE_KERNEL: i32 = -1;
const CONSUMED: i32 = 2;

/// What the program is given.
pub(super) struct Maps<'a> {
    pub(super) rings: &'a OwnedFd,
    pub(super) lanes: usize,
    /// The flags that a record is submitted with.
    pub(super) wake_flags: &'a OwnedFd,
}

pub(super) fn assemble(listen: SocketAddrV4, ip: Ipv4Addr, maps: &Maps) -> Vec<Instruction> {
    let mut code = Assembler::default();
    let leave = code.label();
    code.copy(FRAME, 1, 0);
    recognise(&mut code, listen.port(), leave);
    check_source(&mut code, ip, leave);
    check_destination(&mut code, listen, ip, leave);
    find_ring(&mut code, maps, leave);
    reserve(&mut code, leave);
    fill_and_submit(&mut code, maps);
    code.exit(CONSUMED);
    code.place(leave);
    code.exit(LEAVE_TO_THE_KERNEL);
    code.finish()
}

fn recognise(code: &mut Assembler, port: u16, leave: Label) {
    for field in [IS_FOR_ANOTHER_HOST, HAS_VLAN_TAG] {
        code.load(0, Width::Word, field);
        code.jump(leave, 0, If::Unequal, 0);
    }
    code.load(COPIED_BYTES, Width::Word, FRAME_BYTES);
    code.jump(leave, COPIED_BYTES, If::Below, (HEADERS_BYTES + LANE_OFFSET + 1) as i32);
    code.compute(COPIED_BYTES, Operation::Add, -(ADDRESSES_OFFSET as i32));

    let mut leave_if = |width, offset, test, value: u32| {
        code.load_from_frame(width, offset);
        code.jump(leave, 0, test, value as i32);
    };
    leave_if(Width::Half, 12, If::Unequal, libc::ETH_P_IP as u32);
    leave_if(Width::Byte, 14, If::Unequal, 0x45); // version 4, with no options
    leave_if(Width::Half, 20, If::HasAnyBit, 0x3fff); // a fragment
    leave_if(Width::Byte, 23, If::Unequal, libc::IPPROTO_UDP as u32);
    leave_if(Width::Half, 36, If::Unequal, port.into());
}

/// The kernel drops what claims to be from this host or from a group. Taken here, a recording with
/// such a source would draw an answer to a port that only this host can reach.
fn check_source(code: &mut Assembler, ip: Ipv4Addr, leave: Label) {
    code.load_from_frame(Width::Word, ADDRESSES_OFFSET);
    code.jump(leave, 0, If::WordEqual, ip.to_bits() as i32);
    code.load_from_frame(Width::Byte, ADDRESSES_OFFSET);
    for (test, first_byte) in [(If::Equal, 0), (If::Equal, 127), (If::Above, 223)] {
        code.jump(leave, 0, test, first_byte);
    }
}

/// A call is opened under the address that it came to, so only the kernel, which knows all of this
/// host's, may hand over one for any but `ip`. An answer is tied to its session instead.
fn check_destination(code: &mut Assembler, listen: SocketAddrV4, ip: Ipv4Addr, leave: Label) {
    let checked = code.label();
    if listen.ip().is_unspecified() {
        code.load_from_frame(Width::Byte, HEADERS_BYTES + DIRECTION_OFFSET);
        code.jump(checked, 0, If::Equal, Direction::ToCaller as i32);
    }
    code.load_from_frame(Width::Word, 30);
    code.jump(leave, 0, If::WordUnequal, ip.to_bits() as i32);
    code.place(checked);
}

/// Leaves the ring in register 1.
fn find_ring(code: &mut Assembler, maps: &Maps, leave: Label) {
    code.load_from_frame(Width::Byte, HEADERS_BYTES + LANE_OFFSET);
    code.compute(0, Operation::Remainder, maps.lanes as i32);
    code.store((STACK, -4), Width::Word, 0);
    code.load_map(1, maps.rings);
    code.copy(2, STACK, -4);
    code.call(LOOK_UP);
    code.jump(leave, 0, If::Equal, 0);
    code.copy(1, 0, 0);
}

/// The verifier takes only constant sizes, so there is a ladder of them. Each is whole cache
/// lines, and the unused part of a record is never touched.
fn reserve(code: &mut Assembler, leave: Label) {
    let chosen = code.label();
    let sizes = (7..).flat_map(|power| [3 << (power - 1), 2 << power]);
    for bytes in sizes.take_while(|&bytes| bytes <= RECORD_BYTES_MAX) {
        let (larger, room) = (code.label(), bytes - RECORD_HEADER_BYTES);
        code.jump(larger, COPIED_BYTES, If::Above, (room - Record::FROM_FRAME_OFFSET) as i32);
        code.compute(2, Operation::Set, room as i32);
        code.compute(3, Operation::Set, 0);
        code.call(RESERVE);
        code.jump(chosen, 0, If::Always, 0);
        code.place(larger);
    }
    code.jump(leave, 0, If::Always, 0);
    code.place(chosen);
    code.jump(leave, 0, If::Equal, 0);
    code.copy(RECORD, 0, 0);
}

fn fill_and_submit(code: &mut Assembler, maps: &Maps) {
    use std::mem::offset_of;
    code.copy(0, COPIED_BYTES, Record::FROM_FRAME_OFFSET as i32);
    code.store((RECORD, offset_of!(Record, used_bytes) as i16), Width::Word, 0);
    code.load(0, Width::Word, SEGMENT_BYTES);
    code.store((RECORD, offset_of!(Record, datagram_bytes) as i16), Width::Word, 0);
    code.load(0, Width::Double, ARRIVED_AT);
    code.store((RECORD, offset_of!(Record, arrived_at_ns) as i16), Width::Double, 0);

    code.copy(1, FRAME, 0);
    code.compute(2, Operation::Set, ADDRESSES_OFFSET as i32);
    code.copy(3, RECORD, Record::FROM_FRAME_OFFSET as i32);
    code.copy(4, COPIED_BYTES, 0);
    code.call(COPY_FROM_FRAME);

    // Read last. A core that is going to sleep sets the flags and then looks at the rings, so
    // either it sees this record's room taken or this sees its flags.
    code.load_word_map(2, maps.wake_flags);
    code.copy(1, RECORD, 0);
    code.call(SUBMIT);
}
