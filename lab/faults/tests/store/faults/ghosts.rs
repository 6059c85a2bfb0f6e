//! A shard's former servers, which have forgotten that it left them.

use futures_lite::future::block_on;
use oncue_cache::{Cache, ShardMap, Write};
use oncue_fleet::steward::Survey;
use oncue_fleet::{Error, MapSource, epochs};
use oncue_rig::DiskState::{self, Empty, Old};

use crate::cluster::{CACHE, PATIENT_TIMEOUT, SERVERS, SHARDS};
use crate::fleet::Home;
use crate::trial::Trial;

const FOUNDERS: [usize; SERVERS] = [0, 1, 2];

/// Moves every shard off its founders, and keeps their disks from before.
fn leave_founders(home: Home) -> Option<Trial> {
    let mut trial = Trial::start_fleet(home, false)?;
    for server in FOUNDERS {
        trial.cluster.nodes.process(server).pause();
        trial.cluster.disks[server].keep_copy().unwrap();
        trial.cluster.nodes.process(server).resume();
        trial.await_recovery();
    }
    FOUNDERS.into_iter().for_each(|server| trial.cluster.swap(server));
    trial.await_rest();
    trial.cluster.await_status("the founders let go", &FOUNDERS, <[_]>::is_empty);
    Some(trial)
}

fn restart_founders(trial: &mut Trial, disk: DiskState) {
    trial.cluster.kill_all();
    for server in FOUNDERS {
        trial.cluster.fleet().first_file_for(server);
        trial.cluster.reboot(server, disk);
    }
}

/// While the true holders are frozen, a client with the first map reaches only the founders, so
/// whatever it is told comes from a ghost.
fn assert_no_ghost(trial: &mut Trial, writes: usize) {
    trial.cluster.await_status("the founders are up", &FOUNDERS, |replicas| {
        replicas.len() == SHARDS * SERVERS
    });
    let cache = Cache::new(&trial.cluster.fleet().first, CACHE).unwrap();
    let cache = cache.with_timeouts(PATIENT_TIMEOUT, PATIENT_TIMEOUT);
    let session = cache.session(trial.cluster.host.client());
    for number in 0..writes {
        let outcome = block_on(session.write(Write::set(format!("ghost{number}"), "boo")));
        assert!(outcome.into_result().is_err(), "a ghost saved a write");
    }
    trial.cluster.await_status("the founders say what they wait for", &FOUNDERS, |replicas| {
        assert!(replicas.iter().all(|it| !it.ready && !it.leads), "a ghost has formed");
        replicas.iter().all(|it| it.problem.as_ref().is_some_and(|it| it.contains("etcd")))
    });
}

/// Once the stewards have told the founders, those send a client with the first map onward.
fn assert_sent_to_the_true_shard(trial: &mut Trial, key: &str) {
    let first = Cache::new(&trial.cluster.fleet().first, CACHE).unwrap();
    let [stranger, reader] = [first, trial.cluster.cache(None, true)].map(|cache| {
        cache.with_timeouts(PATIENT_TIMEOUT, PATIENT_TIMEOUT).session(trial.cluster.host.client())
    });
    trial.cluster.nodes.wait_until("the stranger saves a write", || {
        block_on(stranger.write(Write::set(key, "here"))).into_result().is_ok()
    });
    trial.cluster.nodes.wait_until("the true shard answers", || {
        let read = block_on(reader.get_linearizable(key.as_bytes())).into_result();
        read.inspect(|item| assert!(item.is_some(), "a ghost saved a write")).is_ok()
    });
}

fn finish(mut trial: Trial) {
    trial.cluster.await_status("the founders let go again", &FOUNDERS, <[_]>::is_empty);
    trial.finish();
}

#[test]
fn former_servers_make_no_second_shard_while_etcd_is_down() {
    let Some(mut trial) = leave_founders(Home::Etcd) else { return };
    trial.cluster.etcd().kill();
    let holders = trial.cluster.holders();
    for disk in [Empty, Old] {
        // With no witness, and for longer than the wait for the stewards, so that only the wait
        // for etcd holds them.
        holders.iter().for_each(|&server| trial.cluster.nodes.process(server).pause());
        restart_founders(&mut trial, disk);
        let started = std::time::Instant::now();
        while started.elapsed().as_secs() < 7 {
            assert_no_ghost(&mut trial, 3);
        }
        holders.iter().for_each(|&server| trial.cluster.nodes.process(server).resume());
        trial.await_progress();
        assert_sent_to_the_true_shard(&mut trial, &format!("{disk:?}"));
    }
    trial.cluster.etcd().restart().unwrap();
    finish(trial);
}

#[test]
fn former_servers_decline_to_be_trusted_while_etcd_is_down() {
    let Some(mut trial) = leave_founders(Home::Etcd) else { return };
    let holders = trial.cluster.holders();
    holders.iter().for_each(|&server| trial.cluster.nodes.process(server).pause());
    trial.cluster.etcd().kill();
    restart_founders(&mut trial, Old);
    assert_no_ghost(&mut trial, 1);
    trial.cluster.nodes.kill(2);
    // The operator's map is as old as theirs.
    let source = MapSource::open(&trial.cluster.fleet().first_file_for(2), None).unwrap();
    let (client, first) = (trial.cluster.host.client(), source.latest());
    let trust = |server| {
        let choice = epochs::choose(&first, &Survey::take(&client, &first), (CACHE, 0), server)?;
        epochs::begin(&source, &client, &[choice])
    };
    // For long enough that s2 is missed.
    let started = std::time::Instant::now();
    oncue_testing::wait_until("only etcd is in the way", || {
        let errors = ["s0", "s1"].map(|it| trust(it).expect_err("a former server was trusted"));
        started.elapsed().as_secs() >= 2
            && errors.iter().any(|error| matches!(error, Error::Etcd(_)))
    });
    trial.cluster.reboot(2, Old);
    assert_no_ghost(&mut trial, 1);
    holders.iter().for_each(|&server| trial.cluster.nodes.process(server).resume());
    trial.cluster.etcd().restart().unwrap();
    finish(trial);
}

/// By their own map the founders are the stewards. The real ones are frozen meanwhile.
#[test]
fn former_servers_do_not_fill_an_empty_etcd_with_their_old_map() {
    let Some(mut trial) = leave_founders(Home::Etcd) else { return };
    let holders = trial.cluster.holders();
    holders.iter().for_each(|&server| trial.cluster.nodes.process(server).pause());
    trial.cluster.kill_all();
    trial.cluster.etcd().kill();
    std::fs::remove_dir_all(trial.cluster.nodes.path("etcd")).unwrap();
    trial.cluster.etcd().restart().unwrap();
    restart_founders(&mut trial, Old);
    // A steward looks at etcd every ten seconds.
    let started = std::time::Instant::now();
    while started.elapsed().as_secs() < 15 {
        assert_no_ghost(&mut trial, 1);
    }
    holders.iter().for_each(|&server| trial.cluster.nodes.process(server).resume());
    finish(trial);
}

/// Their file is from before etcd, and from before the other servers were added.
#[test]
fn former_servers_that_believe_an_old_file_are_told_by_the_stewards() {
    let Some(mut trial) = leave_founders(Home::Etcd) else { return };
    let mut first = ShardMap { etcd: None, ..ShardMap::clone(&trial.cluster.fleet().first) };
    first.servers.truncate(SERVERS);
    for disk in [Empty, Old] {
        trial.cluster.kill_all();
        for server in FOUNDERS {
            first.save(&trial.cluster.fleet().first_file_for(server)).unwrap();
            trial.cluster.reboot(server, disk);
        }
        trial.cluster.await_status("the founders know that they are out", &FOUNDERS, |replicas| {
            assert!(replicas.iter().all(|it| !it.ready && !it.leads), "a ghost has formed");
            replicas.len() == SHARDS * SERVERS && replicas.iter().all(|it| !it.is_member)
        });
        trial.await_progress();
    }
    restart_founders(&mut trial, DiskState::Kept);
    finish(trial);
}

#[test]
fn former_servers_that_believe_an_old_etcd_are_told_by_the_stewards() {
    let Some(mut trial) = leave_founders(Home::Etcd) else { return };
    trial.cluster.kill_all();
    trial.cluster.etcd().kill();
    std::fs::remove_dir_all(trial.cluster.nodes.path("etcd")).unwrap();
    trial.cluster.etcd().restart().unwrap();
    let (fleet, home) = (trial.cluster.fleet(), trial.cluster.home());
    let (backup, entry) =
        (trial.cluster.nodes.path("backup.toml"), fleet.first.etcd.clone().unwrap());
    fleet.first.save(&backup).unwrap();
    let restore = || MapSource::move_to_etcd(&backup, entry.clone()).is_ok();
    oncue_testing::wait_until("etcd is restored", || home.enter(restore).unwrap());
    restart_founders(&mut trial, Old);
    trial.cluster.await_status("a steward mends etcd", &FOUNDERS, |replicas| {
        assert!(replicas.iter().all(|it| !it.ready && !it.leads), "a ghost has formed");
        replicas.is_empty()
    });
    finish(trial);
}

#[test]
fn former_servers_learn_from_a_shared_file_that_their_shards_have_left() {
    let Some(mut trial) = leave_founders(Home::File) else { return };
    for disk in [Empty, Old] {
        restart_founders(&mut trial, disk);
        trial.cluster.await_status("the founders are up", &FOUNDERS, |replicas| {
            assert!(replicas.is_empty(), "a founder took up a replica");
            true
        });
    }
    finish(trial);
}
