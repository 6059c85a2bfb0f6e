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
use tokio::time::sleep;
use tonic::Code;

use crate::connection::Connection;
use crate::ending::Fault;
use crate::exchange::{Call, code_of, exchange};
use crate::pool::{Health, Pool};

const CHECK_EVERY: Duration = Duration::from_millis(250);
const CONNECT_EVERY: Duration = Duration::from_millis(100);
/// A process that answers neither its check nor a call for this long has paused.
const PAUSED_AFTER: Duration = Duration::from_millis(500);

const CHECK: &str = "/grpc.health.v1.Health/Check";
const SERVING: i32 = 1;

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
        if let Err(problem) = keeper.use_one_connection().await {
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
        let opened = self.pool.lines[self.index].connect().await;
        let connection =
            opened.map_err(|error| format!("takes no connection in gRPC without TLS ({error})"))?;
        let (opened_at, mut has_answered) = (oncue::now(), false);
        loop {
            match self.check(&connection).await {
                Ok(verdict) => self.report(verdict),
                Err(Fault::NotTaken | Fault::Lost(_)) if has_answered => break,
                Err(fault) => {
                    return Err(format!("{} at its health check", fault.ending(true).what));
                }
            }
            has_answered = true;
            tokio::select! {
                () = self.pool.doubts[self.index].notified() => {}
                () = sleep(CHECK_EVERY) => {}
            }
        }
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
        Ok(match (code, status) {
            (Code::Ok, Some(status)) if status != SERVING => {
                Err("says that it is not serving".into())
            }
            (Code::Unavailable, _) => Err(format!("fails its health check with {code:?}")),
            // It may have no such check, keep it from us or be busy, and yet it has answered.
            _ => Ok(()),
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
            if self.pool.lines[self.index].cut_if_frozen().await {
                tracing::warn!(service, %address, "the server has frozen, so its streams are ended; see its log");
            }
        }
    }

    fn report(&mut self, verdict: Result<(), String>) {
        let (service, address) = (self.pool.name, self.pool.addresses[self.index]);
        let health = if verdict.is_ok() { Health::Serving } else { Health::Down };
        let before = self.pool.set_health(self.index, health);
        self.pool.lines[self.index].close_idle(verdict.is_err());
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
    let call = Call::new(path, HeaderMap::new(), body.into(), deadline);
    let response = match exchange(connection, &call).await {
        Ok(response) => response,
        Err(fault @ (Fault::NotTaken | Fault::Lost(_) | Fault::Late)) => return Err(fault),
        Err(fault @ Fault::Http(_)) => return Ok((fault.ending(true).code, None)),
        Err(_) => return Ok((Code::Unknown, None)),
    };
    let message = response.body().message(response.headers()).ok();
    let message = message.and_then(|it| CheckResponse::decode(it).ok());
    Ok((code_of(&response).unwrap_or(Code::Unknown), message.map(|it| it.status)))
}
