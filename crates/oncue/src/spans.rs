//! Spans for the pages, calls and handlers of a trace that is sampled.
//!
//! Every way in first asks whether the process has a tracer, and then whether the trace is sampled.
//! Nothing else is done for any other call.

use std::collections::HashMap;
use std::future::poll_fn;
use std::net::SocketAddr;
use std::sync::{Arc, OnceLock};

use oncue_host::Started;
use oncue_proto::{Answer, Call};
use parking_lot::Mutex;

use crate::context::Entrance;
use crate::{Buffer, Error, ErrorCode, Outcome, Part, Sink, Trace, Unanswered, trailer};

static TRACER: OnceLock<Box<dyn Tracer>> = OnceLock::new();

/// Records spans. `oncue_operate::record_spans` sets one for OpenTelemetry.
///
/// It and its spans are used on the host's cores, so they must not block.
pub trait Tracer: Send + Sync {
    /// The program's own span on this thread, if there is one and it is sampled. It is the parent
    /// of the pages and calls whose client has no trace.
    fn current(&self) -> Option<Trace>;

    /// Starts a child of `parent`.
    fn start(&self, subject: SpanSubject<'_>, parent: &Trace) -> Box<dyn Span>;
}

/// What a span is of. A call and a handler have the names of their service and their method.
#[derive(Clone, Copy, Debug)]
pub enum SpanSubject<'a> {
    /// A [`Page`](crate::Page), until it is dropped.
    Page,
    /// A call, with all its attempts.
    Call([&'a str; 2]),
    /// One run of a handler.
    Handler([&'a str; 2]),
}

/// A span, which ends when it is dropped.
pub trait Span: Send + Sync {
    /// The context of its children.
    fn trace(&self) -> Trace;

    /// Marks it as failed.
    fn fail(&self, why: &str);

    /// Says where it ran, or may have: a call has the addresses of its replicas, and a handler
    /// those of its host. A call also has its shard, if its service was found by name.
    fn locate(&self, _servers: &[SocketAddr], _shard: Option<u32>) {}

    /// Calls `run` once, as this thread's current span.
    fn enter(&self, run: &mut dyn FnMut());
}

/// Has `tracer` record this process's pages, calls and handlers, where their trace is sampled.
pub fn set_tracer(tracer: impl Tracer + 'static) -> Result<(), Error> {
    let again = |_| Error::Invalid("this process records spans already; ask for that once".into());
    TRACER.set(Box::new(tracer)).map_err(again)
}

/// The tracer and the parent for what a client with this `trace` starts, if that is recorded.
#[inline]
fn sampled(trace: Option<&Trace>) -> Option<(&'static dyn Tracer, Trace)> {
    let tracer = &**TRACER.get()?;
    let parent = trace.map_or_else(|| tracer.current(), |it| it.is_sampled().then(|| it.clone()));
    Some((tracer, parent?))
}

/// The span of a page.
pub(crate) struct PageSpan {
    tracer: &'static dyn Tracer,
    parent: Trace,
    span: Box<dyn Span>,
}

impl PageSpan {
    /// Starts one if the page is sampled, and makes it the parent in its client's `trace`.
    #[inline]
    pub(crate) fn start(trace: &mut Option<Arc<Trace>>) -> Option<Box<Self>> {
        let (tracer, parent) = sampled(trace.as_deref())?;
        let span = tracer.start(SpanSubject::Page, &parent);
        *trace = Some(span.trace().into());
        Some(Box::new(Self { tracer, parent, span }))
    }

    /// Gives each of a round's `calls` a span, which the sink that is returned ends.
    pub(crate) fn watch(&self, calls: &mut [(Call, u64)], sink: Arc<dyn Sink>) -> Arc<dyn Sink> {
        // A call that another client has added keeps a parent of that one's choosing.
        let choose = |own: Option<Trace>| {
            own.filter(|it| *it != self.parent).unwrap_or_else(|| self.span.trace())
        };
        let open = calls.iter_mut().map(|(call, token)| (*token, start(self.tracer, call, choose)));
        Arc::new(Watched { open: Mutex::new(open.collect()), sink })
    }
}

/// The same for a single call, if it is sampled.
#[inline]
pub(crate) fn watch(
    trace: Option<&Trace>,
    (call, token): (&mut Call, u64),
    sink: Arc<dyn Sink>,
) -> Arc<dyn Sink> {
    let Some((tracer, parent)) = sampled(trace) else { return sink };
    Arc::new(Watched { open: Mutex::new([(token, start(tracer, call, |_| parent))].into()), sink })
}

/// Starts a call's span, which takes the place of the trace in its trailer.
#[cold]
fn start(
    tracer: &dyn Tracer,
    call: &mut Call,
    parent: impl FnOnce(Option<Trace>) -> Trace,
) -> Box<dyn Span> {
    let trailer = call.is_traced.then(|| trailer::split(&mut call.payload));
    let (own, part) = trailer.flatten().unwrap_or_default();
    let name = oncue_host::method_name(call.method);
    let name = name.as_deref().map_or(["?"; 2], |name| name.each_ref().map(String::as_str));
    let span = tracer.start(SpanSubject::Call(name), &parent(own));
    span.locate(&Vec::from_iter(call.replicas.addresses()), part.map(Part::number));
    call.is_traced = trailer::append(&mut call.payload, Some(&span.trace()), part);
    span
}

/// Ends each call's span, and passes its outcome on.
struct Watched {
    open: Mutex<HashMap<u64, Box<dyn Span>>>,
    sink: Arc<dyn Sink>,
}

impl Sink for Watched {
    fn finish(&self, token: u64, outcome: Outcome<Buffer>) {
        let span = self.open.lock().remove(&token);
        if let Some(span) = span {
            match &outcome {
                Outcome::Response(Ok(_)) => {}
                Outcome::Response(Err(error)) => span.fail(&error.message),
                Outcome::Busy(why) => span.fail(&Unanswered::Busy(*why).to_string()),
                Outcome::Timeout => span.fail("the call timed out, or was given up"),
            }
        }
        self.sink.finish(token, outcome);
    }
}

/// Calls a handler with its request's `trace`, within a span if that is sampled.
#[inline]
pub(crate) fn handle(
    entrance: &Entrance,
    trace: Option<Trace>,
    handler: impl FnOnce(Option<Trace>) -> Started,
) -> Started {
    let Some(span) = start_handler(entrance, trace.as_ref()) else { return handler(trace) };
    let judged = |span: &dyn Span, answer| {
        judge(span, &answer);
        answer
    };
    let mut future = match within(&*span, || handler(Some(span.trace()))) {
        Started::Done(answer) => return Started::Done(judged(&*span, answer)),
        Started::Later(future) => future,
        Started::Divided(work) => work.on_one_core(),
    };
    Started::Later(Box::pin(poll_fn(move |context| {
        within(&*span, || future.as_mut().poll(context)).map(|answer| judged(&*span, answer))
    })))
}

/// The spans of the calls that one run of a handler has, each with its call's place among those.
#[derive(Default)]
pub(crate) struct SliceSpans(Vec<(usize, Box<dyn Span>)>);

impl SliceSpans {
    /// Starts one if the call is sampled. Returns the trace that its handler should have.
    pub(crate) fn add(
        &mut self,
        entrance: &Entrance,
        place: usize,
        trace: Option<Trace>,
    ) -> Option<Trace> {
        let Some(span) = start_handler(entrance, trace.as_ref()) else { return trace };
        let trace = span.trace();
        self.0.push((place, span));
        Some(trace)
    }

    /// Calls `run` within the first.
    pub(crate) fn within<T>(&self, run: impl FnOnce() -> T) -> T {
        match self.0.first() {
            Some((_, span)) => within(&**span, run),
            None => run(),
        }
    }

    pub(crate) fn end(self, answers: &[Answer]) {
        self.0.into_iter().for_each(|(place, span)| judge(&*span, &answers[place]));
    }
}

#[inline]
fn start_handler(entrance: &Entrance, trace: Option<&Trace>) -> Option<Box<dyn Span>> {
    let parent = trace.filter(|it| it.is_sampled())?;
    let span = TRACER.get()?.start(SpanSubject::Handler(entrance.name), parent);
    span.locate(&entrance.addressee.addresses(), None);
    Some(span)
}

fn within<T>(span: &dyn Span, run: impl FnOnce() -> T) -> T {
    let (mut run, mut result) = (Some(run), None);
    span.enter(&mut || result = run.take().map(|run| run()));
    result.expect("a span runs what it is given, once")
}

fn judge(span: &dyn Span, answer: &Answer) {
    let failure = match answer {
        Answer::Response(status, _) => ErrorCode::of(*status).map(ErrorCode::name),
        Answer::Failed(code, _) => Some(code.name()),
        Answer::Busy | Answer::Declined => Some("declined"),
    };
    failure.inspect(|why| span.fail(why));
}
