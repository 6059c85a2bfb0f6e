//! The same load and the same checks, for a system that oncue is compared with.

use std::ops::Range;
use std::sync::Arc;

use anyhow::Result;
use oncue::{Outcome, Refusal, Sink, Time};
use oncue_history::{Ending, Event, Record};

use super::Generator;
use super::caller::{Calls, Origin};
use super::ledger::{Expected, Ledger, Opening};
use super::tasks::{Spawner, Tasks};
use crate::clock::RunClock;
use crate::node::{BuilderSpec, NodeSpec};
use crate::plan::{Call, Key, Operation, Placement, Plan};

/// The client side of a peer. It plays all the senders of a process, on polling cores.
pub trait PeerClient: Send + Sync {
    /// Queues calls from one sender, for [`poll`](Self::poll) to send. They are all that their page
    /// has for that service on that server. The client must end each ticket, at the latest when
    /// its deadline passes.
    fn send(&self, sender: usize, to: Recipient, calls: Vec<(Request, Ticket)>);

    /// Sends what is queued, and takes in what has arrived. Each core calls this all the time.
    /// Returns whether there was anything.
    fn poll(&self, core: usize) -> bool;
}

/// Whom a peer's calls go to.
#[derive(Clone, Copy, Debug)]
pub struct Recipient {
    /// Which of the run's servers.
    pub server: usize,
    /// An index into the workload's services.
    pub service: usize,
}

/// What a call asks of a peer.
#[derive(Debug)]
#[expect(missing_docs, reason = "the fields are as in the variants' descriptions")]
pub enum Request {
    /// The answer to these bytes.
    Compute(Vec<u8>),
    /// A key's value, after this much work.
    Read { key: [u8; 16], work_ns: u32 },
    /// That a key have this value, with these flags beside it.
    Write { key: [u8; 16], value: Vec<u8>, flags: u32 },
}

/// How a call to a peer ended.
#[derive(Debug)]
#[expect(missing_docs, reason = "the fields are as in the variants' descriptions")]
pub enum Answer<'a> {
    /// A compute service's bytes.
    Computed(&'a [u8]),
    /// A key's value, its flags, and a version that grows with every write to its cache.
    Found { value: &'a [u8], flags: u32, version: u64 },
    /// A write was done, and made this version.
    Stored { version: u64 },
    /// Any other response, in words. It counts as wrong.
    Other(String),
    /// The call was not sent, or was turned away unread.
    Refused,
    /// No response came in time, or the connection was lost.
    TimedOut,
}

/// The duty to give one call its outcome.
#[must_use]
pub struct Ticket {
    /// It lasts as long as the process, which spares all cores a shared count of references.
    ledger: &'static Ledger,
    token: u64,
    deadline: Time,
    /// For a write, its record so far.
    write: Option<Record>,
}

#[derive(Clone)]
struct PeerCaller {
    client: Arc<dyn PeerClient>,
    ledger: &'static Ledger,
    sender: usize,
}

/// Starts each page from a task, as oncue's builders do.
struct PeerPageBuilder {
    caller: PeerCaller,
    spawner: Spawner,
}

impl Generator {
    /// The client's senders are `builders`, and then the spec's incast senders.
    pub(crate) fn for_peer(
        plan: Arc<Plan>,
        clock: RunClock,
        node: &NodeSpec,
        spec: &BuilderSpec,
        (client, builders): (&Arc<dyn PeerClient>, usize),
        tasks: Option<Tasks>,
    ) -> Result<Self> {
        let ledger = Ledger::new(plan, clock, node, spec, tasks.as_ref().map(Tasks::workers));
        let ledger: &Arc<_> = Box::leak(Box::new(Arc::new(ledger)));
        let callers = |senders: Range<usize>, tasks: Option<&Tasks>| {
            let caller = |sender| PeerCaller { client: client.clone(), ledger, sender };
            let boxed = |caller| match tasks.map(Tasks::spawner) {
                Some(spawner) => Box::new(PeerPageBuilder { caller, spawner }),
                None => Box::new(caller) as Box<dyn Calls>,
            };
            senders.map(caller).map(boxed).collect()
        };
        let page_callers = callers(0..builders, tasks.as_ref());
        Self::with_callers(ledger.clone(), node, spec, (page_callers, tasks), |senders, _| {
            Ok(callers(builders..builders + senders, None))
        })
    }
}

impl Calls for PeerPageBuilder {
    fn start(&self, calls: &[Call], intended_ns: u64, page_id: u64, origin: Origin) {
        let (caller, calls) = (self.caller.clone(), calls.to_vec());
        self.spawner.spawn(|unoffered| async move {
            caller.start(&calls, intended_ns, page_id, origin);
            drop(unoffered);
        });
    }
}

impl Calls for PeerCaller {
    fn start(&self, calls: &[Call], intended_ns: u64, _page_id: u64, origin: Origin) {
        for calls in calls.chunk_by(|one, next| one.service == next.service) {
            let mut batches: Vec<Vec<_>> = Vec::new();
            batches.resize_with(self.ledger.plan.size.servers, Vec::new);
            for call in calls {
                let server = self.choose_server(call, origin, |server| batches[server].len());
                batches[server].extend(self.open(call, intended_ns, origin));
            }
            for (server, batch) in batches.into_iter().enumerate().filter(|it| !it.1.is_empty()) {
                self.client.send(
                    self.sender,
                    Recipient { server, service: calls[0].service },
                    batch,
                );
            }
        }
    }
}

impl PeerCaller {
    /// A peer keeps one copy of each key. A page's compute call has the same replicas as oncue's,
    /// and goes to the one with the fewest calls of the page so far.
    fn choose_server(
        &self,
        call: &Call,
        origin: Origin,
        calls_to: impl Fn(usize) -> usize,
    ) -> usize {
        let (Operation::Compute(_), Origin::Page(_)) = (call.operation, origin) else {
            return call.shard;
        };
        let plan = &self.ledger.plan;
        let (placement, service) =
            (Placement::new(plan.size.servers), &plan.workload.services[call.service].name);
        let replicas = placement.scattered(service, call.shard).into_iter();
        replicas.min_by_key(|&server| calls_to(server)).expect("a shard has replicas")
    }

    fn open(&self, call: &Call, intended_ns: u64, origin: Origin) -> Option<(Request, Ticket)> {
        let (ledger, (request, expected, mut write)) = (self.ledger, self.prepare(call.operation));
        let token = ledger.open(Opening::of(call, intended_ns, origin), expected)?;
        if let Some(write) = &mut write {
            write.start_ns = ledger.clock.now_ns();
            ledger.recorder.add_write(*write);
        }
        Some((request, Ticket { ledger, token, deadline: ledger.deadline(intended_ns), write }))
    }

    fn prepare(&self, operation: Operation) -> (Request, Expected, Option<Record>) {
        match operation {
            Operation::Compute(request) => {
                let mut payload = vec![0; request.body.bytes];
                let answer = request.write(&mut payload);
                (Request::Compute(payload), Expected::Answer(answer), None)
            }
            Operation::Read(key, work_ns) => {
                (Request::Read { key: key.name(), work_ns }, Expected::Value(key), None)
            }
            Operation::Write(key) => {
                let id = self.ledger.recorder.new_id();
                let value = self.ledger.plan.value(key, id).to_vec();
                let event = Event::Write { id, ending: Ending::Never };
                // Peers promise no order between a sender's writes, so each is its own client's.
                let record = record(id, key, 0..u64::MAX, event);
                let request = Request::Write { key: key.name(), value, flags: id };
                (request, Expected::Saved, Some(record))
            }
        }
    }
}

fn record(client: u32, key: Key, time_ns: Range<u64>, event: Event) -> Record {
    let Range { start: start_ns, end: end_ns } = time_ns;
    Record { client, shard: key.shard_id(), key: key.0, start_ns, end_ns, event }
}

impl Ticket {
    /// When the call times out. It counts from the intended start.
    pub fn deadline(&self) -> Time {
        self.deadline
    }

    /// Checks the answer, and counts the call.
    pub fn end(self, answer: Answer) {
        let Self { ledger, token, write, .. } = self;
        if let Some(started @ Record { event: Event::Write { id, .. }, .. }) = write {
            let ending = match answer {
                Answer::Stored { version } => Ending::Saved { version },
                Answer::Refused => Ending::Busy,
                _ => Ending::Timeout,
            };
            let (end_ns, event) = (ledger.clock.now_ns(), Event::Write { id, ending });
            ledger.recorder.add_write(Record { end_ns, event, ..started });
        }
        let answer = match answer {
            Answer::Refused => return ledger.finish(token, Outcome::Busy(Refusal::Overloaded)),
            Answer::TimedOut => return ledger.finish(token, Outcome::Timeout),
            answer => Outcome::Response(Ok(answer)),
        };
        ledger.close(token, answer, |call, answer| match (call.expected, answer) {
            (Expected::Answer(right), Answer::Computed(bytes)) if right.matches(bytes) => Ok(()),
            (Expected::Saved, Answer::Stored { .. }) => Ok(()),
            (Expected::Value(key), Answer::Found { value, flags, version })
                if ledger.plan.value(key, flags).matches(value) =>
            {
                // A peer keeps one copy, so a read must see every write that ended before it.
                let event = Event::LinearizableRead { saw: flags, version };
                ledger.recorder.add_read(record(0, key, call.start_ns..call.end_ns, event));
                Ok(())
            }
            (_, Answer::Other(what)) => Err(what),
            _ => Err("other bytes".into()),
        });
    }
}
