//! What one read from the network gives.

use std::ops::Range;

use arrayvec::ArrayVec;
use oncue_proto::{Arrival, Time};
use oncue_sched::RECEIVES_A_READ;

/// Datagrams from one sender that the kernel delivered as one.
pub(crate) struct Received {
    pub(crate) arrival: Arrival,
    /// The socket's drops so far, modulo 2³².
    pub(crate) drops: Option<u32>,
    /// Where they are in the batch's bytes.
    pub(crate) range: Range<usize>,
    pub(crate) datagram_bytes: usize,
}

/// It belongs to a core, and is filled again by each read. A core that stalls holds what it has
/// read, so it reads little at a time.
pub(crate) struct Batch {
    /// The time after the read.
    pub(crate) read_at: Time,
    pub(crate) received: ArrayVec<Received, RECEIVES_A_READ>,
    pub(crate) bytes: Box<[u8]>,
}

impl Batch {
    /// The most that the kernel delivers as one.
    pub(crate) const SLOT_BYTES: usize = 64 << 10;

    pub(crate) fn new() -> Self {
        let bytes = vec![0; RECEIVES_A_READ * Self::SLOT_BYTES].into();
        Self { read_at: Time::ZERO, received: ArrayVec::new(), bytes }
    }

    pub(crate) fn datagrams(&self, received: &Received) -> impl Iterator<Item = &[u8]> {
        self.bytes[received.range.clone()].chunks(received.datagram_bytes.max(1))
    }
}
