//! Names in a real etcd.

use std::fs;
use std::time::Duration;

use oncue::Host;
use oncue_names::{Announcement, Names, Shards};
use oncue_rig::Process;
use oncue_testing::{Need, require};
use tempfile::TempDir;

use crate::{Load, PATIENCE, caller, leaf, wait_until_called, wait_until_found};

struct Etcd {
    process: Process,
    folder: TempDir,
    url: String,
}

impl Etcd {
    fn start() -> Option<Self> {
        let folder = require(Need::Etcd).then(|| tempfile::tempdir().unwrap())?;
        // On an address of its own, no other test can take its ports while it is down.
        let ip = [127, rand::random_range(2..255), rand::random(), rand::random_range(1..255)];
        let (launch, url) = oncue_rig::etcd(ip.into(), &folder.path().join("etcd"));
        let launch = launch.log_to(folder.path().join("log"));
        Some(Self { process: launch.spawn().unwrap(), folder, url })
    }

    /// Each has a connection of its own, as each process would.
    fn names(&self) -> Names {
        let path = self.folder.path().join("map.toml");
        let table = format!("[etcd]\nendpoints = ['{}']\nkey = '/oncue/map'", self.url);
        fs::write(&path, format!("version = 1\n{table}")).unwrap();
        Names::open(path).unwrap()
    }

    fn leaf(&self, served: &[usize]) -> (Host, Announcement) {
        let shards = Shards::of(2, served.to_vec());
        let host = leaf(shards.clone());
        let announcement = self.names().announce("leaf", host.address(), shards).unwrap();
        (host, announcement)
    }
}

#[test]
fn replicas_in_etcd_are_added_drained_and_killed_without_a_failed_read() {
    let Some(etcd) = Etcd::start() else { return };
    let (_caller, client) = caller();
    let hosts = etcd.names().find("leaf", &client).unwrap();
    assert!(hosts.any().unwrap_err().to_string().contains("no host of leaf is known"));
    let ((drained, announcement), (killed, _still_listed)) = (etcd.leaf(&[0]), etcd.leaf(&[1]));
    hosts.wait_until_whole(PATIENCE).unwrap();
    let load = Load::start(&client, &hosts);

    let added = [etcd.leaf(&[0]), etcd.leaf(&[1])];
    added.iter().for_each(|(host, _)| wait_until_called(host));
    drop(announcement);
    wait_until_found(&hosts, [&killed, &added[0].0, &added[1].0]);
    assert!(drained.drain(PATIENCE));
    drop((drained, killed));
    load.finish();
}

#[test]
fn reads_go_on_while_etcd_is_frozen_down_and_back_without_its_data() {
    let Some(mut etcd) = Etcd::start() else { return };
    let (_caller, client) = caller();
    let leaves = [etcd.leaf(&[0]), etcd.leaf(&[1]), etcd.leaf(&[0, 1])];
    let hosts = etcd.names().find("leaf", &client).unwrap();
    wait_until_found(&hosts, leaves.iter().map(|(host, _)| host));
    let (load, known) = (Load::start(&client, &hosts), hosts.addresses());

    etcd.process.pause();
    std::thread::sleep(Duration::from_secs(4));
    load.wait_for_more_pages();
    etcd.process.kill();
    let added = etcd.leaf(&[0]);
    let newcomer = etcd.names().find("leaf", &client).unwrap();
    assert!(newcomer.any().unwrap_err().to_string().contains("check that etcd is up"));
    assert_eq!(hosts.addresses(), known);

    fs::remove_dir_all(etcd.folder.path().join("etcd")).unwrap();
    etcd.process.restart().unwrap();
    wait_until_called(&added.0);
    wait_until_found(&newcomer, leaves.iter().chain([&added]).map(|(host, _)| host));
    load.finish();
}
