//! A client that speaks TLS.

use std::io;
use std::time::Duration;

use futures_lite::future::poll_once;
use tokio::io::AsyncWriteExt;
use tokio::net::TcpStream;
use tokio_rustls::TlsAcceptor;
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
}

pub(crate) async fn accept<'a>(
    acceptor: &TlsAcceptor,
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
