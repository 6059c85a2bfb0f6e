//! One stream of changes, for any number of keys.

use std::pin::pin;
use std::sync::Arc;
use std::time::{Duration, Instant};

use futures_lite::future::{or, pending};

use crate::api::{Duplex, Event, Keys, Status, WatchRequest, WatchResponse};
use crate::client::CALL_TIME;
use crate::connection::Connection;
use crate::failure::Failure;
use crate::{Error, Etcd};

/// [`Etcd::watch`] returns this often, whatever its member says.
const WATCH_TIME: Duration = Duration::from_secs(30);

/// A stream of changes from one member. After an error it is of no more use, and a revision means
/// nothing: etcd may have been compacted or restored.
pub struct Watch<'a> {
    etcd: &'a Etcd,
    stream: Duplex<WatchRequest, WatchResponse>,
    connection: Arc<Connection>,
    /// The message that confirmed the first key, until it has been handed over.
    first: Option<WatchResponse>,
    heard_at: Instant,
    /// When the member was asked whether it is still there, unless it has spoken since.
    asked_at: Option<Instant>,
    /// [`Etcd::silences`] when the stream was opened.
    silences: usize,
}

impl Etcd {
    /// Opens a stream, and asks for its first keys as [`Watch::add`] does.
    pub fn open_watch(&self, id: i64, keys: &Keys, from_revision: i64) -> Result<Watch<'_>, Error> {
        let ((stream, first), connection) = self.call_any(async |client| {
            let mut stream = client.watch(WatchRequest::create(id, keys, from_revision)).await?;
            let first = unless_refused(stream.receive().await?)?;
            Ok((stream, Some(first)))
        })?;
        let (heard_at, silences) = (Instant::now(), self.silences());
        Ok(Watch { etcd: self, stream, connection, first, heard_at, asked_at: None, silences })
    }

    /// Hands over each batch of changes to `key`, while `take` returns true and for at most half a
    /// minute. `ask_after` is as for [`Watch::next`].
    pub fn watch(
        &self,
        key: &str,
        from_revision: i64,
        ask_after: Option<Duration>,
        mut take: impl FnMut(&[Event]) -> bool,
    ) -> Result<(), Error> {
        let mut watch = self.open_watch(0, &Keys::one(key), from_revision)?;
        let deadline = Instant::now() + WATCH_TIME;
        while let Some(message) = watch.next(deadline, ask_after, pending())? {
            if message.is_canceled {
                let status = Status::out_of_range("the watch fell behind a compaction");
                return Err(watch.error(Failure::Etcd(status)));
            }
            if !message.events.is_empty() && !take(&message.events) {
                break;
            }
        }
        Ok(())
    }
}

impl Watch<'_> {
    /// Whether calls still use its connection. If not, its token may have expired: etcd then goes
    /// on sending changes, but refuses more keys.
    pub fn is_current(&self) -> bool {
        self.etcd.is_kept(&self.connection)
    }

    /// Asks for more keys. Later messages confirm them, in the order in which they were asked for.
    pub fn add(&mut self, id: i64, keys: &Keys, from_revision: i64) -> Result<(), Error> {
        let request = self.stream.send(WatchRequest::create(id, keys, from_revision));
        self.connection.wait(Instant::now() + CALL_TIME, request).map_err(|it| self.error(it))
    }

    /// Gives up the keys that were asked for with this id.
    pub fn remove(&mut self, id: i64) -> Result<(), Error> {
        let request = self.stream.send(WatchRequest::cancel(id));
        self.connection.wait(Instant::now() + CALL_TIME, request).map_err(|it| self.error(it))
    }

    /// The next message, or `None` once `deadline` has passed or `interruption` has come.
    ///
    /// It fails once a call has found a member silent. With `ask_after`, a stream that has heard
    /// nothing for so long asks its member itself, which costs etcd one small message.
    pub fn next(
        &mut self,
        deadline: Instant,
        ask_after: Option<Duration>,
        interruption: impl Future<Output = ()>,
    ) -> Result<Option<WatchResponse>, Error> {
        match self.first.take() {
            None => self.receive(deadline, ask_after, interruption).map_err(|it| self.error(it)),
            first => Ok(first),
        }
    }

    fn receive(
        &mut self,
        deadline: Instant,
        ask_after: Option<Duration>,
        interruption: impl Future<Output = ()>,
    ) -> Result<Option<WatchResponse>, Failure> {
        let mut interruption = pin!(async {
            interruption.await;
            Ok(None)
        });
        while self.silences == self.etcd.silences() {
            let answer_due = self.asked_at.map(|asked_at| asked_at + CALL_TIME);
            let due = answer_due.or(ask_after.map(|time| self.heard_at + time));
            let due = due.filter(|&due| due < deadline);
            let message = async { unless_refused(self.stream.receive().await?).map(Some) };
            match self.connection.wait(due.unwrap_or(deadline), or(message, &mut interruption)) {
                Ok(Some(message)) => {
                    (self.heard_at, self.asked_at) = (Instant::now(), None);
                    return Ok(Some(message));
                }
                Err(Failure::Silence) if due.is_none() => return Ok(None),
                Err(Failure::Silence) if answer_due.is_some() => {
                    self.etcd.note_failure(&self.connection, &Failure::Silence);
                }
                Err(Failure::Silence) => {
                    let now = *self.asked_at.insert(Instant::now());
                    let probe = self.stream.send(WatchRequest::progress());
                    self.connection.wait(now + CALL_TIME, probe)?;
                }
                other => return other,
            }
        }
        Err(Failure::Silence)
    }

    fn error(&self, failure: Failure) -> Error {
        Error::of(&[(&self.connection.endpoint, failure)])
    }
}

/// etcd refuses keys in a message, and not with a failed call. Its words are the same for a token
/// that has expired as for a missing permission.
fn unless_refused(message: WatchResponse) -> Result<WatchResponse, Status> {
    if message.is_created && message.is_canceled {
        return Err(Status::unauthenticated(message.cancel_reason));
    }
    Ok(message)
}
