//! What a replica is told about itself, and the timers that all replicas share.

use std::time::Duration;

use serde::{Deserialize, Serialize};

use crate::state::{CHANGE_BYTES, Changes};
use crate::usage::headroom_bytes;
use crate::{Member, Roster, Table, Time};

/// Heartbeats fall on multiples of this, so that those of all the shards on a host leave together.
pub(crate) const BEAT: Duration = Duration::from_millis(40);
/// A follower that heard its leader this recently helps nobody to replace it.
pub(super) const LOYALTY: Duration = Duration::from_millis(65);
/// The silence after which the first replica campaigns: longer than a beat and a stall of the
/// machine together.
pub(super) const ELECTION: Duration = Duration::from_millis(90);
/// Each later replica waits this much longer, which avoids split votes without randomness.
pub(super) const ELECTION_STAGGER: Duration = Duration::from_millis(12);
/// How often a follower answers heartbeats while there is nothing to replicate.
pub(super) const IDLE_ANSWER_INTERVAL: Duration = Duration::from_millis(120);
/// A peer that has been silent for longer is taken to be away.
pub(super) const PRESENCE: Duration = Duration::from_millis(220);
/// A peer that has been silent for longer is no longer sent a snapshot, or kept log for.
pub(super) const GIVE_UP_AFTER: Duration = Duration::from_secs(2);
/// A leader that no majority has answered for this long steps down.
pub(super) const ABDICATION: Duration = Duration::from_millis(400);
/// How long after it last seemed to be up to date a replica answers reads.
pub(crate) const FRESHNESS: Duration = Duration::from_millis(500);
/// The same, from when it is sure to have been, however late its news came. Under a second is
/// promised.
pub(super) const STALENESS_MAX: Duration = Duration::from_millis(900);
/// A flush that takes longer counts as a disk without room.
pub(super) const FLUSH_STALL: Duration = Duration::from_millis(150);

/// A server's shards may take one part in this many of its memory limit for [`Limits::rivals`].
const RIVALS_PARTS: u64 = 32;

/// The first multiple of `interval` after `now`.
pub(crate) fn next_multiple(now: Time, interval: Duration) -> Time {
    now + interval - Duration::from_nanos((now.as_nanos() % interval.as_nanos()) as u64)
}

/// What a replica is.
#[derive(Clone)]
pub struct Settings {
    /// Its place among the shard's replicas. Replica 0 leads whenever it is healthy.
    pub rank: usize,
    /// How many replicas the shard has, up to [`REPLICAS_MAX`](crate::REPLICAS_MAX).
    pub replicas: usize,
    /// Who it is.
    pub member: Member,
    /// The roster in the shard map. The disk or a peer may know a later one.
    pub roster: Roster,
    /// What an empty log amounts to, which must be the same on every replica. On a server it has no
    /// keys. Later tables have its seed, which the replicas of a volatile shard should share.
    pub initial: Table,
    /// Its bounds.
    pub limits: Limits,
}

/// The bounds on what one replica keeps.
#[derive(Clone, Copy, Debug)]
pub struct Limits {
    /// Log kept in memory though no follower needs it, for whoever is behind after an election.
    pub log_tail_bytes: u64,
    /// Log kept in memory for a follower that is away. It is eight times this for one that is
    /// only slow, and in proportion to the shard for one that is sent a snapshot.
    pub log_for_absent_bytes: u64,
    /// The log on disk is replaced by a snapshot once it exceeds both this and half of the
    /// snapshot.
    pub log_on_disk_bytes: u64,
    /// Clients that have written in the last few seconds. Further ones are refused.
    pub clients: usize,
    /// Changes of the last minute that the shard remembers by their dates, while this replica
    /// leads it.
    pub changes: u32,
    /// The same for those of the last three that it remembers for gateways, from format 14 on.
    pub rivals: u32,
    /// Attempts and barriers that wait for an answer.
    pub waiting: usize,
    /// The size of the requests that wait for an answer.
    pub waiting_bytes: usize,
    /// It keeps no keys on disk and evicts them for room, and its shard begins again, empty, where
    /// another would stop. All the replicas of a shard must agree on this, for good.
    pub is_volatile: bool,
}

impl Limits {
    /// The defaults, for a server that holds this many replicas. Beyond three they share the log
    /// that three keep whatever their size, so that many small shards cost no more than a few.
    pub fn shared_by(replicas: usize) -> Self {
        let (usual, parts) = (Self::default(), (replicas as u64).div_ceil(3).clamp(1, 16));
        let (log_tail_bytes, log_on_disk_bytes) =
            (usual.log_tail_bytes / parts, usual.log_on_disk_bytes / parts);
        let [changes, rivals] = [usual.changes, usual.rivals].map(|it| it >> parts.ilog2());
        Self { log_tail_bytes, log_on_disk_bytes, changes, rivals, ..usual }
    }

    /// The same, cut so that the log which so many replicas always keep leaves most of the room
    /// that a server with this memory limit has for logs.
    #[must_use]
    pub fn within(self, memory_limit_bytes: u64, replicas: usize) -> Self {
        let share_bytes = headroom_bytes(memory_limit_bytes) / 4 / replicas.max(1) as u64;
        let changes = self.changes.min(Changes::count_within(share_bytes / 2));
        let fitting = memory_limit_bytes / RIVALS_PARTS / replicas.max(1) as u64 / CHANGE_BYTES;
        let rivals = fitting.min(self.rivals.into()) as u32;
        Self { log_tail_bytes: self.log_tail_bytes.min(share_bytes), changes, rivals, ..self }
    }

    pub(super) fn log_for_present_bytes(&self) -> u64 {
        self.log_for_absent_bytes * 8
    }
}

impl Default for Limits {
    fn default() -> Self {
        Self {
            log_tail_bytes: 2 << 20,
            log_for_absent_bytes: 16 << 20,
            log_on_disk_bytes: 16 << 20,
            clients: 1 << 16,
            changes: 1 << 17,
            rivals: 1 << 19,
            waiting: 4096,
            waiting_bytes: 16 << 20,
            is_volatile: false,
        }
    }
}

/// Whether a replica's host can take more.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Room {
    /// Its disk has space.
    pub disk: bool,
    /// It is under its memory limit.
    pub memory: bool,
}
