//! The state as a series of small chunks, the same on disk and on the wire.

use serde::{Deserialize, Serialize};

use super::authors::Authors;
use super::changes::Noted;
use super::offers::{Next, Offers, Remains, Wants};
use super::results::Record;
use super::rivals::{Block, Digest, Head};
use super::{State, Summary};
use crate::date::Date;
use crate::history::Hashes;
use crate::table::{Fingerprint, Header, Item, Items};
use crate::{Epoch, Malformed, Table, decode_record, encode};

/// A chunk ends with the piece that takes it past this.
pub(crate) const CHUNK_BYTES: usize = 48 << 10;
/// Roughly what a client's last result takes in memory.
const RECORD_BYTES: u64 = 128;

/// A shard's state at one committed index. Taking one copies no keys.
#[derive(Clone)]
pub struct Snapshot {
    pub(crate) state: State,
    /// The epoch in which it was taken.
    pub(crate) epoch: Epoch,
    /// Of the log that it replaces, where an absent replica may have stopped.
    pub(crate) hashes: Hashes,
    /// When it was taken, for an export that has no log beside it.
    pub(crate) date: Option<Date>,
}

#[derive(Serialize, Deserialize)]
enum Piece<'a> {
    /// What disk format 11 has in place of `Start`. It is only read.
    StartOfFormat11 {
        #[serde(deserialize_with = "crate::codec::first_fields::<12, _, _>")]
        summary: Box<Summary>,
        epoch: Epoch,
        hashes: Hashes,
    },
    Record(Record),
    Item(Header, #[serde(with = "serde_bytes")] &'a [u8]),
    End {
        pieces: u64,
    },
    /// Only on the wire, and to a reader that has asked for them.
    Offer(Vec<Fingerprint>),
    Start {
        /// A [`Summary`], encoded apart so that it can gain fields.
        #[serde(with = "serde_bytes")]
        summary: &'a [u8],
        epoch: Epoch,
        hashes: Hashes,
    },
    Date(Date),
    /// These two come only from format 13 on.
    ChangesMax(u32),
    Change(Noted),
    /// These come only from format 14 on.
    RivalsHead(Head),
    Rivals(Block),
    OlderRivals(Digest),
}

impl Snapshot {
    /// That of a shard which was founded in `epoch` with the keys of `table`. It stands for a first
    /// entry that no log has, so a replica that lacks it is sent it, and not only the log.
    pub fn first(table: Table, epoch: Epoch) -> Self {
        let mut state = State::new(table);
        (state.summary.index, state.summary.term) = (1, 1);
        Self { state, epoch, hashes: Hashes::new(), date: None }
    }

    /// About how much its chunks hold.
    pub fn size_bytes(&self) -> u64 {
        self.state.table.memory_bytes()
    }

    /// Encodes the snapshot a chunk at a time, for a [`SnapshotReader`].
    pub fn into_chunks(self) -> impl Iterator<Item = Vec<u8>> + Send + 'static {
        Chunks::new(self)
    }
}

/// The chunks of a snapshot. Once it has been given [`Wants`], it may have none for a while, and go
/// on after the next.
pub(crate) struct Chunks {
    /// The pieces before the items.
    head: Box<dyn Iterator<Item = Vec<u8>> + Send>,
    items: Items,
    offers: Offers,
    /// The date comes again after the items, for an export of a file that has lost its start.
    last_date: Option<Vec<u8>>,
    /// How many there have been, unless it has ended.
    pieces: Option<u64>,
}

impl Chunks {
    pub(crate) fn new(Snapshot { state, epoch, hashes, date }: Snapshot) -> Self {
        let State { summary, results, table, changes, rivals, .. } = state;
        let start = encode(&Piece::Start { summary: &encode(&summary), epoch, hashes });
        let records = results.into_records().map(|record| encode(&Piece::Record(record)));
        let date = date.map(|date| encode(&Piece::Date(date)));
        let limit = (changes.count_max > 0).then_some(Piece::ChangesMax(changes.count_max));
        let changes = limit.into_iter().chain(changes.into_noted().map(Piece::Change));
        let rivals_head = rivals.head.map(Piece::RivalsHead);
        let (digests, blocks) = rivals.into_parts();
        let rivals = digests.map(Piece::OlderRivals).chain(blocks.map(Piece::Rivals));
        let rivals = rivals_head.into_iter().chain(rivals);
        let changes = changes.chain(rivals).map(|piece| encode(&piece));
        let head =
            Box::new(std::iter::once(start).chain(date.clone()).chain(records).chain(changes));
        Self {
            head,
            items: table.items(),
            offers: Offers::default(),
            last_date: date,
            pieces: Some(0),
        }
    }

    pub(crate) fn handle_wants(&mut self, wants: Wants) {
        self.offers.handle_wants(wants);
    }

    pub(crate) fn has_ended(&self) -> bool {
        self.pieces.is_none()
    }

    pub(crate) fn offers_answered(&self) -> u64 {
        self.offers.answered
    }
}

impl Iterator for Chunks {
    type Item = Vec<u8>;

    fn next(&mut self) -> Option<Vec<u8>> {
        let (mut chunk, mut has_offer) = (Vec::new(), false);
        while let Some(pieces) = self.pieces.filter(|_| chunk.len() < CHUNK_BYTES && !has_offer) {
            let piece = match self.head.next() {
                Some(piece) => piece,
                None => match self.offers.next(&mut self.items) {
                    Next::Item(item) => encode(&Piece::Item(item.header(), item.body())),
                    Next::Offer(offer) => {
                        has_offer = true;
                        encode(&Piece::Offer(offer))
                    }
                    Next::Wait => break,
                    Next::End => self.last_date.take().unwrap_or_else(|| {
                        self.pieces = None;
                        encode(&Piece::End { pieces })
                    }),
                },
            };
            self.pieces = self.pieces.map(|pieces| pieces + 1);
            chunk.extend(piece);
        }
        (!chunk.is_empty()).then_some(chunk)
    }
}

/// Rebuilds a [`Snapshot`] from its chunks.
pub struct SnapshotReader {
    snapshot: Snapshot,
    pieces: u64,
    remains: Option<Remains>,
}

impl SnapshotReader {
    /// `seed` is for [`Table::new`].
    pub fn new(seed: u64) -> Self {
        let (state, epoch) = (State::new(Table::new(seed)), Epoch::default());
        let snapshot = Snapshot { state, epoch, hashes: Hashes::new(), date: None };
        Self { snapshot, pieces: 0, remains: None }
    }

    /// One that need not be sent what is in `remains` already.
    pub(crate) fn with_remains(self, remains: Option<Table>) -> Self {
        Self { remains: remains.map(Remains::new), ..self }
    }

    /// What to tell a sender that has the answers to so many offers.
    pub(crate) fn wants(&mut self, offers_answered: u64) -> Option<Wants> {
        self.remains.as_mut().map(|remains| remains.wants(offers_answered))
    }

    /// That of the snapshot, once its start has come.
    pub(crate) fn index(&self) -> Option<u64> {
        (self.pieces > 0).then_some(self.snapshot.state.summary.index)
    }

    pub(crate) fn memory_bytes(&self) -> u64 {
        let state @ State { table, results, .. } = &self.snapshot.state;
        let table = self.remains.as_ref().map_or(table, |remains| &remains.table);
        table.memory_bytes() + RECORD_BYTES * results.len() as u64 + state.changes_bytes()
    }

    /// A table with every item that it has, and any other that it holds.
    pub(crate) fn into_tables(self) -> (Table, Option<Table>) {
        match self.remains {
            Some(remains) => (remains.table, Some(self.snapshot.state.table)),
            None => (self.snapshot.state.table, None),
        }
    }

    /// Takes the news that a chunk is lost. What is left is only for [`Self::into_remains`].
    pub fn skip(&mut self) {
        self.pieces = self.pieces.max(1);
    }

    /// The keys of the chunks so far.
    pub fn into_remains(self) -> Snapshot {
        self.snapshot
    }

    /// Takes the next chunk, and returns the snapshot if that was the last.
    pub fn push(&mut self, mut chunk: &[u8]) -> Result<Option<Snapshot>, Malformed> {
        while !chunk.is_empty() {
            let piece;
            (piece, chunk) = postcard::take_from_bytes(chunk).map_err(|_| Malformed)?;
            let state = &mut self.snapshot.state;
            match (piece, self.pieces) {
                (Piece::Start { summary, epoch, hashes }, 0) => {
                    state.summary = decode_record(summary)?;
                    (self.snapshot.epoch, self.snapshot.hashes) = (epoch, hashes);
                }
                (Piece::StartOfFormat11 { summary, epoch, hashes }, 0) => {
                    state.summary = *summary;
                    (self.snapshot.epoch, self.snapshot.hashes) = (epoch, hashes);
                }
                (Piece::Date(date), 1..) => self.snapshot.date = Some(date),
                (Piece::Record(record), 1..) => {
                    state.results.insert(record, state.summary.request_time_ms())
                }
                (Piece::ChangesMax(count), 1..) => state.changes.count_max = count,
                (Piece::Change(noted), 1..) => state.changes.restore(noted),
                (Piece::RivalsHead(head), 1..) => state.rivals.head = Some(head),
                (Piece::Rivals(block), 1..) => state.rivals.restore(block),
                (Piece::OlderRivals(digest), 1..) if digest.is_valid() => {
                    state.rivals.restore_digest(digest);
                }
                (Piece::Item(header, body), 1..) => {
                    let item = Item::from_parts(header, body).ok_or(Malformed)?;
                    self.remains.iter_mut().for_each(|remains| remains.table.put(&item));
                    state.table.put(&item);
                }
                (Piece::Offer(offer), 1..) => {
                    self.remains.as_mut().ok_or(Malformed)?.take_offer(&offer, &mut state.table);
                }
                (Piece::End { pieces }, 1..) if pieces == self.pieces => {
                    state.authors = Authors::unknown_until(state.summary.time_ms);
                    return Ok(Some(self.snapshot.clone()));
                }
                _ => return Err(Malformed),
            }
            self.pieces += 1;
        }
        Ok(None)
    }
}
