//! Clients and servers that mean another shard than the one that they reach.

use std::fs;
use std::time::Duration;

use futures_lite::future::block_on;
use oncue_cache::{Cache, CacheEntry, Epoch, RosterEntry, Server, ShardMap, Write};
use oncue_fleet::Terms;
use oncue_testing::wait_until;

use crate::harness::{Cluster, get, insist, write};

/// `mislead` changes a client's map, and is given the shard's true epoch. That client must get
/// nothing, and the others must not notice.
fn refuse_only_that_client(mislead: fn(&mut CacheEntry, Epoch)) {
    let cluster = Cluster::new(3, 1);
    let session = cluster.session();
    write(&session, Write::set("key", "value"));
    let replica = cluster.server(0).status().into_iter().find(|it| it.cache == "test").unwrap();
    let mut map = cluster.map.clone();
    mislead(&mut map.caches[0], replica.epoch);
    let time = Duration::from_millis(500);
    let cache = Cache::new(&map, "test").unwrap().with_timeouts(time, time);
    let misled = cache.session(cluster.client());
    for _ in 0..2 {
        assert!(block_on(misled.get(b"key")).into_result().is_err(), "it read");
        assert!(block_on(misled.get_linearizable(b"key")).into_result().is_err(), "it read");
        let outcome = block_on(misled.write(Write::set("key", "misled")));
        assert!(outcome.into_result().is_err(), "it wrote");
    }
    let mut replicas = (0..3).flat_map(|server| cluster.server(server).status());
    assert!(replicas.all(|it| it.latest_epoch == it.epoch), "a replica believed it");
    assert_eq!(get(&session, "key").unwrap(), b"value");
    write(&session, Write::set("key", "later"));
}

#[test]
fn a_client_with_the_highest_epoch_is_refused_and_stops_no_shard() {
    refuse_only_that_client(|cache, epoch| {
        cache.epochs = vec![Epoch { number: u16::MAX.into(), ..epoch }].into()
    });
}

#[test]
fn a_client_with_another_epoch_of_the_same_number_is_refused() {
    refuse_only_that_client(|cache, epoch| {
        cache.epochs = vec![Epoch { nonce: epoch.nonce % 1000 + 1, ..epoch }].into();
    });
}

#[test]
fn a_client_with_a_later_roster_is_refused() {
    refuse_only_that_client(|cache, _| {
        cache.rosters.insert(0, RosterEntry { version: 2, ..RosterEntry::default() });
    });
}

#[test]
fn a_client_of_another_founding_is_refused() {
    refuse_only_that_client(|cache, epoch| {
        cache.epochs = vec![Epoch { founding: epoch.founding % 1000 + 1, ..epoch }].into();
    });
}

/// Its servers' maps have the roster, as a leftover's has.
#[test]
fn a_client_that_first_learns_its_founding_forgets_where_another_one_had_moved() {
    let mut cluster = Cluster::stopped(3, 1, |_| {});
    let first_map = cluster.map.clone();
    let cache = Cache::new(&first_map, "test").unwrap();
    cluster.map.caches[0].rosters.insert(0, RosterEntry { version: 3, ..RosterEntry::default() });
    cluster.start_stopped();
    let time = Duration::from_secs(2);
    let session = cache.clone().with_timeouts(time, time).session(cluster.client());
    assert!(block_on(session.get_linearizable(b"key")).into_result().is_err());
    (0..3).for_each(|server| cluster.empty(server));
    cluster.map = first_map;
    cluster.start_all();
    cache.follow(&cluster.map).unwrap();
    assert_eq!(get(&session, "key"), None);
}

/// The former cluster has the higher epoch, so the clients' positions do not tell it apart.
#[test]
fn a_client_whose_map_names_no_founding_keeps_to_the_one_that_answered_it() {
    let mut cluster = Cluster::stopped(3, 1, |_| {});
    let first_map = cluster.map.clone();
    cluster.start_all();
    (0..3).for_each(|server| cluster.empty(server));
    cluster.start_stopped();
    cluster.found_on(Terms { force: true, ..Terms::default() }).unwrap();
    write(&cluster.session(), Write::set("key", "former"));
    cluster.stop_all();
    (0..3).for_each(|it| fs::rename(cluster.folder(it), cluster.folder(it + 10)).unwrap());
    let former_map = std::mem::replace(&mut cluster.map, first_map.clone());
    cluster.start_stopped();
    cluster.found().unwrap();
    let [writer, reader] =
        [(); 2].map(|()| cluster.session_of(Cache::new(&first_map, "test").unwrap()));
    write(&writer, Write::set("key", "new"));
    wait_until("it is read", || get(&reader, "key").is_some());
    for server in 0..3 {
        cluster.empty(server);
        fs::rename(cluster.folder(server + 10), cluster.folder(server)).unwrap();
    }
    cluster.map = former_map;
    cluster.start_all();
    assert_eq!(get(&cluster.session(), "key").unwrap(), b"former");
    let has_read = [writer, reader].map(|session| {
        let session = session.with_deadline(oncue::now() + Duration::from_secs(1));
        block_on(session.get(b"key")).into_result().is_ok()
    });
    assert_eq!(has_read, [false; 2]);
}

#[test]
fn a_kept_map_names_etcd_even_while_its_server_doubts_it() {
    let mut cluster = Cluster::new(1, 1);
    let text = cluster.map.to_toml().unwrap() + "[etcd]\nkey = 'k'\nendpoints = ['http://[::1]']\n";
    cluster.map = ShardMap::parse(&text, "a test").unwrap();
    let restart = |cluster: &mut Cluster, stop: fn(&mut Cluster, usize)| {
        stop(cluster, 0);
        cluster.start_stopped();
        assert_eq!(ShardMap::load(&Server::kept_map(&cluster.folder(0))).unwrap(), cluster.map);
        cluster.server(0).may_lack_replicas()
    };
    for stop in [Cluster::stop_process, Cluster::stop] {
        assert!(restart(&mut cluster, stop) && restart(&mut cluster, Cluster::stop_process));
        cluster.publish();
        assert!(!restart(&mut cluster, Cluster::stop_process));
        assert!(!restart(&mut cluster, Cluster::stop_process));
    }
}

/// The stranger is first a server of another cluster with the same names, and then no server.
#[test]
fn a_stranger_at_a_replicas_address_fails_no_call() {
    let mut cluster = Cluster::new(3, 6);
    let session = cluster.session();
    let keys = Vec::from_iter((0..30).map(|key| format!("key {key}")));
    keys.iter().for_each(|key| _ = write(&session, Write::set(key.as_str(), "value")));
    cluster.stop(0);
    let entry = cluster.map.servers[0].clone();
    let mut others = Cluster::stopped(1, 1, |_| {});
    others.map = ShardMap::spread(vec![entry.clone()], &["test"], 1);
    others.start_stopped();
    let use_all = |sessions: [oncue_cache::Session; 2]| {
        for (key, session) in keys.iter().zip(sessions.iter().cycle()) {
            assert!(insist(|| session.get_linearizable(key.as_bytes())).is_some());
            assert_eq!(get(session, key).unwrap(), b"value");
            write(session, Write::set(key.as_str(), "value"));
        }
    };
    use_all([session.clone(), cluster.session()]);
    others.stop(0);
    let _stranger = (cluster.bind)(entry.address).start().unwrap();
    use_all([session.clone(), cluster.session()]);
}

#[test]
fn a_folder_whose_log_no_longer_names_its_owner_is_refused_to_another_server() {
    let mut cluster = Cluster::new(3, 1);
    write(&cluster.session(), Write::set("key", "value"));
    cluster.stop(0);
    cluster.empty(1);
    let path = cluster.folder(0).join("log/0000000000000001.raftlog");
    let mut log = fs::read(&path).unwrap();
    // In the first batch, so that no tally vouches for the later ones.
    log[96] ^= 16;
    fs::write(&path, &log).unwrap();
    fs::rename(cluster.folder(0), cluster.folder(1)).unwrap();
    let error = cluster.try_start(1).expect_err("it took the folder");
    assert!(error.to_string().contains("belongs to the server s0"), "{error}");
    fs::rename(cluster.folder(1), cluster.folder(0)).unwrap();
    assert!(fs::read(path).unwrap() == log && !cluster.folder(0).join("damaged").exists());
    cluster.try_start(0).unwrap();
}

#[test]
fn a_server_refuses_a_later_map_that_has_lost_its_founding() {
    let mut cluster = Cluster::stopped(3, 2, |_| {});
    cluster.start_all();
    let founded = cluster.map.clone();
    cluster.map.version += 1;
    cluster.map.caches[0].epochs = vec![founded.caches[0].epoch(0)].into();
    let error = cluster.server(0).follow(&cluster.map).unwrap_err().to_string();
    assert!(error.contains("lacks the `epochs` of test"), "{error}");
    write(&cluster.session(), Write::set("key", "value"));
    let path = Server::kept_map(&cluster.folder(0));
    wait_until("it has saved its map", || ShardMap::load(&path).is_ok_and(|it| it == founded));
    cluster.stop(0);
    assert_eq!(cluster.try_start(0).unwrap_err().to_string(), error);
    assert_eq!(ShardMap::load(&path).unwrap(), founded);
}
