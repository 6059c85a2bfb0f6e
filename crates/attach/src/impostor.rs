//! Tests of the host against a process that knows the protocol and keeps none of its rules. Its
//! checksums are right, so what it says gets as far as it can.

use std::net::{SocketAddr, UdpSocket};
use std::os::unix::net::UnixStream;
use std::path::Path;
use std::time::Duration;

use futures_lite::future::block_on;
use oncue::{
    AttachConfig, Attachable, Attachment, Config, Cores, Host, Method, RawMethod, Service,
};
use oncue_proto::{MESSAGE_BYTES_MAX, MethodId, Refusal, Status, Time};
use rand::rngs::SmallRng;
use rand::seq::IndexedRandom;
use rand::{Rng, SeedableRng};

use crate::line::{self, Letter};
use crate::messages::{
    self, Content, Outgoing, ToHost, ToService, VERSION, Verdict, Welcome, append,
};
use crate::os;
use crate::seat::{Seats, Side};

const READ: RawMethod = Method::raw_read("impostor", "read");
const WRITE: RawMethod = Method::raw_write("impostor", "write");
const ECHO: RawMethod = Method::raw_read("neighbour", "echo");
pub(crate) const PATIENCE: Duration = Duration::from_secs(30);
const TURNS: u32 = 5_000;

static ZEROS: [u8; MESSAGE_BYTES_MAX + 1] = [0; _];

pub(crate) fn tell(socket: &UnixStream, message: &ToHost<'_>) -> Option<()> {
    Letter::new(message, None).write_to(socket).ok()
}

pub(crate) fn attach(path: &Path, started_at_ns: u64) -> Option<(UnixStream, Welcome, Seats)> {
    let socket = UnixStream::connect(path).ok()?;
    tell(&socket, &ToHost::Hello { version: VERSION, name: "impostor", methods: "\n\x1b[2J" })?;
    let ToService::Welcome(welcome) = line::read(&socket, &mut Vec::new()).ok()? else {
        panic!("it has the right to the name");
    };
    let [seats, _bays] = os::receive_files(&socket).ok()?;
    let seats = Seats::map(&seats, 1).ok()?;
    tell(&socket, &ToHost::Ready { started_at_ns })?;
    Some((socket, welcome, seats))
}

pub(crate) fn config() -> Config {
    let config = Config::new("127.0.0.1:0".parse().unwrap());
    Config { cores: Cores::Floating(1), core_wait_max: PATIENCE, ..config }
}

pub(crate) fn start_host(path: &Path) -> Host {
    let attachments = AttachConfig::new(path, [Attachable::new("impostor")]);
    let neighbour = Service::new("neighbour").handle(ECHO, |_, request| Ok(request));
    let host = Host::bind(config()).unwrap().service(neighbour);
    host.attachments(AttachConfig { hang_limit: PATIENCE, ..attachments }).start().unwrap()
}

struct Impostor {
    random: SmallRng,
    /// What it may call: its host, a socket that never answers, and addresses that cannot be.
    addresses: Vec<SocketAddr>,
    last_request: u64,
    turns: u32,
}

impl Impostor {
    /// Takes turns until it is thrown out or tires of it.
    fn stay(&mut self, path: &Path) -> Option<()> {
        let ((socket, welcome, seats), mut bytes) = (attach(path, self.number())?, Vec::new());
        let seat = seats.seat(0);
        for turn in (1..100).map(|turns| welcome.last_turn.wrapping_add(turns)) {
            seat.wait(Side::Worker, turn, Some(Duration::from_millis(10)));
            seat.take(Side::Worker, turn, &mut bytes).ok()?;
            if let Some(Ok(ToService::Start(incoming))) = messages::each(&bytes).last() {
                self.last_request = incoming.request;
            }
            if self.random.random_bool(0.2) {
                tell(&socket, &self.request())?;
            }
            self.write_turn(&mut bytes);
            seat.note_began(Time::from_nanos(self.number()));
            seat.pass(Side::Host, turn, &bytes);
            self.turns += 1;
        }
        None
    }

    fn write_turn(&mut self, bytes: &mut Vec<u8>) {
        bytes.clear();
        for _ in 0..self.mostly(3, &[0, 100, 600]) {
            if bytes.len() < MESSAGE_BYTES_MAX / 2 {
                append(bytes, &self.request());
            }
        }
        let end = match self.random.random_range(0..5) {
            0 => ToHost::Waiting,
            1 => ToHost::Answer(Verdict::Busy(Refusal::Deadline)),
            2 => ToHost::Answer(Verdict::Nothing),
            3 => ToHost::Answer(Verdict::Response(Status::Failed, self.payload())),
            _ => ToHost::Answer(Verdict::Response(Status::Ok, self.payload())),
        };
        append(bytes, &end);
        let length = bytes.len();
        bytes.truncate(self.mostly(length, &[0, length / 2, length - 1]));
    }

    /// A message that does not end a turn.
    fn request(&mut self) -> ToHost<'static> {
        let count = self.mostly(1, &[0, 2, 8]);
        let replicas = (0..count).map(|_| *self.addresses.choose(&mut self.random).unwrap());
        let (replicas, call) = (replicas.collect(), self.number());
        match self.random.random_range(0..400) {
            0 => ToHost::Leave,
            1 => ToHost::Ready { started_at_ns: 0 },
            2..100 => ToHost::Wake { request: call },
            100..190 => ToHost::Cancel { call },
            190..200 => ToHost::Timer { call, at_ns: call },
            _ => {
                let name = self.mostly("neighbour", &["impostor", "oncue"]);
                let MethodId { service, method } = MethodId::new(name, "echo");
                let [is_write, is_traced, may_hedge, may_retry] = self.random.random();
                let soon = oncue_host::now() + Duration::from_millis(5);
                let deadline_ns = self.mostly(soon.as_nanos(), &[0, u64::MAX]);
                let (priority, payload) = (self.random.random::<u8>(), self.payload());
                let content = Content { is_write, is_traced, deadline_ns, priority, payload };
                // Often there is no such replica.
                let preferred = priority.checked_sub(128).map(|index| index / 8);
                let outgoing = Outgoing {
                    call,
                    replicas,
                    preferred,
                    service,
                    method,
                    may_hedge,
                    may_retry,
                    content,
                };
                ToHost::Call(outgoing)
            }
        }
    }

    /// So few that they repeat.
    fn number(&mut self) -> u64 {
        *[0, 1, self.last_request, u64::MAX].choose(&mut self.random).unwrap()
    }

    fn payload(&mut self) -> &'static [u8] {
        &ZEROS[..self.mostly(40, &[0, 0, 1, 3000, ZEROS.len()])]
    }

    fn mostly<T: Copy>(&mut self, usual: T, odd: &[T]) -> T {
        let odd = *odd.choose(&mut self.random).unwrap();
        if self.random.random_bool(0.05) { odd } else { usual }
    }
}

/// A panic on one of the host's cores aborts the test.
#[test]
fn nothing_that_a_service_says_harms_its_host_or_its_successor() {
    let folder = tempfile::tempdir().unwrap();
    let (path, seed) = (folder.path().join("socket"), oncue_testing::seed());
    let (host, caller) = (start_host(&path), Host::bind(config()).unwrap().start().unwrap());
    let client = caller.client().with_timeout(PATIENCE);
    let shard = client.shard(&[host.address()]).unwrap();
    let echo = |method| block_on(client.call(&shard, method, b"right"[..].into())).into_result();

    let silent = UdpSocket::bind("127.0.0.1:0").unwrap();
    let mut addresses = vec![host.address(), silent.local_addr().unwrap()];
    addresses.extend(["127.0.0.1:0", "[::1]:0"].map(|it| it.parse::<SocketAddr>().unwrap()));
    let random = SmallRng::seed_from_u64(seed);
    let mut impostor = Impostor { random, addresses, last_request: 0, turns: 0 };
    std::thread::scope(|scope| {
        let thread = scope.spawn(|| {
            oncue_testing::wait_until("it has had its turns", || {
                impostor.stay(&path);
                impostor.turns >= TURNS
            })
        });
        let hasty = client.with_timeout(Duration::from_millis(100));
        while !thread.is_finished() {
            let _open = [READ, WRITE].map(|method| hasty.call(&shard, method, ZEROS[..9].into()));
            assert_eq!(echo(ECHO).as_deref(), Ok(&b"right"[..]));
        }
    });

    let honest = Attachment::to(path);
    let serving = honest.clone();
    let service = Service::new("impostor").handle(WRITE, |_, request| Ok(request));
    std::thread::spawn(move || serving.serve(service));
    oncue_testing::wait_until("its successor has attached", || honest.is_attached());
    assert_eq!(echo(WRITE).as_deref(), Ok(&b"right"[..]));
    honest.stop();
}

#[test]
fn a_service_that_calls_and_never_listens_is_cut_off() {
    let folder = tempfile::tempdir().unwrap();
    let path = folder.path().join("socket");
    let (host, (socket, ..)) = (start_host(&path), attach(&path, 0).unwrap());
    let content =
        Content { is_write: false, is_traced: false, deadline_ns: 0, priority: 0, payload: &[] };
    let (replicas, may_hedge, may_retry) = (Default::default(), false, false);
    let call = Outgoing {
        call: 0,
        replicas,
        preferred: None,
        service: 0,
        method: 0,
        may_hedge,
        may_retry,
        content,
    };
    let call = ToHost::Call(call);
    assert!((0..200_000).any(|_| tell(&socket, &call).is_none()));
    let services = host.stats().services;
    let counted = services.iter().filter(|it| it.calls_turned_away > 0).map(|it| &*it.name);
    assert_eq!(Vec::from_iter(counted), ["impostor"]);
}
