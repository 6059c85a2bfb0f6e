//! `oncue names`, as `docs/names.md` uses it.

use oncue_names::{Names, Shards};
use oncue_rig::Scratch;
use oncue_testing::{Need, require, wait_until};

use crate::etcd::plain_etcd;
use crate::support::{expect_refusal, oncue, printed};

#[test]
fn an_operator_sets_and_sees_a_shard_count() {
    if !require(Need::Etcd) {
        return;
    }
    let scratch = Scratch::new().unwrap();
    let ((_etcd, url), path) = (plain_etcd(scratch.path()), scratch.path().join("names.toml"));
    std::fs::write(&path, format!("[etcd]\nendpoints = ['{url}']\nkey = '/oncue/map'")).unwrap();
    let flag = format!("--names={}", path.display());
    let run = |words: &str| oncue(&Vec::from_iter(words.split(' ').chain([&*flag])));
    let names = Names::open(&path).unwrap();
    let _hosts = [(1, Shards::of(2, 0..2)), (2, Shards::of(8, [0, 1, 2, 7]))]
        .map(|(port, shards)| names.announce("a", ([127, 0, 0, 1], port).into(), shards).unwrap());
    wait_until("both are listed", || names.status("a").is_ok_and(|it| it.hosts().count() == 2));
    assert!(printed(run("names show a")).starts_with("a: no shard count is set, so it is 1\n"));

    let summary = "a: shard count 2, generation 1\n\
        1 host has shard count 2 (in use): every shard is served\n\
        1 host has shard count 8 (not in use): no host serves 3-6\n";
    assert_eq!([(); 2].map(|()| printed(run("names set-shard-count a 2 1"))), [summary; 2]);
    let hosts = "HOST         SHARD COUNT  GENERATION HEARD  SHARDS\n\
        127.0.0.1:1  2            1                 0-1\n\
        127.0.0.1:2  8            1                 0-2,7\n";
    assert_eq!(printed(run("names show a")), format!("{summary}\n{hosts}"));
    expect_refusal(run("names set-shard-count a 8 2"), "no listed host serves 3, 4, 5, 6");

    std::fs::write(&path, "[services]\na.hosts = []").unwrap();
    expect_refusal(run("names set-shard-count a 1 2"), "not in etcd");
}
