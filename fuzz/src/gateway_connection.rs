//! A gateway's connection gives the same replies, and makes the same writes, however its requests
//! are cut into reads and however long the store's calls take: those that it gives when each
//! request is answered before the next arrives.
//!
//! The parser's target cannot show that, since it is the connection that lets requests overlap.

use std::collections::VecDeque;
use std::io;
use std::pin::Pin;
use std::task::{Context, Poll};
use std::time::Duration;

use bytes::Buf;
use oncue_gateway::{Limits, serve_one};
use tokio::io::{AsyncRead, AsyncWrite, ReadBuf};

use crate::gateway_binary::{self, ends_connection};
use crate::gateway_store::Model;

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

pub(crate) fn compare(pieces: &[&[u8]]) {
    // No request runs out of time, however slow the machine.
    let limits = Limits { timeout: Duration::from_secs(3600), ..Limits::default() };
    let stream = pieces.concat();
    let lines = Vec::from_iter(stream.split_inclusive(|&byte| byte == b'\n'));
    let in_turn = converse(&lines, 0, limits);
    // The requests behind such a close have no reply, and may or may not have started.
    let is_cut = in_turn.replies.first() == Some(&gateway_binary::RESPONSE_MAGIC)
        && lasting_part(&in_turn.replies).last().is_some_and(|it| ends_connection(it));
    for (pieces, seed) in [(&[&stream[..]][..], 1), (pieces, 1 + pieces[0].len() as u64)] {
        let pipelined = converse(pieces, seed, limits);
        let is_same = lasting_part(&pipelined.replies) == lasting_part(&in_turn.replies);
        assert!(is_same, "pipelining changed the replies");
        assert!(is_cut || pipelined.contents == in_turn.contents, "pipelining changed the writes");
    }
    // With no memory to borrow, the cuts do decide what is refused. But nothing may panic.
    converse(pieces, 1, Limits { buffer_bytes: 0, ..limits });
}

pub(crate) struct Transcript {
    pub(crate) replies: Vec<u8>,
    pub(crate) contents: u64,
}

pub(crate) fn converse(pieces: &[&[u8]], seed: u64, limits: Limits) -> Transcript {
    let unread = pieces.iter().copied().collect();
    let (mut received, store) = (Vec::new(), Model::new(seed));
    let client = Client { unread, received: &mut received };
    let runtime = tokio::runtime::Builder::new_current_thread().enable_time().build().unwrap();
    runtime.block_on(serve_one(client, store.clone(), limits)).expect("the client never fails");
    Transcript { replies: received, contents: store.contents() }
}

/// Statistics tell the time, and so can a time to live that was given as a date.
fn lasting_part(replies: &[u8]) -> Vec<Vec<u8>> {
    if replies.first() == Some(&gateway_binary::RESPONSE_MAGIC) {
        return gateway_binary::lasting_part(replies);
    }
    let lines = replies.split_inclusive(|&byte| byte == b'\n');
    lines.filter(|line| !line.starts_with(b"STAT ")).map(timeless).collect()
}

/// Blanks the seconds of each `t` flag in a meta command's reply, and leaves every other byte.
fn timeless(line: &[u8]) -> Vec<u8> {
    let is_meta = line.starts_with(b"VA ") || line.starts_with(b"HD ");
    let words = line.split_inclusive(|&byte| byte == b' ');
    let blank = |word: &[u8]| {
        let is_time = is_meta && word.starts_with(b"t");
        Vec::from_iter(word.iter().copied().filter(|byte| !(is_time && byte.is_ascii_digit())))
    };
    words.flat_map(blank).collect()
}

/// Each piece arrives once the gateway has read all of the one before, and found no more.
struct Client<'a> {
    unread: VecDeque<&'a [u8]>,
    received: &'a mut Vec<u8>,
}

impl AsyncRead for Client<'_> {
    fn poll_read(
        mut self: Pin<&mut Self>,
        context: &mut Context,
        buffer: &mut ReadBuf,
    ) -> Poll<io::Result<()>> {
        if self.unread.pop_front_if(|piece| piece.is_empty()).is_some() {
            context.waker().wake_by_ref();
            return Poll::Pending;
        }
        if let Some(piece) = self.unread.front_mut() {
            let length = piece.len().min(buffer.remaining());
            buffer.put_slice(&piece[..length]);
            piece.advance(length);
        }
        Poll::Ready(Ok(()))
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
