//! Servers that come back with less than they had.

use oncue_faults::{Rot, Volume, files_in};
use oncue_rig::DiskState::{self, Empty, Kept, Old};
use oncue_testing::{Need, require};
use rand::Rng;

use crate::cluster::{Cluster, SERVERS, SHARDS, Setup, all_but, with_and_without_proofs};
use crate::trial::Trial;

/// Starts a trial, and waits until catching up from nothing takes snapshots as well as the log.
pub(super) fn start_with_snapshots(setup: Setup) -> Trial {
    let mut trial = Trial::start(Setup { has_ballast: true, ..setup });
    for disk in &trial.cluster.disks {
        // A slow machine may need long for all of it, but not for the next megabyte.
        let has_snapshots = || files_in(&disk.path().join("snapshots")).len() >= SHARDS;
        while !has_snapshots() {
            let saved = || trial.commons.journal.lock().tally.saved.iter().sum::<u64>();
            let before = saved();
            trial.cluster.nodes.wait_until("writes are saved", || saved() > before);
        }
    }
    trial
}

#[test]
fn each_server_comes_back_with_an_old_and_an_empty_disk() {
    let mut trial = start_with_snapshots(Setup::default());
    for (server, disk) in (0..SERVERS).flat_map(|server| [(server, Old), (server, Empty)]) {
        trial.cluster.nodes.process(server).pause();
        trial.cluster.disks[server].keep_copy().unwrap();
        trial.cluster.nodes.process(server).resume();
        trial.await_recovery();
        trial.cluster.nodes.kill(server);
        // Otherwise it is back while the others still count on what its last life acknowledged.
        if trial.random.random() {
            trial.await_progress_without(server);
        }
        trial.cluster.reboot(server, disk);
        trial.await_recovery();
    }
    trial.finish();
}

#[test]
fn servers_come_back_with_corrupt_disks() {
    with_and_without_proofs(|bring_back| {
        let mut trial = start_with_snapshots(Setup::default());
        for rot in [Rot::ALL, Rot::ALL].concat() {
            let server = trial.random.random_range(0..SERVERS);
            trial.cluster.nodes.kill(server);
            rot.strike(trial.cluster.disks[server].path(), &mut trial.random);
            bring_back(&mut trial.cluster, server, Kept);
            trial.await_recovery();
        }
        let disks = &trial.cluster.disks;
        assert!(
            disks.iter().any(|disk| disk.path().join("damaged").exists()),
            "no rot was noticed"
        );
        // What they have repaired must be good enough to start from.
        trial.cluster.kill_all();
        (0..SERVERS).for_each(|server| trial.cluster.reboot(server, Kept));
        trial.finish();
    });
}

/// The log names its server too. Only if both are harmed must an operator say whose the folder is.
#[test]
fn servers_come_back_with_a_corrupt_owner_file() {
    let mut trial = start_with_snapshots(Setup::default());
    for (rot, harms_others) in Rot::ALL.into_iter().flat_map(|rot| [(rot, false), (rot, true)]) {
        let server = trial.random.random_range(0..SERVERS);
        trial.cluster.nodes.kill(server);
        let folder = trial.cluster.disks[server].path();
        rot.harm(&folder.join("owner"), &mut trial.random);
        if harms_others {
            rot.strike(folder, &mut trial.random);
            std::fs::write(folder.join("owner"), format!("s{server}")).unwrap();
        }
        trial.cluster.restart_or_reboot(server, Kept);
        trial.await_recovery();
    }
    trial.finish();
}

#[test]
fn a_server_whose_log_and_owner_file_are_corrupt_exits_until_it_is_named() {
    let mut trial = start_with_snapshots(Setup::default());
    let server = trial.random.random_range(0..SERVERS);
    trial.cluster.nodes.kill(server);
    let folder = trial.cluster.disks[server].path().to_owned();
    Rot::BadHeaders.harm(&folder.join("owner"), &mut trial.random);
    for path in files_in(&folder.join("log")) {
        std::fs::write(path, trial.random.random::<[u8; 32]>()).unwrap();
    }
    trial.cluster.restart_or_reboot(server, Kept);
    assert_eq!(trial.cluster.nodes.await_exit(server), Some(1));
    trial.await_progress_without(server);
    std::fs::write(folder.join("owner"), format!("s{server}")).unwrap();
    trial.cluster.restart_or_reboot(server, Kept);
    trial.await_recovery();
    trial.finish();
}

/// Two servers save writes that the third lacks. One of the two forgets them, and the other dies.
/// The two that are left are a majority, and would lose those writes if they elected a leader.
#[test]
fn a_server_that_forgot_does_not_vote_for_one_that_is_behind() {
    forget_beside_one_that_is_behind(Cluster::reboot);
}

/// The same on machines that stay up, where the proof in memory must not cover the changed disk.
#[test]
fn a_proof_does_not_vouch_for_an_old_or_empty_disk() {
    forget_beside_one_that_is_behind(Cluster::restart);
}

fn forget_beside_one_that_is_behind(bring_back: fn(&mut Cluster, usize, DiskState)) {
    let mut trial = Trial::start(Setup::default());
    for (behind, disk) in [(0, Old), (1, Empty), (2, Old)] {
        let [forgetful, witness] = all_but(behind);
        trial.cluster.disks[forgetful].keep_copy().unwrap();
        trial.cluster.nodes.process(behind).pause();
        trial.await_progress_without(behind);
        trial.cluster.nodes.kill(witness);
        trial.cluster.nodes.kill(forgetful);
        bring_back(&mut trial.cluster, forgetful, disk);
        trial.cluster.nodes.process(behind).resume();
        trial.cluster.await_status(
            "they say whom they wait for",
            &[behind, forgetful],
            |replicas| {
                let name = format!("without s{witness}");
                replicas.iter().all(|it| it.problem.as_ref().is_some_and(|why| why.contains(&name)))
            },
        );
        trial.await_failures();
        bring_back(&mut trial.cluster, witness, Kept);
        trial.await_recovery();
    }
    trial.finish();
}

#[test]
fn two_empty_disks_stop_the_shards_until_one_is_put_back() {
    let mut trial = Trial::start(Setup::default());
    let behind = trial.random.random_range(0..SERVERS);
    trial.cluster.nodes.process(behind).pause();
    trial.await_progress_without(behind);
    let wiped = all_but(behind);
    wiped.into_iter().for_each(|server| trial.cluster.nodes.kill(server));
    trial.cluster.disks[wiped[0]].keep_copy().unwrap();
    wiped.into_iter().for_each(|server| trial.cluster.reboot(server, Empty));
    trial.cluster.nodes.process(behind).resume();
    trial.cluster.await_status("they say that disks are lost", &[0, 1, 2], |replicas| {
        replicas.iter().all(|it| it.problem.as_ref().is_some_and(|why| why.contains("were empty")))
    });
    trial.await_failures();
    trial.cluster.nodes.kill(wiped[0]);
    trial.cluster.reboot(wiped[0], Old);
    trial.finish();
}

#[test]
fn two_old_disks_stop_the_shards_until_one_is_put_back() {
    let mut trial = Trial::start(Setup::default());
    let behind = trial.random.random_range(0..SERVERS);
    let rewound = all_but(behind);
    for server in rewound {
        trial.cluster.nodes.process(server).pause();
        trial.cluster.disks[server].keep_copy().unwrap();
        trial.cluster.nodes.process(server).resume();
        trial.await_recovery();
    }
    // A restart of each leaves no doubt that the third has heard of all of them since.
    for server in rewound.into_iter().chain([behind]) {
        trial.cluster.nodes.kill(server);
        trial.cluster.reboot(server, Kept);
        trial.await_recovery();
    }
    trial.cluster.nodes.kill(behind);
    trial.await_progress_without(behind);
    rewound.into_iter().for_each(|server| trial.cluster.nodes.kill(server));
    let folder = trial.cluster.disks[rewound[0]].path().to_owned();
    let aside = folder.with_extension("aside");
    std::fs::rename(&folder, &aside).unwrap();
    std::fs::create_dir(&folder).unwrap();
    rewound.into_iter().for_each(|server| trial.cluster.reboot(server, Old));
    trial.cluster.reboot(behind, Kept);
    trial.cluster.await_status("they say that disks are old", &[0, 1, 2], |replicas| {
        assert!(replicas.iter().all(|it| !it.ready), "a shard goes on without saved writes");
        replicas.iter().all(|it| it.problem.as_ref().is_some_and(|why| why.contains("old copies")))
    });
    trial.await_failures();
    trial.cluster.nodes.kill(rewound[0]);
    std::fs::remove_dir_all(&folder).unwrap();
    std::fs::rename(&aside, &folder).unwrap();
    trial.cluster.reboot(rewound[0], Kept);
    trial.finish();
}

/// A killed process's writes live on in the kernel's cache. Here they do not.
#[test]
fn the_power_fails_for_all_three() {
    if !require(Need::LoopDevice) {
        return;
    }
    let mut trial =
        start_with_snapshots(Setup { volume: Some(Volume::on_device), ..Setup::default() });
    let mut has_bitten = false;
    for lost in [None, Some(0), None, Some(2)] {
        trial.cluster.kill_all();
        for server in 0..SERVERS {
            has_bitten |= trial.cluster.volumes[server].cut_power();
            trial.cluster.reboot(server, if Some(server) == lost { Empty } else { Kept });
        }
        trial.await_recovery();
    }
    assert!(has_bitten, "the cuts lost nothing that was not flushed");
    trial.finish();
}
