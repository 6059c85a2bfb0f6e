//! A client's socket and its two buffers, which take no memory while the client is idle.

use std::io;
use std::mem::MaybeUninit;
use std::pin::Pin;
use std::sync::Arc;
use std::task::{Context, Poll, ready};
use std::time::Duration;

use bytes::BytesMut;
use oncue::Time;
use tokio::io::{AsyncRead, AsyncWrite, Join, ReadBuf};
use tokio::net::TcpStream;
use tokio::time::{Instant, Sleep, sleep_until};

use crate::arrival::Unread;
use crate::clock;
use crate::memory::{Account, Charge};
use crate::tcp;

/// The most that is read at once, and how much output gathers before it is sent.
const INPUT_BYTES_MAX: usize = 32 << 10;
const OUTPUT_BYTES_MAX: usize = 64 << 10;

/// Both, while the pool is low. That leaves most of the allowance for the requests themselves.
const SCARCE_BYTES_MAX: usize = 2 << 10;

/// How long a client may sit on borrowed memory while the pool is low.
const HOARDING_MAX: Duration = Duration::from_secs(2);

/// Less than this is mostly sent in one flight, from which no sender judges the path.
const ACKNOWLEDGED_BYTES_MIN: usize = 8 << 10;

/// The way to a client.
pub(crate) trait Stream: AsyncRead + AsyncWrite + Unpin {
    /// The socket beneath it, if there is one.
    fn tcp(&self) -> Option<&TcpStream>;

    /// How much input lies in that.
    fn unread_bytes(&self) -> usize {
        self.tcp().map_or(0, tcp::unread_bytes)
    }

    /// Copies the start of the input that has come, and takes none. Returns how much it copied.
    fn peek(&mut self, buffer: &mut [u8]) -> usize {
        self.tcp().map_or(0, |stream| tcp::peek(stream, buffer))
    }

    /// How much input it may have taken from its socket, and not given out yet.
    const HELD_BYTES_MAX: usize = 0;

    /// Whether it has any such input now.
    fn holds_input(&mut self) -> bool {
        false
    }

    /// Reads, and fails only once it has given out all that came before the failure.
    fn poll_input(&mut self, context: &mut Context, buffer: &mut ReadBuf) -> Poll<io::Result<()>> {
        Pin::new(self).poll_read(context, buffer)
    }
}

impl Stream for &mut TcpStream {
    fn tcp(&self) -> Option<&TcpStream> {
        Some(self)
    }
}

/// One that is in memory, from [`tokio::io::join`].
impl<Input: AsyncRead + Unpin, Output: AsyncWrite + Unpin> Stream for Join<Input, Output> {
    fn tcp(&self) -> Option<&TcpStream> {
        None
    }
}

pub(crate) fn in_memory(stream: impl AsyncRead + AsyncWrite) -> impl Stream {
    let (input, output) = tokio::io::split(stream);
    tokio::io::join(input, output)
}

/// Both buffers are charged to the connection's account.
pub(crate) struct Socket<Client> {
    stream: Client,
    account: Arc<Account>,
    pub(crate) input: BytesMut,
    pub(crate) output: Vec<u8>,
    input_charge: Charge,
    output_charge: Charge,
    /// How much input there was when its buffer was last made or filled.
    received_bytes: usize,
    /// How much has come since a reply last left, with what there was of a request by then.
    unanswered_bytes: usize,
    /// How much of the output has left.
    sent_bytes: usize,
    /// The client takes no more output. What it sent before it left can still be read.
    is_deaf: bool,
    /// The kernel reports a reset only once. If a write has met it, reads find a plain end.
    reset: Option<io::ErrorKind>,
    /// Since when the client has taken none of the output.
    blocked_since: Option<Time>,
    /// When it was first slow since a request was last whole, or still small. Bytes that trickle
    /// after that do not move it.
    slow_since: Option<Instant>,
    hoarding_timer: Option<Pin<Box<Sleep>>>,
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
            unanswered_bytes: 0,
            sent_bytes: 0,
            is_deaf: false,
            reset: None,
            blocked_since: None,
            slow_since: None,
            hoarding_timer: None,
        }
    }

    /// Adds up to `bytes_max` to the input, and says how many. None means that the client has left.
    pub(crate) fn poll_receive(
        &mut self,
        context: &mut Context,
        bytes_max: usize,
    ) -> Poll<io::Result<usize>> {
        let mut space = [const { MaybeUninit::uninit() }; INPUT_BYTES_MAX];
        let size = if self.account.is_pool_low() { SCARCE_BYTES_MAX } else { INPUT_BYTES_MAX };
        let mut buffer = ReadBuf::uninit(&mut space[..size.min(bytes_max)]);
        let result = ready!(self.stream.poll_input(context, &mut buffer));
        if let Some(kind) = self.reset.filter(|_| buffer.filled().is_empty()) {
            return Poll::Ready(Err(kind.into()));
        }
        result?;
        if !self.account.is_borrowing() {
            self.slow_since = None;
        }
        self.input.extend_from_slice(buffer.filled());
        self.received_bytes = self.input.len();
        self.unanswered_bytes += buffer.filled().len();
        Poll::Ready(Ok(buffer.filled().len()))
    }

    /// A copy of the input, with up to `bytes_max` of what the next reads would add to it.
    pub(crate) fn look_ahead(&mut self, bytes_max: usize) -> BytesMut {
        let (mut copy, start) = (self.input.clone(), self.input.len());
        copy.resize(start + bytes_max, 0);
        let bytes = self.stream.peek(&mut copy[start..]);
        copy.truncate(start + bytes);
        copy
    }

    /// A large request must not [wait for its reply](crate::tcp) to be acknowledged.
    pub(crate) fn acknowledge_if_large(&self) {
        if self.unanswered_bytes >= ACKNOWLEDGED_BYTES_MIN {
            self.stream.tcp().into_iter().for_each(tcp::acknowledge);
        }
    }

    pub(crate) fn unread_bytes(&self) -> usize {
        self.stream.unread_bytes()
    }

    /// Of a stream that is in memory, nothing shows that it has not stopped its client.
    pub(crate) fn unread(&self) -> Unread {
        let bytes = self.unread_bytes();
        let is_full = self.tcp().is_none_or(|stream| tcp::may_have_shut_window(stream, bytes));
        Unread { bytes: bytes + Client::HELD_BYTES_MAX, is_full }
    }

    /// Whether anything has come that is not yet a whole request.
    pub(crate) fn has_more_input(&mut self) -> bool {
        !self.input.is_empty() || self.stream.holds_input() || self.unread_bytes() > 0
    }

    /// Whether a read would find anything, as far as tokio has heard. It takes no system call.
    pub(crate) fn may_have_input(&self, context: &mut Context) -> bool {
        self.tcp().is_none_or(|it| it.poll_read_ready(context).is_ready())
    }

    /// When the last input came, at the latest.
    pub(crate) fn last_arrival(&self) -> Time {
        let age = self.tcp().map_or(Duration::ZERO, tcp::input_age);
        clock::now() - age
    }

    pub(crate) fn segments_received(&self) -> Option<u32> {
        tcp::segments_received(self.tcp()?)
    }

    pub(crate) fn tcp(&self) -> Option<&TcpStream> {
        self.stream.tcp()
    }

    pub(crate) fn is_end_acknowledged(&self) -> bool {
        self.tcp().is_none_or(tcp::is_end_acknowledged)
    }

    pub(crate) fn blocked_since(&self) -> Option<Time> {
        self.blocked_since
    }

    pub(crate) fn give_up_output(&mut self) {
        self.is_deaf = true;
    }

    pub(crate) fn is_deaf(&self) -> bool {
        self.is_deaf
    }

    /// The time until now does not count as the client's hoarding.
    pub(crate) fn excuse_wait(&mut self) {
        (self.slow_since, self.hoarding_timer) = (None, None);
    }

    /// Makes room for input of `bytes` in all, unless there is no memory for that.
    pub(crate) fn try_reserve(&mut self, bytes: usize) -> bool {
        let has_room = self.input_charge.try_add(bytes.saturating_sub(self.input.capacity()));
        if has_room {
            let so_far = std::mem::replace(&mut self.input, BytesMut::with_capacity(bytes));
            self.input.extend_from_slice(&so_far);
            self.excuse_wait();
        }
        has_room
    }

    pub(crate) fn note_whole_request(&mut self) {
        self.excuse_wait();
        // The request is about to be charged for what it has taken.
        self.has_room_for_input();
    }

    /// Frees the input that has been used. Says whether there is room to keep the rest.
    pub(crate) fn has_room_for_input(&mut self) -> bool {
        if self.input.len() < self.received_bytes {
            self.input = BytesMut::from(&self.input[..]);
            self.received_bytes = self.input.len();
        }
        self.input_charge.set(self.input.capacity())
    }

    pub(crate) fn output_bytes_max(&self) -> usize {
        if self.account.is_pool_low() { SCARCE_BYTES_MAX } else { OUTPUT_BYTES_MAX }
    }

    /// Is ready once all the output has left, or never can.
    pub(crate) fn poll_send(&mut self, context: &mut Context) -> Poll<()> {
        while self.sent_bytes < self.output.len() && !self.is_deaf {
            match Pin::new(&mut self.stream).poll_write(context, &self.output[self.sent_bytes..]) {
                Poll::Ready(Ok(0)) => self.is_deaf = true,
                Poll::Ready(Err(error)) => self.note_failed_write(&error),
                Poll::Ready(Ok(bytes)) => {
                    self.sent_bytes += bytes;
                    self.blocked_since = None;
                    self.unanswered_bytes = self.input.len();
                }
                Poll::Pending => return self.note_blocked(),
            }
        }
        // TLS keeps the end of what it has taken.
        if self.sent_bytes > 0 && !self.is_deaf {
            let Poll::Ready(flushed) = Pin::new(&mut self.stream).poll_flush(context) else {
                return self.note_blocked();
            };
            flushed.unwrap_or_else(|error| self.note_failed_write(&error));
        }
        (self.output, self.sent_bytes, self.blocked_since) = (Vec::new(), 0, None);
        self.output_charge.set(0);
        Poll::Ready(())
    }

    fn note_failed_write(&mut self, error: &io::Error) {
        self.is_deaf = true;
        // The first follows the client's own end, and the second leaves its cause for a read.
        if !matches!(error.kind(), io::ErrorKind::BrokenPipe | io::ErrorKind::NotConnected) {
            self.reset = Some(error.kind());
        }
    }

    fn note_blocked(&mut self) -> Poll<()> {
        self.blocked_since.get_or_insert_with(clock::now);
        self.output_charge.set(self.output.capacity());
        Poll::Pending
    }

    /// Tells the client that the connection is over, ahead of closing it. One that may never read
    /// is not sent TLS's own word for that: by closing with it unread, it would lose all that it
    /// had yet to send. Dalli needs the word, or it takes the gateway to be down.
    pub(crate) fn hang_up(&mut self, context: &mut Context, may_never_read: bool) {
        if self.is_deaf {
            return;
        }
        if let Some(stream) = self.stream.tcp().filter(|_| may_never_read) {
            tcp::stop_sending(stream);
            self.is_deaf = true;
        } else if let Poll::Ready(result) = Pin::new(&mut self.stream).poll_shutdown(context) {
            self.is_deaf = true;
            result.unwrap_or_else(|error| self.note_failed_write(&error));
        }
    }

    /// A client may be as slow as it likes, unless it holds memory that others need.
    pub(crate) fn poll_hoarding(
        &mut self,
        context: &mut Context,
        is_slow: bool,
    ) -> Poll<io::Error> {
        if !is_slow || !self.account.is_borrowing() {
            self.hoarding_timer = None;
            return Poll::Pending;
        }
        let due_at = *self.slow_since.get_or_insert_with(Instant::now) + HOARDING_MAX;
        let timer = self.hoarding_timer.get_or_insert_with(|| Box::pin(sleep_until(due_at)));
        loop {
            ready!(timer.as_mut().poll(context));
            if self.account.is_pool_low() {
                return Poll::Ready(io::ErrorKind::OutOfMemory.into());
            }
            timer.as_mut().reset(Instant::now() + HOARDING_MAX);
        }
    }
}
