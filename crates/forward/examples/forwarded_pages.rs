//! Times open-loop pages of calls to gRPC servers, through hosts that forward to them or directly.
//!
//! ```text
//! forwarded_pages read|write|grpc PAGES_A_SECOND CALLS_A_PAGE CALL_MS SECONDS ADDRESS..
//! ```
//!
//! The servers are `crates/cli/tests/cluster/forward/server.py`. The addresses are theirs for
//! `grpc`, and otherwise those of hosts, whose secret is the file `secret`. Each call has 4 KB and
//! 100 ms, and sleeps for `CALL_MS`. `journal/forwarding.md` has the results.

use std::collections::BTreeMap;
use std::net::SocketAddr;
use std::time::Duration;

use anyhow::{Result, bail, ensure};
use futures_util::future::join_all;
use oncue::{Config, Host, Secret};
use oncue_tonic::{Channel, Schema};
use oncue_tonic_fixture::notes_client::NotesClient;
use oncue_tonic_fixture::{DESCRIPTORS, Note};
use tokio::time::{Instant, sleep_until};
use tonic::transport::Endpoint;
use tonic::{Code, Request, Response, Status};

const NOTE_BYTES: usize = 4000;
const TIMEOUT: Duration = Duration::from_millis(100);

#[tokio::main(worker_threads = 2)]
async fn main() -> Result<()> {
    let arguments = Vec::from_iter(std::env::args().skip(1));
    let [way, rate, calls, call_ms, seconds, addresses @ ..] = &arguments[..] else {
        bail!("give read|write|grpc PAGES_A_SECOND CALLS_A_PAGE CALL_MS SECONDS ADDRESS..");
    };
    let (rate, calls, seconds): (f64, usize, f64) =
        (rate.parse()?, calls.parse()?, seconds.parse()?);
    let addresses =
        addresses.iter().map(|it| it.parse()).collect::<Result<Vec<SocketAddr>, _>>()?;
    let note = Note { text: format!("{:<NOTE_BYTES$}", format!("sleep {call_ms}")).into() };
    let request = || {
        let mut request = Request::new(note.clone());
        request.set_timeout(TIMEOUT);
        request
    };
    if way == "grpc" {
        let mut servers = Vec::new();
        for address in addresses {
            let endpoint = Endpoint::from_shared(format!("http://{address}"))?;
            servers.push(NotesClient::new(endpoint.connect().await?));
        }
        let mut round_robin = servers.into_iter().cycle();
        let mut call = || {
            let (mut server, request) = (round_robin.next().expect("give an address"), request());
            async move { server.peek(request).await }
        };
        return run(rate, seconds, || join_all(Vec::from_iter((0..calls).map(|_| call())))).await;
    }
    let config = Config { secret: Secret::load("secret")?, ..Config::new("127.0.0.1:0".parse()?) };
    let host = Host::bind(config)?.start()?;
    let schema = if way == "read" { Schema::new(DESCRIPTORS)? } else { Schema::default() };
    let notes =
        NotesClient::new(Channel::new(&host.client(), &schema, host.client().pool(&addresses)?));
    let call = || {
        let (mut notes, request) = (notes.clone(), request());
        async move { notes.peek(request).await }
    };
    run(rate, seconds, || oncue_tonic::fan_out(Vec::from_iter((0..calls).map(|_| call())))).await
}

async fn run<Page>(rate: f64, seconds: f64, mut page: impl FnMut() -> Page) -> Result<()>
where
    Page: Future<Output = Vec<Result<Response<Note>, Status>>> + Send + 'static,
{
    let (began_at, mut at, mut pages) = (Instant::now(), 0.0, Vec::new());
    while at < seconds {
        sleep_until(began_at + Duration::from_secs_f64(at)).await;
        at -= (1.0 - rand::random::<f64>()).ln() / rate;
        let (sent_at, page) = (Instant::now(), page());
        pages.push(tokio::spawn(async move { (page.await, sent_at.elapsed()) }));
    }
    let (mut codes, mut whole) = (BTreeMap::<_, usize>::new(), Vec::new());
    for page in pages {
        let (outcomes, took) = page.await?;
        whole.extend(outcomes.iter().all(Result::is_ok).then_some(took));
        for outcome in outcomes {
            let code = outcome.as_ref().map_or_else(Status::code, |_| Code::Ok);
            ensure!(
                outcome.iter().all(|it| it.get_ref().text.len() == NOTE_BYTES),
                "a wrong answer"
            );
            *codes.entry(format!("{code:?}")).or_default() += 1;
        }
    }
    whole.sort();
    let at = |percent| whole.get(whole.len() * percent / 100).copied().unwrap_or_default();
    let rate = whole.len() as f64 / seconds;
    println!("{rate:.0} whole pages/s, median {:.1?}, p99 {:.1?}, calls {codes:?}", at(50), at(99));
    Ok(())
}
