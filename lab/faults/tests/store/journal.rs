//! What the clients sent and got back, and the verdict on it.
//!
//! There are three kinds of key. A *list* is only appended to, with each write's ID, so its value
//! is evidence of what ran, how often and in which order. A *register* is overwritten with values
//! of all sizes. A *number* takes every other operation, and goes to the linearizability checker.

use std::collections::{BTreeMap, HashMap};
use std::ops::Range;
use std::sync::LazyLock;

use oncue::Outcome;
use oncue_cache::{Item, Reply, shard_of};
use oncue_faults::pattern;
use oncue_history::linearizability::{self, Operation};
use oncue_history::{Ending, Event, Findings, Promise, Record, check, check_runs};
use rand::Rng;
use rand::rngs::SmallRng;
use rand::seq::IteratorRandom;

use crate::cluster::{SERVERS, SHARDS};

/// The first shard of each server has eight lists, eight registers, the numbers, and nearly all of
/// the load. In one that was spread evenly, calls would seldom meet in a shard, and a pipeline
/// would never have two lists in one.
pub(crate) const BUSY_SHARDS: usize = SERVERS;
/// Every other shard has a list and a register, so that none goes unwatched.
const KEYS_OF_A_KIND: u64 = (SHARDS + 7 * BUSY_SHARDS) as u64;
/// Each kind begins with one key of each shard, in order.
pub(crate) const LISTS: Range<u64> = 0..KEYS_OF_A_KIND;
pub(crate) const REGISTERS: Range<u64> = LISTS.end..LISTS.end + KEYS_OF_A_KIND;
/// The share of the drawn keys that are of other shards than the busy ones.
const QUIET_ODDS: f64 = 0.04;

/// One key of this kind in each shard.
pub(crate) fn one_a_shard(kind: Range<u64>) -> Range<u64> {
    kind.start..kind.start + SHARDS as u64
}

/// So many different keys of this kind, nearly always of the busy shards.
pub(crate) fn draw_many(kind: Range<u64>, count: usize, random: &mut SmallRng) -> Vec<u64> {
    let is_busy = !random.random_bool(QUIET_ODDS);
    kind.filter(|&key| (shard(key) < BUSY_SHARDS) == is_busy).choose_multiple(random, count)
}

pub(crate) fn draw(kind: Range<u64>, random: &mut SmallRng) -> u64 {
    draw_many(kind, 1, random)[0]
}

/// The first name of this `stem` that is in that shard.
pub(crate) fn name_in(shard: usize, stem: &str) -> String {
    let mut names = (0..).map(|number| format!("{stem}-{number}"));
    names.find(|name| shard_of(name.as_bytes(), SHARDS) == shard).unwrap()
}

pub(crate) fn name(key: u64) -> String {
    static NAMES: LazyLock<Vec<String>> = LazyLock::new(|| {
        LISTS.chain(REGISTERS).map(|key| name_in(shard(key), &format!("key{key}"))).collect()
    });
    NAMES[key as usize].clone()
}

pub(crate) fn shard(key: u64) -> usize {
    let place = (key % KEYS_OF_A_KIND) as usize;
    if place < SHARDS { place } else { place % BUSY_SHARDS }
}

/// A register's value, which like a list's ends with the ID of its last write.
pub(crate) fn register_value(id: u32, bytes: usize) -> Vec<u8> {
    [&pattern(id, bytes - 4), &id.to_le_bytes()[..]].concat()
}

#[derive(Clone, Copy, Debug, Default)]
pub(crate) struct Tally {
    pub(crate) saved: [u64; SHARDS],
    pub(crate) read: [u64; SHARDS],
    pub(crate) writes_refused: u64,
    pub(crate) writes_timed_out: u64,
    pub(crate) reads_failed: u64,
    pub(crate) saved_by_gateways: u64,
    pub(crate) linearizable_reads: u64,
    pub(crate) tokens: u64,
    pub(crate) number_operations: u64,
}

#[derive(Default)]
pub(crate) struct Journal {
    pub(crate) tally: Tally,
    pub(crate) findings: Findings,
    pub(crate) records: Vec<Record>,
    pub(crate) numbers: BTreeMap<u64, Vec<Operation>>,
    /// Of the calls with the default timeouts.
    pub(crate) longest_outcome_ns: u64,
    /// The longest value that anyone has read of each list.
    lists: BTreeMap<u64, Vec<u8>>,
}

/// Who called, about which key, and when.
#[derive(Clone, Copy, Debug)]
pub(crate) struct Occasion {
    pub(crate) client: u32,
    pub(crate) key: u64,
    pub(crate) start_ns: u64,
    pub(crate) end_ns: u64,
}

impl Journal {
    pub(crate) fn add(
        &mut self,
        Occasion { client, key, start_ns, end_ns }: Occasion,
        event: Event,
    ) {
        self.records.push(Record {
            client,
            shard: shard(key) as u32,
            key,
            start_ns,
            end_ns,
            event,
        });
    }

    pub(crate) fn add_write(&mut self, occasion: Occasion, id: u32, outcome: &Outcome<Reply>) {
        let (ending, count) = match *outcome {
            Outcome::Response(Ok(Reply::Stored { cas })) => {
                (Ending::Saved { version: cas }, &mut self.tally.saved[shard(occasion.key)])
            }
            Outcome::Busy(_) => (Ending::Busy, &mut self.tally.writes_refused),
            Outcome::Timeout => (Ending::Timeout, &mut self.tally.writes_timed_out),
            Outcome::Response(_) => {
                return self
                    .findings
                    .report(Promise::RightAnswer, format_args!("{occasion:?} got {outcome:?}"));
            }
        };
        *count += 1;
        self.add(occasion, Event::Write { id, ending });
    }

    pub(crate) fn add_read(
        &mut self,
        occasion: Occasion,
        outcome: &Outcome<Option<Item>>,
        is_linearizable: bool,
    ) {
        let (value, version) = match outcome {
            Outcome::Response(Ok(Some(item))) => (&item.value[..], item.cas),
            Outcome::Response(Ok(None)) => (&[][..], 0),
            Outcome::Busy(_) | Outcome::Timeout => return self.tally.reads_failed += 1,
            Outcome::Response(Err(error)) => {
                return self
                    .findings
                    .report(Promise::RightAnswer, format_args!("{occasion:?} got {error}"));
            }
        };
        let saw = value.last_chunk().copied().map_or(0, u32::from_le_bytes);
        if LISTS.contains(&occasion.key) {
            let longest = self.lists.entry(occasion.key).or_default();
            if let Some(more) = value.strip_prefix(&longest[..]) {
                longest.extend(more);
            } else if !longest.starts_with(value) {
                self.findings.report(
                    Promise::SavedWritesSurvive,
                    format_args!("{occasion:?} saw another past"),
                );
            }
        } else if !value.is_empty() && value != register_value(saw, value.len().max(4)) {
            self.findings
                .report(Promise::RightAnswer, format_args!("{occasion:?} got garbled bytes"));
        }
        self.tally.read[shard(occasion.key)] += 1;
        self.tally.linearizable_reads += u64::from(is_linearizable);
        let event = if is_linearizable {
            Event::LinearizableRead { saw, version }
        } else {
            Event::Read { saw, version }
        };
        self.add(occasion, event);
    }

    /// The longest time for which a shard saved nothing, between its first saved write after
    /// `since_ns` and its last.
    pub(crate) fn longest_write_gap_ns(&self, since_ns: u64) -> u64 {
        let is_saved = |record: &&Record| {
            matches!(record.event, Event::Write { ending: Ending::Saved { .. }, .. })
        };
        let mut saved: Vec<_> = self
            .records
            .iter()
            .filter(|record| is_saved(record) && record.end_ns > since_ns)
            .map(|record| (record.shard, record.end_ns))
            .collect();
        saved.sort_unstable();
        let gaps = saved
            .windows(2)
            .filter(|pair| pair[0].0 == pair[1].0)
            .map(|pair| pair[1].1 - pair[0].1);
        gaps.max().unwrap_or(0)
    }

    /// Every key must have had a linearizable read since the last write ended.
    pub(crate) fn verdict(self) -> Findings {
        let Self { mut findings, records, numbers, lists, .. } = self;
        let mut places = HashMap::new();
        for (&key, list) in &lists {
            let ran: Vec<_> = list.as_chunks().0.iter().copied().map(u32::from_le_bytes).collect();
            let of_key: Vec<_> =
                records.iter().filter(|record| record.key == key).copied().collect();
            findings.merge(check_runs(&of_key, &ran, true));
            places.extend(ran.into_iter().zip(1..));
        }
        findings.merge(check(
            records.iter().filter_map(|&record| by_place_in_list(record, &places)).collect(),
        ));
        findings.merge(check(records));
        numbers.values().for_each(|operations| findings.merge(linearizability::check(operations)));
        findings
    }
}

/// Puts each write's place in its list in place of the store's version. That checks the versions
/// too, and covers the writes of which a gateway tells no version.
fn by_place_in_list(mut record: Record, places: &HashMap<u32, u64>) -> Option<Record> {
    match &mut record.event {
        Event::Token { .. } => return Some(record),
        Event::Read { saw: id, version }
        | Event::LinearizableRead { saw: id, version }
        | Event::Write { id, ending: Ending::Saved { version } } => {
            *version = places.get(id).copied().unwrap_or(0)
        }
        Event::Write { .. } => {}
    }
    LISTS.contains(&record.key).then_some(Record { shard: record.key as u32, ..record })
}
