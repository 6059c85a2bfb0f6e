//! What a handler knows of its call, and the checks that a call passes on its way there.

use std::cell::OnceCell;
use std::sync::Arc;
use std::time::Duration;

use oncue_host::{Access, Cancellation, Principal, Request};
use oncue_proto::{Answer, MethodId, Status};

use crate::part::{Addressee, MOVED};
use crate::rights::StreamRights;
use crate::{Buffer, Client, Part, Time, Trace, Unanswered, envelope, trailer};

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
    /// Only a stream has these, in place of `caller`'s.
    stream_rights: Option<Arc<StreamRights>>,
    part: Option<Part>,
    place_in_batch: usize,
}

impl Context {
    /// When the request's last byte reached the host's kernel. The time from then until
    /// [`now`](crate::now) is how long the request has waited in this machine.
    pub fn arrived_at(&self) -> Time {
        self.arrived_at
    }

    /// How many calls of its [batch](crate::Method::batched) come before the first that this
    /// handler was given. It is zero for a call that came alone. The limit on the wait for a core
    /// holds for a batch's first call, and the others follow as its service has cores.
    pub fn place_in_batch(&self) -> usize {
        self.place_in_batch
    }

    pub(crate) fn in_batch_at(self, place_in_batch: usize) -> Self {
        Self { place_in_batch, ..self }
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
    /// linked service that [guards several things](crate::Service::checking_its_own_access).
    ///
    /// A stream has its caller's present rights, and ends if that loses one which was granted here.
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
        match &self.stream_rights {
            Some(rights) => rights.grants(name, needed),
            None => self.caller.is_none_or(|caller| caller.access_to(name) >= Some(needed)),
        }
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
        let deadline =
            if self.deadline == Time::NEVER { Time::NEVER } else { self.deadline - spare };
        self.client.nested(deadline, self.priority, self.trace.clone())
    }

    /// Gives a client that was made elsewhere this call's deadline, page and trace context. An
    /// earlier deadline of its own still holds, and so does a timeout that was chosen for it.
    pub fn adopt(&self, client: &Client) -> Client {
        client.nested(self.deadline, self.priority, self.trace.clone())
    }

    /// The context of the stream that this call opens.
    pub(crate) fn for_stream(&self, deadline: Time, cancellation: Cancellation) -> Self {
        let stream_rights = self.caller.map(|it| Arc::new(StreamRights::new(it)));
        Self { deadline, cancellation, stream_rights, ..self.clone() }
    }

    pub(crate) fn stream_rights(&self) -> Option<Arc<StreamRights>> {
        self.stream_rights.clone()
    }

    pub(crate) fn part(&self) -> Option<Part> {
        self.part
    }

    pub(crate) fn principal(&self) -> Option<&'static Principal> {
        self.caller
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

/// The way into one method's handler.
#[derive(Clone)]
pub(crate) struct Entrance {
    /// Its service's, and its own.
    pub(crate) name: [&'static str; 2],
    pub(crate) client: Client,
    pub(crate) addressee: Arc<Addressee>,
    pub(crate) needed: Option<Access>,
    pub(crate) is_write: bool,
    /// Its method, unless that takes gRPC's requests.
    pub(crate) native: Option<MethodId>,
}

impl Entrance {
    /// Takes a request's trailer off, and gives its contents, or the answer if it may not run.
    #[inline]
    #[expect(clippy::result_large_err, reason = "an answer is passed on as it is")]
    pub(crate) fn admit(
        &self,
        caller: Option<&'static Principal>,
        (payload, is_traced): (&mut Buffer, bool),
    ) -> Result<(Option<Trace>, Option<Part>), Answer> {
        if let Some(why) = caller.and_then(|it| it.denial(self.name, self.needed?)) {
            return Err(Answer::Response(Status::Denied, why.into_bytes().into()));
        }
        let trailer = is_traced.then(|| trailer::split(payload));
        let Some((trace, part)) = trailer.unwrap_or(Some((None, None))) else {
            let text = b"the request's trailer is malformed";
            return Err(Answer::Response(Status::Undecodable, text[..].into()));
        };
        if part.is_some_and(|part| !self.addressee.serves(part)) {
            return Err(Answer::Declined);
        }
        match self.native.and_then(|method| envelope::refusal(payload, method)) {
            Some(answer) => Err(answer),
            None => Ok((trace, part)),
        }
    }

    /// Lets the answer of a call for `part` go, unless it would acknowledge a write that the part's
    /// new hosts may never see.
    #[inline]
    pub(crate) fn release(&self, part: Option<Part>, answer: Answer) -> Answer {
        let is_response = matches!(answer, Answer::Response(Status::Ok, _) | Answer::Failed(..));
        if self.is_write && is_response && part.is_some_and(|it| !self.addressee.serves(it)) {
            return Answer::Response(Status::Failed, MOVED.as_bytes().into());
        }
        answer
    }

    #[inline]
    pub(crate) fn context(
        &self,
        request: &Request,
        trace: Option<Trace>,
        part: Option<Part>,
    ) -> Context {
        let &Request { arrived_at, deadline, priority, cancellation, caller, .. } = request;
        Context {
            client: CORE_CLIENT
                .with(|it| Arc::clone(it.get_or_init(|| self.client.clone().into()))),
            arrived_at,
            deadline,
            priority,
            trace: trace.map(Arc::new),
            cancellation,
            caller,
            stream_rights: None,
            part,
            place_in_batch: 0,
        }
    }
}
