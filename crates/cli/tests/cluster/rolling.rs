//! Changes that are made one server at a time, while clients check every answer.

use std::path::Path;
use std::sync::mpsc::{TryRecvError, channel};

use nix::sys::signal::Signal::SIGTERM;
use oncue_cache::ShardMap;
use oncue_rig::Process;
use oncue_testing::{Need, require, wait_until};

use crate::support::{Cluster, is_gone, oncue, printed, respawn, signal};

const NEXT: &str = "--as-next-release";

fn stop(cluster: &Cluster, server: usize, process: Option<Process>) {
    wait_until("it can stop", || cluster.http(server, "/can-stop").contains("200 OK"));
    let pid = process.as_ref().map_or(cluster.nodes.servers[server].pid, Process::pid);
    signal(pid, SIGTERM);
    wait_until("it is gone", || is_gone(pid));
}

fn await_ready(cluster: &Cluster, server: usize) {
    wait_until("it is ready", || cluster.http(server, "/ready").contains("200 OK"));
}

#[test]
fn an_upgrade_rolls_forward_and_back_until_the_format_is_raised() {
    let folder = tempfile::tempdir().unwrap();
    let cluster = Cluster::start(folder.path(), &["--shards", "3"]);
    let (get, values) = cluster.connect(0).fill(100);
    let upgrade = || oncue(&[NEXT, "cluster", "upgrade", "--map", &cluster.map]);
    let verify = || oncue(&["verify", "--seconds=3", "--timeout-ms=5000", "--map", &cluster.map]);
    let next = format!("format {}", oncue_cache::newest_format() + 1);
    let mut processes = [None, None, None];
    let mut roll = |server: usize, flag: Option<&str>| {
        stop(&cluster, server, processes[server].take());
        let mut command = cluster.nodes.servers[server].command.clone();
        command.extend(flag.map(String::from));
        processes[server] = Some(respawn(&command));
        await_ready(&cluster, server);
    };
    std::thread::scope(|scope| {
        let (_rolling, rolled) = channel::<()>();
        scope.spawn(move || {
            while rolled.try_recv() == Err(TryRecvError::Empty) {
                printed(verify());
            }
        });
        (0..3).for_each(|server| roll(server, Some(NEXT)));
        (0..3).for_each(|server| roll(server, None));
        (0..2).for_each(|server| roll(server, Some(NEXT)));
        assert!(String::from_utf8_lossy(&upgrade().stderr).contains(&format!("{next}: s2.")));
        roll(2, Some(NEXT));
        printed(upgrade());
        printed(verify());
    });
    cluster.connect(1).expect(&get, &values);

    drop(processes);
    let command = Vec::from_iter(cluster.nodes.servers[0].command[1..].iter().map(String::as_str));
    let change = ["cluster", "repair", "--map", &cluster.map];
    for output in [oncue(&command), oncue(&change)] {
        let said = String::from_utf8_lossy(&output.stderr);
        assert!(
            !output.status.success() && said.contains(&format!("the map has {next}")),
            "{said}"
        );
    }
}

#[test]
fn a_server_that_comes_back_at_another_address_is_found_by_its_name() {
    for flags in [&["--shards", "3"][..], &["--shards", "3", "--etcd"]] {
        if flags.contains(&"--etcd") && !require(Need::Etcd) {
            continue;
        }
        let folder = tempfile::tempdir().unwrap();
        let cluster = Cluster::start(folder.path(), flags);
        let (get, values) = cluster.connect(0).fill(100);
        let source = oncue_fleet::MapSource::open(Path::new(&cluster.map), None).unwrap();
        let place = |host: Option<&str>| {
            let edit = |map: &mut ShardMap| {
                map.servers[2].address.set_ip([127, 0, 0, 222].into());
                map.servers[2].host = host.map(String::from);
                Ok(())
            };
            source.edit(edit).unwrap();
        };
        stop(&cluster, 2, None);
        place(None);
        let start = || respawn(&cluster.nodes.servers[2].command);
        let elsewhere = start();
        await_ready(&cluster, 2);
        stop(&cluster, 2, Some(elsewhere));
        // The map still has the address that it had last.
        place(Some("localhost"));
        let _back = start();
        await_ready(&cluster, 2);
        let status = || oncue(&["cluster", "status", "--map", &cluster.map]);
        wait_until("all are well", || status().status.success());
        assert!(!printed(status()).contains("127.0.0.222"));
        stop(&cluster, 0, None);
        cluster.connect(0).expect(&get, &values);
        cluster.connect(1).fill(100);
    }
}
