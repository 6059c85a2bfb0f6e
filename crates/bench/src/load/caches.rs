//! Reads and writes of the replicated store, checked and recorded.

use std::sync::Arc;
use std::time::Duration;

use oncue::{Client, Outcome};
use oncue_cache::{Change, ItemRef, ReadSink, Reader, Reply, Session, Value, Write};
use oncue_history::{Ending, Event, Record};
use parking_lot::Mutex;

use super::ledger::{Expected, Ledger, Opening};
use crate::node::work_order;
use crate::plan::Key;

/// One caller's use of one cache: a client, in the sense of the store's promises.
pub(super) struct CacheSession {
    reader: Reader,
    /// Locked from a write's start time until it is handed over, so that the times give the order.
    session: Mutex<Session>,
    write_timeout: Duration,
    witness: Arc<Witness>,
}

struct Witness {
    ledger: Arc<Ledger>,
    client: u32,
}

impl CacheSession {
    pub(super) fn new(session: Session, write_timeout: Duration, ledger: &Arc<Ledger>) -> Self {
        let witness =
            Arc::new(Witness { ledger: ledger.clone(), client: ledger.recorder.new_id() });
        Self {
            reader: session.reader(witness.clone()),
            session: Mutex::new(session),
            write_timeout,
            witness,
        }
    }

    pub(super) fn read(&self, client: &Client, opening: Opening, key: Key, work_ns: u32) {
        if let Some(token) = self.witness.ledger.open(opening, Expected::Value(key)) {
            self.reader.start(
                client,
                key.shard(),
                &key.name(),
                work_order(key.service(), work_ns),
                token,
            );
        }
    }

    /// The write's ID travels in the value's flags, since a value may be too short to hold it.
    pub(super) fn write(&self, opening: Opening, key: Key) {
        let (witness, ledger) = (self.witness.clone(), &self.witness.ledger);
        let id = ledger.recorder.new_id();
        let bytes = ledger.plan.value(key, id).to_vec();
        let write = Write::new(key.name(), Change::Set(Value { bytes, flags: id, ttl: None }));
        let Some(token) = ledger.open(opening, Expected::Saved) else { return };

        let deadline = ledger.clock.time_of(opening.offer.intended_ns) + self.write_timeout;
        let session = self.session.lock();
        let start_ns = ledger.clock.now_ns();
        ledger.recorder.add_write(witness.record(
            key,
            start_ns,
            u64::MAX,
            Event::Write { id, ending: Ending::Never },
        ));
        session.with_deadline(deadline).start_write(key.shard(), write, move |outcome| {
            let (ledger, ending) = (&witness.ledger, ending_of(&outcome));
            let end_ns = ledger.clock.now_ns();
            ledger.recorder.add_write(witness.record(
                key,
                start_ns,
                end_ns,
                Event::Write { id, ending },
            ));
            ledger.close(token, outcome, |_, reply| match reply {
                Reply::Stored { .. } => Ok(()),
                other => Err(format!("{other:?}")),
            });
        });
    }
}

fn ending_of(outcome: &Outcome<Reply>) -> Ending {
    match *outcome {
        Outcome::Response(Ok(Reply::Stored { cas })) => Ending::Saved { version: cas },
        Outcome::Busy => Ending::Busy,
        // Any other response counts as wrong already, and may have run.
        Outcome::Response(_) | Outcome::Timeout => Ending::Timeout,
    }
}

impl Witness {
    fn record(&self, key: Key, start_ns: u64, end_ns: u64, event: Event) -> Record {
        Record { client: self.client, shard: key.shard_id(), key: key.0, start_ns, end_ns, event }
    }
}

impl ReadSink for Witness {
    fn finish(&self, token: u64, outcome: Outcome<Option<ItemRef<'_>>>) {
        self.ledger.close(token, outcome, |call, item| {
            let (Expected::Value(key), Some(item)) = (call.expected, item) else {
                return Err("no value".into());
            };
            if !self.ledger.plan.value(key, item.flags).matches(item.value) {
                return Err(format!("bytes that write {} did not store", item.flags));
            }
            let event = Event::Read { saw: item.flags, version: item.cas };
            self.ledger.recorder.add_read(self.record(key, call.start_ns, call.end_ns, event));
            Ok(())
        });
    }
}
