//! One process's stay under a name, from its welcome until its line closes.

use std::io;
use std::net::Shutdown;
use std::os::fd::{AsRawFd, OwnedFd};
use std::os::unix::net::UnixStream;
use std::sync::atomic::Ordering::{Relaxed, SeqCst};
use std::sync::atomic::{AtomicBool, AtomicU32, AtomicU64};
use std::sync::{Arc, Weak};
use std::time::Duration;

use crossbeam_utils::CachePadded;
use nix::sys::socket::{MsgFlags, send};
use oncue_proto::{TIMEOUT_MAX, Time};
use parking_lot::Mutex;
use rustc_hash::FxHashMap;

use super::House;
use super::calls::Calls;
use super::lodging::Lodging;
use super::visit::Visit;
use crate::bays::Bays;
use crate::line::Line;
use crate::messages::{ToHost, ToService, Welcome};
use crate::os::Process;
use crate::seat::{Garbled, Seats, Side};

/// All that the host holds for one process: its shared memory, its line and its calls.
pub(super) struct Tenancy {
    pub(super) name: &'static str,
    /// Its line in the host's catalogue.
    pub(super) about: String,
    pub(super) house: Arc<House>,
    pub(super) seats: Seats,
    pub(super) bays: Bays,
    pub(super) desks: Box<[CachePadded<Desk>]>,
    pub(super) line: Line,
    pub(super) calls: Calls,
    process: Option<Process>,
    /// When it must have finished the requests that it has, once it gets no more.
    leave_by_ns: AtomicU64,
    is_over: AtomicBool,
}

/// What the host keeps to itself about one seat.
pub(super) struct Desk {
    /// The last turn that was given.
    pub(super) turn: AtomicU32,
    /// Whether the core is waiting for that turn to end.
    pub(super) is_lent: AtomicBool,
    recalls: UnixStream,
    /// The open requests that started on this core.
    pub(super) visits: Mutex<Visits>,
}

/// One core's open requests, by their IDs.
#[derive(Default)]
pub(super) struct Visits {
    pub(super) started: u64,
    pub(super) open: FxHashMap<u64, Weak<Visit>>,
}

/// A reason for a tenancy to go on. Its lodging holds one while it gets new requests, and so does
/// each request. That is how an old version finishes its work, and then is told to go.
pub(super) struct Lease(pub(super) Arc<Tenancy>);

impl Drop for Lease {
    fn drop(&mut self) {
        self.0.line.close();
    }
}

impl Tenancy {
    /// Also gives what the service must be sent.
    pub(super) fn new(
        lodging: &Lodging,
        socket: &Arc<UnixStream>,
        pid: i32,
        about: String,
    ) -> io::Result<(Arc<Self>, Welcome, Vec<OwnedFd>)> {
        let house = Arc::clone(&lodging.house);
        let (cores, last_turn) = (house.cpus.len(), rand::random());
        let (seats, memory) = Seats::create(cores, last_turn)?;
        let (bays, bays_file) = Bays::create()?;
        let (mut desks, mut files) = (Vec::new(), vec![memory, bays_file]);
        for _ in 0..cores {
            let (recalls, workers_end) = UnixStream::pair()?;
            // Nothing reads it, and a file that was sent on it could make its closing wait.
            recalls.shutdown(Shutdown::Read)?;
            let (turn, is_lent, visits) = (last_turn.into(), false.into(), Mutex::default());
            desks.push(CachePadded::new(Desk { turn, is_lent, recalls, visits }));
            files.push(workers_end.into());
        }
        let (cpus, addresses) = (house.cpus.clone(), house.addresses.clone());
        let welcome = Welcome { cpus, last_turn, hang_limit: house.hang_limit, addresses };
        let tenancy = Self {
            name: lodging.name,
            about,
            house,
            seats,
            bays,
            desks: desks.into(),
            line: Line::new(socket)?,
            calls: Calls::new(cores, Arc::clone(&lodging.calls_turned_away)),
            process: Process::find(pid),
            leave_by_ns: Time::NEVER.as_nanos().into(),
            is_over: false.into(),
        };
        Ok((Arc::new(tenancy), welcome, files))
    }

    /// Does what may be asked both in a `visit`'s turn and on the line.
    pub(super) fn obey(
        self: &Arc<Self>,
        message: ToHost<'_>,
        visit: Option<&Arc<Visit>>,
    ) -> Result<(), Garbled> {
        match message {
            ToHost::Call(call) => self.call(call, visit),
            ToHost::Cancel { call } => self.cancel(call),
            ToHost::Timer { call, at_ns } => self.start_timer(call, Time::from_nanos(at_ns), visit),
            ToHost::Wake { request } => {
                let desk = &self.desks[request as usize % self.desks.len()];
                let visit = desk.visits.lock().open.get(&request).and_then(Weak::upgrade);
                visit.inspect(|visit| visit.wake());
            }
            _ => return Err(Garbled),
        }
        Ok(())
    }

    /// Interrupts the worker of `core`, which then pauses and gives the core back.
    pub(super) fn recall(&self, core: usize) {
        let desk = &self.desks[core];
        self.seats.seat(core).recall(desk.turn.load(SeqCst));
        let _ =
            send(desk.recalls.as_raw_fd(), &[0], MsgFlags::MSG_DONTWAIT | MsgFlags::MSG_NOSIGNAL);
    }

    /// Tells the process that it gets no new requests.
    pub(super) fn release(&self) {
        let grace: Duration = TIMEOUT_MAX + self.house.hang_limit;
        self.leave_by_ns.store((oncue_host::now() + grace).as_nanos(), Relaxed);
        self.line.tell(&ToService::Released);
    }

    /// Does what the kernel would have, if no child of the process had a copy of its socket.
    pub(super) fn hang_up_if_dead(&self) {
        if self.process.as_ref().is_some_and(Process::has_ended) {
            self.line.cut();
        }
    }

    pub(super) fn leave_by(&self) -> Time {
        Time::from_nanos(self.leave_by_ns.load(Relaxed))
    }

    pub(super) fn is_released(&self) -> bool {
        self.leave_by() != Time::NEVER
    }

    pub(super) fn is_over(&self) -> bool {
        self.is_over.load(SeqCst)
    }

    pub(super) fn evict(&self, reason: &str) {
        if !self.is_over() {
            self.end();
            tracing::warn!(service = self.name, "detached a service: {reason}; see its own log");
        }
    }

    /// From here on nothing that the process does reaches the host. Its open requests end.
    pub(super) fn end(&self) {
        if self.is_over.swap(true, SeqCst) {
            return;
        }
        self.line.cut();
        for (core, desk) in self.desks.iter().enumerate() {
            if desk.is_lent.load(SeqCst) {
                self.recall(core);
                self.seats.seat(core).nudge(Side::Host);
            }
            let open = std::mem::take(&mut desk.visits.lock().open);
            open.values().filter_map(Weak::upgrade).for_each(|visit| visit.wake());
        }
    }
}
