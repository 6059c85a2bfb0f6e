//! The plan, against a make-believe fleet whose shards do at once whatever they can.

use std::collections::BTreeSet;
use std::time::{Duration, Instant};

use oncue_cache::{Disk, ReplicaStatus, ServerEntry, ServerState, ShardMap};

use super::placing::MOVES_TO_A_SERVER_MAX;
use super::plan::{self, MOVE_PATIENCE};
use super::survey::{Ages, Survey};
use crate::edits;

const REPAIR_SECONDS: u32 = 60;

struct Fleet {
    map: ShardMap,
    down: BTreeSet<String>,
    /// These work, but the steward does not hear them.
    hidden: BTreeSet<String>,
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
        let (down, hidden, ages) = Default::default();
        Self { map, down, hidden, ages, now: Instant::now() }
    }

    fn survey(&self) -> Survey {
        let (map, mut survey) = (&self.map, Survey::default());
        let name = |server: usize| map.servers[server].name.clone();
        let is_up = |server: &usize| !self.down.contains(&name(*server));
        survey.servers.extend((0..map.servers.len()).filter(is_up).map(|it| (name(it), vec![])));
        for cache in &map.caches {
            for (shard, mut servers) in cache.shards.iter().cloned().enumerate() {
                let mut roster = map.roster(cache, shard);
                if let Some((wish, entry)) = map.wish(cache, shard).zip(cache.moves.get(&shard)) {
                    if !wish.is_called_off && is_up(&entry.to) {
                        (roster.members[wish.rank], servers[wish.rank]) = (wish.to, entry.to);
                    }
                    roster.version += u32::from(wish.is_called_off || is_up(&entry.to));
                }
                let (up, down): (Vec<_>, Vec<_>) = servers.into_iter().partition(is_up);
                for &server in &up {
                    survey.servers.entry(name(server)).or_default().push(ReplicaStatus {
                        cache: cache.name.clone(),
                        shard,
                        server: name(server),
                        ready: up.len() >= 2,
                        leads: server == up[0],
                        disk: Disk::Whole,
                        log_end: (1, 1),
                        applied: 1,
                        lag: 0,
                        keys: 0,
                        memory_bytes: 0,
                        roster,
                        is_member: true,
                        unheard: down.iter().copied().map(name).collect(),
                        problem: None,
                    });
                }
            }
        }
        survey.servers.retain(|name, _| !self.hidden.contains(name));
        survey
    }

    fn run(&mut self, seconds: u32) {
        for _ in 0..seconds {
            self.now += Duration::from_secs(1);
            let survey = self.survey();
            self.ages.update(&self.map, &survey, self.now);
            plan::step(&mut self.map, &survey, &self.ages);
            let mut targets: Vec<_> = self.moves().collect();
            targets.sort_unstable();
            assert!(targets.chunk_by(usize::eq).all(|it| it.len() <= MOVES_TO_A_SERVER_MAX));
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
