//! One step of a steward, as a function of the map and a survey.

use std::time::Duration;

use oncue_cache::{ServerState, ShardMap};

use super::survey::{Ages, Survey};
use super::{absentees, health, outlook, placing, succession, unfounded};

/// A shard agrees to a move within a second of filling the newcomer, unless the newcomer is away.
pub(super) const MOVE_PATIENCE: Duration = Duration::from_secs(10);
/// If more than one server in this many is silent, the network is more likely at fault than they
/// are.
const BRAKE_RATIO: usize = 10;

/// What a step did, for the log.
#[derive(Debug)]
pub(super) enum Deed {
    Routine(String),
    Alarming(String),
}

impl Deed {
    pub(super) fn log(&self) {
        match self {
            Self::Routine(text) => tracing::info!("{text}"),
            Self::Alarming(text) => tracing::warn!("{text}"),
        }
    }
}

pub(super) fn step(map: &mut ShardMap, survey: &Survey, ages: &Ages) -> Vec<Deed> {
    let mut deeds = Vec::new();
    // The map may have been given its copies by hand.
    map.record_cells();
    settle_moves(map, survey, ages, &mut deeds);
    notice_absence(map, survey, ages, &mut deeds);
    absentees::take_back_write_offs(map, survey, &mut deeds);
    succession::advance(map, survey, &mut deeds);
    unfounded::place_again(map, survey, &mut deeds);
    if !survey.skips_disks {
        // Its first replica can make a server a steward, and so a recorder in another's place.
        let start_moves = |map: &mut ShardMap| {
            let mut deeds = Vec::new();
            placing::start_moves(map, survey, ages, &mut deeds);
            deeds
        };
        deeds.extend(outlook::edit_unless_it_stops(map, survey, start_moves).unwrap_or_default());
    }
    deeds
}

/// Only a leader's word counts, so a steward that is cut off changes nothing. A move is recorded
/// once its newcomer is ready, or hopeless. Until then the leaver keeps its data.
fn settle_moves(map: &mut ShardMap, survey: &Survey, ages: &Ages, deeds: &mut Vec<Deed>) {
    for ((name, shard), leader) in survey.leaders() {
        let is_it =
            |cache: &oncue_cache::CacheEntry| cache.name == name && shard < cache.shards.len();
        let Some(cache) = map.caches.iter().position(is_it) else { continue };
        let recorded = map.roster(&map.caches[cache], shard).version;
        let entry = map.caches[cache].moves.get(&shard).copied();
        let newcomer = entry.map(|entry| &map.servers[entry.to]);
        let is_overdue = ages.of_move(name, shard, recorded) > MOVE_PATIENCE;
        let is_wanted = newcomer.is_some_and(|server| server.state.takes_shards());
        // A shard has one move at a time, so a long fill must make way for a repair.
        let delays_repair = entry.is_some_and(|entry| {
            let servers = map.caches[cache].shards[shard].iter().enumerate();
            let mut stayers = servers.filter(|(rank, _)| *rank != entry.rank);
            stayers.any(|(_, &stayer)| {
                let stayer = &map.servers[stayer];
                stayer.state == ServerState::Gone
                    || !stayer.state.takes_shards() && leader.unheard.contains(&stayer.name)
            })
        });
        if leader.roster.version > recorded {
            let is_on_its_way = newcomer.is_some_and(|server| {
                leader.roster.members.iter().any(|member| member.server == server.id())
                    && !survey.replica(&server.name, name, shard).is_some_and(|it| it.ready)
                    && !(is_overdue && leader.unheard.contains(&server.name))
            });
            if !(is_wanted && is_on_its_way) {
                map.record(cache, shard, leader.roster);
                deeds.push(Deed::Routine(format!("the move of {name}/{shard} is settled")));
            }
        } else if let Some(entry) = map.caches[cache].moves.get_mut(&shard)
            && (is_overdue || !is_wanted || delays_repair)
            && !std::mem::replace(&mut entry.is_called_off, true)
        {
            deeds.push(Deed::Alarming(format!("the move of {name}/{shard} is called off")));
        }
    }
}

/// Whether so many servers are silent or behind that none is given up. Copying all their shards
/// would load the rest just when they are weakest, and for nothing if a partition heals.
pub fn is_braked(map: &ShardMap, survey: &Survey) -> bool {
    let holders = map.servers.iter().zip(map.replica_counts()).filter(|(_, count)| *count > 0);
    let silent = holders.clone().filter(|(server, _)| {
        let is_awaited = server.state.takes_shards() || server.state == ServerState::Gone;
        is_awaited && (!survey.hears(&server.name) || health::is_behind(map, survey, &server.name))
    });
    silent.count() > (holders.count() / BRAKE_RATIO).max(1)
}

/// The ids of the servers that may have read copies, and have no replica. No leader can witness
/// their silence, and none need, since a mistake only has some copies filled again.
fn servers_with_only_copies(map: &ShardMap) -> Vec<u32> {
    let has_copies = map.caches.iter().any(oncue_cache::CacheEntry::has_read_copies);
    let all = map.servers.iter().zip(map.replica_counts());
    all.filter(|(it, count)| has_copies && it.takes_replicas() && *count == 0)
        .map(|it| it.0.id())
        .collect()
}

fn notice_absence(map: &mut ShardMap, survey: &Survey, ages: &Ages, deeds: &mut Vec<Deed>) {
    let has_only_copies = servers_with_only_copies(map);
    let (is_braked, leaders) = (is_braked(map, survey), survey.leaders());
    let patience = map.repair_after_seconds.map(|seconds| Duration::from_secs(seconds.into()));
    for index in 0..map.servers.len() {
        let server = &map.servers[index];
        let (name, id) = (&server.name, server.id());
        let is_too_old = survey.is_too_old(name, map);
        // The leaders of its shards hear it in their ordinary traffic, and all must agree.
        let is_missed = || {
            let lists_it = |leader: &&&oncue_cache::ReplicaStatus| {
                leader.roster.members.iter().any(|member| member.server == id)
            };
            let mut witnesses = leaders.values().filter(lists_it).peekable();
            witnesses.peek().is_some() && witnesses.all(|leader| leader.unheard.contains(name))
        };
        let (state, deed) =
            if server.state == ServerState::Gone && health::is_well(survey, name) && !is_too_old {
                (ServerState::Filling, Deed::Routine(format!("{name} is back")))
            } else if ages.of_stall(name).zip(patience).is_some_and(|(stall, max)| stall >= max)
                && server.state.takes_shards()
                && !is_braked
                && (survey.hears(name) || is_missed() || has_only_copies.contains(&id))
            {
                let what = if survey.hears(name) { "stays unready" } else { "is gone" };
                (
                    ServerState::Gone,
                    Deed::Alarming(format!("{name} {what}; its shards are copied again")),
                )
            } else {
                continue;
            };
        if outlook::edit_unless_it_stops(map, survey, |map| map.set_state(index, state)).is_some() {
            deeds.push(deed);
        }
    }
}
