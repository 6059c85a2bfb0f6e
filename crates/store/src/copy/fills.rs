//! The snapshots that a voter is sending to new copies, a part for each call.

use std::ops::Range;
use std::sync::{Arc, Mutex};
use std::time::Duration;

use super::messages::{Origin, Part, WantPart};
use super::{Feed, Ration};
use crate::history::Hashes;
use crate::state::{CHUNK_BYTES, Chunks, State};
use crate::{Epoch, Malformed, Snapshot, Table, Time, decode_record, encode};

/// Each keeps alive the values that are replaced while it lasts.
const FILLS_MAX: usize = 4;
/// A part takes a core for about as long as a large read does.
const CHUNKS_A_PART: usize = 2;
/// The usual size of one.
pub(super) const PART_BYTES: u64 = (CHUNKS_A_PART * CHUNK_BYTES) as u64;
/// A chunk ends only after a whole value. Parts are cut at this, or a slow link could not bring
/// several of them within a call's time.
const PART_BYTES_MAX: usize = (CHUNKS_A_PART + 1) * CHUNK_BYTES;
/// A fill is given up if its next part is not asked for in this time.
pub(super) const PATIENCE: Duration = Duration::from_secs(2);
/// The same once its last part has gone, which is only kept to be sent again.
const LAST_PATIENCE: Duration = Duration::from_millis(250);

#[derive(Default)]
pub(super) struct Fills(Mutex<Vec<Fill>>);

struct Fill {
    id: u64,
    ends_at: Time,
    /// Only the replica can take a snapshot, in its next turn.
    sending: Option<Sending>,
}

struct Sending {
    origin: Origin,
    chunks: std::iter::Peekable<Chunks>,
    /// So that whoever takes the last chunk does not free it.
    table: Table,
    /// How many parts have been made.
    parts: u64,
    /// The chunks that the last was cut from, and its place in them.
    uncut: Vec<u8>,
    last_part: Range<usize>,
}

impl Sending {
    fn of(state: &State, epoch: Epoch) -> Self {
        let origin = Origin { epoch, index: state.summary.index, seed: state.table.seed() };
        let snapshot = Snapshot { state: state.clone(), epoch, hashes: Hashes::new(), date: None };
        let (chunks, table) = (Chunks::new(snapshot).peekable(), state.table.clone());
        Self { origin, chunks, table, parts: 0, uncut: Vec::new(), last_part: 0..0 }
    }

    fn is_partial(&self) -> bool {
        self.last_part.end < self.uncut.len()
    }

    fn has_more(&mut self) -> bool {
        self.is_partial() || self.chunks.peek().is_some()
    }

    fn part(&mut self, &WantPart { number, joins_parts, .. }: &WantPart) -> Part<'_> {
        if number == self.parts && self.has_more() {
            if !self.is_partial() {
                self.uncut.clear();
                self.chunks.by_ref().take(CHUNKS_A_PART).for_each(|it| self.uncut.extend(it));
                self.last_part = 0..0;
            }
            let (start, end) = (self.last_part.end, self.uncut.len());
            let is_cut = joins_parts && end - start > PART_BYTES_MAX;
            self.last_part = start..if is_cut { start + PART_BYTES as usize } else { end };
            self.parts += 1;
        }
        let bytes = &self.uncut[self.last_part.clone()];
        match self.parts.checked_sub(1) == Some(number) {
            true if self.is_partial() => Part::Partial(self.origin, bytes),
            true => Part::Chunks(self.origin, bytes),
            false => Part::Refused,
        }
    }
}

impl Fills {
    /// There is no `state` while the replica answers no reads.
    pub(super) fn tend(&self, state: Option<(&State, Epoch)>, now: Time) -> Vec<Table> {
        let Ok(mut fills) = self.0.try_lock() else { return Vec::new() };
        for fill in fills.iter_mut().filter(|fill| fill.sending.is_none()) {
            fill.sending = state.map(|(state, epoch)| Sending::of(state, epoch));
        }
        let ended = fills.extract_if(.., |fill| fill.ends_at <= now);
        ended.filter_map(|fill| Some(fill.sending?.table)).collect()
    }

    /// What the fills keep of values that `table` no longer has, unless another thread has the
    /// lock. If that is over `bytes_max`, the latest fill is given up, and its table is returned
    /// too.
    pub(super) fn charge(&self, table: &Table, bytes_max: u64) -> Option<(u64, Option<Table>)> {
        let mut fills = self.0.try_lock().ok()?;
        let total_bytes = |fills: &[Fill]| -> u64 {
            let sent = fills.iter().filter_map(|fill| fill.sending.as_ref());
            sent.map(|it| table.bytes_gone_since(&it.table.mark())).sum()
        };
        let ended = if total_bytes(&fills) > bytes_max { fills.pop() } else { None };
        Some((total_bytes(&fills), ended.and_then(|fill| Some(fill.sending?.table))))
    }

    fn answer(&self, want: &WantPart, ration: &Ration, now: Time) -> Vec<u8> {
        let &WantPart { fill_id: id, number, .. } = want;
        let Ok(mut fills) = self.0.try_lock() else { return encode(&Part::Later) };
        let Some(fill) = fills.iter_mut().find(|fill| fill.id == id) else {
            if number == 0 && fills.len() < FILLS_MAX {
                fills.push(Fill { id, ends_at: now + PATIENCE, sending: None });
            }
            return encode(if number == 0 { &Part::Later } else { &Part::Refused });
        };
        let Some(sending) = &mut fill.sending else { return encode(&Part::Later) };
        let answer = if ration.has_room_for_fill(now) {
            let part = encode(&sending.part(want));
            ration.spend_on_fill(part.len() as u64, now);
            part
        } else {
            encode(&Part::Later)
        };
        fill.ends_at = now + if sending.has_more() { PATIENCE } else { LAST_PATIENCE };
        answer
    }
}

/// Answers an [`Ask::Fill`](super::Ask). `feed_of` is as for [`answer_pull`](super::answer_pull).
pub fn answer_fill(
    request: &[u8],
    feed_of: impl FnOnce(u64) -> Option<Arc<Feed>>,
    ration: &Ration,
    now: Time,
) -> Result<Vec<u8>, Malformed> {
    let want: WantPart = decode_record(request)?;
    Ok(match feed_of(want.shard_id) {
        Some(feed) => feed.fills.answer(&want, ration, now),
        None => encode(&Part::Refused),
    })
}
