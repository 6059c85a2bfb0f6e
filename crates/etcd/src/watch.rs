//! One stream of changes, for any number of keys.

use std::pin::pin;
use std::sync::Arc;
use std::time::{Duration, Instant};

use etcd_client::{Event, WatchOptions, WatchResponse, WatchStream};
use futures_lite::future::{or, pending};

use crate::client::CALL_TIME;
use crate::connection::{Connection, Failure};
use crate::{Error, Etcd};

/// [`Etcd::watch`] returns this often, whatever its member says.
const WATCH_TIME: Duration = Duration::from_secs(30);

/// A stream of changes from one member. After an error it is of no more use, and a revision means
/// nothing: etcd may have been compacted or restored.
pub struct Watch<'a> {
    etcd: &'a Etcd,
    stream: WatchStream,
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
    /// Opens a stream, with its first key.
    pub fn open_watch(&self, key: &str, options: &WatchOptions) -> Result<Watch<'_>, Error> {
        let ((stream, first), connection) = self.call_any(async |mut client| {
            let mut stream = client.watch(key, Some(options.clone())).await?;
            // etcd refuses a watch in the stream's first message, and not with a failed call.
            match stream.message().await? {
                Some(first) if !first.canceled() => Ok((stream, Some(first))),
                first => Err(refusal(first.as_ref().map_or("", WatchResponse::cancel_reason))),
            }
        })?;
        let (heard_at, silences) = (Instant::now(), self.silences());
        Ok(Watch { etcd: self, stream, connection, first, heard_at, asked_at: None, silences })
    }

    /// Hands over each batch of changes to `key`, while `take` returns true and for at most half a
    /// minute. `ask_after` is as for [`Watch::next`].
    pub fn watch(
        &self,
        key: &str,
        options: &WatchOptions,
        ask_after: Option<Duration>,
        mut take: impl FnMut(&[Event]) -> bool,
    ) -> Result<(), Error> {
        let mut watch = self.open_watch(key, options)?;
        let deadline = Instant::now() + WATCH_TIME;
        while let Some(message) = watch.next(deadline, ask_after, pending())? {
            if message.canceled() {
                return Err(watch.error(refusal("it fell behind a compaction").into()));
            }
            if !message.events().is_empty() && !take(message.events()) {
                break;
            }
        }
        Ok(())
    }
}

impl Watch<'_> {
    /// Asks for more keys. Later messages confirm them, in the order in which they were asked for.
    pub fn add(&mut self, key: &str, options: WatchOptions) -> Result<(), Error> {
        let request = self.stream.watch(key, Some(options));
        self.connection.wait(Instant::now() + CALL_TIME, request).map_err(|it| self.error(it))
    }

    /// Gives up the keys that were asked for with this id.
    pub fn remove(&mut self, id: i64) -> Result<(), Error> {
        let request = self.stream.cancel(id);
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
            let message = async {
                match self.stream.message().await? {
                    Some(it) if it.created() && it.canceled() => Err(refusal(it.cancel_reason())),
                    None => Err(refusal("etcd ended it")),
                    message => Ok(message),
                }
            };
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
                    self.connection.wait(now + CALL_TIME, self.stream.request_progress())?;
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

fn refusal(reason: &str) -> etcd_client::Error {
    etcd_client::Error::WatchError(reason.into())
}
