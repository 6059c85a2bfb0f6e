//! The record, and the verdict on it.

use std::collections::BTreeMap;
use std::fmt;
use std::time::Duration;

use anyhow::{Result, bail, ensure};
use oncue::Outcome;
use oncue_cache::{Item, Reply};
use oncue_history::{Ending, Event, Findings, Promise, Record, check, check_runs, check_volatile};

use super::lists::List;

/// Who called, about which list, and when.
#[derive(Clone, Copy, Debug)]
pub(super) struct Occasion {
    client: u32,
    shard: u32,
    key: u64,
    start_ns: u64,
    end_ns: u64,
}

impl Occasion {
    pub(super) fn ending_now(client: u32, (key, list): (u64, &List), start_ns: u64) -> Self {
        Self { client, shard: list.shard as u32, key, start_ns, end_ns: oncue::now().as_nanos() }
    }
}

/// The outcomes of some stretch of time.
#[derive(Default)]
pub(super) struct Tally {
    saved: u64,
    refused: u64,
    timed_out: u64,
    read: u64,
    reads_failed: u64,
    slowest_ns: u64,
}

impl Tally {
    pub(super) const HEADING: &str =
        "second    saved     busy  timeout     read   failed  slowest ms";
}

impl fmt::Display for Tally {
    fn fmt(&self, formatter: &mut fmt::Formatter) -> fmt::Result {
        let Self { saved, refused, timed_out, read, reads_failed, slowest_ns } = self;
        write!(formatter, "{saved:8} {refused:8} {timed_out:8} {read:8} {reads_failed:8}")?;
        write!(formatter, " {:11.1}", *slowest_ns as f64 / 1e6)
    }
}

/// Every call so far, and the broken promises that were plain at once.
#[derive(Default)]
pub(super) struct Journal {
    is_volatile: bool,
    records: Vec<Record>,
    findings: Findings,
    /// The longest value that anyone has read of each list. Every other must be a start of it.
    longest: BTreeMap<u64, Vec<u8>>,
    lap: Tally,
    total: Tally,
}

impl Journal {
    pub(super) fn new(is_volatile: bool) -> Self {
        Self { is_volatile, ..Self::default() }
    }

    pub(super) fn records(&self) -> &[Record] {
        &self.records
    }

    pub(super) fn take_lap(&mut self) -> Tally {
        std::mem::take(&mut self.lap)
    }

    pub(super) fn add_token(&mut self, occasion: Occasion, from: u32) {
        self.add(occasion, Event::Token { from });
    }

    pub(super) fn add_write(&mut self, occasion: Occasion, id: u32, outcome: Outcome<Reply>) {
        let (ending, count): (_, fn(&mut Tally) -> &mut u64) = match outcome {
            Outcome::Response(Ok(Reply::Stored { cas })) => {
                (Ending::Saved { version: cas }, |tally| &mut tally.saved)
            }
            Outcome::Response(Ok(Reply::Deleted | Reply::NotFound)) if self.is_volatile => {
                (Ending::Saved { version: 0 }, |tally| &mut tally.saved)
            }
            Outcome::Busy(_) => (Ending::Busy, |tally| &mut tally.refused),
            Outcome::Timeout => (Ending::Timeout, |tally| &mut tally.timed_out),
            Outcome::Response(other) => return self.add_wrong(occasion, other),
        };
        self.count(occasion, count);
        self.add(occasion, Event::Write { id, ending });
    }

    pub(super) fn add_read(
        &mut self,
        occasion: Occasion,
        outcome: Outcome<Option<Item>>,
        is_linearizable: bool,
    ) {
        let Item { value, cas: version, .. } = match outcome {
            Outcome::Response(Ok(Some(item))) => item,
            Outcome::Response(Ok(None)) if self.is_volatile => {
                Item { value: Vec::new(), flags: 0, cas: 0 }
            }
            Outcome::Response(other) => return self.add_wrong(occasion, other),
            _ => return self.count(occasion, |tally| &mut tally.reads_failed),
        };
        let longest = self.longest.entry(occasion.key).or_default();
        let shared = value.len().min(longest.len());
        if value[..shared] == longest[..shared] {
            longest.extend(&value[shared..]);
        } else if !self.is_volatile {
            let evidence = format_args!("{occasion:?} saw another past than earlier reads");
            self.findings.report(Promise::SavedWritesSurvive, evidence);
        }
        let saw = value.last_chunk().map_or(0, |&id| u32::from_le_bytes(id));
        self.count(occasion, |tally| &mut tally.read);
        match is_linearizable {
            true => self.add(occasion, Event::LinearizableRead { saw, version }),
            false => self.add(occasion, Event::Read { saw, version }),
        }
    }

    fn add_wrong(&mut self, occasion: Occasion, response: impl fmt::Debug) {
        self.findings.report(Promise::RightAnswer, format_args!("{occasion:?} got {response:?}"));
    }

    fn add(&mut self, Occasion { client, shard, key, start_ns, end_ns }: Occasion, event: Event) {
        self.records.push(Record { client, shard, key, start_ns, end_ns, event });
    }

    fn count(&mut self, occasion: Occasion, count: fn(&mut Tally) -> &mut u64) {
        for tally in [&mut self.lap, &mut self.total] {
            *count(tally) += 1;
            tally.slowest_ns = tally.slowest_ns.max(occasion.end_ns - occasion.start_ns);
        }
    }

    pub(super) fn summary(&self) -> String {
        let gap_ms = self.write_gap_max_ns() / 1_000_000;
        format!("   all {}\nthe longest that a shard was failing writes: {gap_ms} ms", self.total)
    }

    /// Fails unless the calls so far ended within `limit`, and left something to check. A shard
    /// that saves nothing breaks none of the promises about what is saved.
    pub(super) fn check_service(&self, limit: Duration) -> Result<()> {
        let mut has_saved = BTreeMap::new();
        for record in &self.records {
            if let Event::Write { ending, .. } = record.event {
                *has_saved.entry(record.shard).or_default() |=
                    matches!(ending, Ending::Saved { .. });
            }
        }
        let advice = "see `oncue shard status`, or raise --timeout-ms or --seconds";
        if let Some((shard, _)) = has_saved.iter().find(|(_, has_saved): &(_, &bool)| !**has_saved)
        {
            bail!("shard {shard} saved none of its writes, so nothing was checked; {advice}");
        }
        ensure!(self.total.saved > 0 && self.total.read > 0, "nothing was checked; {advice}");
        let is_hit = |it: &Record| matches!(it.event, Event::Read { saw: 1.., .. });
        ensure!(
            !self.is_volatile || self.records.iter().any(is_hit),
            "every read missed, so nothing was checked; see `oncue cache list`"
        );
        let slowest = Duration::from_nanos(self.total.slowest_ns);
        ensure!(
            slowest <= limit,
            "no answer was wrong, but a call took {slowest:.1?} where {limit:?} are promised; if \
             this machine may have stalled, run this again on a quiet one"
        );
        Ok(())
    }

    /// From the start of a write that failed to the end of the next that its shard saved.
    fn write_gap_max_ns(&self) -> u64 {
        let (mut failing_since, mut longest_ns) = (BTreeMap::new(), 0);
        for record in &self.records {
            let Event::Write { ending, .. } = record.event else { continue };
            let since_ns = match ending {
                Ending::Saved { .. } => failing_since.remove(&record.shard),
                _ => Some(*failing_since.entry(record.shard).or_insert(record.start_ns)),
            };
            longest_ns = longest_ns.max(since_ns.map_or(0, |ns| record.end_ns.saturating_sub(ns)));
        }
        longest_ns
    }

    /// Every list must have had a linearizable read since the last write ended.
    pub(super) fn verdict(self) -> Findings {
        let Self { mut records, mut findings, longest, is_volatile, .. } = self;
        if is_volatile {
            findings.merge(check_volatile(records));
            return findings;
        }
        records.sort_by_key(|record| record.key);
        for of_list in records.chunk_by(|one, next| one.key == next.key) {
            let value = longest.get(&of_list[0].key).map_or(&[][..], Vec::as_slice);
            let ran: Vec<_> =
                value.as_chunks().0.iter().map(|&id| u32::from_le_bytes(id)).collect();
            findings.merge(check_runs(of_list, &ran, true));
        }
        findings.merge(check(records));
        findings
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Writes 1 and 2 are saved and write 3 is refused. Then the list is read as each of `values`.
    fn broken(values: &[&[u32]]) -> Vec<Promise> {
        let (mut journal, mut clock) = (Journal::default(), (0..).step_by(10));
        let mut next = |client| {
            let start_ns = clock.next().unwrap();
            Occasion { client, shard: 0, key: 0, start_ns, end_ns: start_ns + 5 }
        };
        for id in [1, 2] {
            journal.add_write(next(1), id, Outcome::Response(Ok(Reply::Stored { cas: id.into() })));
        }
        journal.add_write(next(1), 3, Outcome::Busy(oncue::Refusal::Overloaded));
        for ids in values {
            let value = ids.iter().flat_map(|id| id.to_le_bytes()).collect();
            let item = Item { value, flags: 0, cas: ids[ids.len() - 1].into() };
            journal.add_read(next(2), Outcome::Response(Ok(Some(item))), false);
        }
        journal.verdict().broken()
    }

    #[test]
    fn a_run_passes_only_if_it_was_served_and_in_time() {
        let passes = |outcomes: &[(u32, Outcome<Reply>)], took_ms: u64| {
            let (mut journal, end_ns) = (Journal::default(), took_ms * 1_000_000);
            let at = |shard| Occasion { client: 1, shard, key: 0, start_ns: 0, end_ns };
            let item = Item { value: Vec::new(), flags: 0, cas: 1 };
            journal.add_read(at(0), Outcome::Response(Ok(Some(item))), false);
            outcomes.iter().for_each(|(shard, it)| journal.add_write(at(*shard), 1, it.clone()));
            journal.check_service(Duration::from_millis(50)).is_ok()
        };
        let saved = || Outcome::Response(Ok(Reply::Stored { cas: 1 }));
        assert!(passes(&[(0, saved()), (0, Outcome::Timeout)], 50));
        assert!(!passes(&[(0, saved())], 51));
        assert!(!passes(&[(0, saved()), (1, Outcome::Timeout)], 1));
        assert!(!passes(&[], 1));
    }

    #[test]
    fn each_wrong_list_breaks_its_promise() {
        assert_eq!(broken(&[&[1], &[1, 2]]), []);
        assert_eq!(broken(&[&[2]]), [Promise::SavedWritesSurvive]);
        assert_eq!(broken(&[&[1, 1, 2]]), [Promise::AtMostOnce]);
        assert_eq!(broken(&[&[2, 1]]), [Promise::WriteOrder]);
        assert_eq!(broken(&[&[1, 2, 3]]), [Promise::BusyNeverRuns]);
        assert_eq!(broken(&[&[1, 2], &[1]]), [Promise::MonotonicReads]);
        assert_eq!(broken(&[&[1, 2], &[2]]), [Promise::SavedWritesSurvive]);
    }
}
