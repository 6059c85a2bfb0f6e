//! Servers whose disks are slow, and not dead.

use std::thread::sleep;
use std::time::{Duration, Instant};

use oncue_faults::Volume;
use oncue_rig::Scratch;
use oncue_testing::{Need, require, wait_until};

use crate::support::{Cluster, oncue, printed};

#[test]
fn a_server_cannot_stop_between_the_slow_flushes_of_another() {
    if !require(Need::LoopDevice) {
        return;
    }
    let folder = Scratch::new().unwrap();
    let volume = Volume::on_device(folder.path().join("s2"));
    let cluster = Cluster::start(folder.path(), &["--shards", "1"]);
    let mut client = cluster.connect(0);
    wait_until("it is asked soon after a slow flush", || {
        let started = Instant::now();
        volume.frozen_during(|| {
            client.first_line("set key 0 0 1\r\nv\r\n");
            wait_until("the flush waits", || cluster.http(2, "/ready").contains("disk"));
        });
        wait_until("it seems well", || cluster.http(2, "/ready").contains("200 OK"));
        let page = cluster.http(1, "/can-stop");
        let may_be_forgotten = started.elapsed() >= Duration::from_secs(5);
        assert!(may_be_forgotten || !page.contains("200 OK"), "{page}");
        page.contains("s2 has a disk that")
    });
    wait_until("that is forgotten", || cluster.http(1, "/can-stop").contains("200 OK"));
}

#[test]
fn reads_go_on_while_the_disks_of_a_leader_and_a_follower_take_seconds() {
    if !require(Need::LoopDevice) {
        return;
    }
    let folder = Scratch::new().unwrap();
    let volumes = ["s0", "s1"].map(|name| Volume::on_device(folder.path().join(name)));
    let cluster = Cluster::start(folder.path(), &["--shards", "1"]);
    let run =
        |words: &[&str]| oncue(&[words, &["--map", &cluster.map, "--timeout-ms=500"]].concat());
    wait_until("it is saved", || run(&["set", "key", "value"]).status.success());
    volumes[0].frozen_during(|| {
        volumes[1].frozen_during(|| {
            run(&["set", "other", "value"]);
            sleep(Duration::from_secs(3));
            assert_eq!(printed(run(&["get", "key"])).trim(), "value");
        });
    });
}
