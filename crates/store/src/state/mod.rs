//! The replicated state: what a shard's log amounts to.

mod authors;
mod changes;
mod claims;
mod edits;
mod eviction;
mod flush;
mod growth;
mod offers;
mod operations;
mod replay;
mod results;
mod rivals;
mod scan;
mod snapshot;
#[cfg(test)]
mod tests;

use std::sync::Arc;

use authors::Authors;
pub(crate) use authors::is_name_of;
pub(crate) use changes::{Changes, OVERTAKEN_REPLY};
use claims::Claims;
pub(crate) use eviction::Eviction;
use flush::FlushDoubt;
pub(crate) use offers::Wants;
use raft::eraftpb::Entry;
pub(crate) use replay::Replay;
pub use replay::Unsure;
use results::{Record, Results};
pub(crate) use rivals::CHANGE_BYTES;
use rivals::Rivals;
pub use scan::{ScanCursor, ScanPart};
use serde::{Deserialize, Serialize};
pub(crate) use snapshot::{CHUNK_BYTES, Chunks};
pub use snapshot::{Snapshot, SnapshotReader};

use crate::batch::EntryRef;
use crate::dates::Dates;
use crate::history::{History, Holds, Seen, hash_after};
use crate::origins::Origin;
use crate::replica::{Admissions, Admitted, ENTRIES_APART, Seated};
use crate::table::{Age, FIRST_CAS, Hits, Item, NEVER_MS, Part};
use crate::wire::Known;
use crate::{
    Epoch, ItemRef, Malformed, REPLICAS_MAX, Refusal, Reply, Roster, Table, Time, WriteRequest,
    decode_record,
};

/// More than one request can add, so that sweeping keeps up.
const SWEPT_PER_ENTRY_MAX: usize = 256;

/// For so long after its time a value is still read. That covers a tick's way, or an election.
const LATENESS_MAX_MS: u64 = 100;

/// Requests expire by *request time*: log time, less all that is further than this past an applied
/// entry. So a client's idea of it stays good while idle, and its retry through an outage.
pub(crate) const IDLE_ADVANCE_MAX_MS: u64 = 1_000;

/// An entry of the log. A new leader's first entry is empty instead.
#[derive(Debug, Serialize, Deserialize)]
pub(crate) struct Command {
    /// The leader's log time. Expiry is judged by this alone, so every replica agrees on it.
    pub(crate) time_ms: u64,
    pub(crate) action: Action,
    /// How far request time is behind log time.
    #[serde(default)]
    pub(crate) skipped_ms: u64,
    /// When its writes began. It is left out before format 13, and so must stay last.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub(crate) dates: Option<Dates>,
}

impl Command {
    pub(crate) fn of(entry: &Entry) -> Result<Option<Self>, Malformed> {
        (!entry.data.is_empty()).then(|| decode_record(&entry.data)).transpose()
    }

    /// The keys that it writes to.
    pub(crate) fn keys(&self) -> impl Iterator<Item = &[u8]> {
        let writes = match &self.action {
            Action::Write(request) | Action::Proxied { request, .. } => &*request.writes,
            _ => &[],
        };
        writes.iter().map(|write| &*write.key)
    }
}

/// What an entry does.
#[derive(Debug, Serialize, Deserialize)]
pub(crate) enum Action {
    /// Only moves the log time on.
    Tick,
    /// Lets restarted replicas back in; see `replica::admission`.
    Admit(Admissions),
    Write(WriteRequest),
    /// Says which roster may be proposed next; see `replica::joint`.
    Invite(Roster),
    /// Changes who holds a rank, and names the newcomer's disk; see `replica::moving`.
    Seat(Roster, Option<Seated>),
    /// Begins a span; see `replica::spans`.
    Open {
        nonce: u64,
        epoch_number: u32,
        /// The first of the entries before it that are to be pinned; see `history`.
        pins_from: u64,
    },
    /// Says how much of an outage log time may have missed; see `replica::clock`.
    Gap {
        missed_ms_max: u64,
    },
    /// Makes room in a volatile shard; see `replica::eviction`.
    Evict(Eviction),
    /// Says how many changes the shard remembers for late writes; see `rivals`. Replicas must
    /// agree, whatever their own limits. This and the next come only from format 14 on.
    Remember {
        changes_max: u32,
        was_empty: bool,
    },
    /// As `Write`, with an origin for each write.
    Proxied {
        request: WriteRequest,
        origins: Vec<Origin>,
        is_volatile: bool,
    },
}

/// What became of a request in the log.
pub(crate) struct Applied {
    pub(crate) client: u128,
    pub(crate) sequence: u64,
    pub(crate) result: Result<Vec<Reply>, Refusal>,
}

/// The part of the state that is small.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct Summary {
    pub(crate) index: u64,
    pub(crate) term: u64,
    /// Of all the entries so far.
    pub(crate) hash: u64,
    pub(crate) history: History,
    pub(crate) time_ms: u64,
    pub(crate) admitted: Admitted,
    /// By rank, the term of the entry that last admitted it.
    pub(crate) admission_terms: [u64; REPLICAS_MAX],
    /// The latest in the log, or the default.
    pub(crate) roster: Roster,
    /// The same, of those that were invited.
    pub(crate) invited: Roster,
    last_cas: u64,
    /// The number of the last epoch for which versions were skipped.
    epoch_of_versions: u32,
    /// When a delayed flush takes every key.
    pub(crate) flush_ms: u64,
    #[serde(default)]
    pub(crate) flush_doubt: FlushDoubt,
    /// How far request time is behind log time.
    #[serde(default)]
    skipped_ms: u64,
    #[serde(default)]
    pub(crate) age: Age,
    /// How many keys have been evicted.
    #[serde(default)]
    pub(crate) evictions: u64,
    /// The last version that a flush has left in doubt, or 0; see `flush`.
    #[serde(default)]
    pub(crate) doubtful_cas_max: u64,
}

impl Summary {
    /// The request time of the last entry.
    pub(crate) fn request_time_ms(&self) -> u64 {
        self.time_ms.saturating_sub(self.skipped_ms)
    }

    /// The request time of a new entry that has this log time.
    pub(crate) fn request_time_at_ms(&self, time_ms: u64) -> u64 {
        self.request_time_ms() + time_ms.saturating_sub(self.time_ms).min(IDLE_ADVANCE_MAX_MS)
    }
}

/// The same on every replica that has applied the same entries.
#[derive(Clone)]
pub(crate) struct State {
    pub(crate) summary: Summary,
    pub(crate) results: Results,
    pub(crate) table: Table,
    pub(crate) authors: Authors,
    claims: Claims,
    pub(crate) changes: Changes,
    pub(crate) rivals: Rivals,
}

/// A shard as of one position in its log. It never changes, and any thread may read it.
#[derive(Clone)]
pub struct View {
    table: Table,
    position: u64,
    history: History,
    time_ms: u64,
    flush_ms: u64,
    flush_doubt: FlushDoubt,
    doubtful_cas_max: u64,
    /// When it was made, by its replica's clock. `None` if nothing in it ever goes.
    made_at: Option<Time>,
    /// The log time then. After an outage or a slow commit, that is well past `time_ms`.
    made_ms: u64,
    /// How much later than that it may have been.
    pub(crate) clock_doubt_ms: u64,
    pub(crate) epoch: Epoch,
    pub(crate) roster_version: u32,
    /// That of the last roster in its log. The other may be only a map's word.
    pub(crate) applied_roster_version: u32,
    age: Age,
    /// Set if its shard evicts, and so counts reads.
    pub(crate) hits: Option<Arc<Hits>>,
}

impl View {
    /// Looks up a key, with no lock and no allocation. Neither a value nor a miss may be told to a
    /// reader if the key [is overdue](Self::is_overdue).
    pub fn get(&self, key: &[u8]) -> Option<ItemRef<'_>> {
        self.read(key).map(Item::as_ref)
    }

    #[inline]
    fn read(&self, key: &[u8]) -> Option<&Item> {
        let item = self.table.get(key, self.time_ms).filter(|item| !self.is_doubtful(item))?;
        if let Some(hits) = self.hits.as_ref().filter(|_| item.warm(self.age)) {
            hits.add(&self.table, key);
        }
        Some(item)
    }

    #[inline]
    fn is_doubtful(&self, item: &Item) -> bool {
        item.header().cas <= self.doubtful_cas_max
    }

    /// Makes the look-ups of these keys that follow cheaper.
    pub(crate) fn prefetch(&self, keys: &[&[u8]]) {
        Table::prefetch_reads(keys.iter().map(|&key| (&self.table, key)), Part::Head);
    }

    /// The same for reads of many views, each with its key and what its client has seen.
    pub(crate) fn prefetch_all<'a>(
        reads: impl Iterator<Item = (&'a Self, &'a [u8], Seen)> + Clone,
    ) {
        reads.clone().for_each(|(view, ..)| oncue_sync::prefetch(view));
        reads.clone().for_each(|(view, _, seen)| view.history.prefetch(seen));
        Table::prefetch_reads(reads.map(|(view, key, _)| (&view.table, key)), Part::Value);
    }

    /// As [`Self::get`], with all else that is known of the key.
    pub fn entry(&self, key: &[u8], now: Time) -> Option<EntryRef<'_>> {
        let (item, now_ms) = (self.read(key)?, self.log_time_ms(now));
        // Entries usually come within a second, and then replicas at one position give one answer.
        let is_late = now_ms > self.time_ms + 1_000;
        let time_ms = if is_late { now_ms - LATENESS_MAX_MS } else { self.time_ms };
        let ttl_s = item.header().ttl_s(time_ms);
        Some(EntryRef { item: item.as_ref(), ttl_s, marks: item.header().marks })
    }

    /// What the log's time would be if it had moved on.
    #[doc(hidden)]
    #[inline]
    pub fn log_time_ms(&self, now: Time) -> u64 {
        let age = self.made_at.map(|made_at| now.saturating_sub(made_at)).unwrap_or_default();
        self.made_ms + age.as_millis() as u64
    }

    /// Whether `key` would have gone by now if the log had moved on, or may have been due to go in
    /// a flush that spared it. It cannot say that the key is gone either, so its read must fail.
    #[inline]
    pub fn is_overdue(&self, key: &[u8], now: impl FnOnce() -> Time) -> bool {
        self.is_overdue_with(self.clock_doubt_ms, key, now)
    }

    /// The same by the least that the leader's clock can show, where reads go by the most.
    #[doc(hidden)]
    pub fn is_surely_overdue(&self, key: &[u8], now: impl FnOnce() -> Time) -> bool {
        self.is_overdue_with(0, key, now)
    }

    #[inline]
    fn is_overdue_with(&self, doubt_ms: u64, key: &[u8], now: impl FnOnce() -> Time) -> bool {
        let has =
            |test: &dyn Fn(&Item) -> bool| self.table.get(key, self.time_ms).is_some_and(test);
        if self.doubtful_cas_max > 0 && has(&|item| self.is_doubtful(item)) {
            return true;
        }
        if self.made_at.is_none() {
            return false;
        }
        let due_by_ms = (self.log_time_ms(now()) + doubt_ms).saturating_sub(LATENESS_MAX_MS);
        due_by_ms > self.time_ms
            && has(&|item| item.header().expires_ms.min(self.flush_ms) <= due_by_ms)
    }

    /// Whether the last flush left values in doubt. They may all have been replaced since.
    pub fn has_had_doubtful_values(&self) -> bool {
        self.doubtful_cas_max > 0
    }

    /// As [`Self::get`], but it counts as no use of the key, for a simulation's checks.
    #[doc(hidden)]
    pub fn peek(&self, key: &[u8]) -> Option<ItemRef<'_>> {
        self.table.get(key, self.time_ms).filter(|item| !self.is_doubtful(item)).map(Item::as_ref)
    }

    /// Whether a delayed flush is still to come, for a simulation's checks.
    #[doc(hidden)]
    pub fn awaits_flush(&self) -> bool {
        self.flush_ms != NEVER_MS
    }

    /// Whether `key`'s own time is up `at` that moment, though it may be read a little longer.
    pub(crate) fn is_due(&self, key: &[u8], at: Time) -> bool {
        self.is_overdue(key, || at + Time::from_millis(LATENESS_MAX_MS))
    }

    /// Whether it is `earlier` with some writes. Then dropping that one frees only what those
    /// writes replaced, and not a whole table.
    pub fn follows(&self, earlier: &Self) -> bool {
        self.table.has_origin_of(&earlier.table)
    }

    pub(crate) fn with_table(&self, table: &Table) -> Option<Self> {
        let (table, history, hits) = (table.clone(), self.history.clone(), self.hits.clone());
        table.has_origin_of(&self.table).then_some(Self { table, history, hits, ..*self })
    }

    /// It may answer clients that have seen no more than this.
    pub fn position(&self) -> u64 {
        self.position
    }

    /// Its epoch, if the shard is volatile and a client that knows this much lacks its nonce. No
    /// map names such an epoch, and one on new disks may have the same number.
    #[inline]
    pub fn epoch_to_tell(&self, known: Known) -> Option<Epoch> {
        let is_news = || known != Known::new(self.epoch, known.roster.get());
        (self.hits.is_some() && is_news()).then_some(self.epoch)
    }

    /// What a client has seen once it is answered from this.
    #[inline]
    pub fn seen(&self) -> Seen {
        Seen { position: self.position, fingerprint: self.history.fingerprint() }
    }

    /// Whether it has what a client has seen.
    #[inline]
    pub fn holds(&self, seen: Seen) -> Holds {
        self.history.holds_seen(self.position, seen)
    }

    /// Whether that goes by the very entry that the client has seen, in this epoch.
    pub fn remembers(&self, seen: Seen) -> bool {
        self.history.remembers(self.position, seen)
    }
}

impl State {
    pub(crate) fn new(table: Table) -> Self {
        let summary = Summary {
            index: 0,
            term: 0,
            hash: 0,
            history: History::default(),
            time_ms: 0,
            admitted: Admitted::default(),
            admission_terms: [0; REPLICAS_MAX],
            roster: Roster::default(),
            invited: Roster::default(),
            last_cas: FIRST_CAS,
            epoch_of_versions: Epoch::FIRST.number,
            flush_ms: NEVER_MS,
            flush_doubt: FlushDoubt::default(),
            skipped_ms: 0,
            age: 0,
            evictions: 0,
            doubtful_cas_max: 0,
        };
        let (results, authors, claims, changes, rivals) = Default::default();
        Self { summary, results, table, authors, claims, changes, rivals }
    }

    /// What it takes to remember its last changes.
    pub(crate) fn changes_bytes(&self) -> u64 {
        self.changes.memory_bytes() + self.rivals.memory_bytes()
    }

    pub(crate) fn view(
        &self,
        position: u64,
        (epoch, roster_version): (Epoch, u32),
        (now, lateness_ms): (Time, u64),
    ) -> View {
        let (table, time_ms) = (self.table.clone(), self.summary.time_ms);
        let history = self.summary.history.clone();
        let Summary { flush_ms, flush_doubt, doubtful_cas_max, .. } = self.summary;
        let (made_at, made_ms) = (self.next_due_ms().map(|_| now), time_ms + lateness_ms);
        View {
            table,
            position,
            history,
            time_ms,
            flush_ms,
            flush_doubt,
            doubtful_cas_max,
            made_at,
            made_ms,
            clock_doubt_ms: 0,
            epoch,
            roster_version,
            applied_roster_version: self.summary.roster.version,
            age: self.summary.age,
            hits: None,
        }
    }

    /// The log time at which something next expires or is flushed.
    pub(crate) fn next_due_ms(&self) -> Option<u64> {
        Some(self.table.earliest_expiry_ms().min(self.summary.flush_ms))
            .filter(|&due_ms| due_ms != NEVER_MS)
    }

    /// Applies the next committed entry.
    pub(crate) fn apply(&mut self, entry: &Entry) -> Result<Option<Applied>, Malformed> {
        Ok(self.run_command(entry, Command::of(entry)?))
    }

    /// The same, for one whose `command` has been decoded.
    pub(crate) fn run_command(
        &mut self,
        entry: &Entry,
        command: Option<Command>,
    ) -> Option<Applied> {
        assert_eq!(entry.index, self.summary.index + 1, "entries are applied in order");
        (self.summary.index, self.summary.term) = (entry.index, entry.term);
        self.summary.hash = hash_after(self.summary.hash, entry);
        let opens_span = command.as_ref().is_none_or(|it| matches!(it.action, Action::Open { .. }));
        self.summary.history.push(entry.index, self.summary.hash, opens_span);
        let Some(Command { time_ms, action, skipped_ms, dates }) = command else {
            self.changes.note_new_term(self.summary.time_ms);
            return None;
        };
        let request_time_ms =
            self.summary.request_time_ms().max(time_ms.saturating_sub(skipped_ms));
        self.summary.time_ms = self.summary.time_ms.max(time_ms);
        self.summary.skipped_ms = self.summary.time_ms - request_time_ms;
        self.flush_if_due();
        self.results.forget_expired(request_time_ms);
        self.table.sweep(self.summary.time_ms, SWEPT_PER_ENTRY_MAX);
        match action {
            Action::Tick => {}
            Action::Gap { missed_ms_max } => {
                self.note_gap(missed_ms_max);
                self.changes.forget();
            }
            Action::Evict(eviction) => self.evict(eviction),
            Action::Admit(admissions) => {
                self.summary.admitted.add(entry.index, admissions);
                for rank in (0..REPLICAS_MAX).filter(|&rank| admissions[rank].is_some()) {
                    self.summary.admission_terms[rank] = entry.term;
                }
            }
            Action::Open { nonce, epoch_number, pins_from } => {
                self.skip_versions(nonce, epoch_number);
                self.summary.history.pin(pins_from);
            }
            Action::Invite(roster) => self.summary.invited = roster,
            Action::Seat(roster, seated) => {
                self.summary.admitted.seat(seated);
                self.summary.roster.catch_up(roster);
                // The leaver's log ends about here, and its copy is kept until that can be checked.
                self.summary.history.pin(entry.index.saturating_sub(ENTRIES_APART));
            }
            Action::Remember { changes_max, was_empty } => self.remember(changes_max, was_empty),
            Action::Write(request) => {
                return Some(self.apply_request(&request, dates, (&[], false)));
            }
            Action::Proxied { request, origins, is_volatile } => {
                return Some(self.apply_request(&request, dates, (&origins, is_volatile)));
            }
        }
        None
    }

    fn apply_request(
        &mut self,
        request: &WriteRequest,
        dates: Option<Dates>,
        origins: (&[Origin], bool),
    ) -> Applied {
        let settled = self.settled(request);
        let result = settled.unwrap_or_else(|| Ok(self.run_request(request, dates, origins)));
        Applied { client: request.client, sequence: request.sequence, result }
    }

    /// The result of a request that must not run (again), or `None` if it may.
    pub(crate) fn settled(&self, request: &WriteRequest) -> Option<Result<Vec<Reply>, Refusal>> {
        let time_ms = self.summary.request_time_ms();
        match self.results.get(request.client) {
            Some(last) if last.sequence == request.sequence => Some(Ok(last.replies.clone())),
            Some(last) if last.sequence > request.sequence => Some(Err(Refusal::Invalid)),
            _ if request.expires_ms < time_ms => Some(Err(Refusal::Expired { time_ms })),
            _ => None,
        }
    }

    fn run_request(
        &mut self,
        request: &WriteRequest,
        dates: Option<Dates>,
        proxied @ (origins, _): (&[Origin], bool),
    ) -> Vec<Reply> {
        let cas_before = self.summary.last_cas;
        let (mut changes, time_ms) = (std::mem::take(&mut self.changes), self.summary.time_ms);
        let mut judge = self.rivals.judge(request, proxied, time_ms);
        let run = |index, write: &_| {
            self.run_judged(&mut judge, write, origins.get(index).copied().unwrap_or_default())
        };
        let replies = changes.run_unless_overtaken((request, dates.as_ref()), time_ms, run);
        self.changes = changes;
        let &WriteRequest { client, sequence, expires_ms, .. } = request;
        if self.summary.last_cas != cas_before {
            self.authors.note(client, self.summary.time_ms);
        }
        let record = Record { client, sequence, expires_ms, replies: replies.clone() };
        self.results.insert(record, self.summary.request_time_ms());
        replies
    }
}
