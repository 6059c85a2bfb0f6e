//! A client's socket and its two buffers, which take no memory while the client is idle.
//!
//! Input is first copied with `MSG_PEEK`, and leaves the socket only once it has been used. So
//! requests that the connection is not ready for stay there, and TCP holds their client back.

use std::future::poll_fn;
use std::io;
use std::mem::MaybeUninit;
use std::pin::Pin;
use std::sync::Arc;
use std::task::{Context, Poll, ready};
use std::time::{Duration, Instant};

use bytes::BytesMut;
use futures_lite::future::poll_once;
use tokio::io::{AsyncRead, AsyncWrite, AsyncWriteExt, ReadBuf};
use tokio::net::TcpStream;

use crate::memory::{Account, Charge};

/// How much is read at once, and how much output gathers before it is sent.
const BUFFER_BYTES: usize = 32 * 1024;

/// How much is read at once while the pool is low. It leaves most of the allowance for the reply.
const SMALL_READ_BYTES: usize = 2 * 1024;

/// How long a client may sit on borrowed memory while the pool is low.
const HOARDING_MAX: Duration = Duration::from_secs(2);

/// What a connection needs of TCP. A fuzzer has one of its own, to choose where reads end.
pub trait Stream: AsyncRead + AsyncWrite + Unpin {
    /// As [`TcpStream::poll_peek`].
    fn poll_peek(&self, context: &mut Context, buffer: &mut ReadBuf) -> Poll<io::Result<usize>>;
}

impl Stream for TcpStream {
    fn poll_peek(&self, context: &mut Context, buffer: &mut ReadBuf) -> Poll<io::Result<usize>> {
        TcpStream::poll_peek(self, context, buffer)
    }
}

/// Both buffers are charged to the connection's account.
pub(crate) struct Socket<Client> {
    stream: Client,
    account: Arc<Account>,
    pub(crate) input: BytesMut,
    pub(crate) output: Vec<u8>,
    /// Also covers the values that have been taken from the input, until [`Socket::trim_input`].
    input_charge: Charge,
    output_charge: Charge,
    /// How much input there was after the last read.
    received_bytes: usize,
    /// How much of that is also still in the socket.
    peeked_bytes: usize,
    /// When a request was last whole, or still small. Bytes that trickle after that do not move it.
    pub(crate) request_at: Instant,
    /// How long sends have waited for the client to read, since the last [`Socket::peek`].
    pub(crate) blocked_for: Duration,
}

impl<Client: Stream> Socket<Client> {
    pub(crate) fn new(stream: Client, account: &Arc<Account>) -> Self {
        Self {
            stream,
            account: Arc::clone(account),
            input: BytesMut::new(),
            output: Vec::new(),
            input_charge: Charge::new(account),
            output_charge: Charge::new(account),
            received_bytes: 0,
            peeked_bytes: 0,
            request_at: Instant::now(),
            blocked_for: Duration::ZERO,
        }
    }

    /// Waits for more input. Returns false once the client has left.
    pub(crate) async fn peek(&mut self) -> io::Result<bool> {
        assert_eq!(self.peeked_bytes, 0, "these bytes would be seen twice");
        let read = poll_fn(|context| {
            let mut space = [MaybeUninit::uninit(); BUFFER_BYTES];
            let size = if self.account.is_pool_low() { SMALL_READ_BYTES } else { BUFFER_BYTES };
            let mut buffer = ReadBuf::uninit(&mut space[..size]);
            self.peeked_bytes = ready!(self.stream.poll_peek(context, &mut buffer))?;
            self.input.extend_from_slice(buffer.filled());
            Poll::Ready(Ok(!buffer.filled().is_empty()))
        });
        let has_more = unless_hoarding(read, &self.account, self.request_at).await?;
        if !self.account.is_borrowing() {
            self.request_at = Instant::now();
        }
        (self.received_bytes, self.blocked_for) = (self.input.len(), Duration::ZERO);
        self.input_charge.set(self.input.capacity());
        Ok(has_more)
    }

    /// Forgets the input, so that the next [`Socket::peek`] begins with the last `bytes` again.
    pub(crate) fn leave_unread(&mut self, bytes: usize) {
        self.peeked_bytes = self.peeked_bytes.checked_sub(bytes).expect("they are in the socket");
        self.input.clear();
    }

    /// Takes the bytes that were peeked at out of the socket.
    pub(crate) async fn consume(&mut self) -> io::Result<()> {
        poll_fn(|context| {
            let mut space = [MaybeUninit::uninit(); BUFFER_BYTES];
            while self.peeked_bytes > 0 {
                let mut buffer = ReadBuf::uninit(&mut space[..self.peeked_bytes]);
                ready!(Pin::new(&mut self.stream).poll_read(context, &mut buffer))?;
                if buffer.filled().is_empty() {
                    return Poll::Ready(Err(io::ErrorKind::UnexpectedEof.into()));
                }
                self.peeked_bytes -= buffer.filled().len();
            }
            Poll::Ready(Ok(()))
        })
        .await
    }

    /// Frees the input that has been used. Says whether there is room to keep the rest.
    pub(crate) fn trim_input(&mut self) -> bool {
        if self.input.len() < self.received_bytes {
            self.input = BytesMut::from(&self.input[..]);
        }
        self.input_charge.set(self.input.capacity())
    }

    pub(crate) async fn send_if_full(&mut self) -> io::Result<()> {
        let has_room = self.output_charge.set(self.output.capacity());
        if self.output.len() < BUFFER_BYTES && has_room { Ok(()) } else { self.send().await }
    }

    /// A client that does not read stops here, and so stops being read.
    pub(crate) async fn send(&mut self) -> io::Result<()> {
        let output = std::mem::take(&mut self.output);
        let mut rest = &output[..];
        poll_once(self.stream.write_all_buf(&mut rest)).await.transpose()?;
        if !rest.is_empty() {
            let blocked_at = Instant::now();
            unless_hoarding(self.stream.write_all(rest), &self.account, self.request_at).await?;
            self.blocked_for += blocked_at.elapsed();
        }
        self.output_charge.set(0);
        Ok(())
    }
}

/// A client may be as slow as it likes, unless it holds memory that others need.
async fn unless_hoarding<T>(
    transfer: impl Future<Output = io::Result<T>>,
    account: &Account,
    since: Instant,
) -> io::Result<T> {
    let cut_off = async {
        if !account.is_borrowing() {
            return std::future::pending().await;
        }
        tokio::time::sleep_until((since + HOARDING_MAX).into()).await;
        while !account.is_pool_low() {
            tokio::time::sleep(HOARDING_MAX).await;
        }
        Err(io::ErrorKind::OutOfMemory.into())
    };
    futures_lite::future::or(transfer, cut_off).await
}
