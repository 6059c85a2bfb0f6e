//! Receiving a snapshot.
//!
//! The follower builds the state in memory, has it written to disk, and only then tells the
//! library, so a flush of the shared log never waits for a snapshot.

use std::time::Duration;

use raft::eraftpb::{Message, MessageType};

use super::admission::Incarnation;
use super::log::Log;
use super::marks::keep_hashes;
use super::message::{Body, Chunk, Standing, TransferId};
use super::outgoing::STALL_MAX;
use super::recovery::applied_end;
use super::saving::SnapshotJob;
use super::settings::GIVE_UP_AFTER;
use super::{Output, Replica, raft_id};
use crate::{Snapshot, SnapshotReader, Table, Time};

/// Over twice the largest chunk, which is the first of a log that has had many spans.
const JOINED_BYTES_MAX: usize = 8 << 20;
/// There may be no leader until the sender has started again, and loaded its keys.
const REMAINS_KEPT_FOR: Duration = Duration::from_secs(300);

struct Incoming {
    id: TransferId,
    from: usize,
    /// Only this one's verdict says anything of the snapshot.
    sender: Incarnation,
    next: u64,
    heard_at: Time,
    /// The partial chunks that wait for their end.
    start: Vec<u8>,
    stage: Stage,
}

enum Stage {
    Reading(Box<SnapshotReader>),
    /// It is whole, and waits for its turn at the disk.
    Whole(Box<Snapshot>),
    /// It was shown to hold all that was applied, which was this much.
    Saving {
        applied: u64,
    },
    Done,
}

/// The snapshot that it is receiving, or what is left of the last.
#[derive(Default)]
pub(super) struct Receiving {
    incoming: Option<Incoming>,
    /// The items of a snapshot that was broken off, and when that was.
    remains: Option<(Table, Time)>,
    /// How much was applied when the data was last set aside, and whether that is done.
    set_aside: Option<(u64, bool)>,
}

impl Replica {
    /// Gives up a snapshot that will not be finished, and remains that are of no more use.
    pub(super) fn tend_incoming(&mut self) {
        let now = self.now;
        if let Some(it) = &self.receiving.incoming {
            let (from, sender) = (it.from, &self.peers[it.from]);
            let is_gone =
                sender.heard_at + GIVE_UP_AFTER < now || sender.incarnation() != Some(it.sender);
            let is_dead = match it.stage {
                Stage::Reading(_) | Stage::Whole(_) => is_gone || it.heard_at + STALL_MAX < now,
                Stage::Saving { .. } => false,
                Stage::Done => it.heard_at + GIVE_UP_AFTER < now,
            };
            if is_dead && matches!(it.stage, Stage::Done) {
                self.receiving.incoming = None;
            } else if is_dead {
                self.break_off_incoming();
            } else if !matches!(it.stage, Stage::Done) && self.leader() != Some(from) {
                self.peers[from].needs_greeting = true;
            }
        }
        let is_needless = now < self.readable_until()
            || self.roster().rules_out(self.settings.member)
            || self.incoming_bytes() > self.headroom.snapshot_bytes_max;
        let remains = &mut self.receiving.remains;
        if let Some((table, _)) = remains.take_if(|it| is_needless || it.1 + REMAINS_KEPT_FOR < now)
        {
            self.let_go(table);
        }
        self.save_if_whole();
    }

    /// The index of the snapshot that it is receiving, unless that needs a sender that is gone.
    pub(super) fn awaited_index(&self) -> Option<u64> {
        let incoming = self.receiving.incoming.as_ref()?;
        let sender = self.peers[incoming.from].present(self.now);
        let is_sent =
            sender.is_some_and(|it| it.incarnation == incoming.sender && it.handing.is_sending);
        match (&incoming.stage, &self.saving.snapshot_job) {
            (Stage::Reading(reader), _) => reader.index().filter(|_| is_sent),
            (Stage::Whole(snapshot), _)
            | (Stage::Saving { .. }, Some(SnapshotJob::Received(snapshot))) => {
                Some(snapshot.state.summary.index)
            }
            _ => None,
        }
    }

    /// The size so far of the snapshot that it is receiving.
    pub fn incoming_bytes(&self) -> u64 {
        match (self.receiving.incoming.as_ref().map(|it| &it.stage), &self.saving.snapshot_job) {
            (Some(Stage::Reading(reader)), _) => reader.memory_bytes(),
            (Some(Stage::Whole(snapshot)), _) => snapshot.size_bytes(),
            (_, Some(SnapshotJob::Received(snapshot))) => snapshot.size_bytes(),
            _ => self.receiving.remains.as_ref().map_or(0, |(table, _)| table.memory_bytes()),
        }
    }

    pub(super) fn snapshot_sender(&self) -> Option<usize> {
        self.receiving.incoming.as_ref().map(|incoming| incoming.from)
    }

    pub(super) fn chunks_received(&self) -> u64 {
        self.receiving.incoming.as_ref().map_or(0, |incoming| incoming.next)
    }

    /// Keeps its items, so that the next sender need not send them.
    fn break_off_incoming(&mut self) {
        let Some(incoming) = self.receiving.incoming.take() else { return };
        let (table, other) = match (incoming.stage, &self.saving.snapshot_job) {
            (Stage::Reading(reader), _) => reader.into_tables(),
            (Stage::Whole(snapshot), _) => (snapshot.state.table, None),
            (Stage::Saving { .. }, Some(SnapshotJob::Received(it))) => {
                (it.state.table.clone(), None)
            }
            (Stage::Saving { .. } | Stage::Done, _) => (self.state.table.clone(), None),
        };
        other.into_iter().for_each(|table| self.let_go(table));
        self.receiving.remains = Some((table, self.now));
    }

    pub(super) fn abandon_incoming(&mut self) {
        self.break_off_incoming();
        if let Some((table, _)) = self.receiving.remains.take() {
            self.let_go(table);
        }
    }

    fn begin_incoming(&mut self, id: TransferId, from: usize, sender: &Standing) {
        self.break_off_incoming();
        // Or the keys that are deleted meanwhile could pile up without end.
        if self
            .receiving
            .remains
            .as_ref()
            .is_some_and(|it| it.0.memory_bytes() > 2 * sender.space.memory_bytes)
        {
            self.abandon_incoming();
        }
        let remains = self.receiving.remains.take().map(|(table, _)| table);
        let reader = SnapshotReader::new(self.settings.initial.seed()).with_remains(remains);
        let (sender, heard_at, stage) =
            (sender.incarnation, self.now, Stage::Reading(reader.into()));
        self.receiving.incoming =
            Some(Incoming { id, from, sender, next: 0, heard_at, start: Vec::new(), stage });
    }

    pub(super) fn handle_chunk(&mut self, from: usize, sender: &Standing, chunk: Chunk) {
        let Chunk { transfer: id, taken, offers_answered, number, bytes, is_partial } = chunk;
        // A replica that is joining the sender's epoch follows no leader, and no term.
        let term = if sender.epoch > self.promises.epoch { id.term } else { self.term() };
        if id.term > term {
            return;
        }
        if self.leads()
            || self.is_shard_too_large()
            || self.incoming_bytes() > self.headroom.snapshot_bytes_max
        {
            self.abandon_incoming();
            return self.send(from, Body::TransferLost(id));
        }
        let is_later = self.receiving.incoming.as_ref().is_none_or(|incoming| incoming.id < id);
        if taken == 0 && id.term == term && is_later {
            self.begin_incoming(id, from, sender);
        }
        let incoming = self.receiving.incoming.as_mut();
        let is_its = |it: &Incoming| (it.id, it.sender) == (id, sender.incarnation);
        let Some(incoming) = incoming.filter(|it| is_its(it) && taken <= it.next) else {
            return self.send(from, Body::TransferLost(id));
        };
        incoming.heard_at = self.now;
        let mut former = None;
        if let Stage::Reading(reader) = &mut incoming.stage
            && number == incoming.next
        {
            incoming.next += 1;
            incoming.start.extend_from_slice(&bytes);
            let is_awaited = is_partial && incoming.start.len() < JOINED_BYTES_MAX;
            let joined = if is_awaited { Vec::new() } else { std::mem::take(&mut incoming.start) };
            match reader.push(&joined) {
                Ok(None) => {}
                Ok(Some(snapshot)) => {
                    let whole = Stage::Whole(snapshot.into());
                    former = Some(std::mem::replace(&mut incoming.stage, whole));
                }
                Err(_) => return self.abandon_incoming(),
            }
        }
        let next = (!matches!(incoming.stage, Stage::Done)).then_some(incoming.next);
        let wants = match &mut incoming.stage {
            Stage::Reading(reader) => reader.wants(offers_answered),
            _ => None,
        };
        if let Some(Stage::Reading(reader)) = former {
            self.let_go(reader.into_tables().0);
        }
        self.send(from, Body::ChunkTaken { transfer: id, next, wants });
        self.save_if_whole();
    }

    /// Whether a snapshot from this peer may take the place of what has been applied. What is not
    /// shown to be part of it is kept, or first set aside.
    fn prepare_to_replace(&mut self, from: usize, is_joining: bool) -> bool {
        if !is_joining {
            self.stop_if_unvouched_by(from);
        }
        let applied = self.state.summary.index;
        let is_vouched_for = if is_joining { Some(false) } else { self.is_vouched_for_by(from) };
        match (is_vouched_for, self.receiving.set_aside) {
            _ if self.has_diverged() && !is_joining => false,
            (Some(false), Some((index, is_done))) if index == applied => is_done,
            (Some(false), _) => {
                self.receiving.set_aside = Some((applied, false));
                self.set_aside();
                false
            }
            (is_vouched_for, _) => is_vouched_for.is_some(),
        }
    }

    pub(super) fn note_set_aside(&mut self, index: u64) {
        self.receiving.set_aside = Some((index, true));
    }

    fn save_if_whole(&mut self) {
        let Some(Incoming { from, sender, stage: Stage::Whole(ref snapshot), .. }) =
            self.receiving.incoming
        else {
            return;
        };
        let is_joining = snapshot.epoch > self.promises.epoch;
        // Another replica has been chosen since, and perhaps this one is about to be.
        if is_joining && snapshot.epoch != self.latest_epoch() {
            return self.abandon_incoming();
        }
        let is_due = is_joining || snapshot.state.summary.index > self.state.summary.index;
        let is_sender_here = self.peers[from].incarnation() == Some(sender);
        if is_due && !(is_sender_here && self.prepare_to_replace(from, is_joining)) {
            return;
        }
        let Some(incoming) = &mut self.receiving.incoming else { return };
        let Stage::Whole(snapshot) = &incoming.stage else { return };
        if !is_due {
            // It would take the place of a later snapshot, which the log on disk may depend on.
            incoming.stage = Stage::Done;
        } else if self.saving.snapshot_job.is_none() {
            self.saving.snapshot_job = Some(SnapshotJob::Received(snapshot.clone()));
            if self.volatile.is_none() {
                self.outputs.push_back(Output::SaveSnapshot(snapshot.clone()));
            }
            incoming.stage = Stage::Saving { applied: self.state.summary.index };
        }
    }

    /// Takes a received snapshot that is now on disk, or `None` if it could not be written.
    pub(super) fn install(&mut self, snapshot: Option<Snapshot>) {
        let incoming = self
            .receiving
            .incoming
            .take_if(|incoming| matches!(incoming.stage, Stage::Saving { .. }));
        let (Some(incoming), Some(snapshot)) = (incoming, snapshot) else { return };
        self.drain_library();
        let end = applied_end(&snapshot.state);
        let has_lookalike =
            self.hash_of(end).is_some_and(|hash| hash != snapshot.state.summary.hash);
        let is_from_leader = incoming.id.term == self.term();
        // Its sender has not vouched for what a later leader has brought since.
        let is_unchanged = !has_lookalike
            && matches!(incoming.stage, Stage::Saving { applied } if applied == self.state.summary.index);
        if snapshot.epoch != self.promises.epoch || self.leads() || !is_from_leader && !is_unchanged
        {
            return;
        }
        let (from, to, term) = (raft_id(incoming.from), raft_id(self.settings.rank), self.term());
        let mut message =
            Message { msg_type: MessageType::MsgSnapshot, from, to, term, ..Message::default() };
        message.set_snapshot(self.node.store().describe_snapshot(end));
        // Unless it has asked for the snapshot, the library would commit a lookalike instead.
        if has_lookalike {
            self.node.raft.pending_request_snapshot = end.index;
        }
        let (leader, answers) = (self.node.raft.leader_id, self.node.raft.msgs.len());
        self.node.step(message).expect("a follower takes a snapshot of its own term");
        self.node.raft.pending_request_snapshot = raft::INVALID_INDEX;
        if !is_from_leader {
            // The present leader is acknowledged nothing until an append of its own has fitted.
            self.node.raft.leader_id = leader;
            self.node.raft.msgs.truncate(answers);
        }
        // The library declines a snapshot that its log already covers.
        if self.node.snap().is_some() {
            let replaced = std::mem::replace(&mut self.state, snapshot.state);
            self.let_go(replaced.table);
            let mut log = Log::new(self.settings.replicas, end, self.state.summary.hash);
            keep_hashes(&mut log, &self.promises.marks, &self.settings);
            snapshot.hashes.into_iter().for_each(|(index, hash)| log.keep_hash(index, hash));
            *self.node.mut_store() = log;
            (self.saving.clear, self.saving.bytes_since_snapshot) = (true, 0);
            self.notice_admission();
        }
        self.drain_library();
        self.send(
            incoming.from,
            Body::ChunkTaken { transfer: incoming.id, next: None, wants: None },
        );
        self.receiving.incoming =
            Some(Incoming { stage: Stage::Done, heard_at: self.now, ..incoming });
    }
}
