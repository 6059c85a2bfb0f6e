//! What a server outside a shard remembers of it, and how that is checked.
//!
//! Two replicas that go back in time together cannot tell that they have. So the stewards record
//! each shard's latest committed entry, and keep showing it to the shard's servers. A record moves
//! on only to a log that [continues](View::continues) it. `replica::record` stops any other log.

use std::collections::VecDeque;

use serde::{Deserialize, Serialize};
use xxhash_rust::xxh3::xxh3_64;

use crate::{Epoch, Holds, Seen, View, encode};

/// Six recorders that each take a new receipt every second use these up in a quarter of an hour.
const RECEIPTS_KEPT: usize = 6144;

/// A committed entry of a shard's log. The greater of two is the later.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Checkpoint {
    /// The epoch of the log.
    pub epoch: Epoch,
    /// The version of the latest roster that the log's replica knew.
    pub roster_version: u32,
    /// The entry's index.
    pub index: u64,
    #[serde(with = "postcard::fixint::le")]
    pub(crate) fingerprint: u64,
}

impl Checkpoint {
    /// Moves a record on to what a replica has `reached`, if that is later or of a new founding.
    pub fn advance(&mut self, reached: Self) {
        if reached > *self || reached.epoch.is_foreign_to(self.epoch) {
            *self = reached;
        }
    }
}

impl View {
    /// Its last entry.
    pub fn checkpoint(&self) -> Checkpoint {
        let Seen { position, fingerprint } = self.seen();
        let Self { epoch, roster_version, .. } = *self;
        Checkpoint { epoch, roster_version, index: position - epoch.position(0), fingerprint }
    }

    /// Whether its own checkpoint may take the place of the `recorded` one: its log has that entry,
    /// or a later epoch or roster. A server that [is
    /// restored](Receipts::shows_restore) must remember the very entry.
    pub fn continues(&self, recorded: Checkpoint, is_restored: bool) -> bool {
        let Checkpoint { epoch, index, fingerprint, .. } = recorded;
        let rosters = self.applied_roster_version..=self.roster_version;
        if epoch != self.epoch || !rosters.contains(&recorded.roster_version) {
            return recorded < self.checkpoint() || epoch.is_foreign_to(self.epoch);
        }
        let seen = Seen { position: epoch.position(index), fingerprint };
        !matches!(self.holds(seen), Holds::Never | Holds::NotYet)
            && (!is_restored || self.remembers(seen))
    }
}

/// Names one report that a process has made of its checkpoints. The default names none.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct ReportReceipt {
    process: u64,
    number: u64,
    digest: u64,
}

/// The reports that a process remembers having made.
///
/// A log forgets the hashes of old entries, so a steward that was away for long may bring a record
/// that cannot be checked exactly. It also brings the receipt of the last report that it had from
/// this server. If the process never made that report, it is a restored image of its memory.
#[derive(Debug)]
pub struct Receipts {
    process: u64,
    first_number: u64,
    digests: VecDeque<u64>,
}

impl Receipts {
    /// `process` must be random, and drawn anew at every start.
    pub fn new(process: u64) -> Self {
        Self { process: process.max(1), first_number: 0, digests: VecDeque::new() }
    }

    /// Whether this process gave the receipt in a future that it has lost.
    pub fn shows_restore(&self, receipt: ReportReceipt) -> bool {
        receipt.process == self.process
            && receipt.number >= self.first_number
            && !self.has_given(receipt)
    }

    /// The receipt for a report to a steward that holds the `last`. It stays the same while the
    /// checkpoints do, so the steward of an idle cluster has nothing to save.
    pub fn issue(&mut self, last: ReportReceipt, report: &[(u64, Checkpoint)]) -> ReportReceipt {
        let digest = xxh3_64(&encode(&report));
        if digest == last.digest && self.has_given(last) {
            return last;
        }
        let number = self.first_number + self.digests.len() as u64;
        if self.digests.len() == RECEIPTS_KEPT {
            self.digests.pop_front();
            self.first_number += 1;
        }
        self.digests.push_back(digest);
        ReportReceipt { process: self.process, number, digest }
    }

    fn has_given(&self, ReportReceipt { process, number, digest }: ReportReceipt) -> bool {
        let place = number.checked_sub(self.first_number).filter(|_| process == self.process);
        place.and_then(|place| self.digests.get(place as usize)) == Some(&digest)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn report(index: u64) -> [(u64, Checkpoint); 1] {
        [(7, Checkpoint { epoch: Epoch::FIRST, roster_version: 0, index, fingerprint: index })]
    }

    #[test]
    fn only_a_receipt_from_a_lost_future_shows_a_restore() {
        let [mut real, mut image] = [(); 2].map(|()| Receipts::new(5));
        let before = [&mut real, &mut image].map(|it| it.issue(Default::default(), &report(1)))[0];
        assert_eq!(real.issue(before, &report(1)), before);
        let lost = real.issue(before, &report(2));
        assert!(image.shows_restore(lost));
        image.issue(before, &report(3));
        assert!(image.shows_restore(lost) && !image.shows_restore(before));

        assert!(!Receipts::new(6).shows_restore(lost), "that is a restart");
        assert!(!Receipts::new(0).shows_restore(ReportReceipt::default()));
        for index in 3..3 * RECEIPTS_KEPT as u64 {
            let receipt = real.issue(lost, &report(index));
            assert!(!real.shows_restore(receipt) && !real.shows_restore(lost));
        }
        assert_eq!(real.digests.len(), RECEIPTS_KEPT);
    }
}
