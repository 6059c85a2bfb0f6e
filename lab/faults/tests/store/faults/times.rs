//! The promised times, on real processes. A machine that is busy with anything else misses them
//! whatever the store does, so these run only when asked for. `docs/promises.md` has the command.

use oncue_rig::DiskState::Kept;
use oncue_testing::{Need, require};

use crate::clients::{Client, Step};
use crate::cluster::{Cluster, SERVERS, Setup};
use crate::journal::{REGISTERS, one_a_shard};
use crate::trial::Trial;

const OUTCOME_NS_MAX: u64 = 50_000_000;
const WRITE_GAP_NS_MAX: u64 = 200_000_000;

type Act = fn(&mut Cluster, usize);

fn lose_each_leader(is_shaped: bool, lose: Act, bring_back: Act) {
    let mut trial = Trial::start(Setup { is_shaped, ..Setup::default() });
    // Otherwise a shard could save nothing for a while just because it was not asked to.
    trial.add_client(trial.cluster.session(None, false), false, |client: &mut Client, _| {
        client.run(&Vec::from_iter(
            one_a_shard(REGISTERS).map(|key| Step::Overwrite { key, bytes: 8 }),
        ));
    });
    let began_ns = oncue_faults::now_ns();
    trial.await_progress();
    for server in (0..SERVERS).cycle().take(6) {
        lose(&mut trial.cluster, server);
        trial.await_progress_without(server);
        bring_back(&mut trial.cluster, server);
        trial.await_recovery();
    }
    let journal = trial.commons.journal.lock();
    let (outcome_ns, gap_ns) = (journal.longest_outcome_ns, journal.longest_write_gap_ns(began_ns));
    drop(journal);
    trial.finish();
    println!("longest outcome {outcome_ns} ns, longest write gap {gap_ns} ns");
    assert!(outcome_ns <= OUTCOME_NS_MAX && gap_ns <= WRITE_GAP_NS_MAX);
}

#[test]
#[ignore = "needs quiet CPUs"]
fn leaders_that_die_keep_to_the_promised_times() {
    let kill: Act = |it, server| it.nodes.kill(server);
    lose_each_leader(false, kill, |it, server| it.reboot(server, Kept));
}

#[test]
#[ignore = "needs quiet CPUs"]
fn leaders_that_freeze_keep_to_the_promised_times() {
    let pause: Act = |it, server| it.nodes.process(server).pause();
    lose_each_leader(false, pause, |it, server| it.nodes.process(server).resume());
}

#[test]
#[ignore = "needs quiet CPUs"]
fn leaders_that_are_cut_off_keep_to_the_promised_times() {
    if require(Need::Shaping) {
        let cut_off: Act = |it, server| it.network.cut_off(&[server]).unwrap();
        lose_each_leader(true, cut_off, |it, _| it.network.heal().unwrap());
    }
}
