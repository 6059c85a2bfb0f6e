//! A server whose machine is restored from an image of its memory.

use std::fs;
use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::Relaxed;

use oncue_rig::Launch;
use oncue_testing::wait_until;

use crate::support::{Cluster, kill};

/// A plain file stands in for the kernel's log.
#[test]
fn a_restored_server_exits_under_load_and_rejoins_with_no_saved_write_lost() {
    let folder = tempfile::tempdir().unwrap();
    let cluster = Cluster::start(&folder.path().join("cluster"), &[]);
    let (server, log) = (&cluster.nodes.servers[0], folder.path().join("kmsg"));
    let await_ready = || wait_until("it is ready", || cluster.http(0, "/ready").contains("200 OK"));
    kill(server.pid);
    fs::write(&log, "").unwrap();
    let launch = Launch::new("env").args([format!("ONCUE_DEVICES={}", folder.path().display())]);
    let mut process = launch.args(&server.command).spawn().unwrap();
    await_ready();

    let is_done = AtomicBool::new(false);
    let write = || {
        let mut client = cluster.connect(0);
        let is_saved =
            |key: &u32| client.first_line(&format!("set k{key} 0 0 1\r\nv\r\n")) == "STORED\r\n";
        (0..1_000_000).take_while(|_| !is_done.load(Relaxed)).filter(is_saved).collect::<Vec<_>>()
    };
    let saved = std::thread::scope(|scope| {
        let writer = scope.spawn(write);
        std::thread::sleep(std::time::Duration::from_millis(500));
        fs::write(&log, "5,9,300,-;random: crng reseeded due to virtual machine fork\n").unwrap();
        wait_until("it exits", || process.exit_status().is_some());
        assert_eq!(process.wait().code(), Some(75));
        process.restart().unwrap();
        await_ready();
        is_done.store(true, Relaxed);
        writer.join().unwrap()
    });

    assert!(!saved.is_empty());
    let each = |text: fn(&u32) -> String| saved.iter().map(text).collect::<String>();
    let values = each(|key| format!("VALUE k{key} 0 1\r\nv\r\nEND\r\n"));
    cluster.connect(0).expect(&each(|key| format!("get k{key}\r\n")), &values);
}
