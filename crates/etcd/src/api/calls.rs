//! etcd's methods, on one connection.

use std::time::Duration;

use futures_channel::mpsc;
use futures_util::SinkExt;
use http::uri::PathAndQuery;
use parking_lot::Mutex;
use prost::Message;
use tonic::client::Grpc;
use tonic::metadata::AsciiMetadataValue;
use tonic::transport::Channel;
use tonic::{Code, Request, Status, Streaming};
use tonic_prost::ProstCodec;

use super::messages::{Lease, LeaseRequest, Login, LoginResponse};
use super::{Keys, Listing, Progress, Txn, TxnResponse, WatchRequest, WatchResponse};

/// Enough to list a service of half a million hosts.
const ANSWER_BYTES_MAX: usize = 64 << 20;

/// What etcd gives for a password.
pub(crate) type Token = AsciiMetadataValue;

/// One member's methods. [`Etcd::call`](crate::Etcd::call) lends it out.
pub struct Client {
    channel: Channel,
    pub(crate) token: Option<Token>,
    /// A message on an open stream costs etcd much less than a call.
    renewals: Mutex<Option<Duplex<i64, Lease>>>,
}

impl Client {
    pub(crate) fn new(channel: Channel) -> Self {
        Self { channel, token: None, renewals: Mutex::default() }
    }

    pub(crate) async fn log_in(&self, user: String, password: String) -> Result<Token, Status> {
        let login = self.call("/etcdserverpb.Auth/Authenticate", Login { user, password });
        let LoginResponse { token } = login.await?;
        token.parse().map_err(|_| Status::internal("etcd's token is no plain text"))
    }

    /// Fails as a login would if etcd's authentication is off, but costs etcd no password's hash.
    pub(crate) async fn check_that_logins_are_on(&self) -> Result<(), Status> {
        match self.log_in(String::new(), String::new()).await {
            Err(status) if status.code() != Code::InvalidArgument => Err(status),
            _ => Ok(()),
        }
    }

    /// Reads all of these keys.
    pub async fn get(&self, keys: Keys) -> Result<Listing, Status> {
        self.call("/etcdserverpb.KV/Range", keys).await
    }

    /// Reads no more than the first `limit`.
    pub async fn get_first(&self, limit: usize, mut keys: Keys) -> Result<Listing, Status> {
        keys.limit = limit as u64;
        self.get(keys).await
    }

    /// Runs a transaction.
    pub async fn txn(&self, txn: Txn) -> Result<TxnResponse, Status> {
        self.call("/etcdserverpb.KV/Txn", txn).await
    }

    /// Deletes these keys. A full etcd does that, though it may refuse every transaction.
    pub async fn delete(&self, keys: Keys) -> Result<(), Status> {
        self.call("/etcdserverpb.KV/DeleteRange", keys).await
    }

    /// `None` if this user is not told.
    pub async fn progress(&self) -> Result<Option<Progress>, Status> {
        match self.call("/etcdserverpb.Maintenance/Status", ()).await {
            Err(it) if matches!(it.code(), Code::PermissionDenied | Code::Unimplemented) => {
                Ok(None)
            }
            result => result.map(Some),
        }
    }

    /// Discards every key's history before this revision.
    pub async fn compact(&self, revision: i64) -> Result<(), Status> {
        self.call("/etcdserverpb.KV/Compact", revision).await
    }

    /// Starts a lease and returns its ID, which etcd chooses if none is given.
    pub async fn grant_lease(&self, id: Option<i64>, time: Duration) -> Result<i64, Status> {
        let request = LeaseRequest { seconds: time.as_secs(), id: id.unwrap_or(0) };
        let lease: Lease = self.call("/etcdserverpb.Lease/LeaseGrant", request).await?;
        Ok(lease.id)
    }

    /// Renews a lease, and returns whether it was still there.
    pub async fn renew_lease(&self, id: i64) -> Result<bool, Status> {
        let kept = self.renewals.lock().take();
        let (lease, stream) = if let Some(mut stream) = kept
            && stream.send(id).await.is_ok()
            && let Ok(lease) = stream.receive().await
        {
            (lease, stream)
        } else {
            let mut stream = self.open("/etcdserverpb.Lease/LeaseKeepAlive", id).await?;
            (stream.receive().await?, stream)
        };
        *self.renewals.lock() = Some(stream);
        Ok(lease.seconds > 0)
    }

    pub(crate) async fn watch(
        &self,
        first: WatchRequest,
    ) -> Result<Duplex<WatchRequest, WatchResponse>, Status> {
        self.open("/etcdserverpb.Watch/Watch", first).await
    }

    async fn call<Answer: Message + Default + 'static>(
        &self,
        path: &'static str,
        message: impl Message + 'static,
    ) -> Result<Answer, Status> {
        let (mut grpc, request) = self.prepare(message).await?;
        let answer = grpc.unary(request, PathAndQuery::from_static(path), ProstCodec::default());
        Ok(answer.await?.into_inner())
    }

    /// etcd opens its side of a stream only to answer the first message.
    async fn open<Sent: Message + 'static, Answer: Message + Default + 'static>(
        &self,
        path: &'static str,
        first: Sent,
    ) -> Result<Duplex<Sent, Answer>, Status> {
        let (mut requests, queue) = mpsc::channel(1);
        requests.try_send(first).expect("a new queue has room");
        let (mut grpc, request) = self.prepare(queue).await?;
        let answers =
            grpc.streaming(request, PathAndQuery::from_static(path), ProstCodec::default());
        Ok(Duplex { requests, answers: answers.await?.into_inner() })
    }

    async fn prepare<Body>(&self, body: Body) -> Result<(Grpc<Channel>, Request<Body>), Status> {
        let mut grpc = Grpc::new(self.channel.clone()).max_decoding_message_size(ANSWER_BYTES_MAX);
        grpc.ready().await.map_err(|error| Status::from_error(error.into()))?;
        let mut request = Request::new(body);
        // A member that is cut off from the others must fail, and not keep a watch waiting.
        request.metadata_mut().insert("hasleader", Token::from_static("true"));
        if let Some(token) = &self.token {
            request.metadata_mut().insert("token", token.clone());
        }
        Ok((grpc, request))
    }
}

/// A call with a stream in each direction.
pub(crate) struct Duplex<Sent, Answer> {
    requests: mpsc::Sender<Sent>,
    answers: Streaming<Answer>,
}

impl<Sent, Answer> Duplex<Sent, Answer> {
    pub(crate) async fn send(&mut self, message: Sent) -> Result<(), Status> {
        self.requests.send(message).await.map_err(|_| ended())
    }

    pub(crate) async fn receive(&mut self) -> Result<Answer, Status> {
        self.answers.message().await?.ok_or_else(ended)
    }
}

fn ended() -> Status {
    Status::unavailable("etcd ended the stream")
}
