//! One session's writes to one shard: a [`Writer`], put on the transport.

mod sending;

use std::borrow::Cow;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::atomic::{AtomicU32, AtomicU64};
use std::sync::{Arc, OnceLock};
use std::time::Duration;

use crossbeam_utils::atomic::AtomicCell;
use oncue::{CallError, ErrorKind, Outcome, Time};
use oncue_store::gate::{Notice, Verdict, Want};
use oncue_store::{
    Answer, Attempt, Ending, PAUSE, RETRY_TIME, Refusal, Retry, Step, Timing, Writer, WriterSet,
};
use oncue_sync::plain::Mutex;

use self::sending::Sending;
use super::gates::{ServerGate, Waiter};
use super::pause;
use super::routes::Routes;
use super::strangers::Strangers;
use super::writers::Writers;
use crate::unique::unique;
use crate::wire::call_error;
use crate::{Reply, Write};

/// The message of the error that ends a [patient](Retry::Patiently) write which has not run, once a
/// later write that would have erased it is saved. Nothing is lost.
pub const SUPERSEDED: &str = "a later write, delete or flush has made this write needless";

/// The same for an overdue flush, or a [proxy's](super::Session::for_connection) late write, that
/// never runs since it could undo later writes.
pub const OVERTAKEN: &str =
    "this write has waited so long that it could undo later writes; send it again if it is needed";

pub(super) type Done = Box<dyn FnOnce(Outcome<Reply>) + Send>;

/// Who waits for a write.
pub(super) struct Caller {
    pub(super) done: Done,
    /// Gets the reply under the writer's lock, and so before any later write is taken.
    pub(super) reply: Option<Arc<OnceLock<Reply>>>,
}

impl Caller {
    fn leave_reply(&self, ending: Ending) {
        if let (Some(place), Ending::Saved(reply)) = (&self.reply, ending) {
            place.get_or_init(|| reply);
        }
    }
}

/// With the moment from which its times count, if its caller has named one, and its connection.
type Timed = (Write, Option<Timing<Time>>, u32);

/// Where a session finds its writers.
#[derive(Clone)]
pub(super) enum ShardWriters {
    Own(Arc<Writers<ShardWriter>>),
    /// A shared session's last as long as it does, since each knows which keys are in doubt.
    Shared(Arc<[OnceLock<Arc<ShardWriter>>]>),
}

/// The [`Writer`] decides under a lock. This then sends, pauses or ends writes without it.
pub(super) struct ShardWriter {
    /// Unless it is a shared session's.
    owner: Option<Arc<Writers<Self>>>,
    routes: Arc<Routes>,
    shard: usize,
    writers: Mutex<WriterSet<Caller>>,
    /// Why the latest attempt did not run, which is what a write that is given up is told.
    last_refusal: AtomicCell<oncue::Refusal>,
    /// The time that its latest write was given.
    timeout_us: AtomicU32,
    /// When the first of its timers is due.
    timer_at_ns: AtomicU64,
    strangers: Strangers,
}

enum Input {
    Write(Timed, Time, Retry, Caller),
    /// With its server's notice, if the answer is the replica's own.
    Answer(Answer, Option<Notice>),
    /// It had no answer in time, from a server that is saving other writes or is flooded.
    Overdue,
    /// The attempt did not reach the replica's log.
    Undelivered(oncue::Refusal),
    /// The server declined the call itself, so asking again will not help.
    Error(CallError),
    Verdict(Verdict, Arc<ServerGate>),
    Resume,
    /// Writes may have fallen due while they are held up.
    Timer(Time),
    /// Another writer of its set has given it something to do.
    Stir,
}

enum Next {
    Send(Sending, Vec<u8>),
    /// It waits at this gate, for the replica of this rank.
    Queue(Arc<ServerGate>, usize),
    Pause,
    Wait,
}

/// What is left to do once the writer's lock is released.
struct Decision {
    next: Next,
    /// The gate that gave it a place, unless it sends with that.
    unused_place: Option<Arc<ServerGate>>,
    ended: Vec<(Caller, Ending)>,
    refusal: oncue::Refusal,
    timer_at: Option<Time>,
    /// Which writer of the set has decided, and which others must now.
    number: usize,
    stirred: Vec<usize>,
}

impl Drop for ShardWriter {
    fn drop(&mut self) {
        self.owner.iter().for_each(|owner| owner.forget(self.shard));
    }
}

impl ShardWriters {
    pub(super) fn own() -> Self {
        Self::Own(Writers::new())
    }

    pub(super) fn shared(shards: usize) -> Self {
        Self::Shared((0..shards).map(|_| OnceLock::new()).collect())
    }

    pub(super) fn of(&self, routes: &Arc<Routes>, shard: usize) -> Cow<'_, Arc<ShardWriter>> {
        let replicas = routes.place(shard).replicas;
        let make = |writer, owner| {
            Arc::new(ShardWriter {
                owner,
                routes: Arc::clone(routes),
                shard,
                writers: Mutex::new(WriterSet::new(writer)),
                last_refusal: AtomicCell::new(oncue::Refusal::Deadline),
                timeout_us: AtomicU32::new(0),
                timer_at_ns: AtomicU64::new(u64::MAX),
                strangers: Strangers::default(),
            })
        };
        match self {
            Self::Own(owner) => Cow::Owned(owner.get_or(shard, |sequence, doubt_ms| {
                let writer = Writer::new(owner.client, replicas).after(sequence, doubt_ms);
                let writer = writer.volatile(routes.cache.class == crate::Class::Volatile);
                make(writer, Some(Arc::clone(owner)))
            })),
            Self::Shared(all) => Cow::Borrowed(
                all[shard].get_or_init(|| make(Writer::new(unique(), replicas).shared(true), None)),
            ),
        }
    }
}

impl ShardWriter {
fn tr(&self, k: &'static str, y: u64) { crate::tr::ev(k, self.routes.header(self.shard, Default::default(), 0, Default::default()).shard_id.get(), self.owner.as_ref().map_or(0, |it| it.client as u64), y); } // TR
    pub(super) fn write(
        self: &Arc<Self>,
        write: Timed,
        deadline: Time,
        retry: Retry,
        caller: Caller,
    ) {
self.tr("c0", 0); // TR
        self.handle(0, Input::Write(write, deadline, retry, caller));
    }

    /// Has it look at the time, and at its session's position. It will release any claim that is
    /// overdue and has no reply yet.
    pub(super) fn stir(self: &Arc<Self>) {
        self.handle(0, Input::Stir);
    }

    fn take_verdict(self: &Arc<Self>, number: usize, verdict: Verdict, gate: &Arc<ServerGate>) {
        self.handle(number, Input::Verdict(verdict, Arc::clone(gate)));
    }

    fn timeout(&self) -> Duration {
        Duration::from_micros(self.timeout_us.load(Relaxed).into())
    }

    fn handle(self: &Arc<Self>, number: usize, input: Input) {
        let error = if let Input::Error(error) = &input { Some(error.clone()) } else { None };
        let Decision { next, unused_place, ended, refusal, timer_at, number, stirred } =
            self.decide(number, input);
        if let Some(at) = timer_at {
            let this = Arc::clone(self);
            pause::until(at, &self.routes.client, move || this.handle(0, Input::Timer(at)));
        }
        // The lock is released by now: a call may end, and come back here, before it has started.
        match next {
            Next::Send(sending, request) => self.send(sending, request),
            Next::Queue(gate, rank) => gate.watch(&self.routes.client, || {
                self.routes.to_replica(self.shard, rank).map(Cow::into_owned)
            }),
            Next::Pause => {
                let this = Arc::clone(self);
                pause::then(&self.routes.client, move || this.handle(number, Input::Resume));
            }
            Next::Wait => {}
        }
        if let Some(gate) = unused_place {
            gate.leave(self.shard, None);
        }
        stirred.into_iter().for_each(|other| self.handle(other, Input::Stir));
        for (Caller { done, .. }, ending) in ended {
            done(match (ending, &error) {
                (Ending::Saved(reply), _) => Outcome::Response(Ok(reply)),
                (Ending::Busy, Some(error)) => Outcome::Response(Err(error.clone())),
                (Ending::Busy, None) => Outcome::Busy(refusal),
                (Ending::Timeout, _) => Outcome::Timeout,
                (Ending::Overtaken, _) => {
                    Outcome::Response(Err(call_error(ErrorKind::Service, OVERTAKEN)))
                }
                (Ending::Superseded, _) => {
                    Outcome::Response(Err(call_error(ErrorKind::Service, SUPERSEDED)))
                }
            });
        }
    }

    fn decide(self: &Arc<Self>, number: usize, input: Input) -> Decision {
        let crowd = &self.routes.cache.gates.crowd;
        let mut writers = self.writers.lock();
        if self.owner.is_none() {
            writers.writer(0).hear_of(self.routes.seen(self.shard).latest().position);
        }
        let (now, mut passed, mut queue) = (crate::now(), None, None);
        let doubt_ms = writers.writer(0).doubt_ms();
        let number = self.take_input(&mut writers, (number, input), &mut passed);
        let (writer, timeout) = (writers.writer(number), self.timeout());
        writer.pass_over(|rank| self.routes.is_away(self.shard, rank));
        let step = writer.poll_through(now, |rank, deadline, size_time| {
            let (shard, gate) = (self.shard, self.routes.gate(self.shard, rank));
            let want = Want { shard, deadline, timeout, crowd: crowd.load(Relaxed), size_time };
            let waiter = || -> Waiter {
                let this = Arc::clone(self);
                Box::new(move |verdict, gate| this.take_verdict(number, verdict, gate))
            };
            let verdict = gate.enter(waiter, want, self.routes.is_away(shard, rank));
            match verdict {
                Some(verdict) => self.note_verdict(verdict, gate, &mut passed),
                None => {
                    crowd.fetch_add(1, Relaxed);
                    queue = Some(Next::Queue(gate, rank));
                }
            }
            verdict
        });
        let next = match step {
            Step::Send(attempt) => {
                let Attempt { replica: rank, request, delays, deadline, spare, .. } = attempt;
                let Attempt { size_time, places, is_out_of_touch, .. } = attempt;
                let gate = passed.take().expect("it sends only with a place");
                let deadline = Time::from_nanos(deadline.as_nanos() as u64);
                let writes = request.writes.len();
                gate.weigh(self.shard, writes, now);
                let sending = Sending {
                    number,
                    gate,
                    rank,
                    deadline,
                    spare,
                    sent_at: now,
                    size_time,
                    places,
                    writes,
                    is_out_of_touch,
                };
                Next::Send(sending, request.encode_attempt(&delays))
            }
            Step::Pause => Next::Pause,
            Step::Wait => queue.unwrap_or(Next::Wait),
        };
        if let Some(owner) = &self.owner {
            owner.note_sequence(writer.sequence());
            if writer.doubt_ms() != doubt_ms {
                owner.note_doubt(self.shard, writer.doubt_ms());
            }
        }
        // A bypass has one write, so none waits behind another.
        let review_at = writer.review_at().filter(|_| number == 0);
        let timer_at = review_at
            .map(|at| at.max(now + PAUSE).as_nanos() as u64)
            .filter(|&at_ns| at_ns < self.timer_at_ns.fetch_min(at_ns, Relaxed))
            .map(Time::from_nanos);
        let ((ended, stirred), refusal) =
            (writers.take_ended(number, now), self.last_refusal.load());
        ended.iter().for_each(|(caller, ending)| caller.leave_reply(*ending));
        Decision { next, unused_place: passed, ended, refusal, timer_at, number, stirred }
    }

    /// Returns the number of the writer that has taken it, which for a write may be any.
    fn take_input(
        &self,
        writers: &mut WriterSet<Caller>,
        (number, input): (usize, Input),
        passed: &mut Option<Arc<ServerGate>>,
    ) -> usize {
        let writer = writers.writer(number);
        match input {
            Input::Write(write, deadline, retry, caller) => {
                return self.push(writers, write, (deadline, retry), caller);
            }
            Input::Answer(answer, _) => {
                self.last_refusal.store(refusal_of(&answer));
                self.hear(writer, answer);
            }
            Input::Overdue => {
                self.last_refusal.store(oncue::Refusal::Deadline);
                writer.handle_answer_choosing(Answer::Unknown, |rank| rank);
                self.routes.place(self.shard).share(writer.hints());
            }
            Input::Undelivered(why) => {
                // To a writer, `Full` is the cache's own word.
                let is_full = why == oncue::Refusal::Full;
                self.last_refusal.store(if is_full { oncue::Refusal::Overloaded } else { why });
                self.hear(writer, Answer::Refused(as_if_by_replica(why)));
            }
            Input::Error(error) => {
                writer.handle_answer(Answer::Refused(lasting_refusal(&error)));
                self.routes.place(self.shard).share(writer.hints());
            }
            Input::Verdict(verdict, gate) => {
                self.routes.cache.gates.crowd.fetch_sub(1, Relaxed);
                self.note_verdict(verdict, gate, passed);
                writer.handle_verdict(verdict);
            }
            Input::Resume => writer.resume(),
            Input::Timer(at) => {
                _ = self.timer_at_ns.compare_exchange(at.as_nanos(), u64::MAX, Relaxed, Relaxed);
            }
            Input::Stir => {}
        }
        number
    }

    fn push(
        &self,
        writers: &mut WriterSet<Caller>,
        (write, timing, connection): Timed,
        (deadline, retry): (Time, Retry),
        caller: Caller,
    ) -> usize {
        let writer = writers.writer(0);
        writer.learn(self.routes.place(self.shard).hints());
        if writer.is_full() {
            self.routes.writes_turned_away.fetch_add(1, Relaxed);
            self.last_refusal.store(oncue::Refusal::CallerOverloaded);
        }
        let (_, deadline) = self.routes.cache.deadlines(deadline);
        // One late write must not make the gate bolder with those of other callers.
        let least = self.owner.is_none().then(|| self.routes.cache.write_timeout());
        let timeout_us = (deadline - oncue::now()).max(least.unwrap_or_default()).as_micros();
        self.timeout_us.store(timeout_us.try_into().unwrap_or(u32::MAX), Relaxed);
        let deadline = match retry {
            Retry::Patiently => crate::now() + RETRY_TIME,
            _ => oncue_store::Time::from_nanos(deadline.as_nanos()),
        };
        let timing = timing.map(|Timing { from, is_date, doubt, unread }| Timing {
            from: oncue_store::Time::from_nanos(from.as_nanos()),
            is_date,
            doubt,
            unread,
        });
        writers.push_dated(
            (write, timing),
            (self.routes.cache.source(connection), deadline),
            retry,
            caller,
        )
    }

    fn hear(&self, writer: &mut Writer<Option<Caller>>, answer: Answer) {
        if let Answer::Done(_, progress) = &answer {
            self.routes.seen(self.shard).advance(progress.seen());
        }
        writer.handle_answer_choosing(answer, |rank| self.routes.next_rank(self.shard, rank));
        self.routes.place(self.shard).share(writer.hints());
    }

    fn note_verdict(
        &self,
        verdict: Verdict,
        gate: Arc<ServerGate>,
        passed: &mut Option<Arc<ServerGate>>,
    ) {
        match verdict {
            Verdict::Go { .. } => *passed = Some(gate),
            Verdict::Refuse { .. } => self.last_refusal.store(oncue::Refusal::Overloaded),
        }
    }
}

/// What a writer makes of the transport's refusal. One for load says nothing of who leads.
pub(super) fn as_if_by_replica(why: oncue::Refusal) -> Refusal {
    match why {
        oncue::Refusal::Deadline => Refusal::Late,
        oncue::Refusal::Overloaded | oncue::Refusal::CallerOverloaded => Refusal::Overloaded,
        _ => Refusal::NotLeader(None),
    }
}

fn lasting_refusal(error: &CallError) -> Refusal {
    if error.kind == ErrorKind::Denied { Refusal::Denied } else { Refusal::Invalid }
}

/// Why a write is `Busy` if it is given up after this answer.
fn refusal_of(answer: &Answer) -> oncue::Refusal {
    match answer {
        Answer::Refused(Refusal::Overloaded | Refusal::TooHeavy(_) | Refusal::Shed) => {
            oncue::Refusal::Overloaded
        }
        Answer::Refused(Refusal::Late) => oncue::Refusal::Deadline,
        Answer::Refused(Refusal::NoMemory) => oncue::Refusal::Full,
        Answer::Refused(_) | Answer::Sighted(..) => oncue::Refusal::Declined,
        Answer::Unknown => oncue::Refusal::Unreachable,
        // It waited behind the writes that ran.
        Answer::Done(..) => oncue::Refusal::Deadline,
    }
}

#[cfg(test)]
mod tests;
