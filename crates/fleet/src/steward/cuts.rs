//! Whether the servers that a shard would be left with can reach each other.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use futures_util::future::join_all;
use oncue::Client;
use oncue_cache::{ServerEntry, ShardMap, admin};

/// A server that is busy refuses at once. The second attempt asks the other of the two.
const ATTEMPTS: usize = 2;

/// Two servers that must reach each other, or their shard stops.
pub(super) struct Pair<'a> {
    pub(super) shard: String,
    pub(super) servers: [&'a ServerEntry; 2],
}

/// A line for each pair between which no call got through. A call needs both directions.
pub(super) async fn shards_that_fall_apart(
    client: &Client,
    map: &ShardMap,
    mut pairs: Vec<Pair<'_>>,
    time: Duration,
) -> Vec<String> {
    for attempt in 0..ATTEMPTS {
        let ends =
            |pair: &Pair<'_>| [attempt, 1 - attempt].map(|end| pair.servers[end].name.clone());
        let mut peers = BTreeMap::<_, BTreeSet<_>>::new();
        pairs.iter().map(ends).for_each(|[from, to]| _ = peers.entry(from).or_default().insert(to));
        let ask = async |server: &ServerEntry| {
            let Some(names) = peers.get(&server.name) else { return Vec::new() };
            let names = Vec::from_iter(names.iter().map(String::as_str));
            let answer = admin::reach(client, (&map.cluster, server), &names, time / 2).await;
            let reached = answer.into_result().unwrap_or_default().into_iter();
            reached.map(|peer| [server.name.clone(), peer]).collect()
        };
        let links = join_all(map.servers.iter().map(ask)).await.concat();
        pairs.retain(|pair| !links.contains(&ends(pair)));
    }
    let explain = |Pair { shard, servers: [one, other] }: Pair<'_>| {
        let (one, other) = (&one.name, &other.name);
        format!("{shard} would stop: {one} and {other} do not reach each other; check their link")
    };
    pairs.into_iter().map(explain).collect()
}
