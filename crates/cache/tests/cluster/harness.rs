//! Servers in this process, on real sockets and disks.

use std::path::PathBuf;
use std::time::Duration;

use futures_lite::future::block_on;
use oncue::{Binding, Client, Config, Cores, Host, Outcome};
use oncue_cache::{
    Cache, Error, Item, Reply, Server, ServerConfig, ServerEntry, Session, ShardMap, Write,
};
use oncue_fleet::{Founded, MapSource, Terms};
use oncue_testing::{rebind, wait_until};
use tempfile::TempDir;

/// Long enough for any call on a loaded machine.
pub(crate) const PATIENCE: Duration = Duration::from_secs(20);

pub(crate) struct Cluster {
    pub(crate) map: ShardMap,
    pub(crate) configure: fn(&mut ServerConfig),
    /// Makes a server's host.
    pub(crate) bind: fn(std::net::SocketAddr) -> Binding,
    nodes: Vec<Option<(Host, Server)>>,
    caller: Host,
    folder: TempDir,
    /// By server, what outlives its process but not a reboot.
    memories: Vec<TempDir>,
    is_founded: bool,
}

fn new_memory() -> TempDir {
    tempfile::tempdir_in("/dev/shm").unwrap()
}

/// On an address of its own, so that no other test can take its port while it is down.
fn bind(listen: std::net::SocketAddr) -> Binding {
    let config =
        Config { cores: Cores::Floating(1), core_wait_max: PATIENCE, ..Config::new(listen) };
    rebind(|| Host::bind(config.clone()))
}

impl Cluster {
    pub(crate) fn new(servers: usize, shards: usize) -> Self {
        Self::configured(servers, shards, |_| {})
    }

    pub(crate) fn configured(
        servers: usize,
        shards: usize,
        configure: fn(&mut ServerConfig),
    ) -> Self {
        let mut cluster = Self::stopped(servers, shards, configure);
        cluster.start_all();
        cluster
    }

    pub(crate) fn stopped(servers: usize, shards: usize, configure: fn(&mut ServerConfig)) -> Self {
        let ip = [127, rand::random_range(1..255), rand::random(), rand::random_range(1..255)];
        let bindings: Vec<_> = (0..servers).map(|_| bind((ip, 0).into())).collect();
        let entry =
            |(n, binding): (usize, &Binding)| ServerEntry::new(format!("s{n}"), binding.address());
        let map = ShardMap::spread(
            bindings.iter().enumerate().map(entry).collect(),
            &["test", "other"],
            shards,
        );
        let caller = bind(([127, 0, 0, 1], 0).into()).start().unwrap();
        let nodes = (0..servers).map(|_| None).collect();
        let memories = (0..servers).map(|_| new_memory()).collect();
        let folder = tempfile::tempdir().unwrap();
        Self { map, configure, bind, nodes, caller, folder, memories, is_founded: false }
    }

    pub(crate) fn folder(&self, server: usize) -> PathBuf {
        self.folder.path().join(format!("s{server}"))
    }

    pub(crate) fn try_start(&mut self, server: usize) -> Result<(), Error> {
        let ServerEntry { name, address, .. } = &self.map.servers[server];
        let mut config = ServerConfig::new(self.map.clone(), name, self.folder(server));
        config.memory_dir = self.memories[server].path().into();
        // Servers need not agree on this.
        config.engines = Some([3, 1, 2][server % 3]);
        (self.configure)(&mut config);
        let binding = (self.bind)(*address);
        let started = Server::start(config, binding.client())?;
        let host = started.services().into_iter().fold(binding, Binding::service).start()?;
        self.nodes[server] = Some((host, started));
        Ok(())
    }

    pub(crate) fn start_stopped(&mut self) {
        for server in 0..self.nodes.len() {
            if self.nodes[server].is_none() {
                self.try_start(server).unwrap();
            }
        }
    }

    pub(crate) fn start_all(&mut self) {
        self.start_stopped();
        if !std::mem::replace(&mut self.is_founded, true) {
            self.found().unwrap();
        }
        self.await_ready();
    }

    /// Does what `oncue cluster found` does, and gives the servers the changed map.
    pub(crate) fn found(&mut self) -> Result<Founded, oncue_fleet::Error> {
        self.found_on(Terms::default())
    }

    pub(crate) fn found_on(&mut self, terms: Terms) -> Result<Founded, oncue_fleet::Error> {
        let path = self.folder.path().join("map.toml");
        self.map.save(&path)?;
        let source = MapSource::open(&path, None)?;
        let founded = oncue_fleet::found(&source, &self.client(), terms)?;
        (self.map, self.is_founded) = (ShardMap::clone(&source.latest()), true);
        self.nodes.iter().flatten().for_each(|(_, server)| server.follow(&self.map).unwrap());
        Ok(founded)
    }

    /// Founds it with the key `k` in every shard, whose value is the cache's name and the shard.
    pub(crate) fn import(&mut self) -> Result<(), Error> {
        let folders: Vec<_> = (0..self.nodes.len()).map(|server| self.folder(server)).collect();
        self.is_founded = true;
        oncue_cache::import(&self.map, &folders, |cache, shard, table| {
            table.insert(b"k", format!("{cache}{shard}").as_bytes())
        })
    }

    pub(crate) fn reasons_not_to_stop(&self, server: usize) -> Vec<String> {
        let (name, time) = (&self.map.servers[server].name, Duration::from_secs(2));
        block_on(oncue_fleet::steward::reasons_not_to_stop(&self.client(), &self.map, name, time))
    }

    pub(crate) fn await_ready(&self) {
        wait_until("all are ready", || {
            self.nodes.iter().flatten().all(|(_, server)| server.is_ready())
        });
    }

    /// Stops a server and its machine, so that it comes back with no proof of its disk.
    pub(crate) fn stop(&mut self, server: usize) {
        self.stop_process(server);
        self.memories[server] = new_memory();
    }

    pub(crate) fn stop_process(&mut self, server: usize) {
        self.nodes[server] = None;
    }

    pub(crate) fn stop_all(&mut self) {
        (0..self.nodes.len()).for_each(|server| self.stop(server));
    }

    pub(crate) fn empty(&mut self, server: usize) {
        self.stop(server);
        std::fs::remove_dir_all(self.folder(server)).unwrap();
    }

    /// Stops a server and its machine, and copies its folder.
    pub(crate) fn back_up(&mut self, server: usize) {
        self.stop(server);
        let folders = [self.folder(server), self.folder(server).with_extension("old")];
        let copy = std::process::Command::new("cp").arg("-r").args(folders).status();
        assert!(copy.unwrap().success());
    }

    /// Stops a server and its machine, and gives it the folder that was backed up.
    pub(crate) fn put_back(&mut self, server: usize) {
        self.empty(server);
        std::fs::rename(self.folder(server).with_extension("old"), self.folder(server)).unwrap();
    }

    pub(crate) fn runs(&self, server: usize) -> bool {
        self.nodes[server].is_some()
    }

    pub(crate) fn host(&self, server: usize) -> &Host {
        &self.nodes[server].as_ref().unwrap().0
    }

    pub(crate) fn server(&self, server: usize) -> &Server {
        &self.nodes[server].as_ref().expect("it runs").1
    }

    /// Gives the map a new version, and the version to every server that runs.
    pub(crate) fn publish(&mut self) {
        self.map.version += 1;
        self.nodes.iter().flatten().for_each(|(_, server)| server.follow(&self.map).unwrap());
    }

    pub(crate) fn await_problem(&self, server: usize, words: &str) {
        let problems =
            || self.server(server).status().into_iter().filter_map(|status| status.problem);
        wait_until(words, || problems().any(|problem| problem.contains(words)));
    }

    pub(crate) fn client(&self) -> Client {
        self.caller.client().with_timeout(PATIENCE)
    }

    pub(crate) fn session(&self) -> Session {
        self.session_of(Cache::new(&self.map, "test").unwrap())
    }

    /// A session that reads from one server only, and has seen all that `writer` has.
    pub(crate) fn session_at(&self, server: usize, writer: &Session) -> Session {
        let session = self.session_of(Cache::reading_from(&self.map, "test", server).unwrap());
        session.observe(&writer.position().to_string().parse().unwrap()).unwrap();
        session
    }

    pub(crate) fn session_of(&self, cache: Cache) -> Session {
        cache.with_timeouts(PATIENCE, PATIENCE).session(self.client())
    }
}

/// Repeats a call for as long as it is `Busy`, which it may be at any time on a loaded machine.
pub(crate) fn insist<T, Call: Future<Output = Outcome<T>>>(mut call: impl FnMut() -> Call) -> T {
    let mut outcome = Outcome::Busy(oncue::Refusal::Declined);
    wait_until("a call is not refused", || {
        outcome = block_on(call());
        !outcome.is_busy()
    });
    outcome.into_result().unwrap()
}

pub(crate) fn write(session: &Session, write: Write) -> Reply {
    insist(|| session.write(write.clone()))
}

pub(crate) fn get(session: &Session, key: &str) -> Option<Vec<u8>> {
    insist(|| session.get(key.as_bytes())).map(|item: Item| item.value)
}
