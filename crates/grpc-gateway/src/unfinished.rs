//! Gives an outcome to each call that has none when HTTP/2 is done with its connection.
//!
//! A client takes the end of a connection for `UNAVAILABLE`, and tries again. A response that has
//! begun cannot be replaced by a status, and hyper cannot reset one whose whole body it has. So the
//! resets are written past it. They need no window, and leave HPACK's table alone.

use std::collections::BTreeSet;
use std::io;

use crate::connection::STREAMS_MAX;
use crate::frames::{CONTINUATION, Cutter, DATA, HEADERS, RESET};

const END_OF_STREAM: u8 = 1;
const END_OF_FIELDS: u8 = 4;
/// gRPC's clients give `INTERNAL` for it, and do not try again.
const INTERNAL_ERROR: u32 = 2;
/// HTTP/2 refuses a stream that is beyond its limit, so only a broken client has this many.
const UNFINISHED_MAX: usize = 2 * STREAMS_MAX as usize;

#[derive(Default)]
pub(crate) struct Unfinished {
    streams: BTreeSet<u32>,
    last_stream: u32,
    received: Cutter,
    sent: Cutter,
    /// No other frame may come between those of one list of fields.
    is_amid_fields: bool,
    /// What has yet to be written of HTTP/2's last frame.
    rest_of_frame: Vec<u8>,
}

impl Unfinished {
    pub(crate) fn new(preface_bytes: usize) -> Self {
        Self { received: Cutter::after(preface_bytes), ..Self::default() }
    }

    pub(crate) fn len(&self) -> usize {
        self.streams.len()
    }

    pub(crate) fn is_empty(&self) -> bool {
        self.streams.is_empty()
    }

    pub(crate) fn note_received(&mut self, bytes: &[u8]) {
        self.received.cut(bytes, |head, _| {
            if head.kind == RESET {
                self.streams.remove(&head.stream);
            } else if head.kind == HEADERS && head.stream > self.last_stream {
                self.last_stream = head.stream;
                if self.streams.len() < UNFINISHED_MAX {
                    self.streams.insert(head.stream);
                }
            }
        });
    }

    pub(crate) fn note_sent(&mut self, bytes: &[u8]) {
        self.sent.cut(bytes, |head, _| {
            let is_last = matches!(head.kind, DATA | HEADERS) && head.flags & END_OF_STREAM != 0;
            if is_last || head.kind == RESET {
                self.streams.remove(&head.stream);
            }
            self.is_amid_fields =
                matches!(head.kind, HEADERS | CONTINUATION) && head.flags & END_OF_FIELDS == 0;
        });
    }

    /// Takes the socket's place for HTTP/2, and fails as soon as a reset could follow.
    pub(crate) fn keep_rest_of_frame(&mut self, bytes: &[u8]) -> io::Result<usize> {
        if self.can_reset() {
            return Err(io::ErrorKind::BrokenPipe.into());
        }
        let piece = &bytes[..bytes.len().min(self.sent.bytes_left().max(1))];
        self.note_sent(piece);
        self.rest_of_frame.extend(piece);
        Ok(piece.len())
    }

    /// What is to be written after all that HTTP/2 has.
    pub(crate) fn last_words(mut self) -> Vec<u8> {
        if self.can_reset() {
            self.rest_of_frame.extend(self.streams.iter().flat_map(|stream| {
                [&[0, 0, 4, RESET, 0][..], &stream.to_be_bytes(), &INTERNAL_ERROR.to_be_bytes()]
                    .concat()
            }));
        }
        self.rest_of_frame
    }

    fn can_reset(&self) -> bool {
        self.sent.is_between_frames() && !self.is_amid_fields
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn frame(kind: u8, flags: u8, stream: u8) -> Vec<u8> {
        vec![0, 0, 4, kind, flags, 0, 0, 0, stream, 0, 0, 0, 2]
    }

    fn with_streams(streams: &[u8]) -> Unfinished {
        let mut unfinished = Unfinished::new(0);
        streams.iter().for_each(|&it| unfinished.note_received(&frame(HEADERS, 4, it)));
        unfinished
    }

    #[test]
    fn only_the_streams_that_nobody_has_ended_are_reset() {
        let mut unfinished = with_streams(&[1, 3, 5, 7, 9, 11]);
        let sent = [(HEADERS, 4, 1), (DATA, 0, 1), (HEADERS, 5, 3), (DATA, 1, 5), (RESET, 0, 7)];
        sent.into_iter().for_each(|it| unfinished.note_sent(&frame(it.0, it.1, it.2)));
        // A request's trailers open no stream.
        unfinished.note_received(&[frame(RESET, 0, 9), frame(HEADERS, 5, 3)].concat());
        assert_eq!(unfinished.last_words(), [frame(RESET, 0, 1), frame(RESET, 0, 11)].concat());
    }

    #[test]
    fn a_reset_follows_a_whole_frame_and_whole_fields_wherever_the_socket_filled() {
        let fields = [frame(HEADERS, 0, 1), frame(CONTINUATION, 4, 1)].concat();
        let bytes = [fields, frame(DATA, 0, 1), frame(DATA, 0, 1)].concat();
        for written in 0..=39 {
            let (mut unfinished, mut at) = (with_streams(&[1]), written);
            let end = [0, 26, 39].into_iter().find(|&end| end >= written).unwrap();
            unfinished.note_sent(&bytes[..written]);
            while let Ok(count) = unfinished.keep_rest_of_frame(&bytes[at..]) {
                at += count;
            }
            let expected = [&bytes[written..end], &frame(RESET, 0, 1)].concat();
            assert_eq!(unfinished.last_words(), expected);
        }
    }
}
