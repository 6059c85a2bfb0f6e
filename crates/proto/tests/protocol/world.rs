//! One server of two lanes, many callers, and the wire between them.

use std::collections::{BTreeMap, BTreeSet};
use std::net::SocketAddr;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use oncue_proto::*;
use rand::rngs::StdRng;
use rand::{Rng, SeedableRng};

use crate::rogue::GREEDY;
use crate::workers::{FakeWorkers, READ, WRITE};

pub(crate) const TIMEOUT: Duration = Duration::from_millis(20);
const ONE_WAY: Duration = Duration::from_micros(25);
const HANDLER: Duration = Duration::from_micros(20);
const LANES: usize = 2;
const REVOKED: &str = "revoked";

/// A port at which no server listens.
pub(crate) const NOBODY: u16 = 9998;

pub(crate) const fn micros(count: u64) -> Duration {
    Duration::from_micros(count)
}

/// The chance that a datagram meets each fate.
#[derive(Clone, Copy, Default)]
pub(crate) struct Weather {
    pub(crate) loss: f64,
    pub(crate) duplicate: f64,
    /// Held back by up to 2 ms, or now and then by 200.
    pub(crate) delay: f64,
    /// The handler declines.
    pub(crate) decline: f64,
}

pub(crate) struct Record {
    key: oncue_proto::CallKey,
    pub(crate) is_write: bool,
    pub(crate) started_at: Time,
    deadline: Time,
    request_bytes: usize,
    response_bytes: usize,
    pub(crate) runs: Vec<Time>,
    pub(crate) ending: Option<(Time, Ending)>,
}

pub(crate) struct Client {
    pub(crate) caller: Caller<usize>,
    pub(crate) origin: Arc<Origin>,
    pub(crate) link: Arc<Downlink>,
    pub(crate) replicas: Arc<Replicas>,
    pub(crate) is_cut_off: bool,
    /// Changes each datagram that it sends.
    pub(crate) tamper: fn(&mut Vec<u8>),
    /// The deadlines and numbers of the calls whose endings have not been taken.
    awaited: BTreeSet<(Time, usize)>,
}

pub(crate) struct Host {
    pub(crate) lanes: Vec<Server>,
    pub(crate) link: Arc<Downlink>,
    pub(crate) workers: Arc<FakeWorkers>,
    /// When each job ends, its lane, and how many of its requests were in time to start.
    running: Vec<(Time, usize, Job, usize)>,
    held_until: Time,
}

pub(crate) struct World {
    pub(crate) now: Time,
    pub(crate) random: StdRng,
    pub(crate) weather: Weather,
    /// The largest packets that get to the server, and to callers.
    pub(crate) path_mtus: [usize; 2],
    pub(crate) host: Host,
    pub(crate) is_down: bool,
    /// A lane that gets no datagram, and for which the other speaks.
    pub(crate) stuck_lane: Option<usize>,
    /// Whether the datagrams of each send reach a caller last first.
    pub(crate) reverses_answers: bool,
    /// Whether a write may be told that there was no room for its response.
    pub(crate) may_lack_room: bool,
    /// Whether a call may be denied.
    is_revoked: bool,
    pub(crate) one_way: Duration,
    /// How long a byte takes on the link to the server, and on the one from it.
    pub(crate) byte_time: Duration,
    pub(crate) answer_byte_time: Duration,
    /// How much of that each link queues.
    pub(crate) queue_max: Duration,
    links_free_at: [Time; 2],
    /// How long a handler takes when there are any number of cores.
    pub(crate) handler_time: Duration,
    pub(crate) clients: Vec<Client>,
    pub(crate) records: Vec<Record>,
    /// Datagrams and bytes sent toward the server, and toward callers.
    pub(crate) sent: [(usize, usize); 2],
    /// Every datagram sent since this was set.
    pub(crate) recording: Option<Vec<Vec<u8>>>,
    stalled_until: Time,
    unread: Vec<(Arrival, Vec<u8>)>,
    settings: Settings,
    wire: BTreeMap<(Time, u64), (usize, Vec<u8>)>,
    transmit: Transmit,
}

pub(crate) fn address(node: usize) -> SocketAddr {
    ([10, 0, 0, 1], node as u16).into()
}

/// A message that names its call. Each run of a read answers differently, so that a response put
/// together from two runs would show.
fn message(call: usize, run: usize, len: usize) -> Buffer {
    let head = [call as u32, run as u32].map(u32::to_le_bytes).concat();
    let body = (head.len()..len).map(|at| (at ^ at >> 8 ^ call ^ (run * 85)) as u8);
    head.iter().copied().chain(body).collect::<Vec<_>>().into()
}

fn word(bytes: &[u8], index: usize) -> usize {
    u32::from_le_bytes(bytes[4 * index..][..4].try_into().unwrap()) as usize
}

impl Client {
    fn new(settings: Settings, index: usize, link: Arc<Downlink>, random: &mut StdRng) -> Self {
        let origin = Arc::new(Origin::new(&settings, None, link.clone()));
        let route = Arc::new(Route::new(address(9999), 0, index as u8));
        let replicas = Arc::new(Replicas::new(origin.clone(), [route]));
        let caller = Caller::new(settings, 0, random.random());
        Self {
            caller,
            origin,
            link,
            replicas,
            is_cut_off: false,
            tamper: |_| {},
            awaited: BTreeSet::new(),
        }
    }

    /// A host may go to sleep after any input, so this must hold after each.
    fn assert_wakes_in_time(&self) {
        if let Some(&(deadline, call)) = self.awaited.first() {
            assert!(self.caller.due_at() <= deadline, "it would sleep past call {call}'s deadline");
        }
    }
}

impl Host {
    fn new(settings: Settings, cores: usize, random: &mut StdRng) -> Self {
        let (workers, link) =
            (Arc::<FakeWorkers>::default(), Arc::new(Downlink::new(&settings, cores)));
        let lane = |lane| {
            Server::new(settings, lane, workers.clone(), link.clone(), random.random())
                .with_brief_reads()
        };
        Self {
            lanes: (0..LANES).map(lane).collect(),
            link,
            workers,
            running: Vec::new(),
            held_until: Time::ZERO,
        }
    }
}

impl World {
    pub(crate) fn new(seed: u64, settings: Settings, clients: usize) -> Self {
        let mut random = StdRng::seed_from_u64(seed);
        let client = |index| {
            Client::new(settings, index, Arc::new(Downlink::new(&settings, 0)), &mut random)
        };
        Self {
            clients: (0..clients).map(client).collect(),
            host: Host::new(settings, LANES, &mut random),
            now: Time::from_nanos(1_000_000_000),
            weather: Weather::default(),
            path_mtus: [usize::MAX; 2],
            is_down: false,
            stuck_lane: None,
            reverses_answers: false,
            may_lack_room: false,
            is_revoked: false,
            one_way: ONE_WAY,
            byte_time: Duration::ZERO,
            answer_byte_time: Duration::ZERO,
            queue_max: micros(400_000),
            links_free_at: [Time::ZERO; 2],
            handler_time: HANDLER,
            records: Vec::new(),
            sent: Default::default(),
            recording: None,
            stalled_until: Time::ZERO,
            unread: Vec::new(),
            wire: BTreeMap::new(),
            transmit: Transmit::default(),
            random,
            settings,
        }
    }

    /// Its server admits as a host of 16 cores does, which trusts its predictions further.
    pub(crate) fn on_a_large_host(mut self) -> Self {
        self.host = Host::new(self.settings, 16, &mut self.random);
        self
    }

    /// From now on its server runs small reads at once, through restarts too.
    pub(crate) fn run_reads_at_once(&mut self) {
        self.make_runs();
        self.host.workers.runs_at_once.store(true, Relaxed);
    }

    /// From now on its server queues whole reads without records, through restarts too.
    pub(crate) fn make_runs(&mut self) {
        self.host.workers.is_plain.store(true, Relaxed);
    }

    pub(crate) fn add_client_on(&mut self, link: Arc<Downlink>) {
        self.clients.push(Client::new(self.settings, self.clients.len(), link, &mut self.random));
    }

    /// Returns its index.
    pub(crate) fn add_client_with(&mut self, settings: Settings) -> usize {
        let (index, link) = (self.clients.len(), Arc::new(Downlink::new(&settings, 0)));
        self.clients.push(Client::new(settings, index, link, &mut self.random));
        index
    }

    /// A shard whose replicas are all this server, each on the next lane.
    pub(crate) fn replicas(&self, client: usize, count: u8) -> Arc<Replicas> {
        let route = |lane| Arc::new(Route::new(address(9999), 0, lane));
        Arc::new(Replicas::new(self.clients[client].origin.clone(), (0..count).map(route)))
    }

    /// Each client makes one call, so that it has a session and knows the round trip.
    pub(crate) fn warm_up(&mut self) {
        (0..self.clients.len()).for_each(|client| _ = self.call(client, READ, (8, 8)));
        self.run_for(TIMEOUT);
    }

    /// Sizes under eight bytes are raised to that, to hold the call's number.
    pub(crate) fn call(&mut self, client: usize, method: MethodId, sizes: (usize, usize)) -> usize {
        self.call_with(client, method, sizes, |call| call)
    }

    /// A request of no bytes has its number in its priority, so it must be among the first 256.
    pub(crate) fn call_empty(&mut self, client: usize, method: MethodId) -> usize {
        let priority = self.records.len().try_into().unwrap();
        self.call_with(client, method, (0, 8), |it| Call { payload: Buffer::new(), priority, ..it })
    }

    /// A call with no bytes, which has not been started.
    pub(crate) fn plain_call(&self, client: usize, method: MethodId) -> Call {
        Call {
            replicas: self.clients[client].replicas.clone(),
            first_replica: 0,
            stripe: 0,
            siblings: 0,
            started_at: self.now,
            method,
            is_write: method == WRITE,
            payload: Buffer::new(),
            deadline: self.now + TIMEOUT,
            priority: u8::MAX,
            may_hedge: true,
            may_retry: true,
            is_traced: false,
        }
    }

    pub(crate) fn call_with(
        &mut self,
        client: usize,
        method: MethodId,
        (request_bytes, response_bytes): (usize, usize),
        change: impl FnOnce(Call) -> Call,
    ) -> usize {
        let (id, is_write, started_at) = (self.records.len(), method == WRITE, self.now);
        let payload = message(id, 0, request_bytes);
        let call = change(Call { payload, ..self.plain_call(client, method) });
        self.records.push(Record {
            key: <_>::default(),
            is_write,
            started_at,
            deadline: call.deadline,
            request_bytes,
            response_bytes,
            runs: Vec::new(),
            ending: None,
        });
        self.clients[client].awaited.insert((call.deadline, id));
        self.records[id].key = self.clients[client].caller.start_cancellable(self.now, call, id);
        self.clients[client].assert_wakes_in_time();
        id
    }

    /// Does nothing if the call is another client's.
    pub(crate) fn cancel(&mut self, client: usize, call: usize) {
        self.clients[client].caller.cancel(self.records[call].key, &call);
    }

    /// Delivers `datagram` at once, on the wire between `client` and the server.
    pub(crate) fn inject(&mut self, client: usize, datagram: Vec<u8>) {
        assert!(self.wire.insert((self.now, u64::MAX / 2), (client, datagram)).is_none());
    }

    pub(crate) fn restart_client(&mut self, client: usize) {
        let link = self.clients[client].link.clone();
        self.clients[client] = Client::new(self.settings, client, link, &mut self.random);
    }

    pub(crate) fn restart_server(&mut self) {
        let old =
            std::mem::replace(&mut self.host, Host::new(self.settings, LANES, &mut self.random));
        self.host.workers.is_plain.store(old.workers.is_plain.load(Relaxed), Relaxed);
        self.host.workers.runs_at_once.store(old.workers.runs_at_once.load(Relaxed), Relaxed);
    }

    pub(crate) fn restart_server_as(&mut self, versions: Versions) {
        self.settings.versions = versions;
        self.restart_server();
    }

    /// From now on its server denies every call: at its announcement, or else at its handler.
    pub(crate) fn revoke(&mut self) {
        self.is_revoked = true;
        let deny: FindDenial = Arc::new(|_, _| Some(REVOKED.into()));
        let lanes = std::mem::take(&mut self.host.lanes).into_iter();
        self.host.lanes = lanes.map(|lane| lane.with_denials(Some(deny.clone()))).collect();
    }

    pub(crate) fn is_answered(&self, call: usize) -> bool {
        matches!(self.records[call].ending, Some((_, Ending::Response(Status::Ok, _))))
    }

    /// How long a call that has ended took.
    pub(crate) fn latency(&self, call: usize) -> Duration {
        self.records[call].ending.as_ref().expect("it has ended").0 - self.records[call].started_at
    }

    pub(crate) fn is_refused(&self, call: usize) -> bool {
        matches!(self.records[call].ending, Some((_, Ending::Busy(_))))
    }

    /// The core is away for `time`, which no prediction shows.
    pub(crate) fn hold_core(&mut self, time: Duration) {
        self.host.held_until = self.now + time;
    }

    /// Nothing on the server runs for `time`, and its datagrams wait in its sockets.
    pub(crate) fn stall_server(&mut self, time: Duration) {
        self.stalled_until = self.now + time;
    }

    pub(crate) fn counters(&self) -> Counters {
        let callers = self.clients.iter().map(|client| client.caller.counters());
        callers.chain(self.host.lanes.iter().map(Server::counters)).sum()
    }

    pub(crate) fn run_for(&mut self, time: Duration) {
        let end = self.now + time;
        loop {
            let server_due = (self.host.lanes.iter().map(Server::due_at))
                .chain(self.host.running.first().map(|(at, ..)| *at))
                .chain(self.unread.first().map(|(arrival, _)| arrival.at));
            let due = (self.clients.iter().map(|client| client.caller.due_at()))
                .chain(server_due.map(|at| at.max(self.stalled_until)))
                .chain(self.wire.keys().next().map(|(at, _)| *at));
            let next = due.fold(end, Time::min).max(self.now);
            self.host.workers.pass(next - self.now);
            self.now = next;
            self.step();
            if self.now == end {
                return;
            }
        }
    }

    /// Runs until every record of a call has expired, and checks that nothing is left held.
    pub(crate) fn assert_drains(&mut self) {
        self.run_for(Duration::from_secs(1));
        assert!(self.records.iter().all(|record| record.ending.is_some()));
        for client in &self.clients {
            assert_eq!((client.caller.open_calls(), client.origin.credit_held_bytes()), (0, 0));
        }
        assert_eq!((self.host.link.granted_bytes(), self.host.workers.open_claims()), (0, 0));
        for lane in &self.host.lanes {
            assert_eq!((lane.open_requests(), lane.held_bytes()), (0, 0));
            assert!(!lane.has_unfinished_requests());
        }
    }

    fn step(&mut self) {
        while let Some(entry) = self.wire.first_entry().filter(|entry| entry.key().0 <= self.now) {
            let (client, datagram) = entry.remove();
            let arrival =
                Arrival { remote: address(client), local: None, at: self.now, has_more: false };
            let Address { direction, lane } = address_of(&datagram).unwrap();
            let machine: &mut dyn Machine = match direction {
                _ if self.clients[client].is_cut_off => continue,
                Direction::ToServer if self.is_down => continue,
                Direction::ToServer if self.now <= self.stalled_until => {
                    self.unread.push((arrival, datagram));
                    continue;
                }
                Direction::ToServer if self.stuck_lane == Some(lane % LANES) => {
                    self.host.lanes[(lane + 1) % LANES].report_stalled(arrival, &datagram);
                    continue;
                }
                Direction::ToServer => &mut self.host.lanes[lane % LANES],
                Direction::ToCaller => &mut self.clients[client].caller,
            };
            machine.handle_datagram(self.now, arrival, &datagram);
        }
        if self.now >= self.stalled_until {
            self.step_server();
        }
        (0..self.clients.len()).for_each(|client| self.step_client(client));
    }

    /// It takes the endings before it sends, as a real host does.
    fn step_client(&mut self, client: usize) {
        self.clients[client].assert_wakes_in_time();
        self.clients[client].caller.handle_timers(self.now);
        while let Some((call, ending)) = self.clients[client].caller.poll_ending() {
            self.clients[client].awaited.remove(&(self.records[call].deadline, call));
            self.end(call, ending);
        }
        while self.clients[client].caller.poll_transmit(self.now, &mut self.transmit) {
            if self.transmit.remote.port() != NOBODY {
                self.put_on_wire(0, client);
            }
        }
        self.clients[client].assert_wakes_in_time();
    }

    fn step_server(&mut self) {
        let mut unread = std::mem::take(&mut self.unread).into_iter();
        while let Some((arrival, datagram)) = unread.next() {
            let lane = &mut self.host.lanes[address_of(&datagram).unwrap().lane % LANES];
            lane.handle_datagram(
                self.now,
                Arrival { has_more: unread.len() > 0, ..arrival },
                &datagram,
            );
        }
        while self.host.running.first().is_some_and(|(at, ..)| *at <= self.now) {
            let (_, lane, job, in_time) = self.host.running.remove(0);
            if in_time > 0 {
                self.host.workers.note_run(&job.claim);
            }
            for (place, request) in job.requests.iter().enumerate() {
                let answer = if place < in_time { self.handle(request) } else { Answer::Busy };
                self.host.lanes[lane].answer(self.now, request.handle, answer);
            }
            self.host.workers.release(job.claim);
        }
        for lane in 0..LANES {
            self.start_brief_reads(lane);
            self.host.lanes[lane].handle_timers(self.now);
            while let Some(job) = self.host.lanes[lane].poll_job() {
                self.start(lane, job);
            }
            while self.host.lanes[lane].poll_transmit(self.now, &mut self.transmit) {
                self.put_on_wire(1, self.transmit.remote.port().into());
            }
        }
    }

    /// They take the time that jobs do. As many are given back as the handler declines.
    fn start_brief_reads(&mut self, lane: usize) {
        let mut reads = Vec::new();
        while self.host.lanes[lane].has_brief_reads() {
            self.host.lanes[lane].take_brief_reads(HANDLER, &mut reads);
        }
        for read in reads {
            if self.random.random_bool(self.weather.decline) {
                self.host.lanes[lane].give_back(self.now, read);
                continue;
            }
            let claim = self.host.workers.claim(lane, read.target, Commitment::Committed);
            self.start(lane, Job { claim, requests: [read].into() });
        }
    }

    /// As a host's core does, it starts no job that has waited for over the limit.
    fn start(&mut self, lane: usize, job: Job) {
        let cost = Duration::from_nanos(job.claim.cost_ns / job.requests.len() as u64);
        let free_at =
            self.host.running.last().map_or(self.now, |(at, ..)| *at).max(self.host.held_until);
        let starts =
            job.requests.iter().zip(0..).map(|(it, at)| free_at + cost * at - it.arrived_at);
        let in_time = starts.take_while(|&wait| wait <= self.settings.core_wait_max).count();
        let (end_at, in_time) = match cost {
            Duration::ZERO => (self.now + self.handler_time, job.requests.len()),
            _ => (free_at + cost * in_time as u32, in_time),
        };
        self.host.running.push((end_at, lane, job, in_time));
    }

    fn handle(&mut self, ready: &Ready) -> Answer {
        if self.is_revoked {
            return Answer::Response(Status::Denied, REVOKED.as_bytes().into());
        }
        let request = &ready.payload[..];
        if request.starts_with(GREEDY) {
            return Answer::Response(Status::Ok, vec![0; MESSAGE_BYTES_MAX].into());
        }
        let call = if request.is_empty() { ready.priority.into() } else { word(request, 0) };
        let declines = self.random.random_bool(self.weather.decline);
        let record = &mut self.records[call];
        assert!(request.is_empty() || request == &message(call, 0, record.request_bytes)[..]);
        assert!(!request.is_empty() || record.request_bytes == 0);
        if declines {
            return if call % 2 == 0 { Answer::Busy } else { Answer::Declined };
        }
        record.runs.push(self.now);
        Answer::Response(Status::Ok, message(call, record.runs.len(), record.response_bytes))
    }

    fn end(&mut self, call: usize, ending: Ending) {
        let record = &mut self.records[call];
        if self.may_lack_room
            && let Ending::Response(Status::TooLarge, body) = &ending
        {
            assert!(record.is_write && body.starts_with(b"the write has run"));
            assert!(record.runs.len() == 1);
        } else if self.is_revoked
            && let Ending::Response(Status::Denied, why) = &ending
        {
            assert_eq!(&why[..], REVOKED.as_bytes());
        } else if let Ending::Response(_, body) = &ending {
            assert!((1..=record.runs.len()).contains(&word(body, 1)));
            assert_eq!(*body, message(call, word(body, 1), record.response_bytes));
        }
        assert!(record.ending.replace((self.now, ending)).is_none(), "a call ends once");
    }

    fn put_on_wire(&mut self, direction: usize, client: usize) {
        let mut datagrams = Vec::from_iter(self.transmit.datagrams());
        if direction == 1 && self.reverses_answers {
            datagrams.reverse();
        }
        for datagram in datagrams {
            assert!(datagram.len() + 28 <= self.settings.mtu);
            let mut datagram = datagram.to_vec();
            if direction == 0 {
                (self.clients[client].tamper)(&mut datagram);
            }
            self.recording.iter_mut().for_each(|all| all.push(datagram.to_vec()));
            let (count, bytes) = self.sent[direction];
            self.sent[direction] = (count + 1, bytes + datagram.len());
            if datagram.len() + 28 > self.path_mtus[direction] {
                continue;
            }
            let free_at = &mut self.links_free_at[direction];
            if *free_at > self.now + self.queue_max {
                continue;
            }
            let byte_time = [self.byte_time, self.answer_byte_time][direction];
            let sent_at = self.now.max(*free_at) + byte_time * datagram.len() as u32;
            *free_at = sent_at;
            let Weather { loss, duplicate, delay, .. } = self.weather;
            for _ in 0..1 + usize::from(self.random.random_bool(duplicate)) {
                let longest_us = if self.random.random_bool(0.1) { 200_000 } else { 2_000 };
                let late_us = u64::from(self.random.random_bool(delay)) * longest_us;
                let at = sent_at + self.one_way + micros(self.random.random_range(0..=late_us));
                let order =
                    self.wire.range(..=(at, u64::MAX)).next_back().map_or(0, |(key, _)| key.1 + 1);
                if !self.random.random_bool(loss) {
                    self.wire.insert((at, order), (client, datagram.to_vec()));
                }
            }
        }
    }
}
