//! Reads and writes of the replicated store, checked and recorded.

use std::sync::Arc;
use std::time::Duration;

use oncue::{Buffer, CallError, Client, ErrorKind, Handle, Outcome, Page, Resolver};
use oncue_cache::{Change, Found, ItemRef, ReadSink, Reader, Reply, Session, Value, Write};
use oncue_history::{Ending, Event, Record};
use parking_lot::Mutex;

use super::ledger::{Answered, Expected, Ledger, Opening};
use crate::plan::Key;

/// One caller's use of one cache: a client, in the sense of the store's promises.
pub(super) struct CacheSession {
    reader: Reader,
    session: Session,
    /// Held from a write's start time until it is handed over, so that the times give the order.
    writing: Mutex<()>,
    write_timeout: Duration,
    pub(super) witness: Arc<Witness>,
}

/// Checks and records what one client is told.
pub(super) struct Witness {
    ledger: Arc<Ledger>,
    client: u32,
}

impl CacheSession {
    pub(super) fn new(session: Session, write_timeout: Duration, ledger: &Arc<Ledger>) -> Self {
        let witness =
            Arc::new(Witness { ledger: ledger.clone(), client: ledger.recorder.new_id() });
        Self {
            reader: session.reader(witness.clone()),
            session,
            writing: Mutex::new(()),
            write_timeout,
            witness,
        }
    }

    pub(super) fn read(&self, client: &Client, opening: Opening, key: Key) {
        if let Some(token) = self.witness.ledger.open(opening, Expected::Value(key)) {
            self.reader.start(client, key.shard(), &key.name(), token);
        }
    }

    pub(super) fn read_in(&self, page: &mut Page, key: Key) -> Handle<Option<Found>> {
        self.session.get_in_shard(page, key.shard(), &key.name())
    }

    pub(super) fn write(&self, opening: Opening, key: Key) {
        let ledger = self.witness.ledger.clone();
        let Some(token) = ledger.open(opening, Expected::Saved) else { return };
        self.start_write(key, opening.offer.intended_ns, move |outcome| {
            ledger.close(token, outcome, |_, _| Ok(()));
        });
    }

    /// As [`Session::write_in`], with the write's own start and end recorded.
    pub(super) fn write_in(
        self: &Arc<Self>,
        page: &mut Page,
        key: Key,
        intended_ns: u64,
    ) -> Handle<Buffer> {
        let this = Arc::clone(self);
        let step = move |resolver: Resolver| {
            this.start_write(key, intended_ns, |outcome| resolver.resolve(outcome));
        };
        page.call_with(Box::new(step), Ok)
    }

    /// The write's ID travels in the value's flags, since a value may be too short to hold it.
    /// `done` is given an empty response if it was stored, and an error for any other reply.
    pub(super) fn start_write(
        &self,
        key: Key,
        intended_ns: u64,
        done: impl FnOnce(Outcome<Buffer>) + Send + 'static,
    ) {
        let (witness, ledger) = (self.witness.clone(), &self.witness.ledger);
        let id = ledger.recorder.new_id();
        let bytes = ledger.plan.value(key, id).to_vec();
        let write = Write::new(key.name(), Change::Set(Value { bytes, flags: id, ttl: None }));
        let session =
            self.session.with_deadline(ledger.clock.time_of(intended_ns) + self.write_timeout);

        let _writing = self.writing.lock();
        let start_ns = ledger.clock.now_ns();
        let record = move |witness: &Witness, end_ns, ending| {
            let record = witness.record(key, start_ns, end_ns, Event::Write { id, ending });
            witness.ledger.recorder.add_write(record);
        };
        record(&witness, u64::MAX, Ending::Never);
        session.start_write(key.shard(), write, move |outcome| {
            record(&witness, witness.ledger.clock.now_ns(), ending_of(&outcome));
            done(outcome.and_then(|reply| match reply {
                Reply::Stored { .. } => Ok(Buffer::new()),
                _ => Err(CallError { kind: ErrorKind::Service, message: format!("{reply:?}") }),
            }));
        });
    }
}

fn ending_of(outcome: &Outcome<Reply>) -> Ending {
    match *outcome {
        Outcome::Response(Ok(Reply::Stored { cas })) => Ending::Saved { version: cas },
        Outcome::Busy(_) => Ending::Busy,
        // Any other response counts as wrong already, and may have run.
        Outcome::Response(_) | Outcome::Timeout => Ending::Timeout,
    }
}

impl Witness {
    fn record(&self, key: Key, start_ns: u64, end_ns: u64, event: Event) -> Record {
        Record { client: self.client, shard: key.shard_id(), key: key.0, start_ns, end_ns, event }
    }

    /// Says what is wrong with a read's answer, or else records it.
    pub(super) fn check_read(&self, call: Answered, item: Option<ItemRef>) -> Result<(), String> {
        let (Expected::Value(key), Some(item)) = (call.expected, item) else {
            return Err("no value".into());
        };
        if !self.ledger.plan.value(key, item.flags).matches(item.value) {
            return Err(format!("bytes that write {} did not store", item.flags));
        }
        let event = Event::Read { saw: item.flags, version: item.cas };
        self.ledger.recorder.add_read(self.record(key, call.start_ns, call.end_ns, event));
        Ok(())
    }
}

impl ReadSink for Witness {
    fn finish(&self, token: u64, outcome: Outcome<Option<ItemRef<'_>>>) {
        self.ledger.close(token, outcome, |call, item| self.check_read(call, item));
    }
}
