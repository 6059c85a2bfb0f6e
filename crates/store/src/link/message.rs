//! What one note or call carries: a [`Pulse`](super::Pulse), a [`Header`], and any frames.

use serde::{Deserialize, Serialize};

use super::URGENCIES;

/// What a link says of itself in each message.
#[derive(Serialize, Deserialize)]
pub(super) struct Header {
    /// Tells a server's links apart, also across its restarts. Each numbers its frames from 0.
    #[serde(with = "postcard::fixint::le")]
    pub(super) link_id: u64,
    /// The link whose frames the receipts are for.
    #[serde(with = "postcard::fixint::le")]
    pub(super) heard_link_id: u64,
    /// By urgency.
    pub(super) receipts: [Receipt; URGENCIES],
    /// How much the receiver may have on its way to the sender in notes.
    pub(super) credit_bytes: u32,
    /// The message is a note, so only a receipt can tell that its frames have come.
    pub(super) is_note: bool,
}

/// How far one stream has come.
#[derive(Clone, Copy, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(super) struct Receipt {
    /// No frame before this one is needed.
    pub(super) next: u64,
    /// A later one has come.
    pub(super) has_gap: bool,
}

/// Where a frame belongs in its stream.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub(super) struct Place {
    pub(super) number: u64,
    /// Of the oldest frame that its sender may still repeat.
    pub(super) ahead: u8,
}

/// One frame of a message.
#[derive(Serialize, Deserialize)]
pub(super) struct Carried<'a> {
    pub(super) urgency: usize,
    pub(super) place: Place,
    #[serde(with = "serde_bytes")]
    pub(super) bytes: &'a [u8],
}
