//! What a fleet's names cost one real etcd: at the start, when idle, and after etcd restarts.
//!
//!     cargo run --release -p oncue-names --example names_fleet -- SERVERS SERVICES_A_PROCESS
//!
//! Each server has six services, and there are twice as many callers, which each follow all six.
//! A `Names` of its own stands for each process.

use std::io::{BufRead, BufReader, Read, Write};
use std::net::{Ipv4Addr, TcpStream};
use std::time::{Duration, Instant};

use anyhow::{Context, Result};
use oncue::{Config, Host};
use oncue_names::{Announcement, Names, Shards};
use oncue_rig::Launch;

const SERVICES: [&str; 6] = ["ads", "feed", "friends", "likes", "profiles", "rank"];
/// They share out the fleet, since one process may not open enough files.
const WORKERS: usize = 20;
const PHASE: Duration = Duration::from_secs(30);

fn main() -> Result<()> {
    let arguments = Vec::from_iter(std::env::args().skip(1));
    let [servers, together, worker @ ..] = &*arguments else {
        anyhow::bail!("give the number of servers, and of services in each process")
    };
    let (servers, together): (usize, usize) = (servers.parse()?, together.parse()?);
    if let [file, number] = worker {
        return work(file, (number.parse()?..servers).step_by(WORKERS), together);
    }
    let folder = tempfile::tempdir()?;
    let (launch, url) = oncue_rig::etcd([127, 77, 0, 1].into(), &folder.path().join("etcd"));
    let mut etcd = launch.log_to(folder.path().join("log")).spawn()?;
    let file = folder.path().join("names.toml").display().to_string();
    std::fs::write(&file, format!("[etcd]\nendpoints = ['{url}']\nkey = '/oncue/map'"))?;
    oncue_testing::wait_until("etcd is up", || usage(&url).is_ok());

    let mut workers = Vec::new();
    for number in 0..WORKERS {
        let launch = Launch::new(std::env::current_exe()?).args(&arguments).piped();
        let mut worker = launch.args([&file, &number.to_string()]).spawn()?;
        let (input, output) = worker.take_stdin().zip(worker.take_stdout()).context("no pipes")?;
        workers.push((input, BufReader::new(output).lines(), worker));
    }
    let mut measure = |name: &str, hosts: usize, before: [f64; 3]| -> Result<[f64; 3]> {
        let started = Instant::now();
        for (input, output, _) in &mut workers {
            writeln!(input, "{hosts}")?;
            output.next().context("a worker has failed")??;
        }
        let known = started.elapsed();
        std::thread::sleep(PHASE.saturating_sub(known));
        let now @ [cpu, expired, bytes] = usage(&url)?;
        let cores = (cpu - before[0]) / started.elapsed().as_secs_f64();
        let (expired, megabytes) = (expired - before[1], bytes / 1e6);
        print!("{name}: all known in {known:.1?}, ");
        println!("{cores:.2} cores, {megabytes:.0} MB, {expired} leases expired");
        Ok(now)
    };
    let started = measure("start", servers, [0.0; 3])?;
    measure("idle", servers, started)?;
    etcd.kill();
    // Only a caller that is back can hear of this one.
    let _newcomer = announce(&file, servers, &SERVICES)?;
    std::thread::sleep(Duration::from_secs(10));
    etcd.restart()?;
    measure("restart", servers + 1, [0.0; 3]).map(drop)
}

/// For each line of its input, says when its callers know so many hosts of every service.
fn work(file: &str, servers: impl Iterator<Item = usize> + Clone, together: usize) -> Result<()> {
    let (mut announcements, mut found) = (Vec::new(), Vec::new());
    for server in servers.clone() {
        for services in SERVICES.chunks(together) {
            announcements.push(announce(file, server, services)?);
        }
    }
    let host = Host::bind(Config::new((Ipv4Addr::LOCALHOST, 0).into()))?.start()?;
    for _ in 0..2 * servers.count() {
        let names = Names::open(file)?;
        for service in SERVICES {
            found.push(names.find(service, &host.client())?);
        }
    }
    for line in std::io::stdin().lines() {
        let count: usize = line?.parse()?;
        for hosts in &found {
            oncue_testing::wait_until("all are known", || hosts.addresses().len() == count);
        }
        println!("known");
    }
    Ok(())
}

/// Nothing listens at the address, and nothing calls it.
fn announce(file: &str, server: usize, services: &[&str]) -> Result<Vec<Announcement>> {
    let (names, ip) = (Names::open(file)?, Ipv4Addr::from_bits(0x7f4e_0001 + server as u32));
    let announce = |it: &&str| Ok(names.announce(it, (ip, 7400).into(), Shards::stateless())?);
    services.iter().map(announce).collect()
}

/// etcd's own count of its CPU seconds, expired leases and resident bytes.
fn usage(url: &str) -> Result<[f64; 3]> {
    let (mut stream, mut page) = (TcpStream::connect(&url["http://".len()..])?, String::new());
    stream.write_all(b"GET /metrics HTTP/1.0\r\n\r\n")?;
    stream.read_to_string(&mut page)?;
    let figure = |name: &str| {
        let value = page.lines().find_map(|line| line.strip_prefix(name)?.trim().parse().ok());
        value.with_context(|| format!("etcd does not report {name}"))
    };
    Ok([
        figure("process_cpu_seconds_total")?,
        figure("etcd_debugging_server_lease_expired_total")?,
        figure("process_resident_memory_bytes")?,
    ])
}
