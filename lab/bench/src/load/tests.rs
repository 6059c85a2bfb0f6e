use std::net::SocketAddr;
use std::sync::Arc;
use std::time::Duration;

use oncue::{Buffer, Config, Context, Host, Outcome, Poller, Service, Sink, Time};
use oncue_testing::wait_until;

use super::ledger::{Expected, Ledger, Opening};
use super::{Answer, Generator, PeerClient, Recipient, Request, Tasks, Ticket};
use crate::clock::RunClock;
use crate::measure::{CallFigures, Class, Offer, Report, Slo, Tally};
use crate::node::{BuilderSpec, CoreSpec, NodeSpec, Policies, compute_method};
use crate::payload::{ComputeRequest, Pattern};
use crate::plan::{Key, PRELOADED, Plan, Size};

const WORKLOAD: &str = "
name = 'test'
seconds = 1000
fleet = { servers = 1, cores = 1 }
pages = { per_server_per_second = 2000 }
service = [{ name = 'rank', kind = 'compute', calls_per_page = 1, request_bytes = 50, response_bytes = 50 }]";

/// A builder of two cores, on a slice.
struct Builder {
    plan: Arc<Plan>,
    clock: RunClock,
    node: NodeSpec,
    spec: BuilderSpec,
    _folder: tempfile::TempDir,
}

impl Builder {
    fn new(server: SocketAddr) -> Self {
        let (size, folder) = (
            Size { servers: 1, shards: 1, cores: 1, whole_pages: false },
            tempfile::tempdir().unwrap(),
        );
        let node = NodeSpec {
            secret_file: Default::default(),
            workload: WORKLOAD.parse().unwrap(),
            size,
            slo: Slo::default(),
            policies: Policies::default(),
            listen: any_port(),
            cores: CoreSpec::Floating(2),
            spare_cores: Vec::new(),
            servers: vec![server],
            folder: folder.path().join("b0"),
            server: None,
            builder: None,
            visit: None,
        };
        let spec = BuilderSpec { processes: 1, page_share: 1.0, ..BuilderSpec::default() };
        let plan = Arc::new(Plan::new(node.workload.clone(), size));
        Self { plan, clock: RunClock::default(), node, spec, _folder: folder }
    }

    /// One that builds whole pages, for three replicas that are all `server`.
    fn of_pages(server: SocketAddr) -> Self {
        let (mut builder, size) =
            (Self::new(server), Size { servers: 3, shards: 3, cores: 1, whole_pages: true });
        (builder.node.size, builder.node.servers) = (size, vec![server; 3]);
        builder.node.spare_cores = oncue_rig::usable_cores();
        Self { plan: Arc::new(Plan::new(builder.node.workload.clone(), size)), ..builder }
    }

    fn on_tokio(server: SocketAddr) -> Self {
        let mut builder = Self::of_pages(server);
        builder.node.policies.tokio_pages = true;
        builder
    }

    fn generator(&self) -> (oncue::Binding, Arc<Generator>) {
        let binding = Host::bind(Config::new(any_port())).unwrap();
        let mut node = NodeSpec { builder: Some(self.spec.clone()), ..self.node.clone() };
        let tasks = if node.policies.tokio_pages { Tasks::start(&mut node).unwrap() } else { None };
        let generator = Generator::new(
            self.plan.clone(),
            self.clock.clone(),
            &node,
            &self.spec,
            (&binding, tasks),
        );
        (binding, Arc::new(generator.unwrap()))
    }

    fn figures(&self, tally: &Tally) -> CallFigures {
        Report::new(&self.plan, Slo::default(), <_>::default(), tally, <_>::default()).calls
    }
}

fn any_port() -> SocketAddr {
    ([127, 0, 0, 1], 0).into()
}

#[test]
fn a_server_that_flips_one_bit_is_caught() {
    let liar =
        Service::new("rank").handle(compute_method("rank"), |_: &Context, request: Buffer| {
            let mut answer = ComputeRequest::answer(&request).unwrap().1.to_vec();
            answer[49] ^= 1;
            Ok(answer.into())
        });
    let config = Config { core_wait_max: Duration::from_secs(1), ..Config::new(any_port()) };
    let server = Host::bind(config).unwrap().service(liar).start().unwrap();
    for builder in
        [Builder::new, Builder::of_pages, Builder::on_tokio].map(|make| make(server.address()))
    {
        let (binding, generator) = builder.generator();
        let _host = binding.poller(generator.clone()).start().unwrap();
        builder.clock.start_at(oncue::now());
        wait_until("an answer comes", || builder.figures(&generator.ledger.tally()).responses > 0);
        let calls = builder.figures(&generator.ledger.tally());
        assert_eq!((calls.wrong, calls.within_slo), (calls.responses, 0.0));
    }
}

#[test]
fn one_core_offers_the_load_of_another_that_never_runs() {
    let offered_by = |cores: &[usize]| {
        let builder = Builder::new(([127, 0, 0, 1], 9).into());
        let (_binding, generator) = builder.generator();
        builder.clock.start_at(Time::ZERO);
        // It wakes a second late, and has a thousand turns in which to catch up.
        for turn in 0..1000 {
            let now = Time::from_nanos(1_000_000_000 + turn * 50_000);
            cores.iter().for_each(|&core| _ = generator.poll(core, now));
        }
        let timeline = builder.figures(&generator.ledger.tally()).timeline;
        timeline[..10].iter().map(|tenth| tenth.offered).collect::<Vec<_>>()
    };
    let both = offered_by(&[0, 1]);
    assert!((1800..2200).contains(&both.iter().sum::<u64>()));
    assert_eq!(offered_by(&[0]), both);
}

/// The host never starts and the peer answers all, so only the generator can have ended the calls.
#[test]
fn a_call_that_the_generator_reaches_after_its_deadline_is_never_sent_by_any_system() {
    let builder = Builder::new(([127, 0, 0, 1], 9).into());
    let (_binding, ours) = builder.generator();
    let Builder { plan, clock, node, spec, .. } = &builder;
    let peer: Arc<dyn PeerClient> = Arc::new(Peer { plan: plan.clone(), flip: 0 });
    let theirs =
        Generator::for_peer(plan.clone(), clock.clone(), node, spec, (&peer, 1), None).unwrap();
    let epoch = oncue::now() - Duration::from_secs(2);
    clock.start_at(epoch);
    let [ours, theirs] = [&*ours, &theirs].map(|generator| {
        generator.poll(0, epoch + Duration::from_millis(100));
        let calls = builder.figures(&generator.ledger.tally());
        assert!(calls.offered > 50 && calls.outcome_max_us > 1_900_000, "{calls:?}");
        assert_eq!([calls.never_sent, calls.timeouts], [calls.offered; 2]);
        calls.offered
    });
    assert_eq!(ours, theirs);
}

#[test]
fn a_page_whose_task_runs_after_its_deadline_is_offered_and_never_sent() {
    let mut builder = Builder::of_pages(([127, 0, 0, 1], 9).into());
    builder.node.workload.set_seconds(0.1);
    builder.plan = Arc::new(Plan::new(builder.node.workload.clone(), builder.node.size));
    let (binding, generator) = builder.generator();
    let _host = binding.start().unwrap();
    builder.clock.start_at(oncue::now() - Duration::from_secs(2));
    let calls = builder.figures(&generator.finish().unwrap());
    assert!((500..700).contains(&calls.offered), "{calls:?}");
    assert_eq!([calls.never_sent, calls.timeouts], [calls.offered; 2]);
}

#[test]
fn a_second_outcome_is_wrong() {
    let builder = Builder::new(any_port());
    let ledger = Ledger::new(
        builder.plan.clone(),
        builder.clock.clone(),
        &builder.node,
        &builder.spec,
        None,
    );
    let opening = Opening { offer: Offer { intended_ns: 0, class: Class::Service(0) }, page: None };
    let answer = Pattern { seed: 7, bytes: 20 };
    let token = ledger.open(opening, Expected::Answer(answer)).unwrap();
    ledger.finish(token, Outcome::Response(Ok(answer.to_vec().into())));
    ledger.finish(token, Outcome::Timeout);

    let calls = builder.figures(&ledger.tally());
    assert_eq!([calls.offered, calls.responses, calls.timeouts, calls.wrong], [1, 1, 0, 1]);
}

/// Gives every call the answer of the right kind and size, with its last bit flipped or not.
struct Peer {
    plan: Arc<Plan>,
    flip: u8,
}

impl Peer {
    fn answer(&self, service: usize, request: Request, ticket: Ticket) {
        let flipped = |pattern: Pattern| {
            let mut bytes = pattern.to_vec();
            bytes[pattern.bytes - 1] ^= self.flip;
            bytes
        };
        match request {
            Request::Compute(request) => {
                ticket.end(Answer::Computed(&flipped(ComputeRequest::answer(&request).unwrap().1)))
            }
            _ => {
                let value = flipped(self.plan.value(Key::new(service, 0, 0), PRELOADED));
                ticket.end(Answer::Found { value: &value, flags: PRELOADED, version: 0 })
            }
        }
    }
}

impl PeerClient for Peer {
    fn send(&self, _sender: usize, to: Recipient, calls: Vec<(Request, Ticket)>) {
        calls.into_iter().for_each(|(request, ticket)| self.answer(to.service, request, ticket));
    }

    fn poll(&self, _core: usize) -> bool {
        false
    }
}

#[test]
fn a_peer_that_flips_one_bit_is_caught() {
    let cache = "[{ name = 'notes', kind = 'cache', calls_per_page = 1, keys_per_server = 1, value_bytes = 9 }, {";
    for flip in [0, 1] {
        let Builder { clock, node, spec, plan, .. } = Builder::new(any_port());
        let plan = Arc::new(Plan::new(WORKLOAD.replace("[{", cache).parse().unwrap(), plan.size));
        let peer: Arc<dyn PeerClient> = Arc::new(Peer { plan: plan.clone(), flip });
        let generator =
            Generator::for_peer(plan.clone(), clock.clone(), &node, &spec, (&peer, 1), None);
        let generator = generator.unwrap();
        let figures = || {
            let tally = generator.ledger.tally();
            Report::new(&plan, Slo::default(), <_>::default(), &tally, <_>::default()).calls
        };
        clock.start_at(oncue::now());
        wait_until("calls are answered", || {
            (0..100).for_each(|_| _ = generator.poll(0, oncue::now()));
            figures().responses >= 100
        });
        assert_eq!(figures().wrong, u64::from(flip) * figures().responses);
    }
}
