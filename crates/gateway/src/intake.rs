//! Input that is taken from a socket while its connection waits for room in the backlog.
//!
//! Nothing shows when input came that lies in a kernel, and the client's own may hold megabytes. So
//! such a connection reads on, and notes the time. A write then gives way, in its shard, to the
//! changes that other connections began later. Unparsed, a small write takes a thirtieth of the
//! memory that it takes in the backlog.

use std::collections::VecDeque;
use std::io;
use std::sync::Arc;

use bytes::{Buf, Bytes};
use oncue::Time;
use tokio::io::ReadBuf;

use crate::background::{Background, IntakeRoom};

/// One connection's. To all else it is part of the socket.
#[derive(Default)]
pub(crate) struct Intake {
    pieces: VecDeque<Piece>,
    bytes: usize,
    /// What the stream said after the last piece, if that was its end.
    end: Option<io::Result<()>>,
    /// The dates of pieces that were taken until then no longer count.
    undated_until: Time,
    /// By when the input that was last given out had come.
    given_came_by: Option<Time>,
}

struct Piece {
    bytes: Bytes,
    came_by: Time,
    _room: IntakeRoom,
}

impl Intake {
    pub(crate) fn len(&self) -> usize {
        self.bytes
    }

    pub(crate) fn has_room(&self, background: &Background) -> bool {
        self.end.is_none() && background.has_room_for_intake(self.bytes)
    }

    /// Takes the outcome of a read, which ended by `now`. No bytes are the stream's end.
    pub(crate) fn keep(&mut self, read: io::Result<&[u8]>, all: &Arc<Background>, now: Time) {
        match read {
            Ok(bytes @ [_, ..]) => {
                let _room = all.take_room_for_intake(bytes.len() + 2 * size_of::<Piece>());
                self.bytes += bytes.len();
                let bytes = Bytes::copy_from_slice(bytes);
                self.pieces.push_back(Piece { bytes, came_by: now, _room });
            }
            end => self.end = Some(end.map(drop)),
        }
    }

    /// Stands in for a read of the stream, unless it has nothing left of that.
    pub(crate) fn give(&mut self, buffer: &mut ReadBuf) -> Option<io::Result<()>> {
        let Some(piece) = self.pieces.front_mut() else {
            (self.pieces, self.given_came_by) = (VecDeque::new(), None);
            return self.end.take();
        };
        let count = piece.bytes.len().min(buffer.remaining());
        buffer.put_slice(&piece.bytes[..count]);
        piece.bytes.advance(count);
        (self.bytes, self.given_came_by) = (self.bytes - count, Some(piece.came_by));
        self.pieces.pop_front_if(|piece| piece.bytes.is_empty());
        Some(Ok(()))
    }

    /// By when the request that has just been parsed had come, if it has been in here.
    pub(crate) fn came_by(&self) -> Option<Time> {
        self.given_came_by
    }

    /// The same, if its write may count from then.
    pub(crate) fn counts_from(&self) -> Option<Time> {
        self.given_came_by.filter(|&at| at > self.undated_until)
    }

    /// A request has started that is not an unheeded write. What it sees of the store is of this
    /// moment or later, so the writes behind it must not count as earlier.
    pub(crate) fn drop_dates(&mut self) {
        let last = self.pieces.back().map(|piece| piece.came_by);
        self.undated_until = last.or(self.given_came_by).unwrap_or(self.undated_until);
    }
}
