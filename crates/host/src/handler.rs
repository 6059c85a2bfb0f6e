//! The code that a host runs for its users.

use std::any::Any;
use std::future::poll_fn;
use std::pin::Pin;
use std::sync::Arc;
use std::task::Poll;

use oncue_proto::{Answer, Buffer, FindDenial, Status, Time};
use oncue_sched::ServiceSpec;

use crate::{Access, Cancellation, Guest, Need, Principal, Secret, Slots};

const PANIC_TEXT_BYTES_MAX: usize = 4096;

/// A request whose turn has come.
#[derive(Debug)]
pub struct Request {
    /// Its bytes.
    pub payload: Buffer,
    /// Whether they end with a trailer: a trace context, or the shard that it is for.
    pub is_traced: bool,
    /// When its last byte reached the host's kernel.
    pub arrived_at: Time,
    /// When its caller stops waiting.
    pub deadline: Time,
    /// Its page's priority.
    pub priority: u8,
    /// Whether its caller has given it up since.
    pub cancellation: Cancellation,
    /// Who sent it, unless all hosts share one secret.
    pub caller: Option<&'static Principal>,
}

/// How far a handler got in its first turn.
pub enum Started {
    /// All the way.
    Done(Answer),
    /// This gives the answer. It is polled on the host's cores, in its service's share.
    Later(Pin<Box<dyn Future<Output = Answer> + Send>>),
    /// This gives the answer, in turns that several cores may take at once.
    Divided(Arc<dyn Divided>),
}

/// Work that never waits, and can be done in short turns in any order. It must not panic.
pub trait Divided: Send + Sync {
    /// How many calls it stands for.
    fn calls(&self) -> usize;

    /// About how many turns it still needs. Zero only once all that is left is being done.
    fn turns_left(&self) -> u32;

    /// Does some of the work. The one turn that completes it gives the answer.
    fn take_turn(&self) -> Option<Answer>;
}

impl dyn Divided {
    /// Takes its turns one after another, for a request that may have only one core.
    pub fn on_one_core(self: Arc<Self>) -> Pin<Box<dyn Future<Output = Answer> + Send>> {
        Box::pin(poll_fn(move |context| match self.take_turn() {
            Some(answer) => Poll::Ready(answer),
            None => {
                context.waker().wake_by_ref();
                Poll::Pending
            }
        }))
    }
}

/// One method's code. It runs on a polling core, so it must not block.
pub type Handler = Box<dyn Fn(Request) -> Started + Send + Sync>;

/// Is shown the payloads of requests that are about to run one after another on this core, so that
/// they can wait for memory together. Nobody has checked them, and some may not run after all.
pub type Prefetch = Arc<dyn Fn(&[&[u8]]) + Send + Sync>;

/// A service, ready to run.
pub struct Hosted {
    /// Its name, its share and its methods.
    pub spec: ServiceSpec,
    /// One for each method, in the same order.
    pub handlers: Vec<Handler>,
    /// What a caller of each needs, unless only its handler can tell.
    pub needs: Vec<Option<Need>>,
    /// What runs its requests, if it has no methods of its own.
    pub guest: Option<Arc<dyn Guest>>,
    /// What runs the writes whose methods it has not declared.
    pub fallback: Option<Handler>,
    /// How many of its calls may be in progress, if it works away from the cores.
    pub slots: Option<Slots>,
    /// What is shown the requests of the method with this name. Services may share one.
    pub prefetch: Option<(&'static str, Prefetch)>,
}

impl Hosted {
    /// One for each method.
    pub(crate) fn prefetches(&self) -> impl Iterator<Item = Option<Prefetch>> {
        let of = |name| self.prefetch.as_ref().filter(|it| it.0 == name).map(|it| it.1.clone());
        self.spec.methods.iter().map(move |method| of(method.name))
    }
}

/// What a host can tell of access to `services` before it has queued a request. A policy may change
/// while one waits, and only an attached service knows its methods, so handlers check again.
pub(crate) fn find_denial(secret: &Secret, services: &[Hosted]) -> Option<FindDenial> {
    let principal = secret.find_principal()?;
    let names = Vec::from_iter(services.iter().map(|it| it.spec.name));
    let linked = services.iter().flat_map(|it| it.spec.methods.iter().zip(&it.needs));
    let methods = Vec::from_iter(linked.map(|(method, &needed)| (method.name, needed)));
    Some(Arc::new(move |caller, target| {
        let attached = ("*", Some(Need::Service(Access::Read)));
        let (method, need) = methods.get(target.method).copied().unwrap_or(attached);
        let service = names[target.service];
        match (need?, principal(caller, service)?) {
            (Need::Service(access), caller) => caller.denial([service, method], access),
            (Need::AnyGuarded(access), caller) => caller.denial_of_all(service, &names, access),
        }
    }))
}

/// Work that keeps time itself and runs on the host's cores, such as a load generator.
pub trait Poller: Send + Sync {
    /// Called by every core on every turn of its loop. Returns when it next wants to be called.
    fn poll(&self, core: usize, now: Time) -> Time;
}

/// The answer to a call whose handler panicked.
pub fn panicked(panic: &(dyn Any + Send)) -> Answer {
    let text = panic.downcast_ref::<String>().map(String::as_str);
    let text = text.or_else(|| panic.downcast_ref::<&str>().copied()).unwrap_or("no message");
    // A failed `assert_eq!` on a large request says more than any response can hold.
    let text = &text[..text.floor_char_boundary(PANIC_TEXT_BYTES_MAX)];
    let message = format!("the handler panicked ({text}); see the server's log");
    Answer::Response(Status::Panicked, message.into_bytes().into())
}
