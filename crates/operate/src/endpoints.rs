//! `/healthz`, `/ready`, `/metrics` and `/stats`.

use std::sync::Arc;
use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::Relaxed;

use axum::Router;
use axum::extract::State;
use axum::http::StatusCode;
use axum::http::header::CONTENT_TYPE;
use axum::response::IntoResponse;
use axum::routing::get;
use oncue::Host;

use crate::Report;

pub(crate) type Check = Box<dyn Fn() -> Result<(), String> + Send + Sync>;
pub(crate) type Render = Box<dyn Fn() -> String + Send + Sync>;

/// The host, and what is known of it besides.
pub(crate) struct Subject {
    pub(crate) name: String,
    pub(crate) host: Host,
    pub(crate) check: Check,
    pub(crate) metrics: Vec<Render>,
    pub(crate) is_draining: AtomicBool,
}

/// Fails while a service that may attach to `host` has no process, since its calls then fail.
pub fn check_attached(host: &Host) -> Result<(), String> {
    match &host.unattached_services()[..] {
        [] => Ok(()),
        names => Err(format!("waiting for {} to attach; see its log", names.join(" and "))),
    }
}

impl Subject {
    fn readiness(&self) -> Result<(), String> {
        check_attached(&self.host).and_then(|()| (self.check)())
    }

    fn report(&self) -> Report {
        let (is_draining, problem) = (self.is_draining.load(Relaxed), self.readiness().err());
        Report { is_draining, problem, ..Report::of(&self.name, &self.host) }
    }
}

pub(crate) fn routes(subject: Arc<Subject>) -> Router {
    Router::new()
        .route("/healthz", get("ok\n"))
        .route("/ready", get(ready))
        .route("/metrics", get(scrape))
        .route("/stats", get(stats))
        .with_state(subject)
}

async fn ready(State(subject): State<Arc<Subject>>) -> impl IntoResponse {
    let is_draining = subject.is_draining.load(Relaxed);
    match if is_draining { Err("draining".into()) } else { subject.readiness() } {
        Ok(()) => (StatusCode::OK, "ready\n".into()),
        Err(reason) => (StatusCode::SERVICE_UNAVAILABLE, reason + "\n"),
    }
}

async fn scrape(State(subject): State<Arc<Subject>>) -> impl IntoResponse {
    let mut page = subject.report().metrics().to_string();
    for render in &subject.metrics {
        page.extend(render().lines().flat_map(|line| [line, "\n"]));
    }
    ([(CONTENT_TYPE, crate::metrics::CONTENT_TYPE)], page)
}

async fn stats(State(subject): State<Arc<Subject>>) -> impl IntoResponse {
    let json = serde_json::to_string(&subject.report()).expect("a report is plain data");
    ([(CONTENT_TYPE, "application/json")], json)
}
