//! One connection to one of etcd's members, and what to say when it fails.

use std::error::Error as _;
use std::sync::Arc;
use std::time::{Duration, Instant};
use std::{fmt, io};

use etcd_client::Client;
use futures_util::future::{BoxFuture, FutureExt, Shared, TryFutureExt};
use tokio::runtime::{Builder, Runtime};
use tokio::task::coop::unconstrained;
use tonic::Code;

use crate::{ErrorKind, EtcdEntry, security};

const CONNECT_TIME: Duration = Duration::from_secs(1);
/// A connection that is silent for so long is pinged, and after as long again it is made anew.
const PING_TIME: Duration = Duration::from_secs(15);

/// Words in an error from etcd or from TLS, and what an operator should do. The first match counts.
const ADVICE: [(&str, &str); 11] = [
    ("authentication failed", "check `user` and `password_file`"),
    ("authentication is not enabled", "run `etcdctl auth enable`, or leave `user` out"),
    ("user name is empty", "etcd wants a login, so set `user` and `password_file`"),
    (
        "permission denied",
        "grant this user's role `readwrite` on the keys that docs/fleet.md names, with `etcdctl role`",
    ),
    ("not valid for name", "call etcd by a name or address that its certificate has"),
    ("invalid peer certificate", "check that `ca_file` signed etcd's certificate, and its dates"),
    ("fatal alert", "set `certificate_file` and `private_key_file` to a pair that etcd trusts"),
    ("KeyMismatch", "set `private_key_file` to the key of `certificate_file`"),
    ("corrupt message", "check that etcd serves TLS at this port"),
    ("space exceeded", "run `etcdctl compact`, `etcdctl defrag` and `etcdctl alarm disarm`"),
    ("", "check that etcd is up, and `endpoints` and any `certificate_file`"),
];

pub(crate) struct Connection {
    pub(crate) endpoint: String,
    /// It outlives a call that gives up on it, so that a slow login is not made twice.
    client: Shared<BoxFuture<'static, Result<Client, Arc<etcd_client::Error>>>>,
    driver: Driver,
}

pub(crate) enum Failure {
    /// The deadline passed.
    Silence,
    /// etcd refused, or the connection broke.
    Etcd(Arc<etcd_client::Error>),
    /// This machine lacks something. The text says what to do.
    Local(String),
}

impl Connection {
    /// Reads the credentials. The first call connects, and logs in if there is a user.
    pub(crate) fn open(endpoint: &str, entry: &EtcdEntry) -> Result<Self, Failure> {
        let options = security::options(entry).map_err(Failure::Local)?;
        // A member that is cut off from the others must fail, and not keep a watch waiting.
        let options = options.with_connect_timeout(CONNECT_TIME).with_require_leader(true);
        // etcd cuts off a client that pings it while no call is open.
        let options =
            options.with_keep_alive(PING_TIME, PING_TIME).with_keep_alive_while_idle(false);
        let client = Client::connect([endpoint.to_owned()], Some(options));
        let client = client.map_err(Arc::new).boxed().shared();
        Ok(Self { endpoint: endpoint.into(), client, driver: Driver::start()? })
    }

    pub(crate) fn has_failed_to_log_in(&self) -> bool {
        self.client.peek().is_some_and(Result::is_err)
    }

    /// Blocks this thread until any login and `request` have ended, or the deadline passes.
    pub(crate) fn call<Answer>(
        &self,
        deadline: Instant,
        request: &impl AsyncFn(Client) -> Result<Answer, etcd_client::Error>,
    ) -> Result<Answer, Failure> {
        let client = self.wait(deadline, self.client.clone().map(Ok))?.map_err(Failure::Etcd)?;
        self.wait(deadline, request(client))
    }

    /// Blocks this thread until `call` ends or the deadline passes.
    pub(crate) fn wait<Answer>(
        &self,
        deadline: Instant,
        call: impl Future<Output = Result<Answer, etcd_client::Error>>,
    ) -> Result<Answer, Failure> {
        self.driver.wait(deadline, call)
    }
}

/// The thread that moves a connection's bytes. Callers may be inside a tokio runtime of their own,
/// where `Runtime::block_on` and dropping a `Runtime` both panic, so this does neither.
struct Driver(Option<Runtime>);

impl Driver {
    fn start() -> Result<Self, Failure> {
        let mut builder = Builder::new_multi_thread();
        let runtime = builder.worker_threads(1).thread_name("etcd").enable_all().build();
        let advise = |error| Failure::Local(format!("{error}; raise the limit on open files"));
        Ok(Self(Some(runtime.map_err(advise)?)))
    }

    fn wait<Answer>(
        &self,
        deadline: Instant,
        call: impl Future<Output = Result<Answer, etcd_client::Error>>,
    ) -> Result<Answer, Failure> {
        let _context = self.0.as_ref().expect("only dropping takes it").enter();
        // A caller's task must not be made to yield, since its thread is blocked here.
        let call = unconstrained(tokio::time::timeout_at(deadline.into(), call));
        let result = futures_lite::future::block_on(call).map_err(|_| Failure::Silence)?;
        Ok(result?)
    }
}

impl Drop for Driver {
    fn drop(&mut self) {
        self.0.take().into_iter().for_each(Runtime::shutdown_background);
    }
}

impl From<etcd_client::Error> for Failure {
    fn from(error: etcd_client::Error) -> Self {
        Self::Etcd(error.into())
    }
}

impl Failure {
    pub(crate) fn kind(&self) -> ErrorKind {
        let error = match self {
            Self::Silence => return ErrorKind::Unavailable,
            Self::Local(_) => return ErrorKind::Refused,
            Self::Etcd(error) => &**error,
        };
        let of_socket = causes(error).filter_map(|it| it.downcast_ref().map(io::Error::kind));
        match (of_socket.last(), error) {
            (Some(io::ErrorKind::ConnectionRefused), _) => ErrorKind::Down,
            // That is how TLS fails.
            (Some(io::ErrorKind::InvalidData), _) => ErrorKind::Refused,
            _ if causes(error).next().is_some() => ErrorKind::Unavailable,
            (_, etcd_client::Error::GRpcStatus(it)) if it.code() == Code::Unavailable => {
                ErrorKind::Unavailable
            }
            _ => ErrorKind::Refused,
        }
    }
}

impl fmt::Display for Failure {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let problem = match self {
            Self::Local(text) => return formatter.write_str(text),
            Self::Silence => "no answer in time".into(),
            Self::Etcd(error) => root_cause(error),
        };
        let matching = ADVICE.iter().find(|(words, _)| problem.contains(words));
        write!(formatter, "{problem}; {}", matching.expect("the last row matches anything").1)
    }
}

/// The outer layers say only "transport error".
fn root_cause(error: &etcd_client::Error) -> String {
    match (causes(error).last(), error) {
        (Some(cause), _) => cause.to_string(),
        (_, etcd_client::Error::GRpcStatus(status)) => status.message().into(),
        _ => error.to_string(),
    }
}

/// An error that etcd itself has sent has none.
fn causes(error: &etcd_client::Error) -> impl Iterator<Item = &(dyn std::error::Error + 'static)> {
    let source = match error {
        etcd_client::Error::GRpcStatus(status) => status.source(),
        etcd_client::Error::TransportError(error) => error.source(),
        _ => None,
    };
    std::iter::successors(source, |cause| (*cause).source())
}
