//! The one way in which empty disks become a cluster.
//!
//! A new shard is formed first, and its epoch is written in the map last. A server answers no
//! client until its map has that epoch. So a founding that fails half way has saved nothing and can
//! be run again, and empty disks under a map that has an epoch always mean that writes may be lost.

use std::collections::BTreeSet;
use std::time::{Duration, Instant};

use futures_lite::future::block_on;
use oncue::{Client, Outcome};
use oncue_cache::{CacheEntry, Disk, Epoch, ReplicaStatus, ShardMap, admin};

use crate::epochs::{self, AllReplicas, Choice};
use crate::steward::{Survey, may_have_served};
use crate::{Error, MapSource, invalid};

const POLL_INTERVAL: Duration = Duration::from_millis(50);
/// Every server must answer in one survey, and among hundreds some are slow.
const ANSWER_TIME: Duration = Duration::from_secs(1);
/// What shards have to form once they have been told to, however short the wait for servers is.
const FORMING_TIME: Duration = Duration::from_secs(30);
const SERVERS_TOLD_AT_ONCE: usize = 64;
/// An error names this many shards or servers at most.
const NAMES_MAX: usize = 10;

/// What an operator allows [`found`].
#[derive(Clone, Copy)]
pub struct Terms<'a> {
    /// It also begins again each shard that was founded before, and whose replicas are all empty.
    /// **Every write that was ever saved in those is given up**, even if its disk comes back.
    pub force: bool,
    /// How long it waits for servers that have not started.
    pub wait: Duration,
    /// Is told what it waits for, many times a second.
    pub on_wait: &'a dyn Fn(&str),
}

impl Default for Terms<'_> {
    /// No force, and a minute's wait.
    fn default() -> Self {
        Self { force: false, wait: Duration::from_secs(60), on_wait: &|_| {} }
    }
}

/// What [`found`] did.
#[derive(Debug, Default)]
pub struct Founded {
    /// How many shards it founded. The others were founded already.
    pub shards: usize,
    /// Names those whose earlier writes are given up, if there are any.
    pub given_up: Option<String>,
}

/// Founds every shard of the map that is new, once its servers run, as `oncue cluster found` does.
/// They serve once they have the changed map.
///
/// It is safe to call at every start, so long as the map outlives the disks: shards that were
/// founded before and are empty now are an error.
pub fn found(source: &MapSource, client: &Client, terms: Terms) -> Result<Founded, Error> {
    let (mut done, mut give_up_at) = (Founded::default(), Instant::now() + terms.wait);
    let (mut told, mut begun_again, mut failure) = (BTreeSet::new(), BTreeSet::new(), None);
    loop {
        let map = source.refresh()?;
        let survey = Survey::take_within(client, &map, ANSWER_TIME);
        survey.check_allowed()?;
        let replicas = AllReplicas::new(&survey);
        let (choices, mut awaited) = epochs::empty_shards(&map, &survey);
        let shards = map.caches.iter().flat_map(|it| (0..it.shards.len()).map(move |at| (it, at)));
        let stages: Vec<_> = shards.map(|shard| (shard, stage(&map, &replicas, shard))).collect();
        if stages.iter().any(|(_, stage)| !matches!(stage, Stage::Founded)) {
            awaited = epochs::silent_active(&map, &survey).cloned().chain(awaited).collect();
            awaited.extend(stragglers(&map, &replicas, &stages));
            awaited = Vec::from_iter(BTreeSet::from_iter(awaited));
        }
        let mut forming = Vec::new();
        if awaited.is_empty() {
            stages.iter().try_for_each(|(shard, _)| check_not_moved(&map, &replicas, *shard))?;
            let choices = choices.into_iter().map(|choice| resume(&map, &replicas, choice));
            let (mut lossy, new): (Vec<_>, Vec<_>) = choices.partition(|choice| choice.is_lossy);
            // Servers answer at different moments, so one that was just begun can look like that.
            lossy.retain(|choice| !told.contains(&choice.replica.shard_id));
            // A program may call this at every start, with whatever map it has then.
            let is_any_new = stages.iter().any(|it| !matches!(it.1, Stage::Founded));
            let changes_map = if lossy.is_empty() { is_any_new } else { terms.force };
            if changes_map {
                source.check_not_set_back(survey.latest_version())?;
            }
            let count = told.len();
            told.extend(lossy.iter().chain(&new).map(|choice| choice.replica.shard_id));
            if count == 0 && new.len() == stages.len() {
                declare_new(&map, &survey, client)?;
            }
            if lossy.is_empty() {
                failure = epochs::tell_shards(&map, client, &new).err().or(failure);
            } else {
                terms.force.then(|| check_witnesses(&map, &survey)).transpose()?;
                let chosen = Vec::from_iter(lossy.iter().map(|choice| &choice.replica));
                crate::set_aside::check(client, (&map, &survey), &chosen)?;
                done.given_up = Some(begin_again(source, client, &lossy, terms.force)?);
                done.shards += lossy.len();
                begun_again.extend(lossy.iter().map(|choice| choice.replica.shard_id));
            }
            if told.len() > count {
                give_up_at = give_up_at.max(Instant::now() + FORMING_TIME);
            }
            if !lossy.is_empty() {
                continue;
            }
            // A shard that was begun again has its epoch in the map before it has formed.
            let pending = stages.iter().filter(|(shard @ (cache, at), stage)| {
                let is_begun_again = begun_again.contains(&map.shard_id(cache, *at));
                matches!(stage, Stage::Forming)
                    || is_begun_again && !all_have_logs(&map, &replicas, *shard, cache.epoch(*at))
            });
            forming.extend(pending.map(|((cache, shard), _)| format!("{}/{shard}", cache.name)));
            if forming.is_empty() {
                done.shards += record(source, &map, &stages)?;
                return Ok(done);
            }
        }
        let is_late = Instant::now() >= give_up_at;
        if is_late && awaited.is_empty() {
            return Err(failure.unwrap_or_else(|| {
                let advice = "see `oncue shard status`, and run this again";
                invalid(format!("these shards have not formed: {}; {advice}", some_of(&forming)))
            }));
        } else if is_late {
            return Err(no_answer(&awaited, !told.is_empty()));
        }
        (terms.on_wait)(&some_of(&[awaited, forming].concat()));
        std::thread::sleep(POLL_INTERVAL);
    }
}

fn no_answer(awaited: &[String], has_begun: bool) -> Error {
    let next = if has_begun { ", and run this again" } else { ". Nothing was changed" };
    invalid(format!(
        "no answer from {}, or only for another map; start them with this map and this secret{next}",
        some_of(awaited)
    ))
}

/// An empty folder counts as one that has lost its records. Were the servers not told otherwise, a
/// power cut before their first round would stop the new shards.
fn declare_new(map: &ShardMap, survey: &Survey, client: &Client) -> Result<(), Error> {
    let (client, give_up_at) = (&client.with_timeout(ANSWER_TIME), Instant::now() + FORMING_TIME);
    // One that is drained may become a recorder at any moment.
    let mut untold = Vec::from_iter(map.servers.iter().filter(|it| survey.hears(&it.name)));
    while Instant::now() < give_up_at {
        let calls = untold.into_iter().map(async |server| {
            let outcome = admin::note_new_cluster(client, &map.cluster, server).await;
            (!matches!(outcome, Outcome::Response(Ok(true)))).then_some(server)
        });
        let answers = block_on(crate::call_all(calls.collect(), SERVERS_TOLD_AT_ONCE));
        untold = answers.into_iter().flatten().collect();
        if untold.is_empty() {
            return Ok(());
        }
        std::thread::sleep(POLL_INTERVAL);
    }
    let names = some_of(&Vec::from_iter(untold.iter().map(|it| it.name.clone())));
    Err(invalid(format!(
        "{names} did not save that the cluster is new; check their disks, and run this again"
    )))
}

type Shard<'a> = (&'a CacheEntry, usize);

enum Stage {
    /// The map has its epoch, or some server's copy of the map does.
    Founded,
    Forming,
    /// It has begun this epoch, which no map names.
    Formed(Epoch),
}

fn stage(map: &ShardMap, replicas: &AllReplicas, (cache, shard): Shard) -> Stage {
    let all = replicas.of(&cache.name, shard);
    if cache.epoch(shard).number > 0 || all.clone().any(|it| it.is_map_founded) {
        return Stage::Founded;
    }
    let latest = all.clone().map(|it| it.latest_epoch).max().unwrap_or_default();
    // A volatile shard gets over lost logs by itself, but only once the map names an epoch.
    let has_formed = match cache.is_volatile() {
        true => all.clone().any(|it| it.log_end.1 > 0),
        false => all_have_logs(map, replicas, (cache, shard), latest),
    };
    if has_formed { Stage::Formed(latest) } else { Stage::Forming }
}

/// The servers that have yet to hear that a shard which is not founded was placed again.
fn stragglers(map: &ShardMap, replicas: &AllReplicas, stages: &[(Shard, Stage)]) -> Vec<String> {
    let mut names = Vec::new();
    for &((cache, shard), _) in stages.iter().filter(|(_, it)| !matches!(it, Stage::Founded)) {
        let version = map.roster(cache, shard).version;
        let behind = replicas.of(&cache.name, shard).filter(|it| it.roster.version < version);
        names.extend(behind.map(|it| it.server.clone()));
    }
    names
}

/// Until then a replica's disk counts as lost, so a power cut would stop the shard.
fn all_have_logs(
    map: &ShardMap,
    replicas: &AllReplicas,
    (cache, shard): Shard,
    epoch: Epoch,
) -> bool {
    cache.shards[shard].iter().all(|&server| {
        let replica =
            replicas.of(&cache.name, shard).find(|it| it.server == map.servers[server].name);
        replica.is_some_and(|it| it.epoch == epoch && it.log_end.1 > 0)
    })
}

/// Such a shard is neither founded here, nor can be.
fn check_not_moved(
    map: &ShardMap,
    replicas: &AllReplicas,
    (cache, shard): Shard,
) -> Result<(), Error> {
    let mut all = replicas.of(&cache.name, shard);
    let (has_log, version) =
        (all.clone().any(|it| it.log_end.1 > 0), map.roster(cache, shard).version);
    let Some(witness) = all.find(|it| !has_log && it.roster.version > version) else {
        return Ok(());
    };
    Err(invalid(format!(
        "{}/{shard} has moved, as {} knows; get the latest map. If the cluster was wiped, stop all \
         its former servers, and empty these again. Nothing was changed in the map",
        cache.name, witness.server
    )))
}

/// Takes up the epoch of a founding that failed half way. Only an operator's order leaves a whole
/// disk with an empty log, and no client was served under it if no map names an epoch.
fn resume(map: &ShardMap, replicas: &AllReplicas, mut choice: Choice) -> Choice {
    let &ReplicaStatus { ref cache, shard, disk, epoch, .. } = &choice.replica;
    let is_unnamed = map.cache(cache).is_ok_and(|cache| cache.epoch(shard).number == 0);
    let agrees = |it: &ReplicaStatus| !it.is_map_founded && it.latest_epoch <= epoch;
    let is_begun = disk == Disk::Whole && epoch.number > 0;
    if is_begun && is_unnamed && replicas.of(cache, shard).all(agrees) {
        (choice.epoch, choice.is_lossy) = (epoch, false);
    }
    // These lose their logs with no disk lost: at a restart, or by being placed again.
    let forgets = choice.replica.is_volatile || choice.replica.roster.version > 0;
    if forgets && is_unnamed && !replicas.of(cache, shard).any(may_have_served) {
        choice.is_lossy = false;
    }
    choice
}

/// Only the servers that repair has given up can still be silent here.
fn check_witnesses(map: &ShardMap, survey: &Survey) -> Result<(), Error> {
    let silent = Vec::from_iter(epochs::silent_witnesses(map, survey).cloned());
    if silent.is_empty() {
        return Ok(());
    }
    Err(invalid(format!(
        "no answer from {}, on whose word replicas that are cut off could still serve; start each, \
         or if it is off for good, run `oncue cluster drain NAME --no-wait`. Nothing was changed",
        some_of(&silent)
    )))
}

/// Returns their names.
fn begin_again(
    source: &MapSource,
    client: &Client,
    choices: &[Choice],
    force: bool,
) -> Result<String, Error> {
    let name = |it: &Choice| format!("{}/{}", it.replica.cache, it.replica.shard);
    let names = some_of(&Vec::from_iter(choices.iter().map(name)));
    if !force {
        return Err(invalid(format!(
            "these shards were founded before, and all their disks are empty now: {names}. Check \
             that the servers' disks are mounted. Nothing was changed; to give up every write that \
             was saved in them, add --force to `oncue cluster found`"
        )));
    }
    epochs::begin(source, client, choices).map(|()| names)
}

/// Writes the epochs of the shards that have formed in the map, and returns how many they are.
fn record(source: &MapSource, seen: &ShardMap, stages: &[(Shard, Stage)]) -> Result<usize, Error> {
    let formed = stages.iter().filter_map(|((cache, shard), stage)| match stage {
        Stage::Formed(epoch) => Some((&cache.name, *shard, *epoch, seen.roster(cache, *shard))),
        _ => None,
    });
    let count = formed.clone().count();
    let write = |map: &mut ShardMap| {
        for (name, shard, epoch, roster) in formed.clone() {
            let changed =
                || invalid(format!("{name}/{shard} has just changed in the map; look again"));
            if map.cache(name).is_ok_and(|it| {
                shard < it.shards.len()
                    && it.epoch(shard).number == 0
                    && map.roster(it, shard) != roster
            }) {
                return Err(changed());
            }
            let cache = map.caches.iter_mut().find(|it| it.name == *name).ok_or_else(changed)?;
            cache.epochs.resize(cache.shards.len(), Epoch::default());
            let is_free = |it: &&mut Epoch| it.number == 0 || **it == epoch;
            *cache.epochs.get_mut(shard).filter(is_free).ok_or_else(changed)? = epoch;
        }
        Ok(())
    };
    source.edit(write).map(|_| count)
}

pub(crate) fn some_of(names: &[String]) -> String {
    match names.split_at_checked(NAMES_MAX) {
        Some((some, rest @ [_, ..])) => format!("{} and {} more", some.join(", "), rest.len()),
        _ => names.join(", "),
    }
}
