//! A map that changes its etcd, and an etcd that is behind the servers.

use std::net::IpAddr;
use std::path::Path;
use std::process::{Command, Output};
use std::time::Duration;

use oncue::{Config, Host, Secret};
use oncue_cache::{EtcdEntry, ShardMap};
use oncue_fleet::MapSource;
use oncue_testing::{Need, require, wait_until};

use crate::support::{Cluster, printed, run_with_map};

/// A cluster whose one shard has moved to `s3`.
struct Story {
    cluster: Cluster,
    /// The map from before that.
    old: ShardMap,
    url: String,
    folder: tempfile::TempDir,
}

impl Story {
    fn begin() -> Option<Self> {
        let folder = require(Need::Etcd).then(|| tempfile::tempdir().unwrap())?;
        let cluster = Cluster::start(folder.path(), &["--etcd", "--servers", "4", "--shards", "1"]);
        let old = ShardMap::load(Path::new(&cluster.map)).unwrap();
        let url = cluster.nodes.etcd.clone().unwrap().url;
        let story = Self { cluster, old, url, folder };
        printed(story.run("map.toml", "drain s0"));
        Some(story)
    }

    fn run(&self, file: &str, words: &str) -> Output {
        run_with_map(&format!("cluster {words}"), self.folder.path().join(file))
    }

    fn refuses(&self, file: &str, words: &str, advice: &str) -> bool {
        let output = self.run(file, words);
        !output.status.success() && String::from_utf8_lossy(&output.stderr).contains(advice)
    }

    /// Writes the old map to `copy.toml`, with a key that nobody has used.
    fn copy_astray(&self, version: u64) -> EtcdEntry {
        let key = format!("/{}", rand::random::<u64>());
        let entry = EtcdEntry { key, ..self.old.etcd.clone().unwrap() };
        let map = ShardMap { version, etcd: Some(entry.clone()), ..self.old.clone() };
        map.save(&self.folder.path().join("copy.toml")).unwrap();
        entry
    }

    /// The same, and it puts the map under that key.
    fn store_astray(&self, version: u64) -> MapSource {
        let entry = self.copy_astray(version);
        MapSource::move_to_etcd(&self.folder.path().join("copy.toml"), entry).unwrap()
    }
}

#[test]
fn a_new_home_gets_the_latest_map_of_the_old_one_which_is_closed() {
    let Some(story) = Story::begin() else { return };
    let (copy, url) = (story.folder.path().join("copy.toml"), &story.url);
    story.old.save(&copy).unwrap();
    printed(story.run("copy.toml", &format!("use-etcd {url} --key /new")));
    assert_eq!(ShardMap::load(&copy).unwrap().replica_counts(), [0, 1, 1, 1]);
    for words in ["repair --after-seconds 777", &format!("use-etcd {url}")] {
        assert!(story.refuses("map.toml", words, "has moved to the key /new"), "{words}");
    }
    assert!(MapSource::open(Path::new(&story.cluster.map), None).unwrap().is_confirmed());
    printed(story.run("copy.toml", "repair --after-seconds 777"));
    let last = story.cluster.nodes.servers[1].data_dir.join("last.toml");
    wait_until("a server follows without a restart", || {
        ShardMap::load(&last).is_ok_and(|it| it.repair_after_seconds == Some(777))
    });
    // It may move back, and one etcd may be named in another way.
    for endpoints in [url.clone(), format!("{url} {url}")] {
        printed(story.run("copy.toml", &format!("use-etcd {endpoints}")));
        printed(story.run("map.toml", &format!("repair --after-seconds 9{}", endpoints.len())));
    }
}

#[test]
fn a_running_server_follows_a_map_that_moves_twice() {
    let Some(story) = Story::begin() else { return };
    story.old.save(&story.folder.path().join("copy.toml")).unwrap();
    for key in ["second", "third"] {
        printed(story.run("copy.toml", &format!("use-etcd {} --key /{key}", story.url)));
    }
    printed(story.run("copy.toml", "repair --after-seconds 777"));
    let last = story.cluster.nodes.servers[1].data_dir.join("last.toml");
    wait_until("it has the change", || {
        ShardMap::load(&last).is_ok_and(|it| it.repair_after_seconds == Some(777))
    });
}

#[test]
fn a_copy_from_before_a_move_opens_no_second_home() {
    let Some(story) = Story::begin() else { return };
    story.old.save(&story.folder.path().join("copy.toml")).unwrap();
    let words = |key| format!("use-etcd {} --key /{key}", story.url);
    for key in ["second", "third"] {
        printed(story.run("copy.toml", &words(key)));
    }
    for key in ["second", "fourth"] {
        story.old.save(&story.folder.path().join("copy.toml")).unwrap();
        assert!(story.refuses("copy.toml", &words(key), "has moved elsewhere"), "{key}");
    }
}

/// A command goes ahead if no server answers it in time, so each try has a key of its own.
#[test]
fn no_command_believes_an_etcd_or_a_copy_that_is_behind_the_servers() {
    let Some(story) = Story::begin() else { return };
    for (version, advice) in [(story.old.version, "last.toml"), (999, "has not recorded")] {
        wait_until("it is not put in etcd", || {
            let words = format!("use-etcd {} --key {}", story.url, story.copy_astray(version).key);
            story.refuses("copy.toml", &words, "last.toml")
        });
        for words in ["drain s3", "remove s3"] {
            wait_until(words, || {
                story.store_astray(version);
                story.refuses("copy.toml", words, advice)
            });
        }
    }
}

impl Story {
    /// Its etcd has lost the map. Returns its host, and a way to ask whether that is still so.
    fn start_old_steward(&self) -> (Host, impl Fn() -> bool) {
        let source = self.store_astray(self.old.version);
        source.refresh().unwrap();
        let key = source.latest().etcd.clone().unwrap().key;
        let etcdctl = move |verb| {
            let words = ["--endpoints", &self.url, verb, &key];
            printed(Command::new("etcdctl").args(words).output().unwrap())
        };
        etcdctl("del");
        let secret = Secret::follow(self.folder.path().join("secret")).unwrap();
        let config = Config { secret, ..Config::new(([127, 0, 0, 1], 0).into()) };
        let host = Host::bind(config).unwrap().start().unwrap();
        oncue_fleet::steward::start(source.clone(), host.client(), "s0".into()).unwrap();
        wait_until("it has looked at etcd", || source.etcd_lag().is_some());
        (host, move || etcdctl("get").is_empty())
    }
}

#[test]
fn a_steward_with_an_old_map_does_not_refill_etcd() {
    let Some(story) = Story::begin() else { return };
    let (_host, is_empty) = story.start_old_steward();
    // A refill would follow at once.
    assert!((0..20).all(|_| is_empty()));
}

#[test]
fn a_steward_that_finds_a_later_map_at_a_new_address_does_not_refill_etcd() {
    let Some(mut story) = Story::begin() else { return };
    for (server, last) in story.old.servers.iter_mut().zip(200..) {
        let IpAddr::V4(ip) = server.address.ip() else { unreachable!() };
        let [first, second, third, _] = ip.octets();
        server.host = Some(ip.to_string());
        server.address.set_ip([first, second, third, last].into());
    }
    let (_host, is_empty) = story.start_old_steward();
    // By then it has stopped waiting for silent servers.
    std::thread::sleep(Duration::from_secs(10));
    assert!(is_empty());
}
