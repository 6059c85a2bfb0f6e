//! What the map records of moves. It only asks for them: each shard's own log decides.

use oncue_store::{Epoch, Latest, Member, Move, REPLICAS_MAX, Roster};
use serde::{Deserialize, Serialize};

use super::{CacheEntry, Replicas, ServerEntry, ShardMap};

/// What a shard's roster adds to its list of servers. Never write one by hand: servers give up
/// their data on its word.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct RosterEntry {
    /// How many of the shard's moves have been settled.
    pub version: u32,
    /// By rank, the version at which its server came.
    pub since: [u32; REPLICAS_MAX],
    /// The last epoch that cancelled a move.
    #[serde(default, skip_serializing_if = "is_none")]
    pub epoch: Epoch,
}

fn is_none(epoch: &Epoch) -> bool {
    *epoch == Epoch::default()
}

/// A move that has been asked for, and is not settled.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct MoveEntry {
    /// Which of the shard's replicas.
    pub rank: usize,
    /// An index into the map's servers.
    pub to: usize,
    /// It is no longer wanted. It stays here until the shard has said that it was not made.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub is_called_off: bool,
}

impl ShardMap {
    /// A shard's roster, as last recorded.
    pub fn roster(&self, cache: &CacheEntry, shard: usize) -> Roster {
        let RosterEntry { version, since, epoch } =
            cache.rosters.get(&shard).copied().unwrap_or_default();
        let servers = cache.shards[shard].iter().map(|&server| self.servers[server].id());
        let mut roster = Roster { version, epoch, ..Roster::founding(servers) };
        roster.members.iter_mut().zip(since).for_each(|(member, since)| member.since = since);
        roster
    }

    /// A shard's roster and epoch, as last recorded.
    pub fn latest(&self, cache: &CacheEntry, shard: usize) -> Latest {
        Latest { roster: self.roster(cache, shard), epoch: cache.epoch(shard) }
    }

    /// The move that is asked of a shard.
    pub fn wish(&self, cache: &CacheEntry, shard: usize) -> Option<Move> {
        let &MoveEntry { rank, to, is_called_off } = cache.moves.get(&shard)?;
        let since = self.roster(cache, shard).version + 1;
        Some(Move { rank, to: Member { server: self.servers[to].id(), since }, is_called_off })
    }

    /// Records a later roster that a replica reported, which settles the shard's move. It does
    /// nothing if the roster names a server that the map does not have.
    pub fn record(&mut self, cache: usize, shard: usize, roster: Roster) {
        let entry = &self.caches[cache];
        // A steward records thousands at once, so all servers are searched only as a last resort.
        let likely = entry.shards[shard].iter().chain(entry.moves.get(&shard).map(|it| &it.to));
        let all = likely.copied().chain(0..self.servers.len());
        let index =
            |member: &Member| all.clone().find(|&it| self.servers[it].id() == member.server);
        let servers: Option<Replicas> = roster.members.iter().map(index).collect();
        let is_later = roster.version > self.roster(&self.caches[cache], shard).version;
        let Some(servers) = servers.filter(|_| is_later) else { return };
        let (cache, since) = (&mut self.caches[cache], roster.members.map(|member| member.since));
        cache.shards[shard] = servers;
        cache
            .rosters
            .insert(shard, RosterEntry { version: roster.version, since, epoch: roster.epoch });
        cache.moves.remove(&shard);
    }

    /// For each server, how many replicas it holds or is being sent.
    pub fn replica_counts(&self) -> Vec<usize> {
        let mut counts = vec![0; self.servers.len()];
        for cache in &self.caches {
            let newcomers = cache.moves.values().map(|entry| &entry.to);
            cache.shards.iter().flatten().chain(newcomers).for_each(|&server| counts[server] += 1);
        }
        counts
    }

    /// Whether a server holds a replica or is being sent one. It reads no further than the first.
    pub(super) fn has_replicas(&self, server: usize) -> bool {
        self.caches.iter().any(|cache| {
            cache.shards.iter().any(|servers| servers.contains(&server))
                || cache.moves.values().any(|entry| entry.to == server)
        })
    }

    /// Takes a server out, unless it holds a replica or is being sent one.
    pub fn remove_server(&mut self, index: usize) -> Option<ServerEntry> {
        if self.has_replicas(index) {
            return None;
        }
        self.remove_servers(&[index]).pop()
    }

    /// Takes out the servers with these indices, and renumbers the others.
    pub(super) fn remove_servers(&mut self, indices: &[usize]) -> Vec<ServerEntry> {
        if indices.is_empty() {
            return Vec::new();
        }
        let (mut new_indices, mut removed) = (Vec::new(), Vec::new());
        for (index, server) in std::mem::take(&mut self.servers).into_iter().enumerate() {
            new_indices.push(self.servers.len());
            if indices.contains(&index) { &mut removed } else { &mut self.servers }.push(server);
        }
        for record in self.cells.values_mut() {
            let kept = record.chars().enumerate().filter(|(index, _)| !indices.contains(index));
            *record = kept.map(|(_, cell)| cell).collect();
        }
        for cache in &mut self.caches {
            let newcomers = cache.moves.values_mut().map(|entry| &mut entry.to);
            let all = cache.shards.iter_mut().flatten().chain(newcomers);
            all.for_each(|server| *server = new_indices[*server]);
        }
        removed
    }
}
