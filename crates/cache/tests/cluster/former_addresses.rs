//! A pair that runs on at addresses which nobody sends to any more.

use std::net::UdpSocket;

use oncue_cache::{Epoch, NewEpoch, ReplicaStatus, Write, admin};
use oncue_testing::wait_until;

use crate::harness::{Cluster, insist, write};

/// Gives one server a map in which the `pair` is elsewhere, and its shard has a later epoch.
fn overrule_at(cluster: &Cluster, witness: usize, pair: [usize; 2]) -> Epoch {
    write(&cluster.session(), Write::set("key", "value"));
    let mut map = cluster.map.clone();
    let _silent_sockets = pair.map(|server| {
        let socket = UdpSocket::bind((map.servers[server].address.ip(), 0)).unwrap();
        map.servers[server].address = socket.local_addr().unwrap();
        socket
    });
    map.version += 1;
    cluster.server(witness).follow(&map).unwrap();
    // So that no call to the former addresses is left to bring the news.
    std::thread::sleep(std::time::Duration::from_secs(2));
    map.caches[0].epochs = vec![map.caches[0].epoch(0).next(7).unwrap()].into();
    map.version += 1;
    cluster.server(witness).follow(&map).unwrap();
    map.caches[0].epoch(0)
}

fn replica(cluster: &Cluster, server: usize) -> ReplicaStatus {
    cluster.server(server).status().into_iter().find(|it| it.cache == "test").unwrap()
}

#[test]
fn an_overruled_pair_is_stopped_by_the_responses_of_its_third() {
    let cluster = Cluster::new(3, 1);
    let (epoch, third) = (overrule_at(&cluster, 2, [0, 1]), replica(&cluster, 2));
    let order = NewEpoch { epoch, roster: None, seen: third.last_entry() };
    let (client, address) = (cluster.client(), cluster.map.servers[2].address);
    wait_until("it begins", || {
        insist(|| admin::begin_epoch(&client, address, third.shard_id, order))
    });
    wait_until("both have heard", || {
        (0..2).map(|it| replica(&cluster, it)).all(|it| it.latest_epoch == epoch && !it.ready)
    });
}

#[test]
fn an_overruled_pair_whose_third_is_dead_asks_a_recorder() {
    let mut cluster = Cluster::new(4, 1);
    let members = cluster.map.caches[0].shards[0].to_vec();
    cluster.stop(members[2]);
    let recorder = (0..4).find(|it| !members.contains(it)).unwrap();
    let epoch = overrule_at(&cluster, recorder, [members[0], members[1]]);
    wait_until("the pair stops", || {
        let pair = [0, 1].map(|rank| replica(&cluster, members[rank]));
        pair.iter().all(|it| !it.ready) && pair.iter().any(|it| it.latest_epoch == epoch)
    });
}
