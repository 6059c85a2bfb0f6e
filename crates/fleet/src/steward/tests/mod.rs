//! The plan, against a make-believe fleet whose shards do at once whatever they can.

mod absentees;
mod balance;
mod disks;
mod quorum;
mod scale;

use std::collections::{BTreeMap, BTreeSet};
use std::time::{Duration, Instant};

use oncue_cache::{Capacity, Disk, ReplicaStatus, ServerEntry, ServerState, ShardMap};

use super::health::shards_that_need;
use super::placing::replicas_without_room;
use super::plan::{self, MOVE_PATIENCE};
use super::saved_moves::unsaved_map;
use super::survey::{Ages, Survey};
use super::traffic::{LARGE_BYTES, LARGE_TO_A_SERVER_MAX, weight};
use super::{IDLE_INTERVAL, Steward};
use crate::{MapSource, edits};

const REPAIR_SECONDS: u32 = 60;
const CAPACITY: Capacity = Capacity {
    memory_limit_bytes: 1000,
    has_disk_room: true,
    is_stopping: false,
    is_reserved: false,
    saved_map_digest: None,
    newest_format: 13,
};

struct Fleet {
    map: ShardMap,
    down: BTreeSet<String>,
    /// These work, but the steward does not hear them.
    hidden: BTreeSet<String>,
    /// These answer, but their replicas are not ready, and have this many chunks of a snapshot.
    unready: BTreeMap<String, u64>,
    /// Whether that is because their logs differ from the others'.
    have_diverged: bool,
    shard_bytes: u64,
    /// Those that are not the default.
    capacities: BTreeMap<String, Capacity>,
    /// The others' disks set no limit.
    disks: BTreeMap<String, Option<u64>>,
    /// While set, a newcomer that is up is still being filled.
    are_fills_slow: bool,
    /// These answer the steward, but no leader can fill them.
    unfillable: BTreeSet<String>,
    ages: Ages,
    now: Instant,
}

fn server(number: u16, domains: u16) -> ServerEntry {
    let entry = ServerEntry::new(format!("s{number}"), ([10, 0, 0, 1], 1 + number).into());
    ServerEntry { domain: Some(format!("rack{}", number % domains)), ..entry }
}

impl Fleet {
    fn new(servers: u16, domains: u16) -> Self {
        let entries = (0..servers).map(|number| server(number, domains)).collect();
        let mut map = ShardMap::spread(entries, &["a", "b"], usize::from(servers) * 2);
        map.repair_after_seconds = Some(REPAIR_SECONDS);
        let (down, hidden, unready, shard_bytes, capacities, ages) = Default::default();
        Self {
            map,
            down,
            hidden,
            unready,
            shard_bytes,
            capacities,
            disks: BTreeMap::new(),
            are_fills_slow: false,
            unfillable: BTreeSet::new(),
            have_diverged: false,
            ages,
            now: Instant::now(),
        }
    }

    fn survey(&self) -> Survey {
        let (map, mut survey) = (&self.map, Survey::default());
        let name = |server: usize| map.servers[server].name.clone();
        let is_up = |server: &usize| !self.down.contains(&name(*server));
        let can_come = |server: &usize| is_up(server) && !self.unfillable.contains(&name(*server));
        survey.servers.extend((0..map.servers.len()).filter(is_up).map(|it| (name(it), vec![])));
        for cache in &map.caches {
            for (shard, mut servers) in cache.shards.iter().cloned().enumerate() {
                let mut roster = map.roster(cache, shard);
                let entry = cache.moves.get(&shard);
                let is_filling = self.are_fills_slow
                    && entry.is_some_and(|entry| !entry.is_called_off && can_come(&entry.to));
                if let Some((wish, entry)) =
                    map.wish(cache, shard).zip(entry).filter(|_| !is_filling)
                {
                    if !wish.is_called_off && can_come(&entry.to) {
                        (roster.members[wish.rank], servers[wish.rank]) = (wish.to, entry.to);
                    }
                    roster.version += u32::from(wish.is_called_off || can_come(&entry.to));
                }
                let (up, down): (Vec<_>, Vec<_>) = servers.into_iter().partition(is_up);
                for &server in &up {
                    survey.servers.entry(name(server)).or_default().push(ReplicaStatus {
                        cache: cache.name.clone(),
                        shard,
                        shard_id: map.shard_id(cache, shard),
                        server: name(server),
                        ready: up.len() >= 2 && !self.unready.contains_key(&name(server)),
                        leads: Some(&server)
                            == up.iter().find(|it| !self.unready.contains_key(&name(**it))),
                        disk: Disk::Whole,
                        epoch: oncue_cache::Epoch::FIRST,
                        latest_epoch: oncue_cache::Epoch::FIRST,
                        is_map_founded: true,
                        needs_operator: false,
                        state: Default::default(),
                        has_diverged: self.have_diverged
                            && self.unready.contains_key(&name(server)),
                        log_end: (1, 1),
                        written_in: (1, 1),
                        log_start: 1,
                        applied: 1,
                        lag: 0,
                        snapshot_chunks: self.unready.get(&name(server)).copied().unwrap_or(0),
                        keys: 0,
                        memory_bytes: self.shard_bytes,
                        roster,
                        quota_bytes: None,
                        is_volatile: false,
                        evictions: 0,
                        is_member: true,
                        unheard: down.iter().copied().map(name).collect(),
                        is_filling,
                        problem: None,
                    });
                }
            }
        }
        survey.servers.retain(|name, _| !self.hidden.contains(name));
        survey.disks.clone_from(&self.disks);
        let digest = map.digest();
        for name in survey.servers.keys() {
            let mut capacity = self.capacity(name);
            capacity.saved_map_digest.get_or_insert(digest);
            survey.capacities.insert(name.clone(), capacity);
        }
        survey
    }

    /// So that only two move to a server at once.
    fn make_shards_large(&mut self) {
        self.shard_bytes = LARGE_BYTES;
        let roomy = Capacity { memory_limit_bytes: 1000 * LARGE_BYTES, ..CAPACITY };
        self.capacities.extend(self.map.servers.iter().map(|it| (it.name.clone(), roomy)));
    }

    fn capacity(&self, name: &str) -> Capacity {
        self.capacities.get(name).copied().unwrap_or(CAPACITY)
    }

    fn state(&self, name: &str) -> &ServerState {
        &self.map.servers[self.map.server_index(name).unwrap()].state
    }

    fn run(&mut self, seconds: u32) {
        for _ in 0..seconds {
            self.now += Duration::from_secs(1);
            let survey = self.survey();
            self.ages.update(&self.map, &survey, self.now);
            plan::step(&mut self.map, &survey, &self.ages);
            let mut targets: Vec<_> = self.moves().collect();
            targets.sort_unstable();
            let most = LARGE_TO_A_SERVER_MAX * LARGE_BYTES / weight(self.shard_bytes);
            assert!(targets.chunk_by(usize::eq).all(|it| it.len() as u64 <= most));
            for (server, count) in self.map.servers.iter().zip(self.map.replica_counts()) {
                let limit_bytes = self.capacity(&server.name).memory_limit_bytes;
                assert!(count as u64 * self.shard_bytes < limit_bytes, "{} is full", server.name);
            }
        }
    }

    fn moves(&self) -> impl Iterator<Item = usize> {
        self.map.caches.iter().flat_map(|cache| cache.moves.values().map(|entry| entry.to))
    }

    /// The fewest and the most replicas on an active server, once all is still and well placed.
    fn spread(&self) -> (usize, usize) {
        assert_eq!(self.moves().count(), 0);
        for servers in self.map.caches.iter().flat_map(|cache| &cache.shards) {
            let domains = servers.iter().map(|&server| &self.map.servers[server].domain);
            assert_eq!(domains.collect::<BTreeSet<_>>().len(), 3);
        }
        let all = self.map.servers.iter().zip(self.map.replica_counts());
        let active = all.filter(|(server, _)| server.state == ServerState::Active).map(|it| it.1);
        (active.clone().min().unwrap(), active.max().unwrap())
    }

    fn held_by(&self, name: &str) -> usize {
        self.map.replica_counts()[self.map.server_index(name).unwrap()]
    }
}

#[test]
fn new_servers_get_their_share_and_a_drained_one_gives_all_up() {
    let mut fleet = Fleet::new(12, 4);
    (12..16).for_each(|number| edits::add(&mut fleet.map, &server(number, 4)).unwrap());
    fleet.run(30);
    let (fewest, most) = fleet.spread();
    assert!(fewest >= 8 && most <= 10, "{fewest} to {most}");
    assert!(fleet.map.servers.iter().all(|server| server.state == ServerState::Active));
    assert!(edits::remove(&mut fleet.map, "s3").is_err());
    edits::drain(&mut fleet.map, "s3").unwrap();
    fleet.run(30);
    assert!(fleet.spread().1 <= 11);
    edits::remove(&mut fleet.map, "s3").unwrap();
}

#[test]
fn a_replacement_is_waited_for_and_gets_exactly_the_old_servers_shards() {
    let mut fleet = Fleet::new(6, 3);
    fleet.down.insert("s7".into());
    edits::replace(&mut fleet.map, "s1", &server(7, 3)).unwrap();
    fleet.run(100);
    assert_eq!(fleet.held_by("s1"), 12);
    fleet.down.clear();
    fleet.run(30);
    assert!(fleet.map.server_index("s1").is_err());
    assert_eq!(fleet.spread(), (12, 12));
}

#[test]
fn the_heir_of_a_server_that_repair_has_emptied_gets_its_share() {
    for is_removed_by_hand in [false, true] {
        let mut fleet = Fleet::new(4, 3);
        fleet.down.insert("s2".into());
        fleet.run(REPAIR_SECONDS + 60);
        assert_eq!(fleet.held_by("s2"), 0);
        edits::replace(&mut fleet.map, "s2", &server(5, 3)).unwrap();
        if is_removed_by_hand {
            edits::remove(&mut fleet.map, "s2").unwrap();
        }
        fleet.run(60);
        // That also checks each shard's domains.
        assert!(fleet.spread().0 > 0 && *fleet.state("s5") == ServerState::Active);
    }
}

#[test]
fn a_silent_server_is_given_up_only_after_the_wait_and_is_filled_if_it_returns() {
    let mut fleet = Fleet::new(12, 4);
    fleet.down.insert("s5".into());
    fleet.run(REPAIR_SECONDS - 1);
    assert_eq!((fleet.held_by("s5"), fleet.moves().count()), (12, 0));
    fleet.run(30);
    assert_eq!((fleet.held_by("s5"), fleet.spread()), (0, (13, 14)));
    fleet.down.clear();
    fleet.run(30);
    assert!(fleet.spread().0 >= 11 && fleet.held_by("s5") >= 11);
}

#[test]
fn nothing_is_copied_if_many_are_silent_or_only_the_steward_misses_one() {
    let names = |numbers: &[u16]| numbers.iter().map(|number| format!("s{number}")).collect();
    for (down, hidden) in [(&[0, 4, 8][..], &[][..]), (&[], &[5]), (&[], &[0, 1, 2, 3, 4, 5, 6])] {
        let mut fleet = Fleet::new(24, 4);
        (fleet.down, fleet.hidden) = (names(down), names(hidden));
        let before = fleet.map.clone();
        fleet.run(3 * REPAIR_SECONDS);
        assert_eq!(fleet.map, before);
    }
}

#[test]
fn a_move_whose_newcomer_dies_is_called_off_and_made_to_another() {
    let mut fleet = Fleet::new(8, 4);
    edits::drain(&mut fleet.map, "s0").unwrap();
    fleet.run(1);
    let newcomer = fleet.map.servers[fleet.moves().next().unwrap()].name.clone();
    fleet.down.insert(newcomer.clone());
    fleet.run(MOVE_PATIENCE.as_secs() as u32 + 5);
    assert_eq!(fleet.held_by(&newcomer), 12);
    fleet.down.clear();
    fleet.run(30);
    assert_eq!((fleet.held_by("s0"), fleet.moves().count()), (0, 0));
}

#[test]
fn a_filled_newcomer_outwaits_a_stayer_that_is_away() {
    let mut fleet = Fleet::new(12, 4);
    fleet.are_fills_slow = true;
    edits::drain(&mut fleet.map, "s0").unwrap();
    fleet.run(1);
    let cache = fleet.map.caches[0].clone();
    let (&shard, entry) = cache.moves.first_key_value().unwrap();
    fleet.down.insert(fleet.map.servers[cache.shards[shard][(entry.rank + 1) % 3]].name.clone());
    let mut survey = fleet.survey();
    survey.servers.values_mut().flatten().for_each(|replica| replica.is_filling = false);
    for _ in 0..2 * MOVE_PATIENCE.as_secs() {
        fleet.now += Duration::from_secs(1);
        fleet.ages.update(&fleet.map, &survey, fleet.now);
        plan::step(&mut fleet.map, &survey, &fleet.ages);
    }
    assert_eq!(fleet.map.caches[0].moves.get(&shard), Some(entry));
}

#[test]
fn a_long_fill_is_called_off_only_to_repair_its_shard() {
    let mut fleet = Fleet::new(12, 4);
    fleet.are_fills_slow = true;
    edits::drain(&mut fleet.map, "s0").unwrap();
    fleet.run(1);
    let asked = fleet.map.clone();
    fleet.run(10 * MOVE_PATIENCE.as_secs() as u32);
    assert_eq!(fleet.map, asked);

    let (&shard, entry) = asked.caches[0].moves.first_key_value().unwrap();
    let stayer_rank = (entry.rank + 1) % 3;
    fleet.down.insert(asked.servers[asked.caches[0].shards[shard][stayer_rank]].name.clone());
    fleet.run(REPAIR_SECONDS - 1);
    assert_eq!(fleet.map.caches[0].moves.get(&shard), Some(entry));
    fleet.run(5);
    assert_ne!(fleet.map.caches[0].moves.get(&shard), Some(entry));
}

#[test]
fn the_last_three_servers_cannot_be_drained() {
    let error = edits::drain(&mut Fleet::new(3, 3).map, "s0").unwrap_err();
    assert!(error.to_string().contains("add one first"));
}

#[test]
fn draining_the_stewards_passes_their_duty_on_at_once() {
    let mut map = Fleet::new(12, 4).map;
    assert_eq!(super::stewards(&map), [0, 1, 2]);
    ["s0", "s1", "s2"].iter().for_each(|name| edits::drain(&mut map, name).unwrap());
    assert_eq!(super::stewards(&map), [3, 4, 5]);
}

#[test]
fn among_a_thousand_servers_a_rack_is_swapped_for_a_new_one() {
    let mut fleet = Fleet::new(1000, 25);
    for number in (0..1000).step_by(25) {
        edits::drain(&mut fleet.map, &format!("s{number}")).unwrap();
        edits::add(&mut fleet.map, &server(1000 + number, 25)).unwrap();
    }
    fleet.run(30);
    let (fewest, most) = fleet.spread();
    assert!(fewest >= 11 && most <= 13, "{fewest} to {most}");
    assert_eq!((fleet.held_by("s0"), fleet.held_by("s975")), (0, 0));
}

#[test]
fn a_server_that_stays_unready_is_given_up_and_gets_nothing_until_it_is_well() {
    let mut fleet = Fleet::new(12, 4);
    fleet.unready.insert("s5".into(), 0);
    fleet.capacities.insert("s5".into(), Capacity { has_disk_room: false, ..CAPACITY });
    fleet.run(REPAIR_SECONDS - 1);
    assert_eq!((fleet.held_by("s5"), fleet.moves().count()), (12, 0));
    fleet.run(30);
    assert_eq!((fleet.held_by("s5"), fleet.state("s5")), (0, &ServerState::Gone));
    fleet.unready.clear();
    fleet.capacities.clear();
    fleet.run(30);
    assert!(fleet.held_by("s5") >= 11);
}

#[test]
fn a_server_that_cannot_read_the_maps_format_gets_nothing_until_it_is_upgraded() {
    let mut fleet = Fleet::new(12, 4);
    fleet.down.insert("s5".into());
    fleet.run(REPAIR_SECONDS + 30);
    let upgraded = Capacity { newest_format: CAPACITY.newest_format + 1, ..CAPACITY };
    fleet.capacities.extend(fleet.map.servers.iter().map(|it| (it.name.clone(), upgraded)));
    fleet.capacities.remove("s5");
    fleet.map.format = Some(upgraded.newest_format);
    fleet.down.clear();
    fleet.run(30);
    assert_eq!((fleet.held_by("s5"), fleet.state("s5")), (0, &ServerState::Gone));
    edits::add(&mut fleet.map, &server(5, 4)).unwrap();
    edits::drain(&mut fleet.map, "s1").unwrap();
    fleet.run(30);
    assert_eq!((fleet.held_by("s5"), fleet.held_by("s1"), fleet.moves().count()), (0, 0, 0));
    fleet.capacities.insert("s5".into(), upgraded);
    fleet.run(30);
    assert!(fleet.held_by("s5") >= 11);
}

#[test]
fn a_server_that_catches_up_is_left_alone_but_not_one_that_keeps_crashing_or_starting_over() {
    for (chunks_max, crashes, is_kept) in
        [(u64::MAX, false, true), (20, false, false), (1, true, false)]
    {
        let mut fleet = Fleet::new(12, 4);
        for second in 0..u64::from(3 * REPAIR_SECONDS) {
            fleet.unready.insert("s5".into(), second % chunks_max);
            fleet.down = (crashes && second % 2 == 0).then(|| "s5".into()).into_iter().collect();
            fleet.run(1);
        }
        assert_eq!(fleet.map.caches.iter().all(|cache| cache.rosters.is_empty()), is_kept);
    }
}

#[test]
fn a_server_that_waits_for_its_peers_is_left_alone() {
    let mut fleet = Fleet::new(3, 3);
    fleet.unready.insert("s1".into(), 0);
    fleet.capacities.insert("s2".into(), Capacity { has_disk_room: false, ..CAPACITY });
    fleet.run(3 * REPAIR_SECONDS);
    assert_eq!(fleet.state("s1"), &ServerState::Active);
}

#[test]
fn a_replica_whose_log_differs_is_left_for_an_operator() {
    let mut fleet = Fleet { have_diverged: true, ..Fleet::new(12, 4) };
    fleet.unready.insert("s5".into(), 0);
    fleet.run(3 * REPAIR_SECONDS);
    assert_eq!(fleet.state("s5"), &ServerState::Active);
}

#[test]
fn a_repair_stops_short_of_memory_limits_and_says_so_and_goes_on_when_there_is_room() {
    let mut fleet = Fleet::new(4, 4);
    fleet.shard_bytes = 75;
    fleet.down.insert("s3".into());
    fleet.run(2 * REPAIR_SECONDS);
    assert_eq!((fleet.held_by("s3"), fleet.spread()), (9, (13, 13)));
    assert_eq!(replicas_without_room(&fleet.map, &fleet.survey()).len(), 9);
    edits::add(&mut fleet.map, &server(7, 4)).unwrap();
    fleet.run(30);
    assert_eq!(
        (fleet.held_by("s3"), replicas_without_room(&fleet.map, &fleet.survey())),
        (0, vec![])
    );
}

#[test]
fn a_small_server_that_is_added_or_replaces_another_gets_only_what_fits() {
    let mut fleet = Fleet::new(12, 4);
    fleet.shard_bytes = 50;
    for name in ["s12", "s13"] {
        fleet.capacities.insert(name.into(), Capacity { memory_limit_bytes: 260, ..CAPACITY });
    }
    edits::add(&mut fleet.map, &server(12, 4)).unwrap();
    fleet.run(30);
    assert_eq!((fleet.held_by("s12"), fleet.state("s12")), (3, &ServerState::Active));
    edits::replace(&mut fleet.map, "s1", &server(13, 4)).unwrap();
    fleet.run(30);
    assert!(fleet.map.server_index("s1").is_err());
    assert_eq!(fleet.held_by("s13"), 5);
}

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

/// That look is what mends an etcd which has lost the map. A file shows when it is taken.
#[test]
fn a_steward_with_nothing_to_do_looks_at_the_maps_home_every_ten_seconds() {
    let (mut fleet, folder) = (Fleet::new(3, 3), tempfile::tempdir().unwrap());
    let path = folder.path().join("map.toml");
    fleet.map.save(&path).unwrap();
    let source = MapSource::open(&path, None).unwrap();
    let mut steward = Steward::new(source.clone(), fleet.now);
    for _ in 0..3 {
        fleet.map.version += 1;
        fleet.map.save(&path).unwrap();
        let changed_at = fleet.now;
        while source.latest().version < fleet.map.version {
            assert!(fleet.now - changed_at < Duration::from_secs(10), "it has not looked");
            fleet.now += IDLE_INTERVAL;
            steward.act(&source.latest(), &fleet.survey(), fleet.now);
        }
    }
}

#[test]
fn a_server_that_comes_while_replicas_are_leaving_its_domain_is_filled() {
    for (is_drained, comer) in [(false, 1), (true, 1), (true, 4)] {
        let mut fleet = Fleet::new(4, 3);
        fleet.map.caches = ShardMap::spread(fleet.map.servers.clone(), &["a"], 2).caches;
        (fleet.are_fills_slow, fleet.shard_bytes) = (true, 400);
        for name in ["s0", "s3"] {
            fleet.capacities.insert(name.into(), Capacity { memory_limit_bytes: 9000, ..CAPACITY });
        }
        match is_drained {
            true => edits::drain(&mut fleet.map, "s1").unwrap(),
            false => fleet.down = ["s1".into()].into(),
        }
        fleet.run(REPAIR_SECONDS + 5);
        assert_eq!(fleet.moves().count(), 2);
        fleet.down.clear();
        if is_drained {
            edits::add(&mut fleet.map, &server(comer, 3)).unwrap();
        }
        fleet.run(5);
        fleet.are_fills_slow = false;
        fleet.run(30);
        let name = format!("s{comer}");
        assert_eq!((fleet.held_by(&name), fleet.state(&name)), (2, &ServerState::Active));
        fleet.spread();
    }
}

#[test]
fn a_new_domain_parts_every_shard_although_one_of_its_servers_dies_as_it_is_filled() {
    let mut fleet = Fleet::new(4, 2);
    for number in [5, 8] {
        edits::add(&mut fleet.map, &server(number, 3)).unwrap();
    }
    fleet.run(1);
    fleet.down.insert("s8".into());
    fleet.run(MOVE_PATIENCE.as_secs() as u32 + 2 * REPAIR_SECONDS);
    assert_eq!(fleet.state("s5"), &ServerState::Active);
    fleet.spread();
}

#[test]
fn a_repair_gets_past_newcomers_that_answer_and_cannot_be_filled() {
    let mut fleet = Fleet::new(12, 12);
    // With nothing on them, they are the lightest.
    for number in 12..14 {
        fleet.map.servers.push(server(number, 99));
        fleet.unfillable.insert(format!("s{number}"));
    }
    fleet.down.insert("s5".into());
    fleet.run(REPAIR_SECONDS + 3 * MOVE_PATIENCE.as_secs() as u32);
    assert_eq!((fleet.held_by("s5"), fleet.moves().count()), (0, 0));
}

#[test]
fn no_replica_is_sent_to_a_server_that_started_without_its_cache() {
    let mut fleet = Fleet::new(12, 12);
    fleet.map.servers.push(server(12, 99));
    edits::drain(&mut fleet.map, "s5").unwrap();
    let mut survey = fleet.survey();
    survey.caches.insert("s12".into(), vec!["b".into()]);
    plan::step(&mut fleet.map, &survey, &fleet.ages);
    let comes = |cache: usize| fleet.map.caches[cache].moves.values().any(|entry| entry.to == 12);
    assert_eq!([comes(0), comes(1)], [false, true]);
}

#[test]
fn a_steward_asks_for_moves_only_in_a_file_that_most_servers_read() {
    for (readers, heard, asks) in [(5, 5, true), (3, 5, true), (2, 5, false), (1, 1, false)] {
        let (mut fleet, folder) = (Fleet::new(5, 5), tempfile::tempdir().unwrap());
        edits::drain(&mut fleet.map, "s4").unwrap();
        let (path, mut survey) = (folder.path().join("map.toml"), fleet.survey());
        fleet.map.save(&path).unwrap();
        for number in 0..heard {
            let copy = folder.path().join(number.to_string());
            std::fs::copy(&path, &copy).unwrap();
            let source = MapSource::open(if number < readers { &path } else { &copy }, None);
            survey.maps.insert(format!("s{number}"), source.unwrap().hook()());
        }
        let source = MapSource::open(&path, None).unwrap();
        Steward::new(source, fleet.now).act(&fleet.map, &survey, fleet.now);
        assert_eq!(ShardMap::load(&path).unwrap() != fleet.map, asks, "{readers} of {heard}");
        assert_eq!(super::unshared_file(&fleet.map, &survey).is_some(), readers == 2);
    }
}

#[test]
fn a_shard_moves_again_only_once_all_but_a_few_servers_have_saved_its_last_move() {
    let mut fleet = Fleet::new(12, 4);
    let stuck = Capacity { saved_map_digest: Some(fleet.map.digest()), ..CAPACITY };
    fleet.capacities.extend(["s10", "s11"].map(|name| (name.into(), stuck)));
    for name in ["s0", "s1"] {
        edits::drain(&mut fleet.map, name).unwrap();
    }
    for _each_of_two_stewards in 0..2 {
        fleet.ages = Ages::default();
        fleet.run(30);
        let rosters = fleet.map.caches.iter().flat_map(|cache| cache.rosters.iter());
        assert_eq!(rosters.map(|(_, roster)| roster.version).max(), Some(1));
    }
    let trouble = unsaved_map(&fleet.map, &fleet.survey()).unwrap();
    assert!(trouble.contains("s10, s11"), "{trouble}");
    fleet.capacities.remove("s10");
    fleet.run(30);
    assert_eq!(fleet.held_by("s0") + fleet.held_by("s1"), 0);
    assert_eq!(unsaved_map(&fleet.map, &fleet.survey()), None);
}

#[test]
fn volatile_replicas_that_fill_their_servers_move_to_a_new_one_and_off_a_drained_one() {
    let mut fleet = Fleet::new(3, 4);
    fleet.map = ShardMap::spread((0..3).map(|it| server(it, 4)).collect(), &["a"], 4);
    fleet.map.caches[0].class = oncue_cache::Class::Volatile;
    fleet.shard_bytes = CAPACITY.memory_limit_bytes / 4;
    // `Fleet::run` would take a server that is at its limit for a failure.
    let settle = |fleet: &mut Fleet| {
        for _ in 0..60 {
            fleet.now += Duration::from_secs(1);
            let survey = fleet.survey();
            fleet.ages.update(&fleet.map, &survey, fleet.now);
            plan::step(&mut fleet.map, &survey, &fleet.ages);
        }
        fleet.spread()
    };
    edits::add(&mut fleet.map, &server(3, 4)).unwrap();
    assert_eq!(settle(&mut fleet), (3, 3));
    fleet.map.servers[0].state = ServerState::Draining;
    assert_eq!(settle(&mut fleet), (4, 4));
}

#[test]
fn an_heir_that_is_in_the_map_keeps_its_domain_and_a_new_one_takes_the_old_servers() {
    let mut map = Fleet::new(5, 3).map;
    let before = map.servers.clone();
    edits::replace(&mut map, "s0", &ServerEntry { domain: None, ..before[4].clone() }).unwrap();
    edits::replace(&mut map, "s2", &ServerEntry { domain: None, ..server(5, 3) }).unwrap();
    assert_ne!(before[0].domain, before[4].domain);
    assert_eq!([4, 5].map(|it| &map.servers[it].domain), [4, 2].map(|it| &before[it].domain));
}

#[test]
fn a_server_that_was_never_in_the_map_cannot_be_replaced() {
    let mut map = Fleet::new(4, 3).map;
    assert!(edits::replace(&mut map, "so", &server(3, 3)).is_err());
}

#[test]
fn no_server_is_added_without_a_name_or_an_address() {
    let mut map = Fleet::new(3, 3).map;
    for (name, address) in [("", "127.0.0.1:7"), ("s9", "0.0.0.0:7"), ("s9", "127.0.0.1:0")] {
        assert!(edits::add(&mut map, &ServerEntry::new(name, address.parse().unwrap())).is_err());
    }
}

#[test]
fn etcd_is_not_refilled_at_once_beside_a_server_that_may_have_a_later_map() {
    let server = |it: u16| ServerEntry::new(format!("s{it}"), ([10, 0, 0, 1], 1 + it).into());
    let (map, mut survey) =
        (ShardMap::spread((0..4).map(server).collect(), &["a"], 1), Survey::default());
    survey.servers.extend((0..3).map(|it| (format!("s{it}"), Vec::new())));
    assert!(super::check_refill(&map, &survey, Duration::ZERO).is_err());
}

#[test]
#[ignore = "known bug: a-refill-can-tie-with-a-later-map"]
fn a_server_that_returns_with_a_rival_of_the_map_is_given_a_later_one() {
    let (mut fleet, folder) = (Fleet::new(3, 3), tempfile::tempdir().unwrap());
    let path = folder.path().join("map.toml");
    fleet.map.save(&path).unwrap();
    let rival = ShardMap { repair_after_seconds: Some(77), ..fleet.map.clone() };
    let capacity = Capacity { saved_map_digest: Some(rival.digest()), ..CAPACITY };
    fleet.capacities.insert("s2".into(), capacity);
    let source = MapSource::open(&path, None).unwrap();
    let mut steward = Steward::new(source.clone(), fleet.now);
    for _ in 0..120 {
        fleet.now += IDLE_INTERVAL;
        let mut survey = fleet.survey();
        survey.maps.extend((0..3).map(|it| (format!("s{it}"), source.seen())));
        steward.act(&source.latest(), &survey, fleet.now);
    }
    assert!(source.latest().version > rival.version);
}

#[test]
fn a_round_that_does_not_look_at_etcd_ends_the_wait_for_a_refill() {
    let server = |it: u16| ServerEntry::new(format!("s{it}"), ([10, 0, 0, 1], 1 + it).into());
    let mut map = ShardMap::spread((0..4).map(server).collect(), &["a"], 1);
    let (folder, now) = (tempfile::tempdir().unwrap(), Instant::now());
    let path = folder.path().join("map.toml");
    map.save(&path).unwrap();
    let mut steward = super::Steward::new(crate::MapSource::open(&path, None).unwrap(), now);
    steward.lacking_since = Some(now);
    map.caches[0].moves.insert(0, oncue_cache::MoveEntry { rank: 0, to: 3, is_called_off: false });
    steward.act(&map, &Survey::default(), now);
    assert_eq!(steward.lacking_since, None);
}
