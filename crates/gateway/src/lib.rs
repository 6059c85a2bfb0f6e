//! The memcached text protocol in front of the replicated store, for clients in any language.
//!
//! [`parser`] turns bytes into requests, with no I/O. Each connection starts its requests in an
//! order that keeps the store's promises, and answers them in the order asked. `docs/gateway.md`
//! says what a client can count on.

mod connection;
mod fan_out;
pub mod parser;
mod reply;
mod stats;
mod window;

use std::sync::Arc;
use std::time::Duration;

use oncue_cache::Session;
use tokio::net::TcpListener;
use tokio::sync::Semaphore;

use connection::Connection;
use stats::{Counter, Stats};

/// Long enough for some connections to close, when there are no file descriptors left.
const PAUSE_AFTER_FAILED_ACCEPT: Duration = Duration::from_millis(100);

/// Serves up to `connections_max` clients at once, each as a sibling of `session`.
pub async fn serve(listener: TcpListener, session: Session, connections_max: usize) -> ! {
    let stats = Arc::new(Stats::new(connections_max));
    let seats = Arc::new(Semaphore::new(connections_max));
    loop {
        let stream = match listener.accept().await {
            Ok((stream, _)) => stream,
            Err(error) => {
                tracing::warn!("cannot accept a connection: {error}; check `ulimit -n`");
                tokio::time::sleep(PAUSE_AFTER_FAILED_ACCEPT).await;
                continue;
            }
        };
        let Ok(seat) = seats.clone().try_acquire_owned() else {
            stats.add(Counter::RejectedConnections, 1);
            tokio::spawn(connection::turn_away(stream));
            continue;
        };
        let connection = Connection::new(stream, session.sibling(), stats.clone());
        tokio::spawn(async move {
            if let Err(error) = connection.run().await {
                tracing::debug!("a connection broke: {error}");
            }
            drop(seat);
        });
    }
}
