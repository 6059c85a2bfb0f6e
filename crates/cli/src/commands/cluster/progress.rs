//! Watches a server's shards move. Ending this changes nothing.

use std::time::{Duration, Instant};

use anyhow::Result;
use oncue::Config;
use oncue_cache::{ServerState, ShardMap};
use oncue_fleet::MapSource;
use oncue_fleet::steward::{self, Survey};

use crate::flags::MapFlag;
use crate::node;

const POLL_INTERVAL: Duration = Duration::from_millis(250);
/// After so long without a change, it says what may be in the way.
const STALL: Duration = Duration::from_secs(5);

/// Returns what came of it.
pub(super) fn wait(flag: &MapFlag, source: &MapSource, server: &str) -> Result<String> {
    let host = node::calling_host(&source.latest(), flag.secret()?, Config::new)?;
    let (mut shown, mut shown_at) = (String::new(), Instant::now());
    loop {
        let line = match source.refresh().map(|map| describe(&map, server)) {
            Ok(Stage::Done(result)) => return Ok(result),
            Ok(Stage::UnderWay(line)) => line,
            Err(error) => error.to_string(),
        };
        if line != shown {
            eprintln!("{line}");
            (shown, shown_at) = (line, Instant::now());
        } else if shown_at.elapsed() > STALL {
            let map = source.latest();
            eprintln!("{line}; {}", obstacle(&map, &Survey::take(&host.client(), &map)));
            shown_at = Instant::now();
        }
        std::thread::sleep(POLL_INTERVAL);
    }
}

/// How far a server's change has come, in words for the operator.
enum Stage {
    UnderWay(String),
    Done(String),
}

fn describe(map: &ShardMap, server: &str) -> Stage {
    let Ok(index) = map.server_index(server) else {
        return Stage::Done(format!("{server} is out of the map; stop it"));
    };
    let count = map.replica_counts()[index];
    let moves: usize = map.caches.iter().map(|cache| cache.moves.len()).sum();
    match (&map.servers[index].state, count) {
        (ServerState::Active, _) => {
            Stage::Done(format!("{server} is active, with {count} replicas"))
        }
        (ServerState::Draining, 0) => Stage::Done(format!(
            "{server} is drained; stop it, and run `oncue cluster remove {server}`"
        )),
        _ => Stage::UnderWay(format!("replicas on {server}: {count}; moves under way: {moves}")),
    }
}

fn obstacle(map: &ShardMap, survey: &Survey) -> String {
    if let Some(line) = steward::replicas_without_room(map, survey).into_iter().next() {
        return line;
    }
    let awaited = map.servers.iter().filter(|server| server.state.takes_shards());
    let silent = awaited.map(|server| server.name.as_str()).filter(|name| !survey.hears(name));
    match &silent.take(5).collect::<Vec<_>>()[..] {
        [] => "`oncue cluster status` shows each move".into(),
        names => format!("no answer from {}; start it with `oncue serve`", names.join(", ")),
    }
}
