//! The page method: many calls and reads in one request, and their outcomes as a stream.
//!
//! A page runs in a task of its own, which never waits for its client. Its outcomes wait instead,
//! and are charged for and timed as any response is.

mod fuzzing;
mod metadata;
mod outbox;
mod outcome;
mod request;
mod round;
mod tally;

use std::collections::HashMap;
use std::sync::Arc;
use std::time::Duration;

use http::header::CONTENT_TYPE;
use http::{HeaderValue, Request, Response};
use hyper::body::Incoming;
use oncue::{PageClass, Time};
use oncue_cache::Session;
use oncue_tonic::WholeBody;
use tokio::sync::watch;
use tokio::time::{Instant, timeout};
use tonic::Status;

pub(crate) use self::outbox::Frames;
use self::outbox::Outbox;
use self::request::Asked;
use self::round::Round;
pub(crate) use self::tally::Tally;
use crate::Shared;
use crate::forward::{Client, Counted, no_room};
use crate::memory::Charge;
use crate::messages::{Page, Priority};
use crate::unread::RequestBody;

/// The page method's path.
pub const PAGE_PATH: &str = "/oncue.v1.Pages/Send";

/// The caches that pages may read, by name.
pub type Caches = HashMap<String, Session>;

/// About what an entry takes beside its own bytes, with an outcome that says why it has no room.
const ENTRY_BYTES: usize = 1 << 10;
/// A client hears nothing after its stream's deadline. So a tenth of that time, and at most this,
/// is kept for the last outcomes.
const DELIVERY_TIME_MAX: Duration = Duration::from_millis(10);

/// As [`Client::forward`]. A page that ends before its first message has only a status.
pub(crate) fn send(
    (gateway, client): (&Arc<Shared>, &Arc<Client>),
    request: Request<Incoming>,
) -> impl Future<Output = Result<Response<Frames>, Response<WholeBody>>> + use<> {
    let (gateway, client, read_at) = (Arc::clone(gateway), Arc::clone(client), Instant::now());
    let (is_closing, admitted) = (client.is_closing.subscribe(), client.receive(request));
    async move {
        let (request, charge) = admitted.map_err(|refusal| *refusal)?;
        let (outbox, frames) = Outbox::new(Arc::clone(&client), is_closing.clone());
        tokio::spawn(async move {
            let (client, charge) = (Arc::clone(outbox.client()), Arc::new(charge));
            match start((&gateway, &client), request, &charge, is_closing).await {
                Ok(round) => round.run(outbox).await,
                Err(status) => return outbox.refuse(status),
            }
            gateway.counts.page_times.record(read_at.elapsed());
        });
        let mut response = Response::new(frames.begun().await.map_err(|status| {
            // gRPC has a server that refuses a compression say which it takes.
            let mut refusal = client.fail(&status);
            refusal
                .headers_mut()
                .insert("grpc-accept-encoding", HeaderValue::from_static("identity"));
            refusal
        })?);
        response.headers_mut().insert(CONTENT_TYPE, HeaderValue::from_static("application/grpc"));
        Ok(response)
    }
}

/// If it fails, nothing has been sent.
async fn start<'a>(
    (gateway, client): (&'a Shared, &'a Client),
    request: Request<RequestBody>,
    charge: &Arc<Charge>,
    is_closing: watch::Receiver<bool>,
) -> Result<Round<'a>, Status> {
    if gateway.caches.is_none() {
        return Err(Status::unimplemented("the gateway takes no pages; start it with --pages"));
    }
    let ((mut head, body), began_at) = (request.into_parts(), oncue::now());
    let caller = gateway.channel.client_for(&mut head.headers)?;
    let time = match caller.chosen_timeout() {
        Some(time) => time - DELIVERY_TIME_MAX.min(time / 10),
        None => gateway.channel.default_timeout(),
    };
    let body = WholeBody::first_message(Counted { body, charge: Arc::clone(charge) });
    // A page may give itself longer than the default.
    let wait = if caller.chosen_timeout().is_some() { time } else { client.patience };
    let body = timeout(wait, body).await.map_err(|_| {
        Status::deadline_exceeded(format!("the page was not whole after {wait:?}; none of it ran"))
    })??;
    let asked = Asked::decode(&body)?;
    let inherited = metadata::Inherited::new(head.headers, &client.address);
    // Each call is copied once, with the metadata that all of them inherit.
    let copies = body.data.len() + asked.calls.len() * inherited.bytes();
    if !charge.add_to_request(copies + asked.entries() * ENTRY_BYTES) {
        return Err(no_room());
    }
    let places = client.calls.try_acquire_many(asked.entries().max(1) as u32).map_err(|_| {
        Status::unavailable(
            "this connection has too many calls open for this page; wait, or use more connections",
        )
    })?;
    if is_closing.has_changed().unwrap_or(true) {
        return Err(Status::unavailable("the gateway is closing this connection; try again"));
    }
    let caller = with_terms(&caller, &asked.terms, (began_at, time))?;
    Ok(Round::start(gateway, &caller, (asked, &inherited), places))
}

/// `time` is what the page has if it does not say.
fn with_terms(
    caller: &oncue::Client,
    terms: &Page,
    (began_at, time): (Time, Duration),
) -> Result<oncue::Client, Status> {
    let time = match Duration::from_micros(terms.timeout_us.into()) {
        Duration::ZERO => time,
        own if caller.chosen_timeout().is_some() => own.min(time),
        own => own.min(oncue::TIMEOUT_MAX),
    };
    let class = match Priority::try_from(terms.priority) {
        Ok(Priority::Background) => PageClass::Background,
        Ok(Priority::Normal) => PageClass::Normal,
        Ok(Priority::Critical) => PageClass::Critical,
        Err(_) => return Err(Status::invalid_argument("the page's priority is not a known one")),
    };
    let caller = caller.with_timeout(time).with_deadline(began_at + time).with_class(class);
    Ok(if terms.view == 0 { caller } else { caller.with_page(terms.view) })
}
