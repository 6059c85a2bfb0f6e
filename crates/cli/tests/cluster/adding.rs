//! `oncue cache add` beside servers that are lost, and when it is left half done.

use std::path::Path;

use oncue::{Config, Host, Secret};
use oncue_cache::{CacheEntry, Class, Epoch, NewEpoch, ServerState, ShardMap, admin};
use oncue_fleet::steward::Survey;
use oncue_fleet::{MapSource, edits};
use oncue_testing::wait_until;
use pollster::block_on;

use crate::support::{Cluster, expect_refusal, kill, oncue, printed, respawn, run};

/// Leaves `added` as a command does that ends once the first of two shards has formed.
fn add_half(cluster: &Cluster, class: Class) -> ShardMap {
    let path = Path::new(&cluster.map);
    let add = |map: &mut ShardMap| {
        edits::add_cache(map, CacheEntry { class, ..CacheEntry::spread("added", &map.servers, 2) })
    };
    let map = MapSource::open(path, None).unwrap().edit(add).unwrap();
    let secret = Secret::load(path.with_file_name("secret")).unwrap();
    let config = Config { secret, ..Config::new(([127, 0, 0, 1], 0).into()) };
    let host = Host::bind(config).unwrap().start().unwrap();
    let (client, first) = (host.client(), &map.servers[map.caches[1].shards[0][0]]);
    let (epoch, roster) = (Epoch::default().next(7).unwrap(), Some(map.roster(&map.caches[1], 0)));
    wait_until("it has formed", || {
        let survey = Survey::take(&client, &map);
        if let Some(it) = survey.replica(&first.name, "added", 0).filter(|it| it.epoch != epoch) {
            let order = NewEpoch { epoch, roster, seen: it.last_entry() };
            drop(block_on(admin::begin_epoch(&client, first.address, it.shard_id, order)));
        }
        let all = survey.servers.values().flatten();
        all.filter(|it| it.epoch == epoch && it.log_end.1 > 0).count() == 3
    });
    ShardMap::clone(&map)
}

fn assert_serves(cluster: &Cluster) {
    for key in 0..8 {
        let set = format!("set k{key} v --cache added --timeout-ms 5000");
        wait_until("it is saved", || run(cluster, &set).status.success());
    }
}

#[test]
fn no_cache_is_added_beside_a_silent_server_or_with_too_few_replicas() {
    let folder = tempfile::tempdir().unwrap();
    let cluster = Cluster::start(folder.path(), &["--shards", "1"]);
    let source = MapSource::open(Path::new(&cluster.map), None).unwrap();
    kill(cluster.nodes.servers[2].pid);
    for (state, why) in [(ServerState::Active, "no answer from s2"), (ServerState::Gone, "too few")]
    {
        let set_state = |map: &mut ShardMap| {
            map.servers[2].state = state.clone();
            Ok(())
        };
        source.edit(set_state).unwrap();
        let said = String::from_utf8(run(&cluster, "cache add added").stderr).unwrap();
        assert!(said.contains(why), "{said}");
        assert_eq!(source.refresh().unwrap().caches.len(), 1);
    }

    // As the release before would have added it.
    let add = |map: &mut ShardMap| {
        let cache = CacheEntry::spread("added", &map.servers, 1);
        map.caches.push(CacheEntry { served_by: Some("default".into()), ..cache });
        Ok(())
    };
    source.edit(add).unwrap();
    let status = String::from_utf8(run(&cluster, "cluster status --timeout-ms 2000").stdout);
    assert!(status.unwrap().contains("added was added with too few replicas"));
}

#[test]
fn no_cache_is_made_that_would_overload_the_servers() {
    let folder = tempfile::tempdir().unwrap();
    let cluster = Cluster::start(folder.path(), &["--shards", "1"]);
    expect_refusal(run(&cluster, "cache add pages --shards 12000"), "the limit is 1000");
    assert_eq!(ShardMap::load(Path::new(&cluster.map)).unwrap().caches.len(), 1);
    let path = folder.path().join("new.toml");
    let words = ["config", "map", "--shards=1001", path.to_str().unwrap(), "s0=10.0.0.1:1"];
    expect_refusal(oncue(&words), "the limit is 1000");
    assert!(!path.exists());
}

#[test]
fn a_server_that_dies_while_a_cache_is_added_holds_nothing_up() {
    let folder = tempfile::tempdir().unwrap();
    let cluster = Cluster::start(folder.path(), &["--servers", "4", "--shards", "1"]);
    let map = add_half(&cluster, Class::Durable);
    let shards = &map.caches[1].shards;
    let dead = *shards[0].iter().find(|it| shards[1].contains(it)).unwrap();
    kill(cluster.nodes.servers[dead].pid);
    printed(run(&cluster, &format!("backup {}/backup", folder.path().display())));
    printed(run(&cluster, &format!("cluster drain s{dead} --no-wait")));
    let remove = format!("cluster remove s{dead}");
    wait_until("it is removed", || run(&cluster, &remove).status.success());
    printed(run(&cluster, "cache add added"));
    assert_serves(&cluster);
    wait_until("all is well", || run(&cluster, "cluster status").status.success());
}

#[test]
fn a_volatile_cache_that_was_half_added_before_a_restart_can_be_added_again() {
    let folder = tempfile::tempdir().unwrap();
    let cluster = Cluster::start(folder.path(), &["--shards", "1"]);
    add_half(&cluster, Class::Volatile);
    cluster.nodes.servers.iter().for_each(|server| kill(server.pid));
    let _servers = Vec::from_iter(cluster.nodes.servers.iter().map(|it| respawn(&it.command)));
    wait_until("they are back", || run(&cluster, "set k v").status.success());
    printed(run(&cluster, "cache add added --volatile --shards 2"));
    assert_serves(&cluster);
}

#[test]
fn a_half_added_volatile_cache_that_only_one_server_remembers_can_be_added_again() {
    let folder = tempfile::tempdir().unwrap();
    let cluster = Cluster::start(folder.path(), &["--shards", "1"]);
    add_half(&cluster, Class::Volatile);
    let pair = &cluster.nodes.servers[..2];
    pair.iter().for_each(|server| kill(server.pid));
    let _servers = Vec::from_iter(pair.iter().map(|it| respawn(&it.command)));
    printed(run(&cluster, "cache add added --volatile --shards 2"));
    assert_serves(&cluster);
}
