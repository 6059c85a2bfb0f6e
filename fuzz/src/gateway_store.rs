//! A store for the gateway's connection that shows any two requests which changed places.
//!
//! All that it keeps of a key is a digest of its writes in order, and every answer is made from
//! that. Calls take as long as a seed says, and keep only the order that the real store promises.

use std::collections::{BTreeMap, VecDeque};
use std::hash::{DefaultHasher, Hash, Hasher};
use std::sync::{Arc, Mutex};

use bytes::Bytes;
use futures_util::stream::FuturesUnordered;
use oncue::{Outcome, Time};
use oncue_cache::{Change, Edit, Entry, Marks, Portion, Reply, Write, shard_of};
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
        // A time to live may have been worked out from the clock, so it is left out.
        let (value, reply) = match &change {
            Change::FlushAll(_) => {
                self.flushes += 1;
                return Reply::Flushed;
            }
            Change::Conditional(change) => match (&change.edit, old) {
                (Edit::Visit { .. }, None) => (&[][..], Reply::NotFound),
                (Edit::Visit { .. }, Some(old)) => {
                    assert_eq!(change.cas, Some(cas), "a write came between a read and its touch");
                    (&[][..], Reply::Visited { was_claimed: old.marks.is_claimed })
                }
                (Edit::Count { .. }, old) => {
                    let is_new = old.is_none();
                    (&[][..], Reply::Counted { number: cas, cas, old_ttl_s: None, is_new })
                }
                (Edit::Append(bytes) | Edit::Prepend(bytes), _) => (&bytes[..], Reply::Exists),
                _ => (&[][..], Reply::Stored { cas }),
            },
            Change::Set(value) | Change::Add(value) | Change::Replace(value) => {
                (&value.bytes[..], Reply::Stored { cas })
            }
            Change::Cas(value, _) => (&value.bytes[..], Reply::Number(cas)),
            Change::Append(bytes) | Change::Prepend(bytes) => (&bytes[..], Reply::Number(cas)),
            _ => (&[][..], Reply::Number(cas)),
        };
        self.digests.insert(key, digest((cas, std::mem::discriminant(&change), value)));
        reply
    }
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
