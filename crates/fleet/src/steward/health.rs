//! Whether shards can do without a server, and whether a server holds its shards back.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use oncue::{Client, ErrorKind, Unanswered};
use oncue_cache::{CacheEntry, ReplicaStatus, Roster, ServerEntry, ShardMap, admin};
use oncue_store::WarrantNeed;

use super::cuts::{self, Pair};
use super::survey::Survey;
use super::{unfounded, warrants};

const GET_THE_LATEST: &str = "get the latest map, which is `last.toml` in a server's data folder";

/// Why the server `name` cannot be stopped now: a line for each shard that would stop with it.
/// There are none if the other replicas that are ready form a majority in each of its shards, and
/// reach each other, and if each pair that is left gets its warrants from somebody else.
///
/// It asks those servers, since two followers hear nothing of each other. Each has `time` for each
/// of two attempts. `name` itself need not be running.
///
/// A server that passes stays [reserved](admin::reserve), and the others do not count on it. It is
/// reserved before they are asked, so of two that ask together at least one sees the other.
pub async fn reasons_not_to_stop(
    client: &Client,
    map: &ShardMap,
    name: &str,
    time: Duration,
) -> Vec<String> {
    let Ok(index) = map.server_index(name) else { return Vec::new() };
    let client = client.with_timeout(time);
    let (cluster, server) = (&map.cluster, &map.servers[index]);
    let reserve = async || admin::reserve(&client, cluster, server).await.into_result();
    // A server that is busy refuses at once, so it is asked again.
    let answer = match reserve().await {
        Err(_) => reserve().await,
        answer => answer,
    };
    let (answer, denial) = match answer {
        Err(Unanswered::Error(error)) if error.kind == ErrorKind::Denied => (None, Some(error)),
        answer => (answer.ok(), None),
    };
    let (is_reserved, receipt) = (answer.is_some(), answer.flatten());
    if is_reserved && receipt.is_none() {
        return vec![format!(
            "{name} has been told for some time that it can stop, and has not, so its neighbours \
             get a turn; ask again in 15 s"
        )];
    }
    let needs_warrants = map.warrant_need() == WarrantNeed::Always;
    let recorders = if needs_warrants { map.recorders() } else { Vec::new() };
    // Any shard may depend on a recorder.
    let asks_all = !is_reserved || recorders.contains(&index);
    let involved = BTreeSet::from_iter(peers_of(map, name).chain([index]).chain(recorders));
    // If it does not say what it holds, only the others can show that this map is old.
    let asked = (0..map.servers.len()).filter(|server| asks_all || involved.contains(server));
    let servers: Vec<_> = asked.map(|server| &map.servers[server]).collect();
    let mut survey = Survey::ask(&client, map, &servers, time).await;
    if is_reserved {
        survey.discount_slow_disks(&client, &servers, name).await;
    }
    let mut reasons = shards_that_need(map, &survey, name);
    if let Err(denial) = survey.check_allowed() {
        reasons = vec![denial.to_string()];
    } else if let Some(denial) = denial {
        reasons.push(denial.to_string());
    } else if reasons.is_empty() && survey.servers.is_empty() {
        reasons.push("no server answers; check the map and the secret".into());
    } else if reasons.is_empty() && is_reserved != survey.hears(name) {
        reasons.push(format!("{name} answers only at times; ask again"));
    } else if reasons.is_empty() && is_reserved {
        reasons =
            cuts::shards_that_fall_apart(&client, map, pairs_left(map, &survey, name), time).await;
    } else if reasons.is_empty()
        && !cuts::heard_by_peers(&client, (map, &survey), &[name], time).await.is_empty()
    {
        // Only a server that is lost already may pass unreserved.
        reasons.push(format!(
            "{name} answers its peers, but not this caller; check the way to it, and its address"
        ));
    }
    if reasons.is_empty() && is_reserved && needs_warrants {
        let stays = |server: &str| {
            let capacity = survey.capacities.get(server);
            server != name && capacity.is_some_and(|it| !it.is_stopping && !it.is_reserved)
        };
        let matters = |shard: &(&CacheEntry, usize)| {
            asks_all || holders(shard.0, shard.1).any(|it| it == index)
        };
        let pairs = all_shards(map)
            .filter(matters)
            .filter_map(|it| durable_pair(map, &survey, it, stays))
            .collect();
        reasons = warrants::shards_without_warrants(&client, map, pairs, stays, time).await;
    }
    if let Some(receipt) = receipt.filter(|_| !reasons.is_empty()) {
        // If this is lost, the reservation ends by itself.
        drop(admin::release(&client, cluster, server, receipt).await);
    }
    reasons
}

pub(super) fn shards_that_need(map: &ShardMap, survey: &Survey, name: &str) -> Vec<String> {
    // One that is dead or frozen is lost to its shards already, and its restart must not wait.
    let heeds_reservations = survey.hears(name);
    let explain = |shard @ (cache, number): (&CacheEntry, usize)| {
        let lacks = match &missing_beside(map, survey, name, shard, heeds_reservations)?[..] {
            [] => "it has too few replicas to spare one".into(),
            missing => missing.join(", and "),
        };
        Some(format!("{}/{number} would stop: {lacks}", cache.name))
    };
    let founded = shards_of(map, name).filter(|&shard| !is_new(map, survey, shard));
    founded.filter_map(explain).chain(unlisted_shards(map, survey, name)).collect()
}

/// The two servers that each shard of three would be left with.
fn pairs_left<'a>(map: &'a ShardMap, survey: &Survey, name: &str) -> Vec<Pair<'a>> {
    let pair = |shard @ (cache, number): (&CacheEntry, usize)| {
        let members = members(map, survey, shard).into_iter().flatten();
        let (own, others): (Vec<_>, Vec<_>) = members.partition(|server| server.name == name);
        let servers = others.try_into().ok().filter(|_| !own.is_empty())?;
        Some(Pair { shard: format!("{}/{number}", cache.name), servers })
    };
    shards_of(map, name).filter(|&shard| !is_new(map, survey, shard)).filter_map(pair).collect()
}

/// The shard's id, roster and servers, if it is durable, and only two of three are sound and stay.
fn durable_pair<'a>(
    map: &'a ShardMap,
    survey: &Survey,
    shard @ (cache, number): (&CacheEntry, usize),
    stays: impl Fn(&str) -> bool,
) -> Option<((u64, Roster), Pair<'a>)> {
    let serves = |it: &&ServerEntry| stays(&it.name) && survey.trouble(&it.name, shard).is_none();
    let members =
        Some(members(map, survey, shard)).filter(|it| it.len() > 2 && !cache.is_volatile())?;
    let servers = Vec::from_iter(members.into_iter().flatten().filter(serves)).try_into().ok()?;
    let known = (map.shard_id(cache, number), latest_roster(map, survey, shard));
    Some((known, Pair { shard: format!("{}/{number}", cache.name), servers }))
}

/// A line for each cache whose adding was left half done, with the next step. No steward can take
/// that step, and moves wait for it.
pub fn unfinished_caches(map: &ShardMap, survey: &Survey) -> Vec<String> {
    let counts = map.replica_counts();
    let explain = |cache: &CacheEntry| {
        let name = &cache.name;
        let lacks_it = |&(server, &count): &(&ServerEntry, &usize)| {
            (server.state.takes_shards() || count > 0)
                && survey.caches.get(&server.name).is_some_and(|known| !known.contains(name))
        };
        let lacking = map.servers.iter().zip(&counts).filter(lacks_it);
        let lacking = Vec::from_iter(lacking.map(|(server, _)| server.name.as_str()));
        if !lacking.is_empty() {
            return Some(format!(
                "{} started before the cache {name} was added, and can hold none of it; restart \
                 each with this map, once `oncue cluster can-stop` passes for it",
                lacking.join(", ")
            ));
        }
        let is_unfounded = (0..cache.shards.len()).any(|it| is_new(map, survey, (cache, it)));
        is_unfounded.then(|| format!("the cache {name} is not founded; run `oncue cluster found`, after draining any server that is dead for good"))
    };
    map.caches.iter().filter_map(explain).collect()
}

/// Whether the shard was never founded, as in a cache that waits for its servers to restart.
fn is_new(map: &ShardMap, survey: &Survey, (cache, shard): (&CacheEntry, usize)) -> bool {
    let knows_no_epoch = |server: usize| {
        let name = &map.servers[server].name;
        let replica = survey.replica(name, &cache.name, shard);
        survey.hears(name) && replica.is_none_or(|it| it.latest_epoch.number == 0)
    };
    cache.epoch(shard).number == 0 && holders(cache, shard).all(knows_no_epoch)
        || unfounded::is_unused(map, survey, (cache, shard))
}

/// A line for each shard that has the server as a member, although the map does not say so.
fn unlisted_shards(map: &ShardMap, survey: &Survey, name: &str) -> BTreeSet<String> {
    let id = map.server_index(name).ok().map(|index| map.servers[index].id());
    let listed = BTreeSet::from_iter(shards_of(map, name).map(|(it, shard)| (&it.name, shard)));
    let is_unlisted = |it: &&ReplicaStatus| {
        let in_map = map.cache(&it.cache).ok().filter(|cache| it.shard < cache.shards.len());
        it.roster.members.iter().any(|member| Some(member.server) == id)
            && !listed.contains(&(&it.cache, it.shard))
            && in_map.is_none_or(|cache| it.roster.version > map.roster(cache, it.shard).version)
    };
    let explain = |ReplicaStatus { cache, shard, .. }: &ReplicaStatus| {
        format!("{cache}/{shard} is on {name}, which this map does not show; {GET_THE_LATEST}")
    };
    survey.servers.values().flatten().filter(is_unlisted).map(explain).collect()
}

/// The servers of the shards that the server `name` has a part in, with repeats.
pub(super) fn peers_of(map: &ShardMap, name: &str) -> impl Iterator<Item = usize> {
    shards_of(map, name).flat_map(|(cache, shard)| holders(cache, shard))
}

/// A shard's servers in the map, and the one that it is moving to.
fn holders(cache: &CacheEntry, shard: usize) -> impl Iterator<Item = usize> {
    cache.shards[shard].iter().copied().chain(cache.moves.get(&shard).map(|entry| entry.to))
}

pub(super) fn all_shards(map: &ShardMap) -> impl Iterator<Item = (&CacheEntry, usize)> {
    map.caches.iter().flat_map(|cache| (0..cache.shards.len()).map(move |it| (cache, it)))
}

fn shards_of<'a>(map: &'a ShardMap, name: &str) -> impl Iterator<Item = (&'a CacheEntry, usize)> {
    let index = map.server_index(name).ok();
    all_shards(map)
        .filter(move |(cache, shard)| holders(cache, *shard).any(|server| Some(server) == index))
}

/// The servers of a shard's latest roster. `None` is one that this map does not show.
pub(super) fn members<'a>(
    map: &'a ShardMap,
    survey: &Survey,
    (cache, shard): (&CacheEntry, usize),
) -> Vec<Option<&'a ServerEntry>> {
    let roster = latest_roster(map, survey, (cache, shard));
    let servers = || holders(cache, shard).map(|server| &map.servers[server]);
    let members = roster.members[..cache.shards[shard].len()].iter();
    members.map(|member| servers().find(|it| it.id() == member.server)).collect()
}

/// A shard makes a move before the map records it.
pub(super) fn latest_roster(
    map: &ShardMap,
    survey: &Survey,
    (cache, shard): (&CacheEntry, usize),
) -> Roster {
    let replica = |server: usize| survey.replica(&map.servers[server].name, &cache.name, shard);
    let later = |one: Roster, other: Roster| if other.version > one.version { other } else { one };
    let rosters = holders(cache, shard).filter_map(replica).map(|it| it.roster);
    rosters.fold(map.roster(cache, shard), later)
}

/// `None` if the shard can do without the server `name`. Otherwise, what ails its other replicas.
fn missing_beside(
    map: &ShardMap,
    survey: &Survey,
    name: &str,
    (cache, shard): (&CacheEntry, usize),
    heeds_reservations: bool,
) -> Option<Vec<String>> {
    let members = members(map, survey, (cache, shard)).into_iter();
    let is_it = |server: &Option<&ServerEntry>| server.is_some_and(|server| server.name == name);
    members.clone().find(is_it)?;
    let trouble = |server: Option<&ServerEntry>| {
        let Some(server) = server else {
            return Some(format!("this map lacks one of its servers; {GET_THE_LATEST}"));
        };
        let is_reserved = survey.capacities.get(&server.name).is_some_and(|it| it.is_reserved);
        let reserved = || format!("{} has just been told that it can stop", server.name);
        survey
            .trouble(&server.name, (cache, shard))
            .or((is_reserved && heeds_reservations).then(reserved))
    };
    let count = members.len();
    let missing: Vec<_> = members.filter(|server| !is_it(server)).filter_map(trouble).collect();
    (count - 1 - missing.len() <= count / 2).then_some(missing)
}

fn unready<'a>(survey: &'a Survey, name: &str) -> impl Iterator<Item = &'a ReplicaStatus> {
    let replicas = survey.servers.get(name).into_iter().flatten();
    replicas.filter(|replica| replica.is_member && !replica.ready)
}

/// Whether a server answers, can save, and has all its replicas ready.
pub(super) fn is_well(survey: &Survey, name: &str) -> bool {
    survey.has_disk_room(name) && unready(survey, name).next().is_none()
}

/// Whether it has a replica that is not ready, in a shard that works without it. In any other shard
/// it may only be waiting for its peers. One whose log differs waits for an operator to choose.
pub(super) fn is_behind(map: &ShardMap, survey: &Survey, name: &str) -> bool {
    let mut behind = unready(survey, name).filter(|it| !it.has_diverged);
    behind.any(|&ReplicaStatus { ref cache, shard, .. }| {
        let cache = map.cache(cache).ok().filter(|cache| shard < cache.shards.len());
        cache
            .is_some_and(|cache| missing_beside(map, survey, name, (cache, shard), false).is_none())
    })
}

/// The furthest that a replica has come since its server was last well. Only going further is
/// progress, so a server that keeps crashing, or keeps starting on a snapshot again, makes none.
#[derive(Default)]
struct Furthest {
    applied: u64,
    snapshot_chunks: u64,
}

/// By server, and then by cache and shard.
#[derive(Default)]
pub(super) struct CatchUps(BTreeMap<String, BTreeMap<(String, usize), Furthest>>);

impl CatchUps {
    /// Whether a server is silent, or is behind and has made no progress since it was last asked.
    pub(super) fn is_stalled(&mut self, map: &ShardMap, survey: &Survey, name: &str) -> bool {
        if is_well(survey, name) {
            self.0.remove(name);
            return false;
        }
        let (records, mut has_advanced) = (self.0.entry(name.into()).or_default(), false);
        for replica in unready(survey, name) {
            let &ReplicaStatus { applied, snapshot_chunks, .. } = replica;
            let furthest = records.entry((replica.cache.clone(), replica.shard)).or_default();
            if applied > furthest.applied || snapshot_chunks > furthest.snapshot_chunks {
                *furthest = Furthest { applied: applied.max(furthest.applied), snapshot_chunks };
                has_advanced = true;
            }
        }
        !survey.hears(name) || !has_advanced && is_behind(map, survey, name)
    }
}
