//! Clients of a volatile shard that has forgotten its epoch.

use std::process::Command;

use oncue_cache::{Cache, Class, Epoch, Session, Write};

use crate::harness::{Cluster, get, insist, write};

#[test]
fn a_client_that_has_read_or_written_is_served_after_an_old_folder_repeats_its_epoch() {
    let mut cluster = Cluster::stopped(1, 1, |_| {});
    cluster.map.caches[0].class = Class::Volatile;
    cluster.start_all();
    let epoch = |cluster: &Cluster| {
        cluster.server(0).status().into_iter().find(|it| it.is_volatile).unwrap().epoch
    };
    // After this one no numbers are skipped, so an old folder is sure to repeat one.
    let mut map = cluster.map.clone();
    map.caches[0].epochs = vec![Epoch { number: 30_000, ..epoch(&cluster) }].into();
    write(&cluster.session_of(Cache::new(&map, "test").unwrap()), Write::delete("key"));

    let (folder, copy) = (cluster.folder(0), cluster.folder(1));
    for has_written in [false, true] {
        cluster.stop(0);
        assert!(Command::new("cp").arg("-a").args([&folder, &copy]).status().unwrap().success());
        cluster.start_all();
        let (session, forgotten) = (cluster.session(), epoch(&cluster));
        if has_written {
            write(&session, Write::set("key", "forgotten"));
        } else {
            assert_eq!(get(&session, "key"), None);
        }
        cluster.empty(0);
        std::fs::rename(&copy, &folder).unwrap();
        cluster.start_all();
        assert_eq!(epoch(&cluster).number, forgotten.number);
        write(&session, Write::set("other", "value"));
        assert_eq!([get(&session, "key"), get(&session, "other")], [None, Some("value".into())]);
    }
}

fn start_with_a_client_of_a_later_epoch() -> (Cluster, Session) {
    let mut cluster = Cluster::stopped(3, 1, |_| {});
    cluster.map.caches[0].class = Class::Volatile;
    cluster.start_all();
    let epoch = cluster.server(0).status().into_iter().find(|it| it.is_volatile).unwrap().epoch;
    let mut map = cluster.map.clone();
    map.caches[0].epochs = vec![Epoch { number: 30_000, ..epoch }].into();
    let session = cluster.session_of(Cache::new(&map, "test").unwrap());
    (cluster, session)
}

#[test]
fn a_client_that_only_reads_is_served_by_a_shard_that_has_forgotten_its_epoch() {
    let (_cluster, session) = start_with_a_client_of_a_later_epoch();
    assert_eq!(get(&session, "key"), None);
}

#[test]
fn linearizable_reads_are_served_by_a_shard_that_has_forgotten_their_epoch() {
    let (_cluster, session) = start_with_a_client_of_a_later_epoch();
    assert!(insist(|| session.get_linearizable(b"key")).is_none());
}

#[test]
#[ignore = "known bug: some-volatile-clients-stay-refused"]
fn a_client_is_served_by_a_shard_that_has_forgotten_an_epoch_of_over_16_bits() {
    let mut cluster = Cluster::stopped(1, 1, |_| {});
    cluster.map.caches[0].class = Class::Volatile;
    cluster.start_all();
    let epoch = cluster.server(0).status().into_iter().find(|it| it.is_volatile).unwrap().epoch;
    let mut map = cluster.map.clone();
    map.caches[0].epochs = vec![Epoch { number: u16::MAX.into(), ..epoch }].into();
    write(&cluster.session_of(Cache::new(&map, "test").unwrap()), Write::delete("key"));
    cluster.stop(0);
    cluster.start_all();
    let session = cluster.session();
    write(&session, Write::set("key", "forgotten"));
    cluster.empty(0);
    cluster.start_stopped();
    write(&cluster.session(), Write::set("newcomer", "served"));
    write(&session, Write::set("other", "value"));
}
