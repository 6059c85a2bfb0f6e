//! Which replica moves where. Failure domains come first, then few peers for each server, then
//! equal parts of each cache, then bytes, and then leaders and cells. No move fills a server's
//! memory or its disk.

mod levelling;

use std::cmp::Reverse;
use std::collections::BTreeMap;

use itertools::Itertools;
use oncue_cache::{
    CacheEntry, CopyLayout, MoveEntry, REPLICAS_MAX, ReplicaStatus, Replicas, ServerState,
    ShardMap, ShardTable,
};

use super::loads::{Loads, Share, Worth};
use super::memory::{Memory, charge};
use super::peers::{Peers, Scatter};
use super::plan::Deed;
use super::succession;
use super::survey::{Ages, Survey};
use super::traffic::Traffic;

/// From this many tenths of its memory, a server is spared although another must gain a peer.
const NEARLY_FULL_TENTHS: u64 = 9;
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
    cache: usize,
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
    /// Of the holder's weight. Going by each cache's would lead each to other peers.
    surplus: u64,
    /// How many of the shard's other voters are in the server's cell.
    cellmates: Reverse<usize>,
    new_pairs: Reverse<usize>,
    crowding: Reverse<usize>,
    /// The holder's replicas of the cache.
    load: u64,
    weight: u64,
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
    /// As they are by then.
    loads: Loads,
    /// By cache.
    layouts: Vec<CopyLayout>,
    /// How full the median server is.
    usual_tenths: u64,
    /// For each server, the first in its failure domain.
    domains: Vec<usize>,
    /// By cache, the servers that answer and can hold it.
    are_up: Vec<Vec<bool>>,
    /// The servers that answer, and have said that their disks are full.
    lack_disk: Vec<bool>,
    /// Without the servers that are being emptied.
    peers: Peers,
    /// For a server that is starved.
    may_exceed_peers: bool,
    traffic: Traffic,
    memory: Memory,
}

/// Writes in the map as many moves as may start now: first off the servers that must be emptied,
/// then onto those that are being filled, and then between any that this has left uneven.
pub(super) fn start_moves(map: &mut ShardMap, survey: &Survey, ages: &Ages, deeds: &mut Vec<Deed>) {
    if !has_work(map) {
        return;
    }
    let mut placer = Placer::new(map, survey, deeds);
    let mut leaving = placer.leaving();
    // Shards that are a replica short go first. The caches take turns, a lap of the ring at a time,
    // so that each is shared out.
    let lap = |seat: Seat| seat.shard / placer.map.servers.len();
    leaving.sort_by_cached_key(|&seat| (placer.is_ready(seat, placer.holder(seat)), lap(seat)));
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
    let filling = placer
        .map
        .servers
        .iter()
        .positions(|it| it.state == ServerState::Filling && !it.recorder_only);
    let filling = filling.filter(|&it| !succession::is_heir(placer.map, it));
    let (sated, hungry): (Vec<_>, Vec<_>) =
        filling.collect_vec().into_iter().partition(|&it| placer.fill(it, &bundles, ages));
    let is_receiving = |&server: &usize| placer.traffic.to(server) > 0;
    let receiving = Vec::from_iter(hungry.into_iter().filter(is_receiving));
    if sated.is_empty() && receiving.is_empty() {
        return;
    }
    // Until the new servers have about their shares, the others' loads are still to change.
    let are_all_fed = !receiving.iter().any(|&server| placer.loads.is_starved(server));
    if are_all_fed && !placer.level(&bundles, ages) {
        return;
    }
    // Where everybody has too many peers already, a new server must still get its share.
    placer.may_exceed_peers = true;
    for server in sated {
        let is_done =
            !placer.loads.is_starved(server) || are_all_fed && placer.fill(server, &bundles, ages);
        if is_done && placer.has_settled(server) {
            // Otherwise a later round asks again.
            drop(succession::activate(placer.map, survey, server));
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
    let filling =
        map.servers.iter().filter(|it| it.state == ServerState::Filling && !it.recorder_only);
    let unfilled = filling
        .filter(|it| survey.lacks_disk(&it.name))
        .map(|it| format!("{} cannot be filled: its disk is full; free space on it", it.name));
    placer.leaving().into_iter().filter(is_stuck).map(explain).chain(unfilled).collect()
}

impl<'a> Placer<'a> {
    fn new(map: &'a mut ShardMap, survey: &'a Survey, deeds: &'a mut Vec<Deed>) -> Self {
        let (servers, memory) = (&map.servers, Memory::new(map, survey));
        let count = servers.len();
        let (mut peers, mut traffic) = (Peers::new(count), Traffic::new(count));
        let stays = |server: &&usize| servers[**server].state.takes_shards();
        let mut shards = Vec::from_iter(map.caches.iter().map(|cache| cache.shards.clone()));
        for (index, (cache, shards)) in map.caches.iter().zip(&mut shards).enumerate() {
            for (&shard, entry) in &cache.moves {
                shards[shard][entry.rank] = entry.to;
                traffic.add(entry.to, memory.shard_bytes(index, shard));
            }
            for holders in shards.iter() {
                let pairs = holders.iter().filter(stays).tuple_combinations();
                pairs.for_each(|(&one, &other)| peers.join(one, other));
            }
        }
        let takers = servers.iter().positions(|server| server.takes_replicas());
        let tenths = takers.map(|it| memory.tenths_with(it, 0)).sorted().collect_vec();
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
            loads: Loads::new(&shards, &memory, (count, tenths.len())),
            layouts: map.caches.iter().map(|cache| map.copy_layout(cache)).collect(),
            usual_tenths: tenths.get(tenths.len() / 2).copied().unwrap_or_default(),
            domains: domains.collect(),
            are_up: map.caches.iter().map(are_up).collect(),
            lack_disk: names().map(|it| survey.lacks_disk(it)).collect(),
            map,
            survey,
            deeds,
            shards,
            peers,
            may_exceed_peers: false,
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

    /// By cache, its seats, in groups that have the same rank in shards on the same servers. There
    /// are few.
    fn bundles(&self) -> Vec<Vec<Bundle>> {
        let mut groups = BTreeMap::<_, Vec<_>>::new();
        for seat in self.seats() {
            let servers = Replicas::from(self.servers(seat));
            groups.entry((seat.cache, servers, seat.rank)).or_default().push(seat);
        }
        let mut bundles = Vec::from_iter(self.shards.iter().map(|_| Vec::new()));
        for ((cache, servers, rank), seats) in groups {
            let (holder, stayers) = (servers[rank], stayers(&servers, rank));
            bundles[cache].push(Bundle { cache, holder, stayers, rank, seats });
        }
        bundles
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

    /// A voter that shares its cell with another serves a different one, whose pages are then
    /// wider.
    fn cellmates(&self, cache: usize, stayers: Stayers, server: usize) -> usize {
        let cell = |server| self.layouts[cache].cell_of(server);
        stayers.iter().filter(|&&it| cell(it).is_some() && cell(it) == cell(server)).count()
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
            let (loads, Seat { cache, rank, .. }) = (&self.loads, seat);
            let tenths = self.memory.tenths_with(server, self.charged_bytes(seat));
            let Scatter { new_pairs, excess, .. } = self.scatter(stayers, server);
            let harm = (failures(server), tenths >= NEARLY_FULL_TENTHS, excess);
            // A server with less memory than the others gets less than an equal part.
            let overfill = tenths.saturating_sub(self.usual_tenths.saturating_add(1));
            let [of_cache, of_all] =
                loads.shares(cache, server).map(|it| it.with_one_more().surplus());
            // A cache gets a step more of leeway than the whole, or its seats would scatter.
            let balance = (overfill, of_cache.saturating_sub(1), tenths, of_all);
            let company = (self.cellmates(cache, stayers, server), new_pairs);
            let load = (loads.of_cache(cache, server), loads.weight(server));
            (
                harm,
                balance,
                company,
                load,
                loads.of_rank(cache, server, rank),
                self.traffic.to(server),
            )
        };
        let lightest = || best.filter(is_up).min_by_key(burden);
        heir.or_else(lightest).filter(|&server| self.can_receive_now(server, bytes))
    }

    /// Takes replicas from the fullest servers, and any that it would part from their own domain.
    /// It takes of all caches in step, so that none gets the room that another needs. Returns
    /// whether it wants no more.
    ///
    /// A seat whose shard has begun to move since `bundles` were made is still waited for.
    fn fill(&mut self, server: usize, bundles: &[Vec<Bundle>], ages: &Ages) -> bool {
        let mut by_cache: Vec<Vec<Offer>> = vec![Vec::new(); bundles.len()];
        let (mut caches, mut is_sated) = (Vec::from_iter(0..bundles.len()), true);
        while let Some(cache) = self.loads.neediest(&caches, server) {
            if !self.can_receive_now(server, 0) {
                return false;
            }
            let choose = |offers: &[Offer]| {
                self.wanted(offers, server).find(|&(_, seat)| self.is_movable(seat, ages))
            };
            let offers = &mut by_cache[cache];
            *offers = self.rank(offers.iter().take(OFFERS_KEPT).map(|&(_, it)| it), server);
            let choice = choose(offers).filter(|(gain, _)| gain.new_pairs.0 == 0).or_else(|| {
                *offers = self.rank(bundles[cache].iter(), server);
                choose(offers)
            });
            match choice {
                Some((gain, seat)) if self.can_receive_now(server, self.bytes(seat)) => {
                    self.start(seat, server);
                    if gain.new_pairs.0 > 0 {
                        by_cache.iter_mut().for_each(Vec::clear);
                    }
                }
                Some(_) => return false,
                None => {
                    is_sated &= self.wanted(offers, server).next().is_none();
                    caches.retain(|&it| it != cache);
                }
            }
        }
        is_sated
    }

    /// Whether a server that wants no more can be called active.
    fn has_settled(&self, server: usize) -> bool {
        self.traffic.to(server) == 0
            && !self.is_shedding(server)
            && !self.could_part_a_moving_shard(server)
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
        let (&Bundle { cache, holder, stayers, rank, .. }, loads) = (bundle, &self.loads);
        let parted = self.clashes(stayers, holder).checked_sub(self.clashes(stayers, server))?;
        if holder == server
            || stayers.contains(&server)
            || parted == 0 && loads.worth(cache, rank, (holder, server)) == Worth::Nothing
        {
            return None;
        }
        let Scatter { new_pairs, excess, crowding } = self.scatter(stayers, server);
        let is_starved =
            self.may_exceed_peers && loads.shares(cache, server).into_iter().any(Share::is_starved);
        let shares @ [_, weight] = loads.shares(cache, holder);
        (parted > 0 || excess == 0 || is_starved).then(|| Gain {
            parted,
            can_spare: !shares.iter().any(|it| it.with_one_less().is_starved()),
            excess: Reverse(excess),
            surplus: weight.surplus(),
            cellmates: Reverse(self.cellmates(cache, stayers, server)),
            new_pairs: Reverse(new_pairs),
            crowding: Reverse(crowding),
            load: loads.of_cache(cache, holder),
            weight: loads.weight(holder),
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
        self.loads.remove(cache, from, rank);
        self.loads.add(cache, to, rank);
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
