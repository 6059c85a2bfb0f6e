//! Keeps from HTTP/2 the streams that come too late, while the frames of the others go on passing.
//!
//! After its last GOAWAY it should ignore such a stream, but takes a WINDOW_UPDATE for one as an
//! error, and ends the connection with the outcomes of all its calls. That GOAWAY tells the client
//! that the streams which HTTP/2 never saw have not run.

use crate::frames::{
    CONTINUATION, Cutter, DATA, GO_AWAY, HEAD_BYTES, HEADERS, Head, KIND_AT, PING, RESET,
};

const ACK: u8 = 1;
const END_OF_STREAM: u8 = 1;
/// A frame of a kind that has no meaning is skipped.
const NO_KIND: u8 = 0xff;

#[derive(Default)]
pub(crate) struct Door {
    is_shut: bool,
    /// The last that was let in.
    last_stream: u32,
    farewell: Farewell,
    sent: Cutter,
    /// Of the frame that is being received: the start of its head, or how much is left after that.
    part_of_head: Vec<u8>,
    bytes_left: usize,
}

/// HTTP/2 sends a GOAWAY and a ping, and settles on its last stream as it reads the answer.
#[derive(Default, PartialEq)]
enum Farewell {
    #[default]
    NotBegun,
    Begun,
    Pinged,
    Settled,
}

impl Door {
    pub(crate) fn new(preface_bytes: usize) -> Self {
        Self { bytes_left: preface_bytes, ..Self::default() }
    }

    /// No stream is let in whose head has not yet passed whole.
    pub(crate) fn shut(&mut self) {
        self.is_shut = true;
    }

    pub(crate) fn is_shut(&self) -> bool {
        self.is_shut
    }

    pub(crate) fn note_sent(&mut self, bytes: &[u8]) {
        self.sent.cut(bytes, |head, _| {
            if head.kind == GO_AWAY && self.farewell == Farewell::NotBegun {
                self.farewell = Farewell::Begun;
            } else if head.kind == PING && head.flags & ACK == 0 && self.farewell == Farewell::Begun
            {
                self.farewell = Farewell::Pinged;
            }
        });
    }

    /// What HTTP/2 is to read for these bytes. A frame's head is kept until it is whole.
    pub(crate) fn sift(&mut self, bytes: &[u8]) -> Vec<u8> {
        let mut bytes = [&self.part_of_head, bytes].concat();
        let mut at = self.bytes_left;
        while let Some(head) = bytes.get_mut(at..).and_then(<[u8]>::first_chunk_mut) {
            let frame = Head::from(*head);
            if !self.lets_in(frame) {
                head[KIND_AT] = NO_KIND;
            }
            at += HEAD_BYTES + frame.length;
        }
        self.bytes_left = at.saturating_sub(bytes.len());
        self.part_of_head = bytes.split_off(at.min(bytes.len()));
        bytes
    }

    fn lets_in(&mut self, head: Head) -> bool {
        match head.kind {
            PING if head.flags & ACK != 0 => {
                if self.farewell == Farewell::Pinged {
                    (self.farewell, self.is_shut) = (Farewell::Settled, true);
                }
                true
            }
            HEADERS if !self.is_shut => {
                self.last_stream = self.last_stream.max(head.stream);
                true
            }
            // HPACK's table is out of step once any fields are skipped. gRPC's requests have no
            // trailers, so no call that was let in needs it again.
            HEADERS | CONTINUATION => !self.is_shut,
            // grpcio 1.51 resets a call that it has not sent, which HTTP/2 ends a connection for.
            RESET => head.stream <= self.last_stream,
            // It says nothing, and HTTP/2 ends a connection that has ever had a hundred such.
            DATA if head.length == 0 && head.flags & END_OF_STREAM == 0 => false,
            // HTTP/2 now ignores it, and gives its part of the connection's window back.
            DATA if self.farewell == Farewell::Settled => true,
            _ => !self.is_shut || head.stream <= self.last_stream,
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const WINDOW_UPDATE: u8 = 8;

    fn frame(kind: u8, flags: u8, stream: u8) -> [u8; 11] {
        [0, 0, 2, kind, flags, 0, 0, 0, stream, 1, 1]
    }

    /// Each is a frame's kind, flags and stream, and whether it is to be let in.
    fn check(door: &mut Door, piece_bytes: usize, frames: &[(u8, u8, u8, bool)]) {
        let bytes = Vec::from_iter(frames.iter().flat_map(|it| frame(it.0, it.1, it.2)));
        let sifted = Vec::from_iter(bytes.chunks(piece_bytes).flat_map(|it| door.sift(it)));
        let expected = frames.iter().flat_map(|&(kind, flags, stream, is_let_in)| {
            frame(if is_let_in { kind } else { NO_KIND }, flags, stream)
        });
        assert_eq!(sifted, Vec::from_iter(expected));
    }

    #[test]
    fn streams_are_let_in_until_the_last_ping_is_answered_however_the_bytes_are_cut() {
        for piece_bytes in 1..100 {
            let mut door = Door::new(0);
            let sent = [frame(GO_AWAY, 0, 0), frame(PING, 0, 0), frame(PING, ACK, 0)];
            sent.concat().chunks(piece_bytes).for_each(|piece| door.note_sent(piece));
            let frames = [
                (HEADERS, 0, 1, true),
                (PING, ACK, 0, true),
                (HEADERS, 0, 3, false),
                (CONTINUATION, 0, 3, false),
                (WINDOW_UPDATE, 0, 3, false),
                (DATA, 0, 3, true),
                (WINDOW_UPDATE, 0, 1, true),
                (WINDOW_UPDATE, 0, 0, true),
            ];
            check(&mut door, piece_bytes, &frames);
        }
    }

    #[test]
    fn nothing_of_a_late_stream_passes_before_the_last_go_away() {
        let mut door = Door::new(0);
        check(&mut door, 5, &[(HEADERS, 0, 1, true)]);
        door.shut();
        check(&mut door, 5, &[HEADERS, DATA, WINDOW_UPDATE, RESET].map(|it| (it, 0, 3, false)));
        check(&mut door, 5, &[DATA, WINDOW_UPDATE, RESET].map(|it| (it, 0, 1, true)));
    }
}
