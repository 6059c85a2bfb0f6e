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

mod exchange;
mod health;
mod pool;

use std::net::SocketAddr;
use std::num::NonZero;
use std::sync::Arc;

use http::{Request, Response};
use oncue::{Context, Error, Service};
use oncue_tonic::{Schema, Server, WholeBody};
use tokio::sync::watch;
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
    type Body = WholeBody;

    async fn answer(
        self,
        request: Request<tonic::body::Body>,
    ) -> Result<Response<WholeBody>, Status> {
        let context = request.extensions().get::<Context>().expect("a handler has its context");
        let deadline = context.deadline();
        let call = Call::of(request, deadline).await?;
        let is_read = self.schema.as_ref().is_some_and(|it| it.is_read(call.path()));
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
