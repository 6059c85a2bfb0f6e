//! The same writes (16-byte keys, 100-byte values, 100,000 keys) for several systems.
//!
//!     writeload closed oncue|memcached|redis|etcd TARGET CLIENTS SECONDS [PIPELINE]
//!     writeload open MAP RATE SECONDS     Poisson arrivals, from 512 sessions
//!     writeload probe MAP SECONDS         prints each shard's gaps between saved writes
//!     writeload table                     what a write costs in the table alone

use std::path::Path;
use std::sync::{Arc, Mutex};
use std::time::{Duration, Instant, SystemTime};

use oncue::{Config, Cores, Host, Outcome, Secret};
use oncue_cache::{Cache, Session, ShardMap, Write};
use tokio::io::{AsyncBufReadExt, AsyncWriteExt, BufReader};
use tokio::net::TcpStream;

#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

static SLOTS: [std::sync::atomic::AtomicUsize; 60] = [const { std::sync::atomic::AtomicUsize::new(0) }; 60];

fn key() -> String {
    format!("{:016}", rand::random_range(0..100_000))
}

fn connect(map: &str) -> (Host, Cache) {
    let secret = Secret::follow(Path::new(map).with_file_name("secret")).unwrap();
    let config = Config::new("127.0.0.1:0".parse().unwrap());
    let config = Config { secret, cores: Cores::Floating(1), ..config };
    let cache = Cache::new(&ShardMap::load(Path::new(map)).unwrap(), "default").unwrap();
    (Host::bind(config).unwrap().start().unwrap(), cache)
}

enum Client {
    Oncue(Session),
    Memcached(BufReader<TcpStream>),
    Redis(BufReader<TcpStream>),
}

impl Client {
    /// Returns how many were refused, and how many timed out.
    async fn write(&mut self, count: usize) -> (usize, usize) {
        let (value, mut text) = ("v".repeat(100), String::new());
        match self {
            Self::Oncue(session) => {
                let write = |_| session.write(Write::set(key(), value.clone()));
                let (mut busy, mut timeouts) = (0, 0);
                for write in Vec::from_iter((0..count).map(write)) {
                    match write.await {
                        Outcome::Response(reply) => drop(reply.unwrap()),
                        Outcome::Busy(_) => busy += 1,
                        Outcome::Timeout => timeouts += 1,
                    }
                }
                (busy, timeouts)
            }
            Self::Memcached(stream) => {
                let set = |_| format!("set {} 0 0 100\r\n{value}\r\n", key());
                stream.write_all(String::from_iter((0..count).map(set)).as_bytes()).await.unwrap();
                for _ in 0..count {
                    stream.read_line(&mut text).await.unwrap();
                }
                let busy = text.matches("busy").count();
                (busy, count - busy - text.matches("STORED").count())
            }
            Self::Redis(stream) => {
                let request = format!("SET {} {value}\r\nWAIT 1 1000\r\n", key());
                stream.write_all(request.as_bytes()).await.unwrap();
                for _ in 0..2 {
                    stream.read_line(&mut text).await.unwrap();
                }
                (0, usize::from(!text.starts_with("+OK") || text.contains(":0")))
            }
        }
    }
}

fn report(mut times_us: Vec<u32>, saved: usize, (busy, timeouts): (usize, usize), seconds: f64) {
    times_us.sort_unstable();
    let at = |share: f64| times_us[(times_us.len() as f64 * share) as usize];
    let percent = |count: usize| 100.0 * count as f64 / (saved + busy + timeouts) as f64;
    println!(
        "saved={saved} rate={:.0} p50_us={} p99_us={} p999_us={} busy%={:.2} timeout%={:.2}",
        saved as f64 / seconds, at(0.5), at(0.99), at(0.999), percent(busy), percent(timeouts),
    );
}

async fn closed(kind: &str, target: &str, clients: usize, seconds: f64, pipeline: usize) {
    let oncue = (kind == "oncue").then(|| connect(target));
    let start = Instant::now() + Duration::from_millis(400);
    let (end, mut tasks) = (start + Duration::from_secs_f64(seconds), Vec::new());
    for _ in 0..clients {
        let mut client = if let Some((host, cache)) = &oncue {
            Client::Oncue(cache.session(host.client()))
        } else {
            let stream = TcpStream::connect(target).await.unwrap();
            stream.set_nodelay(true).unwrap();
            (if kind == "redis" { Client::Redis } else { Client::Memcached })(BufReader::new(stream))
        };
        tasks.push(tokio::spawn(async move {
            let (mut times_us, mut busy, mut timeouts) = (Vec::new(), 0, 0);
            while Instant::now() < end {
                let sent = Instant::now();
                let failed = client.write(pipeline).await;
                if sent >= start {
                    let ms = SystemTime::UNIX_EPOCH.elapsed().unwrap().as_millis() as usize;
                    if ms % 100 >= 30 { SLOTS[ms / 100 % 60].fetch_add(pipeline - failed.0 - failed.1, std::sync::atomic::Ordering::Relaxed); }
                    times_us.push(sent.elapsed().as_micros() as u32);
                    (busy, timeouts) = (busy + failed.0, timeouts + failed.1);
                }
                if failed != (0, 0) {
                    tokio::time::sleep(Duration::from_millis(5)).await;
                }
            }
            (times_us, busy, timeouts)
        }));
    }
    tokio::time::sleep_until(start.into()).await;
    println!("go");
    let (mut all, mut failed) = (Vec::new(), (0, 0));
    for task in tasks {
        let (times_us, busy, timeouts) = task.await.unwrap();
        all.extend(times_us);
        failed = (failed.0 + busy, failed.1 + timeouts);
    }
    let saved = all.len() * pipeline - failed.0 - failed.1;
    print!("{:?} ", SLOTS);
    report(all, saved, failed, seconds);
}

fn open(map: &str, rate: f64, seconds: f64) {
    let (host, cache) = connect(map);
    let sessions = Vec::from_iter((0..512).map(|_| cache.session(host.client())));
    let tally = Arc::new(Mutex::new((Vec::with_capacity(1 << 20), (0, 0))));
    let (begun, mut due, mut counts) = (Instant::now(), 0.0, false);
    for session in sessions.iter().cycle() {
        due -= (1.0 - rand::random::<f64>()).ln() / rate;
        if due > seconds + 0.4 {
            break;
        } else if due > 0.4 && !std::mem::replace(&mut counts, true) {
            println!("go");
        }
        std::thread::sleep(Duration::from_secs_f64(due).saturating_sub(begun.elapsed()));
        let (key, sent, tally) = (key(), Instant::now(), tally.clone());
        let shard = cache.shard_of(key.as_bytes());
        session.start_write(shard, Write::set(key, vec![1; 100]), move |outcome| {
            let (times_us, (busy, timeouts)) = &mut *tally.lock().unwrap();
            match outcome {
                _ if !counts => {}
                Outcome::Response(_) => times_us.push(sent.elapsed().as_micros() as u32),
                Outcome::Busy(_) => *busy += 1,
                Outcome::Timeout => *timeouts += 1,
            }
        });
    }
    std::thread::sleep(Duration::from_millis(30));
    let (times_us, failed) = tally.lock().unwrap().clone();
    let saved = times_us.len();
    report(times_us, saved, failed, seconds);
}

async fn probe(map: &str, seconds: f64) {
    let (host, cache) = connect(map);
    let now = || SystemTime::UNIX_EPOCH.elapsed().unwrap().as_secs_f64();
    for shard in 0..cache.shard_count() {
        let session = cache.session(host.client());
        tokio::spawn(async move {
            let mut last = now();
            loop {
                let outcome = session.write_to(shard, Write::set("probe", "x")).await;
                if let Outcome::Response(Ok(_)) = outcome {
                    if now() - last > 0.008 {
                        println!("{shard} {last:.5} {:.5}", now());
                    }
                    last = now();
                }
                tokio::time::sleep(Duration::from_millis(1)).await;
            }
        });
    }
    tokio::time::sleep(Duration::from_secs_f64(seconds)).await;
    std::process::exit(0);
}

fn main() {
    let words = Vec::from_iter(std::env::args().skip(1));
    let number = |at: usize| words.get(at).map_or(1.0, |word| word.parse::<f64>().unwrap());
    let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build().unwrap();
    match words[0].as_str() {
        "closed" => {
            let (clients, pipeline) = (number(3) as usize, number(5) as usize);
            runtime.block_on(closed(&words[1], &words[2], clients, number(4), pipeline))
        }
        "open" => open(&words[1], number(2), number(3)),
        "probe" => runtime.block_on(probe(&words[1], number(2))),
        _ => {}
    }
}
