//! OpenTelemetry's spans. A process has one tracer, so this is one test.

use std::collections::BTreeMap;
use std::sync::mpsc;
use std::time::Duration;

use futures_lite::future::block_on;
use oncue::{Config, Failure, Host, Method, Part, Service, Trace};
use opentelemetry::trace::{SpanKind, Status, Tracer, TracerProvider};
use opentelemetry_sdk::error::OTelSdkResult;
use opentelemetry_sdk::trace::{SdkTracer, SdkTracerProvider, SpanData, SpanExporter};

const PATIENCE: Duration = Duration::from_secs(30);
/// Writes, so that each handler runs once.
const OUTER: Method<(), ()> = Method::write("test", "outer");
const INNER: Method<(), ()> = Method::write("test", "inner");
const EVEN: Method<u32, ()> = Method::write("test", "even").batched();
/// A read, so that it leaves a silent replica.
const READ: Method<(), ()> = Method::read("test", "read");

#[derive(Debug)]
struct Exporter(mpsc::Sender<SpanData>);

impl SpanExporter for Exporter {
    async fn export(&self, spans: Vec<SpanData>) -> OTelSdkResult {
        spans.into_iter().for_each(|span| self.0.send(span).unwrap());
        Ok(())
    }
}

fn path_of(span: &SpanData, all: &[SpanData]) -> String {
    let parent = all.iter().find(|it| it.span_context.span_id() == span.parent_span_id);
    let mark = if matches!(span.status, Status::Error { .. }) { "!" } else { "" };
    let own = format!("{:?} {}{mark}", span.span_kind, span.name).replace("Internal ", "");
    parent.map_or(own.clone(), |parent| format!("{} > {own}", path_of(parent, all)))
}

#[test]
fn a_sampled_page_is_one_tree_of_spans_and_another_has_none() {
    let (sender, ended) = mpsc::channel();
    let provider = SdkTracerProvider::builder().with_simple_exporter(Exporter(sender)).build();
    oncue_operate::record_spans(&provider).unwrap();
    assert!(oncue_operate::record_spans(&provider).is_err());

    let config = Config { core_wait_max: PATIENCE, ..Config::new(([127, 0, 0, 1], 0).into()) };
    let (binding, tracer) = (Host::bind(config).unwrap(), provider.tracer("test"));
    let (own_tracer, shard) =
        (tracer.clone(), binding.client().shard(&[binding.address()]).unwrap());
    let own_shard = shard.clone();
    let service = Service::new("test")
        .handle(INNER, move |_, ()| own_tracer.in_span("own", |_| Err(Failure::Error("no".into()))))
        .handle(READ, |_, ()| Ok(()))
        .handle_batch(EVEN, 3, |_, numbers| {
            let judge = |it| if it % 2 == 0 { Ok(()) } else { Err(Failure::Error("odd".into())) };
            numbers.into_iter().map(judge).collect()
        })
        .handle_async(OUTER, move |context, ()| {
            let call = context.client().call(&own_shard, INNER, ());
            async { call.await.into_result().or(Ok(())) }
        });
    let host = binding.service(service).start().unwrap();
    let client = host.client().with_timeout(PATIENCE);

    tracer.in_span("view", |_| block_on(client.fan_out(OUTER, [(&shard, ()); 3])));
    for client in [client.with_trace(Trace::new(1, 2, 0)), client] {
        block_on(client.fan_out(OUTER, [(&shard, ())]));
    }

    let (spans, mut paths) = (Vec::from_iter(ended.try_iter()), BTreeMap::new());
    spans.iter().for_each(|span| *paths.entry(path_of(span, &spans)).or_insert(0) += 1);
    // The program's own sampler takes the spans that it starts in the pages that were not sampled.
    let mut expected = vec![("own".to_owned(), 2), ("view".into(), 1), ("view > page".into(), 1)];
    for step in [
        "Client test/outer",
        "Server test/outer",
        "Client test/inner!",
        "Server test/inner!",
        "own",
    ] {
        expected.push((format!("{} > {step}", expected.last().unwrap().0), 3));
    }
    assert_eq!(Vec::from_iter(paths), expected);

    // Each call of a batch has its own spans, as if it had gone alone.
    let client = host.client().with_timeout(PATIENCE);
    tracer.in_span("view", |_| block_on(client.fan_out(EVEN, (0..6).map(|it| (&shard, it)))));
    let spans = Vec::from_iter(ended.try_iter());
    let mut paths = Vec::from_iter(spans.iter().map(|span| path_of(span, &spans)));
    paths.retain(|path| path.contains("Server"));
    paths.sort();
    let path = |mark| format!("view > page > Client test/even{mark} > Server test/even{mark}");
    assert_eq!(paths, ["", "", "", "!", "!", "!"].map(path));
    check_places((&host, &client), &tracer, &ended);
}

/// A call names its shard and replicas, and its handler the one that ran it.
fn check_places(
    (host, client): (&Host, &oncue::Client),
    tracer: &SdkTracer,
    ended: &mpsc::Receiver<SpanData>,
) {
    let silent = std::net::UdpSocket::bind("127.0.0.1:0").unwrap();
    let replicas = [host.address(), silent.local_addr().unwrap()];
    let part = Part::new("test", 4, 3);
    let _serving = oncue::Serving::new(host.address(), "test", 4, [3].into());
    let shard = client.shard(&replicas).unwrap().asking_for(part);
    tracer.in_span("view", |_| block_on(client.call(&shard, READ, ()))).into_result().unwrap();
    let spans = Vec::from_iter(ended.try_iter());
    let noted = |kind, key| {
        let span = spans.iter().find(|it| it.span_kind == kind).unwrap();
        span.attributes.iter().find(|it| it.key.as_str() == key).unwrap().value.to_string()
    };
    assert_eq!(noted(SpanKind::Client, "oncue.shard"), "3");
    assert!(
        replicas
            .iter()
            .all(|it| noted(SpanKind::Client, "oncue.servers").contains(&it.to_string()))
    );
    let server = ["server.address", "server.port"].map(|key| noted(SpanKind::Server, key));
    assert_eq!(server.join(":"), host.address().to_string());
}
