//! The same load and the same checks, for a system that oncue is compared with.

use std::ops::Range;
use std::sync::Arc;

use anyhow::Result;
use oncue::{Outcome, Sink, Time};
use oncue_history::{Ending, Event, Record};

use super::Generator;
use super::caller::{Calls, Origin};
use super::ledger::{Expected, Ledger, Opening};
use crate::clock::RunClock;
use crate::node::{BuilderSpec, NodeSpec};
use crate::plan::{Call, Key, Operation, Plan};

/// The client side of a peer. It plays all the senders of a slice, on polling cores.
pub trait PeerClient: Send + Sync {
    /// Queues a call from one sender to one service, for [`poll`](Self::poll) to send. The client
    /// must end the ticket, at the latest when its deadline passes.
    fn send(&self, sender: usize, service: usize, request: Request, ticket: Ticket);

    /// Sends what is queued, and takes in what has arrived. Each core calls this all the time.
    /// Returns whether there was anything.
    fn poll(&self, core: usize) -> bool;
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

struct PeerCaller {
    client: Arc<dyn PeerClient>,
    ledger: &'static Ledger,
    sender: usize,
}

impl Generator {
    /// The client's senders are the spec's builders, and then its incast senders.
    pub(crate) fn for_peer(
        plan: Arc<Plan>,
        clock: RunClock,
        node: &NodeSpec,
        spec: &BuilderSpec,
        client: &Arc<dyn PeerClient>,
    ) -> Result<Self> {
        let ledger: &Arc<_> = Box::leak(Box::new(Arc::new(Ledger::new(plan, clock, node, spec))));
        let callers = |senders: Range<usize>| {
            let caller = |sender| PeerCaller { client: client.clone(), ledger, sender };
            senders.map(|sender| Box::new(caller(sender)) as Box<dyn Calls>).collect()
        };
        let builders = spec.builders.len();
        Self::with_callers(ledger.clone(), node, spec, callers(0..builders), |senders, _| {
            Ok(callers(builders..builders + senders))
        })
    }
}

impl Calls for PeerCaller {
    fn start(&self, calls: &[Call], intended_ns: u64, _page_id: u64, origin: Origin) {
        let deadline = self.ledger.deadline(intended_ns);
        for call in calls {
            let (request, expected, mut write) = self.prepare(call.operation);
            let opening = Opening::of(call, intended_ns, origin);
            let Some(token) = self.ledger.open(opening, expected) else { continue };
            if let Some(write) = &mut write {
                write.start_ns = self.ledger.clock.now_ns();
                self.ledger.recorder.add_write(*write);
            }
            let ticket = Ticket { ledger: self.ledger, token, deadline, write };
            self.client.send(self.sender, call.service, request, ticket);
        }
    }
}

impl PeerCaller {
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
            Answer::Refused => return ledger.finish(token, Outcome::Busy),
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
