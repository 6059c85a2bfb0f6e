//! One page of 300 small calls every 50 ms, over four leaf processes, with nothing tuned.
//!
//!     cargo run --release --example four_leaves [PAGES]
//!
//! Each page is a burst of a few milliseconds of work for every leaf, on a system that is idle in
//! between. The program starts itself four more times, as the leaves.

use std::io::{BufRead, BufReader, stdin};
use std::net::SocketAddr;
use std::path::Path;
use std::process::{Child, Command, Stdio};
use std::time::{Duration, Instant};

use anyhow::{Context, Result};
use oncue::{Config, Host, Method, Outcome, Secret, Service};

const SEARCH: Method<u64, u64> = Method::read("leaf", "search");

const LEAVES: usize = 4;
const CALLS_A_PAGE: u64 = 300;
const WORK: Duration = Duration::from_micros(30);
const PAGE_PERIOD: Duration = Duration::from_millis(50);

#[tokio::main]
async fn main() -> Result<()> {
    let arguments: Vec<String> = std::env::args().skip(1).collect();
    match arguments.as_slice() {
        [] => build_pages(60).await,
        [role, secret_file] if role == "leaf" => serve(secret_file.as_ref()),
        [pages, ..] => build_pages(pages.parse().context("give a number of pages")?).await,
    }
}

fn config(secret_file: &Path) -> Result<Config> {
    Ok(Config { secret: Secret::load(secret_file)?, ..Config::new("127.0.0.1:0".parse()?) })
}

/// A leaf prints its address, and serves until the program that started it ends.
fn serve(secret_file: &Path) -> Result<()> {
    let leaf = Service::new("leaf").handle(SEARCH, |_, query| {
        let started = Instant::now();
        while started.elapsed() < WORK {}
        Ok(!query)
    });
    let host = Host::bind(config(secret_file)?)?.service(leaf).start()?;
    println!("{}", host.address());
    stdin().lines().count();
    Ok(())
}

fn start_leaf(secret_file: &Path) -> Result<(Child, SocketAddr)> {
    let mut command = Command::new(std::env::current_exe()?);
    command.arg("leaf").arg(secret_file).stdin(Stdio::piped()).stdout(Stdio::piped());
    let mut leaf = command.spawn()?;
    let line = leaf.stdout.take().and_then(|output| BufReader::new(output).lines().next());
    Ok((leaf, line.context("a leaf did not start; its reason is above")??.parse()?))
}

async fn build_pages(pages: u64) -> Result<()> {
    let folder = tempfile::tempdir()?;
    let secret_file = folder.path().join("secret");
    Secret::generate().save(&secret_file)?;
    let leaves = (0..LEAVES).map(|_| start_leaf(&secret_file)).collect::<Result<Vec<_>>>()?;

    let builder = Host::bind(config(&secret_file)?)?.start()?;
    let client = builder.client();
    let shards = leaves.iter().map(|&(_, address)| client.shard(&[address]));
    let shards = shards.collect::<Result<Vec<_>, _>>()?;

    let (mut latencies, mut pages_with_holes) = (Vec::new(), 0);
    let mut ticks = tokio::time::interval(PAGE_PERIOD);
    ticks.set_missed_tick_behavior(tokio::time::MissedTickBehavior::Delay);
    for page in 1..=pages {
        ticks.tick().await;
        let started = Instant::now();
        let calls = shards.iter().cycle().zip(0..CALLS_A_PAGE);
        let outcomes = client.fan_out(SEARCH, calls).await;
        let latency = started.elapsed();

        let (mut busy, mut timed_out) = (0, 0);
        for (query, outcome) in (0..CALLS_A_PAGE).zip(outcomes) {
            match outcome {
                Outcome::Response(answer) => assert_eq!(answer?, !query),
                Outcome::Busy(_) => busy += 1,
                Outcome::Timeout => timed_out += 1,
            }
        }
        if busy + timed_out > 0 {
            println!("page {page}: {busy} busy and {timed_out} timed out, in {latency:.1?}");
            pages_with_holes += 1;
        }
        latencies.push(latency);
    }

    println!("{pages_with_holes} of {pages} pages had holes");
    latencies.sort();
    let longest = latencies.last().context("ask for at least one page")?;
    let [p50, p90] = [50, 90].map(|percent| latencies[latencies.len() * percent / 100]);
    println!("page latency: p50 {p50:.1?}, p90 {p90:.1?}, longest {longest:.1?}");
    Ok(())
}
