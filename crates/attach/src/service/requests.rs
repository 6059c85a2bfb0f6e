//! Calling handlers, and keeping the futures of those that wait.

use std::panic::{AssertUnwindSafe, catch_unwind};
use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::SeqCst;
use std::sync::{Arc, Weak};
use std::task::{Context, Poll, Wake, Waker};

use oncue_host::{
    Begun, Cancellation, Hosted, Principal, Reactor, Request, Started, TASKS_A_SERVICE_MAX, now,
    panicked,
};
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
    reactor: Reactor,
    /// The hash of each handler's method, and whether that is a write.
    methods: Vec<(u32, bool)>,
    waiting: Mutex<FxHashMap<u64, Task>>,
    cancellations: Cancellation,
}

/// The future of a handler that is waiting.
pub(super) struct Task {
    future: Begun,
    bell: Arc<Bell>,
    pub(super) deadline: Time,
    /// A write is never cut short.
    is_read: bool,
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
    pub(super) fn new(service: &Arc<Hosted>, reactor: &Reactor) -> Self {
        let methods = service.spec.methods.iter();
        let methods = methods.map(|it| (MethodId::new("", it.name).method, it.is_write)).collect();
        Self {
            service: Arc::clone(service),
            reactor: reactor.clone(),
            methods,
            waiting: Mutex::default(),
            cancellations: Cancellation::series(),
        }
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
        let cancellation = self.cancellations.nth(incoming.request);
        let (payload, hold) = match incoming.bay.map(|(at, bytes)| session.bays.open(at, bytes)) {
            None => (payload.into(), None),
            Some(Ok((payload, hold))) => (payload, Some(hold)),
            Some(Err(_)) => return Some(Answer::Declined),
        };
        let request = Request {
            payload,
            is_traced,
            arrived_at,
            deadline,
            priority,
            cancellation,
            caller: incoming.caller.map(|(name, access)| Principal::get(name, access)),
        };
        // The host looked before it lent the core, but this process may have been stopped since.
        let now = now();
        if now.as_nanos() > incoming.start_by_ns {
            return Some(Answer::Busy);
        }
        // The host bounds only its own requests, and knows nothing of those of earlier sessions.
        if is_write && self.reactor.inherited_writes() >= TASKS_A_SERVICE_MAX {
            return Some(Answer::Busy);
        }
        seat.note_began(now);
        let poll = |future| {
            let (session, request) = (Arc::downgrade(session), incoming.request);
            let bell = Arc::new(Bell { session, request, has_turn_coming: true.into() });
            let future = Begun::new(future, is_write.then_some(&self.reactor));
            self.poll(Task { future, bell, deadline, is_read: !is_write })
        };
        let answer = match catch_unwind(AssertUnwindSafe(|| self.service.handlers[index](request)))
        {
            Err(panic) => Some(panicked(&*panic)),
            Ok(Started::Done(answer)) => Some(within_limit(answer)),
            Ok(Started::Later(future)) => poll(future),
            Ok(Started::Divided(work)) => poll(work.on_one_core()),
        };
        if let (Some(hold), Some(Answer::Response(_, response))) = (hold, &answer) {
            hold.end_with(response);
        }
        answer
    }

    /// Takes a task whose turn has come. What wakes it before it is polled asks for no other.
    pub(super) fn take(&self, request: u64) -> Option<Task> {
        let task = self.waiting.lock().remove(&request)?;
        task.bell.has_turn_coming.store(true, SeqCst);
        Some(task)
    }

    /// Only a turn may run the service's code, so a read that waits asks for one to be dropped in.
    pub(super) fn cancel(&self, request: u64) {
        self.cancellations.nth(request).set();
        let bell_of_read = |task: &Task| task.is_read.then(|| Arc::clone(&task.bell));
        let bell = self.waiting.lock().get(&request).and_then(bell_of_read);
        bell.into_iter().for_each(Wake::wake);
    }

    /// Gives a task a further turn, or drops it if it is a read whose caller has gone.
    pub(super) fn resume(&self, task: Task) -> Option<Answer> {
        let cancellation = self.cancellations.nth(task.bell.request);
        if task.is_read && (cancellation.is_set() || now() > task.deadline) {
            return Some(Answer::Declined);
        }
        self.poll(task)
    }

    fn poll(&self, mut task: Task) -> Option<Answer> {
        task.bell.has_turn_coming.swap(false, SeqCst);
        let waker = Waker::from(Arc::clone(&task.bell));
        match task.future.poll(&mut Context::from_waker(&waker)) {
            Poll::Ready(answer) => Some(within_limit(answer)),
            Poll::Pending => {
                let request = task.bell.request;
                self.waiting.lock().insert(request, task);
                // The word may have come during this turn, and found nothing waiting.
                if self.cancellations.nth(request).is_set() {
                    self.cancel(request);
                }
                None
            }
        }
    }

    /// The reads that wait end here, and the writes go on in the reactor.
    pub(super) fn let_go(&self) {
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
