//! Reads of hot keys, shared by the store's own `HotKeys`.

use oncue_bench::measure::{Ending as Verdict, Offer};
use oncue_bench::plan::{Call, Key, Operation};
use oncue_history::Event;
use oncue_store::hot::{Basis, Fetched, HotKeys, Shared, repeated};
use oncue_store::wire::GetResponse;

use super::Builder;
use super::reads::Read;
use crate::host::Context;

/// Its answers are kept as the checker is told of them, and its waiters are pending reads.
pub(super) type ShardsHotKeys = HotKeys<Event, (usize, Read)>;

/// What the read that started a fetch knows of it.
#[derive(Clone, Copy)]
pub(super) struct Fetch {
    id: u64,
    pub(super) stands_for: u8,
}

impl Builder {
    /// Looks for the keys that a page repeats, in each cache, as a session does.
    pub(super) fn survey(&mut self, client: usize, calls: &[Call], context: &mut Context) {
        for calls in calls.chunk_by(|one, next| one.service == next.service) {
            let names = Vec::from_iter(calls.iter().filter_map(|call| match call.operation {
                Operation::Read(key, _) => Some((key.shard(), key.name())),
                _ => None,
            }));
            let reads = Vec::from_iter(names.iter().map(|(shard, name)| (*shard, &name[..])));
            for ((_, name), count) in repeated(&reads, context.world.plan.size.servers) {
                let key = Key::from_name(name).expect("it was made from a key");
                let (shard_id, now) = (context.world.shard_id(key), context.store_now());
                self.client(client, context)
                    .hot_keys
                    .entry(shard_id)
                    .or_default()
                    .suspect(now, name, count);
            }
        }
    }

    /// Shares a read if its key is hot, and otherwise sends it.
    pub(super) fn start_read(&mut self, pending: usize, read: Read, context: &mut Context) {
        let (shard_id, now) = (context.world.shard_id(read.key), context.store_now());
        let keys = self.client(self.pending[pending].client, context).hot_keys.get_mut(&shard_id);
        let is_hot = keys.is_some_and(|keys| {
            keys.expire(now);
            keys.has(&read.key.name())
        });
        if is_hot { self.share(pending, read, context) } else { self.send_read(pending, context) }
    }

    /// Takes a server's word that a read's key is hot.
    pub(super) fn hear_of_heat(&mut self, pending: usize, read: Read, context: &mut Context) {
        let now = context.store_now();
        self.hot_keys(pending, read, context).note_hot(now, &read.key.name());
        self.share(pending, read, context);
    }

    fn share(&mut self, pending: usize, read: Read, context: &mut Context) {
        let (shard_id, now) = (context.world.shard_id(read.key), context.store_now());
        let seen = self.client(self.pending[pending].client, context).positions[shard_id as usize];
        let basis = Basis { known: Default::default(), seen, is_checked: true };
        let times = (now, oncue_store::Time::from_nanos(read.deadline.as_nanos()));
        let keys = self.hot_keys(pending, read, context);
        match keys.share(times, (&read.key.name(), basis), (pending, read)) {
            Shared::Kept(event, _) => self.answer_at_caller(pending, read, event, context),
            Shared::Joined => {}
            Shared::Fetch { id, stands_for } => {
                self.fetches.insert(pending, (Fetch { id, stands_for }, read));
                self.send_read(pending, context);
            }
        }
    }

    /// Passes a read's verdict on to those that wait for it, if it was a fetch.
    pub(super) fn settle(
        &mut self,
        pending: usize,
        (verdict, header): (&Verdict, Option<GetResponse>),
        context: &mut Context,
    ) {
        let Some((Fetch { id, .. }, read)) = self.fetches.remove(&pending) else { return };
        let fetched = header.filter(|_| *verdict == Verdict::Right).map(|it| Fetched {
            answer: Event::Read { saw: it.flags.get(), version: it.cas.get() },
            seen: it.seen.get(),
            keep_ms: it.keep_ms,
        });
        let event = fetched.as_ref().map(|it| it.answer);
        let now = context.store_now();
        let settled = self.hot_keys(pending, read, context).settle(now, id, fetched);
        for (other, read) in settled.ended.into_iter().skip(1) {
            match event {
                Some(event) => self.answer_at_caller(other, read, event, context),
                None => self.close(other, verdict.clone(), context),
            }
        }
        settled.again.into_iter().for_each(|(other, read)| self.share(other, read, context));
    }

    fn answer_at_caller(
        &mut self,
        pending: usize,
        read: Read,
        event: Event,
        context: &mut Context,
    ) {
        let is_measured = |it: Offer| it.intended_ns >= context.world.plan.measure_from_ns();
        let calls = self.pending[pending].offer.is_some_and(is_measured).into();
        context.books.tally.add_answered_at_caller(calls);
        self.record(pending, read.key, event, context);
        self.close(pending, Verdict::Right, context);
    }

    fn hot_keys(
        &mut self,
        pending: usize,
        read: Read,
        context: &mut Context,
    ) -> &mut ShardsHotKeys {
        let shard_id = context.world.shard_id(read.key);
        self.client(self.pending[pending].client, context).hot_keys.entry(shard_id).or_default()
    }
}
