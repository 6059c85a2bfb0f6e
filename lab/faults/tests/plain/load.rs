//! Callers that keep reads and writes of all sizes in flight, and record each outcome.

use std::collections::HashMap;
use std::net::SocketAddr;
use std::sync::atomic::AtomicU32;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::{Arc, mpsc};
use std::time::Duration;

use oncue::{Buffer, Client, MESSAGE_BYTES_MAX, Outcome, Refusal, Shard, Sink};
use oncue_faults::{Stop, errand, now_ns, pattern};
use oncue_history::{Ending, Event, Findings, Promise, Record};
use parking_lot::Mutex;
use rand::Rng;
use rand::rngs::SmallRng;
use rand::seq::IndexedRandom;

const CALLS_IN_FLIGHT: usize = 12;

/// A patient call is still probing when a killed server is back, which tempts it to run again.
const PATIENT_TIMEOUT: Duration = Duration::from_millis(300);

/// What the callers have seen so far.
#[derive(Default)]
pub(crate) struct Journal {
    pub(crate) writes: Vec<Record>,
    pub(crate) findings: Findings,
    pub(crate) tally: Tally,
    /// Of the calls with the default timeout.
    pub(crate) longest_outcome_ns: u64,
}

#[derive(Clone, Copy, Debug, Default)]
pub(crate) struct Tally {
    /// By the server that the call was made for; the last is for calls that any could take.
    pub(crate) answered: [u64; 4],
    pub(crate) timed_out: [u64; 4],
    /// Refused without being sent, because that server had gone silent.
    pub(crate) unreachable: [u64; 4],
    pub(crate) refused: u64,
    pub(crate) dropped: u64,
    pub(crate) largest_requests: u64,
    pub(crate) largest_responses: u64,
}

struct Call {
    start_ns: u64,
    target: usize,
    is_write: bool,
    is_patient: bool,
    request_bytes: usize,
    response_bytes: usize,
}

type Ended = (u32, u64, Outcome<Buffer>);

struct Mailbox(mpsc::SyncSender<Ended>);

impl Sink for Mailbox {
    fn finish(&self, token: u64, outcome: Outcome<Buffer>) {
        let _ = self.0.send((token as u32, now_ns(), outcome));
    }
}

pub(crate) struct Caller {
    client: Client,
    shard: Shard,
    target: usize,
    random: SmallRng,
    open: HashMap<u32, Call>,
    journal: Arc<Mutex<Journal>>,
}

impl Caller {
    /// Calls the server `target`, or any of them if there is no such server.
    pub(crate) fn new(
        client: Client,
        (servers, target): (&[SocketAddr], usize),
        random: SmallRng,
        journal: Arc<Mutex<Journal>>,
    ) -> Self {
        let shard = client.shard(servers.get(target..=target).unwrap_or(servers)).unwrap();
        Self { client, shard, target, random, open: HashMap::new(), journal }
    }

    pub(crate) fn run(self, stop: &Stop) {
        self.run_until(|| stop.is_due());
    }

    /// Makes as many calls as it keeps in flight, and waits for their outcomes.
    pub(crate) fn run_once(self) {
        self.run_until(|| true);
    }

    fn run_until(mut self, is_over: impl Fn() -> bool) {
        let (sender, endings) = mpsc::sync_channel(4 * CALLS_IN_FLIGHT);
        let mailbox = Arc::new(Mailbox(sender));
        loop {
            while self.open.len() < CALLS_IN_FLIGHT {
                self.start(&mailbox);
            }
            self.end(endings.recv().unwrap());
            if is_over() {
                break;
            }
        }
        // The channel closes when the library has let go of the last call's sink.
        drop(mailbox);
        endings.iter().for_each(|ended| self.end(ended));
        for (id, call) in std::mem::take(&mut self.open) {
            self.journal.lock().writes.push(record(id, &call, now_ns(), Ending::Never));
        }
    }

    fn start(&mut self, mailbox: &Arc<Mailbox>) {
        static NEXT_ID: AtomicU32 = AtomicU32::new(1);
        let (id, random) = (NEXT_ID.fetch_add(1, Relaxed), &mut self.random);
        let (request_bytes, response_bytes) =
            (size(random).max(errand::REQUEST_BYTES_MIN), size(random));
        let (is_write, is_patient) = (random.random_bool(0.8), random.random_bool(0.3));
        let request = errand::request(id, request_bytes, response_bytes);
        let client = self.client.with_retries(random.random_bool(0.7));
        let client = if is_patient { client.with_timeout(PATIENT_TIMEOUT) } else { client };
        let method = if is_write { errand::WRITE } else { errand::READ };
        let (start_ns, target) = (now_ns(), self.target);
        let call = Call { start_ns, target, is_write, is_patient, request_bytes, response_bytes };
        if is_write && random.random_bool(0.03) {
            let pending = client.call(&self.shard, method, request);
            std::thread::yield_now();
            drop(pending);
            let mut journal = self.journal.lock();
            journal.tally.dropped += 1;
            return journal.writes.push(record(id, &call, now_ns(), Ending::Timeout));
        }
        client.start(&self.shard, method, request, mailbox.clone(), id.into());
        self.open.insert(id, call);
    }

    fn end(&mut self, (id, end_ns, outcome): Ended) {
        let call = self.open.remove(&id);
        let right = call.as_ref().map(|call| pattern(!id, call.response_bytes));
        let Journal { writes, findings, tally, longest_outcome_ns } = &mut *self.journal.lock();
        let (Some(call), Some(right)) = (call, right) else {
            return findings.report(Promise::OneOutcome, format_args!("call {id} ended twice"));
        };
        let ending = match outcome {
            Outcome::Response(response) => {
                if response.as_deref() != Ok(&right) {
                    let got = response.map(|bytes| bytes.len());
                    findings.report(Promise::RightAnswer, format_args!("call {id} got {got:?}"));
                }
                tally.answered[call.target] += 1;
                tally.largest_requests += u64::from(call.request_bytes == MESSAGE_BYTES_MAX);
                tally.largest_responses += u64::from(call.response_bytes == MESSAGE_BYTES_MAX);
                Ending::Saved { version: 0 }
            }
            Outcome::Busy(Refusal::Unreachable) => {
                tally.unreachable[call.target] += 1;
                Ending::Busy
            }
            Outcome::Busy(_) => {
                tally.refused += 1;
                Ending::Busy
            }
            Outcome::Timeout => {
                tally.timed_out[call.target] += 1;
                Ending::Timeout
            }
        };
        if !call.is_patient {
            *longest_outcome_ns = (end_ns - call.start_ns).max(*longest_outcome_ns);
        }
        if call.is_write {
            writes.push(record(id, &call, end_ns, ending));
        }
    }
}

fn record(id: u32, call: &Call, end_ns: u64, ending: Ending) -> Record {
    let event = Event::Write { id, ending };
    Record { client: 0, shard: call.target as u32, key: 0, start_ns: call.start_ns, end_ns, event }
}

/// Mostly a packet or a few, with the edges and the largest among them.
fn size(random: &mut SmallRng) -> usize {
    match random.random_range(0..1000) {
        0..2 => MESSAGE_BYTES_MAX,
        2..4 => random.random_range(0..MESSAGE_BYTES_MAX),
        4..30 => random.random_range(0..100_000),
        30..200 => random.random_range(0..10_000),
        200..300 => random.random_range(1300..1500),
        300..350 => *[0, 1].choose(random).unwrap(),
        _ => random.random_range(0..1000),
    }
}
