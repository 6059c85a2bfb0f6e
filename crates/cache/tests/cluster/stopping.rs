//! Several who ask whether servers can stop.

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
        cluster.map.caches[1].shards[0] = vec![0];
        assert!(!cluster.reasons_not_to_stop(0).is_empty());
        cluster.map = map;
        let has_passed = cluster.reasons_not_to_stop(1).is_empty();
        let is_prompt = asked_at.elapsed() < RESERVATION_TIME;
        assert!(!has_passed || !is_prompt, "both can stop");
        is_prompt
    });
}
