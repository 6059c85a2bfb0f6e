//! The calls that a service has made through its host, and not heard the end of.

use std::sync::Arc;
use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use oncue_host::{Outcome, Sink, finish_at_once};
use oncue_proto::{Buffer, Call, Ending, Refusal, Replicas, Time};
use parking_lot::MutexGuard;
use rustc_hash::FxHashMap;

use super::session::Session;
use super::worker;
use crate::line::{BUDGET_BYTES, Letter};
use crate::messages::{Addresses, Content, Outgoing, ToHost, ToService, may_be_drawn};

/// The host ends every call by its deadline. If it has not this much later, it is not running.
const HOST_SLACK: Duration = Duration::from_millis(10);
const CALLS_MAX: usize = 1 << 15;

pub(super) type OpenCalls = FxHashMap<u64, OpenCall>;

/// Where a call's outcome goes, and what is needed to cancel it or time it out.
pub(super) struct OpenCall {
    sink: Arc<dyn Sink>,
    token: u64,
    deadline: Time,
    is_timer: bool,
    /// Its replicas, if the host will say which are silent.
    drawn: Option<Arc<Replicas>>,
}

impl Session {
    pub(super) fn start_call(
        &self,
        id: u64,
        call: &Call,
        sink: Arc<dyn Sink>,
        token: u64,
        turned_away: &AtomicU64,
    ) {
        if let Some(bytes) = call.bytes_if_too_large() {
            let outcome = Ending::too_large(bytes).into();
            return finish_at_once(sink, vec![(token, outcome)]);
        }
        let replicas: Addresses = call.replicas.addresses().collect();
        let drawn = may_be_drawn(&replicas).then(|| Arc::clone(&call.replicas));
        let mut calls = self.calls.lock();
        if !self.has_room(&calls) {
            drop(calls);
            turned_away.fetch_add(1, Relaxed);
            let why = if self.is_over() { Refusal::Stopped } else { Refusal::CallerOverloaded };
            return finish_at_once(sink, vec![(token, Outcome::Busy(why))]);
        }
        let Call { method, is_write, is_traced, deadline, priority, may_hedge, may_retry, .. } =
            *call;
        calls.insert(id, OpenCall { sink, token, deadline, is_timer: false, drawn });
        drop(calls);
        let (deadline_ns, payload) = (deadline.as_nanos(), &call.payload[..]);
        let content = Content { is_write, is_traced, deadline_ns, priority, payload };
        let (service, method) = (method.service, method.method);
        // The host is not told which replicas are near, so the choice among those is made here.
        let has_far = call.replicas.near() < replicas.len();
        let preferred = call.replicas.preferred().or(has_far.then_some(call.first_replica as u8));
        let call = Outgoing {
            call: id,
            replicas,
            preferred,
            service,
            method,
            may_hedge,
            may_retry,
            content,
        };
        self.send(&ToHost::Call(call), payload.len());
    }

    /// Says whether there was room for the timer.
    pub(super) fn start_timer(&self, id: u64, at: Time, sink: Arc<dyn Sink>, token: u64) -> bool {
        let mut calls = self.calls.lock();
        if !self.has_room(&calls) {
            return false;
        }
        calls.insert(id, OpenCall { sink, token, deadline: at, is_timer: true, drawn: None });
        drop(calls);
        self.send(&ToHost::Timer { call: id, at_ns: at.as_nanos() }, 0);
        true
    }

    fn has_room(&self, calls: &OpenCalls) -> bool {
        !self.is_over() && calls.len() < CALLS_MAX && self.budget.used_bytes() <= BUDGET_BYTES
    }

    pub(super) fn cancel_call(&self, id: u64) {
        let is_timer = self.calls.lock().get(&id).map(|call| call.is_timer);
        let Some(is_timer) = is_timer else { return };
        if is_timer {
            // The host will say no more of it.
            let timer = self.calls.lock().remove(&id);
            timer.into_iter().for_each(|it| it.end(Outcome::Busy(Refusal::Declined)));
        }
        self.send(&ToHost::Cancel { call: id }, 0);
    }

    /// Ends a call, if `message` says so.
    pub(super) fn take_ending(&self, message: ToService<'_>) {
        let (id, verdict, silent) = match message {
            ToService::Ended { call, verdict } => (call, verdict, Vec::new()),
            ToService::EndedAmidSilence { call, verdict, silent } => (call, verdict, silent),
            _ => return,
        };
        let call = self.calls.lock().remove(&id);
        if let Some(call) = call {
            call.drawn.as_ref().inspect(|it| it.learn_silent(oncue_host::now(), &silent));
            call.end(verdict.into());
        }
    }

    /// Ends as timeouts the calls that the host should have ended by `now`. A paused worker may
    /// hold the lock, so this leaves them for the next try instead of waiting.
    pub(super) fn end_calls(&self, now: Time) {
        if let Some(calls) = self.calls.try_lock_for(HOST_SLACK) {
            end_late(calls, now);
        }
    }

    /// The last try, which has to wait. No call starts once the session is over.
    pub(super) fn end_all_calls(&self) {
        end_late(self.calls.lock(), Time::NEVER);
    }

    /// With the turn, if this thread is in one. That costs no system call and wakes no thread.
    pub(super) fn send(&self, message: &ToHost<'_>, payload_bytes: usize) {
        if !worker::add_to_turn(self, message) {
            self.line.post(Letter::new(message, Some(self.budget.charge(payload_bytes))));
        }
    }
}

fn end_late(mut calls: MutexGuard<'_, OpenCalls>, now: Time) {
    let late: Vec<_> = calls.extract_if(|_, call| call.deadline + HOST_SLACK <= now).collect();
    drop(calls);
    late.into_iter().for_each(|(_, call)| call.end(Outcome::Timeout));
}

impl OpenCall {
    fn end(self, outcome: Outcome<Buffer>) {
        // The panic has been printed, and must not take a worker with it.
        let finish = std::panic::AssertUnwindSafe(|| self.sink.finish(self.token, outcome));
        let _ = std::panic::catch_unwind(finish);
    }
}

#[cfg(test)]
mod tests {
    use oncue::{AttachConfig, Attachable, Config, Host};
    use oncue_host::Hosted;
    use oncue_sched::ServiceSpec;
    use oncue_testing::wait_until;

    use super::*;
    use crate::Uplink;

    struct Count(AtomicU64);

    impl Sink for Count {
        fn finish(&self, _: u64, _: Outcome<Buffer>) {
            self.0.fetch_add(1, Relaxed);
        }
    }

    #[test]
    fn open_calls_end_though_a_stalled_thread_has_their_lock_as_the_host_goes() {
        let folder = tempfile::tempdir().unwrap();
        let socket = folder.path().join("socket");
        let binding = Host::bind(Config::new("127.0.0.1:0".parse().unwrap())).unwrap();
        let attachments = AttachConfig::new(&socket, [Attachable::new("test")]);
        let host = binding.attachments(attachments).start().unwrap();
        let spec = ServiceSpec { name: "test", guaranteed_cores: 0.0, methods: Vec::new() };
        let service = Hosted {
            prefetch: None,
            spec,
            handlers: Vec::new(),
            needs: Vec::new(),
            guest: None,
            fallback: None,
            slots: None,
        };
        let (uplink, ended) = (Arc::new(Uplink::new(socket)), Arc::new(Count(0.into())));
        let serving = Arc::clone(&uplink);
        let thread = std::thread::spawn(move || serving.serve(service, || 0));
        wait_until("it has attached", || uplink.is_attached());
        uplink.start_timer(oncue_host::now() + oncue_proto::TIMEOUT_MAX, ended.clone(), 0).unwrap();

        let session = uplink.session.load_full().unwrap();
        let stalled = session.calls.lock();
        session.end();
        wait_until("it is winding up", || uplink.session.load().is_none());
        std::thread::sleep(30 * HOST_SLACK);
        drop((stalled, host));
        uplink.stop();
        thread.join().unwrap().unwrap();
        assert_eq!(ended.0.load(Relaxed), 1);
    }
}
