//! A host of one lane and one core, which both calls and serves.

use std::collections::BTreeMap;
use std::net::SocketAddr;
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Result, ensure};
use oncue_proto::{
    Answer, Buffer, CallKey, Caller, Claim, Downlink, Ending, Job, Machine, MethodId, Origin,
    REPLICAS_MAX, Replicas, RequestHandle, Route, Server, Settings, Status, Time, Workers,
};
use oncue_sched::{Lending, MethodSpec, Scheduler, ServiceSpec};
use rand::Rng;

const SERVICES: [&str; 2] = ["first", "second"];

/// Each service has a read, and then a write.
pub(super) const METHODS: [MethodId; 4] = [
    MethodId::new(SERVICES[0], "read"),
    MethodId::new(SERVICES[0], "write"),
    MethodId::new(SERVICES[1], "read"),
    MethodId::new(SERVICES[1], "write"),
];

/// A lane's messages, and the responses of writes that spill.
const HELD_BYTES_MAX: usize = (128 + 512) << 20;

const HANDLER: Duration = Duration::from_micros(5);

/// What a call asks for.
#[derive(Clone, Copy, Debug)]
pub(super) struct Order {
    pub(super) method: usize,
    pub(super) request_bytes: usize,
    pub(super) response_bytes: usize,
    pub(super) timeout: Duration,
    /// How long its handler waits, without a core.
    pub(super) wait: Duration,
}

impl Order {
    pub(super) fn is_write(&self) -> bool {
        self.method % 2 == 1
    }
}

/// What has become of a call.
pub(super) struct Record {
    pub(super) order: Order,
    pub(super) from: usize,
    pub(super) key: CallKey,
    pub(super) runs: u32,
    /// Without the bytes of a response.
    pub(super) ending: Option<Ending>,
}

/// A message that names its call at both ends.
pub(super) fn message(call: usize, bytes: usize) -> Buffer {
    let (mut message, name) = (vec![0; bytes], (call as u32).to_le_bytes());
    message[..4].copy_from_slice(&name);
    message[bytes - 4..].copy_from_slice(&name);
    message.into()
}

pub(super) fn address(host: usize) -> SocketAddr {
    ([10, 0, 0, host as u8], 7400).into()
}

pub(super) struct Host {
    pub(super) caller: Caller<usize>,
    pub(super) server: Server,
    /// One for each host.
    pub(super) shards: Vec<Arc<Replicas>>,
    origin: Arc<Origin>,
    routes: Vec<Arc<Route>>,
    /// What each handler takes of the core, besides the usual.
    pub(super) slowdown: Duration,
    link: Arc<Downlink>,
    scheduler: Arc<Scheduler>,
    queue: Vec<Job>,
    /// When the core's turn ends, and how long it takes.
    turn: Option<(Time, Duration, Claim)>,
    /// The calls that handlers have, by when they end.
    pub(super) handlers: BTreeMap<(Time, RequestHandle), usize>,
}

impl Host {
    pub(super) fn new(hosts: usize, random: &mut impl Rng) -> Self {
        let settings = Settings::default();
        let methods = [("read", false), ("write", true)];
        let methods = methods.map(|(name, is_write)| MethodSpec { name, is_write }).to_vec();
        let spec = |name| ServiceSpec { name, guaranteed_cores: 0.0, methods: methods.clone() };
        let scheduler =
            Arc::new(Scheduler::new(&SERVICES.map(spec), 1, Lending::Lent, settings.core_wait_max));
        let link = Arc::new(Downlink::new(&settings, 1));
        let origin = Arc::new(Origin::new(&settings, None, Arc::clone(&link)));
        let routes = Vec::from_iter((0..hosts).map(|it| Arc::new(Route::new(address(it), 0, 0))));
        let shard = |route| Arc::new(Replicas::new(Arc::clone(&origin), [route]));
        Self {
            caller: Caller::new(settings, 0, random.random()),
            server: Server::new(settings, 0, scheduler.clone(), link.clone(), random.random()),
            shards: routes.iter().cloned().map(shard).collect(),
            origin,
            routes,
            slowdown: Duration::ZERO,
            link,
            scheduler,
            queue: Vec::new(),
            turn: None,
            handlers: BTreeMap::new(),
        }
    }

    /// A call knows only so many of a shard's replicas.
    pub(super) fn shard_of(&self, hosts: &[usize]) -> Arc<Replicas> {
        let routes = hosts.iter().take(REPLICAS_MAX).map(|&it| Arc::clone(&self.routes[it]));
        Arc::new(Replicas::new(Arc::clone(&self.origin), routes))
    }

    pub(super) fn due_at(&self) -> Time {
        let handler = self.handlers.keys().next().map(|&(at, _)| at);
        let work = self.turn.iter().map(|&(at, ..)| at).chain(handler);
        work.fold(self.caller.due_at().min(self.server.due_at()), Time::min)
    }

    /// Does all that is due, but send.
    pub(super) fn step(&mut self, now: Time, records: &mut [Record]) -> Result<()> {
        if let Some((_, took, claim)) = self.turn.take_if(|(at, ..)| *at <= now) {
            self.scheduler.settle(claim, took);
        }
        while let Some(entry) = self.handlers.first_entry().filter(|it| it.key().0 <= now) {
            let ((_, handle), call) = entry.remove_entry();
            let response = message(call, records[call].order.response_bytes);
            self.server.answer(now, handle, Answer::Response(Status::Ok, response));
        }
        self.server.handle_timers(now);
        self.queue.extend(std::iter::from_fn(|| self.server.poll_job()));
        while let Some(handle) = self.server.poll_abandoned() {
            for job in self.queue.extract_if(.., |job| job.requests[0].handle == handle) {
                self.scheduler.release(job.claim);
                self.server.let_go(handle);
            }
        }
        while self.turn.is_none() && !self.queue.is_empty() {
            let job = self.queue.remove(0);
            self.start(now, job, records)?;
        }
        let in_handlers = self.handlers.values().map(|&call| records[call].order.request_bytes);
        let (held, charged) = (in_handlers.sum::<usize>(), self.server.held_bytes());
        ensure!(
            held <= charged && charged <= HELD_BYTES_MAX,
            "{held} bytes held, {charged} charged"
        );

        self.caller.handle_timers(now);
        while let Some((call, ending)) = self.caller.poll_ending() {
            records[call].end(call, ending)?;
        }
        Ok(())
    }

    fn start(&mut self, now: Time, job: Job, records: &mut [Record]) -> Result<()> {
        let request = &job.requests[0];
        if now - request.arrived_at > Settings::default().core_wait_max {
            self.scheduler.release(job.claim);
            self.server.answer(now, request.handle, Answer::Busy);
            return Ok(());
        }
        let call = u32::from_le_bytes(request.payload[..4].try_into()?) as usize;
        let record = &mut records[call];
        ensure!(request.payload == message(call, record.order.request_bytes), "{call} was damaged");
        let may_run = record.runs == 0 && !matches!(record.ending, Some(Ending::Busy(_)));
        ensure!(may_run || !record.order.is_write(), "write {call} ran twice, or after Busy");
        record.runs += 1;
        let took = HANDLER + self.slowdown;
        self.turn = Some((now + took, took, job.claim));
        self.handlers.insert((now + took + record.order.wait, request.handle), call);
        Ok(())
    }

    /// Its open calls, records, bytes, credit and promised work.
    pub(super) fn holdings(&self) -> [usize; 5] {
        [
            self.caller.open_calls(),
            self.server.open_requests(),
            self.server.held_bytes(),
            self.link.granted_bytes() as usize,
            self.scheduler.loads().map(|it| it.start_in.as_nanos() as usize).sum(),
        ]
    }
}

impl Record {
    fn end(&mut self, call: usize, mut ending: Ending) -> Result<()> {
        match &mut ending {
            Ending::Response(status, body) => {
                let is_right = match status {
                    Status::Ok => *body == message(call, self.order.response_bytes),
                    _ => *status == Status::TooLarge && self.order.is_write(),
                };
                ensure!(is_right && self.runs > 0, "call {call} had a wrong answer");
                *body = Buffer::new();
            }
            Ending::Busy(_) => {
                ensure!(self.runs == 0 || !self.order.is_write(), "write {call} ran, and was Busy")
            }
            Ending::Timeout => {}
        }
        ensure!(self.ending.replace(ending).is_none(), "call {call} ended twice");
        Ok(())
    }
}
