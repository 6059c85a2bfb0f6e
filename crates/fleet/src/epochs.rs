//! Founding shards, and forcing one that has stopped to go on.
//!
//! Both take a new [`Epoch`] from the map, in one atomic change, and then give it to one replica.
//! If the second step is lost, the shard stays stopped until the command is run again.

use std::time::{Duration, Instant};

use futures_lite::future::block_on;
use futures_util::future::join_all;
use oncue::{Client, Outcome};
use oncue_cache::{Epoch, NewEpoch, ReplicaStatus, Roster, ShardMap, admin};

use crate::steward::Survey;
use crate::{Error, MapSource, invalid};

/// How long a server has to take an epoch.
const ORDER_TIME: Duration = Duration::from_secs(2);

/// A replica whose log can be made the start of a new epoch, by [`begin`].
pub struct Choice {
    /// The replica, as it was seen.
    pub replica: ReplicaStatus,
    /// The shard's other servers that did not answer.
    pub silent: Vec<String>,
    /// The shard has had an epoch before, so saved writes may be lost.
    pub is_lossy: bool,
    /// What the map said of the shard. The choice is void if that changes.
    in_map: (Epoch, Roster),
    epoch: Epoch,
}

/// A shard's replicas that answered, and the servers of those that did not.
fn members<'a>(
    map: &ShardMap,
    survey: &'a Survey,
    (cache, shard): (&str, usize),
    roster: Roster,
) -> (Vec<&'a ReplicaStatus>, Vec<String>) {
    let (mut heard, mut silent) = (Vec::new(), Vec::new());
    let is_member = |id| roster.members.iter().any(|member| member.server == id);
    for server in map.servers.iter().filter(|server| is_member(server.id())) {
        match survey.replica(&server.name, cache, shard) {
            Some(replica) => heard.push(replica),
            None => silent.push(server.name.clone()),
        }
    }
    (heard, silent)
}

/// The shards whose replicas all answer and all are empty, and the servers that keep others from
/// being founded by not answering.
pub fn empty_shards(map: &ShardMap, survey: &Survey) -> (Vec<Choice>, Vec<String>) {
    let (mut choices, mut awaited) = (Vec::new(), Vec::new());
    for cache in &map.caches {
        for (shard, servers) in cache.shards.iter().enumerate() {
            let in_map = (cache.epoch(shard), map.roster(cache, shard));
            let (heard, silent) = members(map, survey, (&cache.name, shard), in_map.1);
            if heard.iter().any(|it| it.log_end.1 > 0 || it.roster.version > in_map.1.version) {
                continue;
            }
            let first = heard.iter().find(|it| it.server == map.servers[servers[0]].name);
            match first.filter(|_| silent.is_empty()) {
                Some(first) => choices.extend(Choice::new(first, &heard, silent, in_map)),
                None => awaited.extend(silent),
            }
        }
    }
    awaited.sort_unstable();
    awaited.dedup();
    (choices, awaited)
}

/// Checks that a shard has stopped, and that `server` has the best of the replicas that answer.
pub fn choose(
    map: &ShardMap,
    survey: &Survey,
    (name, shard): (&str, usize),
    server: &str,
) -> Result<Choice, Error> {
    let decline = |why: String| Err(invalid(format!("{name}/{shard} {why}; nothing was changed")));
    let cache = map.cache(name)?;
    let Some(replicas) = cache.shards.get(shard).map(Vec::len) else {
        return decline(format!("does not exist; use one from 0 to {}", cache.shards.len() - 1));
    };
    map.server_index(server)?;
    let in_map = (cache.epoch(shard), map.roster(cache, shard));
    let all = survey.servers.keys().filter_map(|server| survey.replica(server, name, shard));
    // The shard may have made the move that the map asks for, but no other.
    let version_max = in_map.1.version + u32::from(map.wish(cache, shard).is_some());
    if let Some(witness) = all.clone().find(|it| it.roster.version > version_max) {
        return decline(format!("has moved, as {} knows; get the latest map", witness.server));
    }
    let rosters = all.clone().map(|it| it.roster).chain([in_map.1]);
    let roster = rosters.max_by_key(|roster| roster.version).unwrap_or(in_map.1);
    let (heard, silent) = members(map, survey, (name, shard), roster);
    // Even the map in etcd may be from a backup, so all who could know better must answer.
    let witnesses = map.servers.iter().filter(|it| it.state.takes_shards());
    let mut unheard = witnesses.map(|it| &it.name).filter(|name| !survey.hears(name));
    if let Some(witness) = unheard.find(|name| !silent.contains(name)) {
        return decline(format!(
            "may have moved to {witness}, which is silent; start that, or if it is dead for good, \
             run `oncue cluster drain {witness} --no-wait`"
        ));
    }
    let Some(chosen) = heard.iter().find(|it| it.server == server) else {
        return decline(format!("has no running replica on {server}; see `oncue shard status`"));
    };
    if all.clone().any(|it| it.ready) || heard.iter().any(|it| !it.needs_operator) {
        return decline("can go on by itself; wait, and look at its status again".into());
    }
    if let Some(better) = heard.iter().find(|it| it.last_entry() > chosen.last_entry()) {
        return decline(format!("has a more advanced log on {}; trust that one", better.server));
    }
    if heard.len() <= replicas / 2 || chosen.log_end.1 == 0 && !silent.is_empty() {
        let silent = silent.join(" or ");
        return decline(format!(
            "has too few replicas; start {silent}, with an empty disk if need be"
        ));
    }
    Choice::new(chosen, &heard, silent, in_map)
        .map_or_else(|| decline("has used up its epochs".into()), Ok)
}

impl Choice {
    fn new(
        replica: &ReplicaStatus,
        heard: &[&ReplicaStatus],
        silent: Vec<String>,
        in_map: (Epoch, Roster),
    ) -> Option<Self> {
        // A replica is ahead of a map that was restored from a backup.
        let latest = heard.iter().map(|it| it.epoch).fold(in_map.0, Epoch::max);
        let (epoch, is_lossy) = (latest.next(rand::random())?, latest != Epoch::default());
        Some(Self { replica: replica.clone(), silent, is_lossy, in_map, epoch })
    }

    /// Writes the epoch in the map, and cancels any move. It may be shown its own result.
    fn record(&self, map: &mut ShardMap) -> Result<(), Error> {
        let ReplicaStatus { cache: name, shard, roster, .. } = &self.replica;
        let cache = map.cache(name)?;
        if cache.epoch(*shard) == self.epoch {
            return Ok(());
        }
        if (cache.epoch(*shard), map.roster(cache, *shard)) != self.in_map {
            return Err(invalid(format!("{name}/{shard} has just changed in the map; look again")));
        }
        let wish = map.wish(cache, *shard);
        let index = map.caches.iter().position(|it| it.name == *name).expect("it was just found");
        wish.into_iter()
            .for_each(|wish| map.record(index, *shard, roster.cancelling(wish, self.epoch)));
        let cache = &mut map.caches[index];
        cache.epochs.resize(cache.shards.len(), Epoch::default());
        cache.epochs[*shard] = self.epoch;
        Ok(())
    }

    async fn tell(&self, map: &ShardMap, client: &Client) -> Result<(), Error> {
        let ReplicaStatus { cache: name, shard, server, .. } = &self.replica;
        let (cache, address) = (map.cache(name)?, map.servers[map.server_index(server)?].address);
        let (roster, seen) = (Some(map.roster(cache, *shard)), self.replica.last_entry());
        let (order, started) = (NewEpoch { epoch: self.epoch, roster, seen }, Instant::now());
        let why = loop {
            match admin::begin_epoch(client, address, map.shard_id(cache, *shard), order).await {
                Outcome::Response(Ok(())) => return Ok(()),
                Outcome::Response(Err(error)) => break error.to_string(),
                // After a timeout it may have begun the epoch, and even lost its disk since.
                Outcome::Busy if started.elapsed() < ORDER_TIME => {}
                Outcome::Busy | Outcome::Timeout => break "it did not answer".into(),
            }
        };
        Err(invalid(format!(
            "{server} may not have begun the new epoch of {name}/{shard} ({why}); \
             if `oncue shard status` shows it stopped, run this again with --force"
        )))
    }
}

/// Begins a new epoch from each of these replicas. The other replicas of their shards set their
/// data aside, so **the writes that only those had are lost to the shard**.
pub fn begin(source: &MapSource, client: &Client, choices: &[Choice]) -> Result<(), Error> {
    let map = source.edit(|map| choices.iter().try_for_each(|choice| choice.record(map)))?;
    let client = client.with_timeout(ORDER_TIME);
    block_on(join_all(choices.iter().map(|choice| choice.tell(&map, &client))))
        .into_iter()
        .collect()
}
