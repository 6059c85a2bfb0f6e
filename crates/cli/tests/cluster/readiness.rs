//! What a server says of itself when it, or one of its peers, is not well.

use std::thread;
use std::time::Instant;

use nix::sys::signal::Signal::{SIGCONT, SIGKILL, SIGSTOP, SIGTERM};
use oncue_cache::ShardMap;
use oncue_cache::admin::RESERVATION_TIME;
use oncue_faults::Volume;
use oncue_rig::Scratch;
use oncue_testing::{Need, require, wait_until};

use crate::support::{Cluster, SHARDS, is_frozen, is_gone, oncue, printed, signal};

fn is_ok(page: &str) -> bool {
    page.starts_with("HTTP/1.0 200")
}

/// The writes are few enough that the replica with the blocked log receives them all. So it is up
/// to date, and answers reads, while the shard waits for it.
#[test]
fn a_server_whose_log_is_blocked_is_not_ready_and_loses_nothing() {
    if !require(Need::Shaping) {
        return;
    }
    let folder = Scratch::new().unwrap();
    let volume = Volume::small(folder.path().join("s2"), 128);
    let cluster = Cluster::start(folder.path(), &[]);
    let mut client = cluster.connect(0);
    let (get_all, values) = client.fill(30);
    volume.fill();
    let large = format!("set large 0 0 1000000\r\n{}\r\n", "x".repeat(1_000_000));
    for _ in 0..5 {
        wait_until("it is saved", || client.first_line(&large) == "STORED\r\n");
    }
    wait_until("it says why it is not ready", || {
        let page = cluster.http(2, "/ready");
        !is_ok(&page) && page.matches("a disk is full").count() == SHARDS
    });
    assert!(cluster.http(1, "/can-stop").contains("s2 has a disk that is full"));
    let restarted = &cluster.nodes.servers[1];
    signal(restarted.pid, SIGTERM);
    wait_until("it has drained", || is_gone(restarted.pid));
    let _restarted = cluster.reboot(restarted);
    assert!(!is_ok(&cluster.http(2, "/ready")));

    volume.free();
    wait_until("all are ready", || (0..3).all(|server| is_ok(&cluster.http(server, "/ready"))));
    client.expect(&get_all, &values);
    client.fill(30);
}

#[test]
fn a_value_is_not_read_past_its_time_while_no_disk_takes_the_tick() {
    if !require(Need::LoopDevice) {
        return;
    }
    let folder = Scratch::new().unwrap();
    let volumes = ["s1", "s2"].map(|name| Volume::on_device(folder.path().join(name)));
    let cluster = Cluster::start(folder.path(), &["--shards", "1"]);
    let mut client = cluster.connect(0);
    for set in ["set lasting 0 0 1\r\nx\r\n", "set brief 0 3 1\r\nx\r\n"] {
        wait_until("it is saved", || client.first_line(set) == "STORED\r\n");
    }
    let mut look = |key: &str| client.first_line(&format!("mg {key}\r\n"));
    volumes[0].frozen_during(|| {
        volumes[1].frozen_during(|| {
            wait_until("only the lasting one is read", || {
                ["lasting", "brief", "lasting", "brief"].map(|key| look(key) == "HD\r\n")
                    == [true, false, true, false]
            });
            let mut neighbour = cluster.connect(0);
            wait_until("it is also read in one pipeline with the other", || {
                neighbour.until_no_op("mg lasting\r\nmg brief\r\n")[0] == "HD"
            });
        });
    });
    wait_until("it is gone", || look("brief") == "EN\r\n");
}

/// Its own log is sound, and it hears its followers, so it goes on answering reads.
#[test]
fn a_leader_is_not_ready_while_it_cannot_commit() {
    if !require(Need::LoopDevice) {
        return;
    }
    let folder = Scratch::new().unwrap();
    let volumes = ["s0", "s1", "s2"].map(|name| Volume::on_device(folder.path().join(name)));
    let cluster = Cluster::start(folder.path(), &["--shards", "1"]);
    let set = || oncue(&["set", "key", "value", "--map", &cluster.map, "--timeout-ms=200"]);
    wait_until("it is saved", || set().status.success());
    let leads = |server: &usize| {
        let metrics = cluster.http(*server, "/metrics");
        metrics.lines().any(|it| it.starts_with("oncue_replica_leads{") && it.ends_with(" 1"))
    };
    let leader = (0..3).cycle().take(3000).find(leads).expect("a server leads");
    volumes[(leader + 1) % 3].frozen_during(|| {
        volumes[(leader + 2) % 3].frozen_during(|| {
            assert!(!set().status.success());
            wait_until("it says why it is not ready", || {
                let page = cluster.http(leader, "/ready");
                !is_ok(&page) && page.contains("default/0 cannot commit its writes")
            });
        });
    });
    wait_until("all are ready", || (0..3).all(|server| is_ok(&cluster.http(server, "/ready"))));
}

/// One shard, so that the servers that are asked about and broken are both followers.
#[test]
fn a_follower_cannot_stop_while_the_other_is_away() {
    let folder = Scratch::new().unwrap();
    let cluster = Cluster::start(folder.path(), &["--shards", "1"]);
    let can_stop = |name| oncue(&["cluster", "can-stop", name, "--map", &cluster.map]);
    let away = cluster.nodes.servers[2].pid;
    for fault in [SIGSTOP, SIGKILL] {
        wait_until("it can stop", || is_ok(&cluster.http(1, "/can-stop")));
        signal(away, fault);
        // A pause here would give its peers time to miss it, and `/can-stop` must not need that.
        let signalled_at = Instant::now();
        while fault == SIGSTOP && !is_frozen(away) {
            assert!(signalled_at.elapsed().as_secs() < 10, "it does not freeze");
            thread::yield_now();
        }
        let page = cluster.http(1, "/can-stop");
        assert!(
            !is_ok(&page) && page.ends_with("default/0 would stop: s2 does not answer\n"),
            "after signal {fault}: {page}"
        );
        let refusal = can_stop("s1");
        assert_eq!(refusal.status.code(), Some(1), "after signal {fault}: {refusal:?}");
        let reason = String::from_utf8_lossy(&refusal.stderr);
        assert!(reason.contains("s2 does not answer"), "after signal {fault}: {reason}");
        wait_until("it is still ready", || is_ok(&cluster.http(1, "/ready")));
        assert_eq!(printed(can_stop("s2")), "s2 can be stopped\n");
        (fault == SIGSTOP).then(|| signal(away, SIGCONT));
    }
    assert!(String::from_utf8_lossy(&can_stop("s9").stderr).contains("s9"));
}

/// The caller's copy of the map has a wrong address, which cuts only that caller off.
#[test]
fn a_server_that_its_peers_hear_is_not_taken_for_dead() {
    let folder = Scratch::new().unwrap();
    let cluster = Cluster::start(folder.path(), &["--servers", "4"]);
    let (path, mut map) =
        (folder.path().join("copy.toml"), ShardMap::load(cluster.map.as_ref()).unwrap());
    map.servers[2].address.set_port(9);
    let run = |words: &[&str]| {
        map.save(&path).unwrap();
        let output = oncue(&[words, &["--map", path.to_str().unwrap()]].concat());
        String::from_utf8(output.stderr).unwrap()
    };
    wait_until("it says so", || {
        run(&["cluster", "can-stop", "s2"]).contains("s2 answers its peers")
    });
    wait_until("it is drained", || {
        run(&["cluster", "drain", "s2", "--no-wait"]).contains("so it is not written off")
    });
    let drained = &ShardMap::load(&path).unwrap().servers[2];
    assert!(drained.is_released() && !drained.is_written_off);
}

#[test]
fn of_two_servers_of_a_shard_only_one_is_told_that_it_can_stop() {
    let folder = Scratch::new().unwrap();
    let cluster = Cluster::start(folder.path(), &["--shards", "1"]);
    let can_stop = |server| is_ok(&cluster.http(server, "/can-stop"));
    wait_until("one passes, and the other is asked in time", || {
        let asked_at = Instant::now();
        let passed = thread::scope(|scope| {
            [0, 1].map(|it| scope.spawn(move || can_stop(it))).map(|it| it.join().unwrap())
        });
        let is_prompt = asked_at.elapsed() < RESERVATION_TIME;
        assert!(passed != [true, true] || !is_prompt, "both can stop");
        is_prompt && passed.contains(&true)
    });
    wait_until("the reservation ends by itself", || can_stop(2));
}
