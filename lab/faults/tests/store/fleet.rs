//! A cluster whose shards move: six servers in three racks, of which the first three begin with
//! all.

use std::collections::BTreeSet;
use std::net::SocketAddr;
use std::path::{Path, PathBuf};
use std::sync::Arc;

use oncue_cache::{EtcdEntry, ServerEntry, ServerState, ShardMap};
use oncue_fleet::{Error, MapSource, edits};
use oncue_rig::{Node, Process};
use oncue_testing::{Need, require, wait_until};

use crate::cluster::{self, CACHE, Cluster, SHARDS, Setup};
use crate::trial::Trial;

pub(crate) const SERVERS: usize = 2 * RACKS;
const RACKS: usize = 3;

/// Where the map lives.
#[derive(Clone, Copy, PartialEq)]
pub(crate) enum Home {
    File,
    Etcd,
}

/// The operator's side of the map.
pub(crate) struct Fleet {
    pub(crate) source: MapSource,
    path: PathBuf,
    /// As it was once the shards were founded.
    pub(crate) first: Arc<ShardMap>,
    etcd: Option<Process>,
}

/// Servers beyond the third are drained, so they can run before they are added.
pub(crate) fn first_map(addresses: impl Iterator<Item = SocketAddr>) -> ShardMap {
    let entry = |(number, address)| ServerEntry {
        domain: Some(format!("rack{}", number % RACKS)),
        ..ServerEntry::new(format!("s{number}"), address)
    };
    let mut servers: Vec<_> = addresses.enumerate().map(entry).collect();
    let spares = servers.split_off(cluster::SERVERS);
    let mut map = ShardMap::spread(servers, &[CACHE], SHARDS);
    let drained = |spare| ServerEntry { state: ServerState::Draining, ..spare };
    map.servers.extend(spares.into_iter().map(drained));
    map
}

pub(crate) fn number(server: &ServerEntry) -> usize {
    server.name[1..].parse().unwrap()
}

/// The other server in its rack.
pub(crate) fn neighbour(server: usize) -> usize {
    (server + RACKS) % SERVERS
}

impl Fleet {
    pub(crate) fn start(kind: Home, path: &Path, place: &Node) -> Self {
        let etcd = (kind == Home::Etcd).then(|| {
            let (launch, url) = oncue_rig::etcd(place.ip(), &path.with_file_name("etcd"));
            let process = launch.on(place).log_to(path.with_file_name("etcd.log")).spawn().unwrap();
            let entry = EtcdEntry {
                endpoints: vec![url],
                key: "map".into(),
                insecure: true,
                ..Default::default()
            };
            let store = || MapSource::move_to_etcd(path, entry.clone()).is_ok();
            wait_until("etcd has the map", || place.enter(store).unwrap());
            process
        });
        let source = place.enter(|| MapSource::open(path, None)).unwrap().unwrap();
        Self { first: source.latest(), source, path: path.into(), etcd }
    }

    /// With etcd each node has a file of its own, as on its own machine. This resets that file.
    pub(crate) fn first_file_for(&self, node: usize) -> PathBuf {
        if self.etcd.is_none() {
            return self.path.clone();
        }
        let path = self.path.with_file_name(format!("map{node}.toml"));
        self.first.save(&path).unwrap();
        path
    }
}

impl Cluster {
    pub(crate) fn fleet(&self) -> &Fleet {
        self.fleet.as_ref().expect("the setup asks for a fleet")
    }

    pub(crate) fn etcd(&mut self) -> &mut Process {
        self.fleet.as_mut().and_then(|fleet| fleet.etcd.as_mut()).expect("the map is in etcd")
    }

    /// The last that was seen, if etcd is down.
    pub(crate) fn latest_map(&self) -> Arc<ShardMap> {
        let source = &self.fleet().source;
        self.home().enter(|| source.refresh()).unwrap().unwrap_or_else(|_| source.latest())
    }

    pub(crate) fn edit(&self, change: impl Fn(&mut ShardMap) -> Result<(), Error> + Sync) {
        let source = &self.fleet().source;
        wait_until("the map is changed", || {
            match self.home().enter(|| source.edit(&change)).unwrap() {
                Err(Error::Etcd(_)) => false,
                result => result.map(|_| true).unwrap(),
            }
        });
    }

    pub(crate) fn add(&self, server: usize) {
        println!("s{server} is added");
        let entry = &self.fleet().first.servers[server];
        self.edit(|map| edits::add(map, entry));
    }

    pub(crate) fn drain(&self, server: usize) {
        println!("s{server} is drained");
        self.edit(|map| edits::drain(map, &format!("s{server}")));
    }

    /// Has all of its replicas moved to its neighbour. It stays in the map, so that it can restart.
    pub(crate) fn swap(&self, server: usize) {
        println!("s{server} is swapped for its neighbour");
        let entry = &self.fleet().first.servers[neighbour(server)];
        self.edit(|map| {
            edits::add(map, entry).and_then(|()| edits::drain(map, &format!("s{server}")))
        });
    }
}

impl Trial {
    /// With enough data that a newcomer needs a snapshot. `None` if this machine cannot run it.
    pub(crate) fn start_fleet(home: Home, is_shaped: bool) -> Option<Self> {
        let setup = Setup { fleet: Some(home), is_shaped, has_ballast: true, ..Setup::default() };
        let can_run =
            (home == Home::File || require(Need::Etcd)) && (!is_shaped || require(Need::Shaping));
        can_run.then(|| Self::start(setup))
    }

    #[track_caller]
    pub(crate) fn await_map(&mut self, what: &str, test: impl Fn(&ShardMap) -> bool) {
        let mut last_seen = LastSeen(self.cluster.latest_map());
        wait_until(what, || {
            self.await_more(what, 0, |_| 0);
            last_seen.0 = self.cluster.latest_map();
            test(&last_seen.0)
        });
    }

    /// Waits until every wish is met and every replica is ready, and checks the racks.
    #[track_caller]
    pub(crate) fn await_rest(&mut self) {
        self.await_map("the shards come to rest", |map| {
            let is_done = |(server, count): (&ServerEntry, usize)| {
                server.state == ServerState::Active || !server.state.takes_shards() && count == 0
            };
            map.caches[0].moves.is_empty()
                && map.servers.iter().zip(map.replica_counts()).all(is_done)
        });
        let map = self.cluster.latest_map();
        for servers in &map.caches[0].shards {
            let racks: BTreeSet<_> = servers.iter().map(|&it| &map.servers[it].domain).collect();
            assert_eq!(racks.len(), RACKS, "a shard is on {servers:?}");
        }
        self.cluster.map = ShardMap::clone(&map);
        self.await_recovery();
    }
}

/// Shows the map, if a wait for it fails.
struct LastSeen(Arc<ShardMap>);

impl Drop for LastSeen {
    fn drop(&mut self) {
        if std::thread::panicking() {
            println!("{:?}", self.0);
        }
    }
}
