//! Each server's part of each cache, of the bytes and of the leaders.

use itertools::Itertools;
use oncue_cache::CacheEntry;

use super::*;

impl Fleet {
    /// The fewest and the most that an active server has of these ranks of these caches, as shares
    /// of the mean.
    fn range(&self, caches: std::ops::Range<usize>, ranks: std::ops::Range<usize>) -> (f64, f64) {
        let shards = self.map.caches[caches].iter().flat_map(|cache| &cache.shards);
        let counts = shards.flat_map(|servers| &servers[ranks.clone()]).counts();
        let active = self.map.servers.iter().positions(|it| it.state == ServerState::Active);
        let counts = active.map(|it| counts.get(&it).copied().unwrap_or(0) as f64).collect_vec();
        let mean = counts.iter().sum::<f64>() / counts.len() as f64;
        counts.iter().map(|it| it / mean).minmax().into_option().unwrap()
    }
}

#[track_caller]
fn assert_within(tolerance: f64, (fewest, most): (f64, f64)) {
    let slack = tolerance + 1e-9;
    assert!(fewest >= 1.0 - slack && most <= 1.0 + slack, "{fewest} to {most} of the mean");
}

#[test]
fn new_servers_leave_each_within_a_tenth_of_its_part_of_every_cache() {
    for (servers, more) in [(3, 3), (3, 5), (6, 2), (12, 4), (30, 30), (100, 1), (100, 10)] {
        let mut fleet = Fleet::large(servers);
        fleet.add_servers(more);
        fleet.settle();
        (0..4).for_each(|cache| assert_within(0.1, fleet.range(cache..cache + 1, 0..3)));
    }
}

#[test]
fn leaders_are_even_after_growing_from_three_servers_to_six() {
    let mut fleet = Fleet::large(3);
    fleet.add_servers(3);
    fleet.settle();
    assert_within(0.1, fleet.range(0..4, 0..1));
}

#[test]
fn a_drained_servers_part_of_every_cache_is_shared_out() {
    let mut fleet = Fleet::large(6);
    edits::drain(&mut fleet.map, "s2").unwrap();
    fleet.settle();
    // A drain spares peers at some cost in balance, but no cache bears more of that than another.
    let (fewest, most) = fleet.range(0..4, 0..3);
    let tolerance = (1.0 - fewest).max(most - 1.0) + 1.0 / 36.0;
    assert!(tolerance < 0.15, "{fewest} to {most}");
    (0..4).for_each(|cache| assert_within(tolerance, fleet.range(cache..cache + 1, 0..3)));
}

/// An earlier release could leave them so.
#[test]
fn adding_a_server_again_evens_out_caches_that_lie_apart() {
    let mut fleet = Fleet::new(6, 6);
    fleet.map.caches = ShardMap::spread(fleet.map.servers[..3].into(), &["a", "b"], 30).caches;
    fleet.map.caches[1].shards.iter_mut().flatten().for_each(|server| *server += 3);
    edits::add(&mut fleet.map, &server(0, 6)).unwrap();
    fleet.settle();
    (0..2).for_each(|cache| assert_within(0.1, fleet.range(cache..cache + 1, 0..3)));
}

#[test]
fn caches_of_one_shard_are_spread_by_their_bytes() {
    let mut fleet = Fleet::new(3, 9);
    let cache = |number: usize| CacheEntry::spread(&number.to_string(), &fleet.map.servers, 1);
    fleet.map.caches = (0..8).map(cache).collect();
    let bytes = |cache: &str| if cache < "2" { 100 } else { 1 };
    (3..6).for_each(|number| edits::add(&mut fleet.map, &server(number, 9)).unwrap());
    for _ in 0..30 {
        let mut survey = fleet.survey();
        survey.servers.values_mut().flatten().for_each(|it| it.memory_bytes = bytes(&it.cache));
        fleet.now += Duration::from_secs(1);
        fleet.ages.update(&fleet.map, &survey, fleet.now);
        plan::step(&mut fleet.map, &survey, &fleet.ages);
    }
    assert_eq!(fleet.range(0..2, 0..3), (1.0, 1.0), "each server has one of the large replicas");
}

#[test]
fn voters_mostly_stay_in_different_cells_as_a_fleet_grows() {
    let mut fleet = Fleet::large(100);
    fleet.map.caches.iter_mut().for_each(|cache| cache.copies = Some(8));
    fleet.run(1);
    fleet.add_servers(30);
    fleet.settle();
    let (cache, layout) = (&fleet.map.caches[0], fleet.map.copy_layout(&fleet.map.caches[0]));
    let are_apart = |voters: &[usize]| voters.iter().map(|&it| layout.cell_of(it)).all_unique();
    let together = cache.shards.iter().filter(|voters| !are_apart(voters)).count();
    assert!(together * 20 < cache.shards.len(), "{together}");
}

#[test]
#[ignore = "known bug: three-servers-keep-uneven-leaders"]
fn leaders_are_even_after_shrinking_from_four_servers_to_three() {
    let mut fleet = Fleet::new(4, 4);
    fleet.map.caches = ShardMap::spread(fleet.map.servers.clone(), &["a"], 40).caches;
    edits::drain(&mut fleet.map, "s0").unwrap();
    fleet.settle();
    edits::add(&mut fleet.map, &server(1, 4)).unwrap();
    fleet.settle();
    assert_within(0.25, fleet.range(0..1, 0..1));
}
