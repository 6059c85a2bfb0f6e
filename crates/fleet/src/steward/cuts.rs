//! Whether servers reach each other, which a caller cannot tell by whom it hears itself.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use futures_util::future::join_all;
use oncue::Client;
use oncue_cache::{ServerEntry, ShardMap, admin};

use super::health;
use super::survey::Survey;

/// A server that is busy refuses at once.
const ATTEMPTS: usize = 2;

/// Two servers that must reach each other, or their shard stops.
pub(super) struct Pair<'a> {
    pub(super) shard: String,
    pub(super) servers: [&'a ServerEntry; 2],
}

/// A line for each pair of which one could not call the other. Each replicates by calls of its own,
/// to the address that its own map has, so a response shows nothing about the other direction.
pub(super) async fn shards_that_fall_apart(
    client: &Client,
    map: &ShardMap,
    mut pairs: Vec<Pair<'_>>,
    time: Duration,
) -> Vec<String> {
    let links = |Pair { servers: [one, other], .. }: &Pair<'_>| {
        [[one, other], [other, one]].map(|ends| ends.map(|it| it.name.clone()))
    };
    let mut unproved = BTreeSet::from_iter(pairs.iter().flat_map(links));
    for _ in 0..ATTEMPTS {
        let mut peers = BTreeMap::<_, Vec<_>>::new();
        unproved.iter().for_each(|[from, to]| peers.entry(from).or_default().push(to.as_str()));
        let ask = async |server: &ServerEntry| {
            let Some(names) = peers.get(&server.name) else { return Vec::new() };
            let answer = admin::reach(client, (&map.cluster, server), names, time / 2).await;
            let reached = answer.into_result().unwrap_or_default().into_iter();
            reached.map(|peer| [server.name.clone(), peer]).collect()
        };
        let proved = join_all(map.servers.iter().map(ask)).await.concat();
        proved.iter().for_each(|link| _ = unproved.remove(link));
    }
    pairs.retain(|pair| links(pair).iter().any(|link| unproved.contains(link)));
    let explain = |Pair { shard, servers: [one, other] }: Pair<'_>| {
        let (one, other) = (&one.name, &other.name);
        format!(
            "{shard} would stop: {one} and {other} do not reach each other; check their link, and \
             the addresses in their maps"
        )
    };
    pairs.into_iter().map(explain).collect()
}

/// Those of these silent servers that answer their peers, and so are cut off only from this caller.
pub(super) async fn heard_by_peers(
    client: &Client,
    (map, survey): (&ShardMap, &Survey),
    silent: &[&str],
    time: Duration,
) -> BTreeSet<String> {
    let mut questions = BTreeMap::<usize, Vec<&str>>::new();
    for name in silent {
        // One that has no shards is asked after by the stewards.
        let peers = BTreeSet::from_iter(health::peers_of(map, name).chain(map.stewards()));
        let heard = peers.into_iter().filter(|&it| survey.hears(&map.servers[it].name));
        heard.for_each(|peer| questions.entry(peer).or_default().push(name));
    }
    let ask = async |(peer, names): (usize, Vec<&str>)| {
        let answer = admin::reach(client, (&map.cluster, &map.servers[peer]), &names, time / 2);
        answer.await.into_result().unwrap_or_default()
    };
    join_all(questions.into_iter().map(ask)).await.into_iter().flatten().collect()
}
