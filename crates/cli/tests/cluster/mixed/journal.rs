//! What one cache's clients sent and got back, and the verdict on it.
//!
//! A value ends with the ID of its write. A *list* is only appended to, so it also shows what ran,
//! how often and in which order. A *register* is overwritten and erased. Versions are left out,
//! since a gateway tells none, and a restore or a volatile shard's new start changes them.

use std::collections::{BTreeMap, HashMap};
use std::ops::Range;
use std::sync::atomic::AtomicU32;
use std::sync::atomic::Ordering::SeqCst;

use oncue::{Outcome, Refusal};
use oncue_cache::{Change, Item, Reply};
use oncue_faults::doors::{Call, Ended, Said};
use oncue_faults::pattern;
use oncue_history::{
    Ending, Event, Findings, Promise, Record, check_misses, check_runs, check_volatile,
};
use parking_lot::Mutex;

pub(super) const LISTS: Range<u64> = 0..8;
pub(super) const REGISTERS: Range<u64> = LISTS.end..64;
/// A flush spares what is saved after it was due. This allows for its way to the gateway on a
/// loaded machine, and is shorter than the longest outages.
const FLUSH_SLACK_NS: u64 = 2_000_000_000;

#[derive(Clone, Copy)]
pub(super) struct Kind {
    pub(super) name: &'static str,
    pub(super) is_volatile: bool,
    pub(super) is_flushed: bool,
    /// Its registers do not all fit in its quota.
    pub(super) is_full: bool,
}

pub(super) const KINDS: [Kind; 4] = [
    Kind { name: "default", is_volatile: false, is_flushed: false, is_full: false },
    Kind { name: "full", is_volatile: false, is_flushed: false, is_full: true },
    Kind { name: "flushed", is_volatile: false, is_flushed: true, is_full: false },
    Kind { name: "volatile", is_volatile: true, is_flushed: true, is_full: true },
];

/// How a write was sent.
#[derive(Clone, Copy)]
pub(super) enum Sort {
    Native,
    Answered,
    Quiet,
}

pub(super) fn register_value(id: u32, bytes: usize) -> Vec<u8> {
    [&pattern(id, bytes.saturating_sub(4)), &id.to_le_bytes()[..]].concat()
}

fn id_of(value: &[u8]) -> u32 {
    value.last_chunk().copied().map_or(0, u32::from_le_bytes)
}

pub(super) struct Journal {
    pub(super) kind: Kind,
    /// For clients and writes alike.
    last_id: AtomicU32,
    pages: Mutex<Pages>,
}

#[derive(Default)]
struct Pages {
    records: Vec<Record>,
    erasures: HashMap<u32, u64>,
    /// The longest value that anyone has read of each list.
    lists: BTreeMap<u64, Vec<u8>>,
    findings: Findings,
    saved: [usize; 3],
    refused_as_full: usize,
    closed_reads: usize,
    last_reads_with_errors: usize,
}

impl Journal {
    pub(super) fn new(kind: Kind) -> Self {
        Self { kind, last_id: AtomicU32::default(), pages: Mutex::default() }
    }

    pub(super) fn new_id(&self) -> u32 {
        self.last_id.fetch_add(1, SeqCst) + 1
    }

    /// By [`Sort`].
    pub(super) fn saved(&self) -> [usize; 3] {
        self.pages.lock().saved
    }

    /// How many reads have had the end of their connection for an outcome.
    pub(super) fn closed_reads(&self) -> usize {
        self.pages.lock().closed_reads
    }

    /// Takes the last call of a gateway's pipeline.
    pub(super) fn note_last(&self, ended: &Ended, is_closed: bool) {
        let (Said::Read(items), mut pages) = (&ended.said, self.pages.lock()) else { return };
        let has_failed = !matches!(items[0], Outcome::Response(_));
        pages.closed_reads += usize::from(is_closed);
        pages.last_reads_with_errors += usize::from(has_failed && !is_closed);
    }

    /// Some clients take the error of a pipeline's last read for a miss, which only a volatile
    /// cache may give. The gateways of `0d5881fc` do not pass this.
    pub(super) fn assert_no_error_passes_for_a_miss(&self) {
        let count = self.pages.lock().last_reads_with_errors;
        assert!(self.kind.is_volatile || count == 0, "{}: {count} errors", self.kind.name);
    }

    pub(super) fn add(&self, client: u32, sort: Sort, call: &Call, ended: Ended) {
        let (Ended { start_ns, end_ns, said }, mut pages) = (ended, self.pages.lock());
        let record = |key, event| Record { client, shard: 0, key, start_ns, end_ns, event };
        let (keys, items) = match (call, said) {
            (Call::Read(keys), Said::Read(items)) => (&keys[..], items),
            (Call::LinearizableRead(key), Said::Read(items)) => (std::slice::from_ref(key), items),
            (Call::Write(write), Said::Written(outcome)) => {
                let ending = pages.count(sort, outcome);
                let ran_by_ns = if ending == Ending::Timeout { u64::MAX } else { end_ns };
                let key = || str::from_utf8(&write.key).unwrap().parse().unwrap();
                let mut erase = |key, until_ns| {
                    let id = self.new_id();
                    pages.erasures.insert(id, until_ns);
                    (key, id)
                };
                let writes = match &write.change {
                    Change::Set(value) => vec![(key(), id_of(&value.bytes))],
                    Change::Append(bytes) => vec![(key(), id_of(bytes))],
                    Change::Delete => vec![erase(key(), ran_by_ns)],
                    Change::FlushAll(_) => {
                        let until_ns = ran_by_ns.min(start_ns + FLUSH_SLACK_NS);
                        REGISTERS.map(|key| erase(key, until_ns)).collect()
                    }
                    other => unreachable!("the load has no {other:?}"),
                };
                let write = |(key, id)| record(key, Event::Write { id, ending });
                return pages.records.extend(writes.into_iter().map(write));
            }
            _ => unreachable!("a door answers in kind"),
        };
        for (key, item) in keys.iter().zip(items) {
            let Outcome::Response(item) = item else { continue };
            let key = key.parse().unwrap();
            let saw = pages.examine(key, item.unwrap());
            let event = match call {
                Call::Read(_) => Event::Read { saw, version: 0 },
                _ => Event::LinearizableRead { saw, version: 0 },
            };
            pages.records.push(record(key, event));
        }
    }

    /// Every key must have had a linearizable read since the last write ended.
    pub(super) fn verdict(&self) -> Findings {
        let Pages { records, erasures, lists, mut findings, saved, refused_as_full, .. } =
            std::mem::take(&mut *self.pages.lock());
        let Kind { name, is_volatile, is_full, .. } = self.kind;
        println!("{name}: {} records, {saved:?} saved, {refused_as_full} full", records.len());
        assert!(is_volatile || is_full == (refused_as_full > 0), "{name} has the wrong room");
        for (&key, list) in &lists {
            let ran = Vec::from_iter(list.as_chunks().0.iter().copied().map(u32::from_le_bytes));
            let of_key = Vec::from_iter(records.iter().filter(|it| it.key == key).copied());
            findings.merge(check_runs(&of_key, &ran, true));
        }
        if !is_volatile {
            findings.merge(check_misses(&records, &erasures));
        }
        findings.merge(check_volatile(records));
        findings
    }
}

impl Pages {
    fn count(&mut self, sort: Sort, outcome: Outcome<Reply>) -> Ending {
        match outcome {
            Outcome::Response(reply) => {
                assert_ne!(reply.unwrap(), Reply::NotStored, "a list is gone");
                self.saved[sort as usize] += 1;
                Ending::Saved { version: 0 }
            }
            Outcome::Busy(why) => {
                self.refused_as_full += usize::from(why == Refusal::Full);
                Ending::Busy
            }
            Outcome::Timeout => Ending::Timeout,
        }
    }

    /// Checks a value's bytes, and returns the write that made it.
    fn examine(&mut self, key: u64, item: Option<Item>) -> u32 {
        let Some(Item { value, .. }) = item else { return 0 };
        let is_sound = if LISTS.contains(&key) {
            let longest = self.lists.entry(key).or_default();
            longest.extend(value.strip_prefix(&longest[..]).unwrap_or_default());
            longest.starts_with(&value)
        } else {
            value == register_value(id_of(&value), value.len())
        };
        if !is_sound {
            self.findings.report(Promise::RightAnswer, format_args!("key {key} has strange bytes"));
        }
        id_of(&value)
    }
}
