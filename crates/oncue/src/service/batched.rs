//! Handlers that take several calls at once.

use std::sync::Arc;

use oncue_host::{Handler, Started};
use oncue_proto::{Answer, Status};
use oncue_sched::MethodSpec;

use super::{Service, answer, decode};
use crate::batch::SUFFIX;
use crate::batch::serving::{Batches, SliceHandler};
use crate::batch::tally::Tally;
use crate::context::Entrance;
use crate::{BATCH_CALLS_MAX, Buffer, Context, Error, Failure, Method};

type Results<Response> = Vec<Result<Response, Failure>>;

/// A method that takes batches, before its host has started.
pub(super) struct Batched {
    pub(super) method: MethodSpec,
    is_declared: bool,
    size: usize,
    handler: SliceHandler,
    tally: Arc<Tally>,
}

impl Batched {
    pub(super) fn check(&self, service: &str) -> Result<(), Error> {
        let (name, size) = (self.method.name, self.size);
        let fault = if !self.is_declared {
            "would get no batches; add `.batched()` to the method".into()
        } else if !(1..=BATCH_CALLS_MAX).contains(&size) {
            format!("takes {size} calls at once; give 1 to {BATCH_CALLS_MAX}")
        } else {
            return Ok(());
        };
        Err(Error::Invalid(format!("the handler of {service}/{name} {fault}")))
    }

    /// The method that its batches call.
    pub(super) fn spec(&self) -> MethodSpec {
        MethodSpec { name: [self.method.name, SUFFIX].concat().leak(), ..self.method }
    }

    pub(super) fn bind(self, entrance: Entrance, cores: usize) -> Handler {
        let Self { size, handler, tally, .. } = self;
        let batches = Batches::new(entrance, (handler, size), cores, tally);
        Box::new(move |request| batches.start(request))
    }
}

impl Service {
    /// Answers a [batched](Method::batched) `method` with a function that takes from one to `size`
    /// requests, and gives a result for each, in their order. It must not block.
    ///
    /// A larger batch is cut up, and the host's cores run its slices at once. Choose a size that
    /// takes up to about 200 µs, since the function keeps its core from all other requests.
    ///
    /// If it panics, or gives another number of results, each of its calls gets an error.
    ///
    /// ```
    /// use oncue::{Method, Service};
    ///
    /// const SCORE: Method<u64, f32> = Method::read("rank", "score").batched();
    /// # fn run_model(ads: &[u64]) -> Vec<f32> { vec![0.0; ads.len()] }
    ///
    /// let rank = Service::new("rank")
    ///     .handle_batch(SCORE, 16, |_, ads| run_model(&ads).into_iter().map(Ok).collect());
    /// ```
    pub fn handle_batch<Request: 'static, Response: 'static>(
        self,
        method: Method<Request, Response>,
        size: usize,
        handler: impl Fn(&Context, Vec<Request>) -> Results<Response> + Send + Sync + 'static,
    ) -> Self {
        let handler = Arc::new(handler);
        let for_one = Arc::clone(&handler);
        let for_slice = move |context: &Context, payloads| {
            let (slice, requests) = Slice::decode(method, payloads);
            slice.answer(if requests.is_empty() { Vec::new() } else { handler(context, requests) })
        };
        self.add_batched(method, size, SliceHandler::Plain(Box::new(for_slice)))
            .add(method, move |context, request| {
                Started::Done(only(method, for_one(&context, vec![request])))
            })
    }

    /// The same with a future, as in [`Self::handle_async`]. It is for a model that runs on other
    /// threads or on another device. Callers learn to send batches of no more than `size`, and each
    /// batch takes one of the service's [slots](Self::slots).
    pub fn handle_batch_async<Request: 'static, Response: 'static, Answering>(
        self,
        method: Method<Request, Response>,
        size: usize,
        handler: impl Fn(Context, Vec<Request>) -> Answering + Send + Sync + 'static,
    ) -> Self
    where
        Answering: Future<Output = Results<Response>> + Send + 'static,
    {
        let handler = Arc::new(handler);
        let for_one = Arc::clone(&handler);
        let for_slice = SliceHandler::Waiting(Box::new(move |context, payloads| {
            let (slice, requests) = Slice::decode(method, payloads);
            let answering = (!requests.is_empty()).then(|| handler(context, requests));
            Box::pin(async move {
                let Some(answering) = answering else { return slice.answer(Vec::new()) };
                slice.answer(answering.await)
            })
        }));
        self.add_batched(method, size, for_slice).add(method, move |context, request| {
            let answering = for_one(context, vec![request]);
            Started::Later(Box::pin(async move { only(method, answering.await) }))
        })
    }

    fn add_batched<Request, Response>(
        mut self,
        Method { name, is_write, is_batched: is_declared, .. }: Method<Request, Response>,
        size: usize,
        handler: SliceHandler,
    ) -> Self {
        let (method, tally) = (MethodSpec { name, is_write }, Tally::new([self.spec.name, name]));
        self.batched.push(Batched { method, is_declared, size, handler, tally });
        self
    }

    pub(crate) fn batch_tallies(&self) -> impl Iterator<Item = Arc<Tally>> {
        self.batched.iter().map(|it| Arc::clone(&it.tally))
    }
}

/// The calls that a handler is to have at once.
struct Slice<Request, Response> {
    method: Method<Request, Response>,
    calls: usize,
    /// Those whose requests could not be read, by their places, in order.
    unread: Vec<(usize, Answer)>,
}

impl<Request, Response> Slice<Request, Response> {
    fn decode(method: Method<Request, Response>, payloads: Vec<Buffer>) -> (Self, Vec<Request>) {
        let (calls, mut unread) = (payloads.len(), Vec::new());
        let read = |(place, it)| decode(method, it).map_err(|why| unread.push((place, why))).ok();
        let requests = payloads.into_iter().enumerate().filter_map(read).collect();
        (Self { method, calls, unread }, requests)
    }

    /// One answer for each call. With a result too many or too few, none can be trusted to be its
    /// own request's.
    fn answer(self, results: Results<Response>) -> Vec<Answer> {
        let Self { method, calls, unread } = self;
        let (asked, given) = (calls - unread.len(), results.len());
        let miscounted = || {
            let text = format!(
                "the handler of {method:?} gave {given} results for {asked} requests; give one each"
            );
            Answer::Response(Status::Panicked, text.into_bytes().into())
        };
        let mut answers = match given == asked {
            true => Vec::from_iter(results.into_iter().map(|it| answer(it, method.response))),
            false => Vec::from_iter((0..asked).map(|_| miscounted())),
        };
        unread.into_iter().for_each(|(place, answer)| answers.insert(place, answer));
        answers
    }
}

/// The answer to a call that came alone.
fn only<Request, Response>(
    method: Method<Request, Response>,
    results: Results<Response>,
) -> Answer {
    Slice { method, calls: 1, unread: Vec::new() }.answer(results).remove(0)
}
