//! What HTTP/2 keeps for a connection beside its calls, judged from the frames that pass.
//!
//! Its table of streams never shrinks, and HPACK's table keeps whole buffers alive. What is beyond
//! an ordinary client's needs is charged for until the connection closes.

mod hpack;

use std::time::Duration;

use tokio::time::Instant;

use self::hpack::Hpack;
use crate::connection::STREAMS_MAX;
use crate::frames::{Cutter, RESET};

/// About what a stream takes in the tables, and how many are free: those of a large page.
const STREAM_BYTES: usize = 640;
const STREAMS_FREE: usize = 320;
/// The same for the buffers that HPACK's table keeps. A client needs one for each of its methods.
const BUFFER_BYTES: usize = 12 << 10;
const BUFFERS_FREE: usize = 24;

/// HTTP/2 remembers this many of the streams that it has reset, for this long.
const RESETS_MAX: usize = 2 * STREAMS_MAX as usize;
const RESET_TIME: Duration = Duration::from_secs(5);

pub(crate) struct Tables {
    received: Cutter,
    sent: Cutter,
    hpack: Hpack,
    /// Since `resets_from`, and in as long before that.
    resets: [usize; 2],
    resets_from: Instant,
}

impl Tables {
    pub(crate) fn new(preface_bytes: usize) -> Self {
        let received = Cutter::after(preface_bytes);
        let (sent, hpack, resets) = Default::default();
        Self { received, sent, hpack, resets, resets_from: Instant::now() }
    }

    /// It also makes an `:authority` that lists several addresses one that HTTP/2 accepts.
    pub(crate) fn note_received(&mut self, bytes: &mut [u8]) {
        let mut unfit = Vec::new();
        self.received.cut(bytes, |head, piece| {
            let place_of = |byte: &u8| std::ptr::from_ref(byte).addr() - bytes.as_ptr().addr();
            self.hpack.note(head, piece, |byte| unfit.push(place_of(byte)));
        });
        unfit.into_iter().for_each(|place| bytes[place] = b'_');
    }

    pub(crate) fn note_sent(&mut self, bytes: &[u8]) {
        self.sent.cut(bytes, |head, piece| {
            if head.kind == RESET && piece.is_empty() {
                let periods = self.resets_from.elapsed().as_secs() / RESET_TIME.as_secs();
                if periods > 0 {
                    self.resets = [0, if periods == 1 { self.resets[0] } else { 0 }];
                    self.resets_from = Instant::now();
                }
                self.resets[0] += 1;
            }
        });
    }

    /// What is to be charged for, if this many calls are open.
    pub(crate) fn bytes(&self, calls: usize) -> usize {
        let streams = calls.min(STREAMS_MAX as usize) + RESETS_MAX.min(self.resets.iter().sum());
        streams.saturating_sub(STREAMS_FREE) * STREAM_BYTES
            + self.hpack.buffers().saturating_sub(BUFFERS_FREE) * BUFFER_BYTES
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn frame(kind: u8, flags: u8, payload: &[u8]) -> Vec<u8> {
        [&(payload.len() as u32).to_be_bytes()[1..], &[kind, flags, 0, 0, 0, 1], payload].concat()
    }

    #[test]
    fn each_entry_that_keeps_a_buffer_is_counted_however_the_bytes_are_cut() {
        let long_field = [&b"\x40\x01a\x7f\x81\x01"[..], &[0x44; 256]].concat();
        let frames = [
            // A path by its fixed index, by that entry's, by name, and by name in Huffman's code.
            frame(1, 4, b"\x83\x44\x01/\x7e\x01/\x40\x05:path\x01/\x40\x84\xb9\x58\xd3\x3f\x00"),
            // A path that is not to be kept, other fields, and a message.
            frame(1, 4, &[b"\x04\x01/\x3f\xe1\x1f\xbe", &long_field[..], b"\x7e\x01/"].concat()),
            frame(0, 0, b"\x44\x01/"),
            // With padding and a priority, and continued.
            frame(1, 0x28, b"\x03\0\0\0\0\x44\x7f\x01\x02/\x44\x01/"),
            frame(9, 4, b"a"),
            // HTTP/2 does not decode a stream that depends on itself.
            frame(1, 0x24, &[&b"\x80\0\0\x01\0"[..], &b"\x5f\x00".repeat(200)].concat()),
        ];
        let bytes = [&b"preface"[..], &frames.concat()].concat();
        for piece_bytes in 1..=bytes.len() {
            let mut tables = Tables::new(7);
            bytes.chunks(piece_bytes).for_each(|piece| tables.note_received(&mut piece.to_vec()));
            assert_eq!(tables.hpack.buffers(), 5);
            tables.note_received(&mut frame(1, 4, &b"\x5f\x00".repeat(128)));
            assert_eq!(tables.hpack.buffers(), 0);
        }
    }

    #[test]
    fn only_an_authority_that_is_a_list_is_changed_however_the_bytes_are_cut() {
        let fields = |list: &[u8]| {
            let others = b"\x01\x07[::1]:2\x40\x0a:authoritx\x04a,b:\x04\x04/a,:";
            frame(1, 4, &[b"\x40\x0a:authority\x0b", list, others, b"\x41\x0b", list].concat())
        };
        for piece_bytes in 1..100 {
            let (mut tables, mut bytes) = (Tables::new(0), fields(b"a:1,[::1]:2"));
            bytes.chunks_mut(piece_bytes).for_each(|piece| tables.note_received(piece));
            assert_eq!(bytes, fields(b"a:1,___1__2"));
        }
    }

    #[test]
    fn a_stream_that_was_reset_counts_while_it_is_remembered() {
        let (mut tables, reset) = (Tables::new(0), frame(RESET, 0, &[0; 4]));
        tables.note_sent(&reset.repeat(STREAMS_FREE));
        assert_eq!([0, 2].map(|calls| tables.bytes(calls)), [0, 2 * STREAM_BYTES]);
        tables.resets_from -= 2 * RESET_TIME;
        tables.note_sent(&reset);
        assert_eq!(tables.bytes(2), 0);
    }
}
