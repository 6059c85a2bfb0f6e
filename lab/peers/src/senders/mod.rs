//! Thousands of senders' TCP connections, driven from polling cores.
//!
//! A slice plays a fleet's builders on a dozen cores, so the client must not be what limits a peer.
//! It is therefore built like oncue's own: no thread sleeps, no lock is waited for, and any core
//! takes over a lane that has been left.

mod connection;
mod socket;

use std::net::{IpAddr, SocketAddr, TcpStream};
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::time::{Duration, Instant};

use anyhow::{Context, Result, ensure};
use crossbeam_queue::SegQueue;
use crossbeam_utils::CachePadded;
use nix::sys::epoll::{Epoll, EpollCreateFlags, EpollEvent, EpollFlags, EpollTimeout};
use oncue::Time;
use oncue_bench::peer::{Answer, PeerClient, Recipient, Request, Site, Ticket};
use parking_lot::Mutex;

use connection::Connection;
pub(crate) use connection::Protocol;
pub(crate) use socket::Socket;

/// Longer than a busy core's turn, or all cores would serve all lanes just when they have least
/// time.
const TAKEOVER_NS: u64 = 250_000;
/// How often a core looks at the others' lanes. Each look pulls their cache lines over.
const SCAN_PERIOD_NS: u64 = 50_000;
/// How often a lane looks for calls whose deadline has passed.
const SWEEP_PERIOD_NS: u64 = 1_000_000;
/// Few of each, so that a core goes back and forth between sending and receiving.
const EVENTS_PER_TURN_MAX: usize = 8;
const JOBS_PER_TURN_MAX: usize = 4;
/// For the server to load its keys, and to answer every connection's first calls.
const PATIENCE: Duration = Duration::from_secs(300);

/// Enough to touch all of a connection's buffers, so that no page fault falls in the measured time.
pub(crate) const FIRST_CALL_BYTES: usize = 16 << 10;

/// A write and a read, of a key that no workload has.
pub(crate) fn first_cache_calls() -> Vec<Request> {
    let (key, value) = (*b"warms-connection", vec![0; FIRST_CALL_BYTES]);
    vec![Request::Write { key, value, flags: 0 }, Request::Read { key, work_ns: 0 }]
}

/// A process that every sender has one connection to.
pub(crate) struct Destination {
    pub(crate) address: SocketAddr,
    /// Makes the calls that warm a new connection up.
    pub(crate) first_calls: fn() -> Vec<Request>,
}

pub(crate) struct Senders<P> {
    /// One for each core. Sender `n` is on lane `n % cores`, where the generator starts its calls.
    lanes: Vec<Lane<P>>,
    /// Either one for all, or one for each service of each server, in that order.
    destinations: usize,
    services: usize,
}

struct Lane<P> {
    epoll: Epoll,
    connections: Vec<Mutex<Connection<P>>>,
    /// Each connection's next, side by side, so that a sweep touches little memory.
    deadlines_ns: Vec<AtomicU64>,
    /// New calls, and what found its connection locked or full. The ledger's table bounds them.
    jobs: SegQueue<(usize, Job)>,
    polled_ns: CachePadded<AtomicU64>,
    next_scan_ns: CachePadded<AtomicU64>,
    next_sweep_ns: AtomicU64,
}

enum Job {
    /// They have one deadline, and leave in one turn.
    Start(Vec<(Request, Ticket)>),
    Receive,
    Flush,
    Expire(Time),
}

impl<P: Protocol> Senders<P> {
    pub(crate) fn connect(site: &Site, ips: &[IpAddr], to: &[Destination]) -> Result<Self> {
        crate::server::allow_open_files(ips.len() * to.len())?;
        to.iter().try_for_each(|destination| wait_for_listener(destination.address))?;
        let lanes = std::thread::scope(|scope| {
            let ips_of = |lane| ips.iter().copied().skip(lane).step_by(site.cores);
            let open = |lane| scope.spawn(move || Lane::connect(ips_of(lane), to));
            let lanes: Vec<_> = (0..site.cores).map(open).collect();
            let lanes =
                lanes.into_iter().map(|lane| lane.join().expect("connecting does not panic"));
            lanes.collect::<Result<_>>()
        })?;
        Ok(Self { lanes, destinations: to.len(), services: site.workload.services.len() })
    }
}

/// Returns once the server listens at `address`.
pub(crate) fn wait_for_listener(address: SocketAddr) -> Result<()> {
    let started = Instant::now();
    while let Err(error) = TcpStream::connect(address) {
        ensure!(started.elapsed() < PATIENCE, "nothing listens at {address}: {error}");
        std::thread::sleep(Duration::from_millis(20));
    }
    Ok(())
}

impl<P: Protocol> PeerClient for Senders<P> {
    fn send(&self, sender: usize, to: Recipient, calls: Vec<(Request, Ticket)>) {
        let (lane, place) = (sender % self.lanes.len(), sender / self.lanes.len());
        let destination = (to.server * self.services + to.service) % self.destinations;
        let connection = place * self.destinations + destination;
        self.lanes[lane].jobs.push((connection, Job::Start(calls)));
    }

    fn poll(&self, core: usize) -> bool {
        let (own, now) = (&self.lanes[core], oncue::now());
        let now_ns = now.as_nanos();
        own.polled_ns.store(now_ns, Relaxed);
        let mut has_worked = own.poll(now);
        if now_ns >= own.next_scan_ns.load(Relaxed) {
            own.next_scan_ns.store(now_ns + SCAN_PERIOD_NS, Relaxed);
            let is_left = |lane: &&Lane<P>| lane.polled_ns.load(Relaxed) + TAKEOVER_NS < now_ns;
            // Each core looks from its own lane on, so that they do not all pick the same.
            let others = self.lanes[core + 1..].iter().chain(&self.lanes[..core]);
            has_worked |= others.filter(is_left).any(|lane| lane.poll(now));
        }
        has_worked
    }
}

impl<P: Protocol> Lane<P> {
    fn connect(ips: impl Iterator<Item = IpAddr>, to: &[Destination]) -> Result<Self> {
        let mut lane = Self {
            epoll: Epoll::new(EpollCreateFlags::EPOLL_CLOEXEC)?,
            connections: Vec::new(),
            deadlines_ns: Vec::new(),
            jobs: SegQueue::new(),
            polled_ns: <_>::default(),
            next_scan_ns: <_>::default(),
            next_sweep_ns: <_>::default(),
        };
        for ip in ips {
            for Destination { address, first_calls } in to {
                let socket = Socket::connect(ip, *address)
                    .with_context(|| format!("cannot connect from {ip} to {address}"))?;
                // Level-triggered, so that events in a stalled core's hands reach another core.
                let event = EpollEvent::new(EpollFlags::EPOLLIN, lane.connections.len() as u64);
                lane.epoll.add(&socket.stream, event)?;
                lane.connections.push(Mutex::new(Connection::open(socket, first_calls())?));
                lane.deadlines_ns.push(u64::MAX.into());
            }
        }
        lane.settle()?;
        Ok(lane)
    }

    fn settle(&self) -> Result<()> {
        let started = Instant::now();
        for connection in &self.connections {
            while !connection.lock().is_settled().context("the server closed a connection")? {
                ensure!(started.elapsed() < PATIENCE, "the server does not answer");
                if !self.poll(oncue::now()) {
                    std::thread::sleep(Duration::from_millis(1));
                }
            }
        }
        Ok(())
    }

    fn poll(&self, now: Time) -> bool {
        let mut events = [EpollEvent::empty(); EVENTS_PER_TURN_MAX];
        let count = self.epoll.wait(&mut events, EpollTimeout::ZERO).unwrap_or(0);
        events[..count].iter().for_each(|event| self.run(event.data() as usize, Job::Receive));
        let mut jobs = 0;
        while jobs < JOBS_PER_TURN_MAX
            && let Some((connection, job)) = self.jobs.pop()
        {
            match job {
                Job::Start(calls) if calls.iter().all(|(_, ticket)| ticket.deadline() <= now) => {
                    calls.into_iter().for_each(|(_, ticket)| ticket.end(Answer::TimedOut));
                }
                job => {
                    self.run(connection, job);
                    jobs += 1;
                }
            }
        }
        if now.as_nanos() >= self.next_sweep_ns.load(Relaxed) {
            self.next_sweep_ns.store(now.as_nanos() + SWEEP_PERIOD_NS, Relaxed);
            for (connection, deadline_ns) in self.deadlines_ns.iter().enumerate() {
                if deadline_ns.load(Relaxed) <= now.as_nanos() {
                    self.run(connection, Job::Expire(now));
                }
            }
        }
        count + jobs > 0
    }

    fn run(&self, index: usize, job: Job) {
        let Some(mut connection) = self.connections[index].try_lock() else {
            // The other jobs come up again by themselves.
            if matches!(job, Job::Start(..) | Job::Flush) {
                self.jobs.push((index, job));
            }
            return;
        };
        let is_flush_queued =
            !matches!(job, Job::Flush) && connection.socket().is_full.load(Relaxed);
        match job {
            Job::Start(calls) => {
                calls.into_iter().for_each(|(request, ticket)| connection.start(request, ticket))
            }
            Job::Receive => connection.socket().is_readable.store(true, Relaxed),
            Job::Flush => {}
            Job::Expire(now) => connection.expire(now),
        }
        if connection.turn() && !is_flush_queued {
            self.jobs.push((index, Job::Flush));
        }
        if connection.is_settled().is_none() {
            // A closed socket would be readable for ever.
            let _ = self.epoll.delete(&connection.socket().stream);
        }
        self.deadlines_ns[index].store(connection.next_deadline().as_nanos(), Relaxed);
    }
}
