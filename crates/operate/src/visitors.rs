//! Bounds the HTTP connections, which would otherwise take all the file descriptors.
//!
//! The oldest gives way to the newest, so that idle connections cannot shut out a health check.

use std::collections::VecDeque;
use std::net::{Shutdown, TcpStream};
use std::os::fd::AsFd;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};

use axum::Router;
use axum::serve::ListenerExt;
use tokio::net::TcpListener;

const CONNECTIONS_MAX: usize = 64;

static DISPLACED: AtomicU64 = AtomicU64::new(0);

/// Serves `routes` to at most 64 connections. It is for programs that have endpoints of their own.
pub async fn serve_http(listener: TcpListener, routes: Router) -> std::io::Result<()> {
    let mut visitors = Visitors::default();
    axum::serve(listener.tap_io(move |stream| visitors.admit(stream)), routes).await
}

/// How many open connections [`serve_http`] has closed to make room, in all of this process.
pub fn displaced_connections() -> u64 {
    DISPLACED.load(Relaxed)
}

/// A second handle on each recent connection, oldest first.
#[derive(Default)]
struct Visitors(VecDeque<TcpStream>);

impl Visitors {
    /// `stream` must not block.
    fn admit(&mut self, stream: &impl AsFd) {
        if self.0.len() == CONNECTIONS_MAX {
            let has_left = self.0.iter().position(|old| matches!(old.peek(&mut [0]), Ok(0)));
            DISPLACED.fetch_add(has_left.is_none().into(), Relaxed);
            let old = self.0.remove(has_left.unwrap_or(0)).expect("the list is full");
            // It fails only if the connection has ended already.
            let _ = old.shutdown(Shutdown::Both);
        }
        self.0.extend(stream.as_fd().try_clone_to_owned().map(TcpStream::from));
    }
}
