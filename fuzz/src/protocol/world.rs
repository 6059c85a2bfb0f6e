//! The machines, the wire between them, and the checks on what comes out.

use std::collections::{HashSet, VecDeque};
use std::net::SocketAddr;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use oncue_proto::*;

use super::forgery::{Header, nonce};
use super::workers::{READ, Service, WRITE};

const SOUND: usize = 0;
pub(super) const BROKEN: usize = 1;

const TIMEOUT: Duration = Duration::from_millis(20);
const WIRE_DATAGRAMS_MAX: usize = 512;
/// A machine that has this many sends without a new input is spinning.
const SENDS_MAX: usize = 10_000;

struct Record {
    key: oncue_proto::CallKey,
    caller: usize,
    is_write: bool,
    sizes: (usize, usize),
    runs: u32,
    ending: Option<Ending>,
}

pub(super) struct World {
    settings: Settings,
    now: Time,
    server: Server,
    life: u8,
    /// Whether every read is full, and of datagrams that have waited.
    pub(super) is_behind: bool,
    link: Arc<Downlink>,
    service: Arc<Service>,
    jobs: Vec<(usize, Job)>,
    callers: [(Caller<usize>, Arc<Origin>, Arc<Replicas>); 2],
    records: Vec<Record>,
    wire: VecDeque<(usize, Vec<u8>)>,
    /// The last on the broken caller's wire: toward it, and toward the server.
    headers: [Header; 2],
    nonces: HashSet<Vec<u8>>,
    transmit: Option<Transmit>,
}

pub(super) fn address(caller: usize) -> SocketAddr {
    ([10, 0, 0, caller as u8], caller as u16).into()
}

fn message(call: usize, bytes: usize) -> Vec<u8> {
    let pattern: [u8; 251] = std::array::from_fn(|at| (at + call) as u8);
    [&[call as u8], &pattern.repeat(bytes / 251 + 1)[..bytes]].concat()
}

impl World {
    pub(super) fn new(settings: Settings) -> Self {
        let (link, service) = (Arc::new(Downlink::new(&settings, 1)), Arc::<Service>::default());
        let callers = [SOUND, BROKEN].map(|caller| {
            let origin = Arc::new(Origin::new(&settings, None, Downlink::new(&settings, 0).into()));
            let replicas = Replicas::new(origin.clone(), [Route::new(address(9), 0, 0).into()]);
            let versions = Versions { newest: WIRE_VERSION + 1, ..settings.versions };
            let settings = Settings { versions, ..settings };
            (Caller::new(settings, 0, [255 - caller as u8; 32]), origin, replicas.into())
        });
        let headers = [2, 1].map(|direction| [&[WIRE_VERSION, direction][..], &[0; 42]].concat());
        Self {
            server: Server::new(settings, 0, service.clone(), link.clone(), [0; 32])
                .with_brief_reads(),
            now: Time::from_nanos(1_000_000_000),
            life: 0,
            is_behind: false,
            jobs: Vec::new(),
            records: Vec::new(),
            wire: VecDeque::new(),
            nonces: HashSet::new(),
            transmit: None,
            settings,
            link,
            service,
            callers,
            headers,
        }
    }

    pub(super) fn call(&mut self, caller: usize, is_write: bool, sizes: (usize, usize)) {
        let id = self.records.len();
        let payload =
            if caller == SOUND { message(id, sizes.0) } else { vec![sizes.1 as u8; sizes.0] };
        let call = Call {
            replicas: self.callers[caller].2.clone(),
            first_replica: 0,
            stripe: 0,
            siblings: 8,
            started_at: self.now,
            method: if is_write { WRITE } else { READ },
            is_write,
            payload: payload.into(),
            is_traced: false,
            deadline: self.now + TIMEOUT,
            priority: id as u8,
            may_hedge: true,
            may_retry: true,
        };
        let key = self.callers[caller].0.start_cancellable(self.now, call, id);
        self.records.push(Record { key, caller, is_write, sizes, runs: 0, ending: None });
    }

    pub(super) fn cancel(&mut self, call: usize) {
        if let Some(record) = self.records.get(call) {
            self.callers[record.caller].0.cancel(record.key, &call);
        }
    }

    pub(super) fn wait(&mut self, time: Duration) {
        self.now = self.now + time;
    }

    pub(super) fn set_queue(&self, start_us: u16) {
        self.service.start_us.store(start_us, Relaxed);
    }

    pub(super) fn restart(&mut self) {
        self.life += 1;
        // It rolls forward to a release that has only the next version, and then back.
        let [oldest, newest] =
            [[0, 0], [0, 1], [1, 1]][usize::from(self.life % 3)].map(|it| WIRE_VERSION + it);
        self.settings.versions = Versions { oldest, newest };
        (self.link, self.service) = (Downlink::new(&self.settings, 1).into(), Arc::default());
        let (service, link) = (self.service.clone(), self.link.clone());
        self.server =
            Server::new(self.settings, 0, service, link, [self.life; 32]).with_brief_reads();
        self.jobs.clear();
    }

    #[cfg(test)]
    pub(super) fn deferred(&self) -> u64 {
        self.server.counters().deferred
    }

    pub(super) fn datagrams_sent(&self) -> usize {
        self.nonces.len()
    }

    pub(super) fn header_of_broken(&mut self, is_to_server: bool) -> &mut Header {
        &mut self.headers[usize::from(is_to_server)]
    }

    pub(super) fn take_datagram(&mut self, index: usize) -> Option<(usize, Vec<u8>)> {
        self.wire.remove(index.checked_rem(self.wire.len())?)
    }

    pub(super) fn deliver(&mut self, index: usize, is_kept: bool) {
        let Some((caller, datagram)) = self.take_datagram(index) else { return };
        self.receive(caller, &datagram);
        self.wire.extend(is_kept.then_some((caller, datagram)));
    }

    pub(super) fn flow(&mut self) {
        self.wait(Duration::from_micros(25));
        (0..self.wire.len()).for_each(|_| self.deliver(0, false));
    }

    pub(super) fn receive(&mut self, caller: usize, datagram: &[u8]) {
        let at = self.now - Duration::from_micros(if self.is_behind { 300 } else { 0 });
        let arrival =
            Arrival { remote: address(caller), local: None, at, has_more: self.is_behind };
        match address_of(datagram).map(|address| address.direction) {
            Some(Direction::ToCaller) => {
                self.callers[caller].0.handle_datagram(self.now, arrival, datagram)
            }
            _ => self.server.handle_datagram(self.now, arrival, datagram),
        }
        self.take_brief_reads(caller);
        self.jobs.extend(std::iter::from_fn(|| Some((caller, self.server.poll_job()?))));
    }

    /// Gives some back, and treats the rest as jobs.
    fn take_brief_reads(&mut self, caller: usize) {
        let mut reads = Vec::new();
        self.server.take_brief_reads(Duration::MAX, &mut reads);
        for read in reads {
            if read.priority % 4 == 0 {
                self.server.give_back(self.now, read);
                continue;
            }
            let claim = self.service.claim(0, read.target, Commitment::Committed);
            self.jobs.push((caller, Job { claim, requests: [read].into() }));
        }
    }

    /// Runs a job, or finds it too late to start, or declines it.
    pub(super) fn finish(&mut self, index: usize, refusal: Option<bool>) {
        let Some(index) = index.checked_rem(self.jobs.len()) else { return };
        let (caller, job) = self.jobs.remove(index);
        for request in job.requests {
            let answer = match refusal {
                Some(true) => Answer::Busy,
                Some(false) => Answer::Declined,
                None => Answer::Response(Status::Ok, self.run(caller, &request.payload).into()),
            };
            self.server.answer(self.now, request.handle, answer);
        }
        self.service.release(job.claim);
    }

    fn run(&mut self, caller: usize, request: &[u8]) -> Vec<u8> {
        if caller == BROKEN {
            return vec![0; request.first().map_or(0, |&size| usize::from(size).pow(2))];
        }
        let call = request[0];
        let record = &mut self.records[usize::from(call)];
        assert!(request == message(call.into(), record.sizes.0), "a request was damaged");
        record.runs += 1;
        message(call.into(), record.sizes.1)
    }

    /// Does all that is due.
    pub(super) fn settle(&mut self) {
        let mut transmit = self.transmit.take().unwrap_or_default();
        for machine in 0..=self.callers.len() {
            for sends in 0.. {
                assert!(sends < SENDS_MAX, "a machine is spinning");
                self.take_endings();
                let now = self.now;
                let it: &mut dyn Machine = match self.callers.get_mut(machine) {
                    Some((caller, ..)) => caller,
                    None => &mut self.server,
                };
                it.handle_timers(now);
                if it.poll_transmit(now, &mut transmit) {
                    let caller =
                        if machine <= BROKEN { machine } else { transmit.remote.port().into() };
                    transmit.datagrams().for_each(|datagram| self.send(caller, datagram));
                } else if it.due_at() > now {
                    break;
                }
            }
        }
        self.transmit = Some(transmit);
    }

    fn take_endings(&mut self) {
        for (caller, ..) in &mut self.callers {
            while let Some((call, ending)) = caller.poll_ending() {
                assert!(self.records[call].ending.replace(ending).is_none(), "a call ended twice");
            }
        }
    }

    fn send(&mut self, caller: usize, datagram: &[u8]) {
        assert!(datagram.len() + 28 <= self.settings.mtu);
        assert!(self.nonces.insert(nonce(datagram)), "a nonce was used twice");
        if caller == BROKEN {
            *self.header_of_broken(datagram[1] == 1) = datagram[..header_bytes(datagram)].to_vec();
        }
        if self.wire.len() < WIRE_DATAGRAMS_MAX {
            self.wire.push_back((caller, datagram.to_vec()));
        }
    }

    pub(super) fn assert_drains(mut self) {
        (0..self.jobs.len()).for_each(|_| self.finish(0, None));
        for seconds in [0, 1, 100, 100] {
            self.wait(Duration::from_secs(seconds));
            self.settle();
        }
        let server = &self.server;
        assert_eq!(
            (server.open_sessions(), server.open_requests(), server.held_bytes()),
            (0, 0, 0)
        );
        assert_eq!((self.link.granted_bytes(), self.service.claims.load(Relaxed)), (0, 0));
        for (caller, origin, _) in &self.callers {
            assert_eq!((caller.open_calls(), origin.credit_held_bytes()), (0, 0));
        }
        for (call, record) in self.records.iter().enumerate() {
            let ending = record.ending.as_ref().expect("every call ends");
            if record.caller == SOUND {
                record.assert_promises(call, ending);
            }
        }
    }
}

impl Record {
    fn assert_promises(&self, call: usize, ending: &Ending) {
        assert!(!self.is_write || self.runs <= 1, "a write ran twice");
        match ending {
            Ending::Response(status, body) => {
                assert!(
                    *status == Status::Ok && self.runs > 0 && **body == message(call, self.sizes.1)
                );
            }
            Ending::Busy(_) => assert!(!self.is_write || self.runs == 0, "a refused write ran"),
            Ending::Timeout => {}
        }
    }
}
