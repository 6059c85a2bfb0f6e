//! Snapshots for replicas that are too far behind for the log.
//!
//! The leader sends one chunk at a time from a frozen copy of its state. The follower builds the
//! state in memory, has it written to disk, and only then tells the library, so a flush of the
//! shared log never waits for a snapshot.

use std::time::Duration;

use raft::eraftpb::{Message, MessageType};
use raft::{ProgressState, SnapshotStatus};

use super::log::Log;
use super::message::{Body, Chunk, TransferId};
use super::peer::Peer;
use super::recovery::applied_end;
use super::saving::SnapshotJob;
use super::settings::GIVE_UP_AFTER;
use super::{Output, Replica, raft_id};
use crate::{Snapshot, SnapshotReader, Time};

const RESEND_AFTER: Duration = Duration::from_millis(200);

/// A snapshot that the leader is sending to one peer.
pub(super) struct Outgoing {
    chunks: Box<dyn Iterator<Item = Vec<u8>> + Send>,
    current: Chunk,
    is_large: bool,
    sent_at: Time,
    answered_at: Time,
}

struct Incoming {
    id: TransferId,
    from: usize,
    next: u64,
    heard_at: Time,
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
        let mut chunks = Box::new(self.snapshot().into_chunks());
        let current = Chunk {
            transfer,
            number: 0,
            bytes: chunks.next().expect("a snapshot has a chunk").into(),
        };
        self.send(to, Body::Chunk(current.clone()));
        self.peers[to].transfer =
            Some(Outgoing { chunks, current, is_large, sent_at: self.now, answered_at: self.now });
    }

    pub(super) fn handle_chunk_taken(&mut self, from: usize, id: TransferId, next: Option<u64>) {
        let outgoing = self.peers[from].transfer.as_mut();
        let Some(outgoing) = outgoing.filter(|outgoing| outgoing.current.transfer == id) else {
            return;
        };
        outgoing.answered_at = self.now;
        let Some(number) = next else {
            self.peers[from].transfer = None;
            return self.node.report_snapshot(raft_id(from), SnapshotStatus::Finish);
        };
        if number == outgoing.current.number + 1
            && let Some(bytes) = outgoing.chunks.next()
        {
            outgoing.current = Chunk { transfer: id, number, bytes: bytes.into() };
            self.send_chunk(from);
        }
    }

    /// Sends the chunk that a peer is to take next, if it is being sent a snapshot.
    fn send_chunk(&mut self, to: usize) {
        let Some(outgoing) = &mut self.peers[to].transfer else { return };
        outgoing.sent_at = self.now;
        let chunk = outgoing.current.clone();
        self.send(to, Body::Chunk(chunk));
    }

    /// Resends what was lost, and drops transfers that lead nowhere.
    pub(super) fn tend_transfers(&mut self) {
        let now = self.now;
        for rank in self.followers() {
            let wanted = self.leads() && self.progress_of(rank).state == ProgressState::Snapshot;
            self.peers[rank]
                .transfer
                .take_if(|outgoing| !wanted || outgoing.answered_at + GIVE_UP_AFTER < now);
            match &self.peers[rank].transfer {
                None if wanted => self.node.report_snapshot(raft_id(rank), SnapshotStatus::Failure),
                Some(outgoing) if outgoing.sent_at + RESEND_AFTER <= now => self.send_chunk(rank),
                _ => {}
            }
        }
        if self
            .transfers
            .incoming
            .as_ref()
            .is_some_and(|incoming| incoming.heard_at + GIVE_UP_AFTER < now)
        {
            self.abandon_incoming();
        }
        self.save_if_whole();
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
        Chunk { transfer: id, number, bytes }: Chunk,
    ) {
        if id.term != self.term() || self.leads() {
            return;
        }
        if number == 0 && self.transfers.incoming.as_ref().is_none_or(|incoming| incoming.id < id) {
            self.abandon_incoming();
            let stage = Stage::Reading(SnapshotReader::new(self.settings.initial.seed()));
            self.transfers.incoming =
                Some(Incoming { id, from, next: 0, heard_at: self.now, stage });
        }
        let Some(incoming) = self.transfers.incoming.as_mut().filter(|incoming| incoming.id == id)
        else {
            return;
        };
        incoming.heard_at = self.now;
        if let Stage::Reading(reader) = &mut incoming.stage
            && number == incoming.next
        {
            incoming.next += 1;
            match reader.push(&bytes) {
                Ok(None) => {}
                Ok(Some(snapshot)) => incoming.stage = Stage::Whole(snapshot),
                Err(_) => return self.abandon_incoming(),
            }
        }
        let next = (!matches!(incoming.stage, Stage::Done)).then_some(incoming.next);
        self.send(from, Body::ChunkTaken { transfer: id, next });
        self.save_if_whole();
    }

    fn save_if_whole(&mut self) {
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
        self.node.step(message).expect("a follower takes a snapshot of its own term");
        // The library declines a snapshot that its log already covers.
        if self.node.snap().is_some() {
            let replaced = std::mem::replace(&mut self.state, snapshot.state);
            self.let_go(replaced.table);
            *self.node.mut_store() = Log::new(self.settings.replicas, end);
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
