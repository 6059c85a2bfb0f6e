//! Calling handlers, and keeping the futures of those that wait.

use std::panic::{AssertUnwindSafe, catch_unwind};
use std::pin::Pin;
use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::SeqCst;
use std::sync::{Arc, Weak};
use std::task::{Context, Poll, Wake, Waker};

use oncue_host::{Hosted, Request, Started, now, panicked};
use oncue_proto::{Answer, MESSAGE_BYTES_MAX, MethodId, Status, Time};
use oncue_sched::list_methods;
use parking_lot::Mutex;
use rustc_hash::FxHashMap;

use super::session::Session;
use crate::messages::{Content, Incoming, ToHost};
use crate::seat::Seat;

/// The service's handlers, and the requests that are waiting for another turn.
pub(super) struct Requests {
    service: Arc<Hosted>,
    /// The hash of each handler's method, and whether that is a write.
    methods: Vec<(u32, bool)>,
    waiting: Mutex<FxHashMap<u64, Task>>,
}

/// The future of a handler that is waiting.
pub(super) struct Task {
    future: Pin<Box<dyn Future<Output = Answer> + Send>>,
    bell: Arc<Bell>,
}

/// A task runs only when the host gives it a turn, so to wake it is to ask for one.
struct Bell {
    session: Weak<Session>,
    request: u64,
    has_turn_coming: AtomicBool,
}

impl Wake for Bell {
    fn wake(self: Arc<Self>) {
        if !self.has_turn_coming.swap(true, SeqCst)
            && let Some(session) = self.session.upgrade()
        {
            session.send(&ToHost::Wake { request: self.request }, 0);
        }
    }
}

impl Requests {
    pub(super) fn new(service: &Arc<Hosted>) -> Self {
        let methods = service.spec.methods.iter();
        let methods = methods.map(|it| (MethodId::new("", it.name).method, it.is_write)).collect();
        Self { service: Arc::clone(service), methods, waiting: Mutex::default() }
    }

    /// Gives a request its first turn. Returns its answer, unless it is now waiting.
    pub(super) fn start(
        &self,
        session: &Arc<Session>,
        seat: Seat<'_>,
        incoming: Incoming<'_>,
    ) -> Option<Answer> {
        let Content { is_write, is_traced, deadline_ns, priority, payload } = incoming.content;
        let fits = |&(hash, writes): &(u32, bool)| hash == incoming.method && (is_write || !writes);
        let Some(index) = self.methods.iter().position(fits) else {
            return Some(self.unknown_method());
        };
        let [arrived_at, deadline] = [incoming.arrived_at_ns, deadline_ns].map(Time::from_nanos);
        let request =
            Request { payload: payload.into(), is_traced, arrived_at, deadline, priority };
        // The host looked before it lent the core, but this process may have been stopped since.
        let now = now();
        if now.as_nanos() > incoming.start_by_ns {
            return Some(Answer::Busy);
        }
        seat.note_began(now);
        match catch_unwind(AssertUnwindSafe(|| self.service.handlers[index](request))) {
            Err(panic) => Some(panicked(&*panic)),
            Ok(Started::Done(answer)) => Some(within_limit(answer)),
            Ok(Started::Later(future)) => {
                let (session, request) = (Arc::downgrade(session), incoming.request);
                let bell = Arc::new(Bell { session, request, has_turn_coming: true.into() });
                self.poll(Task { future, bell })
            }
        }
    }

    /// Takes a task whose turn has come. What wakes it before it is polled asks for no other.
    pub(super) fn take(&self, request: u64) -> Option<Task> {
        let task = self.waiting.lock().remove(&request)?;
        task.bell.has_turn_coming.store(true, SeqCst);
        Some(task)
    }

    pub(super) fn poll(&self, mut task: Task) -> Option<Answer> {
        task.bell.has_turn_coming.swap(false, SeqCst);
        let waker = Waker::from(Arc::clone(&task.bell));
        let poll = || task.future.as_mut().poll(&mut Context::from_waker(&waker));
        match catch_unwind(AssertUnwindSafe(poll)) {
            Ok(Poll::Ready(answer)) => Some(within_limit(answer)),
            Err(panic) => Some(panicked(&*panic)),
            Ok(Poll::Pending) => {
                self.waiting.lock().insert(task.bell.request, task);
                None
            }
        }
    }

    pub(super) fn drop_all(&self) {
        let waiting = std::mem::take(&mut *self.waiting.lock());
        drop(waiting);
    }

    fn unknown_method(&self) -> Answer {
        let spec = &self.service.spec;
        let methods = list_methods(spec.methods.iter().map(|it| (it.name, it.is_write)));
        let text = format!(
            "{} has no such method; check its name, and whether it is a write. It has: {methods}",
            spec.name
        );
        Answer::Response(Status::UnknownMethod, text.into_bytes().into())
    }
}

fn within_limit(answer: Answer) -> Answer {
    match answer {
        Answer::Response(_, body) | Answer::Failed(_, body) if body.len() > MESSAGE_BYTES_MAX => {
            let text = format!(
                "the response is {} bytes and the limit is {MESSAGE_BYTES_MAX}; \
                 have the handler return it in parts",
                body.len()
            );
            Answer::Response(Status::TooLarge, text.into_bytes().into())
        }
        answer => answer,
    }
}
