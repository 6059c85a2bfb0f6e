//! What a replica keeps on disk, and how it makes sense of whatever it finds there.

use raft::eraftpb::{Entry, HardState};
use serde::{Deserialize, Serialize};

use super::Settings;
use super::admission::Incarnation;
use super::catch_up::{ALLOWANCES_KEPT, allowance_bytes};
use super::log::{Log, entry_bytes};
use super::marks::{Marks, keep_hashes};
use super::message::LogEnd;
use super::stamps::Stamping;
use super::starts::Starts;
use super::successors::Formers;
use crate::date::Date;
use crate::state::State;
use crate::{Epoch, Member, Roster, Snapshot};

/// What a disk is known to be. An old copy that its host cannot tell takes itself for `Whole`.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub enum Disk {
    /// It was found empty, or has joined a later epoch, and has not caught up since.
    #[default]
    Empty,
    /// It was found corrupt or old, and has not caught up since.
    Damaged,
    /// Nothing is known to be missing.
    Whole,
}

/// What a replica must remember besides its log.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Promises {
    pub(super) term: u64,
    pub(super) vote: u64,
    pub(super) commit: u64,
    /// The last term in which it wrote entries. Its vote does not tell, since it may have lost.
    pub(super) led_term: u64,
    /// Where the log ended, so that the loss of its end is noticed.
    pub(super) last_index: u64,
    /// The name under which the disk votes, for as long as it is known to have forgotten nothing.
    pub(super) disk_id: Option<u64>,
    /// Admissions of earlier terms no longer make this replica trusted.
    pub(super) admission_term_min: u64,
    pub(super) epoch: Epoch,
    /// A snapshot of an earlier epoch may hold writes that an operator gave up, so it is void. But
    /// the replica that was chosen may still depend on one: of this epoch, and up to this index.
    pub(super) inherited: Option<(Epoch, u64)>,
    pub(super) disk: Disk,
    /// The latest that it has heard of.
    pub(super) roster: Roster,
    pub(super) marks: Marks,
    /// It has met another log of its epoch, and waits for an operator to choose.
    pub(super) has_forked: bool,
    /// What its last recovery vote was to replace, unless it has been admitted since.
    pub(super) voted_out: Formers,
    /// The latest that anyone has told it of. It takes no more part in an earlier one.
    pub(super) heard_epoch: Epoch,
    /// An operator has said that this epoch is about to begin, so the replica may join it although
    /// its map does not name it.
    pub(super) awaited_epoch: Epoch,
    /// A replica that is catching up needs the log after this index. It is only a hint.
    pub(super) log_kept_after: Option<u64>,
    /// The number of the latest epoch that is known to have undated entries; see `ancestry`.
    #[serde(default)]
    pub(super) undated_epoch: u32,
    /// It has stopped for lack of this entry, which a steward has recorded as committed.
    #[serde(default)]
    pub(super) lacked_record: Option<crate::Checkpoint>,
    /// When they were saved; see `clock`.
    #[serde(default)]
    pub(super) date: Option<Date>,
    /// If set, no other peer may vouch for its next start.
    #[serde(default)]
    pub(super) only_peer: Option<Member>,
    /// It supports no log that ends before this; see `confirmation`.
    #[serde(default)]
    pub(super) log_end_min: Option<LogEnd>,
    #[serde(default)]
    pub(super) starts: Starts,
    /// One peer has confirmed a start, and the other's lease may still run; see `confirmation`.
    #[serde(default)]
    pub(super) outwaits_lease: bool,
    /// The latest term beyond its own that a peer had reached at a start, and in which epoch.
    #[serde(default)]
    pub(super) missed_term: Option<(Epoch, u64)>,
}

impl Promises {
    /// Those that a vote or an acknowledgement may rest on, which is any that is not left out here.
    /// The library asks for the flush of a term, a vote or an entry, and the rest may lag.
    pub(super) fn binding(&self) -> Self {
        let (term, vote, commit, last_index) = Default::default();
        let (marks, log_kept_after, date) = Default::default();
        Self { term, vote, commit, last_index, marks, log_kept_after, date, ..*self }
    }

    /// The incarnation that `state` admits for this replica's rank, unless that is void.
    pub(super) fn admitted(&self, state: &State, rank: usize) -> Option<Incarnation> {
        let is_valid = state.summary.admission_terms[rank] >= self.admission_term_min;
        state.summary.admitted.last[rank].filter(|_| is_valid)
    }

    /// The same, for a disk that may have forgotten something. **A host must apply this at every
    /// start at which it cannot prove otherwise**, and flush it before it relies on a new proof.
    #[must_use]
    pub fn unproved(self) -> Self {
        Self { disk_id: None, ..self }
    }

    /// The same, for a disk that is known to have lost something.
    #[must_use]
    pub fn damaged(self) -> Self {
        Self { disk: Disk::Damaged, ..self.unproved() }
    }

    /// The epoch of the replica's log.
    pub fn epoch(&self) -> Epoch {
        self.epoch
    }

    /// The latest epoch that the replica has been told of.
    pub fn heard_epoch(&self) -> Epoch {
        self.heard_epoch
    }

    /// The index of the replica's last entry, which a snapshot may have replaced.
    pub fn last_index(&self) -> u64 {
        self.last_index
    }

    /// Whether the replica has seen a term. If not, it has never voted or acknowledged an entry.
    pub fn has_term(&self) -> bool {
        self.term > 0
    }

    fn voids(&self, Snapshot { state, epoch, .. }: &Snapshot) -> bool {
        let is_inherited = |(from, index)| *epoch == from && state.summary.index <= index;
        *epoch < self.epoch && !self.inherited.is_some_and(is_inherited)
    }
}

/// A change to the log on disk. It must be atomic, and flushed after all earlier ones.
#[derive(Clone, Debug)]
pub struct Save {
    /// For [`Replica::handle_saved`](crate::Replica::handle_saved).
    pub number: u64,
    /// First, keep a copy of the snapshot and the log, which may hold the last copy of a write.
    pub sets_aside: bool,
    /// What that copy should amount to, unless the replica has only just read it from the disk.
    pub estate: Option<Box<super::Estate>>,
    /// Then remove every entry.
    pub clear: bool,
    /// Then add these, in place of any at or after the index of the first.
    pub entries: Vec<Entry>,
    /// Then remove the entries before this index.
    pub compact_before: Option<u64>,
    /// Replaces the last.
    pub promises: Promises,
    /// Whether its report waits for the host's stamp.
    pub stamping: Stamping,
}

impl Save {
    /// Makes a new disk, beside [`Snapshot::first`], one that has lost nothing of the shard.
    pub fn beside_first(Snapshot { state, epoch, .. }: &Snapshot) -> Self {
        let (LogEnd { term, index }, epoch) = (applied_end(state), *epoch);
        let promises = Promises {
            term,
            commit: index,
            last_index: index,
            epoch,
            disk: Disk::Whole,
            ..Promises::default()
        };
        Self::of_promises(promises, Stamping::Now)
    }

    pub(super) fn of_promises(promises: Promises, stamping: Stamping) -> Self {
        let (number, sets_aside, estate, clear, entries, compact_before) = Default::default();
        Self { number, sets_aside, estate, clear, entries, compact_before, promises, stamping }
    }
}

/// A replica's data, as it is read back from disk.
pub struct Recovery {
    pub(super) settings: Settings,
    pub(super) promises: Promises,
    pub(super) state: State,
    pub(super) log: Log,
    pub(super) bytes_since_snapshot: u64,
    /// The log on disk does not continue the snapshot, and has to be cleared.
    pub(super) log_is_void: bool,
    /// The entries that are still to come continue the state.
    joined: bool,
    /// The last good entry after the snapshot.
    last: Option<Entry>,
    /// The log on disk goes on after `last`, but is of no use from there.
    broken: bool,
}

impl Recovery {
    /// Starts from what the disk holds, if anything. The log follows, through [`Recovery::push`].
    pub fn new(settings: Settings, promises: Option<Promises>, snapshot: Option<Snapshot>) -> Self {
        let mut promises = promises.unwrap_or_default();
        promises.note_undated_epoch();
        let snapshot = snapshot.filter(|snapshot| !promises.voids(snapshot));
        let epoch = snapshot.as_ref().map(|snapshot| snapshot.epoch).unwrap_or_default();
        promises.inherited.take_if(|_| epoch >= promises.epoch);
        let log_is_void = epoch > promises.epoch;
        if log_is_void {
            let (marks, voted_out, has_forked) = Default::default();
            let entered = promises.damaged().entering(epoch);
            promises = Promises { commit: 0, marks, voted_out, has_forked, ..entered };
        }
        let (state, hashes) = match snapshot {
            Some(snapshot) => (snapshot.state, snapshot.hashes),
            None => (settings.first_state(promises.epoch), Vec::new()),
        };
        let mut log = Log::new(settings.replicas, applied_end(&state), state.summary.hash);
        keep_hashes(&mut log, &promises.marks, &settings);
        hashes.into_iter().for_each(|(index, hash)| log.keep_hash(index, hash));
        Self {
            settings,
            promises,
            state,
            log,
            bytes_since_snapshot: 0,
            log_is_void,
            joined: true,
            last: None,
            broken: false,
        }
    }

    /// Records that something on the disk could not be read.
    pub fn mark_damaged(&mut self) {
        self.promises = self.promises.damaged();
    }

    /// Records that the next entry could not be read, which makes the rest useless.
    pub fn push_unreadable(&mut self) {
        self.broken = true;
        self.mark_damaged();
    }

    /// Takes the next entry of the log on disk.
    pub fn push(&mut self, entry: Entry) {
        if self.log_is_void || self.broken {
            return;
        }
        let applied = self.log.applied;
        if entry.index <= applied.index {
            // A crash can leave a snapshot from the leader beside the shorter or different log that
            // it was to replace.
            self.joined = LogEnd { term: entry.term, index: entry.index } == applied;
        } else if !self.joined {
            self.log_is_void = true;
        } else if entry.index != self.log.last() + 1 || !self.extend(entry) {
            self.push_unreadable();
        }
    }

    fn extend(&mut self, entry: Entry) -> bool {
        let committed = entry.index <= self.promises.commit;
        if committed && self.state.apply(&entry).is_err() {
            return false;
        }
        self.bytes_since_snapshot += if committed { entry_bytes(&entry) } else { 0 };
        self.last = Some(entry.clone());
        self.log.append(entry);
        self.log.applied = applied_end(&self.state);
        let limits = self.settings.limits;
        let kept = self.promises.log_kept_after.filter(|&it| self.log.offset_after(it).is_some());
        self.log.trim(kept.unwrap_or(u64::MAX), limits.log_tail_bytes);
        self.log.trim(u64::MAX, ALLOWANCES_KEPT * allowance_bytes(&self.state, limits));
        true
    }

    /// Settles any disagreement between the promises, the snapshot and the log.
    pub(super) fn finish(mut self) -> Self {
        self.log_is_void |= !self.joined || self.broken && self.last.is_none();
        // A snapshot from the leader takes the place of a log that differs from it.
        let last_index = if self.joined { self.promises.last_index } else { 0 };
        if last_index.max(self.promises.commit) > self.log.last() {
            self.mark_damaged();
        }
        let applied = self.log.applied;
        (self.promises.commit, self.promises.last_index) = (applied.index, self.log.last());
        let saved = std::mem::replace(&mut self.promises.roster, self.settings.roster);
        self.promises.roster.catch_up(saved);
        self.promises.roster.catch_up(self.state.summary.roster);
        if applied.term > self.promises.term {
            (self.promises.term, self.promises.vote) = (applied.term, raft::INVALID_ID);
        }
        let Promises { term, vote, commit, .. } = self.promises;
        self.log.hard_state = HardState { term, vote, commit, ..HardState::default() };
        self
    }

    /// Cuts a broken log back to its last good entry, by writing that entry again.
    pub(super) fn repair(&mut self) -> Option<Save> {
        let entries = vec![self.last.take().filter(|_| self.broken)?];
        Some(Save { sets_aside: true, entries, ..Save::of_promises(self.promises, Stamping::Now) })
    }
}

pub(super) fn applied_end(state: &State) -> LogEnd {
    LogEnd { term: state.summary.term, index: state.summary.index }
}
