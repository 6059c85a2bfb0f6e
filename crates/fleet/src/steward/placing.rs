//! Which replica moves where. Failure domains come first, then few peers for each server, then
//! memory, and then equal numbers of replicas. No move fills a server's memory or its disk.

use std::cmp::Reverse;
use std::collections::BTreeMap;

use itertools::Itertools;
use oncue_cache::{
    CacheEntry, MoveEntry, REPLICAS_MAX, ReplicaStatus, Replicas, ServerState, ShardMap, ShardTable,
};

use super::memory::{Memory, charge};
use super::peers::{Peers, Scatter};
use super::plan::Deed;
use super::survey::{Ages, Survey};
use super::traffic::Traffic;

/// From this many tenths of its memory, a server is spared although another must gain a peer.
const NEARLY_FULL_TENTHS: u64 = 9;
/// Servers whose numbers of replicas differ by under one part in this many count as equal, so that
/// a shard's neighbours can follow it to one server.
const LOAD_STEPS: usize = 10;
/// A move that gives nobody a new peer improves few offers, so the next is chosen from this many of
/// the best. To rank a large fleet's for every move would take seconds.
const OFFERS_KEPT: usize = 64;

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

/// Seats that differ only in their shard.
struct Bundle {
    holder: usize,
    stayers: Stayers,
    rank: usize,
    seats: Vec<Seat>,
}

/// How good a move to a server that is being filled would be. Earlier fields count for more.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
struct Gain {
    /// How many fewer of the shard's replicas share a failure domain.
    parted: usize,
    can_spare: bool,
    excess: Reverse<usize>,
    surplus: usize,
    new_pairs: Reverse<usize>,
    crowding: Reverse<usize>,
    load: usize,
    /// Equal numbers of each rank make for equal numbers of leaders.
    same_rank: Reverse<usize>,
}

type Offer<'a> = (Gain, &'a Bundle);

/// The servers that keep a shard while its third replica moves.
type Stayers = [usize; REPLICAS_MAX - 1];

fn stayers(servers: &[usize], rank: usize) -> Stayers {
    [1, 2].map(|step| servers[(rank + step) % REPLICAS_MAX])
}

struct Placer<'a> {
    map: &'a mut ShardMap,
    survey: &'a Survey,
    deeds: &'a mut Vec<Deed>,
    /// By cache and shard, its servers once the moves under way are done.
    shards: Vec<ShardTable<Replicas>>,
    /// For each server, its replicas of each rank by then.
    loads: Vec<[usize; REPLICAS_MAX]>,
    /// The replicas of a server, were they all even.
    fair_load: usize,
    /// For each server, the first in its failure domain.
    domains: Vec<usize>,
    /// By cache, the servers that answer and can hold it.
    are_up: Vec<Vec<bool>>,
    /// The servers that answer, and have said that their disks are full.
    lack_disk: Vec<bool>,
    /// Without the servers that are being emptied.
    peers: Peers,
    traffic: Traffic,
    memory: Memory,
}

/// Writes in the map as many moves as may start now: first off the servers that must be emptied,
/// and then onto those that are being filled.
pub(super) fn start_moves(map: &mut ShardMap, survey: &Survey, ages: &Ages, deeds: &mut Vec<Deed>) {
    if !has_work(map) {
        return;
    }
    let mut placer = Placer::new(map, survey, deeds);
    let mut leaving = placer.leaving();
    // Shards that are a replica short go first.
    leaving.sort_by_cached_key(|&seat| placer.is_ready(seat, placer.holder(seat)));
    for seat in leaving {
        if !placer.traffic.has_room() {
            return;
        }
        if let Some(to) = placer.is_movable(seat, ages).then(|| placer.refuge(seat, ages)).flatten()
        {
            placer.start(seat, to);
        }
    }
    let bundles = placer.bundles();
    for server in 0..placer.map.servers.len() {
        if placer.map.servers[server].state == ServerState::Filling {
            placer.fill(server, &bundles, ages);
        }
    }
}

/// Whether a server is to be filled or emptied.
pub(super) fn has_work(map: &ShardMap) -> bool {
    map.servers.iter().zip(map.replica_counts()).any(|(server, count)| {
        server.state == ServerState::Filling || !server.state.takes_shards() && count > 0
    })
}

/// A line for each replica that must leave its server, and that no other has the room for, and for
/// each server that waits to be filled until its disk has room.
pub fn replicas_without_room(map: &ShardMap, survey: &Survey) -> Vec<String> {
    let (mut copy, mut deeds) = (map.clone(), Vec::new());
    let placer = Placer::new(&mut copy, survey, &mut deeds);
    let is_stuck = |seat: &Seat| {
        let mut places = placer.places(*seat).peekable();
        !map.caches[seat.cache].moves.contains_key(&seat.shard)
            && places.peek().is_some()
            && places.all(|server| placer.is_too_full(*seat, server))
    };
    let explain = |seat: Seat| {
        let (cache, holder) =
            (&map.caches[seat.cache].name, &map.servers[placer.holder(seat)].name);
        let lack = |it| (placer.memory.missing_disk_bytes(it, placer.charged_bytes(seat)), it);
        let nearest = placer.places(seat).map(lack).filter(|(bytes, _)| *bytes > 0).min();
        let hint = nearest.map_or(String::new(), |(bytes, server)| {
            let (name, mib) = (&map.servers[server].name, bytes.div_ceil(1 << 20));
            format!(" ({name} needs at least {mib} MiB more on its disk)")
        });
        format!(
            "{cache}/{} cannot leave {holder}: no server that may take it has room for {} MiB; \
             add a server, raise a memory limit, or free a disk{hint}",
            seat.shard,
            placer.bytes(seat).div_ceil(1 << 20)
        )
    };
    let filling = map.servers.iter().filter(|it| it.state == ServerState::Filling);
    let unfilled = filling
        .filter(|it| survey.lacks_disk(&it.name))
        .map(|it| format!("{} cannot be filled: its disk is full; free space on it", it.name));
    placer.leaving().into_iter().filter(is_stuck).map(explain).chain(unfilled).collect()
}

impl<'a> Placer<'a> {
    fn new(map: &'a mut ShardMap, survey: &'a Survey, deeds: &'a mut Vec<Deed>) -> Self {
        let (servers, memory) = (&map.servers, Memory::new(map, survey));
        let count = servers.len();
        let mut loads = vec![[0; REPLICAS_MAX]; count];
        let (mut peers, mut traffic) = (Peers::new(count), Traffic::new(count));
        let stays = |server: &&usize| servers[**server].state.takes_shards();
        let mut shards = Vec::from_iter(map.caches.iter().map(|cache| cache.shards.clone()));
        for (index, (cache, shards)) in map.caches.iter().zip(&mut shards).enumerate() {
            for (&shard, entry) in &cache.moves {
                shards[shard][entry.rank] = entry.to;
                traffic.add(entry.to, memory.shard_bytes(index, shard));
            }
            for holders in shards.iter() {
                holders.iter().enumerate().for_each(|(rank, &server)| loads[server][rank] += 1);
                let pairs = holders.iter().filter(stays).tuple_combinations();
                pairs.for_each(|(&one, &other)| peers.join(one, other));
            }
        }
        let takers = servers.iter().filter(|server| server.takes_replicas()).count();
        let mut firsts = BTreeMap::new();
        let domains = servers.iter().enumerate().map(|(index, server)| {
            server.domain.as_ref().map_or(index, |name| *firsts.entry(name).or_insert(index))
        });
        let names = || servers.iter().map(|server| server.name.as_str());
        let are_up = |cache: &CacheEntry| {
            let is_up = |it| survey.can_hold(it, &cache.name) && !survey.is_too_old(it, map);
            names().map(|it| is_up(it) && !survey.is_disk_unknown(it)).collect()
        };
        Self {
            fair_load: loads.iter().flatten().sum::<usize>() / takers.max(1),
            domains: domains.collect(),
            are_up: map.caches.iter().map(are_up).collect(),
            lack_disk: names().map(|it| survey.lacks_disk(it)).collect(),
            map,
            survey,
            deeds,
            shards,
            loads,
            peers,
            traffic,
            memory,
        }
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

    /// The seats, in groups that have the same rank in shards on the same servers. There are few.
    fn bundles(&self) -> Vec<Bundle> {
        let mut bundles = BTreeMap::<_, Vec<_>>::new();
        for seat in self.seats() {
            bundles.entry((Replicas::from(self.servers(seat)), seat.rank)).or_default().push(seat);
        }
        let bundle = |((servers, rank), seats): ((Replicas, usize), _)| Bundle {
            holder: servers[rank],
            stayers: stayers(&servers, rank),
            rank,
            seats,
        };
        bundles.into_iter().map(bundle).collect()
    }

    fn bytes(&self, seat: Seat) -> u64 {
        self.memory.shard_bytes(seat.cache, seat.shard)
    }

    fn charged_bytes(&self, seat: Seat) -> u64 {
        charge(&self.map.caches[seat.cache], self.bytes(seat))
    }

    fn servers(&self, seat: Seat) -> &[usize] {
        &self.shards[seat.cache][seat.shard]
    }

    fn holder(&self, seat: Seat) -> usize {
        self.servers(seat)[seat.rank]
    }

    fn stayers(&self, seat: Seat) -> Stayers {
        stayers(self.servers(seat), seat.rank)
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

    fn clashes(&self, stayers: Stayers, server: usize) -> usize {
        stayers.iter().filter(|&&it| self.domains[it] == self.domains[server]).count()
    }

    fn stays(&self, server: usize) -> bool {
        self.map.servers[server].takes_replicas()
    }

    fn scatter(&self, stayers: Stayers, server: usize) -> Scatter {
        self.peers.scatter(server, stayers.into_iter().filter(|&it| self.stays(it)))
    }

    /// Whether this number of replicas is over a step short of a server's fair share.
    fn is_starved(&self, load: usize) -> bool {
        load + self.fair_load / LOAD_STEPS < self.fair_load
    }

    /// By how many steps this number of replicas is over a server's fair share.
    fn surplus(&self, load: usize) -> usize {
        load.saturating_sub(self.fair_load) / (self.fair_load / LOAD_STEPS).max(1)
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
            && self.stayers(seat).iter().all(|&server| self.is_ready(seat, server))
    }

    fn can_receive_now(&self, server: usize, bytes: u64) -> bool {
        let name = &self.map.servers[server].name;
        self.survey.has_disk_room(name)
            && !self.lack_disk[server]
            && !self.survey.is_disk_unknown(name)
            && !self.survey.is_too_old(name, self.map)
            && self.traffic.has_room_at(server, bytes)
    }

    /// Nothing is known of a server that is silent.
    fn is_too_full(&self, seat: Seat, server: usize) -> bool {
        self.memory.would_overfill(server, self.charged_bytes(seat)) || self.lack_disk[server]
    }

    /// The servers that would keep a replica's shard in the most failure domains.
    fn places(&self, seat: Seat) -> impl Iterator<Item = usize> + Clone {
        let (servers, stayers) = (self.servers(seat), self.stayers(seat));
        let takers = (0..self.map.servers.len())
            .filter(move |&server| self.stays(server) && !servers.contains(&server));
        let fewest = takers.clone().map(|server| self.clashes(stayers, server)).min();
        takers.filter(move |&server| Some(self.clashes(stayers, server)) == fewest)
    }

    /// Where a replica that must leave can go now. It waits for the best place, if that is only
    /// busy. A server that could not be filled of late comes last, so that each gets its turn.
    fn refuge(&self, seat: Seat, ages: &Ages) -> Option<usize> {
        let (servers, leaver) = (&self.map.servers, &self.map.servers[self.holder(seat)]);
        let best = self.places(seat).filter(|&server| !self.is_too_full(seat, server));
        let is_heir = |&server: &usize| match &leaver.state {
            ServerState::ReplacedBy(name) => *name == servers[server].name,
            _ => false,
        };
        // An heir that has not started yet is waited for, but not beyond the time for a repair.
        let is_late = ages.of_stall(&leaver.name).zip(self.map.repair_after_seconds);
        let is_late = is_late.is_some_and(|(stall, seconds)| stall.as_secs() >= seconds.into());
        let cache = &self.map.caches[seat.cache].name;
        let is_up = |&server: &usize| self.are_up[seat.cache][server];
        let failures = |server: usize| ages.failures(&servers[server].name, cache, seat.shard);
        let is_sound = |heir: &usize| is_up(heir) && failures(*heir).0.is_none();
        let heir = best.clone().find(is_heir).filter(|heir| is_sound(heir) || !is_late);
        let (bytes, stayers) = (self.bytes(seat), self.stayers(seat));
        let burden = |&server: &usize| {
            let (tenths, load) =
                (self.memory.tenths_with(server, self.charged_bytes(seat)), self.load(server));
            let Scatter { new_pairs, excess, .. } = self.scatter(stayers, server);
            let harm = (failures(server), tenths >= NEARLY_FULL_TENTHS, excess);
            (harm, tenths, self.surplus(load + 1), new_pairs, load, self.traffic.to(server))
        };
        let lightest = || best.filter(is_up).min_by_key(burden);
        heir.or_else(lightest).filter(|&server| self.can_receive_now(server, bytes))
    }

    /// Takes replicas from the fullest servers, and any that it would part from their own domain.
    ///
    /// A seat whose shard has begun to move since `bundles` were made is still waited for.
    fn fill(&mut self, server: usize, bundles: &[Bundle], ages: &Ages) {
        let mut offers: Vec<Offer> = Vec::new();
        while self.can_receive_now(server, 0) {
            let choose = |offers: &[Offer]| {
                self.wanted(offers, server).find(|&(_, seat)| self.is_movable(seat, ages))
            };
            offers = self.rank(offers.iter().take(OFFERS_KEPT).map(|&(_, it)| it), server);
            let choice = choose(&offers).filter(|(gain, _)| gain.new_pairs.0 == 0).or_else(|| {
                offers = self.rank(bundles.iter(), server);
                choose(&offers)
            });
            let is_sated = self.wanted(&offers, server).next().is_none();
            match choice {
                Some((gain, seat)) if self.can_receive_now(server, self.bytes(seat)) => {
                    self.start(seat, server);
                    if gain.new_pairs.0 > 0 {
                        offers.clear();
                    }
                }
                None if is_sated
                    && self.traffic.to(server) == 0
                    && !self.is_shedding(server)
                    && !self.could_part_a_moving_shard(server)
                    && !(self.map.is_one_short_of_quorum()
                        && super::awaited_by_a_recorder(self.map, self.survey).is_some()) =>
                {
                    return self.map.set_state(server, ServerState::Active);
                }
                _ => return,
            }
        }
    }

    /// The best first.
    fn rank<'b>(&self, bundles: impl Iterator<Item = &'b Bundle>, server: usize) -> Vec<Offer<'b>> {
        let offers = bundles.filter_map(|it| Some((self.gain(it, server)?, it)));
        offers.sorted_unstable_by_key(|(gain, _)| Reverse(*gain)).collect()
    }

    /// The seats of these offers that the server has the room for.
    fn wanted(&self, offers: &[Offer], server: usize) -> impl Iterator<Item = (Gain, Seat)> {
        offers.iter().flat_map(move |&(gain, bundle)| {
            let fits = move |seat: &&Seat| self.fits(**seat, bundle, server, gain.parted > 0);
            bundle.seats.iter().filter(fits).map(move |&seat| (gain, seat))
        })
    }

    /// What it gains to move one of these seats to `server`, if anything.
    fn gain(&self, bundle: &Bundle, server: usize) -> Option<Gain> {
        let &Bundle { holder, stayers, rank, .. } = bundle;
        let parted = self.clashes(stayers, holder).checked_sub(self.clashes(stayers, server))?;
        let (load, own_load) = (self.load(holder), self.load(server));
        if holder == server || stayers.contains(&server) || parted == 0 && load < own_load + 2 {
            return None;
        }
        let Scatter { new_pairs, excess, crowding } = self.scatter(stayers, server);
        // Where everybody has too many peers already, a new server must still get its share.
        (parted > 0 || excess == 0 || self.is_starved(own_load)).then_some(Gain {
            parted,
            can_spare: !self.is_starved(load.saturating_sub(1)),
            excess: Reverse(excess),
            surplus: self.surplus(load),
            new_pairs: Reverse(new_pairs),
            crowding: Reverse(crowding),
            load,
            same_rank: Reverse(self.loads[server][rank]),
        })
    }

    /// Whether the server's memory and disk allow a seat's move.
    fn fits(&self, seat: Seat, bundle: &Bundle, server: usize, is_parted: bool) -> bool {
        let bytes = self.charged_bytes(seat);
        !self.memory.would_overfill(server, bytes)
            && (is_parted
                || self.memory.tenths_with(server, bytes)
                    <= self.memory.tenths_with(bundle.holder, 0))
    }

    /// Whether it would be wanted, were another server's move to be called off. Only a server that
    /// is being filled parts replicas.
    fn could_part_a_moving_shard(&self, server: usize) -> bool {
        let moving = |(cache, entry): (usize, &CacheEntry)| {
            entry.moves.iter().any(|(&shard, &MoveEntry { rank, .. })| {
                let (seat, leaver) = (Seat { cache, shard, rank }, entry.shards[shard][rank]);
                let stayers = self.stayers(seat);
                !self.servers(seat).contains(&server)
                    && self.clashes(stayers, server) < self.clashes(stayers, leaver)
            })
        };
        self.map.caches.iter().enumerate().any(moving)
    }

    fn start(&mut self, seat: Seat, to: usize) {
        let (Seat { cache, shard, rank }, from) = (seat, self.holder(seat));
        self.shards[cache][shard][rank] = to;
        self.loads[from][rank] -= 1;
        self.loads[to][rank] += 1;
        for stayer in self.stayers(seat) {
            if self.stays(stayer) {
                self.peers.part(from, stayer);
                self.peers.join(to, stayer);
            }
        }
        self.traffic.add(to, self.bytes(seat));
        self.memory.reserve(to, self.charged_bytes(seat));
        self.map.caches[cache].moves.insert(shard, MoveEntry { rank, to, is_called_off: false });
        let ([from, to], cache) =
            ([from, to].map(|server| &self.map.servers[server].name), &self.map.caches[cache].name);
        self.deeds.push(Deed::Routine(format!("{cache}/{shard} moves from {from} to {to}")));
    }
}
