//! A gateway's connection gives the same replies, and makes the same writes, however its requests
//! are cut into reads.
//!
//! The parser's target cannot show that. The connection also decides which requests overlap, and
//! puts bytes back in its socket, and both depend on what one read brings.

use std::collections::VecDeque;
use std::io;
use std::pin::Pin;
use std::sync::{Arc, Mutex};
use std::task::{Context, Poll};
use std::time::Duration;

use bytes::{Buf, Bytes};
use oncue::{Outcome, Time};
use oncue_cache::{Change, Item, Reply, Write};
use oncue_gateway::{Call, Limits, Store, Stream, serve_one};
use tokio::io::{AsyncRead, AsyncWrite, ReadBuf};
use tokio::task::yield_now;

/// In an input, this byte stands for the end of a read.
pub const CUT: u8 = 0xfe;

pub(crate) fn run(input: &[u8]) {
    let pieces = Vec::from_iter(input.split(|&byte| byte == CUT));
    compare(&pieces);
    // Moving a cut reaches no new code, so a search rarely does it. Here each input tries one more
    // place, and begins a long pipeline, which is read in another way than a short one.
    let sum: usize = input.iter().copied().map(usize::from).sum();
    let stream = [pieces.concat(), b"version\r\n".repeat(40)].concat();
    let (first, second) = stream.split_at(sum % (input.len() + 1) % stream.len());
    compare(&[first, second]);
}

fn compare(pieces: &[&[u8]]) {
    // No request runs out of time, however slow the machine.
    let limits = Limits { timeout: Duration::from_secs(3600), ..Limits::default() };
    let (whole, cut) = (converse(&[&pieces.concat()], limits), converse(pieces, limits));
    assert!(whole.replies == cut.replies, "the cuts changed the replies");
    assert!(whole.writes == cut.writes, "the cuts changed the writes");
    // With no memory to borrow, the cuts do decide what is refused. But nothing may panic.
    converse(pieces, Limits { buffer_bytes: 0, ..limits });
}

struct Transcript {
    replies: Vec<Vec<u8>>,
    writes: Vec<Write>,
}

fn converse(pieces: &[&[u8]], limits: Limits) -> Transcript {
    let unread = pieces.iter().copied().filter(|piece| !piece.is_empty()).collect();
    let (mut received, store) = (Vec::new(), Recorder::default());
    let client = Client { unread, received: &mut received };
    let runtime = tokio::runtime::Builder::new_current_thread().enable_time().build().unwrap();
    runtime.block_on(serve_one(client, store.clone(), limits)).expect("the client never fails");
    let lines = received.split_inclusive(|&byte| byte == b'\n');
    // Statistics tell the time, and the size of the buffers.
    let replies = lines.filter(|line| !line.starts_with(b"STAT ")).map(Vec::from).collect();
    Transcript { replies, writes: std::mem::take(&mut store.0.lock().unwrap()) }
}

/// Each piece arrives once the gateway has read all of the one before.
struct Client<'a> {
    unread: VecDeque<&'a [u8]>,
    received: &'a mut Vec<u8>,
}

impl Stream for Client<'_> {
    fn poll_peek(&self, _: &mut Context, buffer: &mut ReadBuf) -> Poll<io::Result<usize>> {
        let piece = self.unread.front().copied().unwrap_or_default();
        let length = piece.len().min(buffer.remaining());
        buffer.put_slice(&piece[..length]);
        Poll::Ready(Ok(length))
    }
}

impl AsyncRead for Client<'_> {
    fn poll_read(
        mut self: Pin<&mut Self>,
        context: &mut Context,
        buffer: &mut ReadBuf,
    ) -> Poll<io::Result<()>> {
        self.poll_peek(context, buffer).map_ok(|length| {
            self.unread.front_mut().into_iter().for_each(|piece| piece.advance(length));
            self.unread.pop_front_if(|piece| piece.is_empty());
        })
    }
}

impl AsyncWrite for Client<'_> {
    fn poll_write(
        mut self: Pin<&mut Self>,
        _: &mut Context,
        bytes: &[u8],
    ) -> Poll<io::Result<usize>> {
        self.received.extend_from_slice(bytes);
        Poll::Ready(Ok(bytes.len()))
    }

    fn poll_flush(self: Pin<&mut Self>, _: &mut Context) -> Poll<io::Result<()>> {
        Poll::Ready(Ok(()))
    }

    fn poll_shutdown(self: Pin<&mut Self>, _: &mut Context) -> Poll<io::Result<()>> {
        Poll::Ready(Ok(()))
    }
}

/// A store that only lists its writes. Every answer is the length of that list, so a request that
/// overlaps a write which it should have waited for gets another reply.
#[derive(Clone, Default)]
struct Recorder(Arc<Mutex<Vec<Write>>>);

impl Recorder {
    fn count(&self) -> u64 {
        self.0.lock().unwrap().len() as u64
    }

    /// A write takes effect as late as it can.
    async fn record(self, mut write: Write) -> u64 {
        yield_now().await;
        // A time to live may have been worked out from the clock.
        match &mut write.change {
            Change::Set(value) | Change::Add(value) => value.ttl = None,
            Change::Replace(value) | Change::Cas(value, _) => value.ttl = None,
            Change::Touch(ttl) => *ttl = None,
            _ => {}
        }
        self.0.lock().unwrap().push(write);
        self.count()
    }
}

impl Store for Recorder {
    fn write_by(&self, _: Time, write: Write) -> Call<Outcome<Reply>> {
        let recorded = self.clone().record(write);
        Box::pin(async { Outcome::Response(Ok(Reply::Number(recorded.await))) })
    }

    fn flush_all_by(&self, _: Time, _: Duration) -> Call<Outcome<()>> {
        let change = Change::FlushAll(Duration::ZERO);
        let recorded = self.clone().record(Write { key: Vec::new(), change });
        Box::pin(async {
            recorded.await;
            Outcome::Response(Ok(()))
        })
    }

    /// A read takes effect as early as it can.
    fn read_within(
        &self,
        _: Duration,
        keys: Vec<Bytes>,
        has_room: impl Fn(usize) -> bool + Send + Sync + 'static,
    ) -> Call<Vec<Outcome<Option<Item>>>> {
        let read = |_| {
            let value = self.count().to_string().into_bytes();
            let item = has_room(value.len()).then_some(Item { value, flags: 0, cas: 0 });
            Outcome::Response(Ok(item))
        };
        Box::pin(std::future::ready(keys.iter().map(read).collect()))
    }
}
