//! One connection to one of etcd's members, and what to say when it fails.

use std::error::Error as _;
use std::fmt;
use std::time::{Duration, Instant};

use etcd_client::Client;
use tokio::runtime::{Builder, Runtime};
use tokio::task::coop::unconstrained;

use crate::{EtcdEntry, security};

const CONNECT_TIME: Duration = Duration::from_secs(1);

/// Words in an error from etcd or from TLS, and what an operator should do. The first match counts.
const ADVICE: [(&str, &str); 10] = [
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
    ("", "check that etcd is up, and `endpoints` and any `certificate_file`"),
];

pub(crate) struct Connection {
    pub(crate) endpoint: String,
    client: Client,
    driver: Driver,
}

pub(crate) enum Failure {
    /// The deadline passed.
    Silence,
    /// etcd refused, or the connection broke.
    Etcd(Box<etcd_client::Error>),
    /// This machine lacks something. The text says what to do.
    Local(String),
}

impl Connection {
    /// Reads the credentials, and logs in if there is a user.
    pub(crate) fn open(
        endpoint: &str,
        entry: &EtcdEntry,
        deadline: Instant,
    ) -> Result<Self, Failure> {
        let options = security::options(entry).map_err(Failure::Local)?;
        // A member that is cut off from the others must fail, and not keep a watch waiting.
        let options = options.with_connect_timeout(CONNECT_TIME).with_require_leader(true);
        let driver = Driver::start()?;
        let client = driver.wait(deadline, Client::connect([endpoint], Some(options)))?;
        Ok(Self { endpoint: endpoint.into(), client, driver })
    }

    pub(crate) fn client(&self) -> Client {
        self.client.clone()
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
        result.map_err(|error| Failure::Etcd(error.into()))
    }
}

impl Drop for Driver {
    fn drop(&mut self) {
        self.0.take().into_iter().for_each(Runtime::shutdown_background);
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
    let (outer, source) = match error {
        etcd_client::Error::GRpcStatus(status) => (status.message().into(), status.source()),
        etcd_client::Error::TransportError(error) => (error.to_string(), error.source()),
        other => (other.to_string(), None),
    };
    let causes = std::iter::successors(source, |cause| (*cause).source());
    causes.last().map_or(outer, ToString::to_string)
}
