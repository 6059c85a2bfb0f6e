//! Sending [notes](crate::Note).

use std::time::Duration;

use super::{Caller, Replicas};
use crate::wire::{Frame, Packer};
use crate::{NOTE_BYTES_MAX, Time, Transmit};

/// Nothing answers a note, so a session that has heard nothing for this long adds a ping to it.
/// Otherwise it would be dropped as idle.
const PING_AFTER: Duration = Duration::from_secs(1);

/// Notes carry the store's replication, and so use the sessions of its calls.
const NOTES_SERVICE: u32 = crate::MethodId::new("store", "").service;

impl<T> Caller<T> {
    /// Fills `transmit` with a note for the first of `replicas`. Returns false if the note is too
    /// large, or if no call has yet shown which incarnation of that server it would be for.
    ///
    /// It changes nothing that is [due](crate::Machine::due_at).
    pub fn pack_note(
        &mut self,
        now: Time,
        replicas: &Replicas,
        note: &[u8],
        transmit: &mut Transmit,
    ) -> bool {
        let route = &replicas.routes[0];
        let Some(key) = self.sessions.of_route(route, NOTES_SERVICE) else { return false };
        let session = &mut self.sessions[key];
        if !session.is_bound() || note.len() > NOTE_BYTES_MAX {
            return false;
        }
        let (path, datagram_bytes) = (session.path, session.mtu.bytes());
        let mut packer = Packer::new(transmit, &mut session.header, path, datagram_bytes);
        if session.heard_at + PING_AFTER <= now {
            packer.frame(Frame::Ping { sent_at: now.stamp() });
        }
        packer.note(note);
        packer.finish();
        if let Some(bytes) = self.unbooked_sent.add(transmit.wire_bytes()) {
            replicas.origin.link.uplink.note_sent(now, self.settings.transfer_time(bytes));
        }
        true
    }
}
