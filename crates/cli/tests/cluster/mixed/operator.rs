//! An operator's commands, each run again until it succeeds, as the manual says.

use std::path::Path;
use std::sync::Arc;
use std::time::Duration;

use oncue_faults::now_ns;
use oncue_rig::ServerEntry;
use oncue_testing::wait_until;
use rand::Rng;
use rand::rngs::SmallRng;
use rand::seq::IndexedRandom;

use super::clients::{Way, read_back};
use super::journal::{Journal, KINDS};
use crate::support::Cluster;

/// The cache that backups are restored into.
pub(super) const COPY: &str = "copy";

#[derive(Clone, Copy, Debug)]
pub(super) enum Chore {
    BackUpAndRestore,
    DrainAndAdd,
    AddCache,
}

pub(super) const CHORES: [Chore; 3] =
    [Chore::BackUpAndRestore, Chore::DrainAndAdd, Chore::AddCache];

/// Returns when the try that succeeded began.
#[track_caller]
pub(super) fn insist(cluster: &Cluster, words: &str) -> u64 {
    let (mut start_ns, mut last_said) = (0, Vec::new());
    wait_until(words, || {
        start_ns = now_ns();
        let output = cluster.run(words);
        if !output.status.success() && last_said != output.stderr {
            print!("{words}: {}", String::from_utf8_lossy(&output.stderr));
            last_said = output.stderr;
        }
        output.status.success()
    });
    start_ns
}

pub(super) fn add_caches(cluster: &Cluster) {
    for kind in &KINDS[1..] {
        let class = if kind.is_volatile { " --volatile" } else { "" };
        let quota = if kind.is_full { " --quota-mib 1" } else { "" };
        insist(cluster, &format!("cache add {} --shards 3{class}{quota}", kind.name));
    }
    insist(cluster, &format!("cache add {COPY} --shards 2"));
}

pub(super) fn turn_the_last_into_a_recorder(cluster: &Cluster) {
    let ServerEntry { name, udp, .. } = cluster.nodes.servers.last().unwrap();
    insist(cluster, &format!("cluster drain {name}"));
    insist(cluster, &format!("cluster remove {name}"));
    insist(cluster, &format!("cluster add --recorder {name}={udp}"));
}

pub(super) struct Operator<'a> {
    pub(super) cluster: &'a Cluster,
    pub(super) journals: &'a [Arc<Journal>],
    pub(super) copy: Way,
}

impl Operator<'_> {
    pub(super) fn carry_out(&self, chore: Chore, random: &mut SmallRng) {
        let cluster = self.cluster;
        match chore {
            Chore::BackUpAndRestore => self.back_up_and_restore(),
            Chore::DrainAndAdd => {
                let server = cluster.nodes.servers.choose(random).unwrap();
                insist(cluster, &format!("cluster drain {}", server.name));
                insist(cluster, &format!("cluster add {}={}", server.name, server.udp));
            }
            Chore::AddCache => {
                let class = ["", " --volatile"].choose(random).unwrap();
                insist(cluster, &format!("cache add c{} --shards 1{class}", now_ns()));
            }
        }
    }

    /// It may take all read copies away for a moment, and ends with some.
    pub(super) fn change_copies(&self, random: &mut SmallRng) {
        for fewest in [3, 4] {
            std::thread::sleep(Duration::from_millis(random.random_range(0..2000)));
            insist(self.cluster, &format!("cluster copies {}", random.random_range(fewest..=7)));
        }
    }

    fn back_up_and_restore(&self) {
        let path = Path::new(&self.cluster.map).with_file_name("backup");
        let path = path.display();
        let backup_ns = insist(self.cluster, &format!("backup {path}"))..now_ns();
        for journal in self.journals.iter().filter(|it| !it.kind.is_volatile) {
            let name = journal.kind.name;
            insist(self.cluster, &format!("restore {path} --replace --cache {name} --into {COPY}"));
            read_back(&self.copy, journal, Some(backup_ns.clone()));
        }
    }
}
