//! Reads of the keys that a server has called hot. [`oncue_store::hot`] has the rules.

use std::panic::{AssertUnwindSafe, catch_unwind};
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;

use oncue::{Buffer, Outcome, Time};
use oncue_store::hot::{Basis, Fetched, Shared};
use oncue_store::wire::GetResponse;

use super::hot_keys::{Answer, Waiter};
use super::item::SharedItem;
use super::once::once;
use super::routes::Routes;
use crate::ItemRef;

/// A read whose answer was at hand, and that has yet to be told.
#[must_use]
pub(super) struct Answered(Answer, Waiter);

/// The call that some reads wait for.
#[derive(Clone)]
pub(super) struct Fetch {
    pub(super) shard: usize,
    pub(super) key: Arc<[u8]>,
    id: u64,
}

/// How a read of a hot key goes on. See [`Shared`].
pub(super) enum Share {
    Answered(Answered),
    Joined,
    Fetch { fetch: Fetch, stands_for: u8 },
}

impl Routes {
    /// What a read that has begun by now must be answered from.
    pub(super) fn basis(&self, shard: usize) -> Basis {
        let (seen, others) = self.seen(shard).owed();
        let (known, is_checked) = (self.place(shard).known(), others.is_empty());
        Basis { known, seen: seen.get(), is_checked }
    }

    pub(super) fn take_hot_read(&self, shard: usize, key: &[u8], waiter: Waiter) -> Share {
        let basis = self.basis(shard);
        let deadline = oncue_store::Time::from_nanos(waiter.deadline.as_nanos());
        match self.hot(shard).with(|it| it.share((crate::now(), deadline), (key, basis), waiter)) {
            Shared::Kept(answer, waiter) => {
                self.cache.answered_at_caller.fetch_add(1, Relaxed);
                Share::Answered(Answered(answer, waiter))
            }
            Shared::Joined => Share::Joined,
            Shared::Fetch { id, stands_for } => {
                Share::Fetch { fetch: Fetch { shard, key: key.into(), id }, stands_for }
            }
        }
    }

    /// Ends a fetch, with the header of its last response if that has an answer. Returns the reads
    /// that must be taken again.
    pub(super) fn settle(
        self: &Arc<Self>,
        Fetch { shard, id, .. }: &Fetch,
        outcome: Outcome<Option<ItemRef<'_>>>,
        header: Option<GetResponse>,
    ) -> Vec<Waiter> {
        let outcome = outcome.and_then(|item| Ok(item.map(SharedItem::new)));
        let fetched = header.map(|GetResponse { seen, keep_ms, .. }| {
            let answer = outcome.clone().into_result().ok().flatten().filter(|_| keep_ms > 0);
            Fetched { answer, seen: seen.get(), keep_ms }
        });
        let settled = self.hot(*shard).with(|keys| keys.settle(crate::now(), *id, fetched));
        if header.is_some() {
            self.cache.answered_at_caller.fetch_add(settled.ended.len() as u64 - 1, Relaxed);
        }
        settled.kept_until.into_iter().for_each(|until| self.expire_at(*shard, until));
        settled.ended.into_iter().for_each(|waiter| waiter.finish(outcome.clone()));
        settled.again
    }

    /// A value may be a megabyte, and its shard may never be read again.
    pub(super) fn expire_at(self: &Arc<Self>, shard: usize, at: oncue_store::Time) {
        let routes = Arc::clone(self);
        let expire = move |_: Outcome<Buffer>| {
            routes.hot(shard).with(|keys| keys.expire(at));
            routes.hot_in_batches(shard).with(|keys| keys.expire(at));
        };
        let at = Time::from_nanos(at.as_nanos() as u64);
        // If the host has no room for it, the shard's next read does the same.
        let _ = self.client.start_timer(at, once(expire), 0);
    }
}

impl Answered {
    pub(super) fn tell(self) {
        let Self(answer, waiter) = self;
        waiter.finish(Outcome::Response(Ok(answer)));
    }
}

impl Waiter {
    /// A sink that panics must not strand the reads that are told after it.
    fn finish(self, outcome: Outcome<Answer>) {
        let _ = catch_unwind(AssertUnwindSafe(|| match outcome {
            Outcome::Response(Ok(Some(found))) => self.sink.finish_shared(self.token, &found),
            other => self.sink.finish(self.token, other.and_then(|_| Ok(None))),
        }));
    }
}
