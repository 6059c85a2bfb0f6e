//! Takes datagrams from a ring, with no system call.

use std::net::{Ipv4Addr, SocketAddr};
use std::ops::Range;
use std::time::Duration;

use arrayvec::ArrayVec;
use oncue_proto::{Arrival, Time};
use oncue_sched::RECEIVES_A_READ;
use zerocopy::network_endian::U16;
use zerocopy::{FromBytes, Immutable, KnownLayout};

use crate::os::ring::Ring;
use crate::os::{self, Batch, Clocks, Emptied, Received};

/// Room for the most that the kernel merges, which is 64 KiB.
pub(super) const RECORD_BYTES_MAX: usize = 96 << 10;

/// What the program writes before a record's datagrams.
#[derive(FromBytes, Immutable, KnownLayout)]
#[repr(C)]
pub(super) struct Record {
    pub(super) used_bytes: u32,
    /// Zero if there is only one.
    pub(super) datagram_bytes: u32,
    /// By the wall clock. Zero if the kernel did not note it.
    pub(super) arrived_at_ns: u64,
    // From here on, as it was in the frame.
    source: [u8; 4],
    destination: [u8; 4],
    source_port: U16,
    _rest_of_udp_header: [u8; 6],
}

impl Record {
    pub(super) const FROM_FRAME_OFFSET: usize = std::mem::offset_of!(Self, source);
}

/// Reads what is waiting in `ring`. Returns whether there was anything.
pub(super) fn take(
    now: Time,
    ring: &Ring,
    emptied: &Emptied,
    batch: &mut Batch,
    notes_destination: bool,
) -> bool {
    let (since, before) = emptied.before_read(now);
    let Some(mut cursor) = ring.cursor() else {
        before.into_iter().for_each(|before| emptied.set(before));
        return false;
    };
    let mut records = ArrayVec::<Range<usize>, RECEIVES_A_READ>::new();
    let mut end = 0;
    while !records.is_full()
        && let Some(used_bytes) = cursor.copy_next(&mut batch.bytes[end..])
    {
        records.push(end..end + used_bytes);
        end += used_bytes;
    }
    if records.is_empty() || !cursor.claim() {
        return false;
    }
    let (now, wall) = os::now_and_wall();
    batch.read_at = now;
    batch.received.clear();
    let clocks = (since, Clocks::new(now, wall));
    batch.received.extend(
        records.into_iter().map(|range| received(&batch.bytes, range, clocks, notes_destination)),
    );
    true
}

fn received(
    bytes: &[u8],
    range: Range<usize>,
    (since, now): (Clocks, Clocks),
    notes_destination: bool,
) -> Received {
    let (head, _) = Record::read_from_prefix(&bytes[range.clone()]).expect("the program wrote one");
    let arrival = Arrival {
        remote: SocketAddr::from((Ipv4Addr::from(head.source), head.source_port.get())),
        local: notes_destination.then(|| head.destination.into()),
        has_more: false,
        at: match head.arrived_at_ns {
            0 => now.at,
            stamp_ns => since.arrival(Duration::from_nanos(stamp_ns), now),
        },
    };
    let range = range.start + size_of::<Record>()..range.end;
    let datagram_bytes = match head.datagram_bytes {
        0 => range.len(),
        datagram_bytes => datagram_bytes as usize,
    };
    Received { arrival, drops: None, range, datagram_bytes }
}
