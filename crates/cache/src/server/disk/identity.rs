//! Whose data a folder holds, so that a wrong folder or a wrong map is an error and not a wrong
//! answer, and so that nothing is deleted without proof that the shard has let it go.

use std::path::Path;

use oncue_store::{Member, decode, encode};
use serde::{Deserialize, Serialize};

use super::stamp::{FORMAT, other_format};
use crate::server::holdings::Holding;
use crate::server::slot::Slot;
use crate::{Error, ShardMap};

pub(super) fn check_format(saved: Option<&[u8]>, folder: &Path) -> Result<(), Error> {
    let format = saved.and_then(|saved| decode(saved).ok()).unwrap_or(FORMAT);
    if format == FORMAT { Ok(()) } else { Err(other_format(folder, format)) }
}

/// The server and the replicas that a folder was last used for. It is kept in the log.
#[derive(Serialize, Deserialize)]
pub(super) struct Identity {
    /// First in every format. It speaks for a folder whose stamp is missing or damaged.
    format: u32,
    server: String,
    map_version: u64,
    replicas: Vec<ReplicaIdentity>,
}

#[derive(PartialEq, Serialize, Deserialize)]
struct ReplicaIdentity {
    shard_id: u64,
    cache: String,
    shard: usize,
    rank: usize,
    member: Member,
    /// The servers that the shard began with, for as long as it has never moved.
    founders: Option<Vec<u32>>,
}

impl Identity {
    pub(super) fn new(server: &str, map: &ShardMap, slots: &[Slot], holdings: &[Holding]) -> Self {
        let identify = |&Holding { slot, rank, member, roster, .. }: &Holding| {
            let Slot { id: shard_id, cache, shard, .. } = slots[slot];
            let founders = (roster.version == 0).then(|| roster.members.map(|it| it.server).into());
            ReplicaIdentity { shard_id, cache: cache.into(), shard, rank, member, founders }
        };
        let replicas = holdings.iter().map(identify).collect();
        Self { format: FORMAT, server: server.into(), map_version: map.version, replicas }
    }

    pub(super) fn to_bytes(&self) -> Vec<u8> {
        encode(self)
    }

    /// Checks that a folder with the identity `saved` may be used under this one. Returns the ids
    /// of the shards whose data must go.
    pub(super) fn check(
        &self,
        saved: Option<&[u8]>,
        map: &ShardMap,
        folder: &Path,
    ) -> Result<Vec<u64>, Error> {
        let Some(saved) = saved else { return Ok(Vec::new()) };
        let departures = match decode::<Self>(saved) {
            Ok(saved) => self.departures_since(&saved, map),
            _ => Err("was written by another release; run that one".into()),
        };
        departures.map_err(|problem| Error::Invalid(format!("{} {problem}", folder.display())))
    }

    fn departures_since(&self, saved: &Self, map: &ShardMap) -> Result<Vec<u64>, String> {
        let Self { server, map_version, .. } = saved;
        if *server != self.server {
            return Err(format!(
                "belongs to the server {server}; give {} its own folder",
                self.server
            ));
        }
        if *map_version > self.map_version {
            return Err(format!(
                "has been used with version {map_version} of the map; use that or a later one"
            ));
        }
        let departed =
            saved.replicas.iter().filter(|old| !self.replicas.iter().any(|new| new.continues(old)));
        departed.map(|old| old.check_ruled_out(map).map(|()| old.shard_id)).collect()
    }
}

impl ReplicaIdentity {
    fn continues(&self, old: &Self) -> bool {
        (self.shard_id, self.rank, self.member) == (old.shard_id, old.rank, old.member)
            && (self.founders.is_none() || self.founders == old.founders)
    }

    fn check_ruled_out(&self, map: &ShardMap) -> Result<(), String> {
        let Self { shard_id, cache, shard, member, .. } = self;
        let entry = map.cache(cache).ok().filter(|entry| entry.shard_id(*shard) == *shard_id);
        if entry.is_some_and(|entry| map.roster(entry, *shard).rules_out(*member)) {
            return Ok(());
        }
        Err(format!(
            "holds shard {shard} of {cache}, which this map places differently; use the map that \
             it was written with, and move shards with `oncue cluster`"
        ))
    }
}
