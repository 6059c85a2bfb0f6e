//! `/ready` and `/metrics`.

use std::sync::atomic::Ordering::Relaxed;
use std::sync::{Arc, OnceLock};

use axum::Router;
use axum::extract::State;
use axum::http::StatusCode;
use axum::http::header::CONTENT_TYPE;
use axum::response::IntoResponse;
use axum::routing::get;
use tokio::net::TcpListener;

use super::{Running, metrics};

/// Empty until the server has loaded its disk.
pub(super) type Shared = Arc<OnceLock<Running>>;

type Unavailable = (StatusCode, String);

pub(super) async fn serve(listener: TcpListener, running: Shared) -> std::io::Result<()> {
    let routes = Router::new().route("/ready", get(ready)).route("/metrics", get(scrape));
    axum::serve(listener, routes.with_state(running)).await
}

fn unavailable(reason: String) -> Unavailable {
    (StatusCode::SERVICE_UNAVAILABLE, reason)
}

fn loaded(running: &Shared) -> Result<&Running, Unavailable> {
    running.get().ok_or_else(|| unavailable("loading its disk\n".into()))
}

async fn ready(State(running): State<Shared>) -> Result<&'static str, Unavailable> {
    let Running { server, is_draining, .. } = loaded(&running)?;
    if is_draining.load(Relaxed) {
        return Err(unavailable("draining\n".into()));
    }
    if server.is_ready() {
        return Ok("ready\n");
    }
    let behind = server.status().into_iter().filter(|replica| !replica.ready);
    Err(unavailable(behind.map(|replica| format!("{replica}\n")).collect()))
}

async fn scrape(State(running): State<Shared>) -> Result<impl IntoResponse, Unavailable> {
    let Running { host, server, .. } = loaded(&running)?;
    let text = metrics::render(&host.stats(), &server.status())
        .map_err(|error| unavailable(error.to_string()))?;
    Ok(([(CONTENT_TYPE, prometheus::TEXT_FORMAT)], text))
}
