//! Offers pages to a rack whose uplink is far slower than the hosts believe. Needs root.
//!
//!     cargo run --release -p oncue --example full_uplink
//!
//! Four servers have a network namespace each. Three callers share a fifth, the rack, so all their
//! responses cross one shaped port of the switch. Every host is a process, and takes its link for
//! 10 Gbit/s.

use std::io::{BufRead, BufReader, Read};
use std::net::SocketAddr;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, bail};
use oncue::{Config, Cores, Host, Method, Outcome, RawMethod, Secret, Service};
use oncue_rig::{Launch, Link, Network, Node, Process, Role, Scratch};

const READ: RawMethod = Method::raw_read("uplink", "read");
const SERVERS: usize = 4;
const CALLERS: usize = 3;
const RESPONSE_BYTES: usize = 4000;

/// What a page, of one call to each server, takes on the link.
const PAGE_BITS: f64 = (SERVERS * (RESPONSE_BYTES + 300) * 8) as f64;

const UPLINK_GBIT: f64 = 0.1;
const TIMEOUT: Duration = Duration::from_millis(100);
const IN_TIME: Duration = Duration::from_millis(50);
const WARM_UP: Duration = Duration::from_secs(1);
const MEASURED: Duration = Duration::from_secs(4);

fn main() -> Result<()> {
    let arguments = Vec::from_iter(std::env::args().skip(1));
    match &Vec::from_iter(arguments.iter().map(String::as_str))[..] {
        [] => measure(),
        ["serve", secret, address] => serve(config(secret, address)?),
        ["call", secret, rate, servers @ ..] => {
            let servers: Result<Vec<_>, _> = servers.iter().map(|it| it.parse()).collect();
            call(config(secret, "0.0.0.0:0")?, rate.parse()?, &servers?)
        }
        _ => bail!("it takes no arguments"),
    }
}

fn measure() -> Result<()> {
    oncue_rig::clean_up_on_signals()?;
    println!("buffer  load   whole pages in time, of those that fit   calls refused   timed out");
    for buffer_kib in [64, 4096] {
        for load in [0.7, 1.125, 1.5, 3.0] {
            let [pages, whole, refused, timeouts] = run(buffer_kib << 10, load)?;
            let calls = pages * SERVERS as f64;
            let [whole, refused, timeouts] =
                [whole / pages * load.max(1.0), refused / calls, timeouts / calls]
                    .map(|it| 100.0 * it);
            println!("{buffer_kib:4} K  {load:5.3} {whole:39.1}% {refused:14.2}% {timeouts:10.2}%");
        }
    }
    Ok(())
}

/// Returns the sums of what the callers [print](call).
fn run(port_buffer_bytes: usize, load: f64) -> Result<[f64; 4]> {
    let link = Link { gbit: UPLINK_GBIT, port_buffer_bytes, ..Link::default() };
    let network = Network::shaped(&link, &[Role::Host; SERVERS + 1])?;
    let scratch = Scratch::new()?;
    let secret = scratch.path().join("secret").display().to_string();
    Secret::generate().save(&secret)?;
    let (rack, nodes) = network.nodes().split_first().context("there are nodes")?;
    let addresses = Vec::from_iter(nodes.iter().map(|it| format!("{}:7000", it.ip())));
    let mut servers = Vec::new();
    for (node, address) in nodes.iter().zip(&addresses) {
        let mut server = start(node, ["serve".into(), secret.clone(), address.clone()])?;
        first_line(&mut server)?;
        servers.push(server);
    }
    let rate = load * UPLINK_GBIT * 1e9 / PAGE_BITS / CALLERS as f64;
    let arguments =
        || ["call".into(), secret.clone(), rate.to_string()].into_iter().chain(addresses.clone());
    let callers: Result<Vec<_>> = (0..CALLERS).map(|_| start(rack, arguments())).collect();
    let mut sums = [0.0; 4];
    for mut caller in callers? {
        for (sum, count) in sums.iter_mut().zip(first_line(&mut caller)?.split_whitespace()) {
            *sum += count.parse::<f64>()?;
        }
    }
    Ok(sums)
}

fn start(node: &Node, arguments: impl IntoIterator<Item = String>) -> Result<Process> {
    Ok(Launch::new(std::env::current_exe()?).args(arguments).on(node).piped().spawn()?)
}

fn first_line(process: &mut Process) -> Result<String> {
    let output = BufReader::new(process.take_stdout().context("it is piped")?);
    Ok(output.lines().next().context("a host has failed")??)
}

/// A wait for a core refuses nothing, so that a busy machine shows only what the link does.
fn config(secret: &str, listen: &str) -> Result<Config> {
    let (secret, cores) = (Secret::load(secret)?, Cores::Floating(1));
    Ok(Config { secret, cores, core_wait_max: IN_TIME, ..Config::new(listen.parse()?) })
}

fn serve(config: Config) -> Result<()> {
    let service = Service::new("uplink").handle(READ, |_, _| Ok(vec![7; RESPONSE_BYTES].into()));
    let _host = Host::bind(config)?.service(service).start()?;
    println!("ready");
    std::io::stdin().read_to_end(&mut Vec::new())?;
    Ok(())
}

/// Prints how many pages it began and had whole in time, and how many calls were refused or timed
/// out. A page's time runs from when it was due.
#[tokio::main(flavor = "current_thread")]
async fn call(config: Config, pages_a_second: f64, servers: &[SocketAddr]) -> Result<()> {
    let host = Host::bind(config)?.start()?;
    let client = host.client().with_timeout(TIMEOUT);
    let shards: Vec<_> = servers.iter().map(|&it| client.shard(&[it])).collect::<Result<_, _>>()?;
    let (began_at, mut pages) = (Instant::now(), tokio::task::JoinSet::new());
    let mut due = Duration::ZERO;
    while due < WARM_UP + MEASURED {
        tokio::time::sleep_until((began_at + due).into()).await;
        let page = client.fan_out(READ, shards.iter().map(|it| (it, vec![0; 50].into())));
        pages.spawn(async move { (due, page.await, began_at.elapsed() - due) });
        due += Duration::from_secs_f64(-(1.0 - rand::random::<f64>()).ln() / pages_a_second);
    }
    let (mut begun, mut whole, mut refused, mut timeouts) = (0, 0, 0, 0);
    for (_, outcomes, time) in pages.join_all().await.into_iter().filter(|it| it.0 >= WARM_UP) {
        let mut is_whole = time <= IN_TIME;
        for outcome in outcomes {
            match outcome {
                Outcome::Response(Ok(body)) if body[..] == [7; RESPONSE_BYTES] => continue,
                Outcome::Response(other) => bail!("a wrong answer: {other:?}"),
                Outcome::Busy(_) => refused += 1,
                Outcome::Timeout => timeouts += 1,
            }
            is_whole = false;
        }
        (begun, whole) = (begun + 1, whole + u32::from(is_whole));
    }
    println!("{begun} {whole} {refused} {timeouts}");
    Ok(())
}
