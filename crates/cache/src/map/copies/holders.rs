//! Which server of each cell holds each shard.
//!
//! This is rendezvous hashing with bounded loads. A group of shards and a server have an affinity
//! that never changes, and pairs are made in its order while the server has room. So loads are
//! even, and a change of the servers breaks few pairs. A group's shards have one leader, which thus
//! feeds few servers.

use std::collections::BinaryHeap;

use itertools::Itertools;
use xxhash_rust::xxh3::xxh3_64;

use super::cells::Cells;
use crate::map::{CacheEntry, ShardMap};

/// What is left once all servers have their share may put a server over it by one part in this
/// many, so that it need not be split among many.
const SLACK: usize = 32;
/// A cell borrows servers once its own would be further from the mean than one part in this many.
/// Each that it borrows is one more send for a page.
const LENDING_TOLERANCE: usize = 16;
const NOBODY: u32 = u32::MAX;

struct Table<'a> {
    cache: &'a CacheEntry,
    cells: &'a Cells,
    groups: usize,
    /// By server. It comes from the name, since an index changes when another server is removed.
    seeds: Vec<u64>,
    /// By shard, and then by cell.
    holders: Vec<u32>,
    /// By server, its voters and read copies.
    loads: Vec<usize>,
}

/// By shard, and then by cell.
pub(super) fn choose(map: &ShardMap, cache: &CacheEntry, cells: &Cells) -> Vec<u32> {
    let shards = cache.shards.len();
    let mut table = Table {
        cache,
        cells,
        groups: super::groups(cache).min(shards),
        seeds: map.servers.iter().map(|it| xxh3_64(it.name.as_bytes())).collect(),
        holders: vec![NOBODY; shards * cells.count()],
        loads: vec![0; map.servers.len()],
    };
    (0..shards).for_each(|shard| table.seat_voters(shard));
    let zones = (0..cells.count()).into_group_map_by(|&cell| cells.zone_of(cell));
    for (_, zone) in zones.into_iter().sorted() {
        let members = Vec::from_iter(zone.iter().map(|&it| Vec::from_iter(cells.members(it))));
        let all = members.concat();
        let open = Vec::from_iter(zone.iter().map(|&it| table.open_shards(it)));
        let count = |open: &[Vec<usize>]| open.iter().map(Vec::len).sum::<usize>();
        let level = table.level(&all, open.iter().map(|it| count(it)).sum());
        let levels = members.iter().zip(&open).map(|(it, open)| table.level(it, count(open)));
        let levels = Vec::from_iter(levels);
        let lends = levels.iter().any(|it| it.abs_diff(level) > level / LENDING_TOLERANCE);
        for (&cell, members, open, own) in itertools::izip!(&zone, &members, open, levels) {
            // A cell that will lend leaves its room on few servers, so that few are borrowed.
            table.fill(cell, members, open, if lends { own.max(level) } else { own });
        }
        if lends {
            table.lend(&all, level);
        }
    }
    table.holders
}

impl Table<'_> {
    fn row(&self, shard: usize) -> &[u32] {
        &self.holders[shard * self.cells.count()..][..self.cells.count()]
    }

    fn put(&mut self, shard: usize, cell: usize, server: usize) {
        self.holders[shard * self.cells.count() + cell] = server as u32;
        self.loads[server] += 1;
    }

    fn affinity(&self, number: usize, server: usize) -> u64 {
        xxh3_64(&(u128::from(self.seeds[server]) << 64 | number as u128).to_le_bytes())
    }

    /// Each voter serves its own cell. The second in a cell stands in for one that has no voter,
    /// so that the shard has no more copies than were asked for.
    fn seat_voters(&mut self, shard: usize) {
        let (voters, cells) = (&self.cache.shards[shard], self.cells);
        let placed = || voters.iter().filter_map(|&it| Some((it, cells.of_server(it)?)));
        for (voter, cell) in placed() {
            if self.row(shard)[cell] == NOBODY {
                self.put(shard, cell, voter);
            }
        }
        for (voter, own) in placed() {
            if self.row(shard)[own] != voter as u32 {
                let open = self.row(shard).iter().positions(|&it| it == NOBODY);
                let is_near = |cell| cells.zone_of(cell) == cells.zone_of(own);
                let cell = open.max_by_key(|&cell| (is_near(cell), self.affinity(cell, voter)));
                self.put(shard, cell.expect("there are more cells than voters"), voter);
            }
        }
    }

    /// By group, the shards that lack a holder in this cell.
    fn open_shards(&self, cell: usize) -> Vec<Vec<usize>> {
        let shards = |group| (group..self.cache.shards.len()).step_by(self.groups);
        let is_open = |&shard: &usize| self.row(shard)[cell] == NOBODY;
        (0..self.groups).map(|group| shards(group).filter(is_open).collect()).collect()
    }

    /// The highest load that `more` copies can bring all these servers up to.
    fn level(&self, servers: &[usize], more: usize) -> usize {
        let loads = servers.iter().map(|&it| self.loads[it]).sorted_unstable();
        let totals = loads.scan(more, |total, load| {
            *total += load;
            Some(*total)
        });
        totals.zip(1..).map(|(total, count)| total / count).min().expect("no cell is empty")
    }

    fn fill(&mut self, cell: usize, members: &[usize], mut open: Vec<Vec<usize>>, level: usize) {
        for limit in [level, level + (level / SLACK).max(1)] {
            let mut roomy =
                Vec::from_iter(members.iter().copied().filter(|&it| self.loads[it] < limit));
            let best = |table: &Self, roomy: &[usize], group: usize| {
                roomy.iter().map(|&server| (table.affinity(group, server), group, server)).max()
            };
            let waiting = open.iter().positions(|shards| !shards.is_empty());
            let mut pairs = BinaryHeap::from_iter(waiting.filter_map(|it| best(self, &roomy, it)));
            while let Some((_, group, server)) = pairs.pop() {
                let (shards, room) = (&mut open[group], limit - self.loads[server]);
                if (1..shards.len()).contains(&room) {
                    shards.sort_by_cached_key(|&shard| self.affinity(shard, server));
                }
                let left = shards.len().saturating_sub(room);
                shards.drain(left..).for_each(|shard| self.put(shard, cell, server));
                if room > 0 && self.loads[server] == limit {
                    roomy.retain(|&it| it != server);
                }
                if left > 0 {
                    pairs.extend(best(self, &roomy, group));
                }
            }
        }
    }

    /// Hands read copies from the servers of small cells to those of large ones.
    fn lend(&mut self, servers: &[usize], level: usize) {
        let mut copies = vec![Vec::new(); self.loads.len()];
        for (shard, voters) in self.cache.shards.iter().enumerate() {
            for (cell, &holder) in self.row(shard).iter().enumerate() {
                if holder != NOBODY && !voters.contains(&(holder as usize)) {
                    copies[holder as usize].push((shard, cell));
                }
            }
        }
        for (kept, limit) in [(level + 1, level), (level, level), (level + 1, level + 1)] {
            for (&lender, &borrower) in itertools::iproduct!(servers, servers) {
                let room = limit.saturating_sub(self.loads[lender]);
                let count = room.min(self.loads[borrower].saturating_sub(kept));
                if count == 0 {
                    continue;
                }
                let can_go = |&(shard, cell): &(usize, usize)| {
                    let row = self.row(shard);
                    row[cell] == borrower as u32 && !row.contains(&(lender as u32))
                };
                let chosen = copies[borrower]
                    .iter()
                    .copied()
                    .filter(can_go)
                    .k_largest_by_key(count, |&(shard, _)| {
                        (self.affinity(shard % self.groups, lender), shard)
                    });
                for (shard, cell) in chosen.collect_vec() {
                    self.loads[borrower] -= 1;
                    self.put(shard, cell, lender);
                }
            }
        }
    }
}
