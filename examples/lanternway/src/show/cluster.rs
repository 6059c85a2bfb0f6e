//! The example's processes and files. Each process has a loopback address of its own.

use std::io::Write;
use std::net::{IpAddr, SocketAddr, TcpStream};
use std::time::{Duration, Instant};

use anyhow::{Result, ensure};
use nix::sys::signal::{Signal, kill};
use nix::unistd::Pid;
use oncue::{Config, Host, Secret};
use oncue_cache::{ServerEntry, ShardMap};
use oncue_fleet::{MapSource, Terms};
use oncue_names::Names;
use oncue_operate::Policy;
use oncue_rig::{Launch, Process, Scratch};

use crate::leaf::SHARD_COUNT;
use crate::place::{CALL_PORT, HTTP_PORT, MAP_FILE, NAMES_FILE, SPANS_FILE};
use crate::store::CACHE;

const STORE_SERVERS: usize = 3;
const START_TIME: Duration = Duration::from_secs(60);

pub(super) struct Cluster {
    leaves: Vec<Member>,
    stores: Vec<Member>,
    etcd: Option<Process>,
    /// The middle of each address, drawn at random so that two runs do not meet.
    subnet: [u8; 2],
    folder: Scratch,
    memory: Scratch,
}

struct Member {
    ip: IpAddr,
    process: Process,
}

/// Leaf `n` has every shard but one, so each shard starts with three replicas.
fn shards_of(leaf: usize) -> impl Iterator<Item = usize> {
    (0..SHARD_COUNT).filter(move |&shard| shard != leaf % SHARD_COUNT)
}

impl Cluster {
    /// Returns once the leaves and the store are ready.
    pub(super) fn start(has_etcd: bool) -> Result<Self> {
        let (folder, memory) = (Scratch::new()?, Scratch::in_memory()?);
        // As `oncue secret issue` does.
        let policy: Policy = include_str!("../../policy.toml").parse()?;
        policy.issue(&Secret::generate(), folder.path())?;
        let subnet = [rand::random_range(1..255), rand::random()];
        let mut cluster =
            Self { leaves: vec![], stores: vec![], etcd: None, subnet, folder, memory };
        if has_etcd {
            cluster.start_etcd()?;
        }
        cluster.start_store()?;
        for _ in 0..SHARD_COUNT {
            cluster.add_leaf()?;
        }
        if has_etcd {
            cluster.set_shard_count()?;
        }
        cluster.found_store()?;
        cluster.stores.iter_mut().try_for_each(Member::wait_until_ready)?;
        Ok(cluster)
    }

    fn ip(&self, number: usize) -> IpAddr {
        [127, self.subnet[0], self.subnet[1], number as u8].into()
    }

    fn launch(&self, role: &str, ip: IpAddr) -> Result<Launch> {
        let launch = Launch::new(std::env::current_exe()?).args([role, "--ip", &ip.to_string()]);
        Ok(launch.args(["--folder"]).args([self.folder.path()]))
    }

    fn write_names(&self, text: &str) -> Result<()> {
        let path = self.folder.path().join(NAMES_FILE);
        Ok(oncue_files::replace(&path, |file| file.write_all(text.as_bytes()))?)
    }

    fn start_etcd(&mut self) -> Result<()> {
        let (launch, url) = oncue_rig::etcd(self.ip(2), &self.folder.path().join("etcd"));
        let mut etcd = launch.log_to(self.folder.path().join("etcd.log")).spawn()?;
        let address = url.trim_start_matches("http://").parse()?;
        wait_for(&mut etcd, address, "/health")?;
        self.etcd = Some(etcd);
        self.write_names(&format!("[etcd]\nendpoints = ['{url}']\nkey = '/oncue/map'\n"))
    }

    fn start_store(&mut self) -> Result<()> {
        let entry = |number| {
            ServerEntry::new(format!("s{number}"), (self.ip(10 + number), CALL_PORT).into())
        };
        let map =
            ShardMap::spread((0..STORE_SERVERS).map(entry).collect(), &[CACHE], STORE_SERVERS);
        map.save(&self.folder.path().join(MAP_FILE))?;
        for ServerEntry { name, address, .. } in &map.servers {
            let launch = self.launch("store", address.ip())?.args(["--name", name, "--memory-dir"]);
            let process = launch.args([self.memory.path()]).spawn()?;
            self.stores.push(Member { ip: address.ip(), process });
        }
        Ok(())
    }

    /// Does what `oncue names set-shard-count` does. A file of names gives the count itself.
    fn set_shard_count(&self) -> Result<()> {
        let names = Names::open(self.folder.path().join(NAMES_FILE))?;
        let (service, limit) = ("lanternway.Posts", START_TIME);
        // A leaf that met a slow etcd is ready before it is listed.
        let started = Instant::now();
        while !names.status(service)?.gaps(SHARD_COUNT).is_empty() && started.elapsed() < limit {
            std::thread::sleep(Duration::from_millis(50));
        }
        Ok(names.set_shard_count(service, (SHARD_COUNT, 1), limit, |_| ())?)
    }

    /// Does what `oncue cluster found` does.
    fn found_store(&self) -> Result<()> {
        let secret = Secret::follow(self.folder.path().join("operator.credential"))?;
        let host = Host::bind(Config { secret, ..Config::new((self.ip(3), 0).into()) })?.start()?;
        let source = MapSource::open(&self.folder.path().join(MAP_FILE), None)?;
        oncue_fleet::found(&source, &host.client(), Terms::default())?;
        Ok(())
    }

    pub(super) fn start_frontend(&self, flags: &str) -> Result<Process> {
        Ok(self.launch("frontend", self.ip(1))?.args(flags.split(' ')).piped().spawn()?)
    }

    /// Lists every leaf that was ever ready, dead or not: callers must not depend on being told.
    fn list_leaves(&self) -> Result<()> {
        if self.etcd.is_some() {
            return Ok(());
        }
        let address = |leaf: usize| format!("{}:{CALL_PORT}", self.leaves[leaf].ip);
        let holders = |shard| {
            let leaves =
                (0..self.leaves.len()).filter(|&leaf| shards_of(leaf).any(|it| it == shard));
            Vec::from_iter(leaves.map(address))
        };
        let shards = Vec::from_iter((0..SHARD_COUNT).map(holders));
        let all = Vec::from_iter((0..self.leaves.len()).map(address));
        self.write_names(&format!(
            "[services.'lanternway.Posts']\nshards = {shards:?}\n\n\
             [services.'lanternway.Ranker']\nhosts = {all:?}\n"
        ))
    }

    pub(super) fn add_leaf(&mut self) -> Result<String> {
        let (number, ip) = (self.leaves.len(), self.ip(20 + self.leaves.len()));
        if number == 0 {
            self.list_leaves()?;
        }
        let shards = Vec::from_iter(shards_of(number).map(|it| it.to_string())).join(",");
        let process = self.launch("leaf", ip)?.args(["--shards", &shards]).spawn()?;
        self.leaves.push_mut(Member { ip, process }).wait_until_ready()?;
        self.list_leaves()?;
        Ok(format!("leaf {number}"))
    }

    pub(super) fn kill_leaf(&mut self, number: usize) -> String {
        self.leaves[number].process.kill();
        format!("leaf {number}")
    }

    pub(super) fn drain_leaf(&mut self, number: usize) -> Result<String> {
        let process = &mut self.leaves[number].process;
        kill(Pid::from_raw(process.pid().cast_signed()), Signal::SIGTERM)?;
        ensure!(process.wait().success(), "leaf {number} did not drain; its reason is above");
        Ok(format!("leaf {number}"))
    }

    pub(super) fn http_addresses(&self) -> Vec<String> {
        self.leaves.iter().chain(&self.stores).map(|it| it.http().to_string()).collect()
    }

    pub(super) fn calls_to_last_leaf(&self) -> u64 {
        self.leaves.last().map_or(0, |leaf| leaf.count(&["oncue_method_requests", "answered"]))
    }

    /// The sum of a metric over the leaves that are left.
    pub(super) fn count(&self, metric: &str) -> u64 {
        self.leaves.iter().map(|leaf| leaf.count(&[metric])).sum()
    }

    pub(super) fn spans(&self) -> Result<String> {
        Ok(std::fs::read_to_string(self.folder.path().join(SPANS_FILE))?)
    }
}

impl Member {
    fn http(&self) -> SocketAddr {
        (self.ip, HTTP_PORT).into()
    }

    /// The sum of the lines of its `/metrics` that have all of `words`.
    fn count(&self, words: &[&str]) -> u64 {
        let metrics = get(self.http(), "/metrics").unwrap_or_default();
        let lines = metrics.lines().filter(|line| words.iter().all(|word| line.contains(word)));
        lines.filter_map(|line| line.rsplit(' ').next()?.parse::<u64>().ok()).sum()
    }

    fn wait_until_ready(&mut self) -> Result<()> {
        let address = self.http();
        wait_for(&mut self.process, address, "/ready")
    }
}

fn wait_for(process: &mut Process, address: SocketAddr, path: &str) -> Result<()> {
    let started = Instant::now();
    while get(address, path).is_none() {
        ensure!(process.exit_status().is_none(), "{address} has ended; its reason is above");
        ensure!(
            started.elapsed() < START_TIME,
            "http://{address}{path} does not pass; see why there"
        );
        std::thread::sleep(Duration::from_millis(10));
    }
    Ok(())
}

/// The response, if it is a success.
fn get(address: SocketAddr, path: &str) -> Option<String> {
    let mut stream = TcpStream::connect(address).ok()?;
    stream.set_read_timeout(Some(START_TIME)).ok()?;
    stream.write_all(format!("GET {path} HTTP/1.0\r\n\r\n").as_bytes()).ok()?;
    std::io::read_to_string(stream).ok().filter(|response| response.starts_with("HTTP/1.0 200"))
}
