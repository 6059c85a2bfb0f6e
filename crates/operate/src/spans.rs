//! oncue's spans as OpenTelemetry's.

use std::net::SocketAddr;

use oncue::{Error, SpanSubject, Trace};
use opentelemetry::trace::{
    SpanBuilder, SpanContext, SpanKind, Status, TraceContextExt, TraceFlags, Tracer, TracerProvider,
};
use opentelemetry::{Context, KeyValue, StringValue, Value};

/// Gives `provider` a span for each page, call and handler of this process whose trace is sampled.
///
/// The parent of a page or a call is its client's [trace](oncue::Client::with_trace), or else the
/// current span. Spans end on the host's cores, so give the provider a batch exporter.
pub fn record_spans<Provider>(provider: &Provider) -> Result<(), Error>
where
    Provider: TracerProvider<Tracer: Tracer<Span: Send + Sync + 'static> + Send + Sync + 'static>,
{
    oncue::set_tracer(Recorder(provider.tracer("oncue")))
}

struct Recorder<Theirs>(Theirs);

impl<Theirs: Tracer<Span: Send + Sync + 'static> + Send + Sync> oncue::Tracer for Recorder<Theirs> {
    fn current(&self) -> Option<Trace> {
        Context::map_current(|it| it.span().span_context().is_sampled().then(|| trace_of(it)))
    }

    fn start(&self, subject: SpanSubject<'_>, parent: &Trace) -> Box<dyn oncue::Span> {
        let builder = match subject {
            SpanSubject::Page => SpanBuilder::from_name("page"),
            SpanSubject::Call(name) => of_method(name).with_kind(SpanKind::Client),
            SpanSubject::Handler(name) => of_method(name).with_kind(SpanKind::Server),
        };
        let parent = Context::new().with_remote_span_context(SpanContext::new(
            parent.trace_id.into(),
            parent.parent_id.into(),
            TraceFlags::new(parent.flags),
            matches!(subject, SpanSubject::Handler(_)),
            parent.state().parse().unwrap_or_default(),
        ));
        Box::new(Span(parent.with_span(self.0.build_with_context(builder, &parent))))
    }
}

fn of_method([service, method]: [&str; 2]) -> SpanBuilder {
    SpanBuilder::from_name(format!("{service}/{method}")).with_attributes([
        KeyValue::new("rpc.system", "oncue"),
        KeyValue::new("rpc.service", service.to_owned()),
        KeyValue::new("rpc.method", method.to_owned()),
    ])
}

fn trace_of(context: &Context) -> Trace {
    let span = context.span();
    let span = span.span_context();
    let trace_id = u128::from_be_bytes(span.trace_id().to_bytes());
    Trace::new(trace_id, u64::from_be_bytes(span.span_id().to_bytes()), span.trace_flags().to_u8())
        .with_state(&span.trace_state().header())
}

struct Span(Context);

impl oncue::Span for Span {
    fn trace(&self) -> Trace {
        trace_of(&self.0)
    }

    fn fail(&self, why: &str) {
        self.0.span().set_status(Status::error(why.to_owned()));
    }

    fn locate(&self, servers: &[SocketAddr], shard: Option<u32>) {
        let span = self.0.span();
        span.set_attributes(shard.map(|it| KeyValue::new("oncue.shard", i64::from(it))));
        if let [server] = servers {
            span.set_attribute(KeyValue::new("server.address", server.ip().to_string()));
            span.set_attribute(KeyValue::new("server.port", i64::from(server.port())));
        } else {
            let all: Vec<StringValue> = servers.iter().map(|it| it.to_string().into()).collect();
            span.set_attribute(KeyValue::new("oncue.servers", Value::Array(all.into())));
        }
    }

    fn enter(&self, run: &mut dyn FnMut()) {
        let _current = self.0.clone().attach();
        run();
    }
}

/// A task that a handler has spawned may keep its context for much longer.
impl Drop for Span {
    fn drop(&mut self) {
        self.0.span().end();
    }
}
