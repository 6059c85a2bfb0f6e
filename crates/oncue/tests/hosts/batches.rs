//! A page's calls to a batched method.

use std::collections::BTreeSet;
use std::net::UdpSocket;
use std::sync::atomic::AtomicUsize;
use std::sync::atomic::Ordering::SeqCst;
use std::sync::{Arc, Mutex};
use std::time::Duration;

use futures_lite::future::block_on;
use oncue::{
    Client, Config, Context, Cores, ErrorKind, Failure, Host, Method, MethodStats, Outcome, Part,
    RawMethod, Refusal, Service, Serving, Shard, Stats,
};
use oncue_testing::{is_in_own_process, wait_until};

use crate::attached::Site;
use crate::{ECHO, PATIENCE, Pair, config, pattern};

/// A write, so that each handler runs once however slow the machine is.
const PLAIN: Method<u64, u64> = Method::write("test", "flip");
const FLIP: Method<u64, u64> = PLAIN.batched();

type Results = Vec<Result<u64, Failure>>;

fn flip_all(_: &Context, numbers: Vec<u64>) -> Results {
    numbers.into_iter().map(|number| Ok(!number)).collect()
}

fn flip(method: Method<u64, u64>) -> Service {
    Service::new("test").handle(method, |_, number| Ok(!number))
}

fn start(service: Service) -> Host {
    Host::bind(config()).unwrap().service(service).start().unwrap()
}

fn ask(client: &Client, shard: &Shard, calls: u64) -> Vec<Outcome<u64>> {
    block_on(client.fan_out(FLIP, (0..calls).map(|number| (shard, number))))
}

fn flipped(calls: u64) -> Vec<Outcome<u64>> {
    (0..calls).map(|number| Outcome::Response(Ok(!number))).collect()
}

fn kind_of<T>(outcome: &Outcome<T>) -> Option<ErrorKind> {
    if let Outcome::Response(Err(error)) = outcome { Some(error.kind) } else { None }
}

fn row<'a>(stats: &'a Stats, name: &str) -> &'a MethodStats {
    stats.services[0].methods.iter().find(|it| it.name == name).unwrap()
}

/// How many of a caller's calls to a method have had a response.
fn responses(caller: &Host, name: &str) -> u64 {
    caller.stats().calls.iter().filter(|it| it.method == name).map(|it| it.responses).sum()
}

#[test]
fn a_page_is_one_request_whose_calls_have_their_own_outcomes_and_figures() {
    let pair = Pair::new(Service::new("test").handle(FLIP, |_, number| match number {
        10 => Err(Failure::Error("no".into())),
        20 => panic!("on purpose"),
        30 => Err(Failure::Busy),
        40 => Err(Failure::NotHere("elsewhere".into())),
        _ => Ok(!number),
    }));
    let (mut outcomes, mut expected) =
        (ask(&pair.client.with_retries(false), &pair.shard, 100), flipped(100));
    for (number, kind) in
        [(40, ErrorKind::UnknownMethod), (20, ErrorKind::Panicked), (10, ErrorKind::Service)]
    {
        assert_eq!(kind_of(&outcomes[number]), Some(kind));
        outcomes[number] = expected[number].clone();
    }
    expected[30] = Outcome::Busy(Refusal::Declined);
    assert_eq!(outcomes, expected);

    let stats = pair.server.stats();
    let (calls, batches) = (row(&stats, "flip"), row(&stats, "flip[]"));
    assert_eq!((calls.answered, calls.failed, batches.answered), (96, 3, 1));
    assert_eq!((stats.services[0].answered, stats.services[0].failed, stats.panics), (96, 3, 1));
    assert_eq!(["flip", "flip[]"].map(|it| responses(&pair.caller, it)), [99, 1]);
}

#[test]
fn a_handler_gets_even_slices_of_at_most_its_size_and_a_lone_call_as_one() {
    let sizes = Arc::new(Mutex::new(Vec::new()));
    let seen = Arc::clone(&sizes);
    let pair = Pair::new(Service::new("test").handle_batch(FLIP, 16, move |context, numbers| {
        assert_eq!(context.place_in_batch() as u64, numbers[0]);
        seen.lock().unwrap().push(numbers.len());
        flip_all(context, numbers)
    }));
    assert_eq!(ask(&pair.client, &pair.shard, 70), flipped(70));
    assert_eq!(ask(&pair.client, &pair.shard, 1), flipped(1));
    assert_eq!(*sizes.lock().unwrap(), [14, 14, 14, 14, 14, 1]);
}

#[test]
fn a_slice_that_panics_or_miscounts_fails_whole_and_spares_the_others() {
    let faulty = |context: &Context, mut numbers: Vec<u64>| {
        match numbers[0] {
            4 => panic!("on purpose"),
            8 => _ = numbers.remove(0),
            12 => numbers.insert(0, 0),
            _ => {}
        }
        flip_all(context, numbers)
    };
    let waiting = move |context, numbers| async move {
        tokio::time::sleep(Duration::from_millis(1)).await;
        faulty(&context, numbers)
    };
    let service = || Service::new("test");
    for service in [
        service().handle_batch(FLIP, 4, faulty),
        service().slots(1).handle_batch(FLIP, 4, faulty),
        service().slots(1).handle_batch_async(FLIP, 4, waiting),
    ] {
        let pair = Pair::new(service);
        let (outcomes, right) = (ask(&pair.client, &pair.shard, 20), flipped(20));
        assert!(outcomes[4..16].iter().all(|it| kind_of(it) == Some(ErrorKind::Panicked)));
        assert_eq!((&outcomes[..4], &outcomes[16..]), (&right[..4], &right[16..]));
        let alone = block_on(pair.client.call(&pair.shard, FLIP, 8));
        assert!(alone.into_result().unwrap_err().to_string().contains("0 results for 1 requests"));
    }
}

#[test]
fn a_request_that_cannot_be_read_costs_no_other_call_its_own_answer() {
    let pair = Pair::new(Service::new("test").handle_batch(FLIP, 8, flip_all));
    let requests = [&[8, 1][..], &[0xff], &[8, 2], &[0xff], &[0xff], &[8, 3]];
    let raw = Method::raw_write("test", "flip").batched();
    let outcomes = block_on(pair.client.fan_out(raw, requests.map(|it| (&pair.shard, it.into()))));
    let answers = outcomes.iter().map(|it| it.clone().into_result().ok().map(|bytes| !bytes[1]));
    assert_eq!(Vec::from_iter(answers), [Some(1), None, Some(2), None, None, Some(3)]);
    assert_eq!(kind_of(&outcomes[1]), Some(ErrorKind::Undecodable));

    let malformed = pair.client.call(&pair.shard, Method::raw_write("test", "flip[]"), pattern(9));
    assert_eq!(kind_of(&block_on(malformed)), Some(ErrorKind::Undecodable));
}

#[test]
fn all_of_a_hosts_cores_work_on_one_batch() {
    let at_work = Arc::new(AtomicUsize::new(0));
    let service = Service::new("test").handle(FLIP, move |_, number| {
        at_work.fetch_add(1, SeqCst);
        wait_until("three cores have a call", || at_work.load(SeqCst) >= 3);
        Ok(!number)
    });
    let pair = Pair::with(Config { cores: Cores::Floating(3), ..config() }, [service]);
    assert_eq!(ask(&pair.client, &pair.shard, 30), flipped(30));
    assert_eq!(row(&pair.server.stats(), "flip[]").answered, 1);
    wait_until("nothing is claimed", || pair.server.stats().services[0].backlog_ns == 0);
}

#[test]
fn a_neighbour_passes_a_batch_and_dropping_the_page_stops_its_calls() {
    let runs = Arc::new(AtomicUsize::new(0));
    let counted = Arc::clone(&runs);
    let slow = Service::new("test").handle(FLIP, move |context, number| {
        counted.fetch_add(1, SeqCst);
        (0..500).take_while(|_| !context.is_cancelled()).for_each(|_| {
            std::thread::sleep(Duration::from_micros(200));
        });
        Ok(!number)
    });
    const PING: Method<(), ()> = Method::read("other", "ping");
    let other = Service::new("other").handle(PING, |_, ()| Ok(()));
    let pair = Pair::with(Config { cores: Cores::Floating(1), ..config() }, [slow, other]);
    let page = pair.client.fan_out(FLIP, (0..200).map(|number| (&pair.shard, number)));
    wait_until("the batch has begun", || runs.load(SeqCst) > 0);
    block_on(pair.client.call(&pair.shard, PING, ())).into_result().unwrap();
    drop(page);
    assert!(pair.server.drain(PATIENCE));
    assert!(runs.load(SeqCst) < 200);
    let calls = pair.caller.stats().calls;
    assert_eq!(calls.iter().find(|it| it.method == "flip").unwrap().cancelled, 200);
}

#[test]
fn calls_that_would_miss_the_deadline_are_refused_and_the_rest_are_answered() {
    let runs = Arc::new(AtomicUsize::new(0));
    let counted = Arc::clone(&runs);
    // The first call ends in the time that is kept for the response, so no other may start.
    let service = Service::new("test").handle(FLIP, move |context, number| {
        counted.fetch_add(1, SeqCst);
        std::thread::sleep(context.deadline() - oncue::now() - Duration::from_micros(1900));
        Ok(!number)
    });
    let pair = Pair::with(Config { cores: Cores::Floating(1), ..config() }, [service]);
    wait_until("a response is in time", || {
        let client = pair.caller.client_from([127, 0, 0, 1].into());
        let shard = client.shard(&[pair.server.address()]).unwrap();
        let outcomes = ask(&client.with_timeout(Duration::from_millis(100)), &shard, 10);
        outcomes[0] == flipped(1)[0]
            && outcomes[1..].iter().all(|it| *it == Outcome::Busy(Refusal::Deadline))
    });
    assert!(runs.load(SeqCst) as u64 <= pair.server.stats().calls_answered);
}

#[test]
fn a_stall_in_the_last_tenth_of_its_time_leaves_no_write_of_a_batch_in_doubt() {
    const TENTH: Duration = Duration::from_millis(100);
    wait_until("none times out", || {
        let service = Service::new("test").handle(FLIP, |context, number| {
            let stalls = context.deadline() - oncue::now() < TENTH;
            std::thread::sleep(if stalls { TENTH } else { TENTH / 3 });
            Ok(!number)
        });
        let pair = Pair::with(Config { cores: Cores::Floating(1), ..config() }, [service]);
        let client = pair.client.with_retries(false).with_timeout(10 * TENTH);
        let outcomes = ask(&client, &pair.shard, 40);
        outcomes[..10] == flipped(10) && !outcomes.contains(&Outcome::Timeout)
    });
}

#[test]
fn a_server_that_takes_no_batches_gets_single_calls_and_so_does_a_caller_that_sends_none() {
    let waiting = Service::new("test").handle_async(FLIP, async |_, number| Ok(!number));
    for service in [flip(PLAIN), waiting] {
        let pair = Pair::new(service);
        for _ in 0..20 {
            assert_eq!(ask(&pair.client.with_retries(false), &pair.shard, 50), flipped(50));
        }
        assert_eq!(row(&pair.server.stats(), "flip").answered, 1000);
        assert_eq!(responses(&pair.caller, "flip"), 1000);
        assert!((1..20).contains(&responses(&pair.caller, "flip[]")));
    }
    let pair = Pair::new(Service::new("test").handle_batch(FLIP, 8, flip_all));
    let calls = (0..50).map(|number| (&pair.shard, number));
    assert_eq!(block_on(pair.client.fan_out(PLAIN, calls)), flipped(50));

    let as_a_read = Method::<u64, u64>::read("test", "flip").batched();
    let outcomes = block_on(pair.client.fan_out(as_a_read, [(&pair.shard, 0); 8]));
    assert!(outcomes.iter().all(|it| kind_of(it) == Some(ErrorKind::UnknownMethod)));
}

#[test]
fn a_call_that_a_server_declines_goes_to_its_own_other_replica_and_runs_once() {
    let [first, second] = [(); 2].map(|()| start(flip(FLIP)));
    let _serving = [(&first, 0), (&second, 1)]
        .map(|(host, part)| Serving::new(host.address(), "test", 2, BTreeSet::from([part])));
    let client = first.client().with_timeout(PATIENCE);
    let both = client.shard(&[first.address(), second.address()]).unwrap().preferring(0);
    let shards = [0, 1].map(|part| both.clone().asking_for(Part::new("test", 2, part)));
    let calls = (0..40).map(|number| (&shards[number as usize % 2], number));
    assert_eq!(block_on(client.fan_out(FLIP, calls)), flipped(40));
    assert_eq!([&first, &second].map(|it| row(&it.stats(), "flip").answered), [20, 20]);
}

#[test]
fn the_calls_of_a_batch_for_a_dead_server_are_answered_by_their_other_replicas() {
    for method in [FLIP, Method::read("test", "flip").batched()] {
        let (dead, live) = (UdpSocket::bind("127.0.0.1:0").unwrap(), start(flip(method)));
        let client = live.client().with_timeout(PATIENCE);
        let shard = client.shard(&[dead.local_addr().unwrap(), live.address()]).unwrap();
        let shard = shard.preferring(0);
        let outcomes = block_on(client.fan_out(method, (0..40).map(|number| (&shard, number))));
        assert_eq!(outcomes, flipped(40));
    }
}

#[test]
fn requests_and_responses_of_any_size_come_through_in_bounded_batches() {
    const GROW: Method<u32, Vec<u8>> = Method::read("test", "grow").batched();
    const BATCHED_ECHO: RawMethod = ECHO.batched();
    let service = Service::new("test").handle(BATCHED_ECHO, |_, request| Ok(request)).handle_batch(
        GROW,
        8,
        |_, sizes| Vec::from_iter(sizes.iter().map(|&it| Ok(vec![1; it as _]))),
    );
    let pair = Pair::new(service);
    let sizes = || (0..700).map(|it| [0, 1, 200, 9000, 32 << 10, 70_000][it % 6] / (1 + it / 100));
    let page = pair.client.fan_out(BATCHED_ECHO, sizes().map(|it| (&pair.shard, pattern(it))));
    let right = sizes().map(|it| Outcome::Response(Ok(pattern(it))));
    assert!(block_on(page).into_iter().eq(right));

    let outcomes = block_on(pair.client.fan_out(GROW, [(&pair.shard, 1 << 20); 16]));
    assert!(outcomes.into_iter().all(|it| it.into_result() == Ok(vec![1; 1 << 20])));
}

#[test]
fn a_write_whose_response_has_no_room_says_that_it_has_run() {
    const GROW: Method<(), Vec<u8>> = Method::write("test", "grow").batched();
    let grow = |_: &Context, all: Vec<()>| vec![Ok(vec![1; 1 << 20]); all.len()];
    let pair = Pair::new(Service::new("test").handle_batch(GROW, 6, grow));
    let outcomes = block_on(pair.client.fan_out(GROW, [(&pair.shard, ()); 6]));
    let kinds = Vec::from_iter(outcomes.iter().map(kind_of));
    assert_eq!(kinds, [&[None; 4][..], &[Some(ErrorKind::TooLarge); 2]].concat());
}

#[test]
fn callers_learn_to_send_a_handler_that_waits_no_more_than_it_takes() {
    let handler = async |context, numbers| flip_all(&context, numbers);
    let pair = Pair::new(Service::new("test").handle_batch_async(FLIP, 10, handler));
    for batches in [1, 5] {
        assert_eq!(ask(&pair.client, &pair.shard, 40), flipped(40));
        assert_eq!(responses(&pair.caller, "flip[]"), batches);
    }
}

#[test]
fn an_attached_service_takes_batches_and_makes_them() {
    if !is_in_own_process() {
        return;
    }
    let site = Site::new(config());
    let (attachment, _) = site.attach(flip(FLIP));
    assert_eq!(ask(&site.pair.client, &site.pair.shard, 100), flipped(100));
    assert_eq!(responses(&site.pair.caller, "flip[]"), 1);

    let (far, client) = (start(flip(FLIP)), attachment.client().with_timeout(PATIENCE));
    assert_eq!(ask(&client, &client.shard(&[far.address()]).unwrap(), 100), flipped(100));
    assert_eq!(row(&far.stats(), "flip[]").answered, 1);
}

#[test]
fn a_host_does_not_start_with_a_handler_that_could_get_no_batch() {
    for (method, size, advice) in
        [(PLAIN, 8, "batched()"), (FLIP, 0, "1 to 256"), (FLIP, 257, "1 to")]
    {
        let service = Service::new("test").handle_batch(method, size, flip_all);
        let error = Host::bind(config()).unwrap().service(service).start().err().unwrap();
        assert!(error.to_string().contains(advice), "{error}");
    }
}

#[test]
#[ignore = "known bug, at times: batches-that-wait-are-too-large"]
fn callers_remember_that_a_handler_that_waits_takes_one_call_at_a_time() {
    let handler = async |context, numbers| flip_all(&context, numbers);
    let pair = Pair::new(Service::new("test").handle_batch_async(FLIP, 1, handler));
    assert_eq!(ask(&pair.client, &pair.shard, 32), flipped(32));
    std::thread::sleep(Duration::from_millis(8_100));
    let before = responses(&pair.caller, "flip[]");
    assert_eq!(ask(&pair.client, &pair.shard, 32), flipped(32));
    assert_ne!(responses(&pair.caller, "flip[]") - before, 1, "all 32 went in one batch again");
}

#[test]
#[ignore = "known bug, at times: batches-that-wait-are-too-large"]
fn a_servers_first_batch_answers_the_calls_that_it_had_time_for() {
    let handler = async |context, numbers| {
        tokio::time::sleep(Duration::from_millis(600)).await;
        flip_all(&context, numbers)
    };
    let pair = Pair::new(Service::new("test").handle_batch_async(FLIP, 4, handler));
    let outcomes = ask(&pair.client.with_timeout(Duration::from_secs(1)), &pair.shard, 8);
    assert_eq!(outcomes[..4], flipped(4));
}
