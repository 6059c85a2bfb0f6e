//! Flushes, what waits for them, and compaction.
//!
//! No other module need remember to flush. Any change to the [binding](Promises::binding) promises
//! is saved, and [`Replica::post`] holds every vote and acknowledgement until all that came before
//! it is on disk.

use std::collections::VecDeque;
use std::task::Poll;
use std::time::Duration;

use raft::eraftpb::{Entry, MessageType};

use super::exchange::Letter;
use super::log::entry_bytes;
use super::message::{Body, Kind, LogEnd, RaftMessage};
use super::settings::FLUSH_STALL;
use super::stamps::{OwnStamp, Stamping};
use super::{Estate, Output, Promises, Recovery, Replica, Room, Save};
use crate::{Epoch, Snapshot, Time};

/// Once a flush has taken this long, no more entries are accepted, which bounds what waits for the
/// disk.
const FLUSH_BACKLOG_MAX: Duration = Duration::from_secs(1);
/// A disk that is only slow takes entries between its flushes, which are shorter than this.
const FLUSH_HANG: Duration = Duration::from_secs(5);
/// A slow disk seems well between its flushes, so it counts as slow for this long after one.
const SLOWNESS_REMEMBERED: Duration = Duration::from_secs(5);
const SNAPSHOT_RETRY: Duration = Duration::from_secs(1);
/// The paths to this many entries' keys fit in a core's cache together.
const APPLIED_TOGETHER_MAX: u64 = 32;
/// These take about as long as a hop between two servers.
const APPLIED_AHEAD: u64 = 8;

/// Something that must wait until everything before it is on disk.
pub(super) enum AfterFlush {
    Post(Letter),
    /// The library's `Ready` of this number.
    Persisted(u64),
    OwnVote(u64),
    IdentitySaved,
    AnnounceStamp,
    BecomeTrusted,
    /// The data has been set aside, with so many entries applied.
    SetAside(u64),
}

struct Flush {
    number: u64,
    started_at: Time,
    promises: Promises,
    log_end: LogEnd,
    stamping: Stamping,
    then: Vec<AfterFlush>,
}

/// The snapshot that the host is writing. There is one at a time, so they reach the disk in order.
pub(super) enum SnapshotJob {
    Own { index: u64, log_bytes: u64, epoch: Epoch },
    Received(Box<Snapshot>),
    Void,
}

/// The flushes that are under way, and what is gathered for the next.
#[derive(Default)]
pub(super) struct Saving {
    last_number: u64,
    flushes: VecDeque<Flush>,
    pub(super) stamp: OwnStamp,
    /// A save is needed even if the library has nothing to save.
    needed: bool,
    sets_aside: bool,
    estate: Option<Box<Estate>>,
    /// The next save has every entry that is not applied, and not only the new ones.
    repeats_entries: bool,
    pub(super) clear: bool,
    compact_before: Option<u64>,
    then: Vec<AfterFlush>,
    /// The last entry that the library has named as both committed and flushed here.
    flushed_commit: u64,
    /// As of the last flush that has ended.
    pub(super) flushed: Promises,
    pub(super) bytes_since_snapshot: u64,
    pub(super) snapshot_job: Option<SnapshotJob>,
    snapshot_after: Time,
    is_slow_until: Time,
    /// The index of the snapshot on disk if that is a leader's, which may not have been installed.
    received_index: u64,
    /// The host has asked for a snapshot, or the last one failed.
    is_snapshot_wanted: bool,
}

impl Saving {
    /// The first save records what recovery concluded.
    pub(super) fn new(recovery: &Recovery) -> Self {
        let &Recovery { log_is_void: clear, bytes_since_snapshot, .. } = recovery;
        let sets_aside = clear && recovery.promises.disk == super::Disk::Damaged;
        let flushed = recovery.promises;
        Self { needed: true, sets_aside, clear, bytes_since_snapshot, flushed, ..Self::default() }
    }

    /// Clears any log, and makes sure that nothing comes of the host's work that is under way.
    pub(super) fn start_over(self, has_log: bool, keeps_copy: bool) -> Self {
        let Self { last_number, sets_aside, estate, clear, .. } = self;
        let (sets_aside, clear) = (sets_aside || keeps_copy, clear || has_log);
        let snapshot_job = self.snapshot_job.map(|_| SnapshotJob::Void);
        let flushed = Promises { roster: self.flushed.roster, ..Promises::default() };
        Self { last_number, snapshot_job, sets_aside, estate, clear, flushed, ..Self::default() }
    }
}

impl Replica {
    /// Takes the news that every [`Save`] up to this number is flushed.
    pub fn handle_saved(&mut self, number: u64, now: Time) {
        self.now = now;
        // What the library did since must be handed over before it hears of the flush.
        self.pass_on_decisions();
        if self.is_disk_stalled() {
            self.saving.is_slow_until = now + SLOWNESS_REMEMBERED;
        }
        while let Some(flush) = self.saving.flushes.pop_front_if(|flush| flush.number <= number) {
            self.saving.flushed = flush.promises;
            self.saving.stamp.note_flush(flush.stamping, flush.log_end);
            flush.then.into_iter().for_each(|step| self.after_flush(step));
        }
        self.tend_stamps();
    }

    /// Takes the end of an [`Output::SaveSnapshot`]. If it failed, the snapshot before must still
    /// be on disk.
    pub fn handle_snapshot_saved(&mut self, saved: bool, now: Time) {
        self.now = now;
        match self.saving.snapshot_job.take().expect("a snapshot was asked for") {
            SnapshotJob::Void => {}
            SnapshotJob::Received(snapshot) if saved && snapshot.epoch > self.promises.epoch => {
                self.start_over_in(snapshot.epoch, Some(*snapshot));
            }
            SnapshotJob::Received(snapshot) => {
                if saved {
                    self.promises.inherited = None;
                    self.saving.received_index = snapshot.state.summary.index;
                }
                // In case it is not installed.
                self.let_go(snapshot.state.table.clone());
                self.install(saved.then_some(*snapshot));
            }
            SnapshotJob::Own { .. } if !saved => {
                self.saving.snapshot_after = now + SNAPSHOT_RETRY;
                self.saving.is_snapshot_wanted = true;
            }
            SnapshotJob::Own { index, log_bytes, epoch } => {
                self.promises.inherited = (epoch < self.promises.epoch).then_some((epoch, index));
                self.saving.bytes_since_snapshot -= log_bytes;
                self.saving.received_index = 0;
                self.saving.compact_before = Some(index + 1);
                self.saving.needed = true;
            }
        }
    }

    /// Has a snapshot saved however short the log is, as soon as the replica can.
    pub fn save_snapshot_soon(&mut self) {
        self.saving.is_snapshot_wanted = true;
    }

    /// Saves the entries again that no snapshot can cover yet, in case they have rotted on disk.
    pub fn save_entries_again(&mut self) {
        (self.saving.repeats_entries, self.saving.needed) = (true, true);
    }

    /// Saves the promises, even if nothing that is binding has changed.
    pub(super) fn save_promises(&mut self) {
        self.saving.needed = true;
    }

    /// Saves the promises as they are now, and then takes `step`.
    pub(super) fn save_then(&mut self, step: AfterFlush) {
        self.saving.needed = true;
        self.saving.then.push(step);
    }

    /// Sends a letter. One that votes or acknowledges first waits for all that it may rest on.
    pub(super) fn post(&mut self, letter: Letter) {
        if letter.body.is_binding() {
            self.saving.then.push(AfterFlush::Post(letter));
        } else {
            self.release(letter);
        }
    }

    fn release(&mut self, letter: Letter) {
        if let Body::Raft(RaftMessage { kind: Kind::Vote, term, .. }) = letter.body {
            self.peers[letter.to].vote_request = Some((term, letter.clone()));
        }
        let Letter { to, addressee, body } = letter;
        if let Some(member) = self.member_at(to) {
            self.post_to(member, addressee, body);
        }
    }

    fn last_saved(&self) -> &Promises {
        self.saving.flushes.back().map_or(&self.saving.flushed, |it| &it.promises)
    }

    fn needs_save(&self) -> bool {
        self.saving.needed || self.last_saved().binding() != self.promises.binding()
    }

    pub(super) fn are_promises_flushed(&self) -> bool {
        self.saving.flushed.binding() == self.promises.binding()
    }

    /// Has the host keep a copy of the data, which stays in use.
    pub(super) fn set_aside(&mut self) {
        self.saving.sets_aside = true;
        self.take_estate();
        self.save_then(AfterFlush::SetAside(self.state.summary.index));
    }

    /// For the copy that the next save keeps.
    pub(super) fn take_estate(&mut self) {
        self.saving.estate = self.estate();
    }

    /// Carries out everything that the library has decided.
    pub(super) fn drain_library(&mut self) {
        self.pass_on_decisions();
        while self.apply_committed() {
            self.pass_on_decisions();
        }
    }

    /// The same, but a trusted replica applies nothing yet: that takes long, and others wait for
    /// its messages and saves.
    pub(super) fn pass_on_decisions(&mut self) {
        self.notice_role();
        self.save_committed_move();
        self.log_gap();
        self.mark_progress();
        self.last_hashed = None;
        while self.node.has_ready() || self.needs_save() || !self.saving.then.is_empty() {
            let mut ready = self.node.ready();
            let entries = ready.take_entries();
            entries.iter().for_each(|entry| self.node.mut_store().append(entry.clone()));
            let mut then = vec![AfterFlush::Persisted(ready.number())];
            let immediate = ready.take_messages().into_iter().map(|message| (true, message));
            // An answer to a heartbeat promises nothing about the disk, and must not wait for a
            // slow one.
            let held = ready.take_persisted_messages().into_iter();
            let held = held.map(|it| (it.msg_type == MessageType::MsgHeartbeatResponse, it));
            for (at_once, message) in immediate.chain(held) {
                match self.letter_from_library(message) {
                    Some(letter) if at_once => self.post(letter),
                    Some(letter) => then.push(AfterFlush::Post(letter)),
                    None => {}
                }
            }
            then.append(&mut self.saving.then);
            let (committed, barriers) = (ready.take_committed_entries(), ready.take_read_states());
            if ready.must_sync() || self.needs_save() {
                self.save(entries);
            }
            self.node.advance_append_async(ready);
            if let Some(last) = committed.last() {
                self.saving.flushed_commit = last.index;
            }
            // A barrier is answered with a position, and only what is applied has one.
            if !self.life.trusted || !barriers.is_empty() {
                self.apply_committed();
            }
            self.pass_barriers(barriers);
            match self.saving.flushes.back_mut() {
                Some(flush) => flush.wait_for(then),
                None => then.into_iter().for_each(|step| self.after_flush(step)),
            }
            self.report_applied();
            self.notice_role();
        }
        if self.is_stamp_due() {
            self.start_flush(Save::of_promises(*self.last_saved(), Stamping::Only));
        }
    }

    /// Only new entries may go without a stamp. No third disk has a copy of a vote or a promise.
    fn stamping_of_next_save(&self) -> Stamping {
        let (last, raft) = (self.last_saved(), &self.node.raft);
        let promises_more = self.needs_save() || (last.term, last.vote) != (raft.term, raft.vote);
        let may_wait = self.may_stamp_wait() && !promises_more && !self.saving.clear;
        if may_wait { Stamping::Later } else { Stamping::Now }
    }

    fn save(&mut self, mut entries: Vec<Entry>) {
        let stamping = self.stamping_of_next_save();
        if std::mem::take(&mut self.saving.repeats_entries) {
            // The new ones are among them, since none is applied before it is handed over.
            entries = self.unapplied();
        }
        let hard_state = self.node.raft.hard_state();
        self.promises.last_index = self.node.store().last();
        (self.promises.date, self.promises.starts) = (self.date(), self.starts_to_save());
        let promises = &mut self.promises;
        (promises.term, promises.vote, promises.commit) =
            (hard_state.term, hard_state.vote, hard_state.commit);
        let saving = &mut self.saving;
        saving.needed = false;
        let promises = *promises;
        let mut save = Save {
            sets_aside: std::mem::take(&mut saving.sets_aside),
            estate: saving.estate.take(),
            clear: std::mem::take(&mut saving.clear),
            entries,
            compact_before: saving.compact_before.take(),
            ..Save::of_promises(promises, stamping)
        };
        if self.volatile.as_mut().is_some_and(|volatile| !volatile.pare_down(&mut save)) {
            *saving.flushes.back_mut().map_or(&mut saving.flushed, |it| &mut it.promises) =
                promises;
            return;
        }
        self.start_flush(save);
    }

    fn start_flush(&mut self, save: Save) {
        let (started_at, log_end, saving) = (self.now, self.log_end(), &mut self.saving);
        saving.last_number += 1;
        let (number, promises, stamping) = (saving.last_number, save.promises, save.stamping);
        let is_unannounced =
            saving.stamp.note_save(stamping, started_at) && save.entries.is_empty();
        let then = Vec::from_iter(is_unannounced.then_some(AfterFlush::AnnounceStamp));
        saving.flushes.push_back(Flush { number, started_at, promises, log_end, stamping, then });
        self.outputs.push_back(Output::Save(Save { number, ..save }));
    }

    fn after_flush(&mut self, step: AfterFlush) {
        match step {
            AfterFlush::Post(letter) => self.release(letter),
            AfterFlush::Persisted(number) => {
                self.node.on_persist_ready(number);
                self.report_applied();
            }
            AfterFlush::OwnVote(term) => self.handle_recovery_vote(self.settings.rank, term),
            AfterFlush::IdentitySaved => {
                self.unsaved_identities -= 1;
                if !self.confirmation.is_given {
                    self.greet_peers();
                }
            }
            AfterFlush::AnnounceStamp => self.announce_stamp(),
            AfterFlush::BecomeTrusted => self.become_trusted(),
            AfterFlush::SetAside(index) => self.note_set_aside(index),
        }
    }

    /// The library hands over only what this replica has flushed. But what is committed is on two
    /// disks, so a trusted replica does not wait for its own: any two make a write's time.
    /// Returns whether there was anything to apply.
    fn apply_committed(&mut self) -> bool {
        let committed = self.node.raft.raft_log.committed;
        let last = if self.life.trusted { committed } else { self.saving.flushed_commit };
        let had_work = self.state.summary.index < last;
        while self.state.summary.index < last {
            self.apply_up_to(last.min(self.state.summary.index + APPLIED_TOGETHER_MAX));
        }
        self.report_applied();
        had_work
    }

    /// As follower, applies a few of the entries that [`Replica::advance`] would, if those are
    /// many, and returns true. No write waits for them, so a host can see to its news in between.
    /// Readers are shown none until it has advanced.
    pub fn apply_ahead(&mut self, now: Time) -> bool {
        let is_due = |it: &Self| {
            let ahead = it.node.raft.raft_log.committed.saturating_sub(it.state.summary.index);
            ahead > APPLIED_AHEAD && it.life.trusted && !it.leads()
        };
        if !is_due(self) {
            return false;
        }
        self.now = now;
        self.pass_on_decisions();
        if is_due(self) {
            self.apply_up_to(self.state.summary.index + APPLIED_AHEAD);
            self.report_applied();
            self.pass_on_decisions();
        }
        true
    }

    fn apply_up_to(&mut self, last: u64) {
        let indices = self.state.summary.index + 1..=last;
        self.apply(&Vec::from_iter(indices.map(|index| self.node.store().entry(index))));
    }

    fn report_applied(&mut self) {
        // The library allows for no more than it knows to be flushed.
        let log = &self.node.raft.raft_log;
        self.node.advance_apply_to(self.state.summary.index.min(log.persisted));
    }

    pub(super) fn is_flushed(&self) -> bool {
        self.saving.flushes.is_empty()
    }

    /// The same, but a stamp may still be on its way.
    pub(super) fn is_log_flushed(&self) -> bool {
        self.saving.flushes.iter().all(|flush| flush.stamping == Stamping::Only)
    }

    pub(super) fn flush_wait(&self) -> Duration {
        self.saving
            .flushes
            .front()
            .map_or(Duration::ZERO, |flush| self.now.saturating_sub(flush.started_at))
    }

    pub(super) fn can_queue_flushes(&self) -> bool {
        self.flush_wait() < FLUSH_BACKLOG_MAX
    }

    /// With a disk that hangs it takes no entries, not even deletes, so its memory is no bar.
    pub(super) fn own_room(&self) -> Room {
        let memory = self.room.memory || self.flush_wait() >= FLUSH_HANG;
        Room { disk: self.space().has_room(), memory }
    }

    pub(super) fn is_disk_stalled(&self) -> bool {
        self.flush_wait() >= FLUSH_STALL
    }

    /// The last entry of the flush that its disk has stalled on, if it has.
    pub(super) fn stalled_index(&self) -> Option<u64> {
        let flush = self.saving.flushes.front().filter(|_| self.is_disk_stalled());
        flush.map(|it| it.promises.last_index)
    }

    pub(crate) fn was_disk_slow(&self) -> bool {
        self.now < self.saving.is_slow_until
    }

    pub(super) fn count_applied(&mut self, entry: &Entry) {
        self.saving.bytes_since_snapshot += entry_bytes(entry);
    }

    /// Keeps the log bounded, in memory and on disk.
    pub(super) fn snapshot_if_due(&mut self) {
        self.trim_log();
        let log_bytes = self.saving.bytes_since_snapshot;
        let limit_bytes =
            self.settings.limits.log_on_disk_bytes.max(self.state.table.memory_bytes() / 2);
        // The replicas of a shard take turns, so that a majority's disks are seldom busy at once.
        let due = log_bytes > limit_bytes + limit_bytes / 8 * self.settings.rank as u64;
        let (is_wanted, is_in_use) =
            (self.saving.is_snapshot_wanted, self.life.trusted || self.is_learner());
        if (due || is_wanted) && is_in_use || is_wanted && self.has_applied_its_disk() {
            self.start_snapshot();
        }
    }

    /// Whether a snapshot would take the place of nothing but what it holds itself. A replica that
    /// waits for its admission may then save one, which is the only way to mend its disk.
    fn has_applied_its_disk(&self) -> bool {
        self.promises.disk == super::Disk::Whole
            // The founder of a shard has inherited an empty log.
            && self.promises.inherited.is_none_or(|(_, index)| index == 0)
            && self.saving.received_index <= self.state.summary.index
    }

    fn start_snapshot(&mut self) {
        let is_free = self.saving.snapshot_job.is_none() && self.now >= self.saving.snapshot_after;
        if is_free && !self.is_volatile() {
            self.saving.is_snapshot_wanted = false;
            let (index, epoch) = (self.state.summary.index, self.promises.epoch);
            let log_bytes = self.saving.bytes_since_snapshot;
            self.saving.snapshot_job = Some(SnapshotJob::Own { index, log_bytes, epoch });
            self.outputs.push_back(Output::SaveSnapshot(Box::new(self.snapshot())));
        }
    }

    /// A new epoch inherits one epoch's snapshots, up to what is applied, and voids any other. So
    /// it must wait while the disk has, or is about to have, another in their place.
    pub(super) fn prepare_snapshot_for_epoch(&mut self) -> Poll<()> {
        let is_ahead = self.saving.received_index > self.state.summary.index;
        if is_ahead {
            self.start_snapshot();
        }
        let is_another_coming = match self.saving.snapshot_job {
            Some(SnapshotJob::Own { .. }) => self.promises.inherited.is_some(),
            Some(SnapshotJob::Received(_) | SnapshotJob::Void) => true,
            None => false,
        };
        if is_ahead || is_another_coming { Poll::Pending } else { Poll::Ready(()) }
    }

    pub(super) fn snapshot(&self) -> Snapshot {
        let hashes = self.node.store().hashes_to_keep();
        Snapshot {
            state: self.state.clone(),
            epoch: self.promises.epoch,
            hashes,
            date: self.date(),
        }
    }
}

impl Flush {
    fn wait_for(&mut self, steps: Vec<AfterFlush>) {
        for step in steps {
            // A later number covers an earlier one, so heartbeats add nothing while a disk hangs.
            if matches!(step, AfterFlush::Persisted(_)) {
                self.then.pop_if(|last| matches!(last, AfterFlush::Persisted(_)));
            }
            self.then.push(step);
        }
    }
}
