//! How a replica that has data joins a later epoch, without ever being left with no copy.
//!
//! The chosen replica's disk may be lost at any moment, and then this one's may be the best that
//! there is. So the replica stays in its old epoch, where `trust` can still choose it, and asks a
//! whole replica of the new one for a way in:
//!
//! - If its log is a prefix of the new epoch's, it keeps that log and joins at once.
//! - Otherwise it is sent a snapshot, which holds at least all that the epoch began with. It sets
//!   its data aside once it has the whole snapshot, and joins once that is on its disk.
//!
//! Either way its disk takes a new name, and counts as lost until the shard has admitted that.

use super::message::{Body, Standing};
use super::saving::SnapshotJob;
use super::{Disk, Promises, Recovery, Replica};
use crate::{Epoch, Snapshot};

impl Replica {
    /// Whether it may take the sender's log for its own. Its map must name that very epoch: a
    /// peer's word is not enough, since the peer may be back from an epoch that the operator has
    /// long since overruled.
    fn may_join_from(&self, sender: &Standing) -> bool {
        self.is_behind(sender) && sender.epoch == self.epoch_in_map && sender.disk == Disk::Whole
    }

    fn is_behind(&self, sender: &Standing) -> bool {
        sender.epoch > self.promises.epoch && sender.epoch == self.latest_epoch()
    }

    /// The replicas that are here and could let it join, with their ranks.
    pub(super) fn sources(&self) -> impl Iterator<Item = (usize, &Standing)> {
        let here = |rank: usize| Some((rank, self.peers[rank].present(self.now)?));
        self.peer_ranks().filter_map(here).filter(|(_, it)| self.may_join_from(it))
    }

    /// A replica with no data has nothing to lose, so any peer's word will do. A volatile shard's
    /// epochs begin empty, so its data is of no more use.
    pub(super) fn join_if_empty(&mut self, sender: &Standing) {
        if self.is_behind(sender) && (self.log_end().index == 0 || self.is_volatile()) {
            self.start_over_in(sender.epoch, None);
        }
    }

    pub(super) fn ask_to_join(&mut self) {
        let log = self.node.store();
        // Every imported shard begins with the hash 0, whatever its keys. And after a fork the
        // operator is left a copy of each log that was not chosen.
        let hash = Some(log.last_hash()).filter(|&hash| hash != 0 && !self.has_diverged());
        let index = log.last();
        for rank in self.sources().map(|(rank, _)| rank).collect::<Vec<_>>() {
            if !self.has_other_source_than(rank) {
                self.send(rank, Body::JoinRequest { index, hash });
            }
        }
    }

    fn has_other_source_than(&self, rank: usize) -> bool {
        let is_source = |from: usize| self.sources().any(|(source, _)| source == from);
        self.snapshot_sender().is_some_and(|from| from != rank && is_source(from))
    }

    /// Takes a body from the peer of index `from`, which has or will have this `rank`.
    pub(super) fn handle_across_epochs(
        &mut self,
        (from, rank): (usize, usize),
        sender: &Standing,
        body: Body,
    ) {
        let is_source = self.may_join_from(sender) && !self.has_other_source_than(from);
        match body {
            Body::JoinRequest { index, hash } if self.is_source_for(from) => {
                self.handle_join_request((from, rank), index, hash)
            }
            Body::ChunkTaken { transfer, next, wants } if self.is_source_for(from) => {
                self.handle_chunk_taken(from, transfer, next, wants)
            }
            Body::TransferLost(transfer) => self.handle_transfer_lost(from, transfer),
            Body::IsPrefix { hash } if is_source => self.join_with_own_log(sender.epoch, hash),
            Body::Chunk(chunk) if is_source && self.can_receive_from(sender) => {
                self.handle_chunk(from, sender, chunk)
            }
            // It has no memory for both copies. But an admission has been committed in the new
            // epoch, so two disks have held the whole replacement.
            Body::Chunk(_) if is_source && sender.trusted && !self.is_saving_received() => {
                self.start_over_in(sender.epoch, None)
            }
            Body::Chunk(chunk) => self.send(from, Body::TransferLost(chunk.transfer)),
            _ => {}
        }
    }

    fn is_saving_received(&self) -> bool {
        matches!(self.saving.snapshot_job, Some(SnapshotJob::Received(_)))
    }

    /// Whether this peer is of an earlier epoch, and could join from this replica.
    pub(super) fn is_source_for(&self, peer: usize) -> bool {
        self.peers[peer].standing.as_ref().is_some_and(|it| it.epoch < self.promises.epoch)
            && self.is_in_current_epoch()
            && self.promises.disk == Disk::Whole
    }

    fn handle_join_request(&mut self, (from, rank): (usize, usize), index: u64, hash: Option<u64>) {
        let applied = self.state.summary.index;
        // The chosen replica may not yet have applied all that it began the epoch with.
        let is_early = !self.leads() && applied < self.node.raft.raft_log.committed;
        // A follower leaves it to its leader, which also keeps the log that comes next.
        if is_early || self.is_following() {
            return;
        }
        // Or a later leader could take the peer for a fork; see `offers`.
        if self.raise_offer(rank) {
            self.save_promises();
        }
        if self.saving.flushed.marks[rank].reach() < applied {
            return;
        }
        let own_hash = self.node.store().hash_at(index).filter(|_| index <= applied);
        if let Some(hash) = hash.filter(|_| hash == own_hash) {
            self.send(from, Body::IsPrefix { hash });
        } else if self.peers[from].transfer.is_none() {
            self.send_snapshot(from);
        }
    }

    fn join_with_own_log(&mut self, epoch: Epoch, hash: u64) {
        self.drain_library();
        if self.node.store().last_hash() == hash && self.prepare_snapshot_for_epoch().is_ready() {
            self.rename_disk();
            self.carry_log_into(epoch, Disk::Empty);
        }
    }

    /// Enters `epoch` with a snapshot that is on its disk already. With none, it sets aside any
    /// data that it has.
    pub(super) fn start_over_in(&mut self, epoch: Epoch, snapshot: Option<Snapshot>) {
        self.abandon_waiting();
        if self.is_volatile() {
            self.remember_move();
        }
        let has_data = self.log_end().index > 0;
        let keeps_copy = has_data && snapshot.is_none();
        if keeps_copy {
            self.take_estate();
        }
        let promises = Promises {
            term: self.term(),
            vote: self.node.raft.vote,
            heard_epoch: self.latest_epoch(),
            awaited_epoch: self.promises.awaited_epoch,
            undated_epoch: self.promises.undated_epoch,
            roster: self.roster(),
            ..Promises::default()
        };
        let recovery =
            Recovery::new(self.settings.clone(), Some(promises.entering(epoch)), snapshot);
        let start_id = self.life.incarnation.next_start_id();
        let old = std::mem::replace(self, Self::new(recovery, start_id, self.now));
        self.inherit(old, has_data, keeps_copy);
        self.confirmation.note_new_disk();
        self.save_identity();
    }

    /// The host does not know that its replica is new, so all that it has set must be kept.
    fn inherit(&mut self, old: Self, has_data: bool, keeps_copy: bool) {
        // Every field is named, so that none can be added without this choice.
        let Self {
            saving,
            outputs,
            room,
            moving,
            intake,
            headroom,
            garbage,
            epoch_in_map,
            confirmation,
            quota_bytes,
            format,
            volatile,
            clock,
            state,
            warrants,
            stopping,
            is_server_catching_up,
            feeding,
            settings: _,
            node: _,
            promises: _,
            reserve_open_until: _,
            bytes_when_filled: _,
            now: _,
            next_beat: _,
            peers: _,
            envelopes_sent: _,
            send_times: _,
            life: _,
            waking: _,
            logged_admissions: _,
            recovery_election: _,
            unsaved_identities: _,
            copied_index: _,
            leading: _,
            serving: _,
            rounds: _,
            last_span: _,
            doubted_span: _,
            lacked_record: _,
            last_hashed: _,
            transfers: _,
            receiving: _,
            unreached: _,
        } = old;
        self.saving = saving.start_over(has_data, keeps_copy);
        (self.outputs, self.room, self.moving) = (outputs, room, moving);
        (self.intake, self.headroom, self.garbage) = (intake, headroom, garbage);
        (self.epoch_in_map, self.confirmation) = (epoch_in_map, confirmation);
        (self.quota_bytes, self.volatile, self.warrants) = (quota_bytes, volatile, warrants);
        (self.stopping, self.is_server_catching_up) = (stopping, is_server_catching_up);
        (self.clock, self.format) = (clock.for_later_epoch(), format);
        self.feeding = feeding;
        self.let_go(state.table);
    }
}
