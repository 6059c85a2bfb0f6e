//! A host's life, from taking its HTTP port to having drained.

use std::io;
use std::net::SocketAddr;
use std::pin::Pin;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::task::{Context, Poll};
use std::time::{Duration, Instant};

use futures_lite::FutureExt;
use oncue::{Error, Host};
use tokio::net::TcpListener;
use tokio::runtime::{Builder, Runtime};
use tokio::signal::unix::{Signal, SignalKind, signal};
use tokio::task::JoinHandle;

use crate::endpoints::{Check, Render, Subject, routes};

/// For requests that have started. It is well within the 30 s that Kubernetes allows by default.
const FINISH_TIME_MAX: Duration = Duration::from_secs(10);

/// How a host is to be operated. Once it is made, SIGTERM and SIGINT no longer end the process.
#[must_use = "an operator does nothing until it is started"]
pub struct Operator {
    listener: Option<TcpListener>,
    signals: [Signal; 2],
    name: Option<String>,
    check: Check,
    metrics: Vec<Render>,
    before_drain: Vec<Box<dyn FnOnce() + Send>>,
    thread: Thread,
}

impl Operator {
    /// Takes the TCP port for the endpoints. Port 0 picks a free one.
    pub fn bind(http: SocketAddr) -> Result<Self, Error> {
        let operator = Self::without_http()?;
        let listen = || {
            let listener = std::net::TcpListener::bind(http)?;
            listener.set_nonblocking(true)?;
            let _context = operator.thread.runtime().enter();
            TcpListener::from_std(listener)
        };
        let listener = listen().map_err(|error| {
            Error::Invalid(format!("cannot serve HTTP on {http}: {error}; give another address"))
        })?;
        Ok(Self { listener: Some(listener), ..operator })
    }

    /// One that only drains.
    pub fn without_http() -> Result<Self, Error> {
        let thread = Thread::start().map_err(|error| Error::System("start a thread", error))?;
        let catch = |kind| {
            let _context = thread.runtime().enter();
            signal(kind).map_err(|error| Error::System("catch signals", error))
        };
        let signals = [catch(SignalKind::terminate())?, catch(SignalKind::interrupt())?];
        let (check, metrics, before_drain) = (Box::new(|| Ok(())), Vec::new(), Vec::new());
        Ok(Self { listener: None, signals, name: None, check, metrics, before_drain, thread })
    }

    /// Where the endpoints are, with the port that it really got.
    pub fn http_address(&self) -> Option<SocketAddr> {
        self.listener.as_ref()?.local_addr().ok()
    }

    /// What `oncue top` calls the host, in place of its address.
    pub fn named(self, name: impl Into<String>) -> Self {
        Self { name: Some(name.into()), ..self }
    }

    /// Makes `/ready` fail, with the reason, whenever `check` does. It must not block.
    pub fn ready_when(
        self,
        check: impl Fn() -> Result<(), String> + Send + Sync + 'static,
    ) -> Self {
        Self { check: Box::new(check), ..self }
    }

    /// Adds the program's own metrics to `/metrics`. At each scrape, `render` gives them in
    /// Prometheus's text format. It must not block, and no name may begin with `oncue_`.
    pub fn with_metrics(mut self, render: impl Fn() -> String + Send + Sync + 'static) -> Self {
        self.metrics.push(Box::new(render));
        self
    }

    /// Runs `step` once `/ready` fails for the drain, and while calls are still taken. It may
    /// block. This is the place to drop an announcement.
    pub fn before_drain(mut self, step: impl FnOnce() + Send + 'static) -> Self {
        self.before_drain.push(Box::new(step));
        self
    }

    /// Serves the endpoints on a thread of its own, and drains `host` when the signal comes.
    pub fn start(self, host: Host) -> Operated {
        let Self { listener, signals, name, check, metrics, before_drain, thread } = self;
        let name = name.unwrap_or_else(|| host.address().to_string());
        let subject = Arc::new(Subject { name, host, check, metrics, is_draining: false.into() });
        if let Some(listener) = listener {
            thread.runtime().spawn(crate::serve_http(listener, routes(Arc::clone(&subject))));
        }
        let (own, [mut terminate, mut interrupt]) = (Arc::clone(&subject), signals);
        let drained = thread.runtime().spawn(async move {
            terminate.recv().or(interrupt.recv()).await;
            // A step that panics has said so, and the process should still end.
            let _ = tokio::task::spawn_blocking(move || drain(&own, before_drain)).await;
        });
        Operated { subject, drained, _thread: thread }
    }
}

fn drain(Subject { host, is_draining, .. }: &Subject, steps: Vec<Box<dyn FnOnce() + Send>>) {
    let started = Instant::now();
    is_draining.store(true, Relaxed);
    tracing::info!("draining");
    steps.into_iter().for_each(|step| step());
    if !host.drain(FINISH_TIME_MAX) {
        tracing::warn!("some handlers did not finish, so their callers will time out");
    }
    tracing::info!(took_ms = started.elapsed().as_millis() as u64, "drained");
}

/// A host that is being operated. [Wait](Self::wait) for it to have drained, or await it, and then
/// end the process. Dropping it stops the host and the endpoints without a drain.
#[must_use = "dropping it stops the host"]
pub struct Operated {
    subject: Arc<Subject>,
    drained: JoinHandle<()>,
    _thread: Thread,
}

impl Operated {
    /// The host.
    pub fn host(&self) -> &Host {
        &self.subject.host
    }

    /// Blocks until the signal has come and the host has drained.
    pub fn wait(self) {
        futures_lite::future::block_on(self);
    }
}

impl Future for Operated {
    type Output = ();

    fn poll(mut self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<()> {
        self.drained.poll(context).map(drop)
    }
}

/// The endpoints have their own runtime, so that they answer however busy the program's is.
struct Thread(Option<Runtime>);

impl Thread {
    fn start() -> io::Result<Self> {
        let mut builder = Builder::new_multi_thread();
        Ok(Self(Some(builder.worker_threads(1).thread_name("oncue-http").enable_all().build()?)))
    }

    fn runtime(&self) -> &Runtime {
        self.0.as_ref().expect("only dropping takes it")
    }
}

impl Drop for Thread {
    /// A plain drop panics inside another runtime.
    fn drop(&mut self) {
        self.0.take().into_iter().for_each(Runtime::shutdown_background);
    }
}
