//! How a host shares its cores, and what it does when it loses one.

use std::collections::HashSet;
use std::sync::atomic::Ordering::SeqCst;
use std::sync::atomic::{AtomicBool, AtomicUsize};
use std::sync::{Arc, Mutex};
use std::thread;

use oncue::{Cores, ErrorKind, Lending, Outcome, Poller, Time};
use oncue_testing::wait_until;

use super::*;

fn one_core() -> Config {
    Config { cores: Cores::Floating(1), ..config() }
}

/// Holds the threads that reach it until it is opened.
#[derive(Default)]
struct Gate {
    held: AtomicUsize,
    is_open: AtomicBool,
}

impl Gate {
    fn pass(&self) {
        self.held.fetch_add(1, SeqCst);
        wait_until("the gate opens", || self.is_open.load(SeqCst));
    }

    fn wait_for(&self, threads: usize) {
        wait_until("threads reach the gate", || self.held.load(SeqCst) >= threads);
    }

    fn open(&self) {
        self.is_open.store(true, SeqCst);
    }
}

/// Freezes one core wherever its loop next calls out.
struct Freezer {
    core: usize,
    keeps_awake: bool,
    is_armed: AtomicBool,
    gate: Gate,
}

impl Poller for Freezer {
    fn poll(&self, core: usize, now: Time) -> Time {
        if core == self.core && self.is_armed.load(SeqCst) {
            self.gate.pass();
        }
        if self.keeps_awake { now } else { Time::NEVER }
    }
}

#[tokio::test]
async fn the_sockets_queues_and_timers_of_a_frozen_core_are_carried_on() {
    let Cores::Pinned(cpus) = Cores::all() else { unreachable!() };
    let polling = Cores::Pinned(cpus.into_iter().take(3).collect());
    // Sleeping cores are woken by the frozen one's socket. Polling ones have to notice.
    let cases = [Cores::Floating(3), polling].into_iter().filter(|cores| cores.count() > 1);
    for (cores, core) in cases.flat_map(|cores| [(cores.clone(), 0), (cores, 1)]) {
        let (keeps_awake, gate) = (matches!(cores, Cores::Pinned(_)), Gate::default());
        let freezer = Arc::new(Freezer { core, keeps_awake, is_armed: false.into(), gate });
        let config = Config { cores, listen: "0.0.0.0:0".parse().unwrap(), ..config() };
        let host =
            Host::bind(config).unwrap().service(echo()).poller(freezer.clone()).start().unwrap();
        let silent = std::net::UdpSocket::bind("127.0.0.1:0").unwrap();
        // Enough identities that every lane is used, to call and to answer.
        let clients: Vec<_> =
            (1..=60).map(|last| host.client_from([127, 0, 1, last].into())).collect();
        let lost = clients.iter().map(|client| {
            let shard = client.shard(&[silent.local_addr().unwrap()]).unwrap();
            client.with_timeout(Duration::from_millis(300)).call(&shard, ECHO, pattern(1))
        });
        let lost: Vec<_> = lost.collect();
        freezer.is_armed.store(true, SeqCst);
        freezer.gate.wait_for(1);

        for client in &clients {
            let shard = client.shard(&[([127, 0, 0, 1], host.address().port()).into()]).unwrap();
            let client = client.with_timeout(PATIENCE).with_hedging(false);
            let outcome = client.call(&shard, ECHO, pattern(9000)).await;
            assert_eq!(outcome.into_result().unwrap(), pattern(9000));
        }
        for call in lost {
            assert_eq!(call.await, Outcome::Timeout);
        }
        assert_eq!(freezer.gate.held.load(SeqCst), 1, "the core was frozen throughout");
        freezer.gate.open();
    }
}

#[tokio::test]
async fn a_read_in_the_hands_of_a_frozen_core_is_answered_by_another_replica() {
    let (gate, is_first) = (Arc::new(Gate::default()), Arc::new(AtomicBool::new(true)));
    let [pair, other] = [(); 2].map(|()| {
        let (gate, is_first) = (gate.clone(), is_first.clone());
        Pair::new(Service::new("test").handle(ECHO, move |_, request| {
            if is_first.swap(false, SeqCst) {
                gate.pass();
            }
            Ok(request)
        }))
    });
    let shard = pair.client.shard(&[pair.server.address(), other.server.address()]).unwrap();
    let outcome = pair.client.call(&shard, ECHO, pattern(10)).await;
    gate.open();
    assert_eq!(outcome.into_result().unwrap(), pattern(10));
}

#[tokio::test]
async fn a_request_that_cannot_start_in_time_is_deferred_or_refused_and_never_starts_late() {
    const NOTE: Method<u64, ()> = Method::write("test", "note");
    const SLEEP_US: u64 = 400;
    let runs = Arc::new(Mutex::new(Vec::new()));
    let handler_runs = runs.clone();
    let service = Service::new("test").handle(NOTE, move |_, id| {
        thread::sleep(Duration::from_micros(SLEEP_US));
        handler_runs.lock().unwrap().push(id);
        Ok(())
    });
    let pair =
        Pair::with(Config { core_wait_max: Duration::from_millis(1), ..one_core() }, [service]);
    let writes = |first: usize, count| (first as u64..).take(count).map(|id| (&pair.shard, id));
    let mut outcomes: Vec<Outcome<_>> = Vec::new();
    while outcomes.iter().filter(|outcome| !outcome.is_busy()).count() < 30 {
        outcomes.extend(pair.client.fan_out(NOTE, writes(outcomes.len(), 50)).await);
    }
    assert!(!outcomes.contains(&Outcome::Timeout));
    assert!(pair.server.stats().deferred > 0);

    // This is four times what the core can do by the deadline.
    let hurried = pair.client.with_timeout(Duration::from_micros(SLEEP_US * 250));
    let rushed = hurried.fan_out(NOTE, writes(outcomes.len(), 1000)).await;
    let timeouts = rushed.iter().filter(|it| matches!(it, Outcome::Timeout)).count();
    assert!(rushed.iter().any(Outcome::is_busy), "none was refused, and {timeouts} timed out");
    outcomes.extend(rushed);
    while pair.client.call(&pair.shard, NOTE, u64::MAX).await.is_busy() {}
    let runs = runs.lock().unwrap();
    for (id, outcome) in (0..).zip(&outcomes) {
        let allowed = match outcome {
            Outcome::Busy(_) => 0..=0,
            Outcome::Timeout => 0..=1,
            Outcome::Response(_) => 1..=1,
        };
        let times = runs.iter().filter(|&&run| run == id).count();
        assert!(allowed.contains(&times), "write {id} ran {times} times, and was {outcome:?}");
    }
    assert!(pair.server.stats().core_wait_max_ns <= 1_000_000);
}

#[tokio::test]
async fn six_services_share_one_core_and_a_flood_does_not_starve_the_rest() {
    let names = ["flood", "b", "c", "d", "e", "f"];
    let (order, gate) = (Arc::new(Mutex::new(Vec::new())), Arc::new(Gate::default()));
    let service = |name| {
        let (order, gate) = (order.clone(), gate.clone());
        Service::new(name).guaranteed_cores(2.0).handle(
            Method::raw_read(name, "run"),
            move |_, it| {
                gate.pass();
                thread::sleep(Duration::from_millis(1));
                order.lock().unwrap().push(name);
                Ok(it)
            },
        )
    };
    let pair = Pair::with(one_core(), names.map(service));
    let client = pair.client.with_hedging(false);
    let mut page = client.page();
    let calls = std::iter::repeat_n("flood", 100).chain(names);
    let calls = calls.map(|name| page.call(&pair.shard, Method::raw_read(name, "run"), pattern(0)));
    let calls: Vec<_> = calls.collect();
    page.send();
    wait_until("all have been sent and probed for", || pair.caller.stats().probes > 100);
    gate.open();
    page.all().await;
    assert!(calls.into_iter().all(|call| page.take(call).outcome.into_result().is_ok()));
    let order = order.lock().unwrap();
    assert!(order[50..].iter().all(|&name| name == "flood"), "{order:?}");
}

#[tokio::test]
async fn idle_cores_are_lent_unless_they_are_fixed() {
    for (lending, threads) in [(Lending::Lent, 4), (Lending::Fixed, 2)] {
        let (seen, gate) = (Arc::new(Mutex::new(HashSet::new())), Arc::new(Gate::default()));
        let (handler_seen, handler_gate) = (seen.clone(), gate.clone());
        let busy = Service::new("test").handle(ECHO, move |_, request| {
            handler_seen.lock().unwrap().insert(thread::current().id());
            handler_gate.pass();
            Ok(request)
        });
        let config = Config { cores: Cores::Floating(4), lending, ..config() };
        let pair = Pair::with(config, [busy, Service::new("idle")]);
        let calls = pair.client.fan_out(ECHO, vec![(&pair.shard, pattern(0)); 200]);
        gate.wait_for(threads);
        gate.open();
        assert!(calls.await.into_iter().all(|outcome| outcome.into_result().is_ok()));
        assert_eq!(seen.lock().unwrap().len(), threads);
    }
}

#[tokio::test]
async fn a_nested_call_gets_the_deadline_and_frees_the_only_core() {
    const OUTER: Method<(), bool> = Method::read("outer", "ask");
    const INNER: Method<(), u64> = Method::read("inner", "deadline");
    let binding = Host::bind(one_core()).unwrap();
    let itself = binding.client().shard(&[binding.address()]).unwrap();
    let shard = itself.clone();
    let outer = Service::new("outer").handle_async(OUTER, move |context, ()| {
        let call = context.client().call(&shard, INNER, ());
        async move {
            let inner = Time::from_nanos(call.await.into_result()?);
            let slack = PATIENCE / 3;
            Ok((context.deadline() - slack..context.deadline() + slack).contains(&inner))
        }
    });
    let inner =
        Service::new("inner").handle(INNER, |context, ()| Ok(context.deadline().as_nanos()));
    let host = binding.service(outer).service(inner).start().unwrap();
    let outcome = host.client().with_timeout(PATIENCE).call(&itself, OUTER, ()).await;
    assert_eq!(outcome, Outcome::Response(Ok(true)));
}

#[tokio::test]
async fn a_long_handler_that_yields_lets_others_run() {
    const LONG: Method<(), ()> = Method::write("test", "long");
    let gate = Arc::new(Gate::default());
    let handler_gate = gate.clone();
    let service = echo().handle_async(LONG, move |context, ()| {
        let gate = handler_gate.clone();
        async move {
            while !gate.is_open.load(SeqCst) {
                gate.held.store(1, SeqCst);
                context.yield_now().await;
            }
            Ok(())
        }
    });
    let pair = Pair::with(one_core(), [service]);
    let long = pair.client.call(&pair.shard, LONG, ());
    gate.wait_for(1);
    assert!(pair.client.call(&pair.shard, ECHO, pattern(5000)).await.into_result().is_ok());
    gate.open();
    assert_eq!(long.await, Outcome::Response(Ok(())));
}

#[tokio::test]
async fn a_panic_fails_only_its_own_call() {
    const NOW: Method<(), ()> = Method::write("test", "now");
    const LATER: Method<(), ()> = Method::write("test", "later");
    let service = echo().handle(NOW, |_, ()| panic!("on purpose")).handle_async(
        LATER,
        |context, ()| async move {
            context.yield_now().await;
            panic!("on purpose")
        },
    );
    let pair = Pair::with(one_core(), [service]);
    for method in [NOW, LATER] {
        let outcome = pair.client.call(&pair.shard, method, ()).await;
        let Outcome::Response(Err(error)) = outcome else { panic!("{outcome:?}") };
        assert!(error.kind == ErrorKind::Panicked && error.message.contains("on purpose"));
        assert!(pair.client.call(&pair.shard, ECHO, pattern(1)).await.into_result().is_ok());
    }
    assert_eq!(pair.server.stats().panics, 2);
}

#[test]
fn credit_falls_when_another_task_takes_the_core() {
    struct Awake;
    impl Poller for Awake {
        fn poll(&self, _: usize, now: Time) -> Time {
            now
        }
    }
    let Cores::Pinned(cpus) = Cores::all() else { unreachable!() };
    let cpu = *cpus.last().unwrap();
    let binding = Host::bind(Config { cores: Cores::Pinned(vec![cpu]), ..config() }).unwrap();
    let host = binding.service(echo()).poller(Arc::new(Awake)).start().unwrap();
    let (cores, is_done) = (|| host.stats().services[0].cores, AtomicBool::new(false));
    let hog = || {
        let mut set = nix::sched::CpuSet::new();
        set.set(cpu).unwrap();
        nix::sched::sched_setaffinity(nix::unistd::Pid::from_raw(0), &set).unwrap();
        let give_up_at = oncue::now() + PATIENCE;
        while !is_done.load(SeqCst) && oncue::now() < give_up_at {
            std::hint::spin_loop();
        }
    };
    let mut lowest = 1.0;
    thread::scope(|scope| {
        (0..3).for_each(|_| drop(scope.spawn(hog)));
        wait_until("credit falls", || {
            lowest = cores();
            lowest < 0.5
        });
        is_done.store(true, SeqCst);
    });
    wait_until("credit rises again", || cores() > lowest);
}

#[tokio::test]
async fn long_handlers_leave_a_neighbour_the_cores_that_it_is_guaranteed() {
    const THINK: Method<(), ()> = Method::write("model", "think");
    const TURN: Duration = Duration::from_millis(100);
    let (running, most) = (AtomicUsize::new(0), Arc::new(AtomicUsize::new(0)));
    let handler_most = most.clone();
    let model = Service::new("model").handle(THINK, move |_, ()| {
        handler_most.fetch_max(running.fetch_add(1, SeqCst) + 1, SeqCst);
        thread::sleep(TURN);
        Ok(_ = running.fetch_sub(1, SeqCst))
    });
    let config = Config { cores: Cores::Floating(4), core_wait_max: TURN, ..config() };
    let pair = Pair::with(config, [model, echo().guaranteed_cores(2.0)]);
    // One call at a time, until the host has learned what they cost.
    while pair.server.stats().services[0].answered < 5 {
        let _ = pair.client.call(&pair.shard, THINK, ()).await;
    }
    while pair.server.stats().services[0].answered < 15 {
        pair.client.fan_out(THINK, vec![(&pair.shard, ()); 8]).await;
    }
    assert_eq!(most.load(SeqCst), 2);
}

#[tokio::test]
async fn a_call_that_is_given_up_leaves_the_queue_and_never_runs() {
    const WORK: Method<(), ()> = Method::write("work", "run");
    let gate = Arc::new(Gate::default());
    let handler_gate = gate.clone();
    let work = Service::new("work").handle(WORK, move |_, ()| {
        handler_gate.pass();
        Ok(())
    });
    // Each service has one core, so the other reads what comes while the gate holds the first.
    let config = Config { cores: Cores::Floating(2), lending: Lending::Fixed, ..config() };
    let pair = Pair::with(config, [work, echo()]);
    let (call, echo) = (
        || pair.client.call(&pair.shard, WORK, ()),
        || pair.client.call(&pair.shard, ECHO, pattern(0)),
    );
    let first = call();
    gate.wait_for(1);
    let second = call();
    echo().await.into_result().unwrap();
    drop(second);
    wait_until("the server hears of it", || pair.server.stats().services[0].abandoned == 1);
    echo().await.into_result().unwrap();
    gate.open();
    first.await.into_result().unwrap();
    call().await.into_result().unwrap();
    assert_eq!(gate.held.load(SeqCst), 2);
}
