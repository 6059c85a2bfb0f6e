//! What a connection needs of the store. A fuzzer puts one of its own in a [`Session`]'s place.

use std::num::NonZero;
use std::pin::Pin;
use std::sync::Arc;

use bytes::Bytes;
use futures_lite::{Stream, stream};
use oncue::{Outcome, Time};
use oncue_cache::{Portion, Quota, Reply, Retry, Session, Timing, Write};

/// A call that has started.
pub type Call<T> = Pin<Box<dyn Future<Output = T> + Send>>;

/// The outcomes of reads that have started, as they come.
pub type Portions = Pin<Box<dyn Stream<Item = Portion> + Send>>;

/// One client of the store.
pub trait Store: Clone + Send + Sync + 'static {
    /// As [`Session::shard_count`].
    fn shards(&self) -> usize;

    /// Whether it may lose keys, and so should rather miss than give a value that is out of date.
    fn is_volatile(&self) -> bool {
        false
    }

    /// As [`Session::has_short_versions`].
    fn has_short_versions(&self) -> bool {
        false
    }

    /// As [`Session::write_to`].
    fn write_by(&self, deadline: Time, shard: usize, write: Write) -> Call<Outcome<Reply>>;

    /// As [`Session::write_retrying`]. A store that is in memory has nothing to try again.
    fn write_retrying(
        &self,
        deadline: Time,
        shard: usize,
        write: Write,
        _: Retry,
    ) -> Call<Outcome<Reply>> {
        self.write_by(deadline, shard, write)
    }

    /// As [`Session::timed_from`]. In a store that is in memory no write waits.
    #[must_use]
    fn timed_from(&self, _: Timing<Time>) -> Self {
        self.clone()
    }

    /// As [`Session::for_connection`].
    #[must_use]
    fn for_connection(self, _: NonZero<u32>) -> Self {
        self
    }

    /// As [`Session::note_position`].
    fn note_position(&self, _: usize) {}

    /// As [`Session::get_batch`].
    fn read_by(&self, deadline: Time, keys: Vec<Bytes>) -> Portions;

    /// As [`Session::with_quota`]. A store that is in memory has no values on their way.
    #[must_use]
    fn within(self, _: Arc<dyn Quota>) -> Self {
        self
    }
}

impl Store for Session {
    fn shards(&self) -> usize {
        self.shard_count()
    }

    fn is_volatile(&self) -> bool {
        self.class() == oncue_cache::Class::Volatile
    }

    fn has_short_versions(&self) -> bool {
        Session::has_short_versions(self)
    }

    fn write_by(&self, deadline: Time, shard: usize, write: Write) -> Call<Outcome<Reply>> {
        Box::pin(self.with_deadline(deadline).write_to(shard, write))
    }

    fn write_retrying(
        &self,
        deadline: Time,
        shard: usize,
        write: Write,
        retry: Retry,
    ) -> Call<Outcome<Reply>> {
        Box::pin(self.with_deadline(deadline).write_retrying(shard, write, retry))
    }

    fn read_by(&self, deadline: Time, keys: Vec<Bytes>) -> Portions {
        let batch = Box::new(self.with_deadline(deadline).get_batch(keys));
        Box::pin(stream::unfold(batch, |mut batch| async { Some((batch.next().await?, batch)) }))
    }

    fn timed_from(&self, timing: Timing<Time>) -> Self {
        Session::timed_from(self, timing)
    }

    fn for_connection(self, number: NonZero<u32>) -> Self {
        Session::for_connection(&self, number)
    }

    fn note_position(&self, shard: usize) {
        Session::note_position(self, shard);
    }

    fn within(self, quota: Arc<dyn Quota>) -> Self {
        self.with_quota(quota)
    }
}
