//! A snapshot on its way to a new copy.

use std::time::Duration;

use super::fills::PATIENCE;
use super::messages::{Origin, Part, WantPart};
use crate::state::State;
use crate::{SnapshotReader, Table, Time, decode};

/// Between a call that has brought nothing and the next.
const PAUSE: Duration = Duration::from_millis(10);
/// More than the chunks that one part is cut from.
const UNJOINED_BYTES_MAX: usize = 16 << 20;

pub(super) struct Filling {
    pub(super) source: u32,
    pub(super) id: u64,
    parts: u64,
    reader: Option<(Origin, SnapshotReader)>,
    /// The parts that wait for the end of their chunk.
    unjoined: Vec<u8>,
    /// Its last answer had no part. That is mostly for a moment, but may be for a full link.
    was_put_off: bool,
    /// When it next asks, which is never while it waits for an answer.
    pub(super) asks_at: Time,
    /// When it began, last got a part, or last heard that the next is only put off.
    moved_at: Time,
}

/// It cannot go on.
pub(super) struct Failed;

impl Filling {
    pub(super) fn new(source: u32, id: u64, now: Time) -> Self {
        Self {
            source,
            id,
            parts: 0,
            reader: None,
            unjoined: Vec::new(),
            was_put_off: false,
            asks_at: now,
            moved_at: now,
        }
    }

    pub(super) fn ask(&mut self, shard_id: u64) -> WantPart {
        self.asks_at = Time::MAX;
        WantPart { shard_id, fill_id: self.id, number: self.parts, joins_parts: true }
    }

    /// Known from the first part on.
    pub(super) fn origin(&self) -> Option<Origin> {
        self.reader.as_ref().map(|(origin, _)| *origin)
    }

    pub(super) fn memory_bytes(&self) -> u64 {
        self.reader.as_ref().map_or(0, |(_, reader)| reader.memory_bytes())
            + self.unjoined.len() as u64
    }

    pub(super) fn into_table(self) -> Option<Table> {
        self.reader.map(|(_, reader)| reader.into_tables().0)
    }

    /// Takes the answer to its call, if any came. Returns the state if that was the last part.
    pub(super) fn hear(
        &mut self,
        answer: Option<&[u8]>,
        now: Time,
    ) -> Result<Option<State>, Failed> {
        let (origin, bytes, is_partial) = match answer.map_or(Ok(Part::Later), decode) {
            Ok(Part::Chunks(origin, bytes)) => (origin, bytes, false),
            Ok(Part::Partial(origin, bytes)) if self.unjoined.len() < UNJOINED_BYTES_MAX => {
                (origin, bytes, true)
            }
            // A part that has come before shows that the voter has the rest, and is only busy.
            Ok(Part::Later) if answer.is_some() && self.parts > 0 => {
                let is_repeated = std::mem::replace(&mut self.was_put_off, true);
                (self.asks_at, self.moved_at) = (if is_repeated { now + PAUSE } else { now }, now);
                return Ok(None);
            }
            Ok(Part::Later) if now < self.moved_at + PATIENCE => {
                self.asks_at = now + PAUSE;
                return Ok(None);
            }
            _ => return Err(Failed),
        };
        let (first, reader) =
            self.reader.get_or_insert_with(|| (origin, SnapshotReader::new(origin.seed)));
        if *first != origin {
            return Err(Failed);
        }
        (self.parts, self.asks_at, self.moved_at) = (self.parts + 1, now, now);
        self.was_put_off = false;
        let read = if is_partial {
            self.unjoined.extend_from_slice(bytes);
            Ok(None)
        } else if self.unjoined.is_empty() {
            reader.push(bytes)
        } else {
            self.unjoined.extend_from_slice(bytes);
            reader.push(&std::mem::take(&mut self.unjoined))
        };
        Ok(read.map_err(|_| Failed)?.map(|snapshot| snapshot.state))
    }
}
