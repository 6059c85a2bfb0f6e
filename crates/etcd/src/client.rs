//! Reading, swapping and watching the key, at whichever of etcd's members answers.

use std::sync::Arc;
use std::sync::atomic::AtomicUsize;
use std::sync::atomic::Ordering::Relaxed;
use std::time::{Duration, Instant};

use etcd_client::{Client, Compare, CompareOp, KeyValue, Txn, TxnOp, WatchOptions};
use oncue_cache::EtcdEntry;
use parking_lot::Mutex;

use super::connection::{Connection, Failure};
use super::{Stored, security};
use crate::Error;

/// What each endpoint is given for one call, with any connecting and logging in.
const CALL_TIME: Duration = Duration::from_secs(3);
/// A connection that has died silently is noticed when the watch is renewed.
const WATCH_TIME: Duration = Duration::from_secs(30);

/// A blocking client that tries each endpoint in turn.
pub(crate) struct Etcd {
    pub(crate) entry: EtcdEntry,
    /// The endpoint that answered last.
    favourite: AtomicUsize,
    /// It is kept until a call fails, since each login costs etcd a slow hash of the password.
    connection: Mutex<Option<Arc<Connection>>>,
}

impl Stored {
    fn new(pair: Option<&KeyValue>, seen_at: i64) -> Self {
        let text = pair.map(|pair| String::from_utf8_lossy(pair.value()).into());
        Self { text, written_at: pair.map_or(0, KeyValue::mod_revision), seen_at }
    }
}

impl Etcd {
    /// Checks the settings. It does not connect yet.
    pub(crate) fn new(entry: EtcdEntry) -> Result<Self, Error> {
        security::check(&entry).map_err(crate::invalid)?;
        // At random, so that a fleet's watches spread over the members.
        let favourite = usize::from(rand::random::<u16>()).into();
        Ok(Self { entry, favourite, connection: Mutex::default() })
    }

    fn key(&self) -> &str {
        &self.entry.key
    }

    /// Tries each endpoint once. It also returns the connection that answered.
    fn call<Answer>(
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
        Err(Error::Etcd(problems.join(". ")))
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

    pub(in crate::source) fn get(&self) -> Result<Stored, Error> {
        let (answer, _) = self.call(async |mut client| client.get(self.key(), None).await)?;
        Ok(Stored::new(answer.kvs().first(), answer.header().map_or(0, |it| it.revision())))
    }

    /// Writes unless the key has changed since `before`, and says whether it did.
    pub(in crate::source) fn swap(&self, before: &Stored, text: &str) -> Result<bool, Error> {
        let swap = Txn::new()
            .when([Compare::mod_revision(self.key(), CompareOp::Equal, before.written_at)])
            .and_then([TxnOp::put(self.key(), text, None)]);
        Ok(self.call(async |mut client| client.txn(swap.clone()).await)?.0.succeeded())
    }

    /// Hands over changes after the revision `since`, while `take` returns true and for at most
    /// half a minute. After an error the revision means nothing: etcd may have been compacted or
    /// restored.
    pub(in crate::source) fn watch(
        &self,
        since: i64,
        mut take: impl FnMut(Stored) -> bool,
    ) -> Result<(), Error> {
        let (mut stream, connection) = self.call(async |mut client| {
            let options = WatchOptions::new().with_start_revision(since + 1);
            let mut stream = client.watch(self.key(), Some(options)).await?;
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
            let message = match connection.wait(deadline, stream.message()) {
                Ok(Some(message)) if !message.canceled() => message,
                Err(Failure::Silence) => return Ok(()),
                _ => {
                    let advice = "a watch broke; if that repeats, see etcd's log";
                    return Err(Error::Etcd(format!("{}: {advice}", connection.endpoint)));
                }
            };
            // A deletion shows as an empty value, and must read as a key that does not exist.
            let last = message.events().last().and_then(|event| event.kv());
            let stored = |pair: &KeyValue| {
                Stored::new(Some(pair).filter(|pair| pair.version() > 0), pair.mod_revision())
            };
            if last.is_some_and(|pair| !take(stored(pair))) {
                return Ok(());
            }
        }
    }
}
