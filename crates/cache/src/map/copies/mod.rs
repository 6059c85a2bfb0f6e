//! Where a cache's read copies are.
//!
//! A cell is a set of servers that together hold one copy of every shard. A caller reads from one
//! cell, so a page touches few servers. The map records only which cell each server is in. Who
//! holds what follows from that and from the voters, so a dead server's copies are replaced by the
//! one change that calls it gone.

mod cells;
mod holders;
#[cfg(test)]
mod tests;

use std::num::NonZeroU32;

use itertools::Itertools;
use oncue_store::REPLICAS_MAX;
use xxhash_rust::xxh3::xxh3_64_with_seed;

use self::cells::Cells;
pub(super) use self::cells::is_record_of_cells;
use super::{CacheEntry, Replicas, ShardMap, ShardTable};

/// The most copies that a cache can have of a shard, its voters included.
pub const COPIES_MAX: usize = 16;

/// Which server holds each shard of a cache for each cell. Servers are indices into the map's.
///
/// A shard has a different holder for each cell, and each voter is one of them unless its server is
/// leaving or gone. A holder is nearly always in the cell that it serves. One from outside stands
/// in where two voters share a cell, and where cells of a few servers could not be even otherwise.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct CopyLayout {
    cells: Cells,
    /// By shard, and then by cell.
    holders: Vec<u32>,
    voters: ShardTable<Replicas>,
}

impl ShardMap {
    /// Where a cache's read copies are. A cache that has none has no cells.
    ///
    /// Every node computes this for itself, so a release that changes the result needs a new
    /// format.
    pub fn copy_layout(&self, cache: &CacheEntry) -> CopyLayout {
        let cells = Cells::of(self, cache.copies());
        if cells.count() == 0 {
            return CopyLayout::default();
        }
        let holders = holders::choose(self, cache, &cells);
        CopyLayout { cells, holders, voters: cache.shards.clone() }
    }

    /// Writes down the present cells, so that the next change of the servers disturbs few copies.
    /// It changes no [layout](Self::copy_layout).
    pub fn record_cells(&mut self) {
        let counts = self.caches.iter().map(CacheEntry::copies).filter(|&it| it > REPLICAS_MAX);
        self.cells = counts.unique().map(|it| (it, Cells::of(self, it).record(self, it))).collect();
        for cache in self.caches.iter_mut().filter(|it| it.copies() > REPLICAS_MAX) {
            cache.copy_groups = NonZeroU32::new(groups(cache) as u32);
        }
    }
}

/// After how many shards the voters repeat. On a new map that is the length of the ring.
fn groups(cache: &CacheEntry) -> usize {
    if let Some(groups) = cache.copy_groups {
        return groups.get() as usize;
    }
    let by_leader = cache.shards.iter().map(|voters| voters[0]).zip(0usize..).into_group_map();
    let gaps = by_leader.values().flat_map(|shards| shards.windows(2).map(|it| it[1] - it[0]));
    let usual = gaps.counts().into_iter().max_by_key(|&(gap, count)| (count, gap));
    usual.map_or(cache.shards.len(), |(gap, _)| gap)
}

impl CopyLayout {
    /// The holders of a shard that do not vote.
    pub fn read_copies(&self, shard: usize) -> impl Iterator<Item = usize> {
        let holders = (0..self.cells()).filter_map(move |cell| self.holder_in(shard, cell));
        holders.filter(move |holder| !self.voters[shard].contains(holder))
    }

    /// How many cells there are: one for each copy, if there are that many servers. It is 0 if the
    /// cache has no read copies.
    pub fn cells(&self) -> usize {
        self.cells.count()
    }

    /// A cell's holder of a shard, which may be a voter or a read copy.
    pub fn holder_in(&self, shard: usize, cell: usize) -> Option<usize> {
        let holder = self.holders.get(shard * self.cells() + cell).filter(|_| cell < self.cells());
        holder.map(|&it| it as usize)
    }

    /// The cell that a server is in.
    pub fn cell_of(&self, server: usize) -> Option<usize> {
        self.cells.of_server(server)
    }

    /// Where a caller reads: in a cell with servers of its own failure domain if there is one, and
    /// otherwise in any. Each cell gets callers in proportion to those servers, and most callers
    /// keep their cell when a server comes or goes.
    pub fn home_cell(&self, domain: Option<&str>, caller: u64) -> usize {
        let sizes = self.cells.sizes_within(domain).into_iter().enumerate();
        let sizes = Vec::from_iter(sizes.filter(|&(_, size)| size > 0));
        let Some(largest) = sizes.iter().map(|&(_, size)| size).max() else { return 0 };
        // Callers that are numbered in a row take the cells in turn. A smaller cell sends some of
        // its callers to draw again.
        let mut draw = caller;
        loop {
            let (cell, size) = sizes[(draw % sizes.len() as u64) as usize];
            draw = xxh3_64_with_seed(&draw.to_le_bytes(), caller);
            if ((draw >> 32) * largest as u64) >> 32 < size as u64 {
                return cell;
            }
        }
    }
}
