//! What the servers say, and for how long things have been so.

use std::cell::LazyCell;
use std::collections::{BTreeMap, BTreeSet};
use std::net::SocketAddr;
use std::time::{Duration, Instant};

use futures_lite::future::block_on;
use oncue::{Client, ErrorKind, Outcome};
use oncue_cache::{
    CacheEntry, Capacity, MapSeen, MoveEntry, ReadCopyStatus, ReplicaStatus, ServerEntry,
    ServerState, ShardMap, admin,
};

use super::health::CatchUps;
use super::memory::Memory;
use super::plan::MOVE_PATIENCE;
use super::saved_moves::SavedMoves;
use crate::{Error, call_all, invalid};

/// A server that is busy refuses at once, so it is asked again. One that is far needs more time.
const ATTEMPTS: u32 = 2;
pub(super) const CALL_TIME: Duration = Duration::from_millis(200);
/// With four caches their answers are up to 4 MB.
const ASKED_AT_ONCE: usize = 128;

/// The replicas of every server that answered. Anyone else at its address counts as its silence.
#[derive(Default)]
pub struct Survey {
    /// By name.
    pub servers: BTreeMap<String, Vec<ReplicaStatus>>,
    /// What each of those servers can take.
    pub capacities: BTreeMap<String, Capacity>,
    /// The [usable bytes](admin::usable_disk_bytes) of each one's disk, or `None` if that answer
    /// was lost. They are asked only while shards must move.
    pub disks: BTreeMap<String, Option<u64>>,
    /// Nobody was asked that, so no move may start on this survey.
    pub skips_disks: bool,
    /// The caches that each of them started with. It can hold no shard of another.
    pub caches: BTreeMap<String, Vec<String>>,
    /// The map that each of them has read, of those that say.
    pub maps: BTreeMap<String, MapSeen>,
    /// How each of them does as a recorder. Release 0.2.0 does not say.
    pub recordings: BTreeMap<String, admin::Recording>,
    /// What each server said that denied this caller its status. It is not among the others.
    pub denials: BTreeMap<String, String>,
    /// Servers that did not answer, and were [found](Self::ask_after) to answer their peers.
    pub cut_off: BTreeSet<String>,
}

impl Survey {
    /// Asks all the map's servers. It blocks for 0.6 s for every 128 that are silent.
    pub fn take(client: &Client, map: &ShardMap) -> Self {
        Self::take_within(client, map, CALL_TIME)
    }

    /// The same, with this much time for the first attempt, and twice that for the second.
    pub fn take_within(client: &Client, map: &ShardMap, time: Duration) -> Self {
        let mut survey = block_on(Self::ask(client, map, &Vec::from_iter(&map.servers), time));
        survey.skips_disks = !(super::is_moving(map) || super::placing::has_work(map));
        if !survey.skips_disks {
            let takers = map.servers.iter().filter(|it| it.state.takes_shards());
            survey.measure_disks(&client.with_timeout(time), takers);
        }
        survey
    }

    /// Makes sure of those of these servers that it has missed. A busy one can miss a call, and the
    /// caller may be the one that is cut off, so it asks them again, and then their peers.
    pub fn ask_after(&mut self, client: &Client, map: &ShardMap, names: &[String]) {
        let named = Vec::from_iter(map.servers.iter().filter(|it| names.contains(&it.name)));
        block_on(self.ask_the_silent(client, map, &named, CALL_TIME));
        let silent = Vec::from_iter(names.iter().map(String::as_str).filter(|it| self.misses(it)));
        let (time, survey) = (2 * CALL_TIME, &*self);
        let client = client.with_timeout(time);
        self.cut_off = block_on(super::cuts::heard_by_peers(&client, (map, survey), &silent, time));
    }

    /// Fills in [`Self::disks`], for those of these servers that were heard.
    pub fn measure_disks<'a>(
        &mut self,
        client: &Client,
        servers: impl Iterator<Item = &'a ServerEntry>,
    ) {
        let heard = servers.filter(|it| self.hears(&it.name)).collect();
        self.disks = block_on(ask_each(heard, |at| admin::usable_disk_bytes(client, at)));
    }

    /// By name, the read copies of each server that was heard, or `None` if that answer was lost.
    pub fn read_copies(
        &self,
        client: &Client,
        map: &ShardMap,
    ) -> BTreeMap<String, Option<Vec<ReadCopyStatus>>> {
        let has_any = map.caches.iter().any(CacheEntry::has_read_copies);
        let heard = map.servers.iter().filter(|it| has_any && self.hears(&it.name)).collect();
        block_on(ask_each(heard, |at| admin::read_copies(client, at)))
    }

    pub(super) async fn ask(
        client: &Client,
        map: &ShardMap,
        servers: &[&ServerEntry],
        time: Duration,
    ) -> Self {
        let mut survey = Self::default();
        survey.ask_the_silent(client, map, servers, time).await;
        survey
    }

    async fn ask_the_silent(
        &mut self,
        client: &Client,
        map: &ShardMap,
        servers: &[&ServerEntry],
        time: Duration,
    ) {
        for attempt in 1..=ATTEMPTS {
            let client = client.with_timeout(time * attempt);
            let silent = servers.iter().filter(|it| !self.hears(&it.name));
            let calls = silent.map(async |it| (it, admin::report(&client, map, it).await));
            let calls = Vec::from_iter(calls);
            for (server, answer) in call_all(calls, ASKED_AT_ONCE).await {
                if let Outcome::Response(Err(error)) = &answer
                    && error.kind == ErrorKind::Denied
                {
                    self.denials.insert(server.name.clone(), error.to_string());
                } else if let Ok((replicas, capacity, caches, seen, recording)) =
                    answer.into_result()
                {
                    self.denials.remove(&server.name);
                    self.servers.insert(server.name.clone(), replicas);
                    self.capacities.insert(server.name.clone(), capacity);
                    self.caches.insert(server.name.clone(), caches);
                    self.maps.extend(seen.map(|seen| (server.name.clone(), seen)));
                    self.recordings.extend(recording.map(|it| (server.name.clone(), it)));
                }
            }
        }
    }

    /// Counts a slow disk as one without room. It seems well between its flushes, but a shard that
    /// depends on it in the place of the server `leaver` saves nothing in time.
    pub(super) async fn discount_slow_disks(
        &mut self,
        client: &Client,
        servers: &[&ServerEntry],
        leaver: &str,
    ) {
        let roomy = servers.iter().copied().filter(|it| self.has_disk_room(&it.name)).collect();
        let speeds = ask_each(roomy, |at| admin::disk_speed(client, at)).await;
        let save_time_max = save_time_max(&speeds, leaver);
        for (name, answer) in speeds {
            if let Some(speed) = answer {
                let is_slow = speed.has_stalled || speed.save_time > Some(save_time_max);
                self.capacities.entry(name).and_modify(|it| it.has_disk_room = !is_slow);
            } else {
                self.capacities.remove(&name);
            }
        }
    }

    /// Begins the servers' own exchange with those whose replicas are behind the map. They may have
    /// missed a move or an epoch, and have a map so old that it names nobody who knows.
    pub(super) fn tell_stragglers(&self, client: &Client, map: &ShardMap) {
        let news = |replica: &ReplicaStatus| {
            let (cache, shard) = (map.cache(&replica.cache).ok()?, replica.shard);
            let latest = (shard < cache.shards.len()).then(|| map.latest(cache, shard))?;
            latest.is_news_to(replica.latest()).then(|| (map.shard_id(cache, shard), latest))
        };
        let client = client.with_timeout(CALL_TIME);
        let tell = async |server: &ServerEntry| {
            let replicas = self.servers.get(&server.name).into_iter().flatten();
            let shards: Vec<_> = replicas.filter_map(news).collect();
            if !shards.is_empty() {
                // If it is lost, the next survey shows that.
                drop(admin::compare(&client, &map.cluster, server, &shards).await);
            }
        };
        block_on(call_all(map.servers.iter().map(tell).collect(), ASKED_AT_ONCE));
    }

    /// Whether a replica knows of a move that the map has neither recorded nor asked for.
    pub(crate) fn is_ahead_of(&self, map: &ShardMap) -> bool {
        self.servers.values().flatten().any(|ReplicaStatus { cache, shard, roster, .. }| {
            map.cache(cache).is_ok_and(|cache| {
                let recorded = cache.rosters.get(shard).map_or(0, |it| it.version);
                roster.version > recorded + u32::from(cache.moves.contains_key(shard))
            })
        })
    }

    /// Whether a roster that the map has yet to record names this server.
    pub fn has_unrecorded_replica(&self, map: &ShardMap, server: &ServerEntry) -> bool {
        self.servers.values().flatten().any(|ReplicaStatus { cache, shard, roster, .. }| {
            let recorded = |cache: &CacheEntry| cache.rosters.get(shard).map_or(0, |it| it.version);
            map.cache(cache).ok().is_none_or(|cache| roster.version > recorded(cache))
                && roster.members.iter().any(|member| member.server == server.id())
        })
    }

    /// The highest version of the map that a server has read, or zero.
    pub fn latest_version(&self) -> u64 {
        self.maps.values().map(|seen| seen.version).max().unwrap_or(0)
    }

    /// Fails if a server denied this caller its status, which must not be taken for silence.
    pub fn check_allowed(&self) -> Result<(), Error> {
        let denial = self.denials.first_key_value();
        denial.map_or(Ok(()), |(server, why)| {
            Err(invalid(format!("{server} denies its status: {why}")))
        })
    }

    /// Whether the server answered.
    pub fn hears(&self, server: &str) -> bool {
        self.servers.contains_key(server)
    }

    /// Whether the server gave no sign of life, not even a denial.
    pub fn misses(&self, server: &str) -> bool {
        !self.hears(server) && !self.denials.contains_key(server) && !self.cut_off.contains(server)
    }

    /// Why a shard cannot count on its replica on this server, if it cannot.
    pub(super) fn trouble(
        &self,
        server: &str,
        (cache, shard): (&CacheEntry, usize),
    ) -> Option<String> {
        let trouble = match self.capacities.get(server) {
            None => "does not answer",
            Some(capacity) if capacity.is_stopping => "is stopping",
            Some(capacity) if !capacity.has_disk_room => {
                "has a disk that is full or hangs, or is slow"
            }
            _ if self.replica(server, &cache.name, shard).is_some_and(|it| it.ready) => {
                return None;
            }
            _ => "is not ready",
        };
        Some(format!("{server} {trouble}"))
    }

    /// Whether the server answered, and did not start before the cache was added.
    pub(super) fn can_hold(&self, server: &str, cache: &str) -> bool {
        self.hears(server)
            && self.caches.get(server).is_none_or(|known| known.iter().any(|it| it == cache))
    }

    /// Whether the server has said that it cannot read the map's format. It then hears of no move.
    pub(super) fn is_too_old(&self, server: &str, map: &ShardMap) -> bool {
        self.capacities.get(server).is_some_and(|capacity| capacity.newest_format < map.format())
    }

    pub(super) fn has_disk_room(&self, server: &str) -> bool {
        self.capacities.get(server).is_some_and(|capacity| capacity.has_disk_room)
    }

    /// Whether the server has said that its disk takes no replica at all. One that has yet to look
    /// at its disk says that too.
    pub(super) fn lacks_disk(&self, server: &str) -> bool {
        self.hears(server)
            && (!self.has_disk_room(server) || self.disks.get(server) == Some(&Some(0)))
    }

    /// Whether the server was asked how much disk it has, and did not answer.
    pub(super) fn is_disk_unknown(&self, server: &str) -> bool {
        self.disks.get(server) == Some(&None)
    }

    /// What a server said of its replica of a shard.
    pub fn replica(&self, server: &str, cache: &str, shard: usize) -> Option<&ReplicaStatus> {
        self.servers.get(server)?.iter().find(|it| it.cache == cache && it.shard == shard)
    }

    /// The replicas that lead and are ready, by cache and shard.
    pub fn leaders(&self) -> BTreeMap<(&str, usize), &ReplicaStatus> {
        let mut leaders: Vec<_> = self.servers.values().flatten().collect();
        leaders.retain(|replica| replica.leads && replica.ready);
        // A deposed leader may not know it yet. Of two, the later is kept.
        leaders.sort_by_key(|replica| replica.log_end);
        leaders.into_iter().map(|it| ((it.cache.as_str(), it.shard), it)).collect()
    }
}

/// The longest that a disk may take to save, if it is to stand in for that of `leaver`. Where that
/// one is about as slow, the clients must have longer timeouts already.
fn save_time_max(speeds: &BTreeMap<String, Option<admin::DiskSpeed>>, leaver: &str) -> Duration {
    /// What the default timeout of a write leaves for it.
    const SAVE_TIME_MAX: Duration = Duration::from_millis(8);
    let time_of = |speed: &Option<admin::DiskSpeed>| speed.as_ref()?.save_time;
    let mut times = Vec::from_iter(speeds.values().filter_map(time_of));
    times.sort_unstable();
    let usual = times.get(times.len().saturating_sub(1) / 2).copied();
    SAVE_TIME_MAX.max(3 * speeds.get(leaver).and_then(time_of).or(usual).unwrap_or_default())
}

/// By name, each server's answer, or `None` if it gave none.
async fn ask_each<T, Call: Future<Output = Outcome<T>>>(
    mut unsure: Vec<&ServerEntry>,
    call: impl Fn(SocketAddr) -> Call,
) -> BTreeMap<String, Option<T>> {
    let mut answers = BTreeMap::new();
    for _ in 0..ATTEMPTS {
        let asked = std::mem::take(&mut unsure).into_iter();
        let calls = Vec::from_iter(asked.map(async |it| (it, call(it.address).await)));
        for (server, outcome) in call_all(calls, ASKED_AT_ONCE).await {
            match outcome {
                Outcome::Response(Ok(answer)) => {
                    answers.insert(server.name.clone(), Some(answer));
                }
                _ => unsure.push(server),
            }
        }
    }
    answers.extend(unsure.iter().map(|server| (server.name.clone(), None)));
    answers
}

/// A cache, a shard, and the version of the roster that its move starts from.
type MoveKey = (String, usize, u32);

/// By one steward's own clock, and from when it first looked. So a new one waits longer, never
/// less.
#[derive(Default)]
pub(super) struct Ages {
    /// For how long each server has been silent, or unready and making no progress.
    stalls: BTreeMap<String, Duration>,
    catch_ups: CatchUps,
    pub(super) saved_moves: SavedMoves,
    moves: BTreeMap<MoveKey, Duration>,
    /// By newcomer, and then by cache and shard, when a move to it was last seen to be stuck.
    failures: BTreeMap<String, BTreeMap<(String, usize), Instant>>,
    updated_at: Option<Instant>,
}

/// A steward that was paused saw nothing meanwhile, so that time does not count.
const STEP_MAX: Duration = Duration::from_secs(3);
/// For how long a newcomer that could not be filled is the last choice.
const FAILURE_MEMORY: Duration = Duration::from_secs(300);

impl Ages {
    pub(super) fn update(&mut self, map: &ShardMap, survey: &Survey, now: Instant) {
        let step = self.updated_at.replace(now).map_or(Duration::ZERO, |at| STEP_MAX.min(now - at));
        let awaited = map.servers.iter().filter(|server| server.state != ServerState::Gone);
        let stalled = awaited.filter(|server| self.catch_ups.is_stalled(map, survey, &server.name));
        self.stalls = aged(&self.stalls, stalled.map(|server| server.name.clone()), step);
        let (leaders, memory) = (survey.leaders(), LazyCell::new(|| Memory::new(map, survey)));
        // A filled newcomer waits for a replica that is away. To call its move off would only
        // throw the copy away, and a repair of that replica does so if it comes to one. No move
        // waits for its own leaver.
        let is_sound = |cache: &CacheEntry, shard: usize, entry: &MoveEntry| {
            let name = |server: usize| &map.servers[server].name;
            let leaver = name(cache.shards[shard][entry.rank]);
            leaders.get(&(cache.name.as_str(), shard)).is_some_and(|leader| {
                let has_agreed = leader.roster.version > map.roster(cache, shard).version;
                let waits_for_member = !has_agreed && leader.unheard.iter().any(|it| it != leaver);
                // A newcomer that cannot save its snapshot tries for ever, and its disk seems well.
                let fits = cache.is_volatile() || !memory.is_disk_overbooked(entry.to);
                leader.is_filling && fits || waits_for_member && survey.hears(name(entry.to))
            })
        };
        let stuck = map.caches.iter().flat_map(|cache| {
            let stuck = cache.moves.iter().filter(|(shard, it)| !is_sound(cache, **shard, it));
            stuck.map(|(&shard, _)| (cache.name.clone(), shard, map.roster(cache, shard).version))
        });
        self.moves = aged(&self.moves, stuck, step);
        self.note_failures(map, now);
        self.saved_moves.update(map, survey);
    }

    /// Well before a move is overdue, since another steward may be the one to call it off.
    fn note_failures(&mut self, map: &ShardMap, now: Instant) {
        self.failures.retain(|_, shards| {
            shards.retain(|_, at| now - *at < FAILURE_MEMORY);
            !shards.is_empty()
        });
        let long_stuck = self.moves.iter().filter(|(_, age)| **age > MOVE_PATIENCE / 2);
        for ((name, shard, _), _) in long_stuck {
            if let Some(entry) = map.cache(name).ok().and_then(|cache| cache.moves.get(shard)) {
                let shards = self.failures.entry(map.servers[entry.to].name.clone()).or_default();
                shards.insert((name.clone(), *shard), now);
            }
        }
    }

    /// When a move of this shard to the server last failed, and whether that of any shard has.
    pub(super) fn failures(&self, to: &str, cache: &str, shard: usize) -> (Option<Instant>, bool) {
        let shards = self.failures.get(to);
        (shards.and_then(|it| it.get(&(cache.into(), shard)).copied()), shards.is_some())
    }

    pub(super) fn has_failed_a_move(&self, to: &str) -> bool {
        self.failures.contains_key(to)
    }

    pub(super) fn of_stall(&self, server: &str) -> Option<Duration> {
        self.stalls.get(server).copied()
    }

    /// The time since a move was asked for, or since its newcomer was last being filled or waiting
    /// for another replica.
    pub(super) fn of_move(&self, cache: &str, shard: usize, version: u32) -> Duration {
        self.moves.get(&(cache.into(), shard, version)).copied().unwrap_or_default()
    }
}

fn aged<Key: Ord>(
    before: &BTreeMap<Key, Duration>,
    keys: impl Iterator<Item = Key>,
    step: Duration,
) -> BTreeMap<Key, Duration> {
    let with_age = |key| {
        let age = before.get(&key).map_or(Duration::ZERO, |age| *age + step);
        (key, age)
    };
    keys.map(with_age).collect()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_disk_is_too_slow_only_if_it_is_also_far_slower_than_the_one_that_leaves() {
        let allowed_ms = |times_ms: [Option<u64>; 3]| {
            let speed = |ms: Option<u64>| {
                Some(admin::DiskSpeed {
                    has_stalled: false,
                    save_time: ms.map(Duration::from_millis),
                })
            };
            let speeds = ["s0", "s1", "s2"].map(String::from).into_iter().zip(times_ms.map(speed));
            save_time_max(&speeds.collect(), "s0").as_millis()
        };
        assert_eq!(allowed_ms([Some(1), Some(1), Some(50)]), 8);
        assert_eq!(allowed_ms([None, Some(1), Some(50)]), 8);
        assert_eq!(allowed_ms([Some(40), Some(45), Some(50)]), 120);
        assert_eq!(allowed_ms([None, Some(45), Some(50)]), 135);
    }
}
