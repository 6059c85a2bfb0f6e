//! `oncue cluster`, with the map in a file and in etcd.

use std::net::UdpSocket;
use std::path::Path;
use std::process::Output;

use nix::sys::signal::Signal::SIGTERM;
use oncue_cache::CacheEntry;
use oncue_rig::{Disk, DiskState, Launch, Process};
use oncue_testing::{Need, require, wait_until};

use crate::support::{Cluster, ONCUE, SHARDS, http, kill, oncue, printed, respawn};

fn run(cluster: &Cluster, words: &str) -> Output {
    crate::support::run(cluster, &format!("cluster {words}"))
}

/// Server `number` shares the address of `s0`, at ports of its own.
fn entry(cluster: &Cluster, number: u16) -> String {
    format!("s{number}={}:{}", cluster.nodes.servers[0].udp.ip(), 7500 + number)
}

pub(crate) fn serve(cluster: &Cluster, number: u16) -> Process {
    launch(cluster, number).spawn().unwrap()
}

fn launch(cluster: &Cluster, number: u16) -> Launch {
    launch_with(cluster, number, &cluster.map)
}

fn launch_with(cluster: &Cluster, number: u16, map: &str) -> Launch {
    let (name, ip) = (format!("s{number}"), cluster.nodes.servers[0].udp.ip());
    Launch::new(ONCUE)
        .args(["serve", "--log-level=warn", "--core-wait-max-ms=5000", "--map", map])
        .args(["--name", &name, "--http", &format!("{ip}:{}", 7600 + number), "--data-dir"])
        .args([Path::new(&cluster.map).with_file_name(&name)])
}

/// Waits until the status has a line that starts with `words`, and every shard is whole.
#[track_caller]
fn await_line(cluster: &Cluster, words: &str) {
    wait_until(words, || {
        let output = run(cluster, "status");
        let text = String::from_utf8_lossy(&output.stdout);
        let has_words = |line: &str| {
            let mut line = line.split_whitespace();
            words.split(' ').all(|word| line.next().is_some_and(|it| word == it || word == "_"))
        };
        output.status.success() && text.lines().any(has_words)
    });
}

#[track_caller]
fn await_words(cluster: &Cluster, words: &str) {
    wait_until(words, || String::from_utf8_lossy(&run(cluster, "status").stdout).contains(words));
}

#[test]
fn servers_are_added_drained_and_replaced_with_the_map_in_a_file() {
    let folder = tempfile::tempdir().unwrap();
    let mut cluster = Cluster::start(folder.path(), &[]);
    let (request, reply) = cluster.connect(0).fill(200);
    assert!(String::from_utf8_lossy(&run(&cluster, "drain s0").stderr).contains("add one first"));

    printed(run(&cluster, &format!("add {} --no-wait", entry(&cluster, 3))));
    let added = serve(&cluster, 3);
    assert!(printed(run(&cluster, &format!("add {}", entry(&cluster, 3)))).contains("22 replicas"));
    assert!(!run(&cluster, "remove s1").status.success());
    assert!(printed(run(&cluster, "drain s1")).contains("s1 is drained"));
    printed(run(&cluster, "remove s1"));

    kill(cluster.nodes.servers[2].pid);
    assert!(!run(&cluster, "status").status.success());
    printed(run(&cluster, &format!("replace s2 {} --no-wait", entry(&cluster, 4))));
    let heir = serve(&cluster, 4);
    await_line(&cluster, "s4 _ - active 30 30");
    wait_until("s2 leaves the map", || !printed(run(&cluster, "status")).contains("s2"));
    cluster.connect(1).expect(&request, &reply);

    drop((added, heir));
    cluster.stop(SIGTERM);
    Cluster::start(folder.path(), &[]).connect(0).expect(&request, &reply);
}

#[test]
fn among_three_servers_a_dead_one_is_replaced_although_another_has_rebooted() {
    let folder = tempfile::tempdir().unwrap();
    let cluster = Cluster::start(folder.path(), &["--shards", "1"]);
    cluster.connect(0).fill(20);
    kill(cluster.nodes.servers[0].pid);
    let (request, reply) = cluster.connect(1).fill(20);
    kill(cluster.nodes.servers[1].pid);
    let _rebooted = cluster.reboot(&cluster.nodes.servers[1]);
    await_words(&cluster, "without s0");
    printed(run(&cluster, &format!("replace s0 {} --no-wait", entry(&cluster, 3))));
    let _heir = serve(&cluster, 3);
    wait_until("the shard is whole", || {
        let status = run(&cluster, "status");
        let text = String::from_utf8_lossy(&status.stdout);
        assert!(!text.contains("is lost on s3"), "{text}");
        status.status.success()
    });
    cluster.connect(1).expect(&request, &reply);
}

#[test]
fn an_add_that_waits_for_a_new_cache_names_each_step_that_is_left() {
    let folder = tempfile::tempdir().unwrap();
    let cluster = Cluster::start(folder.path(), &["--shards", "1"]);
    let log = folder.path().join("add.log");
    printed(run(&cluster, &format!("add {} --no-wait", entry(&cluster, 3))));
    printed(run(&cluster, "drain s3"));
    let mut added = serve(&cluster, 3);
    await_line(&cluster, "s3 _ - drained 0 0");
    let mut map = oncue_cache::ShardMap::load(Path::new(&cluster.map)).unwrap();
    // So many that the newcomer's share cannot be made up of the other cache's alone.
    let shards = vec![[0, 1, 2].into(); 6].into();
    let more = CacheEntry {
        name: "more".into(),
        shards,
        epochs: Default::default(),
        ..map.caches[0].clone()
    };
    map.caches.push(more);
    map.version += 1;
    map.save(Path::new(&cluster.map)).unwrap();
    await_words(&cluster, "s0, s1, s2 started before the cache more was added");

    let restart = |server: &oncue_rig::ServerEntry| {
        kill(server.pid);
        respawn(&server.command)
    };
    let _restarted = Vec::from_iter(cluster.nodes.servers.iter().map(restart));
    await_words(&cluster, "the cache more is not founded; run `oncue cluster found`");
    printed(run(&cluster, "found"));

    let words = ["cluster", "add", &entry(&cluster, 3), "--map", &cluster.map];
    let mut adding = Launch::new(ONCUE).args(words).log_to(&log).spawn().unwrap();
    let advice = "; s3 started before the cache more was added, and can hold none of it; restart";
    wait_until(advice, || std::fs::read_to_string(&log).unwrap().contains(advice));
    added.restart().unwrap();
    wait_until("it ends", || adding.exit_status().is_some());
    assert!(adding.wait().success());
}

#[test]
fn a_server_that_started_from_a_map_without_a_cache_takes_it_up_by_itself() {
    let folder = tempfile::tempdir().unwrap();
    let cluster = Cluster::start(folder.path(), &["--shards", "1"]);
    let mut map = oncue_cache::ShardMap::load(Path::new(&cluster.map)).unwrap();
    let copy = folder.path().join("copy.toml");
    map.save(&copy).unwrap();
    map.caches.push(CacheEntry {
        name: "more".into(),
        epochs: Default::default(),
        ..map.caches[0].clone()
    });
    map.version += 1;
    map.save(Path::new(&cluster.map)).unwrap();
    cluster.nodes.servers.iter().for_each(|server| kill(server.pid));
    let mut restarted = Vec::from_iter(cluster.nodes.servers.iter().map(|it| respawn(&it.command)));
    await_words(&cluster, "the cache more is not founded");
    printed(run(&cluster, "found"));
    let status = || oncue(&["shard", "status", "--map", &cluster.map]);
    wait_until("all are well", || status().status.success());

    let server = &cluster.nodes.servers[2];
    drop(restarted.pop());
    std::fs::remove_dir_all(&server.data_dir).unwrap();
    let misled = server.command.iter().map(|it| it.replace(&cluster.map, copy.to_str().unwrap()));
    // It runs from a name of its own, which is gone by the time that it starts again.
    let beside = tempfile::tempdir_in(Path::new(ONCUE).parent().unwrap()).unwrap();
    let program = beside.path().join("oncue").display().to_string();
    std::fs::hard_link(ONCUE, &program).unwrap();
    let mut misled = respawn(&Vec::from_iter([program].into_iter().chain(misled.skip(1))));
    wait_until("the replica is missed", || {
        let output = status();
        assert!(!output.status.success(), "nothing is missed");
        String::from_utf8_lossy(&output.stdout).contains("more/0 on s2: missing")
    });
    drop(beside);
    oncue_cache::ShardMap::load(Path::new(&cluster.map)).unwrap().save(&copy).unwrap();
    wait_until("it has the replica", || status().status.success());
    assert!(misled.exit_status().is_none());
}

#[test]
fn a_drain_stops_short_of_a_memory_limit_and_goes_on_once_that_is_raised() {
    let folder = tempfile::tempdir().unwrap();
    let cluster = Cluster::start(folder.path(), &["--shards", "1"]);
    let mut client = cluster.connect(0);
    for key in 0..3 {
        let set = format!("set k{key} 0 0 1000000\r\n{}\r\n", "x".repeat(1_000_000));
        client.expect(&set, "STORED\r\n");
    }
    printed(run(&cluster, &format!("add {} --no-wait", entry(&cluster, 3))));
    let small = launch(&cluster, 3).args(["--memory-limit-mib=2"]).spawn().unwrap();
    await_line(&cluster, "s3 _ - active 0 0 0 0 2");
    printed(run(&cluster, "drain s0 --no-wait"));
    await_line(
        &cluster,
        "default/0 cannot leave s0: no server that may take it has room for 3 MiB;",
    );
    client.fill(30);

    drop(small);
    let _larger = serve(&cluster, 3);
    await_line(&cluster, "s3 _ - active 1 1");
}

#[test]
fn nodes_restart_and_serve_while_etcd_is_down_and_refill_it_when_it_returns_empty() {
    if !require(Need::Etcd) {
        return;
    }
    let folder = tempfile::tempdir().unwrap();
    let cluster = Cluster::start(folder.path(), &["--etcd"]);
    let first_map = std::fs::read(&cluster.map).unwrap();
    let (request, reply) = cluster.connect(0).fill(200);
    printed(run(&cluster, &format!("add {} --no-wait", entry(&cluster, 3))));
    let mut added = serve(&cluster, 3);
    await_line(&cluster, "s3 _ - active 22 22");

    let etcd = cluster.nodes.etcd.clone().unwrap();
    kill(etcd.pid);
    assert!(String::from_utf8_lossy(&run(&cluster, "drain s0").stderr).contains("cannot use etcd"));
    // Only the server's own copy knows it now, and the gateway has to learn from the servers.
    std::fs::write(&cluster.map, first_map).unwrap();
    added.restart().unwrap();
    kill(cluster.nodes.gateways[0].pid);
    let _gateway = respawn(&cluster.nodes.gateways[0].command);
    let address = (cluster.nodes.servers[0].udp.ip(), 7603).into();
    wait_until("the server is back", || http(address, "/ready").starts_with("HTTP/1.0 200"));
    cluster.connect(0).expect(&request, &reply);
    cluster.connect(0).fill(200);

    std::fs::remove_dir_all(folder.path().join("etcd")).unwrap();
    let _etcd = respawn(&etcd.command);
    await_line(&cluster, "s3 _ - active 22 22");
}

#[test]
fn a_shard_that_runs_elsewhere_is_not_trusted_by_an_old_map() {
    let folder = tempfile::tempdir().unwrap();
    let cluster = Cluster::start(folder.path(), &[]);
    printed(run(&cluster, &format!("add {} --no-wait", entry(&cluster, 3))));
    let early_map = folder.path().join("early.toml");
    std::fs::copy(&cluster.map, &early_map).unwrap();
    let _added = serve(&cluster, 3);
    await_line(&cluster, "s3 _ - active 22 22");

    let trust = |shard| {
        let (shard, map) = (format!("default/{shard}"), early_map.to_str().unwrap());
        oncue(&["shard", "trust", &shard, "--server", "s0", "--force", "--map", map]).stderr
    };
    wait_until("the old map is found out", || {
        let errors = Vec::from_iter((0..SHARDS).flat_map(trust));
        String::from_utf8_lossy(&errors).contains("has moved, as")
    });
}

#[test]
fn trust_takes_force_and_the_maps_home() {
    for flags in [&[][..], &["--etcd"]] {
        if !flags.is_empty() && !require(Need::Etcd) {
            return;
        }
        let folder = tempfile::tempdir().unwrap();
        let cluster = Cluster::start(folder.path(), flags);
        let (request, reply) = cluster.connect(0).fill(50);
        printed(run(&cluster, &format!("add {} --no-wait", entry(&cluster, 3))));
        cluster.nodes.etcd.iter().for_each(|etcd| kill(etcd.pid));
        cluster.nodes.servers[..2].iter().for_each(|server| kill(server.pid));
        let _restarted = cluster.reboot(&cluster.nodes.servers[1]);
        let trust = |flags: &[&str]| {
            ["--server=s1", "--server=s2"].map(|server| {
                let words = ["shard", "trust", "default/0", server, "--map", &cluster.map];
                oncue(&[&words[..], &["--timeout-ms=500"], flags].concat())
            })
        };
        let is_declined = |flags: &[&str], reason: &str| {
            let outputs = trust(flags);
            assert!(outputs.iter().all(|it| !it.status.success()), "it was trusted");
            outputs.iter().any(|it| String::from_utf8_lossy(&it.stderr).contains(reason))
        };
        let _etcd = cluster.nodes.etcd.as_ref().map(|etcd| {
            assert!(is_declined(&["--force"], "etcd has not confirmed"));
            respawn(&etcd.command)
        });
        wait_until("it misses s3", || is_declined(&["--force"], "s3, which is silent"));
        printed(run(&cluster, "drain s3 --no-wait"));
        wait_until("it says what would be lost", || is_declined(&[], "on s0 or on a disk"));
        wait_until("it is trusted", || trust(&["--force"]).iter().any(|it| it.status.success()));
        let _returned = cluster.reboot(&cluster.nodes.servers[0]);
        wait_until("all are ready", || {
            (0..3).all(|server| cluster.http(server, "/ready").starts_with("HTTP/1.0 200"))
        });
        cluster.connect(0).expect(&request, &reply);
    }
}

#[test]
fn a_server_that_lost_its_disk_is_not_ready_until_etcd_says_what_it_holds() {
    if !require(Need::Etcd) {
        return;
    }
    let folder = tempfile::tempdir().unwrap();
    let cluster = Cluster::start(folder.path(), &["--etcd"]);
    printed(run(&cluster, &format!("add {} --no-wait", entry(&cluster, 3))));
    let early_map = std::fs::read(&cluster.map).unwrap();
    let mut added = serve(&cluster, 3);
    await_line(&cluster, "s3 _ - active 22 22");

    let etcd = cluster.nodes.etcd.clone().unwrap();
    kill(etcd.pid);
    added.kill();
    std::fs::remove_dir_all(folder.path().join("s3")).unwrap();
    std::fs::write(&cluster.map, early_map).unwrap();
    let address = (cluster.nodes.servers[0].udp.ip(), 7603).into();
    // The second time, its folder is no longer empty.
    for _ in 0..2 {
        added.restart().unwrap();
        wait_until("it says what it waits for", || {
            let answer = http(address, "/ready");
            assert!(!answer.starts_with("HTTP/1.0 200"), "it is ready without its replicas");
            answer.contains("etcd")
        });
    }
    let _etcd = respawn(&etcd.command);
    wait_until("it is ready", || http(address, "/ready").starts_with("HTTP/1.0 200"));
    await_line(&cluster, "s3 _ - active 22 22");
}

#[test]
fn a_server_on_an_old_disk_is_not_ready_until_etcd_says_what_it_holds() {
    if !require(Need::Etcd) {
        return;
    }
    let folder = tempfile::tempdir().unwrap();
    let cluster = Cluster::start(folder.path(), &["--etcd"]);
    let address = (cluster.nodes.servers[0].udp.ip(), 7603).into();
    let is_ready = || http(address, "/ready").starts_with("HTTP/1.0 200");
    printed(run(&cluster, &format!("add {} --no-wait", entry(&cluster, 3))));
    printed(run(&cluster, "drain s3"));
    let mut added = serve(&cluster, 3);
    wait_until("it is ready with nothing", is_ready);
    added.kill();
    let (disk, early_map) =
        (Disk::create(folder.path().join("s3")).unwrap(), std::fs::read(&cluster.map));
    disk.keep_copy().unwrap();
    added.restart().unwrap();
    printed(run(&cluster, &format!("add {}", entry(&cluster, 3))));

    let etcd = cluster.nodes.etcd.clone().unwrap();
    kill(etcd.pid);
    added.kill();
    disk.restore(DiskState::Old).unwrap();
    // A file of its own, which the other servers do not bring up to date.
    let old_map = folder.path().join("old.toml").display().to_string();
    std::fs::write(&old_map, early_map.unwrap()).unwrap();
    let mut added = launch_with(&cluster, 3, &old_map).spawn().unwrap();
    // The second time, it can prove that its disk is as it left it.
    for _ in 0..2 {
        wait_until("it says what it waits for", || {
            assert!(!is_ready(), "it is ready without its replicas");
            http(address, "/ready").contains("etcd")
        });
        added.restart().unwrap();
    }
    let _etcd = respawn(&etcd.command);
    wait_until("it is ready", is_ready);
}

#[test]
fn no_command_changes_a_file_that_was_set_back_behind_its_servers() {
    let folder = tempfile::tempdir().unwrap();
    let cluster = Cluster::start(folder.path(), &["--shards", "1"]);
    let path = Path::new(&cluster.map);
    let old = oncue_cache::ShardMap::load(path).unwrap();
    let latest = oncue_cache::ShardMap { version: old.version + 9, ..old.clone() };
    latest.save(path).unwrap();
    for server in &cluster.nodes.servers {
        let last = || oncue_cache::ShardMap::load(&server.data_dir.join("last.toml"));
        wait_until("it has the change", || last().is_ok_and(|it| it == latest));
    }
    let add = format!("add {} --no-wait", entry(&cluster, 3));
    for command in ["repair --after-seconds 777", "remove s9", &add, "use-etcd http://127.0.0.1:1"]
    {
        // A command goes ahead if no server answers it in time, as on a machine that stalls.
        wait_until("it is refused", || {
            old.save(path).unwrap();
            String::from_utf8_lossy(&run(&cluster, command).stderr).contains("last.toml")
        });
        assert_eq!(oncue_cache::ShardMap::load(path).unwrap(), old);
    }
    latest.save(path).unwrap();
    printed(run(&cluster, &add));
}

/// The new server never starts, so nothing moves and each command waits.
#[test]
fn a_change_that_is_undone_meanwhile_fails_and_one_that_is_done_may_be_repeated() {
    let folder = tempfile::tempdir().unwrap();
    let cluster = Cluster::start(folder.path(), &[]);
    let (own, new) = (format!("s0={}", cluster.nodes.servers[0].udp), entry(&cluster, 3));
    for (command, state, undoing) in [
        (format!("add {new}"), "filling", "remove s3".to_string()),
        (format!("replace s0 {new}"), "[heirs]", format!("add {own} --no-wait")),
        ("drain s0".into(), "draining", format!("add {own} --no-wait")),
    ] {
        let words = ["cluster", "--map", &cluster.map];
        let launch =
            Launch::new(ONCUE).args(&words[..1]).args(command.split(' ')).args(&words[1..]);
        let mut waiting = launch.spawn().unwrap();
        wait_until(state, || std::fs::read_to_string(&cluster.map).unwrap().contains(state));
        printed(run(&cluster, &undoing));
        wait_until("it ends", || waiting.exit_status().is_some());
        assert_eq!(waiting.wait().code(), Some(1), "{command}");
    }
    let _heir = serve(&cluster, 3);
    for _ in 0..2 {
        printed(run(&cluster, &format!("replace s0 {new}")));
        printed(run(&cluster, "remove s0"));
    }
}

#[test]
fn a_power_cut_that_empties_etcd_stops_the_shards_until_it_is_given_the_map() {
    if !require(Need::Etcd) {
        return;
    }
    let folder = tempfile::tempdir().unwrap();
    let cluster = Cluster::start(folder.path(), &["--etcd"]);
    let (request, reply) = cluster.connect(0).fill(200);
    let (etcd, servers) = (cluster.nodes.etcd.clone().unwrap(), &cluster.nodes.servers);
    servers.iter().map(|server| server.pid).chain([etcd.pid]).for_each(kill);
    std::fs::remove_dir_all(folder.path().join("etcd")).unwrap();
    let _etcd = respawn(&etcd.command);
    let _servers: Vec<_> = servers.iter().map(|server| cluster.reboot(server)).collect();
    wait_until("they say what to do", || cluster.http(0, "/ready").contains("cluster use-etcd"));

    for command in ["cluster", "shard"] {
        wait_until("the status says so too", || {
            let output = oncue(&[command, "status", "--map", &cluster.map]);
            String::from_utf8_lossy(&output.stdout).contains("etcd has no map")
        });
    }

    let words = format!("use-etcd {}", etcd.url);
    wait_until("etcd takes the map", || run(&cluster, &words).status.success());
    await_line(&cluster, "s0 _ - active 30 30");
    cluster.connect(0).expect(&request, &reply);
}

#[test]
fn a_dead_servers_shards_are_copied_again_unasked_and_the_map_outlives_a_restart() {
    if !require(Need::Etcd) {
        return;
    }
    let folder = tempfile::tempdir().unwrap();
    let mut cluster = Cluster::start(folder.path(), &["--etcd"]);
    let (request, reply) = cluster.connect(0).fill(200);
    printed(run(&cluster, &format!("add {} --no-wait", entry(&cluster, 3))));
    let added = serve(&cluster, 3);
    await_line(&cluster, "s3 _ - active");
    printed(run(&cluster, "repair --after-seconds 2"));
    kill(cluster.nodes.servers[0].pid);
    // It still counts as one of four, so the status fails until it is removed.
    wait_until("its replicas are copied", || {
        let output = run(&cluster, "status");
        let text = String::from_utf8_lossy(&output.stdout);
        let words = Vec::from_iter(text.split_whitespace()).join(" ");
        words.contains(" - gone 0 ")
            && words.contains("start or drain s0")
            && String::from_utf8_lossy(&output.stderr).contains("too few recorders answer")
    });
    cluster.connect(0).expect(&request, &reply);
    printed(run(&cluster, "remove s0"));
    await_line(&cluster, "s3 _ - active");

    drop(added);
    cluster.stop(SIGTERM);
    Cluster::start(folder.path(), &["--etcd"]).connect(1).expect(&request, &reply);
}

#[test]
fn a_server_names_the_sender_and_both_versions_when_it_hears_another_wire_format() {
    let folder = tempfile::tempdir().unwrap();
    let (cluster, log) = (Cluster::start(folder.path(), &[]), folder.path().join("s3.log"));
    printed(run(&cluster, &format!("add {} --no-wait", entry(&cluster, 3))));
    let _server = launch(&cluster, 3).log_to(&log).spawn().unwrap();
    let socket = UdpSocket::bind("127.0.0.1:0").unwrap();
    let words = format!("on both hosts from={} theirs=15 ours=", socket.local_addr().unwrap());
    // Every version starts with its number and a direction.
    let datagram = [&[15, 1][..], &[0; 200]].concat();
    wait_until("it says so", || {
        socket.send_to(&datagram, (cluster.nodes.servers[0].udp.ip(), 7503)).unwrap();
        std::fs::read_to_string(&log).unwrap().contains(&words)
    });
}

#[test]
fn a_new_map_comes_with_a_warning_if_one_domain_could_stop_a_shard() {
    let folder = tempfile::tempdir().unwrap();
    let warning = |last: &str| {
        let (path, last) = (folder.path().join(last), format!("c=10.0.0.3:1@{last}"));
        let path = path.to_str().unwrap();
        let output = oncue(&["config", "map", path, "a=10.0.0.1:1@x", "b=10.0.0.2:1@y", &last]);
        assert!(output.status.success());
        String::from_utf8(output.stderr).unwrap()
    };
    assert!(warning("y").contains("losing y would stop shards"));
    assert!(!warning("z").contains("losing"));
}

#[test]
fn a_new_map_keeps_racks_apart_and_has_shards_to_grow_into() {
    let folder = tempfile::tempdir().unwrap();
    let path = folder.path().join("map.toml");
    let server = |number: u16| format!("s{number}=10.0.0.1:{}@rack{}", 7400 + number, number / 2);
    let servers: Vec<_> = (0..6).map(server).collect();
    let words = ["config", "map", "--shards=24", path.to_str().unwrap()].into_iter();
    printed(oncue(&words.chain(servers.iter().map(String::as_str)).collect::<Vec<_>>()));
    let map = oncue_cache::ShardMap::load(&path).unwrap();
    assert_eq!(map.replica_counts(), [12; 6]);
    for shard in &map.caches[0].shards {
        assert!((0..3).all(|rack| shard.iter().any(|server| server / 2 == rack)), "{shard:?}");
    }
}
