//! Which servers hold which shards.

use std::collections::BTreeSet;
use std::fs;
use std::net::SocketAddr;
use std::path::Path;

use oncue_store::{REPLICAS_MAX, encode};
use serde::{Deserialize, Serialize};
use xxhash_rust::xxh3::xxh3_64;

use crate::Error;
use crate::wire::STORE_SERVICE;

/// Which servers hold which shards of which caches. Every server and client needs the same one.
///
/// From one version to the next, addresses may change, and servers and caches may be added. A
/// cache's shards may not move: a server refuses to start if its data does not match.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct ShardMap {
    /// Raise it with every change. A server refuses a map older than one that it has used.
    pub version: u64,
    /// The servers.
    pub servers: Vec<ServerEntry>,
    /// The caches.
    pub caches: Vec<CacheEntry>,
}

/// One server.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct ServerEntry {
    /// Its identity, which its data folder is bound to.
    pub name: String,
    /// Where its host listens.
    pub address: SocketAddr,
}

/// One cache: a space of keys, and a service of the same name on each of its servers.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct CacheEntry {
    /// Its name.
    pub name: String,
    /// For each shard, its replicas as indices into `servers`. The first leads whenever it is
    /// healthy. With fewer than three, a shard stops when any of them does.
    pub shards: Vec<Vec<usize>>,
}

impl ShardMap {
    /// Puts shard *s* of every cache on servers *s*, *s* + 1 and *s* + 2, in a ring. So a server
    /// exchanges heartbeats with four others, however many there are.
    pub fn spread(servers: Vec<ServerEntry>, caches: &[&str], shards_per_cache: usize) -> Self {
        let count = servers.len();
        let replicas = |shard| (0..count.min(REPLICAS_MAX)).map(|n| (shard + n) % count).collect();
        let shards: Vec<_> = (0..shards_per_cache).map(replicas).collect();
        let cache = |name: &&str| CacheEntry { name: name.to_string(), shards: shards.clone() };
        Self { version: 1, servers, caches: caches.iter().map(cache).collect() }
    }

    /// Reads and checks a TOML file.
    pub fn load(path: &Path) -> Result<Self, Error> {
        let text = fs::read_to_string(path).map_err(Error::at(path))?;
        let not_a_map = |error| format!("{} is not a shard map: {error}", path.display());
        let map: Self = toml::from_str(&text).map_err(|error| Error::Invalid(not_a_map(error)))?;
        map.check().map(|()| map)
    }

    /// Writes a TOML file, so that a reader sees either all of it or the one before.
    pub fn save(&self, path: &Path) -> Result<(), Error> {
        self.check()?;
        let text = toml::to_string(self).map_err(|error| Error::Invalid(error.to_string()))?;
        let draft = path.with_added_extension("new");
        let write = || {
            fs::write(&draft, text)?;
            fs::File::open(&draft)?.sync_all()?;
            fs::rename(&draft, path)
        };
        write().map_err(Error::at(path))
    }

    /// The cache of this name.
    pub fn cache(&self, name: &str) -> Result<&CacheEntry, Error> {
        let names = self.caches.iter().map(|cache| &cache.name);
        Ok(&self.caches[find("cache", name, names)?])
    }

    /// The index of the server of this name.
    pub fn server_index(&self, name: &str) -> Result<usize, Error> {
        find("server", name, self.servers.iter().map(|server| &server.name))
    }

    pub(crate) fn check(&self) -> Result<(), Error> {
        let check = || {
            distinct("server name", self.servers.iter().map(|server| &server.name))?;
            distinct("address", self.servers.iter().map(|server| server.address))?;
            distinct("cache name", self.caches.iter().map(|cache| &cache.name))?;
            self.caches.iter().try_for_each(|cache| self.check_cache(cache))
        };
        check().map_err(|problem| Error::Invalid(format!("in the shard map, {problem}")))
    }

    fn check_cache(&self, CacheEntry { name, shards }: &CacheEntry) -> Result<(), String> {
        if name.is_empty() || name == STORE_SERVICE {
            return Err(format!("a cache cannot be called {name:?}; rename it"));
        }
        if shards.is_empty() {
            return Err(format!("{name} has no shards; give it at least one"));
        }
        let servers = self.servers.len();
        for (shard, replicas) in shards.iter().enumerate() {
            let valid: BTreeSet<_> = replicas.iter().filter(|&&server| server < servers).collect();
            if valid.len() != replicas.len() || !(1..=REPLICAS_MAX).contains(&replicas.len()) {
                return Err(format!(
                    "shard {shard} of {name} is on {replicas:?}; \
                     give 1 to {REPLICAS_MAX} different server indices under {servers}"
                ));
            }
        }
        Ok(())
    }

    /// A shard's identity, in calls and on disk. It covers the shard's place in the map, so parties
    /// whose maps disagree about it get errors instead of wrong answers.
    pub(crate) fn shard_id(&self, cache: &CacheEntry, shard: usize) -> u64 {
        let names: Vec<_> = cache.shards[shard].iter().map(|&n| &self.servers[n].name).collect();
        xxh3_64(&encode(&(&cache.name, shard, cache.shards.len(), names)))
    }
}

fn find<'a>(
    what: &str,
    name: &str,
    names: impl Iterator<Item = &'a String> + Clone,
) -> Result<usize, Error> {
    names.clone().position(|other| other == name).ok_or_else(|| {
        let some: Vec<_> = names.take(10).collect();
        Error::Invalid(format!("the shard map has no {what} {name:?}; use one such as {some:?}"))
    })
}

fn distinct<T: Ord + std::fmt::Display>(
    what: &str,
    mut values: impl Iterator<Item = T>,
) -> Result<(), String> {
    let mut seen = BTreeSet::new();
    match values.find_map(|value| seen.replace(value)) {
        Some(value) => Err(format!("the {what} {value} is used twice; change one")),
        None => Ok(()),
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn map(servers: u16) -> ShardMap {
        let address = |n: u16| ([10, 0, 0, 1], 1 + n).into();
        let server = |n| ServerEntry { name: format!("s{n}"), address: address(n) };
        ShardMap::spread((0..servers).map(server).collect(), &["a", "b"], servers.into())
    }

    #[test]
    fn survives_its_file_at_any_size() {
        let folder = tempfile::tempdir().unwrap();
        let path = folder.path().join("map.toml");
        for map in [1, 2, 3, 250].map(map) {
            map.save(&path).unwrap();
            assert_eq!(ShardMap::load(&path).unwrap(), map);
        }
    }

    #[test]
    fn mistakes_are_named() {
        type Mistake = fn(&mut ShardMap);
        let mistakes: [(Mistake, &str); 4] = [
            (|map| map.caches[0].shards[1] = vec![0, 0, 1], "shard 1 of a"),
            (|map| map.caches[1].shards[2] = vec![3], "shard 2 of b"),
            (|map| map.servers[1].name = "s0".into(), "s0 is used twice"),
            (|map| map.caches[0].name = "store".into(), "rename it"),
        ];
        for (mistake, advice) in mistakes {
            let mut map = map(3);
            mistake(&mut map);
            assert!(map.check().unwrap_err().to_string().contains(advice), "{advice}");
        }
    }
}
