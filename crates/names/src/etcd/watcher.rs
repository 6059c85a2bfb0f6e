//! The one watch through which a process follows all its keys.

use std::sync::Arc;
use std::time::{Duration, Instant};

use oncue_etcd::api::{Event, KeyValue, Keys, WatchResponse};
use oncue_etcd::{Backoff, Error, ErrorKind, Etcd, Watch};
use parking_lot::Mutex;
use tokio::sync::Notify;

use super::{listing_delay, retry_wait};

/// A silent member must be noticed before a rollout has drained every host that is known.
const QUIET_TIME: Duration = Duration::from_secs(2);
/// So many messages that have arrived together are published as one change.
const BATCH_MAX: usize = 4096;

/// Somebody who follows a key, or all the keys of a service.
pub(super) trait Listener: Send {
    fn is_wanted(&self) -> bool;
    /// Takes all the keys that there are.
    fn replace(&mut self, pairs: &[KeyValue]);
    fn change(&mut self, event: &Event);
    /// Follows each batch of those, and each failure. It also comes every few seconds.
    fn conclude(&mut self, _result: Result<(), &Error>) {}
}

/// Its thread runs for as long as any listener is wanted.
pub(super) struct Watcher {
    pub(super) etcd: Etcd,
    /// The subscriptions that the thread has yet to take, or `None` while there is no thread.
    added: Mutex<Option<Vec<Subscription>>>,
    bell: Notify,
}

impl Watcher {
    pub(super) fn new(etcd: Etcd) -> Self {
        Self { etcd, added: Mutex::default(), bell: Notify::new() }
    }

    pub(super) fn add(self: &Arc<Self>, subscription: Subscription) -> Result<(), crate::Error> {
        let mut added = self.added.lock();
        if added.is_none() {
            let watcher = Arc::clone(self);
            crate::spawn("oncue-names", move || Stream::new(&watcher).run())?;
        }
        added.get_or_insert_default().push(subscription);
        self.bell.notify_one();
        Ok(())
    }
}

/// One listener, and how far it has come.
pub(super) struct Subscription {
    keys: Keys,
    listener: Box<dyn Listener>,
    state: State,
    /// That of the last listing, which has every change up to it.
    listed_revision: i64,
    listed_keys: usize,
    /// Where a new stream goes on from.
    revision: i64,
    /// Where the present stream was asked to start.
    watched_from: i64,
    list_at: Option<Instant>,
    backoff: Backoff,
}

#[derive(Clone, Copy, PartialEq)]
enum State {
    /// It has no revision to go on from.
    Lost,
    Unwatched,
    /// With its id in the stream.
    Requested(i64),
    Watched(i64),
}

impl Subscription {
    pub(super) fn new(keys: Keys, listener: impl Listener + 'static) -> Self {
        Self {
            keys,
            listener: Box::new(listener),
            state: State::Lost,
            listed_revision: 0,
            listed_keys: 0,
            revision: 0,
            watched_from: 0,
            list_at: Some(Instant::now()),
            backoff: Backoff::default(),
        }
    }

    /// Gives the listener all its keys, and returns whether etcd answered.
    pub(super) fn list(&mut self, etcd: &Etcd) -> bool {
        let result = etcd.call(async |client| client.get(self.keys.clone()).await);
        match &result {
            Ok(answer) => {
                self.revision = answer.header.revision;
                (self.listed_revision, self.listed_keys) = (self.revision, answer.pairs.len());
                (self.list_at, self.backoff) = Default::default();
                if self.state == State::Lost {
                    self.state = State::Unwatched;
                }
                self.listener.replace(&answer.pairs);
            }
            Err(it) => self.list_at = Some(Instant::now() + retry_wait(&mut self.backoff, it)),
        }
        self.listener.conclude(result.as_ref().map(drop));
        result.is_ok()
    }

    fn id(&self) -> Option<i64> {
        match self.state {
            State::Requested(id) | State::Watched(id) => Some(id),
            State::Lost | State::Unwatched => None,
        }
    }

    fn lose(&mut self) {
        (self.state, self.list_at) = (State::Lost, Some(Instant::now()));
    }
}

/// The watcher's thread.
struct Stream<'a> {
    watcher: &'a Watcher,
    subscriptions: Vec<Subscription>,
    watch: Option<Watch<'a>>,
    last_id: i64,
    backoff: Backoff,
}

impl<'a> Stream<'a> {
    fn new(watcher: &'a Watcher) -> Self {
        let (subscriptions, backoff) = Default::default();
        Self { watcher, subscriptions, watch: None, last_id: 0, backoff }
    }

    fn run(mut self) {
        while self.take_added() {
            if let Err(error) = self.step() {
                self.recover(&error);
            }
        }
    }

    /// Returns whether the thread is still needed.
    fn take_added(&mut self) -> bool {
        let mut added = self.watcher.added.lock();
        self.subscriptions.extend(added.take().into_iter().flatten());
        *added = (!self.subscriptions.is_empty()).then(Vec::new);
        added.is_some()
    }

    fn step(&mut self) -> Result<(), Error> {
        let unwanted = self.subscriptions.extract_if(.., |it| !it.listener.is_wanted());
        for id in Vec::from_iter(unwanted.filter_map(|it| it.id())) {
            self.unwatch(id)?;
        }
        // A listing that fails holds up no other, since etcd may refuse only those keys.
        let due = self.subscriptions.iter_mut().filter_map(|it| Some((it.list_at?, it)));
        if let Some((_, first)) = due.filter(|it| it.0 <= Instant::now()).min_by_key(|it| it.0)
            && first.list(&self.watcher.etcd)
        {
            return Ok(());
        }
        self.watch_all()?;
        self.receive()?;
        let watched = self.subscriptions.iter_mut();
        let watched = watched.filter(|it| matches!(it.state, State::Watched(_)));
        watched.for_each(|it| it.listener.conclude(Ok(())));
        Ok(())
    }

    fn watch_all(&mut self) -> Result<(), Error> {
        if self.subscriptions.iter().any(|it| it.state == State::Unwatched)
            && self.watch.take_if(|watch| !watch.is_current()).is_some()
        {
            self.start_again();
        }
        for it in self.subscriptions.iter_mut().filter(|it| it.state == State::Unwatched) {
            self.last_id += 1;
            it.state = State::Requested(self.last_id);
            // Not from the next revision: until that exists, a recent etcd answers no probe.
            it.watched_from = it.revision;
            match &mut self.watch {
                Some(watch) => watch.add(self.last_id, &it.keys, it.revision)?,
                None => {
                    self.watch =
                        Some(self.watcher.etcd.open_watch(self.last_id, &it.keys, it.revision)?)
                }
            }
        }
        Ok(())
    }

    fn unwatch(&mut self, id: i64) -> Result<(), Error> {
        self.watch.as_mut().map_or(Ok(()), |watch| watch.remove(id))
    }

    /// Waits for a message, and takes it with any that have come behind it.
    fn receive(&mut self) -> Result<(), Error> {
        let listings = self.subscriptions.iter().filter_map(|it| it.list_at);
        let mut deadline = listings.fold(Instant::now() + QUIET_TIME, Instant::min);
        // A process that only announces finds a silent member when it renews its lease.
        let ask_after =
            self.subscriptions.iter().any(|it| it.keys.is_range()).then_some(QUIET_TIME);
        for _ in 0..BATCH_MAX {
            let Some(watch) = &mut self.watch else {
                std::thread::sleep(deadline - Instant::now());
                break;
            };
            let Some(message) = watch.next(deadline, ask_after, self.watcher.bell.notified())?
            else {
                break;
            };
            self.take(&message)?;
            deadline = deadline.min(Instant::now());
        }
        Ok(())
    }

    fn take(&mut self, message: &WatchResponse) -> Result<(), Error> {
        let (id, revision) = (message.id, message.header.revision);
        // The answer to a probe, whose id is negative, keeps a quiet key ahead of compactions.
        let is_meant = |it: &&mut Subscription| match it.state {
            State::Watched(own) => own == id || id < 0,
            state => state == State::Requested(id),
        };
        for it in self.subscriptions.iter_mut().filter(is_meant) {
            // etcd has compacted the changes that it lacks, or has gone back in time.
            if message.is_canceled || message.is_created && revision < it.watched_from {
                it.lose();
                return self.unwatch(id);
            } else if message.is_created {
                it.state = State::Watched(id);
                self.backoff.reset();
            } else if id < 0 {
                it.revision = it.revision.max(revision);
            }
            for event in &message.events {
                let revision = event.pair.mod_revision;
                if revision > it.listed_revision.max(it.watched_from) {
                    it.revision = revision;
                    it.listener.change(event);
                }
            }
        }
        Ok(())
    }

    fn recover(&mut self, error: &Error) {
        self.watch = None;
        self.subscriptions.iter_mut().for_each(|it| it.listener.conclude(Err(error)));
        std::thread::sleep(retry_wait(&mut self.backoff, error));

        // etcd answers in order. Keys that it has refused must not break the next stream too.
        let requested = self.subscriptions.iter_mut();
        let requested = requested.filter(|it| matches!(it.state, State::Requested(_)));
        if let Some(first) = requested.min_by_key(|it| it.id())
            && error.kind() == ErrorKind::Refused
        {
            first.lose();
        }
        self.start_again();
    }

    /// The next stream goes on from where this one ended, which costs etcd little. But etcd may be
    /// restored meanwhile, and pass that revision again. So everything is listed too, at leisure.
    fn start_again(&mut self) {
        let keys = self.subscriptions.iter().map(|it| it.listed_keys).sum();
        for it in self.subscriptions.iter_mut().filter(|it| it.state != State::Lost) {
            (it.state, it.list_at) = (State::Unwatched, Some(Instant::now() + listing_delay(keys)));
        }
    }
}
