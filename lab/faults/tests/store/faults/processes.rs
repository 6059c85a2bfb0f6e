//! Servers that die, freeze, or lose track of the time.

use oncue_rig::DiskState::{Empty, Kept, Old};
use rand::Rng;
use rand::seq::IndexedRandom;

use crate::cluster::{BringBack, Cluster, SERVERS, Setup, all_but, with_and_without_proofs};
use crate::trial::Trial;

const DAY_SECONDS: i64 = 24 * 3600;

#[test]
fn each_leader_dies() {
    with_and_without_proofs(|bring_back| {
        let mut trial = Trial::start(Setup::default());
        for server in (0..SERVERS).cycle().take(6) {
            trial.cluster.nodes.kill(server);
            trial.await_progress_without(server);
            bring_back(&mut trial.cluster, server, Kept);
            trial.await_recovery();
        }
        trial.finish();
    });
}

#[test]
fn each_leader_freezes_and_wakes_deposed() {
    let mut trial = Trial::start(Setup::default());
    for server in (0..SERVERS).cycle().take(6) {
        trial.cluster.nodes.process(server).pause();
        trial.await_progress_without(server);
        trial.cluster.nodes.process(server).resume();
        trial.await_recovery();
    }
    trial.finish();
}

#[test]
fn all_three_die_at_once_and_one_may_lose_its_disk() {
    kill_all_three(Cluster::reboot);
}

#[test]
fn all_three_die_at_once_and_some_can_prove_their_disks() {
    kill_all_three(Cluster::restart_or_reboot);
}

fn kill_all_three(bring_back: BringBack) {
    let mut trial = Trial::start(Setup::default());
    for disk in [Kept, Empty, Old, Kept, Empty, Old] {
        let unlucky = trial.random.random_range(0..SERVERS);
        trial.cluster.disks[unlucky].keep_copy().unwrap();
        trial.await_progress();
        trial.cluster.kill_all();
        trial.await_failures();
        for server in 0..SERVERS {
            bring_back(&mut trial.cluster, server, if server == unlucky { disk } else { Kept });
        }
        trial.await_recovery();
    }
    trial.finish();
}

#[test]
fn a_restart_beside_a_dead_server_goes_on_and_a_reboot_waits() {
    let mut trial = Trial::start(Setup::default());
    for dead in 0..SERVERS {
        let living = all_but(dead);
        trial.cluster.nodes.kill(dead);
        for server in living {
            trial.await_progress_without(dead);
            trial.cluster.nodes.kill(server);
            trial.cluster.restart(server, Kept);
        }
        trial.await_progress_without(dead);
        trial.cluster.nodes.kill(living[0]);
        trial.cluster.reboot(living[0], Kept);
        trial.cluster.await_status("they wait for the dead one", &living, |replicas| {
            replicas.iter().all(|it| it.needs_operator && !it.ready)
        });
        trial.await_failures();
        trial.cluster.restart(dead, Kept);
        trial.await_recovery();
    }
    trial.finish();
}

#[test]
fn faults_overlap() {
    with_and_without_proofs(|bring_back| overlap_faults(Setup::default(), bring_back));
}

/// Only here do a suspect and a replica that has just resumed meet.
#[test]
fn faults_overlap_with_restarts_among_reboots() {
    overlap_faults(Setup::default(), Cluster::restart_or_reboot);
}

/// The wait for the stewards outlasts a burst of faults, so only without it do they strike during
/// a recovery election.
#[test]
fn faults_overlap_with_recovery_elections() {
    overlap_faults(Setup { skips_steward_wait: true, ..Setup::default() }, Cluster::reboot);
}

#[test]
fn faults_overlap_with_recovery_elections_and_proofs() {
    let setup = Setup { skips_steward_wait: true, ..Setup::default() };
    overlap_faults(setup, Cluster::restart_or_reboot);
}

/// Faults strike during elections, catch-up and one another. Only one disk is harmed between two
/// recoveries, since the loss of two is more than the store promises to survive.
fn overlap_faults(setup: Setup, bring_back: BringBack) {
    let mut trial = Trial::start(Setup { has_ballast: true, ..setup });
    for _ in 0..4 {
        let unlucky = trial.random.random_range(0..SERVERS);
        trial.cluster.disks[unlucky].keep_copy().unwrap();
        let mut is_frozen = [false; SERVERS];
        for _ in 0..12 {
            let server = trial.random.random_range(0..SERVERS);
            if std::mem::take(&mut is_frozen[server]) {
                trial.cluster.nodes.process(server).resume();
            } else if trial.random.random_bool(0.3) {
                trial.cluster.nodes.process(server).pause();
                is_frozen[server] = true;
            } else {
                let disks = if server == unlucky { &[Kept, Old, Empty][..] } else { &[Kept] };
                trial.cluster.nodes.kill(server);
                bring_back(&mut trial.cluster, server, *disks.choose(&mut trial.random).unwrap());
            }
            let writes = trial.random.random_range(1..60);
            trial.await_more("writes end", writes, |tally| {
                tally.saved.iter().sum::<u64>() + tally.writes_refused + tally.writes_timed_out
            });
        }
        (0..SERVERS).for_each(|server| trial.cluster.nodes.process(server).resume());
        trial.await_recovery();
    }
    trial.finish();
}

/// The lists expire in some hours, so they vanish if a wall clock is believed.
#[test]
fn wall_clocks_jump() {
    let mut trial = Trial::start(Setup::default());
    let mut clocks: Vec<_> =
        (0..SERVERS + 2).map(|node| trial.cluster.nodes.take_clock(node)).collect();
    for round in 0..6 {
        for set_clock in &mut clocks {
            let days = trial.random.random_range(1..3000);
            set_clock(DAY_SECONDS * if trial.random.random() { days } else { -days });
        }
        trial.await_progress();
        // The lead passes to a server whose clock disagrees.
        let server = round % SERVERS;
        trial.cluster.nodes.process(server).pause();
        trial.await_progress_without(server);
        trial.cluster.nodes.process(server).resume();
        trial.await_recovery();
    }
    trial.finish();
}
