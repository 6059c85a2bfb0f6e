//! Which servers a service's shards should be on.

use xxhash_rust::xxh3::xxh3_64_with_seed;

/// The servers, numbered from 0, that should hold the `replicas` of one shard of `service`.
///
/// If every service keeps its replicas on the same neighbouring servers, then a few slow neighbours
/// leave all their load with nowhere to go. Here each service has its own distances between
/// replicas, so a slow server's load spreads to different servers for each service.
///
/// The first replica of shard `n` is on server `n % servers`. With as many shards as servers,
/// every server holds `replicas` of them. The result depends only on the arguments, on any machine
/// and in any release, so callers and servers can each work it out. Most replicas move when
/// `servers` changes, so it suits services that hold no data, or data that is cheap to load.
///
/// ```
/// let servers: Vec<usize> = oncue::scatter("rank", 7, 3, 100).collect();
/// assert_eq!(servers, [7, 25, 60]);
/// ```
///
/// # Panics
/// If `replicas` is more than `servers`.
pub fn scatter(
    service: &str,
    shard: usize,
    replicas: usize,
    servers: usize,
) -> impl Iterator<Item = usize> {
    assert!(
        replicas <= servers,
        "{replicas} replicas need at least as many servers, not {servers}"
    );
    (0..replicas as u64).scan(0, move |server, replica| {
        *server = if replica == 0 {
            shard % servers
        } else {
            // The distances add up to less than a full circle, so no server is chosen twice.
            let distance_max = ((servers - 1) / (replicas - 1)) as u64;
            let distance = 1 + xxh3_64_with_seed(service.as_bytes(), replica) % distance_max;
            (*server + distance as usize) % servers
        };
        Some(*server)
    })
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeSet;

    use super::*;

    #[test]
    fn every_server_holds_as_many_different_shards_as_a_shard_has_replicas() {
        for (replicas, servers) in [(1, 1), (1, 5), (2, 2), (3, 3), (3, 4), (3, 1000), (8, 50)] {
            let mut held = vec![BTreeSet::new(); servers];
            for shard in 0..servers {
                for server in scatter("rank", shard, replicas, servers) {
                    held[server].insert(shard);
                }
            }
            assert!(held.iter().all(|shards| shards.len() == replicas), "{replicas} of {servers}");
        }
    }

    #[test]
    fn services_share_only_their_first_replica() {
        let services = ["feed-rank", "ads-rank", "search"];
        let servers = services.iter().flat_map(|service| scatter(service, 0, 3, 1000));
        assert_eq!(servers.collect::<BTreeSet<_>>().len(), 1 + 2 * services.len());
    }
}
