//! The plan, against a make-believe fleet whose shards do at once whatever they can.

mod absentees;
mod balance;
mod changes;
mod disks;
mod home;
mod orders;
mod quorum;
mod repair;
mod scale;
mod search;
mod stopping;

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
    newest_format: 14,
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
