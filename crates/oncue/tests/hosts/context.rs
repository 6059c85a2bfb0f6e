//! What passes from a call to the calls that its handler makes, and through middleware.

use std::time::Duration;

use oncue::{Context, ErrorKind, Host, MESSAGE_BYTES_MAX, Method, Service, Trace, Unanswered};
use tower::{ServiceBuilder, ServiceExt};

use crate::{ECHO, Pair, config, echo, pattern};

const OUTER: Method<(), String> = Method::read("test", "outer");
const INNER: Method<(), String> = Method::read("test", "inner");

pub(crate) fn trace() -> Trace {
    Trace::new(0xabc << 100, 7, 1).with_state("a=1,b=2")
}

/// The seconds left, to the nearest ten, and the trace context.
pub(crate) fn describe(context: &Context) -> String {
    let left = (context.deadline() - oncue::now()).as_secs_f64();
    format!("{} {:?}", (left / 10.0).round() * 10.0, context.trace())
}

#[tokio::test]
async fn deadlines_and_traces_pass_through_nested_calls() {
    let inner = Service::new("test").handle(INNER, |context, ()| Ok(describe(context)));
    let inner = Host::bind(config()).unwrap().service(inner).start().unwrap();
    let address = inner.address();
    let pair = Pair::new(Service::new("test").handle_async(OUTER, move |context, ()| async move {
        let client = context.client();
        Ok(client.call(&client.shard(&[address]).unwrap(), INNER, ()).await.into_result()?)
    }));
    let traced = pair.client.with_trace(trace()).with_timeout(Duration::from_secs(50));
    let seen = traced.call(&pair.shard, OUTER, ()).await.into_result().unwrap();
    assert_eq!(seen, format!("50 {:?}", Some(trace())));
    assert_eq!(pair.client.call(&pair.shard, OUTER, ()).await.into_result().unwrap(), "30 None");
}

#[tokio::test]
async fn a_trace_leaves_a_request_of_any_size_as_it_was() {
    let pair = Pair::new(echo());
    let client = pair.client.with_trace(trace());
    for len in [0, 600, 5000, MESSAGE_BYTES_MAX - 34, MESSAGE_BYTES_MAX] {
        let echoed = client.call(&pair.shard, ECHO, pattern(len)).await.into_result();
        assert_eq!(echoed.unwrap(), pattern(len));
    }
}

#[tokio::test]
async fn an_endpoint_works_under_towers_middleware() {
    let pair = Pair::new(echo());
    let endpoint = pair.client.endpoint(&pair.shard, ECHO);
    let service = ServiceBuilder::new().concurrency_limit(1).map_request(pattern).service(endpoint);
    assert_eq!(service.clone().oneshot(9).await, Ok(pattern(9)));
    let failed = service.oneshot(MESSAGE_BYTES_MAX + 1).await;
    assert!(matches!(failed, Err(Unanswered::Error(error)) if error.kind == ErrorKind::TooLarge));
}
