//! Heirs and new recorders. The cluster comes to depend on neither before it is fit for that.

use oncue_cache::{ServerEntry, ServerState, ShardMap};

use super::outlook;
use super::plan::Deed;
use super::survey::Survey;
use crate::edits;

/// Releases each server whose heir can take over, takes out each replaced one that holds nothing,
/// and has each new recorder count that is sound.
pub(super) fn advance(map: &mut ShardMap, survey: &Survey, deeds: &mut Vec<Deed>) {
    // Release 0.2.0 or an editor may have changed either of them.
    edits::forget_void_heirs(map);
    for old in Vec::from_iter(map.addenda.heirs.keys().cloned()) {
        if hand_over(map, survey, &old).is_ok() {
            deeds.push(Deed::Routine(format!("{old} hands over to its heir")));
        }
    }
    for index in (0..map.servers.len()).rev() {
        if matches!(map.servers[index].state, ServerState::ReplacedBy(_)) {
            // That has its heir filled, which then comes last among the recorders.
            let take_out = |map: &mut ShardMap| edits::take_out(map, index);
            let removed = outlook::edit_unless_it_stops(map, survey, take_out).flatten();
            deeds.extend(removed.map(|it| Deed::Routine(format!("{} is replaced", it.name))));
        }
    }
    for index in new_recorders(map) {
        if take_up(map, survey, index).is_ok() {
            deeds.push(Deed::Routine(format!("{} is a recorder", map.servers[index].name)));
        }
    }
}

/// A line for each replacement and each new recorder that waits, with the reason.
pub fn waiting_newcomers(map: &ShardMap, survey: &Survey) -> Vec<String> {
    let repeat =
        "no controller can change this map, so run the command again, and hand the file out";
    let needs_repeat = || super::unshared_file(map, survey).map(|_| repeat.to_owned());
    let heirs = map.addenda.heirs.iter().filter_map(|(old, heir)| {
        let why = hand_over(&mut map.clone(), survey, old).err().or_else(needs_repeat)?;
        Some(format!("{old} keeps its duties until {heir} can take over; {why}"))
    });
    let recorders = new_recorders(map).into_iter().filter_map(|index| {
        let why = take_up(&mut map.clone(), survey, index).err().or_else(needs_repeat)?;
        Some(format!("{} is not yet active as a recorder; {why}", map.servers[index].name))
    });
    heirs.chain(recorders).collect()
}

/// Whether a server is kept for the replicas of the one that it replaces.
pub(super) fn is_heir(map: &ShardMap, server: usize) -> bool {
    let name = &map.servers[server].name;
    map.servers.iter().any(|old| match &old.state {
        ServerState::ReplacedBy(heir) => heir == name,
        state => state.takes_shards() && map.addenda.heirs.get(&old.name) == Some(name),
    })
}

/// The servers' states once every newcomer has started, and all has gone well.
pub(super) fn once_finished(map: &ShardMap) -> ShardMap {
    let mut finished = map.clone();
    for server in &mut finished.servers {
        if let Some(heir) = map.addenda.heirs.get(&server.name) {
            server.state = ServerState::ReplacedBy(heir.clone());
        } else if server.state == ServerState::Filling {
            server.state = ServerState::Active;
        }
    }
    finished
}

/// Only an operator releases a server that is silent, since that may be cut off and give warrants.
fn hand_over(map: &mut ShardMap, survey: &Survey, old: &str) -> Result<(), String> {
    let heir = map.servers.iter().find(|it| map.addenda.heirs.get(old) == Some(&it.name));
    let heir = heir.cloned().ok_or("that is not in the map")?;
    check_heard(survey, &heir.name)?;
    if map.has_recorder_quorum() {
        check_has_saved(map, survey, &heir.name)?;
    }
    if !survey.hears(old) {
        return Err(format!(
            "{old} does not answer, so start it, or run `oncue cluster replace` again if it is \
             dead for good"
        ));
    }
    check_nothing_awaits_records(map, survey)?;
    outlook::edit_if_harmless(map, survey, |map| edits::replace(map, old, &heir))
}

/// A shard without a leader may be on old disks, and the server that is to go may alone know that.
fn check_nothing_awaits_records(map: &ShardMap, survey: &Survey) -> Result<(), String> {
    let leaders = survey.leaders();
    for cache in map.caches.iter().filter(|it| !it.is_volatile()) {
        let is_stopped = |&shard: &usize| {
            !leaders.contains_key(&(cache.name.as_str(), shard))
                && !super::unfounded::is_unused(map, survey, (cache, shard))
        };
        if let Some(shard) = (0..cache.shards.len()).find(is_stopped) {
            return Err(format!("{}/{shard} has no leader, and may need its records", cache.name));
        }
    }
    Ok(())
}

fn new_recorders(map: &ShardMap) -> Vec<usize> {
    let waits = |it: &ServerEntry| {
        it.recorder_only
            && it.state == ServerState::Filling
            && !map.addenda.heirs.values().any(|heir| *heir == it.name)
    };
    (0..map.servers.len()).filter(|&it| waits(&map.servers[it])).collect()
}

fn take_up(map: &mut ShardMap, survey: &Survey, index: usize) -> Result<(), String> {
    check_heard(survey, &map.servers[index].name)?;
    activate(map, survey, index)
}

/// Has a server count from now on, once no shard would be the worse for it.
pub(super) fn activate(map: &mut ShardMap, survey: &Survey, index: usize) -> Result<(), String> {
    let mut after = map.clone();
    after.set_state(index, ServerState::Active);
    if after.has_recorder_quorum() && !map.has_recorder_quorum() || map.servers[index].recorder_only
    {
        check_has_saved(map, survey, &map.servers[index].name)?;
    }
    outlook::edit_if_harmless(map, survey, |map| {
        *map = after;
        Ok(())
    })
}

fn check_heard(survey: &Survey, name: &str) -> Result<(), String> {
    let silence = || format!("no answer from {name}; start it with `oncue serve`");
    survey.hears(name).then_some(()).ok_or_else(silence)
}

/// A power cut would stop the shards whose only recorder has saved nothing. A server that records
/// no shard has nothing to save.
fn check_has_saved(map: &ShardMap, survey: &Survey, name: &str) -> Result<(), String> {
    let own = map.recorders().into_iter().find(|&it| map.servers[it].name == name);
    let mut shards = map.caches.iter().flat_map(|cache| &cache.shards);
    let is_on_duty = own.is_some_and(|own| shards.any(|servers| !servers.contains(&own)));
    match is_on_duty && survey.recordings.get(name).is_some_and(|it| it.lacks_records) {
        true => Err(format!("{name} has yet to save a record of every shard")),
        false => Ok(()),
    }
}
