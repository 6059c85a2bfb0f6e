//! From what the hosts say of themselves to the replicas of each shard.

use std::collections::BTreeMap;
use std::net::SocketAddr;

use crate::Shards;

/// What a source says now: each host, and what it serves.
pub(crate) type Listing = BTreeMap<SocketAddr, Shards>;

/// Each shard's replicas, in order. It has no shards until a host has been listed.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub(crate) struct Table(pub(crate) Vec<Vec<SocketAddr>>);

impl Table {
    /// A shard that the listing leaves with no replica keeps its last ones, since they may still
    /// answer and nothing else can. Those that are now said to serve other shards do not stay.
    pub(crate) fn after(&self, listing: &Listing, agreed: Option<usize>) -> Self {
        let agreed = agreed.filter(|_| !(self.0.is_empty() && listing.is_empty()));
        // A file or DNS gives all its hosts one count.
        let listed = listing.values().next().map(|shards| shards.count);
        let count = agreed.or(listed).unwrap_or(self.0.len());
        let mut next = Self::of(listing, count);
        if next.0.len() == self.0.len() {
            let is_unlisted = |host: &&_| listing.get(host).is_none_or(|it| it.served.is_empty());
            for (replicas, last) in next.0.iter_mut().zip(&self.0).filter(|it| it.0.is_empty()) {
                replicas.extend(last.iter().filter(is_unlisted));
            }
        }
        next
    }

    pub(crate) fn of(listing: &Listing, count: usize) -> Self {
        let mut table = vec![Vec::new(); count];
        for (&host, shards) in listing.iter().filter(|(_, shards)| shards.count == count) {
            shards.served.iter().for_each(|&shard| table[shard].push(host));
        }
        Self(table)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Each host is its port, its number of shards and those that it serves.
    fn after(table: &mut Table, hosts: &[(u16, usize, &[usize])]) -> Vec<Vec<u16>> {
        let entry = |&(port, count, served): &(u16, usize, &[usize])| {
            (([10, 0, 0, 1], port).into(), Shards::of(count, served.iter().copied()))
        };
        *table = table.after(&hosts.iter().map(entry).collect(), None);
        table.0.iter().map(|replicas| replicas.iter().map(SocketAddr::port).collect()).collect()
    }

    #[test]
    fn a_shard_keeps_its_last_replicas_unless_they_now_serve_others() {
        let table = &mut Table::default();
        assert!(after(table, &[]).is_empty());
        assert_eq!(after(table, &[(1, 2, &[0]), (2, 2, &[0, 1])]), [vec![1, 2], vec![2]]);
        assert_eq!(after(table, &[]), [vec![1, 2], vec![2]]);
        assert_eq!(after(table, &[(1, 2, &[0])]), [[1], [2]]);
        assert_eq!(after(table, &[(2, 2, &[0])]), [vec![2], vec![]]);
    }
}
