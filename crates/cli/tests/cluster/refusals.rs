//! Commands that cannot do their work say why, and change nothing.

use std::fs::{self, File};
use std::process::Command;
use std::time::Duration;

use nix::sys::signal::Signal::SIGTERM;
use oncue::{Config, ErrorKind, Host, Method, Outcome, Secret};
use oncue_faults::Volume;
use oncue_rig::Scratch;
use oncue_testing::{Need, require, wait_until};

use crate::support::{Cluster, ONCUE, expect_refusal, kill, oncue, printed, respawn, run};

/// With the flag that names a credential which may only read.
fn start_with_reader(folder: &Scratch) -> (Cluster, String) {
    let path = |name: &str| folder.path().join(name).display().to_string();
    fs::write(path("policy"), "store.'*' = { admin = ['store'], read = ['reader'] }").unwrap();
    printed(oncue(&["secret", "new", &path("authority")]));
    printed(oncue(&["secret", "issue", &path("authority"), &path("policy"), &path("out")]));
    fs::copy(path("out/store.credential"), path("out/secret")).unwrap();
    let cluster = Cluster::start(&folder.path().join("out"), &["--shards", "1"]);
    (cluster, format!("--secret-file={}", path("out/reader.credential")))
}

#[test]
fn a_reader_adds_no_cache_and_begins_no_epoch_in_the_map() {
    let folder = Scratch::new().unwrap();
    let (cluster, reader) = start_with_reader(&folder);
    let before = fs::read_to_string(&cluster.map).unwrap();
    expect_refusal(run(&cluster, &format!("cluster can-stop s0 {reader}")), "`admin`");
    expect_refusal(run(&cluster, &format!("cache add added {reader}")), "`admin`");
    (1..3).for_each(|server| kill(cluster.nodes.servers[server].pid));
    let _stand_ins = Vec::from_iter(cluster.nodes.servers[1..].iter().map(|server| {
        fs::remove_dir_all(&server.data_dir).unwrap();
        cluster.reboot(server)
    }));
    wait_until("only its rights are in the way", || {
        let output = run(&cluster, &format!("shard trust default/0 --server s0 --force {reader}"));
        String::from_utf8_lossy(&output.stderr).contains("`admin`")
    });
    assert_eq!(fs::read_to_string(&cluster.map).unwrap(), before);
}

/// A request of this size needs a grant, which it gets only once it has stood in line.
#[test]
fn a_write_that_is_denied_takes_no_place_in_its_caches_line() {
    let folder = Scratch::new().unwrap();
    let (cluster, reader) = start_with_reader(&folder);
    let grants = || {
        let metrics = String::from_iter((0..3).map(|server| cluster.http(server, "/metrics")));
        let is_wanted = |it: &&str| it.contains("service_grants") && it.contains("default");
        Vec::from_iter(metrics.lines().filter(is_wanted).map(String::from))
    };
    let secret = Secret::follow(reader.strip_prefix("--secret-file=").unwrap()).unwrap();
    let config = Config { secret, ..Config::new(([127, 0, 0, 1], 0).into()) };
    let host = Host::bind(config).unwrap().start().unwrap();
    let client = host.client().with_timeout(Duration::from_secs(30));
    let (server, before) = (client.shard(&[cluster.nodes.servers[0].udp]).unwrap(), grants());
    let is_denied = |method| {
        let outcome = pollster::block_on(client.call(&server, method, vec![0; 100_000].into()));
        matches!(outcome, Outcome::Response(Err(it)) if it.kind == ErrorKind::Denied)
    };
    let writes = [Method::raw_write("default", "write"), Method::raw_read("default", "stage")];
    assert_eq!((writes.map(is_denied), grants()), ([true; 2], before.clone()));
    assert!(!is_denied(Method::raw_read("default", "barrier")));
    assert_ne!(grants(), before);
}

#[test]
fn the_check_of_a_restore_fails_for_a_reader() {
    let folder = Scratch::new().unwrap();
    let (cluster, reader) = start_with_reader(&folder);
    let file = folder.path().join("backup").display().to_string();
    printed(run(&cluster, &format!("backup {file} {reader}")));
    for flag in ["--check", "--replace"] {
        let output = run(&cluster, &format!("restore {file} {flag} {reader}"));
        expect_refusal(output, "reader lacks `admin` access to default");
        printed(run(&cluster, &format!("restore {file} {flag}")));
    }
}

#[test]
#[ignore = "known bug: some-volatile-clients-stay-refused"]
fn a_client_with_no_right_to_write_is_served_by_a_shard_that_has_forgotten_its_epoch() {
    let folder = Scratch::new().unwrap();
    let (cluster, reader) = start_with_reader(&folder);
    printed(run(&cluster, "cache add brief --volatile --shards=1"));
    let mut map = oncue_cache::ShardMap::load(cluster.map.as_ref()).unwrap();
    let epoch = oncue_cache::Epoch { number: 30_000, ..map.caches[1].epoch(0) };
    map.caches[1].epochs = vec![epoch].into();
    let later = format!("{}.later", cluster.map);
    map.save(later.as_ref()).unwrap();
    wait_until("it is told of a miss", || {
        let get = |map| oncue(&["get", "key", "--cache=brief", "--map", map, &reader]).stderr;
        get(&later) == get(&cluster.map)
    });
}

#[test]
fn no_cache_is_added_beside_a_full_disk() {
    if !require(Need::Shaping) {
        return;
    }
    let folder = Scratch::new().unwrap();
    let volume = Volume::small(folder.path().join("s2"), 128);
    let cluster = Cluster::start(folder.path(), &["--shards", "1"]);
    wait_until("it knows that it is full", || {
        volume.fill();
        cluster.http(2, "/ready").contains("full")
    });
    expect_refusal(run(&cluster, "cache add added --shards 1"), "the disk of s2 is full");
    assert!(!fs::read_to_string(&cluster.map).unwrap().contains("\"added\""));
    volume.free();
    wait_until("it has room", || cluster.http(2, "/ready").contains("200 OK"));
    printed(run(&cluster, "cache add added --shards 1"));
}

#[test]
fn a_command_whose_output_is_full_says_what_it_has_done() {
    let folder = Scratch::new().unwrap();
    let cluster = Cluster::start(folder.path(), &["--servers", "1"]);
    for words in ["backup b", "restore b --check", "restore b", "cluster found"] {
        let mut command = Command::new(ONCUE);
        command.args(words.split(' ')).args(["--map", &cluster.map]).current_dir(folder.path());
        command.stdout(File::options().write(true).open("/dev/full").unwrap());
        expect_refusal(command.output().unwrap(), "cannot print");
    }
}

#[test]
fn the_export_of_a_volatile_cache_says_that_it_is_not_on_disk() {
    let folder = Scratch::new().unwrap();
    let mut cluster = Cluster::start(folder.path(), &["--volatile", "--shards", "1"]);
    cluster.connect(0).fill(1);
    cluster.stop(SIGTERM);
    let data = cluster.nodes.servers[0].data_dir.to_str().unwrap();
    expect_refusal(oncue(&["shard", "export", data]), "keeps no keys on disk");
}

#[test]
fn a_server_at_its_memory_limit_takes_its_own_backup() {
    let folder = Scratch::new().unwrap();
    let cluster = Cluster::start(folder.path(), &["--servers", "1", "--shards", "1"]);
    kill(cluster.nodes.servers[0].pid);
    let limit = "--memory-limit-mib=16".to_string();
    let _server = respawn(&[&cluster.nodes.servers[0].command[..], &[limit]].concat());
    let (mut client, value) = (cluster.connect(0), "v".repeat(1_000_000));
    for key in 0..17 {
        let set = format!("set k{key} 0 0 1000000\r\n{value}\r\n");
        wait_until("it is saved", || client.first_line(&set) == "STORED\r\n");
    }
    let file = folder.path().join("backup").display().to_string();
    printed(run(&cluster, &format!("backup {file}")));
    printed(run(&cluster, &format!("restore {file} --replace")));
}

#[test]
fn a_server_at_its_memory_limit_takes_its_own_backup_with_a_volatile_cache_in_it() {
    let folder = Scratch::new().unwrap();
    let cluster = Cluster::start(folder.path(), &["--servers", "1", "--shards", "1"]);
    printed(run(&cluster, "cache add pages --volatile --shards 1"));
    kill(cluster.nodes.servers[0].pid);
    let limit = "--memory-limit-mib=16".to_string();
    let _server = respawn(&[&cluster.nodes.servers[0].command[..], &[limit]].concat());
    let (mut client, value) = (cluster.connect(0), "v".repeat(1_000_000));
    for key in 0..17 {
        let set = format!("set k{key} 0 0 1000000\r\n{value}\r\n");
        wait_until("it is saved", || client.first_line(&set) == "STORED\r\n");
    }
    let file = folder.path().join("backup").display().to_string();
    printed(run(&cluster, &format!("backup {file} --cache default,pages")));
    printed(run(&cluster, &format!("restore {file} --replace")));
    assert_eq!(printed(run(&cluster, "get k16")).trim(), value);
}

#[test]
fn set_and_the_status_name_the_memory_limit_once_for_all_shards() {
    let folder = Scratch::new().unwrap();
    let cluster = Cluster::start(folder.path(), &["--servers", "1", "--shards", "2"]);
    kill(cluster.nodes.servers[0].pid);
    let limit = "--memory-limit-mib=4".to_string();
    let _server = respawn(&[&cluster.nodes.servers[0].command[..], &[limit]].concat());
    let (mut client, value) = (cluster.connect(0), "v".repeat(1_000_000));
    for key in 0..5 {
        let set = format!("set k{key} 0 0 1000000\r\n{value}\r\n");
        wait_until("it is saved", || client.first_line(&set) == "STORED\r\n");
    }
    let line = "each of default/0 and default/1 is hindered on s0: a server of the shard is at its \
        memory limit";
    wait_until(line, || {
        String::from_utf8_lossy(&run(&cluster, "cluster status").stdout).contains(line)
    });
    expect_refusal(run(&cluster, "set more value --timeout-ms 5000"), "its memory limit");
}

#[test]
fn a_mistyped_name_is_not_replaced_though_a_finished_replacement_may_be_repeated() {
    let flags = ["--servers", "4", "--shards", "1", "--etcd"];
    for flags in [&flags[..4]].into_iter().chain(require(Need::Etcd).then_some(&flags[..])) {
        let folder = Scratch::new().unwrap();
        let cluster = Cluster::start(folder.path(), flags);
        let heir = cluster.nodes.servers[3].udp;
        let replace = |old| run(&cluster, &format!("cluster replace {old} s3={heir}"));
        for _ in 0..2 {
            expect_refusal(replace("so"), "the map has no server so");
            printed(replace("s0"));
        }
    }
}

#[test]
fn the_status_fails_on_a_copy_that_lacks_a_cache_whatever_its_version() {
    let folder = Scratch::new().unwrap();
    let cluster = Cluster::start(folder.path(), &["--shards", "1"]);
    let mut old = oncue_cache::ShardMap::load(cluster.map.as_ref()).unwrap();
    printed(run(&cluster, "cache add two --shards 1"));
    let path = folder.path().join("old.toml");
    for (version, why) in [(old.version, "is behind the servers"), (99, "have the cache two")] {
        old.version = version;
        old.save(&path).unwrap();
        wait_until(why, || {
            let output = oncue(&["cluster", "status", "--map", path.to_str().unwrap()]);
            !output.status.success() && String::from_utf8_lossy(&output.stderr).contains(why)
        });
    }
}
