//! Lets clients in.

use std::io::{self, Write};
use std::pin::pin;
use std::sync::Arc;
use std::time::Duration;

use futures_util::future::{Either, select};
use oncue_cache::Session;
use tokio::net::{TcpListener, TcpStream};

use crate::seats::Seats;
use crate::stats::Counter;
use crate::{Shared, clock, serve_tcp, tcp};

/// Long enough for some connections to close, when there are no file descriptors left.
const PAUSE_AFTER_FAILED_ACCEPT: Duration = Duration::from_millis(100);

/// Many round trips within a data centre.
const HANDSHAKE_TIME: Duration = Duration::from_millis(5);

pub(crate) struct Door<'a> {
    session: Session,
    shared: &'a Arc<Shared>,
    seats: &'a mut Seats,
    was_full: bool,
}

impl<'a> Door<'a> {
    pub(crate) fn new(session: Session, shared: &'a Arc<Shared>, seats: &'a mut Seats) -> Self {
        Self { session, shared, seats, was_full: false }
    }

    /// Returns what `stop` does. It never does so with a client in its hands.
    pub(crate) async fn keep_open<T>(
        &mut self,
        listener: &TcpListener,
        stop: impl Future<Output = T>,
    ) -> T {
        let mut stop = pin!(stop);
        loop {
            match select(stop.as_mut(), pin!(listener.accept())).await {
                Either::Left((output, _)) => return output,
                Either::Right((Ok((stream, _)), _)) => self.admit(stream).await,
                Either::Right((Err(error), _)) => {
                    tracing::warn!("cannot accept a connection: {error}; check `ulimit -n`");
                    tokio::time::sleep(PAUSE_AFTER_FAILED_ACCEPT).await;
                }
            }
        }
    }

    /// First lets in those who are in the backlog, since the kernel has acknowledged their writes.
    pub(crate) async fn close(mut self, listener: TcpListener) {
        if let Err(error) = self.admit_backlog(listener).await {
            tracing::warn!("cannot accept the last connections: {error}");
            self.shared.note_cut_short();
        }
    }

    async fn admit_backlog(&mut self, listener: TcpListener) -> io::Result<()> {
        if let Err(error) = tcp::stop_handshakes(&listener) {
            tracing::warn!("a client that connects just as the port closes will be reset: {error}");
        }
        tokio::time::sleep(HANDSHAKE_TIME).await;
        // Tokio's would say that it is empty on what it last heard from the kernel.
        let listener = listener.into_std()?;
        loop {
            let stream = match listener.accept() {
                Err(error) if error.kind() == io::ErrorKind::WouldBlock => return Ok(()),
                accepted => accepted?.0,
            };
            stream.set_nonblocking(true)?;
            self.admit(TcpStream::from_std(stream)?).await;
        }
    }

    async fn admit(&mut self, stream: TcpStream) {
        let is_full = !self.seats.make_room(clock::now()).await;
        if !std::mem::replace(&mut self.was_full, is_full) && is_full {
            let limit = self.shared.connections_max;
            tracing::warn!("turning away connections beyond {limit}; raise --connections-max");
        }
        if is_full {
            self.shared.stats.add(Counter::RejectedConnections, 1);
            self.shared.note_cut_short();
            // It may have left already.
            let _ = turn_away(stream);
            return;
        }
        let (session, shared) = (self.session.clone(), Arc::clone(self.shared));
        self.seats.take(clock::now(), |progress| async move {
            if let Err(error) = serve_tcp(stream, session, &shared, progress).await {
                let is_cut_off = error.kind() == io::ErrorKind::OutOfMemory;
                shared.stats.add(Counter::CutOffConnections, is_cut_off.into());
                tracing::debug!("a connection broke: {error}");
            }
        });
    }
}

/// A new socket has room for one line, so this does not wait.
fn turn_away(stream: TcpStream) -> io::Result<()> {
    stream.into_std()?.write_all(b"ERROR Too many open connections\r\n")
}
