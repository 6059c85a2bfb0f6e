//! The oncue wire protocol, without I/O or a clock.
//!
//! A [`Caller`] starts calls and a [`Server`] answers them. Both are a [`Machine`]: the time and
//! datagrams go in, and datagrams and one deadline come out. A host runs one of each for every
//! core. What those have to agree on, such as the room left on the link, is in a few atomics.
//!
//! `docs/protocol.md` describes the protocol in prose.

mod caller;
mod class;
mod counters;
mod credit;
mod message;
mod method;
mod server;
mod settings;
mod support;
mod tuning;
mod wire;

use std::net::{IpAddr, SocketAddr};

pub use caller::{
    Call, CallKey, Caller, Ending, FindCallees, Origin, PageCutoffs, Proxy, REPLICAS_MAX, Refusal,
    Replicas, Route, plan_page,
};
pub use class::PageClass;
pub use counters::Counters;
pub use credit::{Downlink, Grants, Prefix, prefix_budget};
pub use method::MethodId;
pub use server::{
    Answer, Claim, Commitment, Drain, ErrorCode, FindDenial, Histogram, Job, NOTE_BYTES_MAX, Note,
    Ready, RequestHandle, Server, Tally, Target, Workers,
};
pub use settings::{
    MESSAGE_BYTES_MAX, MTU_RANGE, Settings, TIMEOUT_MAX, TRAILER_ROOM_BYTES, packet_header_bytes,
};
pub use support::{Buffer, BufferMemory, Time, UnknownChoice};
pub use tuning::LONG_CALL;
pub use wire::{
    Address, Callees, DIRECTION_OFFSET, Direction, KEYS_MAX, Key, Keys, LANE_OFFSET, Mark, Marks,
    PairKeys, Rejection, Status, Transmit, VERSION_OFFSET, Versions, WIRE_VERSION, address_of,
    frame_table, header_bytes, is_version_query, split_frames,
};

/// Where and when a datagram came in.
#[derive(Clone, Copy, Debug)]
pub struct Arrival {
    /// The sender.
    pub remote: SocketAddr,
    /// The address that it was sent to, where a host has several.
    pub local: Option<IpAddr>,
    /// When it reached this host's kernel, which may be well before it was read.
    pub at: Time,
    /// Whether the read that brought it was full, so that the socket probably holds more.
    pub has_more: bool,
}

/// How a [`Caller`] or a [`Server`] is driven.
///
/// Any input can change [`due_at`](Machine::due_at). Whenever that time has come, call
/// [`handle_timers`](Machine::handle_timers) and then [`poll_transmit`](Machine::poll_transmit).
pub trait Machine {
    /// Takes one datagram that [`Keys::open`] has passed. Anything malformed or unexpected is
    /// counted and ignored.
    fn handle_datagram(&mut self, now: Time, arrival: Arrival, datagram: &[u8]);

    /// Does whatever has fallen due.
    fn handle_timers(&mut self, now: Time);

    /// Fills `transmit` with datagrams for one peer, to be [sealed](Keys::seal) and sent, or
    /// returns `false` if there are none.
    fn poll_transmit(&mut self, now: Time, transmit: &mut Transmit) -> bool;

    /// When there is next something to do; in the past while there is something to send, or an
    /// ending to take. So it is never later than the deadline of a call that has not been ended.
    fn due_at(&self) -> Time;

    /// What has happened so far.
    fn counters(&self) -> Counters;
}
