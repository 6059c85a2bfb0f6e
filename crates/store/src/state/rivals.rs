//! A shard's memory of who has changed which key, by which it judges [late writes](crate::origins).
//!
//! A *rival* is a change to a late write's key, after its base and its horizon, that it need not
//! follow. A write that may have one does not run. What has been forgotten may have been to any
//! key.
//!
//! The memory is only appended to, and is read only for a request that has a late write. Replies
//! depend on it, so it is the same on every replica, and snapshots hold it. It is empty until an
//! [`Action::Remember`](super::Action).

use std::collections::VecDeque;
use std::sync::Arc;

use rustc_hash::{FxHashMap, FxHashSet};
use serde::{Deserialize, Serialize};
use xxhash_rust::xxh3::xxh3_64;

use super::changes::may_create;
use super::{OVERTAKEN_REPLY, State};
use crate::origins::{Guard, Origin};
use crate::request::CLIENT_NAMES_MAX;
use crate::{Change, Conditional, Edit, Epoch, Reply, Write, WriteRequest};

/// A write may lie in its socket for a minute, and is then tried for another.
const LIFE_MS: u64 = 180_000;
/// Changes are kept, shared with snapshots and forgotten in blocks of at most so many.
const BLOCK_CHANGES_MAX: u32 = 256;
const BLOCKS_MIN: u32 = 8;
/// Loads that have lain unread would push out each other's bases. So the memory may grow to this
/// many times its size, for so long after a late write. What it adds is in [`Digest`]s.
const GROWTH_MAX: u64 = 4;
const GROWTH_TIME_MS: u64 = 5_000;

/// Reading back through fewer blocks costs too little to need a [`Sieve`].
const SIEVED_BLOCKS_MIN: usize = 32;

/// What a flush has for a key.
const FLUSH_HASH: u64 = 0;

pub(crate) const CHANGE_BYTES: u64 = size_of::<Noted>() as u64;

#[derive(Clone, Default)]
pub(crate) struct Rivals {
    /// Unless nothing is remembered yet.
    pub(super) head: Option<Head>,
    /// Both have the oldest first, and all digests are older than the blocks.
    digests: VecDeque<Arc<Digest>>,
    blocks: VecDeque<Arc<Block>>,
    digest_bytes: u64,
    /// Of the changes in the blocks.
    count: usize,
    sieve: Sieve,
    /// Set only while a flush with no delay runs.
    flusher: Option<Author>,
}

/// While late writes come, an index and half of the hash of each key that has changed after it.
/// It spares a load of other keys the reading back, and changes no reply, so a copy has none.
#[derive(Default)]
struct Sieve(Option<(u64, FxHashSet<u32>)>);

impl Clone for Sieve {
    fn clone(&self) -> Self {
        Self(None)
    }
}

#[derive(Clone, Copy, Serialize, Deserialize)]
pub(super) struct Head {
    count_max: u32,
    forgotten: Latest,
    /// The oldest base of the late writes that are coming, and the log time until which it counts.
    needed: (u64, u64),
}

#[derive(Clone, Default, Serialize, Deserialize)]
pub(super) struct Block {
    /// The log time of its last change.
    time_ms: u64,
    changes: Vec<Noted>,
}

/// A block in which each change seems as late as the last of its author and kind. A load has few
/// authors, so that takes about a quarter of the room.
#[derive(Clone, Serialize, Deserialize)]
pub(super) struct Digest {
    last_index: u64,
    /// The last change of each author and kind.
    lasts: Box<[Noted]>,
    key_hashes: Box<[u64]>,
    /// For each of those, its place in `lasts`.
    places: Box<[u8]>,
}

#[derive(Clone, Copy, Serialize, Deserialize)]
struct Noted {
    key_hash: u64,
    mark: Mark,
    /// These two are its [`Author`], which as one field would take more room.
    client: u64,
    connection: u32,
    kind: Kind,
}

/// How late a change is, or the latest of some are.
#[derive(Clone, Copy, Default, Serialize, Deserialize)]
struct Mark {
    index: u64,
    /// It had been sent by this log time.
    began_ms: u64,
}

#[derive(Clone, Copy, PartialEq, Serialize, Deserialize)]
enum Kind {
    /// It counts or adds bytes, and so neither undoes another of its kind nor is undone by one.
    Amendment,
    Other,
    /// It is to every key.
    Flush,
}

#[derive(Clone, Copy, Default, Serialize, Deserialize)]
struct Author {
    /// The end of its name.
    client: u64,
    connection: u32,
}

/// Enough of some changes to tell, for any write, how late its rivals among them can be.
#[derive(Clone, Copy, Default, Serialize, Deserialize)]
struct Latest {
    all: Mark,
    author: Author,
    /// Those that are not of the last author's connection, and those that are not of its client.
    other_connection: Mark,
    other_client: Mark,
}

/// Judges the writes of one request, in order.
pub(super) struct Judge {
    client: u64,
    /// A volatile shard may lose any key, so a late write there runs and its key is then evicted.
    evicts: bool,
    /// By the hash of each late write's key: all its changes, and those that are no amendments.
    keys: FxHashMap<u64, [Latest; 2]>,
    /// Flushes, and all that was forgotten when the request began.
    any_key: [Latest; 2],
}

impl Rivals {
    pub(crate) fn is_started(&self) -> bool {
        self.head.is_some()
    }

    /// Whether it remembers so many changes.
    pub(crate) fn has_limit(&self, count_max: u32) -> bool {
        self.head.is_some_and(|head| head.count_max == count_max)
    }

    pub(crate) fn memory_bytes(&self) -> u64 {
        self.count as u64 * CHANGE_BYTES + self.digest_bytes
    }

    pub(super) fn into_parts(self) -> (impl Iterator<Item = Digest>, impl Iterator<Item = Block>) {
        let digests = self.digests.into_iter().map(Arc::unwrap_or_clone);
        (digests, self.blocks.into_iter().map(Arc::unwrap_or_clone))
    }

    pub(super) fn restore_digest(&mut self, digest: Digest) {
        self.digest_bytes += digest.bytes();
        self.digests.push_back(Arc::new(digest));
    }

    pub(super) fn restore(&mut self, block: Block) {
        self.count += block.changes.len();
        self.blocks.push_back(Arc::new(block));
    }

    /// A flush has taken effect in the entry of this index and time. One that had a delay is a
    /// rival even of its own connection's writes, which may have been sent within that.
    pub(super) fn note_flush(&mut self, (index, time_ms): (u64, u64)) {
        let Author { client, connection } = self.flusher.take().unwrap_or_default();
        let mark = Mark { index, began_ms: time_ms };
        self.push(
            Noted { key_hash: FLUSH_HASH, mark, client, connection, kind: Kind::Flush },
            time_ms,
        );
    }

    fn push(&mut self, noted: Noted, time_ms: u64) {
        let Some(Head { count_max, forgotten, needed: (base, needed_until_ms) }) = &mut self.head
        else {
            return;
        };
        let length_max = (*count_max / BLOCKS_MIN).clamp(1, BLOCK_CHANGES_MAX) as usize;
        if self.blocks.back().is_none_or(|block| block.changes.len() >= length_max) {
            self.blocks.push_back(Arc::default());
        }
        let block = Arc::make_mut(self.blocks.back_mut().expect("one has just been added"));
        block.time_ms = time_ms;
        block.changes.push(noted);
        self.count += 1;
        let hashes_max = 2 * (self.count + self.digests.len() * length_max);
        self.sieve.0.take_if(|it| *needed_until_ms <= time_ms || it.1.len() > hashes_max);
        self.sieve.0.iter_mut().for_each(|(_, hashes)| _ = hashes.insert(noted.key_hash as u32));
        let is_needed = |last_index| time_ms < *needed_until_ms && last_index > *base;
        while let Some(oldest) = self.blocks.pop_front_if(|oldest| {
            let is_old = oldest.time_ms.saturating_add(LIFE_MS) < time_ms;
            self.count > *count_max as usize || is_old && !is_needed(oldest.last_index())
        }) {
            self.count -= oldest.changes.len();
            if self.digests.is_empty() && !is_needed(oldest.last_index()) {
                oldest.changes.iter().for_each(|noted| forgotten.add(noted));
            } else {
                let digest = Digest::of(&oldest);
                self.digest_bytes += digest.bytes();
                self.digests.push_back(Arc::new(digest));
            }
        }
        let bytes_max = u64::from(*count_max) * CHANGE_BYTES * (GROWTH_MAX - 1);
        while let Some(oldest) = self
            .digests
            .pop_front_if(|it| self.digest_bytes > bytes_max || !is_needed(it.last_index))
        {
            self.digest_bytes -= oldest.bytes();
            oldest.lasts.iter().for_each(|noted| forgotten.add(noted));
        }
    }

    /// Reads back as far as the oldest base. A request that has no origins is only noted.
    pub(super) fn judge(
        &mut self,
        request: &WriteRequest,
        (origins, evicts): (&[Origin], bool),
        time_ms: u64,
    ) -> Judge {
        let forgotten =
            self.head.map_or(Latest::unknown_until(u64::MAX, u64::MAX), |it| it.forgotten);
        let (client, keys) = (request.client as u64, FxHashMap::default());
        let any_key = [Latest::default(), forgotten];
        let mut judge = Judge { client, evicts, keys, any_key };
        let mut base = u64::MAX;
        for (write, origin) in request.writes.iter().zip(origins) {
            if let Some(guard) = origin.guard {
                judge.keys.entry(xxh3_64(&write.key)).or_default();
                base = base.min(guard.base);
            }
        }
        if let Some(Head { needed, .. }) = self.head.as_mut().filter(|_| !judge.keys.is_empty()) {
            let oldest = if time_ms < needed.1 { base.min(needed.0) } else { base };
            *needed = (oldest, time_ms.saturating_add(GROWTH_TIME_MS));
            let digests =
                self.digests.range(self.digests.partition_point(|it| it.last_index <= base)..);
            let blocks =
                self.blocks.range(self.blocks.partition_point(|it| it.last_index() <= base)..);
            let is_long = digests.len() + blocks.len() >= SIEVED_BLOCKS_MIN;
            let later = (digests.flat_map(|digest| digest.changes()))
                .chain(blocks.flat_map(|block| block.changes.iter().copied()));
            self.sieve.0.take_if(|(from, _)| base < *from);
            if is_long && self.sieve.0.is_none() {
                self.sieve.0 = Some((base, later.clone().map(|it| it.key_hash as u32).collect()));
            }
            let is_met = |(_, hashes): &(u64, FxHashSet<u32>)| {
                judge.keys.keys().chain([&FLUSH_HASH]).any(|&hash| hashes.contains(&(hash as u32)))
            };
            if self.sieve.0.as_ref().is_none_or(is_met) {
                later.for_each(|noted| judge.add(&noted));
            }
        }
        judge
    }
}

impl Block {
    fn last_index(&self) -> u64 {
        self.changes.last().map_or(0, |last| last.mark.index)
    }
}

impl Digest {
    fn of(block: &Block) -> Self {
        let mut lasts = Vec::<Noted>::new();
        let mut place_of = |noted: &Noted| {
            let name = |it: &Noted| (it.client, it.connection, it.kind);
            let place = lasts.iter().rposition(|it| name(it) == name(noted)).unwrap_or_else(|| {
                lasts.push(*noted);
                lasts.len() - 1
            });
            lasts[place].mark = lasts[place].mark.later(noted.mark);
            u8::try_from(place).expect("a block has no more changes")
        };
        let places = block.changes.iter().map(&mut place_of).collect();
        let key_hashes = block.changes.iter().map(|noted| noted.key_hash).collect();
        Self { last_index: block.last_index(), lasts: lasts.into(), key_hashes, places }
    }

    /// One from a snapshot may be anything.
    pub(super) fn is_valid(&self) -> bool {
        self.places.iter().all(|&place| usize::from(place) < self.lasts.len())
    }

    fn bytes(&self) -> u64 {
        (size_of_val(&*self.lasts) + size_of_val(&*self.key_hashes) + self.places.len()) as u64
    }

    fn changes(&self) -> impl Iterator<Item = Noted> + Clone {
        let noted = |(&key_hash, &place)| Noted { key_hash, ..self.lasts[usize::from(place)] };
        self.key_hashes.iter().zip(&self.places).map(noted)
    }
}

impl Mark {
    fn later(self, other: Self) -> Self {
        Self { index: self.index.max(other.index), began_ms: self.began_ms.max(other.began_ms) }
    }
}

impl Judge {
    fn add(&mut self, noted: &Noted) {
        if noted.kind == Kind::Flush {
            self.any_key[0].add(noted);
        } else if let Some([all, others]) = self.keys.get_mut(&noted.key_hash) {
            all.add(noted);
            if noted.kind != Kind::Amendment {
                others.add(noted);
            }
        }
    }

    fn finds_rival(&self, write: &Write, author: Author, guard: Guard) -> bool {
        let of_key = &self.keys[&xxh3_64(&write.key)][usize::from(amends(&write.change))];
        let mut all = self.any_key.iter().chain([of_key]);
        all.any(|latest| {
            let Mark { index, began_ms } = latest.of_rivals(author, guard.is_held);
            index > guard.base && began_ms >= guard.horizon_ms
        })
    }
}

impl State {
    /// Whether it has no key and no client. Replicas may differ in this, so the leader tells it.
    pub(crate) fn is_empty(&self) -> bool {
        (self.table.keys(), self.results.len()) == (0, 0)
    }

    /// Sets the memory's limit, and starts it if this is the first time. A shard that has had no
    /// write has forgotten none, and so can judge even for a proxy that has never heard from it.
    pub(super) fn remember(&mut self, count_max: u32, was_empty: bool) {
        let is_new = self.summary.epoch_of_versions == Epoch::FIRST.number
            && !self.changes.is_used()
            && was_empty;
        let forgotten = Latest::unknown_until(
            if is_new { 0 } else { self.summary.index - 1 },
            self.summary.time_ms,
        );
        let first = Head { count_max, forgotten, needed: (0, 0) };
        self.rivals.head.get_or_insert(first).count_max = count_max;
    }

    /// Runs the next write of the `judge`'s request, unless it is late and could undo a rival.
    pub(super) fn run_judged(&mut self, judge: &mut Judge, write: &Write, origin: Origin) -> Reply {
        if !self.rivals.is_started() && judge.keys.is_empty() {
            return self.run(write);
        }
        let Origin { connection, age_ms, guard } = origin;
        let (client, index, time_ms) = (judge.client, self.summary.index, self.summary.time_ms);
        let author = Author { client, connection };
        let mark = Mark { index, began_ms: time_ms.saturating_sub(age_ms.into()) };
        let has_rival = guard.is_some_and(|guard| judge.finds_rival(write, author, guard))
            && may_undo(&write.change, self.table.get(&write.key, time_ms).is_some());
        if has_rival && !judge.evicts {
            return OVERTAKEN_REPLY;
        }
        if matches!(write.change, Change::FlushAll(delay) if delay.as_millis() == 0) {
            self.rivals.flusher = Some(author);
            judge.add(&Noted { key_hash: FLUSH_HASH, mark, client, connection, kind: Kind::Flush });
        }
        let reply = self.run(write);
        if has_rival {
            self.table.remove(&write.key);
        }
        if has_rival || has_changed(&write.change, reply) {
            let is_amendment = amends(&write.change) && !has_rival;
            let kind = if is_amendment { Kind::Amendment } else { Kind::Other };
            let noted = Noted { key_hash: xxh3_64(&write.key), mark, client, connection, kind };
            judge.add(&noted);
            self.rivals.push(noted, time_ms);
        }
        reply
    }
}

impl Author {
    /// A proxy writes under a few names that are next to each other.
    fn has_client_of(self, other: Self) -> bool {
        let distance = self.client.wrapping_sub(other.client).cast_signed().unsigned_abs();
        distance < CLIENT_NAMES_MAX as u64
    }

    fn has_connection_of(self, other: Self) -> bool {
        self.has_client_of(other) && self.connection == other.connection
    }
}

impl Latest {
    fn unknown_until(index: u64, began_ms: u64) -> Self {
        let all = Mark { index, began_ms };
        Self { all, author: Author::default(), other_connection: all, other_client: all }
    }

    fn add(&mut self, &Noted { mark, client, connection, .. }: &Noted) {
        let author = Author { client, connection };
        *self = Self {
            all: self.all.later(mark),
            author,
            other_connection: self.of_rivals(author, true),
            other_client: self.of_rivals(author, false),
        };
    }

    /// A proxy keeps its writes to a key in the order in which it started them. So its own are
    /// earlier, unless the write was held up before it started.
    fn of_rivals(&self, author: Author, is_held: bool) -> Mark {
        match is_held {
            true if self.author.has_connection_of(author) => self.other_connection,
            false if self.author.has_client_of(author) => self.other_client,
            _ => self.all,
        }
    }
}

fn amends(change: &Change) -> bool {
    use Change::{Append, Decrement, Increment, Prepend};
    let Change::Conditional(change) = change else {
        return matches!(change, Append(_) | Prepend(_) | Increment(_) | Decrement(_));
    };
    matches!(change.edit, Edit::Append(_) | Edit::Prepend(_) | Edit::Count { touch: None, .. })
}

/// Whether it could change what another write has left, unless it names that very version.
fn may_undo(change: &Change, has_value: bool) -> bool {
    match change {
        _ if !has_value => may_create(change),
        Change::Add(_) | Change::Cas(..) => false,
        Change::Conditional(change) => match **change {
            Conditional { edit: Edit::Refill(_), .. } => true,
            Conditional { edit: Edit::Lease(_), .. } => false,
            Conditional { cas, .. } => cas.is_none(),
        },
        _ => true,
    }
}

/// Whether it has changed its own key's value or expiry. Even a delete that found nothing was meant
/// to leave nothing.
fn has_changed(change: &Change, reply: Reply) -> bool {
    let edit = if let Change::Conditional(change) = change { Some(&change.edit) } else { None };
    match reply {
        Reply::Stored { .. } | Reply::Deleted | Reply::Counted { .. } => true,
        // Clients count by nothing to read from the leader.
        Reply::Number(_) => !matches!(change, Change::Increment(0) | Change::Decrement(0)),
        Reply::NotFound => {
            *change == Change::Delete
                || matches!(edit, Some(Edit::Delete | Edit::Invalidate { .. }))
        }
        Reply::Touched => edit.is_none(),
        Reply::Visited { .. } => matches!(edit, Some(Edit::Visit { touch: Some(_), .. })),
        Reply::NotStored | Reply::Exists | Reply::NotANumber | Reply::TooLarge | Reply::Flushed => {
            false
        }
    }
}
