//! A store for the gateway's connection that shows any two requests which changed places.
//!
//! All that it keeps of a key is a digest of its writes in order, and every answer is made from
//! that. Calls take as long as a seed says, and keep only the order that the real store promises.

use std::collections::{BTreeMap, VecDeque};
use std::hash::{DefaultHasher, Hash, Hasher};
use std::sync::{Arc, Mutex};
use std::time::Duration;

use bytes::Bytes;
use futures_util::stream::FuturesUnordered;
use oncue::{Outcome, Time};
use oncue_cache::{Change, Edit, Entry, Marks, Portion, Reply, Ttl, Value, Write, shard_of};
use oncue_gateway::{Call, Portions, Store};
use tokio::task::yield_now;

const SHARDS: usize = 2;

/// Clones are the same store.
#[derive(Clone, Default)]
pub(crate) struct Model(Arc<Mutex<State>>);

#[derive(Default)]
struct State {
    /// With zero, no call takes any time.
    seed: u64,
    shards: [Shard; SHARDS],
}

#[derive(Default)]
struct Shard {
    digests: BTreeMap<Vec<u8>, u64>,
    flushes: u64,
    unapplied: VecDeque<Write>,
    replies: Vec<Reply>,
}

fn digest(parts: impl Hash) -> u64 {
    let mut hasher = DefaultHasher::new();
    parts.hash(&mut hasher);
    hasher.finish()
}

impl Shard {
    fn version(&self, key: &[u8]) -> u64 {
        digest((key, self.digests.get(key), self.flushes)).max(1)
    }

    fn entry(&self, key: &[u8]) -> Option<Entry> {
        let cas = self.version(key);
        let marks = Marks { is_stale: cas & 4 == 0, is_claimed: cas & 8 == 0 };
        let entry = Entry { value: cas.to_string().into(), flags: 0, cas, ttl_s: None, marks };
        (cas & 3 != 0).then_some(entry)
    }

    fn apply(&mut self, Write { key, change }: Write) -> Reply {
        let (old, cas) = (self.entry(&key), self.version(&key));
        let reply = match &change {
            Change::FlushAll(_) => {
                self.flushes = digest((self.flushes, timeless_digest(change)));
                return Reply::Flushed;
            }
            Change::Conditional(change) => match (&change.edit, old) {
                (Edit::Visit { .. }, None) => Reply::NotFound,
                (Edit::Visit { .. }, Some(old)) => {
                    assert_eq!(change.cas, Some(cas), "a write came between a read and its touch");
                    Reply::Visited { was_claimed: old.marks.is_claimed, old_ttl_s: old.ttl_s }
                }
                (Edit::Count { .. }, old) => {
                    Reply::Counted { number: cas, cas, old_ttl_s: None, is_new: old.is_none() }
                }
                (Edit::Append(_) | Edit::Prepend(_), _) => Reply::Exists,
                _ => Reply::Stored { cas },
            },
            Change::Set(_) | Change::Add(_) | Change::Replace(_) => Reply::Stored { cas },
            _ => Reply::Number(cas),
        };
        self.digests.insert(key, digest((cas, timeless_digest(change))));
        reply
    }
}

/// Covers every field of a change, also any that is added later. Only the length of a time to live
/// is left out, since it may have been worked out from the clock.
fn timeless_digest(mut change: Change) -> u64 {
    let blank = |ttl: &mut Ttl| *ttl = ttl.map(|_| Duration::ZERO);
    match &mut change {
        Change::Set(value) | Change::Add(value) => blank(&mut value.ttl),
        Change::Replace(value) | Change::Cas(value, _) => blank(&mut value.ttl),
        Change::Touch(ttl) => blank(ttl),
        Change::FlushAll(delay) => *delay = Duration::ZERO,
        Change::Conditional(change) => match &mut change.edit {
            Edit::Refill(Value { ttl, .. }) | Edit::Lease(ttl) => blank(ttl),
            Edit::Invalidate { touch } | Edit::Visit { touch, .. } => {
                touch.iter_mut().for_each(blank);
            }
            Edit::Count { touch, initial, .. } => {
                touch.iter_mut().chain(initial.iter_mut().map(|it| &mut it.1)).for_each(blank);
            }
            Edit::Append(_) | Edit::Prepend(_) | Edit::Delete | Edit::Release => {}
            Edit::FormerCount(..) => unreachable!("only old logs have it"),
        },
        _ => {}
    }
    digest(oncue_store::encode(&change))
}

impl Model {
    pub(crate) fn new(seed: u64) -> Self {
        Self(Arc::new(Mutex::new(State { seed, ..State::default() })))
    }

    /// A digest of all that has been written.
    pub(crate) fn contents(&self) -> u64 {
        digest(self.0.lock().unwrap().shards.each_ref().map(|it| (&it.digests, it.flushes)))
    }

    async fn take_time(&self) {
        let turns = {
            let seed = &mut self.0.lock().unwrap().seed;
            *seed = if *seed == 0 { 0 } else { digest(*seed) };
            *seed % 4
        };
        for _ in 0..turns {
            yield_now().await;
        }
    }
}

impl Store for Model {
    fn shards(&self) -> usize {
        SHARDS
    }

    /// A shard's writes apply in the order of the calls.
    fn write_by(&self, _: Time, shard: usize, write: Write) -> Call<Outcome<Reply>> {
        write.check().expect("the store would refuse this");
        let (model, queue) = (self.clone(), &mut self.0.lock().unwrap().shards[shard]);
        let number = queue.replies.len() + queue.unapplied.len();
        queue.unapplied.push_back(write);
        Box::pin(async move {
            model.take_time().await;
            let shard = &mut model.0.lock().unwrap().shards[shard];
            while shard.replies.len() <= number {
                let write = shard.unapplied.pop_front().unwrap();
                let reply = shard.apply(write);
                shard.replies.push(reply);
            }
            Outcome::Response(Ok(shard.replies[number]))
        })
    }

    /// Each key is read at a moment of its own.
    fn read_by(&self, _: Time, keys: Vec<Bytes>) -> Portions {
        let read = |(index, key): (usize, Bytes)| {
            let model = self.clone();
            async move {
                model.take_time().await;
                let entry = model.0.lock().unwrap().shards[shard_of(&key, SHARDS)].entry(&key);
                model.take_time().await;
                Portion { indexes: vec![index], outcome: Outcome::Response(Ok(vec![entry])) }
            }
        };
        Box::pin(FuturesUnordered::from_iter(keys.into_iter().enumerate().map(read)))
    }
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeSet;

    use super::*;

    #[test]
    fn writes_that_differ_in_one_field_leave_different_contents() {
        let value = |flags, ttl| Value { bytes: vec![b'x'], flags, ttl };
        let count = |step, is_down, initial| Edit::Count { step, is_down, touch: None, initial };
        let changes = [
            Change::Set(value(0, None)),
            Change::Set(value(1, None)),
            Change::Set(value(0, Some(Duration::from_secs(1)))),
            Change::Cas(value(0, None), 1),
            Change::Cas(value(0, None), 2),
            Change::Increment(1),
            Change::Increment(2),
            Change::edit(Some(1), Edit::Delete),
            Change::edit(Some(2), Edit::Delete),
            Change::edit(Some(1), Edit::Invalidate { touch: None }),
            Change::edit(None, Edit::Refill(value(0, None))),
            Change::edit(None, Edit::Refill(value(1, None))),
            Change::edit(None, count(1, false, None)),
            Change::edit(None, count(2, false, None)),
            Change::edit(None, count(1, true, None)),
            Change::edit(None, count(1, false, Some((7, None)))),
        ];
        let contents = changes.clone().map(|change| {
            let model = Model::new(0);
            model.0.lock().unwrap().shards[0].apply(Write::new("k", change));
            model.contents()
        });
        assert_eq!(BTreeSet::from(contents).len(), changes.len());
    }
}
