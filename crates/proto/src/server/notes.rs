//! Receiving notes.

use super::Server;
use crate::wire::Header;
use crate::{Buffer, Mark, Time};

/// The largest note. It fits in one send on any path.
pub const NOTE_BYTES_MAX: usize = 16 << 10;

/// A host takes them after each read of its socket, which brings fewer.
const WAITING_MAX: usize = 4096;

/// A one-way message. It has no answer, record, grant or timer, and never waits for a core. It may
/// be lost or overtaken, but is never repeated. Its sender must limit how much it has on its way.
#[derive(Debug)]
pub struct Note {
    /// What it says.
    pub bytes: Buffer,
    /// When its last byte reached the host's kernel.
    pub arrived_at: Time,
    /// The workload that sent it.
    pub sender: Mark,
}

/// The start of a note, whose rest is in the datagrams that follow.
#[derive(Default)]
pub(super) struct PartialNote {
    bytes: Buffer,
    next_datagram: u64,
}

impl Server {
    /// The next note that has come whole.
    pub fn poll_note(&mut self) -> Option<Note> {
        self.notes.pop_front()
    }

    /// Takes the `piece` at `offset` of a note of `size` bytes.
    pub(super) fn on_note(
        &mut self,
        (now, arrived_at): (Time, Time),
        (session, header): (usize, &Header),
        (size, offset): (usize, usize),
        piece: &[u8],
    ) -> Option<()> {
        // Like a write it must name this incarnation, or a copy could be taken after a restart.
        if header.server == 0 || size > NOTE_BYTES_MAX {
            return None;
        }
        if let Some(bytes) = self.unbooked_in.add(piece.len()) {
            self.link.book(now, bytes.min(self.link.window_bytes()));
        }
        let partial = &mut self.sessions[session].partial_note;
        let mut bytes = match offset {
            0 => Buffer::with_capacity(size),
            _ => partial.take().filter(|it| it.is_continued_by(header, offset))?.bytes,
        };
        bytes.extend_from_slice(piece);
        if bytes.len() < size {
            let next_datagram = header.number.wrapping_add(1);
            *partial = Some(Box::new(PartialNote { bytes, next_datagram }));
        } else if bytes.len() == size && self.notes.len() < WAITING_MAX {
            self.notes.push_back(Note {
                bytes,
                arrived_at,
                sender: self.sessions[session].caller(),
            });
        }
        Some(())
    }
}

impl PartialNote {
    fn is_continued_by(&self, header: &Header, offset: usize) -> bool {
        self.next_datagram == header.number && self.bytes.len() == offset
    }
}
