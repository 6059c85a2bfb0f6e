//! `oncue cluster status`.

use std::collections::{BTreeMap, BTreeSet};
use std::io::Write;
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Result, bail, ensure};
use oncue::{Config, Silence};
use oncue_cache::{CacheEntry, ServerEntry, ServerState, ShardMap};
use oncue_fleet::MapSource;
use oncue_fleet::steward::{self, Survey};

use super::remarks::{self, Remark};
use crate::flags::{self, MapFlag};
use crate::{node, output, silences};

const TOO_FEW_REPLICAS: &str = "was added with too few replicas, so one crash stops it and it cannot \
    move; stop the writers, run `oncue backup`, and restore that into a new cluster";

#[derive(clap::Args)]
pub(crate) struct Arguments {
    #[command(flatten)]
    map: MapFlag,
    /// How long to wait for a server.
    #[arg(long, value_name = "MS", default_value_t = 500, value_parser = flags::milliseconds())]
    timeout_ms: u64,
}

pub(super) fn run(arguments: &Arguments) -> Result<()> {
    let source = arguments.map.open(None)?;
    let (freshness, map) = (source.refresh(), source.latest());
    let host = node::calling_host(&map, arguments.map.secret()?, Config::new)?;
    let time = Duration::from_millis(arguments.timeout_ms);
    let survey = Survey::take_within(&host.client(), &map, time);
    let read_copies =
        super::read_copies::describe(&host.client().with_timeout(time), &map, &survey);
    drop(host);
    if survey.servers.is_empty() {
        survey.check_allowed()?;
    }
    let is_silent = |it: &&ServerEntry| survey.misses(&it.name);
    let silences = silences::examine(&Vec::from_iter(map.servers.iter().filter(is_silent)));
    // With the wrong secret every server is silent, and nothing can be said of any.
    let may_be_secret = |(_, why): &&(_, Silence)| match why {
        Silence::NotListening => false,
        Silence::Deaf | Silence::WireVersion(_) => true,
        Silence::Unreachable => survey.servers.is_empty(),
    };
    let doubt = silences.iter().find(may_be_secret);
    if let Some(doubt) = doubt.filter(|_| survey.servers.is_empty()) {
        bail!("no server answered, so their state is not known. {}", silences::describe(doubt));
    }

    let lag = source.etcd_lag();
    let home = match &map.etcd {
        None => "its file",
        Some(_) if freshness.is_ok() && lag.is_none() => "etcd",
        Some(_) => "a copy",
    };
    let mut lines = vec![format!("map: version {}, in {home}", map.version), describe_repair(&map)];
    lines.extend(lag);
    lines.push(describe_warrants(&map, &survey));
    let with_copies = map.caches.iter().filter(|cache| cache.copies.is_some());
    lines.extend(with_copies.map(|cache| super::copies::describe(&map, cache)));
    lines.extend(source.unchecked_refill().filter(|_| !map.has_recorder_quorum()));
    let withheld = freshness.as_ref().ok().and_then(|_| source.withheld_warrants());
    lines.extend(withheld.clone());
    match freshness {
        Ok(_) => lines.extend(source.unrecorded()),
        Err(error) => lines.push(format!("shards cannot move: {error}")),
    }
    let is_sure = doubt.is_none() && survey.denials.is_empty();
    if is_sure && map.repair_after_seconds.is_some() && steward::is_braked(&map, &survey) {
        let advice = "drain those whose machines are gone for good";
        lines
            .push(format!("too many servers are silent or unready, so none is given up; {advice}"));
    }
    lines.extend(server_table(&map, &survey));
    lines.extend(survey.denials.iter().map(|(server, why)| format!("{server}: {why}")));
    lines.extend(silences.iter().map(silences::describe));
    let set_back = source.check_not_set_back(survey.latest_version()).err();
    lines.extend(set_back.iter().map(ToString::to_string));
    lines.extend(obstacles(&map, &survey));
    let exposed = steward::shards_without_recorders(&map, &survey);
    let fatal_domains = steward::fatal_domains(&map);
    lines.extend(exposed.iter().chain(&fatal_domains).cloned());
    lines.extend(read_copies);
    lines.extend(steward::absent_servers(&map, &survey).filter(|_| is_sure));
    let short = describe_shards(&map, &survey, &mut lines);
    writeln!(std::io::stdout(), "{}", lines.join("\n"))?;
    ensure!(short == 0, "shards that lack a replica: {short}; `oncue shard status` says why");
    ensure!(exposed.is_none(), "too few recorders answer, or are sound");
    ensure!(fatal_domains.is_none(), "the loss of one failure domain would stop shards");
    ensure!(withheld.is_none(), "etcd gives no warrants");
    // Its shards serve now, but none would after a power cut.
    ensure!(map.etcd.is_none() || set_back.is_none(), "etcd is behind the servers");
    // The shards that it does not show may have stopped.
    ensure!(set_back.is_none(), "this map is behind the servers");
    check_has_every_cache(&source, &survey)
}

fn check_has_every_cache(source: &MapSource, survey: &Survey) -> Result<()> {
    let unlisted =
        |map: Arc<ShardMap>| survey.caches.values().flatten().find(|it| map.cache(it).is_err());
    // A cache may have been added meanwhile.
    let name = unlisted(source.latest()).and_then(|it| source.refresh().map_or(Some(it), unlisted));
    name.map_or(Ok(()), |name| Err(crate::commands::cache::map_lacks(name)))
}

/// What keeps shards from moving, or from being founded.
fn obstacles(map: &ShardMap, survey: &Survey) -> Vec<String> {
    let mut lines = Vec::from_iter(steward::unshared_file(map, survey));
    lines.extend(steward::replicas_without_room(map, survey));
    lines.extend(steward::copies_without_room(map, survey));
    lines.extend(steward::unsaved_map(map, survey));
    lines.extend(steward::unfinished_caches(map, survey));
    lines.extend(steward::waiting_newcomers(map, survey));
    lines
}

/// Returns how many lack a replica.
fn describe_shards(map: &ShardMap, survey: &Survey, lines: &mut Vec<String>) -> usize {
    let (mut count, mut short) = (0, 0);
    for cache in &map.caches {
        let lacks_replicas = oncue_fleet::edits::lacks_replicas(map, cache);
        if lacks_replicas {
            lines.push(format!("{} {TOO_FEW_REPLICAS}", cache.name));
        }
        let mut all = Vec::new();
        for shard in 0..cache.shards.len() {
            let (ready, remarks) = examine(map, survey, cache, shard);
            (count, short) = (
                count + 1,
                short + usize::from(lacks_replicas || ready < cache.shards[shard].len()),
            );
            all.extend(remarks.into_iter().map(|it| (shard, it)));
        }
        lines.extend(remarks::describe(&cache.name, &all));
    }
    lines.push(format!("{} of {count} shards have all their replicas ready", count - short));
    short
}

pub(super) fn describe_repair(map: &ShardMap) -> String {
    match map.repair_after_seconds {
        Some(seconds) => format!("repair: after {seconds} s of silence"),
        None => "repair: off".into(),
    }
}

/// Each server goes by its own copy of the map.
fn describe_warrants(map: &ShardMap, survey: &Survey) -> String {
    let is_behind = |name: &&str| {
        survey.maps.get(*name).is_some_and(|it| it.version < map.version)
            || survey.capacities.get(*name).is_some_and(|it| it.newest_format < map.format())
    };
    let behind = Vec::from_iter(map.servers.iter().map(|it| it.name.as_str()).filter(is_behind));
    let advice = match (map.has_recorder_quorum(), map.has_format_13()) {
        (true, _) if behind.is_empty() => return "warrants: from recorders".into(),
        (true, _) => {
            let (count, first) = (behind.len(), behind[..behind.len().min(5)].join(", "));
            return format!(
                "warrants: from recorders by this map, but servers with an earlier map or release \
                 may lack that rule: {count}, such as {first}"
            );
        }
        (false, true) => "that takes a fourth server that is filled, or a `--recorder`",
        (false, false) => "that takes `oncue cluster upgrade`, and four servers",
    };
    format!("warrants: not from recorders alone; {advice}")
}

fn server_table(map: &ShardMap, survey: &Survey) -> Vec<String> {
    let (counts, stewards) = (map.replica_counts(), steward::stewards(map));
    let recorders = map.recorders();
    let header =
        ["SERVER", "ADDRESS", "DOMAIN", "STATE", "REPLICAS", "READY", "LEADS", "MIB", "LIMIT", ""];
    let mut rows = Vec::new();
    for (index, server) in map.servers.iter().enumerate() {
        let state = match &server.state {
            ServerState::Active => "active".into(),
            ServerState::Filling => "filling".into(),
            ServerState::Draining if counts[index] == 0 => "drained".into(),
            ServerState::Draining => "draining".into(),
            ServerState::ReplacedBy(heir) => format!("replaced by {heir}"),
            ServerState::Gone => "gone".into(),
        };
        let replicas = survey.servers.get(&server.name);
        let sum = |of: fn(&oncue_cache::ReplicaStatus) -> u64, unit: u64| {
            replicas.map_or("-".into(), |all| (all.iter().map(of).sum::<u64>() / unit).to_string())
        };
        let capacity = survey.capacities.get(&server.name);
        let duty = match (stewards.contains(&index), recorders.contains(&index)) {
            (true, _) => "steward",
            (false, true) => "recorder",
            (false, false) => "",
        };
        let absence = if survey.denials.contains_key(&server.name) { "denies" } else { "silent" };
        rows.push([
            server.name.clone(),
            if server.is_located() { server.address.to_string() } else { "-".into() },
            server.domain.clone().unwrap_or("-".into()),
            state,
            counts[index].to_string(),
            sum(|replica| replica.ready.into(), 1),
            sum(|replica| replica.leads.into(), 1),
            sum(|replica| replica.memory_bytes, 1 << 20),
            capacity.map_or("-".into(), |it| (it.memory_limit_bytes >> 20).to_string()),
            if replicas.is_some() { duty } else { absence }.into(),
        ]);
    }
    output::table(header, rows)
}

/// How many of a shard's replicas are ready, and whatever about it is unusual.
fn examine<'a>(
    map: &ShardMap,
    survey: &'a Survey,
    cache: &CacheEntry,
    shard: usize,
) -> (usize, Vec<Remark<'a>>) {
    let (servers, entry) = (&cache.shards[shard], cache.moves.get(&shard));
    let name = |server: usize| &map.servers[server].name;
    let replica = |server: usize| survey.replica(name(server), &cache.name, shard);
    let holders = servers.iter().copied().chain(entry.map(|entry| entry.to));
    let ready = holders.filter(|&server| replica(server).is_some_and(|it| it.ready)).count();
    let mut remarks = Vec::new();
    if let Some(entry) = entry {
        let stage = match replica(entry.to) {
            _ if entry.is_called_off => "it is being called off".into(),
            Some(newcomer) => newcomer.problem.clone().unwrap_or("it is ready".into()),
            None => "that server has not taken it up".into(),
        };
        let (from, to) = (name(servers[entry.rank]), name(entry.to));
        remarks.push(Remark::new(format!("moves from {from} to {to}: {stage}")));
    }
    if ready < servers.len() {
        remarks.push(Remark::new(format!("has {ready} of {} replicas ready", servers.len())));
    }
    let mut reasons = BTreeMap::<_, BTreeSet<_>>::new();
    for replica in servers.iter().filter_map(|&it| replica(it)) {
        // One that is ready may still refuse writes, as at a memory limit.
        let what = if replica.ready { "is hindered on" } else { "is not served by" };
        if let Some(why) = replica.problem.as_deref() {
            reasons.entry((what, why)).or_default().insert(&*replica.server);
        }
    }
    let explain = |((what, why), names)| Remark::of_servers(what, names, why);
    remarks.extend(reasons.into_iter().map(explain));
    let clashes = |rank| steward::clashes(map, servers[rank], servers[..rank].iter().copied());
    if (0..servers.len()).any(|rank| clashes(rank) > 0) {
        remarks
            .push(Remark::new("has two replicas in one failure domain; add a server in another"));
    }
    (ready, remarks)
}
