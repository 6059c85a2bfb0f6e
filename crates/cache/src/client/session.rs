//! A client in the sense of the promises.

use std::sync::atomic::Ordering;
use std::sync::{Arc, OnceLock};
use std::time::Duration;

use futures_channel::oneshot;
use oncue::{ErrorKind, Outcome, Time};
use parking_lot::Mutex;

use super::barrier::Barrier;
use super::routes::Routes;
use super::write::ShardWriter;
use super::{Item, Position, ReadSink, Reader};
use crate::wire::call_error;
use crate::{Change, Error, ItemRef, Reply, Write};

/// One client of a cache: its writes apply in the order of the calls, and its reads see its saved
/// writes and never go backwards. Clones are the same session.
///
/// Every call starts at once. Dropping its future does not call it off.
#[derive(Clone)]
pub struct Session {
    routes: Arc<Routes>,
    writers: Arc<[OnceLock<Arc<ShardWriter>>]>,
    deadline: Time,
}

impl Session {
    pub(super) fn new(routes: Arc<Routes>) -> Self {
        let writers = routes.cache.shards.iter().map(|_| OnceLock::new()).collect();
        Self { routes, writers, deadline: Time::NEVER }
    }

    /// The same session, but calls through the result end by `deadline` if that comes before their
    /// usual timeout. A write that has too little time left to be sent is `Busy`.
    ///
    /// A write waits for the session's earlier writes to its shard, so it can keep its deadline
    /// only if theirs are no later.
    #[must_use]
    pub fn with_deadline(&self, deadline: Time) -> Self {
        Self { deadline: deadline.min(self.deadline), ..self.clone() }
    }

    /// A session whose writes do not wait for this one's, but that shares its position: each reads
    /// whatever the other has read or saved.
    #[must_use]
    pub fn sibling(&self) -> Self {
        Self::new(Arc::clone(&self.routes))
    }

    /// Reads a key from any replica that has everything that this session has seen.
    pub fn get(&self, key: &[u8]) -> impl Future<Output = Outcome<Option<Item>>> + Send + use<> {
        let (gather, outcomes) = Gather::new(1, |_| true);
        self.start_reads(&[key], Duration::MAX, gather);
        async { outcomes.await.remove(0) }
    }

    /// Reads a key as of some moment during the call. It costs a round of heartbeats more.
    pub fn get_linearizable(
        &self,
        key: &[u8],
    ) -> impl Future<Output = Outcome<Option<Item>>> + Send + use<> {
        let (gather, outcomes) = Gather::new(1, |_| true);
        Barrier::start(Arc::clone(&self.routes), key, self.deadline, gather);
        async { outcomes.await.remove(0) }
    }

    /// Reads many keys as one fan-out, and gives each one's outcome, in the same order.
    pub fn get_many(&self, keys: impl IntoIterator<Item = impl AsRef<[u8]>>) -> Gathered {
        self.get_many_within(keys, Duration::MAX, |_| true)
    }

    /// The same, for a caller that bounds its time and memory. As each read ends, `has_room` is
    /// told the size of its value, or 0 without one. A value that it declines becomes an error.
    /// It usually runs on a polling core, so it must not block.
    pub fn get_many_within(
        &self,
        keys: impl IntoIterator<Item = impl AsRef<[u8]>>,
        timeout: Duration,
        has_room: impl Fn(usize) -> bool + Send + Sync + 'static,
    ) -> Gathered {
        let keys: Vec<_> = keys.into_iter().collect();
        let (gather, outcomes) = Gather::new(keys.len(), has_room);
        self.start_reads(&keys, timeout, gather);
        Box::pin(outcomes)
    }

    fn start_reads(&self, keys: &[impl AsRef<[u8]>], timeout: Duration, sink: Arc<dyn ReadSink>) {
        let cache = &self.routes.cache;
        let deadline = self.deadline.min(oncue::now() + timeout.min(cache.read_timeout));
        let reader = Reader::new(Arc::clone(&self.routes), sink);
        let client = self.routes.client.with_deadline(deadline);
        let mut batch = client.batch();
        for (token, key) in (0..).zip(keys) {
            reader.start(&mut batch, cache.shard_of(key.as_ref()), key.as_ref(), 0, token);
        }
    }

    /// A way to read without futures or allocation. Make it once and keep it.
    pub fn reader(&self, sink: Arc<dyn ReadSink>) -> Reader {
        Reader::new(Arc::clone(&self.routes), sink)
    }

    /// Writes, after this session's earlier writes to the shard, whether or not those have ended.
    ///
    /// A reply means that it is saved. `Busy` means that it never runs. `Timeout` means that it
    /// runs at most once, and if so before the session's later writes to the key.
    pub fn write(&self, write: Write) -> impl Future<Output = Outcome<Reply>> + Send + use<> {
        self.write_to(self.routes.cache.shard_of(&write.key), write)
    }

    fn write_to(&self, shard: usize, write: Write) -> impl Future<Output = Outcome<Reply>> + use<> {
        let (sender, receiver) = oneshot::channel();
        self.start_write(shard, write, |outcome| drop(sender.send(outcome)));
        async { receiver.await.unwrap_or(Outcome::Timeout) }
    }

    /// Like [`Session::write`], but to a shard of the caller's choice, and without a future.
    /// `done` usually runs on a polling core, so it must not block.
    ///
    /// # Panics
    /// If the cache has no such shard.
    pub fn start_write(
        &self,
        shard: usize,
        write: Write,
        done: impl FnOnce(Outcome<Reply>) + Send + 'static,
    ) {
        if let Err(error) = write.check() {
            return done(Outcome::Response(Err(call_error(ErrorKind::Service, error))));
        }
        let writer =
            self.writers[shard].get_or_init(|| ShardWriter::new(Arc::clone(&self.routes), shard));
        writer.write(write, self.deadline, Box::new(done));
    }

    /// Empties every shard after `delay`. Shards do so one by one, so it is `Busy` only if it runs
    /// on none, and `Timeout` if it may have run on some.
    pub fn flush_all(&self, delay: Duration) -> impl Future<Output = Outcome<()>> + Send + use<> {
        let flush = |shard| self.write_to(shard, Write::new("*", Change::FlushAll(delay)));
        let flushes: Vec<_> = (0..self.writers.len()).map(flush).collect();
        async {
            let mut outcomes = Vec::new();
            for flush in flushes {
                outcomes.push(flush.await.and_then(|_| Ok(())));
            }
            outcomes.dedup();
            if outcomes.len() == 1 { outcomes.remove(0) } else { Outcome::Timeout }
        }
    }

    /// How many writes, of this session and its siblings, were `Busy` because 1,024 of the same
    /// session were already waiting for their shard.
    pub fn writes_turned_away(&self) -> u64 {
        self.routes.writes_turned_away.load(Ordering::Relaxed)
    }

    /// Everything that this session has read or saved so far.
    pub fn position(&self) -> Position {
        let shards = (0..self.writers.len()).map(|shard| (shard, self.routes.position(shard)));
        let cache = self.routes.cache.methods.service.into();
        Position { cache, shards: shards.filter(|&(_, position)| position > 0).collect() }
    }

    /// From now on, reads nothing older than what another session had seen at `position`.
    pub fn observe(&self, position: &Position) -> Result<(), Error> {
        let (cache, shards) = (self.routes.cache.methods.service, self.writers.len());
        if position.cache != cache || position.shards.iter().any(|&(shard, _)| shard >= shards) {
            let advice = format!("take it from a session of {cache}, with the same shard map");
            return Err(Error::Invalid(format!("{position} is from another cache; {advice}")));
        }
        position.shards.iter().for_each(|&(shard, position)| self.routes.advance(shard, position));
        Ok(())
    }
}

type Outcomes = Vec<Outcome<Option<Item>>>;

/// Boxed, so that it is seen not to borrow the keys.
type Gathered = std::pin::Pin<Box<dyn Future<Output = Outcomes> + Send + Sync>>;

/// Collects reads by token, and wakes their caller once.
struct Gather<HasRoom>(Mutex<Gathering>, HasRoom);

struct Gathering {
    outcomes: Outcomes,
    missing: usize,
    sender: Option<oneshot::Sender<Outcomes>>,
}

impl<HasRoom: Fn(usize) -> bool> Gather<HasRoom> {
    fn new(count: usize, has_room: HasRoom) -> (Arc<Self>, impl Future<Output = Outcomes>) {
        let (sender, receiver) = oneshot::channel();
        let unanswered = move || vec![Outcome::Timeout; count];
        let gathering = Gathering { outcomes: unanswered(), missing: count, sender: Some(sender) };
        let outcomes = async move {
            if count == 0 { Vec::new() } else { receiver.await.unwrap_or_else(|_| unanswered()) }
        };
        (Arc::new(Self(Mutex::new(gathering), has_room)), outcomes)
    }
}

impl<HasRoom: Fn(usize) -> bool + Send + Sync> ReadSink for Gather<HasRoom> {
    fn finish(&self, token: u64, outcome: Outcome<Option<ItemRef<'_>>>) {
        let has_room = (self.1)(match &outcome {
            Outcome::Response(Ok(Some(item))) => item.value.len(),
            _ => 0,
        });
        let outcome = outcome.and_then(|item| match has_room {
            true => Ok(item.map(Item::from)),
            false => {
                Err(call_error(ErrorKind::Service, "no room for the value; read fewer at once"))
            }
        });
        let mut gathering = self.0.lock();
        gathering.outcomes[token as usize] = outcome;
        gathering.missing -= 1;
        if gathering.missing == 0 {
            let (sender, outcomes) =
                (gathering.sender.take(), std::mem::take(&mut gathering.outcomes));
            drop(gathering);
            // The caller may have stopped waiting.
            let _ = sender.expect("each read ends once").send(outcomes);
        }
    }
}
