//! Whether one copy of the map comes from another. Versions cannot show that, since an operator
//! raises them by hand, in whichever copy is at hand.

use oncue_cache::{CacheEntry, ServerEntry, ShardMap};

use crate::{Error, invalid};

const EDIT_THE_LATEST: &str = "to change the map by hand, copy the latest `last.toml` from the \
    servers' data folders, edit that, raise its version, and run `oncue cluster use-etcd` on it";

/// Fails unless `found` is a version of the map `own`.
pub(super) fn check_kin(found: &ShardMap, own: &ShardMap) -> Result<(), Error> {
    let problem = if found.cluster != own.cluster {
        "another cluster's map; give each cluster a file and a key in etcd of its own"
    } else if found.is_foreign_to(own) {
        "the map of another founding of this cluster; if that was wiped and founded again, restart \
         this process with a copy of the new map"
    } else {
        return Ok(());
    };
    Err(invalid(format!("the map's place holds {problem}")))
}

/// The way to etcd is each machine's own, and does not count.
pub(super) fn is_same(one: &ShardMap, other: &ShardMap) -> bool {
    *one == ShardMap { etcd: one.etcd.clone(), ..other.clone() }
}

/// Fails unless `own` can take the place of `stored` and set no shard back.
pub(super) fn check_follows(own: &ShardMap, stored: Option<&ShardMap>) -> Result<(), Error> {
    let Some(stored) = stored else { return Ok(()) };
    if own.version == stored.version {
        return Err(invalid(describe_lag(Some(stored), own)));
    }
    let is_set_back = |theirs: &&CacheEntry| {
        let Ok(ours) = own.cache(&theirs.name) else { return true };
        let is_behind = |shard| {
            own.roster(ours, shard).version < stored.roster(theirs, shard).version
                || ours.epoch(shard).number < theirs.epoch(shard).number
        };
        ours.shards.len() != theirs.shards.len() || (0..ours.shards.len()).any(is_behind)
    };
    let Some(CacheEntry { name, .. }) = stored.caches.iter().find(is_set_back) else {
        return Ok(());
    };
    Err(invalid(format!(
        "this copy has a higher version than etcd's, but lacks what etcd knows of the cache \
         {name}; {EDIT_THE_LATEST}. If it is etcd's that is wrong, delete its key first"
    )))
}

/// Fails if `own` has a cache, a server or an address that would be lost by taking `latest` for it.
pub(super) fn check_unedited(own: &ShardMap, latest: &ShardMap) -> Result<(), Error> {
    let is_kept = |ours: &ServerEntry| {
        let theirs = latest.server_index(&ours.name).map(|index| &latest.servers[index]);
        theirs.is_ok_and(|it| it.address == ours.address && it.domain == ours.domain)
    };
    let servers = own.servers.iter().filter(|it| !is_kept(it)).map(|it| &it.name);
    let caches = own.caches.iter().map(|it| &it.name).filter(|it| latest.cache(it).is_err());
    let Some(name) = servers.chain(caches).next() else { return Ok(()) };
    Err(invalid(format!(
        "etcd has version {}, which is later than this copy's and differs from it in {name}; \
         {EDIT_THE_LATEST}",
        latest.version
    )))
}

/// Advice for an etcd that does not have `own`, and has nothing later.
pub(super) fn describe_lag(stored: Option<&ShardMap>, own: &ShardMap) -> String {
    let stored = match stored.map(|map| map.version) {
        None => "no map".into(),
        Some(version) if version == own.version => {
            return format!("this copy and etcd's differ, at version {version}; {EDIT_THE_LATEST}");
        }
        Some(version) => format!("only version {version}"),
    };
    format!(
        "etcd has {stored}, and this copy is version {}; if that lasts, run \
         `oncue cluster use-etcd` on the latest copy, and trust no replica before then",
        own.version
    )
}
