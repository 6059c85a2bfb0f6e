//! A client in the sense of the promises.

use std::num::NonZero;
use std::sync::atomic::Ordering;
use std::sync::{Arc, OnceLock};
use std::task::Poll;
use std::time::Duration;

use bytes::Bytes;
use futures_channel::oneshot;
use futures_lite::future::{or, poll_fn};
use oncue::{ErrorKind, Handle, Outcome, Page, Time};
use oncue_sync::plain::Mutex;

use super::barrier::Barrier;
use super::batch::Batch;
use super::cache::Cache;
use super::item::{Item, ReadSink, SharedItem};
use super::page::{Found, PageReader, add_write};
use super::position::Position;
use super::quota::Quota;
use super::read::Reader;
use super::routes::Routes;
use super::write::{Caller, ShardWriters};
use crate::wire::call_error;
use crate::{Change, Error, ItemRef, Reply, Retry, Timing, Write};

/// One client of a cache: its writes apply in the order of the calls, and its reads see its saved
/// writes and never go backwards. Clones are the same session.
///
/// Every call that is not added to a page starts at once. Dropping a write does not call it off.
#[derive(Clone)]
pub struct Session {
    routes: Arc<Routes>,
    page_reader: Arc<PageReader>,
    writers: ShardWriters,
    deadline: Time,
    timing: Option<Timing<Time>>,
    /// Or zero.
    connection: u32,
    quota: Option<Arc<dyn Quota>>,
}

impl Cache {
    /// A new client in the sense of the promises, which calls through `client`.
    pub fn session(&self, client: oncue::Client) -> Session {
        Session::new(Routes::new(self.clone(), client))
    }
}

impl Session {
    fn new(routes: Arc<Routes>) -> Self {
        let page_reader = Arc::new(PageReader { routes: Arc::clone(&routes) });
        Self {
            routes,
            page_reader,
            writers: ShardWriters::own(),
            deadline: Time::NEVER,
            timing: None,
            connection: 0,
            quota: None,
        }
    }

    /// The same session, but calls through the result end by `deadline`. It takes the place of the
    /// default timeouts, but not of [chosen ones](super::Cache::with_timeouts). A write that has
    /// too little time left to be sent is `Busy`.
    #[must_use]
    pub fn with_deadline(&self, deadline: Time) -> Self {
        Self { deadline: deadline.min(self.deadline), ..self.clone() }
    }

    /// The same session, but the times to live and the delays of the result's writes count from
    /// a given moment, and not from when they are saved. That keeps an expiry which was a date.
    /// An overdue flush fails if it could erase what another client has stored since.
    #[must_use]
    pub fn timed_from(&self, timing: Timing<Time>) -> Self {
        Self { timing: Some(timing), ..self.clone() }
    }

    // Off by default. It bounds the memory of values on their way. It is off because only the
    // caller knows its limit, and a tight one costs a second round trip. Turn it on when reading
    // for clients that are not trusted. journal/bugs/values-on-their-way-pass-a-gateways-pool.md
    // has the figures.
    /// The same session, but the result's [batches](Self::get_batch) ask for no value that `quota`
    /// has no room for.
    #[must_use]
    pub fn with_quota(&self, quota: Arc<dyn Quota>) -> Self {
        Self { quota: Some(quota), ..self.clone() }
    }

    /// A session whose writes do not wait for this one's, but that shares its position: each reads
    /// whatever the other has read or saved.
    #[must_use]
    pub fn sibling(&self) -> Self {
        Self::new(Arc::clone(&self.routes))
    }

    /// A sibling for a proxy, through which all its clients' writes to a key keep one order, and
    /// those to different keys keep none.
    ///
    /// It takes far more waiting writes, so the proxy must bound their memory. Shards remember its
    /// last results for [`RETRY_TIME`](crate::RETRY_TIME) longer, so make only one in a process.
    #[must_use]
    pub fn shared_sibling(&self) -> Self {
        Self { writers: ShardWriters::shared(self.shard_count()), ..self.sibling() }
    }

    /// The same [shared sibling](Self::shared_sibling), for one of its proxy's clients. A patient
    /// write that is late runs only if its shard can show that it undoes no other client's change,
    /// and otherwise ends as [`OVERTAKEN`](crate::OVERTAKEN).
    #[must_use]
    pub fn for_connection(&self, number: NonZero<u32>) -> Self {
        Self { connection: number.get(), ..self.clone() }
    }

    /// Has a shared sibling note how far it has seen a shard come. Its writes that are late later
    /// on then need not fail for the changes so far.
    ///
    /// # Panics
    /// If the cache has no such shard.
    pub fn note_position(&self, shard: usize) {
        self.writers.of(&self.routes, shard).stir();
    }

    /// Reads a key from any replica that has everything that this session has seen.
    pub fn get(&self, key: &[u8]) -> impl Future<Output = Outcome<Option<Item>>> + Send + use<> {
        let (sink, outcome) = Single::new();
        self.reader(sink).start(&self.read_client(), self.shard_of(key), key, 0);
        outcome
    }

    /// Reads a key as of some moment during the call. It costs a round of heartbeats more.
    pub fn get_linearizable(
        &self,
        key: &[u8],
    ) -> impl Future<Output = Outcome<Option<Item>>> + Send + use<> {
        let (sink, outcome) = Single::new();
        Barrier::start(Arc::clone(&self.routes), key, self.deadline, sink);
        outcome
    }

    /// Adds a read to `page`, which must be from a clone of the session's client. It has that
    /// page's deadline and rank.
    pub fn get_in(&self, page: &mut Page, key: &[u8]) -> Handle<Option<Found>> {
        self.get_in_shard(page, self.shard_of(key), key)
    }

    /// The same, from a shard of the caller's choice.
    ///
    /// # Panics
    /// If the cache has no such shard.
    pub fn get_in_shard(&self, page: &mut Page, shard: usize, key: &[u8]) -> Handle<Option<Found>> {
        self.page_reader.add(page, (shard, key))
    }

    /// Reads many keys as one page, and gives each one's outcome, in the same order.
    pub fn get_many(&self, keys: impl IntoIterator<Item = impl AsRef<[u8]>>) -> Gathered {
        let (mut page, mut handles) = (self.read_client().page(), Vec::new());
        for key in keys {
            handles.push(self.get_in(&mut page, key.as_ref()));
        }
        page.send();
        Box::pin(async move {
            page.all().await;
            let owned = |found: Option<Found>| Ok(found.map(|found| found.item().into()));
            handles.into_iter().map(|handle| page.take(handle).outcome.and_then(owned)).collect()
        })
    }

    /// Reads many keys with one call for each shard, or for each 128 of its keys. That is several
    /// times cheaper than [`Session::get_many`] where keys share shards, but they then also share
    /// their outcome. Keys that are refused are asked for again while there is time. Values that
    /// do not fit in 64 KiB for each call, or in 3 ms of the link for all, take further calls.
    /// Those of all siblings go a few at a time.
    pub fn get_batch(&self, keys: Vec<Bytes>) -> Batch {
        Batch::start(Arc::clone(&self.routes), &self.read_client(), keys, self.quota.clone())
    }

    fn read_client(&self) -> oncue::Client {
        let (deadline, _) = self.routes.cache.deadlines(self.deadline);
        self.routes.client.with_deadline(deadline)
    }

    /// How many shards its cache has.
    pub fn shard_count(&self) -> usize {
        self.routes.cache.shards.len()
    }

    /// As [`Cache::class`](super::Cache::class).
    pub fn class(&self) -> crate::Class {
        self.routes.cache.class
    }

    /// Whether its shards take [short versions](crate::Change::short_version), as in format 14.
    #[doc(hidden)]
    pub fn has_short_versions(&self) -> bool {
        self.routes.cache.format() >= 14
    }

    fn shard_of(&self, key: &[u8]) -> usize {
        self.routes.cache.shard_of(key)
    }

    /// A way to read without futures or allocation. Make it once and keep it.
    pub fn reader(&self, sink: Arc<dyn ReadSink>) -> Reader {
        Reader::new(Arc::clone(&self.routes), sink)
    }

    /// Writes, after this session's earlier writes to the shard, whether or not those have ended.
    ///
    /// A reply means that it is saved. `Busy` means that it never runs. `Timeout` means that it
    /// runs at most once, and if so before the session's later writes to the key. In a volatile
    /// cache, a `Set` that fails for its size deletes the key.
    pub fn write(&self, write: Write) -> impl Future<Output = Outcome<Reply>> + Send + use<> {
        self.write_to(self.shard_of(&write.key), write)
    }

    /// The same, as a call of `page`. It takes its place among the session's writes when the page
    /// is sent, and has the session's timeout.
    pub fn write_in(&self, page: &mut Page, write: Write) -> Handle<Reply> {
        let (session, shard) = (self.clone(), self.shard_of(&write.key));
        add_write(page, move |done| session.start_write(shard, write, done))
    }

    /// Like [`Session::write`], but to a shard of the caller's choice.
    ///
    /// # Panics
    /// If the cache has no such shard.
    pub fn write_to(
        &self,
        shard: usize,
        write: Write,
    ) -> impl Future<Output = Outcome<Reply>> + Send + use<> {
        self.write_retrying(shard, write, Retry::Briefly)
    }

    /// Like [`Session::write_to`], but the write may be tried for longer than its timeout. It still
    /// runs at most once, and before the session's later writes to its key. Use a
    /// [shared sibling](Self::shared_sibling): for any other session, a shard that is away for a
    /// few seconds forgets whether the write ran, and the outcome is `Timeout`.
    ///
    /// # Panics
    /// If the cache has no such shard.
    pub fn write_retrying(
        &self,
        shard: usize,
        write: Write,
        retry: Retry,
    ) -> impl Future<Output = Outcome<Reply>> + Send + use<> {
        let (sender, receiver) = oneshot::channel();
        let done = Box::new(|outcome| drop(sender.send(outcome)));
        let reply = (retry == Retry::OrRelease).then(Arc::<OnceLock<Reply>>::default);
        self.enqueue(shard, write, retry, Caller { done, reply: reply.clone() });
        let claim = reply.map(|it| (it, self.writers.of(&self.routes, shard).into_owned()));
        let deadline = self.deadline;
        // A caller that finds no outcome at its deadline must be able to count on the release.
        let last_look = poll_fn(move |_| match &claim {
            Some((reply, writer)) if deadline <= oncue::now() => {
                writer.stir();
                reply.get().map_or(Poll::Pending, |&it| Poll::Ready(Outcome::Response(Ok(it))))
            }
            _ => Poll::Pending,
        });
        or(async { receiver.await.unwrap_or(Outcome::Timeout) }, last_look)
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
        self.enqueue(shard, write, Retry::Briefly, Caller { done: Box::new(done), reply: None });
    }

    fn enqueue(&self, shard: usize, write: Write, retry: Retry, caller: Caller) {
        if let Err(error) = write.check() {
            let Caller { done, .. } = caller;
            let error = Err(call_error(ErrorKind::Service, error));
            if self.class() == crate::Class::Volatile && matches!(write.change, Change::Set(_)) {
                let then = move |deleted: Outcome<Reply>| done(deleted.and_then(|_| error));
                let caller = Caller { done: Box::new(then), reply: None };
                return self.enqueue(shard, Write::delete(write.key), retry, caller);
            }
            return done(Outcome::Response(error));
        }
        self.writers.of(&self.routes, shard).write(
            (write, self.timing, self.connection),
            self.deadline,
            retry,
            caller,
        );
    }

    /// Empties every shard after `delay`. Shards do so one by one, so it is `Busy` only if it runs
    /// on none, and `Timeout` if it may have run on some.
    pub fn flush_all(&self, delay: Duration) -> impl Future<Output = Outcome<()>> + Send + use<> {
        let flush = |shard| self.write_to(shard, Write::new("*", Change::FlushAll(delay)));
        let flushes: Vec<_> = (0..self.shard_count()).map(flush).collect();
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
        let all = |shard| self.routes.seen(shard).all().into_iter().map(move |seen| (shard, seen));
        let cache = self.routes.cache.name.into();
        Position { cache, shards: (0..self.shard_count()).flat_map(all).collect() }
    }

    /// From now on, reads nothing older than what another session had seen at `position`.
    ///
    /// If a shard has lost that, then calls to it fail for this session and its siblings, until
    /// the shard has a new epoch. No other session is affected.
    pub fn observe(&self, position: &Position) -> Result<(), Error> {
        let (cache, shards) = (self.routes.cache.name, self.shard_count());
        if position.cache != cache || position.shards.iter().any(|&(shard, _)| shard >= shards) {
            let advice = format!("take it from a session of {cache}, with the same shard map");
            return Err(Error::Invalid(format!("{position} is from another cache; {advice}")));
        }
        position.shards.iter().for_each(|&(shard, seen)| self.routes.seen(shard).observe(seen));
        Ok(())
    }
}

type Outcomes = Vec<Outcome<Option<Item>>>;

/// Boxed, so that it is seen not to borrow the keys.
type Gathered = std::pin::Pin<Box<dyn Future<Output = Outcomes> + Send + Sync>>;

/// Hears the end of one read.
struct Single(Mutex<Option<oneshot::Sender<Heard>>>);

enum Heard {
    Own(Outcome<Option<Item>>),
    /// It is copied only when its reader takes it.
    Shared(SharedItem),
}

impl Single {
    fn new() -> (Arc<Self>, impl Future<Output = Outcome<Option<Item>>>) {
        let (sender, receiver) = oneshot::channel();
        let outcome = async {
            match receiver.await {
                Ok(Heard::Own(outcome)) => outcome,
                Ok(Heard::Shared(found)) => Outcome::Response(Ok(Some(found.item().into()))),
                Err(_) => Outcome::Timeout,
            }
        };
        (Arc::new(Self(Mutex::new(Some(sender)))), outcome)
    }

    fn tell(&self, heard: Heard) {
        let sender = self.0.lock().take().expect("a read ends once");
        // The caller may have stopped waiting.
        let _ = sender.send(heard);
    }
}

impl ReadSink for Single {
    fn finish(&self, _: u64, outcome: Outcome<Option<ItemRef<'_>>>) {
        self.tell(Heard::Own(outcome.and_then(|item| Ok(item.map(Item::from)))));
    }

    fn finish_shared(&self, _: u64, found: &SharedItem) {
        self.tell(Heard::Shared(found.clone()));
    }
}
