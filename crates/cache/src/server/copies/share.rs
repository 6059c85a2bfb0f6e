//! Which read copies a map gives to this server.

use std::sync::Arc;

use oncue_store::copy::Wanted;
use oncue_store::wire::Known;

use crate::ShardMap;
use crate::server::shared::Shared;

/// In a large fleet it takes tens of milliseconds to work out, so the copies' thread does not.
pub(super) struct Share {
    pub(super) map: Arc<ShardMap>,
    /// Each with the index of its slot.
    pub(super) copies: Vec<(usize, Wanted)>,
}

/// Gives the copies' thread its share of the last map that the server has followed.
pub(in crate::server) fn follow_map(shared: &Shared) {
    let map = shared.map.load_full();
    shared.copies.share.store(Some(Arc::new(Share { copies: wanted_by(&map, shared), map })));
}

fn wanted_by(map: &ShardMap, shared: &Shared) -> Vec<(usize, Wanted)> {
    let Ok(own) = map.server_index(&shared.name) else { return Vec::new() };
    let mut all = Vec::new();
    for cache in map.caches.iter().filter(|cache| cache.has_read_copies()) {
        let layout = map.copy_layout(cache);
        let shards = 0..cache.shards.len();
        for shard in shards.filter(|&shard| layout.read_copies(shard).any(|holder| holder == own)) {
            let (shard_id, latest) = (map.shard_id(cache, shard), map.latest(cache, shard));
            let voters = cache.shards[shard].iter().map(|&it| map.servers[it].id()).collect();
            let known = Known::new(latest.epoch, latest.roster.version);
            all.extend(
                shared.find(shard_id).map(|slot| (slot, Wanted { shard_id, voters, known })),
            );
        }
    }
    all
}
