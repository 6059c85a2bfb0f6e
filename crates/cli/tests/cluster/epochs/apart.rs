//! Parting a pair from the rest of its cluster, and from etcd.
//!
//! The only shard is on s0, s1 and s2. No network is cut. Everybody else moves to other addresses
//! instead, by a map that the pair and its gateways never see.

use std::fs;
use std::path::{Path, PathBuf};
use std::process::Command;

use nix::sys::signal::Signal::{SIGCONT, SIGKILL};
use oncue_cache::ShardMap;
use oncue_fleet::MapSource;
use oncue_rig::DiskState::Kept;
use oncue_rig::{Process, ServerEntry};
use oncue_testing::wait_until;

use super::Story;
use crate::etcd::plain_etcd;
use crate::support::{kill, printed, respawn, signal};

const PORT_SHIFT: u16 = 50;

impl Story {
    pub(super) fn path(&self, name: &str) -> PathBuf {
        self.folder.path().join(name)
    }

    /// The operator, and each server that starts from now on, has this copy of the map's file.
    pub(super) fn copy_file(&mut self) {
        let copy = self.path("later.toml").display().to_string();
        fs::copy(&self.cluster.map, &copy).unwrap();
        let first = std::mem::replace(&mut self.cluster.map, copy.clone());
        let words = self.cluster.nodes.servers.iter_mut().flat_map(|it| &mut it.command);
        words.filter(|word| **word == first).for_each(|word| word.clone_from(&copy));
    }

    pub(super) fn kill_etcd(&self) {
        kill(self.cluster.nodes.etcd.as_ref().unwrap().pid);
    }

    /// Where the pair looks for it, and as it was when it was killed.
    pub(super) fn start_first_etcd(&self) -> Process {
        let etcd = respawn(&self.cluster.nodes.etcd.as_ref().unwrap().command);
        wait_until("etcd is up", || self.etcdctl(&["get", "x"]).status.success());
        etcd
    }

    /// etcd goes on from a copy of its folder, out of the pair's reach.
    pub(super) fn continue_etcd_elsewhere(&mut self) -> Process {
        self.kill_etcd();
        let folders = ["etcd", "later-etcd"].map(|it| self.path(it));
        printed(Command::new("cp").arg("-a").args(&folders).output().unwrap());
        let (etcd, url) = plain_etcd(&folders[1]);
        self.copy_file();
        let mut map = ShardMap::load(self.cluster.map.as_ref()).unwrap();
        map.etcd.as_mut().unwrap().endpoints = vec![url];
        map.save(self.cluster.map.as_ref()).unwrap();
        etcd
    }

    /// The first etcd is down, so it is not closed, and no running server hears of the move.
    pub(super) fn move_map_unheard(&mut self) -> Process {
        self.kill_etcd();
        let (etcd, url) = plain_etcd(&self.path("later-etcd"));
        self.copy_file();
        let words = format!("cluster use-etcd {url}");
        wait_until("the map has moved", || self.run(&words).status.success());
        etcd
    }

    /// Trusts s2 beside an empty stand-in for s1, which is returned. s0 and s1 run throughout.
    pub(super) fn overrule_pair(&mut self) -> Process {
        (2..self.pids.len()).for_each(|server| self.stop(server, SIGKILL));
        let shift = |map: &mut ShardMap| {
            map.servers
                .iter_mut()
                .for_each(|it| it.address.set_port(it.address.port() + PORT_SHIFT));
            Ok(())
        };
        let source = MapSource::open(self.cluster.map.as_ref(), None).unwrap();
        wait_until("the map can be read", || source.refresh().is_ok());
        source.edit(shift).unwrap();
        (2..self.pids.len()).for_each(|server| self.restart(server, Kept));
        let stand_in = self.cluster.reboot(&self.entry_beside(1, "stand-in"));
        let trust = "shard trust default/0 --server s2 --force --timeout-ms 500";
        wait_until("s2 is trusted", || self.run(trust).status.success());
        stand_in
    }

    /// How to run this server once more, on an empty folder of that name.
    pub(super) fn entry_beside(&self, server: usize, folder: &str) -> ServerEntry {
        let mut entry = self.cluster.nodes.servers[server].clone();
        let (first_folder, first_http) = (entry.data_dir.clone(), entry.http.to_string());
        entry.data_dir = self.path(folder);
        entry.http.set_port(entry.http.port() + PORT_SHIFT);
        for word in &mut entry.command {
            if Path::new(word) == first_folder {
                *word = entry.data_dir.display().to_string();
            } else if *word == first_http {
                *word = entry.http.to_string();
            }
        }
        entry
    }

    /// As a snapshot of each disk would, at one instant.
    pub(super) fn copy_pair(&self) {
        (0..2).for_each(|server| self.freeze_and_copy(server));
        (0..2).for_each(|server| signal(self.pids[server].unwrap(), SIGCONT));
    }

    /// The first gateways have only the pair's map.
    #[track_caller]
    pub(super) fn assert_pair_has_stopped(&self) {
        (0..2).for_each(|_| self.assert_stands_still_for(self.cluster.connect(0)));
    }
}
