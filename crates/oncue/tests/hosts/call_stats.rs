//! A caller's figures for each method that it calls.

use std::collections::BTreeMap;
use std::future::pending;

use oncue::{CallStats, Failure, MESSAGE_BYTES_MAX, Outcome, Refusal};
use oncue_testing::wait_until;

use super::*;

fn stats_of(host: &Host, method: &str) -> CallStats {
    host.stats().calls.into_iter().find(|it| it.method == method).unwrap_or_default()
}

fn counts<const N: usize>(counts: [(&str, u64); N]) -> BTreeMap<String, u64> {
    counts.map(|(name, count)| (name.into(), count)).into()
}

#[tokio::test]
async fn a_caller_counts_each_call_once_by_its_method_and_its_outcome() {
    const ASK: Method<String, ()> = Method::read("test", "ask");
    let pair = Pair::new(echo().handle_async(ASK, async |_, what| match &*what {
        "fail" => Err(Failure::Error("as asked".into())),
        "decline" => Err(Failure::Busy),
        _ => pending().await,
    }));
    let ask = |client: &Client, what: &str| client.call(&pair.shard, ASK, what.into());
    pair.client.fan_out(ECHO, (0..300).map(|len| (&pair.shard, pattern(len)))).await;
    for what in ["fail", &"x".repeat(MESSAGE_BYTES_MAX)] {
        assert!(matches!(ask(&pair.client, what).await, Outcome::Response(Err(_))));
    }
    assert_eq!(ask(&pair.client, "decline").await, Outcome::Busy(Refusal::Declined));
    let timeout = Duration::from_millis(500);
    for hasty in [pair.client.with_timeout(timeout), pair.client.with_deadline(oncue::now())] {
        assert_eq!(ask(&hasty, "wait").await, Outcome::Timeout);
    }
    drop(ask(&pair.client, "wait"));
    wait_until("the dropped call has ended", || stats_of(&pair.caller, "ask").cancelled == 1);

    let (echoes, asked) = (stats_of(&pair.caller, "echo"), stats_of(&pair.caller, "ask"));
    assert_eq!((&*echoes.service, echoes.responses, echoes.timeouts), ("test", 300, 0));
    assert_eq!(echoes.latency.counts.iter().sum::<u64>(), 300);
    assert_eq!((asked.responses, asked.timeouts), (2, 2));
    assert_eq!(asked.errors, counts([("INTERNAL", 1), ("RESOURCE_EXHAUSTED", 1)]));
    assert_eq!(asked.busy, counts([("declined", 1)]));
    assert!(Duration::from_nanos(asked.latency.sum_ns) >= timeout);
    assert_eq!(pair.server.stats().calls, []);
}

#[tokio::test]
async fn names_that_outsiders_may_choose_share_one_row() {
    let pair = Pair::new(echo());
    for number in 0..50 {
        let method = RawMethod::raw_to_call("test", &number.to_string(), false);
        let _ = pair.client.call(&pair.shard, method, Buffer::new()).await;
    }
    assert_eq!(pair.caller.stats().calls.len(), 1);
    assert_eq!(stats_of(&pair.caller, "?").errors, counts([("UNIMPLEMENTED", 50)]));
}
