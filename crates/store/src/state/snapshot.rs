//! The state as a series of small chunks, the same on disk and on the wire.

use serde::{Deserialize, Serialize};

use super::results::Record;
use super::{State, Summary};
use crate::history::Hashes;
use crate::table::{Header, Item};
use crate::{Epoch, Malformed, Table, encode};

/// A chunk ends with the piece that takes it past this.
const CHUNK_BYTES: usize = 48 << 10;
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
}

#[derive(Serialize, Deserialize)]
enum Piece<'a> {
    Start { summary: Box<Summary>, epoch: Epoch, hashes: Hashes },
    Record(Record),
    Item(Header, #[serde(with = "serde_bytes")] &'a [u8]),
    End { pieces: u64 },
}

impl Snapshot {
    /// That of a shard which was founded in `epoch` with the keys of `table`. It stands for a first
    /// entry that no log has, so a replica that lacks it is sent it, and not only the log.
    pub fn first(table: Table, epoch: Epoch) -> Self {
        let mut state = State::new(table);
        (state.summary.index, state.summary.term) = (1, 1);
        Self { state, epoch, hashes: Hashes::new() }
    }

    /// About how much its chunks hold.
    pub fn size_bytes(&self) -> u64 {
        self.state.table.memory_bytes()
    }

    /// Encodes the snapshot a chunk at a time, for a [`SnapshotReader`].
    pub fn into_chunks(self) -> impl Iterator<Item = Vec<u8>> + Send + 'static {
        let State { summary, results, table } = self.state;
        let (summary, epoch, hashes) = (Box::new(summary), self.epoch, self.hashes);
        let start = encode(&Piece::Start { summary, epoch, hashes });
        let records = results.into_records().map(|record| encode(&Piece::Record(record)));
        let items = table.items().map(|item| encode(&Piece::Item(*item.header(), item.body())));
        let mut rest = Some(std::iter::once(start).chain(records).chain(items));
        let mut pieces = 0;
        std::iter::from_fn(move || {
            let mut chunk = Vec::new();
            while chunk.len() < CHUNK_BYTES {
                let Some(piece) = rest.as_mut()?.next() else {
                    rest = None;
                    chunk.extend(encode(&Piece::End { pieces }));
                    break;
                };
                pieces += 1;
                chunk.extend(piece);
            }
            Some(chunk)
        })
    }
}

/// Rebuilds a [`Snapshot`] from its chunks.
pub struct SnapshotReader {
    snapshot: Snapshot,
    pieces: u64,
}

impl SnapshotReader {
    /// `seed` is for [`Table::new`].
    pub fn new(seed: u64) -> Self {
        let (state, epoch) = (State::new(Table::new(seed)), Epoch::default());
        Self { snapshot: Snapshot { state, epoch, hashes: Hashes::new() }, pieces: 0 }
    }

    pub(crate) fn memory_bytes(&self) -> u64 {
        self.snapshot.size_bytes() + RECORD_BYTES * self.snapshot.state.results.len() as u64
    }

    pub(crate) fn into_table(self) -> Table {
        self.snapshot.state.table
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
                    state.summary = *summary;
                    (self.snapshot.epoch, self.snapshot.hashes) = (epoch, hashes);
                }
                (Piece::Record(record), 1..) => state.results.insert(record),
                (Piece::Item(header, body), 1..) => {
                    state.table.put(&Item::from_parts(header, body).ok_or(Malformed)?)
                }
                (Piece::End { pieces }, 1..) if pieces == self.pieces => {
                    return Ok(Some(self.snapshot.clone()));
                }
                _ => return Err(Malformed),
            }
            self.pieces += 1;
        }
        Ok(None)
    }
}
