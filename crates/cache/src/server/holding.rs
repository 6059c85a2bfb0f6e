//! What a map says of one replica of this server.

use oncue_store::{Epoch, Limits, Member, Move, Replica, Roster, WarrantNeed};

use crate::{CacheEntry, ShardMap};

/// A replica that the map gives to this server, or is moving to it.
#[derive(Clone, Copy)]
pub(super) struct Holding {
    pub(super) slot: usize,
    pub(super) shard_id: u64,
    pub(super) cache: &'static str,
    pub(super) shard: usize,
    pub(super) rank: usize,
    pub(super) member: Member,
    pub(super) replicas: usize,
    pub(super) limits: Limits,
    pub(super) roster: Roster,
    pub(super) wish: Option<Move>,
    pub(super) epoch: Epoch,
    pub(super) quota_bytes: u64,
    pub(super) has_copies: bool,
    pub(super) format: u32,
    pub(super) warrant_need: WarrantNeed,
    pub(super) written_off: Option<u32>,
    /// The map lives in etcd, which has not confirmed it since the start.
    pub(super) is_from_a_copy: bool,
}

impl Holding {
    /// Tells a replica what the map says of it.
    pub(super) fn inform(&self, replica: &mut Replica) {
        replica.set_format(self.format);
        replica.handle_epoch(self.epoch);
        replica.handle_map(self.roster, self.wish);
        replica.set_map_is_a_copy(self.is_from_a_copy);
        replica.set_warrant_need(self.warrant_need);
        replica.set_has_copies(self.has_copies);
        replica.set_written_off(self.written_off.filter(|_| !self.is_from_a_copy));
        replica.set_quota(self.quota_bytes);
    }

    /// The same, with no more memory than this if it is volatile.
    pub(super) fn capped(self, ceiling_bytes: u64) -> Self {
        let ceiling_bytes = if self.limits.is_volatile { ceiling_bytes } else { u64::MAX };
        Self { quota_bytes: self.quota_bytes.min(ceiling_bytes), ..self }
    }

    /// A server that leaves a shard and comes back has another replica of it.
    pub(super) fn key(&self) -> (usize, u32) {
        (self.slot, self.member.since)
    }

    /// Whether the server has a part in the shard, or is about to.
    pub(super) fn involves(&self, server: u32) -> bool {
        let newcomer = self.wish.map(|wish| wish.to);
        self.roster.members.iter().chain(&newcomer).any(|member| member.server == server)
    }
}

/// Each shard of the map.
pub(super) fn all_shards(map: &ShardMap) -> impl Iterator<Item = (&CacheEntry, usize)> {
    map.caches.iter().flat_map(|cache| (0..cache.shards.len()).map(move |shard| (cache, shard)))
}
