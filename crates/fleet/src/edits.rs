//! An operator's changes to the map. Each only states a wish, which the stewards carry out. Each
//! may be repeated while that lasts, so a command that was interrupted can simply be run again.

use std::num::NonZeroU32;

use oncue_cache::{CacheEntry, REPLICAS_MAX, ServerEntry, ServerState, ShardMap};

use crate::{Error, invalid};

/// Adds a server, and has it given its share. One that the map has already is no longer drained or
/// replaced. One that [only records](ServerEntry::recorder_only) stays so.
pub fn add(map: &mut ShardMap, server: &ServerEntry) -> Result<(), Error> {
    let recorder_only = server.recorder_only || only_records(map, &server.name);
    let stays_active = only_records(map, &server.name) && is_active(map, &server.name);
    let state = if stays_active { ServerState::Active } else { ServerState::Filling };
    put(map, ServerEntry { state, recorder_only, ..server.clone() })
}

/// Has all of a server's shards moved to others. It need not be running.
pub fn drain(map: &mut ShardMap, name: &str) -> Result<(), Error> {
    vacate(map, name, ServerState::Draining)
}

/// Says that a server which is drained or replaced is dead, so that its shards wait for it no
/// longer. Returns whether that is news. It needs format 13.
pub fn write_off(map: &mut ShardMap, name: &str) -> bool {
    let (counts, has_format) = (map.replica_counts(), map.has_format_13());
    let mut servers = map.servers.iter_mut().zip(counts);
    let found = servers.find(|(it, count)| it.name == name && it.state.is_vacating() && *count > 0);
    found.is_some_and(|(it, _)| has_format && !std::mem::replace(&mut it.is_written_off, true))
}

/// Adds `new`, has the shards of `old` moved to it, and then has `old` removed. From then on, only
/// [`MapSource::order`](crate::MapSource::order) can tell `old` from a mistyped name.
///
/// `old` is released at once. Its heir counts in its place, so the cluster keeps its size.
pub fn replace(map: &mut ShardMap, old: &str, new: &ServerEntry) -> Result<(), Error> {
    let (index, heir) = (map.server_index(old)?, put_heir(map, old, new)?);
    // A replacement that is corrected takes the place from an heir that has never had a replica.
    let place = match &map.servers[index].state {
        ServerState::ReplacedBy(former) => map.server_index(former).ok().filter(|&it| {
            map.servers[it].state == ServerState::Filling && map.replica_counts()[it] == 0
        }),
        _ => Some(index),
    };
    if let Some(place) = place.filter(|&it| map.counts(it) && !map.counts(heir))
        && map.has_recorder_quorum()
    {
        (map.servers[place].stays_counted, map.servers[heir].stays_counted) = (false, true);
    }
    // Whatever was to come to `old` comes to its heir.
    let replaced = map.servers.iter_mut().filter_map(|it| match &mut it.state {
        ServerState::ReplacedBy(heir) => Some(heir),
        _ => None,
    });
    for name in replaced.chain(map.addenda.heirs.values_mut()).filter(|it| *it == old) {
        name.clone_from(&new.name);
    }
    vacate(map, old, ServerState::ReplacedBy(new.name.clone()))
}

/// Only adds `new`. A steward has it [`replace`] `old` once no shard would be the worse for that.
pub fn name_heir(map: &mut ShardMap, old: &str, new: &ServerEntry) -> Result<(), Error> {
    replace(&mut map.clone(), old, new)?;
    put_heir(map, old, new)?;
    map.addenda.heirs.insert(old.into(), new.name.clone());
    Ok(())
}

/// Raises the format. The servers that repair gave up before format 13 count from then on.
pub fn upgrade(map: &mut ShardMap, format: u32) {
    let had_format_13 = map.has_format_13();
    map.format = Some(format.max(map.format()));
    if map.has_format_13() && !had_format_13 {
        let gone = map.servers.iter_mut().filter(|it| it.state == ServerState::Gone);
        gone.for_each(|it| it.stays_counted = true);
    }
}

/// Takes a server that holds nothing out of the map.
pub fn remove(map: &mut ShardMap, name: &str) -> Result<(), Error> {
    let Ok(index) = map.server_index(name) else { return Ok(()) };
    let held = || invalid(format!("{name} still has shards; run `oncue cluster drain {name}`"));
    take_out(map, index).map(drop).ok_or_else(held)
}

/// Adds a cache that running servers can take up, since the map's first cache serves it. It has yet
/// to be [founded](crate::found).
pub fn add_cache(map: &mut ShardMap, cache: CacheEntry) -> Result<(), Error> {
    if !cache.name.chars().all(|it| it.is_ascii_alphanumeric() || "-_.".contains(it)) {
        return Err(invalid("name the cache with letters, digits, `-`, `_` and `.`".into()));
    }
    let describe = |it: &CacheEntry| {
        let quota = it.quota_mib.map_or("no quota".into(), |mib| format!("a quota of {mib} MiB"));
        let copies = it.copies.map_or(String::new(), |copies| format!(" of {copies} copies"));
        format!("{}, with {} shards{copies} and {quota}", it.class, it.shards.len())
    };
    match map.cache(&cache.name).map(describe) {
        Ok(known) if known == describe(&cache) => Ok(()),
        Ok(known) => Err(invalid(format!(
            "the map has {} already, which is {known}; choose another name, or use `oncue cache \
             quota` or `oncue cluster copies`",
            cache.name
        ))),
        Err(_) => {
            let served_by = map.caches.first().map(|first| first.service().into());
            let cache = CacheEntry { served_by, ..cache };
            if lacks_replicas(map, &cache) {
                return Err(invalid(format!(
                    "too few servers take shards, so {} would lack replicas for good; start or add \
                     those that are gone or drained. Nothing was changed",
                    cache.name
                )));
            }
            let before = map.clone();
            map.caches.push(cache);
            Ok(map.check_load(Some(&before))?)
        }
    }
}

/// Whether a cache was added with fewer replicas of a shard than the map's first cache has.
pub fn lacks_replicas(map: &ShardMap, cache: &CacheEntry) -> bool {
    let least = |cache: &CacheEntry| cache.shards.iter().map(|servers| servers.len()).min();
    cache.served_by.is_some() && least(cache) < map.caches.first().and_then(least)
}

/// Changes a cache's [quota](CacheEntry::quota_mib).
pub fn set_quota(map: &mut ShardMap, name: &str, mib: Option<NonZeroU32>) -> Result<(), Error> {
    map.cache(name)?;
    map.caches.iter_mut().filter(|it| it.name == name).for_each(|it| it.quota_mib = mib);
    Ok(())
}

/// Changes how many [copies](CacheEntry::copies) a cache has of each shard.
pub fn set_copies(map: &mut ShardMap, name: &str, copies: u8) -> Result<(), Error> {
    map.cache(name)?;
    let copies = Some(copies).filter(|&it| usize::from(it) != REPLICAS_MAX);
    map.caches.iter_mut().filter(|it| it.name == name).for_each(|it| it.copies = copies);
    Ok(map.check()?)
}

/// Removes a server unless it holds something. Its heir is then filled, since a repair may have
/// taken some or all of what that was to get.
pub(crate) fn take_out(map: &mut ShardMap, index: usize) -> Option<ServerEntry> {
    let removed = map.remove_server(index)?;
    forget_void_heirs(map);
    if let ServerState::ReplacedBy(heir) = &removed.state {
        let is_heir = |it: &ServerEntry| {
            it.name == *heir && it.state == ServerState::Active && !it.recorder_only
        };
        if let Some(heir) = map.servers.iter().position(is_heir) {
            map.set_state(heir, ServerState::Filling);
        }
    }
    Some(removed)
}

/// Ends the wait of each replacement whose server or heir has been released meanwhile.
pub(crate) fn forget_void_heirs(map: &mut ShardMap) {
    let mut heirs = std::mem::take(&mut map.addenda.heirs);
    let is_there = |name: &String| map.unreleased().any(|it| it.name == *name);
    heirs.retain(|old, heir| is_there(old) && is_there(heir));
    map.addenda.heirs = heirs;
}

fn is_active(map: &ShardMap, name: &str) -> bool {
    map.servers.iter().any(|it| it.name == name && it.state == ServerState::Active)
}

/// Returns its index. An heir that the map has already stays where it is.
fn put_heir(map: &mut ShardMap, old: &str, new: &ServerEntry) -> Result<usize, Error> {
    if old == new.name {
        let advice = "to keep the name, just start it with an empty data folder";
        return Err(invalid(format!("{old} cannot replace itself; {advice}")));
    }
    let place = map.server_index(&new.name).unwrap_or(map.server_index(old)?);
    let domain = new.domain.clone().or(map.servers[place].domain.clone());
    let recorder_only = map.servers[place].recorder_only;
    if recorder_only && !only_records(map, old) {
        return Err(invalid(format!("{} is only a recorder; choose another name", new.name)));
    }
    let state = if is_active(map, &new.name) { ServerState::Active } else { ServerState::Filling };
    put(map, ServerEntry { domain, recorder_only, state, ..new.clone() })?;
    Ok(map.server_index(&new.name)?)
}

fn only_records(map: &ShardMap, name: &str) -> bool {
    map.servers.iter().any(|it| it.name == name && it.recorder_only)
}

fn put(map: &mut ShardMap, server: ServerEntry) -> Result<(), Error> {
    if server.name.is_empty() || server.address.ip().is_unspecified() || server.address.port() == 0
    {
        return Err(invalid("give the server a name, and an address that others can call".into()));
    }
    let Ok(index) = map.server_index(&server.name) else {
        map.servers.push(server);
        return Ok(());
    };
    map.addenda.heirs.remove(&server.name);
    let known = &mut map.servers[index];
    // More likely a name that was reused by mistake than a machine that has a new address. And the
    // new machine would answer for one that may still run, and that repair has merely given up.
    let is_same_host = known.host.is_some() && known.host == server.host;
    if known.address != server.address && !is_same_host && !known.is_released() {
        let ServerEntry { name, address, .. } = known;
        return Err(invalid(format!(
            "the map has {name} at {address}; choose another name, or drain it first"
        )));
    }
    let host = server.host.or(known.host.take().filter(|_| known.address == server.address));
    let (domain, relocations) = (server.domain.or(known.domain.take()), known.relocations);
    let (state, stays_counted) = (known.state.clone(), known.stays_counted);
    *known = ServerEntry { domain, relocations, host, state, stays_counted, ..server };
    map.set_state(index, server.state);
    Ok(())
}

fn vacate(map: &mut ShardMap, name: &str, state: ServerState) -> Result<(), Error> {
    let index = map.server_index(name)?;
    map.set_state(index, state);
    forget_void_heirs(map);
    let takers = map.servers.iter().filter(|server| server.takes_replicas()).count();
    let mut held =
        map.caches.iter().flat_map(|cache| &cache.shards).filter(|it| it.contains(&index));
    if held.clone().any(|servers| servers.len() < REPLICAS_MAX) {
        return Err(invalid(format!(
            "{name} has a shard of under three replicas, which cannot move"
        )));
    }
    if takers < REPLICAS_MAX && held.next().is_some() {
        let advice = "a shard needs three, so add one first";
        return Err(invalid(format!("without {name} there would be {takers} servers; {advice}")));
    }
    Ok(())
}
