//! Measures what changes of a large fleet's map cost those who follow it.
//!
//! It runs a real etcd, one real server and one real gateway, and makes the changes itself. The
//! fleet's other servers are a socket that nobody reads. `docs/results.md` has the results.

mod changes;

use std::io::{Read, Write};
use std::net::{Ipv4Addr, TcpStream, UdpSocket};
use std::path::{Path, PathBuf};
use std::time::Duration;
use std::{fs, io, thread};

use anyhow::{Context, Result};
use clap::Parser;
use oncue::Secret;
use oncue_cache::{EtcdEntry, ShardMap};
use oncue_fleet::MapSource;
use oncue_rig::{Launch, Process};
use oncue_testing::wait_until;

use crate::changes::{CHANGES, OWN};

const FOLLOWING_THREADS: [&str; 2] = ["etcd", "map-follower"];
const SAVING_THREADS: [&str; 2] = ["map-copier", "store-map"];
const COPIES: [&str; 3] = ["server.toml", "gateway.toml", "data/last.toml"];
const COLUMNS: [&str; 5] =
    ["bytes each", "server, ms", "gateway, ms", "server's files, ms", "gateway's file, ms"];

/// Prints the median and the worst cost of each kind of change: the bytes that etcd sends each
/// follower, the CPU time to apply the change, and the CPU time to rewrite files in the background.
#[derive(Parser)]
struct Arguments {
    /// The program to measure.
    #[arg(long, default_value = "target/release/oncue")]
    oncue: PathBuf,
    #[command(flatten)]
    size: Size,
    /// How often each change is made.
    #[arg(long, default_value_t = 9, value_parser = clap::value_parser!(u16).range(1..=50))]
    rounds: u16,
}

#[derive(clap::Args)]
struct Size {
    /// How many servers the map has.
    #[arg(long, default_value_t = 1000, value_parser = clap::value_parser!(u16).range(20..))]
    servers: u16,
    /// How many caches it has, each with ten shards for each server.
    #[arg(long, default_value_t = 4, value_parser = clap::value_parser!(u16).range(1..))]
    caches: u16,
    /// Starts with a map in which every shard has moved, which is over twice as large.
    #[arg(long)]
    all_moved: bool,
}

fn main() -> Result<()> {
    let Arguments { oncue, size, rounds } = Arguments::parse();
    let (folder, memory) = (tempfile::tempdir()?, tempfile::tempdir_in("/dev/shm")?);
    let path = |name: &str| folder.path().join(name);
    let (ip, sink) = (Ipv4Addr::new(127, 255, rand::random(), 3), UdpSocket::bind("0.0.0.0:0")?);
    let (etcd, url) = oncue_rig::etcd(ip.into(), &path("etcd"));
    let _etcd = etcd.log_to(path("etcd.log")).spawn()?;
    wait_until("etcd is up", || bytes_sent(&url).is_ok());
    changes::fleet(&size, (ip, 7400).into(), sink.local_addr()?.port()).save(&path("map.toml"))?;
    let entry =
        EtcdEntry { endpoints: vec![url.clone()], key: "/map".into(), ..Default::default() };
    let source = MapSource::move_to_etcd(&path("map.toml"), entry)?;
    Secret::generate().save(path("secret"))?;

    let launch = |words: String, copy: &str| -> Result<Launch> {
        fs::copy(path("map.toml"), path(copy))?;
        let launch = Launch::new(&oncue).args(words.split(' '));
        Ok(launch.args(["--log-level=error", "--map"]).args([path(copy)]))
    };
    let server = launch(format!("serve --name s{OWN} --threads 1 --http {ip}:7480"), COPIES[0])?;
    let server = server.args(["--data-dir"]).args([path("data")]);
    let server = server.args(["--memory-dir"]).args([memory.path()]).spawn()?;
    let gateway =
        launch(format!("gateway --cache cache0 --listen {ip}:7411"), COPIES[1])?.spawn()?;

    let totals = || -> Result<[f64; 5]> {
        let version = source.latest().version;
        wait_until("all have saved it", || COPIES.iter().all(|it| has_version(&path(it), version)));
        thread::sleep(Duration::from_millis(200));
        Ok([
            bytes_sent(&url)?,
            cpu_ms(&server, FOLLOWING_THREADS)?,
            cpu_ms(&gateway, FOLLOWING_THREADS)?,
            cpu_ms(&server, SAVING_THREADS)?,
            cpu_ms(&gateway, SAVING_THREADS)?,
        ])
    };
    let mut costs = CHANGES.map(|_| COLUMNS.map(|_| Vec::new()));
    // The first round also waits for both to start, and is not counted.
    for round in 0..=rounds {
        for ((_, change), columns) in CHANGES.iter().zip(&mut costs) {
            source.refresh()?;
            let before = totals()?;
            source.edit(|map| {
                change(map);
                Ok(())
            })?;
            let mut used = Vec::from_iter(totals()?.iter().zip(before).map(|(now, was)| now - was));
            used[0] /= 2.0;
            columns.iter_mut().zip(used).filter(|_| round > 0).for_each(|(all, it)| all.push(it));
        }
    }
    for copy in COPIES {
        anyhow::ensure!(ShardMap::load(&path(copy))? == *source.latest(), "{copy} is wrong");
    }
    print_row("median (worst)", COLUMNS.map(String::from));
    CHANGES.iter().zip(costs).for_each(|((name, _), columns)| print_row(name, columns.map(sum_up)));
    Ok(())
}

fn print_row(name: &str, cells: [String; 5]) {
    println!("{name:30}{}", cells.map(|cell| format!("{cell:>20}")).concat());
}

fn sum_up(mut values: Vec<f64>) -> String {
    values.sort_by(f64::total_cmp);
    let (median, worst) = (values[values.len() / 2], values[values.len() - 1]);
    let digits = if worst < 10.0 { 2 } else { 0 };
    format!("{median:.digits$} ({worst:.digits$})")
}

/// It reads only the file's start, since parsing it would disturb the measurement.
fn has_version(path: &Path, version: u64) -> bool {
    let start = fs::File::open(path).and_then(|file| io::read_to_string(file.take(100)));
    start.is_ok_and(|start| start.contains(&format!("\nversion = {version}\n")))
}

/// What etcd has sent to all its clients.
fn bytes_sent(url: &str) -> Result<f64> {
    let mut stream = TcpStream::connect(url.trim_start_matches("http://"))?;
    stream.write_all(b"GET /metrics HTTP/1.0\r\n\r\n")?;
    let (text, name) = (io::read_to_string(stream)?, "etcd_network_client_grpc_sent_bytes_total ");
    Ok(text.lines().find_map(|it| it.strip_prefix(name)).context("etcd lacks a metric")?.parse()?)
}

/// The time for which a process's threads of these names have run.
fn cpu_ms(process: &Process, names: [&str; 2]) -> Result<f64> {
    let mut nanoseconds = 0.0;
    for task in fs::read_dir(format!("/proc/{}/task", process.pid()))? {
        let folder = task?.path();
        if fs::read_to_string(folder.join("comm")).is_ok_and(|name| names.contains(&name.trim())) {
            let line = fs::read_to_string(folder.join("schedstat"))?;
            nanoseconds += line.split(' ').next().unwrap_or_default().parse::<f64>()?;
        }
    }
    Ok(nanoseconds / 1e6)
}
