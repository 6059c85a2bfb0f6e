//! How much disk a server may use, and what it must do to stay within that.
//!
//! `docs/store.md` allows two and a half times the data, 300 MiB, and 1 MiB for each replica. The
//! snapshots take the data once, and the largest shard once more while it is being replaced. The
//! rest is for *waste*: the log, and what the snapshots hold beyond their shards' present size.

use oncue_store::Intake;

/// The 300 MiB, less the spare file and what may be written before the engine hears of a verdict.
const WASTE_BYTES_MIN: u64 = 200 << 20;
/// Writes are refused this far short of the bound, so that only a lone laggard reaches it.
const MARGIN_BYTES: u64 = 48 << 20;
/// What a snapshot keeps of its log's past, with the hashes for two replicas that are away.
const HISTORY_BYTES_MAX: u64 = 1 << 20;
/// A snapshot that is too large by less than this is not worth replacing.
const STALE_BYTES_MIN: u64 = 64 << 10;

/// One replica's size in memory, which the keys in its next snapshot will not exceed, and its last
/// snapshot's.
#[derive(Clone, Copy)]
pub(in crate::server) struct Sizes {
    pub(in crate::server) data_bytes: u64,
    pub(in crate::server) snapshot_bytes: u64,
}

impl Sizes {
    /// Whether deletes have left the snapshot much larger than the shard.
    pub(in crate::server) fn is_stale(self) -> bool {
        self.snapshot_bytes > self.data_bytes + self.data_bytes / 8 + STALE_BYTES_MIN
    }
}

/// What a data folder takes, and what its file system has left.
pub(in crate::server) struct Usage<'a> {
    pub(in crate::server) replicas: &'a [Sizes],
    pub(in crate::server) log_bytes: u64,
    /// Of the snapshot that is being written.
    pub(in crate::server) draft_bytes: u64,
    pub(in crate::server) free_bytes: u64,
    pub(in crate::server) reserve_bytes: u64,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(in crate::server) struct Verdict {
    pub(in crate::server) has_room: bool,
    pub(in crate::server) intake: Intake,
    /// How much waste should go now.
    pub(in crate::server) excess_bytes: u64,
    /// Writes are refused for want of snapshots, or soon will be.
    pub(in crate::server) is_urgent: bool,
    /// What snapshots and more log could take, if all that can be shed were gone.
    pub(in crate::server) usable_bytes: u64,
    /// What the log and the snapshots may take together.
    pub(in crate::server) allowed_bytes: u64,
}

impl Verdict {
    pub(in crate::server) const AMPLE: Self = Self {
        has_room: true,
        intake: Intake::All,
        excess_bytes: 0,
        is_urgent: false,
        // Nothing may be deleted on the strength of a disk that has not been looked at.
        usable_bytes: 0,
        allowed_bytes: 0,
    };
}

impl Usage<'_> {
    pub(in crate::server) fn judge(&self, last: &Verdict) -> Verdict {
        let sum = |part: fn(&Sizes) -> u64| self.replicas.iter().map(part).sum::<u64>();
        let largest = self.replicas.iter().map(|it| it.data_bytes).max().unwrap_or(0);
        let waste = self.log_bytes + sum(|it| it.snapshot_bytes.saturating_sub(it.data_bytes));
        // No write may wait for what a new snapshot would not shed.
        let needless = self.log_bytes
            + sum(|it| it.snapshot_bytes.saturating_sub(it.data_bytes + HISTORY_BYTES_MAX));
        let waste_max = sum(|it| it.data_bytes) * 3 / 2 - largest + WASTE_BYTES_MIN;
        // Deletes cut the allowance at once, but the files shrink only as snapshots are written. So
        // it follows them down, and meanwhile no write is refused that would have fitted before.
        let taken = self.log_bytes + sum(|it| it.snapshot_bytes);
        let allowed_bytes =
            (taken - needless + waste_max).max(last.allowed_bytes.min(taken + WASTE_BYTES_MIN));
        // Only snapshots let the log go, so there must always be room for one of every shard.
        let held_back = sum(|it| it.data_bytes.saturating_sub(it.snapshot_bytes))
            + largest.saturating_sub(self.draft_bytes);
        let has_room = self.free_bytes >= held_back + self.reserve_bytes;
        let intake = if self.free_bytes < held_back + self.reserve_bytes / 2 {
            Intake::Needed
        } else if taken > allowed_bytes {
            Intake::Nothing
        } else if taken + MARGIN_BYTES > allowed_bytes {
            Intake::Sparing
        } else {
            Intake::All
        };
        // On a disk that is smaller than its allowance, the log should go before it fills that.
        let left = self.free_bytes.saturating_sub(held_back + self.reserve_bytes);
        let excess_bytes = waste.saturating_sub(left.min(waste_max / 2));
        let closed_log_bytes = self.log_bytes.saturating_sub(super::LOG_FILE_BYTES);
        let own_bytes = closed_log_bytes + self.draft_bytes + sum(|it| it.snapshot_bytes);
        let usable_bytes =
            self.free_bytes.saturating_add(own_bytes).saturating_sub(self.reserve_bytes);
        Verdict {
            has_room,
            intake,
            excess_bytes,
            is_urgent: excess_bytes > waste_max / 8,
            usable_bytes,
            allowed_bytes,
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const MIB: u64 = 1 << 20;

    fn judge(replicas: &[Sizes], log_bytes: u64, draft_bytes: u64, free_bytes: u64) -> Verdict {
        Usage { replicas, log_bytes, draft_bytes, free_bytes, reserve_bytes: 64 * MIB }
            .judge(&Verdict::AMPLE)
    }

    #[test]
    fn no_entry_is_taken_beyond_the_allowance_and_a_disk_of_that_size_is_never_full_before() {
        for (count, data_bytes) in [(1, 0), (1, 4000 * MIB), (3, 500 * MIB), (30, 6 * MIB)] {
            let replicas = vec![Sizes { data_bytes, snapshot_bytes: data_bytes }; count];
            let (data, spare) = (data_bytes * count as u64, 32 * MIB);
            let allowed = data * 5 / 2 + 300 * MIB;
            let is_taken = |log_bytes: &u64| {
                let free_bytes = allowed - spare - data - data_bytes - log_bytes;
                let verdict = judge(&replicas, *log_bytes, data_bytes, free_bytes);
                assert!(verdict.has_room);
                assert!(verdict.intake == Intake::All || verdict.is_urgent);
                verdict.intake != Intake::Nothing
            };
            assert!((0..).map(|mib| mib * MIB).take_while(is_taken).count() > 200);
        }
    }

    #[test]
    fn the_history_in_the_snapshots_of_many_small_shards_refuses_no_write() {
        let intake = |snapshot_bytes| {
            let replicas = [Sizes { data_bytes: 10 << 10, snapshot_bytes }; 1000];
            judge(&replicas, 16 * MIB, 0, 10_000 * MIB).intake
        };
        assert_eq!([300 << 10, 2 * MIB].map(intake), [Intake::All, Intake::Nothing]);
    }

    #[test]
    fn a_flush_refuses_no_write_and_the_allowance_follows_the_files_down() {
        let mut last = Verdict::AMPLE;
        let mut intake = |data_mib: u64, snapshot_mib: u64, log_mib: u64| {
            let sizes = [(data_mib, snapshot_mib), (500, 500)];
            let replicas =
                &sizes.map(|it| Sizes { data_bytes: it.0 * MIB, snapshot_bytes: it.1 * MIB });
            let (log_bytes, free_bytes) = (log_mib * MIB, 10_000 * MIB);
            last = Usage { replicas, log_bytes, draft_bytes: 0, free_bytes, reserve_bytes: 0 }
                .judge(&last);
            last.intake
        };
        let steps = [intake(1_000, 1_000, 700), intake(0, 1_000, 700), intake(0, 0, 720)];
        assert_eq!(steps, [Intake::All; 3]);
        assert_eq!([intake(0, 0, 921), intake(0, 0, 10)], [Intake::Nothing, Intake::All]);
        assert_eq!(intake(0, 0, 451), Intake::Nothing);
    }

    #[test]
    fn a_disk_is_full_while_it_still_has_room_for_every_snapshot() {
        let replicas = [100, 200].map(|mib| Sizes { data_bytes: mib * MIB, snapshot_bytes: 0 });
        let with_free = |mib| judge(&replicas, 300 * MIB, 0, mib * MIB);
        assert!(with_free(564).has_room && !with_free(563).has_room);
        assert_eq!(with_free(563).excess_bytes, 300 * MIB);
        assert_eq!(with_free(531).intake, Intake::Needed);
    }
}
