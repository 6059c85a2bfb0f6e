//! Streams between real hosts. Their logic has seeded tests of its own, with loss.

use std::collections::BTreeSet;
use std::future::pending;
use std::net::{SocketAddr, UdpSocket};
use std::sync::Arc;
use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::SeqCst;
use std::time::Duration;

use oncue::{
    Buffer, Config, ErrorKind, Failure, Host, Loss, MESSAGE_BYTES_MAX, Method, Outcome, Part,
    Receiver, Refusal, Reroute, Sender, Service, Serving, Slots, StreamError, StreamMethod,
    StreamStats,
};
use oncue_testing::{is_in_own_process, wait_until};
use tokio::sync::mpsc::{UnboundedSender, unbounded_channel};

use crate::attached::Site;
use crate::{ECHO, PATIENCE, Pair, config, echo, pattern};

const MIRROR: StreamMethod<Buffer, Buffer> = StreamMethod::raw_read("test", "mirror");
const COUNT: StreamMethod<u64, u64> = StreamMethod::read("test", "count");
const UPLOAD: StreamMethod<u64, u64> = StreamMethod::write("test", "upload");

fn mirror() -> Service {
    echo().handle_stream(MIRROR, async |_, mut requests, mut responses| {
        while let Some(message) = requests.recv().await? {
            responses.send(message).await?;
        }
        Ok(())
    })
}

/// A stream whose handler has started.
async fn mirrored(pair: &Pair) -> (Sender<Buffer>, Receiver<Buffer>) {
    let (mut sender, mut receiver) = pair.client.open(&pair.shard, MIRROR);
    sender.send(pattern(9)).await.unwrap();
    assert_eq!(receiver.recv().await, Ok(Some(pattern(9))));
    (sender, receiver)
}

fn stats(host: &Host) -> StreamStats {
    host.stats().services[0].streams.unwrap()
}

async fn exchange_all_sizes(pair: &Pair) {
    let sizes = [0, 0, 1, 5000, MESSAGE_BYTES_MAX, 0, 300_000].into_iter().chain(0..2000);
    let (mut sender, mut receiver) = pair.client.open(&pair.shard, MIRROR);
    let to_send = sizes.clone();
    let sending = tokio::spawn(async move {
        let error = sender.send(pattern(MESSAGE_BYTES_MAX + 1)).await.unwrap_err();
        assert!(matches!(error, StreamError::Error(it) if it.kind == ErrorKind::TooLarge));
        for size in to_send {
            sender.send(pattern(size)).await.unwrap();
        }
        sender.finish();
    });
    for size in sizes {
        assert!(receiver.recv().await == Ok(Some(pattern(size))), "{size}");
    }
    assert_eq!([receiver.recv().await, receiver.recv().await], [Ok(None), Ok(None)]);
    sending.await.unwrap();
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn messages_of_every_size_come_back_in_order_and_their_place_is_freed() {
    let pair = Pair::new(mirror());
    exchange_all_sizes(&pair).await;
    wait_until("it is freed", || {
        stats(&pair.server) == StreamStats { started: 1, ..<_>::default() }
    });
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_write_that_has_run_never_looks_safe_to_open_again() {
    let pair = Pair::new(echo().handle_stream(UPLOAD, async |_, _, mut responses| {
        responses.send(1).await?;
        Err(Failure::Busy)
    }));
    let kind_of = |ending| match ending {
        Err(StreamError::Error(error)) => error.kind,
        other => panic!("{other:?}"),
    };
    let as_read = StreamMethod::<u64, u64>::read("test", "upload");
    let (_sender, mut receiver) = pair.client.open(&pair.shard, as_read);
    assert_eq!(kind_of(receiver.recv().await), ErrorKind::UnknownMethod);
    assert_eq!(stats(&pair.server).started, 0);

    let (_sender, mut receiver) = pair.client.open(&pair.shard, UPLOAD);
    assert_eq!(receiver.recv().await, Ok(Some(1)));
    assert_eq!(kind_of(receiver.recv().await), ErrorKind::Service);
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn an_attached_service_streams() {
    if is_in_own_process() {
        let site = Site::new(config());
        let (attachment, serving) = site.attach(mirror());
        exchange_all_sizes(&site.pair).await;
        attachment.stop();
        serving.join().unwrap().unwrap();
    }
}

#[tokio::test]
async fn a_handlers_error_or_panic_follows_its_messages() {
    let pair = Pair::new(echo().handle_stream(COUNT, async |_, mut requests, mut responses| {
        let count = requests.recv().await?.unwrap();
        for number in 0..count {
            responses.send(number).await?;
        }
        assert!(count > 1, "too few");
        Err(Failure::Error("no more".into()))
    }));
    for (count, kind, words) in
        [(3, ErrorKind::Service, "no more"), (1, ErrorKind::Panicked, "too few")]
    {
        let mut numbers = pair.client.open_with(&pair.shard, COUNT, count).await.unwrap();
        for number in 0..count {
            assert_eq!(numbers.recv().await, Ok(Some(number)));
        }
        let Err(StreamError::Error(error)) = numbers.recv().await else {
            panic!("it has not failed")
        };
        assert!(error.kind == kind && error.message.contains(words), "{error}");
    }
}

struct SaysDropped(UnboundedSender<Result<Option<u64>, StreamError>>);

impl Drop for SaysDropped {
    fn drop(&mut self) {
        let _ = self.0.send(Ok(None));
    }
}

#[tokio::test]
async fn a_cancelled_read_is_dropped_and_a_cancelled_upload_does_not_look_whole() {
    let (tell, mut told) = unbounded_channel();
    let for_read = tell.clone();
    let read = move |_, _, mut responses: Sender<u64>| {
        let guard = SaysDropped(for_read.clone());
        async move {
            let _guard = guard;
            responses.send(1).await?;
            pending().await
        }
    };
    let write =
        move |context: oncue::Context, mut requests: Receiver<u64>, mut responses: Sender<u64>| {
            let tell = tell.clone();
            async move {
                responses.send(requests.recv().await?.unwrap()).await?;
                let next = requests.recv().await;
                assert!(context.is_cancelled());
                tell.send(next).map_err(|_| Failure::Busy)
            }
        };
    let pair = Pair::new(echo().handle_stream(COUNT, read).handle_stream(UPLOAD, write));
    let mut numbers = pair.client.open_with(&pair.shard, COUNT, 0).await.unwrap();
    assert_eq!(numbers.recv().await, Ok(Some(1)));
    drop(numbers);
    assert_eq!(told.recv().await, Some(Ok(None)));

    let (mut sender, mut receiver) = pair.client.open(&pair.shard, UPLOAD);
    sender.send(7).await.unwrap();
    assert_eq!(receiver.recv().await, Ok(Some(7)));
    drop(sender);
    assert_eq!(told.recv().await, Some(Err(StreamError::Cancelled)));
    assert_eq!(receiver.recv().await, Err(StreamError::Cancelled));
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_reader_that_stops_holds_up_its_writer_and_no_call_though_there_is_one_slot() {
    let (sent, slots) = (Arc::new(AtomicU64::new(0)), Slots::new(1));
    let counted = Arc::clone(&sent);
    let endless = move |_, _, mut responses: Sender<u64>| {
        let sent = Arc::clone(&counted);
        async move {
            loop {
                responses.send(sent.fetch_add(1, SeqCst)).await?;
            }
        }
    };
    let pair = Pair::new(mirror().handle_stream(COUNT, endless).slots(slots.clone()));
    // A stream whose reader has no room makes no pull, so this one keeps one waiting.
    let _quiet = mirrored(&pair).await;
    let mut numbers = pair.client.open_with(&pair.shard, COUNT, 0).await.unwrap();
    let pulls = || {
        let methods = pair.server.stats().services.remove(0).methods;
        methods.iter().find(|it| it.name == "stream.pull").unwrap().answered
    };
    wait_until("its writer has begun", || sent.load(SeqCst) > 0);
    let before = pulls();
    wait_until("pulls have come back empty", || pulls() > before + 5);
    // A second attempt would be counted too.
    let once = pair.client.with_hedging(false).with_retries(false);
    let call = once.call(&pair.shard, ECHO, pattern(3));
    assert_eq!(call.await, Outcome::Response(Ok(pattern(3))));
    assert!(sent.load(SeqCst) < 100_000, "{sent:?}");
    assert_eq!(pair.server.stats().services[0].latency.counts.iter().sum::<u64>(), 1);
    slots.set(0);
    for number in 0..300_000 {
        assert_eq!(numbers.recv().await, Ok(Some(number)));
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn an_open_stream_goes_on_while_its_service_is_overloaded() {
    const WORK: Method<(), ()> = Method::write("test", "work");
    let work = async |_, ()| {
        tokio::time::sleep(Duration::from_millis(5)).await;
        Ok(())
    };
    let config = Config { core_wait_max: Duration::from_millis(5), ..config() };
    let pair = Arc::new(Pair::with(config, [mirror().handle_async(WORK, work).slots(1)]));
    let (mut sender, mut receiver) = mirrored(&pair).await;
    let own = Arc::clone(&pair);
    let flood = tokio::spawn(async move {
        let client = own.client.with_timeout(Duration::from_millis(200));
        loop {
            tokio::spawn(client.call(&own.shard, WORK, ()));
            tokio::time::sleep(Duration::from_micros(100)).await;
        }
    });
    let shed =
        || pair.caller.stats().calls.iter().map(|it| it.busy.values().sum::<u64>()).sum::<u64>();
    let mut turns = 0;
    while turns < 200 || shed() < 1000 {
        sender.send(pattern(turns % 200 * 100)).await.unwrap();
        assert!(receiver.recv().await == Ok(Some(pattern(turns % 200 * 100))));
        turns += 1;
    }
    flood.abort();
}

/// Streams need nothing of the slot that is overloaded, and only the service's cutoff refuses them.
#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_stream_that_an_overload_refuses_opens_when_that_has_passed() {
    const WORK: Method<(), ()> = Method::write("test", "work");
    let work = async |_, ()| {
        tokio::time::sleep(Duration::from_millis(5)).await;
        Ok(())
    };
    let config = Config { core_wait_max: Duration::from_millis(5), ..config() };
    let pair = Pair::with(config, [mirror().handle_async(WORK, work).slots(1)]);
    let (client, (refused, mut refusals)) =
        (pair.client.with_timeout(Duration::from_millis(200)), unbounded_channel());
    while refusals.try_recv().is_err() {
        let (call, refused) = (client.call(&pair.shard, WORK, ()), refused.clone());
        tokio::spawn(async move {
            (call.await == Outcome::Busy(Refusal::Overloaded)).then(|| refused.send(()))
        });
        tokio::time::sleep(Duration::from_micros(100)).await;
    }
    let lowest = pair.client.with_class(oncue::PageClass::Background).with_page(0);
    let (sender, mut receiver) = lowest.open(&pair.shard, MIRROR);
    sender.finish();
    assert_eq!(receiver.recv().await, Ok(None));
}

#[tokio::test]
async fn a_stream_ends_at_its_deadline() {
    let pair = Pair::new(mirror());
    let deadline = oncue::now() + Duration::from_millis(300);
    let (mut sender, mut receiver) = pair.client.with_deadline(deadline).open(&pair.shard, MIRROR);
    assert_eq!(receiver.recv().await, Err(StreamError::Timeout));
    assert!(oncue::now() >= deadline);
    assert_eq!(sender.send(pattern(1)).await, Err(StreamError::Timeout));
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn each_side_gives_up_on_one_that_has_gone_and_an_idle_stream_lasts() {
    let [idle, orphaned, deserted, mut restarted] = [(); 4].map(|()| Pair::new(mirror()));
    let (mut sender, mut receiver) = mirrored(&idle).await;
    let mut ends =
        [mirrored(&orphaned).await, mirrored(&deserted).await, mirrored(&restarted).await];
    // Something keeps each port, so that no other test's host answers there.
    let [orphaned_at, restarted_at] = [&orphaned, &restarted].map(|it| it.server.address());
    drop((orphaned.server, deserted.caller, restarted.server));
    let _silent = UdpSocket::bind(orphaned_at);
    let again = Config { listen: restarted_at, ..config() };
    restarted.server = Host::bind(again).unwrap().service(mirror()).start().unwrap();
    for ((_, receiver), loss) in
        ends.iter_mut().zip([Loss::Silent, Loss::Stopping, Loss::Forgotten])
    {
        assert_eq!(receiver.recv().await, Err(StreamError::Lost(loss)));
    }
    let freed = StreamStats { started: 1, lost: 1, ..<_>::default() };
    wait_until("it is freed", || stats(&deserted.server) == freed);
    sender.send(pattern(1)).await.unwrap();
    assert_eq!(receiver.recv().await, Ok(Some(pattern(1))));
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_process_gets_half_of_the_places_and_is_then_told_so() {
    let pair = Pair::new(mirror().streams_max(4));
    let [first, _second] = [mirrored(&pair).await, mirrored(&pair).await];
    let (_sender, mut receiver) = pair.client.open(&pair.shard, MIRROR);
    assert_eq!(receiver.recv().await, Err(StreamError::TooMany));
    drop(first);
    wait_until("it is freed", || stats(&pair.server).open == 1);
    drop(mirrored(&pair).await);
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_stream_that_has_ended_has_left_its_place_to_the_next() {
    let pair = Pair::new(mirror().streams_max(1));
    for _ in 0..500 {
        let (sender, mut receiver) = pair.client.open(&pair.shard, MIRROR);
        sender.finish();
        assert_eq!(receiver.recv().await, Ok(None));
    }
}

/// Relays for `server`, but for those of its datagrams that are lost.
fn relay(
    socket: UdpSocket,
    server: SocketAddr,
    mut is_lost: impl FnMut() -> bool + Send + 'static,
) {
    socket.set_read_timeout(Some(PATIENCE)).unwrap();
    std::thread::spawn(move || {
        let (mut datagram, mut caller) = (vec![0; 1 << 16], None);
        while let Ok((length, from)) = socket.recv_from(&mut datagram) {
            if from != server {
                caller = Some(from);
                socket.send_to(&datagram[..length], server).unwrap();
            } else if !is_lost() {
                socket.send_to(&datagram[..length], caller.unwrap()).unwrap();
            }
        }
    });
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_stream_whose_first_answer_is_lost_needs_only_one_place() {
    let socket = UdpSocket::bind("127.0.0.1:0").unwrap();
    let alias = socket.local_addr().unwrap();
    let pair = Pair::with(Config { aliases: vec![alias], ..config() }, [mirror().streams_max(2)]);
    let (server, mut opened_at) = (pair.server, None);
    relay(socket, server.address(), move || {
        if stats(&server).open > 0 {
            opened_at.get_or_insert_with(oncue::now);
        }
        opened_at.is_some_and(|it| oncue::now() <= it + Duration::from_millis(100))
    });
    // A lone replica is given time enough to repeat its answer.
    let silent = UdpSocket::bind("127.0.0.1:0").unwrap();
    let shard = pair.client.shard(&[alias, silent.local_addr().unwrap()]).unwrap();
    let (sender, mut receiver) = pair.client.open(&shard, MIRROR);
    sender.finish();
    assert_eq!(receiver.recv().await, Ok(None));
}

/// Once openings are known to be brief, a host keeps nothing of them, and a probe runs one again.
#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn one_place_serves_stream_after_stream_while_answers_are_lost() {
    let socket = UdpSocket::bind("127.0.0.1:0").unwrap();
    let alias = socket.local_addr().unwrap();
    let pair = Pair::with(Config { aliases: vec![alias], ..config() }, [mirror().streams_max(1)]);
    let mut count = 0;
    relay(socket, pair.server.address(), move || {
        count += 1;
        count % 47 == 0
    });
    let shard = pair.client.shard(&[alias]).unwrap();
    for _ in 0..300 {
        let (sender, mut receiver) = pair.client.open(&shard, MIRROR);
        sender.finish();
        assert_eq!(receiver.recv().await, Ok(None));
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_write_that_its_handler_declines_runs_once_at_another_replica() {
    let declining = || {
        Pair::new(echo().handle_stream(UPLOAD, async |_, mut requests, _| {
            requests.recv().await?;
            Err(Failure::Busy)
        }))
    };
    let adding = Pair::new(echo().handle_stream(UPLOAD, async |_, mut requests, mut responses| {
        let mut sum = 0;
        while let Some(number) = requests.recv().await? {
            sum += number;
        }
        Ok(responses.send(sum).await?)
    }));
    let (first, second, client) = (declining(), declining(), &adding.client);
    let replicas = [&first, &second, &adding].map(|it| it.server.address());
    let shard = client.shard(&replicas).unwrap();
    for _ in 0..30 {
        let (mut sender, mut receiver) = client.open(&shard, UPLOAD);
        for number in 1..=10 {
            sender.send(number).await.unwrap();
        }
        sender.finish();
        assert_eq!([receiver.recv().await, receiver.recv().await], [Ok(Some(55)), Ok(None)]);
    }
    assert_eq!(stats(&adding.server).started, 30);

    let shard = client.shard(&replicas[..2]).unwrap();
    let mut receiver = client.open_with(&shard, UPLOAD, 1).await.unwrap();
    assert_eq!(receiver.recv().await, Err(StreamError::Busy(Refusal::Declined)));
    for pair in [first, second] {
        wait_until("it is freed", || stats(&pair.server).open == 0);
        assert!(stats(&pair.server).started > 0 && stats(&pair.server).lost == 0);
    }
}

/// A host with no streams is as one of a release that had none.
#[tokio::test]
async fn a_stream_passes_over_replicas_that_are_dead_or_lack_it_and_says_so_if_all_do() {
    let (mut pair, plain) = (Pair::new(mirror()), Pair::new(echo()));
    let dead = UdpSocket::bind("127.0.0.1:0").unwrap();
    let replicas = [dead.local_addr().unwrap(), plain.server.address(), pair.server.address()];
    pair.shard = pair.client.shard(&replicas).unwrap();
    for _ in 0..20 {
        drop(mirrored(&pair).await);
    }
    let (_sender, mut receiver) = plain.client.open(&plain.shard, MIRROR);
    let Err(StreamError::Error(error)) = receiver.recv().await else { panic!("it has opened") };
    assert!(error.kind == ErrorKind::UnknownMethod && error.message.contains("upgrade"), "{error}");
}

#[tokio::test]
async fn a_stream_opens_only_at_its_shard_and_follows_a_change_of_shards() {
    let mut pair = Pair::new(mirror());
    let _serving = Serving::new(pair.server.address(), "test", 2, BTreeSet::from([1]));
    let [wrong, right] = [0, 1].map(|it| pair.shard.clone().asking_for(Part::new("test", 2, it)));
    let (_sender, mut receiver) = pair.client.open(&wrong, MIRROR);
    assert_eq!(receiver.recv().await, Err(StreamError::Busy(Refusal::Declined)));
    let asked = AtomicU64::new(0);
    pair.shard = wrong.rerouted_by(move |_| match asked.fetch_add(1, SeqCst) {
        0..3 => Reroute::Wait,
        _ => Reroute::To(right.clone()),
    });
    drop(mirrored(&pair).await);
}

#[tokio::test]
async fn a_stream_follows_a_change_of_shards_beside_a_dead_replica() {
    let (mut pair, dead) = (Pair::new(mirror()), UdpSocket::bind("127.0.0.1:0").unwrap());
    let _serving = Serving::new(pair.server.address(), "test", 2, BTreeSet::from([1]));
    let old = pair.client.shard(&[pair.server.address(), dead.local_addr().unwrap()]).unwrap();
    let right = pair.shard.clone().asking_for(Part::new("test", 2, 1));
    let old = old.asking_for(Part::new("test", 2, 0));
    pair.shard = old.rerouted_by(move |_| Reroute::To(right.clone()));
    for _ in 0..10 {
        drop(mirrored(&pair).await);
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_drain_takes_no_new_stream_lets_open_ones_end_and_tells_the_rest() {
    let pair = Arc::new(Pair::new(mirror()));
    let [(mut sender, mut receiver), mut endless] = [mirrored(&pair).await, mirrored(&pair).await];
    let own = Arc::clone(&pair);
    let drain = std::thread::spawn(move || own.server.drain(Duration::from_secs(6)));
    loop {
        let (sender, mut receiver) = pair.client.open(&pair.shard, MIRROR);
        sender.finish();
        if receiver.recv().await == Err(StreamError::Busy(Refusal::Declined)) {
            break;
        }
    }
    // Past the time at which a host with no streams declines every call.
    tokio::time::sleep(Duration::from_millis(400)).await;
    sender.send(pattern(2)).await.unwrap();
    sender.finish();
    assert_eq!([receiver.recv().await, receiver.recv().await], [Ok(Some(pattern(2))), Ok(None)]);
    assert_eq!(endless.1.recv().await, Err(StreamError::Lost(Loss::Stopping)));
    assert!(drain.join().unwrap());
}

/// Its write handler says when its stream has stopped, and then goes on until it is released.
fn slow_to_save(stopped: UnboundedSender<tokio::sync::oneshot::Sender<()>>) -> Service {
    echo().handle_stream(UPLOAD, move |_, mut requests, mut responses| {
        let stopped = stopped.clone();
        async move {
            responses.send(1).await?;
            assert!(requests.recv().await.is_err());
            let (release, released) = tokio::sync::oneshot::channel();
            stopped.send(release).unwrap();
            let _ = released.await;
            Ok(())
        }
    })
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_host_is_not_drained_while_a_write_streams_handler_runs() {
    let (stopped, mut releases) = unbounded_channel();
    let pair = Pair::new(slow_to_save(stopped));
    let (_sender, mut receiver) = pair.client.open(&pair.shard, UPLOAD);
    assert_eq!(receiver.recv().await, Ok(Some(1)));
    assert!(!pair.server.drain(Duration::from_millis(500)));
    drop(releases.recv().await);
    assert!(pair.server.drain(PATIENCE));
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn an_attached_service_does_not_return_while_a_write_streams_handler_runs() {
    if is_in_own_process() {
        let (site, (stopped, mut releases)) = (Site::new(config()), unbounded_channel());
        let (attachment, serving) = site.attach(slow_to_save(stopped));
        let (_sender, mut receiver) = site.pair.client.open(&site.pair.shard, UPLOAD);
        assert_eq!(receiver.recv().await, Ok(Some(1)));
        attachment.stop();
        let release = releases.recv().await;
        tokio::time::sleep(Duration::from_secs(1)).await;
        assert!(!serving.is_finished());
        drop(release);
        serving.join().unwrap().unwrap();
    }
}

#[tokio::test]
async fn the_calls_of_a_stream_with_no_deadline_have_the_default_timeout() {
    let pair = Pair::new(echo().handle_stream(COUNT, async |context, _, mut responses| {
        for client in [context.client(), context.client_sparing(Duration::from_millis(1))] {
            responses.send(client.timeout().as_millis() as u64).await?;
        }
        Ok(())
    }));
    let mut timeouts = pair.client.open_with(&pair.shard, COUNT, 0).await.unwrap();
    assert_eq!([timeouts.recv().await, timeouts.recv().await], [Ok(Some(20)), Ok(Some(20))]);
}
