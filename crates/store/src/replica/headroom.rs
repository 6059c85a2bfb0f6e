//! The memory that a replica holds besides its keys: log for its followers, snapshots on their way,
//! and holes. Its server bounds the first two for all its replicas together, and closes the last.

use super::Replica;
use super::message::Standing;
use crate::View;
use crate::table::{Pass, Table};

/// What a server has left for all that.
#[derive(Clone, Copy, Debug)]
pub struct Headroom {
    /// It is short. Log is then kept only for a follower that is catching up, and can.
    pub is_used_up: bool,
    /// Evicting has not made room for the logs, so a volatile shard must refuse writes.
    pub is_overdrawn: bool,
    /// The largest snapshot that this replica may receive.
    pub snapshot_bytes_max: u64,
    /// Its catch-ups hold so much that no other may begin.
    pub is_crowded: bool,
    /// What the catch-ups that this replica gives may hold.
    pub catch_up_bytes_max: u64,
    /// That is the whole budget, since no other replica's has been wanted for as long.
    pub is_first_in_line: bool,
    /// What the writes that wait for its answer may take.
    pub waiting_bytes_max: u64,
}

impl Default for Headroom {
    fn default() -> Self {
        Self {
            is_used_up: false,
            is_overdrawn: false,
            snapshot_bytes_max: u64::MAX,
            is_crowded: false,
            catch_up_bytes_max: u64::MAX,
            is_first_in_line: true,
            waiting_bytes_max: u64::MAX,
        }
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

    /// The part of that which it would hold if no follower were behind.
    pub(crate) fn needed_log_bytes(&self) -> u64 {
        let log = self.node.store();
        let unapplied_bytes = log.offset_after(log.applied.index).map(|it| log.end_offset() - it);
        log.held_bytes().min(unapplied_bytes.unwrap_or(0).max(self.settings.limits.log_tail_bytes))
    }

    pub(crate) fn waiting_bytes(&self) -> u64 {
        self.serving.write_bytes as u64
    }

    /// Each shard may have a little waiting, so that those which are stuck do not stop the others.
    pub(super) fn has_room_to_wait(&self) -> bool {
        self.waiting_bytes()
            <= self.headroom.waiting_bytes_max.max(self.settings.limits.log_tail_bytes)
    }

    /// When this changes, its last view keeps items of which it has made copies to close holes.
    pub fn copies(&self) -> u64 {
        self.state.table.copies()
    }

    /// That view, with those copies. It gives the same answers, and for no longer.
    pub fn with_copies(&self, view: &View) -> Option<View> {
        let is_current = self.life.caught_up && view.position() == self.progress().position;
        is_current.then(|| view.with_table(&self.state.table))?
    }

    pub(crate) fn table(&self) -> &Table {
        &self.state.table
    }

    pub(crate) fn take_written_bytes(&mut self) -> u64 {
        self.state.table.take_written_bytes()
    }

    pub(crate) fn close_holes(&mut self, pass: &mut Pass) -> bool {
        self.state.table.compact(pass)
    }

    pub(super) fn shard_bytes(&self) -> Option<u64> {
        let leader = self.leader().and_then(|rank| self.peers[rank].standing.as_ref());
        let own_bytes = Some(self.memory_bytes()).filter(|&bytes| bytes > 0 || self.leads());
        own_bytes.max(leader.map(|it| it.space.memory_bytes))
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
