//! Whether a server can stop.

use super::*;

#[test]
fn a_server_can_stop_only_if_the_others_are_a_majority_of_each_of_its_shards() {
    let mut fleet = Fleet::new(4, 4);
    let reasons = |fleet: &Fleet, name| shards_that_need(&fleet.map, &fleet.survey(), name);
    assert!(reasons(&fleet, "s0").is_empty());
    fleet.capacities.insert("s1".into(), Capacity { is_stopping: true, ..CAPACITY });
    assert_eq!(reasons(&fleet, "s0")[0], "a/0 would stop: s1 is stopping");
    assert_eq!((reasons(&fleet, "s0").len(), reasons(&fleet, "s1").len()), (8, 0));
    fleet.capacities.clear();

    // The shard has made the move, and the map does not know yet.
    fleet.make_shards_large();
    edits::drain(&mut fleet.map, "s3").unwrap();
    fleet.run(1);
    fleet.down.insert("s3".into());
    let moved = fleet
        .map
        .caches
        .iter()
        .flat_map(|cache| cache.moves.keys().map(|shard| format!("{}/{shard} ", cache.name)));
    let lines = ["s0", "s1", "s2"].map(|name| reasons(&fleet, name)).concat();
    assert!(fleet.moves().count() > 0 && !lines.is_empty());
    assert!(moved.into_iter().all(|shard| !lines.iter().any(|line| line.starts_with(&shard))));

    let pair = ShardMap::spread(vec![server(0, 2), server(1, 2)], &["a"], 1);
    let fleet = Fleet { map: pair, ..Fleet::new(2, 2) };
    assert_eq!(reasons(&fleet, "s0"), ["a/0 would stop: it has too few replicas to spare one"]);
}

#[test]
fn a_server_cannot_stop_by_a_map_from_before_it_was_given_its_shards() {
    let mut fleet = Fleet::new(3, 3);
    edits::replace(&mut fleet.map, "s0", &server(3, 3)).unwrap();
    let old_map = fleet.map.clone();
    fleet.run(60);
    for silent in ["s1", "s3"] {
        fleet.hidden = [silent.into()].into();
        let reasons = shards_that_need(&old_map, &fleet.survey(), "s3");
        assert!(reasons.len() == 12 && reasons[0].contains("get the latest map"), "{reasons:?}");
    }
}
