//! One stay with one life of a host.

use std::io::{self, ErrorKind};
use std::os::fd::OwnedFd;
use std::os::unix::fs::MetadataExt;
use std::os::unix::net::UnixStream;
use std::path::Path;
use std::sync::atomic::Ordering::{Relaxed, SeqCst};
use std::sync::atomic::{AtomicBool, AtomicU64};
use std::sync::{Arc, mpsc};
use std::thread::JoinHandle;
use std::time::Duration;

use crossbeam_utils::CachePadded;
use nix::sys::socket::{getsockopt, sockopt::PeerCredentials};
use nix::unistd::{Pid, geteuid};
use oncue_host::{Error, Hosted, Reactor, now};
use oncue_proto::Time;
use oncue_sched::list_methods;
use parking_lot::Mutex;

use super::calls::OpenCalls;
use super::requests::Requests;
use super::{Failure, TICK, worker};
use crate::bays::BayReader;
use crate::line::{self, Budget, Letter, Line};
use crate::messages::{ToHost, ToService, VERSION, Welcome};
use crate::seat::{Seats, Side};
use crate::{Resolve, os};

const HANDSHAKE_TIMEOUT: Duration = Duration::from_secs(10);

/// What the process's workers and other threads share while it is attached.
pub(super) struct Session {
    pub(super) welcome: Welcome,
    pub(super) seats: Seats,
    pub(super) bays: BayReader,
    pub(super) line: Line,
    pub(super) requests: Requests,
    pub(super) calls: Mutex<OpenCalls>,
    pub(super) budget: Budget,
    pub(super) is_released: AtomicBool,
    resolve: Option<Arc<Resolve>>,
    was_attached: AtomicBool,
    is_over: AtomicBool,
    /// Each has its thread's ID once it has parked.
    workers: Mutex<Vec<(JoinHandle<()>, Option<Pid>)>>,
    /// For each of those, the deadline of the request that has had its latest turn.
    deadlines_ns: Box<[CachePadded<AtomicU64>]>,
}

impl Session {
    /// Gets as far as having every worker parked.
    pub(super) fn open(
        path: &Path,
        service: &Arc<Hosted>,
        reactor: &Reactor,
        resolve: Option<Arc<Resolve>>,
    ) -> Result<Arc<Self>, Failure> {
        let (socket, welcome) = greet(path, service)?;
        let socket = Arc::new(socket);
        let [seats, bays] = os::receive_files(&socket)?;
        let seats = Seats::map(&seats, welcome.cpus.len())?;
        let recalls = welcome.cpus.iter().map(|_| os::receive_files(&socket).map(|[it]| it));
        let recalls = recalls.collect::<io::Result<_>>()?;
        let session = Arc::new(Self {
            deadlines_ns: welcome.cpus.iter().map(|_| CachePadded::default()).collect(),
            welcome,
            seats,
            bays: BayReader::new(bays),
            line: Line::new(&socket)?,
            requests: Requests::new(service, reactor),
            calls: Mutex::default(),
            budget: Budget::default(),
            is_released: false.into(),
            resolve,
            was_attached: false.into(),
            is_over: false.into(),
            workers: Mutex::default(),
        });
        if let Err(error) = session.start_threads(socket, recalls, reactor) {
            session.wind_up().map_err(Failure::Lasting)?;
            return Err(error.into());
        }
        Ok(session)
    }

    fn start_threads(
        self: &Arc<Self>,
        socket: Arc<UnixStream>,
        recalls: Vec<OwnedFd>,
        reactor: &Reactor,
    ) -> io::Result<()> {
        let mut reports = Vec::new();
        for (core, recalls) in recalls.into_iter().enumerate() {
            let (session, reactor) = (Arc::clone(self), reactor.clone());
            let (report, heard) = mpsc::channel();
            let builder = std::thread::Builder::new().name(format!("oncue-worker-{core}"));
            let worker = builder.spawn(move || {
                let _entered = reactor.enter();
                worker::run(session, core, recalls, report);
            })?;
            self.workers.lock().push((worker, None));
            reports.push(heard);
        }
        for ((_, id), report) in self.workers.lock().iter_mut().zip(reports) {
            *id = Some(report.recv().map_err(io::Error::other)??);
        }
        socket.set_read_timeout(None)?;
        let (session, builder) = (Arc::clone(self), std::thread::Builder::new());
        builder.name("oncue-listener".into()).spawn(move || session.listen(&socket)).map(drop)
    }

    fn listen(&self, socket: &UnixStream) {
        let mut buffer = Vec::new();
        loop {
            match line::read(socket, &mut buffer) {
                Ok(ToService::Attached) => self.was_attached.store(true, SeqCst),
                Ok(ToService::Released) => self.is_released.store(true, SeqCst),
                Ok(it @ (ToService::Ended { .. } | ToService::EndedAmidSilence { .. })) => {
                    self.take_ending(it)
                }
                Ok(ToService::Cancelled { request }) => self.requests.cancel(request),
                Ok(ToService::FellSilent(address)) => {
                    let shard = self.resolve.as_ref().and_then(|resolve| resolve(&[address]).ok());
                    shard.inspect(|it| it.learn_silent(now(), &[address]));
                }
                _ => return self.end(),
            }
        }
    }

    pub(super) fn is_attached(&self) -> bool {
        self.was_attached.load(SeqCst) && !self.is_released.load(SeqCst) && !self.is_over()
    }

    pub(super) fn is_over(&self) -> bool {
        self.is_over.load(SeqCst)
    }

    pub(super) fn end(&self) {
        self.cut_off();
        self.line.cut();
    }

    /// As much of [`end`](Self::end) as is safe in a signal handler. `wind_up` does the rest.
    pub(super) fn cut_off(&self) {
        self.is_over.store(true, SeqCst);
    }

    pub(super) fn note_deadline(&self, core: usize, deadline: Time) {
        self.deadlines_ns[core].store(deadline.as_nanos(), Relaxed);
    }

    fn deadline(&self, core: usize) -> Time {
        Time::from_nanos(self.deadlines_ns[core].load(Relaxed))
    }

    /// Whether a handler that has been without its core `since` then must lose its weight. At the
    /// lowest weight, on a busy CPU, even a short one might not finish within the hang limit.
    pub(super) fn must_give_way(&self, core: usize, since: Time) -> bool {
        now() - since > self.welcome.hang_limit / 4 && now() > self.deadline(core)
    }

    /// Ends its calls and its workers. The writes that are waiting go on without it.
    pub(super) fn wind_up(&self) -> Result<(), Error> {
        self.end();
        let result = self.await_workers();
        self.end_all_calls();
        self.requests.let_go();
        result
    }

    /// A handler that will not return may hold any lock, so the process cannot go on. One whose
    /// host has gone gets as long as if that had stayed, and had detached it after its deadline.
    fn await_workers(&self) -> Result<(), Error> {
        let workers = std::mem::take(&mut *self.workers.lock());
        let (since, limit) = (now(), self.welcome.hang_limit);
        loop {
            // Listed once, since the last may end at any moment, and all of none would be hung.
            let running = workers.iter().enumerate().filter(|(_, (it, _))| !it.is_finished());
            let running = Vec::from_iter(running.map(|(core, &(_, id))| (core, id)));
            if running.is_empty() {
                return Ok(());
            }
            let late = running.iter().filter(|&&(core, _)| self.must_give_way(core, since));
            late.filter_map(|&(_, id)| id).for_each(os::give_way);
            let is_hung = |core| now() - since.max(self.deadline(core) + limit) > limit;
            if running.iter().all(|&(core, _)| is_hung(core)) {
                return Err(Error::Invalid(
                    "a handler does not return, so the host has detached this service; find what \
                     it loops on or waits for, and start the process again"
                        .into(),
                ));
            }
            (0..workers.len()).for_each(|core| self.seats.seat(core).nudge(Side::Worker));
            self.end_calls(Time::NEVER);
            std::thread::sleep(TICK / 10);
        }
    }
}

fn greet(path: &Path, service: &Hosted) -> Result<(UnixStream, Welcome), Failure> {
    let lasting = |reason: String| {
        let (name, path) = (service.spec.name, path.display());
        Failure::Lasting(Error::Invalid(format!("{name} cannot attach at {path}: {reason}")))
    };
    // Another user could pose as the host in a folder such as /tmp. A socket that has been moved
    // aside since it was reached is not found, and so is not believed either.
    let checked = |socket: UnixStream| {
        oncue_files::check_whole_way(path)?;
        let (owner, peer) = (path.metadata()?.uid(), getsockopt(&socket, PeerCredentials)?.uid());
        match peer == owner || peer == 0 || peer == geteuid().as_raw() {
            true => Ok(socket),
            false => Err(io::Error::other(format!("user {peer} listens at user {owner}'s socket"))),
        }
    };
    let socket =
        UnixStream::connect(path).and_then(checked).map_err(|error| match error.kind() {
            ErrorKind::PermissionDenied | ErrorKind::InvalidInput => {
                lasting(format!("{error}; check the path, and the rights to its folders"))
            }
            _ => error.into(),
        })?;
    socket.set_read_timeout(Some(HANDSHAKE_TIMEOUT))?;
    let methods = list_methods(service.spec.methods.iter().map(|it| (it.name, it.is_write)));
    let hello = ToHost::Hello { version: VERSION, name: service.spec.name, methods: &methods };
    // A host that refuses at once has closed the socket, and its reason is still there to read.
    let _ = Letter::new(&(hello, ToHost::TakesSilences), None).write_to(&socket);
    match line::read(&socket, &mut Vec::new())? {
        ToService::Welcome(welcome) => Ok((socket, welcome)),
        ToService::Refused { reason } => Err(lasting(reason.into())),
        _ => Err(ErrorKind::InvalidData.into()),
    }
}
