//! The service's side.
//!
//! An [`Uplink`] lasts as long as the service. Each time it attaches it makes a `Session`, with new
//! memory and new workers, so that nothing is carried over from a host that has gone.

mod calls;
mod requests;
mod session;
mod worker;

use std::io;
use std::net::SocketAddr;
use std::path::{Path, PathBuf};
use std::sync::atomic::Ordering::SeqCst;
use std::sync::atomic::{AtomicBool, AtomicU64};
use std::sync::{Arc, OnceLock};
use std::time::Duration;

use arc_swap::{ArcSwap, ArcSwapOption};
use oncue_host::{Error, Hosted, Outcome, Reactor, Sink};
use oncue_proto::{Call, Refusal, Time};

use self::session::Session;
use crate::Resolve;
use crate::messages::ToHost;

/// How often it tries to attach, and looks for calls that a stopped host has not ended.
const TICK: Duration = Duration::from_millis(10);
const WARN_EVERY: Duration = Duration::from_secs(10);
/// A process that has failed has no successor until it exits, and its writes may be waiting for the
/// handler that hangs. So they get only as long as in a drain.
const WRITES_TIME_AFTER_FAILURE: Duration = Duration::from_secs(10);

/// A process's connection to its host, which it makes again whenever it is lost.
pub struct Uplink {
    socket: PathBuf,
    session: ArcSwapOption<Session>,
    host_addresses: Arc<ArcSwap<Vec<SocketAddr>>>,
    resolve: OnceLock<Arc<Resolve>>,
    calls_started: AtomicU64,
    calls_turned_away: AtomicU64,
    is_stopping: AtomicBool,
}

/// Why a process is not attached.
enum Failure {
    /// Trying again would not help.
    Lasting(Error),
    Passing(io::Error),
}

impl<Source: Into<io::Error>> From<Source> for Failure {
    fn from(error: Source) -> Self {
        Self::Passing(error.into())
    }
}

impl Uplink {
    /// For the host that listens at `socket`. Nothing happens until [`serve`](Self::serve).
    pub fn new(socket: PathBuf) -> Self {
        let (session, calls_started, calls_turned_away, is_stopping) = Default::default();
        let (host_addresses, resolve) = Default::default();
        Self {
            socket,
            session,
            host_addresses,
            resolve,
            calls_started,
            calls_turned_away,
            is_stopping,
        }
    }

    /// Names the client whose shards are to learn which servers the host finds silent.
    pub fn tell_silences_to(&self, resolve: Resolve) {
        self.resolve.get_or_init(|| resolve.into());
    }

    /// Where it attaches.
    pub fn socket(&self) -> &Path {
        &self.socket
    }

    /// The address and the aliases of the host that it last attached to, kept up to date.
    pub fn host_addresses(&self) -> Arc<ArcSwap<Vec<SocketAddr>>> {
        Arc::clone(&self.host_addresses)
    }

    /// Runs `service` until it is replaced or stopped, and has answered all that it was given.
    ///
    /// `stop_streams` ends the service's streams, and counts their write handlers that still run.
    pub fn serve(&self, service: Hosted, stop_streams: impl Fn() -> usize) -> Result<(), Error> {
        oncue_host::check_services(std::slice::from_ref(&service.spec))?;
        let reactor = Reactor::find_or_start()?;
        // The end of a session runs the service's destructors and callbacks on this thread.
        let _entered = reactor.enter();
        let result = self.stay_attached(&Arc::new(service), &reactor);
        let give_up_at = oncue_host::now() + WRITES_TIME_AFTER_FAILURE;
        let writes = || reactor.inherited_writes() + stop_streams();
        await_writes(writes, if result.is_ok() { Time::NEVER } else { give_up_at });
        result
    }

    fn stay_attached(&self, service: &Arc<Hosted>, reactor: &Reactor) -> Result<(), Error> {
        let started_at = oncue_host::now();
        let mut warn_at = started_at;
        while !self.is_stopping.load(SeqCst) {
            match Session::open(&self.socket, service, reactor, self.resolve.get().cloned()) {
                Ok(session) if self.see_out(&session, started_at)? => break,
                Ok(_) if self.is_stopping.load(SeqCst) => break,
                Ok(_) => tracing::warn!("detached from the host; attaching again"),
                Err(Failure::Lasting(error)) => return Err(error),
                Err(Failure::Passing(error)) if warn_at <= oncue_host::now() => {
                    warn_at = oncue_host::now() + WARN_EVERY;
                    let socket = self.socket.display();
                    tracing::warn!(%socket, %error, "waiting for a host; check that it is running");
                }
                Err(Failure::Passing(_)) => {}
            }
            std::thread::sleep(TICK);
        }
        Ok(())
    }

    /// Stays with a session to its end. Returns whether the host has released the service.
    fn see_out(&self, session: &Arc<Session>, started_at: Time) -> Result<bool, Error> {
        self.host_addresses.store(session.welcome.addresses.clone().into());
        // A handler may make a call as soon as the host hears this, but no call may go before it.
        let calls = session.calls.lock();
        self.session.store(Some(Arc::clone(session)));
        session.line.tell(&ToHost::Ready { started_at_ns: started_at.as_nanos() });
        drop(calls);
        let mut has_asked_to_leave = false;
        while !session.is_over() {
            if self.is_stopping.load(SeqCst) && !std::mem::replace(&mut has_asked_to_leave, true) {
                session.line.tell(&ToHost::Leave);
            }
            session.end_calls(oncue_host::now());
            std::thread::sleep(TICK);
        }
        self.session.store(None);
        session.wind_up()?;
        Ok(session.is_released.load(SeqCst))
    }

    /// Asks the host for no more requests. [`serve`](Self::serve) returns once the last is
    /// answered.
    pub fn stop(&self) {
        self.is_stopping.store(true, SeqCst);
    }

    /// Whether the host is sending it new requests.
    pub fn is_attached(&self) -> bool {
        self.session.load().as_ref().is_some_and(|session| session.is_attached())
    }

    /// Makes a call through the host, or refuses it if there is none. Returns a number for
    /// [`cancel`](Self::cancel).
    pub fn start(&self, call: Call, sink: Arc<dyn Sink>, token: u64) -> u64 {
        let id = self.calls_started.fetch_add(1, SeqCst);
        match self.session.load().as_ref() {
            Some(session) => session.start_call(id, &call, sink, token, &self.calls_turned_away),
            None => {
                self.calls_turned_away.fetch_add(1, SeqCst);
                oncue_host::finish_at_once(sink, vec![(token, Outcome::Busy(Refusal::Stopped))])
            }
        }
        id
    }

    /// Has the host give `sink` a timeout at `at`. Returns a number for
    /// [`cancel`](Self::cancel), or tells the sink nothing if there is no host or no room on the
    /// way to it.
    pub fn start_timer(&self, at: Time, sink: Arc<dyn Sink>, token: u64) -> Option<u64> {
        let id = self.calls_started.fetch_add(1, SeqCst);
        self.session.load().as_ref()?.start_timer(id, at, sink, token).then_some(id)
    }

    /// How many calls were refused here, for want of a host or of room on the way to it.
    pub fn calls_turned_away(&self) -> u64 {
        self.calls_turned_away.load(SeqCst)
    }

    /// Gives a call or a timer up.
    pub fn cancel(&self, id: u64) {
        self.session.load().as_ref().inspect(|session| session.cancel_call(id));
    }
}

/// The process exits when `serve` returns, which would cut short the writes that have no host.
fn await_writes(count: impl Fn() -> usize, give_up_at: Time) {
    let mut warn_at = oncue_host::now() + WARN_EVERY / 2;
    while let writes @ 1.. = count()
        && oncue_host::now() < give_up_at
    {
        if warn_at <= oncue_host::now() {
            warn_at = oncue_host::now() + WARN_EVERY;
            tracing::warn!(writes, "waiting for writes that have begun; find what they wait for");
        }
        std::thread::sleep(TICK);
    }
}
