//! `/healthz`, `/ready`, `/can-stop`, `/metrics` and `/stats`.

use std::sync::atomic::Ordering::Relaxed;
use std::sync::{Arc, OnceLock};
use std::time::Duration;

use axum::Router;
use axum::extract::State;
use axum::http::StatusCode;
use axum::http::header::CONTENT_TYPE;
use axum::response::IntoResponse;
use axum::routing::get;
use oncue_fleet::steward;
use tokio::net::TcpListener;

use super::{Running, metrics};

/// For each of two attempts to reach a peer, so that a probe is answered within a second.
const PEER_TIME: Duration = Duration::from_millis(400);

/// Empty until the server has loaded its disk.
pub(super) type Shared = Arc<OnceLock<Running>>;

type Unavailable = (StatusCode, String);

pub(super) async fn serve(listener: TcpListener, running: Shared) -> std::io::Result<()> {
    let routes = Router::new()
        .route("/healthz", get(healthy))
        .route("/ready", get(ready))
        .route("/can-stop", get(can_stop))
        .route("/metrics", get(scrape))
        .route("/stats", get(stats));
    oncue_operate::serve_http(listener, routes.with_state(running)).await
}

fn unavailable(reason: String) -> Unavailable {
    (StatusCode::SERVICE_UNAVAILABLE, reason)
}

fn loaded(running: &Shared) -> Result<&Running, Unavailable> {
    running.get().ok_or_else(|| unavailable("loading its disk\n".into()))
}

/// Fails only if a restart would help. A server that is loading, or that waits for its peers, must
/// be left alone: each restart makes its replicas suspect again.
async fn healthy(State(running): State<Shared>) -> Result<&'static str, Unavailable> {
    let replicas = running.get().map(|running| running.server.status()).unwrap_or_default();
    match replicas.iter().find(|replica| replica.has_stopped()) {
        Some(replica) => Err(unavailable(format!("{replica}\n"))),
        None => Ok("ok\n"),
    }
}

async fn ready(State(running): State<Shared>) -> Result<&'static str, Unavailable> {
    let Running { server, host, is_draining, .. } = loaded(&running)?;
    if is_draining.load(Relaxed) {
        return Err(unavailable("draining\n".into()));
    }
    if server.is_ready() {
        let attached = oncue_operate::check_attached(host);
        return attached.map(|()| "ready\n").map_err(|reason| unavailable(reason + "\n"));
    }
    let doubt = server
        .may_lack_replicas()
        .then(|| "waiting for etcd to say which replicas belong here\n".into());
    // On a full disk they may all still answer reads.
    let is_full = !server.has_disk_room();
    let troubled = server.status().into_iter().filter(|replica| is_full || !replica.ready);
    let full = is_full.then(|| "its disk is full; delete keys, or free space\n".into());
    let stalled = server.stalled_shards().map(|(cache, shard)| {
        format!(
            "{cache}/{shard} cannot commit its writes; check its other servers and the network\n"
        )
    });
    let unsaved = "it cannot save its records of other shards; check its disk\n";
    let unsaved = server.cannot_save_records().then(|| unsaved.into());
    let far = server.too_far().map(|it| it + "\n");
    let reasons = far.into_iter().chain(doubt).chain(full).chain(unsaved).chain(stalled);
    Err(unavailable(reasons.chain(troubled.map(|it| format!("{it}\n"))).collect()))
}

async fn can_stop(State(running): State<Shared>) -> Result<&'static str, Unavailable> {
    let Running { name, source, host, .. } = loaded(&running)?;
    let (client, map) = (host.client(), source.latest());
    match &steward::reasons_not_to_stop(&client, &map, name, PEER_TIME).await[..] {
        [] => Ok("can stop\n"),
        reasons => Err(unavailable(reasons.join("\n") + "\n")),
    }
}

async fn scrape(State(running): State<Shared>) -> Result<impl IntoResponse, Unavailable> {
    let text = metrics::render(&loaded(&running)?.snapshot());
    Ok(([(CONTENT_TYPE, oncue_operate::metrics::CONTENT_TYPE)], text))
}

/// The same figures as JSON, for `oncue top`.
async fn stats(State(running): State<Shared>) -> Result<impl IntoResponse, Unavailable> {
    let json = serde_json::to_string(&loaded(&running)?.snapshot());
    Ok(([(CONTENT_TYPE, "application/json")], json.expect("a snapshot is plain data")))
}
