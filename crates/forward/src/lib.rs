//! Serves an unchanged gRPC server as a service on oncue. `oncue host --forward` runs this.
//!
//! The service has [slots](oncue::Slots) for each of the server's processes that is healthy, so the
//! host admits only the calls that one of them can start. Each call is then one stream of HTTP/2.
//!
//! | module | its job |
//! |---|---|
//! | `pool` | which process gets a call, and how many slots there are |
//! | `lines` | which of a process's connections a call gets |
//! | `connection` | one such connection |
//! | `health` | checking one process's health |
//! | `exchange` | one unary call |
//! | `relay` | one streaming call, which takes no slot |
//! | `ending` | the status of a call that fails, and whether it may have run |

mod connection;
mod ending;
mod exchange;
#[doc(hidden)]
pub mod fuzzing;
mod health;
mod lines;
mod pool;
mod relay;
#[cfg(test)]
mod tests;

use std::net::SocketAddr;
use std::num::NonZero;
use std::sync::Arc;

use http::{Request, Response};
use oncue::{Context, Error, Service, Time};
use oncue_tonic::{IsStream, Schema, Server, WholeBody};
use tokio::sync::watch;
use tonic::Status;
use tonic::body::Body;

use self::ending::Fault;
use self::exchange::Call;
use self::pool::Pool;
use self::relay::{Relay, Upload};

/// A call may be sent once for each process, and once more, since a fault may be one connection's.
const SPARE_TRIES: usize = 1;

/// A gRPC service, and the processes that serve it. Clones share their connections.
#[derive(Clone)]
pub struct Forwarder {
    pool: Arc<Pool>,
    schema: Option<Schema>,
    /// Each process's checks end with the last clone.
    _checks: Arc<tokio::task::JoinSet<()>>,
}

impl Forwarder {
    /// Connects to the processes at `addresses`, which each work on `slots` calls of the service
    /// `name` at once. Without a `schema` every method is a write.
    ///
    /// # Panics
    /// Outside a tokio runtime.
    pub fn start(
        name: &'static str,
        addresses: &[SocketAddr],
        slots: NonZero<u16>,
        schema: Option<Schema>,
    ) -> Self {
        let pool = Arc::new(Pool::new(name, addresses, slots));
        let checks = (0..addresses.len()).map(|index| health::keep(Arc::clone(&pool), index));
        Self { _checks: Arc::new(checks.collect()), pool, schema }
    }

    /// The service's full name.
    pub fn name(&self) -> &'static str {
        self.pool.name
    }

    /// The service, to add to a host.
    pub fn service(&self) -> Result<Service, Error> {
        let service = match &self.schema {
            Some(schema) => schema.service_named(self.name(), self.clone())?,
            None => oncue_tonic::service_without_schema(self.name(), self.clone()),
        };
        Ok(service.slots(self.pool.slots.clone()))
    }

    /// Whether any process has passed its last health check. One that has paused since still has.
    pub fn is_up(&self) -> watch::Receiver<bool> {
        self.pool.is_up.subscribe()
    }
}

impl Server for Forwarder {
    type Body = Body;

    const IS_PROXY: bool = true;

    async fn answer(self, request: Request<Body>) -> Result<Response<Body>, Status> {
        let context = request.extensions().get::<Context>().expect("a handler has its context");
        let deadline = context.deadline();
        let is_read = self.schema.as_ref().is_some_and(|it| it.is_read(request.uri().path()));
        if request.extensions().get::<IsStream>().is_some() {
            return Box::pin(self.relay(request, deadline, is_read)).await;
        }
        let response = self.call(Call::of(request, deadline).await?, is_read).await?;
        Ok(response.map(Body::new))
    }

    fn takes_streams(&self) -> bool {
        !self.pool.takers_of_streams().is_empty()
    }
}

impl Forwarder {
    async fn relay(
        &self,
        request: Request<Body>,
        deadline: Time,
        is_read: bool,
    ) -> Result<Response<Body>, Status> {
        let (head, body) = request.into_parts();
        let path = head.uri.into_parts().path_and_query.expect("a handler's request has a path");
        let call = Call::new(path, head.headers, <_>::default(), deadline);
        let (takers, mut upload) = (self.pool.takers_of_streams(), Upload::new(body));
        for &index in takers.iter().cycle().take(takers.len() + SPARE_TRIES) {
            let server = self.server(index);
            let ending_of = move |fault: Fault| {
                if oncue::now() >= deadline { Fault::Late } else { fault }.ending(is_read)
            };
            let ending = match Relay::open(&self.pool.lines[index], &call, &mut upload).await {
                Ok(relay) => return Ok(relay.run(upload, move |it| ending_of(it).status(&server))),
                Err(fault) => ending_of(fault),
            };
            if !ending.may_repeat {
                return Err(ending.status(server));
            } else if !upload.rewind() {
                // A write has not run here, and only this may tell its caller so.
                return Err(if is_read { ending.status(server) } else { oncue_tonic::busy() });
            }
        }
        Err(oncue_tonic::busy())
    }

    async fn call(&self, call: Call, is_read: bool) -> Result<Response<WholeBody>, Status> {
        let mut tried = Vec::new();
        while tried.len() < self.pool.len() + SPARE_TRIES && oncue::now() < call.deadline {
            let Some(lease) = self.pool.lease(&tried) else { break };
            match lease.exchange(&call).await.map_err(|fault| fault.ending(is_read)) {
                Ok(response) => return Ok(response),
                Err(ending) if ending.may_repeat => tried.push(lease.index),
                Err(ending) => return Err(ending.status(self.server(lease.index))),
            }
        }
        Err(oncue_tonic::busy())
    }

    fn server(&self, index: usize) -> String {
        format!("{} at {}", self.name(), self.pool.addresses[index])
    }
}
