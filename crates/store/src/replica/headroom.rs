//! The memory that a replica holds besides its keys: log for its followers, and a snapshot that it
//! is receiving. Its server charges that to its memory limit.

use super::Replica;
use super::message::Standing;

/// What a server has left for all that.
#[derive(Clone, Copy, Debug)]
pub struct Headroom {
    /// There is none. Log is then kept only for a follower that is catching up, and can.
    pub is_used_up: bool,
    /// The largest snapshot that this replica may receive.
    pub snapshot_bytes_max: u64,
}

impl Default for Headroom {
    fn default() -> Self {
        Self { is_used_up: false, snapshot_bytes_max: u64::MAX }
    }
}

impl Replica {
    /// Tells the replica what its server has left.
    pub fn set_headroom(&mut self, headroom: Headroom) {
        self.headroom = headroom;
    }

    /// The size of the log that it has in memory.
    pub fn log_bytes(&self) -> u64 {
        self.node.store().held_bytes()
    }

    /// Whether its leader has more keys than it could receive.
    pub(super) fn is_shard_too_large(&self) -> bool {
        let leader = self.leader().and_then(|rank| self.peers[rank].standing.as_ref());
        leader.is_some_and(|it| !self.can_receive_from(it))
    }

    pub(super) fn can_receive_from(&self, sender: &Standing) -> bool {
        sender.space.memory_bytes <= self.headroom.snapshot_bytes_max
    }
}
