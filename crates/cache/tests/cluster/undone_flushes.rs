//! A disk that goes back on a flush, so soon afterwards that its stamp cannot tell.

use std::fs;

use oncue_cache::Write;
use oncue_testing::wait_until;

use crate::harness::{Cluster, get, write};

/// Only two servers have a saved write, and one of their disks goes back to just before it.
fn assert_nothing_is_lost(liar: usize, honest: usize, stop: fn(&mut Cluster, usize)) {
    let mut cluster = Cluster::new(3, 1);
    let session = cluster.session();
    write(&session, Write::set("key", "old"));
    stop(&mut cluster, 3 - liar - honest);
    let paths = ["stamp", "log/0000000000000001.raftlog"].map(|it| cluster.folder(liar).join(it));
    let read = || paths.each_ref().map(|path| fs::read(path).unwrap());
    let mut before = read();
    wait_until("its stamp is open, and its files stand still", || {
        write(&session, Write::set("other", "value"));
        before = read();
        String::from_utf8_lossy(&before[0]).contains("flushes 1") && before == read()
    });
    write(&session, Write::set("key", "precious"));
    [liar, honest].into_iter().for_each(|server| stop(&mut cluster, server));
    paths.iter().zip(before).for_each(|(path, bytes)| fs::write(path, bytes).unwrap());

    // These two are a majority, and neither has the write.
    let lacking = [liar, 3 - liar - honest];
    lacking.into_iter().for_each(|server| cluster.try_start(server).unwrap());
    std::thread::sleep(std::time::Duration::from_secs(3));
    let is_ready = |&server: &usize| cluster.server(server).status().iter().any(|it| it.ready);
    assert!(!lacking.iter().any(is_ready), "they go on without the write");
    cluster.start_all();
    for server in 0..3 {
        let stranger = cluster.session_at(server, &cluster.session());
        assert_eq!(get(&stranger, "key").unwrap(), b"precious");
    }
}

fn in_every_role(stop: fn(&mut Cluster, usize)) {
    std::thread::scope(|scope| {
        for (liar, honest) in [(0, 1), (1, 0), (1, 2), (2, 1)] {
            scope.spawn(move || assert_nothing_is_lost(liar, honest, stop));
        }
    });
}

#[test]
fn one_disk_that_undoes_a_flush_loses_nothing_in_a_power_cut_of_all_three() {
    in_every_role(Cluster::stop);
}

#[test]
fn one_disk_that_undoes_a_flush_loses_nothing_when_all_three_processes_end() {
    in_every_role(Cluster::stop_process);
}

/// With the third away, a write waits for stamps. The liar's is as it was just after the answer.
#[test]
fn an_undone_flush_beside_an_empty_disk_stops_the_shard() {
    let try_roles = |(liar, emptied): (usize, usize)| {
        let mut cluster = Cluster::new(3, 1);
        let session = cluster.session();
        write(&session, Write::set("key", "old"));
        cluster.stop(3 - liar - emptied);
        let [stamp, log] =
            ["stamp", "log/0000000000000001.raftlog"].map(|it| cluster.folder(liar).join(it));
        let mut before = Vec::new();
        wait_until("its stamp is open, and its log stands still", || {
            write(&session, Write::set("other", "value"));
            before = fs::read(&log).unwrap();
            fs::read_to_string(&stamp).unwrap().contains("flushes 1")
                && before == fs::read(&log).unwrap()
        });
        std::thread::sleep(std::time::Duration::from_millis(300));
        write(&session, Write::set("key", "precious"));
        let stamped = fs::read(&stamp).unwrap();
        cluster.stop_all();
        fs::write(&log, before).and_then(|()| fs::write(&stamp, stamped)).unwrap();
        cluster.empty(emptied);
        (0..3).for_each(|server| cluster.try_start(server).unwrap());
        std::thread::sleep(std::time::Duration::from_secs(8));
        let is_ready = |server| cluster.server(server).status().iter().any(|it| it.ready);
        assert!(!(0..3).any(is_ready), "they go on without the write");
    };
    std::thread::scope(|scope| {
        for roles in [(0, 1), (1, 0), (1, 2), (2, 1)] {
            scope.spawn(move || try_roles(roles));
        }
    });
}

#[test]
fn every_stamp_follows_a_write_that_nothing_else_follows() {
    let cluster = Cluster::new(3, 1);
    let session = cluster.session();
    let stamps = || [0, 1, 2].map(|it| fs::read(cluster.folder(it).join("stamp")).unwrap());
    for _ in 0..10 {
        // Enough for a leader to find all three prompt, if they are.
        (0..30).for_each(|_| _ = write(&session, Write::set("key", "value")));
        std::thread::sleep(std::time::Duration::from_millis(100));
        let before = stamps();
        write(&session, Write::set("key", "last"));
        wait_until("all have it", || stamps().iter().zip(&before).all(|(now, then)| now != then));
    }
}
