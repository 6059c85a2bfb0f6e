//! Decides how long to wait for a client that has outcomes to read.
//!
//! A frozen client's kernel still answers, and nobody can know whether the client will wake. So it
//! keeps its place for as long as no other needs that. Otherwise it must be reading, which shows in
//! what is left in its socket: that holds megabytes, and the outcomes are at their end.

use std::os::fd::{AsRawFd, RawFd};
use std::pin::pin;
use std::time::Duration;

use tokio::net::TcpStream;
use tokio::sync::watch;
use tokio::time::error::Elapsed;
use tokio::time::{Instant, sleep, timeout};

/// It is of use only while its stream is open.
pub(crate) struct Reader<'a> {
    socket: RawFd,
    /// It closes when the gateway is stopping.
    leaving: watch::Receiver<()>,
    /// Whether a call of this client may have run, and the gateway has a free place for another.
    may_stay: &'a (dyn Fn() -> bool + Sync),
}

impl<'a> Reader<'a> {
    pub(crate) fn new(
        stream: &TcpStream,
        leaving: &watch::Receiver<()>,
        may_stay: &'a (dyn Fn() -> bool + Sync),
    ) -> Self {
        Self { socket: stream.as_raw_fd(), leaving: leaving.clone(), may_stay }
    }

    /// Whether it has no time limit at present.
    pub(crate) fn is_spared(&self) -> bool {
        !self.is_stopping() && (self.may_stay)()
    }

    /// Gives `work` that `time`, and as long again whenever the client is spared, or has taken
    /// bytes in it and has more to take. A gateway that is stopping gives no more, as it must end.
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
                Err(_) if self.is_spared() || is_reading() && !self.is_stopping() => {}
                result => return result,
            }
        }
    }

    /// Ends once the client has gone for `time` with no waiting byte taken, and unspared.
    pub(crate) async fn until_stuck(&self, time: Duration, moment: Duration) {
        let (mut since, mut before) = (Instant::now(), 0);
        while since.elapsed() < time {
            sleep(moment).await;
            let left = if self.is_spared() { 0 } else { self.bytes_left() };
            if left == 0 || left != before {
                (since, before) = (Instant::now(), left);
            }
        }
    }

    pub(crate) fn bytes_left(&self) -> usize {
        oncue_host::unsent_bytes(&self.socket)
    }

    fn is_stopping(&self) -> bool {
        self.leaving.has_changed().is_err()
    }
}
