//! Clients and servers that mean another shard than the one that they reach.

use std::time::Duration;

use futures_lite::future::block_on;
use oncue_cache::{Cache, CacheEntry, Epoch, RosterEntry, Write};

use crate::harness::{Cluster, get, write};

/// `mislead` changes a client's map, and is given the shard's true epoch. That client must get
/// nothing, and the others must not notice.
fn refuse_only_that_client(mislead: fn(&mut CacheEntry, Epoch)) {
    let cluster = Cluster::new(3, 1);
    let session = cluster.session();
    write(&session, Write::set("key", "value"));
    let replica = cluster.server(0).status().into_iter().find(|it| it.cache == "test").unwrap();
    let mut map = cluster.map.clone();
    mislead(&mut map.caches[0], replica.epoch);
    let time = Duration::from_millis(500);
    let cache = Cache::new(&map, "test").unwrap().with_timeouts(time, time);
    let misled = cache.session(cluster.client());
    for _ in 0..2 {
        assert!(block_on(misled.get(b"key")).into_result().is_err(), "it read");
        assert!(block_on(misled.get_linearizable(b"key")).into_result().is_err(), "it read");
        let outcome = block_on(misled.write(Write::set("key", "misled")));
        assert!(outcome.into_result().is_err(), "it wrote");
    }
    let mut replicas = (0..3).flat_map(|server| cluster.server(server).status());
    assert!(replicas.all(|it| it.latest_epoch == it.epoch), "a replica believed it");
    assert_eq!(get(&session, "key").unwrap(), b"value");
    write(&session, Write::set("key", "later"));
}

#[test]
fn a_client_with_the_highest_epoch_is_refused_and_stops_no_shard() {
    refuse_only_that_client(|cache, epoch| {
        cache.epochs = vec![Epoch { number: u16::MAX, ..epoch }]
    });
}

#[test]
fn a_client_with_another_epoch_of_the_same_number_is_refused() {
    refuse_only_that_client(|cache, epoch| {
        cache.epochs = vec![Epoch { nonce: epoch.nonce % 1000 + 1, ..epoch }];
    });
}

#[test]
fn a_client_with_a_later_roster_is_refused() {
    refuse_only_that_client(|cache, _| {
        cache.rosters.insert(0, RosterEntry { version: 2, ..RosterEntry::default() });
    });
}

#[test]
fn a_client_of_another_founding_is_refused() {
    refuse_only_that_client(|cache, epoch| {
        cache.epochs = vec![Epoch { founding: epoch.founding % 1000 + 1, ..epoch }];
    });
}
