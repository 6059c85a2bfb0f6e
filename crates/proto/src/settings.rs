//! What an operator chooses, and the budgets that follow from it.

use std::net::SocketAddr;
use std::ops::RangeInclusive;
use std::time::Duration;

use crate::credit::{Grants, Prefix};
use crate::support::scale;
use crate::tuning::{INCAST_SENDERS, LATE_AFTER_LIMITS, QUEUE_TARGET_SHARE};
use crate::wire::{DATAGRAM_BYTES_MIN, Versions};

/// The largest request or response: gRPC's usual limit of 4 MiB, and 64 KiB for its metadata.
pub const MESSAGE_BYTES_MAX: usize = (4 << 20) + (64 << 10);

/// How far a request's trailer may take it over [`MESSAGE_BYTES_MAX`].
pub const TRAILER_ROOM_BYTES: usize = 22;

/// How much of a request of these `bytes` counts against [`MESSAGE_BYTES_MAX`].
pub(crate) fn counted_bytes(bytes: usize, has_trailer: bool) -> usize {
    bytes.saturating_sub(if has_trailer { TRAILER_ROOM_BYTES } else { 0 })
}

/// The longest that a call may be given, and so the longest that a server remembers one.
pub const TIMEOUT_MAX: Duration = Duration::from_secs(60);

/// The MTUs that the protocol works with.
pub const MTU_RANGE: RangeInclusive<usize> = 576..=9216;

/// What the IP and UDP headers take of a packet toward `remote`.
pub fn packet_header_bytes(remote: SocketAddr) -> usize {
    if remote.ip().to_canonical().is_ipv4() { 28 } else { 48 }
}

/// The UDP payload of a full packet toward `remote`.
pub(crate) fn datagram_bytes(mtu: usize, remote: SocketAddr) -> u16 {
    let bytes = mtu.saturating_sub(packet_header_bytes(remote));
    u16::try_from(bytes).unwrap_or(u16::MAX).max(DATAGRAM_BYTES_MIN)
}

/// What a lone call usually takes on a link, besides its request.
pub(crate) const CALL_WIRE_BYTES: usize = 118;

/// The most that a lone announcement takes in a buffer, from the Ethernet header to the trailer.
pub(crate) const ANNOUNCEMENT_WIRE_BYTES: usize = 170;

/// What a packet of a message's bytes takes besides them.
const DATA_OVERHEAD_BYTES: u32 = 94;

/// The protocol's settings. Each is about this host, and none has to agree with its peers'.
#[derive(Clone, Copy, Debug)]
pub struct Settings {
    /// How receivers rank and time their grants.
    pub grants: Grants,
    /// How much of a request is sent without a grant.
    pub prefix: Prefix,
    /// The largest IP packet, within [`MTU_RANGE`]. A path that carries less gets smaller ones.
    pub mtu: usize,
    /// The speed of this host's link.
    pub link_gbit: f64,
    /// The buffer of the switch port that faces this host.
    pub port_buffer_bytes: usize,
    /// The longest that a whole request may wait for a core.
    pub core_wait_max: Duration,
    /// The versions of the wire format that it speaks. Only tests change this.
    pub versions: Versions,
    /// Those of its workload, if it has a credential and not a shared secret.
    pub marks: Option<crate::Marks>,
}

impl Default for Settings {
    fn default() -> Self {
        Self {
            grants: Grants::default(),
            prefix: Prefix::default(),
            mtu: 1500,
            link_gbit: 10.0,
            port_buffer_bytes: 512 << 10,
            core_wait_max: Duration::from_millis(1),
            versions: Versions::default(),
            marks: None,
        }
    }
}

impl Settings {
    /// The largest UDP payload toward `remote`.
    pub(crate) fn datagram_bytes(&self, remote: SocketAddr) -> u16 {
        datagram_bytes(self.mtu, remote)
    }

    /// How long `bytes` occupy the link.
    pub(crate) fn transfer_time(&self, bytes: u32) -> Duration {
        Duration::from_nanos((f64::from(bytes) * 8.0 / self.link_gbit) as u64)
    }

    /// The same for `bytes` of a message, with the headers of the packets that they fill.
    pub(crate) fn wire_time(&self, bytes: u32) -> Duration {
        self.transfer_time(self.wire_bytes(bytes))
    }

    pub(crate) fn wire_bytes(&self, bytes: u32) -> u32 {
        bytes + bytes.div_ceil(self.mtu as u32 - DATA_OVERHEAD_BYTES) * DATA_OVERHEAD_BYTES
    }

    /// The most that one grant may add, so that a silent sender cannot idle the link.
    pub(crate) fn window_bytes(&self) -> u32 {
        self.granted_burst_bytes() / 2
    }

    /// The part of the port's buffer for granted bytes: how far grants may run ahead of the link.
    pub(crate) fn granted_burst_bytes(&self) -> u32 {
        (self.port_buffer_bytes / 4).clamp(16 << 10, 1 << 28) as u32
    }

    /// The rest of the port's buffer, for bytes that come without a grant of their own.
    pub(crate) fn unscheduled_bytes_max(&self) -> u32 {
        3 * self.granted_burst_bytes()
    }

    /// The bytes that the link carries in `time`.
    pub(crate) fn bytes_in(&self, time: Duration) -> u32 {
        (time.as_nanos() as f64 * self.link_gbit / 8.0).min(f64::from(1 << 28)) as u32
    }

    /// The queue for a core that grants aim for.
    pub(crate) fn queue_target(&self) -> Duration {
        scale(self.core_wait_max, QUEUE_TARGET_SHARE)
    }

    /// A wait that has missed any goal for latency.
    pub(crate) fn late_after(&self) -> Duration {
        LATE_AFTER_LIMITS * self.core_wait_max
    }

    /// The prefix that any sender may use toward a service with no queue.
    pub(crate) fn standing_prefix_bytes(&self) -> u32 {
        let share = self.unscheduled_bytes_max() as usize / INCAST_SENDERS;
        share.saturating_sub(ANNOUNCEMENT_WIRE_BYTES).min(u16::MAX.into()) as u32
    }

    /// The longest write that may come whole without a grant, by chance. What 500 such writers send
    /// then varies by about a sixteenth, and the port's buffer has a third to spare.
    pub(crate) fn whole_write_bytes_max(&self) -> u32 {
        4 * self.standing_prefix_bytes()
    }

    /// A message of up to this size is mostly headers, so holding it back would gain nothing.
    pub(crate) fn tiny_bytes(&self) -> usize {
        2 * ANNOUNCEMENT_WIRE_BYTES
    }

    /// How much of a request fits in one packet beside its announcement.
    pub(crate) fn packet_prefix_bytes(&self) -> u32 {
        (self.mtu - ANNOUNCEMENT_WIRE_BYTES - 16) as u32
    }
}
