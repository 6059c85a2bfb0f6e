//! What a program's own host needs in production, in one line.
//!
//! ```no_run
//! # fn serve(host: oncue::Host) -> Result<(), Box<dyn std::error::Error>> {
//! oncue_operate::start(host, "0.0.0.0:7480".parse()?)?.wait(); // Or `.await`.
//! # Ok(()) }
//! ```
//!
//! That serves `/metrics`, `/ready`, `/healthz` and the `/stats` that `oncue top` reads. It returns
//! once SIGTERM or SIGINT has come and the host has drained. An [`Operator`] adds a name, a check
//! for readiness, the program's own metrics, and things to do before the drain.

mod endpoints;
pub mod metrics;
mod operator;
#[cfg(feature = "policy")]
mod policy;
mod report;
#[cfg(feature = "opentelemetry")]
mod spans;
#[cfg(feature = "tls")]
mod tls;
mod visitors;

use std::net::SocketAddr;

pub use endpoints::check_attached;
use oncue::{Error, Host};
pub use operator::{Operated, Operator};
#[cfg(feature = "policy")]
pub use policy::Policy;
pub use report::{Report, Usage};
#[cfg(feature = "opentelemetry")]
pub use spans::record_spans;
#[cfg(feature = "tls")]
pub use tls::{Acceptor, Tls};
pub use visitors::{displaced_connections, serve_http};

/// Operates `host`, with its endpoints at `http`. They have no authentication.
pub fn start(host: Host, http: SocketAddr) -> Result<Operated, Error> {
    Ok(Operator::bind(http)?.start(host))
}
