//! One message on its way, as its sender and its receiver see it. Requests and responses alike.

mod inbound;
mod outbound;

pub(crate) use inbound::{Inbound, Piece};
pub(crate) use outbound::Outbound;

/// How many missing ranges are asked for, and remembered by the sender, at once.
const RESENDS_MAX: usize = 8;
