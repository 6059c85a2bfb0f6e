//! A caller that keeps one service busy with reads and writes, and records each outcome.

use std::collections::HashMap;
use std::sync::atomic::AtomicU32;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::{Arc, mpsc};

use oncue::{Buffer, Client, ErrorKind, Outcome, Shard, Sink};
use oncue_faults::{Stop, errand, now_ns, pattern, tenant};
use oncue_history::{Ending, Event, Findings, Promise, Record};
use parking_lot::Mutex;
use rand::Rng;
use rand::rngs::SmallRng;

const CALLS_IN_FLIGHT: usize = 8;

/// What one service's caller has seen so far.
#[derive(Default)]
pub(crate) struct Journal {
    pub(crate) writes: Vec<Record>,
    pub(crate) findings: Findings,
    pub(crate) answered: u64,
    pub(crate) failed: u64,
}

struct Mailbox(mpsc::Sender<(u32, Outcome<Buffer>)>);

impl Sink for Mailbox {
    fn finish(&self, token: u64, outcome: Outcome<Buffer>) {
        let _ = self.0.send((token as u32, outcome));
    }
}

struct Call {
    start_ns: u64,
    is_write: bool,
    response_bytes: usize,
}

pub(crate) fn run(
    (client, shard, service): (Client, Shard, &'static str),
    mut random: SmallRng,
    journal: &Mutex<Journal>,
    stop: &Stop,
) {
    static NEXT_ID: AtomicU32 = AtomicU32::new(1);
    let (sender, endings) = mpsc::channel();
    let (mailbox, mut open) = (Arc::new(Mailbox(sender)), HashMap::new());
    while !stop.is_due() {
        while open.len() < CALLS_IN_FLIGHT {
            let (id, is_write) = (NEXT_ID.fetch_add(1, Relaxed), random.random_bool(0.7));
            let [bytes, response_bytes] = [(); 2].map(|()| {
                let most = if random.random_bool(0.05) { 50_000 } else { 500 };
                random.random_range(errand::REQUEST_BYTES_MIN..most)
            });
            let method = if is_write { tenant::write(service) } else { tenant::read(service) };
            open.insert(id, Call { start_ns: now_ns(), is_write, response_bytes });
            let request = errand::request(id, bytes, response_bytes);
            client.start(&shard, method, request, mailbox.clone(), id.into());
        }
        let (id, outcome) = endings.recv().unwrap();
        journal.lock().note(id, open.remove(&id), outcome);
    }
    // The channel closes when the library has let go of the last call's sink.
    drop(mailbox);
    endings.iter().for_each(|(id, outcome)| journal.lock().note(id, open.remove(&id), outcome));
    assert!(open.is_empty(), "some calls never ended");
}

impl Journal {
    fn note(&mut self, id: u32, call: Option<Call>, outcome: Outcome<Buffer>) {
        let Some(Call { start_ns, is_write, response_bytes }) = call else {
            return self
                .findings
                .report(Promise::OneOutcome, format_args!("call {id} ended twice"));
        };
        let ending = match outcome {
            Outcome::Response(Ok(bytes)) if *bytes == pattern(!id, response_bytes) => {
                Ending::Saved { version: 0 }
            }
            Outcome::Busy(_) => Ending::Busy,
            Outcome::Timeout => Ending::Timeout,
            // Its process failed, or its own call did. Either way it may have run.
            Outcome::Response(Err(error))
                if is_write && (error.kind == ErrorKind::Panicked || id.is_multiple_of(3)) =>
            {
                Ending::Timeout
            }
            Outcome::Response(other) => {
                let got = other.map(|bytes| bytes.len());
                return self
                    .findings
                    .report(Promise::RightAnswer, format_args!("call {id} got {got:?}"));
            }
        };
        let is_answered = matches!(ending, Ending::Saved { .. });
        *if is_answered { &mut self.answered } else { &mut self.failed } += 1;
        if is_write {
            let (event, end_ns) = (Event::Write { id, ending }, now_ns());
            self.writes.push(Record { client: 0, shard: 0, key: 0, start_ns, end_ns, event });
        }
    }
}
