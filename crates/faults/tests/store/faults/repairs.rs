//! Disks that go bad under a running server.

use oncue_cache::ServerState;
use oncue_faults::Volume;
use oncue_rig::DiskState::Kept;
use oncue_testing::{Need, require};

use crate::cluster::Setup;
use crate::fleet::Home;
use crate::trial::Trial;

/// Three servers with replicas, and one with none for a repair to use.
fn start_with_spare(volume: fn(std::path::PathBuf) -> Volume) -> Trial {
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
    (0..3).for_each(|server| trial.cluster.restart(server, Kept));
    trial.finish();
}
