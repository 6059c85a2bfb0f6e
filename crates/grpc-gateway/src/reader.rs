//! Tells a client that reads slowly from one that does not read, by what is left in its socket.
//!
//! A socket holds megabytes, and the outcomes are at their end. By then a connection has given back
//! its memory, and holds only its place, as any client may. So it gets all the time that it uses.

use std::os::fd::{AsRawFd, RawFd};
use std::pin::pin;
use std::time::Duration;

use tokio::net::TcpStream;
use tokio::sync::watch;
use tokio::time::error::Elapsed;
use tokio::time::timeout;

use crate::frames::HEAD_BYTES;

/// The ping that a client has not answered, and the GOAWAY that follows.
const FAREWELL_BYTES: usize = 2 * (HEAD_BYTES + 8);

/// It is of use only while its stream is open.
pub(crate) struct Reader {
    socket: RawFd,
    /// It closes when the gateway is stopping.
    leaving: watch::Receiver<()>,
}

impl Reader {
    pub(crate) fn new(stream: &TcpStream, leaving: &watch::Receiver<()>) -> Self {
        Self { socket: stream.as_raw_fd(), leaving: leaving.clone() }
    }

    /// Whether an outcome may be among the bytes that it has yet to take.
    pub(crate) fn is_behind(&self) -> bool {
        self.bytes_left() > FAREWELL_BYTES
    }

    /// Gives `work` that `time`, and as long again whenever the client has taken bytes in it and
    /// has more to take. A gateway that is stopping gives no more, since it has to end.
    pub(crate) async fn allow<T>(
        &self,
        time: Duration,
        work: impl Future<Output = T>,
    ) -> Result<T, Elapsed> {
        let mut work = pin!(work);
        loop {
            let before = self.bytes_left();
            let is_reading = || ![0, before].contains(&self.bytes_left());
            match timeout(time, &mut work).await {
                Err(_) if is_reading() && self.leaving.has_changed().is_ok() => {}
                result => return result,
            }
        }
    }

    fn bytes_left(&self) -> usize {
        oncue_host::unsent_bytes(&self.socket)
    }
}
