//! `oncue cluster copies`, and the copies that take a dead server's place.

use oncue_cache::ShardMap;
use oncue_testing::wait_until;

use crate::support::{Cluster, expect_refusal, kill, printed, respawn};

/// The sum of the samples that start with `series`, on the servers that listen.
fn total(cluster: &Cluster, series: &str) -> f64 {
    let pages = (0..cluster.nodes.servers.len()).map(|server| cluster.http(server, "/metrics"));
    let sum = |page: String| {
        let samples = page.lines().filter(|line| line.starts_with(series));
        samples.map(|line| line.rsplit(' ').next().unwrap().parse::<f64>().unwrap()).sum::<f64>()
    };
    pages.map(sum).sum()
}

/// Waits until read copies have answered `count` more calls, while `read` is run.
#[track_caller]
pub(crate) fn await_answers_of_copies(cluster: &Cluster, count: u32, mut read: impl FnMut()) {
    let answered = || total(cluster, "oncue_copy_reads_total{outcome=\"answered\"}");
    let goal = answered() + f64::from(count);
    wait_until("read copies answer", || {
        read();
        answered() >= goal
    });
}

#[track_caller]
fn await_status(cluster: &Cluster, lines: &[&str]) {
    wait_until(&lines.join(" and "), || {
        let output = cluster.run("cluster status");
        let text = String::from_utf8_lossy(&output.stdout);
        output.status.success() && lines.iter().all(|line| text.contains(line))
    });
}

/// With one shard, the holder that dies has no voter, so no leader misses it.
#[test]
fn a_dead_holders_copies_are_replaced_unasked() {
    for shards in [1, 12] {
        let folder = tempfile::tempdir().unwrap();
        let flags = ["--servers", "6", "--copies", "5", "--shards", &shards.to_string()];
        let cluster = Cluster::start(folder.path(), &flags);
        let (request, reply) = cluster.connect(0).fill(200);
        let all_serve = format!("{0} of {0} read copies serve", 2 * shards);
        await_status(&cluster, &[&all_serve]);
        printed(cluster.run("cluster repair --after-seconds 2"));

        let map = ShardMap::load(cluster.map.as_ref()).unwrap();
        let holder = map.copy_layout(&map.caches[0]).read_copies(0).next().unwrap();
        kill(cluster.nodes.servers[holder].pid);
        await_status(&cluster, &[" gone ", &all_serve]);
        wait_until("each key is in two copies", || total(&cluster, "oncue_copy_keys") == 400.0);
        await_answers_of_copies(&cluster, 10, || cluster.connect(0).expect(&request, &reply));
    }
}

#[test]
fn the_number_of_copies_changes_on_a_running_cluster() {
    let folder = tempfile::tempdir().unwrap();
    let cluster = Cluster::start(folder.path(), &["--servers", "5", "--shards", "5"]);
    let (request, reply) = cluster.connect(0).fill(200);
    let add = "cache add pages --shards 2 --volatile";
    printed(cluster.run(&format!("{add} --copies 4")));
    await_status(&cluster, &["copies of pages: 4", "give it a quota", "2 of 2 read copies serve"]);

    let said = printed(cluster.run("cluster copies 8 --cache default"));
    assert!(said.contains("copies of default: 8, but 5 servers") && !said.contains("pages"));
    await_status(&cluster, &["default: 10 of 10 read copies serve", "copies of pages: 4"]);
    await_answers_of_copies(&cluster, 10, || cluster.connect(0).expect(&request, &reply));

    let before = std::fs::read(&cluster.map).unwrap();
    for copies in [2, 17] {
        let output = cluster.run(&format!("cluster copies {copies}"));
        assert!(String::from_utf8_lossy(&output.stderr).contains("3..=16"), "{output:?}");
    }
    expect_refusal(cluster.run("cluster copies 4 --cache pgaes"), "has no cache \"pgaes\"");
    expect_refusal(cluster.run(&format!("{add} --copies 5")), "oncue cluster copies");
    printed(cluster.run(add));
    assert_eq!(std::fs::read(&cluster.map).unwrap(), before);

    printed(cluster.run("cluster copies 3"));
    wait_until("the copies are gone", || total(&cluster, "oncue_copy_keys") == 0.0);
    assert!(!printed(cluster.run("cluster status")).contains("copies"));
    cluster.connect(0).expect(&request, &reply);
}

#[test]
fn copies_that_would_not_fit_in_memory_are_refused() {
    let folder = tempfile::tempdir().unwrap();
    let cluster = Cluster::start(folder.path(), &["--servers", "4", "--shards", "1"]);
    let (mut client, value) = (cluster.connect(0), "v".repeat(500_000));
    (0..40).for_each(|key| client.expect(&format!("ms k{key} 500000\r\n{value}\r\n"), "HD\r\n"));
    let spare = &cluster.nodes.servers[3];
    kill(spare.pid);
    let _spare = respawn(&[&spare.command[..], &["--memory-limit-mib=16".into()]].concat());
    wait_until("it is ready", || cluster.http(3, "/ready").contains("200 OK"));

    expect_refusal(cluster.run("cluster copies 4"), "such as s3, which needs 20 MiB and has 16");
    assert_eq!(ShardMap::load(cluster.map.as_ref()).unwrap().caches[0].copies, None);
}
