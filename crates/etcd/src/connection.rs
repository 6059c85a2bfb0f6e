//! One connection to one of etcd's members, and its login.

use std::io;
use std::sync::Arc;
use std::time::{Duration, Instant};

use futures_util::future::{BoxFuture, FutureExt, Shared};
use hyper_util::client::legacy::connect::HttpConnector;
use parking_lot::Mutex;
use tokio::runtime::{Builder, Runtime};
use tokio::task::coop::unconstrained;
use tonic::Status;
use tonic::transport::{self, Channel, ClientTlsConfig, Endpoint};
use tower::{ServiceExt, service_fn};

use crate::api::{Client, Token};
use crate::failure::Failure;
use crate::security::KeptTls;
use crate::{EtcdEntry, security};

const CONNECT_TIME: Duration = Duration::from_secs(1);
/// A connection that is silent for so long is pinged, and after as long again it is closed.
const PING_TIME: Duration = Duration::from_secs(15);

/// The last token, if it is a JWT. Only that kind can be used on a new connection: etcd's default
/// kind names a place in its log, and an etcd that was restored waits silently to get there.
pub(crate) type SignedToken = Arc<Mutex<Option<Token>>>;

pub(crate) struct Connection {
    pub(crate) endpoint: String,
    /// It outlives a call that gives up on it, so that a slow login is not made twice.
    client: Shared<BoxFuture<'static, Result<Arc<Client>, Status>>>,
    driver: Driver,
}

impl Connection {
    /// Reads the credentials. The first call connects, and logs in if there is a user.
    pub(crate) fn open(
        endpoint: &str,
        entry: &EtcdEntry,
        tls: &Mutex<KeptTls>,
        signed: SignedToken,
    ) -> Result<Self, Failure> {
        let channel = connect(endpoint.into(), tls.lock().renew(entry).map_err(Failure::Local)?);
        let login = security::login(entry).map_err(Failure::Local)?;
        let client = async move {
            let mut client =
                Client::new(channel.await.map_err(|it| Status::from_error(it.into()))?);
            let kept = signed.lock().clone();
            if kept.is_some() {
                // An etcd that has lost its users is open to anyone, and takes any token.
                client.check_that_logins_are_on().await?;
                client.token = kept;
            } else if let Some((user, password)) = login {
                let token = client.log_in(user, password).await?;
                let is_jwt = token.as_bytes().split(|&byte| byte == b'.').count() == 3;
                *signed.lock() = is_jwt.then(|| token.clone());
                client.token = Some(token);
            }
            Ok(Arc::new(client))
        };
        let client = client.boxed().shared();
        Ok(Self { endpoint: endpoint.into(), client, driver: Driver::start()? })
    }

    pub(crate) fn has_failed_to_log_in(&self) -> bool {
        self.client.peek().is_some_and(Result::is_err)
    }

    /// Blocks this thread until any login and `request` have ended, or the deadline passes.
    pub(crate) fn call<Answer>(
        &self,
        deadline: Instant,
        request: &impl AsyncFn(&Client) -> Result<Answer, Status>,
    ) -> Result<Answer, Failure> {
        let client = self.wait(deadline, self.client.clone())?;
        self.wait(deadline, request(&client))
    }

    /// Blocks this thread until `call` ends or the deadline passes.
    pub(crate) fn wait<Answer>(
        &self,
        deadline: Instant,
        call: impl Future<Output = Result<Answer, Status>>,
    ) -> Result<Answer, Failure> {
        self.driver.wait(deadline, call)
    }
}

/// The channel connects only once. tonic would connect again unnoticed, and take its token to what
/// may be another etcd by then.
async fn connect(url: String, tls: Option<ClientTlsConfig>) -> Result<Channel, transport::Error> {
    let mut endpoint = Endpoint::from_shared(url)?
        .http2_keep_alive_interval(PING_TIME)
        .keep_alive_timeout(PING_TIME)
        // etcd cuts off a client that pings it while no call is open.
        .keep_alive_while_idle(false);
    if let Some(tls) = tls {
        endpoint = endpoint.tls_config(tls.timeout(PING_TIME))?;
    }
    let mut tcp = HttpConnector::new();
    tcp.enforce_http(false);
    tcp.set_nodelay(true);
    tcp.set_connect_timeout(Some(CONNECT_TIME));
    let mut unused = Some(tcp);
    let once = service_fn(move |uri| {
        let tcp = unused.take().ok_or_else(|| io::Error::other("the connection has ended"));
        async move { Ok::<_, tower::BoxError>(tcp?.oneshot(uri).await?) }
    });
    endpoint.connect_with_connector(once).await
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
        call: impl Future<Output = Result<Answer, Status>>,
    ) -> Result<Answer, Failure> {
        let _context = self.0.as_ref().expect("only dropping takes it").enter();
        // A caller's task must not be made to yield, since its thread is blocked here.
        let call = unconstrained(tokio::time::timeout_at(deadline.into(), call));
        let result = futures_lite::future::block_on(call).map_err(|_| Failure::Silence)?;
        result.map_err(Failure::Etcd)
    }
}

impl Drop for Driver {
    fn drop(&mut self) {
        self.0.take().into_iter().for_each(Runtime::shutdown_background);
    }
}
