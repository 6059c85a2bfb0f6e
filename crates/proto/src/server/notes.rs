//! Receiving notes.

use super::Server;
use crate::wire::Header;
use crate::{Buffer, Mark, Time};

/// The largest note. It fits in one send on any path.
pub const NOTE_BYTES_MAX: usize = 16 << 10;

/// A host takes them after each read of its socket, which brings fewer.
const WAITING_MAX: usize = 4096;

/// A session keeps this much of unfinished notes. It is enough for the largest in any order.
const RUNS_MAX: usize = 32;
const HELD_BYTES_MAX: usize = 2 * NOTE_BYTES_MAX;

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

/// Pieces of one note that have come in consecutive datagrams, which is how all of it was sent.
struct Run {
    /// The size of the note.
    size: usize,
    /// The number of its first datagram, and its offset in the note.
    start: (u64, usize),
    next_datagram: u64,
    bytes: Buffer,
}

impl Run {
    fn is_continued_by(&self, size: usize, start: (u64, usize)) -> bool {
        self.size == size && (self.next_datagram, self.start.1 + self.bytes.len()) == start
    }
}

/// What has come of a session's unfinished notes, the least recent first. On a long path a note
/// that is dropped holds up its link for round trips, so its pieces may come in any order.
#[derive(Default)]
pub(super) struct PartialNotes(Vec<Run>);

impl PartialNotes {
    /// Returns the note, if this piece completes it.
    fn add(&mut self, size: usize, start: (u64, usize), piece: &[u8]) -> Option<Buffer> {
        let mut run = self.take(|it| it.is_continued_by(size, start)).unwrap_or_else(|| {
            let bytes = Buffer::with_capacity(if start.1 == 0 { size } else { piece.len() });
            Run { size, start, next_datagram: start.0, bytes }
        });
        run.bytes.extend_from_slice(piece);
        run.next_datagram = start.0.wrapping_add(1);
        if let Some(rest) = self.take(|it| run.is_continued_by(it.size, it.start)) {
            run.bytes.extend_from_slice(&rest.bytes);
            run.next_datagram = rest.next_datagram;
        }
        if run.bytes.len() == size {
            return Some(run.bytes);
        }
        self.0.push(run);
        let held_bytes = |it: &Run| if it.start.1 == 0 { it.size } else { it.bytes.len() };
        while self.0.len() > RUNS_MAX
            || self.0.iter().map(held_bytes).sum::<usize>() > HELD_BYTES_MAX
        {
            self.0.remove(0);
        }
        None
    }

    fn take(&mut self, is_wanted: impl Fn(&Run) -> bool) -> Option<Run> {
        self.0.iter().position(is_wanted).map(|position| self.0.remove(position))
    }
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
        if header.server == 0 || size > NOTE_BYTES_MAX || offset + piece.len() > size {
            return None;
        }
        if let Some(bytes) = self.unbooked_in.add(piece.len()) {
            self.link.book(now, bytes.min(self.link.window_bytes()));
        }
        let session = &mut self.sessions[session];
        let bytes = match piece.len() == size {
            true => piece.into(),
            false => {
                let partial = session.partial_notes.get_or_insert_default();
                partial.add(size, (header.number, offset), piece)?
            }
        };
        if self.notes.len() < WAITING_MAX {
            self.notes.push_back(Note { bytes, arrived_at, sender: session.caller() });
        }
        Some(())
    }
}
