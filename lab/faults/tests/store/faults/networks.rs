//! Networks that split, lose, repeat and reorder.

use oncue_rig::DiskState::{Empty, Kept};
use oncue_rig::Loss;
use oncue_testing::{Need, require};

use crate::cluster::{CLIENTS, SERVERS, Setup, all_but, with_and_without_proofs};
use crate::trial::Trial;

fn start() -> Option<Trial> {
    require(Need::Shaping).then(|| Trial::start(Setup { is_shaped: true, ..Setup::default() }))
}

#[test]
fn each_leader_is_cut_off() {
    let Some(mut trial) = start() else { return };
    for server in 0..SERVERS {
        trial.cluster.network.cut_off(&[server]).unwrap();
        trial.await_progress_without(server);
        trial.cluster.network.heal().unwrap();
        trial.await_recovery();
    }
    trial.finish();
}

/// The clients still reach the old leader, which for a while believes that it leads.
#[test]
fn each_leader_is_parted_from_its_followers() {
    let Some(mut trial) = start() else { return };
    for server in 0..SERVERS {
        trial.cluster.network.partition(&[&[server], &all_but(server)]).unwrap();
        trial.await_progress_without(server);
        trial.cluster.await_status("it stops answering", &[server], |replicas| {
            replicas.iter().all(|it| !it.ready)
        });
        trial.cluster.network.heal().unwrap();
        trial.await_recovery();

        // One link alone fails, so that both its ends have a majority.
        trial.cluster.network.partition(&[&[server], &all_but(server)[..1]]).unwrap();
        (0..5).for_each(|_| trial.await_progress());
        trial.cluster.network.heal().unwrap();
        trial.await_recovery();
    }
    trial.finish();
}

#[test]
fn servers_die_while_every_link_loses_repeats_and_reorders() {
    with_and_without_proofs(|bring_back| {
        let Some(mut trial) = start() else { return };
        let loss = Loss { percent: 3.0, reorder_percent: 10.0, duplicate_percent: 10.0 };
        trial.cluster.network.set_loss(&[0, 1, 2, CLIENTS], loss).unwrap();
        for (server, disk) in [(0, Kept), (1, Empty), (2, Kept)] {
            trial.cluster.nodes.kill(server);
            trial.await_progress_without(server);
            bring_back(&mut trial.cluster, server, disk);
            trial.await_recovery();
        }
        assert!(trial.cluster.host.stats().probes > 0, "nothing was lost");
        trial.finish();
    });
}
