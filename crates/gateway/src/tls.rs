//! A client that speaks TLS.

use std::io;
use std::pin::Pin;
use std::task::{Context, Poll};
use std::time::Duration;

use futures_lite::future::poll_once;
use oncue_operate::Acceptor;
use tokio::io::{AsyncRead, AsyncWriteExt, ReadBuf};
use tokio::net::TcpStream;
use tokio_rustls::rustls::Error;
use tokio_rustls::server::TlsStream;

use crate::socket::Stream;

/// A stranger holds a seat, and holds up a stop, for no longer than this.
const HANDSHAKE_TIME: Duration = Duration::from_secs(5);

/// One record. What waits here to be sent is charged to nobody.
const UNSENT_BYTES_MAX: usize = 16 << 10;

pub(crate) type Secured<'a> = TlsStream<&'a mut TcpStream>;

impl Stream for &mut Secured<'_> {
    /// rustls reads on until it has over a record's worth of text, and may have part of another.
    const HELD_BYTES_MAX: usize = 64 << 10;

    fn tcp(&self) -> Option<&TcpStream> {
        Some(self.get_ref().0)
    }

    /// It sees only the rest of the record that is being read.
    fn peek(&mut self, buffer: &mut [u8]) -> usize {
        let mut text = self.get_mut().1.reader().into_first_chunk().unwrap_or_default();
        io::Read::read(&mut text, buffer).unwrap_or(0)
    }

    fn holds_input(&mut self) -> bool {
        self.get_mut().1.reader().into_first_chunk().is_ok_and(|text| !text.is_empty())
    }

    /// tokio-rustls reports a failure ahead of the text that it decrypted in the same read, and
    /// after that text it would wait for more. The session remembers the failure.
    fn poll_input(&mut self, context: &mut Context, buffer: &mut ReadBuf) -> Poll<io::Result<()>> {
        let result = Pin::new(&mut **self).poll_read(context, buffer);
        if let Poll::Ready(Ok(())) = result {
            return result;
        } else if self.holds_input() {
            return Pin::new(self).poll_read(context, buffer);
        }
        match self.get_mut().1.process_new_packets() {
            // OpenSSL answers a bare hang-up so. All that its client has sent has come before.
            Err(Error::AlertReceived(_)) => Poll::Ready(Ok(())),
            Err(error) => Poll::Ready(Err(io::Error::new(io::ErrorKind::InvalidData, error))),
            Ok(_) => result,
        }
    }
}

pub(crate) async fn accept<'a>(
    acceptor: &Acceptor,
    stream: &'a mut TcpStream,
) -> io::Result<Box<Secured<'a>>> {
    let handshake = tokio::time::timeout(HANDSHAKE_TIME, acceptor.accept(stream));
    // It is large, and would be part of every plain connection's task.
    let mut stream = Box::new(Box::pin(handshake).await??);
    stream.get_mut().1.set_buffer_limit(Some(UNSENT_BYTES_MAX));
    Ok(stream)
}

/// Tells the client that no reply was cut off, if its socket has room for that.
pub(crate) async fn say_goodbye(stream: &mut Secured<'_>) {
    stream.get_mut().1.send_close_notify();
    poll_once(stream.flush()).await;
}
