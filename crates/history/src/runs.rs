//! Compares writes with evidence of what ran.

use rustc_hash::{FxHashMap, FxHashSet};

use crate::writes::check_order;
use crate::{Ending, Event, Findings, Promise, Record};

/// Checks the writes among `records` against `ran`, which lists the ID of each write every time
/// that it ran. The evidence must have been taken after the last of the records ended.
///
/// With `is_ordered`, the writes are to one key, `ran` is in the order of running, and each
/// client's order must have been kept.
pub fn check_runs(records: &[Record], ran: &[u32], is_ordered: bool) -> Findings {
    let mut findings = Findings::default();
    let mut writes = FxHashMap::default();
    let mut seen = FxHashSet::default();
    for &id in ran.iter().filter(|&&id| !seen.insert(id)) {
        findings.report(Promise::AtMostOnce, format_args!("write {id} ran again"));
    }
    for record in records {
        let Event::Write { id, ending } = record.event else { continue };
        if writes.insert(id, record).is_some() {
            findings.report(Promise::OneOutcome, format_args!("{record:?} ended twice"));
        }
        let (promise, what) = match (ending, seen.contains(&id)) {
            (Ending::Never, _) => (Promise::OneOutcome, "never ended"),
            (Ending::Busy, true) => (Promise::BusyNeverRuns, "ran"),
            (Ending::Saved { .. }, false) => (Promise::SavedWritesSurvive, "left no trace"),
            _ => continue,
        };
        findings.report(promise, format_args!("{record:?} {what}"));
    }
    for id in ran.iter().filter(|id| !writes.contains_key(id)) {
        findings.report(Promise::RightAnswer, format_args!("write {id} ran, but nobody sent it"));
    }
    if is_ordered {
        check_order(ran.iter().filter_map(|id| writes.get(id).copied()), &mut findings);
    }
    findings
}
