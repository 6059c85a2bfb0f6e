//! The snapshots that a voter is sending to new copies, a part for each call.

use std::sync::{Arc, Mutex};
use std::time::Duration;

use super::Feed;
use super::messages::{Origin, Part, WantPart};
use crate::history::Hashes;
use crate::state::{CHUNK_BYTES, Chunks, State};
use crate::{Epoch, Malformed, Snapshot, Table, Time, decode, encode};

/// Each keeps alive the values that are replaced while it lasts.
const FILLS_MAX: usize = 4;
/// A part takes a core for about as long as a large read does.
const CHUNKS_A_PART: usize = 2;
/// The usual size of one.
pub(super) const PART_BYTES: u64 = (CHUNKS_A_PART * CHUNK_BYTES) as u64;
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
    /// How many parts have been made, and the last.
    parts: u64,
    last_part: Vec<u8>,
}

impl Sending {
    fn of(state: &State, epoch: Epoch) -> Self {
        let origin = Origin { epoch, index: state.summary.index, seed: state.table.seed() };
        let snapshot = Snapshot { state: state.clone(), epoch, hashes: Hashes::new(), date: None };
        let (chunks, table) = (Chunks::new(snapshot).peekable(), state.table.clone());
        Self { origin, chunks, table, parts: 0, last_part: Vec::new() }
    }

    fn part(&mut self, number: u64) -> Part<'_> {
        if number == self.parts && self.chunks.peek().is_some() {
            self.last_part.clear();
            self.chunks.by_ref().take(CHUNKS_A_PART).for_each(|it| self.last_part.extend(it));
            self.parts += 1;
        }
        match self.parts.checked_sub(1) == Some(number) {
            true => Part::Chunks(self.origin, &self.last_part),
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

    fn answer(&self, WantPart { fill_id: id, number, .. }: WantPart, now: Time) -> Vec<u8> {
        let Ok(mut fills) = self.0.try_lock() else { return encode(&Part::Later) };
        let Some(fill) = fills.iter_mut().find(|fill| fill.id == id) else {
            if number == 0 && fills.len() < FILLS_MAX {
                fills.push(Fill { id, ends_at: now + PATIENCE, sending: None });
            }
            return encode(if number == 0 { &Part::Later } else { &Part::Refused });
        };
        let Some(sending) = &mut fill.sending else { return encode(&Part::Later) };
        let answer = encode(&sending.part(number));
        fill.ends_at = now + if sending.chunks.peek().is_some() { PATIENCE } else { LAST_PATIENCE };
        answer
    }
}

/// Answers an [`Ask::Fill`](super::Ask). `feed_of` is as for [`answer_pull`](super::answer_pull).
pub fn answer_fill(
    request: &[u8],
    feed_of: impl FnOnce(u64) -> Option<Arc<Feed>>,
    now: Time,
) -> Result<Vec<u8>, Malformed> {
    let want: WantPart = decode(request)?;
    Ok(match feed_of(want.shard_id) {
        Some(feed) => feed.fills.answer(want, now),
        None => encode(&Part::Refused),
    })
}
