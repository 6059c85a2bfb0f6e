//! Calls that arrive just as a core frees up.
//!
//! A [`Host`] owns some cores and a UDP port. It runs [`Service`]s, and its [`Client`] calls those
//! of other hosts. Every call ends in exactly one [`Outcome`]: a response, `Busy` or `Timeout`.
//! Calls that belong together, as those of one page view do, are best made as a [`Page`].
//!
//! Every datagram is encrypted. Hosts in different processes need the same [`Secret`], or each a
//! credential from one.
//!
//! ```
//! use oncue::{Config, Host, Method, Service};
//!
//! const DOUBLE: Method<u64, u64> = Method::read("maths", "double");
//!
//! # #[tokio::main] async fn main() -> anyhow::Result<()> {
//! let maths = Service::new("maths").handle(DOUBLE, |_, number| Ok(2 * number));
//! let config = Config::new("127.0.0.1:0".parse()?);
//! # let config = Config { core_wait_max: std::time::Duration::from_secs(10), ..config };
//! let host = Host::bind(config)?.service(maths).start()?;
//!
//! let client = host.client();
//! # let client = client.with_timeout(std::time::Duration::from_secs(10));
//! let shard = client.shard(&[host.address()])?;
//! let outcomes = client.fan_out(DOUBLE, (0..300).map(|number| (&shard, number))).await;
//! assert_eq!(outcomes[21].clone().into_result()?, 42);
//! # Ok(()) }
//! ```

mod attachment;
mod batch;
mod client;
mod context;
mod envelope;
mod host;
mod method;
mod part;
mod placement;
mod rights;
mod service;
mod spans;
mod stream;
mod trace;
mod trailer;

pub use attachment::Attachment;
pub use batch::BATCH_CALLS_MAX;
pub use client::{
    Answering, Client, Decode, Drafter, Endpoint, FanOut, Handle, Page, Pending, Pool, Reroute,
    Resolver, Reviewer, Shard, Step, Timed,
};
#[doc(hidden)]
pub use client::{Messenger, make_streams_known};
pub use context::{Context, Failure};
pub use host::{Binding, Host};
pub use method::{Method, RawMethod};
pub use oncue_attach::{AttachConfig, Attachable};
pub use oncue_host::{
    Access, CallError, CallStats, Config, Cores, Datapath, Error, ErrorKind, Executor, MethodStats,
    Outcome, Poller, Rotation, STORE_SERVICE, Secret, ServiceStats, Silence, Sink, Slots, Stats,
    StreamStats, Task, Times, Unanswered, machine_generation, now,
};
#[doc(hidden)]
pub use oncue_host::{Prefetch, is_nowhere, is_on_a_core, wake_after_turn, wake_promptly};
pub use oncue_proto::{
    Buffer, ErrorCode, Grants, MESSAGE_BYTES_MAX, PageClass, Prefix, Refusal, TIMEOUT_MAX, Time,
    UnknownChoice,
};
#[doc(hidden)]
pub use oncue_proto::{NOTE_BYTES_MAX, Note};
pub use oncue_sched::Lending;
pub use part::{Part, Serving};
pub use placement::scatter;
pub use service::Service;
#[doc(hidden)]
pub use service::{Offer, Streaming};
pub use spans::{Span, SpanSubject, Tracer, set_tracer};
#[doc(hidden)]
pub use stream::{ByteReceiver, ByteSender, Chunk, set_stream_budget};
pub use stream::{Loss, Receiver, Sender, StreamError, StreamMethod};
pub use trace::Trace;
