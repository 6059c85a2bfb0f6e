//! The polling cores that move the played servers' datagrams.
//!
//! Servers are dealt to the cores in turn, and each core has a socket for its own. A core that
//! stalls must not take a tenth of the fleet with it, so the next one stands in. No lock is held
//! across a system call.

use std::collections::HashMap;
use std::net::{IpAddr, Ipv4Addr};
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::time::Duration;

use anyhow::{Context, Result};
use crossbeam_utils::CachePadded;
use oncue::{Config, Secret, Stats, Time};
use oncue_host::{SealedSocket, Sealer};
use oncue_proto::Transmit;
use parking_lot::Mutex;

use super::handlers::Handlers;
use super::server::{Counts, PlayedServer};
use crate::clock::RunClock;
use crate::node::{CoreSpec, NodeSpec};
use crate::plan::Plan;

/// As on a real host.
const TAKEOVER: Duration = Duration::from_micros(100);
/// How often a core looks at its neighbour's lane. Each look pulls a cache line over.
const SCAN_PERIOD: Duration = Duration::from_micros(50);
/// A turn that is longer than this was not running.
const STALL: Duration = Duration::from_millis(1);
/// How long a core that is not pinned sleeps when it finds nothing.
const SHARED_CORE_SLEEP: Duration = Duration::from_micros(50);

pub(super) struct Cores {
    lanes: Vec<Lane>,
    figures: Vec<CachePadded<Figures>>,
    secret: Secret,
    are_pinned: bool,
}

struct Lane {
    socket: SealedSocket,
    places: HashMap<IpAddr, usize>,
    servers: Vec<Mutex<PlayedServer>>,
    /// Each server's, side by side, so that a turn with nothing to do touches little memory.
    due_ns: Vec<AtomicU64>,
    attended_ns: CachePadded<AtomicU64>,
}

/// What one core has done.
#[derive(Default)]
struct Figures {
    transport_ns: AtomicU64,
    polling_ns: AtomicU64,
    stalled_ns: AtomicU64,
    sends: AtomicU64,
    send_errors: AtomicU64,
    counts: Counts,
}

struct Core<'a> {
    sealer: Sealer,
    transmit: Transmit,
    figures: &'a Figures,
}

impl Cores {
    /// Server `n` is on core `n % cores`, and its address must have that core's port.
    pub(super) fn bind(
        plan: &Arc<Plan>,
        clock: &RunClock,
        node: &NodeSpec,
        config: &Config,
    ) -> Result<Self> {
        let (handlers, count) = (Arc::new(Handlers::new(plan, clock)), node.cores.count());
        let lane = |core: usize| {
            let own = node.servers.iter().enumerate().skip(core).step_by(count);
            let port = node.servers[core].port();
            let socket = SealedSocket::bind((Ipv4Addr::UNSPECIFIED, port).into())
                .with_context(|| format!("cannot listen on port {port}; run again for another"))?;
            let server = |(index, _)| Mutex::new(PlayedServer::new(index, &handlers, config));
            Ok(Lane {
                socket,
                places: own.clone().map(|(_, address)| address.ip()).zip(0..).collect(),
                due_ns: own.clone().map(|_| AtomicU64::new(u64::MAX)).collect(),
                servers: own.map(server).collect(),
                attended_ns: <_>::default(),
            })
        };
        Ok(Self {
            lanes: (0..count).map(lane).collect::<Result<_>>()?,
            figures: (0..count).map(|_| <_>::default()).collect(),
            secret: config.secret.clone(),
            are_pinned: matches!(node.cores, CoreSpec::Pinned(_)),
        })
    }

    pub(super) fn run(&self, index: usize) -> ! {
        let (own, neighbour) = (&self.lanes[index], &self.lanes[(index + 1) % self.lanes.len()]);
        let figures = &self.figures[index];
        let mut core =
            Core { sealer: Sealer::new(&self.secret), transmit: <_>::default(), figures };
        let (mut now, mut scan_at) = (oncue::now(), Time::ZERO);
        loop {
            own.attended_ns.store(now.as_nanos(), Relaxed);
            let mut had_work = core.attend(own);
            if now >= scan_at {
                match Time::from_nanos(neighbour.attended_ns.load(Relaxed)) + TAKEOVER < now {
                    true => had_work |= core.attend(neighbour),
                    false => scan_at = now + SCAN_PERIOD,
                }
            }
            if !had_work && !self.are_pinned {
                std::thread::sleep(SHARED_CORE_SLEEP);
            }
            let before = std::mem::replace(&mut now, oncue::now());
            figures.spend(now - before, had_work);
        }
    }

    /// As if all the servers were one host. Their handlers take no core.
    pub(super) fn stats(&self) -> Stats {
        let all = |figure: fn(&Figures) -> &AtomicU64| {
            self.figures.iter().map(move |figures| figure(figures).load(Relaxed))
        };
        Stats {
            cores: self.figures.len(),
            transport_ns: all(|it| &it.transport_ns).sum(),
            polling_ns: all(|it| &it.polling_ns).sum(),
            stalled_ns: all(|it| &it.stalled_ns).sum(),
            sends: all(|it| &it.sends).sum(),
            send_errors: all(|it| &it.send_errors).sum(),
            calls_answered: all(|it| &it.counts.calls_answered).sum(),
            refused_after_admission: all(|it| &it.counts.refused_after_admission).sum(),
            core_wait_max_ns: all(|it| &it.counts.core_wait_max_ns).max().unwrap_or(0),
            ..Stats::default()
        }
    }
}

impl Figures {
    fn spend(&self, turn: Duration, had_work: bool) {
        let figure = match had_work {
            _ if turn > STALL => &self.stalled_ns,
            true => &self.transport_ns,
            false => &self.polling_ns,
        };
        figure.fetch_add(turn.as_nanos() as u64, Relaxed);
    }
}

impl Core<'_> {
    /// Reads one batch, and gives each server that is due one step. Returns whether there was work.
    fn attend(&mut self, lane: &Lane) -> bool {
        let mut had_work = self.sealer.receive(&lane.socket, |arrival, datagram| {
            let Some(&place) = arrival.local.and_then(|ip| lane.places.get(&ip)) else { return };
            let mut server = lane.servers[place].lock();
            server.receive(oncue::now(), arrival, datagram, &self.figures.counts);
            lane.due_ns[place].store(server.due_at().as_nanos(), Relaxed);
        });
        let now_ns = oncue::now().as_nanos();
        for place in 0..lane.servers.len() {
            if lane.due_ns[place].load(Relaxed) <= now_ns {
                had_work |= self.step(lane, place);
            }
        }
        had_work
    }

    /// Returns whether it sent anything.
    fn step(&mut self, lane: &Lane, place: usize) -> bool {
        let Some(mut server) = lane.servers[place].try_lock() else { return false };
        let is_sending = server.step(oncue::now(), &mut self.transmit, &self.figures.counts);
        lane.due_ns[place].store(server.due_at().as_nanos(), Relaxed);
        drop(server);
        if is_sending {
            // A send that fails is a loss, which the protocol recovers from.
            let has_failed = self.sealer.send(&lane.socket, &mut self.transmit).is_err();
            self.figures.sends.fetch_add(1, Relaxed);
            self.figures.send_errors.fetch_add(has_failed.into(), Relaxed);
        }
        is_sending
    }
}
