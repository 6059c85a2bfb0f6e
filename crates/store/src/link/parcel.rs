//! Encoded envelopes on their way between a server's engines and its links.
//!
//! The engines encode and decode them, side by side. The links, which all engines share, only copy.

use super::frames::Sender;
use crate::codec::encode_onto;
use crate::{Envelope, Time, Urgency, decode_record};

/// Most parcels fit in this without growing.
const BYTES_FIRST: usize = 2 << 10;

/// Where an envelope goes.
#[derive(Clone, Copy)]
pub struct Departure {
    /// The server that it is for.
    pub server: u32,
    pub(super) sender: Sender,
    pub(super) urgency: Urgency,
    /// It cannot wait for a later one.
    pub(super) is_pressing: bool,
    /// A client waits for its shard.
    pub(super) has_clients: bool,
}

/// Where an envelope has come from.
#[derive(Clone, Copy)]
pub struct Arrival {
    /// The server's number for its shard.
    pub slot: usize,
    /// The sender's rank in that shard.
    pub from: usize,
    /// The sender's [link](super::link_id_of), or zero.
    pub link_id: u64,
    /// When the frame with its end reached this machine.
    pub arrived_at: Time,
}

/// Envelopes in order, each with a label.
pub struct Parcel<Label> {
    bytes: Vec<u8>,
    /// Each with the length of its envelope.
    labels: Vec<(Label, usize)>,
}

impl<Label> Default for Parcel<Label> {
    fn default() -> Self {
        Self { bytes: Vec::new(), labels: Vec::new() }
    }
}

impl<Label: Copy> Parcel<Label> {
    /// How many envelopes it holds.
    pub fn len(&self) -> usize {
        self.labels.len()
    }

    /// Whether it holds none.
    pub fn is_empty(&self) -> bool {
        self.labels.is_empty()
    }

    /// Their size.
    pub fn bytes(&self) -> usize {
        self.bytes.len()
    }

    /// Each label, and its envelope.
    pub fn iter(&self) -> impl Iterator<Item = (Label, &[u8])> {
        self.labels.iter().scan(&self.bytes[..], |rest, &(label, bytes)| {
            rest.split_off(..bytes).map(|envelope| (label, envelope))
        })
    }

    fn push_with(&mut self, label: Label, write: impl FnOnce(&mut Vec<u8>)) {
        let start = self.bytes.len();
        self.bytes.reserve(BYTES_FIRST.saturating_sub(start));
        write(&mut self.bytes);
        self.labels.push((label, self.bytes.len() - start));
    }
}

impl Parcel<Departure> {
    pub(crate) fn push(&mut self, server: u32, sender: Sender, it: &Envelope, has_clients: bool) {
        let (urgency, is_pressing) = (it.urgency(), !it.can_wait());
        let label = Departure { server, sender, urgency, is_pressing, has_clients };
        self.push_with(label, |bytes| encode_onto(it, bytes));
    }

    /// Whether anybody waits for one of them.
    pub fn is_pressing(&self) -> bool {
        self.labels.iter().any(|(label, _)| label.is_pressing)
    }
}

impl Parcel<Arrival> {
    /// Adds an envelope that [`receive`](super::receive) has delivered.
    pub fn push(&mut self, label: Arrival, envelope: &[u8]) {
        self.push_with(label, |bytes| bytes.extend_from_slice(envelope));
    }

    /// Those that are not malformed.
    pub fn decode(&self) -> impl Iterator<Item = (Arrival, Envelope)> {
        self.iter().filter_map(|(label, bytes)| Some((label, decode_record(bytes).ok()?)))
    }
}
