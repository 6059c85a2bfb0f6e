//! Joins the short frames of a stream whose reader is behind, before HTTP/2 reads them.
//!
//! HTTP/2 keeps about 256 bytes for each unread frame, and its windows count only payloads. So a
//! window of short messages would take a hundred times its size. To read them early would not help,
//! since hyper opens the window for whatever is read.

use std::collections::HashMap;
use std::io;
use std::pin::Pin;
use std::sync::Arc;
use std::task::{Context, Poll, Waker, ready};

use parking_lot::Mutex;
use tokio::io::{AsyncRead, AsyncWrite, ReadBuf};

use crate::frames::{CONTINUATION, Cutter, DATA, HEADERS, Head, RESET};

/// Shorter frames are joined until they have this much. Twice that fits any peer's longest frame.
const JOINED_BYTES: usize = 4 << 10;
/// So many short frames may be unread before any is kept back.
const SHORT_FRAMES_MAX: usize = 8;
const END_OF_HEADERS: u8 = 4;

/// The streams of one connection whose readers may fall behind.
#[derive(Default)]
pub struct Taps(Mutex<Tapped>);

#[derive(Default)]
struct Tapped {
    streams: HashMap<u32, Behind>,
    /// Whole frames that readers now wait for.
    due: Vec<u8>,
    connection: Option<Waker>,
}

#[derive(Default)]
struct Behind {
    /// Since its reader last found nothing.
    short_frames: usize,
    kept: Vec<u8>,
}

impl Behind {
    fn release(&mut self, stream: u32, frames: &mut Vec<u8>) {
        let kept = std::mem::take(&mut self.kept);
        if !kept.is_empty() {
            frames.extend(Head { length: kept.len(), kind: DATA, flags: 0, stream }.to_bytes());
            frames.extend(kept);
        }
    }
}

/// One such stream. Dropping it lets all its frames pass.
pub struct Tap(Arc<Taps>, u32);

impl Tap {
    /// For the stream that has this number.
    pub fn new(taps: &Arc<Taps>, stream: u32) -> Self {
        taps.0.lock().streams.insert(stream, Behind::default());
        Self(Arc::clone(taps), stream)
    }

    /// Call it whenever the stream's reader finds nothing, or that may wait for good.
    pub fn catch_up(&self) {
        self.release(|streams| streams.get_mut(&self.1).map(std::mem::take));
    }

    fn release(&self, take: impl FnOnce(&mut HashMap<u32, Behind>) -> Option<Behind>) {
        let mut tapped = self.0.0.lock();
        if let Some(mut behind) = take(&mut tapped.streams).filter(|it| !it.kept.is_empty()) {
            behind.release(self.1, &mut tapped.due);
            let connection = tapped.connection.take();
            drop(tapped);
            connection.into_iter().for_each(Waker::wake);
        }
    }
}

impl Drop for Tap {
    fn drop(&mut self) {
        self.release(|streams| streams.remove(&self.1));
    }
}

/// Stands between what a connection receives and HTTP/2.
pub struct Gatherer {
    taps: Arc<Taps>,
    cutter: Cutter,
    /// What has come of a short frame of a tapped stream.
    short: Option<Vec<u8>>,
    /// No other frame may come between those of one block of headers.
    is_amid_headers: bool,
}

impl Gatherer {
    /// Frames begin after `preface_bytes`.
    pub fn new(taps: &Arc<Taps>, preface_bytes: usize) -> Self {
        let (taps, cutter) = (Arc::clone(taps), Cutter::after(preface_bytes));
        Self { taps, cutter, short: None, is_amid_headers: false }
    }

    /// What HTTP/2 is to read before any further bytes. The task is woken when there is more.
    pub fn take_due(&mut self, context: &Context<'_>) -> Vec<u8> {
        let mut tapped = self.taps.0.lock();
        tapped.connection = Some(context.waker().clone());
        let is_between = self.cutter.bytes_left() == 0 || self.short.is_some();
        if is_between && !self.is_amid_headers { std::mem::take(&mut tapped.due) } else { vec![] }
    }

    /// What HTTP/2 is to read for these bytes.
    pub fn sift(&mut self, bytes: &[u8]) -> Vec<u8> {
        let Self { taps, cutter, short, is_amid_headers } = self;
        let (Tapped { streams, due, .. }, mut frames) =
            (&mut *taps.0.lock(), Vec::with_capacity(bytes.len()));
        cutter.cut(bytes, |head, piece| {
            if !*is_amid_headers && (piece.is_empty() || short.is_some()) {
                frames.extend(std::mem::take(due));
            }
            let behind = streams.get_mut(&head.stream).filter(|_| !*is_amid_headers);
            if let Some(start) = short {
                start.extend_from_slice(piece);
                let Some(whole) = short.take_if(|it| it.len() == head.length) else { return };
                let mut untapped = Behind::default();
                let behind = behind.unwrap_or(&mut untapped);
                behind.kept.extend(whole);
                behind.short_frames += 1;
                if behind.short_frames <= SHORT_FRAMES_MAX || behind.kept.len() >= JOINED_BYTES {
                    behind.release(head.stream, &mut frames);
                }
            } else if !piece.is_empty() {
                frames.extend_from_slice(piece);
            } else if behind.is_some()
                && (head.kind, head.flags) == (DATA, 0)
                && (1..JOINED_BYTES).contains(&head.length)
            {
                *short = Some(Vec::new());
            } else {
                if let Some(behind) = behind.filter(|_| matches!(head.kind, DATA | HEADERS | RESET))
                {
                    behind.release(head.stream, &mut frames);
                }
                frames.extend(head.to_bytes());
                *is_amid_headers =
                    matches!(head.kind, HEADERS | CONTINUATION) && head.flags & END_OF_HEADERS == 0;
            }
        });
        frames
    }
}

/// A client's connection, with a [`Gatherer`] for what it receives.
pub struct Gathered<Stream> {
    stream: Stream,
    gatherer: Gatherer,
    sifted: Vec<u8>,
}

impl<Stream> Gathered<Stream> {
    /// Nothing may have been read from `stream`.
    pub fn new(stream: Stream, taps: &Arc<Taps>) -> Self {
        Self { stream, gatherer: Gatherer::new(taps, 0), sifted: Vec::new() }
    }
}

impl<Stream: AsyncRead + Unpin> AsyncRead for Gathered<Stream> {
    fn poll_read(
        self: Pin<&mut Self>,
        context: &mut Context<'_>,
        buffer: &mut ReadBuf<'_>,
    ) -> Poll<io::Result<()>> {
        let (this, start) = (self.get_mut(), buffer.filled().len());
        while this.sifted.is_empty() {
            this.sifted = this.gatherer.take_due(context);
            if this.sifted.is_empty() {
                ready!(Pin::new(&mut this.stream).poll_read(context, buffer))?;
                if buffer.filled().len() == start {
                    return Poll::Ready(Ok(()));
                }
                this.sifted = this.gatherer.sift(&buffer.filled()[start..]);
                buffer.set_filled(start);
            }
        }
        let rest = this.sifted.split_off(this.sifted.len().min(buffer.remaining()));
        buffer.put_slice(&std::mem::replace(&mut this.sifted, rest));
        Poll::Ready(Ok(()))
    }
}

impl<Stream: AsyncWrite + Unpin> AsyncWrite for Gathered<Stream> {
    fn poll_write(
        mut self: Pin<&mut Self>,
        context: &mut Context<'_>,
        bytes: &[u8],
    ) -> Poll<io::Result<usize>> {
        Pin::new(&mut self.stream).poll_write(context, bytes)
    }

    fn poll_write_vectored(
        mut self: Pin<&mut Self>,
        context: &mut Context<'_>,
        pieces: &[io::IoSlice<'_>],
    ) -> Poll<io::Result<usize>> {
        Pin::new(&mut self.stream).poll_write_vectored(context, pieces)
    }

    fn is_write_vectored(&self) -> bool {
        self.stream.is_write_vectored()
    }

    fn poll_flush(mut self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<io::Result<()>> {
        Pin::new(&mut self.stream).poll_flush(context)
    }

    fn poll_shutdown(mut self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<io::Result<()>> {
        Pin::new(&mut self.stream).poll_shutdown(context)
    }
}

#[cfg(test)]
mod tests {
    use rand::rngs::SmallRng;
    use rand::{Rng, SeedableRng};

    use super::*;

    fn frame(kind: u8, flags: u8, stream: u32, payload: &[u8]) -> Vec<u8> {
        [&Head { length: payload.len(), kind, flags, stream }.to_bytes(), payload].concat()
    }

    /// For streams 0 to 2, each byte with its frame's kind and flags. And the count of frames.
    fn contents(bytes: &[u8]) -> ([Vec<[u8; 3]>; 3], usize) {
        let (mut streams, mut frames, mut last) = (<[Vec<_>; 3]>::default(), 0, Head::default());
        Cutter::default().cut(bytes, |head, piece| {
            if piece.is_empty() {
                assert_eq!(last.kind == HEADERS, head.kind == CONTINUATION);
                (frames, last) = (frames + 1, head);
            }
            let marked = piece.iter().map(|&it| [head.kind, head.flags, it]);
            streams[head.stream as usize].extend(marked);
        });
        (streams, frames)
    }

    #[test]
    fn each_stream_gets_its_bytes_in_order_whenever_its_reader_catches_up() {
        let context = Context::from_waker(Waker::noop());
        for seed in 0..200 {
            let (mut random, taps) = (SmallRng::seed_from_u64(seed), Arc::default());
            let bytes = Vec::from_iter((0..500).flat_map(|_| {
                let (stream, byte) = (random.random_range(0..3), random.random());
                match random.random_range(0..60) {
                    0 => frame(DATA, 0, stream, &[byte; 5000]),
                    1 => frame(DATA, 1, stream, &[byte]),
                    2 => [(HEADERS, 0), (CONTINUATION, END_OF_HEADERS)]
                        .map(|(kind, flags)| frame(kind, flags, stream, &[byte; 20]))
                        .concat(),
                    length => frame(DATA, 0, stream, &vec![byte; length]),
                }
            }));
            let (mut gatherer, mut read) = (Gatherer::new(&taps, 0), Vec::new());
            let (first, mut second) = (Tap::new(&taps, 1), Some(Tap::new(&taps, 2)));
            for piece in bytes.chunks(random.random_range(1..100)) {
                read.extend(gatherer.sift(piece));
                random.random_ratio(1, 30).then(|| first.catch_up());
                second.take_if(|_| random.random_ratio(1, 500));
                random.random_ratio(1, 3).then(|| read.extend(gatherer.take_due(&context)));
            }
            drop((first, second));
            read.extend(gatherer.take_due(&context));
            assert!(contents(&read).0 == contents(&bytes).0, "seed {seed}");
        }
    }

    #[test]
    fn unread_frames_of_one_byte_become_few() {
        let taps = Arc::default();
        let (mut gatherer, _tap) = (Gatherer::new(&taps, 0), Tap::new(&taps, 1));
        let read = gatherer.sift(&frame(DATA, 0, 1, &[7]).repeat(10 * JOINED_BYTES));
        assert_eq!(contents(&read).1, SHORT_FRAMES_MAX + 9);
    }
}
