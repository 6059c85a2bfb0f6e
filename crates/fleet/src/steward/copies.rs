//! Whether the servers have the memory for their read copies.

use itertools::Itertools;
use oncue_cache::ShardMap;

use super::memory::Memory;
use super::survey::Survey;

/// A line for an operator, if a server with read copies could not hold them beside its replicas,
/// at the sizes that the shards have now. Nothing is known of a server that is silent.
pub fn copies_without_room(map: &ShardMap, survey: &Survey) -> Option<String> {
    let memory = Memory::new(map, survey);
    let [mut voter_bytes, mut copy_bytes] = [(); 2].map(|()| vec![0; map.servers.len()]);
    for (index, cache) in map.caches.iter().enumerate() {
        let layout = map.copy_layout(cache);
        for (shard, voters) in cache.shards.iter().enumerate() {
            let bytes = memory.shard_bytes(index, shard);
            voters.iter().for_each(|&server| voter_bytes[server] += bytes);
            layout.read_copies(shard).for_each(|server| copy_bytes[server] += bytes);
        }
    }
    let lack = |server: usize| {
        let name = &map.servers[server].name;
        let limit = survey.capacities.get(name)?.memory_limit_bytes;
        let need = voter_bytes[server] + copy_bytes[server];
        (need > limit).then(|| (need - limit, name, need, limit))
    };
    let short = copy_bytes.iter().positions(|&bytes| bytes > 0).filter_map(lack);
    let (_, name, need, limit) = short.clone().max()?;
    Some(format!(
        "servers that lack the memory for their read copies: {}, such as {name}, which needs {} MiB \
         and has {}; ask for fewer copies, add servers, or raise their memory limits",
        short.count(),
        need.div_ceil(1 << 20),
        limit >> 20
    ))
}
