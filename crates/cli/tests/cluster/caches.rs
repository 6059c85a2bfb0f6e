//! Quotas, volatile caches, and caches that are added to a running cluster.

use std::time::{Duration, Instant};

use nix::sys::signal::Signal::{SIGCONT, SIGSTOP};
use oncue_rig::Process;
use oncue_testing::{Need, free_address, require, wait_until};

use crate::support::{
    Cluster, Memcached, ONCUE, is_gone, kill, oncue, printed, respawn, run, signal,
};

const FULL: &str = "SERVER_ERROR out of memory storing object";

/// A cache's keys, mebibytes and evictions.
fn listed(cluster: &Cluster, cache: &str) -> [u64; 3] {
    let table = printed(run(cluster, "cache list"));
    let row = table.lines().find(|line| line.starts_with(cache)).unwrap();
    [3, 4, 6].map(|column| row.split_whitespace().nth(column).unwrap().parse().unwrap())
}

fn gateway(cluster: &Cluster, cache: &str) -> (Process, Memcached) {
    let address = free_address();
    let flags = format!("--timeout-ms 5000 --core-wait-max-ms 5000 --listen {address}");
    let words = format!("{ONCUE} gateway --map {} --cache {cache} {flags}", cluster.map);
    (respawn(&Vec::from_iter(words.split(' ').map(String::from))), Memcached::connect(address))
}

/// Stores values of 1,000 bytes, and returns the replies.
fn load(client: &mut Memcached, keys: std::ops::Range<usize>) -> Vec<String> {
    let set = |key: &usize| format!("set k{key} 0 0 1000\r\n{key:01000}\r\n");
    let keys = Vec::from_iter(keys);
    keys.chunks(100)
        .flat_map(|it| client.until_no_op(&String::from_iter(it.iter().map(set))))
        .collect()
}

#[test]
fn caches_are_added_with_no_restart_and_each_keeps_to_its_own_quota() {
    let folder = tempfile::tempdir().unwrap();
    let cluster = Cluster::start(folder.path(), &["--shards", "1", "--quota-mib", "1"]);
    for _ in 0..2 {
        printed(run(&cluster, "cache add pages --volatile --quota-mib 4 --shards 2"));
    }
    assert!(!run(&cluster, "cache add pages --shards 2").status.success());

    let mut durable = cluster.connect(0);
    let replies = load(&mut durable, 0..1_500);
    assert!(replies[..900].iter().all(|it| it == "STORED"));
    assert!(replies[1_200..].iter().all(|it| it == FULL));
    let huge = format!("set k0 0 0 2000000\r\n{}\r\n", "v".repeat(2_000_000));
    let too_large = "SERVER_ERROR object too large for cache\r\n";
    durable.expect(
        &format!("set k0 0 0 1\r\nv\r\n{huge}mg k0 v\r\n"),
        &format!("STORED\r\n{too_large}VA 1\r\nv\r\n"),
    );

    let (_gateway, mut pages) = gateway(&cluster, "pages");
    for round in 0..12 {
        assert!(
            load(&mut pages, round * 1_000..(round + 1) * 1_000).iter().all(|it| it == "STORED")
        );
        pages.expect("mg k0\r\n", "HD\r\n");
    }
    pages.expect("mg k1\r\nmg k11999\r\n", "EN\r\nHD\r\n");
    wait_until("it shows", || matches!(listed(&cluster, "pages"), [3_800..4_100, 3, 7_900..8_200]));
    pages.expect(&format!("{huge}mg k0\r\n"), &format!("{too_large}EN\r\n"));
    let quiet = huge.replacen("\r\n", " noreply\r\n", 1);
    pages.expect(&format!("set k0 0 0 1\r\nv\r\n{quiet}mg k0\r\n"), "STORED\r\nEN\r\n");
    assert_eq!(pages.stat("failed_noreply"), 1);

    printed(run(&cluster, "cache quota pages --quota-mib 1"));
    wait_until("it shrinks", || (900..1_100).contains(&listed(&cluster, "pages")[0]));
    printed(run(&cluster, "cache quota default --none"));
    wait_until("it has room", || load(&mut durable, 2_000..2_001) == ["STORED"]);
    assert!(!cluster.pids().into_iter().any(is_gone));
    assert!(cluster.http(0, "/metrics").contains("oncue_replica_evictions_total{cache=\"pages\""));
}

#[test]
fn a_volatile_cache_comes_back_empty_for_a_running_gateway_even_on_new_disks() {
    let folder = tempfile::tempdir().unwrap();
    let cluster = Cluster::start(folder.path(), &["--volatile", "--shards", "6"]);
    let (mut client, mut servers) = (cluster.connect(0), Vec::new());
    let (get, _) = client.fill(100);
    cluster.nodes.servers.iter().for_each(|server| kill(server.pid));
    for (count, has_disks) in [(2, true), (3, false), (3, false)] {
        servers.clear();
        for server in &cluster.nodes.servers[..count] {
            if !has_disks {
                std::fs::remove_dir_all(&server.data_dir).unwrap();
            }
            servers.push(cluster.reboot(server));
        }
        let probes = String::from_iter((0..100).map(|key| format!("touch k{key} 0\r\n")));
        wait_until("it is back", || client.until_no_op(&probes) == ["NOT_FOUND"; 100]);
        client.expect(&get, "END\r\n");
        let (get, values) = client.fill(100);
        client.expect(&get, &values);
    }
    assert!(printed(run(&cluster, "cluster found")).contains("founded 0 of 6"));
    let output = run(&cluster, "shard trust default/0 --server s0 --force");
    assert!(String::from_utf8_lossy(&output.stderr).contains("is volatile"));
}

#[test]
fn a_volatile_cache_keeps_its_promise_through_losses_that_would_stop_a_durable_one() {
    let folder = tempfile::tempdir().unwrap();
    let cluster = Cluster::start(folder.path(), &["--volatile", "--shards", "6"]);
    let (servers, sleep) =
        (&cluster.nodes.servers, |ms| std::thread::sleep(Duration::from_millis(ms)));
    std::thread::scope(|scope| {
        let words =
            ["verify", "--seconds=12", "--timeout-ms=5000", "--clients=3", "--map", &cluster.map];
        let verify = scope.spawn(move || oncue(&words));
        sleep(2_000);
        // It misses writes and deletes, and is then the only one that has any keys.
        signal(servers[2].pid, SIGSTOP);
        sleep(1_000);
        servers[..2].iter().for_each(|server| kill(server.pid));
        let mut restarted = [0, 1].map(|server| respawn(&servers[server].command));
        signal(servers[2].pid, SIGCONT);
        sleep(4_000);
        kill(servers[2].pid);
        restarted[0].restart().unwrap();
        assert!(printed(verify.join().unwrap()).contains("every promise was kept"));
    });
}

#[test]
fn a_volatile_cache_fills_the_servers_and_holds_up_neither_durable_writes_nor_moves() {
    vacate_beside_a_full_volatile_cache(|cluster, _| _ = printed(run(cluster, "cluster drain s0")));
}

#[test]
fn a_volatile_cache_that_fills_the_servers_holds_up_no_repair() {
    vacate_beside_a_full_volatile_cache(|cluster, first| {
        first.kill();
        printed(run(cluster, "cluster repair --after-seconds 5"));
        let source = oncue_fleet::MapSource::open(cluster.map.as_ref(), None).unwrap();
        wait_until("it is repaired", || {
            source.refresh().is_ok_and(|it| it.replica_counts()[0] == 0)
        });
    });
}

fn vacate_beside_a_full_volatile_cache(vacate_first: fn(&Cluster, &mut Process)) {
    if !require(Need::Etcd) {
        return;
    }
    let folder = tempfile::tempdir().unwrap();
    let cluster = Cluster::start(folder.path(), &["--servers", "4", "--shards", "4", "--etcd"]);
    let restart = |(number, server): (usize, &oncue_rig::ServerEntry)| {
        kill(server.pid);
        let process = respawn(&[&server.command[..], &["--memory-limit-mib=4".into()]].concat());
        wait_until("it is ready", || cluster.http(number, "/ready").contains("200 OK"));
        process
    };
    let mut servers = Vec::from_iter(cluster.nodes.servers.iter().enumerate().map(restart));
    printed(run(&cluster, "cache add pages --volatile --shards 4"));
    let (_gateway, mut pages) = gateway(&cluster, "pages");
    assert!(load(&mut pages, 0..8_000).iter().all(|it| it == "STORED"));
    wait_until("it is full", || listed(&cluster, "pages")[1] == 5);
    assert!(load(&mut cluster.connect(0), 0..3_000).iter().all(|it| it == "STORED"));
    vacate_first(&cluster, &mut servers[0]);
    wait_until("it has shrunk", || (900..1_050).contains(&listed(&cluster, "pages")[0]));
    pages.expect("mg k0\r\nmg k7999\r\n", "EN\r\nHD\r\n");
    assert_eq!(listed(&cluster, "default")[0], 3_000);
}

#[test]
fn caches_that_fit_only_one_at_a_time_are_not_restored() {
    let folder = tempfile::tempdir().unwrap();
    let path = folder.path().join("backup").display().to_string();
    let cluster = Cluster::start(&folder.path().join("up"), &["--servers", "1", "--shards", "1"]);
    printed(run(&cluster, "cache add pages --shards 1"));
    let (_gateway, mut pages) = gateway(&cluster, "pages");
    for client in [&mut pages, &mut cluster.connect(0)] {
        assert!(load(client, 0..3_000).iter().all(|it| it == "STORED"));
    }
    printed(run(&cluster, &format!("backup {path}")));
    for (client, cache) in [(&mut pages, "pages"), (&mut cluster.connect(0), "default")] {
        client.expect("flush_all\r\n", "OK\r\n");
        wait_until("it is empty", || listed(&cluster, cache)[0] == 0);
    }
    let server = &cluster.nodes.servers[0];
    kill(server.pid);
    let _server = respawn(&[&server.command[..], &["--memory-limit-mib=4".into()]].concat());
    wait_until("it is ready", || cluster.http(0, "/ready").contains("200 OK"));
    printed(run(&cluster, &format!("restore {path} --replace --check --cache pages")));
    let said = run(&cluster, &format!("restore {path} --replace")).stderr;
    assert!(String::from_utf8_lossy(&said).contains("raise its memory limit"));
}

#[test]
fn a_cache_at_its_quota_takes_its_own_backup_and_is_full_again() {
    let folder = tempfile::tempdir().unwrap();
    let path = folder.path().join("backup").display().to_string();
    let cluster = Cluster::start(&folder.path().join("up"), &["--shards", "2", "--quota-mib", "2"]);
    let mut client = cluster.connect(0);
    // A shard takes a value of any size while it is under its quota.
    assert!(load(&mut client, 0..1_500).iter().all(|it| it == "STORED"));
    client.expect(&format!("ms large 1000000\r\n{}\r\n", "v".repeat(1_000_000)), "HD\r\n");
    let more = load(&mut client, 1_500..3_000).iter().filter(|it| *it == "STORED").count();
    printed(run(&cluster, &format!("backup {path}")));

    let said = printed(run(&cluster, &format!("restore {path} --replace --rate-mib 4")));
    assert!(said.starts_with(&format!("restored {} keys", 1_501 + more)), "{said}");
    wait_until("it shows", || listed(&cluster, "default")[0] == 1_501 + more as u64);
    assert_eq!(load(&mut client, 3_000..3_100), [FULL; 100]);
    printed(run(&cluster, "cache quota default --quota-mib 1"));
    let said = run(&cluster, &format!("restore {path} --replace")).stderr;
    assert!(String::from_utf8_lossy(&said).contains("raise its quota"));
}

#[test]
fn a_few_warm_keys_do_not_keep_the_memory_of_each_size_that_values_have_had() {
    let folder = tempfile::tempdir().unwrap();
    let cluster =
        Cluster::start(folder.path(), &["--servers", "1", "--volatile", "--quota-mib=64"]);
    let resident_mib = || crate::memory::resident_mib(cluster.nodes.servers[0].pid);
    let (before_mib, mut client, mut keys) = (resident_mib(), cluster.connect(0), 0);
    for bytes in [3_000, 4_000, 6_000, 8_000, 12_000] {
        let value = "v".repeat(bytes);
        for _ in 0..8 {
            for _ in 0..(8 << 20) / bytes / 20 {
                let sets = (keys..keys + 20).map(|key| format!("ms k{key} {bytes}\r\n{value}\r\n"));
                assert_eq!(client.until_no_op(&String::from_iter(sets)), ["HD"; 20]);
                keys += 20;
            }
            let reads = (0..keys).step_by(20).map(|key| format!("mg k{key}\r\n"));
            Vec::from_iter(reads).chunks(20).for_each(|it| drop(client.until_no_op(&it.concat())));
            client.expect("mg k0\r\n", "HD\r\n");
        }
    }
    let grown_mib = resident_mib() - before_mib;
    assert!(grown_mib < 3 * 64, "{grown_mib}");
}

/// That is what each server of a fleet with four caches holds.
#[test]
#[ignore = "known bug, at times: idle-replicas-take-cpu"]
fn an_idle_server_of_120_replicas_takes_under_a_twentieth_of_a_core() {
    let folder = tempfile::tempdir().unwrap();
    let cluster = Cluster::start(folder.path(), &["--servers", "9", "--shards", "360"]);
    let cpu_seconds = || -> f64 {
        let page = cluster.http(0, "/metrics");
        let line = page.lines().rfind(|it| it.contains("process_cpu_seconds")).unwrap();
        line.rsplit_once(' ').unwrap().1.parse().unwrap()
    };
    std::thread::sleep(Duration::from_secs(2));
    let (before, began_at) = (cpu_seconds(), Instant::now());
    std::thread::sleep(Duration::from_secs(3));
    let share = (cpu_seconds() - before) / began_at.elapsed().as_secs_f64();
    assert!(share < 0.05, "it took {share} of a core");
}
