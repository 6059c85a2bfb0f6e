//! Watches a server's shards move. Ending this changes nothing.

use std::time::{Duration, Instant};

use anyhow::{Result, bail};
use oncue::Config;
use oncue_cache::{ServerState, ShardMap};
use oncue_fleet::MapSource;
use oncue_fleet::steward::{self, Survey};

use crate::flags::MapFlag;
use crate::node;

const POLL_INTERVAL: Duration = Duration::from_millis(250);
/// After so long without a change, it says what may be in the way.
const STALL: Duration = Duration::from_secs(5);

/// What a command wants of a server.
#[derive(Clone, Copy)]
pub(super) enum Goal<'a> {
    Added,
    Drained,
    /// By the server of this name.
    Replaced(&'a str),
}

/// Returns what came of it, and fails if that is not the goal.
pub(super) fn wait(flag: &MapFlag, source: &MapSource, server: &str, goal: Goal) -> Result<String> {
    let host = node::calling_host(&source.latest(), flag.secret()?, Config::new)?;
    let (mut shown, mut shown_at) = (String::new(), Instant::now());
    loop {
        let is_running = |map: &ShardMap| Survey::take(&host.client(), map).hears(server);
        let line = match source.refresh().map(|map| describe(&map, server, goal, is_running)) {
            Ok(Stage::Done(result)) => return Ok(result),
            Ok(Stage::Undone(state)) => bail!(
                "{server} is {state}: the map was changed meanwhile, by another command or from a \
                 copy; see `oncue cluster status`, and run this again"
            ),
            Ok(Stage::UnderWay(line)) => line,
            Err(error) => error.to_string(),
        };
        if line != shown {
            oncue_log::say!("{line}");
            (shown, shown_at) = (line, Instant::now());
        } else if shown_at.elapsed() > STALL {
            let map = source.latest();
            oncue_log::say!("{line}; {}", obstacle(&map, &Survey::take(&host.client(), &map)));
            shown_at = Instant::now();
        }
        std::thread::sleep(POLL_INTERVAL);
    }
}

/// How far a server's change has come, in words for the operator.
enum Stage {
    UnderWay(String),
    Done(String),
    Undone(String),
}

fn describe(
    map: &ShardMap,
    server: &str,
    goal: Goal,
    is_running: impl Fn(&ShardMap) -> bool,
) -> Stage {
    let takes_shards =
        |name| map.server_index(name).is_ok_and(|it| map.servers[it].state.takes_shards());
    let Ok(index) = map.server_index(server) else {
        return match goal {
            Goal::Added => Stage::Undone("out of the map".into()),
            Goal::Replaced(heir) if !takes_shards(heir) => {
                Stage::Undone(format!("out of the map, but {heir} is not active in it"))
            }
            _ => Stage::Done(format!("{server} is out of the map; stop it")),
        };
    };
    let count = map.replica_counts()[index];
    let moves: usize = map.caches.iter().map(|cache| cache.moves.len()).sum();
    let under_way =
        Stage::UnderWay(format!("replicas on {server}: {count}; moves under way: {moves}"));
    match (goal, &map.servers[index].state) {
        // It has nothing to be filled with, so a script may start it only after this command.
        (Goal::Added, ServerState::Filling)
            if map.servers[index].recorder_only && !is_running(map) =>
        {
            Stage::Done(format!(
                "{server} is a recorder; start it now, and it counts once it has caught up. If each \
                 server has its own copy of the map, run this again then"
            ))
        }
        (Goal::Added, ServerState::Active) if map.servers[index].recorder_only => Stage::Done(
            format!("{server} is a recorder; keep it running, since shards may depend on it"),
        ),
        (Goal::Added, ServerState::Active) => {
            Stage::Done(format!("{server} is active, with {count} replicas"))
        }
        (Goal::Drained, ServerState::Draining) if count == 0 => Stage::Done(format!(
            "{server} is drained; stop it, and run `oncue cluster remove {server}`"
        )),
        (Goal::Added, ServerState::Filling | ServerState::Gone)
        | (Goal::Drained, ServerState::Draining | ServerState::ReplacedBy(_)) => under_way,
        (Goal::Replaced(heir), ServerState::ReplacedBy(name)) if name == heir => under_way,
        (Goal::Replaced(heir), _) if map.addenda.heirs.get(server).is_some_and(|it| it == heir) => {
            Stage::UnderWay(format!("waiting for {heir}"))
        }
        (_, state) => {
            let state = match state {
                ServerState::Active | ServerState::Filling => "active".into(),
                ServerState::Draining => "draining".into(),
                ServerState::ReplacedBy(name) => format!("being replaced by {name}"),
                ServerState::Gone => "gone".into(),
            };
            Stage::Undone(format!("{state}, with {count} replicas"))
        }
    }
}

fn obstacle(map: &ShardMap, survey: &Survey) -> String {
    if let Err(denial) = survey.check_allowed() {
        return denial.to_string();
    }
    let without_room = steward::replicas_without_room(map, survey).into_iter().next();
    let newcomer = steward::waiting_newcomers(map, survey).into_iter().next();
    if let Some(line) = newcomer.or(steward::unshared_file(map, survey)).or(without_room) {
        return line;
    }
    let awaited = map.servers.iter().filter(|server| server.state.takes_shards());
    let silent = awaited.map(|server| server.name.as_str()).filter(|name| !survey.hears(name));
    let unfinished = steward::unfinished_caches(map, survey).into_iter().next();
    match &silent.take(5).collect::<Vec<_>>()[..] {
        [] => unfinished.unwrap_or("`oncue cluster status` shows each move".into()),
        names => format!("no answer from {}; start it with `oncue serve`", names.join(", ")),
    }
}
