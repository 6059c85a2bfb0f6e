//! What a shard takes on while its disks are full, or their snapshots are behind.
//!
//! A write needs two disks with room. The third goes on taking entries for a while, and is then
//! sent none, so that it neither fills up nor holds up the others. Writes that free memory need no
//! room, since they are the way out.

use std::time::Duration;

use serde::{Deserialize, Serialize};

use super::Replica;
use super::message::Standing;
use super::settings::PRESENCE;
use crate::{Change, Refusal, Write};

/// A leader whose disk fills all at once has handed over within this, if any peer can take over.
const HANDING_OVER_TIME: Duration = Duration::from_millis(600);
/// A full server has more than its memory limit, so its backup would not fit in that. A restore may
/// add this much to a shard after one of its servers has filled.
pub const RESTORE_EXCESS_BYTES: u64 = 8 << 20;

/// Which entries a replica's disk can take, besides whether it has [`Room`](super::Room).
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub enum Intake {
    /// Any.
    #[default]
    All,
    /// Any, but its snapshots are behind, so no write may depend on it.
    Sparing,
    /// It is full, and what is left is for the entries that lead out of that.
    Needed,
    /// None, until its snapshots have caught up.
    Nothing,
}

/// What a leader must know of a replica's disk.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub(super) struct Space {
    is_full: bool,
    is_stalled: bool,
    intake: Intake,
    pub(super) memory_bytes: u64,
}

impl Space {
    pub(super) fn has_room(self) -> bool {
        !self.is_full && !self.is_stalled && self.intake == Intake::All
    }

    /// Whether it is full or hangs. One whose snapshots are behind soon takes entries again.
    pub(super) fn is_stuck(self) -> bool {
        self.is_full || self.is_stalled || self.intake == Intake::Needed
    }

    fn takes_deletes(self) -> bool {
        !self.is_stalled && self.intake != Intake::Nothing
    }
}

impl Replica {
    /// Tells the replica which entries its host's disk can take.
    pub fn set_intake(&mut self, intake: Intake) {
        let intake = if self.is_volatile() { Intake::All } else { intake };
        if self.intake != Intake::Needed {
            self.reserve_open_until = self.now + HANDING_OVER_TIME;
        }
        self.intake = intake;
    }

    /// Tells the replica how much memory its keys may take. At that, a volatile shard evicts, and a
    /// durable one takes only writes that need no more.
    pub fn set_quota(&mut self, bytes: u64) {
        self.quota_bytes = bytes;
    }

    pub(super) fn space(&self) -> Space {
        let (is_full, is_stalled) = (!self.room.disk, self.is_disk_stalled());
        Space { is_full, is_stalled, intake: self.intake, memory_bytes: self.memory_bytes() }
    }

    /// Whether its disk lacks room only until its snapshots have caught up.
    pub(super) fn are_snapshots_behind(&self) -> bool {
        self.intake != Intake::All && self.room.disk && !self.is_disk_stalled()
    }

    /// That of each replica that is here, this one included.
    fn spaces(&self) -> impl Iterator<Item = Space> {
        let peers = self.peer_ranks().filter_map(|rank| self.peers[rank].present(self.now));
        peers.map(|peer| peer.space).chain([self.space()])
    }

    fn majority_has(&self, test: impl Fn(Space) -> bool) -> bool {
        self.spaces().filter(|&space| test(space)).count() >= self.majority()
    }

    pub(super) fn is_majority_flushing(&self) -> bool {
        self.majority_has(|space| !space.is_stalled)
    }

    /// As leader, whether full disks leave too few for a write. A peer that a new leader has not
    /// heard yet may still have room.
    fn lacks_space(&self) -> bool {
        let full = self.spaces().filter(|space| space.is_full).count();
        let is_away = |&rank: &usize| {
            self.peers[rank].present(self.now).is_none() && self.is_unanswered_by(rank, PRESENCE)
        };
        let left = self.settings.replicas - full - self.peer_ranks().filter(is_away).count();
        full > 0 && left < self.majority()
    }

    /// A write needs the disks of a majority. A leader that has no room itself goes on out of its
    /// reserve until it has handed over.
    pub(super) fn has_disk_room(&self) -> bool {
        self.space().takes_deletes()
            && (self.intake != Intake::Needed || self.now < self.reserve_open_until)
            && self.majority_has(Space::has_room)
    }

    pub(super) fn has_memory_room(&self) -> bool {
        self.have_servers_memory() && (self.is_volatile() || self.memory_bytes() < self.quota_bytes)
    }

    /// A write needs the memory of every replica that will take it. One that is sent nothing, since
    /// its disk is full, is as good as away: it does not grow, and no delete could give it room.
    fn have_servers_memory(&self) -> bool {
        if self.is_volatile() {
            return self.least_quota_bytes() > 0;
        }
        let is_left_out =
            |peer: &Standing| peer.space.intake == Intake::Needed && !self.may_send_log_to(peer);
        let mut peers = self.peers.iter().filter_map(|peer| peer.present(self.now));
        self.room.memory && peers.all(|peer| peer.room.memory || is_left_out(peer))
    }

    pub(super) fn note_filling(&mut self) {
        let bytes_max = if self.have_servers_memory() { u64::MAX } else { self.bytes_when_filled };
        self.bytes_when_filled = self.memory_bytes().min(bytes_max);
    }

    /// The headroom bounds the excess of many shards together.
    fn has_memory_for_restore(&self) -> bool {
        let excess_bytes = self.memory_bytes().saturating_sub(self.bytes_when_filled);
        let may_exceed = !self.is_volatile() && !self.headroom.is_overdrawn;
        self.have_servers_memory() || may_exceed && excess_bytes < RESTORE_EXCESS_BYTES
    }

    /// As leader, whether the shard's disks and memory can take these writes.
    pub(super) fn check_room(&self, writes: &[Write]) -> Result<(), Refusal> {
        if !self.has_room_to_wait() {
            return Err(Refusal::Overloaded);
        }
        let lacks_space = self.lacks_space();
        // A full shard has more than its quota, so its backup would not fit in that.
        let restores = || writes.iter().all(|it| matches!(it.change, Change::Restore(_)));
        let has_memory = self.has_memory_room() || restores() && self.has_memory_for_restore();
        let is_full = lacks_space || !has_memory;
        if !is_full && self.has_disk_room() && !self.is_eviction_behind() {
            return Ok(());
        }
        // A smaller value frees memory, but takes disk as any other does.
        let may_shrink = !lacks_space && self.has_disk_room();
        let frees_room = |write: &Write, earlier: &[Write]| {
            let is_settled =
                || !self.serving.has_writes() && !earlier.iter().any(|it| it.affects(&write.key));
            write.frees_memory() || may_shrink && self.state.adds_nothing(write, is_settled)
        };
        let frees = writes.first().is_none_or(|first| frees_room(first, &[]));
        // Writes that are refused change nothing for those after them.
        let run_before = |index| &writes[..if frees { index } else { 0 }];
        let is_alike = |&index: &usize| frees_room(&writes[index], run_before(index)) == frees;
        let alike = (0..writes.len()).take_while(is_alike).count();
        let takes_deletes =
            || self.space().takes_deletes() && self.majority_has(Space::takes_deletes);
        if is_full && alike < writes.len() {
            // The writes that free memory must not share the fate of those that take it.
            Err(Refusal::TooHeavy(alike))
        } else if is_full && !frees {
            Err(if lacks_space { Refusal::NoRoom } else { Refusal::NoMemory })
        } else if frees && alike == writes.len() && takes_deletes() && self.is_majority_fed() {
            Ok(())
        } else {
            // A slow flush, a snapshot or a silent peer may be over before the client's time is.
            Err(Refusal::Overloaded)
        }
    }

    fn is_majority_fed(&self) -> bool {
        self.majority_with(|peer| peer.present(self.now).is_some_and(|it| self.may_send_log_to(it)))
    }

    /// As leader, whether to send this peer entries and snapshots.
    pub(super) fn may_send_log_to(&self, peer: &Standing) -> bool {
        // A suspect takes no snapshot of its own, so holding its entries back would free nothing.
        !peer.trusted && self.roster().members.contains(&peer.member)
            || match peer.space.intake {
                Intake::All | Intake::Sparing => true,
                Intake::Needed => {
                    let has_shrunk = self.memory_bytes() < peer.space.memory_bytes / 8 * 7;
                    has_shrunk || self.lacks_space()
                }
                Intake::Nothing => false,
            }
    }
}
