//! Disks that go bad under a running server.

use std::os::unix::fs::MetadataExt;
use std::path::PathBuf;

use oncue_cache::ServerState;
use oncue_faults::{Volume, files_in};
use oncue_rig::DiskState::Kept;
use oncue_testing::{Need, require};

use super::disks::start_with_snapshots;
use crate::cluster::{SERVERS, Setup};
use crate::fleet::Home;
use crate::trial::Trial;

/// Three servers with replicas, and one with none for a repair to use.
fn start_with_spare(volume: fn(PathBuf) -> Volume) -> Trial {
    let (fleet, volume) = (Some(Home::File), Some(volume));
    let mut trial = Trial::start(Setup { fleet, volume, has_ballast: true, ..Setup::default() });
    trial.cluster.edit(|map| {
        (map.servers[3].state, map.repair_after_seconds) = (ServerState::Active, Some(3));
        Ok(())
    });
    trial.await_rest();
    trial
}

#[test]
fn a_server_whose_flush_fails_exits_and_is_repaired() {
    if !require(Need::LoopDevice) {
        return;
    }
    let mut trial = start_with_spare(Volume::on_device);
    trial.cluster.volumes[0].fail();
    assert_eq!(trial.cluster.nodes.await_exit(0), Some(1));
    trial.await_map("it is given up", |map| map.servers[0].state == ServerState::Gone);
    trial.await_rest();
    assert_eq!(trial.cluster.holders(), [1, 2, 3]);
    trial.finish();
}

#[test]
fn a_server_whose_log_stays_blocked_is_repaired_and_is_taken_back_once_it_can_save() {
    if !require(Need::Shaping) {
        return;
    }
    let mut trial = start_with_spare(|link| Volume::small(link, 512));
    trial.cluster.volumes[0].fill();
    trial.await_map("it is given up", |map| map.servers[0].state == ServerState::Gone);
    trial.await_rest();
    assert_eq!(trial.cluster.holders(), [1, 2, 3]);
    trial.cluster.volumes[0].free();
    trial.await_map("it is taken back", |map| map.servers[0].state != ServerState::Gone);
    trial.await_rest();
    assert!(trial.cluster.holders().contains(&0));
    trial.cluster.kill_all();
    (0..3).for_each(|server| trial.cluster.reboot(server, Kept));
    trial.finish();
}

/// Unless the servers mend it, the power cut finds three damaged disks, and the shards stop.
#[test]
fn rot_on_all_three_devices_is_mended_under_load_before_the_power_fails() {
    if !require(Need::LoopDevice) {
        return;
    }
    let mut trial =
        start_with_snapshots(Setup { volume: Some(Volume::on_device), ..Setup::default() });
    for server in 0..SERVERS {
        let (volume, folder) = (&trial.cluster.volumes[server], trial.cluster.disks[server].path());
        let is_log = |path: &PathBuf| path.extension().is_some_and(|kind| kind == "raftlog");
        let inode = || folder.join("log").metadata().unwrap().ino();
        let (first_log, mut struck) = (inode(), Vec::new());
        trial.cluster.nodes.wait_until("the log is set aside", || {
            // The load may purge a file before a scrub comes to it, so every file is struck. But
            // none of the log that replaces this one.
            for path in files_in(&folder.join("log")).into_iter().filter(is_log) {
                if !struck.contains(&path)
                    && inode() == first_log
                    && volume.rot_beneath_cache(&path)
                {
                    struck.push(path);
                }
            }
            files_in(&folder.join("damaged")).iter().any(is_log)
        });
        trial.await_recovery();
    }
    trial.cluster.kill_all();
    for server in 0..SERVERS {
        trial.cluster.volumes[server].cut_power();
        trial.cluster.reboot(server, Kept);
    }
    trial.await_recovery();
    for disk in &trial.cluster.disks {
        let aside = std::fs::read_dir(disk.path().join("damaged")).unwrap();
        assert_eq!(aside.count(), 1, "the start found damage, or a scrub imagined some");
    }
    trial.finish();
}
