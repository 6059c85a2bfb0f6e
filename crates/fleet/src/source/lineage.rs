//! Whether one copy of the map comes from another. Versions cannot show that, since an operator
//! raises them by hand, in whichever copy is at hand.

use std::collections::BTreeMap;

use oncue_cache::{CacheEntry, ServerEntry, ShardMap};

use crate::steward::Survey;
use crate::{Error, invalid};

const EDIT_THE_LATEST: &str = "to change the map by hand, copy the latest `last.toml` from the \
    servers' data folders, edit that, raise its version, and run `oncue cluster use-etcd` on it";
const USE_THE_LATEST: &str = "copy the latest `last.toml` from the servers' data folders, and run \
    `oncue cluster use-etcd` on that, with the etcd that the servers are to use";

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

/// The copy to start from. An older one is safe, as any copy may be old. A stripped one shows rules
/// for warrants that the cluster may never have had.
pub(super) fn prefer_whole(in_file: ShardMap, other: Option<&ShardMap>) -> ShardMap {
    match other.filter(|it| in_file.is_stripped && !it.is_stripped && !it.is_foreign_to(&in_file)) {
        Some(whole) => ShardMap { etcd: in_file.etcd, ..whole.clone() },
        None => in_file,
    }
}

/// Fails if publishing `map` might take read copies, recorders or the like from the cluster.
pub(super) fn check_whole(map: &ShardMap) -> Result<(), Error> {
    if !map.is_stripped {
        return Ok(());
    }
    Err(invalid(format!(
        "this copy lacks the line `has_fields_of_format = 13`, so a client of an earlier release \
         has rewritten it without the fields that it does not know; {USE_THE_LATEST}. If you wrote \
         it yourself, or no other copy is left, put that line first in it"
    )))
}

/// Fails if a server has read a later version than `map`, which is in etcd or is to go there.
pub(super) fn check_reaches(map: &ShardMap, seen_version: u64) -> Result<(), Error> {
    if map.version >= seen_version {
        return Ok(());
    }
    Err(invalid(format!(
        "this map has version {}, and a server has read version {seen_version}; {USE_THE_LATEST}",
        map.version
    )))
}

/// The same, also if its version was raised by hand.
pub(super) fn check_current(map: &ShardMap, survey: &Survey) -> Result<(), Error> {
    check_reaches(map, survey.latest_version())?;
    match survey.is_ahead_of(map) {
        true => Err(invalid(format!("this map lacks moves that were made; {USE_THE_LATEST}"))),
        false => Ok(()),
    }
}

/// Fails unless `own` can take the place of `stored` and set no shard or server back.
pub(super) fn check_follows(own: &ShardMap, stored: Option<&ShardMap>) -> Result<(), Error> {
    let Some(stored) = stored else { return Ok(()) };
    if own.version == stored.version {
        return Err(invalid(describe_lag(Some(stored), own)));
    }
    let is_changed = |theirs: &&ServerEntry| {
        let ours = own.servers.iter().find(|ours| ours.name == theirs.name);
        ours.is_none_or(|ours| ours.state != theirs.state || ours.relocations < theirs.relocations)
    };
    // Nobody writes a move by hand, so a copy that knows more of those is the later of the two.
    let is_later =
        own.caches.iter().any(|it| stored.cache(&it.name).is_ok() && lacks(stored, own, it));
    let has_other_quota = |theirs: &CacheEntry| {
        !is_later && own.cache(&theirs.name).is_ok_and(|ours| ours.quota_mib != theirs.quota_mib)
    };
    if let Some(cache) = stored.caches.iter().find(|it| misplaces(own, stored, it)) {
        return Err(invalid(format!(
            "this copy gives the cache {} another class or other servers than etcd's does, and the \
             servers would refuse it; keep their order, and move shards with `oncue cluster`",
            cache.name
        )));
    }
    let cache = stored.caches.iter().find(|it| lacks(own, stored, it) || has_other_quota(it));
    let server = stored.servers.iter().find(is_changed).filter(|_| !is_later);
    let what = match (cache, server) {
        (Some(cache), _) => format!("cache {}", cache.name),
        (_, Some(server)) => format!("server {}", server.name),
        _ if own.format() < stored.format() => "format".into(),
        _ => return Ok(()),
    };
    Err(invalid(format!(
        "this copy has a higher version than etcd's, but lacks what etcd knows of the {what}; \
         {EDIT_THE_LATEST}. If it is etcd's that is wrong, delete its key first"
    )))
}

/// The map of a home that was `closed`, with the quotas and the servers' states that it has `later`
/// had in another. Those have no versions of their own, so only that other home can tell a new one
/// from a stale one.
pub(super) fn with_later_wishes(closed: &ShardMap, later: &ShardMap) -> ShardMap {
    let mut map = closed.clone();
    if later.version <= closed.version {
        return map;
    }
    for cache in &mut map.caches {
        cache.quota_mib = later.cache(&cache.name).map_or(cache.quota_mib, |it| it.quota_mib);
    }
    for index in (0..map.servers.len()).rev() {
        match later.server_index(&map.servers[index].name) {
            Ok(it) => map.servers[index].state.clone_from(&later.servers[it].state),
            // If it had replicas, their moves show which map is the later.
            Err(_) => drop(map.remove_server(index)),
        }
    }
    map
}

/// Whether `own` is `stored`, with addresses that a server looked up and saved while etcd was away.
pub(super) fn differs_only_by_look_ups(own: &ShardMap, stored: &ShardMap) -> bool {
    let mut pairs = own.servers.iter().zip(&stored.servers);
    if own.version != stored.version
        || !pairs.any(|(ours, theirs)| ours.host.is_some() && ours.address != theirs.address)
    {
        return false;
    }
    let mut own = own.clone();
    own.servers.iter_mut().zip(&stored.servers).for_each(|(ours, it)| ours.address = it.address);
    own == *stored
}

/// Notes in `map` each address or domain that it changes in `stored`. Nothing else shows which of
/// two addresses is the older.
pub(super) fn count_relocations(map: &mut ShardMap, stored: Option<&ShardMap>) {
    let Some(stored) = stored else { return };
    let before = BTreeMap::from_iter(stored.servers.iter().map(|it| (&it.name, it)));
    for ours in &mut map.servers {
        if let Some(theirs) = before.get(&ours.name)
            && (ours.address, &ours.domain) != (theirs.address, &theirs.domain)
        {
            ours.relocations = ours.relocations.max(theirs.relocations.saturating_add(1));
        }
    }
}

/// Whether `map` lacks this cache of `other`, or an epoch, a roster or an open move of it.
fn lacks(map: &ShardMap, other: &ShardMap, theirs: &CacheEntry) -> bool {
    let Ok(ours) = map.cache(&theirs.name) else { return true };
    let is_behind = |shard| {
        let known = |map: &ShardMap, cache| {
            (map.roster(cache, shard).version, map.wish(cache, shard).map(|it| (it.rank, it.to)))
        };
        let ((version, wish), (their_version, their_wish)) =
            (known(map, ours), known(other, theirs));
        let (epoch, their_epoch) = (ours.epoch(shard), theirs.epoch(shard));
        version < their_version
            || version == their_version && their_wish.is_some() && wish != their_wish
            || epoch.number <= their_epoch.number && epoch != their_epoch
    };
    ours.shards.len() != theirs.shards.len() || (0..ours.shards.len()).any(is_behind)
}

/// Whether `map` simply puts a founded shard of `other` elsewhere, or changes its class.
fn misplaces(map: &ShardMap, other: &ShardMap, theirs: &CacheEntry) -> bool {
    let Ok(ours) = map.cache(&theirs.name) else { return false };
    let shards = 0..ours.shards.len().min(theirs.shards.len());
    shards.filter(|&shard| theirs.epoch(shard).number > 0).any(|shard| {
        let (roster, their_roster) = (map.roster(ours, shard), other.roster(theirs, shard));
        ours.class != theirs.class
            || roster.version == their_roster.version && roster.members != their_roster.members
    })
}

/// Fails if `own` has a cache, a server or an address that would be lost by taking `latest` for it.
pub(super) fn check_unedited(own: &ShardMap, latest: &ShardMap) -> Result<(), Error> {
    let is_kept = |ours: &ServerEntry| {
        let theirs = latest.server_index(&ours.name).map(|index| &latest.servers[index]);
        theirs.is_ok_and(|it| {
            (&it.host, &it.domain) == (&ours.host, &ours.domain)
                && (it.address == ours.address || !ours.is_located())
        })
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

#[cfg(test)]
mod tests {
    use oncue_cache::{Epoch, MoveEntry, ServerState};

    use super::*;

    type Change = fn(&mut ShardMap);

    fn server(number: u16) -> ServerEntry {
        ServerEntry::new(format!("s{number}"), ([10, 0, 0, 1], 1 + number).into())
    }

    /// One shard on the first three of four servers, after these changes.
    fn map(version: u64, changes: &[Change]) -> ShardMap {
        let mut map = ShardMap::spread((0..4).map(server).collect(), &["a"], 1);
        map.caches[0].epochs = vec![Epoch { number: 2, nonce: 1, founding: 1 }].into();
        changes.iter().for_each(|change| change(&mut map));
        ShardMap { version, ..map }
    }

    const ASK: Change = |map| {
        map.caches[0].moves.insert(0, MoveEntry { rank: 0, to: 3, is_called_off: false });
    };
    const SETTLE: Change = |map| {
        map.caches[0].moves.clear();
        map.caches[0].rosters.entry(0).or_default().version = 1;
    };
    const ADD: Change = |map| map.servers.push(server(4));
    const DRAIN: Change = |map| map.servers[0].state = ServerState::Draining;
    const RIVAL: Change = |map| map.caches[0].epochs[0].nonce = 2;

    #[test]
    fn an_edit_may_not_drop_a_move_an_epoch_or_a_change_of_the_servers() {
        let follows = |own: &[Change], stored: &[Change]| {
            check_follows(&map(9, own), Some(&map(2, stored))).is_ok()
        };
        let changes = [ASK, SETTLE, ADD, DRAIN, RIVAL];
        assert_eq!(changes.map(|change| follows(&[], &[change])), [false; 5]);
        assert_eq!(changes.map(|change| follows(&[change], &[change])), [true; 5]);
        // The latest copy takes the place of a backup.
        assert!(follows(&[ASK, ADD, DRAIN], &[]) && follows(&[SETTLE], &[ASK, ADD, DRAIN]));
    }

    #[test]
    fn an_edit_may_not_shift_shards_change_a_class_or_undo_a_format_or_a_quota() {
        let mistakes: [(&[Change], &[Change]); 4] = [
            (&[|map| map.servers.insert(0, server(4))], &[]),
            (&[|map| map.caches[0].class = oncue_cache::Class::Volatile], &[]),
            (&[], &[|map| map.format = Some(map.format() + 1)]),
            (&[], &[|map| map.caches[0].quota_mib = 64.try_into().ok()]),
        ];
        let passes = |(own, stored)| check_follows(&map(9, own), Some(&map(2, stored))).is_ok();
        assert_eq!(mistakes.map(passes), [false; 4]);
    }
}
