//! Founding shards, and forcing one that has stopped to go on.
//!
//! A shard that has had an epoch takes a new [`Epoch`] from the map, in one atomic change, and that
//! is then given to one replica. If the second step is lost, the shard stays stopped until the
//! command is run again. A new shard takes the steps in the other order: see
//! [`found`](crate::found).

use std::collections::BTreeMap;
use std::time::{Duration, Instant, UNIX_EPOCH};

use futures_lite::future::block_on;
use oncue::{Client, Outcome};
use oncue_cache::{
    CacheEntry, Disk, Epoch, NewEpoch, REPLICAS_MAX, ReplicaStatus, Roster, ShardMap, admin,
};
use rand::rngs::OsRng;
use rand::{Rng, TryRngCore};

use crate::steward::Survey;
use crate::{Error, MapSource, invalid};

/// How long a server has to take an epoch.
const ORDER_TIME: Duration = Duration::from_secs(2);
/// Each order is repeated until its replica has flushed it.
const SHARDS_TOLD_AT_ONCE: usize = 512;
const POLL_INTERVAL: Duration = Duration::from_millis(20);

/// A shard that begins again with nothing may do so from an early copy of its map. Its roster skips
/// this many versions, so that no server which is left over from before can know of a later one.
const MOVES_OUTRANKED: u32 = 1 << 16;

/// That copy may be used twice, so the version is also at least the clock's count of seconds, which
/// rises faster than a shard moves. However wrong the clock is, it leaves a billion versions.
fn version_by_the_clock() -> u32 {
    UNIX_EPOCH.elapsed().unwrap_or_default().as_secs().min(3 << 30) as u32
}

/// A replica whose log can be made the start of a new epoch, by [`begin`].
#[derive(Clone)]
pub struct Choice {
    /// The replica, as it was seen.
    pub replica: ReplicaStatus,
    /// The shard's other servers that did not answer.
    pub silent: Vec<String>,
    /// The shard has had an epoch before, so saved writes may be lost.
    pub is_lossy: bool,
    /// The other replicas that answered and have data, as they were seen.
    pub others: Vec<ReplicaStatus>,
    /// A replica that is moving in or out and has further entries, which are copied first.
    pub donor: Option<ReplicaStatus>,
    /// What the map said of the shard. The choice is void if that changes.
    in_map: (Epoch, Roster),
    /// The latest that anyone knew, whose members were counted. The replica's own may be older.
    roster: Roster,
    pub(crate) epoch: Epoch,
}

/// A shard's replicas that answered, and the servers of those that did not.
fn members<'a>(
    map: &ShardMap,
    survey: &'a Survey,
    (cache, shard): (&CacheEntry, usize),
    roster: Roster,
) -> (Vec<&'a ReplicaStatus>, Vec<String>) {
    let (mut heard, mut silent) = (Vec::new(), Vec::new());
    let is_member = |id| roster.members.iter().any(|member| member.server == id);
    for server in map.servers.iter().filter(|server| is_member(server.id())) {
        match survey.replica(&server.name, &cache.name, shard) {
            Some(replica) => heard.push(replica),
            None => silent.push(server.name.clone()),
        }
    }
    (heard, silent)
}

/// Every replica that answered, whether or not the map lists it, by cache and shard.
pub(crate) struct AllReplicas<'a>(BTreeMap<(&'a str, usize), Vec<&'a ReplicaStatus>>);

impl<'a> AllReplicas<'a> {
    pub(crate) fn new(survey: &'a Survey) -> Self {
        let mut by_shard = BTreeMap::<_, Vec<_>>::new();
        for replica in survey.servers.values().flatten() {
            by_shard.entry((&*replica.cache, replica.shard)).or_default().push(replica);
        }
        Self(by_shard)
    }

    pub(crate) fn of(
        &self,
        cache: &'a str,
        shard: usize,
    ) -> impl Iterator<Item = &'a ReplicaStatus> + Clone {
        self.0.get(&(cache, shard)).into_iter().flatten().copied()
    }
}

/// Even the map in etcd may be from a backup, so all who could know of a later move must answer.
pub(crate) fn silent_active<'a>(
    map: &'a ShardMap,
    survey: &Survey,
) -> impl Iterator<Item = &'a String> {
    let active = map.servers.iter().filter(|it| it.state.takes_shards());
    active.map(|it| &it.name).filter(|name| !survey.hears(name))
}

/// Before a log is given up, so must those that repair has given up. Such a server may run beside a
/// cut-off pair, and give it warrants by an old map.
pub(crate) fn silent_witnesses<'a>(
    map: &'a ShardMap,
    survey: &Survey,
) -> impl Iterator<Item = &'a String> {
    map.unreleased().map(|it| &it.name).filter(|name| !survey.hears(name))
}

/// The shards whose replicas all answer and all are empty, and the silent servers that may have
/// data of some shard. Nothing may be founded until there are none of those.
pub fn empty_shards(map: &ShardMap, survey: &Survey) -> (Vec<Choice>, Vec<String>) {
    let (mut choices, mut awaited) = (Vec::new(), Vec::new());
    let replicas = AllReplicas::new(survey);
    // They are awaited from the first empty shard on.
    let mut witnesses = silent_active(map, survey).cloned().fuse();
    for cache in &map.caches {
        for (shard, servers) in cache.shards.iter().enumerate() {
            let in_map = (cache.epoch(shard), map.roster(cache, shard));
            let (heard, silent) = members(map, survey, (cache, shard), in_map.1);
            let mut all = replicas.of(&cache.name, shard);
            if heard.iter().any(|it| it.log_end.1 > 0)
                || cache.is_volatile() && in_map.0.number > 0
                || all.any(|it| it.roster.version > in_map.1.version)
            {
                continue;
            }
            awaited.extend(&mut witnesses);
            let first = heard.iter().find(|it| it.server == map.servers[servers[0]].name);
            match first.filter(|_| silent.is_empty()) {
                Some(first) => choices.extend(Choice::new(first, &heard, silent, in_map, in_map.1)),
                None => awaited.extend(silent),
            }
        }
    }
    awaited.sort_unstable();
    awaited.dedup();
    (choices, awaited)
}

const CAN_GO_ON: &str = "can go on by itself; wait, and look at its status again";
const USED_UP: &str = "has used up its epochs";

fn too_few(silent: &[String]) -> String {
    format!("has too few replicas; start {}, with an empty disk if need be", silent.join(" or "))
}

/// Checks that a shard has stopped, and that `server` has the best of the replicas that answer.
/// Of logs that have diverged, any may be chosen.
pub fn choose(
    map: &ShardMap,
    survey: &Survey,
    (name, shard): (&str, usize),
    server: &str,
) -> Result<Choice, Error> {
    let decline = |why: String| Err(invalid(format!("{name}/{shard} {why}; nothing was changed")));
    let cache = map.cache(name)?;
    let Some(replicas) = cache.shards.get(shard).map(|servers| servers.len()) else {
        return decline(format!("does not exist; use one from 0 to {}", cache.shards.len() - 1));
    };
    map.server_index(server)?;
    // A leaver does not help such a shard to begin again, and only a leader ends a move.
    if cache.is_volatile() && map.wish(cache, shard).is_none() {
        return decline(
            "is volatile, and begins again by itself once most of its servers run".into(),
        );
    }
    let in_map = (cache.epoch(shard), map.roster(cache, shard));
    let answered = AllReplicas::new(survey);
    let all = answered.of(name, shard);
    // The shard may have made the move that the map asks for, but no other.
    let version_max = in_map.1.version + u32::from(map.wish(cache, shard).is_some());
    if let Some(witness) = all.clone().find(|it| it.roster.version > version_max) {
        return decline(format!("has moved, as {} knows; get the latest map", witness.server));
    }
    let rosters = all.clone().map(|it| it.roster).chain([in_map.1]);
    let roster = rosters.max_by_key(|roster| roster.version).unwrap_or(in_map.1);
    let (heard, silent) = members(map, survey, (cache, shard), roster);
    if let Some(witness) = silent_witnesses(map, survey).find(|name| !silent.contains(name)) {
        return decline(format!(
            "may have moved to, or be served on the word of, {witness}, which is silent; start that, \
             or if it is off for good, run `oncue cluster drain {witness} --no-wait`"
        ));
    }
    let Some(chosen) = heard.iter().find(|it| it.server == server) else {
        return decline(format!("has no running replica on {server}; see `oncue shard status`"));
    };
    if cache.is_volatile() {
        if silent.is_empty() || all.clone().any(|it| it.ready) {
            return decline(CAN_GO_ON.into());
        }
        if heard.len() <= replicas / 2 {
            return decline(too_few(&silent));
        }
        // It begins with nothing, so no log is better than another.
        let choice = Choice::new(chosen, &heard, silent, in_map, roster);
        return choice.map_or_else(|| decline(USED_UP.into()), Ok);
    }
    // The others may go on beside a log that differs, and it may still be the one to keep.
    let can_go_on = all.clone().any(|it| it.ready) || heard.iter().any(|it| !it.needs_operator);
    if can_go_on && !chosen.has_diverged {
        return decline(CAN_GO_ON.into());
    }
    let better = heard.iter().filter(|it| is_ahead(it, chosen) && !are_rivals(it, chosen));
    if let Some(better) = better.max_by_key(|it| (it.written_in, it.log_end)) {
        return decline(format!("has a more advanced log on {}; trust that one", better.server));
    }
    // One that is moving in or out has no vote, but it may have the last copy of a write.
    let movers = all.filter(|it| heard.iter().all(|member| member.server != it.server));
    let donor =
        movers.filter(|it| is_ahead(it, chosen)).max_by_key(|it| (it.written_in, it.log_end));
    if let Some(donor) = donor.filter(|it| !can_extend(it, chosen)) {
        return decline(advice_on(donor));
    }
    if heard.len() <= replicas / 2 || chosen.log_end.1 == 0 && !silent.is_empty() {
        return decline(too_few(&silent));
    }
    match Choice::new(chosen, &heard, silent, in_map, roster) {
        Some(choice) => Ok(Choice { donor: donor.cloned(), ..choice }),
        None => decline(USED_UP.into()),
    }
}

/// Whether one log is known to be more advanced than another. What counts is the epoch in which its
/// last entry was written, and not the replica's, whose log may end before that epoch began.
fn is_ahead(one: &ReplicaStatus, other: &ReplicaStatus) -> bool {
    if one.epoch == other.epoch || one.log_end.1 == 0 || other.log_end.1 == 0 {
        return one.log_end > other.log_end;
    }
    (one.written_in.0, one.log_end) > (other.written_in.1, other.log_end)
}

/// Whether two logs have forked, so that each may have saved writes that the other lacks. That is
/// also so if two copies of the map have handed out one epoch's number.
fn are_rivals(one: &ReplicaStatus, other: &ReplicaStatus) -> bool {
    let earliest = one.written_in.0.max(other.written_in.0);
    let are_twins =
        one.epoch != other.epoch && [one, other].map(|it| it.epoch.number) == [earliest; 2];
    (one.has_diverged || other.has_diverged || are_twins)
        && earliest <= one.written_in.1.min(other.written_in.1)
        && one.log_end.1.min(other.log_end.1) > 0
}

/// Whether `donor` still has all the entries that `chosen` may lack of its log.
fn can_extend(donor: &ReplicaStatus, chosen: &ReplicaStatus) -> bool {
    donor.epoch == chosen.epoch
        && !are_rivals(donor, chosen)
        && chosen.log_end.1 > 0
        && donor.log_start <= chosen.applied + 1
}

fn advice_on(ReplicaStatus { server, .. }: &ReplicaStatus) -> String {
    format!(
        "has a more advanced log on {server}, which it is moving to or from; stop {server}, save \
         its keys with `oncue shard export`, and run `oncue cluster drain {server} --no-wait`"
    )
}

impl Choice {
    fn new(
        replica: &ReplicaStatus,
        heard: &[&ReplicaStatus],
        silent: Vec<String>,
        in_map: (Epoch, Roster),
        roster: Roster,
    ) -> Option<Self> {
        // A replica, or its server's map, is ahead of a map that is an old copy.
        let latest =
            heard.iter().map(|it| it.epoch.max(it.latest_epoch)).fold(in_map.0, Epoch::max);
        // A nonce of 0 would make `Epoch::FIRST`, which no map names.
        let nonce = OsRng.unwrap_err().random_range(1..=u32::MAX);
        let (epoch, is_lossy) = (latest.next(nonce)?, latest != Epoch::default());
        let others = heard.iter().filter(|it| it.server != replica.server && it.log_end.1 > 0);
        let others = others.copied().cloned().collect();
        let (replica, donor) = (replica.clone(), None);
        Some(Self { replica, others, donor, silent, is_lossy, in_map, roster, epoch })
    }

    /// The other replicas that answered, and whose logs are not known to be behind the chosen one.
    pub fn rivals(&self) -> impl Iterator<Item = &ReplicaStatus> {
        let chosen = &self.replica;
        self.others.iter().filter(move |it| {
            let may_be_ahead =
                (it.written_in.1, it.log_end) > (chosen.written_in.0, chosen.log_end);
            are_rivals(it, chosen) || it.epoch != chosen.epoch && may_be_ahead
        })
    }

    /// Whether two other replicas may still run. Two with whole logs that have answered leave no
    /// pair elsewhere, unless one is a copy of a disk.
    pub fn may_overrule_a_pair(&self) -> bool {
        let is_whole = |it: &&ReplicaStatus| it.disk == Disk::Whole && it.log_end.1 > 0;
        self.others.iter().chain([&self.replica]).filter(is_whole).count() < 2
    }

    /// Writes the epoch in the map. It may be shown its own result.
    fn record_epoch(&self, map: &mut ShardMap) -> Result<(), Error> {
        let ReplicaStatus { cache: name, shard, .. } = &self.replica;
        let cache = map.cache(name)?;
        let in_map = (cache.epoch(*shard), map.roster(cache, *shard));
        if in_map != self.in_map && in_map.0 != self.epoch {
            return Err(invalid(format!("{name}/{shard} has just changed in the map; look again")));
        }
        let cache = map.caches.iter_mut().find(|it| it.name == *name).expect("it was just found");
        cache.epochs.resize(cache.shards.len(), Epoch::default());
        cache.epochs[*shard] = self.epoch;
        Ok(())
    }

    /// The same, and cancels any move.
    fn record(&self, map: &mut ShardMap) -> Result<(), Error> {
        self.record_epoch(map)?;
        let (ReplicaStatus { cache: name, shard, .. }, roster) = (&self.replica, self.roster);
        let cache = map.cache(name)?;
        if map.roster(cache, *shard) != self.in_map.1 {
            return Ok(());
        }
        let wish = map.wish(cache, *shard);
        let index = map.caches.iter().position(|it| it.name == *name).expect("it was just found");
        wish.into_iter()
            .for_each(|wish| map.record(index, *shard, roster.cancelling(wish, self.epoch)));
        if self.replica.log_end.1 == 0 && map.caches[index].shards[*shard].len() == REPLICAS_MAX {
            let version =
                roster.version.saturating_add(MOVES_OUTRANKED).max(version_by_the_clock());
            map.record(index, *shard, Roster { version, epoch: self.epoch, ..roster });
        }
        Ok(())
    }

    /// Has the chosen replica copy the donor's last entries, by telling it to await the epoch.
    /// The move stays in the map until then, or the donor's server would set its replica aside.
    fn copy_from_donor(&self, source: &MapSource, client: &Client) -> Result<(), Error> {
        let Some(donor) = &self.donor else { return Ok(()) };
        let ReplicaStatus { cache, shard, shard_id, server, .. } = &self.replica;
        let map = source.edit(|map| self.record_epoch(map))?;
        block_on(self.tell(&self.replica, false, &map, client))?;
        let server = &map.servers[map.server_index(server)?];
        let (mut log_end, mut grown_at) = (self.replica.log_end, Instant::now());
        while log_end < donor.log_end {
            if grown_at.elapsed() > ORDER_TIME {
                return Err(invalid(format!(
                    "{} could not copy the last entries of {}, so the shard is still stopped. Run \
                     this again if the two could not reach each other. Otherwise {cache}/{shard} {}",
                    server.name,
                    donor.server,
                    advice_on(donor)
                )));
            }
            std::thread::sleep(POLL_INTERVAL);
            let report = block_on(admin::report(client, &map, server)).into_result();
            let mut replicas = report.into_iter().flat_map(|(replicas, ..)| replicas);
            if let Some(grown) =
                replicas.find(|it| it.shard_id == *shard_id && it.log_end > log_end)
            {
                (log_end, grown_at) = (grown.log_end, Instant::now());
            }
        }
        Ok(())
    }

    /// The chosen replica comes last, so that no majority is left in the old epoch when it begins.
    pub(crate) async fn tell_all(&self, map: &ShardMap, client: &Client) -> Result<(), Error> {
        for replica in &self.others {
            self.tell(replica, false, map, client).await?;
        }
        self.tell(&self.replica, true, map, client).await
    }

    /// Orders a replica to begin the epoch, or else to await it.
    async fn tell(
        &self,
        replica: &ReplicaStatus,
        begins: bool,
        map: &ShardMap,
        client: &Client,
    ) -> Result<(), Error> {
        let ReplicaStatus { cache: name, shard, server, .. } = replica;
        let (cache, address) = (map.cache(name)?, map.servers[map.server_index(server)?].address);
        let (roster, seen) = (Some(map.roster(cache, *shard)), replica.last_entry());
        let (order, started) = (NewEpoch { epoch: self.epoch, roster, seen }, Instant::now());
        let shard_id = map.shard_id(cache, *shard);
        let why = loop {
            let outcome = match begins {
                true => admin::begin_epoch(client, address, shard_id, order).await,
                false => admin::await_epoch(client, address, shard_id, order).await,
            };
            match outcome {
                Outcome::Response(Ok(true)) => return Ok(()),
                Outcome::Response(Err(error)) => break error.to_string(),
                // After a timeout it may have begun the epoch, and even lost its disk since.
                Outcome::Busy(_) | Outcome::Response(Ok(false))
                    if started.elapsed() < ORDER_TIME => {}
                Outcome::Response(Ok(false)) => {
                    break "its disk is slow, or is busy with a snapshot".into();
                }
                Outcome::Busy(_) | Outcome::Timeout => break "it did not answer".into(),
            }
        };
        let flag = if self.is_lossy { " with --force" } else { "" };
        Err(invalid(format!(
            "{server} may not have taken the new epoch of {name}/{shard} ({why}); \
             if `oncue shard status` shows it stopped, run this again{flag}"
        )))
    }
}

/// Begins a new epoch from each of these replicas. Any other log of their shards that is not a
/// prefix of theirs is set aside, so **the writes that only those had are lost to the shard**.
pub fn begin(source: &MapSource, client: &Client, choices: &[Choice]) -> Result<(), Error> {
    let client = client.with_timeout(ORDER_TIME);
    let choices = &mut choices.to_vec()[..];
    crate::versions::skip_lost_versions(source, &client, choices)?;
    choices.iter().try_for_each(|choice| choice.copy_from_donor(source, &client))?;
    let map = source.edit(|map| choices.iter().try_for_each(|choice| choice.record(map)))?;
    // The pair's map may be from before a drain, and still have a quorum of recorders.
    let may_have_warrantors =
        map.etcd.is_some() || map.has_format_13() && map.servers.len() > REPLICAS_MAX;
    if may_have_warrantors && choices.iter().any(Choice::may_overrule_a_pair)
        || map.warrant_need() == oncue_store::WarrantNeed::Always
    {
        fence(source, &map, &client, choices)?;
    }
    tell_shards(&map, &client, choices)
}

/// Returns once no replica that is out of reach can still serve an earlier epoch.
fn fence(
    source: &MapSource,
    map: &ShardMap,
    client: &Client,
    choices: &[Choice],
) -> Result<(), Error> {
    let mut shards = Vec::new();
    for choice in choices.iter().filter(|it| it.is_lossy && !it.replica.is_volatile) {
        let has_data = |it: &&ReplicaStatus| it.log_end.1 > 0;
        for replica in choice.others.iter().chain([&choice.replica]).filter(has_data) {
            block_on(choice.tell(replica, false, map, client))?;
        }
        shards.push((map.cache(&choice.replica.cache)?, choice.replica.shard));
    }
    if shards.is_empty() {
        Ok(())
    } else {
        crate::fencing::outwait_warrants(source, client, map, &shards)
    }
}

/// One shard's failure does not keep the others from being told.
pub(crate) fn tell_shards(
    map: &ShardMap,
    client: &Client,
    choices: &[Choice],
) -> Result<(), Error> {
    let client = client.with_timeout(ORDER_TIME);
    let orders = choices.iter().map(|choice| choice.tell_all(map, &client)).collect();
    block_on(crate::call_all(orders, SHARDS_TOLD_AT_ONCE)).into_iter().collect()
}

#[cfg(test)]
mod tests {
    use oncue_cache::ServerEntry;

    use super::*;

    /// One shard on the first three of four servers.
    fn map() -> ShardMap {
        let entry = |it: u16| ServerEntry::new(format!("s{it}"), ([10, 0, 0, 1], 1 + it).into());
        let mut map = ShardMap::spread((0..3).map(entry).collect(), &["a"], 1);
        map.servers.push(entry(3));
        map
    }

    /// The first servers answer, each with a stopped replica of this epoch and last index.
    fn survey(map: &ShardMap, logs: &[(u32, u64)]) -> Survey {
        let mut survey = Survey::default();
        for (server, &(number, index)) in map.servers.iter().zip(logs) {
            let replica = ReplicaStatus {
                cache: "a".into(),
                shard: 0,
                shard_id: map.shard_id(&map.caches[0], 0),
                server: server.name.clone(),
                ready: false,
                leads: false,
                disk: if index == 0 { Disk::Empty } else { Disk::Whole },
                epoch: Epoch { number, ..Epoch::FIRST },
                latest_epoch: Epoch::FIRST,
                is_map_founded: true,
                needs_operator: true,
                has_diverged: false,
                log_end: (index.min(1), index),
                written_in: (1, 1),
                log_start: index + 1,
                applied: index,
                lag: 0,
                snapshot_chunks: 0,
                keys: index,
                memory_bytes: 0,
                roster: map.roster(&map.caches[0], 0),
                quota_bytes: None,
                is_volatile: false,
                evictions: 0,
                is_member: true,
                unheard: Vec::new(),
                is_filling: false,
                problem: None,
                state: Default::default(),
            };
            survey.servers.insert(server.name.clone(), vec![replica]);
        }
        survey
    }

    /// s0 was trusted, and lost its disk before it had filled s1. Then s2 came back.
    #[test]
    fn an_empty_replica_of_a_later_epoch_is_not_trusted_over_an_intact_one() {
        let map = map();
        let mut survey = survey(&map, &[(2, 0), (2, 0), (1, 50)]);
        survey.servers.insert("s3".into(), Vec::new());
        let accepted = ["s0", "s1", "s2"].map(|it| choose(&map, &survey, ("a", 0), it).is_ok());
        assert_eq!(accepted, [false, false, true]);
    }

    /// The same, but s1 has a log that ends here. s2's ends at term 7, index 50. Returns the
    /// servers that are accepted, each with those that the operator is warned of.
    fn accepted(disk: Disk, log_end: (u64, u64), written_in: (u32, u32)) -> String {
        let map = map();
        let mut survey = survey(&map, &[(2, 0), (2, log_end.1), (1, 50)]);
        survey.servers.insert("s3".into(), Vec::new());
        let filled = &mut survey.servers.get_mut("s1").unwrap()[0];
        (filled.disk, filled.log_end, filled.written_in) = (disk, log_end, written_in);
        survey.servers.get_mut("s2").unwrap()[0].log_end.0 = 7;
        let choices = ["s0", "s1", "s2"].map(|it| choose(&map, &survey, ("a", 0), it));
        let describe = |choice: Choice| {
            let rivals =
                String::from_iter(choice.rivals().map(|it| format!(" over {}", it.server)));
            choice.replica.server + &rivals
        };
        Vec::from_iter(choices.into_iter().flatten().map(describe)).join(", ")
    }

    #[test]
    fn a_half_filled_replica_of_a_later_epoch_is_not_trusted_over_an_intact_one() {
        for disk in [Disk::Empty, Disk::Damaged, Disk::Whole] {
            assert_eq!(accepted(disk, (1, 20), (1, 1)), "s2");
            assert_eq!(accepted(disk, (7, 49), (1, 1)), "s2");
            assert_eq!(accepted(disk, (7, 51), (1, 1)), "s1");
        }
    }

    #[test]
    fn an_overruled_log_is_not_trusted_over_a_shorter_one_with_later_writes() {
        let term = Epoch { number: 2, ..Epoch::FIRST }.first_term() + 1;
        for disk in [Disk::Empty, Disk::Damaged, Disk::Whole] {
            assert_eq!(accepted(disk, (term, 20), (2, 2)), "s1");
            assert_eq!(accepted(disk, (term, 51), (2, 2)), "s1");
        }
    }

    #[test]
    fn a_log_of_format_11_that_may_have_later_writes_is_never_given_up_in_silence() {
        for disk in [Disk::Empty, Disk::Damaged] {
            assert_eq!(accepted(disk, (1, 20), (1, 2)), "s1 over s2, s2 over s1");
            assert_eq!(accepted(disk, (7, 51), (1, 2)), "s1");
        }
        assert_eq!(accepted(Disk::Whole, (1, 20), (2, 2)), "s1");
    }

    #[test]
    fn a_log_that_damage_has_cut_back_to_before_its_epoch_is_not_trusted_over_an_intact_one() {
        let map = map();
        let mut survey = survey(&map, &[(2, 0), (2, 20), (1, 50)]);
        survey.servers.insert("s3".into(), Vec::new());
        survey.servers.get_mut("s1").unwrap()[0].disk = Disk::Damaged;
        assert!(choose(&map, &survey, ("a", 0), "s1").is_err());
    }

    /// s0 and s1 lost their disks while s3, which was filled, waited for s2.
    #[test]
    fn a_replica_is_not_trusted_over_a_newcomer_that_has_more() {
        let map = map();
        let trust = |newcomer| {
            let survey = survey(&map, &[(0, 0), (0, 0), (1, 50), (1, newcomer)]);
            choose(&map, &survey, ("a", 0), "s2").map(drop).map_err(|error| error.to_string())
        };
        assert!(trust(51).unwrap_err().contains("more advanced log on s3"));
        assert_eq!(trust(50), Ok(()));
    }

    /// s2 has moved to s3, and s0 died when only s2 had its last entries.
    #[test]
    fn a_leaver_that_is_ahead_gives_its_last_entries_or_holds_up_the_choice() {
        let mut map = map();
        let entry = oncue_cache::MoveEntry { rank: 2, to: 3, is_called_off: false };
        map.caches[0].moves.insert(0, entry);
        let trust = |log_start, newcomer: (Disk, u64)| {
            let mut survey = survey(&map, &[(1, 55), (1, 51), (1, 55), (1, newcomer.1)]);
            survey.servers.remove("s0");
            for it in survey.servers.values_mut().flatten() {
                it.roster.members[2] = map.wish(&map.caches[0], 0).unwrap().to;
                (it.roster.version, it.applied, it.log_start) = (1, it.applied.min(51), log_start);
            }
            survey.servers.get_mut("s3").unwrap()[0].disk = newcomer.0;
            let choice = choose(&map, &survey, ("a", 0), "s1").map_err(|error| error.to_string());
            choice.map(|it| it.donor.map(|donor| donor.server))
        };
        for newcomer in
            [(Disk::Empty, 50), (Disk::Whole, 50), (Disk::Damaged, 50), (Disk::Empty, 0)]
        {
            assert_eq!(trust(52, newcomer), Ok(Some("s2".into())));
            assert!(trust(53, newcomer).unwrap_err().contains("more advanced log on s2"));
        }
    }

    #[test]
    fn either_of_two_logs_that_differ_can_be_trusted_but_not_an_empty_one() {
        let map = map();
        let accepted = |logs: &[(u32, u64)], diverged: &[&str], others_are_ready: bool| {
            let mut survey = survey(&map, logs);
            for replica in survey.servers.values_mut().flatten() {
                replica.has_diverged = diverged.contains(&&*replica.server);
                replica.ready = others_are_ready && !replica.has_diverged;
            }
            survey.servers.insert("s3".into(), Vec::new());
            ["s0", "s1", "s2"].map(|it| choose(&map, &survey, ("a", 0), it).is_ok())
        };
        let logs = [(1, 90), (1, 80), (1, 50)];
        assert_eq!(accepted(&logs, &["s0", "s1"], false), [true; 3]);
        assert_eq!(accepted(&logs, &["s2"], false), [true, false, true]);
        assert_eq!(accepted(&logs, &["s2"], true), [false, false, true]);
        assert_eq!(
            accepted(&[(1, 90), (1, 0), (1, 50)], &["s0", "s2"], false),
            [true, false, true]
        );
    }

    #[test]
    fn a_silent_server_holds_up_the_choice_until_an_operator_releases_it() {
        use oncue_cache::ServerState::{Active, Draining, Gone};
        for (state, is_awaited) in [(Active, true), (Gone, true), (Draining, false)] {
            let mut map = map();
            map.servers[3].state = state;
            let choice = choose(&map, &survey(&map, &[(0, 0), (0, 0), (1, 50)]), ("a", 0), "s2");
            assert_eq!(choice.is_err_and(|it| it.to_string().contains("drain s3")), is_awaited);
        }
    }

    #[test]
    fn no_replica_is_trusted_in_a_shard_that_can_go_on() {
        let map = map();
        for (ready, needs_operator) in [(true, true), (false, false)] {
            let mut survey = survey(&map, &[(1, 50); 3]);
            survey.servers.insert("s3".into(), Vec::new());
            assert!(choose(&map, &survey, ("a", 0), "s0").is_ok());
            let other = &mut survey.servers.get_mut("s1").unwrap()[0];
            (other.ready, other.needs_operator) = (ready, needs_operator);
            assert!(choose(&map, &survey, ("a", 0), "s0").is_err());
        }
    }

    #[test]
    fn former_servers_are_not_founded_while_another_is_silent_or_knows_of_a_move() {
        let map = map();
        assert_eq!(empty_shards(&map, &survey(&map, &[(0, 0); 3])).1, ["s3"]);
        let mut survey = survey(&map, &[(0, 0), (0, 0), (0, 0), (1, 50)]);
        survey.servers.get_mut("s3").unwrap()[0].roster.version = 3;
        assert!(empty_shards(&map, &survey).0.is_empty());
    }

    #[test]
    fn a_volatile_shard_is_trusted_only_to_cancel_a_move_that_lacks_a_server() {
        let mut map = map();
        map.caches[0].class = oncue_cache::Class::Volatile;
        let mut survey = survey(&map, &[(1, 50), (0, 0), (1, 50), (0, 0)]);
        survey.servers.values_mut().flatten().for_each(|it| it.needs_operator = false);
        let mut moving = map.clone();
        let entry = oncue_cache::MoveEntry { rank: 2, to: 3, is_called_off: false };
        moving.caches[0].moves.insert(0, entry);
        assert!(choose(&moving, &survey, ("a", 0), "s1").is_err());
        survey.servers.remove("s0");
        assert!(choose(&map, &survey, ("a", 0), "s1").is_err());
        choose(&moving, &survey, ("a", 0), "s1").unwrap().record(&mut moving).unwrap();
        assert!(moving.caches[0].moves.is_empty());
        assert_eq!(moving.caches[0].shards[0][..], [0, 1, 2]);
    }

    /// s2 was moving to s3. The shard had made the move, and s0 had not heard that yet.
    #[test]
    fn a_cancelled_move_keeps_the_members_that_were_counted_whichever_is_trusted() {
        for trusted in ["s0", "s1"] {
            let mut map = map();
            let entry = oncue_cache::MoveEntry { rank: 2, to: 3, is_called_off: false };
            map.caches[0].moves.insert(0, entry);
            let mut survey = survey(&map, &[(1, 50); 4]);
            survey.servers.remove("s2");
            map.servers[2].state = oncue_cache::ServerState::Draining;
            for server in ["s1", "s3"] {
                let roster = &mut survey.servers.get_mut(server).unwrap()[0].roster;
                (roster.version, roster.members[2]) = (1, map.wish(&map.caches[0], 0).unwrap().to);
            }
            choose(&map, &survey, ("a", 0), trusted).unwrap().record(&mut map).unwrap();
            assert_eq!(map.caches[0].shards[0][..], [0, 1, 3], "{trusted}");
        }
    }
}
