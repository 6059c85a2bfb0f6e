//! One read copy: empty, filling, or following a voter's log.

use std::collections::VecDeque;
use std::sync::Arc;
use std::time::Duration;

use raft::eraftpb::Entry;
use serde::{Deserialize, Serialize};

use super::filling::{Failed, Filling};
use super::holder::{Counts, Host, Wanted};
use super::messages::{FedEntry, Head, Pulled, Want};
use super::sources::Yield;
use crate::replica::{BEAT, FRESHNESS, entry_bytes};
use crate::state::{Command, State};
use crate::table::{Hits, Pass};
use crate::{Epoch, Malformed, Table, Time};

/// A voter that has less of its lease left is behind its leader, or cut off.
const SOUND_LEASE: Duration = FRESHNESS.saturating_sub(Duration::from_millis(100));
/// After so long a copy goes back to the voter that it prefers.
const DETOUR: Duration = Duration::from_secs(2);
/// It goes back sooner from the usual leader, which after a start is only the first to be ready.
const DETOUR_AT_LEADER: Duration = Duration::from_millis(100);
/// A copy that a voter's ration has kept behind for so long tries the next, which may have room.
/// It is well within the time for which that one keeps its entries.
const PUT_OFF_MAX: Duration = Duration::from_millis(50);
/// If the voters have all been behind a copy for this long, they have lost what it has.
const AHEAD_MAX: Duration = Duration::from_secs(2);
/// Of one copy's entries in a turn, so that one which catches up holds up no other.
const APPLIED_MAX: usize = 256;
/// The entries that wait may take this much, or half as much as the shard.
const BACKLOG_BYTES: u64 = 32 << 20;
/// A copy that is thrown away rests for twice as long each time, unless it has lasted this long.
const REST_MAX: Duration = Duration::from_secs(5);

/// How a read copy is doing.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct CopyStatus {
    /// Its shard.
    pub shard_id: u64,
    /// Whether it answers reads, and if not, why.
    pub state: CopyState,
    /// The index of the last entry that it applied.
    pub applied: u64,
    /// How many keys it holds.
    pub keys: u64,
    /// What it takes of its server's memory.
    pub memory_bytes: u64,
}

/// What a read copy is doing. It is sent to operators, so add variants at the end.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum CopyState {
    /// It answers reads.
    Serving,
    /// It is being filled, or waits for its turn.
    Filling,
    /// It has had no word in time from a voter that answers reads.
    Unfed,
    /// It is empty, since its server has no memory for it.
    NoMemory,
}

enum Stage {
    Empty,
    Filling(Box<Filling>),
    Full(Epoch, Box<State>),
}

pub(super) struct ReadCopy {
    pub(super) wanted: Wanted,
    stage: Stage,
    /// Counts the times that it was thrown away. An answer to an earlier life is ignored.
    pub(super) life: u64,
    /// The entries that have come and are not applied.
    backlog: VecDeque<Entry>,
    backlog_bytes: u64,
    /// The head that the backlog ends with, and when that was asked for.
    goal: Option<(Head, Time)>,
    /// The index and the roster's version of the view that its host has.
    shown: Option<(u64, u32)>,
    readable_until: Time,
    /// The size of its shard, if the last voter that it asked answers reads.
    shard_bytes: Option<u64>,
    hits: Option<Arc<Hits>>,
    hits_due_at: Time,
    /// It is in a pull that has not ended.
    pub(super) is_pulling: bool,
    /// How many voters it has passed over, and until when.
    detour: (usize, Time),
    /// When the voter that it pulls from first put it off, unless it has caught up since.
    put_off_at: Option<Time>,
    /// How many voters in a row have had nothing for it, and since when.
    setbacks: (usize, Time),
    /// Its last rest, and the end of that.
    rest: (Duration, Time),
}

impl ReadCopy {
    pub(super) fn new(wanted: Wanted, life: u64) -> Self {
        let (backlog, detour, setbacks, rest) = Default::default();
        Self {
            wanted,
            stage: Stage::Empty,
            life,
            backlog,
            backlog_bytes: 0,
            goal: None,
            shown: None,
            readable_until: Time::ZERO,
            shard_bytes: None,
            hits: None,
            hits_due_at: Time::ZERO,
            is_pulling: false,
            detour,
            put_off_at: None,
            setbacks,
            rest,
        }
    }

    /// Takes a later map. If that names another epoch, it waits for a voter that has heard of it.
    pub(super) fn follow_map(&mut self, wanted: Wanted, host: &mut impl Host) {
        if self.end().is_some_and(|(epoch, _)| !wanted.known.is_met_by(epoch, u32::MAX)) {
            self.stop_reads(host);
        }
        self.wanted = wanted;
    }

    /// Its voters, beginning with the one to ask next.
    pub(super) fn voters(&self, now: Time) -> impl Iterator<Item = u32> + Clone {
        let (voters, (passed, until)) = (&self.wanted.voters, self.detour);
        let skipped = if now < until { passed } else { 0 };
        (0..voters.len()).map(move |place| voters[(skipped + place) % voters.len()])
    }

    fn pass_over(&mut self, source: u32, now: Time) {
        let place = self.wanted.voters.iter().position(|&voter| voter == source);
        self.detour = (place.map_or(0, |place| place + 1), now + DETOUR);
        self.put_off_at = None;
    }

    /// The epoch and the index of the last entry that it has.
    fn end(&self) -> Option<(Epoch, u64)> {
        let (epoch, index) = match &self.stage {
            Stage::Empty => None,
            Stage::Filling(filling) => filling.origin().map(|it| (it.epoch, it.index)),
            Stage::Full(epoch, state) => Some((*epoch, state.summary.index)),
        }?;
        Some((epoch, index + self.backlog.len() as u64))
    }

    /// One that is filling pulls too, so that no voter has to keep entries for it.
    pub(super) fn want(&mut self, now: Time) -> Want {
        let hits = self.hits.as_ref().filter(|_| now >= self.hits_due_at).map(|hits| {
            self.hits_due_at = now + BEAT;
            hits.take()
        });
        self.is_pulling = true;
        let (shard_id, after) = (self.wanted.shard_id, self.end().map(|(_, index)| index));
        Want { shard_id, after, hits: hits.unwrap_or_default() }
    }

    /// Takes what `source` has answered to a want that had this `after`.
    pub(super) fn hear(
        &mut self,
        (source, after, asked_at): (u32, Option<u64>, Time),
        pulled: Pulled<'_>,
        host: &mut impl Host,
        now: Time,
    ) -> Yield {
        let known = self.wanted.known;
        let is_heeded = |head: &Head| known.is_met_by(head.epoch, head.roster_version);
        let (head, entries) = match pulled {
            Pulled::Later => {
                if *self.put_off_at.get_or_insert(now) + PUT_OFF_MAX <= now {
                    self.pass_over(source, now);
                }
                return Yield::Nothing;
            }
            Pulled::Trimmed(head) if is_heeded(&head) => (head, None),
            Pulled::Entries(head, entries) if is_heeded(&head) => (head, Some(entries)),
            _ => {
                // It may have been stopped for a reason that the others have yet to hear of.
                self.stop_reads(host);
                self.shard_bytes = None;
                self.note_setback(source, now);
                return Yield::Nothing;
            }
        };
        self.shard_bytes = Some(head.memory_bytes);
        if head.lease < SOUND_LEASE {
            self.pass_over(source, now);
        } else if self.wanted.voters.last() == Some(&source) {
            self.detour.1 = self.detour.1.min(now + DETOUR_AT_LEADER);
        }
        let Some((epoch, index)) = self.end().filter(|end| Some(end.1) == after) else {
            return Yield::Nothing;
        };
        let is_lost = match entries {
            _ if head.epoch != epoch => true,
            // One voter may have just started, or be behind another.
            None => self.note_setback(source, now).0 >= self.wanted.voters.len(),
            Some(_) if head.index < index => self.note_setback(source, now).1 + AHEAD_MAX <= now,
            Some(entries) => return self.take(index, entries, (head, asked_at)),
        };
        if is_lost {
            self.discard(host, now);
        }
        Yield::Nothing
    }

    fn note_setback(&mut self, source: u32, now: Time) -> (usize, Time) {
        self.pass_over(source, now);
        let (count, since) = self.setbacks;
        self.setbacks = (count + 1, if count == 0 { now } else { since });
        self.setbacks
    }

    fn take(&mut self, after: u64, entries: Vec<FedEntry<'_>>, goal: (Head, Time)) -> Yield {
        let last = after + entries.len() as u64;
        for (index, FedEntry { term, data }) in (after + 1..).zip(entries) {
            let entry = Entry { index, term, data: data.to_vec().into(), ..Entry::default() };
            self.backlog_bytes += entry_bytes(&entry);
            self.backlog.push_back(entry);
        }
        (self.goal, self.setbacks) = ((last == goal.0.index).then_some(goal), Default::default());
        self.put_off_at.take_if(|_| self.goal.is_some());
        match self.goal {
            None => Yield::More,
            Some(_) if last > after => Yield::Entries,
            Some(_) => Yield::Nothing,
        }
    }

    /// Whether [`Self::advance`] has something to do.
    pub(super) fn has_work(&self) -> bool {
        matches!(self.stage, Stage::Full(..)) && (self.goal.is_some() || !self.backlog.is_empty())
    }

    /// Whether so many entries wait that it is better filled again.
    pub(super) fn is_swamped(&self) -> bool {
        self.backlog_bytes > BACKLOG_BYTES.max(self.shard_bytes.unwrap_or(0) / 2)
    }

    /// Applies some entries, and shows the result if that is a voter's head. It fails if its log
    /// is not that voter's.
    pub(super) fn advance(
        &mut self,
        counts: &mut Counts,
        host: &mut impl Host,
    ) -> Result<(), Malformed> {
        let Stage::Full(epoch, state) = &mut self.stage else { return Ok(()) };
        let entries = Vec::from_iter(self.backlog.drain(..self.backlog.len().min(APPLIED_MAX)));
        self.backlog_bytes -= entries.iter().map(entry_bytes).sum::<u64>();
        let commands = entries.iter().map(Command::of).collect::<Result<Vec<_>, _>>()?;
        let keys = || commands.iter().flatten().flat_map(Command::keys);
        state.table.prefetch(keys());
        counts.applied += entries.len() as u64;
        counts.applied_writes += keys().count() as u64;
        // A flush could otherwise free a whole table here.
        let before = state.table.clone();
        entries.iter().zip(commands).for_each(|(it, command)| drop(state.run_command(it, command)));
        if !state.table.has_origin_of(&before) {
            host.retire(before);
        }
        let Some((head, asked_at)) = self.goal.take_if(|_| self.backlog.is_empty()) else {
            return Ok(());
        };
        if state.summary.hash != head.hash {
            return Err(Malformed);
        }
        self.backlog.shrink_to(APPLIED_MAX);
        let shown = Some((head.index, head.roster_version));
        if std::mem::replace(&mut self.shown, shown) != shown {
            // The voter spoke after it was asked, so no value seems younger than it is.
            let (lineage, time) = ((*epoch, head.roster_version), (asked_at, head.lateness_ms));
            let mut view = state.view(epoch.position(head.index), lineage, time);
            view.hits = head.is_volatile.then(|| self.hits.get_or_insert_default().clone());
            host.show(self.wanted.shard_id, Some(view));
        }
        self.readable_until = self.readable_until.max(asked_at + head.lease.min(FRESHNESS));
        host.allow_reads_until(self.wanted.shard_id, self.readable_until);
        Ok(())
    }

    fn stop_reads(&mut self, host: &mut impl Host) {
        (self.readable_until, self.goal) = (Time::ZERO, None);
        host.allow_reads_until(self.wanted.shard_id, Time::ZERO);
    }

    /// Throws away all that it has. It is filled again after a rest.
    pub(super) fn discard(&mut self, host: &mut impl Host, now: Time) {
        self.stop_reads(host);
        host.show(self.wanted.shard_id, None);
        let (last_rest, rested_at) = self.rest;
        let rest = if now < rested_at + REST_MAX { 2 * last_rest + BEAT } else { Duration::ZERO };
        let empty = Self {
            is_pulling: self.is_pulling,
            detour: self.detour,
            rest: (rest.min(REST_MAX), now + rest.min(REST_MAX)),
            ..Self::new(self.wanted.clone(), self.life + 1)
        };
        let table = match std::mem::replace(self, empty).stage {
            Stage::Empty => None,
            Stage::Filling(filling) => filling.into_table(),
            Stage::Full(_, state) => Some(state.table),
        };
        table.into_iter().for_each(|table| host.retire(table));
    }

    /// The size of its shard, if it is empty and could be filled now.
    pub(super) fn bytes_to_fill(&self, now: Time) -> Option<u64> {
        self.shard_bytes.filter(|_| matches!(self.stage, Stage::Empty) && now >= self.rest.1)
    }

    pub(super) fn begin_fill(&mut self, filling: Filling) {
        self.stage = Stage::Filling(Box::new(filling));
    }

    pub(super) fn filling(&mut self) -> Option<&mut Filling> {
        if let Stage::Filling(filling) = &mut self.stage { Some(filling) } else { None }
    }

    pub(super) fn is_filling(&self) -> bool {
        matches!(self.stage, Stage::Filling(_))
    }

    /// Takes the answer to the last call of its fill, if any came.
    pub(super) fn hear_part(&mut self, answer: Option<&[u8]>, host: &mut impl Host, now: Time) {
        let Some(filling) = self.filling() else { return };
        match (filling.hear(answer, now), filling.origin()) {
            (Ok(None), _) => {}
            (Ok(Some(state)), Some(origin)) if state.summary.index == origin.index => {
                self.stage = Stage::Full(origin.epoch, Box::new(state));
            }
            (Ok(Some(_)) | Err(Failed), _) => {
                let source = filling.source;
                self.pass_over(source, now);
                self.discard(host, now);
            }
        }
    }

    pub(super) fn table(&self) -> Option<&Table> {
        if let Stage::Full(_, state) = &self.stage { Some(&state.table) } else { None }
    }

    pub(super) fn take_written_bytes(&mut self) -> u64 {
        let Stage::Full(_, state) = &mut self.stage else { return 0 };
        state.table.take_written_bytes()
    }

    /// Takes a step of a pass, and says whether that was the last here.
    pub(super) fn close_holes(&mut self, pass: &mut Pass) -> bool {
        let Stage::Full(_, state) = &mut self.stage else { return true };
        // Its view keeps the old items, so the next head brings a new one.
        self.shown = None;
        state.table.compact(pass)
    }

    /// What it takes, or will once it is filled.
    pub(super) fn claimed_bytes(&self) -> u64 {
        self.memory_bytes().max(self.shard_bytes.filter(|_| self.is_filling()).unwrap_or(0))
    }

    fn memory_bytes(&self) -> u64 {
        self.backlog_bytes
            + match &self.stage {
                Stage::Empty => 0,
                Stage::Filling(filling) => filling.memory_bytes(),
                Stage::Full(_, state) => state.table.memory_bytes() + state.changes_bytes(),
            }
    }

    /// `room_bytes` is what its holder could give to one more copy.
    pub(super) fn status(&self, room_bytes: u64, now: Time) -> CopyStatus {
        let state = match (&self.stage, self.shard_bytes) {
            _ if now < self.readable_until => CopyState::Serving,
            (Stage::Empty, Some(bytes)) if bytes >= room_bytes => CopyState::NoMemory,
            (Stage::Empty, Some(_)) | (Stage::Filling(_), _) => CopyState::Filling,
            (Stage::Full(..), Some(_)) if self.shown.is_none() => CopyState::Filling,
            _ => CopyState::Unfed,
        };
        CopyStatus {
            shard_id: self.wanted.shard_id,
            state,
            applied: if let Stage::Full(_, state) = &self.stage { state.summary.index } else { 0 },
            keys: self.table().map_or(0, Table::keys),
            memory_bytes: self.memory_bytes(),
        }
    }
}
