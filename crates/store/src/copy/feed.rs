//! A voter's latest entries, which any thread may pull from.
//!
//! Neither side waits for the other's lock. A replica that finds it taken adds its entries in its
//! next turn, and a holder asks again.

use std::collections::VecDeque;
use std::sync::{Arc, RwLock};
use std::time::Duration;

use raft::eraftpb::Entry;

use super::Ration;
use super::fills::Fills;
use super::messages::{FedEntry, Head, Pulled, Want};
use crate::codec::encode_onto;
use crate::replica::{BEAT, entry_bytes};
use crate::state::State;
use crate::table::Hits;
use crate::{Epoch, Malformed, Table, Time, decode, encode};

/// An answer ends with the entry that takes it past this.
const ANSWER_BYTES: u64 = 192 << 10;
/// A feed keeps this part of its shard's size. A copy that is further behind is filled again.
const KEPT_RATIO: u64 = 32;
/// It also keeps what is younger than this, so that a copy has time to turn to another voter.
const YOUTH: Duration = Duration::from_millis(250);
const YOUNG_BYTES_MAX: u64 = 16 << 20;
/// Of the entries that wait for the lock.
const UNFED_MAX: usize = 4096;

/// What one voter has for its shard's copies. It is from [`Replica::feed`](crate::Replica::feed).
#[derive(Default)]
pub struct Feed {
    tail: RwLock<Tail>,
    pub(super) fills: Fills,
    /// The keys that copies have been read for.
    hits: Hits,
}

#[derive(Default)]
struct Tail {
    /// As of `at`.
    head: Head,
    at: Time,
    /// They end with the head's. Each has the time at which it was added.
    entries: VecDeque<(Entry, Time)>,
    bytes: u64,
}

impl Tail {
    fn head_at(&self, now: Time) -> Option<Head> {
        let age = now.saturating_sub(self.at);
        let lease = self.head.lease.checked_sub(age).filter(|left| !left.is_zero())?;
        let lateness_ms = self.head.lateness_ms + age.as_millis() as u64;
        Some(Head { lease, lateness_ms, ..self.head })
    }

    fn clear(&mut self) {
        (self.entries, self.bytes) = Default::default();
    }

    /// The entries leave a gap if the replica has taken a snapshot in their place.
    fn extend(&mut self, entries: impl Iterator<Item = Entry>, head: Head, now: Time) {
        let mut last_index = self.head.index;
        for entry in entries {
            if std::mem::replace(&mut last_index, entry.index) + 1 != entry.index {
                self.clear();
            }
            self.bytes += entry_bytes(&entry);
            self.entries.push_back((entry, now));
        }
        if (self.head.epoch, last_index) != (head.epoch, head.index) {
            self.clear();
        }
        (self.head, self.at) = (head, now);
    }

    fn trim(&mut self, kept_bytes: u64) {
        while let Some((entry, _)) = self.entries.pop_front_if(|(_, added_at)| {
            self.bytes > kept_bytes && (*added_at + YOUTH < self.at || self.bytes > YOUNG_BYTES_MAX)
        }) {
            self.bytes -= entry_bytes(&entry);
        }
    }

    /// Takes the size of the entries that it gives from `room_bytes`.
    fn after(&self, index: Option<u64>, room_bytes: &mut u64, now: Time) -> Pulled<'_> {
        let Some(head) = self.head_at(now) else { return Pulled::Refused };
        let lacked = index.map_or(0, |index| head.index.saturating_sub(index));
        let Some(first) = (self.entries.len() as u64).checked_sub(lacked) else {
            return Pulled::Trimmed(head);
        };
        let fitting = self.entries.range(first as usize..).map_while(|(entry, _)| {
            let has_room = *room_bytes > 0;
            *room_bytes = room_bytes.saturating_sub(entry_bytes(entry));
            has_room.then_some(FedEntry { term: entry.term, data: &entry.data })
        });
        Pulled::Entries(head, fitting.collect())
    }
}

/// Answers an [`Ask::Pull`](super::Ask), and says how many entries that gives. `feed_of` finds the
/// feed of the voter that has this shard id here.
pub fn answer_pull(
    request: &[u8],
    feed_of: impl Fn(u64) -> Option<Arc<Feed>>,
    ration: &Ration,
    now: Time,
) -> Result<(Vec<u8>, u64), Malformed> {
    let mut room_bytes = ration.room_bytes(now).min(ANSWER_BYTES);
    let (mut answer, mut fed, is_used_up) = (Vec::new(), 0, room_bytes == 0);
    let wants: Vec<Want> = decode(request)?;
    answer.extend(encode(&wants.len()));
    for Want { shard_id, after, hits } in wants {
        let feed = feed_of(shard_id);
        let tail = feed.as_ref().map(|feed| {
            hits.iter().for_each(|&place| feed.hits.add_place(place));
            feed.tail.try_read()
        });
        let pulled = match &tail {
            None => Pulled::Refused,
            Some(Err(_)) => Pulled::Later,
            Some(Ok(tail)) => match tail.after(after, &mut room_bytes, now) {
                // Its holder would take an answer that falls short for a full one, and ask at once.
                Pulled::Entries(head, _)
                    if is_used_up && after.is_some_and(|it| it < head.index) =>
                {
                    Pulled::Later
                }
                pulled => pulled,
            },
        };
        if let Pulled::Entries(_, entries) = &pulled {
            fed += entries.len() as u64;
        }
        encode_onto(&pulled, &mut answer);
    }
    ration.spend(if fed > 0 { answer.len() as u64 } else { 0 }, now);
    Ok((answer, fed))
}

/// A replica's end of its [`Feed`].
#[derive(Default)]
pub(crate) struct Feeding {
    feed: Arc<Feed>,
    unfed: Vec<Entry>,
    hits_due_at: Time,
    /// As of the last [`Self::charge_fills`].
    fill_bytes: u64,
}

impl Feeding {
    pub(crate) fn feed(&self) -> &Arc<Feed> {
        &self.feed
    }

    pub(crate) fn note_applied(&mut self, entries: &[Entry]) {
        if self.unfed.len() > UNFED_MAX {
            self.unfed.clear();
        }
        self.unfed.extend_from_slice(entries);
    }

    /// Shows the copies what the replica has applied. `own_hits` is set if its shard evicts.
    pub(crate) fn publish(
        &mut self,
        (state, own_hits): (&State, Option<&Hits>),
        (epoch, roster_version): (Epoch, u32),
        (now, lateness_ms, readable_until): (Time, u64, Time),
        kept_bytes_min: u64,
    ) {
        let (summary, memory_bytes) = (&state.summary, state.table.memory_bytes());
        if let Ok(mut tail) = self.feed.tail.try_write() {
            let head = Head {
                epoch,
                index: summary.index,
                hash: summary.hash,
                roster_version,
                lateness_ms,
                lease: readable_until.saturating_sub(now),
                memory_bytes,
                is_volatile: own_hits.is_some(),
            };
            tail.extend(self.unfed.drain(..), head, now);
            tail.trim(kept_bytes_min.max(memory_bytes / KEPT_RATIO));
        }
        // As if the replica had had those reads: a follower passes them on to its leader.
        if let Some(own_hits) = own_hits.filter(|_| now >= self.hits_due_at) {
            self.hits_due_at = now + BEAT;
            let places = self.feed.hits.take();
            state.table.warm(&places, summary.age);
            places.into_iter().for_each(|place| own_hits.add_place(place));
        }
    }

    pub(crate) fn fill_bytes(&self) -> u64 {
        self.fill_bytes
    }

    /// Counts the replaced values that its fills keep, and gives one up if they pass `bytes_max`.
    pub(crate) fn charge_fills(&mut self, table: &Table, bytes_max: u64) -> Option<Table> {
        let ended;
        (self.fill_bytes, ended) = self.feed.fills.charge(table, bytes_max)?;
        ended
    }

    /// Takes the snapshots that copies have asked for, and returns the tables of those that ended.
    pub(crate) fn tend_fills(&self, state: Option<(&State, Epoch)>, now: Time) -> Vec<Table> {
        self.feed.fills.tend(state, now)
    }
}
