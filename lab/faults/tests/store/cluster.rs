//! Three servers and two gateways, as real processes, and spare servers if shards are to move.

use std::io::BufReader;
use std::net::{SocketAddr, TcpStream};
use std::path::Path;
use std::sync::Arc;
use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::SeqCst;
use std::time::Duration;

use futures_lite::future::block_on;
use oncue::{Config, Host};
use oncue_cache::{Cache, ReplicaStatus, ShardMap, admin};
use oncue_faults::{Nodes, Volume, now_ns};
use oncue_fleet::{MapSource, Terms};
use oncue_rig::{Disk, DiskState, Launch, Link, Network, Node, Role, Scratch};
use rand::Rng;
use rand::rngs::SmallRng;

use crate::fleet::{self, Fleet, Home};
use oncue_faults::doors::Door;

pub(crate) const SERVERS: usize = 3;
/// The default. Each server leads a third of them, so every fault strikes leaders and followers.
pub(crate) const SHARDS: usize = SERVERS * ShardMap::SHARDS_A_SERVER;
/// Without spares, the node of the network that holds the clients and the gateways.
pub(crate) const CLIENTS: usize = SERVERS;

/// Long enough that a write is still being retried when there is a new leader, or a restarted one.
pub(crate) const PATIENT_TIMEOUT: Duration = Duration::from_millis(1000);

pub(crate) const CACHE: &str = "default";
const SERVER_PORT: u16 = 7000;
/// The first has the default timeouts, and the second is patient.
const GATEWAY_PORTS: [u16; 2] = [11211, 11212];

#[derive(Default)]
pub(crate) struct Setup {
    pub(crate) is_shaped: bool,
    /// If set, there are spare servers too, and the map lives there.
    pub(crate) fleet: Option<Home>,
    pub(crate) has_ballast: bool,
    pub(crate) skips_steward_wait: bool,
    pub(crate) memory_limit_bytes: Option<u64>,
    pub(crate) volume: Option<fn(std::path::PathBuf) -> Volume>,
}

pub(crate) struct Cluster {
    pub(crate) host: Host,
    pub(crate) volumes: Vec<Volume>,
    pub(crate) fleet: Option<Fleet>,
    /// The servers, and then the gateways.
    pub(crate) nodes: Nodes,
    pub(crate) network: Network,
    pub(crate) disks: Vec<Disk>,
    /// By server, what outlives its process but not a reboot.
    memories: Vec<Scratch>,
    /// Chooses between a restart and a reboot.
    coin: SmallRng,
    /// A time before each server's present life, and after its last.
    pub(crate) started_ns: Arc<[AtomicU64]>,
    /// As it was when the shards last came to rest.
    pub(crate) map: ShardMap,
}

/// How a killed server starts again.
pub(crate) type BringBack = fn(&mut Cluster, usize, DiskState);

/// Runs a whole trial in which every server comes back a suspect, and another in which each has
/// its proof. The two take different paths through the store, and neither covers the other.
pub(crate) fn with_and_without_proofs(trial: impl Fn(BringBack)) {
    trial(Cluster::reboot);
    trial(Cluster::restart);
}

impl Cluster {
    pub(crate) fn start(setup: &Setup, coin: SmallRng) -> Self {
        let count = setup.fleet.map_or(SERVERS, |_| fleet::SERVERS);
        let roles = vec![Role::Host; count + 1];
        let network = if setup.is_shaped {
            Network::shaped(&Link::default(), &roles)
        } else {
            Network::loopback(&roles)
        };
        let (network, mut nodes) = (network.unwrap(), Nodes::default());
        let (places, home) = (&network.nodes()[..count], &network.nodes()[count]);
        let map = fleet::first_map(places.iter().map(address));
        let map_path = nodes.path("map.toml");
        map.save(&map_path).unwrap();
        let fleet = setup.fleet.map(|kind| Fleet::start(kind, &map_path, home));
        let launch = |role, node: usize| {
            let file = fleet.as_ref().map_or(map_path.clone(), |fleet| fleet.first_file_for(node));
            Launch::new(env!("CARGO_BIN_EXE_oncue-fault-node")).args([role]).args([file])
        };

        let (mut volumes, mut disks) = (Vec::new(), Vec::new());
        let memories = Vec::from_iter(places.iter().map(|_| Scratch::in_memory().unwrap()));
        for (index, place) in places.iter().enumerate() {
            let folder = nodes.path(&format!("disk{index}"));
            volumes.extend(setup.volume.map(|mount| mount(folder.clone())));
            disks.push(Disk::create(folder.join("data")).unwrap());
            let memory_limit = setup.memory_limit_bytes.unwrap_or(u64::MAX).to_string();
            let server =
                launch("store", index).args([format!("s{index}")]).args([disks[index].path()]);
            let flag = setup.skips_steward_wait.then_some("--skip-steward-wait");
            nodes.add(
                server.args([memory_limit]).args([memories[index].path()]).args(flag).on(place),
            );
        }
        for (port, timeout) in GATEWAY_PORTS.into_iter().zip([None, Some(PATIENT_TIMEOUT)]) {
            let gateway =
                launch("gateway", count).args([SocketAddr::new(home.ip(), port).to_string()]);
            nodes
                .add(gateway.args(timeout.map(|timeout| timeout.as_millis().to_string())).on(home));
        }
        let binding = home.enter(|| Host::bind(Config::new((home.ip(), 0).into()))).unwrap();
        let host = binding.unwrap().start().unwrap();
        let started_ns = places.iter().map(|_| AtomicU64::default()).collect();
        let mut cluster =
            Self { host, volumes, fleet, nodes, network, disks, memories, coin, started_ns, map };
        cluster.found(&map_path);
        cluster.await_ready();
        cluster
    }

    /// Does what `oncue cluster found` does.
    fn found(&mut self, map_path: &Path) {
        let client = self.host.client();
        let found = || {
            let source = MapSource::open(map_path, None)?;
            oncue_fleet::found(&source, &client, Terms::default()).map(|it| {
                assert_eq!(it.shards, SHARDS);
                source.latest()
            })
        };
        let map = self.home().enter(found).unwrap().unwrap();
        self.map = ShardMap::clone(&map);
        self.fleet.iter_mut().for_each(|fleet| fleet.first = map.clone());
    }

    /// Where the clients and the gateways are.
    pub(crate) fn home(&self) -> &Node {
        self.network.nodes().last().unwrap()
    }

    pub(crate) fn address(&self, server: usize) -> SocketAddr {
        address(&self.network.nodes()[server])
    }

    /// The servers that have replicas.
    pub(crate) fn holders(&self) -> Vec<usize> {
        let counts = self.map.servers.iter().zip(self.map.replica_counts());
        counts.filter(|(_, count)| *count > 0).map(|(server, _)| fleet::number(server)).collect()
    }

    /// The cache for reads that only `server` can answer, wherever the shards go.
    pub(crate) fn cache_on(&self, server: usize) -> Cache {
        let mut map = self.map.clone();
        map.caches[0].shards.iter_mut().for_each(|servers| *servers = vec![server].into());
        Cache::new(&map, CACHE).unwrap()
    }

    /// The cache, with its reads confined to `server` if there is one.
    pub(crate) fn cache(&self, server: Option<usize>, is_patient: bool) -> Cache {
        let index = |server| self.map.server_index(&format!("s{server}")).unwrap();
        let cache = match server.map(index) {
            Some(server) => Cache::reading_from(&self.map, CACHE, server).unwrap(),
            None => Cache::new(&self.map, CACHE).unwrap(),
        };
        if is_patient { cache.with_timeouts(PATIENT_TIMEOUT, PATIENT_TIMEOUT) } else { cache }
    }

    pub(crate) fn session(&self, server: Option<usize>, is_patient: bool) -> Door {
        Door::Session(self.cache(server, is_patient).session(self.host.client()))
    }

    pub(crate) fn connect(&mut self, is_patient: bool) -> Door {
        let (home, mut stream) = (self.network.nodes().last().unwrap(), None);
        self.nodes.wait_until("a gateway listens", || {
            let address = (home.ip(), GATEWAY_PORTS[usize::from(is_patient)]);
            stream = home.enter(|| TcpStream::connect(address)).unwrap().ok();
            stream.is_some()
        });
        let stream = stream.unwrap();
        stream.set_nodelay(true).unwrap();
        Door::Gateway(BufReader::new(stream))
    }

    /// Waits until what these servers say of their replicas passes `test`.
    #[track_caller]
    pub(crate) fn await_status(
        &mut self,
        what: &str,
        servers: &[usize],
        test: impl Fn(&[ReplicaStatus]) -> bool,
    ) {
        let client = self.host.client();
        let ask = |&server: &usize| {
            block_on(admin::status(&client, address(&self.network.nodes()[server]))).into_result()
        };
        let mut last_heard = LastHeard(Vec::new());
        self.nodes.wait_until(what, || {
            let answers: Vec<_> = servers.iter().map(ask).collect();
            last_heard.0 = answers.iter().flatten().flatten().cloned().collect();
            answers.iter().all(Result::is_ok) && test(&last_heard.0)
        });
    }

    /// `None` if the server did not answer.
    pub(crate) fn status(&self, server: usize) -> Option<Vec<ReplicaStatus>> {
        let address = address(&self.network.nodes()[server]);
        block_on(admin::status(&self.host.client(), address)).into_result().ok()
    }

    pub(crate) fn await_ready(&mut self) {
        let map = self.map.clone();
        let first = |shard: usize| &map.servers[map.caches[0].shards[shard][0]].name;
        self.await_status(
            "every replica is ready, and each shard is led by its first",
            &self.holders(),
            |replicas| {
                replicas.len() == SHARDS * SERVERS
                    && replicas
                        .iter()
                        .all(|it| it.ready && it.leads == (it.server == *first(it.shard)))
            },
        );
    }

    /// Starts a killed server on a machine that has stayed up, so it can prove what its disk is.
    pub(crate) fn restart(&mut self, server: usize, disk: DiskState) {
        println!("s{server} restarts, with its disk {disk:?}");
        self.disks[server].restore(disk).unwrap();
        self.started_ns[server].store(now_ns(), SeqCst);
        self.nodes.restart(server);
    }

    /// Starts a killed server on a machine that has lost its memory, so it comes back a suspect.
    pub(crate) fn reboot(&mut self, server: usize, disk: DiskState) {
        println!("s{server}'s machine reboots");
        Disk::create(self.memories[server].path()).unwrap().restore(DiskState::Empty).unwrap();
        self.restart(server, disk);
    }

    pub(crate) fn restart_or_reboot(&mut self, server: usize, disk: DiskState) {
        if self.coin.random() { self.restart(server, disk) } else { self.reboot(server, disk) }
    }

    /// Freezes all first, so that none outlives the others.
    pub(crate) fn kill_all(&mut self) {
        (0..SERVERS).for_each(|server| self.nodes.process(server).pause());
        (0..SERVERS).for_each(|server| self.nodes.kill(server));
    }
}

fn address(server: &Node) -> SocketAddr {
    (server.ip(), SERVER_PORT).into()
}

/// Shows what the servers last said, if a wait for them fails.
struct LastHeard(Vec<ReplicaStatus>);

impl Drop for LastHeard {
    fn drop(&mut self) {
        self.0
            .iter()
            .filter(|_| std::thread::panicking())
            .for_each(|replica| println!("{replica}"));
    }
}

pub(crate) fn all_but(server: usize) -> [usize; 2] {
    [(server + 1) % SERVERS, (server + 2) % SERVERS]
}
