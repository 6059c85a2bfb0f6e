//! Which cell each server is in.
//!
//! Cells follow failure domains. A dead rack then costs a shard one or two of its copies, and
//! troubles the callers of one or two cells. A server stays in the cell that the map has recorded
//! for it, unless the cells have become too uneven.

use std::cmp::Reverse;
use std::collections::BTreeMap;

use itertools::Itertools;
use oncue_store::REPLICAS_MAX;

use super::COPIES_MAX;
use crate::map::{ServerEntry, ServerState, ShardMap, spread};

/// In the map's record, a server that has not been in a cell.
const NO_CELL: char = '-';
/// Cells may differ by one server, or by one in this many, since a server that changes its cell
/// must be refilled.
const SIZE_TOLERANCE: usize = 16;
/// Zones' loads may differ from what whole cells allow by this factor, so that one server's coming
/// and going hands no cell to another zone and back.
const ZONE_TOLERANCE: f64 = 1.1;

pub(in crate::map) fn is_record_of_cells(record: &str) -> bool {
    record.chars().all(|it| it == NO_CELL || it.is_digit(COPIES_MAX as u32))
}

#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub(super) struct Cells {
    /// By server. Only those that take replicas have one.
    cell_of: Vec<Option<usize>>,
    /// By cell. A zone is a failure domain with cells of its own, or else all the servers.
    zone_of: Vec<usize>,
    /// By failure domain and then by cell, how many servers are in both.
    domains: BTreeMap<String, Vec<usize>>,
}

impl Cells {
    /// The recorded cells, changed as little as the present servers allow.
    pub(super) fn of(map: &ShardMap, copies: usize) -> Self {
        let count = copies.min(map.servers.iter().filter(|it| it.takes_replicas()).count());
        if count <= REPLICAS_MAX {
            return Self::default();
        }
        let mut domains = spread::domains(&map.servers);
        domains.iter_mut().for_each(|it| it.retain(|&it| map.servers[it].takes_replicas()));
        domains.retain(|domain| !domain.is_empty());
        let zones = Vec::from_iter(domains.chunks(if are_zones(&domains, count) {
            1
        } else {
            domains.len()
        }));
        let members = Vec::from_iter(zones.iter().map(|domains| domains.concat()));
        let recorded = recorded(map, copies);
        let zone_of = apportion(&members, &recorded, count);
        let mut cells = Self { cell_of: vec![None; map.servers.len()], zone_of, ..Self::default() };
        for (zone, members) in members.iter().enumerate() {
            let own = Vec::from_iter(cells.zone_of.iter().positions(|&it| it == zone));
            for &server in members {
                cells.cell_of[server] = recorded[server].filter(|cell| own.contains(cell));
            }
            if members.iter().all(|&it| cells.cell_of[it].is_none()) {
                cells.deal(zones[zone], &own);
            }
            cells.admit(map, members, &own, &recorded);
            cells.even_out(map, &own);
        }
        for (server, cell) in map.servers.iter().zip(&cells.cell_of) {
            if let Some((domain, cell)) = server.domain.clone().zip(*cell) {
                cells.domains.entry(domain).or_insert_with(|| vec![0; count])[cell] += 1;
            }
        }
        cells
    }

    pub(super) fn count(&self) -> usize {
        self.zone_of.len()
    }

    pub(super) fn of_server(&self, server: usize) -> Option<usize> {
        self.cell_of.get(server).copied().flatten()
    }

    pub(super) fn zone_of(&self, cell: usize) -> usize {
        self.zone_of[cell]
    }

    pub(super) fn members(&self, cell: usize) -> impl Iterator<Item = usize> {
        self.cell_of.iter().positions(move |&it| it == Some(cell))
    }

    /// By cell, its servers in `domain`, or all its servers if no cell has any there.
    pub(super) fn sizes_within(&self, domain: Option<&str>) -> Vec<usize> {
        domain.and_then(|it| self.domains.get(it).cloned()).unwrap_or_else(|| self.sizes())
    }

    fn sizes(&self) -> Vec<usize> {
        let mut sizes = vec![0; self.count()];
        self.cell_of.iter().flatten().for_each(|&cell| sizes[cell] += 1);
        sizes
    }

    /// What the map should say. A server that is away keeps its cell, to come back to.
    pub(super) fn record(&self, map: &ShardMap, copies: usize) -> String {
        let cells = recorded(map, copies).into_iter().enumerate();
        let cells = cells.map(|(server, recorded)| self.of_server(server).or(recorded));
        let digit = |cell: usize| char::from_digit(cell as u32, COPIES_MAX as u32);
        cells.map(|cell| cell.and_then(digit).unwrap_or(NO_CELL)).collect()
    }

    /// Makes a zone's first cells, each of a run of domains. A new map's shards are on three
    /// domains in a row, so a run takes every third, and no two voters meet in it.
    fn deal(&mut self, domains: &[Vec<usize>], cells: &[usize]) {
        let servers = match domains {
            [only] => Vec::from_iter(every_third(only).copied()),
            _ => Vec::from_iter(every_third(domains).flatten().copied()),
        };
        let (size, larger) = (servers.len() / cells.len(), servers.len() % cells.len());
        let mut servers = servers.into_iter();
        for (number, &cell) in cells.iter().enumerate() {
            for server in servers.by_ref().take(size + usize::from(number < larger)) {
                self.cell_of[server] = Some(cell);
            }
        }
    }

    /// Puts each server that has no cell in the smallest. An heir gets its voters from one server,
    /// so it takes that one's cell.
    fn admit(
        &mut self,
        map: &ShardMap,
        servers: &[usize],
        cells: &[usize],
        recorded: &[Option<usize>],
    ) {
        for &server in servers {
            if self.cell_of[server].is_none() {
                let as_heir = ServerState::ReplacedBy(map.servers[server].name.clone());
                let leaver = map.servers.iter().position(|it| it.state == as_heir);
                let (bequeathed, sizes) = (leaver.and_then(|it| recorded[it]), self.sizes());
                self.cell_of[server] = cells.iter().copied().min_by_key(|&cell| {
                    let kin = self.kin_in(map, cell, &map.servers[server]);
                    (bequeathed != Some(cell), sizes[cell], Reverse(kin))
                });
            }
        }
    }

    /// Hands servers from the largest cell to the smallest, those first whose voters meet no other
    /// there.
    fn even_out(&mut self, map: &ShardMap, cells: &[usize]) {
        loop {
            let sizes = self.sizes();
            let ends = cells.iter().copied().minmax_by_key(|&it| sizes[it]).into_option();
            let (smallest, largest) = ends.expect("a zone has a cell");
            if sizes[largest] - sizes[smallest] <= (sizes[smallest] / SIZE_TOLERANCE).max(1) {
                return;
            }
            let mut meetings = vec![0; map.servers.len()];
            for voters in map.caches.iter().flat_map(|cache| &cache.shards) {
                if voters.iter().any(|&it| self.cell_of[it] == Some(smallest)) {
                    voters.iter().for_each(|&it| meetings[it] += 1);
                }
            }
            let donors = cells.iter().filter(|&&it| sizes[it] == sizes[largest]);
            let server = donors.flat_map(|&cell| self.members(cell)).min_by_key(|&it| {
                (meetings[it], Reverse(self.kin_in(map, smallest, &map.servers[it])))
            });
            self.cell_of[server.expect("the largest cell has a server")] = Some(smallest);
        }
    }

    /// How many of a cell's servers share a failure domain with `server`.
    fn kin_in(&self, map: &ShardMap, cell: usize, server: &ServerEntry) -> usize {
        self.members(cell).filter(|&it| map.servers[it].shares_domain_with(server)).count()
    }
}

/// By server. The record lacks those that were added by hand.
fn recorded(map: &ShardMap, copies: usize) -> Vec<Option<usize>> {
    let digits = map.cells.get(&copies).into_iter().flat_map(|record| record.chars());
    let cells = digits.map(|digit| digit.to_digit(COPIES_MAX as u32).map(|it| it as usize));
    cells.pad_using(map.servers.len(), |_| None).take(map.servers.len()).collect()
}

/// Whether each domain gets cells of its own. Up to three always do, since each has a voter of
/// every shard. More do only if that loads their servers about alike.
fn are_zones(domains: &[Vec<usize>], cells: usize) -> bool {
    let servers: usize = domains.iter().map(Vec::len).sum();
    let fits = |domain: &Vec<usize>| {
        let due = (cells * domain.len()) as f64 / servers as f64;
        (1.0 / ZONE_TOLERANCE..=ZONE_TOLERANCE).contains(&(due.round() / due))
    };
    domains.len() <= REPLICAS_MAX || domains.len() <= cells && domains.iter().all(fits)
}

/// By cell, its zone: where most of its servers are, unless another zone has more need of it.
fn apportion(zones: &[Vec<usize>], recorded: &[Option<usize>], cells: usize) -> Vec<usize> {
    let owner = |cell: usize| {
        let within =
            |zone: &Vec<usize>| zone.iter().filter(|&&it| recorded[it] == Some(cell)).count();
        let counts = zones.iter().map(within).enumerate().filter(|&(_, count)| count > 0);
        counts.max_by_key(|&(_, count)| count).map(|(zone, _)| zone)
    };
    let mut owners = Vec::from_iter((0..cells).map(owner));
    loop {
        let held = |zone: usize| owners.iter().filter(|&&it| it == Some(zone)).count();
        let load = |zone: usize, cells: usize| cells as f64 / zones[zone].len() as f64;
        let with_more = |zone| if held(zone) == 0 { 0.0 } else { load(zone, held(zone) + 1) };
        let lightest = (0..zones.len()).min_by(|&a, &b| with_more(a).total_cmp(&with_more(b)));
        let lightest = lightest.expect("there is a zone");
        let heaviest = (0..zones.len())
            .filter(|&it| held(it) > 1 && load(it, held(it)) > with_more(lightest) * ZONE_TOLERANCE)
            .max_by(|&a, &b| load(a, held(a)).total_cmp(&load(b, held(b))));
        let free = owners.iter().position(Option::is_none);
        match free.or_else(|| owners.iter().rposition(|&it| it == heaviest)) {
            Some(cell) => owners[cell] = Some(lightest),
            None => return owners.into_iter().flatten().collect(),
        }
    }
}

/// All of them, going round in steps of three.
fn every_third<T>(all: &[T]) -> impl Iterator<Item = &T> {
    // Such steps return to their start early if three divides the length.
    let lap =
        if all.len().is_multiple_of(REPLICAS_MAX) { all.len() / REPLICAS_MAX } else { all.len() };
    (0..all.len()).map(move |step| &all[(step * REPLICAS_MAX + step / lap) % all.len()])
}
