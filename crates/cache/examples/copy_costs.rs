//! Measures how fast read copies fill, what memory they take, and what CPU their writes cost.
//!
//! Four real servers run in this process, with their folders in memory. Three have the voters of
//! every shard, and the fourth is then given a read copy of each. `KEYS` is for each shard, and
//! `WRITES` for each second.
//!
//!     cargo run --release -p oncue-cache --example copy_costs -- [SHARDS] [KEYS] [WRITES]

use std::error::Error;
use std::time::{Duration, Instant};

use oncue::{Binding, Config, Cores, Host};
use oncue_cache::{Cache, CopyState, Server, ServerConfig, ServerEntry, Session, ShardMap, Write};

/// As in the `oncue` command.
#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

const KEY_BYTES: usize = 26;
const VALUE_BYTES: usize = 1_000;
const PATIENCE: Duration = Duration::from_secs(2);
const WRITING_TIME: Duration = Duration::from_secs(10);

fn main() -> Result<(), Box<dyn Error>> {
    let argument =
        |place, default| std::env::args().nth(place).map_or(Ok(default), |text| text.parse());
    let (shards, keys, rate): (usize, usize, usize) =
        (argument(1, 4)?, argument(2, 250_000)?, argument(3, 20_000)?);
    let bind = || {
        let config = Config::new(([127, 0, 0, 1], 0).into());
        Host::bind(Config { cores: Cores::Floating(2), core_wait_max: PATIENCE, ..config })
    };
    let bindings = [bind()?, bind()?, bind()?, bind()?];
    let entry = |number: usize| ServerEntry::new(format!("s{number}"), bindings[number].address());
    let mut map = ShardMap::spread((0..3).map(entry).collect(), &["keys"], shards);
    map.servers.push(entry(3));
    let folder = tempfile::tempdir_in("/dev/shm")?;
    let folders = Vec::from_iter(map.servers.iter().map(|it| folder.path().join(&it.name)));
    oncue_cache::import(&map, &folders, |_, _, table| {
        (0..keys).try_for_each(|number| table.insert(key(number).as_bytes(), &[1; VALUE_BYTES]))
    })?;
    let mut nodes = Vec::new();
    for ((binding, entry), folder) in bindings.into_iter().zip(&map.servers).zip(&folders) {
        let config = ServerConfig::new(map.clone(), &entry.name, folder);
        let config = ServerConfig { memory_limit_bytes: 64 << 30, ..config };
        let server = Server::start(config, binding.client())?;
        nodes
            .push((server.services().into_iter().fold(binding, Binding::service).start()?, server));
    }
    wait_until(|| nodes.iter().all(|(_, server)| server.is_ready()));

    let (before_mib, cpu_before, began) = (resident_mib()?, copies_cpu()?, Instant::now());
    (map.caches[0].copies, map.version) = (Some(4), map.version + 1);
    nodes.iter().try_for_each(|(_, server)| server.follow(&map))?;
    let stats = || nodes[3].1.copy_stats();
    let serving = || stats().copies.iter().filter(|it| it.state == CopyState::Serving).count();
    wait_until(|| serving() == shards);
    let data_mib = (shards * keys * (KEY_BYTES + VALUE_BYTES)) >> 20;
    println!(
        "{data_mib} MiB in {} fills took {:.1?}, {:.1?} of the copies' thread, and {} MiB of memory",
        stats().fills,
        began.elapsed(),
        copies_cpu()? - cpu_before,
        resident_mib()? - before_mib
    );

    let cache = Cache::new(&map, "keys")?.with_timeouts(PATIENCE, PATIENCE);
    let session = cache.session(nodes[0].0.client());
    for rate in [0, rate] {
        let (before, cpu_before) = (stats(), copies_cpu()?);
        write_at(&session, rate, keys);
        let (after, cpu) = (stats(), copies_cpu()? - cpu_before);
        println!(
            "in {WRITING_TIME:?}: {} writes, {} entries, {} pulls, {} fills, {cpu:.1?} of that thread",
            after.applied_writes - before.applied_writes,
            after.applied - before.applied,
            after.pulls - before.pulls,
            after.fills - before.fills
        );
    }
    Ok(())
}

fn key(number: usize) -> String {
    format!("{number:0KEY_BYTES$}")
}

fn wait_until(is_done: impl Fn() -> bool) {
    while !is_done() {
        std::thread::sleep(Duration::from_millis(20));
    }
}

fn write_at(session: &Session, rate: usize, keys: usize) {
    let (began, mut pending) = (Instant::now(), Vec::new());
    while began.elapsed() < WRITING_TIME {
        let due = (began.elapsed().as_secs_f64() * rate as f64) as usize;
        let write = |_| Write::set(key(rand::random_range(0..keys)), vec![2; VALUE_BYTES]);
        pending.extend((pending.len()..due).map(write).map(|write| session.write(write)));
        std::thread::sleep(Duration::from_micros(200));
    }
    pending.into_iter().for_each(|write| drop(futures_lite::future::block_on(write)));
}

fn resident_mib() -> Result<u64, Box<dyn Error>> {
    let status = std::fs::read_to_string("/proc/self/status")?;
    let line = status.lines().find(|line| line.starts_with("VmRSS"));
    let kib = line.and_then(|line| line.split_whitespace().nth(1)).ok_or("Linux does not say")?;
    Ok(kib.parse::<u64>()? >> 10)
}

/// Only the fourth server's thread has any copies.
fn copies_cpu() -> Result<Duration, Box<dyn Error>> {
    let mut nanoseconds = 0;
    for thread in std::fs::read_dir("/proc/self/task")? {
        let read = |name| std::fs::read_to_string(thread.as_ref().ok()?.path().join(name)).ok();
        if read("comm").is_some_and(|name| name.trim() == "store-copies") {
            let times = read("schedstat").ok_or("Linux does not say")?;
            nanoseconds += times.split(' ').next().unwrap_or_default().parse::<u64>()?;
        }
    }
    Ok(Duration::from_nanos(nanoseconds))
}
