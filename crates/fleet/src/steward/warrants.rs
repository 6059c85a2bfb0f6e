//! Who can tell a pair that it has not been overruled.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::{Duration, Instant};

use futures_channel::mpsc;
use futures_lite::StreamExt;
use futures_util::future::join_all;
use oncue::{Buffer, Client, Outcome, Sink};
use oncue_cache::{ReplicaStatus, Roster, ServerEntry, ShardMap, admin};

use super::cuts::Pair;
use super::survey::Survey;

/// A server takes this long to begin asking, and to get past a silent member of etcd.
const INQUIRY_TIME: Duration = Duration::from_secs(1);
const POLL_INTERVAL: Duration = Duration::from_millis(50);

/// Whether no durable shard can have an epoch that `map` lacks. A forced epoch is known to the
/// trusted replica, and to each recorder outside its shard.
pub(super) fn has_every_epoch(map: &ShardMap, survey: &Survey) -> bool {
    let hears = |server: &usize| survey.hears(&map.servers[*server].name);
    let mut recorders = map.recorders();
    recorders.retain(|it| hears(it) && map.servers[*it].state.takes_shards());
    let is_later = |it: &ReplicaStatus| {
        map.cache(&it.cache).is_ok_and(|cache| {
            !cache.is_volatile() && it.latest_epoch.number > cache.epoch(it.shard).number
        })
    };
    let mut shards =
        map.caches.iter().filter(|it| !it.is_volatile()).flat_map(|it| it.shards.iter());
    survey.latest_version() <= map.version
        && !survey.servers.values().flatten().any(is_later)
        && shards.all(|own| own.iter().all(hears) || recorders.iter().any(|it| !own.contains(it)))
}

/// A line for each pair of which one gets a warrant neither from etcd, nor from enough recorders
/// that `stay`. They are asked themselves, since this caller may reach some that they do not.
pub(super) async fn shards_without_warrants(
    client: &Client,
    map: &ShardMap,
    mut pairs: Vec<((u64, Roster), Pair<'_>)>,
    stay: impl Fn(&str) -> bool,
    time: Duration,
) -> Vec<String> {
    let (began_at, warrantors) = (Instant::now(), map.warrantors());
    while !pairs.is_empty() {
        let age = began_at.elapsed();
        let ask = async |server: &ServerEntry| {
            (server.name.clone(), admin::warrantors(client, server.address, age).await)
        };
        let mut servers = Vec::from_iter(pairs.iter().flat_map(|it| it.1.servers));
        servers.sort_by_key(|it| &it.name);
        servers.dedup();
        let answers = BTreeMap::from_iter(join_all(servers.into_iter().map(ask)).await);
        let is_warranted = |server: &ServerEntry, (shard_id, roster)| match &answers[&server.name] {
            Outcome::Response(Ok(all)) => {
                let giving = all.iter().filter(|it| {
                    it.shard_ids.contains(&shard_id) && it.recorder.as_deref().is_none_or(&stay)
                });
                giving.count() >= warrantors(&roster).1
            }
            _ => false,
        };
        pairs.retain(|(id, pair)| !pair.servers.iter().all(|it| is_warranted(it, *id)));
        if pairs.is_empty() || age > INQUIRY_TIME + time {
            break;
        }
        pause(client).await;
    }
    let remedy = match map.has_recorder_quorum() {
        true => {
            "bring back its third server or its recorders, or drain those that are dead for good"
        }
        false => "bring back etcd, or another server",
    };
    let explain = |(_, Pair { shard, servers: [one, other] }): (_, Pair<'_>)| {
        format!(
            "{shard} would stop: {} and {} would get no warrant; {remedy}",
            one.name, other.name
        )
    };
    pairs.into_iter().map(explain).collect()
}

/// The caller's executor may have no timer, and must not be blocked, so the host keeps this one.
async fn pause(client: &Client) {
    struct Alarm(mpsc::Sender<()>);
    impl Sink for Alarm {
        fn finish(&self, _: u64, _: Outcome<Buffer>) {
            self.0.clone().close_channel();
        }
    }
    let (alarm, mut ended) = mpsc::channel(0);
    if client.start_timer(oncue::now() + POLL_INTERVAL, Arc::new(Alarm(alarm)), 0) {
        ended.next().await;
    }
}
