//! Tests of calls and timers whose lane, or whose endings, a stalled core holds.

use std::net::UdpSocket;
use std::sync::mpsc::{Receiver, Sender, channel};
use std::sync::{Arc, Mutex};
use std::time::Duration;

use oncue_proto::{
    Arrival, Buffer, Call, Commitment, Downlink, Machine, MethodId, Refusal, Replicas, Route,
    Server, Settings, Time, Transmit, Workers,
};
use oncue_sched::{Lending, MethodSpec, Scheduler, ServiceSpec};

use crate::{Config, Dialer, Outcome, Runtime, Sink, Ticket, os};

const PATIENCE: Duration = Duration::from_secs(20);

impl Sink for Sender<Outcome<Buffer>> {
    fn finish(&self, _: u64, outcome: Outcome<Buffer>) {
        let _ = self.send(outcome);
    }
}

fn host_and_nobody() -> (Runtime, UdpSocket) {
    let mut runtime = Runtime::bind(Config::new(([127, 0, 0, 1], 0).into())).unwrap();
    runtime.start(Vec::new(), Vec::new()).unwrap();
    (runtime, UdpSocket::bind("127.0.0.1:0").unwrap())
}

fn read_of(dialer: &Dialer, nobody: &UdpSocket, timeout: Duration) -> Call {
    let route = Arc::new(Route::new(nobody.local_addr().unwrap(), 0, 1));
    Call {
        replicas: Replicas::new(Arc::new(dialer.origin(None)), [route]).into(),
        first_replica: 0,
        stripe: 0,
        siblings: 0,
        method: MethodId::new("nobody", "read"),
        is_write: false,
        payload: Buffer::new(),
        is_traced: false,
        started_at: os::now(),
        deadline: os::now() + timeout,
        priority: 0,
        may_hedge: false,
        may_retry: false,
    }
}

/// As a core does that the kernel stops in the middle of a step.
fn stall(dialer: &Dialer, lane: usize) -> impl Sized {
    std::iter::repeat_with(|| dialer.callers[lane].lock_briefly()).flatten().next()
}

fn start_timer(dialer: &Dialer, at: Time, sink: impl Sink + 'static) {
    let ticket = Ticket { lane: 0, ..Ticket::fresh() };
    assert!(dialer.start_timer(at, (Arc::new(sink), 0), ticket));
}

#[test]
fn a_call_ends_by_its_deadline_although_its_lane_has_stalled() {
    let (runtime, nobody) = host_and_nobody();
    let (dialer, (sink, outcome)) = (runtime.dialer(), channel());
    let call = read_of(dialer, &nobody, Duration::from_secs(1));
    let _stalled = stall(dialer, dialer.start(call, (Arc::new(sink), 0), None));
    assert!(outcome.recv_timeout(Duration::from_secs(3)).is_ok());
}

#[test]
fn new_calls_avoid_a_stalled_lane_until_it_goes_on() {
    let config = Config::new(([127, 0, 0, 1], 0).into());
    let mut runtime = Runtime::bind(Config { cores: crate::Cores::Floating(2), ..config }).unwrap();
    runtime.start(Vec::new(), Vec::new()).unwrap();
    let (dialer, nobody) = (runtime.dialer(), UdpSocket::bind("127.0.0.1:0").unwrap());
    let start =
        || dialer.start(read_of(dialer, &nobody, PATIENCE), (Arc::new(channel().0), 0), None);
    let wait_for_calls_on = |lane| {
        let give_up_at = os::now() + PATIENCE;
        while start() != lane {
            assert!(os::now() < give_up_at, "no call went to lane {lane}");
            std::thread::sleep(Duration::from_millis(1));
        }
    };
    let stalled = stall(dialer, 0);
    wait_for_calls_on(1);
    nobody.set_read_timeout(Some(PATIENCE)).and(nobody.recv(&mut [0; 2048])).unwrap();
    drop(stalled);
    wait_for_calls_on(0);
}

#[test]
fn a_write_that_left_before_its_lane_stalled_times_out_once() {
    let (runtime, nobody) = host_and_nobody();
    let (dialer, (sink, outcomes)) = (runtime.dialer(), channel());
    let call = Call { is_write: true, ..read_of(dialer, &nobody, Duration::from_secs(3)) };
    let (deadline, lane) = (call.deadline, dialer.start(call, (Arc::new(sink), 0), None));
    nobody.set_read_timeout(Some(PATIENCE)).and(nobody.recv(&mut [0; 2048])).unwrap();
    let stalled = stall(dialer, lane);
    assert_eq!(outcomes.recv_timeout(PATIENCE), Ok(Outcome::Timeout));
    assert!(os::now() >= deadline);
    drop(stalled);
    drop(runtime);
    assert!(outcomes.recv().is_err());
}

/// The lane goes on with the time that it read before its stall.
#[test]
fn a_write_that_waited_for_a_stalled_lane_is_refused_and_never_leaves() {
    let unstarted = Runtime::bind(Config::new(([127, 0, 0, 1], 0).into())).unwrap();
    let nobody = UdpSocket::bind("127.0.0.1:0").unwrap();
    let (dialer, (sink, outcomes)) = (unstarted.dialer(), channel());
    let call = Call { is_write: true, ..read_of(dialer, &nobody, PATIENCE) };
    let (before, deadline) = (call.started_at, call.deadline);
    let lane = dialer.start(call, (Arc::new(sink), 0), None);
    dialer.duties[lane].end_overdue(deadline);
    assert_eq!(outcomes.try_recv(), Ok(Outcome::Busy(Refusal::CallerOverloaded)));
    let mut ended = Vec::new();
    let is_sending = dialer.callers[lane].step(before, &mut ended, &mut Default::default());
    assert_eq!((is_sending, ended.len()), (Some(false), 1));
}

/// Passes datagrams between a lane and `server`, with their clocks standing at `now`.
fn exchange(now: Time, (dialer, lane): (&Dialer, usize), server: &mut Server) {
    let mut transmit = Transmit::default();
    let arrival = Arrival { remote: transmit.remote, local: None, at: now, has_more: false };
    for _ in 0..4 {
        if dialer.callers[lane].step(now, &mut Vec::new(), &mut transmit) == Some(true) {
            transmit.datagrams().for_each(|it| server.handle_datagram(now, arrival, it));
        }
        while server.poll_transmit(now, &mut transmit) {
            transmit.datagrams().for_each(|it| _ = dialer.callers[lane].deliver(now, arrival, it));
        }
    }
}

#[test]
fn a_write_that_was_barred_when_its_lane_stalled_is_refused_and_never_runs() {
    for is_granted_first in [false, true] {
        let methods = vec![MethodSpec { name: "write", is_write: true }];
        let service = ServiceSpec { name: "full", guaranteed_cores: 0.0, methods };
        let (settings, method) = (Settings::default(), MethodId::new("full", "write"));
        let workers =
            Arc::new(Scheduler::new(&[service], 1, Lending::Lent, settings.core_wait_max));
        let target = workers.find(method, true).unwrap();
        let claim = || workers.claim(0, target, Commitment::Committed);
        workers.settle(claim(), Duration::from_micros(400));
        let queue = [(); 10].map(|()| claim());
        let link = Arc::new(Downlink::new(&settings, 1));
        let mut server = Server::new(settings, 0, workers.clone(), link, [1; 32]);

        let unstarted = Runtime::bind(Config::new(([127, 0, 0, 1], 0).into())).unwrap();
        let nobody = UdpSocket::bind("127.0.0.1:0").unwrap();
        let (dialer, (sink, outcomes)) = (unstarted.dialer(), channel());
        let payload = vec![1; 8].into();
        let call = Call { is_write: true, method, payload, ..read_of(dialer, &nobody, PATIENCE) };
        let (before, deadline) = (call.started_at, call.deadline);
        let lane = dialer.start(call, (Arc::new(sink), 0), None);
        exchange(before, (dialer, lane), &mut server);
        assert_eq!(server.counters().deferred, 1);
        if !is_granted_first {
            dialer.duties[lane].end_overdue(deadline);
        }
        // The lane goes on with a time from before the deadline, and finds a grant.
        queue.into_iter().for_each(|claim| workers.release(claim));
        exchange(before + Duration::from_micros(100), (dialer, lane), &mut server);
        assert_eq!(server.counters().grants, 1);
        dialer.duties[lane].end_overdue(deadline);
        let outcome =
            if is_granted_first { Outcome::Timeout } else { Outcome::Busy(Refusal::Deadline) };
        assert_eq!(outcomes.try_recv(), Ok(outcome));
        assert_eq!(server.poll_job().is_some(), is_granted_first);
    }
}

#[test]
fn a_timer_rings_although_its_lane_has_stalled() {
    let (runtime, (sink, rings)) = (host_and_nobody().0, channel());
    let _stalled = stall(runtime.dialer(), 0);
    start_timer(runtime.dialer(), os::now() + Duration::from_millis(50), sink);
    assert_eq!(rings.recv_timeout(PATIENCE), Ok(Outcome::Timeout));
}

/// Holds its core until the sender is dropped.
struct Stuck(Mutex<Receiver<()>>);

impl Sink for Stuck {
    fn finish(&self, _: u64, _: Outcome<Buffer>) {
        let _ = self.0.lock().unwrap().recv();
    }
}

#[test]
fn an_ending_does_not_wait_for_a_core_that_stalls_in_telling_the_one_before() {
    let (runtime, (sink, rings)) = (host_and_nobody().0, channel());
    let (_release, released) = channel();
    let at = os::now() + Duration::from_millis(500);
    start_timer(runtime.dialer(), at, Stuck(released.into()));
    start_timer(runtime.dialer(), at, sink);
    assert_eq!(rings.recv_timeout(PATIENCE), Ok(Outcome::Timeout));
}

/// There are more than a lane has room for at once.
#[test]
fn timers_that_have_ended_leave_nothing_to_watch() {
    let (runtime, (sink, rings)) = (host_and_nobody().0, channel());
    let dialer = runtime.dialer();
    for _ in 0..300 {
        (0..1000).for_each(|_| start_timer(dialer, os::now(), sink.clone()));
        assert_eq!(rings.iter().take(1000).count(), 1000);
    }
    assert_eq!(dialer.duties[0].due_at(), Time::NEVER);
}

/// They are cancelled in one step, and what is cancelled last is told first.
#[test]
fn an_ending_that_a_stalled_core_holds_is_told_as_it_is() {
    let (runtime, (sink, rings)) = (host_and_nobody().0, channel());
    let (dialer, (_release, released)) = (runtime.dialer(), channel());
    let sinks: [Arc<dyn Sink>; 2] = [Arc::new(sink), Arc::new(Stuck(released.into()))];
    let stalled = stall(dialer, 0);
    for sink in sinks {
        let (at, ticket) =
            (os::now() + Duration::from_secs(5), Ticket { lane: 0, ..Ticket::fresh() });
        assert!(dialer.start_timer(at, (sink, 0), ticket));
        dialer.cancel(ticket);
    }
    drop(stalled);
    assert_eq!(rings.recv_timeout(PATIENCE), Ok(Outcome::Busy(Refusal::Declined)));
}
