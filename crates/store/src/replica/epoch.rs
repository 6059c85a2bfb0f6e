//! Founding a shard, and forcing one that has stopped to go on.
//!
//! Both are an operator's doing, and are the same to a replica. The operator takes a new [`Epoch`]
//! from the map and gives it to one replica, whose log becomes the truth. The others follow it; see
//! `joining`. No durable replica ever makes an epoch up, so empty disks found nothing.
//!
//! A server's word of a later epoch stops a replica. Only the operator's lets it give up its data.
//!
//! A cluster that was wiped and founded again has the names and addresses of the one before, so
//! only the founding in each epoch tells the two apart. All that a replica knows is of one
//! founding, and it takes no word from another.

use std::task::{Poll, ready};

use raft::StateRole;
use serde::{Deserialize, Serialize};

use super::message::Standing;
use super::saving::AfterFlush;
use super::{Disk, Promises, Replica};
use crate::{Epoch, Latest, Roster, Time};

/// An operator's order that a replica's log is to be the start of a new epoch.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct NewEpoch {
    /// From the map.
    pub epoch: Epoch,
    /// The map's roster for that epoch, if it is later than the replica's.
    pub roster: Option<Roster>,
    /// The [`Status::log_end`](crate::Status::log_end) for which the replica was chosen.
    pub seen: (Epoch, u64, u64),
}

impl NewEpoch {
    /// For a shard that has no map, as in a simulation.
    pub const FIRST: Self = Self {
        epoch: Epoch::FIRST,
        roster: None,
        seen: (Epoch { number: 0, nonce: 0, founding: 0 }, 0, 0),
    };
}

/// The replica is no longer as the operator saw it, and nothing was changed.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
#[error("the replica has changed since it was chosen; look at the shard's status again")]
pub struct ReplicaChanged;

impl Replica {
    /// Takes the epoch that the map names, which the replica may join. A map that lacks the epoch
    /// which the replica awaits is an old copy, and does not undo that.
    pub fn handle_epoch(&mut self, epoch: Epoch) {
        if epoch.is_foreign_to(self.promises.epoch) {
            self.epoch_in_map = epoch;
            return;
        }
        if epoch.is_foreign_to(self.latest_epoch()) {
            // It has been part of no shard, so all that it knew was hearsay.
            let Promises { term, vote, disk_id, .. } = self.promises;
            let roster = self.settings.roster;
            self.promises = Promises {
                term,
                vote,
                disk_id,
                roster,
                disk: self.promises.disk,
                ..Promises::default()
            };
            self.peers = Default::default();
        }
        self.epoch_in_map = epoch.max(self.promises.awaited_epoch);
        self.hear_of_epoch(self.epoch_in_map);
    }

    pub(super) fn founding(&self) -> Option<u32> {
        Some(self.latest_epoch()).filter(|it| it.number > 0).map(|it| it.founding)
    }

    /// Whether its map is of another founding than its disk. Then it takes nothing from that map.
    pub(super) fn has_foreign_map(&self) -> bool {
        self.epoch_in_map.is_foreign_to(self.promises.epoch)
    }

    /// Whether the sender may be of this founding. A replica that knew of none takes the sender's
    /// first, so that it never passes on a roster without saying whose that is.
    pub(super) fn meets(&mut self, sender: &Standing) -> bool {
        let Some(theirs) = sender.founding else { return true };
        self.hear_of_epoch(Epoch::first_of(theirs));
        self.founding() == Some(theirs)
    }

    /// Takes another server's word that the shard has reached `epoch`. A replica of an earlier one
    /// takes no more part, even after a restart, and keeps its data.
    pub(super) fn hear_of_epoch(&mut self, epoch: Epoch) {
        if epoch > self.promises.heard_epoch && !epoch.is_foreign_to(self.latest_epoch()) {
            self.promises.heard_epoch = epoch;
            self.stop_if_overruled();
        }
    }

    /// Takes what another server knows of the shard.
    pub fn hear_of(&mut self, Latest { roster, epoch }: Latest) {
        if !epoch.is_foreign_to(self.latest_epoch()) {
            self.adopt(roster);
            self.hear_of_epoch(epoch);
        }
    }

    /// The latest epoch that it has had or heard of.
    pub fn latest_epoch(&self) -> Epoch {
        self.promises.epoch.max(self.promises.heard_epoch).max(self.roster().epoch)
    }

    pub(super) fn stop_if_overruled(&mut self) {
        let is_active = self.life.trusted || self.node.raft.state != StateRole::Follower;
        if is_active && !self.is_in_current_epoch() {
            self.become_suspect();
        }
    }

    /// Whether it has an epoch, and has heard of no later one.
    pub(super) fn is_in_current_epoch(&self) -> bool {
        self.promises.epoch >= self.latest_epoch().max(Epoch::FIRST)
    }

    /// Takes the map's new epoch from the operator who is about to choose a replica for it.
    /// Its host's own map may be a copy that names the epoch only much later, and until then this
    /// replica could go on saving writes together with one that was away.
    ///
    /// The result is pending until the promise is on disk. Repeat the order to learn when it is.
    pub fn await_epoch(&mut self, order: NewEpoch) -> Poll<Result<(), ReplicaChanged>> {
        let NewEpoch { epoch, seen, .. } = order;
        if self.promises.epoch != seen.0 || !self.could_be_latest(epoch) {
            return Poll::Ready(Err(ReplicaChanged));
        }
        if self.promises.awaited_epoch != epoch {
            (self.promises.awaited_epoch, self.copied_index) = (epoch, 0);
        }
        self.handle_epoch(epoch);
        self.drain_library();
        if self.is_flushed() { Poll::Ready(Ok(())) } else { Poll::Pending }
    }

    /// Makes this replica's log the start of an epoch. **Writes that it lacks are lost.**
    ///
    /// The result may be pending while a snapshot is written. Repeat the order then.
    pub fn begin_epoch(&mut self, order: NewEpoch, now: Time) -> Poll<Result<(), ReplicaChanged>> {
        let NewEpoch { epoch, roster, seen } = order;
        self.now = now;
        if epoch == self.promises.epoch && self.is_half_founded() {
            self.recovery_election.forced_quorum = Some(self.settings.replicas);
            self.confirm_for_good();
            return Poll::Ready(Ok(()));
        }
        let is_new = epoch > self.promises.epoch && self.could_be_latest(epoch);
        // The order may be late, and from a map that has since been replaced by a backup.
        let is_as_seen = self.promises.epoch == seen.0 && self.status(now).log_end() >= seen;
        if !is_new || !is_as_seen || !self.is_member() {
            return Poll::Ready(Err(ReplicaChanged));
        }
        ready!(self.prepare_snapshot_for_epoch());
        roster.into_iter().for_each(|roster| self.adopt(roster));
        if self.is_volatile() {
            self.begin_empty(epoch);
            return Poll::Ready(Ok(()));
        }
        self.carry_log_into(epoch, Disk::Whole);
        // An operator's choice gets past a replica that is away. A new shard waits for all, so that
        // it does not begin with a disk that counts as lost.
        let quorum =
            if self.log_end().index > 0 { self.majority() } else { self.settings.replicas };
        self.recovery_election.forced_quorum = Some(quorum);
        self.confirm_for_good();
        Poll::Ready(Ok(()))
    }

    /// Enters `epoch` with its own log, which is the chosen one or a prefix of what is committed.
    /// `prepare_snapshot_for_epoch` must be ready.
    pub(super) fn carry_log_into(&mut self, epoch: Epoch, disk: Disk) {
        let (from, index) = self.promises.inherited.unwrap_or((self.promises.epoch, u64::MAX));
        let inherited = Some((from, index.min(self.state.summary.index)));
        let (marks, voted_out, has_forked) = Default::default();
        self.promises =
            Promises { epoch, inherited, disk, marks, voted_out, has_forked, ..self.promises };
        self.enter_terms_of_epoch();
        self.become_suspect();
        // The operator has committed the whole chosen log. Its last entries may be saved writes, so
        // every snapshot that replaces a peer's data must hold them.
        let last_index = self.log_end().index;
        self.node.raft.raft_log.commit_to(last_index);
        // So that the disk soon needs nothing that it has inherited.
        if self.log_end().index > 0 {
            self.save_snapshot_soon();
        }
        self.abandon_incoming();
        (self.recovery_election, self.peers, self.copied_index) = Default::default();
        self.save_identity();
    }

    /// Whether it began a shard, and has restarted before that formed. No client is served until
    /// the map names an epoch, so the founding can be taken up again with nothing lost.
    fn is_half_founded(&self) -> bool {
        let is_begun = self.promises.disk == Disk::Whole && self.is_in_current_epoch();
        is_begun && self.log_end().index == 0 && self.epoch_in_map == Epoch::default()
    }

    fn could_be_latest(&self, epoch: Epoch) -> bool {
        epoch >= self.promises.heard_epoch && !epoch.is_foreign_to(self.latest_epoch())
    }

    /// The replica says nothing until its epoch, its disk's name or its start is saved, since
    /// others act on that news.
    pub(super) fn save_identity(&mut self) {
        self.unsaved_identities += 1;
        self.save_then(AfterFlush::IdentitySaved);
    }
}
