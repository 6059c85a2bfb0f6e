//! Keeps a connection to one process, and asks it gRPC's standard health check.
//!
//! A check has no short timeout. One that is not answered shows a pause, and its answer then shows
//! the end of that pause at once. HTTP/2's pings would not do: a server's library answers those
//! while its program stands still, and many close a connection that pings often.

use std::sync::Arc;
use std::time::Duration;

use bytes::BufMut;
use http::HeaderMap;
use http::uri::PathAndQuery;
use oncue::TIMEOUT_MAX;
use prost::Message;
use tokio::sync::oneshot;
use tokio::time::{sleep, timeout};
use tonic::Code;

use crate::exchange::{Call, Connection, Fault, status_of};
use crate::pool::{Health, Pool};

const CHECK_EVERY: Duration = Duration::from_millis(250);
const CONNECT_EVERY: Duration = Duration::from_millis(100);
const CONNECT_TIMEOUT: Duration = Duration::from_secs(1);
/// A process that answers neither its check nor a call for this long has paused.
const PAUSED_AFTER: Duration = Duration::from_millis(500);

const CHECK: &str = "/grpc.health.v1.Health/Check";
const SERVING: i32 = 1;
/// A flag for compression, and the message's length.
const PREFIX_BYTES: usize = 5;

#[derive(Message)]
struct CheckRequest {
    #[prost(string, tag = "1")]
    service: String,
}

#[derive(Message)]
struct CheckResponse {
    #[prost(int32, tag = "1")]
    status: i32,
}

/// Looks after the process at this place in the pool, until it is dropped.
pub(crate) async fn keep(pool: Arc<Pool>, index: usize) {
    let mut keeper = Keeper { pool, index, complaint: None };
    loop {
        // Servers retire old connections, so only one that has never worked shows a fault.
        let outcome = keeper.use_one_connection().await;
        keeper.pool.disconnect(index);
        if let Err(problem) = outcome {
            keeper.report(Err(problem));
            sleep(CONNECT_EVERY).await;
        }
    }
}

struct Keeper {
    pool: Arc<Pool>,
    index: usize,
    /// What the log last said was wrong.
    complaint: Option<String>,
}

impl Keeper {
    /// Returns once it is of no more use. Fails if the process is down.
    async fn use_one_connection(&mut self) -> Result<(), String> {
        let opened = timeout(CONNECT_TIMEOUT, Connection::open(self.pool.addresses[self.index]));
        let opened = opened.await.unwrap_or_else(|late| Err(late.into()));
        let (connection, driver) =
            opened.map_err(|error| format!("takes no connection ({error})"))?;
        // It outlives this, for the calls that a server finishes after it has said that it is
        // leaving.
        let (_in_use, retired) = oneshot::channel::<()>();
        let mut driver = tokio::spawn(async {
            tokio::select! {
                _ = driver => {}
                () = async { _ = retired.await; sleep(TIMEOUT_MAX).await } => {}
            }
        });
        self.pool.connect(self.index, connection.clone());
        let (opened_at, mut has_answered) = (oncue::now(), false);
        loop {
            match self.check(&connection).await {
                Ok(verdict) => self.report(verdict),
                Err(Fault::NotTaken | Fault::Lost(_)) if has_answered => break,
                Err(fault) => return Err(describe(fault)),
            }
            has_answered = true;
            tokio::select! {
                _ = &mut driver => break,
                () = self.pool.doubts[self.index].notified() => {}
                () = sleep(CHECK_EVERY) => {}
            }
            if !self.pool.is_connected(self.index) {
                break;
            }
        }
        self.pool.disconnect(self.index);
        // A server that closes each connection at once must not make this spin.
        sleep(CONNECT_EVERY.saturating_sub(oncue::now() - opened_at)).await;
        Ok(())
    }

    /// Whether the process says that it serves, and if not, what it says.
    async fn check(&self, connection: &Connection) -> Result<Result<(), String>, Fault> {
        let asking = async {
            // Many servers report only on themselves as a whole, under the empty name.
            match ask(connection, self.pool.name).await? {
                (Code::NotFound, _) => ask(connection, "").await,
                answer => Ok(answer),
            }
        };
        let (code, status) = tokio::select! {
            answer = asking => answer?,
            never = self.watch_for_pause() => match never {},
            never = self.watch_for_freeze() => match never {},
        };
        Ok(match code {
            Code::Ok if status == Some(SERVING) => Ok(()),
            Code::Ok => Err("says that it is not serving".into()),
            // It has no such check, keeps it from us or is only busy, and yet it has answered.
            Code::Unimplemented
            | Code::NotFound
            | Code::Unauthenticated
            | Code::PermissionDenied
            | Code::ResourceExhausted => Ok(()),
            code => Err(format!("fails its health check with {code:?}")),
        })
    }

    async fn watch_for_pause(&self) -> std::convert::Infallible {
        loop {
            let since = oncue::now();
            sleep(PAUSED_AFTER).await;
            if self.pool.pause_if_silent(self.index, since) {
                let (service, address) = (self.pool.name, self.pool.addresses[self.index]);
                tracing::info!(service, %address, "the server is silent, and gets no calls until it answers");
            }
        }
    }

    /// A stream has no deadline, so its client would wait at a frozen process for ever.
    async fn watch_for_freeze(&self) -> std::convert::Infallible {
        let (service, address) = (self.pool.name, self.pool.addresses[self.index]);
        loop {
            sleep(PAUSED_AFTER).await;
            if self.pool.lines[self.index].cut_if_frozen(address).await {
                tracing::warn!(service, %address, "the server has frozen, so its streams are ended; see its log");
            }
        }
    }

    fn report(&mut self, verdict: Result<(), String>) {
        let (service, address) = (self.pool.name, self.pool.addresses[self.index]);
        let health = if verdict.is_ok() { Health::Serving } else { Health::Down };
        let before = self.pool.set_health(self.index, health);
        match &verdict {
            Ok(()) if matches!(before, Health::Down | Health::Paused) => {
                tracing::info!(service, %address, "the server is serving");
            }
            Err(problem) if self.complaint.as_ref() != Some(problem) => {
                tracing::warn!(service, %address, "the server {problem}, so it gets no calls; see its log");
            }
            _ => {}
        }
        self.complaint = verdict.err();
    }
}

/// The check's code, and the status in its message.
async fn ask(connection: &Connection, service: &str) -> Result<(Code, Option<i32>), Fault> {
    let request = CheckRequest { service: service.into() };
    let mut body = vec![0];
    body.put_u32(request.encoded_len() as u32);
    body.extend(request.encode_to_vec());
    let (path, deadline) = (PathAndQuery::from_static(CHECK), oncue::now() + TIMEOUT_MAX);
    let response =
        connection.exchange(&Call::new(path, HeaderMap::new(), body.into(), deadline)).await?;
    let message =
        response.body().data.get(PREFIX_BYTES..).and_then(|it| CheckResponse::decode(it).ok());
    Ok((status_of(&response).unwrap_or(Code::Unknown), message.map(|it| it.status)))
}

fn describe(fault: Fault) -> String {
    match fault {
        Fault::NotTaken => "is shutting down".into(),
        Fault::Lost(what) => format!("{what} before it answered in gRPC without TLS"),
        Fault::Garbled(what) => format!("{what} at its health check"),
        Fault::Late => "has not answered its health check for a minute".into(),
        Fault::TooLarge => "answers its health check with megabytes".into(),
    }
}
