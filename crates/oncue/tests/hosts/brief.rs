//! Reads that run on the core that read them.

use std::sync::{Arc, mpsc};

use oncue::{ErrorKind, Outcome, Prefetch};

use super::*;

const ASK: Method<u32, u32> = Method::read("test", "ask");
const WAITS: u32 = 1;
const PANICS: u32 = 2;
const YIELDS: u32 = 3;

/// Calls until the server has just run a read at once. Batches make a read cheap on any machine.
async fn train(pair: &Pair) {
    for _ in 0..10_000 {
        let before = pair.server.stats().brief_reads;
        let outcomes = pair.client.fan_out(ASK, (0..10).map(|_| (&pair.shard, 0))).await;
        assert!(outcomes.iter().all(|outcome| *outcome == Outcome::Response(Ok(0))));
        if pair.server.stats().brief_reads == before + 10 {
            return;
        }
    }
    panic!("no batch was run at once");
}

#[tokio::test]
async fn a_brief_read_that_turns_out_to_wait_or_panic_ends_as_any_other_does() {
    let pair = Pair::new(Service::new("test").handle_async(ASK, move |context, what| async move {
        match what {
            WAITS => tokio::time::sleep(Duration::from_millis(30)).await,
            PANICS => panic!("as asked"),
            YIELDS => context.yield_now().await,
            _ => {}
        }
        Ok(what)
    }));
    let client = pair.client.with_hedging(false);
    for what in [WAITS, YIELDS] {
        train(&pair).await;
        assert_eq!(client.call(&pair.shard, ASK, what).await, Outcome::Response(Ok(what)));
    }
    train(&pair).await;
    let outcome = client.call(&pair.shard, ASK, PANICS).await;
    assert!(matches!(outcome, Outcome::Response(Err(error)) if error.kind == ErrorKind::Panicked));
    assert!(pair.server.drain(PATIENCE));
}

#[tokio::test]
async fn brief_reads_are_counted_and_charged_to_their_service() {
    let pair = Pair::new(Service::new("test").handle(ASK, |_, what| Ok(what)));
    train(&pair).await;
    let before = pair.server.stats().services.remove(0);
    train(&pair).await;
    train(&pair).await;
    let after = pair.server.stats().services.remove(0);
    assert!(after.answered >= before.answered + 20 && after.used_ns > before.used_ns);
}

#[tokio::test]
async fn a_prefetch_is_shown_its_own_reads_of_two_services_together_and_its_panic_costs_none() {
    const OTHER: RawMethod = Method::raw_read("other", "echo");
    const APART: RawMethod = Method::raw_read("other", "apart");
    let (sender, shown) = mpsc::channel();
    let prefetch: Prefetch = Arc::new(move |requests| {
        sender.send(String::from_utf8(requests.concat()).unwrap()).unwrap();
        panic!("as the test wants");
    });
    let other = Service::new("other").handle(APART, |_, it| Ok(it)).handle(OTHER, |_, it| Ok(it));
    let services = [echo().prefetching(ECHO, prefetch.clone()), other.prefetching(OTHER, prefetch)];
    let pair = Pair::with(config(), services);
    for _ in 0..10_000 {
        let mut page = pair.client.page();
        let calls = [(ECHO, b"e"), (APART, b"a"), (OTHER, b"o")].repeat(3).into_iter();
        let calls = Vec::from_iter(
            calls.map(|(method, it)| (page.call(&pair.shard, method, it[..].into()), it)),
        );
        page.all().await;
        for (handle, request) in calls {
            assert_eq!(page.take(handle).outcome.into_result(), Ok(request[..].into()));
        }
        for letters in shown.try_iter() {
            assert!(letters.len() > 1 && !letters.contains('a'), "{letters}");
            if letters.contains('e') && letters.contains('o') {
                return;
            }
        }
    }
    panic!("no reads of both were run in one turn");
}
