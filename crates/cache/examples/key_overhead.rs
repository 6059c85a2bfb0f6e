//! Measures what a key costs in memory beyond its own bytes.
//!
//! It writes keys to a real server, through its log, and reads the growth of the process.
//!
//!     cargo run --release -p oncue-cache --example key_overhead -- [KEYS] [VALUE_BYTES]

use std::error::Error;
use std::time::{Duration, Instant};

use futures_lite::future::block_on;
use oncue::{Binding, Config, Host, Outcome};
use oncue_cache::{Cache, Server, ServerConfig, ServerEntry, Session, ShardMap, Write};

const KEY_BYTES: usize = 16;
const WRITES_IN_FLIGHT: usize = 2000;
const PATIENCE: Duration = Duration::from_secs(2);

fn main() -> Result<(), Box<dyn Error>> {
    let argument =
        |place, default| std::env::args().nth(place).map_or(Ok(default), |text| text.parse());
    let (keys, value_bytes): (usize, usize) = (argument(1, 10_000_000)?, argument(2, 30)?);

    let binding = Host::bind(Config::new("127.0.0.1:0".parse()?))?;
    let entry = ServerEntry::new("s0", binding.address());
    let (map, folder) = (ShardMap::spread(vec![entry], &["keys"], 3), tempfile::tempdir()?);
    let map_file = folder.path().join("map.toml");
    map.save(&map_file)?;
    let server =
        Server::start(ServerConfig::new(map, "s0", folder.path().join("s0")), binding.client())?;
    let host = server.services().into_iter().fold(binding, Binding::service).start()?;
    let source = oncue_fleet::MapSource::open(&map_file, None)?;
    oncue_fleet::found(&source, &host.client(), Default::default())?;
    let map = source.latest();
    server.follow(&map)?;
    let session =
        Cache::new(&map, "keys")?.with_timeouts(PATIENCE, PATIENCE).session(host.client());

    let (before_bytes, started) = (memory_bytes("VmRSS")?, Instant::now());
    for first in (0..keys).step_by(WRITES_IN_FLIGHT) {
        write_all(&session, (first..keys.min(first + WRITES_IN_FLIGHT)).collect(), value_bytes);
        if first % 100_000 == 0 {
            eprint!("\r{first} of {keys} keys");
        }
    }
    let seconds = started.elapsed().as_secs_f64();
    println!("\r{keys} keys of {KEY_BYTES} + {value_bytes} bytes, written in {seconds:.0} s");
    for (when, field) in [("at the end", "VmRSS"), ("at the peak", "VmHWM")] {
        let per_key = (memory_bytes(field)? - before_bytes) as f64 / keys as f64;
        println!("overhead {when}: {:.1} bytes a key", per_key - (KEY_BYTES + value_bytes) as f64);
    }
    Ok(())
}

fn write_all(session: &Session, mut numbers: Vec<usize>, value_bytes: usize) {
    while !numbers.is_empty() {
        let write = |number| {
            session.write(Write::set(format!("{number:0KEY_BYTES$}"), vec![1; value_bytes]))
        };
        let pending: Vec<_> = numbers.iter().copied().map(write).collect();
        let mut outcomes = pending.into_iter().map(block_on);
        numbers.retain(|_| !matches!(outcomes.next(), Some(Outcome::Response(Ok(_)))));
    }
}

fn memory_bytes(field: &str) -> Result<u64, Box<dyn Error>> {
    let status = std::fs::read_to_string("/proc/self/status")?;
    let line = status.lines().find(|line| line.starts_with(field));
    let kib = line.and_then(|line| line.split_whitespace().nth(1)).ok_or("Linux does not say")?;
    Ok(kib.parse::<u64>()? << 10)
}
