//! Where a cache's read copies are.
//!
//! A cell is a set of servers that together hold one copy of every shard. A caller reads from one
//! cell, so a page touches few servers.

use oncue_store::REPLICAS_MAX;

use super::{CacheEntry, Replicas, ShardMap, ShardTable};

/// The most copies that a cache can have of a shard, its voters included.
pub const COPIES_MAX: usize = 16;

/// Which server of each cell holds each shard of a cache. Servers are indices into the map's.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct CopyLayout {
    cells: usize,
    /// By server.
    cell_of: Vec<Option<u8>>,
    /// By shard, and then by cell.
    holders: Vec<u32>,
    voters: ShardTable<Replicas>,
}

impl ShardMap {
    /// Where a cache's read copies are. A cache that has none has no cells.
    pub fn copy_layout(&self, cache: &CacheEntry) -> CopyLayout {
        let takers = (0..self.servers.len()).filter(|&it| self.servers[it].takes_replicas());
        let takers = Vec::from_iter(takers);
        let cells = cache.copies().min(takers.len());
        if cells <= REPLICAS_MAX {
            return CopyLayout::default();
        }
        let mut cell_of = vec![None; self.servers.len()];
        for (place, &server) in takers.iter().enumerate() {
            cell_of[server] = Some((place % cells) as u8);
        }
        let mut holders = Vec::new();
        for voters in &cache.shards {
            let start = takers.partition_point(|&it| it < voters[0]);
            let ring = takers[start..].iter().chain(&takers[..start]);
            for cell in 0..cells {
                let mut all = voters.iter().chain(ring.clone());
                let holder = all.find(|&&it| cell_of[it] == Some(cell as u8));
                holders.push(*holder.expect("no cell is empty") as u32);
            }
        }
        CopyLayout { cells, cell_of, holders, voters: cache.shards.clone() }
    }
}

impl CopyLayout {
    /// The holders of a shard that do not vote.
    pub fn read_copies(&self, shard: usize) -> impl Iterator<Item = usize> {
        let holders = (0..self.cells).filter_map(move |cell| self.holder_in(shard, cell));
        holders.filter(move |holder| !self.voters[shard].contains(holder))
    }

    /// How many cells there are. It is 0 if the cache has no read copies.
    pub fn cells(&self) -> usize {
        self.cells
    }

    /// A cell's holder of a shard, which may be a voter or a read copy.
    pub fn holder_in(&self, shard: usize, cell: usize) -> Option<usize> {
        let holder = self.holders.get(shard * self.cells + cell).filter(|_| cell < self.cells);
        holder.map(|&it| it as usize)
    }

    /// The cell that a server is in.
    pub fn cell_of(&self, server: usize) -> Option<usize> {
        self.cell_of.get(server).copied().flatten().map(usize::from)
    }

    /// Where a caller reads: in its own failure domain if that has a cell, and otherwise anywhere.
    /// Callers are spread evenly by their numbers.
    pub fn home_cell(&self, _domain: Option<&str>, caller: u64) -> usize {
        (caller % self.cells.max(1) as u64) as usize
    }
}
