//! Finds out which writes ran, and at which version.

use rustc_hash::{FxHashMap, FxHashSet};

use crate::record::Place;
use crate::{Ending, Event, Findings, Promise, Record};

/// A write, and its version once an acknowledgement or a read has shown it.
#[derive(Clone, Copy, Debug)]
struct Write {
    record: Record,
    version: Option<u64>,
}

/// Every write that was sent, while the reads are still showing which of them ran.
pub(crate) struct Writes {
    by_id: FxHashMap<u32, Write>,
    places: FxHashSet<Place>,
}

/// The writes that are known to have run.
pub(crate) struct Versions {
    by_id: FxHashMap<u32, Write>,
    /// In rising order.
    by_place: FxHashMap<Place, Vec<u64>>,
}

impl Writes {
    pub(crate) fn collect(records: &[Record], findings: &mut Findings) -> Self {
        let mut writes = Self { by_id: FxHashMap::default(), places: FxHashSet::default() };
        for &record in records {
            let Event::Write { id, ending } = record.event else { continue };
            let version = match ending {
                Ending::Saved { version } if version > 0 => Some(version),
                _ => None,
            };
            if ending == Ending::Never {
                findings.report(Promise::OneOutcome, format_args!("{record:?} never ended"));
            }
            if writes.by_id.insert(id, Write { record, version }).is_some() {
                findings.report(Promise::OneOutcome, format_args!("{record:?} ended twice"));
            }
            writes.places.insert(record.place());
        }
        writes
    }

    /// Checks a read against the write that it saw. Returns whether the record can still matter.
    pub(crate) fn learn_from(&mut self, read: &Record, findings: &mut Findings) -> bool {
        let Some((saw, version)) = read.seen() else { return true };
        if saw == 0 {
            return self.places.contains(&read.place());
        }
        let Some(write) = self.source(saw, read, findings) else { return false };
        if read.end_ns < write.record.start_ns {
            findings.report(Promise::RightAnswer, format_args!("{read:?} foresaw {write:?}"));
        } else if *write.version.get_or_insert(version) != version {
            let evidence = format_args!("{read:?} saw another version of {write:?}");
            findings.report(Promise::AtMostOnce, evidence);
        }
        true
    }

    /// The write `id`, of which `witness` shows that it ran, if it had a right to.
    fn source(&mut self, id: u32, witness: &Record, findings: &mut Findings) -> Option<&mut Write> {
        let write = self.by_id.get_mut(&id).filter(|write| write.record.place() == witness.place());
        if write.is_none() {
            let evidence = format_args!("nobody sent write {id} to the key of {witness:?}");
            findings.report(Promise::RightAnswer, evidence);
        }
        let write = write?;
        if write.record.ending() == Some(Ending::Busy) {
            findings.report(Promise::BusyNeverRuns, format_args!("{witness:?} saw {write:?}"));
        }
        Some(write)
    }

    /// Checks the order in which each key's writes ran.
    pub(crate) fn into_versions(self, findings: &mut Findings) -> Versions {
        let mut ran: Vec<_> = self.by_id.values().filter(|write| write.version.is_some()).collect();
        ran.sort_unstable_by_key(|write| (write.record.place(), write.version));
        let mut by_place = FxHashMap::default();
        for writes in ran.chunk_by(|one, next| one.record.place() == next.record.place()) {
            for pair in writes.windows(2).filter(|pair| pair[0].version == pair[1].version) {
                let evidence = format_args!("one of {pair:?} took the other's place");
                findings.report(Promise::SavedWritesSurvive, evidence);
            }
            check_order(writes.iter().map(|write| &write.record), findings);
            let versions = writes.iter().filter_map(|write| write.version).collect();
            by_place.insert(writes[0].record.place(), versions);
        }
        Versions { by_id: self.by_id, by_place }
    }
}

/// Checks one key's writes, given in the order in which they ran.
pub(crate) fn check_order<'a>(ran: impl Iterator<Item = &'a Record>, findings: &mut Findings) {
    let mut last_sent = FxHashMap::<u32, &Record>::default();
    for write in ran {
        let latest = last_sent.entry(write.client).or_insert(write);
        if write.start_ns < latest.start_ns {
            findings.report(Promise::WriteOrder, format_args!("{write:?} ran after {latest:?}"));
        } else {
            *latest = write;
        }
    }
}

impl Versions {
    pub(crate) fn of(&self, id: u32) -> Option<u64> {
        self.by_id.get(&id)?.version
    }

    /// The version that replaced `version` of this key.
    pub(crate) fn after(&self, place: Place, version: u64) -> Option<u64> {
        let versions = self.by_place.get(&place)?;
        versions.get(versions.partition_point(|&other| other <= version)).copied()
    }
}
