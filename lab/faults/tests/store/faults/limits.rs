//! Servers that run out of disk, memory or time.

use futures_lite::future::block_on;
use oncue::Outcome;
use oncue_cache::{ReplicaStatus, Write};
use oncue_faults::Volume;
use oncue_rig::DiskState::{Empty, Kept};
use oncue_testing::{Need, require};

use crate::clients::Client;
use crate::cluster::{SERVERS, Setup};
use crate::trial::Trial;

fn all_say(words: &str) -> impl Fn(&[ReplicaStatus]) -> bool {
    move |replicas| {
        replicas.iter().all(|it| it.problem.as_ref().is_some_and(|why| why.contains(words)))
    }
}

#[test]
fn disks_fill_up_one_by_one() {
    if !require(Need::Shaping) {
        return;
    }
    let volume = |link| Volume::small(link, 256);
    let mut trial =
        Trial::start(Setup { has_ballast: true, volume: Some(volume), ..Setup::default() });
    for first in 0..SERVERS {
        trial.cluster.volumes[first].fill();
        trial.cluster.await_status(
            "it says that its disk is full",
            &[first],
            all_say("disk is full"),
        );
        trial.await_progress_without(first);
        let second = (first + 1) % SERVERS;
        trial.cluster.volumes[second].fill();
        trial.await_more("writes are refused", 300, |tally| tally.writes_refused);
        if first > 0 {
            trial.cluster.nodes.kill(first);
        }
        [first, second].into_iter().for_each(|server| trial.cluster.volumes[server].free());
        if first > 0 {
            trial.cluster.reboot(first, Kept);
        }
        trial.await_recovery();
    }
    // Nothing that was acknowledged may be missing from the disks that were full.
    trial.cluster.kill_all();
    (0..SERVERS).for_each(|server| trial.cluster.reboot(server, Kept));
    trial.finish();
}

#[test]
fn the_memory_limit_refuses_writes_and_evicts_nothing() {
    const LIMIT_BYTES: usize = 4 << 20;
    const FILLER_BYTES: usize = 32 << 10;
    let mut trial =
        Trial::start(Setup { memory_limit_bytes: Some(LIMIT_BYTES as u64), ..Setup::default() });
    let session = trial.cluster.cache(None, true).session(trial.cluster.host.client());
    let fillers: Vec<_> =
        (0..2 * LIMIT_BYTES / FILLER_BYTES).map(|it| format!("filler{it}")).collect();
    let mut outcomes = Vec::new();
    trial.cluster.nodes.wait_until("the fillers are written", || {
        let write =
            |key: &String| block_on(session.write(Write::set(key.clone(), vec![7; FILLER_BYTES])));
        outcomes.extend(fillers.get(outcomes.len()).map(write));
        outcomes.len() == fillers.len()
    });
    trial.cluster.await_status("they say that memory is full", &[0, 1, 2], all_say("memory limit"));
    trial.await_more("writes are refused", 100, |tally| tally.writes_refused);
    trial.await_reads();
    trial.cluster.nodes.kill(0);
    trial.cluster.reboot(0, Kept);
    trial.cluster.await_ready();

    let saved =
        outcomes.iter().filter(|outcome| matches!(outcome, Outcome::Response(Ok(_)))).count();
    assert!(saved > 0 && saved * FILLER_BYTES < LIMIT_BYTES * 5 / 4, "{saved} fillers were saved");
    for (key, outcome) in fillers.iter().zip(outcomes) {
        let mut item = None;
        trial.cluster.nodes.wait_until("a filler is read", || {
            block_on(session.get_linearizable(key.as_bytes()))
                .into_result()
                .map(|it| item = it)
                .is_ok()
        });
        assert!(
            outcome == Outcome::Timeout || item.is_none() == outcome.is_busy(),
            "{key}: {outcome:?}"
        );
        let delete = || block_on(session.write(Write::delete(key.clone()))).into_result().is_ok();
        trial.cluster.nodes.wait_until("a filler is deleted", delete);
    }
    trial.finish();
}

#[test]
fn leaders_die_under_a_flood() {
    let mut trial = Trial::start(Setup::default());
    for is_patient in [false, true, false, true] {
        trial.add_client(trial.cluster.session(None, is_patient), is_patient, Client::flood);
    }
    let connection = trial.cluster.connect(false);
    trial.add_client(connection, false, Client::flood);
    trial.await_more("the flood is refused", 1000, |tally| tally.writes_refused);
    for (server, disk) in [(0, Kept), (1, Empty), (2, Kept)] {
        trial.cluster.nodes.kill(server);
        trial.await_progress_without(server);
        trial.cluster.reboot(server, disk);
        trial.await_recovery();
    }
    trial.finish();
}

#[test]
fn leaders_freeze_under_costly_writes() {
    let mut trial = Trial::start(Setup::default());
    for is_patient in [false, true] {
        trial.add_client(
            trial.cluster.session(None, is_patient),
            is_patient,
            Client::work_on_heavy_keys,
        );
    }
    for server in 0..SERVERS {
        trial.await_more("the costly writes are under way", 1000, |tally| tally.saved.iter().sum());
        trial.cluster.nodes.process(server).pause();
        trial.await_progress_without(server);
        trial.cluster.nodes.process(server).resume();
        trial.await_recovery();
    }
    trial.finish();
}
