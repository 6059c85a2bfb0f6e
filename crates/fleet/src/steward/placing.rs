//! Which replica moves where. Failure domains come first, then memory, and then equal numbers of
//! replicas. No move takes a server to its memory limit.

use std::cmp::Reverse;

use oncue_cache::{
    CacheEntry, MoveEntry, REPLICAS_MAX, ReplicaStatus, Replicas, ServerState, ShardMap, ShardTable,
};

use super::memory::Memory;
use super::plan::Deed;
use super::survey::{Ages, Survey};

/// Moves share the links with clients, so few run at once, and each is soon done.
pub(super) const MOVES_TO_A_SERVER_MAX: usize = 2;
const MOVES_MAX: usize = 64;

/// How many of `others` share a failure domain with `server`.
pub fn clashes(map: &ShardMap, server: usize, others: impl Iterator<Item = usize>) -> usize {
    others.filter(|&other| map.servers[other].shares_domain_with(&map.servers[server])).count()
}

/// One replica's place: a rank of a shard.
#[derive(Clone, Copy)]
struct Seat {
    cache: usize,
    shard: usize,
    rank: usize,
}

struct Placer<'a> {
    map: &'a mut ShardMap,
    survey: &'a Survey,
    deeds: &'a mut Vec<Deed>,
    /// By cache and shard, its servers once the moves under way are done.
    shards: Vec<ShardTable<Replicas>>,
    /// For each server, its replicas of each rank by then.
    loads: Vec<[usize; REPLICAS_MAX]>,
    incoming: Vec<usize>,
    memory: Memory,
}

/// Writes in the map as many moves as may start now: first off the servers that must be emptied,
/// and then onto those that are being filled.
pub(super) fn start_moves(map: &mut ShardMap, survey: &Survey, ages: &Ages, deeds: &mut Vec<Deed>) {
    let mut placer = Placer::new(map, survey, deeds);
    let mut leaving = placer.leaving();
    // Shards that are a replica short go first.
    leaving.sort_by_key(|&seat| placer.is_ready(seat, placer.holder(seat)));
    for seat in leaving {
        if !placer.may_start_more() {
            return;
        }
        if let Some(to) = placer.is_movable(seat, ages).then(|| placer.refuge(seat, ages)).flatten()
        {
            placer.start(seat, to);
        }
    }
    for server in 0..placer.map.servers.len() {
        if placer.map.servers[server].state == ServerState::Filling {
            placer.fill(server, ages);
        }
    }
}

/// A line for each replica that must leave its server, and that no other has the room for.
pub fn replicas_without_room(map: &ShardMap, survey: &Survey) -> Vec<String> {
    let (mut copy, mut deeds) = (map.clone(), Vec::new());
    let placer = Placer::new(&mut copy, survey, &mut deeds);
    let is_stuck = |seat: &Seat| {
        let places = placer.places(*seat);
        !map.caches[seat.cache].moves.contains_key(&seat.shard)
            && !places.is_empty()
            && places.iter().all(|&server| placer.is_too_full(*seat, server))
    };
    let explain = |seat: Seat| {
        let (cache, holder) =
            (&map.caches[seat.cache].name, &map.servers[placer.holder(seat)].name);
        format!(
            "{cache}/{} cannot leave {holder}: no server that may take it has room for {} MiB; \
             add a server, raise a memory limit, or free a disk",
            seat.shard,
            placer.bytes(seat).div_ceil(1 << 20)
        )
    };
    placer.leaving().into_iter().filter(is_stuck).map(explain).collect()
}

impl<'a> Placer<'a> {
    fn new(map: &'a mut ShardMap, survey: &'a Survey, deeds: &'a mut Vec<Deed>) -> Self {
        let count = map.servers.len();
        let (mut loads, mut incoming) = (vec![[0; REPLICAS_MAX]; count], vec![0; count]);
        let mut shards = Vec::from_iter(map.caches.iter().map(|cache| cache.shards.clone()));
        for (cache, shards) in map.caches.iter().zip(&mut shards) {
            for (&shard, entry) in &cache.moves {
                shards[shard][entry.rank] = entry.to;
                incoming[entry.to] += 1;
            }
            for (rank, &server) in shards.iter().flat_map(|servers| servers.iter().enumerate()) {
                loads[server][rank] += 1;
            }
        }
        Self { memory: Memory::new(map, survey), map, survey, deeds, shards, loads, incoming }
    }

    /// Those of the shards that can move at all.
    fn seats(&self) -> Vec<Seat> {
        let mut seats = Vec::new();
        for (cache, entry) in self.map.caches.iter().enumerate() {
            for shard in
                (0..entry.shards.len()).filter(|&it| entry.shards[it].len() == REPLICAS_MAX)
            {
                seats.extend((0..REPLICAS_MAX).map(|rank| Seat { cache, shard, rank }));
            }
        }
        seats
    }

    fn leaving(&self) -> Vec<Seat> {
        let mut seats = self.seats();
        seats.retain(|&seat| !self.map.servers[self.holder(seat)].state.takes_shards());
        seats
    }

    fn bytes(&self, seat: Seat) -> u64 {
        self.memory.shard_bytes(seat.cache, seat.shard)
    }

    fn servers(&self, seat: Seat) -> &[usize] {
        &self.shards[seat.cache][seat.shard]
    }

    fn holder(&self, seat: Seat) -> usize {
        self.servers(seat)[seat.rank]
    }

    fn stayers(&self, seat: Seat) -> impl Iterator<Item = usize> {
        self.servers(seat).iter().copied().filter(move |&server| server != self.holder(seat))
    }

    /// Whether it still has a replica that is leaving, or has left. Until that is gone, nobody can
    /// tell what it has room for.
    fn is_shedding(&self, server: usize) -> bool {
        let replicas = self.survey.servers.get(&self.map.servers[server].name);
        replicas.into_iter().flatten().any(|&ReplicaStatus { ref cache, shard, .. }| {
            let is_it = |it: &CacheEntry| it.name == *cache && shard < it.shards.len();
            let cache = self.map.caches.iter().position(is_it);
            cache.is_some_and(|cache| !self.shards[cache][shard].contains(&server))
        })
    }

    fn clashes(&self, seat: Seat, server: usize) -> usize {
        clashes(self.map, server, self.stayers(seat))
    }

    fn load(&self, server: usize) -> usize {
        self.loads[server].iter().sum()
    }

    fn is_ready(&self, seat: Seat, server: usize) -> bool {
        let (name, cache) = (&self.map.servers[server].name, &self.map.caches[seat.cache].name);
        self.survey.replica(name, cache, seat.shard).is_some_and(|it| it.ready)
    }

    fn is_movable(&self, seat: Seat, ages: &Ages) -> bool {
        !self.map.caches[seat.cache].moves.contains_key(&seat.shard)
            && ages.saved_moves.may_move(&self.map.caches[seat.cache], seat.shard)
            && self.stayers(seat).all(|server| self.is_ready(seat, server))
    }

    fn can_receive_now(&self, server: usize) -> bool {
        self.survey.has_disk_room(&self.map.servers[server].name)
            && self.incoming[server] < MOVES_TO_A_SERVER_MAX
            && self.may_start_more()
    }

    fn may_start_more(&self) -> bool {
        self.map.caches.iter().map(|cache| cache.moves.len()).sum::<usize>() < MOVES_MAX
    }

    /// Nothing is known of a server that is silent.
    fn is_too_full(&self, seat: Seat, server: usize) -> bool {
        let name = &self.map.servers[server].name;
        self.memory.would_overfill(server, self.bytes(seat))
            || self.survey.hears(name) && !self.survey.has_disk_room(name)
    }

    /// The servers that would keep a replica's shard in the most failure domains.
    fn places(&self, seat: Seat) -> Vec<usize> {
        let takers = (0..self.map.servers.len()).filter(|server| {
            self.map.servers[*server].state.takes_shards() && !self.servers(seat).contains(server)
        });
        let fewest = takers.clone().map(|server| self.clashes(seat, server)).min();
        takers.filter(|&server| Some(self.clashes(seat, server)) == fewest).collect()
    }

    /// Where a replica that must leave can go now. It waits for the best place, if that is only
    /// busy. A server that could not be filled of late comes last, so that each gets its turn.
    fn refuge(&self, seat: Seat, ages: &Ages) -> Option<usize> {
        let (servers, leaver) = (&self.map.servers, &self.map.servers[self.holder(seat)]);
        let best = self.places(seat).into_iter().filter(|&server| !self.is_too_full(seat, server));
        let is_heir = |&server: &usize| match &leaver.state {
            ServerState::ReplacedBy(name) => *name == servers[server].name,
            _ => false,
        };
        // An heir that has not started yet is waited for, but not beyond the time for a repair.
        let is_late = ages.of_stall(&leaver.name).zip(self.map.repair_after_seconds);
        let is_late = is_late.is_some_and(|(stall, seconds)| stall.as_secs() >= seconds.into());
        let cache = &self.map.caches[seat.cache].name;
        let is_up = |&server: &usize| self.survey.can_hold(&servers[server].name, cache);
        let failures = |server: usize| ages.failures(&servers[server].name, cache, seat.shard);
        let is_sound = |heir: &usize| is_up(heir) && failures(*heir).0.is_none();
        let heir = best.clone().find(is_heir).filter(|heir| is_sound(heir) || !is_late);
        let burden = |&server: &usize| {
            let tenths = self.memory.tenths_with(server, self.bytes(seat));
            (failures(server), tenths, self.load(server), self.incoming[server])
        };
        let lightest = || best.filter(is_up).min_by_key(burden);
        heir.or_else(lightest).filter(|&server| self.can_receive_now(server))
    }

    /// Takes replicas from the fullest servers, and any that it would part from their own domain.
    fn fill(&mut self, server: usize, ages: &Ages) {
        while self.can_receive_now(server) {
            let gain = |&seat: &Seat| {
                let holder = self.holder(seat);
                let parted = self.clashes(seat, holder).checked_sub(self.clashes(seat, server))?;
                let is_fairer = self.load(holder) >= self.load(server) + 2
                    && self.memory.tenths_with(server, self.bytes(seat))
                        <= self.memory.tenths_with(holder, 0);
                let is_better = (parted > 0 || is_fairer)
                    && !self.memory.would_overfill(server, self.bytes(seat));
                // Equal numbers of each rank make for equal numbers of leaders.
                let key = (parted, self.load(holder), Reverse(self.loads[server][seat.rank]));
                (is_better && !self.servers(seat).contains(&server)).then_some((key, seat))
            };
            let mut wanted: Vec<_> = self.seats().iter().filter_map(gain).collect();
            wanted.sort_by_key(|(key, _)| *key);
            match wanted.iter().rfind(|(_, seat)| self.is_movable(*seat, ages)) {
                Some(&(_, seat)) => self.start(seat, server),
                None if wanted.is_empty()
                    && self.incoming[server] == 0
                    && !self.is_shedding(server)
                    && !self.could_part_a_moving_shard(server) =>
                {
                    return self.map.servers[server].state = ServerState::Active;
                }
                _ => return,
            }
        }
    }

    /// Whether it would be wanted, were another server's move to be called off. Only a server that
    /// is being filled parts replicas.
    fn could_part_a_moving_shard(&self, server: usize) -> bool {
        let moving = |(cache, entry): (usize, &CacheEntry)| {
            entry.moves.iter().any(|(&shard, &MoveEntry { rank, .. })| {
                let (seat, leaver) = (Seat { cache, shard, rank }, entry.shards[shard][rank]);
                !self.servers(seat).contains(&server)
                    && self.clashes(seat, server) < self.clashes(seat, leaver)
            })
        };
        self.map.caches.iter().enumerate().any(moving)
    }

    fn start(&mut self, seat: Seat, to: usize) {
        let (Seat { cache, shard, rank }, from) = (seat, self.holder(seat));
        self.shards[cache][shard][rank] = to;
        self.loads[from][rank] -= 1;
        self.loads[to][rank] += 1;
        self.incoming[to] += 1;
        self.memory.reserve(to, self.bytes(seat));
        self.map.caches[cache].moves.insert(shard, MoveEntry { rank, to, is_called_off: false });
        let ([from, to], cache) =
            ([from, to].map(|server| &self.map.servers[server].name), &self.map.caches[cache].name);
        self.deeds.push(Deed::Routine(format!("{cache}/{shard} moves from {from} to {to}")));
    }
}
