//! Which of a shard's copies a caller reads.
//!
//! A send costs more than a call, so a page should touch few servers. A caller therefore keeps to
//! its home cell. That also suits the promise that a session never goes back: it seldom meets a
//! copy that is behind the one that it read last.

use std::sync::LazyLock;

use smallvec::SmallVec;
use xxhash_rust::xxh3::xxh3_64_with_seed;

use crate::unique::unique;
use crate::{CacheEntry, CopyLayout, REPLICAS_MAX, ShardMap};

/// A page that went to fewer servers would fill their cores, so small cells are read together.
const NEAR_SERVERS_MIN: usize = 32;
/// More would only make a page slower to plan.
const NEAR_CELLS_MAX: usize = 4;
/// Among this many servers, each shard is read in only one of those cells. A session that went from
/// copy to copy would often find the next one behind. Fewer need the choice to share a page evenly.
/// See `journal/slow-servers.md`.
const ONE_COPY_SERVERS_MIN: usize = 24;

/// Where a caller is, which decides the copies that it reads.
///
/// The default is the same throughout a process, so all its caches are read in one cell.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Locality {
    /// Its failure domain, as the map's servers name theirs. It then reads there if it can.
    pub domain: Option<String>,
    /// Picks its cell. The default is random. Callers that are numbered in a row load the cells
    /// more evenly.
    pub number: u64,
}

impl Default for Locality {
    fn default() -> Self {
        static NUMBER: LazyLock<u64> = LazyLock::new(unique);
        Self { domain: None, number: *NUMBER }
    }
}

/// The servers that a read of one shard may start at, as indices into the map's.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Readers {
    /// The near ones, and then the other voters. So copies never make a shard less available.
    pub servers: SmallVec<[usize; NEAR_CELLS_MAX + REPLICAS_MAX]>,
    /// How many are near. It is 0 if all are alike.
    pub near: usize,
}

/// The cells of one cache that one caller reads.
#[derive(Clone, Debug)]
pub struct ReadOrder {
    cells: Vec<usize>,
    /// In how many of them one shard is read.
    cells_a_shard: usize,
    domain: Option<String>,
}

impl ReadOrder {
    /// For a caller at `locality`. `layout` is the cache's in this `map`.
    pub fn new(map: &ShardMap, layout: &CopyLayout, locality: &Locality) -> Self {
        let Locality { domain, number } = locality;
        let (mut sizes, mut in_domain) = (vec![0; layout.cells()], vec![0; layout.cells()]);
        for (index, server) in map.servers.iter().enumerate() {
            if let Some(cell) = layout.cell_of(index) {
                sizes[cell] += 1;
                in_domain[cell] += usize::from(domain.is_some() && server.domain == *domain);
            }
        }
        let is_away = |cell: usize| 2 * in_domain[cell] <= sizes[cell];
        let home = layout.home_cell(domain.as_deref(), *number);
        // Each caller has its own order, so that all cells are read alike.
        let draw = |cell: usize| xxh3_64_with_seed(&[cell as u8], *number);
        let mut cells = Vec::from_iter(0..layout.cells());
        cells.sort_by_key(|&cell| (cell != home, is_away(cell), draw(cell)));
        let (mut near_cells, mut servers) = (0, 0);
        for &cell in cells.iter().take(NEAR_CELLS_MAX) {
            if servers < NEAR_SERVERS_MIN && is_away(cell) == is_away(home) {
                (near_cells, servers) = (near_cells + 1, servers + sizes[cell]);
            }
        }
        cells.truncate(near_cells);
        let cells_a_shard = if servers >= ONE_COPY_SERVERS_MIN { 1 } else { near_cells };
        Self { cells, cells_a_shard, domain: domain.clone() }
    }

    /// Where a read of `shard` may start.
    pub fn readers(
        &self,
        (map, cache, layout): (&ShardMap, &CacheEntry, &CopyLayout),
        shard: usize,
    ) -> Readers {
        let voters = cache.shards[shard].iter().copied();
        let (before, from) = self.cells.split_at(shard % self.cells.len().max(1));
        let holders = from.iter().chain(before).filter_map(|&cell| layout.holder_in(shard, cell));
        let in_cells = holders.take(self.cells_a_shard);
        let is_in_domain =
            |&it: &usize| self.domain.is_some() && map.servers[it].domain == self.domain;
        let in_domain = voters.clone().filter(|it| self.cells.is_empty() && is_in_domain(it));
        let mut servers = SmallVec::from_iter(in_cells.chain(in_domain));
        let near = servers.len();
        for voter in voters {
            servers.extend((!servers.contains(&voter)).then_some(voter));
        }
        Readers { servers, near }
    }

    /// Whether a server is in a cell that this caller reads.
    pub fn is_near(&self, layout: &CopyLayout, server: usize) -> bool {
        layout.cell_of(server).is_some_and(|cell| self.cells.contains(&cell))
    }
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeSet;

    use super::*;
    use crate::ServerEntry;

    /// Each shard's readers, for a caller in `domain`. The servers are in three zones.
    fn readers(servers: u16, copies: u8, domain: Option<&str>) -> (ShardMap, Vec<Readers>) {
        let server = |n: u16| ServerEntry {
            domain: Some(format!("zone{}", n % 3)),
            ..ServerEntry::new(format!("s{n}"), ([10, 0, 0, 1], 1 + n).into())
        };
        let mut map = ShardMap::spread((0..servers).map(server).collect(), &["a"], servers.into());
        map.caches[0].copies = Some(copies);
        let (cache, layout) = (&map.caches[0], map.copy_layout(&map.caches[0]));
        let order =
            ReadOrder::new(&map, &layout, &Locality { domain: domain.map(Into::into), number: 7 });
        let all = (0..servers.into()).map(|shard| order.readers((&map, cache, &layout), shard));
        (map.clone(), all.collect())
    }

    fn near_servers(readers: &[Readers]) -> BTreeSet<usize> {
        readers.iter().flat_map(|it| &it.servers[..it.near]).copied().collect()
    }

    #[test]
    fn a_caller_reads_one_large_cell_or_several_small_ones_and_can_turn_to_every_voter() {
        for (servers, copies, near, reach) in [(960, 15, 1, 64), (192, 12, 1, 32), (8, 8, 4, 4)] {
            let (map, readers) = readers(servers, copies, None);
            assert_eq!(near_servers(&readers).len(), reach);
            for (it, voters) in readers.iter().zip(&map.caches[0].shards) {
                let all = BTreeSet::from_iter(&it.servers);
                assert_eq!((it.near, all.len()), (near, it.servers.len()));
                assert!(voters.iter().all(|voter| all.contains(voter)));
            }
        }
    }

    #[test]
    fn a_caller_that_names_its_zone_reads_only_there() {
        for copies in [3, 6, 9] {
            let (map, readers) = readers(36, copies, Some("zone1"));
            assert!(readers.iter().all(|it| it.near > 0 && it.servers.len() > it.near));
            let zones = near_servers(&readers).into_iter().map(|it| &map.servers[it].domain);
            assert!(zones.into_iter().all(|zone| zone.as_deref() == Some("zone1")), "{copies}");
        }
    }

    #[test]
    fn with_no_copies_and_no_zone_the_voters_are_alike() {
        let (map, readers) = readers(9, 3, None);
        for (it, voters) in readers.iter().zip(&map.caches[0].shards) {
            assert_eq!((it.near, &it.servers[..]), (0, &voters[..]));
        }
    }
}
