//! Snapshots for replicas that are too far behind for the log.
//!
//! The leader sends chunks of a frozen copy of its state. The follower builds the state in memory,
//! has it written to disk, and only then tells the library, so a flush of the shared log never
//! waits for a snapshot.

use raft::eraftpb::{Message, MessageType};
use raft::{ProgressState, SnapshotStatus};

use super::log::Log;
use super::marks::keep_hashes;
use super::message::{Body, Chunk, TransferId};
use super::outgoing::{Outgoing, STALL_MAX};
use super::peer::Peer;
use super::recovery::applied_end;
use super::saving::SnapshotJob;
use super::settings::GIVE_UP_AFTER;
use super::{Output, Replica, raft_id};
use crate::{Snapshot, SnapshotReader, Time, VALUE_BYTES_MAX};

/// Twice the largest value.
const JOINED_BYTES_MAX: usize = 2 * VALUE_BYTES_MAX;

struct Incoming {
    id: TransferId,
    from: usize,
    next: u64,
    heard_at: Time,
    /// The partial chunks that wait for their end.
    start: Vec<u8>,
    stage: Stage,
}

enum Stage {
    Reading(SnapshotReader),
    /// It is whole, and waits for its turn at the disk.
    Whole(Snapshot),
    Saving,
    Done,
}

/// How many snapshots it has begun to send, and the one that it is receiving.
#[derive(Default)]
pub(super) struct Transfers {
    started: u64,
    /// The servers to which the host is sending a large snapshot, of any shard.
    busy_servers: Vec<u32>,
    incoming: Option<Incoming>,
    /// How much was applied when the data was last set aside, and whether that is done.
    set_aside: Option<(u64, bool)>,
}

impl Replica {
    /// The servers to which it is sending a large snapshot.
    pub fn snapshot_recipients(&self) -> impl Iterator<Item = u32> {
        let is_sent_one = |peer: &&Peer| peer.transfer.as_ref().is_some_and(|it| it.is_large);
        self.peers.iter().filter(is_sent_one).filter_map(|peer| Some(peer.standing?.member.server))
    }

    /// Takes the [`Replica::snapshot_recipients`] of all the host's replicas. Large snapshots go to
    /// a server one at a time: side by side they would take no less time in all, and each would
    /// need its log kept for all of that time.
    pub fn defer_snapshots_to(&mut self, servers: &[u32]) {
        servers.clone_into(&mut self.transfers.busy_servers);
    }

    /// If it starts none, the library is told of a failure at the next beat, and asks again.
    pub(super) fn start_transfer(&mut self, to: usize) {
        let is_large = self.state.table.memory_bytes() > self.settings.limits.log_for_absent_bytes;
        let peer = &mut self.peers[to];
        (peer.transfer, peer.catch_up) = (None, None);
        let is_busy =
            peer.standing.is_some_and(|it| self.transfers.busy_servers.contains(&it.member.server));
        if !self.leads() || is_large && is_busy {
            return;
        }
        self.begin_catch_up(to);
        self.transfers.started += 1;
        let transfer = TransferId { term: self.term(), number: self.transfers.started };
        self.peers[to].transfer =
            Some(Outgoing::new(transfer, self.snapshot(), is_large, self.now));
        self.send_chunks(to);
    }

    pub(super) fn handle_chunk_taken(&mut self, from: usize, id: TransferId, next: Option<u64>) {
        let outgoing = self.peers[from].transfer.as_mut();
        let Some(outgoing) = outgoing.filter(|outgoing| outgoing.id == id) else { return };
        let Some(next) = next else {
            self.peers[from].transfer = None;
            return self.node.report_snapshot(raft_id(from), SnapshotStatus::Finish);
        };
        outgoing.handle_taken(next, self.now);
        self.send_chunks(from);
    }

    /// The library is told of the failure at the next beat, and asks again.
    pub(super) fn handle_transfer_lost(&mut self, from: usize, id: TransferId) {
        self.peers[from].transfer.take_if(|outgoing| outgoing.id == id);
    }

    fn send_chunks(&mut self, to: usize) {
        while let Some(chunk) = self.peers[to].transfer.as_mut().and_then(|it| it.poll(self.now)) {
            self.send(to, Body::Chunk(chunk));
        }
    }

    /// Resends what was lost, and drops transfers that lead nowhere.
    pub(super) fn tend_transfers(&mut self) {
        let now = self.now;
        for rank in self.followers() {
            let wanted = self.leads() && self.progress_of(rank).state == ProgressState::Snapshot;
            let peer = &mut self.peers[rank];
            let is_gone = peer.heard_at + GIVE_UP_AFTER < now;
            peer.transfer.take_if(|it| !wanted || is_gone || it.has_stalled(now));
            if wanted && peer.transfer.is_none() {
                self.node.report_snapshot(raft_id(rank), SnapshotStatus::Failure);
            }
            self.send_chunks(rank);
        }
        let is_dead = |it: &Incoming| {
            let is_gone = self.peers[it.from].heard_at + GIVE_UP_AFTER < now;
            let is_over = it.id.term != self.term() || matches!(it.stage, Stage::Done);
            is_gone || it.heard_at + if is_over { GIVE_UP_AFTER } else { STALL_MAX } < now
        };
        if self.transfers.incoming.as_ref().is_some_and(is_dead) {
            self.abandon_incoming();
        }
        self.save_if_whole();
    }

    /// The size so far of the snapshot that it is receiving.
    pub fn incoming_bytes(&self) -> u64 {
        match (self.transfers.incoming.as_ref().map(|it| &it.stage), &self.saving.snapshot_job) {
            (Some(Stage::Reading(reader)), _) => reader.memory_bytes(),
            (Some(Stage::Whole(snapshot)), _) => snapshot.size_bytes(),
            (_, Some(SnapshotJob::Received(snapshot))) => snapshot.size_bytes(),
            _ => 0,
        }
    }

    pub(super) fn chunks_received(&self) -> u64 {
        self.transfers.incoming.as_ref().map_or(0, |incoming| incoming.next)
    }

    fn abandon_incoming(&mut self) {
        match self.transfers.incoming.take().map(|incoming| incoming.stage) {
            Some(Stage::Reading(reader)) => self.let_go(reader.into_table()),
            Some(Stage::Whole(snapshot)) => self.let_go(snapshot.state.table),
            _ => {}
        }
    }

    pub(super) fn handle_chunk(
        &mut self,
        from: usize,
        Chunk { transfer: id, taken, number, bytes, is_partial }: Chunk,
    ) {
        if id.term != self.term() || self.leads() {
            return;
        }
        if self.is_shard_too_large() || self.incoming_bytes() > self.headroom.snapshot_bytes_max {
            self.abandon_incoming();
            return self.send(from, Body::TransferLost(id));
        }
        if taken == 0 && self.transfers.incoming.as_ref().is_none_or(|incoming| incoming.id < id) {
            self.abandon_incoming();
            let stage = Stage::Reading(SnapshotReader::new(self.settings.initial.seed()));
            self.transfers.incoming =
                Some(Incoming { id, from, next: 0, heard_at: self.now, start: Vec::new(), stage });
        }
        let incoming = self.transfers.incoming.as_mut();
        let Some(incoming) = incoming.filter(|it| it.id == id && taken <= it.next) else {
            return self.send(from, Body::TransferLost(id));
        };
        incoming.heard_at = self.now;
        if let Stage::Reading(reader) = &mut incoming.stage
            && number == incoming.next
        {
            incoming.next += 1;
            incoming.start.extend_from_slice(&bytes);
            let is_awaited = is_partial && incoming.start.len() < JOINED_BYTES_MAX;
            let joined = if is_awaited { Vec::new() } else { std::mem::take(&mut incoming.start) };
            match reader.push(&joined) {
                Ok(None) => {}
                Ok(Some(snapshot)) => incoming.stage = Stage::Whole(snapshot),
                Err(_) => return self.abandon_incoming(),
            }
        }
        let next = (!matches!(incoming.stage, Stage::Done)).then_some(incoming.next);
        self.send(from, Body::ChunkTaken { transfer: id, next });
        self.save_if_whole();
    }

    /// Whether a snapshot from this peer may take the place of what has been applied. What is not
    /// shown to be part of it is first set aside.
    fn prepare_to_replace(&mut self, from: usize) -> bool {
        let applied = self.state.summary.index;
        match (self.is_vouched_for_by(from), self.transfers.set_aside) {
            _ if self.has_diverged() => false,
            (Some(false), Some((index, is_done))) if index == applied => is_done,
            (Some(false), _) => {
                self.transfers.set_aside = Some((applied, false));
                self.set_aside();
                false
            }
            (is_vouched_for, _) => is_vouched_for.is_some(),
        }
    }

    pub(super) fn note_set_aside(&mut self, index: u64) {
        self.transfers.set_aside = Some((index, true));
    }

    fn save_if_whole(&mut self) {
        let is_due = |it: &&Incoming| match &it.stage {
            Stage::Whole(snapshot) => snapshot.state.summary.index > self.state.summary.index,
            _ => false,
        };
        let sender = self.transfers.incoming.as_ref().filter(is_due).map(|it| it.from);
        if sender.is_some_and(|from| !self.prepare_to_replace(from)) {
            return;
        }
        let Some(incoming) = &mut self.transfers.incoming else { return };
        let Stage::Whole(snapshot) = &incoming.stage else { return };
        if snapshot.state.summary.index <= self.state.summary.index {
            // It would take the place of a later snapshot, which the log on disk may depend on.
            incoming.stage = Stage::Done;
        } else if self.saving.snapshot_job.is_none() {
            self.saving.snapshot_job = Some(SnapshotJob::Received(Box::new(snapshot.clone())));
            self.outputs.push_back(Output::SaveSnapshot(Box::new(snapshot.clone())));
            incoming.stage = Stage::Saving;
        }
    }

    /// Takes a received snapshot that is now on disk, or `None` if it could not be written.
    pub(super) fn install(&mut self, snapshot: Option<Snapshot>) {
        let incoming =
            self.transfers.incoming.take_if(|incoming| matches!(incoming.stage, Stage::Saving));
        let (Some(incoming), Some(snapshot)) = (incoming, snapshot) else { return };
        if incoming.id.term != self.term() || snapshot.epoch != self.promises.epoch {
            return;
        }
        self.drain_library();
        let end = applied_end(&snapshot.state);
        let (from, to, term) = (raft_id(incoming.from), raft_id(self.settings.rank), self.term());
        let mut message =
            Message { msg_type: MessageType::MsgSnapshot, from, to, term, ..Message::default() };
        message.set_snapshot(self.node.store().describe_snapshot(end));
        // Unless it has asked for the snapshot, the library would commit a lookalike instead.
        if self.hash_of(end).is_some_and(|hash| hash != snapshot.state.summary.hash) {
            self.node.raft.pending_request_snapshot = end.index;
        }
        self.node.step(message).expect("a follower takes a snapshot of its own term");
        self.node.raft.pending_request_snapshot = raft::INVALID_INDEX;
        // The library declines a snapshot that its log already covers.
        if self.node.snap().is_some() {
            let replaced = std::mem::replace(&mut self.state, snapshot.state);
            self.let_go(replaced.table);
            let mut log = Log::new(self.settings.replicas, end, self.state.summary.hash);
            keep_hashes(&mut log, &self.promises.marks, &self.settings);
            snapshot.hashes.into_iter().for_each(|(index, hash)| log.keep_hash(index, hash));
            *self.node.mut_store() = log;
            (self.saving.clear, self.saving.bytes_since_snapshot) = (true, 0);
            self.promises.inherited = None;
            self.set_clock();
            self.notice_admission();
        }
        self.drain_library();
        self.send(incoming.from, Body::ChunkTaken { transfer: incoming.id, next: None });
        self.transfers.incoming = Some(Incoming { stage: Stage::Done, ..incoming });
    }
}
