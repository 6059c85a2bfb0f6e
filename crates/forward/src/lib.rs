//! Serves an unchanged gRPC server as a service on oncue. `oncue host --forward` runs this.
//!
//! The service has [slots](oncue::Slots) for each of the server's processes that is healthy, so the
//! host admits only the calls that one of them can start. Each call is then one stream of HTTP/2.
//!
//! | module | its job |
//! |---|---|
//! | `pool` | which process gets a call, and how many slots there are |
//! | `health` | keeping a connection to one process, and checking its health |
//! | `exchange` | one call on one connection, and whether it may have run |
//! | `relay` | one streaming call, which takes no slot, and the connections that those share |

mod exchange;
mod health;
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
use tonic::body::Body;
use tonic::{Code, Status};

use self::exchange::{Call, Fault, status_of};
use self::pool::Pool;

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
        // The first try may only find that a line has closed.
        for index in self.pool.takers_of_streams().into_iter().flat_map(|it| [it, it]) {
            let (name, address) = (self.name(), self.pool.addresses[index]);
            let Some(relay) = self.pool.lines[index].open(address, &call).await else { continue };
            let status_of = move |fault| match fault {
                _ if oncue::now() >= deadline => Status::deadline_exceeded("the stream is late"),
                Fault::Lost(what) if is_read => {
                    Status::unavailable(format!("{name} at {address} {what}"))
                }
                Fault::Lost(what) | Fault::Garbled(what) => Status::internal(format!(
                    "{name} at {address} {what}; the stream may have run. See that server's log"
                )),
                Fault::NotTaken => oncue_tonic::busy(),
                Fault::Late | Fault::TooLarge => unreachable!("a relay has neither limit"),
            };
            return relay.run(body, status_of).await;
        }
        Err(oncue_tonic::busy())
    }

    async fn call(&self, call: Call, is_read: bool) -> Result<Response<WholeBody>, Status> {
        // Each pass but the last finds one connection to be of no more use.
        for _ in 0..self.pool.len() {
            let Some(lease) = self.pool.lease() else { break };
            let (name, address) = (self.name(), lease.address());
            let doubt = if is_read { "" } else { "; the call may have run" };
            match lease.exchange(&call).await {
                // Clients retry that code, and the server does not say whether it had begun.
                Ok(response) if !is_read && status_of(&response) == Some(Code::Unavailable) => {
                    let fields = [response.headers(), &response.body().trailers];
                    let status = fields.into_iter().find_map(Status::from_header_map);
                    let words = status.as_ref().map_or("", Status::message);
                    let text = format!("{name} at {address} answered UNAVAILABLE ({words}){doubt}");
                    return Err(Status::internal(text));
                }
                Ok(response) => return Ok(response),
                Err(Fault::NotTaken) => {}
                Err(Fault::Lost(_)) if is_read => {}
                Err(Fault::Late) => {
                    let text = format!("{name} at {address} did not answer in time{doubt}");
                    return Err(Status::deadline_exceeded(text));
                }
                Err(Fault::TooLarge) => {
                    return Err(Status::resource_exhausted(format!(
                        "the call has run, but {name} at {address} answered with over {} bytes; \
                         send that in parts",
                        oncue::MESSAGE_BYTES_MAX
                    )));
                }
                Err(Fault::Lost(what) | Fault::Garbled(what)) => {
                    let text = format!("{name} at {address} {what}{doubt}. See that server's log");
                    return Err(Status::internal(text));
                }
            }
        }
        Err(oncue_tonic::busy())
    }
}
