//! Which servers hold which shards.

mod addenda;
mod cache;
mod change;
mod check;
mod copies;
mod evidence;
mod load;
mod moves;
mod server;
mod spread;
mod stewards;
mod stripped;
mod tables;

use std::collections::BTreeMap;
use std::fs;
use std::io::Write;
use std::path::Path;
use std::time::Duration;

use oncue_store::encode;
use serde::{Deserialize, Serialize};
use xxhash_rust::xxh3::xxh3_64_with_seed;

pub use self::addenda::Addenda;
pub use self::cache::{CacheEntry, Class, Replicas};
pub use self::change::MapChange;
pub use self::copies::{COPIES_MAX, CopyLayout};
pub use self::moves::{MoveEntry, RosterEntry};
pub use self::server::{ServerEntry, ServerState};
pub use self::tables::{ShardTable, SparseShardTable};
use crate::Error;
use crate::format::{FIRST_IN_MAPS, newest_format};
use crate::unique::unique;
pub use oncue_etcd::EtcdEntry;

/// Which servers hold which shards of which caches.
///
/// By hand, addresses may be changed, and servers and caches added. Shards are moved with `oncue
/// cluster`: a server refuses a map that simply puts its data elsewhere.
///
/// A clone shares the tables of shards, so its cost grows only with the number of servers.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ShardMap {
    /// The cluster's identity, which is drawn at random with its first map. It is on every disk and
    /// in every shard's id, so the disks, servers and clients of two clusters never mix.
    pub cluster: String,
    /// Raise it with every change. A server refuses a map older than one that it has used.
    pub version: u64,
    /// See [`Self::format()`]. Only `oncue cluster upgrade` should change it.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub format: Option<u32>,
    // Off in a new map. It brings a shard back to three replicas with no operator; that gain has no
    // figure. It is off because a repair changes the map, which reaches all servers only in etcd or
    // in a file that they share. Turn it on once they do, as `use-etcd` and `oncue up` do. See
    // journal/stewards.md.
    /// A server that is silent for this long has its shards copied again. `None` is for never.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub repair_after_seconds: Option<u32>,
    // Off by default. With it every node follows one map, so shards can move and be repaired across
    // machines; that gain has no figure. It is off because it needs an etcd, which must be guarded.
    // Turn it on for a cluster that changes, unless its servers share one file. See
    // journal/stewards.md and journal/etcd-client.md.
    /// If set, the map lives there, and a file is only the last copy.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub etcd: Option<EtcdEntry>,
    /// For each number of copies that a cache has, the [cell](CopyLayout) of each server, as one
    /// hexadecimal digit. Commands and stewards [keep it](Self::record_cells), so leave it as it
    /// is.
    #[serde(default, skip_serializing_if = "BTreeMap::is_empty")]
    pub cells: BTreeMap<usize, String>,
    /// What a file has in comments. Leave it as it is.
    #[serde(default, skip_serializing_if = "Addenda::is_empty")]
    pub addenda: Addenda,
    /// The servers.
    pub servers: Vec<ServerEntry>,
    /// The caches.
    pub caches: Vec<CacheEntry>,
    /// It was read from a file that a client of an earlier release has rewritten, and so may lack
    /// all that format 13 adds. It will do for calls, but must not be published.
    #[serde(skip)]
    pub is_stripped: bool,
}

impl ShardMap {
    /// How many shards a new cache has for each server, unless its operator says. Shards cannot
    /// split, so this is how many times the cluster can grow before a server has none to lead.
    pub const SHARDS_A_SERVER: usize = 10;

    /// A new cluster's map.
    ///
    /// It puts shard *s* of every cache on servers *s*, *s* + 1 and *s* + 2, in a ring. So a server
    /// exchanges heartbeats with four others, however many there are. Failure domains are kept
    /// apart, and the servers of a domain get equal shares.
    pub fn spread(servers: Vec<ServerEntry>, caches: &[&str], shards_per_cache: usize) -> Self {
        let cache = |name: &&str| CacheEntry::spread(name, &servers, shards_per_cache);
        let caches = caches.iter().map(cache).collect();
        let cluster = format!("{:032x}", unique::<u128>());
        let format = Some(newest_format());
        Self {
            cluster,
            version: 1,
            format,
            repair_after_seconds: None,
            etcd: None,
            cells: BTreeMap::new(),
            addenda: Addenda::default(),
            servers,
            caches,
            is_stripped: false,
        }
    }

    /// Reads and checks TOML. `origin` names it in an error.
    pub fn parse(text: &str, origin: impl std::fmt::Display) -> Result<Self, Error> {
        let not_a_map = |error| Error::Invalid(format!("{origin} is not a shard map: {error}"));
        // The types pass over fields that a later release has stored in etcd. People write files,
        // so there such a field is more likely a slip, unless the format is a later one.
        let mut ignored = Vec::new();
        let read = |input| serde_ignored::deserialize(input, |it| ignored.push(it.to_string()));
        let map = toml::Deserializer::parse(text).and_then(read);
        let mut map: Self =
            map.map_err(|error| not_a_map(oncue_files::explain_toml(text, error)))?;
        let is_marked = ignored.extract_if(.., |it| it == stripped::MARK).count() > 0;
        // Only a copy of what etcd has is ever rewritten by a client.
        map.is_stripped = map.etcd.is_some() && map.has_format_13() && !is_marked;
        if let Some(field) = ignored.pop().filter(|_| map.format() <= newest_format()) {
            return Err(not_a_map(format!("unknown field `{field}`; correct it or remove it")));
        }
        map.addenda = Addenda::from_comments(text).map_err(not_a_map)?;
        map.check().map(|()| map)
    }

    /// Checks it, and writes it as TOML.
    pub fn to_toml(&self) -> Result<String, Error> {
        self.check()?;
        let text = toml::to_string(&Self { addenda: Addenda::default(), ..self.clone() });
        let text = text.map_err(|error| Error::Invalid(error.to_string()))?;
        Ok(self.mark() + &self.addenda.to_comments() + &text)
    }

    /// Reads and checks a TOML file.
    pub fn load(path: &Path) -> Result<Self, Error> {
        let text = fs::File::open(path).and_then(oncue_files::read_text);
        Self::parse(&text.map_err(Error::at(path))?, path.display())
    }

    /// Writes a TOML file, so that a reader sees either all of it or the one before.
    pub fn save(&self, path: &Path) -> Result<(), Error> {
        let text = self.to_toml()?;
        oncue_files::replace_shared(path, |file| file.write_all(text.as_bytes()))
            .map_err(Error::at(path))
    }

    /// How long a thread that keeps a file up to date rests after a save that took this long. While
    /// the map changes fast it then skips versions, and uses little of a core.
    #[doc(hidden)]
    pub fn rest_after_saving(time: Duration) -> Duration {
        (time * 20).min(Duration::from_secs(1))
    }

    /// The format that the store writes.
    pub fn format(&self) -> u32 {
        self.format.unwrap_or(0).max(FIRST_IN_MAPS)
    }

    /// Whether every server reads format 13, so that what it adds may be written and sent.
    pub fn has_format_13(&self) -> bool {
        self.format() >= 13
    }

    /// Fails if its format is too new for this release to serve it or change it. A client may still
    /// use it.
    pub fn check_format(&self) -> Result<(), Error> {
        let (format, newest) = (self.format(), newest_format());
        if format <= newest {
            return Ok(());
        }
        Err(Error::Invalid(format!(
            "the map has format {format}, and this release knows only up to {newest}; upgrade it"
        )))
    }

    /// The names of the caches that have services of their own.
    pub(crate) fn services(&self) -> impl Iterator<Item = &str> {
        self.caches.iter().filter(|cache| cache.served_by.is_none()).map(CacheEntry::service)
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

    /// A shard's identity, in calls and on disk. Parties of different clusters, or that split the
    /// keys differently, or that differ on whether they may be lost, get errors instead of wrong
    /// answers.
    pub fn shard_id(&self, cache: &CacheEntry, shard: usize) -> u64 {
        let name = encode(&(&self.cluster, &cache.name, shard, cache.shards.len()));
        xxh3_64_with_seed(&name, cache.is_volatile().into())
    }

    /// Whether the two are of different clusters, or of different foundings of one. Then neither is
    /// a later version of the other.
    pub fn is_foreign_to(&self, other: &Self) -> bool {
        let differs = |cache: &CacheEntry| {
            other.cache(&cache.name).is_ok_and(|theirs| {
                let mut shards = cache.epochs.differences(&theirs.epochs);
                shards.any(|shard| cache.epoch(shard).is_foreign_to(theirs.epoch(shard)))
            })
        };
        self.cluster != other.cluster || self.caches.iter().any(differs)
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

#[cfg(test)]
mod tests {
    use std::collections::BTreeSet;

    use super::*;

    fn map(servers: u16) -> ShardMap {
        let address = |n: u16| ([10, 0, 0, 1], 1 + n).into();
        let server = |n| ServerEntry::new(format!("s{n}"), address(n));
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
    fn a_move_and_its_record_survive_the_file_and_the_removal_of_a_server() {
        let mut map = ShardMap::spread(map(5).servers, &["a"], 1);
        map.caches[0].moves.insert(0, MoveEntry { rank: 0, to: 4, is_called_off: false });
        map.servers[0].state = ServerState::ReplacedBy("s4".into());
        assert!(map.remove_server(4).is_none() && map.remove_server(3).is_some());
        let reread = |map: &ShardMap| ShardMap::parse(&map.to_toml().unwrap(), "it").unwrap();
        assert_eq!(reread(&map), map);
        let mut roster = map.roster(&map.caches[0], 0);
        (roster.version, roster.members[0]) = (1, map.wish(&map.caches[0], 0).unwrap().to);
        map.record(0, 0, roster);
        assert_eq!(map.remove_server(0).unwrap().name, "s0");
        assert_eq!(map.roster(&reread(&map).caches[0], 0), roster);
        assert_eq!((&*map.caches[0].shards[0], map.caches[0].moves.len()), (&[2, 0, 1][..], 0));
    }

    #[test]
    fn replicas_are_spread_evenly_over_different_domains() {
        let mut servers = map(12).servers;
        for (index, server) in servers.iter_mut().enumerate() {
            server.domain = Some(format!("rack{}", index / 3));
        }
        let map = ShardMap::spread(servers, &["a"], 24);
        assert_eq!(map.replica_counts(), [6; 12]);
        for shard in &map.caches[0].shards {
            assert_eq!(shard.iter().map(|server| server / 3).collect::<BTreeSet<_>>().len(), 3);
        }
    }

    #[test]
    fn a_misspelt_field_in_a_file_is_named() {
        let text = map(3).to_toml().unwrap().replace("name = \"s1\"", "name = 's1'\ndomian = 'a'");
        let error = ShardMap::parse(&text, "it").unwrap_err().to_string();
        assert!(error.contains("unknown field `servers.1.domian`"), "{error}");
    }

    #[test]
    fn mistakes_are_named() {
        type Mistake = fn(&mut ShardMap);
        let mistakes: [(Mistake, &str); 4] = [
            (|map| map.caches[0].shards[1] = [0, 0, 1].into(), "shard 1 of a"),
            (|map| map.caches[1].shards[2] = vec![3].into(), "shard 2 of b"),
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
