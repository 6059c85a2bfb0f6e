//! Servers that do not answer, and the one command that ends every wait for them.

use oncue_cache::{ServerEntry, ShardMap};

use super::plan::Deed;
use super::survey::Survey;
use crate::edits;

const RISK: &str = "Their disks then count as lost, so a shard that has an old copy among its other \
    disks can lose writes unnoticed. Make sure that those machines are off";

/// A line for an operator, if shards may be waiting for servers that do not answer.
pub fn absent_servers(map: &ShardMap, survey: &Survey) -> Option<String> {
    let counts = map.replica_counts();
    let is_awaited = |&(index, server): &(usize, &ServerEntry)| {
        let holds_one_up = counts[index] > 0 && !server.is_written_off;
        !survey.hears(&server.name) && (!server.is_released() || holds_one_up)
    };
    let absent = map.servers.iter().enumerate().filter(is_awaited);
    let names = Vec::from_iter(absent.map(|(_, server)| server.name.as_str()));
    let mut drained = map.clone();
    let command = match names.iter().try_for_each(|it| edits::drain(&mut drained, it)) {
        _ if names.is_empty() || !map.has_format_13() => return None,
        Ok(()) => format!("`oncue cluster drain {} --no-wait --map FILE`", names.join(" ")),
        Err(_) => "`oncue cluster replace NAME NEW=HOST:PORT --no-wait --map FILE` on each".into(),
    };
    Some(format!(
        "absent: {}; start each, or if they are dead for good, run {command}. A shard then goes on \
         if its other disks are whole. One with two dead servers, counting any that it is moving \
         to, may need `oncue shard trust`. {RISK}",
        names.join(", ")
    ))
}

/// A server that answers is not dead, so a later power cut must wait for it again.
pub(super) fn take_back_write_offs(map: &mut ShardMap, survey: &Survey, deeds: &mut Vec<Deed>) {
    for server in map.servers.iter_mut().filter(|it| it.is_written_off && survey.hears(&it.name)) {
        server.is_written_off = false;
        deeds.push(Deed::Routine(format!("{} answers, and is no longer written off", server.name)));
    }
}
