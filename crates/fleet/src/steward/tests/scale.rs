//! Many moves at once, and the peers that they leave each server with.

use itertools::Itertools;
use rand::SeedableRng;
use rand::rngs::StdRng;
use rand::seq::IndexedRandom;

use super::super::peers::PEERS_MAX;
use super::super::placing::has_work;
use super::*;

const RACKS: u16 = 25;
const STEPS_MAX: usize = 15;

impl Fleet {
    /// With four caches, of ten shards for each server.
    pub(super) fn large(servers: u16) -> Self {
        let mut fleet = Self::new(servers, RACKS);
        let (entries, shards) = (fleet.map.servers.clone(), usize::from(servers) * 10);
        fleet.map.caches = ShardMap::spread(entries, &["a", "b", "c", "d"], shards).caches;
        fleet
    }

    /// Runs until nothing is left to do. Each step is at most one version of the map.
    pub(super) fn settle(&mut self) {
        for _ in 0..STEPS_MAX {
            self.run(1);
            if !has_work(&self.map) {
                return;
            }
        }
        panic!("the moves take over {STEPS_MAX} steps");
    }

    pub(super) fn add_servers(&mut self, count: u16) {
        let first = self.map.servers.len() as u16;
        (first..first + count)
            .for_each(|it| edits::add(&mut self.map, &server(it, RACKS)).unwrap());
    }

    pub(super) fn most_peers(&self) -> usize {
        let shards = self.map.caches.iter().flat_map(|cache| &cache.shards).unique();
        let pairs = shards.flat_map(|servers| servers.iter().permutations(2)).unique();
        pairs.counts_by(|pair| pair[0]).into_values().max().unwrap()
    }

    fn drain_at_random(&mut self, count: usize, random: &mut StdRng) {
        let active = self.map.servers.iter().filter(|it| it.state == ServerState::Active);
        let names = Vec::from_iter(active.map(|it| it.name.clone()));
        for name in names.choose_multiple(random, count) {
            edits::drain(&mut self.map, name).unwrap();
        }
    }
}

#[test]
fn a_tenth_of_a_thousand_servers_is_drained_and_added_in_a_few_steps() {
    let mut fleet = Fleet::large(1000);
    fleet.drain_at_random(100, &mut StdRng::seed_from_u64(1));
    fleet.settle();
    let (fewest, most) = fleet.spread();
    assert!(fewest >= 120 && most <= 150, "{fewest} to {most}, of a fair 133");
    assert!(fleet.most_peers() <= PEERS_MAX);
    fleet.add_servers(100);
    fleet.settle();
    let (fewest, most) = fleet.spread();
    assert!(fewest >= 108 && most <= 132, "{fewest} to {most}, of a fair 120");
    assert!(fleet.most_peers() <= PEERS_MAX);
}

#[test]
fn a_fleet_keeps_few_peers_while_its_servers_are_replaced() {
    let (mut fleet, mut random) = (Fleet::large(100), StdRng::seed_from_u64(1));
    for _ in 0..20 {
        fleet.drain_at_random(5, &mut random);
        fleet.settle();
        assert!(fleet.most_peers() <= PEERS_MAX);
        fleet.add_servers(5);
        fleet.settle();
        let ((fewest, most), peers) = (fleet.spread(), fleet.most_peers());
        assert!(fewest >= 108 && most <= 144 && peers <= PEERS_MAX, "{fewest} to {most}, {peers}");
    }
}

#[test]
fn a_new_server_gets_its_share_although_all_have_too_many_peers() {
    let mut fleet = Fleet::new(30, 30);
    let mut random = StdRng::seed_from_u64(1);
    for servers in fleet.map.caches.iter_mut().flat_map(|cache| cache.shards.iter_mut()) {
        *servers = rand::seq::index::sample(&mut random, 30, 3).into_iter().collect();
    }
    assert!(fleet.most_peers() > PEERS_MAX);
    edits::add(&mut fleet.map, &server(30, 31)).unwrap();
    fleet.settle();
    assert!(fleet.held_by("s30") >= 10, "{}", fleet.held_by("s30"));
}

#[test]
fn large_replicas_move_two_to_a_server_and_small_ones_by_the_dozen() {
    for (are_large, moves) in [(true, 2), (false, 11)] {
        let mut fleet = Fleet::new(12, 4);
        fleet.add_servers(1);
        if are_large {
            fleet.make_shards_large();
        }
        fleet.run(1);
        assert_eq!(fleet.moves().count(), moves);
    }
}

#[test]
fn three_stewards_make_one_version_a_second_between_them() {
    let (mut fleet, folder) = (Fleet::new(12, 4), tempfile::tempdir().unwrap());
    fleet.make_shards_large();
    ["s3", "s4", "s5"].iter().for_each(|name| edits::drain(&mut fleet.map, name).unwrap());
    let path = folder.path().join("map.toml");
    fleet.map.save(&path).unwrap();
    let (source, first) = (MapSource::open(&path, None).unwrap(), fleet.map.version);
    let mut stewards = [(); 3].map(|()| Steward::new(source.clone(), fleet.now));
    for _ in 0..20 {
        fleet.now += Duration::from_millis(100);
        let survey = fleet.survey();
        stewards.iter_mut().for_each(|it| it.act(&fleet.map, &survey, fleet.now));
        fleet.map = ShardMap::clone(&source.latest());
    }
    assert_eq!(fleet.map.version - first, 2);
}

#[test]
fn a_new_server_waits_its_turn_when_others_have_taken_every_shard() {
    let mut fleet = Fleet::new(3, RACKS);
    fleet.map.caches = ShardMap::spread(fleet.map.servers.clone(), &["a"], 4).caches;
    fleet.add_servers(3);
    fleet.settle();
    assert_eq!(fleet.spread(), (2, 2));
}
