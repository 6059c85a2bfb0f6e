//! A played shard. It keeps only what was written, and makes the other values from their keys.

use std::collections::{HashMap, VecDeque};
use std::sync::Arc;
use std::time::Duration;

use oncue::Time;
use oncue_store::wire::Addressed;
use oncue_store::{
    Answer, Change, FIRST_CAS, ItemRef, Progress, Refusal, Reply, WriteRequest, decode,
};
use parking_lot::Mutex;
use zerocopy::FromBytes;

use crate::plan::{Key, PRELOADED, Plan};

/// How long after a write is saved a read copy shows it. A real one pulls every 2 ms, mostly from a
/// follower, which hears of the save with the shard's next write.
const COPY_LAG: Duration = Duration::from_millis(4);

#[derive(Default)]
pub(super) struct PlayedShard {
    /// How many writes it has run.
    position: u64,
    written: HashMap<Key, Arc<Item>>,
    /// The latest writes, which read copies may not show yet.
    unfed: VecDeque<Unfed>,
    /// Each client's last request and its replies, so that a retry does not run again.
    last_requests: HashMap<u128, (u64, Vec<Reply>)>,
}

struct Unfed {
    fed_at: Time,
    key: Key,
    replaced: Option<Arc<Item>>,
}

pub(super) struct Item {
    value: Vec<u8>,
    flags: u32,
    cas: u64,
}

/// The ends of requests that are too large for one message, until their starts come.
#[derive(Default)]
pub(super) struct Staged(Mutex<HashMap<u64, Vec<u8>>>);

impl PlayedShard {
    pub(super) fn first_item(plan: &Plan, key: Key) -> Arc<Item> {
        let value = plan.value(key, PRELOADED).to_vec();
        Arc::new(Item { value, flags: PRELOADED, cas: FIRST_CAS })
    }

    /// Its position, and the last item that was written under `key`.
    pub(super) fn read(&self, key: Key) -> (u64, Option<Arc<Item>>) {
        (self.position, self.written.get(&key).cloned())
    }

    /// The same, as a read copy has them.
    pub(super) fn read_at_copy(&mut self, key: Key, now: Time) -> (u64, Option<Arc<Item>>) {
        self.feed(now);
        let item = match self.unfed.iter().find(|write| write.key == key) {
            Some(write) => write.replaced.clone(),
            None => self.written.get(&key).cloned(),
        };
        (self.position - self.unfed.len() as u64, item)
    }

    fn feed(&mut self, now: Time) {
        while self.unfed.pop_front_if(|write| write.fed_at <= now).is_some() {}
    }

    /// `None` if the request is not one that a builder makes.
    pub(super) fn write(
        &mut self,
        request: WriteRequest,
        time_ms: u64,
        saved_at: Time,
    ) -> Option<Answer> {
        self.feed(oncue::now());
        let WriteRequest { client, sequence, expires_ms, writes, .. } = request;
        let replies = match self.last_requests.get(&client) {
            Some((last, replies)) if *last == sequence => replies.clone(),
            Some((last, _)) if *last > sequence => return Some(Answer::Refused(Refusal::Invalid)),
            _ if expires_ms < time_ms => {
                return Some(Answer::Refused(Refusal::Expired { time_ms }));
            }
            _ => {
                let set = |write: oncue_store::Write| {
                    self.set(Key::from_name(&write.key)?, write.change, saved_at)
                };
                let replies: Vec<_> = writes.into_iter().map(set).collect::<Option<_>>()?;
                self.last_requests.insert(client, (sequence, replies.clone()));
                replies
            }
        };
        Some(Answer::Done(replies, Progress { position: self.position, fingerprint: 0, time_ms }))
    }

    fn set(&mut self, key: Key, change: Change, saved_at: Time) -> Option<Reply> {
        let Change::Set(value) = change else { return None };
        self.position += 1;
        let cas = FIRST_CAS + self.position;
        let item = Arc::new(Item { value: value.bytes, flags: value.flags, cas });
        let replaced = self.written.insert(key, item);
        self.unfed.push_back(Unfed { fed_at: saved_at + COPY_LAG, key, replaced });
        Some(Reply::Stored { cas })
    }
}

impl Item {
    pub(super) fn as_ref(&self) -> ItemRef<'_> {
        ItemRef { value: &self.value, flags: self.flags, cas: self.cas }
    }
}

impl Staged {
    pub(super) fn put(&self, request: &[u8]) -> Option<()> {
        let (header, end) = Addressed::read_from_prefix(request).ok()?;
        self.0.lock().insert(header.staged.get(), end.into());
        Some(())
    }

    /// The request that begins with `start`.
    pub(super) fn complete(&self, header: Addressed, start: &[u8]) -> Option<WriteRequest> {
        match header.staged.get() {
            0 => decode(start).ok(),
            staged => decode(&[start, &self.0.lock().remove(&staged)?].concat()).ok(),
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_read_copy_shows_each_write_and_its_position_only_after_the_lag() {
        let (mut shard, key) = (PlayedShard::default(), Key::new(0, 0, 0));
        let saved_at = |write: u32| Time::ZERO + Duration::from_millis(write.into());
        for flags in [1, 2] {
            let value = oncue_store::Value { bytes: Vec::new(), flags, ttl: None };
            shard.set(key, Change::Set(value), saved_at(flags));
        }
        let seen = |(position, item): (u64, Option<Arc<Item>>)| (position, item.map(|it| it.flags));
        assert_eq!(seen(shard.read(key)), (2, Some(2)));
        for (write, expected) in [(0, (0, None)), (1, (1, Some(1))), (2, (2, Some(2)))] {
            assert_eq!(seen(shard.read_at_copy(key, saved_at(write) + COPY_LAG)), expected);
        }
    }
}
