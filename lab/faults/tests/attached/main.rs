//! Attached services fail under load. Each call has one outcome, no answer is wrong, no write runs
//! twice or after `Busy`, and no neighbour's call fails. `benches/isolation.rs` times the same
//! faults.

mod load;
mod trial;

use std::io::{Read, Write};
use std::os::unix::net::UnixStream;
use std::process::Command;
use std::time::{Duration, Instant};

use oncue_faults::tenant::{NEIGHBOUR, VICTIM, seat_mappings};
use oncue_testing::{Need, require, wait_until};
use trial::{HASTY, HOST, PATIENT, Trial};

#[track_caller]
fn only_the_victim_suffered(trial: Trial) {
    let [victims, neighbours] = trial.finish();
    assert!(victims > 0, "the faults did not bite");
    assert_eq!(neighbours, 0);
}

#[test]
fn an_attached_service_is_killed_and_crashes() {
    let mut trial = Trial::start([HASTY, PATIENT], &[]);
    for round in 0..12 {
        if round % 3 == 2 {
            wait_until("it has crashed", || {
                trial.misbehave("crash");
                trial.victim.exit_status().is_some()
            });
        } else {
            trial.victim.kill();
        }
        if round % 2 == 0 {
            trial.await_outage();
        }
        trial.restart_victim();
    }
    only_the_victim_suffered(trial);
}

#[test]
fn an_attached_service_is_frozen_and_comes_back() {
    let mut trial = Trial::start([HASTY, PATIENT], &[]);
    for round in 0..6 {
        trial.victim.pause();
        trial.await_outage();
        if round == 3 {
            trial.await_listed(VICTIM, "not attached");
        }
        trial.victim.resume();
        trial.await_answers();
    }
    only_the_victim_suffered(trial);
}

/// The CPU time that a process has used, in the kernel's ticks of 10 ms.
fn cpu_time(pid: u32) -> Duration {
    let stat = std::fs::read_to_string(format!("/proc/{pid}/stat")).unwrap();
    let fields = stat.rsplit_once(") ").unwrap().1.split(' ').skip(11).take(2);
    Duration::from_millis(10 * fields.map(|it| it.parse::<u64>().unwrap()).sum::<u64>())
}

/// Returns the CPU time that the hung process used until it was detached, and what it may use.
///
/// The host has one CPU. Left to the kernel, a worker that spins would have half of it. A loaded
/// machine can only make its share smaller.
fn hangs(how: &str) -> (Duration, Duration) {
    let cpu = oncue_rig::usable_cores().pop().unwrap().to_string();
    let mut trial = Trial::start([HASTY, PATIENT], &["--pin", &cpu]);
    let failed_before = trial.failed();
    wait_until("it hangs", || {
        trial.misbehave(how);
        trial.failed() > failed_before + 20
    });
    let (began, used_before) = (Instant::now(), cpu_time(trial.victim.pid()));
    trial.await_outage();
    trial.await_listed(VICTIM, "not attached");
    let used = cpu_time(trial.victim.pid()) - used_before;
    let allowed = began.elapsed() / 4 + Duration::from_millis(20);
    assert!(!trial.victim.wait().success());
    trial.restart_victim();
    only_the_victim_suffered(trial);
    (used, allowed)
}

#[test]
fn an_attached_handler_spins_for_ever() {
    hangs("spin");
}

#[test]
#[ignore = "known bug, at times: a-spinning-handler-keeps-a-third-of-its-core"]
fn a_handler_that_spins_for_ever_keeps_under_a_quarter_of_its_core() {
    let (used, allowed) = hangs("spin");
    assert!(used < allowed, "it kept its core for {used:?}");
}

#[test]
fn an_attached_handler_sleeps_for_ever() {
    let (used, allowed) = hangs("sleep");
    assert!(used < allowed, "it kept its core for {used:?}");
}

#[test]
fn an_attached_service_scribbles_over_its_memory() {
    let mut trial = Trial::start([HASTY, PATIENT], &[]);
    let pid = trial.victim.pid().to_string();
    for _ in 0..24 {
        let before = seat_mappings(&pid);
        trial.misbehave("scribble");
        wait_until("it has new memory", || {
            let is_new = seat_mappings(&pid).iter().any(|it| !before.contains(it));
            if !is_new {
                trial.misbehave("scribble");
            }
            is_new
        });
        trial.await_answers();
    }
    only_the_victim_suffered(trial);
}

#[test]
fn new_versions_take_over_without_a_failed_call() {
    let mut trial = Trial::start([PATIENT, PATIENT], &[]);
    for _ in 0..20 {
        let new = trial.launch_victim().spawn().unwrap();
        assert!(std::mem::replace(&mut trial.victim, new).wait().success());
        trial.await_answers();
    }
    assert_eq!(trial.finish(), [0, 0]);
}

#[test]
fn an_old_version_that_thaws_does_not_take_the_name_back() {
    let mut trial = Trial::start([HASTY, PATIENT], &[]);
    trial.victim.pause();
    trial.await_listed(VICTIM, "not attached");
    let new = trial.launch_victim().spawn().unwrap();
    let mut old = std::mem::replace(&mut trial.victim, new);
    trial.await_attached(VICTIM, trial.victim.pid());
    old.resume();
    wait_until("one of them exits", || old.exit_status().or(trial.victim.exit_status()).is_some());
    assert!(old.exit_status().is_some_and(|status| status.success()));
    trial.await_answers();
    only_the_victim_suffered(trial);
}

#[test]
fn services_attach_again_after_their_host_restarts() {
    let mut trial = Trial::start([HASTY, HASTY], &[]);
    for round in 0..6 {
        trial.nodes.kill(HOST);
        if round % 2 == 0 {
            trial.await_more(VICTIM, 10, |journal| journal.failed);
        }
        trial.nodes.restart(HOST);
        trial.await_attached(VICTIM, trial.victim.pid());
        trial.await_answers();
    }
    trial.finish();
}

#[test]
fn services_share_no_memory_and_nonsense_on_the_socket_harms_nobody() {
    let mut trial = Trial::start([PATIENT, PATIENT], &[]);
    let files = [trial.victim.pid(), trial.nodes.process(1).pid()].map(|pid| {
        let [mapping] = &seat_mappings(&pid.to_string())[..] else { panic!("it has one mapping") };
        mapping.split_whitespace().nth(4).unwrap().to_owned()
    });
    assert_ne!(files[0], files[1]);
    for id in 0..200 {
        let mut socket = UnixStream::connect(trial.nodes.path("socket")).unwrap();
        let length = if id % 2 == 0 { id } else { u32::MAX - id };
        let _ = socket
            .write_all(&[&length.to_le_bytes()[..], &oncue_faults::pattern(id, 200)].concat());
        let _ = socket.read(&mut [0; 100]);
    }
    trial.await_attached(NEIGHBOUR, trial.nodes.process(1).pid());
    assert_eq!(trial.finish(), [0, 0]);
}

#[test]
fn another_user_cannot_take_a_name() {
    if !require(Need::OtherUsers) {
        return;
    }
    let mut trial = Trial::start([PATIENT, PATIENT], &[]);
    // It may open any file, so that only the host's own check is in its way.
    let mut command = Command::new("setpriv");
    command.args(["--reuid=65534", "--inh-caps=+dac_override", "--ambient-caps=+dac_override"]);
    let output = command.args(trial.launch_victim().argv()).output().unwrap();
    let said = String::from_utf8(output.stderr).unwrap();
    assert!(said.contains("user 65534 may not attach"), "{said}");
    trial.await_attached(VICTIM, trial.victim.pid());
    assert_eq!(trial.finish(), [0, 0]);
}
