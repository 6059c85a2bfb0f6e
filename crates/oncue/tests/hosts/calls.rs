//! What a caller gets back.

use std::net::UdpSocket;
use std::sync::Arc;
use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::SeqCst;

use oncue::{ErrorKind, Failure, Grants, MESSAGE_BYTES_MAX, Outcome, Refusal};
use oncue_testing::{Need, rebind, require, wait_until};

use super::*;

async fn echoes_every_size(config: Config) {
    let pair = Pair::with(config, [echo()]);
    for len in [0, 1, 600, 700, 1400, 1500, 9000, 65_000, 70_000, 500_000, MESSAGE_BYTES_MAX] {
        let outcome = pair.client.call(&pair.shard, ECHO, pattern(len)).await;
        assert_eq!(outcome.into_result().unwrap(), pattern(len));
    }
    wait_until("all credit is back", || {
        pair.server.stats().granted_bytes + pair.caller.stats().granted_bytes == 0
    });
}

#[tokio::test]
async fn every_size_at_both_mtus_under_every_policy() {
    for grants in [Grants::Cpu, Grants::Size, Grants::SizeEarly, Grants::None] {
        for mtu in [1500, 9000] {
            echoes_every_size(Config { grants, mtu, ..config() }).await;
        }
    }
}

#[tokio::test]
async fn every_size_over_ipv6() {
    if !require(Need::Ipv6) {
        return;
    }
    for mtu in [1500, 9000] {
        echoes_every_size(Config { listen: "[::1]:0".parse().unwrap(), mtu, ..config() }).await;
    }
    let listen = "[::]:0".parse().unwrap();
    let dual = Host::bind(Config { listen, ..config() }).unwrap().service(echo()).start().unwrap();
    let only_v4 = Pair::new(echo());
    let dual_by_v4 = ([127, 0, 0, 9], dual.address().port()).into();
    for (from, to) in [(&dual, only_v4.server.address()), (&only_v4.caller, dual_by_v4)] {
        let client = from.client().with_timeout(PATIENCE);
        let outcome = client.call(&client.shard(&[to]).unwrap(), ECHO, pattern(20_000)).await;
        assert_eq!(outcome.into_result().unwrap(), pattern(20_000));
    }
}

#[tokio::test]
async fn a_fan_out_gives_each_shard_its_own_outcome() {
    const HALVE: Method<u64, u64> = Method::read("maths", "halve");
    let pair = Pair::new(Service::new("maths").handle(HALVE, |_, number| match number % 2 {
        0 => Ok(number / 2),
        _ => Err(Failure::Error(format!("{number} is odd"))),
    }));
    let outcomes = pair.client.fan_out(HALVE, (0..300).map(|number| (&pair.shard, number))).await;
    assert_eq!(outcomes.len(), 300);
    for (number, outcome) in (0..).zip(outcomes) {
        match outcome.into_result() {
            Ok(half) => assert_eq!(2 * half, number),
            Err(error) => assert_eq!(error.to_string(), format!("{number} is odd")),
        }
    }
}

#[tokio::test]
async fn mistakes_get_errors_that_say_what_to_change() {
    const GROW: RawMethod = Method::raw_read("test", "grow");
    const TYPED: Method<String, String> = Method::read("test", "typed");
    let service = echo()
        .handle(GROW, |_, _| Ok(pattern(MESSAGE_BYTES_MAX + 1)))
        .handle(TYPED, |_, text| Ok(text))
        .handle(Method::raw_write("test", "save"), |_, it| Ok(it));
    let pair = Pair::new(service);
    let as_write = pair.client.call(&pair.shard, Method::raw_write("test", "echo"), pattern(9));
    assert_eq!(as_write.await.into_result(), Ok(pattern(9)));
    for (method, len, kind, advice) in [
        (Method::raw_read("tset", "echo"), 5000, ErrorKind::UnknownMethod, "test: echo, grow"),
        (Method::raw_read("test", "save"), 0, ErrorKind::UnknownMethod, "make them agree"),
        (Method::raw_read("test", "typed"), 9, ErrorKind::Undecodable, "the same types"),
        (ECHO, MESSAGE_BYTES_MAX + 1, ErrorKind::TooLarge, "send it in parts"),
        (GROW, 0, ErrorKind::TooLarge, "return it in parts"),
    ] {
        let outcome = pair.client.call(&pair.shard, method, pattern(len)).await;
        let Outcome::Response(Err(error)) = outcome else { panic!("{method:?}: {outcome:?}") };
        assert!(error.kind == kind && error.message.contains(advice), "{error:?}");
    }

    let refusal = |config: Config, service: Service| {
        Host::bind(config).and_then(|it| it.service(service).start()).err().unwrap().to_string()
    };
    let listen = pair.server.address();
    assert!(refusal(Config { listen, ..config() }, echo()).contains("listen on another port"));
    assert!(refusal(Config { mtu: 100, ..config() }, echo()).contains("use 576 to 9216"));
    let cores = oncue::Cores::Pinned(vec![1023]);
    assert!(refusal(Config { cores, ..config() }, echo()).contains("can only use"));
    assert!(refusal(config(), echo().handle(ECHO, |_, it| Ok(it))).contains("added twice"));
    assert!(refusal(config(), Service::new("x").handle(ECHO, |_, it| Ok(it))).contains("agree"));
    assert!(pair.client.shard(&[]).unwrap_err().to_string().contains("give 1 to 8"));
}

#[tokio::test]
async fn reads_move_off_a_dead_or_busy_replica() {
    let pair = Pair::new(echo());
    let dead = UdpSocket::bind("127.0.0.1:0").unwrap();
    let busy = Pair::new(Service::new("test").handle(ECHO, |_, _| Err(Failure::Busy)));
    let replicas = [dead.local_addr().unwrap(), busy.server.address(), pair.server.address()];
    let shard = pair.client.shard(&replicas).unwrap();
    for len in 0..50 {
        let outcome = pair.client.call(&shard, ECHO, pattern(len)).await;
        assert_eq!(outcome.into_result().unwrap(), pattern(len));
    }
}

#[tokio::test]
async fn a_write_is_not_run_again_by_a_restarted_server() {
    const HANG: Method<bool, ()> = Method::write("test", "hang");
    let runs = Arc::new(AtomicU64::new(0));
    let service = || {
        let runs = Arc::clone(&runs);
        Service::new("test").handle_async(HANG, move |_, hangs| {
            runs.fetch_add(1, SeqCst);
            async move { if hangs { std::future::pending().await } else { Ok(()) } }
        })
    };
    let Pair { server, client, shard, caller: _caller } = Pair::new(service());
    let write = client.call(&shard, HANG, true);
    wait_until("the write has run", || runs.load(SeqCst) == 1);

    let listen = server.address();
    drop(server);
    let _server = rebind(|| Host::bind(Config { listen, ..config() })).service(service()).start();
    assert_eq!(write.await, Outcome::Timeout);
    assert_eq!(client.call(&shard, HANG, false).await, Outcome::Response(Ok(())));
    assert_eq!(runs.load(SeqCst), 2);
}

/// A caller whose server has stopped. Another test's host may get that port, and cannot answer.
fn bereft() -> (oncue::Host, oncue::Client, oncue::Shard) {
    let config = oncue::Config { secret: oncue::Secret::generate(), ..crate::config() };
    let Pair { caller, client, shard, .. } = Pair::with(config, [echo()]);
    (caller, client, shard)
}

#[tokio::test]
async fn calls_end_when_nobody_answers_and_when_their_host_stops() {
    let (_caller, client, shard) = bereft();
    let patient = client.with_timeout(std::time::Duration::from_secs(5));
    let [small, large] = [1, 9000].map(|bytes| patient.call(&shard, ECHO, pattern(bytes)));
    assert_eq!(small.await, Outcome::Timeout);
    // This one cannot have run, since its last byte has never left.
    assert_eq!(large.await, Outcome::Busy(Refusal::Unreachable));

    // A stall can take all of the default 20 ms. The request has then not left, so the caller
    // rightly says that it has not run.
    let give_up_at = oncue::now() + crate::PATIENCE;
    let (caller, client, shard) = loop {
        let (caller, client, shard) = bereft();
        match caller.client().call(&shard, ECHO, pattern(1)).await {
            Outcome::Timeout => break (caller, client, shard),
            Outcome::Busy(Refusal::CallerOverloaded) => {}
            other => panic!("{other:?}"),
        }
        assert!(oncue::now() < give_up_at, "it is always refused");
    };
    let open = client.call(&shard, ECHO, pattern(1));
    drop(caller);
    assert_eq!(open.await, Outcome::Timeout);
    assert_eq!(client.call(&shard, ECHO, pattern(1)).await, Outcome::Busy(Refusal::Stopped));
}

#[tokio::test]
async fn a_read_gets_past_five_dead_replicas() {
    let pair = Pair::new(echo());
    for _ in 0..20 {
        // New ones each time, so that the caller has not learned to avoid them.
        let dead = [(); 5].map(|()| std::net::UdpSocket::bind("127.0.0.1:0").unwrap());
        let dead_addresses = dead.iter().map(|socket| socket.local_addr().unwrap());
        let replicas = Vec::from_iter(dead_addresses.chain([pair.server.address()]));
        let call = pair.client.call(&pair.client.shard(&replicas).unwrap(), ECHO, pattern(10));
        assert_eq!(call.await.into_result().unwrap(), pattern(10));
    }
}

#[tokio::test]
async fn a_deadline_takes_the_place_of_the_default_timeout_but_not_of_a_chosen_one() {
    let pair = Pair::new(Service::new("test").handle_async(ECHO, |_, request| async {
        tokio::time::sleep(std::time::Duration::from_millis(200)).await;
        Ok(request)
    }));
    let (client, deadline) = (pair.caller.client(), oncue::now() + crate::PATIENCE);
    let is_answered = |outcome: Outcome<_>| outcome.into_result().is_ok();
    let call = |client: oncue::Client| client.call(&pair.shard, ECHO, pattern(1));
    assert!(!is_answered(call(client.clone()).await));
    assert!(is_answered(call(client.with_deadline(deadline)).await));
    let hurried = client.with_timeout(client.timeout());
    assert!(!is_answered(call(hurried.with_deadline(deadline)).await));

    for (client, is_honoured) in [(client, true), (hurried, false)] {
        let mut page = client.page();
        let handle = page.call(&pair.shard, ECHO, pattern(1));
        page.until(deadline).await;
        assert_eq!(is_answered(page.take(handle).outcome), is_honoured);
    }
}
