//! The steps that change a service's shard count, each decided from one reading of its keys.
//! Nothing here does I/O or keeps state in etcd but the [`Record`], so a change can be begun again.

use std::collections::BTreeMap;
use std::fmt::Display;
use std::net::SocketAddr;

use super::record::{GENERATION_MAX, Record, Setting};
use crate::Shards;
use crate::table::{Listing, Table};

/// A message names no more hosts or shards than this.
const NAMED_MAX: usize = 5;

/// What etcd has of one service. It comes from [`Names::status`](crate::Names::status).
#[derive(Clone, Debug, Default)]
pub struct Status {
    pub(super) record: Record,
    /// Those that have withdrawn are left out, since they no longer follow etcd.
    pub(super) hosts: BTreeMap<SocketAddr, ListedHost>,
}

/// What one host has announced.
#[derive(Clone, Debug)]
pub struct ListedHost {
    pub(super) shards: Shards,
    pub(super) acknowledged: Option<Setting>,
    /// Its key was written after the record's, as a live host's soon is.
    pub(super) has_answered: bool,
}

impl ListedHost {
    /// Its shard count, and the shards that it serves.
    pub fn shards(&self) -> &Shards {
        &self.shards
    }

    /// The latest setting that it has heard of. `None` for a host of `0d5881fc`.
    pub fn acknowledged(&self) -> Option<Setting> {
        self.acknowledged
    }
}

/// How far one run of the command has come.
#[derive(Clone, Copy, Default)]
pub(super) struct Progress {
    /// Any write of the record does for a probe.
    pub(super) has_written: bool,
    /// Nobody else has written the record for as long as hosts need to return to an etcd that has
    /// lost their keys. Until then the list of hosts may be short.
    pub(super) has_let_hosts_return: bool,
}

/// What the command does next. A write is made only if the record is still as it was read.
#[derive(Debug, PartialEq, Eq)]
pub(super) enum Move {
    /// Writes the record unchanged, which every live host answers. A dead host stays listed for a
    /// while, and would hold the change up just when the other hosts are declining callers.
    Probe,
    Write(Record),
    /// For this to end.
    Wait(String),
    Refuse(String),
    Finish,
}

impl Status {
    /// The setting that callers use. It is one shard of generation 0 if none was ever made.
    pub fn in_use(&self) -> Setting {
        self.record.in_use
    }

    /// The setting that a change under way is going to.
    pub fn next(&self) -> Option<Setting> {
        self.record.next
    }

    /// The listed hosts, in order.
    pub fn hosts(&self) -> impl Iterator<Item = (SocketAddr, &ListedHost)> {
        self.hosts.iter().map(|(&address, host)| (address, host))
    }

    /// Which of `count` shards no listed host serves.
    pub fn gaps(&self, count: usize) -> Vec<usize> {
        let listing = Listing::from_iter(self.hosts().map(|(at, it)| (at, it.shards.clone())));
        let Table(replicas) = Table::of(&listing, count);
        (0..count).filter(|&shard| replicas[shard].is_empty()).collect()
    }

    /// The hosts that a change under way is waiting for.
    pub fn awaited(&self) -> Vec<SocketAddr> {
        let Some(next) = self.record.next else { return Vec::new() };
        // A host of `0d5881fc` cannot acknowledge, and need not if it has the next count.
        self.hosts_that(|it| {
            it.acknowledged.map_or(it.shards.count != next.count(), |it| it != next)
        })
    }

    /// The record that ends a change under way, once that is due. Anybody may write it.
    pub(super) fn switched(&self) -> Option<Record> {
        let in_use = self.record.next.filter(|_| self.awaited().is_empty())?;
        Some(Record { in_use, next: None })
    }

    pub(super) fn plan(&self, wanted: Setting, progress: Progress) -> Move {
        let silent = self.hosts_that(|it| it.acknowledged.is_some() && !it.has_answered);
        let await_silent =
            || Move::Wait(format!("{} to answer, or to drop off the list", name_some(&silent)));
        let await_lost =
            || Move::Wait("any hosts that etcd has lost to announce themselves again".into());
        if self.record.latest() == wanted {
            return match (self.record.next, self.switched()) {
                // Once hosts have heard of the switch, it outlasts a loss of etcd's keys.
                (None, _) if progress.has_written && !silent.is_empty() => await_silent(),
                (None, _) => Move::Finish,
                (_, Some(_)) if !progress.has_let_hosts_return => await_lost(),
                (_, Some(record)) => Move::Write(record),
                _ => Move::Wait(format!("{} to acknowledge", name_some(&self.awaited()))),
            };
        }
        if let Some(objection) = self.objection_to(wanted) {
            Move::Refuse(objection)
        } else if !progress.has_written {
            Move::Probe
        } else if !silent.is_empty() {
            await_silent()
        } else if !progress.has_let_hosts_return {
            await_lost()
        } else {
            Move::Write(Record { next: Some(wanted), ..self.record })
        }
    }

    fn objection_to(&self, wanted: Setting) -> Option<String> {
        let (latest, count) = (self.record.latest(), wanted.count());
        let earlier = self.hosts_that(|it| it.acknowledged.is_none() && it.shards.count != count);
        let gaps = self.gaps(count);
        Some(if latest.generation() >= wanted.generation() {
            let (generation, count) = (latest.generation(), latest.count());
            let advice = match generation {
                GENERATION_MAX.. => {
                    "no generation is higher, so announce the new hosts under another name".into()
                }
                _ => format!("to change that, give generation {} or higher", generation + 1),
            };
            format!("it is at generation {generation}, with a shard count of {count}; {advice}")
        } else if gaps.len() == count {
            format!("no listed host has a shard count of {count}; start those hosts first")
        } else if !gaps.is_empty() {
            format!(
                "of {count} shards, no listed host serves {}; start one first",
                name_some(&gaps)
            )
        } else if !earlier.is_empty() {
            let hosts = name_some(&earlier);
            format!("hosts of an earlier release cannot take part; upgrade or stop {hosts}")
        } else {
            return None;
        })
    }

    fn hosts_that(&self, is_meant: impl Fn(&ListedHost) -> bool) -> Vec<SocketAddr> {
        self.hosts().filter(|it| is_meant(it.1)).map(|it| it.0).collect()
    }
}

fn name_some(all: &[impl Display]) -> String {
    let named = Vec::from_iter(all.iter().take(NAMED_MAX).map(ToString::to_string)).join(", ");
    match all.len().saturating_sub(NAMED_MAX) {
        0 => named,
        more => format!("{named} and {more} more"),
    }
}

#[cfg(test)]
mod search;

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    #[ignore = "known bug: a-death-before-the-pause-stops-a-service"]
    fn no_pause_begins_beside_a_host_that_died_while_the_command_waited() {
        let (wanted, mut status) = (Setting::new(2, 1).unwrap(), Status::default());
        for port in [1, 2] {
            let (shards, acknowledged) = (Shards::of(2, 0..2), Some(Setting::default()));
            let host = ListedHost { shards, acknowledged, has_answered: true };
            status.hosts.insert(([10, 0, 0, 1], port).into(), host);
        }
        assert_eq!(status.plan(wanted, Progress::default()), Move::Probe);
        let probed = Progress { has_written: true, ..Progress::default() };
        assert!(matches!(status.plan(wanted, probed), Move::Wait(_)));
        // Both have answered, and one dies now. Only another probe could show that.
        let next = status.plan(wanted, Progress { has_let_hosts_return: true, ..probed });
        assert_eq!(next, Move::Probe);
    }
}
