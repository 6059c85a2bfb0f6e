//! Walks through a history in real time, and holds each call to what had ended before it began.
//!
//! Versions rise across a shard, so what a client has learned from one key binds its reads of the
//! shard's other keys too.

use std::cmp::Reverse;
use std::collections::BinaryHeap;

use rustc_hash::FxHashMap;

use crate::writes::Versions;
use crate::{Ending, Event, Findings, Promise, Record};

/// The highest versions that a client has learned of in one shard, by how it did.
#[derive(Clone, Copy, Default)]
struct Floors {
    written: u64,
    read: u64,
    handed: u64,
}

struct Timeline<'a> {
    versions: &'a Versions,
    /// By client, then by shard.
    floors: FxHashMap<u32, FxHashMap<u32, Floors>>,
    /// By shard: the highest version that a write or a linearizable read has returned.
    settled: FxHashMap<u32, u64>,
    /// Shards and versions, by the index of the token's record.
    tokens_in_hand: FxHashMap<usize, Vec<(u32, u64)>>,
}

pub(crate) fn replay(mut records: Vec<Record>, versions: &Versions, findings: &mut Findings) {
    records.sort_unstable_by_key(|record| record.start_ns);
    let (floors, settled, tokens_in_hand) = Default::default();
    let mut timeline = Timeline { versions, floors, settled, tokens_in_hand };
    let mut open = BinaryHeap::new();
    for (index, record) in records.iter().enumerate() {
        while let Some(&Reverse((end_ns, ended))) = open.peek()
            && end_ns < record.start_ns
        {
            open.pop();
            timeline.end(ended, &records[ended]);
        }
        timeline.start(index, record, findings);
        if record.seen() != Some((0, 0)) {
            open.push(Reverse((record.end_ns, index)));
        }
    }
}

impl Timeline<'_> {
    fn start(&mut self, index: usize, record: &Record, findings: &mut Findings) {
        match record.event {
            Event::Token { from } => {
                let shards = self.floors.get(&from).into_iter().flatten();
                let highest = |floors: &Floors| floors.written.max(floors.read).max(floors.handed);
                let position = shards.map(|(&shard, floors)| (shard, highest(floors))).collect();
                self.tokens_in_hand.insert(index, position);
            }
            Event::Write { id, .. } => {
                let settled = self.settled(record);
                if let Some(version) = self.versions.of(id).filter(|&version| version <= settled) {
                    let evidence = format_args!(
                        "{record:?} made version {version}, after the shard had saved {settled}"
                    );
                    findings.report(Promise::SavedWritesSurvive, evidence);
                }
            }
            Event::Read { .. } | Event::LinearizableRead { .. } => self.read(record, findings),
        }
    }

    fn read(&self, read: &Record, findings: &mut Findings) {
        let newer = read.seen().and_then(|(_, version)| self.versions.after(read.place(), version));
        let Some(newer) = newer else { return };
        let floors = self.floors.get(&read.client).and_then(|shards| shards.get(&read.shard));
        let floors = floors.copied().unwrap_or_default();
        let is_linearizable = matches!(read.event, Event::LinearizableRead { .. });
        let duties = [
            (Promise::ReadYourWrites, floors.written),
            (Promise::MonotonicReads, floors.read),
            (Promise::Tokens, floors.handed),
            (Promise::Linearizable, if is_linearizable { self.settled(read) } else { 0 }),
        ];
        if let Some((promise, floor)) = duties.into_iter().find(|&(_, floor)| newer <= floor) {
            let evidence = format_args!("{read:?} missed version {newer}, and was owed {floor}");
            findings.report(promise, evidence);
        }
    }

    fn end(&mut self, index: usize, record: &Record) {
        let shards = self.floors.entry(record.client).or_default();
        let raise = |floor: &mut u64, version: u64| *floor = version.max(*floor);
        if let Some((_, version)) = record.seen() {
            raise(&mut shards.entry(record.shard).or_default().read, version);
        }
        match record.event {
            Event::Token { .. } => {
                for (shard, version) in self.tokens_in_hand.remove(&index).unwrap_or_default() {
                    raise(&mut shards.entry(shard).or_default().handed, version);
                }
            }
            Event::Write { id, ending: Ending::Saved { .. } } => {
                let version = self.versions.of(id).unwrap_or(0);
                raise(&mut shards.entry(record.shard).or_default().written, version);
                raise(self.settled.entry(record.shard).or_default(), version);
            }
            Event::LinearizableRead { version, .. } => {
                raise(self.settled.entry(record.shard).or_default(), version);
            }
            Event::Read { .. } | Event::Write { .. } => {}
        }
    }

    fn settled(&self, record: &Record) -> u64 {
        self.settled.get(&record.shard).copied().unwrap_or(0)
    }
}
