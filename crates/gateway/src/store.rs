//! What a connection needs of the store. A fuzzer puts one of its own in a [`Session`]'s place.

use std::pin::Pin;
use std::time::Duration;

use bytes::Bytes;
use oncue::{Outcome, Time};
use oncue_cache::{Item, Reply, Session, Write};

/// A call that has started.
pub type Call<T> = Pin<Box<dyn Future<Output = T> + Send>>;

/// One client of the store.
pub trait Store: Clone + Send + 'static {
    /// As [`Session::write`].
    fn write_by(&self, deadline: Time, write: Write) -> Call<Outcome<Reply>>;

    /// As [`Session::flush_all`].
    fn flush_all_by(&self, deadline: Time, delay: Duration) -> Call<Outcome<()>>;

    /// As [`Session::get_many_within`].
    fn read_within(
        &self,
        timeout: Duration,
        keys: Vec<Bytes>,
        has_room: impl Fn(usize) -> bool + Send + Sync + 'static,
    ) -> Call<Vec<Outcome<Option<Item>>>>;
}

impl Store for Session {
    fn write_by(&self, deadline: Time, write: Write) -> Call<Outcome<Reply>> {
        Box::pin(self.with_deadline(deadline).write(write))
    }

    fn flush_all_by(&self, deadline: Time, delay: Duration) -> Call<Outcome<()>> {
        Box::pin(self.with_deadline(deadline).flush_all(delay))
    }

    fn read_within(
        &self,
        timeout: Duration,
        keys: Vec<Bytes>,
        has_room: impl Fn(usize) -> bool + Send + Sync + 'static,
    ) -> Call<Vec<Outcome<Option<Item>>>> {
        self.get_many_within(keys, timeout, has_room)
    }
}
