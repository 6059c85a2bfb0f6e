//! A durable cache misses a saved key only if something has erased it since.

use std::collections::HashMap;

use crate::volatile::STALENESS_MAX_NS;
use crate::{Ending, Event, Findings, Promise, Record};

/// Checks each read that saw write 0. `erasures` has the ID of each write that deletes its key, and
/// the time after which it may harm no value that is sent. A flush is such a write to every key.
pub fn check_misses(records: &[Record], erasures: &HashMap<u32, u64>) -> Findings {
    let (mut findings, mut records) = (Findings::default(), Vec::from_iter(records));
    records.sort_unstable_by_key(|it| (it.place(), it.start_ns));
    for of_key in records.chunk_by(|one, next| one.place() == next.place()) {
        let (mut values, mut spans_ns) = (Vec::new(), Vec::new());
        for &record in of_key {
            let Event::Write { id, ending } = record.event else { continue };
            match (erasures.get(&id), ending) {
                (_, Ending::Busy) => {}
                (Some(&until_ns), _) => spans_ns.push(record.start_ns..until_ns),
                (None, Ending::Saved { .. }) => values.push(record),
                (None, _) => {}
            }
        }
        for miss in of_key.iter().filter(|it| it.seen() == Some((0, 0))) {
            if let Some(owed) = values.iter().rfind(|value| is_owed(value, miss))
                && !spans_ns.iter().any(|it| it.start < miss.end_ns && owed.start_ns < it.end)
            {
                findings
                    .report(Promise::SavedWritesSurvive, format_args!("{miss:?} lacks {owed:?}"));
            }
        }
    }
    findings
}

fn is_owed(write: &Record, read: &Record) -> bool {
    let is_exact =
        write.client == read.client || matches!(read.event, Event::LinearizableRead { .. });
    write.end_ns + if is_exact { 0 } else { STALENESS_MAX_NS } < read.start_ns
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_miss_needs_an_erasure_that_could_have_come_between_it_and_the_value() {
        let saved = Ending::Saved { version: 0 };
        let is_clean = |(erased_ns, until_ns, ending, reader, read_ns)| {
            let at = |client, start_ns, event| Record {
                client,
                shard: 0,
                key: 0,
                start_ns,
                end_ns: start_ns + 5,
                event,
            };
            let records = [
                at(1, 20, Event::Write { id: 1, ending: saved }),
                at(2, erased_ns, Event::Write { id: 2, ending }),
                at(reader, read_ns, Event::Read { saw: 0, version: 0 }),
            ];
            check_misses(&records, &[(2, until_ns)].into()).is_clean()
        };
        let right =
            [(30, 35, saved, 1, 40), (10, 30, Ending::Timeout, 1, 40), (10, 15, saved, 3, 40)];
        assert_eq!(right.map(is_clean), [true; 3]);
        let wrong = [
            (10, 15, Ending::Timeout, 1, 40),
            (30, 35, Ending::Busy, 1, 40),
            (50, 55, saved, 1, 40),
            (10, 15, saved, 3, 2 * STALENESS_MAX_NS),
        ];
        assert_eq!(wrong.map(is_clean), [false; 4]);
    }
}
