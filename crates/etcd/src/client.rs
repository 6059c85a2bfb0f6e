//! Calls, at whichever of etcd's members answers.

use std::sync::Arc;
use std::sync::atomic::AtomicUsize;
use std::sync::atomic::Ordering::Relaxed;
use std::time::{Duration, Instant};

use parking_lot::Mutex;

use crate::api::{Client, Status};
use crate::connection::{Connection, SignedToken};
use crate::failure::Failure;
use crate::{Error, ErrorKind, EtcdEntry, security};

/// What each endpoint is given for one call, with any connecting and logging in.
pub(crate) const CALL_TIME: Duration = Duration::from_secs(3);

/// A blocking client that tries each endpoint in turn.
pub struct Etcd {
    entry: EtcdEntry,
    /// The endpoint to try first.
    favourite: AtomicUsize,
    silences: AtomicUsize,
    /// At most one for each endpoint: that which answered last, and those that were tried since.
    connections: Mutex<Vec<Arc<Connection>>>,
    signed_token: SignedToken,
    tls: Mutex<security::KeptTls>,
}

impl Etcd {
    /// Checks the settings. It does not connect yet.
    pub fn new(entry: EtcdEntry) -> Result<Self, Error> {
        security::check(&entry).map_err(|text| Error { text, kind: ErrorKind::Refused })?;
        // At random, so that a fleet's watches spread over the members.
        let favourite = usize::from(rand::random::<u16>()).into();
        let (silences, connections, signed_token, tls) = Default::default();
        Ok(Self { entry, favourite, silences, connections, signed_token, tls })
    }

    /// The settings that it was made with.
    pub fn entry(&self) -> &EtcdEntry {
        &self.entry
    }

    /// Has the next call start at another member, for a caller who cannot wait for a silent one.
    pub fn pass_over_member(&self) {
        self.favourite.fetch_add(1, Relaxed);
    }

    /// Tries each endpoint once, so `request` may run more than once.
    pub fn call<Answer>(
        &self,
        request: impl AsyncFn(&Client) -> Result<Answer, Status>,
    ) -> Result<Answer, Error> {
        Ok(self.call_any(request)?.0)
    }

    /// It also returns the connection that answered.
    pub(crate) fn call_any<Answer>(
        &self,
        request: impl AsyncFn(&Client) -> Result<Answer, Status>,
    ) -> Result<(Answer, Arc<Connection>), Error> {
        let (endpoints, mut failures) = (&self.entry.endpoints, Vec::new());
        for number in (self.favourite.load(Relaxed)..).take(endpoints.len()) {
            let endpoint = &*endpoints[number % endpoints.len()];
            match self.call_at(endpoint, &request) {
                Ok(answered) => {
                    let mut connections = self.connections.lock();
                    // The later of two answers must not drop the connection of the earlier.
                    if connections.iter().any(|it| Arc::ptr_eq(it, &answered.1)) {
                        connections.retain(|it| it.endpoint == endpoint);
                        self.favourite.store(number % endpoints.len(), Relaxed);
                    }
                    return Ok(answered);
                }
                Err(failure) if failure.is_of_permission() => {
                    return Err(Error::of(&[(endpoint, failure)]));
                }
                Err(failure) => failures.push((endpoint, failure)),
            }
        }
        Err(Error::of(&failures))
    }

    /// If the kept connection has broken, or etcd refuses the token, the rest of the time goes to a
    /// new connection, which reads the credentials again.
    fn call_at<Answer>(
        &self,
        endpoint: &str,
        request: &impl AsyncFn(&Client) -> Result<Answer, Status>,
    ) -> Result<(Answer, Arc<Connection>), Failure> {
        let deadline = Instant::now() + CALL_TIME;
        let call = |connection: Arc<Connection>| {
            let result = connection.call(deadline, request);
            Ok((result.inspect_err(|failure| self.note_failure(&connection, failure))?, connection))
        };
        let (connection, was_kept) = self.connection_to(endpoint)?;
        match call(connection) {
            Err(failure)
                if Failure::is_of_token(&failure) || was_kept && failure.is_of_connection() =>
            {
                call(self.connection_to(endpoint)?.0)
            }
            result => result,
        }
    }

    /// It also returns whether the connection was there before.
    fn connection_to(&self, endpoint: &str) -> Result<(Arc<Connection>, bool), Failure> {
        let mut connections = self.connections.lock();
        if let Some(kept) = connections.iter().find(|it| it.endpoint == endpoint) {
            return Ok((Arc::clone(kept), true));
        }
        let fresh = Arc::new(Connection::open(
            endpoint,
            &self.entry,
            &self.tls,
            self.signed_token.clone(),
        )?);
        connections.push(Arc::clone(&fresh));
        Ok((fresh, false))
    }

    /// Has the next call start at another member, if that may help.
    ///
    /// A login with a password costs etcd a slow hash, even if its client has stopped waiting. So
    /// one that has been made, or is under way, lasts as long as its connection and its token.
    pub(crate) fn note_failure(&self, connection: &Arc<Connection>, failure: &Failure) {
        let has_login = self.entry.user.is_some() && !connection.has_failed_to_log_in();
        if failure.is_of_token() && self.is_kept(connection) {
            *self.signed_token.lock() = None;
        }
        if !has_login || failure.is_of_connection() || failure.is_of_token() {
            self.connections.lock().retain(|it| !Arc::ptr_eq(it, connection));
        }
        let number = self.entry.endpoints.iter().position(|it| *it == connection.endpoint);
        self.favourite
            .store(number.unwrap_or(0) + usize::from(!failure.is_of_permission()), Relaxed);
        self.silences.fetch_add(matches!(failure, Failure::Silence).into(), Relaxed);
    }

    pub(crate) fn is_kept(&self, connection: &Arc<Connection>) -> bool {
        self.connections.lock().iter().any(|it| Arc::ptr_eq(it, connection))
    }

    /// How often a member has failed to answer in time.
    pub(crate) fn silences(&self) -> usize {
        self.silences.load(Relaxed)
    }
}

impl Error {
    /// Of what went wrong at each endpoint.
    pub(crate) fn of(failures: &[(&str, Failure)]) -> Self {
        let texts = failures.iter().map(|(endpoint, failure)| format!("{endpoint}: {failure}"));
        let kind = failures.iter().map(|(_, failure)| failure.kind()).max();
        Self { text: Vec::from_iter(texts).join(". "), kind: kind.unwrap_or(ErrorKind::Down) }
    }
}
