//! Services and their handlers.

mod batched;
mod openings;
mod served;
mod streams;

use std::collections::{HashMap, HashSet};
use std::net::SocketAddr;
use std::sync::Arc;

use arc_swap::ArcSwap;
use oncue_host::{Access, Handler, Hosted, Need, Prefetch, Request as RawRequest, Started};
use oncue_proto::{Answer, MethodId, Status};
use oncue_sched::{MethodSpec, ServiceSpec};

use self::batched::Batched;
use self::streams::Offered;
pub(crate) use self::streams::Streams;
pub use self::streams::{Offer, Streaming};
use crate::context::Entrance;
use crate::method::Codec;
use crate::part::Addressee;
use crate::{Client, Context, Error, ErrorCode, Failure, Method, Part, RawMethod, Slots};

const ANY_WRITE: MethodSpec = MethodSpec { name: "*", is_write: true };

type Unbound = Box<dyn Fn(Context, crate::Buffer) -> Started + Send + Sync>;

/// Handlers that share a name, a queue and a share of a host's cores.
#[must_use = "a service does nothing until it is added to a host"]
pub struct Service {
    spec: ServiceSpec,
    handlers: Vec<Unbound>,
    /// The methods that also take batches.
    batched: Vec<Batched>,
    fallback: Option<Unbound>,
    /// The names of the methods whose handlers take gRPC's requests.
    enveloped: HashSet<&'static str>,
    slots: Option<Slots>,
    prefetch: Option<(&'static str, Prefetch)>,
    streams: Offered,
    /// By the method's name, where that is not what its kind needs.
    required: HashMap<&'static str, Access>,
    checks_own_access: bool,
    /// By the method's name, the least for which its handler checks.
    least_checked: HashMap<&'static str, Access>,
    /// A method that was declared for another service, to report at the start.
    stray: Option<String>,
}

impl Service {
    /// A service with no methods, and an even share of whatever cores are not guaranteed.
    pub fn new(name: &'static str) -> Self {
        let spec = ServiceSpec { name, guaranteed_cores: 0.0, methods: Vec::new() };
        Self {
            spec,
            handlers: Vec::new(),
            batched: Vec::new(),
            fallback: None,
            enveloped: HashSet::from([ANY_WRITE.name]),
            slots: None,
            prefetch: None,
            streams: Offered::default(),
            required: HashMap::new(),
            checks_own_access: false,
            least_checked: HashMap::new(),
            stray: None,
        }
    }

    // None by default. A guarantee keeps cores from a neighbour's long handlers: in simulation a
    // cache went from 99.81% answered to 100%, and that neighbour from 96.2% to 90.4%. It is off
    // because only the operator knows what each service is due. Set it for a quick service beside a
    // slow one. See journal/cores-and-lanes.md, "Long handlers".
    /// The cores that it gets however busy its neighbours are. It may use more while they are
    /// idle. If a host's guarantees add up to more than its cores, they shrink in proportion.
    pub fn guaranteed_cores(mut self, cores: f64) -> Self {
        self.spec.guaranteed_cores = cores;
        self
    }

    // None by default. Slots turn an overload of other threads from timeouts into `Busy`. They are
    // off because only the service knows how many calls those threads can work on. Set them
    // whenever handlers pass their work on. See journal/forwarding.md.
    /// How many calls it can have in progress, if its handlers pass their work to other threads or
    /// processes. Further calls then wait at their senders, go to another replica, or are `Busy`.
    ///
    /// Give a number, or [`Slots`] whose number you can change later.
    pub fn slots(self, slots: impl Into<Slots>) -> Self {
        Self { slots: Some(slots.into()), ..self }
    }

    /// Runs its handlers for every workload that may call this host. Each handler must then use
    /// [`Context::check_access`], with the name of what its request is about. A method
    /// that is named in [`Self::requiring`] still needs that access to this service.
    pub fn checking_its_own_access(self) -> Self {
        Self { checks_own_access: true, ..self }
    }

    /// Says that the handlers of these methods check for at least `access`, and never under the
    /// name of another of the host's services. A workload that has it for no other name is then
    /// denied before its call takes a place in a queue.
    #[doc(hidden)]
    pub fn checking_for<Request, Response>(
        mut self,
        access: Access,
        methods: &[Method<Request, Response>],
    ) -> Self {
        self.least_checked.extend(methods.iter().map(|method| (method.name, access)));
        self
    }

    /// Shows `prefetch` the requests of `method` that a core is about to run one after another,
    /// with those of any other service that has the same one. It may only warm the core's cache:
    /// their callers' access has yet to be checked, and they may be malformed.
    #[doc(hidden)]
    pub fn prefetching(self, method: RawMethod, prefetch: Prefetch) -> Self {
        Self { prefetch: Some((method.name, prefetch)), ..self }
    }

    /// Lets only the workloads that have `access` call `method`. Otherwise a read needs
    /// [`Access::Read`] and a write [`Access::Write`]. Under a shared secret all may call it.
    pub fn requiring<Request, Response>(
        mut self,
        method: Method<Request, Response>,
        access: Access,
    ) -> Self {
        if method.service != self.spec.name {
            self.stray = Some(format!("{method:?}"));
        }
        self.required.insert(method.name, access);
        self
    }

    /// Answers `method` with a function. It runs on a polling core, so it must not block.
    pub fn handle<Request: 'static, Response: 'static>(
        self,
        method: Method<Request, Response>,
        handler: impl Fn(&Context, Request) -> Result<Response, Failure> + Send + Sync + 'static,
    ) -> Self {
        if method.is_batched {
            return self.handle_batch(method, 1, move |context, requests| {
                requests.into_iter().map(|request| handler(context, request)).collect()
            });
        }
        self.add(method, move |context, request| {
            Started::Done(answer(handler(&context, request), method.response))
        })
    }

    /// Answers `method` with a future, which holds no core while it waits.
    ///
    /// The host's own cores poll it, and it may use tokio's timers, sockets and `spawn`. Those run
    /// on the multi-threaded runtime in which the host was started, or else on one of its own.
    ///
    /// Once its caller [has gone](Context::is_cancelled), a read's future is dropped where it next
    /// waits, and so are the calls that it has open. A write's runs to its end.
    pub fn handle_async<Request: 'static, Response: 'static, Answering>(
        self,
        method: Method<Request, Response>,
        handler: impl Fn(Context, Request) -> Answering + Send + Sync + 'static,
    ) -> Self
    where
        Answering: Future<Output = Result<Response, Failure>> + Send + 'static,
    {
        self.add(method, move |context, request| {
            let answering = handler(context, request);
            Started::Later(Box::pin(async move { answer(answering.await, method.response) }))
        })
    }

    /// The same, for a protocol such as gRPC, whose responses can report errors. One that comes
    /// with a code reaches its caller like any other, but the host counts it as failed.
    ///
    /// Only such a handler is given the requests of gRPC's clients.
    pub fn handle_with_code<Request: 'static, Response: 'static, Answering>(
        mut self,
        method: Method<Request, Response>,
        handler: impl Fn(Context, Request) -> Answering + Send + Sync + 'static,
    ) -> Self
    where
        Answering: Future<Output = Result<(Response, Option<ErrorCode>), Failure>> + Send + 'static,
    {
        self.enveloped.insert(method.name);
        self.add(method, move |context, request| {
            let (answering, codec) = (handler(context, request), method.response);
            Started::Later(Box::pin(async move {
                match answering.await {
                    Ok((response, Some(code))) => Answer::Failed(code, (codec.encode)(response)),
                    result => answer(result.map(|(response, _)| response), codec),
                }
            }))
        })
    }

    /// The same, for every write whose method has no handler of its own. The host has only a hash
    /// of that method's name, so the request must say what it is for.
    #[doc(hidden)]
    pub fn handle_any_write<Answering>(
        self,
        handler: impl Fn(Context, crate::Buffer) -> Answering + Send + Sync + 'static,
    ) -> Self
    where
        Answering:
            Future<Output = Result<(crate::Buffer, Option<ErrorCode>), Failure>> + Send + 'static,
    {
        let any = RawMethod::raw_write(self.spec.name, ANY_WRITE.name);
        let fallback = Self::new(self.spec.name).handle_with_code(any, handler).handlers.pop();
        Self { fallback, ..self }
    }

    fn add<Request: 'static, Response: 'static>(
        mut self,
        method: Method<Request, Response>,
        start: impl Fn(Context, Request) -> Started + Send + Sync + 'static,
    ) -> Self {
        if method.service != self.spec.name {
            self.stray = Some(format!("{method:?}"));
        }
        self.spec.methods.push(MethodSpec { name: method.name, is_write: method.is_write });
        self.handlers.push(Box::new(move |context, payload| {
            decode(method, payload).map_or_else(Started::Done, |request| start(context, request))
        }));
        self
    }

    pub(crate) fn name(&self) -> &'static str {
        self.spec.name
    }

    fn check_names(&self) -> Result<(), Error> {
        if let Some(method) = &self.stray {
            let name = self.spec.name;
            return Err(Error::Invalid(format!(
                "{method} was added to {name}; make the names agree"
            )));
        }
        self.batched.iter().try_for_each(|it| it.check(self.spec.name))?;
        let is_handled = |name| self.spec.methods.iter().any(|it| it.name == name);
        if let Some(name) = self.required.keys().find(|&&name| !is_handled(name)) {
            let service = self.spec.name;
            return Err(Error::Invalid(format!(
                "{service} restricts {name}, and has no such method; make the names agree"
            )));
        }
        Ok(())
    }

    /// What a caller of a method needs, unless only its handler can tell.
    fn need_of(&self, method: &str, is_write: bool) -> Option<Access> {
        match self.required.get(method) {
            Some(&access) => Some(access),
            None if self.checks_own_access => None,
            None if self.spec.name == crate::STORE_SERVICE => Some(Access::Admin),
            None if is_write => Some(Access::Write),
            None => Some(Access::Read),
        }
    }

    /// `host` is the addresses at which it is called, and `services` all that this process runs
    /// there.
    pub(crate) fn into_hosted(
        mut self,
        client: &Client,
        host: Arc<ArcSwap<Vec<SocketAddr>>>,
        services: &[&str],
    ) -> Result<Hosted, Error> {
        let addressee = Arc::new(Addressee::new(host, self.spec.name, services));
        self = self.with_stream_methods(&addressee);
        self.check_names()?;
        let batched = std::mem::take(&mut self.batched);
        let (handlers, fallback) = (std::mem::take(&mut self.handlers), self.fallback.take());
        let need_of = |method: &MethodSpec| self.need_of(method.name, method.is_write);
        let entrance = |method: &MethodSpec| Entrance {
            name: [self.spec.name, method.name],
            client: client.clone(),
            addressee: Arc::clone(&addressee),
            needed: need_of(method),
            is_write: method.is_write,
            native: (!self.enveloped.contains(method.name))
                .then(|| MethodId::new(self.spec.name, method.name)),
        };
        let bind = |(handler, method): (Unbound, &MethodSpec)| -> Handler {
            let entrance = Arc::new(entrance(method));
            Box::new(move |mut request: RawRequest| {
                let mut payload = std::mem::take(&mut request.payload);
                match entrance.admit(request.caller, (&mut payload, request.is_traced)) {
                    Ok((trace, part)) => crate::spans::handle(&entrance, trace, |trace| {
                        let started = handler(entrance.context(&request, trace, part), payload);
                        release(&entrance, part, started)
                    }),
                    Err(answer) => Started::Done(answer),
                }
            })
        };
        let mut handlers = Vec::from_iter(handlers.into_iter().zip(&self.spec.methods).map(bind));
        let fallback = fallback.map(|handler| bind((handler, &ANY_WRITE)));
        let need_to_queue = |method: &MethodSpec| {
            let least = self.least_checked.get(method.name).copied();
            need_of(method).map(Need::Service).or(least.map(Need::AnyGuarded))
        };
        let mut needs = Vec::from_iter(self.spec.methods.iter().map(need_to_queue));
        let mut spec = self.spec.clone();
        let cores = if self.slots.is_some() { 1 } else { client.cores() };
        for batched in batched {
            needs.push(need_to_queue(&batched.method));
            spec.methods.push(batched.spec());
            let entrance = entrance(&batched.method);
            handlers.push(batched.bind(entrance, cores));
        }
        let Self { slots, prefetch, .. } = self;
        Ok(Hosted { spec, handlers, needs, guest: None, fallback, slots, prefetch })
    }
}

/// Has a call's answer pass [`Entrance::release`] once it is ready.
#[inline]
fn release(entrance: &Arc<Entrance>, part: Option<Part>, started: Started) -> Started {
    match started {
        Started::Done(answer) => Started::Done(entrance.release(part, answer)),
        Started::Later(answering) if entrance.is_write && part.is_some() => {
            let entrance = Arc::clone(entrance);
            Started::Later(Box::pin(async move { entrance.release(part, answering.await) }))
        }
        other => other,
    }
}

#[inline]
#[expect(clippy::result_large_err, reason = "an answer is passed on as it is")]
fn decode<Request, Response>(
    method: Method<Request, Response>,
    payload: crate::Buffer,
) -> Result<Request, Answer> {
    (method.request.decode)(payload).map_err(|error| {
        let text =
            format!("{method:?} cannot read the request ({error}); give both sides the same types");
        Answer::Response(Status::Undecodable, text.into_bytes().into())
    })
}

fn answer<T>(result: Result<T, Failure>, codec: Codec<T>) -> Answer {
    match result {
        Ok(response) => Answer::Response(Status::Ok, (codec.encode)(response)),
        Err(Failure::Busy) => Answer::Declined,
        Err(Failure::NotHere(text)) => {
            Answer::Response(Status::UnknownMethod, text.into_bytes().into())
        }
        Err(Failure::Denied(text)) => Answer::Response(Status::Denied, text.into_bytes().into()),
        Err(Failure::Error(text)) => Answer::Response(Status::Failed, text.into_bytes().into()),
    }
}
