//! The code that a host runs for its users.

use std::pin::Pin;

use oncue_proto::{Answer, Buffer, Time};
use oncue_sched::ServiceSpec;

/// A request whose turn has come.
#[derive(Debug)]
pub struct Request {
    /// Its bytes.
    pub payload: Buffer,
    /// Whether they end with a trace context.
    pub is_traced: bool,
    /// When its caller stops waiting.
    pub deadline: Time,
    /// Its page's priority.
    pub priority: u8,
}

/// How far a handler got in its first turn.
pub enum Started {
    /// All the way.
    Done(Answer),
    /// This gives the answer. It is polled on the host's cores, in its service's share.
    Later(Pin<Box<dyn Future<Output = Answer> + Send>>),
}

/// One method's code. It runs on a polling core, so it must not block.
pub type Handler = Box<dyn Fn(Request) -> Started + Send + Sync>;

/// A service, ready to run.
pub struct Hosted {
    /// Its name, its share and its methods.
    pub spec: ServiceSpec,
    /// One for each method, in the same order.
    pub handlers: Vec<Handler>,
}

/// Work that keeps time itself and runs on the host's cores, such as a load generator.
pub trait Poller: Send + Sync {
    /// Called by every core on every turn of its loop. Returns when it next wants to be called.
    fn poll(&self, core: usize, now: Time) -> Time;
}
