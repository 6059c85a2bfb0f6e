//! What the replicas remember of each other's disks.

use std::hash::{BuildHasher, BuildHasherDefault, DefaultHasher};

use crate::log::{DiskName, Entry};

/// Both are indexes of committed entries, by rank, and only rise within an epoch.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
pub(crate) struct Marks {
    /// The rank has had every entry up to this one on its disk.
    pub(crate) flushed: [u8; 3],
    /// This entry put another disk in the rank.
    pub(crate) replaced_at: [u8; 3],
}

/// What a replica's standing says of the entries that it has applied.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
pub(crate) struct Applied {
    pub(crate) index: u8,
    /// Zero for no entries.
    pub(crate) hash: [u8; 4],
    pub(crate) replaced_at: [u8; 3],
}

fn hash(entries: &[Entry]) -> [u8; 4] {
    let hash = || BuildHasherDefault::<DefaultHasher>::default().hash_one(entries) as u32;
    if entries.is_empty() { [0; 4] } else { hash().to_le_bytes() }
}

impl Applied {
    pub(crate) fn of(entries: &[Entry]) -> Self {
        let replaced_at = [0, 1, 2].map(|rank| {
            let mut last = (DiskName::first_of(rank), 0);
            for (index, entry) in (1..).zip(entries) {
                if let Some(disk) = entry.admits(rank).filter(|&disk| disk != last.0) {
                    last = (disk, index);
                }
            }
            last.1
        });
        Self { index: entries.len() as u8, hash: hash(entries), replaced_at }
    }

    /// Whether these entries come as far, and are others.
    pub(crate) fn differs_from(self, entries: &[Entry]) -> bool {
        entries.get(..self.index.into()).is_some_and(|start| hash(start) != self.hash)
    }
}

impl Marks {
    /// Whether something else was applied where the shard has an admission.
    pub(crate) fn contradict(self, applied: Applied) -> bool {
        let mut pairs = self.replaced_at.into_iter().zip(applied.replaced_at);
        pairs.any(|(mark, own)| own < mark && mark <= applied.index)
    }

    pub(crate) fn merged(self, other: Self) -> Self {
        let higher = |one: [u8; 3], other: [u8; 3]| [0, 1, 2].map(|at| one[at].max(other[at]));
        Self {
            flushed: higher(self.flushed, other.flushed),
            replaced_at: higher(self.replaced_at, other.replaced_at),
        }
    }
}
