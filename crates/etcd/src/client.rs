//! Calls and watches, at whichever of etcd's members answers.

use std::sync::Arc;
use std::sync::atomic::AtomicUsize;
use std::sync::atomic::Ordering::Relaxed;
use std::time::{Duration, Instant};

use etcd_client::{Client, Event, GetOptions, WatchOptions};
use parking_lot::Mutex;

use crate::connection::{Connection, Failure};
use crate::{Error, EtcdEntry, security};

/// What each endpoint is given for one call, with any connecting and logging in.
const CALL_TIME: Duration = Duration::from_secs(3);
/// A watch is renewed this often, whatever its member says.
const WATCH_TIME: Duration = Duration::from_secs(30);

/// A blocking client that tries each endpoint in turn.
pub struct Etcd {
    entry: EtcdEntry,
    /// The endpoint that answered last.
    favourite: AtomicUsize,
    /// It is kept until a call fails, since each login costs etcd a slow hash of the password.
    connection: Mutex<Option<Arc<Connection>>>,
}

impl Etcd {
    /// Checks the settings. It does not connect yet.
    pub fn new(entry: EtcdEntry) -> Result<Self, Error> {
        security::check(&entry).map_err(Error)?;
        // At random, so that a fleet's watches spread over the members.
        let favourite = usize::from(rand::random::<u16>()).into();
        Ok(Self { entry, favourite, connection: Mutex::default() })
    }

    /// The settings that it was made with.
    pub fn entry(&self) -> &EtcdEntry {
        &self.entry
    }

    /// Tries each endpoint once, so `request` may run more than once.
    pub fn call<Answer>(
        &self,
        request: impl AsyncFn(Client) -> Result<Answer, etcd_client::Error>,
    ) -> Result<Answer, Error> {
        Ok(self.call_any(request)?.0)
    }

    /// It also returns the connection that answered.
    fn call_any<Answer>(
        &self,
        request: impl AsyncFn(Client) -> Result<Answer, etcd_client::Error>,
    ) -> Result<(Answer, Arc<Connection>), Error> {
        let (endpoints, mut problems) = (&self.entry.endpoints, Vec::new());
        let first = self.favourite.load(Relaxed);
        for number in (first..).take(endpoints.len()) {
            let endpoint = &endpoints[number % endpoints.len()];
            match self.call_at(endpoint, &request) {
                Ok(answered) => return Ok(answered),
                Err(failure) => problems.push(format!("{endpoint}: {failure}")),
            }
            self.favourite.store(number + 1, Relaxed);
        }
        Err(Error(problems.join(". ")))
    }

    /// If the kept connection fails, the rest of the time goes to a new one, which reads the
    /// credentials again and logs in again. That one rule renews a token that has expired or been
    /// revoked, which etcd reports in different ways for different calls and versions.
    fn call_at<Answer>(
        &self,
        endpoint: &str,
        request: &impl AsyncFn(Client) -> Result<Answer, etcd_client::Error>,
    ) -> Result<(Answer, Arc<Connection>), Failure> {
        let deadline = Instant::now() + CALL_TIME;
        let kept = self.connection.lock().clone().filter(|kept| kept.endpoint == endpoint);
        if let Some(kept) = kept {
            let result = kept.wait(deadline, request(kept.client()));
            if result.is_err() {
                self.connection.lock().take_if(|current| Arc::ptr_eq(current, &kept));
            }
            if !matches!(result, Err(Failure::Etcd(_))) {
                return Ok((result?, kept));
            }
        }
        let fresh = Arc::new(Connection::open(endpoint, &self.entry, deadline)?);
        let answer = fresh.wait(deadline, request(fresh.client()))?;
        *self.connection.lock() = Some(Arc::clone(&fresh));
        Ok((answer, fresh))
    }

    /// Hands over each batch of changes to `key`, while `take` returns true and for at most half a
    /// minute. After an error a revision means nothing: etcd may have been compacted or restored.
    ///
    /// With `ask_after`, a watch that has heard nothing for so long asks its member whether it is
    /// still there, and ends if not. That costs etcd a read each time.
    pub fn watch(
        &self,
        key: &str,
        options: &WatchOptions,
        ask_after: Option<Duration>,
        mut take: impl FnMut(&[Event]) -> bool,
    ) -> Result<(), Error> {
        let (mut stream, connection) = self.call_any(async |mut client| {
            let mut stream = client.watch(key, Some(options.clone())).await?;
            // etcd refuses a watch in the stream's first message, and not with a failed call.
            match stream.message().await? {
                Some(first) if !first.canceled() => Ok(stream),
                first => Err(etcd_client::Error::WatchError(
                    first.map(|first| first.cancel_reason().into()).unwrap_or_default(),
                )),
            }
        })?;
        let deadline = Instant::now() + WATCH_TIME;
        loop {
            let quiet_until =
                ask_after.map_or(deadline, |time| deadline.min(Instant::now() + time));
            let message = match connection.wait(quiet_until, stream.message()) {
                Ok(Some(message)) if !message.canceled() => message,
                Err(Failure::Silence)
                    if quiet_until < deadline && self.answers(&connection, key) =>
                {
                    continue;
                }
                Err(Failure::Silence) => return Ok(()),
                _ => {
                    let advice = "a watch broke; if that repeats, see etcd's log";
                    return Err(Error(format!("{}: {advice}", connection.endpoint)));
                }
            };
            if !take(message.events()) {
                return Ok(());
            }
        }
    }

    /// Whether a member says anything, even no. If not, the next call starts at another.
    fn answers(&self, connection: &Arc<Connection>, key: &str) -> bool {
        let (mut client, options) = (connection.client(), GetOptions::new().with_serializable());
        let question = client.get(key, Some(options.with_count_only()));
        if !matches!(connection.wait(Instant::now() + CALL_TIME, question), Err(Failure::Silence)) {
            return true;
        }
        self.connection.lock().take_if(|current| Arc::ptr_eq(current, connection));
        let endpoints = &self.entry.endpoints;
        let number = endpoints.iter().position(|it| *it == connection.endpoint);
        self.favourite.store(number.unwrap_or(0) + 1, Relaxed);
        false
    }
}
