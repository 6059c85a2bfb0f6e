//! Servers and maps that are not the ones which they seem to be.

use std::fs;
use std::path::Path;
use std::process::Command;
use std::time::Duration;

use oncue::{Config, Host, Secret};
use oncue_cache::{Epoch, RosterEntry, ShardMap, admin};
use oncue_fleet::steward::Survey;
use oncue_rig::{Launch, Process, Scratch};
use oncue_testing::wait_until;

use crate::support::{Cluster, ONCUE, http, kill, oncue, printed, respawn};

const PATIENCE: Duration = Duration::from_secs(2);

fn kill_servers(cluster: &Cluster, count: usize) {
    for server in cluster.nodes.servers.iter().rev().take(count) {
        kill(server.pid);
    }
}

fn load(cluster: &Cluster) -> ShardMap {
    ShardMap::load(Path::new(&cluster.map)).unwrap()
}

/// Runs the last server of `map`, with that map and a new folder, and waits until it listens.
fn impostor(cluster: &Cluster, map: &ShardMap) -> Process {
    let (path, server) = (Path::new(&cluster.map).with_file_name("other"), map.servers.last());
    let (server, map_path) = (server.unwrap(), path.with_extension("toml"));
    let _ = fs::remove_dir_all(&path);
    map.save(&map_path).unwrap();
    let page = (server.address.ip(), 7699).into();
    let launch = Launch::new(ONCUE)
        .args(["serve", "--log-level=error", "--core-wait-max-ms=5000", "--name", &server.name])
        .args([format!("--http={page}"), format!("--map={}", map_path.display())])
        .args([format!("--data-dir={}", path.display())]);
    let process = launch.spawn().unwrap();
    wait_until("it runs", || http(page, "/metrics").starts_with("HTTP/1.0 200"));
    process
}

/// The impostor knows of a later roster and epoch in each case.
#[test]
fn a_server_of_another_cluster_name_or_founding_is_silent_and_stops_nothing() {
    let folder = Scratch::new().unwrap();
    let cluster = Cluster::start(folder.path(), &["--servers", "4", "--shards", "1"]);
    let (request, reply) = cluster.connect(0).fill(20);
    kill_servers(&cluster, 1);
    let own = load(&cluster);
    let (address, epoch) = (own.servers[3].address, own.caches[0].epochs[0]);
    let secret = Secret::follow(folder.path().join("secret")).unwrap();
    let config =
        Config { secret, core_wait_max: PATIENCE, ..Config::new((address.ip(), 0).into()) };
    let host = Host::bind(config).unwrap().start().unwrap();
    let client = host.client().with_timeout(PATIENCE);

    let [mut of_cluster, mut of_name, mut of_founding] = [(); 3].map(|()| own.clone());
    of_cluster.cluster = "another".into();
    of_name.servers[3].name = "s9".into();
    of_founding.caches[0].epochs[0] = Epoch { number: 7, nonce: 1, founding: !epoch.founding };
    for map in [&mut of_cluster, &mut of_founding] {
        map.caches[0].shards[0] = [3, 1, 2].into();
        let roster = RosterEntry { version: 4, since: [4, 0, 0], ..RosterEntry::default() };
        map.caches[0].rosters.insert(0, roster);
    }
    for map in [of_cluster, of_name, of_founding] {
        let _impostor = impostor(&cluster, &map);
        wait_until("it is found out", || {
            let survey = Survey::take_within(&client, &own, PATIENCE);
            assert!(!survey.hears("s3"), "it was taken for s3");
            let output = oncue(&["shard", "status", "--map", &cluster.map]);
            String::from_utf8_lossy(&output.stdout).contains("its address is taken by")
        });
        let shards = [(own.shard_id(&own.caches[0], 0), own.latest(&own.caches[0], 0))];
        let roll_call = admin::compare(&client, &own.cluster, &own.servers[3], &shards);
        assert!(pollster::block_on(roll_call).into_result().is_err(), "it answered for s3");
        // Time for its own roll call, and its greetings.
        std::thread::sleep(Duration::from_secs(1));
        cluster.connect(1).expect(&request, &reply);
        cluster.connect(1).fill(20);
    }
}

#[test]
fn a_folder_is_refused_with_the_map_of_another_founding_and_stays_usable() {
    let folder = Scratch::new().unwrap();
    let cluster = Cluster::start(folder.path(), &["--servers", "1"]);
    let (request, reply) = cluster.connect(0).fill(20);
    kill_servers(&cluster, 1);
    let (mut map, path) = (load(&cluster), folder.path().join("other.toml").display().to_string());
    map.caches[0].epochs[0] = Epoch { number: 2, nonce: 1, founding: 0 };
    map.save(Path::new(&path)).unwrap();
    let command = &cluster.nodes.servers[0].command;
    let words = command.iter().map(|word| if *word == cluster.map { &path } else { word });
    let output = Command::new("timeout").arg("20").args(words).output().unwrap();
    assert!(String::from_utf8_lossy(&output.stderr).contains("different foundings"), "{output:?}");
    let _server = respawn(command);
    wait_until("it is ready", || cluster.http(0, "/ready").starts_with("HTTP/1.0 200"));
    cluster.connect(0).expect(&request, &reply);
}

#[test]
fn a_lost_map_file_is_put_back_from_a_data_folder() {
    let folder = Scratch::new().unwrap();
    let cluster = Cluster::start(folder.path(), &["--servers", "4"]);
    let (request, reply) = cluster.connect(0).fill(50);
    let backup = load(&cluster);
    printed(oncue(&["cluster", "drain", "s0", "--map", &cluster.map]));
    let servers = &cluster.nodes.servers;
    let kept = |server: usize| ShardMap::load(&servers[server].data_dir.join("last.toml")).ok();
    wait_until("all have kept it", || (0..4).all(|server| kept(server) == Some(load(&cluster))));
    kill_servers(&cluster, 4);
    backup.save(Path::new(&cluster.map)).unwrap();
    let output = Command::new("timeout").arg("20").args(&servers[1].command).output().unwrap();
    assert!(String::from_utf8_lossy(&output.stderr).contains("last.toml"), "{output:?}");

    kept(1).unwrap().save(Path::new(&cluster.map)).unwrap();
    let _servers = Vec::from_iter(servers.iter().map(|server| cluster.reboot(server)));
    let is_ready = |server| cluster.http(server, "/ready").starts_with("HTTP/1.0 200");
    wait_until("all are ready", || (0..4).all(is_ready));
    cluster.connect(0).expect(&request, &reply);
}
