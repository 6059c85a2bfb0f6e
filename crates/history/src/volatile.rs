//! The promise of a volatile cache: a read may miss, but never gives a value that a write which its
//! client is owed has replaced or deleted.
//!
//! Versions begin anew when a shard does, so only time and each client's own order tell which of
//! two writes ran first.

use std::cmp::Reverse;
use std::collections::BinaryHeap;

use rustc_hash::FxHashMap;

use crate::record::Place;
use crate::writes::Writes;
use crate::{Ending, Event, Findings, Promise, Record};

/// Every client is owed a write this long after it is known to have run.
pub(crate) const STALENESS_MAX_NS: u64 = 1_000_000_000;

/// For each key, the write that was sent last, of those that somebody is owed.
type Owed = FxHashMap<Place, Record>;

#[derive(Default)]
struct Timeline {
    /// Each with the time by which it had run.
    writes: FxHashMap<u32, (Record, u64)>,
    /// By client: through its writes, its reads and its tokens.
    clients: FxHashMap<u32, [Owed; 3]>,
    /// To linearizable reads.
    settled: Owed,
    /// To all reads.
    aged: Owed,
    /// By the index of the token's record.
    tokens_in_hand: FxHashMap<usize, Owed>,
}

/// As [`check`](crate::check), for a cache that may lose any key at any time. A miss is a read that
/// saw write 0, and a delete is a write that no read can see.
pub fn check_volatile(mut records: Vec<Record>) -> Findings {
    let mut findings = Findings::default();
    let mut writes = Writes::collect(&records, &mut findings);
    records.retain(|it| it.seen() != Some((0, 0)) && writes.learn_from(it, &mut findings));
    records.sort_unstable_by_key(|record| record.start_ns);
    let (mut timeline, mut due) = (Timeline::new(&records), BinaryHeap::new());
    for (index, record) in records.iter().enumerate() {
        while let Some(&Reverse((at_ns, ended))) = due.peek()
            && at_ns < record.start_ns
        {
            due.pop();
            timeline.pass(ended, &records[ended], at_ns);
        }
        timeline.start(index, record, &mut findings);
        let times_ns = [record.end_ns, record.end_ns.saturating_add(STALENESS_MAX_NS)];
        due.extend(times_ns.map(|at_ns| Reverse((at_ns, index))));
    }
    findings
}

/// The write that a call shows to have run.
fn shown_by(record: &Record) -> Option<u32> {
    match record.event {
        Event::Write { id, ending: Ending::Saved { .. } } => Some(id),
        _ => record.seen().map(|(id, _)| id),
    }
}

fn owe(owed: &mut Owed, write: Record) {
    let last = owed.entry(write.place()).or_insert(write);
    if last.start_ns < write.start_ns {
        *last = write;
    }
}

impl Timeline {
    fn new(records: &[Record]) -> Self {
        let mut timeline = Self::default();
        for &record in records {
            if let Event::Write { id, .. } = record.event {
                timeline.writes.insert(id, (record, u64::MAX));
            }
        }
        for record in records {
            if let Some((_, by_ns)) = shown_by(record).and_then(|id| timeline.writes.get_mut(&id)) {
                *by_ns = record.end_ns.min(*by_ns);
            }
        }
        timeline
    }

    fn start(&mut self, index: usize, record: &Record, findings: &mut Findings) {
        if let Event::Token { from } = record.event {
            let token = self.tokens_in_hand.entry(index).or_default();
            let known = self.clients.get(&from).into_iter().flatten().flat_map(Owed::values);
            known.for_each(|&write| owe(token, write));
        }
        let Some((seen, ran_by_ns)) = record.seen().map(|(id, _)| self.writes[&id]) else { return };
        let [written, read, handed] = &*self.clients.entry(record.client).or_default();
        let is_linearizable = matches!(record.event, Event::LinearizableRead { .. });
        let duties = [
            (Promise::ReadYourWrites, written),
            (Promise::MonotonicReads, read),
            (Promise::Tokens, handed),
            (Promise::Fresh, &self.aged),
        ];
        let more = is_linearizable.then_some((Promise::Linearizable, &self.settled));
        let replaced_it = |later: &&Record| {
            ran_by_ns < later.start_ns
                || seen.client == later.client && seen.start_ns < later.start_ns
        };
        let broken = duties.into_iter().chain(more).find_map(|(promise, owed)| {
            Some((promise, owed.get(&record.place()).filter(replaced_it)?))
        });
        if let Some((promise, later)) = broken {
            findings.report(promise, format_args!("{record:?} saw {seen:?}, after {later:?}"));
        }
    }

    /// Takes the end of a call, or the moment from which all are owed what it showed.
    fn pass(&mut self, index: usize, record: &Record, at_ns: u64) {
        let [written, read, handed] = self.clients.entry(record.client).or_default();
        let token = self.tokens_in_hand.remove(&index).unwrap_or_default();
        token.into_values().for_each(|write| owe(handed, write));
        let Some((write, _)) = shown_by(record).map(|id| self.writes[&id]) else { return };
        if at_ns > record.end_ns {
            return owe(&mut self.aged, write);
        }
        owe(if record.seen().is_some() { read } else { written }, write);
        owe(&mut self.settled, write);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Client 1 stores value 1 with this ending. Then these clients make these calls, in turn.
    fn broken(first: Ending, gap_ns: u64, calls: &[(u32, Event)]) -> Vec<Promise> {
        let first = [(1, Event::Write { id: 1, ending: first })];
        let record = |(step, &(client, event)): (u64, _)| {
            let start_ns = step * gap_ns;
            Record { client, shard: 0, key: 0, start_ns, end_ns: start_ns + 5, event }
        };
        check_volatile((0..).zip(first.iter().chain(calls)).map(record).collect()).broken()
    }

    #[test]
    fn a_miss_is_always_right_and_a_replaced_value_is_not() {
        let saved = Ending::Saved { version: 0 };
        let delete = Event::Write { id: 2, ending: saved };
        let [miss, old, new] = [0, 1, 2].map(|saw| Event::Read { saw, version: 7 });
        let (exact, token) =
            (Event::LinearizableRead { saw: 1, version: 7 }, Event::Token { from: 2 });
        let cases: [(Ending, &[_], &[_]); 10] = [
            (saved, &[(1, miss), (1, old), (1, miss)], &[]),
            (saved, &[(2, delete), (3, old)], &[]),
            (Ending::Timeout, &[(2, delete), (2, old)], &[]),
            (Ending::Timeout, &[(1, delete), (1, old)], &[Promise::ReadYourWrites]),
            (Ending::Timeout, &[(3, old), (2, delete), (2, old)], &[Promise::ReadYourWrites]),
            (saved, &[(2, delete), (3, new), (3, miss), (3, old)], &[Promise::MonotonicReads]),
            (saved, &[(2, delete), (3, token), (3, old)], &[Promise::Tokens]),
            (saved, &[(2, delete), (3, exact)], &[Promise::Linearizable]),
            (saved, &[(3, old), (3, Event::Read { saw: 1, version: 8 })], &[Promise::AtMostOnce]),
            (Ending::Busy, &[(3, old)], &[Promise::BusyNeverRuns]),
        ];
        for (first, calls, expected) in cases {
            assert_eq!(broken(first, 10, calls), expected, "{first:?} {calls:?}");
        }
        assert_eq!(broken(saved, 2 * STALENESS_MAX_NS, &[(2, delete), (3, old)]), [Promise::Fresh]);
    }
}
