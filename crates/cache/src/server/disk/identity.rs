//! Whose data a folder holds, so that a wrong folder or a wrong map is an error and not a wrong
//! answer, and so that nothing is given up without proof that the shard has let it go.

use std::collections::BTreeMap;
use std::path::Path;

use oncue_store::{Epoch, Member, Roster, decode, decode_record, encode};
use serde::{Deserialize, Serialize};

use super::folder::MAP_FILE;
use super::format::{self, FORMAT};
use crate::server::holding::{Holding, all_shards};
use crate::{Error, ServerConfig, ShardMap};

/// Checks that a folder is in a format that this release reads.
pub(super) fn check_format(saved: Option<&[u8]>, folder: &Path) -> Result<(), Error> {
    match saved.map(decode) {
        Some(Ok(format)) => format::check(folder, format),
        _ => Ok(()),
    }
}

/// Checks that a folder is this server's, before anything in it is changed.
pub(super) fn check_owner(saved: Option<&[u8]>, config: &ServerConfig) -> Result<(), Error> {
    let (Some(saved), folder) = (saved, &config.data_dir) else { return Ok(()) };
    check_format(Some(saved), folder)?;
    let problem = match decode_record(saved) {
        Err(_) => "was written by another release; run that one".into(),
        Ok(Identity { cluster, .. }) if cluster != config.map.cluster => format!(
            "belongs to the cluster {cluster}, and the map is of {}; check both, or give this \
             server an empty folder",
            config.map.cluster
        ),
        Ok(Identity { server, .. }) if server != config.name => {
            format!("belongs to the server {server}; give {} its own folder", config.name)
        }
        _ => return Ok(()),
    };
    Err(Error::Invalid(format!("{} {problem}", folder.display())))
}

/// The cluster and the server that a saved identity names.
pub(super) fn names(saved: &[u8]) -> Option<(String, String)> {
    decode_record(saved).ok().map(|Identity { cluster, server, .. }| (cluster, server))
}

/// Each replica's rank, and which member it is, by its shard's id.
pub(super) type Seats = BTreeMap<u64, (usize, Member)>;

/// The cache and the seat of each replica that a folder was last used for, by its shard's id.
pub(super) fn replicas(saved: &[u8]) -> (BTreeMap<u64, String>, Seats) {
    let replicas =
        decode_record::<Identity>(saved).into_iter().flat_map(|identity| identity.replicas);
    replicas.map(|it| ((it.shard_id, it.cache), (it.shard_id, (it.rank, it.member)))).unzip()
}

/// The server and the replicas that a folder was last used for. It is kept in the log.
#[derive(Clone, Serialize, Deserialize)]
pub(super) struct Identity {
    /// First in every format. It speaks for a folder whose stamp is missing or damaged.
    pub(super) format: u32,
    cluster: String,
    server: String,
    map_version: u64,
    replicas: Vec<ReplicaIdentity>,
    /// That map's format, if a leader's entries have taken the folder beyond it.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    map_format: Option<u32>,
}

#[derive(Clone, PartialEq, Serialize, Deserialize)]
struct ReplicaIdentity {
    shard_id: u64,
    cache: String,
    shard: usize,
    rank: usize,
    member: Member,
    /// As the map had it.
    roster: Roster,
}

impl Identity {
    pub(super) fn new(server: &str, map: &ShardMap, holdings: &[Holding]) -> Self {
        let identify = |&Holding { shard_id, cache, shard, rank, member, roster, .. }: &Holding| {
            ReplicaIdentity { shard_id, cache: cache.into(), shard, rank, member, roster }
        };
        let replicas = holdings.iter().map(identify).collect();
        let (cluster, server) = (map.cluster.clone(), server.into());
        let (format, map_version) = (map.format(), map.version);
        Self { format, cluster, server, map_version, replicas, map_format: None }
    }

    /// Only what no map changes.
    pub(super) fn of_owner(cluster: &str, server: &str) -> Self {
        let (cluster, server) = (cluster.into(), server.into());
        Self {
            format: FORMAT,
            cluster,
            server,
            map_version: 0,
            replicas: Vec::new(),
            map_format: None,
        }
    }

    /// Its owner, in this format unless it has a later one.
    pub(super) fn raised_to(&self, format: u32) -> Self {
        Self { format: format.max(self.format), ..Self::of_owner(&self.cluster, &self.server) }
    }

    /// The same, for a folder that has at least this format, whatever its map says.
    pub(super) fn in_folder_of(&self, format: u32) -> Self {
        let format = format.max(self.format);
        let map_format = Some(self.map_format()).filter(|&it| it < format);
        Self { format, map_format, ..self.clone() }
    }

    fn map_format(&self) -> u32 {
        self.map_format.unwrap_or(self.format)
    }

    pub(super) fn to_bytes(&self) -> Vec<u8> {
        encode(self)
    }

    /// Checks that a folder with the identity `saved` may be used under this one. Returns the
    /// shards whose replicas must go, by their ids. `is_blank` says that one has nothing to lose.
    pub(super) fn check(
        &self,
        saved: Option<&[u8]>,
        map: &ShardMap,
        folder: &Path,
        is_blank: impl Fn(u64) -> bool,
    ) -> Result<Vec<u64>, Error> {
        let Some(saved) = saved else { return Ok(Vec::new()) };
        let departures = match decode_record::<Self>(saved) {
            Ok(saved) => self.departures_since(&saved, map, is_blank),
            _ => Err("was written by another release; run that one".into()),
        };
        departures.map_err(|problem| Error::Invalid(format!("{} {problem}", folder.display())))
    }

    /// The id of each shard that the folder holds or is about to, with its epoch in the map.
    pub(super) fn epochs(&self, saved: Option<&[u8]>, map: &ShardMap) -> BTreeMap<u64, Epoch> {
        let Some(Ok(saved)) = saved.map(decode_record::<Self>) else {
            // An imported folder has no identity yet, and may hold any shard.
            let in_map = |(cache, shard)| (map.shard_id(cache, shard), cache.epoch(shard));
            return all_shards(map).map(in_map).collect();
        };
        let in_map =
            |it: &ReplicaIdentity| Some((it.shard_id, map.cache(&it.cache).ok()?.epoch(it.shard)));
        self.replicas.iter().chain(&saved.replicas).filter_map(in_map).collect()
    }

    fn departures_since(
        &self,
        saved: &Self,
        map: &ShardMap,
        is_blank: impl Fn(u64) -> bool,
    ) -> Result<Vec<u64>, String> {
        let Self { cluster, map_version, .. } = saved;
        if *cluster != self.cluster {
            return Err(format!("belongs to the cluster {cluster}; use that cluster's map"));
        }
        if saved.map_format() > self.map_format() {
            let format = saved.map_format();
            return Err(format!("is in format {format}; use a map that has that format"));
        }
        if *map_version > self.map_version {
            return Err(format!(
                "has been used with version {map_version} of the map; use that or a later one, \
                 such as the latest {MAP_FILE} in the servers' data folders"
            ));
        }
        let departed =
            saved.replicas.iter().filter(|old| !self.replicas.iter().any(|new| new.continues(old)));
        departed.map(|old| old.departure(map, is_blank(old.shard_id))).collect()
    }
}

impl ReplicaIdentity {
    fn continues(&self, old: &Self) -> bool {
        (self.shard_id, self.rank, self.member) == (old.shard_id, old.rank, old.member)
            && (old.is_of_another_version(self.roster) || self.roster.members == old.roster.members)
    }

    /// Members change only with the version. Any other difference was made by hand.
    fn is_of_another_version(&self, roster: Roster) -> bool {
        roster.version > 0 && roster.version != self.roster.version
    }

    /// Fails unless the map rules this replica out, or it is blank. A blank one may have come from
    /// a wrong map, which no roster would ever undo.
    fn departure(&self, map: &ShardMap, is_blank: bool) -> Result<u64, String> {
        let Self { shard_id, cache, shard, member, .. } = self;
        let entry = map.cache(cache).ok().filter(|entry| map.shard_id(entry, *shard) == *shard_id);
        let is_out =
            |roster: Roster| self.is_of_another_version(roster) && roster.rules_out(*member);
        if entry.is_some_and(|entry| is_blank || is_out(map.roster(entry, *shard))) {
            return Ok(*shard_id);
        }
        Err(format!(
            "holds shard {shard} of {cache}, which this map places differently; use the map that \
             it was written with, and move shards with `oncue cluster`"
        ))
    }
}
