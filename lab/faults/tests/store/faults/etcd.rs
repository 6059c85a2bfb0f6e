//! What goes on without etcd.

use std::io::Write;
use std::net::TcpStream;
use std::time::Instant;

use oncue_rig::DiskState::{Empty, Kept};

use super::moves::trust_stopped;
use crate::fleet::Home;
use crate::trial::Trial;

#[test]
fn calls_elections_and_restarts_go_on_while_etcd_is_frozen_or_dead() {
    let Some(mut trial) = Trial::start_fleet(Home::Etcd, false) else { return };
    trial.cluster.swap(0);
    trial.await_rest();
    trial.cluster.etcd().pause();
    trial.await_progress();
    // All that s3 knows of its replicas is then in its data folder.
    trial.cluster.nodes.kill(3);
    trial.cluster.fleet().first_file_for(3);
    trial.cluster.reboot(3, Kept);
    trial.await_recovery();

    trial.cluster.etcd().kill();
    trial.cluster.nodes.kill(1);
    trial.await_progress();
    trial.cluster.reboot(1, Kept);
    trial.await_recovery();
    // Now it knows nothing of them, and must send its callers to the others.
    trial.cluster.nodes.kill(3);
    trial.cluster.fleet().first_file_for(3);
    trial.cluster.reboot(3, Empty);
    trial.cluster.await_status("s3 is up, with no replica", &[3], <[_]>::is_empty);
    (0..5).for_each(|_| trial.await_progress());

    std::fs::remove_dir_all(trial.cluster.nodes.path("etcd")).unwrap();
    trial.cluster.etcd().restart().unwrap();
    trial.await_recovery();
    trial.cluster.swap(1);
    trial.await_rest();
    trial.finish();
}

#[test]
fn an_operators_choice_waits_for_etcd() {
    let Some(mut trial) = Trial::start_fleet(Home::Etcd, false) else { return };
    trial.cluster.etcd().kill();
    trial.cluster.nodes.kill(2);
    trial.await_progress_without(2);
    (0..2).for_each(|server| trial.cluster.nodes.kill(server));
    (0..2).for_each(|server| trial.cluster.reboot(server, Kept));
    trial.cluster.await_status("they ask for etcd", &[0, 1], |replicas| {
        let names_etcd = |why: &String| why.contains("bring etcd back");
        replicas.iter().all(|it| it.needs_operator && it.problem.as_ref().is_some_and(names_etcd))
    });
    assert_eq!(trust_stopped(&trial.cluster, 2), Some(0));
    trial.await_failures();
    trial.cluster.etcd().restart().unwrap();
    oncue_testing::wait_until("the shards go on", || trust_stopped(&trial.cluster, 2).is_none());
    trial.await_progress();
    trial.cluster.reboot(2, Kept);
    trial.finish();
}

/// Every message that etcd has received, by its own count.
fn messages(trial: &Trial) -> f64 {
    let url = trial.cluster.latest_map().etcd.clone().unwrap().endpoints.remove(0);
    let mut stream = TcpStream::connect(url.trim_start_matches("http://")).unwrap();
    stream.write_all(b"GET /metrics HTTP/1.0\r\n\r\n").unwrap();
    let text = std::io::read_to_string(stream).unwrap();
    let counts = text.lines().filter(|line| line.starts_with("grpc_server_msg_received_total"));
    counts.map(|line| line.rsplit(' ').next().unwrap().parse::<f64>().unwrap()).sum()
}

/// Eight nodes renew their watches twice a minute, and three stewards look every ten seconds.
#[test]
fn etcds_work_grows_with_time_and_not_with_calls() {
    let Some(mut trial) = Trial::start_fleet(Home::Etcd, false) else { return };
    let (started, before) = (Instant::now(), messages(&trial));
    trial.await_more("calls are made", 20_000, |it| it.saved.iter().chain(&it.read).sum());
    let (more, seconds) = (messages(&trial) - before, started.elapsed().as_secs_f64());
    println!("etcd got {more} messages in {seconds:.1} s, beside 20,000 calls");
    assert!(before > 0.0 && more < 30.0 + seconds);
    trial.finish();
}
