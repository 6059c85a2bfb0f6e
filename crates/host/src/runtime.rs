//! A host from its sockets being bound to its threads being joined.

use std::collections::HashMap;
use std::io;
use std::sync::Arc;
use std::thread::{JoinHandle, sleep};
use std::time::Duration;

use oncue_proto::{Downlink, Drain, Machine, MethodId, Server, Transmit};
use oncue_sched::{Scheduler, ServiceSpec, list_methods};
use rand::TryRngCore;
use socket2::Socket;

use crate::awake::Awake;
use crate::core::{self, Shared};
use crate::direct::Direct;
use crate::lane::Lane;
use crate::restore::RestoreWatch;
use crate::sleep::Sleep;
use crate::{Config, Datapath, Dialer, Error, Executor, Hosted, Poller, Reactor, Stats, os};

/// Time for callers to hear that a host is leaving, and for the calls that they had sent to end.
const DRAIN_NOTICE: Duration = Duration::from_millis(250);
/// A host stays this long after its last answer, to send that again if it was lost.
const DRAIN_LINGER: Duration = Duration::from_millis(25);

/// One host's sockets and threads. Dropping it stops them, and ends its open calls.
pub struct Runtime {
    config: Config,
    dialer: Arc<Dialer>,
    /// Until the start, when the lanes take them.
    sockets: Vec<Socket>,
    shared: Option<Arc<Shared>>,
    threads: Vec<JoinHandle<()>>,
}

impl Runtime {
    /// Checks `config` and takes its port. Calls can be queued from now on.
    pub fn bind(config: Config) -> Result<Self, Error> {
        config.check()?;
        // The watch must begin before any seed is drawn, or an image could repeat that seed.
        RestoreWatch::get().exit_if_restored();
        let lanes = config.cores.count().min(Downlink::LANES_MAX);
        let (sockets, address) =
            os::bind_lanes(config.listen, lanes).map_err(|error| match error.kind() {
                io::ErrorKind::AddrInUse => Error::PortInUse(config.listen),
                _ => Error::Listen(config.listen, error),
            })?;
        let sleep = Sleep::new().map_err(|error| Error::System("make an epoll", error))?;
        let mtus =
            os::RouteMtus::new(address).map_err(|error| Error::System("open a socket", error))?;
        let calling = (config.settings(), config.secret.find_callees());
        let mut dialer = Dialer::new(calling, address, lanes, sleep, mtus);
        dialer.awake = Awake::new(&config);
        dialer.workload = config.secret.workload();
        Ok(Self { config, dialer: Arc::new(dialer), sockets, shared: None, threads: Vec::new() })
    }

    /// Its settings.
    pub fn config(&self) -> &Config {
        &self.config
    }

    /// The host's calling side.
    pub fn dialer(&self) -> &Arc<Dialer> {
        &self.dialer
    }

    /// What runs tasks on its cores.
    pub fn executor(&self) -> Executor {
        Executor(Arc::clone(&self.dialer))
    }

    /// Starts the cores.
    ///
    /// # Panics
    /// If they have been started before.
    pub fn start(
        &mut self,
        services: Vec<Hosted>,
        pollers: Vec<Arc<dyn Poller>>,
    ) -> Result<(), Error> {
        assert!(self.shared.is_none(), "a runtime starts once");
        let specs: Vec<_> = services.iter().map(|hosted| hosted.spec.clone()).collect();
        check_services(&specs)?;
        let (config, link) = (&self.config, &self.dialer.link);
        let mut scheduler =
            Scheduler::new(&specs, config.cores.count(), config.lending, config.core_wait_max);
        for (service, hosted) in services.iter().enumerate() {
            if let Some(guest) = hosted.guest.clone() {
                scheduler.watch_version(service, guest.version());
                let owner = Arc::clone(&guest);
                scheduler.take_buffers_from(service, Box::new(move |it| owner.buffer_for(it)));
                scheduler.open(service, Box::new(move || guest.describe()));
            } else if hosted.fallback.is_some() {
                let declared = hosted.spec.methods.iter().map(|it| (it.name, it.is_write));
                let methods = list_methods(declared.chain([("any method", true)]));
                scheduler.open(service, Box::new(move || format!("{methods} [linked]")));
            }
            hosted.slots.as_ref().inspect(|slots| scheduler.give_slots(service, slots.ledger()));
        }
        let scheduler = Arc::new(scheduler);
        let uses_tokio =
            |it: &Hosted| !it.handlers.is_empty() || it.fallback.is_some() || it.slots.is_some();
        let reactor = services.iter().any(uses_tokio).then(Reactor::find_or_start).transpose()?;
        let denials = crate::handler::find_denial(&config.secret, &services);
        let lanes = self.sockets.drain(..).enumerate().map(|(lane, socket)| {
            let (workers, link) = (Arc::clone(&scheduler), Arc::clone(link));
            let server = Server::new(config.settings(), lane, workers, link, fresh_seed())
                .with_denials(denials.clone());
            Lane::new(socket, server.with_brief_reads(), specs.len(), config.core_wait_max)
        });
        let (lanes, dialer) = (lanes.collect(), Arc::clone(&self.dialer));
        let shared =
            Shared::new(config.clone(), dialer, lanes, scheduler, services, pollers, reactor);
        let shared = Arc::new(shared.with_direct(open_direct(config, &self.dialer)?));
        self.shared = Some(Arc::clone(&shared));
        self.dialer.notes.host.get_or_init(|| Arc::downgrade(&shared));
        for index in 0..config.cores.count() {
            let shared = Arc::clone(&shared);
            let builder = std::thread::Builder::new().name(format!("oncue-{index}"));
            let thread = builder.spawn(move || {
                let _entered = shared.reactor.as_ref().map(Reactor::enter);
                core::run(&shared, index);
            });
            self.threads.push(thread.map_err(|error| Error::System("start a thread", error))?);
        }
        Ok(())
    }

    /// Tells callers to prefer other replicas, and goes on running what they send.
    pub fn leave(&self) {
        self.shared.iter().for_each(|shared| shared.drain(Drain::Leaving));
    }

    /// Sends callers elsewhere, and waits up to `limit` for the requests that are left to end, and
    /// for their callers to have the answers. With a `patience`, it gives up on a caller that is
    /// silent for that long. Says whether the other requests ended.
    pub fn drain(&self, limit: Duration, patience: Option<Duration>) -> bool {
        let Some(shared) = &self.shared else { return true };
        shared.drain(Drain::Leaving);
        let close_at = os::now() + DRAIN_NOTICE;
        // Answers are repeated from the start, so a caller that is already dead costs no time.
        while os::now() < close_at {
            shared.repeat_answers();
            sleep(DRAIN_LINGER.min(close_at - os::now()));
        }
        shared.drain(Drain::Closed);
        let give_up_at = os::now() + limit;
        loop {
            let is_drained = !shared.has_unfinished_requests();
            let is_deserted =
                patience.is_some_and(|it| shared.awaits_only_silent_callers(os::now() - it));
            let is_awaited = shared.repeat_answers();
            sleep(DRAIN_LINGER);
            if is_drained && !is_awaited || is_deserted || os::now() >= give_up_at {
                return is_drained || is_deserted;
            }
        }
    }

    /// The totals so far.
    pub fn stats(&self) -> Stats {
        self.shared.as_deref().map(Shared::stats).unwrap_or_default()
    }
}

impl Drop for Runtime {
    fn drop(&mut self) {
        self.dialer.stop();
        let this_thread = std::thread::current().id();
        for thread in self.threads.drain(..).filter(|thread| thread.thread().id() != this_thread) {
            let _ = thread.join();
        }
        // The destructors of the handlers that are left may use tokio.
        let reactor = self.shared.as_ref().and_then(|shared| shared.reactor.clone());
        let _entered = reactor.as_ref().map(Reactor::enter);
        self.shared.as_deref().inspect(|shared| take_leave(&self.dialer, shared));
        self.dialer.end_all();
        self.dialer.tasks.drop_ready();
        self.shared = None;
    }
}

/// Sends what the callers still owe their servers, once the cores have stopped.
fn take_leave(dialer: &Dialer, shared: &Shared) {
    let (now, mut keys, mut transmit) =
        (os::now(), shared.config.secret.view(), Transmit::default());
    for (caller, lane) in dialer.callers.iter().zip(&shared.lanes) {
        caller.visit(|caller| {
            caller.calls.take_leave();
            while caller.calls.poll_transmit(now, &mut transmit) {
                let _ = keys.load().send(&mut transmit, |sealed: &Transmit| {
                    RestoreWatch::get().exit_if_restored();
                    os::send(&lane.socket, sealed)
                });
            }
        });
    }
}

fn open_direct(config: &Config, dialer: &Dialer) -> Result<Option<Direct>, Error> {
    if config.datapath == Datapath::Sockets {
        return Ok(None);
    }
    let direct = Direct::open(dialer.address(), config.interface.as_deref(), dialer.callers.len())
        .map_err(Error::Direct)?;
    let interface = direct.interface_name();
    tracing::info!(interface, "on the direct path, which the firewall does not see");
    Ok(Some(direct))
}

/// Straight from the kernel: a generator that a fork or a snapshot had copied would repeat it.
pub(crate) fn fresh_seed() -> [u8; 32] {
    let mut seed = [0; 32];
    rand::rngs::OsRng.try_fill_bytes(&mut seed).expect("Linux has getrandom");
    seed
}

/// Fails if a call could not tell two services or methods apart, or a share makes no sense.
pub fn check_services(specs: &[ServiceSpec]) -> Result<(), Error> {
    let mut names = HashMap::new();
    let mut declare = |id: MethodId, name: String| match names.insert(id, name.clone()) {
        None => Ok(()),
        Some(other) if other == name => Err(format!("{name} is added twice; remove or rename one")),
        Some(other) => Err(format!("{name} and {other} have the same hash; rename one")),
    };
    let check = |spec: &ServiceSpec| {
        if !(spec.guaranteed_cores >= 0.0 && spec.guaranteed_cores.is_finite()) {
            return Err(format!("{}: guaranteed_cores must be 0 or more", spec.name));
        }
        declare(MethodId::new(spec.name, "\0"), format!("the service {}", spec.name))?;
        spec.methods.iter().try_for_each(|method| {
            declare(MethodId::new(spec.name, method.name), format!("{}/{}", spec.name, method.name))
        })
    };
    specs.iter().try_for_each(check).map_err(Error::Invalid)
}
