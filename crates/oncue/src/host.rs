//! Starting and stopping a host.

use std::net::{IpAddr, SocketAddr};
use std::sync::Arc;
use std::sync::atomic::AtomicUsize;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use arc_swap::ArcSwap;
use oncue_attach::Door;
use oncue_host::Runtime;

use crate::batch::tally::Tally;
use crate::part::Tenure;
use crate::service::Streams;
use crate::{AttachConfig, Client, Config, Error, Executor, Poller, Service, Stats};

/// How often a drain looks whether its streams have ended.
const STREAMS_LOOK_EVERY: Duration = Duration::from_millis(10);

/// Cores and a UDP port, shared by services and clients. A process usually has one.
///
/// Dropping it stops its threads and frees its port. Its open calls end as timeouts, and the writes
/// that it has begun go on unanswered, on tokio. To stop without failing any,
/// [`drain`](Self::drain) it first.
pub struct Host {
    /// Before the runtime, so that it ends while nothing else can have the port.
    tenure: Tenure,
    runtime: Runtime,
    /// After the runtime, so that it closes only when no core can be lent.
    door: Option<Door>,
    client: Client,
    identities: AtomicUsize,
    streams: Vec<Streams>,
    batched_calls: Vec<Arc<Tally>>,
}

impl Host {
    /// Takes the port. Add services to the result, and then start it.
    pub fn bind(config: impl Into<Config>) -> Result<Binding, Error> {
        let runtime = Runtime::bind(config.into())?;
        let client = Client::new(runtime.dialer(), None, 0);
        let tenure = Tenure([&[runtime.dialer().address()], &*runtime.config().aliases].concat());
        let (identities, batched_calls, streams) = Default::default();
        Ok(Binding {
            host: Self { tenure, runtime, door: None, client, identities, batched_calls, streams },
            services: Vec::new(),
            pollers: Vec::new(),
            attachments: None,
        })
    }

    /// Where it listens, with the port that it really got.
    pub fn address(&self) -> SocketAddr {
        self.runtime.dialer().address()
    }

    /// A client that calls from this host.
    pub fn client(&self) -> Client {
        self.client.clone()
    }

    /// A client with an identity of its own, as if it were on another machine: its own address,
    /// sessions, budgets and estimates. `source` must be a local address, and the host must listen
    /// on all of them. This lets a load generator play thousands of machines.
    ///
    /// Such clients are dealt to the cores in turn, from core 0. A call to a client's first server
    /// is cheapest to start on that core.
    pub fn client_from(&self, source: IpAddr) -> Client {
        Client::new(self.runtime.dialer(), Some(source), self.identities.fetch_add(1, Relaxed))
    }

    /// What runs an application's tasks on this host's cores. Pages are quickest there.
    pub fn executor(&self) -> Executor {
        self.runtime.executor()
    }

    /// Gets ready to stop. Callers are told to prefer other replicas, and a quarter of a second
    /// later new requests are declined. It then blocks for up to `limit`, until the requests that
    /// it has taken are answered, and says whether they were. The host's own calls go on working.
    ///
    /// Before that, open streams get half of `limit` to end, and the rest are told that it stops.
    /// Their write handlers are waited for as requests are.
    pub fn drain(&self, limit: Duration) -> bool {
        self.drain_all(limit, None)
    }

    fn drain_all(&self, limit: Duration, patience: Option<Duration>) -> bool {
        let started_at = crate::now();
        let is_drained = self.runtime.drain(self.drain_streams(limit), patience);
        // Only now can no further one start.
        let is_writing = || self.streams.iter().any(|it| it.writes() > 0);
        while is_writing() && crate::now() - started_at < limit {
            std::thread::sleep(STREAMS_LOOK_EVERY);
        }
        is_drained && !is_writing()
    }

    /// Returns how much of `limit` is left.
    fn drain_streams(&self, limit: Duration) -> Duration {
        let started_at = crate::now();
        self.streams.iter().for_each(Streams::close);
        self.runtime.leave();
        while self.streams.iter().any(|it| it.stats().open > 0)
            && crate::now() < started_at + limit / 2
        {
            std::thread::sleep(STREAMS_LOOK_EVERY);
        }
        self.streams.iter().for_each(Streams::stop_all);
        limit.saturating_sub(crate::now() - started_at)
    }

    /// As [`drain`](Self::drain), for a host whose callers can ask another. It waits for every
    /// handler, but gives up on a caller that is silent for `patience`.
    #[doc(hidden)]
    pub fn drain_with_patience(&self, limit: Duration, patience: Duration) -> bool {
        self.drain_all(limit, Some(patience))
    }

    /// The settings that it was made with.
    pub fn config(&self) -> &Config {
        self.runtime.config()
    }

    /// The services that may [attach](Binding::attachments), and have no process at present.
    pub fn unattached_services(&self) -> Vec<&'static str> {
        self.door.iter().flat_map(Door::unattached).collect()
    }

    /// What it has done so far.
    pub fn stats(&self) -> Stats {
        let mut stats = self.runtime.stats();
        for service in &mut stats.services {
            let own = self.streams.iter().find(|it| it.service == service.name);
            service.streams = own.map(Streams::stats);
        }
        self.batched_calls.iter().for_each(|tally| tally.add_to(&mut stats));
        stats
    }
}

/// A host that has its port and has not started. Calls made now wait for the start.
#[must_use = "a host does nothing until it is started"]
pub struct Binding {
    host: Host,
    services: Vec<Service>,
    pollers: Vec<Arc<dyn Poller>>,
    attachments: Option<AttachConfig>,
}

impl Binding {
    /// As [`Host::address`].
    pub fn address(&self) -> SocketAddr {
        self.host.address()
    }

    /// As [`Host::client`], for services that make calls of their own.
    pub fn client(&self) -> Client {
        self.host.client()
    }

    /// As [`Host::client_from`].
    pub fn client_from(&self, source: IpAddr) -> Client {
        self.host.client_from(source)
    }

    /// As [`Host::executor`]. Its tasks wait for the start.
    pub fn executor(&self) -> Executor {
        self.host.executor()
    }

    /// Adds a service.
    pub fn service(mut self, service: Service) -> Self {
        self.services.push(service);
        self
    }

    // Off by default. A service in a process of its own can crash, hang or be replaced without its
    // neighbours. It is off because a call then costs its core 12 to 19 µs more, and the host has
    // to be told who may attach. Turn it on for services that are deployed apart, or trusted less.
    // See journal/isolation.md.
    /// Lets services that are processes of their own attach. See [`Attachment`](crate::Attachment).
    pub fn attachments(mut self, config: AttachConfig) -> Self {
        self.attachments = Some(config);
        self
    }

    /// Adds work that keeps time itself.
    pub fn poller(mut self, poller: Arc<dyn Poller>) -> Self {
        self.pollers.push(poller);
        self
    }

    /// Starts the cores.
    pub fn start(self) -> Result<Host, Error> {
        let Self { mut host, services, pollers, attachments } = self;
        let addresses = Arc::new(ArcSwap::from_pointee(host.tenure.spelled_out()));
        let names = Vec::from_iter(services.iter().map(Service::name));
        host.streams = services.iter().filter_map(Service::streams).collect();
        host.batched_calls = services.iter().flat_map(Service::batch_tallies).collect();
        let hosted = |it: Service| it.into_hosted(&host.client, Arc::clone(&addresses), &names);
        let mut hosted: Vec<_> = services.into_iter().map(hosted).collect::<Result<_, _>>()?;
        if let Some(config) = &attachments {
            let (cores, dialer) = (&host.runtime.config().cores, Arc::clone(host.runtime.dialer()));
            let door = Door::open(
                config,
                host.tenure.spelled_out(),
                cores,
                dialer,
                host.client.resolver(),
            )?;
            hosted.extend(host.door.insert(door).services());
        }
        host.runtime.start(hosted, pollers)?;
        Ok(host)
    }
}
