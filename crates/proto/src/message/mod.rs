//! One message on its way, as its sender and its receiver see it. Requests and responses alike.

mod bar;
mod inbound;
mod outbound;

pub(crate) use bar::Bar;
pub(crate) use inbound::{Inbound, Piece};
pub(crate) use outbound::Outbound;

/// How many missing ranges are asked for, and remembered by the sender, at once.
const RESENDS_MAX: usize = 8;

/// How much of a response of `size` goes under its first `grant`. One that needs a second grant
/// anyway sends only its size, so it can neither overflow a port nor commit its server to a link
/// that turns out to be full.
pub(crate) fn unscheduled_bytes(size: u32, grant: u32) -> u32 {
    if size <= grant { size } else { 0 }
}
