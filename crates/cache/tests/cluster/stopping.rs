//! Several who ask whether servers can stop.

use std::net::UdpSocket;
use std::time::Instant;

use oncue_cache::admin::RESERVATION_TIME;
use oncue_testing::wait_until;

use crate::harness::Cluster;

#[test]
fn one_who_is_told_no_does_not_undo_the_yes_that_another_was_told() {
    let mut cluster = Cluster::new(3, 1);
    wait_until("all that is asked within one reservation", || {
        let asked_at = Instant::now();
        if !cluster.reasons_not_to_stop(0).is_empty() {
            return false;
        }
        // This map also gives s0 a shard that cannot spare it.
        let map = cluster.map.clone();
        cluster.map.caches[1].shards[0] = vec![0].into();
        assert!(!cluster.reasons_not_to_stop(0).is_empty());
        cluster.map = map;
        let has_passed = cluster.reasons_not_to_stop(1).is_empty();
        let is_prompt = asked_at.elapsed() < RESERVATION_TIME;
        assert!(!has_passed || !is_prompt, "both can stop");
        is_prompt
    });
}

#[test]
fn a_leader_cannot_stop_while_its_followers_do_not_reach_each_other() {
    cannot_stop_with_cuts(&[(1, 2), (2, 1)]);
}

#[test]
fn a_leader_cannot_stop_while_only_one_follower_can_call_the_other() {
    cannot_stop_with_cuts(&[(1, 2)]);
    cannot_stop_with_cuts(&[(2, 1)]);
}

/// Each server is given a wrong address for its peer, so only their own link is cut.
fn cannot_stop_with_cuts(cuts: &[(usize, usize)]) {
    let mut cluster = Cluster::new(3, 1);
    let hole = UdpSocket::bind("127.0.0.1:0").unwrap();
    cluster.map.version += 1;
    for &(server, peer) in cuts {
        let mut map = cluster.map.clone();
        map.servers[peer].address = hole.local_addr().unwrap();
        cluster.server(server).follow(&map).unwrap();
    }
    wait_until("it names the link", || {
        let reasons = cluster.reasons_not_to_stop(0);
        assert!(!reasons.is_empty(), "it can stop");
        reasons.iter().any(|it| it.starts_with("test/0 would stop: s1 and s2 do not reach"))
    });
    cluster.publish();
    wait_until("it can stop", || cluster.reasons_not_to_stop(0).is_empty());
}
