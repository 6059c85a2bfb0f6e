//! Services and their handlers.

mod served;
mod streams;

use std::cell::OnceCell;
use std::collections::HashMap;
use std::net::SocketAddr;
use std::sync::Arc;
use std::time::Duration;

use arc_swap::ArcSwap;
use oncue_host::{
    Access, Cancellation, Handler, Hosted, Need, Principal, Request as RawRequest, Started,
};
use oncue_proto::{Answer, Status};
use oncue_sched::{MethodSpec, ServiceSpec};

use self::streams::Offered;
pub(crate) use self::streams::Streams;
pub use self::streams::{Offer, Streaming};
use crate::method::Codec;
use crate::part::Addressee;
use crate::{Client, Error, ErrorCode, Method, RawMethod, Slots, Time, Trace, Unanswered, trailer};

/// Why a handler gives no value.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Failure {
    /// The handler has changed nothing, and another replica or a later try may do better.
    Busy,
    /// The service's own error, for the caller to read.
    Error(String),
    /// The handler has changed nothing, and the call is not meant for this host. It is treated as
    /// an [unknown method](crate::ErrorKind::UnknownMethod) is: the caller reads this only once
    /// every replica has said so.
    NotHere(String),
    /// The handler has changed nothing, since [its caller may not](Context::check_access) do that.
    Denied(String),
}

/// A nested call's failure is an error, even when it was `Busy`: the handler that made it may
/// already have changed something. If it has not, use [`Failure::unchanged`].
impl From<Unanswered> for Failure {
    fn from(unanswered: Unanswered) -> Self {
        Self::Error(unanswered.to_string())
    }
}

impl Failure {
    /// A nested call's failure, in a handler that **has changed nothing**. `Busy` is passed on as
    /// `Busy`, so that the handler's own caller may try again, even with a write.
    pub fn unchanged(unanswered: Unanswered) -> Self {
        if let Unanswered::Busy(_) = unanswered { Self::Busy } else { unanswered.into() }
    }
}

/// What a handler knows of its call.
#[derive(Clone)]
pub struct Context {
    client: Arc<Client>,
    arrived_at: Time,
    deadline: Time,
    priority: u8,
    trace: Option<Arc<Trace>>,
    cancellation: Cancellation,
    caller: Option<&'static Principal>,
}

impl Context {
    /// When the request's last byte reached the host's kernel. The time from then until
    /// [`now`](crate::now) is how long the request has waited in this machine.
    pub fn arrived_at(&self) -> Time {
        self.arrived_at
    }

    /// When the caller stops waiting.
    pub fn deadline(&self) -> Time {
        self.deadline
    }

    /// The workload that made the call, as its credential proves. `None` if all hosts share one
    /// secret.
    pub fn caller(&self) -> Option<&'static str> {
        self.caller.map(|it| it.name)
    }

    /// Fails unless the policy's table of this `name` gives the caller that access. It is for a
    /// linked service that [guards several things](Service::checking_its_own_access).
    #[inline]
    pub fn check_access(&self, name: &str, needed: Access) -> Result<(), Failure> {
        if self.has_access(name, needed) {
            return Ok(());
        }
        let (caller, list) = (self.caller().unwrap_or_default(), needed.name());
        let advice = "add it to that list in the policy";
        Err(Failure::Denied(format!("{caller} lacks `{list}` access to {name}; {advice}")))
    }

    /// Whether [`Self::check_access`] would pass.
    #[inline]
    pub fn has_access(&self, name: &str, needed: Access) -> bool {
        self.caller.is_none_or(|caller| caller.access_to(name) >= Some(needed))
    }

    /// Whether the caller has gone: it has given the call up, or the deadline has passed. It is for
    /// a handler that computes for long, or a write that has a safe place to stop.
    pub fn is_cancelled(&self) -> bool {
        self.cancellation.is_set() || crate::now() > self.deadline
    }

    /// The trace context that came with the call, if any did.
    pub fn trace(&self) -> Option<&Trace> {
        self.trace.as_deref()
    }

    /// The rank of the page that the call is part of. An overload refuses the lowest first.
    pub fn page_rank(&self) -> u8 {
        self.priority
    }

    /// The class of that page.
    pub fn page_class(&self) -> crate::PageClass {
        crate::PageClass::of(self.priority)
    }

    /// A client whose calls have this one's deadline, page and trace context.
    pub fn client(&self) -> Client {
        self.adopt(&self.client)
    }

    /// The same, but its calls end `spare` before this one's deadline. That leaves time to answer
    /// with what has come, and for the answer to travel.
    pub fn client_sparing(&self, spare: Duration) -> Client {
        self.client.nested(self.deadline - spare, self.priority, self.trace.clone())
    }

    /// Gives a client that was made elsewhere this call's deadline, page and trace context. An
    /// earlier deadline of its own still holds, and so does a timeout that was chosen for it.
    pub fn adopt(&self, client: &Client) -> Client {
        client.nested(self.deadline, self.priority, self.trace.clone())
    }

    /// Lets other requests have this core. A handler that computes for long should do this every
    /// 100 µs or so.
    pub async fn yield_now(&self) {
        futures_lite::future::yield_now().await;
    }
}

thread_local! {
    /// Each core counts its own references to its host's client, instead of all fighting over one.
    static CORE_CLIENT: OnceCell<Arc<Client>> = const { OnceCell::new() };
}

const ANY_WRITE: MethodSpec = MethodSpec { name: "*", is_write: true };

type Unbound = Box<dyn Fn(Context, crate::Buffer) -> Started + Send + Sync>;

/// Handlers that share a name, a queue and a share of a host's cores.
#[must_use = "a service does nothing until it is added to a host"]
pub struct Service {
    spec: ServiceSpec,
    handlers: Vec<Unbound>,
    fallback: Option<Unbound>,
    slots: Option<Slots>,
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
            fallback: None,
            slots: None,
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
    pub fn handle_with_code<Request: 'static, Response: 'static, Answering>(
        self,
        method: Method<Request, Response>,
        handler: impl Fn(Context, Request) -> Answering + Send + Sync + 'static,
    ) -> Self
    where
        Answering: Future<Output = Result<(Response, Option<ErrorCode>), Failure>> + Send + 'static,
    {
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
            match (method.request.decode)(payload) {
                Ok(request) => start(context, request),
                Err(error) => undecodable(format!(
                    "{method:?} cannot read the request ({error}); give both sides the same types"
                )),
            }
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
        self = self.with_stream_methods();
        self.check_names()?;
        let addressee = Arc::new(Addressee::new(host, self.spec.name, services));
        let (handlers, fallback) = (std::mem::take(&mut self.handlers), self.fallback.take());
        let need_of = |method: &MethodSpec| self.need_of(method.name, method.is_write);
        let bind = |(handler, method): (Unbound, &MethodSpec)| -> Handler {
            let (client, addressee) = (client.clone(), Arc::clone(&addressee));
            let name = [self.spec.name, method.name];
            let needed = need_of(method);
            Box::new(move |request: RawRequest| {
                let RawRequest {
                    mut payload, arrived_at, deadline, priority, cancellation, ..
                } = request;
                let caller = request.caller;
                if let Some(why) = caller.and_then(|it| it.denial(name, needed?)) {
                    return Started::Done(Answer::Response(
                        Status::Denied,
                        why.into_bytes().into(),
                    ));
                }
                let trailer = request.is_traced.then(|| trailer::split(&mut payload));
                let Some((trace, part)) = trailer.unwrap_or(Some((None, None))) else {
                    return undecodable("the request's trailer is malformed".into());
                };
                if part.is_some_and(|part| !addressee.serves(part)) {
                    return Started::Done(Answer::Declined);
                }
                let client =
                    CORE_CLIENT.with(|it| Arc::clone(it.get_or_init(|| client.clone().into())));
                crate::spans::handle(name, trace, |trace| {
                    let trace = trace.map(Arc::new);
                    let context = Context {
                        client,
                        arrived_at,
                        deadline,
                        priority,
                        trace,
                        cancellation,
                        caller,
                    };
                    handler(context, payload)
                })
            })
        };
        let handlers = handlers.into_iter().zip(&self.spec.methods).map(bind).collect();
        let fallback = fallback.map(|handler| bind((handler, &ANY_WRITE)));
        let need_to_queue = |method: &MethodSpec| {
            let least = self.least_checked.get(method.name).copied();
            need_of(method).map(Need::Service).or(least.map(Need::AnyGuarded))
        };
        let needs = self.spec.methods.iter().map(need_to_queue).collect();
        Ok(Hosted { spec: self.spec, handlers, needs, guest: None, fallback, slots: self.slots })
    }
}

fn undecodable(text: String) -> Started {
    Started::Done(Answer::Response(Status::Undecodable, text.into_bytes().into()))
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
