//! Shards of which only some replicas can run a call.

use std::sync::Arc;
use std::time::Duration;

use oncue_proto::*;

use crate::workers::{FakeWorkers, READ, WRITE};
use crate::world::{address, micros};

const PATIENCE: Duration = Duration::from_secs(5);
const STALL: Duration = Duration::from_millis(500);

type Handler = fn() -> Answer;

const WELL: Handler = || Answer::Response(Status::Ok, Buffer::new());
const DECLINER: Handler = || Answer::Declined;
/// Another service has its address, or it has a version from before the method.
const STRANGER: Handler = || Answer::Response(Status::UnknownMethod, Buffer::new());

struct Replica {
    server: Server,
    workers: Arc<FakeWorkers>,
    handler: Handler,
    asked: u32,
    /// What is sent to it until then is lost.
    back_at: Time,
}

/// One caller, and a server for each replica.
struct Shard {
    now: Time,
    caller: Caller<()>,
    routes: Arc<Replicas>,
    replicas: Vec<Replica>,
}

impl Shard {
    fn new(seed: u8, handlers: &[Handler]) -> Self {
        let settings = Settings::default();
        let link = || Arc::new(Downlink::new(&settings, 1));
        let replica = |&handler| {
            let workers = Arc::<FakeWorkers>::default();
            let server = Server::new(settings, 0, workers.clone(), link(), [seed; 32]);
            Replica { server, workers, handler, asked: 0, back_at: Time::ZERO }
        };
        let routes = (0..handlers.len()).map(|it| Arc::new(Route::new(address(it), 0, 0)));
        Self {
            now: Time::from_nanos(1_000_000_000),
            caller: Caller::new(settings, 0, [!seed; 32]),
            routes: Arc::new(Replicas::new(Arc::new(Origin::new(&settings, None, link())), routes)),
            replicas: handlers.iter().map(replica).collect(),
        }
    }

    /// Makes a call that asks the `first` replica first, and waits for its end.
    fn call(&mut self, method: MethodId, first: usize) -> Ending {
        let call = Call {
            replicas: Arc::clone(&self.routes),
            first_replica: first,
            stripe: 0,
            siblings: 0,
            started_at: self.now,
            method,
            is_write: method == WRITE,
            payload: Buffer::new(),
            deadline: self.now + PATIENCE,
            priority: u8::MAX,
            may_hedge: true,
            may_retry: true,
            is_traced: false,
        };
        self.caller.start(self.now, call, ());
        loop {
            self.step();
            if let Some(((), ending)) = self.caller.poll_ending() {
                return ending;
            }
        }
    }

    fn step(&mut self) {
        self.now = self.now + micros(50);
        let (now, mut transmit) = (self.now, Transmit::default());
        let from = |node| Arrival { remote: address(node), local: None, at: now, has_more: false };
        self.caller.handle_timers(now);
        while self.caller.poll_transmit(now, &mut transmit) {
            let replica = &mut self.replicas[usize::from(transmit.remote.port())];
            for datagram in transmit.datagrams().filter(|_| replica.back_at <= now) {
                replica.server.handle_datagram(now, from(100), datagram);
            }
        }
        for (node, replica) in self.replicas.iter_mut().enumerate() {
            replica.server.handle_timers(now);
            while let Some(job) = replica.server.poll_job() {
                replica.asked += 1;
                replica.server.answer(now, job.requests[0].handle, (replica.handler)());
                replica.workers.release(job.claim);
            }
            while replica.server.poll_transmit(now, &mut transmit) {
                transmit
                    .datagrams()
                    .for_each(|it| self.caller.handle_datagram(now, from(node), it));
            }
        }
    }
}

fn response(status: Status) -> Ending {
    Ending::Response(status, Buffer::new())
}

#[test]
fn a_call_reaches_the_one_replica_of_eight_that_runs_it() {
    for seed in 0..20 {
        for (other, method) in [(DECLINER, READ), (DECLINER, WRITE), (STRANGER, READ)] {
            let mut shard = Shard::new(seed, &[&[other; 7][..], &[WELL]].concat());
            assert_eq!(shard.call(method, 0), response(Status::Ok));
            assert!(shard.replicas.iter().all(|it| it.asked <= 1));
        }
    }
}

#[test]
fn a_method_is_unknown_once_every_replica_has_said_so() {
    let mut shard = Shard::new(0, &[STRANGER; 8]);
    assert_eq!(shard.call(READ, 0), response(Status::UnknownMethod));
    assert!(shard.replicas.iter().all(|it| it.asked == 1));
}

/// The caller knows that the last replica has just stalled. The others but the first are dead.
fn after_a_stall_began(seed: u8, first: Handler, dead: usize) -> Shard {
    let mut shard = Shard::new(seed, &vec![WELL; dead + 2]);
    let (now, last) = (shard.now, dead + 1);
    for replica in 1..=last {
        shard.replicas[replica].back_at = if replica == last { now + STALL } else { Time::NEVER };
        assert_eq!(shard.call(READ, replica), response(Status::Ok));
    }
    shard.replicas[0].handler = first;
    shard
}

#[test]
fn a_read_that_the_others_decline_waits_for_a_replica_that_has_stalled() {
    for seed in 0..5 {
        for (other, dead) in [(DECLINER, 0), (STRANGER, 0), (DECLINER, 2)] {
            assert_eq!(after_a_stall_began(seed, other, dead).call(READ, 0), response(Status::Ok));
        }
    }
}

#[test]
fn a_write_is_refused_and_not_told_of_no_such_method_while_a_replica_is_silent() {
    assert_eq!(after_a_stall_began(0, STRANGER, 0).call(WRITE, 0), Ending::Busy(Refusal::Declined));
}

#[test]
fn a_replica_that_has_long_been_dead_holds_up_no_refusal() {
    let mut shard = after_a_stall_began(0, DECLINER, 0);
    shard.replicas[1].back_at = Time::NEVER;
    shard.now = shard.now + PATIENCE;
    let started_at = shard.now;
    assert_eq!(shard.call(READ, 0), Ending::Busy(Refusal::Declined));
    assert!(shard.now - started_at < PATIENCE / 4);
}
