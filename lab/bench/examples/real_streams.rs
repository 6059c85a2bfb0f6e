//! Sends pages of 16 long calls to real replicas of one core each, at 60% of what they can do. It
//! prints how long they take as replicas, and when they are dealt out in turn by hand.
//!
//!     cargo run --release -p oncue-bench --example real_streams -- [MICROS [REPLICAS [SLOWNESS]]]
//!
//! Each replica is a process, and the first takes `SLOWNESS` times as long as the others. It needs
//! an idle CPU for each, and two more.

use std::io::{BufRead, BufReader};
use std::net::SocketAddr;
use std::path::Path;
use std::process::{Child, Command, Stdio};
use std::time::{Duration, Instant};

use anyhow::{Context, Result};
use oncue::{Client, Config, Cores, Host, Method, Secret, Service, Shard};

const RANK: Method<Vec<u8>, ()> = Method::read("ranker", "rank");
const REQUEST_BYTES: usize = 4000;
const CALLS: u32 = 16;
const LOAD: f64 = 0.6;

/// The first few pages only warm the hosts up.
const PAGES: usize = 220;
const WARM_UP_PAGES: usize = 20;

fn config(secret: &Path) -> Result<Config> {
    let (secret, cores) = (Secret::load(secret)?, Cores::Floating(1));
    Ok(Config { secret, cores, ..Config::new(([127, 0, 0, 1], 0).into()) })
}

/// Prints its address, and serves until its input is closed.
fn serve(cost: Duration, secret: &Path) -> Result<()> {
    let service = Service::new("ranker").handle(RANK, move |_, _| {
        let started_at = Instant::now();
        while started_at.elapsed() < cost {}
        Ok(())
    });
    let host = Host::bind(config(secret)?)?.service(service).start()?;
    println!("{}", host.address());
    std::io::stdin().read_line(&mut String::new())?;
    Ok(())
}

fn start_replica(cost: Duration, secret: &Path) -> Result<(Child, SocketAddr)> {
    let mut command = Command::new(std::env::current_exe()?);
    command.args(["serve", &cost.as_micros().to_string()]).arg(secret);
    let mut child = command.stdin(Stdio::piped()).stdout(Stdio::piped()).spawn()?;
    let line = BufReader::new(child.stdout.take().expect("it is piped")).lines().next();
    Ok((child, line.context("a replica did not start")??.parse()?))
}

/// Each page's calls take the `shards` in turn.
async fn send_pages(client: &Client, shards: &[Shard], gap: Duration) -> Result<String> {
    let (mut ticks, mut pages) = (tokio::time::interval(gap), Vec::new());
    for _ in 0..PAGES {
        ticks.tick().await;
        let calls = shards.iter().cycle().take(CALLS as usize);
        let started_at = Instant::now();
        let page = client.fan_out(RANK, calls.map(|shard| (shard, vec![0; REQUEST_BYTES])));
        pages.push(tokio::spawn(async move {
            let has_hole = page.await.into_iter().any(|it| it.into_result().is_err());
            (started_at.elapsed(), has_hole)
        }));
    }
    let mut ends = Vec::new();
    for page in pages {
        ends.push(page.await?);
    }
    let ends = &mut ends[WARM_UP_PAGES..];
    ends.sort();
    let holes = ends.iter().filter(|(_, has_hole)| *has_hole).count();
    let [p50, p99] = [50, 99].map(|it| ends[ends.len() * it / 100].0.as_secs_f64() * 1e3);
    Ok(format!("p50 {p50:.2} ms, p99 {p99:.2} ms, {holes} of {} pages with holes", ends.len()))
}

fn main() -> Result<()> {
    let argument = |place, default: u32| {
        let text = std::env::args().nth(place);
        text.map_or(Ok(default), |it| it.parse()).context("give up to three whole numbers")
    };
    if std::env::args().nth(1).is_some_and(|it| it == "serve") {
        let secret = std::env::args().nth(3).context("a replica needs the secret's file")?;
        return serve(Duration::from_micros(argument(2, 0)?.into()), secret.as_ref());
    }
    let cost = Duration::from_micros(argument(1, 3000)?.into());
    let (count, slowness) = (argument(2, 2)?, argument(3, 1)?);
    let cores = f64::from(count) - 1.0 + 1.0 / f64::from(slowness);
    let gap = (cost * CALLS).div_f64(cores * LOAD);
    let folder = tempfile::tempdir()?;
    let secret = folder.path().join("secret");
    Secret::generate().save(&secret)?;
    let runtime = tokio::runtime::Builder::new_current_thread().enable_time().build()?;
    for (name, replicas_a_shard) in [("by hand", 1), ("replicas", count as usize)] {
        let costs = (0..count).map(|replica| if replica == 0 { cost * slowness } else { cost });
        let (children, addresses): (Vec<_>, Vec<_>) =
            costs.map(|it| start_replica(it, &secret)).collect::<Result<_>>()?;
        let host = Host::bind(config(&secret)?)?.start()?;
        let client = host.client().with_timeout((cost * 33).max(Duration::from_millis(20)));
        let shards: Result<Vec<_>, _> =
            addresses.chunks(replicas_a_shard).map(|it| client.shard(it)).collect();
        println!("{name}: {}", runtime.block_on(send_pages(&client, &shards?, gap))?);
        for mut child in children {
            // This closes its input first.
            child.wait()?;
        }
    }
    Ok(())
}
