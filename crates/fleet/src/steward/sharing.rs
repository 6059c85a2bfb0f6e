//! Whether the servers read one file. A steward that asked for moves in a copy of its own would
//! make a map that nobody else has.

use oncue_cache::{MapSeen, ServerState, ShardMap};

use super::survey::Survey;

const COPIES: &str = "the servers read copies of the map, so no shard moves; give them \
    one shared file, or run `oncue cluster use-etcd`";

/// Whether most of the servers that answered read the file that `own` is of. One that hears no
/// other cannot tell. Just after a change, some may not have looked yet.
pub(super) fn is_shared(map: &ShardMap, survey: &Survey, own: MapSeen) -> bool {
    let sharers = survey.maps.values().filter(|it| it.file == own.file).count();
    let is_most = 2 * sharers > survey.maps.len() && sharers >= map.servers.len().min(2);
    map.etcd.is_some() || survey.maps.is_empty() || is_most
}

/// A line for an operator, if a server is to be filled or emptied, and no steward can begin.
pub fn unshared_file(map: &ShardMap, survey: &Survey) -> Option<String> {
    let waits = map.servers.iter().any(|server| server.state != ServerState::Active)
        && map.caches.iter().all(|cache| cache.moves.is_empty());
    let are_copies =
        survey.maps.len() > 1 && !survey.maps.values().any(|&it| is_shared(map, survey, it));
    (waits && are_copies).then(|| COPIES.into())
}
