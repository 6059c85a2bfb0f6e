//! How near a connection is to the limits that HTTP/2 sets for its whole life.
//!
//! HTTP/2 counts the short frames that no call reads, and the streams that it resets for an error,
//! and never forgets either. At a limit it ends the connection with all its calls. A sound client
//! gets there in time, so it is asked to leave before that, and its calls end as usual.

use crate::frames::{Cutter, DATA, HEADERS, RESET};

/// HTTP/2 allows half of a connection's window for unread frames, at up to 256 bytes each, and
/// hyper gives no other way to set that. It is the intake that bounds memory, and not the window.
pub(crate) const WINDOW_BYTES: u32 = u32::MAX >> 1;
/// A quarter of what that allows. The rest is for the frames that are already on their way.
const UNREAD_MAX: u64 = WINDOW_BYTES as u64 / 2 / 256 / 4;
/// It also bounds the resets that wait for a client which does not read, so it cannot be lifted.
pub(crate) const ERRORS_MAX: usize = 1024;

/// The two reasons for a reset that are no error.
const NO_ERROR: u8 = 0;
const CANCEL: u8 = 8;

pub(crate) struct Wear {
    received: Cutter,
    sent: Cutter,
    /// Those that had some part of a body.
    frames: u64,
    errors: usize,
    last_answered: u32,
}

impl Wear {
    pub(crate) fn new(preface_bytes: usize) -> Self {
        let (received, sent) = (Cutter::after(preface_bytes), Cutter::default());
        Self { received, sent, frames: 0, errors: 0, last_answered: 0 }
    }

    pub(crate) fn note_received(&mut self, bytes: &[u8]) {
        self.received.cut(bytes, |head, piece| {
            self.frames += u64::from(head.kind == DATA && head.length > 0 && piece.is_empty());
        });
    }

    pub(crate) fn note_sent(&mut self, bytes: &[u8]) {
        self.sent.cut(bytes, |head, piece| match head.kind {
            HEADERS => self.last_answered = head.stream,
            // HTTP/2 does not count the reset that follows its answer to oversized metadata.
            // A reason has one byte that is not zero, at most.
            RESET if head.stream != self.last_answered => {
                self.errors += piece.iter().filter(|it| ![NO_ERROR, CANCEL].contains(it)).count();
            }
            _ => {}
        });
    }

    pub(crate) fn should_leave(&self, frames_read: u64) -> bool {
        self.frames.saturating_sub(frames_read) >= UNREAD_MAX || self.errors >= ERRORS_MAX / 2
    }

    /// The streams that it opened before it was asked to leave could take it past the limit.
    pub(crate) fn can_take_no_stream(&self) -> bool {
        self.errors >= ERRORS_MAX * 3 / 4
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn frame(kind: u8, stream: u8, last_byte: u8) -> [u8; 13] {
        [0, 0, 4, kind, 0, 0, 0, 0, stream, 0, 0, 0, last_byte]
    }

    #[test]
    fn only_the_frames_that_nobody_has_read_wear_a_connection_out() {
        let mut wear = Wear::new(0);
        let bytes = frame(DATA, 1, 0).repeat(UNREAD_MAX as usize);
        bytes.chunks(1000).for_each(|piece| wear.note_received(piece));
        assert!(wear.should_leave(0) && !wear.should_leave(1));
    }

    #[test]
    fn only_resets_for_errors_are_counted_however_the_bytes_are_cut() {
        let harmless = [(RESET, 1, NO_ERROR), (RESET, 3, CANCEL), (HEADERS, 5, 1), (RESET, 5, 1)];
        let frames = harmless.into_iter().chain([(RESET, 7, 1), (RESET, 1, 5), (RESET, 9, 7)]);
        let bytes = Vec::from_iter(frames.flat_map(|it| frame(it.0, it.1, it.2)));
        for piece_bytes in 1..=bytes.len() {
            let mut wear = Wear::new(0);
            bytes.chunks(piece_bytes).for_each(|piece| wear.note_sent(piece));
            assert_eq!(wear.errors, 3);
        }
    }
}
