//! Lets a client's streams in one at a time, so that each is charged for before the next is read.
//!
//! HTTP/2 opens all the streams that it can read before it tells of any, and a stream of 13 bytes
//! takes kilobytes. Only the start of a stream is ever held back, and only until the client has
//! taken an answer that needs no window. So a client that reads is never stuck.

use std::io::{self, IoSlice};
use std::pin::Pin;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::task::{Context, Poll, ready};

use bytes::{Buf, Bytes};
use oncue_tonic::Gatherer;
use tokio::io::{AsyncRead, AsyncWrite, ReadBuf};

use crate::door::Door;
use crate::forward::Client;
use crate::frames::{Cutter, HEADERS};
use crate::tables::Tables;
use crate::unfinished::Unfinished;
use crate::wear::Wear;

/// A frame begins with three bytes of length and one of kind. Its flags and its stream follow.
const FRONT_BYTES: usize = 4;
const FLAGS_AND_STREAM_BYTES: usize = 5;
/// About what HTTP/2 takes to keep a frame, however short it is.
pub(crate) const FRAME_BYTES: usize = 256;
/// A body is charged for when its call takes it, so reading waits for the calls after this much.
const BYTES_A_TURN: usize = 32 << 10;
/// HTTP/2 remembers each stream that it has reset for seconds. A client is broken if it has opened
/// this many more that were no calls than ones that were.
const STRAYS_MAX: u64 = 64;

/// A client's connection, as HTTP/2 sees it.
pub(crate) struct Intake<Stream> {
    stream: Stream,
    client: Arc<Client>,
    frames: Frames,
    tables: Tables,
    unfinished: Unfinished,
    /// A call's outcome has gone into the socket.
    pub(crate) has_answered: bool,
    wear: Wear,
    /// Finds the frames that the client's streams are told of.
    received: Cutter,
    /// What has been read from the stream, and not yet let in.
    held_back: Bytes,
    door: Door,
    gatherer: Gatherer,
    /// What has passed the door, and did not fit into HTTP/2's buffer.
    sifted: Vec<u8>,
    /// How many calls the client had made when its last stream was let in.
    calls_before: Option<u64>,
    /// The streams that were let in, and were no calls.
    strays: u64,
    has_paused: bool,
    /// The calls have yet to take what the last turn brought.
    is_after_turn: bool,
}

/// Finds the frames that may open a stream.
#[derive(Default)]
struct Frames {
    bytes_to_next: usize,
    front: [u8; FRONT_BYTES],
    front_bytes: usize,
    is_at_headers: bool,
    /// What those that have passed take, since the calls last had a turn.
    turn_bytes: usize,
}

impl Frames {
    /// How many of `bytes` may pass: up to the end of such a frame's front, or of the turn.
    fn pass(&mut self, bytes: &[u8]) -> usize {
        let mut passed = 0;
        while passed < bytes.len() && !self.is_at_headers && self.turn_bytes < BYTES_A_TURN {
            let skipped = self.bytes_to_next.min(bytes.len() - passed);
            self.bytes_to_next -= skipped;
            passed += skipped;
            let Some(&byte) = bytes.get(passed) else { break };
            self.front[self.front_bytes] = byte;
            self.front_bytes = (self.front_bytes + 1) % FRONT_BYTES;
            passed += 1;
            if self.front_bytes == 0 {
                let length = u32::from_be_bytes(self.front) >> 8;
                self.bytes_to_next = FLAGS_AND_STREAM_BYTES + length as usize;
                self.is_at_headers = byte == HEADERS;
                self.turn_bytes += FRAME_BYTES + length as usize;
            }
        }
        passed
    }
}

impl<Stream> Intake<Stream> {
    /// `preface` has been read from `stream` already.
    pub(crate) fn new(preface: &[u8], stream: Stream, client: Arc<Client>) -> Self {
        Self {
            stream,
            gatherer: Gatherer::new(&client.streams.taps, preface.len()),
            client,
            frames: Frames { bytes_to_next: preface.len(), ..Frames::default() },
            tables: Tables::new(preface.len()),
            unfinished: Unfinished::new(preface.len()),
            has_answered: false,
            wear: Wear::new(preface.len()),
            received: Cutter::after(preface.len()),
            held_back: Bytes::copy_from_slice(preface),
            door: Door::new(preface.len()),
            sifted: Vec::new(),
            calls_before: None,
            strays: 0,
            has_paused: false,
            is_after_turn: false,
        }
    }

    /// What gives an outcome to the calls that HTTP/2 has left with none.
    pub(crate) fn last_words(mut self) -> Vec<u8> {
        std::mem::take(&mut self.unfinished).last_words()
    }

    /// Waits until the last stream is charged for within the limit, or its answer has left.
    fn poll_turn(&mut self, context: &Context<'_>) -> Poll<()> {
        // It will open no stream, and the frames behind it may be needed for a response.
        if self.door.is_shut() {
            return Poll::Ready(());
        }
        let calls = Some(self.client.calls_made());
        if calls == self.calls_before {
            // HTTP/2 hands a call over once there is nothing to read.
            if !std::mem::replace(&mut self.has_paused, true) {
                context.waker().wake_by_ref();
                return Poll::Pending;
            }
            // It was no call, so HTTP/2 has an answer of its own, which nothing charges for.
            if self.client.is_write_blocked.load(Relaxed) {
                return Poll::Pending;
            }
        }
        // It still gets its responses, until its time to leave is over.
        if self.strays > self.client.calls_made() + STRAYS_MAX {
            self.client.worn_out.notify_one();
            return Poll::Pending;
        }
        let account = &self.client.account;
        account.note_tables(self.tables.bytes(account.charges()));
        let is_spent = account.is_overgrown() || self.wear.can_take_no_stream();
        if is_spent || self.client.takes_no_streams.load(Relaxed) {
            self.door.shut();
            return Poll::Ready(());
        }
        ready!(self.client.unsent.poll_within_limit(context));
        self.strays += u64::from(calls == self.calls_before);
        (self.calls_before, self.has_paused) = (calls, false);
        Poll::Ready(())
    }

    fn note_sent(&mut self, bytes: &[u8]) {
        self.tables.note_sent(bytes);
        self.door.note_sent(bytes);
        let open = self.unfinished.len();
        self.unfinished.note_sent(bytes);
        self.has_answered |= self.unfinished.len() < open;
        self.wear.note_sent(bytes);
        self.look_at_wear();
    }

    fn look_at_wear(&self) {
        if self.wear.should_leave(self.client.backlog.frames_read()) {
            self.client.worn_out.notify_one();
        }
    }

    fn note_write<T>(&mut self, context: &Context<'_>, written: Poll<T>) -> Poll<T> {
        let was_blocked = self.client.is_write_blocked.swap(written.is_pending(), Relaxed);
        if was_blocked && written.is_ready() && self.frames.is_at_headers {
            context.waker().wake_by_ref();
        }
        written
    }
}

impl<Stream> Drop for Intake<Stream> {
    fn drop(&mut self) {
        self.client.account.free_tables();
    }
}

impl<Stream: AsyncRead + Unpin> Intake<Stream> {
    /// Reads what may pass before the next wait.
    fn poll_pass(
        &mut self,
        context: &mut Context<'_>,
        buffer: &mut ReadBuf<'_>,
    ) -> Poll<io::Result<()>> {
        if self.frames.turn_bytes >= BYTES_A_TURN {
            (self.frames.turn_bytes, self.is_after_turn) = (0, true);
            // HTTP/2 first hands over any call that it has.
            context.waker().wake_by_ref();
            return Poll::Pending;
        }
        if self.is_after_turn {
            ready!(self.client.backlog.poll_empty(context));
            self.is_after_turn = false;
        }
        if self.frames.is_at_headers {
            ready!(self.poll_turn(context));
            self.frames.is_at_headers = false;
        }
        let start = buffer.filled().len();
        if self.held_back.is_empty() {
            self.held_back = Bytes::new();
            ready!(Pin::new(&mut self.stream).poll_read(context, buffer))?;
            let end = start + self.frames.pass(&buffer.filled()[start..]);
            self.held_back = Bytes::copy_from_slice(&buffer.filled()[end..]);
            buffer.set_filled(end);
        } else {
            let fitting = &self.held_back[..self.held_back.len().min(buffer.remaining())];
            let passed = self.frames.pass(fitting);
            buffer.put_slice(&fitting[..passed]);
            self.held_back.advance(passed);
        }
        Poll::Ready(Ok(()))
    }
}

impl<Stream: AsyncRead + Unpin> AsyncRead for Intake<Stream> {
    fn poll_read(
        self: Pin<&mut Self>,
        context: &mut Context<'_>,
        buffer: &mut ReadBuf<'_>,
    ) -> Poll<io::Result<()>> {
        let (this, start) = (self.get_mut(), buffer.filled().len());
        while this.sifted.is_empty() {
            this.sifted = this.gatherer.take_due(context);
            if this.sifted.is_empty() {
                ready!(this.poll_pass(context, buffer))?;
                if buffer.filled().len() == start {
                    return Poll::Ready(Ok(()));
                }
                this.sifted = this.gatherer.sift(&this.door.sift(&buffer.filled()[start..]));
            }
            this.tables.note_received(&mut this.sifted);
            this.unfinished.note_received(&this.sifted);
            this.wear.note_received(&this.sifted);
            this.look_at_wear();
            this.received.cut(&this.sifted, |head, piece| {
                piece.is_empty().then(|| this.client.streams.note_frame(head));
            });
            buffer.set_filled(start);
        }
        let rest = this.sifted.split_off(this.sifted.len().min(buffer.remaining()));
        buffer.put_slice(&std::mem::replace(&mut this.sifted, rest));
        Poll::Ready(Ok(()))
    }
}

impl<Stream: AsyncWrite + Unpin> AsyncWrite for Intake<Stream> {
    fn poll_write(
        mut self: Pin<&mut Self>,
        context: &mut Context<'_>,
        bytes: &[u8],
    ) -> Poll<io::Result<usize>> {
        if self.client.takes_no_frames.load(Relaxed) {
            return Poll::Ready(self.unfinished.keep_rest_of_frame(bytes));
        }
        let written = Pin::new(&mut self.stream).poll_write(context, bytes);
        if let Poll::Ready(Ok(count)) = written {
            self.note_sent(&bytes[..count]);
        }
        self.note_write(context, written)
    }

    fn poll_write_vectored(
        mut self: Pin<&mut Self>,
        context: &mut Context<'_>,
        pieces: &[IoSlice<'_>],
    ) -> Poll<io::Result<usize>> {
        if self.client.takes_no_frames.load(Relaxed) {
            let first = pieces.iter().find(|piece| !piece.is_empty());
            return self.poll_write(context, first.map_or(&[], |piece| piece));
        }
        let written = Pin::new(&mut self.stream).poll_write_vectored(context, pieces);
        if let Poll::Ready(Ok(mut left)) = written {
            for piece in pieces {
                let count = left.min(piece.len());
                self.note_sent(&piece[..count]);
                left -= count;
            }
        }
        self.note_write(context, written)
    }

    fn is_write_vectored(&self) -> bool {
        self.stream.is_write_vectored()
    }

    fn poll_flush(mut self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<io::Result<()>> {
        let flushed = Pin::new(&mut self.stream).poll_flush(context);
        self.note_write(context, flushed)
    }

    fn poll_shutdown(mut self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<io::Result<()>> {
        // The last words are yet to be written.
        if !self.unfinished.is_empty() || self.client.takes_no_frames.load(Relaxed) {
            return Poll::Ready(Ok(()));
        }
        Pin::new(&mut self.stream).poll_shutdown(context)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn each_frame_of_headers_is_found_however_the_bytes_are_cut() {
        let frame = |kind, bytes: u16| {
            [&[0][..], &bytes.to_be_bytes(), &[kind, 1, 1, 1, 1, 1], &vec![1; bytes.into()]]
                .concat()
        };
        let bytes = [frame(0, 300), frame(1, 0), frame(1, 5), frame(9, 1), frame(1, 1)].concat();
        for piece_bytes in 1..=bytes.len() {
            let (mut frames, mut at, mut stops) = (Frames::default(), 0, Vec::new());
            while at < bytes.len() {
                at += frames.pass(&bytes[at..bytes.len().min(at + piece_bytes)]);
                stops.extend(std::mem::take(&mut frames.is_at_headers).then(|| at - FRONT_BYTES));
            }
            assert_eq!(stops, [309, 318, 342]);
        }
    }

    #[test]
    fn few_frames_of_one_byte_pass_before_the_calls_have_a_turn() {
        let frame = [0, 0, 1, 0, 0, 0, 0, 0, 1, 7];
        let passed = Frames::default().pass(&frame.repeat(10_000)) / frame.len();
        assert!((100..200).contains(&passed), "{passed}");
    }
}
