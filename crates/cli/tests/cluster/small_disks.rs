//! Moves to a server whose disk is not full, but has too little room for the shard.

use oncue_testing::{Need, require, wait_until};

use crate::backup::fill_mib;
use crate::support::{Cluster, SmallDisk, kill, printed, respawn, run};

#[test]
fn a_drain_says_which_disk_is_too_small_and_ends_once_that_has_grown() {
    empty_beside_a_small_disk(|cluster| _ = printed(run(cluster, "cluster drain s0 --no-wait")));
}

#[test]
fn a_repair_fills_no_disk_that_is_too_small() {
    empty_beside_a_small_disk(|cluster| {
        printed(run(cluster, "cluster repair --after-seconds 5"));
        kill(cluster.nodes.servers[0].pid);
    });
}

fn empty_beside_a_small_disk(begin: impl Fn(&Cluster)) {
    if !require(Need::Shaping) {
        return;
    }
    let folder = tempfile::tempdir().unwrap();
    let cluster = Cluster::start(folder.path(), &["--servers", "4", "--shards", "1"]);
    fill_mib(&cluster, 10);
    let (get, values) = cluster.connect(0).fill(10);
    let spare = &cluster.nodes.servers[3];
    kill(spare.pid);
    let disk = SmallDisk(&spare.data_dir);
    // The reserve and the spare file take 96 MiB. The rest holds one snapshot, but not the next.
    disk.mount("size=112m,mode=700");
    let _spare = respawn(&spare.command);
    wait_until("its disk is not full", || cluster.http(3, "/ready").contains(" 200 "));

    begin(&cluster);
    wait_until("the status says why nothing moves", || {
        let status = String::from_utf8(run(&cluster, "cluster status").stdout).unwrap();
        assert!(!status.contains("moves from"), "{status}");
        status.contains("default/0 cannot leave s0") && status.contains("MiB more on its disk")
    });
    disk.mount("remount,size=200m");
    printed(run(&cluster, "cluster drain s0"));
    wait_until("it is ready", || cluster.http(3, "/ready").contains(" 200 "));
    cluster.connect(0).expect(&get, &values);
}
