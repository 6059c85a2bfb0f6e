//! Where a new cluster's replicas go.
//!
//! Shard *s* takes places *s*, *s* + 1 and *s* + 2 of a ring, in which any three places in a row
//! are in different failure domains. A place is usually one server. But a domain holds at most a
//! third of the replicas, so if it has more than a third of the servers, those share its places.

use std::cmp::Reverse;

use oncue_store::REPLICAS_MAX;

use super::{Replicas, ServerEntry, ShardTable};

/// Indices of servers.
type Domain = Vec<usize>;

pub(super) fn spread(servers: &[ServerEntry], shards: usize) -> ShardTable<Replicas> {
    let domains = domains(servers);
    let ring = ring(&domains);
    let replicas = REPLICAS_MAX.min(ring.len());
    let mut by_domain = vec![Vec::new(); domains.len()];
    for (shard, rank) in itertools::iproduct!(0..shards, 0..replicas) {
        let (place, domain) = ring[(shard + rank) % ring.len()];
        by_domain[domain].push((place, shard, rank));
    }
    let mut table = vec![Replicas::from_elem(0, replicas); shards];
    for (domain, mut wanted) in domains.iter().zip(by_domain) {
        // Each server takes an equal run of its domain's replicas, place by place. So it has few
        // peers.
        wanted.sort_unstable();
        let places = wanted.chunk_by(|one, other| one.0 == other.0);
        let is_shared = shards >= ring.len() && places.clone().count() < domain.len();
        let numbered = places.enumerate().flat_map(|(at, all)| all.iter().map(move |it| (at, it)));
        for (count, (place, &(_, shard, rank))) in numbered.enumerate() {
            let turn = if is_shared { count * domain.len() / wanted.len() } else { place };
            table[shard][rank] = domain[turn];
        }
    }
    table.into()
}

/// The largest first.
pub(super) fn domains(servers: &[ServerEntry]) -> Vec<Domain> {
    let mut domains = Vec::<Domain>::new();
    for (index, server) in servers.iter().enumerate() {
        let is_its = |domain: &&mut Domain| servers[domain[0]].domain == server.domain;
        match server.domain.as_ref().and_then(|_| domains.iter_mut().find(is_its)) {
            Some(domain) => domain.push(index),
            None => domains.push(vec![index]),
        }
    }
    domains.sort_by_key(|domain| Reverse(domain.len()));
    domains
}

/// Each place's number in the order in which they were dealt, and its domain.
fn ring(domains: &[Domain]) -> Vec<(usize, usize)> {
    let mut places = Vec::from_iter(domains.iter().map(Vec::len));
    // The places are dealt in turn to the ring's segments.
    let segments = match &mut places[..] {
        [] | [_] => 1,
        // Each shard is then in both.
        [larger, smaller] => {
            *larger = (*larger).min(2 * *smaller);
            *smaller
        }
        // Only the two largest can have over a third.
        [first, second, rest @ ..] => {
            let rest = rest.iter().sum();
            *second = (*second).min(rest);
            *first = (*first).min((*second + rest) / 2);
            *first
        }
    };
    let dealt = places.iter().enumerate().flat_map(|(domain, &count)| vec![domain; count]);
    let mut ring = Vec::from_iter(dealt.enumerate());
    ring.sort_by_key(|(number, _)| number % segments);
    ring
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeSet;

    use itertools::Itertools;

    use super::*;
    use crate::ShardMap;

    fn map(sizes: &[usize], shards_a_server: usize) -> ShardMap {
        let domains = sizes.iter().enumerate().flat_map(|(domain, &size)| vec![domain; size]);
        let server = |(domain, number): (usize, u16)| ServerEntry {
            domain: Some(domain.to_string()),
            ..ServerEntry::new(format!("s{number}"), ([10, 0, 0, 1], number).into())
        };
        let shards = (sizes.iter().sum::<usize>() * shards_a_server).max(1);
        ShardMap::spread(domains.zip(0..).map(server).collect(), &["a"], shards)
    }

    #[test]
    fn domains_of_any_sizes_are_kept_apart_and_are_even_within() {
        let small =
            (1..=5).flat_map(|count| vec![1..=5; count].into_iter().multi_cartesian_product());
        for sizes in small.chain([vec![320, 320, 360], vec![400, 200, 400], vec![40; 25]]) {
            for map in [map(&sizes, 0), map(&sizes, 10)] {
                map.check().unwrap();
                for servers in &map.caches[0].shards {
                    let domains = servers.iter().map(|&it| &map.servers[it].domain).unique();
                    let wanted = (sizes.len().min(3), map.servers.len().min(3));
                    assert_eq!((domains.count(), servers.len()), wanted, "{sizes:?}");
                }
                let counts = map.servers.iter().map(|it| &it.domain).zip(map.replica_counts());
                for counts in counts.into_group_map().into_values() {
                    let (fewest, most) = counts.into_iter().minmax().into_option().unwrap();
                    assert!(most - fewest <= 3, "{sizes:?}: {fewest} to {most}");
                }
            }
        }
    }

    #[test]
    fn uneven_zones_overload_no_server_and_give_each_few_peers() {
        let map = map(&[320, 320, 360], 10);
        assert!(map.replica_counts().iter().all(|count| (27..=33).contains(count)));
        let shards = map.caches[0].shards.iter();
        let pairs = BTreeSet::from_iter(shards.flat_map(|it| it.iter().permutations(2)));
        assert!(pairs.iter().counts_by(|pair| pair[0]).into_values().all(|peers| peers <= 6));
    }

    #[test]
    fn servers_without_domains_follow_one_another() {
        let mut servers = map(&[5], 1).servers;
        servers.iter_mut().for_each(|server| server.domain = None);
        for (shard, servers) in spread(&servers, 12).iter().enumerate() {
            assert_eq!(servers[..], [0, 1, 2].map(|rank| (shard + rank) % 5));
        }
    }
}
