//! Reads that run on the core that read them.

use oncue::{ErrorKind, Outcome};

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
